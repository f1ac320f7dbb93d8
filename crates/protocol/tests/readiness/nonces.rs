//! Starts among peers that replay old messages, lie or flood, under chain version 2.

use cassowary_protocol::readiness::challenge::ChallengeMessage;
use cassowary_protocol::votes::{Nomination, PresenceMessage};
use cassowary_types::p2p::Topic;
use cassowary_types::{Encode, Root};

use crate::network::{Network, select_version_1};
use crate::{EQUAL_STAKES, assert_silent, create_network_after_outage, get_first_report};

/// Reboots host 0 with its backup of slot 10, in slot 17 of its clock and `age_slots` after slot 20. Its only peer,
/// host 1, has the blocks up to slot 20 and the same clock, and replays what host 2 has sent for its earlier start.
pub fn replay_gossip(age_slots: u64) -> Network {
    let mut network = Network::new(&[0, 0, 100]);
    network.run_slots(10);
    let backup = network.create_backup(0);
    network.run_slots(9);
    network.reboot_node(0, network.create_backup(0));
    network.run_slots(1);
    let old_vote = network.hosts[2].ptc_votes.last().unwrap().clone();
    let old_receipts = std::mem::take(&mut network.hosts[2].challenge_messages);
    (0..2).for_each(|index| network.stop_node(index));
    network.run_slots(age_slots);
    for host in &mut network.hosts[..2] {
        (host.side, host.clock_offset_slots) = (1, -3 - age_slots as i64);
    }
    // The peer must not notice `age_slots` either.
    network.hosts[1].is_boot_clock_offset = true;
    network.hosts[0].inputs = Some(Vec::new());
    network.reboot_node(0, backup);
    network.run_slots(3);
    network.start_node(1);
    network.run_steps(2);
    assert_eq!(network.get_state_name(0), "evidence");
    network.send_gossip(0, Topic::PtcVote, old_vote);
    old_receipts.into_iter().for_each(|body| network.send_challenge(1, 0, body));
    network.run_slots(4);
    network
}

#[test]
fn replayed_gossip_is_no_answer_on_a_shared_slow_clock() {
    assert_silent(&replay_gossip(10), 0, "evidence");
}

#[test]
fn replayed_presence_and_nominations_are_no_answer_on_a_slow_clock() {
    let mut network = create_network_after_outage(0);
    let backup = network.create_backup(0);
    (0..5).for_each(|index| network.reboot_node(index, network.create_backup(index)));
    network.run_slots(2);
    let presence = Vec::from_iter(network.hosts[1..].iter().flat_map(|it| it.presence.clone()));
    let receipts = network.hosts[1].challenge_messages.clone();
    network.run_slots(28);
    network.hosts[1].keys.clear();
    for index in [1, 0] {
        (network.hosts[index].side, network.hosts[index].clock_offset_slots) = (1, -30);
        network.reboot_node(index, if index == 0 { backup.clone() } else { Default::default() });
    }
    for _ in 0..4 * 12 {
        presence.iter().for_each(|(topic, body)| network.send_gossip(0, *topic, body.clone()));
        receipts.iter().for_each(|body| network.send_challenge(1, 0, body.clone()));
        network.run_steps(1);
    }
    assert_silent(&network, 0, "evidence");
}

/// The harness fails on a double vote. Host 0 sees neither a later clock nor its lost votes.
#[test]
fn fence_counts_from_the_slot_of_the_answer_and_not_of_the_clock() {
    let mut network = Network::new(&[20, 80]);
    network.run_slots(20);
    let vote_count = network.hosts[0].votes.len();
    network.hosts[0].clock_offset_s = -12;
    network.reboot_node(0, network.create_backup(0));
    network.run_slots(8);
    assert_eq!(network.hosts[0].votes[vote_count].0.slot, 24);
}

#[test]
fn only_peer_with_a_false_clock_does_not_delay_an_answer_that_it_relays() {
    let mut network = Network::new(&[20, 80]);
    network.run_slots(10);
    network.hosts[1].claimed_clock_slot = Some(900);
    network.reboot_node(0, network.create_backup(0));
    network.run_steps(6);
    assert_silent(&network, 0, "clock_mismatch");
    network.run_steps(4 * 12 - 6);
    assert_eq!(get_first_report(&network, 0).0, 13);
}

#[test]
fn nodes_exchange_digests_only_while_one_waits_and_a_new_node_needs_none() {
    let mut network = Network::new(&[50, 50, 0]);
    let count_messages = |network: &mut Network, slot_count| {
        network.hosts.iter_mut().for_each(|host| host.challenge_messages.clear());
        network.run_slots(slot_count);
        network.hosts.iter().map(|host| host.challenge_messages.len()).sum::<usize>()
    };
    network.run_slots(10);
    network.reboot_node(2, Default::default());
    assert_eq!(count_messages(&mut network, 4), 0);
    network.start_node(1);
    assert_eq!(count_messages(&mut network, 4), 0);
    network.reboot_node(2, network.create_backup(2));
    assert!(count_messages(&mut network, 3) > 0);
    assert_eq!(count_messages(&mut network, 4), 0);
}

#[test]
fn node_asks_for_no_digests_while_it_imports_old_blocks() {
    let mut network = Network::new(&[100, 0, 0]);
    network.run_slots(2);
    (1..3).for_each(|index| network.stop_node(index));
    network.run_slots(60);
    let blocks = Vec::from_iter(network.get_node(0).get_chain().iter_blocks(3).take(8));
    (network.hosts[1].side, network.hosts[2].side) = (1, 1);
    network.reboot_node(1, network.create_backup(1));
    // A new node, which needs no nonce.
    network.reboot_node(2, Default::default());
    let mut count_messages = |step_count, root: Option<Root>| {
        if let Some(root) = root {
            let block = network.get_node(0).get_chain().get_store().read_block(root).unwrap();
            network.send_gossip(1, Topic::Block, block.unwrap().as_ssz_bytes().into());
        }
        network.hosts[1].challenge_messages.clear();
        network.run_steps(step_count);
        network.hosts[1].challenge_messages.len()
    };
    let counts = Vec::from_iter(blocks.iter().map(|(_, root)| count_messages(8, Some(*root))));
    assert_eq!(counts, [0; 8]);
    assert!(count_messages(24, None) > 0);
}

#[test]
fn node_of_a_signer_is_never_a_new_node() {
    let mut network = Network::new(&[100, 0]);
    network.run_slots(10);
    network.hosts[1].options.has_signer = true;
    network.reboot_node(1, Default::default());
    network.run_steps(6);
    assert_silent(&network, 1, "evidence");
}

/// A peer of release 0.5.3 would ban the node for a nomination, and a digest would change the graffiti.
#[test]
fn version_1_has_no_digests_and_no_nominations() {
    select_version_1();
    let mut network = Network::new(&EQUAL_STAKES);
    (2..5).for_each(|index| network.stop_node(index));
    network.run_slots(10);
    let (slot, digest, key) = (network.get_slot(), Root::repeat_byte(1), &network.hosts[2].keys[0]);
    let signing_root = Nomination::compute_signing_root(&network.config, slot, digest);
    let signature = network.config.signature_scheme.sign(&key.secret_key, signing_root);
    let nomination = Nomination { slot, digest, validator_index: key.index, signature };
    network.send_gossip(
        0,
        Topic::Aggregate,
        PresenceMessage::Nomination(nomination).to_gossip_bytes().into(),
    );
    let message = ChallengeMessage { digest, tick_count: 16, receipts: Vec::new() };
    network.send_challenge(1, 0, message.as_ssz_bytes().into());
    network.reboot_node(1, network.create_backup(1));
    network.run_slots(3);
    let host = &network.hosts[0];
    // The ninth byte is the variant of `PresenceMessage`.
    assert!(!host.presence.is_empty() && host.presence.iter().all(|(_, body)| body[8] < 2));
    assert!(host.challenge_messages.is_empty());
}
