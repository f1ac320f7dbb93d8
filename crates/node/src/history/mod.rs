//! Runs the history service on its own thread, and its jobs on low-priority worker threads.
//!
//! No method of `HistoryHandle` blocks, so the head path never waits for history. Workers exist
//! only while there are jobs.

mod driver;

use std::sync::Arc;

use cassowary_api::ReadRequest;
use cassowary_network::Channel;
pub use cassowary_protocol::history::{
    CheckpointError, DownloadOrder, HistoryProgress, HistoryStores, RootRequest,
};
use cassowary_protocol::history::{JobContext, LocalStake};
use cassowary_state::{Anchor, Registry};
use cassowary_storage::StorageError;
use cassowary_types::p2p::PeerId;
use cassowary_types::{Checkpoint, NetworkConfig, Slot, ValidatorIndex};
use tokio::sync::{mpsc, oneshot, watch};

/// Slots that clients asked for and that the service has not read yet. Further ones are dropped.
const MAX_QUEUED_PRIORITIZED_SLOTS: usize = 256;
const MAX_QUEUED_PRIORITIZED_ROOTS: usize = 16;
/// Further reads wait in the API.
const MAX_QUEUED_READS: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct HistoryDriverOptions {
    pub order: DownloadOrder,
    /// The limit that the network applies to the channel's responses.
    pub download_mbit_s: Option<f64>,
    /// Threads that verify, read and write. Default: one per core, at most 8, and one for the disk.
    pub worker_count: usize,
}

impl Default for HistoryDriverOptions {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            order: DownloadOrder::default(),
            download_mbit_s: None,
            worker_count: core_count.min(8) + 1,
        }
    }
}

enum Download {
    Checkpoint(Checkpoint, Option<Arc<Registry>>),
    Link(Anchor),
}

struct CheckpointRequest {
    download: Download,
    reply: oneshot::Sender<Result<Anchor, CheckpointError>>,
}

/// The service stops when its last handle is dropped, or when the network stops.
#[derive(Clone)]
pub struct HistoryHandle {
    pub(crate) context: Arc<JobContext>,
    finalized: watch::Sender<Option<Anchor>>,
    stake: watch::Sender<Option<LocalStake>>,
    prioritized_slots: mpsc::Sender<Slot>,
    prioritized_roots: mpsc::Sender<RootRequest>,
    reads: mpsc::Sender<ReadRequest>,
    checkpoint_requests: mpsc::Sender<CheckpointRequest>,
    progress: watch::Sender<HistoryProgress>,
    failure: watch::Receiver<Option<Arc<StorageError>>>,
}

impl HistoryHandle {
    /// Starts the service. It serves stored history at once, and backfills from the first
    /// `set_finalized` on. It needs no tokio runtime and may be called inside one.
    pub fn start(
        config: NetworkConfig,
        options: HistoryDriverOptions,
        stores: HistoryStores,
        network: Channel,
    ) -> std::io::Result<Self> {
        let (finalized, finalized_receiver) = watch::channel(None);
        let (stake, stake_receiver) = watch::channel(None);
        let (prioritized_slots, slot_receiver) = mpsc::channel(MAX_QUEUED_PRIORITIZED_SLOTS);
        let (prioritized_roots, root_receiver) = mpsc::channel(MAX_QUEUED_PRIORITIZED_ROOTS);
        let (reads, read_receiver) = mpsc::channel(MAX_QUEUED_READS);
        let (checkpoint_requests, request_receiver) = mpsc::channel(1);
        let progress = watch::Sender::new(HistoryProgress::default());
        let (failure_sender, failure) = watch::channel(None);
        let channels = driver::Channels {
            network,
            finalized: finalized_receiver,
            stake: stake_receiver,
            prioritized_slots: slot_receiver,
            prioritized_roots: root_receiver,
            reads: read_receiver,
            checkpoint_requests: request_receiver,
            progress: progress.clone(),
            failure: failure_sender,
        };
        let context = Arc::new(JobContext::new(config, stores));
        driver::spawn_service(context.clone(), options, channels)?;
        Ok(Self {
            context,
            finalized,
            stake,
            prioritized_slots,
            prioritized_roots,
            reads,
            checkpoint_requests,
            progress,
            failure,
        })
    }

    /// Downloads and verifies the block and state of `checkpoint`. With the network's `registry`,
    /// from the genesis file, the keys are not downloaded. It waits while there is no peer, and
    /// fails once every peer has refused the checkpoint for 30 s, after which it may be repeated.
    /// A later call cancels it.
    pub async fn download_checkpoint(
        &self,
        checkpoint: Checkpoint,
        registry: Option<Arc<Registry>>,
    ) -> Result<Anchor, CheckpointError> {
        self.run_download(Download::Checkpoint(checkpoint, registry)).await
    }

    /// Returns `anchor`, which has not come from peers, once they have delivered its link to the stored
    /// history.
    pub async fn download_link(&self, anchor: Anchor) -> Result<Anchor, CheckpointError> {
        self.run_download(Download::Link(anchor)).await
    }

    async fn run_download(&self, download: Download) -> Result<Anchor, CheckpointError> {
        let (reply, receiver) = oneshot::channel();
        // A failed send drops `reply`, which `receiver` reports.
        _ = self.checkpoint_requests.send(CheckpointRequest { download, reply }).await;
        receiver.await.unwrap_or(Err(CheckpointError::Cancelled))
    }

    /// Reports the anchor that the chain store has durably finalized, at start-up and whenever it
    /// advances. The latest one wins. The service archives and prunes the store's finalized blocks
    /// and calls its `reclaim_space`.
    pub fn set_finalized(&self, anchor: Anchor) {
        self.finalized.send_replace(Some(anchor));
    }

    /// Names the node, whose validators are unknown until `set_validators`.
    pub fn set_local_node(&self, node: PeerId) {
        self.stake.send_replace(Some(LocalStake { node, indices: None, is_changing: false }));
    }

    /// Sets the validators whose stake decides the share. It is cheap if `indices` is the same `Arc` as before.
    pub fn set_validators(&self, indices: Option<Arc<[ValidatorIndex]>>) {
        self.change_stake(|stake| {
            let previous = std::mem::replace(&mut stake.indices, indices);
            previous.as_ref().map(Arc::as_ptr) != stake.indices.as_ref().map(Arc::as_ptr)
        });
    }

    /// See `LocalStake::is_changing`.
    pub fn set_validators_changing(&self, is_changing: bool) {
        self.change_stake(|it| std::mem::replace(&mut it.is_changing, is_changing) != is_changing);
    }

    /// If `change` returns true, no later read of the progress describes the previous stake as covered.
    fn change_stake(&self, change: impl FnOnce(&mut LocalStake) -> bool) {
        if self.stake.send_if_modified(|stake| stake.as_mut().is_some_and(change)) {
            self.progress.send_modify(|progress| progress.share.is_stake_covered = false);
        }
    }

    /// See `ShareStatus::promised_slots`.
    pub fn get_promised_slots(&self) -> std::ops::Range<Slot> {
        let (start_slot, end_slot) = self.progress.borrow().share.promised_slots;
        start_slot..end_slot
    }

    /// The service fetches first what is missing of each slot that is sent to the result.
    pub fn get_priority_sender(&self) -> mpsc::Sender<Slot> {
        self.prioritized_slots.clone()
    }

    /// Like `get_priority_sender`, for the roots of checkpoint blocks whose slots are unknown.
    pub fn get_root_priority_sender(&self) -> mpsc::Sender<RootRequest> {
        self.prioritized_roots.clone()
    }

    pub fn get_read_sender(&self) -> mpsc::Sender<ReadRequest> {
        self.reads.clone()
    }

    pub fn watch_progress(&self) -> watch::Receiver<HistoryProgress> {
        self.progress.subscribe()
    }

    /// Resolves when a write has failed, which stops the service and must stop the node.
    pub async fn wait_for_failure(&self) -> Arc<StorageError> {
        let mut failure = self.failure.clone();
        let error = failure.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        error.unwrap_or_else(|| {
            Arc::new(std::io::Error::other("the history service stopped").into())
        })
    }
}
