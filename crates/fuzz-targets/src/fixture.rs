//! One valid chain, and the stores of a node that followed it.

use std::sync::{Arc, LazyLock};

use cassowary_history::HistoryAnchor;
use cassowary_protocol::chain::ImportOutcome;
use cassowary_protocol::{Chain, ChainSnapshot};
use cassowary_state::{Anchor, BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions};
use cassowary_storage::{
    ChainStore, HistoryOptions, HistoryReader, HistoryStore, MemoryDisk, Retention,
};
use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::{NetworkConfig, PayloadStatus, Schedule, Slot};

pub const KEY_SEED: u64 = 7;
pub const VALIDATOR_COUNT: usize = 256;
pub const KEEP_ALL: HistoryOptions = HistoryOptions { payload_retention: Retention::All };

/// A finished period with blocks at both ends, and the start of the next, which is of the latest chain version.
pub static FIXTURE: LazyLock<Fixture> =
    LazyLock::new(|| Fixture::new((1..=100).chain(250..=270).chain(8180..=8330)));

pub struct Fixture {
    pub config: NetworkConfig,
    pub blocks: Vec<BuiltBlock>,
    pub snapshot: Arc<ChainSnapshot>,
    pub history_anchor: Arc<HistoryAnchor>,
    pub chain_store: ChainStore,
    pub reader: HistoryReader,
    pub chain_disk: Arc<MemoryDisk>,
    pub history_disk: Arc<MemoryDisk>,
}

fn build_options(builder: &ChainBuilder, slot: Slot) -> BlockOptions {
    let mut options = BlockOptions {
        slot: Some(slot),
        parent_status: if slot % 7 == 3 { PayloadStatus::Empty } else { PayloadStatus::Full },
        participation: 0.95,
        late_fraction: 0.1,
        sync_participation: 0.9,
        builder_index: if slot.is_multiple_of(3) { SELF_BUILD_INDEX } else { 0 },
        ..BlockOptions::default()
    };
    if slot % 256 == 2 {
        let index = slot as u32 / 256;
        options.proposer_slashings.push(builder.build_proposer_slashing(index));
        options.attester_slashings.push(builder.build_attester_slashing(&[index + 99, 255]));
    }
    options
}

impl Fixture {
    fn new(slots: impl Iterator<Item = Slot>) -> Self {
        let options = GenesisOptions {
            seed: KEY_SEED,
            validator_count: VALIDATOR_COUNT,
            ..GenesisOptions::create_version_1()
        };
        let schedule = Schedule::new(vec![options.derive_upgrade(256)]).unwrap();
        let mut builder = ChainBuilder::with_options(&GenesisOptions { schedule, ..options });
        let config = builder.get_config().clone();
        let (chain_disk, history_disk) = <(Arc<MemoryDisk>, Arc<MemoryDisk>)>::default();
        let chain_store = ChainStore::open(chain_disk.clone(), &config).unwrap();
        chain_store.initialize(builder.get_anchor()).unwrap();
        let mut chain = Chain::open(config.clone(), chain_store.clone()).unwrap();
        // The slot of a slashed proposer stays skipped.
        let blocks: Vec<_> = (slots.filter(|slot| slot % 37 != 5))
            .filter_map(|slot| builder.build_block(&build_options(&builder, slot)).ok())
            .collect();
        for built in &blocks {
            // Crossing a long gap takes the regeneration budget of several slots.
            let mut outcomes = (built.header.slot..built.header.slot + 16)
                .map(|slot| chain.import_block(built.block.clone(), slot, true).unwrap().outcome);
            assert!(outcomes.any(|outcome| outcome == ImportOutcome::Imported));
            chain.import_payload(&built.envelope).unwrap();
            chain.update_head().unwrap();
        }
        chain_store.sync().unwrap();
        let history_anchor = Arc::new(HistoryAnchor::new(chain.get_finalized_anchor(), &config));
        let mut history =
            HistoryStore::open(history_disk.clone(), config.genesis_block_root, KEEP_ALL).unwrap();
        // The chain store keeps copies of its own, so that each directory can be damaged alone.
        let mut batch = history.get_payload_store().begin_batch();
        for built in &blocks {
            batch.put(built.header.slot, built.root, &built.envelope.encode()).unwrap();
        }
        batch.commit().unwrap();
        history.archive(history_anchor.clone(), &chain_store).unwrap();
        let (snapshot, reader) = (chain.get_snapshot(), history.get_reader());
        assert!(reader.get_coverage().is_complete() && history_anchor.get_slot() > 8192);
        Self {
            config,
            blocks,
            snapshot,
            history_anchor,
            chain_store,
            reader,
            chain_disk,
            history_disk,
        }
    }

    pub fn get_anchor(&self) -> &Anchor {
        &self.snapshot.finalized
    }

    /// Requires each answer of `reader` about `slots` to be unavailable or the fixture's.
    pub fn check_history(&self, reader: &HistoryReader, slots: impl Iterator<Item = Slot>) {
        let (expected, root) = (&self.reader, Some(self.get_anchor().checkpoint.root));
        for slot in slots {
            check_answer(reader.get_record(slot, root), || expected.get_record(slot, root));
            check_answer(reader.get_block(slot), || expected.get_block(slot));
            check_answer(reader.get_payload(slot), || expected.get_payload(slot));
        }
        for request in (0..).map_while(|index| self.history_anchor.get_chunk_request(index)) {
            let get_expected = || expected.read_chunk_response(request);
            check_answer(reader.read_chunk_response(request), get_expected);
            let get_expected = || expected.read_records_response(request);
            check_answer(reader.read_records_response(request), get_expected);
        }
        for period in [0, 1] {
            check_answer(reader.get_update(period), || expected.get_update(period));
        }
    }
}

fn check_answer<T: PartialEq, E>(answer: Result<T, E>, get_expected: impl Fn() -> Result<T, E>) {
    assert!(answer.is_err() || answer.ok() == get_expected().ok(), "the answer is wrong");
}
