//! Selects the digest that presence signs while there is no block to carry one. The keys have a pseudo-random rank in
//! each slot, and the best one that is online wins, so nodes need not agree on a head. See `journal/nonce.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_types::hash::hash_parts;
use cassowary_types::{
    Domain, NetworkConfig, PositionSet, Root, Signature, Slot, ValidatorIndex, get_epoch,
    get_root_prefix,
};

use super::aggregate::Aggregate;
use super::batch::VoteVerifier;
use super::outcome::{Validation, ignore_unless, reject_unless};
use crate::chain::Chain;

/// With short slots, presence signs the winner of an earlier slot than the last, which has had this long to spread.
const MIN_NOMINATION_AGE: Duration = Duration::from_millis(500);

/// Returns whether starts use nonces in `slot`. Under chain version 1, peers can run release 0.5.3, which signs none.
pub fn has_challenges(chain: &Chain, slot: Slot) -> bool {
    let rules = *chain.get_head_state().get_rules();
    chain.get_config().schedule.advance_rules(rules, get_epoch(slot)).has_ledger()
}

#[derive(Clone, Debug, PartialEq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Nomination {
    pub slot: Slot,
    pub digest: Root,
    pub validator_index: ValidatorIndex,
    pub signature: Signature,
}

impl Nomination {
    /// No `PresenceData` has the length of this message.
    pub fn compute_signing_root(config: &NetworkConfig, slot: Slot, digest: Root) -> Root {
        let root = hash_parts(&[&slot.to_le_bytes(), digest.as_slice()]);
        config.get_signing_root(Domain::Presence, root)
    }
}

/// Returns the function that ranks the keys in `slot`, lowest first. A key without stake has no rank.
fn create_ranking(chain: &Chain, slot: Slot) -> impl Fn(ValidatorIndex) -> Option<u64> {
    let [offset, factor] =
        [0, 1].map(|part| get_root_prefix(hash_parts(&[&slot.to_le_bytes(), &[part]])));
    let state = chain.get_head_state();
    move |index| {
        let has_stake = (index as usize) < state.get_validator_count()
            && state.get_vote_weight(index as usize) > 0;
        has_stake.then(|| u64::from(index).wrapping_add(offset).wrapping_mul(factor | 1))
    }
}

#[derive(Debug, Default)]
pub struct Nominations {
    /// By slot: the lowest rank, and its digest.
    winners: BTreeMap<Slot, (u64, Root)>,
    signed_slot: Option<Slot>,
}

impl Nominations {
    pub(super) fn retain_slots(&mut self, is_retained: impl Fn(Slot) -> bool) {
        self.winners.retain(|slot, _| is_retained(*slot));
    }

    /// Returns the digest that the presence of `slot` signs.
    pub fn find_winner(&self, config: &NetworkConfig, slot: Slot) -> Option<Root> {
        let age_slots = (MIN_NOMINATION_AGE.as_millis() as u64 / config.slot_duration_ms).max(1);
        self.winners.get(&slot.checked_sub(age_slots)?).map(|(_, digest)| *digest)
    }

    fn is_winning(&self, slot: Slot, rank: u64) -> bool {
        self.winners.get(&slot).is_none_or(|(best_rank, _)| rank < *best_rank)
    }

    /// Accepts only a better rank than the slot's best, so a node verifies a logarithm of the nominations.
    pub(super) fn insert(
        &mut self,
        chain: &Chain,
        verifier: &mut VoteVerifier,
        Nomination { slot, digest, validator_index, signature }: Nomination,
    ) -> Validation {
        let rank = create_ranking(chain, slot)(validator_index).unwrap_or(u64::MAX);
        ignore_unless(rank < u64::MAX && self.is_winning(slot, rank))?;
        let signing_root = Nomination::compute_signing_root(chain.get_config(), slot, digest);
        let aggregate = Aggregate { signers: PositionSet::from_positions([0]), signature };
        let is_signed =
            verifier.check_signature(chain, &[validator_index], signing_root, &aggregate);
        reject_unless(is_signed, "the nomination's signature is invalid")?;
        self.winners.insert(slot, (rank, digest));
        Ok(())
    }

    /// Returns the best of `validators`, once in `slot` and unless a better key has signed.
    pub fn select_nominator(
        &mut self,
        chain: &Chain,
        validators: &[ValidatorIndex],
        slot: Slot,
    ) -> Option<ValidatorIndex> {
        if self.signed_slot.replace(slot) == Some(slot) {
            return None;
        }
        let get_rank = create_ranking(chain, slot);
        let ranked_indices =
            validators.iter().filter_map(|index| Some((get_rank(*index)?, *index)));
        ranked_indices
            .min()
            .filter(|(rank, _)| self.is_winning(slot, *rank))
            .map(|(_, index)| index)
    }
}
