//! Prints the size of history, and the single-core cost of each stage, at 300,000 validators.
//!
//! `cargo run --release -p cassowary-storage --example history_costs [SLOT_COUNT]`

use std::collections::BTreeMap;
use std::error::Error;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use cassowary_history::{ChunkContents, HistoryAnchor};
use cassowary_state::{BlockOptions, ChainBuilder};
use cassowary_storage::{BlockSource, HistoryOptions, HistoryStore, OsDisk, StorageError};
use cassowary_types::hash::hash_blocks;
use cassowary_types::{BlockRecord, Decode, Encode, SignedBeaconBlock, Slot, TreeHash};
use rand::{RngExt, SeedableRng};

type Fallible<T> = Result<T, Box<dyn Error>>;

struct Records(BTreeMap<Slot, BlockRecord>);

impl BlockSource for Records {
    fn get_first_slot(&self) -> Result<Option<Slot>, StorageError> {
        Ok(Some(0))
    }

    fn get_record_at(&self, slot: Slot) -> Result<Option<BlockRecord>, StorageError> {
        Ok(self.0.range(..=slot).next_back().map(|(_, record)| record.clone()))
    }
}

fn build_chain(slot_count: u64) -> Fallible<(Arc<HistoryAnchor>, Records)> {
    let mut builder = ChainBuilder::new(1, 300_000);
    let mut anchor = builder.get_anchor().clone();
    let genesis_record = anchor.state.create_block_record(
        anchor.block.clone(),
        anchor.checkpoint.root,
        anchor.state.get_field_roots(),
    );
    let mut records = BTreeMap::from([(0, genesis_record)]);
    for slot in (1..=slot_count).filter(|slot| slot % 100 != 50) {
        let block = builder.build_block(&BlockOptions {
            slot: Some(slot),
            participation: 0.98,
            late_fraction: 0.05,
            sync_participation: 0.98,
            builder_index: 0,
            ..BlockOptions::default()
        })?;
        records.insert(slot, block.to_record());
        anchor = block.to_anchor();
    }
    Ok((Arc::new(HistoryAnchor::new(&anchor, builder.get_config())), Records(records)))
}

/// Prints the microseconds for each of `unit_count` units, in each of three runs.
fn time_stage(
    name: &str,
    unit_count: usize,
    mut run: impl FnMut() -> Fallible<()>,
) -> Fallible<()> {
    print!("{name:<44}");
    for _ in 0..3 {
        let start = Instant::now();
        run()?;
        print!("{:>9.3}", start.elapsed().as_secs_f64() * 1e6 / unit_count as f64);
    }
    println!(" µs");
    Ok(())
}

fn main() -> Fallible<()> {
    let slot_count = std::env::args().nth(1).map_or(Ok(8192), |text| text.parse())?;
    let (anchor, records) = build_chain(slot_count)?;
    let open_store = |directory: &tempfile::TempDir| -> Fallible<HistoryStore> {
        let disk = Arc::new(OsDisk::open(directory.path())?);
        Ok(HistoryStore::open(
            disk,
            anchor.get_config().genesis_block_root,
            HistoryOptions::default(),
        )?)
    };
    let directory = tempfile::tempdir()?;
    let mut holder = open_store(&directory)?;
    holder.archive(anchor.clone(), &records)?;
    let reader = holder.get_reader();
    let requests: Vec<_> = (0..).map_while(|index| anchor.get_chunk_request(index)).collect();
    let read_responses = || requests.iter().map(|request| reader.read_chunk_response(*request));
    let responses = read_responses().collect::<Result<Vec<_>, _>>()?;
    let iter_responses = || requests.iter().copied().zip(&responses);
    let blocks: Vec<Vec<u8>> =
        records.0.values().map(|record| record.block.as_ssz_bytes()).collect();

    let print_size =
        |name: &str, byte_count| println!("{name:<44}{:>9} bytes a slot", byte_count / slot_count);
    print_size("SSZ blocks", blocks.iter().map(|block| block.len() as u64).sum());
    print_size("chunk responses", responses.iter().map(|response| response.len() as u64).sum());
    let read_records = || requests.iter().map(|request| reader.read_records_response(*request));
    let record_responses = read_records().collect::<Result<Vec<_>, _>>()?;
    print_size("records responses", record_responses.iter().map(|it| it.len() as u64).sum());
    print_size("data file", directory.path().join("data-0").metadata()?.len());

    let (input, mut output) = (vec![1; 64 * 1024], vec![0; 32 * 1024]);
    time_stage("1,000 SHA-256 tree nodes", 1024, || {
        (0..1000).for_each(|_| hash_blocks(&input, black_box(&mut output)));
        Ok(())
    })?;
    time_stage("SSZ decode and tree_hash, a block", blocks.len(), || {
        blocks.iter().try_for_each(|bytes| {
            black_box(
                SignedBeaconBlock::from_ssz_bytes(bytes)
                    .map_err(|_| "invalid block")?
                    .message
                    .tree_hash_root(),
            );
            Ok(())
        })
    })?;
    let verify_chunks = || {
        iter_responses().map(|(request, response)| anchor.verify_chunk(request, response.clone()))
    };
    time_stage("verify_chunk, a block", blocks.len(), || {
        Ok(verify_chunks().try_for_each(|result| result.map(drop))?)
    })?;
    time_stage("verify_records, a block", 20 * blocks.len(), || {
        let mut responses = (0..20).flat_map(|_| requests.iter().zip(&record_responses));
        Ok(responses.try_for_each(|(request, response)| {
            anchor.verify_records(*request, response.clone()).map(drop)
        })?)
    })?;
    time_stage("read_records_response, a block", blocks.len(), || {
        Ok(read_records().try_for_each(|result| result.map(drop))?)
    })?;
    let chunks = verify_chunks().collect::<Result<Vec<_>, _>>()?;
    time_stage("put_chunk and commit (wall time), a block", blocks.len(), || {
        let directory = tempfile::tempdir()?;
        let mut store = open_store(&directory)?;
        chunks.iter().try_for_each(|chunk| store.put_chunk(chunk))?;
        Ok(store.commit()?)
    })?;
    time_stage("read_chunk_response, a block", blocks.len(), || {
        Ok(read_responses().try_for_each(|result| result.map(drop))?)
    })?;
    time_stage("decode to blocks and encode, a block", blocks.len(), || {
        iter_responses().try_for_each(|(request, response)| {
            assert_eq!(ChunkContents::decode(request, response)?.encode()?, *response);
            Ok(())
        })
    })?;

    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let slots: Vec<Slot> = (0..50_000).map(|_| random.random_range(0..anchor.get_slot())).collect();
    slots.iter().try_for_each(|slot| -> Fallible<()> {
        Ok(reader.get_record(*slot, None)?.verify(*slot, anchor.get_data().root)?)
    })?;
    time_stage("get_record, uniform slots", slots.len(), || {
        Ok(slots.iter().try_for_each(|slot| reader.get_record(*slot, None).map(drop))?)
    })?;
    let range_starts = (0..anchor.get_slot().saturating_sub(256)).step_by(256);
    time_stage("get_records of 256 slots, a record", range_starts.clone().count() * 256, || {
        Ok(range_starts
            .clone()
            .try_for_each(|slot| reader.get_records(slot, 256, None).map(drop))?)
    })
}
