//! A chain with every irregularity, and the holders and joiners that the tests build from it.

mod damage;
mod durability;
mod forgery;
mod linking;
mod migration;
mod records;
mod rejoin;
mod retention;
mod serving;
mod shares;
mod transfer;

use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, LazyLock};

use cassowary_history::{BlocksRequest, HistoryAnchor, PayloadRequest};
use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::{BlockRecord, PayloadStatus, Root, Slot};

use super::*;
use crate::{Disk, MemoryDisk};

const KEEP_ALL: HistoryOptions = HistoryOptions { payload_retention: Retention::All };
const LAST_SLOT: Slot = 41_100;

/// Chunks 3 and 4 and period 2 have no block. Period 3 has one block, and so no update. Period 0
/// ends with a block and period 1 starts with one.
static CHAIN: LazyLock<TestChain> = LazyLock::new(|| {
    let ranges = [
        1..=700,
        1400..=1450,
        8000..=8500,
        16_300..=16_383,
        24_600..=24_600,
        32_800..=33_300,
        41_000..=LAST_SLOT,
    ];
    let is_skipped = |slot: &Slot| slot % 37 == 5 || [96, 256, 511, 8448].contains(slot);
    TestChain::build(ranges.into_iter().flatten().filter(|slot| !is_skipped(slot)), Root::ZERO)
});

struct TestChain {
    builder: ChainBuilder,
    /// Without genesis.
    blocks: Vec<BuiltBlock>,
}

impl TestChain {
    fn build(slots: impl Iterator<Item = Slot>, graffiti: Root) -> Self {
        Self::build_on(ChainBuilder::new(7, 512), slots, graffiti)
    }

    /// Builds the chain of the fixtures that earlier releases wrote.
    fn build_version_1(slots: impl Iterator<Item = Slot>) -> Self {
        Self::build_on(ChainBuilder::create_version_1(7, 512), slots, Root::ZERO)
    }

    fn build_on(
        mut builder: ChainBuilder,
        slots: impl Iterator<Item = Slot>,
        graffiti: Root,
    ) -> Self {
        let mut blocks = Vec::new();
        for slot in slots {
            let mut options = BlockOptions {
                slot: Some(slot),
                parent_status: if slot % 7 == 3 {
                    PayloadStatus::Empty
                } else {
                    PayloadStatus::Full
                },
                participation: 0.95,
                late_fraction: 0.1,
                sync_participation: 0.9,
                builder_index: if slot % 3 == 0 { SELF_BUILD_INDEX } else { 0 },
                graffiti: if slot % 5 == 0 { Root::repeat_byte(9) } else { graffiti },
                ..BlockOptions::default()
            };
            if slot == 2 {
                options.proposer_slashings.push(builder.build_proposer_slashing(11));
                options.attester_slashings.push(builder.build_attester_slashing(&[12, 300]));
            }
            // A slashed proposer's slot stays skipped.
            blocks.extend(builder.build_block(&options));
        }
        Self { builder, blocks }
    }

    /// Returns the last block at or before `slot`, or `None` for genesis.
    fn get_block_at(&self, slot: Slot) -> Option<&BuiltBlock> {
        self.blocks[..self.blocks.partition_point(|block| block.header.slot <= slot)].last()
    }

    fn get_root_at(&self, slot: Slot) -> Root {
        self.get_block_at(slot)
            .map_or(self.builder.get_config().genesis_block_root, |block| block.root)
    }

    /// Returns the anchor of the last block at or before `slot`.
    fn get_anchor(&self, slot: Slot) -> Arc<HistoryAnchor> {
        let anchor = self
            .get_block_at(slot)
            .map_or(self.builder.get_anchor().clone(), BuiltBlock::to_anchor);
        Arc::new(HistoryAnchor::new(&anchor, self.builder.get_config()))
    }

    /// Returns `None` for a skipped slot.
    fn is_payload_included(&self, slot: Slot) -> Option<bool> {
        let child = self.blocks.iter().find(|block| block.header.slot > slot)?;
        let has_block = self.get_block_at(slot).map_or(0, |block| block.header.slot) == slot;
        has_block.then_some(child.parent_status == PayloadStatus::Full)
    }

    fn open_store(&self, disk: Arc<MemoryDisk>, options: HistoryOptions) -> HistoryStore {
        HistoryStore::open(disk, self.builder.get_config().genesis_block_root, options).unwrap()
    }

    /// Archives up to `slot` from the blocks since `first_slot`, and returns the next `first_slot`.
    fn archive(
        &self,
        store: &mut HistoryStore,
        first_slot: Slot,
        slot: Slot,
    ) -> Result<Slot, StorageError> {
        let first_slot = self.get_block_at(first_slot).map_or(0, |block| block.header.slot);
        let anchor = self.get_anchor(slot);
        let retention = store.get_reader().get_coverage().shares.payload_retention;
        self.put_payloads(
            store,
            first_slot.max(retention.get_first_kept_slot(anchor.get_slot()))..=slot,
        )?;
        store.archive(anchor, &TestSource { chain: self, first_slot })
    }

    /// Stores the payloads of `slots`, included or not, as the chain store does before their finality.
    fn put_payloads(
        &self,
        store: &HistoryStore,
        slots: RangeInclusive<Slot>,
    ) -> Result<(), StorageError> {
        let mut batch = store.get_payload_store().begin_batch();
        for built in self.blocks.iter().filter(|built| slots.contains(&built.header.slot)) {
            batch.put(built.header.slot, built.root, &built.envelope.encode())?;
        }
        batch.commit()
    }

    /// Returns a store that archived everything up to `slot`, with its disk.
    fn create_holder(&self, slot: Slot) -> (HistoryStore, Arc<MemoryDisk>) {
        let disk = Arc::<MemoryDisk>::default();
        let mut store = self.open_store(disk.clone(), KEEP_ALL);
        self.archive(&mut store, 0, slot).unwrap();
        assert!(store.get_reader().get_coverage().is_complete(), "holder at slot {slot}");
        (store, disk)
    }

    fn create_joiner(&self, slot: Slot) -> HistoryStore {
        let mut store = self.open_store(Arc::default(), KEEP_ALL);
        store.set_anchor(self.get_anchor(slot)).unwrap();
        store
    }

    /// Checks the record of `slot` with the client's verifier and against the chain itself.
    fn check_record(&self, reader: &HistoryReader, slot: Slot, trusted_slot: Slot) {
        let trusted_root = self.get_root_at(trusted_slot);
        let context = format!("slot {slot} against slot {trusted_slot}");
        let record = reader.get_record(slot, Some(trusted_root)).expect(&context);
        record.verify(slot, trusted_root).expect(&context);
        assert_eq!(
            cassowary_types::TreeHash::tree_hash_root(&record.header),
            self.get_root_at(slot),
            "{context}"
        );
        assert_eq!(record.payload_included, self.is_payload_included(slot), "{context}");
    }

    /// Checks the ends of each verified range, and every `step`th slot.
    fn check_verified_ranges(&self, reader: &HistoryReader, step: usize) {
        let coverage = reader.get_coverage();
        for range in coverage.get_verified_ranges() {
            for slot in range.clone().step_by(step).chain([*range.end()]) {
                self.check_record(reader, slot, coverage.get_anchor_slot());
            }
        }
    }
}

static HOLDER: LazyLock<HistoryReader> =
    LazyLock::new(|| CHAIN.create_holder(LAST_SLOT).0.get_reader());

struct TestSource<'a> {
    chain: &'a TestChain,
    first_slot: Slot,
}

impl BlockSource for TestSource<'_> {
    fn get_first_slot(&self) -> Result<Option<Slot>, StorageError> {
        Ok(Some(self.first_slot))
    }

    fn get_record_at(&self, slot: Slot) -> Result<Option<BlockRecord>, StorageError> {
        let genesis = self.chain.builder.get_anchor();
        let create_genesis_record = || {
            genesis.state.create_block_record(
                genesis.block.clone(),
                genesis.checkpoint.root,
                genesis.state.get_field_roots(),
            )
        };
        let record =
            self.chain.get_block_at(slot).map_or_else(create_genesis_record, BuiltBlock::to_record);
        Ok((slot >= self.first_slot).then_some(record))
    }
}

fn get_part(coverage: &HistoryCoverage, index: u64) -> &manifest::Part {
    &coverage.get_stored_parts(index)[0]
}

fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

/// Flips a bit of the item in `state`.
fn damage_item(coverage: &HistoryCoverage, state: manifest::ItemState) {
    let manifest::ItemLocation { file_id, extent, .. } = state.get_location().unwrap();
    let (file, mut byte) = (&coverage.files[&file_id], [0]);
    file.read_at(extent.offset, &mut byte).unwrap();
    file.write_at(extent.offset, &[byte[0] ^ 1]).unwrap();
}

fn copy_files(source: &MemoryDisk, target: &MemoryDisk, prefix: &str) {
    for name in source.list_files().unwrap().iter().filter(|name| name.starts_with(prefix)) {
        let file = target.open_file(name).unwrap();
        file.set_length(0).unwrap();
        file.write_at(0, &read_file(source, name)).unwrap();
    }
}

fn fetch_chunk(
    store: &mut HistoryStore,
    peer: &HistoryReader,
    index: u64,
) -> Result<(), StorageError> {
    let anchor = store.get_anchor().unwrap();
    let request = anchor.get_chunk_request(index).unwrap();
    let chunk = anchor.verify_chunk(request, peer.read_chunk_response(request).unwrap()).unwrap();
    store.put_chunk(&chunk)
}

fn fetch_records(
    store: &mut HistoryStore,
    peer: &HistoryReader,
    index: u64,
) -> Result<(), StorageError> {
    let anchor = store.get_anchor().unwrap();
    let request = anchor.get_chunk_request(index).unwrap();
    let response = peer.read_records_response(request).unwrap();
    store.put_records(&anchor.verify_records(request, response).unwrap())
}

/// Fetches the blocks of a chunk whose records are committed, in responses of at most `max_bytes`.
fn fetch_blocks(
    store: &mut HistoryStore,
    peer: &HistoryReader,
    index: u64,
    max_bytes: usize,
) -> Result<(), StorageError> {
    let commitments = store.get_reader().get_block_commitments(index * 256).unwrap();
    let (mut slots, mut pieces) = (commitments.get_request().get_slots(), Vec::new());
    while !slots.is_empty() {
        let request =
            BlocksRequest { start_slot: slots.start, slot_count: slots.clone().count() as u16 };
        let response = peer.read_blocks_response(request, max_bytes).unwrap();
        let piece =
            store.get_anchor().unwrap().verify_blocks(&commitments, request, response).unwrap();
        slots.start = piece.get_slots().end;
        pieces.push(piece);
    }
    store.put_chunk(&commitments.assemble_chunk(&pieces).unwrap())
}

fn fetch_payloads(
    store: &mut HistoryStore,
    peer: &HistoryReader,
    request: &PayloadRequest,
) -> Result<(), StorageError> {
    let commitments = store.get_reader().get_payload_commitments(request).unwrap();
    let response = peer.read_payload_response(request).unwrap();
    store
        .put_payloads(&store.get_anchor().unwrap().verify_payloads(&commitments, response).unwrap())
}

/// Fetches all that `store` lacks from `peer`, except records of an update that `peer` has replaced.
fn backfill(store: &mut HistoryStore, peer: &HistoryReader) -> Result<(), StorageError> {
    let reader = store.get_reader();
    for request in reader.get_coverage().get_missing_records().into_iter().rev() {
        fetch_records(store, peer, request.index)?;
    }
    for request in reader.get_coverage().get_missing_periods() {
        if let Ok(response) = peer.read_period_response(request) {
            store.put_period(
                &store.get_anchor().unwrap().verify_period(request, response).unwrap(),
            )?;
        }
    }
    store.commit()?;
    for request in reader.get_coverage().get_missing_payloads() {
        fetch_payloads(store, peer, &request)?;
    }
    for request in reader.get_coverage().get_missing_blocks() {
        fetch_blocks(store, peer, request.index, 64 * 1024)?;
    }
    store.commit()
}
