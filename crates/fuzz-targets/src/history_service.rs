//! A joiner whose requests and responses are edited in transit gets the real checkpoint and stores
//! only the real history.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::backfill::DownloadOptions;
use cassowary_history::messages::{HistoryQuery, HistoryRequest, encode_blocks_request};
use cassowary_protocol::history::{HistoryService, HistoryStores, JobContext, Output};
use cassowary_storage::{ChainStore, HistoryReader, HistoryStore, MemoryDisk, SnapshotStore};
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::p2p::*;
use cassowary_types::{Decode, Root, Timestamp};

use crate::Input;
use crate::fixture::{FIXTURE, KEEP_ALL};

const MAX_ROUND_COUNT: u64 = 400;
const ROUND_DURATION: Duration = Duration::from_secs(1);
const JOINER: PeerId = PeerId(Root::ZERO);

struct Participant {
    service: HistoryService,
    context: Arc<JobContext>,
    reader: HistoryReader,
    chain: ChainStore,
}

impl Participant {
    fn open(disk: Arc<MemoryDisk>, chain_disk: MemoryDisk) -> Self {
        let config = &FIXTURE.config;
        let history =
            HistoryStore::open(disk.clone(), config.genesis_block_root, KEEP_ALL).unwrap();
        let snapshots = SnapshotStore::open(disk, config.genesis_block_root).unwrap();
        let chain = ChainStore::open(Arc::new(chain_disk), config).unwrap();
        let reader = history.get_reader();
        let stores = HistoryStores { history, snapshots, chain: chain.clone() };
        let context = Arc::new(JobContext::new(config.clone(), stores));
        let service = HistoryService::new(context.clone(), DownloadOptions::default());
        Self { service, context, reader, chain }
    }

    /// Runs jobs until there is none, and returns the network commands.
    fn run_jobs(&mut self, now: Timestamp) -> Vec<NetworkCommand> {
        let mut commands = Vec::new();
        loop {
            let outputs = self.service.poll_outputs(now);
            if outputs.is_empty() {
                return commands;
            }
            for output in outputs {
                match output {
                    Output::Command(command) => commands.push(command),
                    Output::Job(job) => {
                        self.service.handle_job_result(job.run(&self.context), now).unwrap();
                    }
                    Output::Checkpoint(Ok(anchor)) => {
                        assert!(
                            anchor.encode_with_keys() == FIXTURE.get_anchor().encode_with_keys()
                        );
                        self.chain.initialize(&anchor).unwrap();
                        self.service.set_finalized(anchor);
                    }
                    Output::Checkpoint(Err(_)) => self.download_checkpoint(now),
                }
            }
        }
    }

    fn download_checkpoint(&mut self, now: Timestamp) {
        self.service.download_checkpoint(FIXTURE.get_anchor().checkpoint, None, now);
    }

    fn answer_request(
        &mut self,
        service: Service,
        body: Vec<u8>,
        now: Timestamp,
    ) -> Result<Bytes, Refusal> {
        let (id, body) = (InboundId(0), body.into());
        // The first availability request of a connection does not wait for a change.
        self.service.handle_network_event(NetworkEvent::PeerDisconnected(JOINER), now);
        self.service.handle_network_event(NetworkEvent::PeerConnected(JOINER), now);
        self.service.handle_network_event(
            NetworkEvent::Request { id, peer: JOINER, service, body, account: Default::default() },
            now,
        );
        let result = self.run_jobs(now).into_iter().find_map(|command| match command {
            NetworkCommand::Respond { result, .. } => Some(result),
            _ => None,
        });
        self.service
            .handle_network_event(NetworkEvent::ResponseFinished { id, is_delivered: true }, now);
        result.expect("every request is answered")
    }
}

pub fn check_backfill(input: &mut Input) {
    let history_disk = Arc::new(FIXTURE.history_disk.copy_synced());
    let base = FIXTURE.blocks.iter().find(|built| built.header.slot == SLOTS_PER_PERIOD).unwrap();
    let snapshots = SnapshotStore::open(history_disk.clone(), FIXTURE.config.genesis_block_root);
    snapshots.unwrap().write_snapshot(&base.to_anchor()).unwrap();
    let mut holder = Participant::open(history_disk, FIXTURE.chain_disk.copy_synced());
    // The joiner then has to rebuild the checkpoint from its span.
    let is_checkpoint_withheld: bool = input.draw();
    holder.service.set_finalized(FIXTURE.get_anchor().clone());
    holder.run_jobs(Timestamp::ZERO);
    let request =
        FinalizedBlocksRequest { start_slot: input.vary(8200), max_count: input.vary(256) };
    let request = encode_blocks_request(request, input.draw());
    _ = holder.answer_request(
        Service::FinalizedBlocks,
        input.edit_rarely(&request),
        Timestamp::ZERO,
    );

    let mut joiner = Participant::open(Arc::default(), MemoryDisk::default());
    joiner.download_checkpoint(Timestamp::ZERO);
    let is_complete = |joiner: &Participant| {
        let coverage = joiner.reader.get_coverage();
        coverage.is_complete() && coverage.are_blocks_complete()
    };
    for round in 0..MAX_ROUND_COUNT {
        let now = ROUND_DURATION * round as u32;
        // New identities replace those that were banned or have made a false claim.
        if round.is_multiple_of(4) {
            let peer = PeerId(Root::left_padding_from(&(round + 1).to_be_bytes()));
            joiner.service.handle_network_event(NetworkEvent::PeerConnected(peer), now);
        }
        for command in joiner.run_jobs(now) {
            let NetworkCommand::Request(request) = command else { continue };
            let result = match HistoryRequest::from_ssz_bytes(&request.body).unwrap().query {
                HistoryQuery::CheckpointStatus(_) if is_checkpoint_withheld => {
                    Err(Refusal::Unavailable)
                }
                _ => holder.answer_request(request.service, input.edit_rarely(&request.body), now),
            };
            let result = result.map(|body| input.edit_rarely(&body).into()).map_err(Into::into);
            let event = NetworkEvent::Response { id: request.id, peer: request.peer, result };
            joiner.service.handle_network_event(event, now);
        }
        if is_complete(&joiner) {
            break;
        }
    }
    assert!(is_complete(&joiner) || !input.is_empty(), "backfill stalled");
    FIXTURE
        .check_history(&joiner.reader, FIXTURE.blocks.iter().step_by(3).map(|it| it.header.slot));
}
