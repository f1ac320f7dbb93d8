//! Joining from the base of a checkpoint's span.

use std::time::Duration;

use cassowary_history::checkpoint::SPAN_EPOCHS;
use cassowary_history::messages::HistoryQuery;
use cassowary_state::KeyCounts;
use cassowary_storage::Disk;
use cassowary_testnet::hostile::history::Behaviour;
use cassowary_types::Epoch;
use cassowary_types::p2p::{AdvertisedHistory, PeerId};

use crate::checkpoint::{
    add_rejoined_node, assert_anchor_is_real, start_download, wait_for_result,
};
use crate::fixture::{HOLDER, SKIPPED_EPOCH, get_anchor};
use crate::network::Network;

/// Returns the joiner, which has verified the real anchor.
fn join_at(network: &mut Network, epoch: Epoch, has_keys: bool) -> PeerId {
    let joiner = start_download(network, get_anchor(epoch).checkpoint, has_keys);
    let anchor = wait_for_result(network, joiner).unwrap();
    assert_eq!(anchor.checkpoint.epoch, epoch);
    assert_anchor_is_real(&anchor);
    joiner
}

fn has_used_direct_route(network: &Network) -> bool {
    network.queries.iter().any(|query| match query {
        HistoryQuery::CheckpointStatus(request) => request.start_replay,
        query => matches!(query, HistoryQuery::CheckpointPiece(_)),
    })
}

#[test]
fn holder_replays_no_checkpoint_but_the_base() {
    // The first slots of epochs 106 and `SKIPPED_EPOCH` are skipped.
    for epoch in [1, 31, 97, 127, 106, SKIPPED_EPOCH] {
        let mut network = Network::new(epoch);
        network.add_holder();
        join_at(&mut network, epoch, epoch % 2 == 0);
        assert!(!has_used_direct_route(&network), "epoch {epoch}");
    }
}

#[test]
fn holder_serves_a_span_with_over_a_chunk_of_skipped_slots() {
    for epoch in [42, 45] {
        let mut network = Network::new(epoch);
        network.add_holder();
        join_at(&mut network, epoch, true);
        assert!(!has_used_direct_route(&network), "epoch {epoch}");
    }
}

#[test]
fn signature_that_follows_the_state_is_checked_with_the_keys_of_that_state() {
    let (mut network, anchor) = (Network::new(1), get_anchor(4 * SPAN_EPOCHS + 9));
    let holder = network.add_holder();
    // This joiner relays all of the span but the signatures.
    join_at(&mut network, 4 * SPAN_EPOCHS + 20, false);
    network.remove_node(holder);
    let validators = anchor.block.message.proposer_index as usize;
    let older_keys = anchor.state.get_registry().truncate(KeyCounts { validators, builders: 0 });
    let (joiner, now) = (network.add_empty_node(Default::default()), network.now);
    let service = &mut network.get_node(joiner).service;
    service.download_checkpoint(anchor.checkpoint, Some(older_keys.unwrap().into()), now);
    network.run_for(Duration::from_secs(10));
    assert!(!network.checkpoints.contains_key(&joiner));
    network.queries.clear();
    network.add_holder();
    assert_anchor_is_real(&wait_for_result(&mut network, joiner).unwrap());
    assert!(!network.queries.iter().any(|query| matches!(query, HistoryQuery::BasePiece(_))));
}

#[test]
fn later_joiners_get_the_base_from_an_earlier_one() {
    let (mut network, base_epoch) = (Network::new(1), 4 * SPAN_EPOCHS);
    let holder = network.add_holder();
    let mut source = join_at(&mut network, base_epoch + 20, true);
    assert_eq!(network.advertisements[&source], AdvertisedHistory::Partial);
    network.remove_node(holder);
    // This holder has the blocks, and no state before its finalized one.
    let node = HOLDER.restart(2);
    for name in node.history_disk.list_files().unwrap() {
        if name.starts_with("snapshot-") {
            node.history_disk.remove_file(&name).unwrap();
        }
    }
    network.add_node(node.restart(3));
    for offset in [9, 31, 0, 1] {
        let joiner = join_at(&mut network, base_epoch + offset, true);
        network.remove_node(std::mem::replace(&mut source, joiner));
    }
    assert!(!has_used_direct_route(&network));
}

#[test]
fn forged_ancestors_and_base_pieces_ban_their_sender_and_are_not_relayed() {
    let mut reasons = Vec::new();
    for seed in 0..12 {
        let mut network = Network::new(seed);
        for behaviour in [Behaviour::ForgedCheckpoint, Behaviour::Silent, Behaviour::Trickle] {
            network.add_hostile(behaviour, 0);
        }
        (0..6).for_each(|index| _ = network.add_hostile(Behaviour::FlippedByte, index / 4 * 9));
        network.add_holder();
        // `Network` fails the test if the second joiner bans the first.
        for epoch in [150, 140 + seed % 2 * 10] {
            join_at(&mut network, epoch, seed % 3 == 0);
        }
        reasons.extend(network.bans.into_values());
    }
    for subject in ["ancestors do not hash", "signature", "manifest"] {
        assert!(reasons.iter().any(|reason| reason.contains(subject)), "{subject}: {reasons:?}");
    }
}

#[test]
fn checkpoint_is_replayed_by_a_peer_if_no_peer_serves_its_span() {
    for (epoch, is_legacy) in [(150, true), (18, false)] {
        let mut network = Network::new(epoch);
        // The second holder has joined after the span's base.
        let holder = if is_legacy {
            network.add_holder()
        } else {
            add_rejoined_node(&mut network, &[10], 20)
        };
        network.legacy_peers.extend(is_legacy.then_some(holder));
        join_at(&mut network, epoch, true);
        assert!(has_used_direct_route(&network));
    }
}

#[test]
fn slow_source_of_the_span_does_not_delay_the_replay_of_another_peer() {
    for behaviour in [Behaviour::Silent, Behaviour::Trickle] {
        let mut network = Network::new(1);
        network.add_hostile(behaviour, 1);
        let holder = network.add_holder();
        network.legacy_peers.insert(holder);
        join_at(&mut network, 150, true);
        assert!(network.now < Duration::from_secs(5), "{behaviour:?}: {:?}", network.now);
    }
}
