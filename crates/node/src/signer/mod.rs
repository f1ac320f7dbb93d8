//! `cassowary signer`: the sockets, the clock and the disk around `SignerService`. `link` is a node's end.

mod channel;
mod link;
mod listener;
mod status;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use cassowary_network::DeadlineTimer;
use cassowary_protocol::readiness::limits::get_max_call_gap;
use cassowary_protocol::signer::{SessionId, SignerService};
use cassowary_storage::{KeyFile, KeyStore};
use cassowary_types::{NetworkConfig, Timestamp, read_system_time};
use metrics_exporter_prometheus::PrometheusBuilder;
use tokio::net::TcpListener;
use tokio::sync::{Notify, mpsc};

pub(crate) use self::channel::read_token_file;
pub use self::channel::{SignerToken, TokenError};
pub(crate) use self::link::SignerLink;
pub use self::link::SignerLinkOptions;
use self::listener::{SessionEvent, accept_nodes};
use self::status::SignerSnapshot;
use crate::keymanager::start_keymanager;
use crate::{KeymanagerOptions, NodeError};

/// The frames that wait for one connection. A signer closes that of a node that reads no more.
const MAX_QUEUED_FRAME_COUNT: usize = 256;
/// The received frames that wait for the signer, from all nodes.
const MAX_QUEUED_EVENT_COUNT: usize = 8;
/// Timers run on the monotonic clock, so the loop also wakes to notice a changed system clock.
const MAX_SLEEP: Duration = Duration::from_secs(1);

/// Returns the silence after which a connection is closed. Both sides send in every slot.
fn get_idle_timeout(config: &NetworkConfig) -> Duration {
    2 * get_max_call_gap(config)
}

#[derive(Debug)]
pub struct SignerOptions {
    pub config: NetworkConfig,
    pub listen_address: SocketAddr,
    /// Distinct, and at least one. See `SignerService::new`.
    pub tokens: Vec<SignerToken>,
    /// Of the status and the metrics.
    pub api_address: Option<SocketAddr>,
    pub keymanager: Option<KeymanagerOptions>,
}

struct Connection {
    address: SocketAddr,
    frames: mpsc::Sender<Vec<u8>>,
}

struct SignerLoop {
    service: SignerService,
    connections: BTreeMap<SessionId, Connection>,
    snapshot: Arc<ArcSwap<SignerSnapshot>>,
    disk_job_ended: Arc<Notify>,
    /// A write of the record that is not durable, by number, and since when the loop has seen it wait.
    unsynced_write: Option<(u64, Timestamp)>,
}

async fn bind_listener(address: SocketAddr) -> Result<TcpListener, NodeError> {
    TcpListener::bind(address).await.map_err(|cause| NodeError::SignerAddress { address, cause })
}

/// Runs a signer for `keys`, one per process, until an error or until the future is dropped. No signature leaves
/// before its record is durable, so dropping the future is a clean shutdown.
pub async fn run_signer(
    options: SignerOptions,
    keys: KeyStore,
    key_file: KeyFile,
) -> Result<(), NodeError> {
    let SignerOptions { config, listen_address, tokens, api_address, keymanager } = options;
    let metrics = PrometheusBuilder::new().install_recorder()?;
    let socket = bind_listener(listen_address).await?;
    let mut signer_tasks = start_keymanager(keymanager.as_ref(), &config, key_file)?;
    let snapshot = Arc::<ArcSwap<SignerSnapshot>>::default();
    if let Some(address) = api_address {
        let (socket, router) =
            (bind_listener(address).await?, status::create_router(snapshot.clone(), metrics));
        let (socket, runtime) = (
            socket.into_std()?,
            tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        );
        let serve = async { axum::serve(TcpListener::from_std(socket)?, router).await };
        std::thread::Builder::new().name("api".into()).spawn(move || runtime.block_on(serve))?;
    }
    tracing::info!(
        listen = %socket.local_addr()?,
        validator_count = keys.get_keys().len() + keys.validators.get_pending_count(),
        token_count = tokens.len(),
        "started the signer"
    );
    let mut signer_loop = SignerLoop {
        service: SignerService::new(config.clone(), keys, tokens.len(), read_system_time()),
        connections: BTreeMap::new(),
        snapshot,
        disk_job_ended: Arc::default(),
        unsynced_write: None,
    };
    let (event_sender, mut events) = mpsc::channel(MAX_QUEUED_EVENT_COUNT);
    tokio::spawn(accept_nodes(socket, config, tokens, event_sender));
    let mut timer = DeadlineTimer::new()?;
    loop {
        let deadline = Instant::now() + signer_loop.run_step()?.min(MAX_SLEEP);
        // The sessions write their frames before the next event is handled.
        tokio::task::yield_now().await;
        tokio::select! {
            Some((session_id, event)) = events.recv() => signer_loop.handle_event(session_id, event),
            Some(task) = signer_tasks.recv() => task(signer_loop.service.get_signer_mut(), read_system_time())?,
            () = signer_loop.disk_job_ended.notified() => {}
            result = poll_fn(|context| timer.poll_deadline(context, deadline)) => result?,
        }
    }
}

impl SignerLoop {
    fn handle_event(&mut self, session_id: SessionId, event: SessionEvent) {
        match event {
            SessionEvent::Opened { token_index, address, frames } => {
                self.connections.insert(session_id, Connection { address, frames });
                self.service.add_session(session_id, token_index);
            }
            SessionEvent::Frame(frame) => {
                if let Err(error) =
                    self.service.handle_frame(session_id, &frame, read_system_time())
                {
                    tracing::warn!(?error, "a node has sent an invalid frame");
                    self.close_session(session_id);
                }
            }
            SessionEvent::Closed => self.close_session(session_id),
        }
    }

    fn close_session(&mut self, session_id: SessionId) {
        self.connections.remove(&session_id);
        self.service.remove_session(session_id);
    }

    /// Returns the time until the next step.
    fn run_step(&mut self) -> Result<Duration, NodeError> {
        let now = read_system_time();
        self.service.poll(now)?;
        if let Some(job) = self.service.take_job() {
            let disk_job_ended = self.disk_job_ended.clone();
            tokio::task::spawn_blocking(move || {
                job.run();
                disk_job_ended.notify_one();
            });
        }
        for (session_id, frame) in self.service.take_frames() {
            if self.connections.get(&session_id).is_none_or(|it| it.frames.try_send(frame).is_err())
            {
                self.close_session(session_id);
            }
        }
        self.publish_snapshot(now);
        Ok(self.service.get_next_deadline(now).saturating_sub(read_system_time()))
    }

    fn publish_snapshot(&mut self, now: Timestamp) {
        let (signer, sessions) = (self.service.get_signer(), self.service.list_sessions(now));
        let keys = signer.get_keys();
        self.unsynced_write = [self.unsynced_write, Some((keys.get_covering_write_number(), now))]
            .into_iter()
            .flatten()
            .find(|(number, _)| *number > keys.get_durable_write_number());
        let nodes = sessions
            .into_iter()
            .filter_map(|it| Some((self.connections.get(&it.session_id)?.address, it)));
        let progress_time = self.unsynced_write.map_or(now, |(_, time)| time);
        self.snapshot.store(Arc::new(SignerSnapshot {
            signing: self.service.get_status(),
            key_list: signer.get_key_list().clone(),
            nodes: nodes.collect(),
            expiry_time: progress_time + get_max_call_gap(signer.get_config()),
        }));
    }
}
