//! Forged chunks. Their blocks link to each other and all their signatures are valid, so only the
//! proof against the anchor tells them from real ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use cassowary_history::{ChunkContents, ChunkRequest, PeriodRecord, SlotSet};
use cassowary_storage::HistoryReader;
use cassowary_types::constants::{MAX_VALIDATOR_COUNT, SLOTS_PER_CHUNK, SLOTS_PER_EPOCH};
use cassowary_types::{
    BeaconBlockHeader, BitList, Decode, Encode, Period, Root, SecretKey, TreeHash, VariableList,
};

use super::Behaviour;
use super::keys::Keys;

/// A fake run forks from the real chain and goes on for this many chunks.
const FAKE_RUN_CHUNK_COUNT: u64 = 16;
const FAKE_GRAFFITI: Root = Root::repeat_byte(0xfa);

pub(super) struct ChunkForger {
    reader: HistoryReader,
    /// The last fake block up to the end of each chunk built so far.
    fake_headers: BTreeMap<u64, BeaconBlockHeader>,
    /// The sync committee's keys of the period used last.
    seat_keys: Option<(Period, Vec<SecretKey>)>,
}

/// Returns a response to a request for all blocks of `chunk`, which claims to have `row_count` of them.
pub(super) fn encode_rows(chunk: ChunkContents, row_count: usize) -> Option<Vec<u8>> {
    let chunk = ChunkContents { branch: None, checkpoint_field_roots: Vec::new(), ..chunk };
    let header_bytes = chunk.preceding_header.map_or(0, |header| header.ssz_bytes_len());
    let layout_bytes =
        1 + size_of::<SlotSet>() + header_bytes + chunk.blocks.len() * size_of::<Root>();
    let count = match row_count {
        ..0x80 => vec![row_count as u8],
        _ => vec![row_count as u8 | 0x80, (row_count >> 7) as u8],
    };
    Some([&count, chunk.encode().ok()?.get(layout_bytes..)?].concat())
}

impl ChunkForger {
    pub fn new(reader: HistoryReader) -> Self {
        Self { reader, fake_headers: BTreeMap::new(), seat_keys: None }
    }

    /// Returns `None` if the real chunk is not stored, or has too few blocks for `behaviour`.
    pub fn forge_chunk(
        &mut self,
        behaviour: Behaviour,
        request: ChunkRequest,
        keys: &Keys,
    ) -> Option<ChunkContents> {
        if behaviour == Behaviour::FakeHistory {
            return self.build_fake_chunk(request, keys);
        }
        let mut chunk = self.read_chunk(request)?;
        let (last_row, middle_row) = (chunk.blocks.len().checked_sub(1)?, chunk.blocks.len() / 2);
        match behaviour {
            Behaviour::OrphanedBlock => {
                Arc::make_mut(&mut chunk.blocks[last_row]).message.body.graffiti = FAKE_GRAFFITI;
                self.relink_blocks(&mut chunk, last_row, request, keys);
            }
            Behaviour::OmitFirstBlock => {
                // With the omitted block as the preceding header, the 256 roots are unchanged.
                let header = chunk.blocks.remove(0).message.compute_header();
                chunk.preceding_header = chunk.preceding_header.and(Some(header));
            }
            Behaviour::OmitMiddleBlock => {
                chunk.blocks.remove(middle_row);
                self.relink_blocks(&mut chunk, middle_row, request, keys);
            }
            Behaviour::OmitLastBlock => chunk.blocks.truncate(last_row),
            Behaviour::EmptyRange => {
                chunk.blocks.clear();
                chunk.checkpoint_field_roots.truncate(1);
            }
            Behaviour::HighlyCompressed => {
                inflate_attestations(&mut chunk)?;
                self.relink_blocks(&mut chunk, 0, request, keys);
            }
            _ => return None,
        }
        Some(chunk)
    }

    fn read_chunk(&self, request: ChunkRequest) -> Option<ChunkContents> {
        ChunkContents::decode(request, &self.reader.read_chunk_response(request).ok()?).ok()
    }

    /// Returns the fake version of a chunk. It continues the fake version of the chunk before it,
    /// unless it starts a run. State roots and attestations are those of the real blocks.
    fn build_fake_chunk(&mut self, request: ChunkRequest, keys: &Keys) -> Option<ChunkContents> {
        let mut chunk = self.read_chunk(request)?;
        if !request.index.is_multiple_of(FAKE_RUN_CHUNK_COUNT) {
            let (index, slot_count) = (request.index - 1, SLOTS_PER_CHUNK as u16);
            if !self.fake_headers.contains_key(&index) {
                self.build_fake_chunk(ChunkRequest { index, slot_count, has_branch: false }, keys);
            }
            chunk.preceding_header =
                self.fake_headers.get(&index).copied().or(chunk.preceding_header);
        }
        for block in chunk.blocks.iter_mut().filter(|block| block.message.slot > 0) {
            Arc::make_mut(block).message.body.graffiti = FAKE_GRAFFITI;
        }
        self.relink_blocks(&mut chunk, 0, request, keys);
        let last_header = chunk.blocks.last().map(|block| block.message.compute_header());
        if let Some(header) = last_header.or(chunk.preceding_header).filter(|_| request.is_whole())
        {
            self.fake_headers.insert(request.index, header);
        }
        Some(chunk)
    }

    /// Links each block from `first_row` on to the one before it, and signs it. Genesis stays.
    fn relink_blocks(
        &mut self,
        chunk: &mut ChunkContents,
        first_row: usize,
        request: ChunkRequest,
        keys: &Keys,
    ) {
        let first_row = first_row.max(usize::from(request.index == 0)).min(chunk.blocks.len());
        let (earlier_blocks, blocks) = chunk.blocks.split_at_mut(first_row);
        let parent = earlier_blocks.last().map(|block| block.message.compute_header());
        let mut root = parent.or(chunk.preceding_header).unwrap_or_default().tree_hash_root();
        let seat_keys = self.get_seat_keys(request.get_period(), keys);
        let mut signature = earlier_blocks.last().map(|block| block.signature);
        for block in blocks {
            root = keys.move_block(Arc::make_mut(block), (root, signature), seat_keys);
            signature = Some(block.signature);
        }
    }

    fn get_seat_keys(&mut self, period: Period, keys: &Keys) -> &[SecretKey] {
        self.seat_keys.take_if(|(cached_period, _)| *cached_period != period);
        let find_keys = || {
            let request = self.reader.get_coverage().get_stored_period(period)?;
            let response = self.reader.read_period_response(request).ok()?;
            Some(
                keys.find_seat_keys(&PeriodRecord::from_ssz_bytes(&response).ok()?.sync_committee?),
            )
        };
        &self.seat_keys.get_or_insert_with(|| (period, find_keys().unwrap_or_default())).1
    }
}

/// Fills every block with attestations whose bitfields are as long as possible and nearly empty.
fn inflate_attestations(chunk: &mut ChunkContents) -> Option<()> {
    let mut blocks = chunk.blocks.iter();
    let mut attestation = blocks.find_map(|block| block.message.body.attestations.first())?.clone();
    attestation.aggregation_bits =
        BitList::with_capacity(MAX_VALIDATOR_COUNT / SLOTS_PER_EPOCH as usize).ok()?;
    attestation.aggregation_bits.set(0, true).ok()?;
    for block in chunk.blocks.iter_mut().filter(|block| block.message.slot > 0) {
        let mut attestations = VariableList::empty();
        while attestations.push(attestation.clone()).is_ok() {}
        Arc::make_mut(block).message.body.attestations = attestations;
    }
    Some(())
}
