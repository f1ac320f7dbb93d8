//! Starts the network and holds the handles to it.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread::JoinHandle;

use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use crate::driver::{Driver, PeerTableReader};
use crate::peers::{PeerManager, PeerManagerConfig};
use crate::transport::bind_listener;
use crate::{DeadlineTimer, NetworkOptions, PeerAddress, PeerTable, derive_peer_id};

/// Tasks that the runtime runs before it polls the sockets again. With tokio's default of 61, a
/// live message would wait for that many slices of a history transfer.
const TASKS_PER_SOCKET_POLL: u32 = 8;
/// Threads for the system resolver. They exit when they are idle.
const MAX_RESOLVER_THREADS: usize = 4;
const MIN_RATE_MBIT_S: f64 = 0.01;

/// One consumer's channels. Threads use `blocking_send` and `blocking_recv`.
///
/// The network never waits for `events` to drain, so a blocking send to `commands` cannot
/// deadlock. Behind a full `events`, gossip is dropped and inbound requests are refused once they
/// reach their limits; responses and peer events are always kept.
pub struct Lane {
    pub commands: mpsc::Sender<NetworkCommand>,
    pub events: mpsc::Receiver<NetworkEvent>,
}

/// Both lanes receive every peer event. A response returns to the lane that sent the request.
pub struct Lanes {
    /// Receives gossip and `Service::Chain` requests.
    pub live: Lane,
    /// Receives `Service::FinalizedBlocks` and `Service::History` requests.
    pub history: Lane,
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
/// both lanes.
#[derive(Clone)]
pub struct Network {
    identity: LocalIdentity,
    peer_table: PeerTableReader,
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
    pub fn start(options: NetworkOptions) -> Result<(Self, Lanes), StartError> {
        validate_options(&options)?;
        let (shutdown, shutdown_receiver) = watch::channel(());
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        let run_thread = move || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .event_interval(TASKS_PER_SOCKET_POLL)
                .max_blocking_threads(MAX_RESOLVER_THREADS)
                .build();
            let runtime = match runtime {
                Ok(runtime) => runtime,
                Err(cause) => return drop(sender.send(Err(StartError::Thread(cause)))),
            };
            runtime.block_on(async {
                let timer = DeadlineTimer::new().map_err(StartError::Thread);
                match timer.and_then(|timer| Ok((timer, bind_node(&options)?))) {
                    Ok((timer, (identity, listener, manager))) => {
                        let (driver, lanes, peer_table) = Driver::new(options, manager, timer);
                        sender.send(Ok((identity, lanes, peer_table, Handle::current()))).ok();
                        driver.run(listener, shutdown_receiver).await;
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
        let (identity, lanes, peer_table, runtime) =
            receiver.recv().map_err(|cause| StartError::Thread(io::Error::other(cause)))??;
        Ok((Self { identity, peer_table, runtime, _thread }, lanes))
    }

    pub fn get_identity(&self) -> &LocalIdentity {
        &self.identity
    }

    /// Calls `function` in the network's runtime: the tasks that it spawns run on the network's
    /// thread, and must not block.
    pub fn call_in_runtime<Output>(&self, function: impl FnOnce() -> Output) -> Output {
        let _guard = self.runtime.enter();
        function()
    }

    /// Returns the current peers and bans.
    pub fn get_peer_table(&self) -> PeerTable {
        self.peer_table.get_peer_table()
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

fn bind_node(
    options: &NetworkOptions,
) -> Result<(LocalIdentity, Option<TcpListener>, PeerManager), StartError> {
    let peer = derive_peer_id(options.identity_seed);
    let bind = |address: &PeerAddress| {
        let listener = resolve_address(address).and_then(bind_listener);
        let bound = listener.and_then(|listener| Ok((listener.local_addr()?, listener)));
        bound.map_err(|cause| StartError::Listen { address: address.clone(), cause })
    };
    let (listen_address, listener) = options.listen_address.as_ref().map(bind).transpose()?.unzip();
    let listen_address = listen_address.map(PeerAddress::from);
    let advertised_address = options.advertised_address.clone().or(listen_address.clone());
    let add_peer_id = |address| PeerAddress { peer: Some(peer), ..address };
    let identity = LocalIdentity {
        peer,
        listen_address: listen_address.map(add_peer_id),
        advertised_address: advertised_address.clone().map(add_peer_id),
    };
    let manager = PeerManager::new(PeerManagerConfig {
        local_peer: peer,
        advertised_address,
        boot_nodes: options.boot_nodes.clone(),
        stored_peers: crate::peer_io::load_peers(options.peer_file.as_ref()),
        slot_duration: options.slot_duration,
        target_peer_count: options.target_peer_count,
        max_peer_count: options.max_peer_count,
        seed: rand::random(),
    });
    Ok((identity, listener, manager))
}

/// Returns the first IPv4 address of the host, or else its first address.
fn resolve_address(address: &PeerAddress) -> io::Result<SocketAddr> {
    let candidates = (address.host.as_str(), address.port).to_socket_addrs()?;
    candidates
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or_else(|| io::Error::other("the host name has no address"))
}
