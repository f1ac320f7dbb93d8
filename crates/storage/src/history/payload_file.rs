//! Payload files: a table with one extent for each slot, then the envelopes.

use std::io;
use std::sync::Arc;

use cassowary_history::MAX_PAYLOAD_RESPONSE_BYTES;
use cassowary_types::{Decode, Encode, Root, SignedExecutionPayloadEnvelope, Slot};

use super::extent::Extent;
use super::limits::SLOTS_PER_PAYLOAD_FILE;
use crate::disk::BLOCK_BYTES;
use crate::{Disk, DiskFile};

const NAME_PREFIX: &str = "payloads-";
/// An `Extent`, padded so that no entry crosses a disk sector.
const ENTRY_BYTES: u64 = 16;
const TABLE_BYTES: u64 = SLOTS_PER_PAYLOAD_FILE * ENTRY_BYTES;

/// The manifest says which entries are valid. A damaged entry fails the extent's checksum.
#[derive(Clone)]
pub struct PayloadFile(pub Arc<dyn DiskFile>);

/// Returns the first slot of the payload file `name`, or `None` for another file.
pub fn parse_payload_file_name(name: &str) -> Option<Slot> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok()
}

/// Returns the first slot of the file that holds `slot`.
pub fn get_payload_file_start(slot: Slot) -> Slot {
    slot - slot % SLOTS_PER_PAYLOAD_FILE
}

/// Returns whether the stored `envelope` belongs to the block `block_root`. It was verified against
/// the bid of the block that it names.
pub fn is_envelope_of_block(envelope: &[u8], block_root: Root) -> bool {
    SignedExecutionPayloadEnvelope::from_ssz_bytes(envelope)
        .is_ok_and(|envelope| envelope.message.beacon_block_root == block_root)
}

fn get_entry_offset(slot: Slot) -> u64 {
    slot % SLOTS_PER_PAYLOAD_FILE * ENTRY_BYTES
}

impl PayloadFile {
    /// Opens or creates the file that holds `slot`.
    pub fn open(disk: &dyn Disk, slot: Slot) -> io::Result<Self> {
        disk.open_file(&format!("{NAME_PREFIX}{:010}", get_payload_file_start(slot))).map(Self)
    }

    /// Replaces each unreadable disk block that `append` can write to with zeros: those of the table,
    /// and the last one. If there was one, returns the offset from which envelopes are lost.
    pub fn replace_unreadable_blocks(&self) -> io::Result<Option<u64>> {
        let (length, block_bytes) = (self.0.get_length()?, BLOCK_BYTES as u64);
        let Some(last_offset) = length.checked_sub(1) else { return Ok(None) };
        let last_block_offset = last_offset - last_offset % block_bytes;
        let table_offsets = (0..TABLE_BYTES.min(last_block_offset)).step_by(BLOCK_BYTES);
        let mut intact_length = None;
        for offset in table_offsets.chain([last_block_offset]) {
            let mut block = vec![0; block_bytes.min(length - offset) as usize];
            if !self.0.try_read_at(offset, &mut block)? {
                self.0.write_at(offset, &[0; BLOCK_BYTES])?;
                intact_length = Some(if offset == last_block_offset { offset } else { length });
            }
        }
        Ok(intact_length)
    }

    /// Appends the envelope of `slot`, and returns the file's new length.
    pub fn append(&self, slot: Slot, envelope: &[u8]) -> io::Result<u64> {
        let offset = self.0.get_length()?.max(TABLE_BYTES);
        let extent = Extent::write(&*self.0, offset, slot, envelope)?;
        self.0.write_at(get_entry_offset(slot), &extent.as_ssz_bytes())?;
        Ok(extent.get_end_offset())
    }

    /// Returns the table entry of `slot`, unless it is damaged or ends after `intact_length`.
    pub fn read_extent(&self, slot: Slot, intact_length: u64) -> io::Result<Option<Extent>> {
        let mut entry = vec![0; <Extent as Decode>::ssz_fixed_len()];
        let is_present = self.0.try_read_at(get_entry_offset(slot), &mut entry)?;
        Ok(Extent::from_ssz_bytes(&entry).ok().filter(|extent| {
            is_present
                && (1..=MAX_PAYLOAD_RESPONSE_BYTES).contains(&(extent.length as usize))
                && extent.get_end_offset() <= intact_length
        }))
    }

    /// Returns the envelope of `slot`, or `None` if it is damaged.
    pub fn read(&self, slot: Slot) -> io::Result<Option<Vec<u8>>> {
        let extent = self.read_extent(slot, self.0.get_length()?)?;
        extent.map_or(Ok(None), |extent| extent.read(&*self.0, slot, extent.get_full_range()))
    }
}
