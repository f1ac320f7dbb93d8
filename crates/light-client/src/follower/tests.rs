use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::hash::{hash_pair, hash_parts};
use cassowary_types::merkle::{compute_branch, merkleize, pack_u64};
use cassowary_types::{FixedVector, LightClientHeader, SecretKey, SyncAggregate};

use super::*;

const CURRENT_SLOT: Slot = 10 * SLOTS_PER_PERIOD;

/// Makes headers whose states hold only the fields that a light client reads.
struct MockChain {
    config: NetworkConfig,
    /// Shifts the committees that the states name, but not the keys that sign.
    committee_offset: Period,
    /// The states name another committee for this period alone.
    other_period: Option<Period>,
}

impl MockChain {
    fn new(signature_scheme: SignatureScheme) -> Self {
        let config = NetworkConfig {
            format_version: 1,
            signature_scheme,
            genesis_time: 0,
            slot_duration_ms: 12_000,
            genesis_block_root: Root::repeat_byte(1),
            genesis_validators_root: Root::repeat_byte(2),
            boot_nodes: Vec::new(),
            schedule: Default::default(),
        };
        Self { config, committee_offset: 0, other_period: None }
    }

    /// One key holds every seat of a period, which keeps BLS key generation short.
    fn derive_key(period: Period) -> SecretKey {
        SecretKey(hash_parts(&[&period.to_le_bytes()]))
    }

    fn build_committee(&self, period: Period) -> SyncCommittee {
        let scheme = self.config.signature_scheme;
        let period = period + if self.other_period == Some(period) { 100 } else { 0 };
        let pubkeys = FixedVector::from_elem(
            scheme.derive_public_key(&Self::derive_key(period + self.committee_offset)),
        );
        SyncCommittee { aggregate_pubkey: scheme.aggregate_keys(&pubkeys).unwrap(), pubkeys }
    }

    fn build_state(&self, slot: Slot, finalized_root: Root) -> (LightClientHeader, [Root; 32]) {
        let mut fields = [Root::repeat_byte(9); 32];
        let period = get_period(slot);
        fields[FINALIZED_CHECKPOINT_FIELD] = hash_pair(pack_u64(7), finalized_root);
        fields[CURRENT_SYNC_COMMITTEE_FIELD] = self.build_committee(period).tree_hash_root();
        fields[NEXT_SYNC_COMMITTEE_FIELD] = self.build_committee(period + 1).tree_hash_root();
        let state_root = merkleize(&fields, 5);
        let beacon = BeaconBlockHeader { slot, state_root, ..Default::default() };
        (LightClientHeader { beacon }, fields)
    }

    fn build_bootstrap(&self, slot: Slot) -> (Root, LightClientBootstrap) {
        let (header, fields) = self.build_state(slot, Root::ZERO);
        let branch = compute_branch(&fields, CURRENT_SYNC_COMMITTEE_FIELD, 5);
        let bootstrap = LightClientBootstrap {
            header,
            current_sync_committee: self.build_committee(get_period(slot)),
            current_sync_committee_branch: branch.try_into().unwrap(),
        };
        (header.beacon.tree_hash_root(), bootstrap)
    }

    fn start_follower(&self, slot: Slot) -> Follower {
        let (root, bootstrap) = self.build_bootstrap(slot);
        Follower::new(self.config.clone(), root, bootstrap).unwrap()
    }

    fn sign_header(&self, header: &BeaconBlockHeader, signer_count: usize) -> SyncAggregate {
        let message = self.config.get_signing_root(Domain::SyncCommittee, header.tree_hash_root());
        let scheme = self.config.signature_scheme;
        let signature = scheme.sign(&Self::derive_key(get_period(header.slot + 1)), message);
        let mut sync_aggregate = SyncAggregate::default();
        (0..signer_count)
            .for_each(|seat| sync_aggregate.sync_committee_bits.set(seat, true).unwrap());
        sync_aggregate.sync_committee_signature =
            scheme.aggregate(std::iter::repeat_n(&signature, signer_count)).unwrap();
        sync_aggregate
    }

    /// Returns an update that attests `slot` and finalizes the block 64 slots earlier.
    fn build_update(&self, slot: Slot, signer_count: usize) -> LightClientUpdate {
        let (finalized_header, _) = self.build_state(slot - 64, Root::ZERO);
        let (attested_header, fields) =
            self.build_state(slot, finalized_header.beacon.tree_hash_root());
        let mut finality_branch = vec![pack_u64(7)];
        finality_branch.extend(compute_branch(&fields, FINALIZED_CHECKPOINT_FIELD, 5));
        let committee_branch = compute_branch(&fields, NEXT_SYNC_COMMITTEE_FIELD, 5);

        LightClientUpdate {
            attested_header,
            next_sync_committee: self.build_committee(get_period(slot) + 1),
            next_sync_committee_branch: committee_branch.try_into().unwrap(),
            finalized_header,
            finality_branch: finality_branch.try_into().unwrap(),
            sync_aggregate: self.sign_header(&attested_header.beacon, signer_count),
            signature_slot: slot + 1,
        }
    }
}

/// Returns what a finality update has of `update`.
fn omit_committee(update: LightClientUpdate) -> LightClientUpdate {
    LightClientUpdate {
        next_sync_committee: Default::default(),
        next_sync_committee_branch: Default::default(),
        ..update
    }
}

/// Returns what an optimistic update has of `update`.
fn omit_both(update: LightClientUpdate) -> LightClientUpdate {
    LightClientUpdate {
        finalized_header: Default::default(),
        finality_branch: Default::default(),
        ..omit_committee(update)
    }
}

#[test]
fn follows_across_periods_under_both_schemes() {
    for scheme in [SignatureScheme::StandIn, SignatureScheme::Bls] {
        let chain = MockChain::new(scheme);
        let mut follower = chain.start_follower(320);
        for period in 0..3 {
            assert_eq!(follower.get_next_required_period(2), Some(period));
            // The first update is older than the bootstrap and only supplies the next committee.
            let slot = period * SLOTS_PER_PERIOD + 128;
            follower.process_update(chain.build_update(slot, 400), CURRENT_SLOT).unwrap();
            assert_eq!(follower.get_finalized_header().slot, (slot - 64).max(320));
            assert_eq!(follower.get_optimistic_header().slot, slot.max(320));
        }
        assert_eq!(follower.get_next_required_period(2), None);
    }
}

#[test]
fn finality_needs_two_thirds_and_the_optimistic_header_a_majority() {
    let chain = MockChain::new(SignatureScheme::StandIn);
    let mut follower = chain.start_follower(32);
    let mut process = |slot, signer_count| {
        follower.process_update(chain.build_update(slot, signer_count), CURRENT_SLOT).unwrap();
        (follower.get_finalized_header().slot, follower.get_optimistic_header().slot)
    };
    assert_eq!(process(200, 341), (32, 200));
    assert_eq!(process(201, 342), (137, 201));
    assert_eq!(process(202, 256), (137, 201));
    assert_eq!(process(203, 257), (137, 203));
}

#[test]
fn majority_finality_needs_over_half() {
    let chain = MockChain::new(SignatureScheme::StandIn);
    for (signer_count, expected_slot) in [(256, 32), (257, 136)] {
        let mut follower = chain.start_follower(32).with_majority_finality();
        follower.process_update(chain.build_update(200, signer_count), CURRENT_SLOT).unwrap();
        assert_eq!(follower.get_finalized_header().slot, expected_slot);
    }
}

#[test]
fn unproven_domain_admits_no_header_that_the_same_keys_signed_for_another_network() {
    let chain = MockChain::new(SignatureScheme::Bls);
    let domain = chain.config.genesis_validators_root;
    let mut foreign_chain =
        MockChain { committee_offset: 7, other_period: None, config: chain.config.clone() };
    foreign_chain.config.genesis_validators_root = Root::repeat_byte(3);
    let (update, foreign_update) =
        (chain.build_update(200, 512), foreign_chain.build_update(300, 512));
    for proof in [update.clone(), omit_committee(update)] {
        let mut follower = chain.start_follower(32).with_unproven_domain();
        follower.offer_genesis_validators_root(Root::repeat_byte(3));
        let copy = || foreign_update.clone();
        for update in [copy(), omit_committee(copy()), omit_both(copy())] {
            let result = follower.process_update(update, CURRENT_SLOT);
            assert_eq!(result, Err(UpdateError::UnprovenDomain));
        }
        follower.offer_genesis_validators_root(domain);
        follower.process_update(chain.build_update(200, 256), CURRENT_SLOT).unwrap();
        assert_eq!(follower.get_proven_domain(), None);
        follower.process_update(proof, CURRENT_SLOT).unwrap();
        follower.offer_genesis_validators_root(Root::repeat_byte(3));
        let result = follower.process_update(omit_both(foreign_update.clone()), CURRENT_SLOT);
        assert_eq!(
            (result, follower.get_optimistic_header().slot),
            (Err(UpdateError::Signature), 200)
        );
    }
}

#[test]
fn first_update_of_a_minority_moves_no_header() {
    let chain = MockChain::new(SignatureScheme::Bls);
    for signer_count in [1, 256] {
        let mut follower = chain.start_follower(32);
        follower.process_update(chain.build_update(200, signer_count), CURRENT_SLOT).unwrap();
        assert_eq!(follower.get_optimistic_header().slot, 32, "{signer_count} signers");
    }
}

#[test]
fn rejects_each_forged_field() {
    let chain = MockChain::new(SignatureScheme::StandIn);
    let mut follower = chain.start_follower(32);
    type Forgery = fn(&mut LightClientUpdate);
    let cases: [(Forgery, UpdateError); 9] = [
        (|update| update.attested_header.beacon.proposer_index = 1, UpdateError::Signature),
        (|update| update.sync_aggregate.sync_committee_signature.0[0] ^= 1, UpdateError::Signature),
        (|update| update.sync_aggregate = SyncAggregate::default(), UpdateError::NoSigner),
        (|update| update.signature_slot -= 1, UpdateError::SlotOrder),
        (|update| update.finalized_header.beacon.slot += 1, UpdateError::FinalityBranch),
        (|update| update.finalized_header = Default::default(), UpdateError::FinalityBranch),
        (|update| update.finality_branch = Default::default(), UpdateError::FinalityBranch),
        (|update| update.next_sync_committee.pubkeys[3].0[0] ^= 1, UpdateError::CommitteeBranch),
        (
            |update| update.next_sync_committee_branch = Default::default(),
            UpdateError::CommitteeBranch,
        ),
    ];
    for (forge, expected_error) in cases {
        let mut update = chain.build_update(200, 512);
        forge(&mut update);
        assert!(expected_error.is_forgery());
        assert_eq!(follower.process_update(update, CURRENT_SLOT), Err(expected_error));
        assert_eq!(follower.get_optimistic_header().slot, 32);
    }
}

#[test]
fn early_stale_and_distant_updates_are_not_forgeries() {
    let chain = MockChain::new(SignatureScheme::StandIn);
    let mut follower = chain.start_follower(32);
    let mut process = |slot, current_slot| {
        follower.process_update(chain.build_update(slot, 512), current_slot).err()
    };
    let errors = [process(300, 300), process(SLOTS_PER_PERIOD + 100, CURRENT_SLOT)];
    let future_slot = UpdateError::FutureSlot { signature_slot: 301, current_slot: 300 };
    assert_eq!(errors, [Some(future_slot), Some(UpdateError::UnknownCommittee(1))]);
    assert_eq!(process(300, 301), None);
    assert_eq!(process(200, 301), Some(UpdateError::Stale));
    assert!(errors.iter().flatten().all(|error| !error.is_forgery()));
}

#[test]
fn bootstrap_proves_the_committee_and_the_scheme() {
    let (root, mut bootstrap) = MockChain::new(SignatureScheme::Bls).build_bootstrap(32);
    let weaker_config = MockChain::new(SignatureScheme::StandIn).config;
    let (proven, expected) = (SignatureScheme::Bls, SignatureScheme::StandIn);
    assert_eq!(
        Follower::new(weaker_config, root, bootstrap.clone()).err(),
        Some(BootstrapError::SchemeMismatch { proven, expected })
    );
    let root_error = BootstrapError::HeaderRoot { actual: root, expected: Root::ZERO };
    assert_eq!(verify_bootstrap(Root::ZERO, &bootstrap), Err(root_error));
    bootstrap.current_sync_committee.pubkeys[0].0[1] ^= 1;
    assert_eq!(verify_bootstrap(root, &bootstrap), Err(BootstrapError::CommitteeBranch));
}

#[test]
fn two_thirds_supply_a_committee_without_finality_and_can_replace_it() {
    let chain = MockChain::new(SignatureScheme::StandIn);
    let mut follower = chain.start_follower(32);
    let mut process = |update| {
        follower.process_update(update, CURRENT_SLOT).map(|()| follower.get_finalized_header().slot)
    };
    assert_eq!(process(chain.build_update(200, 512)), Ok(136));
    let build_stalled_update = |committee_period, signer_count| {
        let next_sync_committee = chain.build_committee(committee_period);
        let (mut attested_header, mut fields) = chain.build_state(SLOTS_PER_PERIOD, Root::ZERO);
        fields[NEXT_SYNC_COMMITTEE_FIELD] = next_sync_committee.tree_hash_root();
        attested_header.beacon.state_root = merkleize(&fields, 5);
        let branch = compute_branch(&fields, NEXT_SYNC_COMMITTEE_FIELD, 5);
        LightClientUpdate {
            attested_header,
            next_sync_committee,
            next_sync_committee_branch: branch.try_into().unwrap(),
            sync_aggregate: chain.sign_header(&attested_header.beacon, signer_count),
            signature_slot: SLOTS_PER_PERIOD + 1,
            ..LightClientUpdate::default()
        }
    };
    let update = chain.build_update(2 * SLOTS_PER_PERIOD + 200, 512);
    assert_eq!(process(build_stalled_update(2, 341)), Ok(136));
    assert_eq!(process(update.clone()), Err(UpdateError::UnknownCommittee(2)));

    // An orphaned fork has another committee.
    assert_eq!(process(build_stalled_update(9, 342)), Ok(136));
    for update in [update.clone(), omit_committee(update.clone()), omit_both(update.clone())] {
        assert!(!process(update).unwrap_err().is_forgery());
    }
    assert_eq!(process(build_stalled_update(2, 342)), Ok(136));
    assert_eq!(process(update), Ok(2 * SLOTS_PER_PERIOD + 136));
    let update = chain.build_update(3 * SLOTS_PER_PERIOD + 200, 512);
    assert_eq!(process(update), Ok(3 * SLOTS_PER_PERIOD + 136));
}

/// Returns a follower, and an update that its committee's keys have signed, in its domain, for a
/// network with other committees.
fn build_replayed_update() -> (Follower, LightClientUpdate) {
    let chain = MockChain::new(SignatureScheme::Bls);
    let foreign_chain =
        MockChain { committee_offset: 7, other_period: None, config: chain.config.clone() };
    (chain.start_follower(32), foreign_chain.build_update(300, 512))
}

#[test]
fn finality_of_a_network_with_the_same_keys_is_refused() {
    let (mut follower, update) = build_replayed_update();
    for update in [update.clone(), omit_committee(update)] {
        let error = follower.process_update(update, CURRENT_SLOT).unwrap_err();
        assert!(error == UpdateError::ForeignCommittee && !error.is_forgery());
    }
}

#[test]
fn next_period_finality_of_a_network_with_the_same_keys_is_refused() {
    let chain = MockChain::new(SignatureScheme::Bls);
    let foreign_chain =
        MockChain { committee_offset: 7, other_period: None, config: chain.config.clone() };
    let mut follower = chain.start_follower(32);
    let mut process = |update| {
        let result = follower.process_update(update, CURRENT_SLOT);
        (result, follower.get_finalized_header().slot)
    };
    assert_eq!(process(chain.build_update(200, 512)), (Ok(()), 136));
    let slot = SLOTS_PER_PERIOD + 200;
    let foreign_update = omit_committee(foreign_chain.build_update(slot, 512));
    assert_eq!(process(foreign_update), (Err(UpdateError::UnprovenChain), 136));
    // The period's first update finalizes none of its blocks, but identifies its later states.
    assert_eq!(process(chain.build_update(SLOTS_PER_PERIOD, 512)), (Ok(()), SLOTS_PER_PERIOD - 64));
    assert_eq!(process(omit_committee(chain.build_update(slot, 512))), (Ok(()), slot - 64));
}

#[test]
fn optimistic_header_of_a_network_with_the_same_keys_is_ignored_after_a_genesis_of_version_1() {
    let chain = MockChain::new(SignatureScheme::StandIn);
    let foreign_chain =
        MockChain { committee_offset: 7, ..MockChain::new(SignatureScheme::StandIn) };
    for (version, ledger_period) in [(0, 0), (2, 1)] {
        let mut follower = chain.start_follower(32);
        follower.trust.rules =
            Some((32, RulesSummary { version, ledger_period, ..Default::default() }));
        let mut process = |update| {
            follower.process_update(update, CURRENT_SLOT).unwrap();
            follower.get_optimistic_header().slot
        };
        assert_eq!(process(omit_both(foreign_chain.build_update(300, 512))), 32);
        let parent = omit_committee(chain.build_update(200, 512));
        let mut child = omit_both(chain.build_update(201, 512));
        child.attested_header.beacon.parent_root = parent.attested_header.beacon.tree_hash_root();
        child.sync_aggregate = chain.sign_header(&child.attested_header.beacon, 300);
        assert_eq!([parent, child].map(process), [200, 201]);
    }
}

mod known_issues {
    use super::*;

    /// F114: the follower's own network sends the same in a stall.
    #[test]
    fn foreign_optimistic_header_with_under_two_thirds_of_the_seats_is_ignored() {
        let mut follower = MockChain::new(SignatureScheme::StandIn).start_follower(32);
        follower.trust.rules = Some((32, RulesSummary::default()));
        let foreign_chain =
            MockChain { committee_offset: 7, ..MockChain::new(SignatureScheme::StandIn) };
        for (signer_count, expected_slot) in [(342, 32), (341, 300)] {
            let update = omit_both(foreign_chain.build_update(300, signer_count));
            follower.process_update(update, CURRENT_SLOT).unwrap();
            assert_eq!(follower.get_optimistic_header().slot, expected_slot);
        }
    }
}

/// A limit of `docs/promises.md`. In one run, period 1 has no finality, and only half of its committee signs. In
/// the other, that half signs an invented state, and the server withholds the update of the whole committee.
#[test]
fn period_without_finality_equals_a_forgery_by_half_of_the_committee() {
    let stalled_chain = MockChain::new(SignatureScheme::StandIn);
    let attacked_chain =
        MockChain { other_period: Some(2), ..MockChain::new(SignatureScheme::StandIn) };
    let build_update = |chain: &MockChain, signer_count| LightClientUpdate {
        finalized_header: Default::default(),
        finality_branch: Default::default(),
        ..chain.build_update(SLOTS_PER_PERIOD + 200, signer_count)
    };
    let mut follower = stalled_chain.start_follower(32);
    follower.process_update(stalled_chain.build_update(200, 512), CURRENT_SLOT).unwrap();
    let mut informed_follower = follower.clone();

    let (served, withheld) =
        (build_update(&stalled_chain, 256), build_update(&attacked_chain, 512));
    assert_ne!(served.next_sync_committee, withheld.next_sync_committee);
    informed_follower.process_update(withheld, CURRENT_SLOT).unwrap();
    assert!(informed_follower.has_committee(2));
    follower.process_update(served, CURRENT_SLOT).unwrap();
    let update = stalled_chain.build_update(2 * SLOTS_PER_PERIOD + 200, 512);
    let result = follower.process_update(update, CURRENT_SLOT);
    assert_eq!(result, Err(UpdateError::UnknownCommittee(2)));
}
