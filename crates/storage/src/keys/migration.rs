//! Version 1 of the signing record, which releases up to 0.3.0 wrote. All keys shared its bounds.

use cassowary_types::hash::hash_parts;
use cassowary_types::{Checkpoint, Epoch, Root, Slot};

use super::ValidatorKey;
use super::record::SigningRecord;
use super::vote_bounds::{VoteBounds, VoteBoundsTable};

#[derive(Clone, ssz_derive::Encode, ssz_derive::Decode)]
pub struct SigningRecordV1 {
    finality_floor: Checkpoint,
    first_unreserved_slot: Slot,
    has_vote_history: bool,
    /// The highest target epoch of any vote.
    target_epoch: Epoch,
    /// The highest source epoch of any vote.
    source_epoch: Epoch,
    /// The highest source epoch of any vote whose target is before `target_epoch`.
    earlier_source_epoch: Epoch,
    /// The hash of the validator indices that `voted_bits` refers to.
    indices_hash: Root,
    /// One bit per key, set if the key has voted with `target_epoch`.
    voted_bits: Vec<u8>,
}

fn hash_indices(keys: &[ValidatorKey]) -> Root {
    let indices: Vec<u8> = keys.iter().flat_map(|key| key.index.to_le_bytes()).collect();
    hash_parts(&[&indices])
}

impl SigningRecordV1 {
    /// Gives all `keys` the highest bounds in `record`, so the result allows no vote that it forbids.
    pub fn from_record(record: &SigningRecord, keys: &[ValidatorKey]) -> Self {
        let table = &record.vote_bounds;
        let highest = table.iter_groups().fold(VoteBounds::default(), |highest, (bounds, _)| {
            highest.raise_to(bounds.min_source_epoch, bounds.min_target_epoch)
        });
        let first_epoch = highest.min_target_epoch.max(record.first_vote_epoch);
        let is_complete =
            |key: &ValidatorKey| table.get_bounds(key.index).is_some_and(|it| it.is_complete);
        Self {
            finality_floor: record.finality_floor,
            first_unreserved_slot: record.first_unreserved_slot,
            has_vote_history: keys.iter().all(is_complete),
            target_epoch: first_epoch.saturating_sub(1),
            source_epoch: highest.min_source_epoch,
            earlier_source_epoch: highest.min_source_epoch,
            indices_hash: hash_indices(keys),
            voted_bits: vec![if first_epoch > 0 { u8::MAX } else { 0 }; keys.len().div_ceil(8)],
        }
    }

    /// The record does not name its keys. If they are not `keys`, all get the highest bounds and
    /// count as incomplete.
    pub fn migrate_record(self, keys: &[ValidatorKey]) -> SigningRecord {
        let has_same_keys = self.indices_hash == hash_indices(keys);
        let entries = keys.iter().enumerate().map(|(offset, key)| {
            let has_voted = !has_same_keys
                || self.voted_bits.get(offset / 8).is_none_or(|byte| byte >> (offset % 8) & 1 == 1);
            let bounds = VoteBounds {
                is_complete: has_same_keys && self.has_vote_history,
                min_target_epoch: self.target_epoch.saturating_add(has_voted.into()),
                min_source_epoch: match has_voted {
                    true => self.source_epoch,
                    false => self.earlier_source_epoch,
                },
            };
            (key.index, bounds)
        });
        SigningRecord {
            finality_floor: self.finality_floor,
            first_unreserved_slot: self.first_unreserved_slot,
            first_vote_epoch: 0,
            vote_bounds: VoteBoundsTable::from_entries(entries),
        }
    }
}
