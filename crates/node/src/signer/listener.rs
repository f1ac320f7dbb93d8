//! Accepts the connections of a signer's nodes.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cassowary_protocol::signer::{MAX_NODE_FRAME_BYTES, SessionId};
use cassowary_types::NetworkConfig;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::AbortHandle;

use super::channel::{HANDSHAKE_TIMEOUT, SignerToken, accept_node, exchange_frames};
use super::{MAX_QUEUED_FRAME_COUNT, get_idle_timeout};

/// Beyond this count the oldest handshake ends, so idle connections cannot keep a node out.
const MAX_HANDSHAKE_COUNT: usize = 256;
const MAX_SESSIONS_PER_TOKEN: usize = 16;
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(10);
/// The pause after a failed `accept`, as without free file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub enum SessionEvent {
    /// Dropping `frames` closes the session.
    Opened {
        token_index: usize,
        address: SocketAddr,
        frames: mpsc::Sender<Vec<u8>>,
    },
    Frame(Vec<u8>),
    Closed,
}

struct Listener {
    config: NetworkConfig,
    tokens: Vec<SignerToken>,
    /// By token.
    session_permits: Vec<Arc<Semaphore>>,
    events: mpsc::Sender<(SessionId, SessionEvent)>,
    refusal_log_time: Mutex<Option<Instant>>,
}

pub async fn accept_nodes(
    socket: TcpListener,
    config: NetworkConfig,
    tokens: Vec<SignerToken>,
    events: mpsc::Sender<(SessionId, SessionEvent)>,
) {
    let session_permits =
        tokens.iter().map(|_| Semaphore::new(MAX_SESSIONS_PER_TOKEN).into()).collect();
    let refusal_log_time = Mutex::default();
    let listener = Arc::new(Listener { config, tokens, session_permits, events, refusal_log_time });
    let mut handshakes = VecDeque::<AbortHandle>::new();
    for session_id in 0.. {
        let Ok((stream, address)) = socket.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        handshakes.retain(|handshake| !handshake.is_finished());
        if handshakes.len() == MAX_HANDSHAKE_COUNT {
            handshakes.pop_front().inspect(|handshake| handshake.abort());
        }
        let listener = listener.clone();
        let handshake = tokio::spawn(async move {
            if let Err(error) = listener.clone().open_session(session_id, stream, address).await {
                listener.log_refusal(address, &error);
            }
        });
        handshakes.push_back(handshake.abort_handle());
    }
}

impl Listener {
    async fn open_session(
        self: Arc<Self>,
        session_id: SessionId,
        stream: TcpStream,
        address: SocketAddr,
    ) -> std::io::Result<()> {
        let handshake = accept_node(stream, &self.tokens, self.config.genesis_block_root);
        let (token_index, reader, writer) =
            tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let permit =
            self.session_permits[token_index].clone().try_acquire_owned().map_err(|_| {
                std::io::Error::other(format!("its token has {MAX_SESSIONS_PER_TOKEN} connections"))
            })?;
        tokio::spawn(async move {
            let send_event = async |event| _ = self.events.send((session_id, event)).await;
            let (frames, mut frame_receiver) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
            tracing::info!(%address, token_index, "a node has connected");
            send_event(SessionEvent::Opened { token_index, address, frames }).await;
            let limits = (MAX_NODE_FRAME_BYTES, get_idle_timeout(&self.config));
            let handle_frame = |frame| send_event(SessionEvent::Frame(frame));
            let result =
                exchange_frames((reader, writer), limits, &mut frame_receiver, handle_frame).await;
            tracing::info!(%address, cause = result.err().map(tracing::field::display), "a node has disconnected");
            send_event(SessionEvent::Closed).await;
            drop(permit);
        });
        Ok(())
    }

    fn log_refusal(&self, address: SocketAddr, error: &std::io::Error) {
        metrics::counter!("cassowary_signer_refused_connections_total").increment(1);
        let mut log_time = self.refusal_log_time.lock();
        if log_time.is_none_or(|time| time.elapsed() >= REFUSAL_LOG_INTERVAL) {
            *log_time = Some(Instant::now());
            tracing::warn!(%address, %error, "refused a connection");
        }
    }
}
