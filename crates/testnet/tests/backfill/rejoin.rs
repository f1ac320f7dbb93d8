//! The payloads of a node that starts again from a newer checkpoint.

use std::sync::Arc;
use std::time::Duration;

use cassowary_protocol::start::MissingAnchor;
use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_storage::{HistoryOptions, Retention, audit_history};
use cassowary_testnet::hostile::history::Behaviour;
use cassowary_types::p2p::AdvertisedHistory;

use crate::fixture::{FIXTURE, KEY_SEED, LAST_EPOCH, Node, get_anchor};
use crate::network::Network;

/// Returns an archive that has finalized epoch 3, stored `unfinalized_blocks`, and rejoined beside a
/// peer that has pruned their payloads.
fn rejoin_archive<'a>(unfinalized_blocks: impl Iterator<Item = &'a BuiltBlock>) -> Node {
    let options = HistoryOptions { payload_retention: Retention::All };
    let mut network = Network::new(12);
    let node = network.add_empty_node(options);
    network.get_node(node).initialize(get_anchor(0));
    network.get_node(node).finalize(3);
    network.run_for(Duration::from_secs(1));
    let Node { context, reader, chain, history_disk, chain_disk, .. } = network.remove_node(node);
    for built in unfinalized_blocks {
        chain.add_block(&built.block, &built.state).unwrap();
        chain.add_payload(&built.envelope).unwrap();
    }

    let anchor = get_anchor(LAST_EPOCH);
    let missing =
        MissingAnchor::find(&FIXTURE.config, &chain, &reader, None, Some(anchor.checkpoint));
    missing.unwrap().unwrap().store_anchor(&chain, &context, anchor).unwrap();
    let [history_disk, chain_disk] =
        [history_disk, chain_disk].map(|disk| Arc::new(disk.copy_synced()));
    let mut node = Node::open(history_disk, chain_disk, options, 0);
    assert!(node.reader.get_payload(200).is_err());
    node.service.set_finalized(anchor.clone());
    network.add_holder();
    let node = network.add_node(node);
    network.run_for(Duration::from_secs(60));
    network.remove_node(node)
}

fn iter_unfinalized_blocks<'a>(end_slot: u64) -> impl Iterator<Item = &'a BuiltBlock> {
    FIXTURE.blocks.range(97..end_slot).map(|(_, built)| built)
}

#[test]
fn rejoin_keeps_the_unfinalized_payloads_that_peers_have_pruned() {
    // The chain has another block in slot 330.
    let options = BlockOptions { slot: Some(330), payload_bytes: 7, ..BlockOptions::default() };
    let mut builder = ChainBuilder::new(KEY_SEED, 64).fork_at(get_anchor(9).state.clone());
    let fork = builder.build_block(&options).unwrap();
    let node = rejoin_archive(iter_unfinalized_blocks(320).chain([&fork]));
    for (slot, built) in FIXTURE.blocks.range(..320) {
        let expected = FIXTURE.included_slots.contains(slot).then_some(&*built.envelope);
        assert!(node.reader.get_payload(*slot).ok().as_ref() == expected, "slot {slot}");
    }
    assert_eq!(node.reader.get_coverage().get_payload_ranges()[0], 0..=319);
    node.assert_history_is_real();
}

#[test]
fn last_kept_payload_of_a_chunk_is_served() {
    let node = rejoin_archive(iter_unfinalized_blocks(256));
    for slot in [254, 255] {
        let expected = &*FIXTURE.blocks[&slot].envelope;
        assert!(node.reader.get_payload(slot).unwrap() == *expected, "slot {slot}");
    }
}

#[test]
fn audit_after_a_rejoin_checks_every_item() {
    let node = rejoin_archive(iter_unfinalized_blocks(320));
    let report = audit_history(Arc::new(node.history_disk.copy_synced())).unwrap();
    assert_eq!(report.failed_count, 0);
    assert!(report.unchecked_count == 0, "excluded payloads count as unchecked");
}

/// Returns a node that has finalized epoch 10 and then obtained the distant last checkpoint in `network`,
/// restarted before any backfill. The only honest peer appears after `peer_delay`.
fn adopt_distant_checkpoint(
    network: &mut Network,
    is_from_file: bool,
    peer_delay: Duration,
) -> Node {
    let (anchor, now) = (get_anchor(LAST_EPOCH), network.now);
    let mut node = Node::open(Default::default(), Default::default(), HistoryOptions::default(), 0);
    node.initialize(get_anchor(0));
    node.finalize(10);
    node.run_jobs();
    let options = HistoryOptions::default();
    let mut node = Node::open(node.history_disk, node.chain_disk, options, 0);
    let missing = MissingAnchor::find(
        &FIXTURE.config,
        &node.chain,
        &node.reader,
        None,
        Some(anchor.checkpoint),
    );
    match is_from_file {
        true => node.service.download_link(anchor.clone(), now),
        false => node.service.download_checkpoint(anchor.checkpoint, None, now),
    }
    let peer = network.add_node(node);
    network.run_for(peer_delay);
    assert!(network.checkpoints.is_empty());
    network.add_holder();
    network.run_until(|network| network.checkpoints.contains_key(&peer));
    let node = network.remove_node(peer);
    missing.unwrap().unwrap().store_anchor(&node.chain, &node.context, anchor).unwrap();
    let mut node = node.restart(0);
    node.run_jobs();
    assert_eq!(
        node.reader.get_coverage().get_anchor_header().unwrap().slot,
        anchor.block.message.slot
    );
    node
}

#[test]
fn verified_slots_stay_verified_when_a_distant_checkpoint_is_adopted() {
    for is_from_file in [false, true] {
        let mut network = Network::new(12);
        network.add_hostile(Behaviour::FakeHistory, 0);
        let node = adopt_distant_checkpoint(&mut network, is_from_file, Duration::ZERO);
        assert!((0..320).all(|slot| node.reader.get_record(slot, None).is_ok()));
        node.assert_history_is_real();
    }
}

#[test]
fn distant_checkpoint_waits_for_a_peer_with_its_link() {
    let node = adopt_distant_checkpoint(&mut Network::new(12), true, Duration::from_secs(3600));
    assert!((0..320).all(|slot| node.reader.get_record(slot, None).is_ok()));
}

#[test]
fn rejoined_node_advertises_complete_history_only_once_its_gap_is_closed() {
    let mut network = Network::new(12);
    let node = network.add_joiner(0);
    network.get_node(node).finalize(3);
    network.run_until_complete(node);
    let has_all_blocks = |network: &Network| {
        network.nodes[&node].reader.get_coverage().build_share_report().record.has_all_blocks
    };
    assert!(
        network.advertisements[&node] == AdvertisedHistory::Complete && has_all_blocks(&network)
    );
    network.get_node(node).initialize(get_anchor(40));
    network.run_for(Duration::from_secs(60));
    assert!(
        network.advertisements[&node] == AdvertisedHistory::Partial && !has_all_blocks(&network)
    );
    // Peers keep only the newest best update of a period, so the node first catches up.
    network.get_node(node).finalize(LAST_EPOCH);
    network.add_holder();
    network.run_until(|network| network.nodes[&node].service.get_progress().are_blocks_complete);
    assert!(
        network.advertisements[&node] == AdvertisedHistory::Complete && has_all_blocks(&network)
    );
}

#[test]
fn restore_of_the_chain_directory_deletes_nothing_of_a_join_chunk_that_no_peer_has() {
    let mut network = Network::new(12);
    let node = network.add_joiner(3);
    let finalize = |network: &mut Network, node, epoch| {
        network.get_node(node).finalize(epoch);
        network.run_for(Duration::from_secs(1));
    };
    finalize(&mut network, node, 20);
    let chain_backup = Arc::new(network.nodes[&node].chain_disk.copy_synced());
    finalize(&mut network, node, 23);
    let history_disk = Arc::new(network.remove_node(node).history_disk.copy_synced());

    let mut restored = Node::open(history_disk, chain_backup, HistoryOptions::default(), 0);
    restored.service.set_finalized(get_anchor(20).clone());
    let node = network.add_node(restored);
    network.run_for(Duration::from_secs(1));
    [22, 26].into_iter().for_each(|epoch| finalize(&mut network, node, epoch));
    let reader = network.remove_node(node).restart(0).reader;
    for (slot, built) in FIXTURE.blocks.range(96..256) {
        assert!(reader.get_block(*slot).unwrap() == *built.block, "slot {slot}");
        let expected = FIXTURE.included_slots.contains(slot).then_some(&*built.envelope);
        assert!(reader.get_payload(*slot).ok().as_ref() == expected, "slot {slot}");
    }
}
