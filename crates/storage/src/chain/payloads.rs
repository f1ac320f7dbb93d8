//! Which stored blocks have a durable payload. The bytes are in the `PayloadStore`, and `Column::Payload` has
//! their length, so that the writer reads no file to find out.

use std::collections::BTreeSet;

use cassowary_types::{Root, SignedExecutionPayloadEnvelope, Slot};

use super::{BlockKey, ChainStore, Column, decode_stored, describe_damage, ignore_damage};
use crate::{PayloadReader, PayloadStore, SLOTS_PER_PAYLOAD_SEGMENT, StorageError};

/// Returns the slot after that of the newest payload in `segments`, which are those of `payloads`.
pub fn find_payload_end_slot(
    payloads: &PayloadStore,
    segments: &[Slot],
) -> Result<Slot, StorageError> {
    for &first_slot in segments.iter().rev() {
        let slots = first_slot..first_slot.saturating_add(SLOTS_PER_PAYLOAD_SEGMENT);
        if let Some((slot, _)) = payloads.list(slots)?.pop() {
            return Ok(slot + 1);
        }
    }
    Ok(0)
}

impl ChainStore {
    pub fn get_payload_store(&self) -> &PayloadStore {
        &self.0.payloads
    }

    /// Stores the verified payload of a stored block. On return, it and every block are durable.
    pub fn add_payload(
        &self,
        envelope: &SignedExecutionPayloadEnvelope,
    ) -> Result<(), StorageError> {
        let (slot, root) = (envelope.message.payload.slot, envelope.message.beacon_block_root);
        self.begin_payload(slot, root, envelope.encode().into())?;
        self.finish_jobs()
    }

    /// Lists the payload of the stored block `key` if the payload store has it, after a read of it if
    /// `is_checked`. Returns whether it has.
    pub(super) fn find_stored_payload(
        &self,
        (slot, root): BlockKey,
        is_checked: bool,
    ) -> Result<bool, StorageError> {
        let length = match is_checked {
            true => {
                ignore_damage(self.0.payloads.open(slot, root))?.flatten().map(|it| it.get_length())
            }
            false => self.0.payloads.get_length(slot, root)?,
        };
        Ok(length.inspect(|length| self.0.blocks.set_payload_length(root, *length)).is_some())
    }

    pub fn has_payload(&self, root: Root) -> bool {
        self.0.blocks.find_key(Column::Payload, root).is_some()
    }

    /// Returns the number of bytes that `read_payload_bytes` would read.
    pub fn get_payload_length(&self, root: Root) -> Option<usize> {
        self.find_value(Column::Payload, root).map(|(_, length)| length)
    }

    /// Returns what `read` finds in the payload store for the block `root`.
    pub fn read_payload_with<T>(
        &self,
        root: Root,
        read: impl FnOnce(&PayloadStore, Slot, Root) -> Result<Option<T>, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        let Some((slot, _)) = self.0.blocks.find_key(Column::Payload, root) else {
            return Ok(None);
        };
        let result = match read(&self.0.payloads, slot, root) {
            // The history deletes only payloads before the finalized block.
            Ok(None) if self.find_imported_key(root).is_some() => {
                Err(describe_damage(&format!("the payload of block {root}"), "it is missing"))
            }
            result => result,
        };
        if matches!(result, Ok(None) | Err(StorageError::Damaged(_)))
            && self.invalidate_entry(Column::Payload, root)
        {
            self.0.index.write().invalidated_payloads.insert(root);
        }
        result
    }

    /// Returns the SSZ encoding of the `SignedExecutionPayloadEnvelope` of the block `root`. A
    /// finalized block that stayed empty may have one too. A damaged payload is invalidated, so that
    /// the node fetches it again.
    pub fn read_payload_bytes(&self, root: Root) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_payload_with(root, PayloadStore::read)
    }

    /// Like `read_payload_bytes`, for a caller that needs one piece at a time.
    pub fn open_payload(&self, root: Root) -> Result<Option<PayloadReader>, StorageError> {
        self.read_payload_with(root, PayloadStore::open)
    }

    pub fn read_payload(
        &self,
        root: Root,
    ) -> Result<Option<SignedExecutionPayloadEnvelope>, StorageError> {
        self.read_payload_bytes(root)?.map(|bytes| decode_stored(&bytes, root)).transpose()
    }

    /// Returns the blocks whose payload a read has invalidated since the last call.
    pub fn take_invalidated_payloads(&self) -> BTreeSet<Root> {
        std::mem::take(&mut self.0.index.write().invalidated_payloads)
    }
}
