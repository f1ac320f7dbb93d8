//! Tells slow uploads of a reveal from those that a node refuses, or that an outage holds up.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use cassowary_api::client::ClientError;
use cassowary_types::Slot;
use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Builder;
use super::uplink::SlowReveal;

/// Twelfths of a slot after its block by which one upload should have ended. Payloads are due at 6.
const UPLOAD_TWELFTHS: u32 = 5;
/// Twelfths of a slot within which some node answers a small request, unless there is an outage.
const PROBE_TIMEOUT_TWELFTHS: u32 = 2;

#[derive(Default)]
pub(super) struct UploadProgress {
    /// The indices of the nodes whose upload has begun, and has at most timed out since.
    pending_nodes: Mutex<BTreeSet<usize>>,
    has_success: AtomicBool,
    /// Whether a node has the plain payload, and not only the sealed one.
    is_revealed: AtomicBool,
}

impl UploadProgress {
    pub fn record_start(&self, node_index: usize) {
        self.pending_nodes.lock().insert(node_index);
    }

    pub fn record_result(&self, node_index: usize, result: &Result<(), ClientError>) {
        self.has_success.fetch_or(result.is_ok(), Ordering::Relaxed);
        if !result.as_ref().is_err_and(ClientError::is_timeout) {
            self.pending_nodes.lock().remove(&node_index);
        }
    }

    pub fn record_reveal(&self, result: &Option<Result<(), ClientError>>) {
        self.is_revealed.fetch_or(matches!(result, Some(Ok(()))), Ordering::Relaxed);
    }
}

impl Builder {
    /// Waits until the uploads are overdue, and probes their nodes in each twelfth of a slot
    /// meanwhile. Returns whether a probe got no answer.
    async fn detect_outage(&self, progress: &UploadProgress) -> bool {
        let (start_time, twelfth) = (Instant::now(), self.get_config().get_slot_duration() / 12);
        let mut has_outage = false;
        for twelfths in 1..=UPLOAD_TWELFTHS {
            let probe_time = start_time + twelfth * twelfths;
            if Instant::now() > probe_time {
                continue;
            }
            sleep_until(probe_time).await;
            let indices = progress.pending_nodes.lock().clone();
            if !has_outage && !indices.is_empty() {
                let requests =
                    indices.into_iter().map(|it| Box::pin(self.nodes[it].client.get_genesis()));
                let answer = timeout(twelfth * PROBE_TIMEOUT_TWELFTHS, select_ok(requests)).await;
                has_outage = !matches!(answer, Ok(Ok(_)));
            }
        }
        has_outage
    }

    /// Returns the result of a reveal whose retries would take the uplink from the next slot's
    /// payload, once they are to end. Returns `None` if they may go on.
    pub(super) async fn wait_for_congestion(
        &self,
        progress: &UploadProgress,
        slot: Slot,
        payload_index: usize,
        byte_count: usize,
    ) -> Option<Result<(), ClientError>> {
        // A block can precede its slot on the local clock, but no upload does.
        super::sleep_until(self.get_config().get_slot_start(slot)).await;
        let has_outage = self.detect_outage(progress).await;
        let overdue_count = progress.pending_nodes.lock().len();
        let has_success = progress.has_success.load(Ordering::Relaxed);
        let reveal =
            SlowReveal { slot, payload_index, byte_count, overdue_count, has_success, has_outage };
        self.uplink.lock().record_congestion(reveal).then_some(())?;
        let problem = if has_success {
            "some uploads are slow; if this payload is not included,"
        } else {
            "all uploads are slow;"
        };
        tracing::warn!(
            slot,
            bytes = byte_count,
            "{problem} one node gets later payloads of this size"
        );
        sleep(self.get_config().get_slot_duration() / 3).await;
        if has_success {
            progress.is_revealed.load(Ordering::Relaxed).then_some(Ok(()))
        } else {
            (!progress.has_success.load(Ordering::Relaxed))
                .then_some(Err(ClientError::StreamTimeout))
        }
    }
}
