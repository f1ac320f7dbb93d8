//! Payload files: a table with one extent for each slot, then the envelopes. A second file holds a
//! copy of the table, since one disk block of it locates 256 payloads.

use std::io;
use std::sync::Arc;

use cassowary_history::MAX_PAYLOAD_RESPONSE_BYTES;
use cassowary_types::{Decode, Encode, Root, SignedExecutionPayloadEnvelope, Slot};

use super::extent::Extent;
use super::limits::SLOTS_PER_PAYLOAD_FILE;
use crate::disk::BLOCK_BYTES;
use crate::payload_reader::iter_piece_ranges;
use crate::{Disk, DiskFile, PayloadReader};

const NAME_PREFIX: &str = "payloads-";
const TABLE_COPY_PREFIX: &str = "payload-table-";
/// An `Extent`, padded so that no entry crosses a disk sector.
const ENTRY_BYTES: u64 = 16;
const TABLE_BYTES: u64 = SLOTS_PER_PAYLOAD_FILE * ENTRY_BYTES;

/// The manifest says which entries are valid. A damaged entry fails the extent's checksum.
#[derive(Clone)]
pub struct PayloadFile {
    pub data: Arc<dyn DiskFile>,
    table_copy: Arc<dyn DiskFile>,
    start_slot: Slot,
}

/// Returns the first slot of the payload file or table copy `name`, or `None` for another file.
pub fn parse_payload_file_name(name: &str) -> Option<Slot> {
    name.strip_prefix(NAME_PREFIX).or(name.strip_prefix(TABLE_COPY_PREFIX))?.parse().ok()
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

fn read_block(file: &dyn DiskFile, offset: u64) -> io::Result<Option<[u8; BLOCK_BYTES]>> {
    let mut block = [0; BLOCK_BYTES];
    Ok(file.try_read_at(offset, &mut block)?.then_some(block))
}

/// Returns the entry of `slot` in `table`, unless it is damaged or ends after `intact_length`.
fn read_entry(table: &dyn DiskFile, slot: Slot, intact_length: u64) -> io::Result<Option<Extent>> {
    let mut entry = vec![0; <Extent as Decode>::ssz_fixed_len()];
    let is_present = table.try_read_at(get_entry_offset(slot), &mut entry)?;
    Ok(Extent::from_ssz_bytes(&entry).ok().filter(|extent| {
        is_present
            && (1..=MAX_PAYLOAD_RESPONSE_BYTES).contains(&(extent.length as usize))
            && extent.get_end_offset() <= intact_length
    }))
}

impl PayloadFile {
    /// Opens or creates the file that holds `slot`.
    pub fn open(disk: &dyn Disk, slot: Slot) -> io::Result<Self> {
        let start_slot = get_payload_file_start(slot);
        let open_file = |prefix| disk.open_file(&format!("{prefix}{start_slot:010}"));
        Ok(Self {
            data: open_file(NAME_PREFIX)?,
            table_copy: open_file(TABLE_COPY_PREFIX)?,
            start_slot,
        })
    }

    pub fn sync(&self) -> io::Result<()> {
        self.data.sync()?;
        self.table_copy.sync()
    }

    /// Makes both tables equal. Returns whether it wrote, and the slots for which one had a damaged entry.
    pub fn merge_tables(&self) -> io::Result<(bool, Vec<Slot>)> {
        let mut has_written = false;
        let (tables, mut damaged_slots) = ([&self.data, &self.table_copy], Vec::new());
        for offset in (0..TABLE_BYTES).step_by(BLOCK_BYTES) {
            let blocks = [read_block(&*self.data, offset)?, read_block(&*self.table_copy, offset)?];
            let [mut merged, copy] = blocks.map(|block| block.unwrap_or([0; BLOCK_BYTES]));
            let entries =
                merged.chunks_mut(ENTRY_BYTES as usize).zip(copy.chunks(ENTRY_BYTES as usize));
            for (slot, (entry, copied)) in (self.start_slot + offset / ENTRY_BYTES..).zip(entries) {
                // A blank copy is no damage, since releases up to 0.4.0 wrote none.
                if entry != copied && copied.iter().any(|byte| *byte != 0) {
                    let is_valid = self.is_entry_valid(&*self.data, slot)?;
                    if !(is_valid && self.is_entry_valid(&*self.table_copy, slot)?) {
                        damaged_slots.push(slot);
                    }
                    if !is_valid {
                        entry.copy_from_slice(copied);
                    }
                }
            }
            for (table, _) in tables.iter().zip(blocks).filter(|(_, block)| *block != Some(merged))
            {
                table.write_at(offset, &merged)?;
                has_written = true;
            }
        }
        Ok((has_written, damaged_slots))
    }

    /// Returns whether the entry of `slot` in `table` leads to a first page with the right checksum.
    fn is_entry_valid(&self, table: &dyn DiskFile, slot: Slot) -> io::Result<bool> {
        let Some(extent) = read_entry(table, slot, self.data.get_length()?)? else {
            return Ok(false);
        };
        Ok(extent.read(&*self.data, slot, 0..1)?.is_some())
    }

    /// Replaces each unreadable disk block that `append` can write to with zeros: those of the table,
    /// and the last one. If there was one, returns the offset from which envelopes are lost.
    pub fn replace_unreadable_blocks(&self) -> io::Result<Option<u64>> {
        let (length, block_bytes) = (self.data.get_length()?, BLOCK_BYTES as u64);
        let Some(last_offset) = length.checked_sub(1) else { return Ok(None) };
        let last_block_offset = last_offset - last_offset % block_bytes;
        let table_offsets = (0..TABLE_BYTES.min(last_block_offset)).step_by(BLOCK_BYTES);
        let mut intact_length = None;
        for offset in table_offsets.chain([last_block_offset]) {
            let mut block = vec![0; block_bytes.min(length - offset) as usize];
            if !self.data.try_read_at(offset, &mut block)? {
                self.data.write_at(offset, &[0; BLOCK_BYTES])?;
                intact_length = Some(if offset == last_block_offset { offset } else { length });
            }
        }
        Ok(intact_length)
    }

    /// Frees the envelopes after `end_offset`, which a failed commit has left. It frees only whole disk
    /// blocks, since cutting an unreadable one would fail.
    pub fn discard_after(&self, end_offset: u64) -> io::Result<()> {
        let length = end_offset.max(TABLE_BYTES).next_multiple_of(BLOCK_BYTES as u64);
        if self.data.get_length()? > length { self.data.set_length(length) } else { Ok(()) }
    }

    /// Appends the envelope of `slot`, and returns the file's new length.
    pub fn append(&self, slot: Slot, envelope: &[u8]) -> io::Result<u64> {
        let offset = self.data.get_length()?.max(TABLE_BYTES);
        let extent = Extent::write(&*self.data, offset, slot, envelope)?;
        for table in [&self.data, &self.table_copy] {
            table.write_at(get_entry_offset(slot), &extent.as_ssz_bytes())?;
        }
        Ok(extent.get_end_offset())
    }

    /// Returns the entry of `slot` from either table, unless it is damaged or ends after `intact_length`.
    pub fn read_extent(&self, slot: Slot, intact_length: u64) -> io::Result<Option<Extent>> {
        match read_entry(&*self.data, slot, intact_length)? {
            None => read_entry(&*self.table_copy, slot, intact_length),
            extent => Ok(extent),
        }
    }

    /// Like `read`, for one piece at a time. Returns `None` too for another block than `block_root`.
    pub fn open_envelope(&self, slot: Slot, block_root: Root) -> io::Result<Option<PayloadReader>> {
        let is_intact = |extent: Extent| {
            for (index, range) in iter_piece_ranges(extent.length as usize).enumerate() {
                let piece = extent.read(&*self.data, slot, range)?;
                if !piece.is_some_and(|it| index > 0 || is_envelope_of_block(&it, block_root)) {
                    return io::Result::Ok(false);
                }
            }
            Ok(true)
        };
        for table in [&self.data, &self.table_copy] {
            if let Some(extent) = read_entry(&**table, slot, self.data.get_length()?)?
                && is_intact(extent)?
            {
                let file = self.data.clone();
                let read_piece = move |range| extent.read(&*file, slot, range);
                return Ok(Some(PayloadReader::new(extent.length as usize, read_piece)));
            }
        }
        Ok(None)
    }

    /// Returns the envelope of `slot`, or `None` if it is damaged.
    pub fn read(&self, slot: Slot) -> io::Result<Option<Vec<u8>>> {
        for table in [&self.data, &self.table_copy] {
            if let Some(extent) = read_entry(&**table, slot, self.data.get_length()?)?
                && let Some(envelope) = extent.read(&*self.data, slot, extent.get_full_range())?
            {
                return Ok(Some(envelope));
            }
        }
        Ok(None)
    }
}
