//! Moves a payload file of format version 2 into the payload store.
//!
//! The file starts with a table of one extent for each slot, of which a second file has a copy. It shrinks
//! from its end as its payloads become durable elsewhere, so the move needs little free space.

use std::cmp::Reverse;
use std::ops::Range;

use cassowary_history::MAX_PAYLOAD_RESPONSE_BYTES;
use cassowary_types::{Decode, SignedExecutionPayloadEnvelope, Slot};

use crate::disk::BLOCK_BYTES;
use crate::frame::extent::Extent;
use crate::frame::read_bytes;
use crate::{Disk, PayloadBatch, StorageError};

pub const FILE_PREFIX: &str = "payloads-";
const TABLE_COPY_PREFIX: &str = "payload-table-";
pub const SLOTS_PER_FILE: u64 = 1024;
const ENTRY_BYTES: u64 = 16;
/// The move needs a quarter of the file or this much free space, plus one payload.
const MAX_BATCH_BYTES: u64 = 8 * 1024 * 1024;

/// Moves every intact payload of the file `name` to `batch`, and removes the file. Returns its slots.
pub fn move_payloads(
    disk: &dyn Disk,
    first_slot: Slot,
    name: &str,
    batch: &mut PayloadBatch,
) -> Result<Range<Slot>, StorageError> {
    let copy_name = name.replace(FILE_PREFIX, TABLE_COPY_PREFIX);
    let (file, slots) =
        (disk.open_file(name)?, first_slot..first_slot.saturating_add(SLOTS_PER_FILE));
    let (mut entries, mut length) = (Vec::new(), file.get_length()?);
    for table in disk.open_existing_file(&copy_name)?.iter().chain([&file]) {
        for slot in slots.clone() {
            let bytes =
                read_bytes(&**table, (slot - first_slot) * ENTRY_BYTES, Extent::ssz_fixed_len())?;
            let extent =
                bytes.and_then(|bytes| Extent::from_ssz_bytes(&bytes).ok()).filter(|extent| {
                    (1..=MAX_PAYLOAD_RESPONSE_BYTES).contains(&(extent.length as usize))
                        && extent.get_end_offset() <= length
                });
            entries.extend(extent.map(|extent| (slot, extent)));
        }
    }
    entries.sort_by_key(|(slot, extent)| (Reverse(extent.get_end_offset()), *slot));
    entries.dedup();
    let batch_bytes = (length / 4).min(MAX_BATCH_BYTES);
    for (slot, extent) in entries {
        // Cutting a disk block would fail if it is unreadable.
        let needed_length = extent.get_end_offset().next_multiple_of(BLOCK_BYTES as u64);
        if needed_length + batch_bytes <= length {
            batch.commit()?;
            length = needed_length;
            file.set_length(length)?;
            file.sync()?;
        }
        if let Some(bytes) = extent.read(&*file, slot, extent.get_full_range())?
            && let Ok(envelope) = SignedExecutionPayloadEnvelope::from_ssz_bytes(&bytes)
        {
            batch.put(slot, envelope.message.beacon_block_root, &bytes)?;
        }
    }
    batch.commit()?;
    disk.remove_file(&copy_name)?;
    disk.remove_file(name)?;
    Ok(slots)
}
