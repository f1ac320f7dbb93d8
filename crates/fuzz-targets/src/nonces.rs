//! Edited messages of the exchange of nonces.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use cassowary_protocol::readiness::challenge::{ChallengeMessage, ChallengeRelay};
use cassowary_protocol::readiness::limits::{MAX_RECEIPT_PATH_LENGTH, MAX_RECEIPTS_PER_MESSAGE};
use cassowary_protocol::votes::{Nomination, PresenceMessage};
use cassowary_protocol::{Chain, GossipOutcome, Pools};
use cassowary_state::{ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, MemoryDisk};
use cassowary_types::p2p::{NetworkCommand, PeerId, Topic};
use cassowary_types::*;

use crate::Input;

const RELAY_COUNT: u8 = 3;

static GENESIS: LazyLock<ChainBuilder> = LazyLock::new(|| {
    let parameters = Some(Parameters::DEFAULT);
    ChainBuilder::with_options(&GenesisOptions { parameters, ..GenesisOptions::default() })
});

fn get_peer(index: u8) -> PeerId {
    PeerId(Root::repeat_byte(index))
}

/// No relay proves that a root depends on a nonce that it drew after that root was computed.
pub fn check_relays(input: &mut Input) {
    let mut relays = Vec::from_iter((0..RELAY_COUNT).map(|index| {
        let mut relay = ChallengeRelay::new(GENESIS.get_config(), Root::repeat_byte(index));
        (0..RELAY_COUNT).filter(|it| *it != index).for_each(|it| relay.add_peer(get_peer(it)));
        relay
    }));
    let (mut time, mut subjects, mut bodies) = (Duration::ZERO, Vec::new(), Vec::new());
    while !input.is_empty() {
        time += Duration::from_millis(1 + 250 * input.draw_index(8) as u64);
        let (sender, mut commands) = (input.draw_index(RELAY_COUNT.into()), Vec::new());
        relays[sender].request_ticks();
        relays[sender].send_messages(time, &mut commands);
        for command in commands {
            let NetworkCommand::Request(request) = command else { unreachable!() };
            let message = ChallengeMessage::from_ssz_bytes(&request.body).unwrap();
            assert!(message.receipts.len() <= MAX_RECEIPTS_PER_MESSAGE);
            assert!(message.receipts.iter().all(|it| it.path.len() <= MAX_RECEIPT_PATH_LENGTH));
            relays[sender].finish_request(request.id, request.peer);
            bodies.push(request.body.clone());
            let body = if input.draw_rare() { input.choose(&bodies) } else { &request.body };
            let receiver = &mut relays[usize::from(request.peer.0[0])];
            _ = receiver.handle_message(get_peer(sender as u8), &input.edit_rarely(body));
        }
        if input.draw() {
            let root = relays[sender].get_digest();
            relays.iter_mut().for_each(|relay| relay.add_subject(root, root));
            subjects.push((root, time));
        }
        for (root, root_time) in &subjects {
            assert!(relays.iter().all(|it| it.find_nonce_time(*root, time) <= Some(*root_time)));
        }
    }
}

/// Only an unchanged nomination is accepted.
pub fn check_nomination(input: &mut Input) {
    let config = GENESIS.get_config();
    let store = ChainStore::open(Arc::new(MemoryDisk::default()), config).unwrap();
    store.initialize(GENESIS.get_anchor()).unwrap();
    let (mut chain, mut pools) = (Chain::open(config.clone(), store).unwrap(), Pools::new());
    pools.presence.set_window(Some(0), 4);
    let (slot, digest) = (input.vary(4), Root::repeat_byte(input.draw()));
    let validator_index = input.vary(3) as ValidatorIndex;
    let key = GENESIS.get_secret_keys().get(validator_index as usize);
    let signing_root = Nomination::compute_signing_root(config, slot, digest);
    let signature =
        config.signature_scheme.sign(key.unwrap_or(&GENESIS.get_secret_keys()[0]), signing_root);
    let nomination = Nomination { slot, digest, validator_index, signature };
    let original = PresenceMessage::Nomination(nomination).to_gossip_bytes();
    let bytes = if input.draw() { input.edit(&original) } else { original.clone() };
    let outcome = pools.handle_gossip(&mut chain, Topic::Aggregate, &bytes, Timestamp::ZERO);
    let is_request = bytes.get(8) == Some(&0);
    let is_valid = bytes == original && key.is_some() && slot <= 5;
    assert!(is_request || (outcome.unwrap() == GossipOutcome::Accept) == is_valid);
}
