//! Keeps a node connected to its signer, on a thread of its own.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cassowary_protocol::signer::{MAX_SIGNER_FRAME_BYTES, SignerEvent};
use cassowary_types::NetworkConfig;
use tokio::sync::{Notify, mpsc};

use super::channel::{HANDSHAKE_TIMEOUT, SignerToken, connect_to_signer, exchange_frames};
use super::{MAX_QUEUED_FRAME_COUNT, get_idle_timeout};

/// The pause between two attempts, in twelfths of a slot. A signer that has started waits for twice as long.
const RETRY_TWELFTHS: u32 = 1;

#[derive(Clone, Debug)]
pub struct SignerLinkOptions {
    /// `HOST:PORT`. Each attempt resolves it.
    pub address: String,
    pub token: SignerToken,
}

/// The head thread's ends of the connection.
pub(crate) struct SignerLink {
    pub events: mpsc::Receiver<SignerEvent>,
    frames: mpsc::Sender<Vec<u8>>,
    /// Ends the current connection.
    overflow: Arc<Notify>,
}

impl SignerLink {
    pub fn start(options: SignerLinkOptions, config: NetworkConfig) -> io::Result<Self> {
        let (event_sender, events) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
        let (frames, frame_receiver) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let overflow = Arc::<Notify>::default();
        let task = keep_connected(options, config, event_sender, frame_receiver, overflow.clone());
        std::thread::Builder::new()
            .name("signer-link".into())
            .spawn(move || runtime.block_on(task))?;
        Ok(Self { events, frames, overflow })
    }

    /// If the queue is full, the connection closes, because a node sends indices and duplicates only once in each.
    pub fn send_frame(&self, frame: Vec<u8>) {
        if self.frames.try_send(frame).is_err() {
            self.overflow.notify_waiters();
        }
    }
}

async fn keep_connected(
    SignerLinkOptions { address, token }: SignerLinkOptions,
    config: NetworkConfig,
    events: mpsc::Sender<SignerEvent>,
    mut frames: mpsc::Receiver<Vec<u8>>,
    overflow: Arc<Notify>,
) {
    let connected_gauge = metrics::gauge!("cassowary_signer_connected");
    connected_gauge.set(0);
    let send_event = async |event| _ = events.send(event).await;
    let retry_delay: Duration = config.get_slot_duration() * RETRY_TWELFTHS / 12;
    let mut logged_cause = String::new();
    while !events.is_closed() {
        let connection = connect_to_signer(&address, &token, config.genesis_block_root);
        let result = match tokio::time::timeout(HANDSHAKE_TIMEOUT, connection).await {
            Ok(Ok(connection)) => {
                tracing::info!(address, "connected to the signer");
                logged_cause.clear();
                connected_gauge.set(1);
                // They were meant for the previous connection.
                while frames.try_recv().is_ok() {}
                let overflowed = overflow.notified();
                send_event(SignerEvent::Connected).await;
                let limits = (MAX_SIGNER_FRAME_BYTES, get_idle_timeout(&config));
                let handle_frame = |frame| send_event(SignerEvent::Frame(frame));
                let result = tokio::select! {
                    result = exchange_frames(connection, limits, &mut frames, handle_frame) => result,
                    () = overflowed => Err(io::Error::other("the signer does not read this node's frames")),
                };
                connected_gauge.set(0);
                send_event(SignerEvent::Disconnected).await;
                result
            }
            Ok(Err(error)) => Err(error),
            Err(elapsed) => Err(elapsed.into()),
        };
        if let Err(error) = result
            && std::mem::replace(&mut logged_cause, error.to_string()) != logged_cause
        {
            tracing::warn!(address, %error, "no connection to the signer; retrying");
        }
        tokio::time::sleep(retry_delay).await;
    }
}
