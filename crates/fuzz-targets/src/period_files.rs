//! An import of an edited period file stores only the real history.

use std::io::Cursor;
use std::sync::{Arc, LazyLock};

use cassowary_storage::{HistoryStore, MemoryDisk, OfflineHistory, PeriodFileError};

use crate::Input;
use crate::fixture::{FIXTURE, KEEP_ALL};

/// The magic, the rest of the prefix, and its checksum. The prefix ends with the index's length and checksum.
const PREFIX_OFFSETS: [usize; 3] = [8, 60, 64];
const INDEX_ENTRY_BYTES: usize = 17;

static FILE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let history = OfflineHistory::open(Arc::new(FIXTURE.history_disk.copy_synced())).unwrap();
    let create_output = || Ok(Cursor::new(Vec::new()));
    let export = history.export_period(0, None::<Cursor<&[u8]>>, create_output, |_, _| {});
    export.unwrap().unwrap().1.unwrap().into_inner()
});

fn read_number(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?) as usize)
}

fn write_checksum(file: &mut [u8], offset: usize, range: std::ops::Range<usize>) -> Option<()> {
    let checksum = crc32fast::hash(file.get(range)?);
    file.get_mut(offset..offset + 4)?.copy_from_slice(&checksum.to_le_bytes());
    Some(())
}

/// Recomputes the checksums as a forger would, so that the edits reach the checks behind them.
fn repair_checksums(file: &mut [u8]) -> Option<()> {
    let [prefix_start, prefix_end, index_start] = PREFIX_OFFSETS;
    let index_end = index_start + INDEX_ENTRY_BYTES * read_number(file, prefix_end - 8)?;
    let mut item_start = index_end;
    for entry_end in (index_start..=index_end).step_by(INDEX_ENTRY_BYTES).skip(1) {
        let item_end = item_start + read_number(file, entry_end - 8)?;
        write_checksum(file, entry_end - 4, std::mem::replace(&mut item_start, item_end)..item_end);
    }
    write_checksum(file, prefix_end - 4, index_start..index_end)?;
    write_checksum(file, prefix_end, prefix_start..prefix_end)
}

pub fn check_import(input: &mut Input) {
    let edited_length = *input.choose(&[PREFIX_OFFSETS[2], 2048, FILE.len(), FILE.len()]);
    let mut file = input.edit(&FILE[..edited_length]);
    file.extend(&FILE[edited_length..]);
    if !input.draw_rare() {
        repair_checksums(&mut file);
    }
    let disk = Arc::<MemoryDisk>::default();
    let open_store =
        || HistoryStore::open(disk.clone(), FIXTURE.config.genesis_block_root, KEEP_ALL).unwrap();
    open_store().set_anchor(FIXTURE.history_anchor.clone()).unwrap();
    let mut history = OfflineHistory::open(disk.clone()).unwrap();
    let result = history.import_period(&mut Cursor::new(&file), |_, _| {});
    assert!(!matches!(result, Err(PeriodFileError::Storage(_) | PeriodFileError::Io(_))));
    assert!(
        file != *FILE || result.is_ok_and(|it| it.errors.is_empty() && it.added.payload_count > 0)
    );
    drop(history);
    let slots = FIXTURE.blocks.iter().map(|built| built.header.slot);
    FIXTURE.check_history(&open_store().get_reader(), slots);
}
