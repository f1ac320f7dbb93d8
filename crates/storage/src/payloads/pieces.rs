//! Reads of a payload's header and pieces, for peers.

use std::collections::VecDeque;

use cassowary_history::download::{PayloadEntry, get_payload_piece_range};
use cassowary_types::{PayloadHeader, Root, Slot};
use parking_lot::Mutex;

use super::PayloadStore;
use crate::{BlockKey, StorageError};

/// A header costs the hashing of its whole payload, and has under 1 KB.
const MAX_CACHED_HEADERS: usize = 256;

/// The oldest first.
pub type HeaderCache = Mutex<VecDeque<(BlockKey, PayloadHeader)>>;

impl PayloadStore {
    /// Returns the payload's header if `is_header`, and otherwise its envelope.
    pub fn read_entry(
        &self,
        slot: Slot,
        root: Root,
        is_header: bool,
    ) -> Result<Option<PayloadEntry>, StorageError> {
        if !is_header {
            return Ok(self.read(slot, root)?.map(|bytes| PayloadEntry::Envelope(bytes.into())));
        }
        if let Some((_, header)) = self.0.headers.lock().iter().find(|it| it.0 == (slot, root)) {
            return Ok(Some(PayloadEntry::Header(header.clone())));
        }
        let envelope = self.read(slot, root)?;
        let header = envelope.and_then(|bytes| PayloadHeader::from_envelope_bytes(&bytes));
        let mut headers = self.0.headers.lock();
        headers.extend(header.clone().map(|header| ((slot, root), header)));
        if headers.len() > MAX_CACHED_HEADERS {
            headers.pop_front();
        }
        Ok(header.map(PayloadEntry::Header))
    }

    /// Returns piece `index` of the payload. It is empty if the payload has no such piece.
    pub fn read_piece(
        &self,
        slot: Slot,
        root: Root,
        index: u32,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        match self.get_length(slot, root)?.map(|length| get_payload_piece_range(length, index)) {
            Some(Some(range)) => self.read_range(slot, root, range),
            Some(None) => Ok(Some(Vec::new())),
            None => Ok(None),
        }
    }
}
