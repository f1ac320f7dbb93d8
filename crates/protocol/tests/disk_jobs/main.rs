//! What a node reports and publishes while its fsyncs are unfinished, and after one has failed.

#![allow(clippy::unwrap_used, reason = "test helpers")]

mod stalls;

use std::sync::Arc;

use cassowary_protocol::sync::messages::{BlocksRequest, ChainRequest, Leaf, Status};
use cassowary_protocol::{ChainEvent, ChainSnapshot, Driver, Node, ProtocolError};
use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, Column, Disk, DiskJob, KeyStore, MemoryDisk, ValidatorKey};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::p2p::*;
use cassowary_types::*;

const VALIDATOR_COUNT: usize = 128;

/// Collects a node's outputs, and runs no job by itself.
#[derive(Default)]
struct Recorder {
    event: Option<NetworkEvent>,
    published: Vec<Topic>,
    response_count: usize,
    requests: Vec<OutboundRequest>,
    offenses: Vec<Offense>,
    verdicts: Vec<Verdict>,
    jobs: Vec<DiskJob>,
}

impl Driver for Recorder {
    type Error = ProtocolError;

    fn take_event(&mut self) -> Option<NetworkEvent> {
        self.event.take()
    }

    fn send_commands(
        &mut self,
        _: &Node,
        commands: Vec<NetworkCommand>,
    ) -> Result<(), ProtocolError> {
        for command in commands {
            self.response_count +=
                usize::from(matches!(command, NetworkCommand::Respond { result: Ok(_), .. }));
            match command {
                NetworkCommand::Publish { topic, .. } => self.published.push(topic),
                NetworkCommand::Request(request) => self.requests.push(request),
                NetworkCommand::ReportVerdict { verdict, .. } => self.verdicts.push(verdict),
                NetworkCommand::ReportPeer { offense, .. } => self.offenses.push(offense),
                _ => {}
            }
        }
        Ok(())
    }

    fn start_disk_job(&mut self, job: DiskJob) {
        self.jobs.push(job);
        assert!(self.jobs.len() <= 11);
    }

    fn report_head(&mut self, _: &Node, _: Vec<ChainEvent>) -> Result<(), ProtocolError> {
        Ok(())
    }
}

struct Harness {
    builder: ChainBuilder,
    config: NetworkConfig,
    node: Node,
    recorder: Recorder,
    chain_disk: Arc<MemoryDisk>,
    keys_disk: MemoryDisk,
    now: Timestamp,
}

impl Harness {
    fn new(key_count: usize) -> Self {
        Self::with_builder(ChainBuilder::new(7, VALIDATOR_COUNT), key_count)
    }

    fn with_builder(builder: ChainBuilder, key_count: usize) -> Self {
        let config = NetworkConfig { genesis_time: 1000, ..builder.get_config().clone() };
        let (chain_disk, keys_disk) = (Arc::new(MemoryDisk::default()), MemoryDisk::default());
        let store = ChainStore::open(chain_disk.clone(), &config).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        let keys = (0..).zip(builder.get_secret_keys()[..key_count].to_vec());
        let keys = keys.map(|(index, secret_key)| ValidatorKey { index, secret_key }).collect();
        let keys = KeyStore::create(&keys_disk, &config, keys, 0).unwrap();
        let (recorder, now) = (Recorder::default(), Timestamp::ZERO);
        let node = Node::open(config.clone(), store, keys, Default::default(), now).unwrap();
        let mut harness = Self { builder, config, node, recorder, chain_disk, keys_disk, now };
        harness.run_steps().unwrap();
        // The node's record is written once at genesis. Keys would also begin their duties.
        if key_count == 0 {
            harness.now = harness.config.get_slot_start(0);
            harness.run_steps().and_then(|()| harness.run_jobs()).unwrap();
        }
        harness
    }

    /// The second step imports the node's own block, if the first has published one.
    fn run_steps(&mut self) -> Result<(), ProtocolError> {
        let count_calls = || self.chain_disk.get_call_count() + self.keys_disk.get_call_count();
        let (was_current, call_count) = (self.node.get_snapshot().is_some(), count_calls());
        (0..2).try_for_each(|_| self.node.run_step(&mut self.recorder, || self.now))?;
        assert!(!was_current || count_calls() == call_count, "a step has used a disk");
        Ok(())
    }

    /// Ends the started jobs, but not those that follow from them.
    fn run_jobs(&mut self) -> Result<(), ProtocolError> {
        self.recorder.jobs.drain(..).for_each(|job| job.run());
        self.run_steps()
    }

    fn receive_gossip(&mut self, topic: Topic, message: &impl Encode) {
        self.receive_gossip_from(PeerId(Root::ZERO), topic, message);
    }

    fn receive_gossip_from(&mut self, peer: PeerId, topic: Topic, message: &impl Encode) {
        let (id, body) = (MessageId(0), message.as_ssz_bytes().into());
        self.recorder.event = Some(NetworkEvent::Gossip { id, peer, topic, body });
        self.run_steps().unwrap();
    }

    /// Connects a peer, which sends `request`.
    fn receive_request(&mut self, request: &ChainRequest) {
        let (id, peer, service) = (InboundId(0), PeerId(Root::ZERO), Service::Chain);
        let (body, account) = (request.as_ssz_bytes().into(), Default::default());
        for event in [
            NetworkEvent::PeerConnected(peer),
            NetworkEvent::Request { id, peer, service, body, account },
        ] {
            self.recorder.event = Some(event);
            self.run_steps().unwrap();
        }
    }

    fn receive_block(&mut self, options: &BlockOptions) -> BuiltBlock {
        let built = self.builder.build_block(options).unwrap();
        self.now = self.config.get_slot_start(built.header.slot);
        self.receive_gossip(Topic::Block, &built.block);
        built
    }

    /// Returns what the node reports, after checking that a power loss would keep it.
    fn check_snapshot(&self) -> Arc<ChainSnapshot> {
        let snapshot = self.node.get_snapshot().unwrap();
        let store =
            ChainStore::open(Arc::new(self.chain_disk.copy_synced()), &self.config).unwrap();
        let keys = KeyStore::open(&self.keys_disk.copy_synced(), &self.config, Vec::new()).unwrap();
        let (epoch, floor) =
            (snapshot.finalized.checkpoint.epoch, keys.get_finality_floor().unwrap());
        assert!(epoch <= floor.epoch && floor.epoch <= store.get_finalized().unwrap().epoch);
        assert!(snapshot.finality_update.iter().all(|it| it.get_finalized_epoch() <= epoch));
        let head = snapshot.head;
        assert!(head.payload_status == PayloadStatus::Empty || store.has_payload(head.root));
        snapshot
    }
}

#[test]
fn a_payload_is_reported_only_after_an_fsync_that_began_after_its_write() {
    let mut harness = Harness::new(0);
    let [_, second] = [(); 2].map(|()| {
        let built = harness.receive_block(&BlockOptions::default());
        harness.receive_gossip(Topic::Payload, &built.envelope);
        let ptc_vote = harness.builder.build_payload_attestation(true, 0..500);
        harness.receive_gossip(Topic::PtcVote, &ptc_vote);
        let head = harness.check_snapshot().head;
        assert_eq!((head.slot, head.payload_status), (1, PayloadStatus::Empty));
        built
    });
    for expected in [PayloadStatus::Empty, PayloadStatus::Full] {
        harness.run_jobs().unwrap();
        let head = harness.check_snapshot().head;
        assert_eq!((head.root, head.payload_status), (second.root, expected));
    }
}

#[test]
fn the_head_is_reported_before_its_finality_which_is_durable_first() {
    let mut harness = Harness::new(0);
    let options = BlockOptions { parent_status: PayloadStatus::Empty, ..Default::default() };
    let mut deferred_count = 0;
    for _ in 0..6 * SLOTS_PER_EPOCH {
        let built = harness.receive_block(&options);
        let snapshot = harness.check_snapshot();
        assert_eq!(snapshot.head.root, built.root);
        let finalized = built.state.get_finalized_checkpoint();
        // The disk is four slots behind.
        if built.header.slot % SLOTS_PER_EPOCH == 4 && finalized.epoch > 0 {
            for _ in ["log", "floor"] {
                assert!(harness.check_snapshot().finalized.checkpoint.epoch < finalized.epoch);
                harness.run_jobs().unwrap();
            }
            let snapshot = harness.check_snapshot();
            assert_eq!(snapshot.finalized.checkpoint, finalized);
            let update = snapshot.finality_update.as_ref().unwrap();
            assert_eq!(update.get_finalized_epoch(), finalized.epoch);
            deferred_count += 1;
        }
    }
    assert!(deferred_count >= 2, "finality advanced {deferred_count} times");
}

#[test]
fn a_signature_waits_for_its_record_and_not_for_a_payload() {
    let mut harness = Harness::new(VALIDATOR_COUNT);
    harness.now = harness.config.get_slot_start(1);
    harness.run_steps().unwrap();
    assert_eq!(harness.recorder.published, []);
    assert_eq!(harness.check_snapshot().head.slot, 0);
    harness.run_jobs().unwrap();

    // Every turn of the aggregators passes, and none finds the votes in a pool.
    harness.now = harness.config.get_slot_time(1, 7);
    harness.run_steps().unwrap();
    let published = std::mem::take(&mut harness.recorder.published);
    assert_eq!(published, [Topic::Block, Topic::Payload, Topic::SyncVote]);

    // The others write the block and the signing record.
    let payload_jobs = Vec::from_iter(harness.recorder.jobs.drain(1..3));
    assert_eq!(harness.recorder.jobs.len(), 2);
    harness.run_jobs().unwrap();
    assert!(matches!(harness.recorder.published[0], Topic::SubnetVote(_)));
    assert!(!harness.recorder.published.contains(&Topic::PtcVote));

    // The payload arrived before the deadline, so the PTC votes present.
    payload_jobs.iter().for_each(DiskJob::run);
    harness.run_steps().unwrap();
    assert!(harness.recorder.published.contains(&Topic::PtcVote));
    assert_eq!(harness.check_snapshot().head.payload_status, PayloadStatus::Full);
}

/// No payload syncs the log, and the first justification finalizes nothing.
#[test]
fn a_source_is_durable_only_after_the_blocks_that_justify_it() {
    const KEY_COUNT: usize = 4;
    let mut harness = Harness::new(KEY_COUNT);
    let keys = (0..).zip(harness.builder.get_secret_keys()[..KEY_COUNT].to_vec());
    let keys = Vec::from_iter(keys.map(|(index, secret_key)| ValidatorKey { index, secret_key }));
    let (mut justified_epochs, mut source_epoch) = (Vec::new(), 0);
    for slot in 1..4 * SLOTS_PER_EPOCH {
        if (harness.builder.get_state().get_proposer_index(slot).unwrap() as usize) < KEY_COUNT {
            continue;
        }
        let (slot, parent_status) = (Some(slot), PayloadStatus::Empty);
        let built = harness.receive_block(&BlockOptions {
            slot,
            parent_status,
            sync_participation: 0.0,
            ..Default::default()
        });
        justified_epochs
            .push((built.root, built.state.get_unrealized_justified_checkpoint().epoch));
        while !harness.recorder.jobs.is_empty() {
            harness.recorder.jobs.remove(0).run();
            let Harness { config, chain_disk, keys_disk, .. } = &harness;
            let store = ChainStore::open(Arc::new(chain_disk.copy_synced()), config).unwrap();
            let record = KeyStore::open(&keys_disk.copy_written(), config, keys.clone()).unwrap();
            let sources = keys
                .iter()
                .map(|key| record.validators.get_vote_bounds(key.index).unwrap().min_source_epoch);
            source_epoch = sources.max().unwrap();
            let justified = justified_epochs.iter().rfind(|(root, _)| store.has_block(*root));
            assert!(source_epoch <= justified.map_or(0, |it| it.1), "a power loss would lock keys");
            harness.run_steps().unwrap();
        }
    }
    assert_eq!(source_epoch, 2);
}

#[test]
fn a_failed_record_write_stops_the_node_before_its_signature_leaves() {
    let mut harness = Harness::new(VALIDATOR_COUNT);
    harness.now = harness.config.get_slot_start(1);
    harness.run_steps().unwrap();
    harness.keys_disk.fail_after(1);
    let error = harness.run_jobs().unwrap_err();
    assert_eq!(harness.recorder.published, []);
    assert!(harness.node.repair(error, harness.now).is_err());
}

#[test]
fn a_failed_log_sync_stops_the_node_before_it_reports_the_payload() {
    let mut harness = Harness::new(0);
    let built = harness.receive_block(&BlockOptions::default());
    harness.receive_gossip(Topic::Payload, &built.envelope);
    harness.chain_disk.fail_after(0);
    let error = harness.run_jobs().unwrap_err();
    assert!(!harness.node.get_chain().has_payload(built.root));
    assert!(harness.node.repair(error, harness.now).is_err());
}

#[test]
fn no_step_uses_a_disk_during_a_long_stall_and_the_return_of_finality() {
    let mut harness = Harness::new(0);
    let mut orphan_roots = Vec::new();
    for (block_count, participation) in [(9000, 0.0), (150, 1.0)] {
        for _ in 0..block_count {
            let options = BlockOptions { participation, payload_bytes: 1000, ..Default::default() };
            let fork = harness.builder.clone();
            let built = harness.receive_block(&options);
            harness.receive_gossip(Topic::Payload, &built.envelope);
            if participation == 0.0 && built.header.slot % 50 == 7 {
                // Without votes, the higher root wins.
                let orphan = (1..).find_map(|number| {
                    let graffiti = Root::left_padding_from(&u64::to_be_bytes(number));
                    let orphan =
                        fork.clone().build_block(&BlockOptions { graffiti, ..options.clone() });
                    orphan.ok().filter(|orphan| orphan.root < built.root)
                });
                harness.receive_gossip(Topic::Block, &orphan.as_ref().unwrap().block);
                orphan_roots.extend(orphan.map(|orphan| orphan.root));
            }
            harness.now = harness.config.get_slot_time(built.header.slot, 11);
            harness.run_jobs().unwrap();
            harness.run_jobs().unwrap();
            // These are the lookups of a status.
            let (chain, call_count) =
                (harness.node.get_chain(), harness.chain_disk.get_call_count());
            assert_eq!(chain.get_leaves(256).len(), chain.iter_missing_payloads().count() + 1);
            assert_eq!(harness.chain_disk.get_call_count(), call_count);
        }
        let names = harness.chain_disk.list_files().unwrap();
        assert!(names.iter().any(|name| name.starts_with("summary-")));
        let snapshot = harness.check_snapshot();
        assert_eq!(snapshot.head.root, harness.builder.get_head_root());
        assert_eq!(snapshot.finalized.checkpoint.epoch > 0, participation == 1.0);
        let store = harness.node.get_chain().get_store();
        assert!(orphan_roots.iter().all(|root| store.has_block(*root) == (participation == 0.0)));
        let finalized_count = store.get_finalized_roots(0..Slot::MAX, usize::MAX).len() as u64;
        assert_eq!(finalized_count, snapshot.finalized.block.message.slot + 1);
    }
}

#[test]
fn node_continues_after_the_loss_of_both_copies_of_its_index_pages() {
    let mut harness = Harness::new(0);
    let options = BlockOptions { participation: 0.0, payload_bytes: 100, ..Default::default() };
    let mut old_block = None;
    for slot in 1..=7000 {
        let built = harness.receive_block(&options);
        harness.receive_gossip(Topic::Payload, &built.envelope);
        harness.now = harness.config.get_slot_time(slot, 11);
        (0..2).for_each(|_| harness.run_jobs().unwrap());
        old_block = old_block.or((slot == 100).then_some(built));
    }
    let (old_block, expected) = (old_block.unwrap(), harness.check_snapshot().head);
    for name in
        harness.chain_disk.list_files().unwrap().iter().filter(|it| it.starts_with("index-"))
    {
        harness.chain_disk.open_file(name).unwrap().set_length(200).unwrap();
    }
    // The API's handle outlasts the repair.
    let store = harness.node.get_chain().get_store().clone();
    let rebuild_count = store.check_table().unwrap();
    assert!(store.get_unfinalized_roots().len() < 7000 && store.check_table().is_err());
    let names = harness.chain_disk.list_files().unwrap();
    store.reclaim_space().unwrap();
    assert_eq!(harness.chain_disk.list_files().unwrap(), names);

    let error = harness.run_steps().unwrap_err();
    let node = harness.node.repair(error, harness.now).unwrap();
    assert_eq!(node.get_chain().get_head().root, expected.root);
    assert_eq!(store.check_table().unwrap(), rebuild_count + 1);
    assert_eq!(store.read_block(old_block.root).unwrap(), Some(old_block.block));
    assert!(store.has_payload(old_block.root));
}

#[test]
fn a_job_reads_the_payload_that_a_peer_requests() {
    let mut harness = Harness::new(0);
    let built = harness.receive_block(&BlockOptions::default());
    harness.receive_gossip(Topic::Payload, &built.envelope);
    harness.run_jobs().unwrap();
    harness.receive_request(&ChainRequest::Payloads(vec![built.root]));
    assert_eq!(harness.recorder.response_count, 0);
    harness.run_jobs().unwrap();
    assert_eq!(harness.recorder.response_count, 1);
}

#[test]
fn finality_of_a_damaged_block_is_not_reported_although_the_block_is_in_memory() {
    let mut harness = Harness::new(0);
    let options = BlockOptions { parent_status: PayloadStatus::Empty, ..Default::default() };
    let logs = ["a", "b"]
        .map(|it| harness.chain_disk.open_file(&format!("log-000000000001-{it}")).unwrap());
    let error = (1..6 * SLOTS_PER_EPOCH).find_map(|slot| {
        harness.receive_block(&options);
        let result = harness.run_jobs();
        if slot % SLOTS_PER_EPOCH == 0 && result.is_ok() {
            logs.iter()
                .for_each(|log| log.write_at(log.get_length().unwrap() - 7, b"damaged").unwrap());
        }
        result.err()
    });
    assert_eq!(harness.node.get_chain().get_finalized().epoch, 0);
    let node = harness.node.repair(error.unwrap(), harness.now).unwrap();
    assert_eq!(node.get_chain().get_head().slot, SLOTS_PER_EPOCH - 1);
}

#[test]
fn a_fetched_payload_is_announced_once_it_is_durable() {
    let mut harness = Harness::new(0);
    let built = harness.receive_block(&BlockOptions::default());
    harness.recorder.event = Some(NetworkEvent::PeerConnected(PeerId(Root::ZERO)));
    harness.run_steps().unwrap();
    let read_status = |request: &OutboundRequest| match Decode::from_ssz_bytes(&request.body) {
        Ok(ChainRequest::Status(status)) => status,
        other => panic!("expected a status, got {other:?}"),
    };
    let status =
        Status { missing_payloads: Vec::new(), ..read_status(&harness.recorder.requests[0]) };
    for body in [status.as_ssz_bytes(), vec![built.envelope.as_ssz_bytes()].as_ssz_bytes()] {
        let OutboundRequest { id, peer, .. } = harness.recorder.requests.pop().unwrap();
        harness.recorder.event = Some(NetworkEvent::Response { id, peer, result: Ok(body.into()) });
        harness.run_steps().unwrap();
    }
    assert!(harness.recorder.requests.is_empty());
    while !harness.recorder.jobs.is_empty() {
        harness.run_jobs().unwrap();
    }
    assert!(read_status(&harness.recorder.requests[0]).missing_payloads.is_empty());
}

#[test]
fn a_block_is_reported_at_once_and_its_payload_after_one_fsync() {
    let mut harness = Harness::new(0);
    let built = harness.receive_block(&BlockOptions::default());
    assert_eq!(harness.check_snapshot().head.root, built.root);
    harness.receive_gossip(Topic::Payload, &built.envelope);
    harness.run_jobs().unwrap();
    assert!(harness.node.get_chain().has_payload(built.root));
}

#[test]
fn a_full_head_ends_within_a_slot_of_damage_to_its_payload_that_no_client_reads() {
    let mut harness = Harness::new(0);
    let built = harness.receive_block(&BlockOptions::default());
    harness.receive_gossip(Topic::Payload, &built.envelope);
    let ptc_vote = harness.builder.build_payload_attestation(true, 0..500);
    harness.receive_gossip(Topic::PtcVote, &ptc_vote);
    (0..2).for_each(|_| harness.run_jobs().unwrap());
    assert_eq!(harness.check_snapshot().head.payload_status, PayloadStatus::Full);

    let payloads = harness.chain_disk.open_file("payloads-0000000000.data").unwrap();
    payloads.write_at(payloads.get_length().unwrap() - 7, b"damaged").unwrap();
    harness.now = harness.config.get_slot_time(1, 11);
    harness.run_steps().unwrap();
    let error = harness.run_jobs().expect_err("the damaged payload is still reported");
    let node = harness.node.repair(error, harness.now).unwrap();
    assert_eq!(node.get_chain().get_head().payload_status, PayloadStatus::Empty);
}

#[test]
fn only_bls_votes_that_the_head_needs_are_verified_without_a_job() {
    let options = GenesisOptions {
        validator_count: 256,
        signature_scheme: SignatureScheme::Bls,
        ..Default::default()
    };
    let mut harness = Harness::with_builder(ChainBuilder::with_options(&options), 0);
    let built = harness.receive_block(&BlockOptions::default());
    harness.receive_gossip(Topic::Payload, &built.envelope);
    harness.run_jobs().unwrap();
    harness.recorder.verdicts.clear();

    let committee = built.state.get_committee(1).unwrap();
    let build_vote = |member: &_| harness.builder.build_attestation(1, false, |it| it == *member);
    let mut votes = Vec::from_iter(committee[..6].iter().flat_map(build_vote));
    votes[2].signature = votes[3].signature;
    // The first vote is alone in its job. Peer 2 is the forger, and peer 1 is new too, so it has one vote in a batch.
    for (peer, vote) in [0, 1, 2, 3, 2, 1].into_iter().zip(&votes) {
        harness.receive_gossip_from(PeerId(Root::repeat_byte(peer)), Topic::Aggregate, vote);
    }
    assert_eq!(harness.recorder.verdicts, []);
    let ptc_vote = harness.builder.build_payload_attestation(true, 0..300);
    harness.receive_gossip(Topic::PtcVote, &ptc_vote);
    assert_eq!(harness.node.get_chain().get_head().payload_status, PayloadStatus::Full);
    assert_eq!(harness.recorder.verdicts, [Verdict::Accept]);

    use Verdict::*;
    for expected in [&[Accept][..], &[Accept, Reject, Ignore], &[Accept, Accept], &[]] {
        harness.recorder.verdicts.clear();
        harness.run_jobs().unwrap();
        assert_eq!(harness.recorder.verdicts, expected);
    }
}
