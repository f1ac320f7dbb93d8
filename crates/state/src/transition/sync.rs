//! Sync aggregates, and the ranking that yields each period's best committee signature.

use cassowary_types::constants::SYNC_COMMITTEE_SIZE;
use cassowary_types::{Domain, SyncAggregate, SyncData, get_period, get_start_slot, iter_set_bits};

use super::verifier::Verifier;
use crate::hashed::Hashed;
use crate::{BeaconState, BlockError};

/// Orders candidates as Altair's `is_better_update` does. Every candidate has a relevant sync
/// committee and a finality branch, so those two criteria always tie. The last two prefer older
/// slots, so a later candidate must rank strictly higher.
fn get_rank(aggregate: &SyncAggregate, has_sync_committee_finality: bool) -> (usize, bool, usize) {
    const SUPERMAJORITY: usize = (2 * SYNC_COMMITTEE_SIZE).div_ceil(3);
    let seat_count = aggregate.sync_committee_bits.num_set_bits();
    (seat_count.min(SUPERMAJORITY), has_sync_committee_finality, seat_count)
}

impl BeaconState {
    pub(super) fn process_sync_aggregate(
        &mut self,
        aggregate: &SyncAggregate,
        verifier: Verifier,
    ) -> Result<(), BlockError> {
        let parent_root = self.get_latest_block_root();
        let seats = iter_set_bits(aggregate.sync_committee_bits.as_slice());
        let seat_count = aggregate.sync_committee_bits.num_set_bits();
        let signature = &aggregate.sync_committee_signature;
        let is_valid = if seat_count == 0 {
            *signature == verifier.config.signature_scheme.get_empty_signature()
        } else {
            let bits = (0, aggregate.sync_committee_bits.as_slice());
            let signers = (&self.fields.current_sync_indices[..], bits);
            let (registry, domain) = (&self.registry, Domain::SyncCommittee);
            verifier.verify_members(registry, signers, domain, || parent_root, signature).is_ok()
        };
        if !is_valid {
            return Err(BlockError::InvalidSignature("sync_committee_signature"));
        }

        let pending = self.fields.pending_rewards.make_mut();
        pending.block_count += 1;
        seats.for_each(|seat| pending.sync_signature_counts[seat] += 1);
        self.reward_sync_inclusion(seat_count);

        let is_candidate = seat_count > 0 && self.is_parent_in_same_period();
        let fields = &mut self.fields;
        let has_sync_committee_finality = fields.latest_block_has_period_finality;
        let best = &fields.best_sync_data;
        if is_candidate
            && get_rank(aggregate, has_sync_committee_finality)
                > get_rank(&best.sync_aggregate, best.has_sync_committee_finality)
        {
            fields.best_sync_data = Hashed::new(SyncData {
                attested_block_root: parent_root,
                sync_aggregate: aggregate.clone(),
                signature_slot: fields.slot,
                has_sync_committee_finality,
            });
        }
        Ok(())
    }

    fn is_parent_in_same_period(&self) -> bool {
        get_period(self.fields.latest_block_header.slot) == get_period(self.fields.slot)
    }

    /// Records for the child whether this block's post-state finalizes a block of its period. The
    /// child cannot tell, because skipped epochs change the finalized checkpoint.
    pub(super) fn record_period_finality(&mut self) {
        if !self.is_parent_in_same_period() {
            self.fields.period_first_block_slot = self.fields.slot;
        }
        let finalized_slot = get_start_slot(self.fields.finalized_checkpoint.epoch);
        self.fields.latest_block_has_period_finality =
            finalized_slot >= self.fields.period_first_block_slot;
    }
}
