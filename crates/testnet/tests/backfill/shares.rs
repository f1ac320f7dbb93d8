//! History services that keep shares: what the stake implies, and when announcements let a node delete.

use std::sync::Arc;
use std::time::Duration;

use cassowary_protocol::history::LocalStake;
use cassowary_storage::{
    Disk, DiskSpace, HistoryOptions, MemoryDisk, Retention, RetentionOptions, SnapshotStore,
    audit_history,
};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::p2p::{NetworkEvent, PeerId};
use cassowary_types::share::Share;
use cassowary_types::{Epoch, Slot};

use crate::fixture::{FIXTURE, LAST_EPOCH, Node, UNPROMISED_SLOTS, get_anchor};
use crate::network::Network;

/// It has left the default retention by `LAST_EPOCH`.
const OLD_SLOT: Slot = 300;
/// In the first segment that a node declines if it is full at the start.
const DECLINED_SLOT: Slot = 600;
/// In a segment with blocks in under two thirds of its slots.
const SPARSE_SLOT: Slot = 1500;
/// With it, the default share of a node without validators lacks the segment of `OLD_SLOT`.
const SEED: u64 = 1;

/// Adds a node with default options and `validator_count` of the 64 validators, which has the anchor of `epoch`.
fn add_node(network: &mut Network, validator_count: u32, epoch: Epoch) -> PeerId {
    add_node_with_options(network, validator_count, epoch, RetentionOptions::default())
}

fn add_node_with_options(
    network: &mut Network,
    validator_count: u32,
    epoch: Epoch,
    options: RetentionOptions,
) -> PeerId {
    let (disk, mut config) = (Arc::<MemoryDisk>::default(), FIXTURE.config.clone());
    config.schedule = config.schedule.with_first_archived_payload_slot(0);
    let payload_retention = options.apply(disk.clone(), config.genesis_block_root, SEED).unwrap();
    let snapshots = SnapshotStore::open(disk.clone(), config.genesis_block_root).unwrap();
    let options = HistoryOptions { payload_retention };
    let peer = network.add_node(Node::open_with_config(
        &config,
        disk,
        Arc::default(),
        snapshots,
        options,
        0,
    ));
    set_validator_count(network, peer, validator_count);
    network.get_node(peer).initialize(get_anchor(epoch));
    network.run_for(Duration::from_secs(1));
    peer
}

fn set_validator_count(network: &mut Network, peer: PeerId, validator_count: u32) {
    let indices = Some((0..validator_count).collect());
    let stake = LocalStake { node: peer, indices, is_changing: false };
    network.get_node(peer).service.set_local_stake(Some(stake));
}

fn is_share_complete(network: &Network, peer: PeerId) -> bool {
    network.nodes[&peer].service.get_progress().share.is_complete
}

fn set_available_bytes(network: &Network, peer: PeerId, available_bytes: u64) {
    let space = DiskSpace { total_bytes: 1 << 40, available_bytes };
    network.nodes[&peer].history_disk.set_space(space);
}

fn finalize_all(network: &mut Network, epoch: Epoch) {
    network.nodes.values_mut().for_each(|node| node.finalize(epoch));
    network.run_for(Duration::from_secs(5));
}

/// Gives every other node the current record of `peer`.
fn announce_share(network: &mut Network, peer: PeerId, is_listening: bool) {
    let (record, now) =
        (network.nodes[&peer].reader.get_coverage().build_share_report().record, network.now);
    for (_, node) in network.nodes.iter_mut().filter(|(other, _)| **other != peer) {
        node.service
            .handle_network_event(NetworkEvent::PeerShare { peer, record, is_listening }, now);
    }
    network.run_for(Duration::from_secs(5));
}

fn has_payload(network: &Network, peer: PeerId, slot: Slot) -> bool {
    network.nodes[&peer].reader.get_payload(slot).is_ok()
}

fn has_old_payload(network: &Network, peer: PeerId) -> bool {
    has_payload(network, peer, OLD_SLOT)
}

#[test]
fn follower_deletes_only_once_two_reachable_peers_store_the_segment() {
    let mut network = Network::new(1);
    let [follower, first_staker] = [0, 1].map(|count| add_node(&mut network, count, 0));
    finalize_all(&mut network, LAST_EPOCH);
    announce_share(&mut network, first_staker, true);
    assert!(has_old_payload(&network, follower));

    // The new node has its share in its record before it has fetched it.
    let second_staker = add_node(&mut network, 1, LAST_EPOCH);
    let mut record =
        network.nodes[&second_staker].reader.get_coverage().build_share_report().record;
    (record.first_segment, record.end_segment) = (2, 34);
    let (event, now) =
        (NetworkEvent::PeerShare { peer: second_staker, record, is_listening: true }, network.now);
    network.get_node(follower).service.handle_network_event(event, now);
    network.run_until(|network| {
        network.nodes[&second_staker].service.get_progress().share.is_complete
    });
    assert_eq!(record.share, Share::ALL);
    assert!(has_old_payload(&network, second_staker));

    announce_share(&mut network, second_staker, false);
    assert!(has_old_payload(&network, follower));
    announce_share(&mut network, second_staker, true);
    assert_eq!(
        [follower, first_staker, second_staker].map(|it| has_old_payload(&network, it)),
        [false, true, true]
    );
    let node = &network.nodes[&follower];
    assert!(
        node.service.get_progress().share.is_complete && node.reader.get_block(OLD_SLOT).is_ok()
    );
}

#[test]
fn full_nodes_keep_a_new_segment_unless_nodes_with_space_announce_it() {
    let mut network = Network::new(2);
    let stakers = [(); 5].map(|()| add_node(&mut network, 8, 0));
    let (full_stakers, other_stakers) = stakers.split_at(3);
    full_stakers.iter().for_each(|peer| set_available_bytes(&network, *peer, 1 << 30));
    finalize_all(&mut network, 2);
    finalize_all(&mut network, 80);
    full_stakers.iter().for_each(|peer| announce_share(&mut network, *peer, true));
    assert!(stakers.iter().all(|peer| has_payload(&network, *peer, DECLINED_SLOT)));
    other_stakers.iter().for_each(|peer| announce_share(&mut network, *peer, true));
    assert_eq!(
        stakers.map(|peer| has_payload(&network, peer, DECLINED_SLOT)),
        [false, false, false, true, true]
    );
    let status = network.nodes[&stakers[0]].service.get_progress().share;
    assert_eq!((status.is_at_reserve, status.promised_slots), (true, (0, 512)));
    // No announcement replaces the node's own promise, or those of two thirds of a segment's slots.
    for slot in [OLD_SLOT, UNPROMISED_SLOTS.start, SPARSE_SLOT] {
        assert!(stakers.iter().all(|peer| has_payload(&network, *peer, slot)), "slot {slot}");
    }
}

#[test]
fn node_promises_no_share_below_that_of_its_known_stake() {
    let mut network = Network::new(3);
    let peer = add_node(&mut network, 0, 0);
    for (epoch, indices, share, expected_slots) in
        [(1, None, Share::MIN_DEFAULT, (0, 0)), (9, Some([0].into()), Share::ALL, (0, 768))]
    {
        network.get_node(peer).service.set_local_stake(Some(LocalStake {
            node: peer,
            indices,
            is_changing: false,
        }));
        finalize_all(&mut network, epoch);
        let status = network.nodes[&peer].service.get_progress().share;
        assert_eq!((status.share, status.promised_slots), (share, expected_slots));
    }
}

#[test]
fn share_follows_new_keys_without_a_finalization() {
    let mut network = Network::new(4);
    add_node(&mut network, 8, 0);
    finalize_all(&mut network, LAST_EPOCH);
    let successor = add_node(&mut network, 0, LAST_EPOCH);
    network.run_until(|network| is_share_complete(network, successor));
    assert!(!has_old_payload(&network, successor));
    set_validator_count(&mut network, successor, 8);
    network.run_until(|network| is_share_complete(network, successor));
    assert!(has_old_payload(&network, successor));
}

#[test]
fn share_is_incomplete_below_the_stake_and_while_the_keys_are_unknown() {
    let mut network = Network::new(5);
    let options = RetentionOptions { share: "0.5".parse().ok(), ..Default::default() };
    let node = add_node_with_options(&mut network, 0, 0, options);
    finalize_all(&mut network, 20);
    for (indices, is_changing, expected) in [
        (None, false, false),
        (Some([].into()), true, false),
        (Some([0].into()), false, false),
        (Some([].into()), false, true),
    ] {
        let stake = LocalStake { node, indices, is_changing };
        network.get_node(node).service.set_local_stake(Some(stake.clone()));
        network.run_for(Duration::from_secs(1));
        assert_eq!(is_share_complete(&network, node), expected, "{stake:?}");
    }
}

#[test]
fn first_finalization_after_a_key_import_deletes_nothing_of_the_new_share() {
    for (validator_count, is_kept) in [(0, false), (8, true)] {
        let mut network = Network::new(6);
        let payload_retention = Some(Retention::Slots(1024));
        let options = RetentionOptions { payload_retention, ..Default::default() };
        let node = add_node_with_options(&mut network, 0, 0, options);
        finalize_all(&mut network, 20);
        set_validator_count(&mut network, node, validator_count);
        finalize_all(&mut network, 80);
        assert_eq!(has_old_payload(&network, node), is_kept);
    }
}

#[test]
fn announcement_of_a_killed_peer_counts_towards_no_deletion() {
    for is_killed in [false, true] {
        let mut network = Network::new(7);
        let [follower, first, second] = [0, 1, 1].map(|count| add_node(&mut network, count, 0));
        finalize_all(&mut network, LAST_EPOCH);
        announce_share(&mut network, first, true);
        if is_killed {
            // Its connections stay open.
            network.nodes.remove(&first);
        }
        announce_share(&mut network, second, true);
        assert_eq!(has_old_payload(&network, follower), is_killed);
    }
}

#[test]
fn disk_is_measured_and_scrubbed_while_finality_stalls() {
    let mut network = Network::new(8);
    let node = add_node(&mut network, 8, 0);
    finalize_all(&mut network, 20);
    let slot_duration = FIXTURE.config.get_slot_duration();
    set_available_bytes(&network, node, 1 << 30);
    network.run_for(2 * slot_duration);
    let status = network.nodes[&node].service.get_progress().share;
    assert!(status.is_at_reserve && status.disk.unwrap().space.available_bytes == 1 << 30);

    let Node { history_disk, reader, .. } = &network.nodes[&node];
    for name in ["payloads-0000000256.data", "records"] {
        history_disk.open_file(name).unwrap().write_at(4096, &[1; 8192]).unwrap();
    }
    let (reader, coverage) = (reader.clone(), reader.get_coverage());
    network.run_for(3 * SLOTS_PER_EPOCH as u32 * slot_duration);
    assert!(coverage.is_complete() && !reader.get_coverage().get_missing_payloads().is_empty());
    // The records are rebuilt from their blocks, without a peer.
    assert_eq!(reader.get_coverage().get_verified_ranges(), coverage.get_verified_ranges());
}

/// F1022.
#[test]
fn scrub_finds_damage_in_a_snapshot_and_in_a_copy_of_the_manifest() {
    let mut network = Network::new(8);
    let node = add_node(&mut network, 8, 0);
    finalize_all(&mut network, 20);
    let disk = network.nodes[&node].history_disk.clone();
    for name in ["snapshot-0", "manifest-1"] {
        disk.open_existing_file(name).unwrap().unwrap().write_at(100, b"damage").unwrap();
    }
    let count_damage = || {
        let report = audit_history(Arc::new(disk.copy_written())).unwrap();
        (report.damaged_file_names.len(), report.failed_count)
    };
    assert_eq!(count_damage(), (1, 1));
    network.run_for(12 * SLOTS_PER_EPOCH as u32 * FIXTURE.config.get_slot_duration());
    assert_eq!(count_damage(), (0, 0));
}

#[test]
fn backfill_pauses_at_the_reserve() {
    let mut network = Network::new(9);
    let joiner = add_node(&mut network, 0, LAST_EPOCH);
    network.add_holder();
    let count_missing = |network: &Network| {
        let coverage = network.nodes[&joiner].reader.get_coverage();
        (coverage.get_missing_records().len(), coverage.get_missing_payloads().len())
    };
    network.run_until(|network| count_missing(network).1 > 0);
    set_available_bytes(&network, joiner, 1 << 30);
    let missing_counts = count_missing(&network);
    network.run_for(Duration::from_secs(5));
    let downloaded_bytes = network.nodes[&joiner].service.get_progress().downloaded_bytes;
    network.run_for(Duration::from_secs(60));
    assert_eq!(count_missing(&network), missing_counts);
    assert_eq!(network.nodes[&joiner].service.get_progress().downloaded_bytes, downloaded_bytes);
    set_available_bytes(&network, joiner, 1 << 39);
    network.run_until_complete(joiner);
}

#[test]
fn explicit_retention_keeps_unpromised_payloads_also_at_the_reserve() {
    let mut network = Network::new(10);
    let options = RetentionOptions {
        share: "0".parse().ok(),
        payload_retention: Some(Retention::Slots(64)),
        ..Default::default()
    };
    let node = add_node_with_options(&mut network, 0, 0, options);
    finalize_all(&mut network, 80);
    let list_stored = |network: &Network| {
        [OLD_SLOT, SPARSE_SLOT, UNPROMISED_SLOTS.start].map(|it| has_payload(network, node, it))
    };
    assert_eq!(list_stored(&network), [false, true, true]);
    let ranges = network.nodes[&node].reader.get_coverage().get_payload_ranges();
    assert!(ranges.iter().any(|range| range.contains(&UNPROMISED_SLOTS.start)), "{ranges:?}");
    set_available_bytes(&network, node, 1 << 30);
    network.run_for(2 * FIXTURE.config.get_slot_duration());
    assert_eq!(list_stored(&network), [false, true, true]);
}
