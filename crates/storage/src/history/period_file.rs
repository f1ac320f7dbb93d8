//! The file of `history export`: a header with the index of its items, and then their bytes in that order.
//!
//! An item is a history response, so the verifiers of backfill check it. The checksums only tell
//! damage from data of another chain.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::io::{ErrorKind, Read, Seek, SeekFrom};

use cassowary_history::{
    CHUNKS_PER_PERIOD, MAX_CHUNK_BYTES, MAX_PAYLOAD_RESPONSE_BYTES, MAX_PERIOD_RECORD_BYTES,
    MAX_RECORDS_RESPONSE_BYTES,
};
use cassowary_types::constants::{MAX_PERIOD_COUNT, SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{Decode, Encode, Period, Root, Slot, get_period};
use ssz_derive::{Decode, Encode};

use crate::StorageError;
use crate::frame::{CHECKSUM_BYTES, append_checksum, compute_checksum, strip_checksum};

pub const PERIOD_FILE_VERSION: u32 = 1;
const MAGIC: [u8; 8] = *b"CASSHIST";
const MAX_ITEM_COUNT: u64 = 1 + 2 * CHUNKS_PER_PERIOD + SLOTS_PER_PERIOD;

#[derive(Debug, thiserror::Error)]
pub enum PeriodFileError {
    #[error("it does not start as a file of `history export` does; unpack it if it is compressed")]
    UnknownFormat,
    #[error("its format version is {0}, and this release reads {PERIOD_FILE_VERSION}")]
    UnsupportedVersion(u32),
    #[error("it is truncated, and ends within {0}")]
    Truncated(String),
    #[error("it is damaged: {0} fails its checksum")]
    Damaged(String),
    #[error("its index of items is invalid")]
    InvalidIndex,
    #[error("it is of another network: its genesis block is {actual}, expected {expected}")]
    OtherNetwork { actual: Root, expected: Root },
    #[error("it has period {actual}, expected {expected}")]
    OtherPeriod { actual: Period, expected: Period },
    #[error("it is forged or of another chain: {item}: {cause}")]
    Rejected { item: String, cause: String },
    #[error(
        "its period {period} has not ended at the node's anchor in slot {anchor_slot}; let the node catch up first"
    )]
    AfterAnchor { period: Period, anchor_slot: Slot },
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// Of the node's directory, and not of the file.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// The order is that of the file, in which each item follows those that its verification needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[ssz(enum_behaviour = "tag")]
pub(super) enum ItemKind {
    Period,
    /// They imply the records of their chunk.
    Blocks,
    Records,
    Payload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(super) struct ItemId {
    pub kind: ItemKind,
    /// The first of the item's slots.
    pub slot: Slot,
}

impl std::fmt::Display for ItemId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let name = match self.kind {
            ItemKind::Period => "the period record",
            ItemKind::Blocks => "the chunk of blocks",
            ItemKind::Records => "the chunk of records",
            ItemKind::Payload => "the payload",
        };
        write!(formatter, "{name} of slot {}", self.slot)
    }
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(super) struct IndexEntry {
    pub id: ItemId,
    /// 0 if the exporting node has lost the item after it had listed it.
    pub length: u32,
    pub checksum: u32,
}

impl IndexEntry {
    pub fn new(id: ItemId, bytes: &[u8]) -> Self {
        Self { id, length: bytes.len() as u32, checksum: compute_checksum(&[bytes]) }
    }

    fn is_valid_in(&self, period: Period) -> bool {
        let (slot_count, max_bytes) = match self.id.kind {
            ItemKind::Period => (SLOTS_PER_PERIOD, MAX_PERIOD_RECORD_BYTES),
            ItemKind::Blocks => (SLOTS_PER_CHUNK, MAX_CHUNK_BYTES),
            ItemKind::Records => (SLOTS_PER_CHUNK, MAX_RECORDS_RESPONSE_BYTES),
            ItemKind::Payload => (1, MAX_PAYLOAD_RESPONSE_BYTES),
        };
        get_period(self.id.slot) == period
            && self.id.slot.is_multiple_of(slot_count)
            && self.length as usize <= max_bytes
    }

    pub fn read_item(
        &self,
        file: &mut (impl Read + Seek),
        offset: u64,
    ) -> Result<Vec<u8>, PeriodFileError> {
        file.seek(SeekFrom::Start(offset))?;
        let bytes = read_bytes(file, self.length as usize, &self.id)?;
        match compute_checksum(&[&bytes]) == self.checksum {
            true => Ok(bytes),
            false => Err(PeriodFileError::Damaged(self.id.to_string())),
        }
    }
}

#[derive(Encode, Decode)]
struct Prefix {
    version: u32,
    genesis_block_root: Root,
    period: Period,
    item_count: u32,
    index_checksum: u32,
}

/// Its encoding is `MAGIC`, a `Prefix`, the CRC-32 of that, and the index.
#[derive(Clone, Debug)]
pub struct PeriodFileHeader {
    pub genesis_block_root: Root,
    pub period: Period,
    /// Sorted by `IndexEntry::id`.
    pub(super) index: Vec<IndexEntry>,
}

fn read_bytes(
    file: &mut impl Read,
    length: usize,
    subject: &dyn std::fmt::Display,
) -> Result<Vec<u8>, PeriodFileError> {
    let mut bytes = vec![0; length];
    match file.read_exact(&mut bytes) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            Err(PeriodFileError::Truncated(subject.to_string()))
        }
        result => Ok(result.map(|()| bytes)?),
    }
}

impl PeriodFileHeader {
    pub fn read(file: &mut impl Read) -> Result<Self, PeriodFileError> {
        if read_bytes(file, MAGIC.len(), &"its header")? != MAGIC {
            return Err(PeriodFileError::UnknownFormat);
        }
        let length = <Prefix as Decode>::ssz_fixed_len().saturating_add(CHECKSUM_BYTES);
        let bytes = read_bytes(file, length, &"its header")?;
        let prefix = strip_checksum(&bytes, &[]).and_then(|it| Prefix::from_ssz_bytes(it).ok());
        let prefix = prefix.ok_or_else(|| PeriodFileError::Damaged("its header".into()))?;
        let Prefix { version, genesis_block_root, period, item_count, index_checksum } = prefix;
        if version != PERIOD_FILE_VERSION {
            return Err(PeriodFileError::UnsupportedVersion(version));
        }
        if u64::from(item_count) > MAX_ITEM_COUNT || period >= MAX_PERIOD_COUNT as u64 {
            return Err(PeriodFileError::InvalidIndex);
        }
        let length = <IndexEntry as Decode>::ssz_fixed_len().saturating_mul(item_count as usize);
        let bytes = read_bytes(file, length, &"its index")?;
        if compute_checksum(&[&bytes]) != index_checksum {
            return Err(PeriodFileError::Damaged("its index".into()));
        }
        let index = Vec::<IndexEntry>::from_ssz_bytes(&bytes).ok().filter(|index| {
            index.is_sorted_by(|left, right| left.id < right.id)
                && index.iter().all(|entry| entry.is_valid_in(period))
        });
        Ok(Self { genesis_block_root, period, index: index.ok_or(PeriodFileError::InvalidIndex)? })
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let index = self.index.as_ssz_bytes();
        let prefix = Prefix {
            version: PERIOD_FILE_VERSION,
            genesis_block_root: self.genesis_block_root,
            period: self.period,
            item_count: self.index.len() as u32,
            index_checksum: compute_checksum(&[&index]),
        };
        let mut bytes = [&MAGIC[..], &prefix.as_ssz_bytes()].concat();
        append_checksum(&mut bytes, MAGIC.len(), &[]);
        [bytes, index].concat()
    }

    /// Returns each item with its offset in the file.
    pub(super) fn list_items(&self) -> Vec<(IndexEntry, u64)> {
        let mut offset = self.encode().len() as u64;
        let locate_item = |entry: &IndexEntry| {
            let end_offset = offset.saturating_add(entry.length.into());
            (*entry, std::mem::replace(&mut offset, end_offset))
        };
        self.index.iter().filter(|entry| entry.length > 0).map(locate_item).collect()
    }
}
