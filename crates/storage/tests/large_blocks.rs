//! Measures the whole process, so this file has only one test.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::sync::Arc;

use cassowary_history::HistoryAnchor;
use cassowary_state::{BlockOptions, ChainBuilder};
use cassowary_storage::{BlockSource, HistoryOptions, HistoryStore, OsDisk, StorageError};
use cassowary_types::{BlockRecord, Slot, TreeHash, ValidatorIndex, VariableList};

/// With the offender of each block, they are the most that a vote can have.
const COMMON_SIGNER_COUNT: ValidatorIndex = 32_767;
/// The headroom of the memory budget. The chunk's decoded blocks take 125 MiB.
const MAX_GROWTH_MIB: usize = 96;

fn list_signers(offender_number: usize) -> Vec<ValidatorIndex> {
    (0..COMMON_SIGNER_COUNT).chain([COMMON_SIGNER_COUNT + offender_number as u32]).collect()
}

fn set_signers(record: &mut BlockRecord, signers: &[ValidatorIndex]) {
    let indices = VariableList::new(signers.iter().copied().map(u64::from).collect()).unwrap();
    for slashing in Arc::make_mut(&mut record.block).message.body.attester_slashings.iter_mut() {
        slashing.attestation_1.attesting_indices = indices.clone();
        slashing.attestation_2.attesting_indices = indices.clone();
    }
}

/// The records lack the signers of their slashings until they are read.
struct LargeBlocks(Vec<BlockRecord>);

impl BlockSource for LargeBlocks {
    fn get_first_slot(&self) -> Result<Option<Slot>, StorageError> {
        Ok(Some(0))
    }

    fn get_record_at(&self, slot: Slot) -> Result<Option<BlockRecord>, StorageError> {
        let index = self.0.partition_point(|record| record.block.message.slot <= slot) - 1;
        let mut record = self.0[index].clone();
        set_signers(&mut record, &list_signers(index));
        Ok(Some(record))
    }
}

fn read_peak_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() / 1024
}

#[test]
fn archiving_and_extending_a_chunk_of_large_blocks_stays_within_the_headroom() {
    let mut builder = ChainBuilder::new(7, 1_000_000);
    let (config, genesis) = (builder.get_config().clone(), builder.get_anchor().clone());
    let (root, field_roots) = (genesis.checkpoint.root, genesis.state.get_field_roots());
    let mut source =
        LargeBlocks(vec![genesis.state.create_block_record(genesis.block, root, field_roots)]);
    let mut anchors = Vec::new();
    for anchor_slot in [240, 250] {
        let anchor = loop {
            let slashing = builder.build_attester_slashing(&list_signers(source.0.len()));
            let options = BlockOptions { attester_slashings: vec![slashing], ..Default::default() };
            let built = builder.build_block(&options).unwrap();
            let mut record = built.to_record();
            set_signers(&mut record, &[]);
            source.0.push(record);
            if built.header.slot >= anchor_slot {
                break built.to_anchor();
            }
        };
        anchors.push(Arc::new(HistoryAnchor::new(&anchor, &config)));
    }

    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(OsDisk::open(directory.path()).unwrap());
    let mut store = HistoryStore::open(disk, root, HistoryOptions::default()).unwrap();
    let start_mib = read_peak_mib();
    for anchor in anchors {
        let slot = anchor.get_slot();
        assert_eq!(store.archive(anchor, &source).unwrap(), slot);
        let growth_mib = read_peak_mib() - start_mib;
        assert!(growth_mib < MAX_GROWTH_MIB, "archiving up to slot {slot} took {growth_mib} MiB");
    }
    for record in source.0.iter().step_by(49) {
        let block = store.get_reader().get_block(record.block.message.slot).unwrap();
        assert_eq!(block.message.tree_hash_root(), record.root);
    }
}
