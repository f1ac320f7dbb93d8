//! Selection of pooled operations for a block.

use std::cmp::Reverse;

use cassowary_state::{
    BeaconState, check_attestation, check_attester_slashing, check_payload_attestation,
    check_proposer_slashing, find_new_participants,
};
use cassowary_types::{
    Attestation, AttestationData, AttesterSlashing, BeaconBlockBody, Domain, PayloadAttestation,
    PositionSet, ProposerSlashing, SignedExecutionPayloadBid, SyncAggregate, VariableList,
    get_start_slot,
};
use typenum::Unsigned;

use super::aggregate::merge_aggregates;
use super::attestations::VoteGroup;
use super::verify::is_signed_by;
use super::{BidParent, Pools};
use crate::chain::Chain;

/// Attestations that a block includes however few votes they add. Each costs about 150 bytes of
/// history.
const FREE_ATTESTATION_COUNT: usize = 4;
/// A further attestation must add at least this fraction of a committee.
const MIN_GAIN_DIVISOR: usize = 256;

/// Returns the first `items` that fit a list.
fn collect_list<T, Limit: Unsigned>(items: impl IntoIterator<Item = T>) -> VariableList<T, Limit> {
    let mut list = VariableList::empty();
    for item in items.into_iter().take(Limit::USIZE) {
        let _ = list.push(item);
    }
    list
}

/// In each function, `state` is the parent's post-state advanced to the slot of the new block.
impl Pools {
    /// Returns the best valid bid on `parent`.
    pub(crate) fn select_bid(
        &self,
        chain: &Chain,
        state: &BeaconState,
        parent: BidParent,
    ) -> Option<SignedExecutionPayloadBid> {
        self.bids.select_bid(state, parent, chain.get_config())
    }

    /// Fills in the votes, slashings and operations of `body`.
    pub fn pack_operations(&self, chain: &Chain, state: &BeaconState, body: &mut BeaconBlockBody) {
        body.attestations = collect_list(self.select_attestations(chain, state));
        body.payload_attestations = collect_list(self.select_ptc_votes(chain, state));
        body.proposer_slashings = collect_list(self.select_proposer_slashings(chain, state));
        let attester_slashing =
            self.select_attester_slashing(chain, state, &body.proposer_slashings);
        body.attester_slashings = collect_list(attester_slashing);
        body.operations = self.operations.select_operations(state, chain.get_config());
        if let Some(sync_aggregate) = self.select_sync_aggregate(chain, state) {
            body.sync_aggregate = sync_aggregate;
        }
    }

    fn select_attestations(&self, chain: &Chain, state: &BeaconState) -> Vec<Attestation> {
        let slots = get_start_slot(state.get_epoch().saturating_sub(1))..state.get_slot();
        let mut candidates: Vec<(usize, Attestation)> = (self.attestations.iter_groups(slots))
            .flat_map(|(data, group)| merge_new_votes(chain, state, data, group))
            .collect();
        candidates.sort_by_key(|(gain, attestation)| Reverse((*gain, attestation.data.slot)));
        let shuffling = state.get_shuffling(state.get_epoch());
        let committee_size = shuffling.map_or(0, |it| it.get_committee_size(state.get_slot()));
        (candidates.into_iter().enumerate())
            .take_while(|(index, (gain, _))| {
                *index < FREE_ATTESTATION_COUNT || gain * MIN_GAIN_DIVISOR >= committee_size
            })
            .map(|(_, (_, attestation))| attestation)
            .collect()
    }

    fn select_ptc_votes(&self, chain: &Chain, state: &BeaconState) -> Vec<PayloadAttestation> {
        let (config, parent_slot) = (chain.get_config(), state.get_latest_block_header().slot);
        let mut votes: Vec<PayloadAttestation> = (self.ptc_votes)
            .iter_groups(parent_slot..=parent_slot)
            .flat_map(|(data, aggregates)| {
                let merged = aggregates.merge_parts(config.signature_scheme);
                merged.into_iter().map(|aggregate| aggregate.to_payload_attestation(*data))
            })
            .filter(|vote| check_payload_attestation(state, vote, config, false).is_ok())
            .collect();
        votes.sort_by_key(|vote| Reverse(vote.aggregation_bits.num_set_bits()));
        votes
    }

    fn select_sync_aggregate(&self, chain: &Chain, state: &BeaconState) -> Option<SyncAggregate> {
        let (config, parent_root) = (chain.get_config(), state.get_latest_block_root());
        let votes =
            self.sync_votes.get_aggregates(state.get_slot().checked_sub(1)?, parent_root)?;
        let aggregate = votes.merge_parts(config.signature_scheme).into_iter().next()?;
        // The votes were verified on the head's chain, whose committee can differ.
        let members = state.get_sync_committee_indices(state.get_slot()).ok()?;
        let signing_root = config.get_signing_root(Domain::SyncCommittee, parent_root);
        let key_count = chain.get_registry().get_counts().validators;
        let is_known = members.iter().all(|index| (*index as usize) < key_count);
        (is_known && is_signed_by(chain, members, signing_root, &aggregate)).then(|| {
            SyncAggregate {
                sync_committee_bits: aggregate.signers.to_seats(),
                sync_committee_signature: aggregate.signature,
            }
        })
    }

    fn select_proposer_slashings(
        &self,
        chain: &Chain,
        state: &BeaconState,
    ) -> impl Iterator<Item = ProposerSlashing> {
        (self.proposer_slashings.iter())
            .filter(|slashing| {
                check_proposer_slashing(state, slashing, chain.get_config(), false).is_ok()
            })
            .cloned()
    }

    /// Returns the slashing with the most offenders that `proposer_slashings` leave unslashed.
    fn select_attester_slashing(
        &self,
        chain: &Chain,
        state: &BeaconState,
        proposer_slashings: &[ProposerSlashing],
    ) -> Option<AttesterSlashing> {
        let is_unslashed = |index: &u32| {
            let mut headers = proposer_slashings.iter().map(|it| &it.signed_header_1.message);
            headers.all(|header| header.proposer_index != u64::from(*index))
        };
        let count_offenders = |slashing| {
            let offenders = check_attester_slashing(state, slashing, chain.get_config(), false);
            offenders.map_or(0, |offenders| offenders.into_iter().filter(is_unslashed).count())
        };
        (self.attester_slashings.iter())
            .map(|slashing| (count_offenders(slashing), slashing))
            .filter(|(offender_count, _)| *offender_count > 0)
            .max_by_key(|(offender_count, _)| *offender_count)
            .map(|(_, slashing)| slashing.clone())
    }
}

/// Merges the aggregates of `group` that `state` lacks. Pairs each result with the votes it adds.
fn merge_new_votes(
    chain: &Chain,
    state: &BeaconState,
    data: &AttestationData,
    group: &VoteGroup,
) -> Vec<(usize, Attestation)> {
    let config = chain.get_config();
    // The signatures were verified against the group's committee.
    let shuffling = state.get_shuffling(data.target.epoch);
    if !shuffling.is_ok_and(|shuffling| shuffling.get_id() == group.shuffling.get_id()) {
        return Vec::new();
    }
    let new_signers = find_new_participants(state, data, group.aggregates.get_signers());
    let parts = group.aggregates.get_parts().iter();
    let new_parts = parts.filter(|part| !part.signers.is_disjoint(&new_signers));
    let mut covered = PositionSet::default();
    (merge_aggregates(new_parts, config.signature_scheme).iter())
        .filter_map(|aggregate| {
            let attestation = aggregate.to_attestation(*data)?;
            check_attestation(state, &attestation, config, false).ok()?;
            let signers = &aggregate.signers;
            let new_count = signers.count_members() - signers.count_difference(&new_signers);
            let gain = new_count.min(signers.count_difference(&covered));
            covered.insert_all(signers);
            Some((gain, attestation))
        })
        .collect()
}
