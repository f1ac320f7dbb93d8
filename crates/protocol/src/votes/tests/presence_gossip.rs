//! Gossip rules and aggregation of presence.

use std::ops::Range;

use cassowary_state::{ChainBuilder, GenesisOptions};
use cassowary_types::{PositionSet, Root};

use super::open_chain;
use crate::votes::GossipOutcome::{Accept, Ignore, Reject};
use crate::votes::limits::MAX_SPARSE_PRESENCE_MESSAGES;
use crate::votes::*;

const DATA: PresenceData = PresenceData {
    slot: 10,
    head_slot: 0,
    head_root: Root::ZERO,
    finalized: Checkpoint { epoch: 0, root: Root::ZERO },
    challenge_root: Root::ZERO,
};

fn create_open_pools() -> Pools {
    let mut pools = Pools::new();
    pools.presence.set_window(Some(DATA.slot), DATA.slot);
    pools
}

fn encode_presence(builder: &ChainBuilder, chain: &Chain, validators: Range<usize>) -> Vec<u8> {
    sign_presence(builder, chain, DATA, validators).to_gossip_bytes()
}

fn sign_presence(
    builder: &ChainBuilder,
    chain: &Chain,
    data: PresenceData,
    validators: Range<usize>,
) -> PresenceMessage {
    let keys = builder.get_secret_keys().iter().take(validators.end).skip(validators.start);
    let scheme = chain.get_config().signature_scheme;
    let signature = scheme.sign_aggregate(keys, data.compute_signing_root(chain.get_config()));
    let signers = PositionSet::from_positions(validators);
    PresenceMessage::new_signed(data, &signers, signature).unwrap()
}

#[test]
fn presence_with_any_changed_bit_or_signers_outside_its_subnet_is_not_accepted() {
    check_changed_presence(ChainBuilder::new(1, 8192));
    check_changed_presence(ChainBuilder::create_version_1(1, 8192));
}

fn check_changed_presence(builder: ChainBuilder) {
    let (mut chain, mut pools) = (open_chain(&builder), create_open_pools());
    let [valid, spanning, unknown] =
        [10..60, 4000..4200, 8190..8194].map(|range| encode_presence(&builder, &chain, range));
    let mut submit = |topic, bytes: &[u8]| {
        pools.handle_gossip(&mut chain, topic, bytes, Timestamp::ZERO).unwrap()
    };
    for bit in 0..8 * valid.len() {
        let mut bytes = valid.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert_ne!(submit(Topic::Aggregate, &bytes), Accept, "bit {bit}");
    }
    if builder.get_state().get_rules().has_ledger() {
        // The sender's head can have other subnets and a longer registry.
        assert_eq!(submit(Topic::Aggregate, &unknown), Ignore);
    } else {
        for (topic, bytes) in [
            (Topic::SubnetVote(1), &valid),
            (Topic::Aggregate, &spanning),
            (Topic::Aggregate, &unknown),
        ] {
            assert!(matches!(submit(topic, bytes), Reject(_)));
        }
    }
    assert_eq!([(); 2].map(|()| submit(Topic::SubnetVote(0), &valid)), [Accept, Ignore]);
}

/// A node that restarts from genesis lacks the keys of later deposits, and must not ban their hosts.
#[test]
fn presence_of_an_unknown_validator_is_ignored_under_version_2() {
    let options = GenesisOptions { parameters: Some(Default::default()), ..Default::default() };
    let builder = ChainBuilder::with_options(&options);
    let (mut chain, mut pools) = (open_chain(&builder), create_open_pools());
    let count = options.validator_count;
    for (validators, expected) in [(count - 2..count + 2, Ignore), (count - 2..count, Accept)] {
        let bytes = encode_presence(&builder, &chain, validators);
        let outcome =
            pools.handle_gossip(&mut chain, Topic::SubnetVote(0), &bytes, Timestamp::ZERO);
        assert_eq!(outcome.unwrap(), expected);
    }
}

#[test]
fn flood_of_single_signatures_does_not_displace_an_aggregate() {
    let builder = ChainBuilder::new(1, 1024);
    let (mut chain, mut pools) = (open_chain(&builder), create_open_pools());
    let mut submit = |validators| {
        let bytes = encode_presence(&builder, &chain, validators);
        pools.handle_gossip(&mut chain, Topic::Aggregate, &bytes, Timestamp::ZERO).unwrap()
    };
    let accepted_count = (0..300).filter(|index| submit(*index..index + 1) == Accept).count();
    assert_eq!(accepted_count, MAX_SPARSE_PRESENCE_MESSAGES);
    assert_eq!(submit(300..400), Accept);
}

#[test]
fn batch_verification_covers_presence_and_consumes_no_request() {
    let signature_scheme = SignatureScheme::Bls;
    let options = GenesisOptions { validator_count: 64, signature_scheme, ..Default::default() };
    let builder = ChainBuilder::with_options(&options);
    let (mut chain, mut pools) = (open_chain(&builder), create_open_pools());
    let mut messages = vec![PresenceMessage::Request(DATA.slot).to_gossip_bytes()];
    messages.extend([0..8, 8..16].map(|range| encode_presence(&builder, &chain, range)));
    let gossip = messages.iter().map(|bytes| (Topic::Aggregate, &bytes[..]));
    pools.verify_ahead(&mut chain, gossip.clone(), Timestamp::ZERO);
    assert_eq!(pools.verifier.count_results(&chain, true), 2);
    for (topic, bytes) in gossip {
        assert_eq!(pools.handle_gossip(&mut chain, topic, bytes, Timestamp::ZERO).unwrap(), Accept);
    }
}

/// One subnet of the reference load, in which every message takes 1/24 of a slot.
#[test]
fn subnet_of_94_nodes_publishes_one_distinct_aggregate_per_head() {
    let builder = ChainBuilder::new(1, 94 * 40);
    let (mut chain, config) = (open_chain(&builder), builder.get_config());
    let (mut nodes, mut in_transit) = (Vec::new(), Vec::new());
    for index in 0..94 {
        let data = PresenceData { head_root: Root::repeat_byte(index as u8 % 2), ..DATA };
        let mut pools = create_open_pools();
        let message = sign_presence(&builder, &chain, data, 40 * index..40 * (index + 1));
        let topic = pools.presence.add_own_message(&mut chain, &message, false, Timestamp::ZERO);
        in_transit.push((topic.unwrap(), message.to_gossip_bytes()));
        nodes.push(pools);
    }
    let mut observer = create_open_pools();
    for now in (1..24).map(|step| config.get_slot_duration() * step / 24) {
        for (topic, bytes) in std::mem::take(&mut in_transit) {
            let observer = (topic == Topic::Aggregate).then_some(&mut observer);
            for pools in nodes.iter_mut().chain(observer) {
                pools.handle_gossip(&mut chain, topic, &bytes, now).unwrap();
            }
        }
        for pools in &mut nodes {
            in_transit.extend(pools.take_due_messages(&mut chain, now).unwrap());
        }
    }
    let verified = observer.presence.take_verified();
    let signer_counts = verified.iter().map(|(_, signers)| signers.count_members());
    assert_eq!(Vec::from_iter(signer_counts), [47 * 40; 2]);
}

/// No subnet delivers anything, as in the first slots after an outage.
#[test]
fn rounds_of_1024_unmerged_nodes_are_bounded_and_add_up_to_two_thirds() {
    let builder = ChainBuilder::new(1, 4096);
    let (mut chain, mut signers) = (open_chain(&builder), PositionSet::default());
    for slot in DATA.slot..DATA.slot + 8 {
        let mut observer = Pools::new();
        observer.presence.set_window(Some(slot), slot);
        for index in 0..1024 {
            let data = PresenceData { slot, ..DATA };
            let message = sign_presence(&builder, &chain, data, 4 * index..4 * (index + 1));
            let mut pool = PresencePool::default();
            pool.add_own_message(&mut chain, &message, false, Timestamp::ZERO);
            for (topic, bytes) in pool.take_due_aggregates(SignatureScheme::StandIn, Timestamp::MAX)
            {
                observer.handle_gossip(&mut chain, topic, &bytes, Timestamp::ZERO).unwrap();
            }
        }
        let verified = observer.presence.take_verified();
        assert!((150..240).contains(&verified.len()), "{} messages", verified.len());
        verified.iter().for_each(|(_, part)| signers.insert_all(part));
    }
    assert!(signers.count_members() > 4096 * 2 / 3, "{} signers", signers.count_members());
}

#[test]
fn single_validator_that_a_small_round_leaves_out_is_published_within_three_rounds() {
    let builder = ChainBuilder::new(1, 49_152);
    let mut chain = open_chain(&builder);
    for index in 0..8 {
        let mut pool = PresencePool::default();
        let is_published = (DATA.slot..DATA.slot + 3).any(|slot| {
            pool.set_window(Some(DATA.slot), slot);
            let message =
                sign_presence(&builder, &chain, PresenceData { slot, ..DATA }, index..index + 1);
            pool.add_own_message(&mut chain, &message, false, Timestamp::ZERO);
            !pool.take_due_aggregates(SignatureScheme::StandIn, Timestamp::MAX).is_empty()
        });
        assert!(is_published, "validator {index}");
    }
}
