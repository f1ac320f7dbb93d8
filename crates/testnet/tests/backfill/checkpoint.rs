//! Joining from a checkpoint.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use cassowary_history::messages::{CheckpointStatusRequest, HistoryQuery, HistoryRequest};
use cassowary_protocol::history::{CheckpointError, HistoryStores, JobContext};
use cassowary_protocol::start::MissingAnchor;
use cassowary_state::{Anchor, BlockOptions, ChainBuilder};
use cassowary_storage::{
    Disk, HistoryOptions, HistoryStore, MAX_REPLAY_EPOCHS, MemoryDisk, SnapshotStore,
    get_served_epoch_count,
};
use cassowary_testnet::hostile::history::Behaviour;
use cassowary_types::p2p::{PeerId, Refusal, Service};
use cassowary_types::{Checkpoint, Encode, Epoch, Root, get_start_slot};

use crate::fixture::{
    FIXTURE, HOLDER, KEY_SEED, LAST_EPOCH, Node, SKIPPED_EPOCH, WITHHELD_EPOCH, get_anchor,
};
use crate::network::Network;

pub fn start_download(network: &mut Network, checkpoint: Checkpoint, has_keys: bool) -> PeerId {
    let (joiner, now) = (network.add_empty_node(HistoryOptions::default()), network.now);
    let registry = has_keys.then(|| get_anchor(0).state.get_registry().clone());
    network.get_node(joiner).service.download_checkpoint(checkpoint, registry, now);
    joiner
}

pub fn wait_for_result(network: &mut Network, joiner: PeerId) -> Result<Anchor, CheckpointError> {
    network.run_until(|network| network.checkpoints.contains_key(&joiner));
    network.checkpoints[&joiner].clone()
}

pub fn assert_anchor_is_real(anchor: &Anchor) {
    assert_eq!(anchor.encode_with_keys(), get_anchor(anchor.checkpoint.epoch).encode_with_keys());
}

#[test]
fn every_served_checkpoint_kind_joins_and_backfills() {
    let period_boundary_epoch = 256;
    for epoch in [LAST_EPOCH, SKIPPED_EPOCH, WITHHELD_EPOCH, period_boundary_epoch] {
        let mut network = Network::new(epoch);
        network.add_holder();
        network.add_holder();
        let joiner = start_download(&mut network, get_anchor(epoch).checkpoint, epoch % 2 == 0);
        let anchor = wait_for_result(&mut network, joiner).unwrap();
        assert_anchor_is_real(&anchor);
        network.get_node(joiner).initialize(&anchor);
        network.run_until(|network| {
            !network.nodes[&joiner].reader.get_coverage().get_verified_ranges().is_empty()
        });
        // Peers keep only the newest payloads and best update, so the node first catches up.
        if epoch < LAST_EPOCH {
            network.get_node(joiner).finalize(LAST_EPOCH);
        }
        network.run_until_complete(joiner);
        network.nodes[&joiner].assert_history_is_complete();
    }
}

#[test]
fn oldest_served_checkpoint_is_rebuilt_and_an_older_one_names_the_cause() {
    let mut network = Network::new(1);
    let holder = network.add_holder();
    // The chain has finalized epochs without blocks since then.
    let mut anchor = get_anchor(LAST_EPOCH).clone();
    anchor.checkpoint.epoch = get_served_epoch_count(&anchor) + MAX_REPLAY_EPOCHS;
    network.get_node(holder).service.set_finalized(anchor);
    let joiner = start_download(&mut network, get_anchor(MAX_REPLAY_EPOCHS).checkpoint, false);
    assert_anchor_is_real(&wait_for_result(&mut network, joiner).unwrap());
    network.remove_node(joiner);

    let checkpoint = get_anchor(MAX_REPLAY_EPOCHS - 1).checkpoint;
    let joiner = start_download(&mut network, checkpoint, false);
    let error = wait_for_result(&mut network, joiner).unwrap_err();
    assert_eq!(error, CheckpointError::Expired { checkpoint, peer_count: 1 });
    assert!(error.to_string().contains("older than peers keep"));
}

#[test]
fn holder_protects_a_joiner_from_eviction_until_its_download_has_ended() {
    let mut network = Network::new(1);
    let holder = network.add_holder();
    let joiner = start_download(&mut network, get_anchor(LAST_EPOCH - 256).checkpoint, false);
    wait_for_result(&mut network, joiner).unwrap();
    assert!(network.protections.contains(&(holder, joiner)));
    network.run_until(|network| network.protections.is_empty());
}

#[test]
fn checkpoint_that_no_peer_has_names_the_cause() {
    let real = get_anchor(LAST_EPOCH - 3).checkpoint;
    for (checkpoint, is_conflicting) in [
        (Checkpoint { root: Root::repeat_byte(1), ..real }, true),
        (Checkpoint { epoch: real.epoch + 1, ..real }, true),
        (Checkpoint { epoch: u64::MAX, ..real }, false),
    ] {
        let mut network = Network::new(2);
        network.add_holder();
        let hostile = network.add_hostile(Behaviour::ForgedCheckpoint, 0);
        let joiner = start_download(&mut network, checkpoint, false);
        let error = wait_for_result(&mut network, joiner).unwrap_err();
        let expected = match is_conflicting {
            true => CheckpointError::Conflicting { checkpoint, peer_count: 1 },
            false => CheckpointError::Unknown { checkpoint, peer_count: 1 },
        };
        assert_eq!(error, expected);
        assert!(network.bans.contains_key(&hostile));
    }
}

#[test]
fn forged_pieces_ban_their_sender_and_the_real_state_arrives() {
    let mut reasons = Vec::new();
    for seed in 0..12 {
        let mut network = Network::new(seed);
        for behaviour in [Behaviour::ForgedCheckpoint, Behaviour::FlippedByte, Behaviour::Silent] {
            network.add_hostile(behaviour, 0);
        }
        network.add_holder();
        let joiner = start_download(&mut network, get_anchor(LAST_EPOCH).checkpoint, seed % 2 == 0);
        assert_anchor_is_real(&wait_for_result(&mut network, joiner).unwrap());
        reasons.extend(network.bans.into_values());
    }
    for subject in ["signature", "manifest", "piece"] {
        assert!(reasons.iter().any(|reason| reason.contains(subject)), "{subject}: {reasons:?}");
    }
}

#[test]
fn joiner_serves_its_anchor_at_once() {
    let mut network = Network::new(3);
    let (holder, checkpoint) = (network.add_holder(), get_anchor(LAST_EPOCH - 9).checkpoint);
    let first_joiner = start_download(&mut network, checkpoint, true);
    wait_for_result(&mut network, first_joiner).unwrap();
    network.remove_node(holder);
    let second_joiner = start_download(&mut network, checkpoint, false);
    assert_anchor_is_real(&wait_for_result(&mut network, second_joiner).unwrap());
}

#[test]
fn joiner_serves_checkpoints_from_before_its_join_once_finality_has_advanced() {
    let mut network = Network::new(6);
    let (holder, first_joiner) = (network.add_holder(), network.add_joiner(LAST_EPOCH));
    network.run_until_complete(first_joiner);
    // Each report of the finalized anchor adds one snapshot. Only the first needs a peer.
    for step in 0..8 {
        network.get_node(first_joiner).service.set_finalized(get_anchor(LAST_EPOCH).clone());
        network.run_for(Duration::from_secs(20));
        if step == 0 {
            network.remove_node(holder);
        }
    }
    assert!(network.checkpoints.is_empty() && network.bans.is_empty());
    network.assert_idle(first_joiner);
    for epoch in [LAST_EPOCH - 222, LAST_EPOCH - 100, LAST_EPOCH - 1] {
        let joiner = start_download(&mut network, get_anchor(epoch).checkpoint, true);
        assert_anchor_is_real(&wait_for_result(&mut network, joiner).unwrap());
        network.remove_node(joiner);
    }
}

#[test]
fn syncing_node_archives_once_for_each_chunk_and_rebuilds_no_state_until_it_has_caught_up() {
    let mut network = Network::new(1);
    let node = network.add_joiner(200);
    let get_archived_epoch = |network: &Network| {
        let header = network.nodes[&node].reader.get_coverage().get_anchor_header();
        header.unwrap().slot / get_start_slot(1)
    };
    let archived_epochs = Vec::from_iter((201..=210).map(|epoch| {
        network.run_for(Duration::from_millis(200));
        let archived_epoch = get_archived_epoch(&network);
        network.get_node(node).finalize(epoch);
        archived_epoch
    }));
    assert_eq!(archived_epochs, [200, 201, 201, 201, 201, 201, 201, 201, 208, 208]);
    let request_replay = |network: &mut Network| {
        let request =
            CheckpointStatusRequest { checkpoint: get_anchor(205).checkpoint, start_replay: true };
        let query = HistoryQuery::CheckpointStatus(request);
        let request = HistoryRequest { max_response_bytes: 1, query };
        network.query(node, Service::Checkpoint, request.as_ssz_bytes()).map(drop)
    };
    assert_eq!(request_replay(&mut network), Err(Refusal::Unavailable.into()));
    network.run_for(Duration::from_secs(2));
    assert_eq!((request_replay(&mut network), get_archived_epoch(&network)), (Ok(()), 210));
}

#[test]
fn one_holder_rebuilds_many_checkpoints_at_once() {
    let mut network = Network::new(5);
    network.add_holder();
    // Each is older than the one before, except the last, which is replayed from a cached state.
    let joiners = [250, 200, 150, 100, 50, 152].map(|epoch| {
        let joiner = start_download(&mut network, get_anchor(epoch).checkpoint, true);
        network.run_for(Duration::from_millis(100));
        (joiner, epoch)
    });
    for (joiner, epoch) in joiners {
        let anchor = wait_for_result(&mut network, joiner).unwrap();
        assert_eq!(anchor.checkpoint.epoch, epoch);
        assert_anchor_is_real(&anchor);
    }
}

fn list_snapshots(disk: &MemoryDisk) -> Vec<String> {
    disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("snapshot-")).collect()
}

#[test]
fn damaged_snapshot_is_removed_and_never_served() {
    let mut network = Network::new(4);
    let holder = network.add_holder();
    let disk = network.nodes[&holder].history_disk.clone();
    let snapshot_count = list_snapshots(&disk).len();
    assert!((9..=10).contains(&snapshot_count), "{:?}", list_snapshots(&disk));
    list_snapshots(&disk)
        .iter()
        .for_each(|name| disk.open_file(name).unwrap().write_at(900, b"x").unwrap());
    let joiner = start_download(&mut network, get_anchor(100).checkpoint, true);
    assert!(matches!(wait_for_result(&mut network, joiner), Err(CheckpointError::Unknown { .. })));
    assert!(list_snapshots(&disk).len() < snapshot_count);
}

/// Adds a node without backfill that joins at each of `join_epochs` and finalizes two epochs after
/// it, and then finalizes `last_epoch`.
pub fn add_rejoined_node(
    network: &mut Network,
    join_epochs: &[Epoch],
    last_epoch: Epoch,
) -> PeerId {
    let node = network.add_empty_node(HistoryOptions::default());
    for epoch in join_epochs {
        network.get_node(node).initialize(get_anchor(*epoch));
        network.run_for(Duration::from_secs(1));
        network.get_node(node).finalize(epoch + 2);
        network.run_for(Duration::from_secs(1));
    }
    network.get_node(node).finalize(last_epoch);
    network.run_for(Duration::from_secs(1));
    node
}

#[test]
fn node_without_backfill_serves_every_checkpoint_since_its_last_join() {
    for join_epochs in [&[10][..], &[0, 10]] {
        let mut network = Network::new(7);
        let node = add_rejoined_node(&mut network, join_epochs, 20);
        assert!(network.nodes[&node].chain.get_first_finalized_slot() > Some(get_start_slot(19)));
        for epoch in [11, 18] {
            let joiner = start_download(&mut network, get_anchor(epoch).checkpoint, true);
            assert_anchor_is_real(&wait_for_result(&mut network, joiner).unwrap());
            network.remove_node(joiner);
        }
    }
}

#[test]
fn checkpoint_whose_replay_fails_is_refused_until_its_blocks_arrive() {
    let mut network = Network::new(8);
    let node = add_rejoined_node(&mut network, &[0, 10], 20);
    // The node has a snapshot before these checkpoints, but not the blocks up to them.
    let joiners =
        [5, 6].map(|epoch| start_download(&mut network, get_anchor(epoch).checkpoint, true));
    for joiner in joiners {
        let result = wait_for_result(&mut network, joiner);
        assert!(matches!(result, Err(CheckpointError::Unknown { .. })));
        network.remove_node(joiner);
    }
    let holder = network.add_holder();
    // The holder is 257 epochs ahead, and has pruned the payloads of these blocks.
    network.run_until(|network| network.nodes[&node].service.get_progress().are_blocks_complete);
    network.remove_node(holder);
    let joiner = start_download(&mut network, get_anchor(5).checkpoint, true);
    assert_anchor_is_real(&wait_for_result(&mut network, joiner).unwrap());
}

/// Leaves one node, which has joined at each of `join_epochs` and has all blocks. Returns its disk.
fn add_only_holder(
    network: &mut Network,
    join_epochs: &[Epoch],
    genesis_file: &Path,
) -> Arc<MemoryDisk> {
    let disk = Arc::<MemoryDisk>::default();
    let snapshots = SnapshotStore::open(disk.clone(), get_anchor(0).checkpoint.root).unwrap();
    let snapshots = snapshots.with_genesis_file(genesis_file.into());
    let options = HistoryOptions::default();
    let node = Node::open_with_snapshots(disk.clone(), Arc::default(), snapshots, options, 1);
    let node = network.add_node(node);
    for epoch in join_epochs {
        network.get_node(node).initialize(get_anchor(*epoch));
        network.run_for(Duration::from_secs(1));
    }
    let holder = network.add_holder();
    network.run_until_complete(node);
    network.remove_node(holder);
    disk
}

#[test]
fn checkpoint_before_the_join_of_its_only_holder_is_replayed_from_any_older_state() {
    for (join_epochs, has_genesis) in [(&[LAST_EPOCH][..], true), (&[3, LAST_EPOCH], false)] {
        let (mut network, file) = (Network::new(10), tempfile::NamedTempFile::new().unwrap());
        if has_genesis {
            get_anchor(0).save(file.path()).unwrap();
        }
        add_only_holder(&mut network, join_epochs, file.path());
        let joiner = start_download(&mut network, get_anchor(SKIPPED_EPOCH).checkpoint, true);
        assert_anchor_is_real(&wait_for_result(&mut network, joiner).unwrap());
    }
}

#[test]
fn download_of_an_older_snapshot_starts_no_replay_from_genesis() {
    let (mut network, file) = (Network::new(11), tempfile::NamedTempFile::new().unwrap());
    get_anchor(0).save(file.path()).unwrap();
    let disk = add_only_holder(&mut network, &[LAST_EPOCH], file.path());
    let joiner = network.add_joiner(LAST_EPOCH);
    network.run_until_complete(joiner);
    network.get_node(joiner).service.set_finalized(get_anchor(LAST_EPOCH).clone());
    network.run_for(Duration::from_secs(40));
    assert_eq!(list_snapshots(&disk), [format!("snapshot-{LAST_EPOCH}")]);
}

#[test]
fn distant_checkpoint_of_another_chain_is_refused_before_it_is_stored() {
    let mut builder = ChainBuilder::new(KEY_SEED, 64);
    let options =
        BlockOptions { slot: Some(get_start_slot(LAST_EPOCH + 260)), ..Default::default() };
    let descendant = builder.fork_at(get_anchor(LAST_EPOCH).state.clone()).build_block(&options);
    let (descendant, fork) = (descendant.unwrap(), builder.build_block(&options).unwrap());
    for (has_history, has_chain) in [(true, true), (true, false), (false, true)] {
        let [history_disk, chain_disk] =
            [(has_history, &HOLDER.history_disk), (has_chain, &HOLDER.chain_disk)].map(
                |(is_kept, disk)| {
                    Arc::new(if is_kept { disk.copy_synced() } else { Default::default() })
                },
            );
        let (config, options) = (&FIXTURE.config, HistoryOptions::default());
        let chain = Node::open(Default::default(), chain_disk, options, 0).chain;
        let root = config.genesis_block_root;
        let mut history = HistoryStore::open(history_disk.clone(), root, options).unwrap();
        // Both checkpoints have this epoch.
        history.expect_checkpoint(fork.to_anchor().checkpoint);
        let (reader, snapshots) =
            (history.get_reader(), SnapshotStore::open(history_disk, root).unwrap());
        let context = JobContext::new(
            config.clone(),
            HistoryStores { history, snapshots, chain: chain.clone() },
        );
        for (anchor, is_accepted) in [(fork.to_anchor(), false), (descendant.to_anchor(), true)] {
            let checkpoint = Some(anchor.checkpoint);
            let expected = if is_accepted { checkpoint } else { chain.get_finalized() };
            let missing = MissingAnchor::find(config, &chain, &reader, None, checkpoint);
            let result = missing.unwrap().unwrap().store_anchor(&chain, &context, &anchor);
            assert_eq!((result.is_ok(), chain.get_finalized()), (is_accepted, expected));
        }
    }
}

#[test]
fn old_checkpoint_is_obtained_from_a_joiner_after_all_earlier_nodes_are_gone() {
    let mut network = Network::new(9);
    let (holder, peer) = (network.add_holder(), network.add_joiner(LAST_EPOCH));
    network.run_until_complete(peer);
    // Each report of the finalized anchor adds one snapshot.
    for _ in 0..9 {
        network.get_node(peer).service.set_finalized(get_anchor(LAST_EPOCH).clone());
        network.run_for(Duration::from_secs(20));
    }
    network.remove_node(holder);
    let joiner = start_download(&mut network, get_anchor(20).checkpoint, true);
    assert_anchor_is_real(&wait_for_result(&mut network, joiner).unwrap());
}
