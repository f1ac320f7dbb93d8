//! Seeds and the selections that the state stores: proposers, PTC seats and sync committees.

use cassowary_types::constants::{PTC_SIZE, SLOTS_PER_EPOCH, SYNC_COMMITTEE_SIZE};
use cassowary_types::hash::hash_parts;
use cassowary_types::{
    Epoch, FixedVector, Period, Root, Signature, SignatureScheme, Slot, SyncCommittee,
    ValidatorIndex,
};

use crate::BeaconState;
use crate::fields::EpochSeed;
use crate::hashed::Hashed;
use crate::selection::Purpose;

/// Drops the oldest of the three `epoch_seeds` and appends that of `epoch`. `state` may be a
/// later one, whose queues have grown.
pub(super) fn push_epoch_seed(
    epoch_seeds: &mut [EpochSeed],
    epoch: Epoch,
    randao_mix: Root,
    state: &BeaconState,
) {
    let columns = &state.columns;
    let seed = hash_parts(&[randao_mix.as_slice(), &epoch.to_le_bytes()]);
    let previous = epoch_seeds[2];
    let exited_count = columns.count_exits_until(epoch);
    let mut exits_digest = (previous.exited_count as usize..exited_count)
        .map(|position| columns.exit_indices.get(position))
        .fold(previous.exits_digest, |digest, index| {
            hash_parts(&[digest.as_slice(), &index.to_le_bytes()])
        });
    let activated_count = state.count_activations_until(epoch);
    if activated_count != state.count_activations_until(epoch.saturating_sub(1)) {
        exits_digest =
            hash_parts(&[exits_digest.as_slice(), &(activated_count as u64).to_le_bytes()]);
    }
    epoch_seeds.rotate_left(1);
    epoch_seeds[2] = EpochSeed { seed, exits_digest, exited_count: exited_count as u64 };
}

/// Chained and not XORed: on a small network one proposer's reveals would cancel in pairs.
pub(super) fn mix_randao(randao_mix: Root, reveal: &Signature) -> Root {
    hash_parts(&[randao_mix.as_slice(), reveal.0.as_slice()])
}

impl BeaconState {
    /// Drops the oldest seed and epoch of proposers, and appends those of `epoch`.
    pub(crate) fn push_epoch_duties(&mut self, epoch: Epoch) {
        let mut epoch_seeds = self.fields.epoch_seeds.clone();
        push_epoch_seed(epoch_seeds.make_mut(), epoch, self.fields.randao_mix, self);
        let seed = epoch_seeds[2].seed;
        self.fields.epoch_seeds = epoch_seeds;

        let slot_count = SLOTS_PER_EPOCH as usize;
        let proposers = self.select_validators(seed, Purpose::Proposer, 0, slot_count);
        let lookahead = self.fields.proposer_lookahead.make_mut();
        lookahead.rotate_left(slot_count);
        lookahead[slot_count..].copy_from_slice(&proposers);
    }

    /// Makes the next sync committee current, and selects that of `period`.
    pub(crate) fn push_sync_committee(&mut self, period: Period, scheme: SignatureScheme) {
        let seed = self.fields.epoch_seeds[2].seed;
        let seats =
            self.select_validators(seed, Purpose::SyncCommittee, period, SYNC_COMMITTEE_SIZE);
        let validator_keys = self.registry.get_validator_keys();
        let keys: Vec<_> = seats.iter().map(|index| validator_keys[*index as usize]).collect();
        let committee = SyncCommittee {
            aggregate_pubkey: scheme.aggregate_keys(&keys).unwrap_or_default(),
            pubkeys: FixedVector::new(keys).expect("one key per seat"),
        };
        let seats = FixedVector::new(seats).expect("one index per seat");
        let fields = &mut self.fields;
        fields.current_sync_committee =
            std::mem::replace(&mut fields.next_sync_committee, Hashed::new(committee));
        fields.current_sync_indices =
            std::mem::replace(&mut fields.next_sync_indices, Hashed::new(seats));
    }

    /// Returns the PTC seats of a block at `slot`, which must lie in the state's epoch.
    pub fn compute_ptc(&self, slot: Slot) -> Vec<ValidatorIndex> {
        self.select_validators(self.fields.epoch_seeds[1].seed, Purpose::Ptc, slot, PTC_SIZE)
    }

    /// Selects the PTC of the block at the state's slot.
    pub(crate) fn select_ptc(&mut self) {
        let seats = self.compute_ptc(self.fields.slot);
        self.fields.latest_ptc = Hashed::new(FixedVector::new(seats).expect("one index per seat"));
    }
}
