//! Altair's light-client store, which follows the chain from a trusted block root.
//!
//! Altair's forced update is not implemented: it would report an unfinalized header as finalized.
//! After a whole period in which too few seats have signed, the follower needs a newer trusted root.

use std::collections::BTreeMap;

use cassowary_types::constants::{
    CURRENT_SYNC_COMMITTEE_FIELD, FINALIZED_CHECKPOINT_FIELD, NEXT_SYNC_COMMITTEE_FIELD,
    SYNC_COMMITTEE_SIZE,
};
use cassowary_types::hash::hash_pair;
use cassowary_types::merkle::fold_branch;
use cassowary_types::{
    BeaconBlockHeader, Domain, LightClientBootstrap, LightClientFinalityUpdate,
    LightClientOptimisticUpdate, LightClientUpdate, NetworkConfig, Period, Root, RulesProof,
    RulesSummary, SignatureScheme, Slot, SyncCommittee, Timestamp, TreeHash, get_period,
    iter_set_bits,
};

use crate::trust::{Trust, TrustError};

/// The position of `finalized_checkpoint.root` at depth 6 of the state's tree.
const FINALIZED_ROOT_INDEX: usize = FINALIZED_CHECKPOINT_FIELD * 2 + 1;
/// The entry of a `finality_branch` that is the hash of the state's two sync committees.
const COMMITTEE_PAIR_INDEX: usize = 2;
const MAJORITY_SEAT_COUNT: usize = SYNC_COMMITTEE_SIZE / 2 + 1;
const SUPERMAJORITY_SEAT_COUNT: usize = (SYNC_COMMITTEE_SIZE * 2).div_ceil(3);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BootstrapError {
    #[error("the bootstrap header hashes to {actual}, expected the trusted root {expected}")]
    HeaderRoot { actual: Root, expected: Root },
    #[error("current_sync_committee_branch does not prove the committee")]
    CommitteeBranch,
    #[error("the committee's aggregate_pubkey is not the sum of its keys under any scheme")]
    UnknownScheme,
    #[error("the trusted root proves {proven} keys, but the expected scheme is {expected}")]
    SchemeMismatch { proven: SignatureScheme, expected: SignatureScheme },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    #[error("signature_slot {signature_slot} is after the current slot {current_slot}")]
    FutureSlot { signature_slot: Slot, current_slot: Slot },
    #[error("the sync committee of period {0} is not known")]
    UnknownCommittee(Period),
    #[error("the update is not newer than the finalized header")]
    Stale,
    #[error(
        "the signing domain is not proven, and the update does not show that it is this network's"
    )]
    UnprovenDomain,
    #[error("the attested state has the sync committees of another network or fork")]
    ForeignCommittee,
    #[error("nothing links the attested header to the chain of the trusted root")]
    UnprovenChain,
    #[error("the sync aggregate has no signer")]
    NoSigner,
    #[error("expected signature_slot > attested slot >= finalized slot")]
    SlotOrder,
    #[error("finality_branch does not prove finalized_header")]
    FinalityBranch,
    #[error("next_sync_committee_branch does not prove next_sync_committee")]
    CommitteeBranch,
    #[error("next_sync_committee differs from the finalized one")]
    CommitteeConflict,
    #[error("the sync committee signature is invalid")]
    Signature,
}

impl UpdateError {
    /// Returns whether no honest server sends the update. The other errors depend on the
    /// follower's clock and progress.
    pub fn is_forgery(&self) -> bool {
        !matches!(
            self,
            Self::FutureSlot { .. }
                | Self::UnknownCommittee(_)
                | Self::Stale
                | Self::UnprovenDomain
                | Self::ForeignCommittee
                | Self::UnprovenChain
        )
    }
}

/// Checks `bootstrap` against `trusted_root` and returns the signature scheme that it proves.
///
/// The committee's aggregate key is the sum of its keys under exactly one scheme, so a server
/// cannot present a BLS network as one with forgeable signatures.
pub fn verify_bootstrap(
    trusted_root: Root,
    bootstrap: &LightClientBootstrap,
) -> Result<SignatureScheme, BootstrapError> {
    let header = &bootstrap.header.beacon;
    let header_root = header.tree_hash_root();
    if header_root != trusted_root {
        return Err(BootstrapError::HeaderRoot { actual: header_root, expected: trusted_root });
    }
    let committee = &bootstrap.current_sync_committee;
    let branch = &bootstrap.current_sync_committee_branch;
    if !is_in_state(committee.tree_hash_root(), branch, CURRENT_SYNC_COMMITTEE_FIELD, header) {
        return Err(BootstrapError::CommitteeBranch);
    }
    [SignatureScheme::Bls, SignatureScheme::StandIn]
        .into_iter()
        .find(|scheme| {
            scheme.aggregate_keys(&committee.pubkeys) == Some(committee.aggregate_pubkey)
        })
        .ok_or(BootstrapError::UnknownScheme)
}

fn is_in_state(leaf: Root, branch: &[Root], index: usize, header: &BeaconBlockHeader) -> bool {
    fold_branch(leaf, branch, index as u64) == header.state_root
}

fn hash_committee_pair(bootstrap: &LightClientBootstrap) -> Option<Root> {
    let next_root = *bootstrap.current_sync_committee_branch.first()?;
    Some(hash_pair(bootstrap.current_sync_committee.tree_hash_root(), next_root))
}

fn has_finality(update: &LightClientUpdate) -> bool {
    update.finality_branch.iter().any(|node| !node.is_zero())
}

fn has_next_committee(update: &LightClientUpdate) -> bool {
    update.next_sync_committee_branch.iter().any(|node| !node.is_zero())
}

fn convert_finality_update(update: LightClientFinalityUpdate) -> LightClientUpdate {
    LightClientUpdate {
        attested_header: update.attested_header,
        finalized_header: update.finalized_header,
        finality_branch: update.finality_branch,
        sync_aggregate: update.sync_aggregate,
        signature_slot: update.signature_slot,
        ..LightClientUpdate::default()
    }
}

/// Returns the hash of the attested state's two committees, if a branch of `update` has it.
fn find_committee_pair_root(update: &LightClientUpdate) -> Option<Root> {
    const { assert!((FINALIZED_CHECKPOINT_FIELD / 2) ^ 1 == CURRENT_SYNC_COMMITTEE_FIELD / 2) };
    if has_next_committee(update) {
        let next_root = update.next_sync_committee.tree_hash_root();
        update.next_sync_committee_branch.first().map(|root| hash_pair(*root, next_root))
    } else {
        update.finality_branch.get(COMMITTEE_PAIR_INDEX).filter(|_| has_finality(update)).copied()
    }
}

/// Verifies updates with Altair's rules and keeps the newest headers that they prove.
///
/// Networks with the same keys have one signing domain. Finality therefore counts only if the
/// attested state has a committee of the follower's chain. An optimistic update cannot show that, so on a
/// network that may share its domain it counts only for a child of the optimistic header, unless under two
/// thirds of the seats have signed it. A node then serves no new finality update that could bridge a gap.
#[derive(Clone, Debug)]
pub struct Follower {
    config: NetworkConfig,
    finalized_header: BeaconBlockHeader,
    optimistic_header: BeaconBlockHeader,
    current_committee: SyncCommittee,
    next_committee: Option<SyncCommittee>,
    /// Committees of states that enough seats have signed, and that are not known to be finalized.
    /// Each is a real sample of the stake, but can be that of an orphaned fork.
    unfinalized_committees: BTreeMap<Period, SyncCommittee>,
    /// The period after the bootstrap's, and the root of its committee.
    second_committee_root: Option<(Period, Root)>,
    /// Hashes of two successive committees, of which the first is proven. Other networks lack them.
    committee_pair_roots: [Option<Root>; 2],
    is_domain_proven: bool,
    /// The clock of `config` is the caller's own, and not a server's.
    is_clock_trusted: bool,
    /// The caller vouches for the age of the trusted root.
    is_age_accepted: bool,
    min_finality_signer_count: usize,
    trust: Trust,
}

impl Follower {
    pub fn new(
        config: NetworkConfig,
        trusted_root: Root,
        bootstrap: LightClientBootstrap,
    ) -> Result<Self, BootstrapError> {
        let (proven, expected) =
            (verify_bootstrap(trusted_root, &bootstrap)?, config.signature_scheme);
        if proven != expected {
            return Err(BootstrapError::SchemeMismatch { proven, expected });
        }
        // The two committees are siblings in the state's tree.
        const { assert!(CURRENT_SYNC_COMMITTEE_FIELD ^ 1 == NEXT_SYNC_COMMITTEE_FIELD) };
        let second_period = get_period(bootstrap.header.beacon.slot).saturating_add(1);
        let sibling = bootstrap.current_sync_committee_branch.first();
        Ok(Self {
            config,
            committee_pair_roots: [hash_committee_pair(&bootstrap), None],
            is_domain_proven: true,
            is_clock_trusted: true,
            is_age_accepted: false,
            trust: Trust::new(&bootstrap.header.beacon),
            second_committee_root: sibling.map(|root| (second_period, *root)),
            finalized_header: bootstrap.header.beacon,
            optimistic_header: bootstrap.header.beacon,
            current_committee: bootstrap.current_sync_committee,
            next_committee: None,
            unfinalized_committees: BTreeMap::new(),
            min_finality_signer_count: SUPERMAJORITY_SEAT_COUNT,
        })
    }

    /// Accepts finality from over half of the seats, where Altair requires two thirds.
    ///
    /// Seats are a sample of the stake. A chain that finalizes can lack two thirds of them for a
    /// whole period, but a third of the stake holds half of them with a probability below 10^-14.
    pub fn with_majority_finality(self) -> Self {
        Self { min_finality_signer_count: MAJORITY_SEAT_COUNT, ..self }
    }

    /// Is for a `genesis_validators_root` and a clock that a server has supplied. The same keys can sign for
    /// another network, so no update counts until a majority has signed, in that domain, a state with
    /// the trusted root's committee. Period and finality updates show that; optimistic ones do not.
    pub fn with_unproven_domain(self) -> Self {
        Self { is_domain_proven: false, is_clock_trusted: false, ..self }
    }

    /// Returns the block whose `RulesProof` `prove_rules` needs: the trusted one, and then one in each period, since
    /// an upgrade can start it.
    pub fn find_unproven_rules(&self) -> Option<Root> {
        let period = get_period(self.finalized_header.slot);
        let is_proven = self.trust.rules.is_some_and(|(slot, _)| get_period(slot) == period);
        (!is_proven).then(|| self.finalized_header.tree_hash_root())
    }

    /// Takes the trust period and the clock from the `proof` of the finalized header.
    pub fn prove_rules(&mut self, proof: &RulesProof) -> Result<(), TrustError> {
        self.trust.prove_rules(&self.finalized_header, proof)?;
        self.config = self.apply_proven_clock(self.config.clone());
        Ok(())
    }

    pub fn get_rules_summary(&self) -> Option<RulesSummary> {
        self.trust.rules.map(|(_, summary)| summary)
    }

    /// Returns `config` with the proven genesis time and slot duration, if the chain commits to them and the
    /// follower's configuration came from a server.
    pub fn apply_proven_clock(&self, config: NetworkConfig) -> NetworkConfig {
        if self.is_clock_trusted { config } else { self.trust.apply_clock(config) }
    }

    /// Fails if the newest header as of the last successful call is older than the trust period. What the follower
    /// has verified since then can be a forgery by validators that have withdrawn. Under chain version 1, that age is
    /// known only from the caller's own configuration.
    pub fn renew_trust(&mut self, now: Timestamp) -> Result<(), TrustError> {
        let is_version_1 = self.get_rules_summary().is_some_and(|summary| summary.version == 0);
        if is_version_1 && !self.is_clock_trusted && !self.is_age_accepted {
            return Err(TrustError::UnprovenAge);
        }
        self.trust.renew(self.optimistic_header.slot, &self.config, now)
    }

    /// Counts the trust period from `now`. Call it after `prove_rules`, or with a clock that is known to be right.
    pub fn accept_old_checkpoint(&mut self, now: Timestamp) {
        self.is_age_accepted = true;
        self.trust.epoch = self.trust.epoch.max(Trust::read_epoch(&self.config, now));
    }

    /// Replaces the signing domain, unless it is proven.
    pub fn offer_genesis_validators_root(&mut self, root: Root) {
        if !self.is_domain_proven {
            self.config.genesis_validators_root = root;
        }
    }

    /// Returns the `genesis_validators_root`, unless it is unproven.
    pub fn get_proven_domain(&self) -> Option<Root> {
        self.is_domain_proven.then_some(self.config.genesis_validators_root)
    }

    /// Compares the progress of two clones that have processed different updates. Without a
    /// proven domain, none counts.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        let measure_progress = |it: &Self| {
            let (finalized_slot, has_committee) =
                (it.finalized_header.slot, it.next_committee.is_some());
            let trust = (it.trust.rules.map(|(slot, _)| slot), it.trust.epoch);
            (it.is_domain_proven, finalized_slot, has_committee, it.optimistic_header.slot, trust)
        };
        self.is_domain_proven && measure_progress(self) > measure_progress(other)
    }

    pub fn get_finalized_header(&self) -> BeaconBlockHeader {
        self.finalized_header
    }

    pub fn get_optimistic_header(&self) -> BeaconBlockHeader {
        self.optimistic_header
    }

    /// Returns the first period whose best update the follower needs in order to verify
    /// signatures from `signature_period` and keep up afterwards, or `None` if it needs none.
    pub fn get_next_required_period(&self, signature_period: Period) -> Option<Period> {
        let store_period = get_period(self.finalized_header.slot);
        match self.next_committee {
            None => Some(store_period),
            Some(_) => (store_period < signature_period).then_some(store_period.saturating_add(1)),
        }
    }

    /// Returns whether signatures of `period` can be verified. If the required period's update
    /// finalizes no block of that period, continue with the later periods for which this holds.
    pub fn has_committee(&self, period: Period) -> bool {
        self.find_committee(period).is_some()
    }

    fn find_finalized_committee(&self, period: Period) -> Option<&SyncCommittee> {
        match period.checked_sub(get_period(self.finalized_header.slot))? {
            0 => Some(&self.current_committee),
            1 => self.next_committee.as_ref(),
            _ => None,
        }
    }

    fn find_committee(&self, period: Period) -> Option<&SyncCommittee> {
        self.find_finalized_committee(period).or(self.unfinalized_committees.get(&period))
    }

    /// Returns whether `update` claims a state whose committee differs from the follower's.
    pub fn has_foreign_committee(&self, update: &LightClientUpdate) -> bool {
        self.compare_committees(update) == Some(false)
    }

    /// Returns whether `update` claims a chain whose committee of `period` is the follower's. A fork
    /// then does not explain an invalid signature of that period.
    pub fn claims_own_committee(&self, update: &LightClientFinalityUpdate, period: Period) -> bool {
        let attested_period = get_period(update.attested_header.beacon.slot);
        let update = convert_finality_update(update.clone());
        match self.compare_committees(&update) {
            Some(are_both_equal) => are_both_equal && period <= attested_period.saturating_add(1),
            None => self.has_own_committee(&update) && period <= attested_period,
        }
    }

    /// Returns the block whose bootstrap `offer_next_committee` needs, if that can resolve the `error`
    /// of an update that finalizes `finalized_header`.
    pub fn find_required_bootstrap(
        &self,
        error: &UpdateError,
        finalized_header: &BeaconBlockHeader,
    ) -> Option<Root> {
        let next_period = get_period(self.finalized_header.slot).saturating_add(1);
        let lacks_committee = *error == UpdateError::UnknownCommittee(next_period)
            || matches!(error, UpdateError::UnprovenDomain | UpdateError::UnprovenChain);
        (lacks_committee && get_period(finalized_header.slot) == next_period)
            .then(|| finalized_header.tree_hash_root())
    }

    /// Takes the committee of `bootstrap`, which may come from anywhere, as the next one if its
    /// root is proven. The follower thus enters the next period without a period's update.
    pub fn offer_next_committee(&mut self, bootstrap: LightClientBootstrap) {
        let next_period = get_period(self.finalized_header.slot).saturating_add(1);
        let root = bootstrap.current_sync_committee.tree_hash_root();
        if self.find_committee_root(next_period) == Some(root) {
            self.committee_pair_roots[1] = hash_committee_pair(&bootstrap);
            self.next_committee = Some(bootstrap.current_sync_committee);
        }
    }

    /// Validates `update` and applies it. An error changes nothing.
    pub fn process_update(
        &mut self,
        update: LightClientUpdate,
        current_slot: Slot,
    ) -> Result<(), UpdateError> {
        self.validate_update(&update, current_slot)?;
        let signer_count = update.sync_aggregate.sync_committee_bits.num_set_bits();
        let attested_header = update.attested_header.beacon;
        let finalized_slot = update.finalized_header.beacon.slot;

        // Altair requires half of the highest participation seen, which at the start is one seat.
        let has_majority = signer_count >= MAJORITY_SEAT_COUNT;
        let is_of_own_chain = self.is_of_own_chain(&update);
        let is_new_head = has_majority
            && attested_header.slot > self.optimistic_header.slot
            && (is_of_own_chain
                || !self.may_share_domain()
                || signer_count < SUPERMAJORITY_SEAT_COUNT
                || attested_header.parent_root == self.optimistic_header.tree_hash_root());
        if !is_of_own_chain && finalized_slot > self.finalized_header.slot {
            return Err(UpdateError::UnprovenChain);
        }
        self.is_domain_proven |= has_majority;
        if is_new_head {
            self.optimistic_header = attested_header;
        }
        // A minority can sign an invented state, with any next committee.
        if has_majority
            && is_of_own_chain
            && get_period(attested_header.slot) > get_period(self.finalized_header.slot)
            && let Some(root) = find_committee_pair_root(&update)
        {
            self.committee_pair_roots[1] = Some(root);
        }

        let finalizes_next_committee = self.next_committee.is_none()
            && has_next_committee(&update)
            && has_finality(&update)
            && get_period(finalized_slot) == get_period(attested_header.slot);
        if signer_count < self.min_finality_signer_count {
            return Ok(());
        }
        if has_next_committee(&update) {
            let period = get_period(attested_header.slot).saturating_add(1);
            self.unfinalized_committees.insert(period, update.next_sync_committee.clone());
        }
        if finalized_slot > self.finalized_header.slot || finalizes_next_committee {
            self.apply_finality(update);
        }
        Ok(())
    }

    pub fn process_finality_update(
        &mut self,
        update: LightClientFinalityUpdate,
        current_slot: Slot,
    ) -> Result<(), UpdateError> {
        self.process_update(convert_finality_update(update), current_slot)
    }

    pub fn process_optimistic_update(
        &mut self,
        update: LightClientOptimisticUpdate,
        current_slot: Slot,
    ) -> Result<(), UpdateError> {
        let update = LightClientUpdate {
            attested_header: update.attested_header,
            sync_aggregate: update.sync_aggregate,
            signature_slot: update.signature_slot,
            ..LightClientUpdate::default()
        };
        self.process_update(update, current_slot)
    }

    fn validate_update(
        &self,
        update: &LightClientUpdate,
        current_slot: Slot,
    ) -> Result<(), UpdateError> {
        let require = |condition: bool, error| condition.then_some(()).ok_or(error);
        let attested_header = &update.attested_header.beacon;
        let signature_slot = update.signature_slot;
        let signer_bits = &update.sync_aggregate.sync_committee_bits;
        require(!signer_bits.is_zero(), UpdateError::NoSigner)?;
        let is_ordered = signature_slot > attested_header.slot
            && attested_header.slot >= update.finalized_header.beacon.slot;
        require(is_ordered, UpdateError::SlotOrder)?;
        verify_branches(update)?;
        require(
            signature_slot <= current_slot,
            UpdateError::FutureSlot { signature_slot, current_slot },
        )?;

        let store_period = get_period(self.finalized_header.slot);
        let names_next_committee =
            has_next_committee(update) && get_period(attested_header.slot) == store_period;
        let is_relevant = attested_header.slot > self.finalized_header.slot
            || (names_next_committee && self.next_committee.is_none());
        require(is_relevant, UpdateError::Stale)?;

        let signature_period = get_period(signature_slot);
        let unknown_committee = UpdateError::UnknownCommittee(signature_period);
        let committee = self.find_committee(signature_period).ok_or(unknown_committee.clone())?;
        require(
            self.is_domain_proven || self.has_own_committee(update),
            UpdateError::UnprovenDomain,
        )?;
        require(!self.has_foreign_committee(update), UpdateError::ForeignCommittee)?;
        if let Some(next_committee) = self.next_committee.as_ref().filter(|_| names_next_committee)
        {
            require(*next_committee == update.next_sync_committee, UpdateError::CommitteeConflict)?;
        }
        let keys =
            iter_set_bits(signer_bits.as_slice()).filter_map(|seat| committee.pubkeys.get(seat));
        let message =
            self.config.get_signing_root(Domain::SyncCommittee, attested_header.tree_hash_root());
        let signature = &update.sync_aggregate.sync_committee_signature;
        let is_signed =
            self.config.signature_scheme.fast_aggregate_verify(keys, message, signature);
        let is_finalized = self.find_finalized_committee(signature_period).is_some();
        require(is_signed, if is_finalized { UpdateError::Signature } else { unknown_committee })
    }

    /// Returns whether the rules prove a genesis of chain version 1. Releases before 0.5.0 gave such
    /// networks with equal keys one signing domain.
    fn may_share_domain(&self) -> bool {
        self.get_rules_summary().is_some_and(|it| it.version == 0 || it.ledger_period > 0)
    }

    /// Returns whether the attested header of the valid `update` is provably of the follower's chain.
    fn is_of_own_chain(&self, update: &LightClientUpdate) -> bool {
        self.has_own_committee(update) || self.compare_committees(update) == Some(true)
    }

    /// Returns whether the verified branches of `update` show a committee of the follower's chain.
    fn has_own_committee(&self, update: &LightClientUpdate) -> bool {
        let pair_root = find_committee_pair_root(update);
        pair_root.is_some() && self.committee_pair_roots.contains(&pair_root)
    }

    /// Returns the root of the finalized committee of `period`, whose keys can be unknown.
    fn find_committee_root(&self, period: Period) -> Option<Root> {
        let second_root = self.second_committee_root.filter(|it| it.0 == period).map(|it| it.1);
        self.find_finalized_committee(period).map(TreeHash::tree_hash_root).or(second_root)
    }

    /// Returns whether the verified branches of `update` show the known committees of its period, or
    /// `None` if they show none that is known.
    fn compare_committees(&self, update: &LightClientUpdate) -> Option<bool> {
        let find_root = |period| self.find_committee_root(period);
        let period = get_period(update.attested_header.beacon.slot);
        let (actual, expected) = if has_next_committee(update) {
            let root = find_root(period)
                .or_else(|| self.find_committee(period).map(TreeHash::tree_hash_root));
            (update.next_sync_committee_branch.first(), root)
        } else if has_finality(update) {
            let roots = find_root(period).zip(find_root(period.saturating_add(1)));
            let pair_root = roots.map(|(current, next)| hash_pair(current, next));
            (update.finality_branch.get(COMMITTEE_PAIR_INDEX), pair_root)
        } else {
            return None;
        };
        expected.map(|root| actual == Some(&root))
    }

    fn apply_finality(&mut self, update: LightClientUpdate) {
        let finalized_header = update.finalized_header.beacon;
        let period = get_period(finalized_header.slot);
        if period > get_period(self.finalized_header.slot) {
            // The known committees are consecutive, and include that of the signature.
            let Some(committee) = self.find_committee(period).cloned() else { return };
            (self.current_committee, self.next_committee) = (committee, None);
            self.unfinalized_committees.retain(|other_period, _| *other_period > period);
        }
        if has_next_committee(&update) && get_period(update.attested_header.beacon.slot) == period {
            self.next_committee = Some(update.next_sync_committee);
        }
        if finalized_header.slot > self.finalized_header.slot {
            self.finalized_header = finalized_header;
            if finalized_header.slot > self.optimistic_header.slot {
                self.optimistic_header = finalized_header;
            }
        }
    }
}

/// Checks that the finalized header and the next committee are each proven or absent.
fn verify_branches(update: &LightClientUpdate) -> Result<(), UpdateError> {
    let attested_header = &update.attested_header.beacon;
    let finalized_header = &update.finalized_header.beacon;
    let is_header_zero = *finalized_header == BeaconBlockHeader::default();
    let is_finalized_root =
        |root| is_in_state(root, &update.finality_branch, FINALIZED_ROOT_INDEX, attested_header);
    let is_finality_valid = match (has_finality(update), finalized_header.slot) {
        (false, _) => is_header_zero,
        // A state names the genesis checkpoint by the zero root.
        (true, 0) => is_header_zero && is_finalized_root(Root::ZERO),
        (true, _) => is_finalized_root(finalized_header.tree_hash_root()),
    };
    if !is_finality_valid {
        return Err(UpdateError::FinalityBranch);
    }
    let (committee, branch) = (&update.next_sync_committee, &update.next_sync_committee_branch);
    let is_committee_valid = if has_next_committee(update) {
        is_in_state(committee.tree_hash_root(), branch, NEXT_SYNC_COMMITTEE_FIELD, attested_header)
    } else {
        *committee == SyncCommittee::default()
    };
    is_committee_valid.then_some(()).ok_or(UpdateError::CommitteeBranch)
}

#[cfg(test)]
mod tests;
