//! Starts the network and holds the handles to it.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread::JoinHandle;

use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use crate::driver::{Driver, Sockets};
use crate::{CoreConfig, NetworkCore, NetworkOptions, PeerAddress, PeerTable, derive_peer_id};

/// Threads for the system resolver. They exit when they are idle.
const MAX_RESOLVER_THREADS: usize = 4;
const MIN_RATE_MBIT_S: f64 = 0.01;

/// One consumer's channels. Threads use `blocking_send` and `blocking_recv`.
///
/// The network never waits for `events` to drain, so a blocking send to `commands` cannot
/// deadlock. Behind a full `events`, gossip is dropped and inbound requests are refused once they
/// reach their limits; responses and peer events are always kept.
pub struct Channel {
    pub commands: mpsc::Sender<NetworkCommand>,
    pub events: mpsc::Receiver<NetworkEvent>,
}

/// Both channels receive every peer event. A response returns to the channel that sent the request.
pub struct NetworkChannels {
    /// Receives gossip, and the requests of `Service::Chain` and `Service::Challenge`.
    pub live: Channel,
    /// Receives the requests of every other service.
    pub history: Channel,
}

#[derive(Clone, Debug)]
pub struct LocalIdentity {
    pub peer: PeerId,
    /// The bound address, with its actual port and the peer id.
    pub listen_address: Option<PeerAddress>,
    /// `NetworkOptions::advertised_address` if it is set, otherwise `listen_address`.
    pub advertised_address: Option<PeerAddress>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: PeerAddress, cause: io::Error },
    #[error("target_peer_count is {target}, expected a value from 1 to max_peer_count, {max}")]
    PeerCount { target: usize, max: usize },
    #[error("{name} is {value}, expected at least {MIN_RATE_MBIT_S}")]
    Rate { name: &'static str, value: f64 },
    #[error("cannot start the network thread: {0}")]
    Thread(io::Error),
}

/// The running network, which has one thread. Dropping its last clone closes every socket and
/// both channels.
#[derive(Clone)]
pub struct Network {
    identity: LocalIdentity,
    core: Arc<Mutex<NetworkCore>>,
    runtime: Handle,
    _thread: Arc<NetworkThread>,
}

struct NetworkThread {
    shutdown: watch::Sender<()>,
    handle: Option<JoinHandle<()>>,
}

impl Drop for NetworkThread {
    fn drop(&mut self) {
        self.shutdown.send_replace(());
        self.handle.take().map(JoinHandle::join);
    }
}

impl Network {
    /// Binds the listen address and starts the network's thread. It needs no tokio runtime and
    /// may be called inside one. Install the metrics recorder first.
    pub fn start(options: NetworkOptions) -> Result<(Self, NetworkChannels), StartError> {
        validate_options(&options)?;
        let (shutdown, shutdown_receiver) = watch::channel(());
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        let run_thread = move || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .max_blocking_threads(MAX_RESOLVER_THREADS)
                .build();
            let runtime = match runtime {
                Ok(runtime) => runtime,
                Err(cause) => return drop(sender.send(Err(StartError::Thread(cause)))),
            };
            runtime.block_on(async {
                match create_driver(&options) {
                    Ok((identity, driver, channels)) => {
                        sender
                            .send(Ok((identity, channels, driver.get_core(), Handle::current())))
                            .ok();
                        driver.run(shutdown_receiver).await;
                    }
                    Err(error) => drop(sender.send(Err(error))),
                }
            });
            // A pending name lookup must not delay the shutdown.
            runtime.shutdown_background();
        };
        let builder = std::thread::Builder::new().name("network".into());
        let handle = Some(builder.spawn(run_thread).map_err(StartError::Thread)?);
        let _thread = Arc::new(NetworkThread { shutdown, handle });
        let (identity, channels, core, runtime) =
            receiver.recv().map_err(|cause| StartError::Thread(io::Error::other(cause)))??;
        Ok((Self { identity, core, runtime, _thread }, channels))
    }

    /// The peer id changes if another running node has the same key.
    pub fn get_identity(&self) -> LocalIdentity {
        let peer = self.core.lock().get_local_peer();
        let [listen_address, advertised_address] =
            [&self.identity.listen_address, &self.identity.advertised_address]
                .map(|address| Some(PeerAddress { peer: Some(peer), ..address.clone()? }));
        LocalIdentity { peer, listen_address, advertised_address }
    }

    /// Calls `function` in the network's runtime: the tasks that it spawns run on the network's
    /// thread, and must not block.
    pub fn call_in_runtime<Output>(&self, function: impl FnOnce() -> Output) -> Output {
        let _guard = self.runtime.enter();
        function()
    }

    /// Fails as `start` would for `options`, and starts nothing.
    pub fn check_options(options: &NetworkOptions) -> Result<(), StartError> {
        validate_options(options)?;
        let Some(address) = &options.listen_address else { return Ok(()) };
        let socket = resolve_address(address).and_then(std::net::UdpSocket::bind);
        socket.map(drop).map_err(|cause| StartError::Listen { address: address.clone(), cause })
    }

    /// Returns the current peers and bans.
    pub fn get_peer_table(&self) -> PeerTable {
        self.core.lock().get_peer_table()
    }
}

fn validate_options(options: &NetworkOptions) -> Result<(), StartError> {
    let (target, max) = (options.target_peer_count, options.max_peer_count);
    if !(1..=max).contains(&target) {
        return Err(StartError::PeerCount { target, max });
    }
    for (name, rate) in
        [("upload_mbit_s", options.upload_mbit_s), ("download_mbit_s", options.download_mbit_s)]
    {
        if let Some(value) = rate.filter(|value| !(MIN_RATE_MBIT_S..).contains(value)) {
            return Err(StartError::Rate { name, value });
        }
    }
    Ok(())
}

fn create_driver(
    options: &NetworkOptions,
) -> Result<(LocalIdentity, Driver, NetworkChannels), StartError> {
    let (peer, mut sockets) = (derive_peer_id(options.identity_seed), Sockets::new());
    let listen = |address: &PeerAddress| {
        let bound = resolve_address(address).and_then(|address| sockets.listen(address));
        bound.map_err(|cause| StartError::Listen { address: address.clone(), cause })
    };
    let listen_address = options.listen_address.as_ref().map(listen).transpose()?;
    let listen_address = listen_address.map(PeerAddress::from);
    let advertised_address = options.advertised_address.clone().or(listen_address.clone());
    let identity =
        LocalIdentity { peer, listen_address, advertised_address: advertised_address.clone() };
    let config = CoreConfig {
        advertised_address,
        schedule: options.schedule.clone(),
        signature_scheme: options.signature_scheme,
        boot_nodes: options.boot_nodes.clone(),
        stored_peers: crate::peer_io::load_peers(options.peer_file.as_ref()),
        target_peer_count: options.target_peer_count,
        max_peer_count: options.max_peer_count,
        upload_mbit_s: options.upload_mbit_s,
        download_mbit_s: options.download_mbit_s,
        #[cfg(feature = "testing")]
        frame_filter: options.hooks.frame_filter.clone(),
        #[cfg(feature = "testing")]
        inbound_filter: options.hooks.inbound_filter.clone(),
        ..CoreConfig::new(
            options.identity_seed,
            options.genesis_root,
            options.slot_duration,
            rand::random(),
        )
    };
    let (driver, channels) = Driver::new(config, options, sockets).map_err(StartError::Thread)?;
    Ok((identity, driver, channels))
}

/// Returns the first IPv4 address of the host, or else its first address.
fn resolve_address(address: &PeerAddress) -> io::Result<SocketAddr> {
    let candidates = (address.host.as_str(), address.port).to_socket_addrs()?;
    candidates
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or_else(|| io::Error::other("the host name has no address"))
}
