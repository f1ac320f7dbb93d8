//! The signing record, and its two alternately written copies on disk.

use std::sync::Arc;

use cassowary_types::hash::hash_parts;
use cassowary_types::{AttestationData, Checkpoint, Decode, Epoch, Root, Slot, get_epoch};

use super::ValidatorKey;
use super::frame::{read_frame, write_frame};
use crate::{Disk, DiskFile, StorageError};

const FILE_NAMES: [&str; 2] = ["signing_record.0", "signing_record.1"];
const RECORD_NAME: &str = "the signing record";
const FORMAT_VERSION: u32 = 1;

/// Upper bounds of everything that the keys have signed. The bounds are shared by all keys, so the
/// record costs one bit per key.
#[derive(Clone, Debug, Default, ssz_derive::Encode, ssz_derive::Decode)]
pub struct SigningRecord {
    /// The root is zero if no finality has been reported.
    pub finality_floor: Checkpoint,
    /// No block or PTC vote has been signed for this slot or a later one.
    pub first_unreserved_slot: Slot,
    pub has_vote_history: bool,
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

impl SigningRecord {
    /// Makes `voted_bits` refer to `keys`. If the set of keys changed, all count as having voted.
    pub fn bind_keys(&mut self, keys: &[ValidatorKey]) {
        let indices: Vec<u8> = keys.iter().flat_map(|key| key.index.to_le_bytes()).collect();
        let indices_hash = hash_parts(&[&indices]);
        let byte_count = keys.len().div_ceil(8);
        if self.indices_hash != indices_hash || self.voted_bits.len() != byte_count {
            let has_voted = self.voted_bits.iter().any(|byte| *byte != 0);
            self.voted_bits = vec![if has_voted { u8::MAX } else { 0 }; byte_count];
            self.indices_hash = indices_hash;
            self.has_vote_history = false;
        }
    }

    /// States that the keys have signed at most for the slots before `first_signing_slot`.
    pub fn start_at(&mut self, first_signing_slot: Slot) {
        self.has_vote_history = true;
        if let Some(last_slot) = first_signing_slot.checked_sub(1) {
            self.reserve_slot(last_slot);
            self.target_epoch = get_epoch(last_slot);
            self.voted_bits.fill(u8::MAX);
        }
    }

    /// Returns whether the record changed.
    pub fn reserve_slot(&mut self, slot: Slot) -> bool {
        let previous_slot = self.first_unreserved_slot;
        self.first_unreserved_slot = previous_slot.max(slot.saturating_add(1));
        self.first_unreserved_slot != previous_slot
    }

    /// Records a vote for `data` by the key at `key_offset`, unless it could be slashable.
    pub fn claim_vote(&mut self, key_offset: usize, data: &AttestationData) -> bool {
        if data.target.epoch > self.target_epoch && data.source.epoch >= self.source_epoch {
            self.target_epoch = data.target.epoch;
            self.earlier_source_epoch = self.source_epoch;
            self.voted_bits.fill(0);
        }
        let (byte, mask) = (&mut self.voted_bits[key_offset / 8], 1 << (key_offset % 8));
        let is_safe = data.target.epoch == self.target_epoch
            && data.source.epoch >= self.earlier_source_epoch
            && *byte & mask == 0;
        if is_safe {
            *byte |= mask;
            self.source_epoch = self.source_epoch.max(data.source.epoch);
            self.has_vote_history = true;
        }
        is_safe
    }
}

/// The checksummed contents of a file, after its version.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct RecordCopy {
    genesis_block_root: Root,
    sequence_number: u64,
    record: SigningRecord,
}

/// A write replaces the older copy, so a torn write leaves the previous record intact.
#[derive(Debug)]
pub struct RecordFiles {
    files: [Arc<dyn DiskFile>; 2],
    genesis_block_root: Root,
    next_sequence_number: u64,
}

impl RecordFiles {
    pub fn open(
        disk: &dyn Disk,
        genesis_block_root: Root,
    ) -> Result<(Self, Option<SigningRecord>), StorageError> {
        let files = [disk.open_file(FILE_NAMES[0])?, disk.open_file(FILE_NAMES[1])?];
        let copies = [read_copy(&*files[0])?, read_copy(&*files[1])?];
        let newest = copies.into_iter().flatten().max_by_key(|copy| copy.sequence_number);
        let mut next_sequence_number = 0;
        if let Some(copy) = &newest {
            let (found, expected) = (copy.genesis_block_root, genesis_block_root);
            if found != expected {
                return Err(StorageError::WrongNetwork { name: RECORD_NAME, found, expected });
            }
            // The previous process can have stopped between its write and its sync.
            files[(copy.sequence_number % 2) as usize].sync()?;
            next_sequence_number = copy.sequence_number.saturating_add(1);
        } else if files[1].get_length()? > 0 {
            // Only a torn first write, which goes to the first file, leaves no valid copy.
            return Err(StorageError::Damaged(format!(
                "neither {} nor {} has a valid checksum; remove both to start without a record",
                FILE_NAMES[0], FILE_NAMES[1]
            )));
        }
        let record = newest.map(|copy| copy.record);
        Ok((Self { files, genesis_block_root, next_sequence_number }, record))
    }

    pub fn has_record(&self) -> bool {
        self.next_sequence_number > 0
    }

    /// Writes the checksum, the length of the rest, the version and the copy, then syncs.
    pub fn write(&mut self, record: &SigningRecord) -> Result<(), StorageError> {
        let copy = RecordCopy {
            genesis_block_root: self.genesis_block_root,
            sequence_number: self.next_sequence_number,
            record: record.clone(),
        };
        let file = &self.files[(self.next_sequence_number % 2) as usize];
        write_frame(&**file, FORMAT_VERSION, &copy)?;
        file.sync()?;
        self.next_sequence_number = self.next_sequence_number.saturating_add(1);
        metrics::counter!("cassowary_signing_record_writes_total").increment(1);
        Ok(())
    }
}

/// Returns `None` if the file is empty or its checksum is wrong.
fn read_copy(file: &dyn DiskFile) -> Result<Option<RecordCopy>, StorageError> {
    let Some((found, encoding)) = read_frame(file)? else { return Ok(None) };
    if found != FORMAT_VERSION {
        let supported = FORMAT_VERSION;
        return Err(StorageError::UnsupportedVersion { name: RECORD_NAME, found, supported });
    }
    let copy = RecordCopy::from_ssz_bytes(&encoding);
    copy.map(Some).map_err(|error| StorageError::Damaged(format!("{RECORD_NAME}: {error:?}")))
}
