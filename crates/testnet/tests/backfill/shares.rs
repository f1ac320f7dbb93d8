//! History services that keep shares: what the stake implies, and when announcements let a node delete.

use std::sync::Arc;
use std::time::Duration;

use cassowary_protocol::history::LocalStake;
use cassowary_storage::{DiskSpace, HistoryOptions, MemoryDisk, RetentionOptions, SnapshotStore};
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
    let (disk, mut config) = (Arc::<MemoryDisk>::default(), FIXTURE.config.clone());
    config.schedule = config.schedule.with_first_archived_payload_slot(0);
    let payload_retention =
        RetentionOptions::default().apply(&*disk, config.genesis_block_root, SEED).unwrap();
    let snapshots = SnapshotStore::open(disk.clone(), config.genesis_block_root).unwrap();
    let options = HistoryOptions { payload_retention, ..Default::default() };
    let peer = network.add_node(Node::open_with_config(
        &config,
        disk,
        Arc::default(),
        snapshots,
        options,
        0,
    ));
    let node = network.get_node(peer);
    node.service.set_local_stake(Some(LocalStake {
        node: peer,
        indices: Some((0..validator_count).collect()),
    }));
    node.initialize(get_anchor(epoch));
    network.run_for(Duration::from_secs(1));
    peer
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
    for peer in full_stakers {
        network.nodes[peer]
            .history_disk
            .set_space(DiskSpace { total_bytes: 1 << 40, available_bytes: 1 << 30 });
    }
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
        network.get_node(peer).service.set_local_stake(Some(LocalStake { node: peer, indices }));
        finalize_all(&mut network, epoch);
        let status = network.nodes[&peer].service.get_progress().share;
        assert_eq!((status.share, status.promised_slots), (share, expected_slots));
    }
}
