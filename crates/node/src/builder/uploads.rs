//! Tells slow uploads of a reveal from those that a node refuses, or that an outage holds up.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cassowary_api::client::ClientError;
use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::NodeState;

/// Twelfths of a slot after its block by which one upload should have ended. Payloads are due at 6.
const UPLOAD_TWELFTHS: u32 = 5;
/// Twelfths of a slot within which some node answers a small request, unless there is an outage.
const PROBE_TIMEOUT_TWELFTHS: u32 = 2;

#[derive(Default)]
pub(super) struct UploadProgress {
    /// The indices of the nodes whose upload has begun, and has at most timed out since.
    pending_nodes: Mutex<BTreeSet<usize>>,
    has_success: AtomicBool,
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

    pub fn count_pending(&self) -> usize {
        self.pending_nodes.lock().len()
    }

    pub fn has_success(&self) -> bool {
        self.has_success.load(Ordering::Relaxed)
    }
}

/// Waits until an upload has succeeded or is overdue, and probes `nodes` in each twelfth of a slot
/// meanwhile. Returns whether a probe got no answer.
pub(super) async fn detect_outage(
    nodes: &[NodeState],
    progress: &UploadProgress,
    slot_duration: Duration,
) -> bool {
    let (start_time, twelfth, mut has_outage) = (Instant::now(), slot_duration / 12, false);
    for twelfths in 1..=UPLOAD_TWELFTHS {
        let probe_time = start_time + twelfth * twelfths;
        if Instant::now() > probe_time {
            continue;
        }
        sleep_until(probe_time).await;
        if progress.has_success() {
            break;
        }
        let probe = select_ok(nodes.iter().map(|node| Box::pin(node.client.get_genesis())));
        has_outage = has_outage
            || !matches!(timeout(twelfth * PROBE_TIMEOUT_TWELFTHS, probe).await, Ok(Ok(_)));
    }
    has_outage
}
