//! A server over a real chain and history store, which the test drives in place of a node.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_api::schema::BidParent;
use cassowary_api::{
    ApiContext, ChainStatus, EventSender, ForkChoiceDump, NodeEvent, Query, create_event_queue,
    serve,
};
use cassowary_history::HistoryAnchor;
use cassowary_network::{Network, NetworkChannels, NetworkOptions};
use cassowary_protocol::Chain;
use cassowary_protocol::PoolContents;
use cassowary_protocol::chain::ImportOutcome;
use cassowary_protocol::history::RootRequest;
use cassowary_protocol::operations::{Context, Operations};
use cassowary_state::{Anchor, BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, HistoryOptions, HistoryStore, MemoryDisk, StateArchive};
use cassowary_types::{
    Decode, NetworkConfig, PayloadStatus, SignedBeaconBlock, SignedExecutionPayloadBid,
    SignedExecutionPayloadEnvelope, Slot, Timestamp, read_system_time,
};
use metrics_exporter_prometheus::PrometheusBuilder;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

pub const ALLOWED_ORIGIN: &str = "https://wallet.example";
pub const SEED: u64 = 7;
/// Ends a test that would otherwise hang.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const CHANNEL_CAPACITY: usize = 4096;

/// Returns a chain with 1 s slots whose clock is at `current_slot`.
pub fn create_chain_builder(current_slot: Slot) -> ChainBuilder {
    create_chain_builder_with(current_slot, GenesisOptions::default())
}

pub fn create_chain_builder_with(current_slot: Slot, options: GenesisOptions) -> ChainBuilder {
    ChainBuilder::with_options(&GenesisOptions {
        seed: SEED,
        validator_count: 64,
        builder_count: 2,
        genesis_time: read_system_time().as_secs() - current_slot,
        slot_duration_ms: 1000,
        ..options
    })
}

pub struct TestNode {
    pub client: ApiClient,
    pub chain: Chain,
    pub chain_disk: Arc<MemoryDisk>,
    pub history_disk: Arc<MemoryDisk>,
    state_archive: Option<Arc<StateArchive>>,
    pub config: NetworkConfig,
    pub requested_slots: mpsc::Receiver<Slot>,
    pub requested_roots: mpsc::Receiver<RootRequest>,
    pub bids: Vec<SignedExecutionPayloadBid>,
    pub operations: Operations,
    /// The start-up gate. It applies at the next `publish_head`.
    pub is_synced: bool,
    /// Closed unless `connect_reads` was called.
    reads: mpsc::Sender<cassowary_api::ReadRequest>,
    history: HistoryStore,
    status: Arc<ArcSwap<ChainStatus>>,
    network: (Network, NetworkChannels),
    server: Option<RunningServer>,
}

struct RunningServer {
    /// Keeps the port across a restart, during which another test's client could take it.
    listener: std::net::TcpListener,
    task: JoinHandle<()>,
    events: EventSender,
    queries: mpsc::Receiver<Query>,
}

impl TestNode {
    pub async fn start(config: &NetworkConfig, anchor: &Anchor, is_synced: bool) -> Self {
        let chain_disk = Arc::new(MemoryDisk::default());
        let (disk, genesis_root) = (Arc::new(MemoryDisk::default()), config.genesis_block_root);
        let history =
            HistoryStore::open(disk.clone(), genesis_root, HistoryOptions::default()).unwrap();
        let payloads = history.get_payload_store().clone();
        let store = ChainStore::open_with_payloads(chain_disk.clone(), config, payloads).unwrap();
        store.initialize(anchor).unwrap();
        let options = NetworkOptions::new([1; 32], genesis_root, config.get_slot_duration());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut node = Self {
            client: ApiClient::new(&listener.local_addr().unwrap().to_string()).unwrap(),
            chain: Chain::open(config.clone(), store).unwrap(),
            chain_disk,
            history_disk: disk.clone(),
            state_archive: None,
            config: config.clone(),
            requested_slots: mpsc::channel(1).1,
            requested_roots: mpsc::channel(1).1,
            bids: Vec::new(),
            reads: mpsc::channel(1).0,
            operations: Operations::default(),
            is_synced,
            history,
            status: Arc::default(),
            network: Network::start(options).unwrap(),
            server: None,
        };
        node.start_server(listener);
        node.publish_head();
        node.archive();
        node
    }

    fn start_server(&mut self, listener: TcpListener) {
        let (mut event_sender, events) = create_event_queue(CHANNEL_CAPACITY);
        event_sender.set_current(self.is_synced);
        let (query_sender, queries) = mpsc::channel(CHANNEL_CAPACITY);
        let (slot_sender, requested_slots) = mpsc::channel(CHANNEL_CAPACITY);
        let (root_sender, requested_roots) = mpsc::channel(CHANNEL_CAPACITY);
        let context = ApiContext {
            allowed_origins: vec![ALLOWED_ORIGIN.parse().unwrap()],
            config: self.config.clone(),
            chain_status: Arc::clone(&self.status),
            start_finalized_epoch: self.chain.get_finalized().epoch,
            events,
            queries: query_sender,
            requested_slots: slot_sender,
            requested_roots: root_sender,
            reads: self.reads.clone(),
            chain_store: self.chain.get_store().clone(),
            history: self.history.get_reader(),
            state_archive: self.state_archive.clone(),
            history_progress: tokio::sync::watch::channel(Default::default()).1,
            network: self.network.0.clone(),
            metrics: PrometheusBuilder::new().build_recorder().handle(),
        };
        let listener = listener.into_std().unwrap();
        let task = tokio::spawn(serve(
            TcpListener::from_std(listener.try_clone().unwrap()).unwrap(),
            context,
        ));
        (self.requested_slots, self.requested_roots) = (requested_slots, requested_roots);
        self.server = Some(RunningServer { listener, task, events: event_sender, queries });
    }

    /// Closes every connection and listens again on the same address.
    pub async fn restart_server(&mut self) {
        let server = self.server.take().unwrap();
        server.task.abort();
        server.task.await.unwrap_err();
        self.start_server(TcpListener::from_std(server.listener).unwrap());
    }

    /// Restarts the server with a state archive on `disk`.
    pub async fn open_state_archive(&mut self, disk: Arc<MemoryDisk>) -> Arc<StateArchive> {
        let archive = StateArchive::open(disk, self.config.clone(), self.history.get_reader());
        self.state_archive = Some(Arc::new(archive.unwrap()));
        self.restart_server().await;
        self.state_archive.clone().unwrap()
    }

    /// Leaves the status as a pause of the whole process does.
    pub fn expire_snapshot(&self) {
        self.edit_status(|status| {
            [status.expiry_time, status.signing_expiry_time] = [read_system_time(); 2]
        });
    }

    /// The change lasts until the next `publish_head`.
    pub fn edit_status(&self, edit: impl FnOnce(&mut ChainStatus)) {
        let mut status = ChainStatus::clone(&self.status.load());
        edit(&mut status);
        self.status.store(Arc::new(status));
    }

    pub fn publish_head(&mut self) {
        let events = self.chain.update_head().unwrap();
        let snapshot = self.is_synced.then(|| self.chain.get_snapshot());
        let stored_finalized = Some(self.chain.get_finalized());
        self.status.store(Arc::new(ChainStatus {
            snapshot,
            expiry_time: Timestamp::MAX,
            signing_expiry_time: Timestamp::MAX,
            stored_finalized,
            may_name_finality: self.is_synced,
            voted_epoch: None,
            signing: Default::default(),
            key_list: Default::default(),
            sync_progress: Default::default(),
            readiness: if self.is_synced {
                cassowary_protocol::Readiness::Current
            } else {
                Default::default()
            },
        }));
        self.server.as_mut().unwrap().events.set_current(self.is_synced);
        for event in events {
            self.send_event(NodeEvent::Chain(event.into()));
        }
    }

    pub fn send_event(&mut self, event: NodeEvent) {
        self.server.as_mut().unwrap().events.send_event(event, read_system_time());
    }

    /// Moves the finalized blocks from the chain store to history.
    pub fn archive(&mut self) {
        let anchor = Arc::new(HistoryAnchor::new(self.chain.get_finalized_anchor(), &self.config));
        let store = self.chain.get_store();
        store.prune_archived(self.history.archive(anchor, store).unwrap());
    }

    /// Fetches the chunk `index` of history from `holder`.
    pub fn backfill_chunk(&mut self, holder: &Self, index: u64) {
        let anchor = self.history.get_anchor().unwrap();
        let request = anchor.get_chunk_request(index).unwrap();
        let response = holder.history.get_reader().read_chunk_response(request).unwrap();
        let chunk = anchor.verify_chunk(request, response).unwrap();
        self.history.put_chunk(&chunk).unwrap();
        self.history.commit().unwrap();
    }

    pub fn backfill_records(&mut self, holder: &Self, index: u64) {
        let anchor = self.history.get_anchor().unwrap().clone();
        let request = anchor.get_chunk_request(index).unwrap();
        let response = holder.history.get_reader().read_records_response(request).unwrap();
        self.history.put_records(&anchor.verify_records(request, response).unwrap()).unwrap();
        self.history.commit().unwrap();
    }

    /// Returns the requests for the history service.
    pub async fn connect_reads(&mut self) -> mpsc::Receiver<cassowary_api::ReadRequest> {
        let (sender, receiver) = mpsc::channel(CHANNEL_CAPACITY);
        self.reads = sender;
        self.restart_server().await;
        receiver
    }

    pub fn import_block(&mut self, block: &Arc<SignedBeaconBlock>) {
        let import = self.chain.import_block(Arc::clone(block), block.message.slot, true).unwrap();
        assert_eq!(import.outcome, ImportOutcome::Imported, "slot {}", block.message.slot);
        self.publish_head();
    }

    /// Builds and imports one block with its payload.
    pub fn add_block(&mut self, builder: &mut ChainBuilder, options: &BlockOptions) -> BuiltBlock {
        let built = builder.build_block(options).unwrap();
        self.import_block(&built.block);
        self.chain.import_payload(&built.envelope).unwrap();
        self.publish_head();
        built
    }

    /// Builds and imports a block with its payload in each of `slots`.
    pub fn extend_chain(
        &mut self,
        builder: &mut ChainBuilder,
        slots: impl IntoIterator<Item = Slot>,
    ) -> Vec<BuiltBlock> {
        let build_block = |slot| {
            self.add_block(builder, &BlockOptions { slot: Some(slot), ..BlockOptions::default() })
        };
        slots.into_iter().map(build_block).collect()
    }

    /// Answers one query, as the head thread does.
    pub async fn answer_query(&mut self) {
        let query =
            tokio::time::timeout(TEST_TIMEOUT, self.server.as_mut().unwrap().queries.recv());
        match query.await.unwrap().unwrap() {
            Query::ForkChoice { reply } => {
                let _ = reply.send(ForkChoiceDump::from_chain(&mut self.chain).unwrap());
            }
            Query::BidParents { reply, .. } => {
                let head = self.chain.get_block(self.chain.get_head().root).unwrap();
                let _ = reply.send(vec![BidParent {
                    parent_block_root: head.root,
                    parent_payload_hash: head.bid.get_latest_payload_hash(PayloadStatus::Full),
                }]);
            }
            Query::SubmitBid { body, reply } => {
                self.bids.push(SignedExecutionPayloadBid::from_ssz_bytes(&body).unwrap());
                let _ = reply.send(Ok(()));
            }
            Query::SubmitOperation { operation, schedule_digest, reply } => {
                let context = &mut Context { now: read_system_time(), commands: &mut Vec::new() };
                let operation = (operation, schedule_digest);
                _ = reply.send(self.operations.submit_operation(&self.chain, operation, context));
            }
            Query::ListPools { reply } => {
                let voluntary_exits = self.operations.list_voluntary_exits();
                _ = reply.send(PoolContents { voluntary_exits, ..PoolContents::default() });
            }
            Query::SubmitSlashing { reply, .. } => _ = reply.send(true),
            // It decrypts nothing, so a builder has to fall back to the plain envelope.
            Query::SubmitPayload { topic, reply, .. }
                if topic != cassowary_types::p2p::Topic::Payload =>
            {
                _ = reply.send(Ok(()))
            }
            Query::SubmitPayload { body, reply, .. } => {
                let envelope = SignedExecutionPayloadEnvelope::from_ssz_bytes(&body).unwrap();
                self.chain.import_payload(&envelope).unwrap();
                self.publish_head();
                let _ = reply.send(Ok(()));
            }
        }
    }

    /// Returns the code and message of a request that must fail.
    pub async fn get_error(&self, path: &str) -> (u16, String) {
        match self.client.get_bytes(path).await {
            Err(ClientError::Status { code, message }) => (code, message),
            result => panic!("{path}: expected an error, got {:?}", result.map(String::from_utf8)),
        }
    }

    pub async fn get_json(&self, path: &str) -> serde_json::Value {
        self.client.get_json(path).await.unwrap_or_else(|error| panic!("{path}: {error}"))
    }
}
