//! The server's entry point, and the state that its routes share.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arc_swap::ArcSwap;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use cassowary_network::Network;
use cassowary_protocol::history::RootRequest;
use cassowary_protocol::{ChainSnapshot, PoolContents, Readiness, WaitReason};
use cassowary_storage::{ChainStore, HistoryError, HistoryReader};
use cassowary_types::{
    LightClientFinalityUpdate, LightClientOptimisticUpdate, NetworkConfig, Root, Slot,
};
use metrics_exporter_prometheus::PrometheusHandle;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};

use crate::archived_states::ArchivedStates;
use crate::congestion::CongestionLimit;
use crate::cors::allow_origins;
use crate::encoding::{Encoded, EncodingCache};
use crate::error::{ApiError, ApiResult};
use crate::events::EventHub;
use crate::limits::{
    MAX_BID_QUERY_INTERVAL, MAX_BID_SLOT_DISTANCE, MAX_BLOCKING_TASK_COUNT, MAX_CONNECTION_COUNT,
    MAX_DISK_TASK_COUNT, MAX_DOWNLOAD_COUNT, MAX_FORK_CHOICE_BLOCK_COUNT,
    MAX_FORK_CHOICE_QUERY_INTERVAL, MAX_LARGE_READ_TASK_COUNT, MAX_POOLS_QUERY_INTERVAL,
    MAX_REQUEST_MEMORY_BYTES, MAX_SUBSCRIBER_COUNT, READ_TASK_BYTES, RESERVED_DESCRIPTOR_COUNT,
};
use crate::listener::accept_connections;
use crate::memory::{Account, MemoryBudget};
use crate::monitor::Monitor;
use crate::outdated_builders::TermsRequests;
use crate::query::PacedQuery;
use crate::routes::{BidCache, RecordCache, build_router, create_record_cache};
use crate::schema::BidParent;
use crate::streams::{ClientAddress, StreamLimit};
use crate::tasks::{TaskQueue, run_blocking};
use crate::{ApiContext, ChainStatus, ForkChoiceDump, Query, ReadRequest, StatusReader};

pub(crate) struct Server {
    pub config: NetworkConfig,
    pub chain_status: Arc<ArcSwap<ChainStatus>>,
    pub queries: mpsc::Sender<Query>,
    requested_slots: mpsc::Sender<Slot>,
    requested_roots: mpsc::Sender<RootRequest>,
    pub reads: mpsc::Sender<ReadRequest>,
    pub chain_store: ChainStore,
    pub history: HistoryReader,
    pub archived_states: ArchivedStates,
    pub network: Network,
    pub status: StatusReader,
    pub metrics: PrometheusHandle,
    pub events: EventHub,
    pub monitor: Monitor,
    pub finality_update: EncodingCache<LightClientFinalityUpdate>,
    pub optimistic_update: EncodingCache<LightClientOptimisticUpdate>,
    /// The lowest attested slot of the next `light_client_optimistic_update` event.
    pub next_attested_slot: AtomicU64,
    /// The highest finalized epoch that `finality_checkpoints` can have given for a head's state.
    pub min_head_state_epoch: AtomicU64,
    pub bid_cache: BidCache,
    pub record_cache: RecordCache,
    pub pools_query: PacedQuery<(), PoolContents>,
    pub fork_choice_query: PacedQuery<(), ForkChoiceDump>,
    /// One for each slot that may be asked about, so that clients of different slots share answers too.
    pub bid_parents_queries: [PacedQuery<Slot, Vec<BidParent>>; MAX_BID_SLOT_DISTANCE as usize + 1],
    pub terms_requests: TermsRequests,
    pub memory: Arc<MemoryBudget>,
    pub downloads: StreamLimit,
    pub download_congestion: CongestionLimit,
    /// Downloads wait here for a read task, whose own queue would refuse some.
    pub download_task_permits: Semaphore,
    pub disk_tasks: TaskQueue,
    read_tasks: TaskQueue,
    /// Separate, so that readers of payloads cannot delay light clients.
    large_read_tasks: TaskQueue,
    /// Separate, so that readers cannot delay a reveal.
    pub submission_tasks: TaskQueue,
}

/// Serves the API on `listener` until the future is dropped.
///
/// Run it on a runtime that does no consensus or network work.
/// It raises the process's limit of open files as far as it needs and may.
pub async fn serve(listener: TcpListener, context: ApiContext) {
    let max_connection_count = reserve_file_descriptors();
    // Each keeps a file open, within a quarter of the descriptors that connections leave.
    let max_download_count = MAX_DOWNLOAD_COUNT.min(max_connection_count / 4);
    let server = Arc::new(Server {
        status: StatusReader::new(&context),
        config: context.config,
        chain_status: context.chain_status,
        queries: context.queries,
        requested_slots: context.requested_slots,
        requested_roots: context.requested_roots,
        reads: context.reads,
        chain_store: context.chain_store,
        history: context.history,
        archived_states: ArchivedStates::new(context.state_archive),
        network: context.network,
        metrics: context.metrics,
        events: EventHub::new(max_connection_count * MAX_SUBSCRIBER_COUNT / MAX_CONNECTION_COUNT),
        monitor: Monitor::default(),
        finality_update: EncodingCache::default(),
        optimistic_update: EncodingCache::default(),
        next_attested_slot: AtomicU64::new(0),
        min_head_state_epoch: AtomicU64::new(context.start_finalized_epoch),
        bid_cache: BidCache::new(MAX_FORK_CHOICE_BLOCK_COUNT),
        record_cache: create_record_cache(),
        pools_query: PacedQuery::new(MAX_POOLS_QUERY_INTERVAL),
        fork_choice_query: PacedQuery::new(MAX_FORK_CHOICE_QUERY_INTERVAL),
        bid_parents_queries: std::array::from_fn(|_| PacedQuery::new(MAX_BID_QUERY_INTERVAL)),
        terms_requests: TermsRequests::default(),
        memory: MemoryBudget::new(MAX_REQUEST_MEMORY_BYTES),
        downloads: StreamLimit::new("downloads", "downloads", max_download_count),
        download_congestion: CongestionLimit::new(),
        download_task_permits: Semaphore::new(MAX_BLOCKING_TASK_COUNT),
        disk_tasks: TaskQueue::new("disk tasks", MAX_DISK_TASK_COUNT),
        read_tasks: TaskQueue::new("read tasks", MAX_BLOCKING_TASK_COUNT),
        large_read_tasks: TaskQueue::new("large read tasks", MAX_LARGE_READ_TASK_COUNT),
        submission_tasks: TaskQueue::new("submission tasks", MAX_BLOCKING_TASK_COUNT),
    });
    let table_check = from_fn_with_state(Arc::clone(&server), refuse_damaged_lookups);
    let router = build_router(Arc::clone(&server)).layer(table_check);
    let router = allow_origins(router, context.allowed_origins);
    tokio::join!(
        accept_connections(listener, router, max_connection_count, Arc::clone(&server.memory)),
        server.publish_events(context.events),
        Monitor::run(Arc::clone(&server)),
    );
}

/// Replaces an answer that can rest on a failed lookup in the chain store's table, until that is rebuilt.
async fn refuse_damaged_lookups(
    State(server): State<Arc<Server>>,
    request: Request,
    next: Next,
) -> Response {
    let path = request.uri().path();
    let is_diagnostic = ["/", "/metrics", "/cassowary/v1/status"].contains(&path)
        || ["/assets/", "/eth/v1/node/"].iter().any(|prefix| path.starts_with(prefix));
    let rebuild_count = server.chain_store.check_table().ok();
    let response = next.run(request).await;
    let is_valid =
        rebuild_count.is_some() && server.chain_store.check_table().ok() == rebuild_count;
    if is_valid || is_diagnostic { response } else { ApiError::Syncing.into_response() }
}

/// Returns how many connections may be open. The rest of the process keeps
/// `RESERVED_DESCRIPTOR_COUNT` file descriptors or half, because a node that cannot open a file stops.
fn reserve_file_descriptors() -> usize {
    let required_count = (MAX_CONNECTION_COUNT + RESERVED_DESCRIPTOR_COUNT) as u64;
    let limit = rlimit::increase_nofile_limit(required_count).unwrap_or(1024);
    let limit = limit.min(required_count) as usize;
    limit - RESERVED_DESCRIPTOR_COUNT.min(limit / 2)
}

impl Server {
    pub fn find_snapshot(&self) -> Option<Arc<ChainSnapshot>> {
        self.chain_status.load().get_current_snapshot().cloned()
    }

    pub fn require_snapshot(&self) -> ApiResult<Arc<ChainSnapshot>> {
        self.find_snapshot().ok_or_else(|| self.describe_missing_head())
    }

    /// An expired node does not catch up by itself, so its clients are told.
    pub fn describe_missing_head(&self) -> ApiError {
        match self.chain_status.load().readiness {
            Readiness::Waiting { reason: WaitReason::TrustExpired { .. }, .. } => {
                ApiError::NotHeld {
                    subject: "the head".into(),
                    cause: "its trust period has ended, so it needs a recent --checkpoint",
                }
            }
            _ => ApiError::Syncing,
        }
    }

    /// Runs `encode`, which is slow but needs at most `READ_TASK_BYTES`, on a blocking thread.
    pub async fn run_read_task<T: Send + 'static, Encode>(
        self: Arc<Self>,
        encode: Encode,
    ) -> ApiResult<T>
    where
        Encode: FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    {
        let task_permit = self.read_tasks.reserve_task::<Encode>().await?;
        run_blocking(task_permit, move || encode(&self)).await?.0
    }

    /// Is `run_read_task` for an `encode` that needs `working_bytes`, with its result.
    pub async fn run_large_read_task<
        Encode: FnOnce(&Self) -> ApiResult<Encoded> + Send + 'static,
    >(
        self: Arc<Self>,
        account: &Arc<Account>,
        working_bytes: usize,
        encode: Encode,
    ) -> ApiResult<Encoded> {
        if working_bytes <= READ_TASK_BYTES {
            return self.run_read_task(encode).await;
        }
        let task_permit = self.large_read_tasks.reserve_task::<Encode>().await?;
        let charge = account.charge_output(working_bytes).await?;
        run_blocking((task_permit, charge), move || encode(&self)).await?.0
    }

    /// Is `run_read_task` for a `read` that needs little memory, but as much time as a large one.
    pub async fn run_long_read_task<T: Send + 'static, Read>(
        self: Arc<Self>,
        read: Read,
    ) -> ApiResult<T>
    where
        Read: FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    {
        let task_permit = self.large_read_tasks.reserve_task::<Read>().await?;
        run_blocking(task_permit, move || read(&self)).await?.0
    }

    pub fn is_verified(&self, slot: Slot) -> bool {
        self.history.get_coverage().is_verified(slot)
    }

    /// Asks backfill to fetch `slot` early. A dropped request comes again with the client's retry.
    pub fn request_slot(&self, slot: Slot) {
        if self.requested_slots.try_send(slot).is_err() {
            metrics::counter!("cassowary_history_dropped_priorities_total").increment(1);
        }
    }

    /// Like `request_slot`, for the checkpoint block `root`, whose slot is unknown.
    pub fn request_root(&self, root: Root, ClientAddress(client_address): ClientAddress) {
        _ = self.requested_roots.try_send(RootRequest { root, client_address });
    }

    /// Converts the error of a history read at `slot`, and asks backfill for an unverified slot.
    pub fn convert_slot_error(&self, error: HistoryError, slot: Slot) -> ApiError {
        match error {
            HistoryError::NotYetVerified | HistoryError::NotHeld => self.request_slot(slot),
            HistoryError::UnverifiedProofSlot(proof_slot) => self.request_slot(proof_slot),
            _ => {}
        }
        ApiError::from_history(error, format_args!("slot {slot}"))
    }
}
