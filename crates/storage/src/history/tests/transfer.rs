//! Export to period files, and import from them.

use std::io::Cursor;

use super::*;
use crate::history::period_file::{IndexEntry, ItemKind};

static FILES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let history = open_history(CHAIN.create_holder(LAST_SLOT));
    history
        .get_finished_periods()
        .map(|period| export(&history, period, None).unwrap().unwrap())
        .collect()
});

fn open_history((store, disk): (HistoryStore, Arc<MemoryDisk>)) -> OfflineHistory {
    drop(store);
    OfflineHistory::open(disk).unwrap()
}

fn create_empty_directory(chain: &TestChain, anchor_slot: Slot) -> Arc<MemoryDisk> {
    let disk = Arc::<MemoryDisk>::default();
    chain.open_store(disk.clone(), KEEP_ALL).set_anchor(chain.get_anchor(anchor_slot)).unwrap();
    disk
}

/// Returns the new file, unless `previous` needs no change.
fn export(
    history: &OfflineHistory,
    period: u64,
    previous: Option<&[u8]>,
) -> Result<Option<Vec<u8>>, PeriodFileError> {
    let create_output = || Ok(Cursor::new(Vec::new()));
    let export = history.export_period(period, previous.map(Cursor::new), create_output, |_, _| {});
    Ok(export?.and_then(|(_, output)| output).map(Cursor::into_inner))
}

fn import(disk: &Arc<MemoryDisk>, file: &[u8]) -> Result<ImportReport, PeriodFileError> {
    OfflineHistory::open(disk.clone())?.import_period(&mut Cursor::new(file), |_, _| {})
}

fn find_item(file: &[u8], kind: ItemKind) -> (IndexEntry, usize) {
    let items = PeriodFileHeader::read(&mut &*file).unwrap().list_items();
    let (entry, offset) = items.into_iter().find(|(entry, _)| entry.id.kind == kind).unwrap();
    (entry, offset as usize)
}

fn assert_equals_holder(disk: &Arc<MemoryDisk>, slots: Range<Slot>) {
    let reader = CHAIN.open_store(disk.copy_synced().into(), KEEP_ALL).get_reader();
    for slot in CHAIN.blocks.iter().map(|it| it.header.slot).filter(|it| slots.contains(it)) {
        assert_eq!(reader.get_block(slot).unwrap(), HOLDER.get_block(slot).unwrap());
        assert_eq!(reader.get_payload(slot).ok(), HOLDER.get_payload(slot).ok(), "slot {slot}");
    }
    assert_eq!(reader.get_update(0).unwrap(), HOLDER.get_update(0).unwrap());
}

#[test]
fn import_restores_every_block_and_payload_and_a_rerun_adds_nothing() {
    let disk = create_empty_directory(&CHAIN, LAST_SLOT);
    for file in FILES.iter().rev() {
        assert!(import(&disk, file).unwrap().errors.is_empty());
    }
    // The last payload of period 4 needs a record of the unfinished period.
    assert_equals_holder(&disk, 0..33_300);
    for file in &FILES[..4] {
        let report = import(&disk, file).unwrap();
        assert_eq!((report.added, report.skipped_payload_count), Default::default());
    }
}

#[test]
fn import_counts_what_an_explicit_retention_will_delete() {
    for (share, retention, is_expired) in
        [("0", "0", true), ("0", "auto", false), ("1", "0", false)]
    {
        let (disk, retention) = (Arc::<MemoryDisk>::default(), retention.parse().ok());
        let options = crate::RetentionOptions {
            share: share.parse().ok(),
            block_retention: retention,
            payload_retention: retention,
        };
        options.apply(disk.clone(), CHAIN.builder.get_config().genesis_block_root, 1).unwrap();
        let mut store = CHAIN.open_store(disk.clone(), KEEP_ALL);
        store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
        store.update_share(super::shares::create_update("0")).unwrap();
        drop(store);
        let report = import(&disk, &FILES[0]).unwrap();
        let counts = PeriodFileHeader::read(&mut &FILES[0][..]).unwrap().count_items();
        assert!(counts.payload_count > 0 && report.added.block_chunk_count == 32, "{report:?}");
        let expected = if is_expired { (32, counts.payload_count) } else { (0, 0) };
        assert_eq!((report.expired.block_chunk_count, report.expired.payload_count), expected);
    }
}

#[test]
fn import_continues_after_a_power_loss_at_any_write() {
    for write_count in (0..).map(|exponent| 1 << exponent) {
        let disk = create_empty_directory(&CHAIN, 16_383);
        disk.fail_after(write_count);
        let is_finished = import(&disk, &FILES[0]).is_ok();
        let disk = Arc::new(disk.copy_synced());
        assert!(import(&disk, &FILES[0]).unwrap().errors.is_empty());
        assert_equals_holder(&disk, 0..8191);
        if is_finished {
            return assert!(write_count > 8);
        }
    }
}

#[test]
fn unusable_file_names_its_cause() {
    let (disk, file) = (create_empty_directory(&CHAIN, 16_383), &FILES[0]);
    let header = PeriodFileHeader::read(&mut &file[..]).unwrap();
    let flip_bit = |index: usize| [&file[..index], &[file[index] ^ 1], &file[index + 1..]].concat();
    let foreign = PeriodFileHeader { genesis_block_root: Root::ZERO, ..header.clone() };
    for (bytes, expected) in [
        (Vec::new(), "truncated, and ends within its header"),
        (file[..100].to_vec(), "truncated, and ends within its index"),
        ([b"\xef\xbb\xbf", &file[..]].concat(), "does not start as a file of `history export`"),
        (flip_bit(20), "damaged: its header fails"),
        (flip_bit(100), "damaged: its index fails"),
        (foreign.encode(), "of another network"),
        (PeriodFileHeader { period: 1, ..header }.encode(), "its index of items is invalid"),
        (FILES[1].clone(), "its period 1 has not ended"),
    ] {
        let message = import(&disk, &bytes).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn intact_items_of_a_damaged_or_truncated_file_are_imported() {
    let (disk, file) = (create_empty_directory(&CHAIN, 16_383), &FILES[0]);
    let (_, offset) = find_item(file, ItemKind::Payload);
    let mut damaged = file[..file.len() - 1].to_vec();
    damaged[offset] ^= 1;
    let report = import(&disk, &damaged).unwrap();
    assert!(matches!(
        report.errors[..],
        [PeriodFileError::Damaged(_), PeriodFileError::Truncated(_)]
    ));
    assert!(report.added.block_chunk_count == 32 && report.added.payload_count > 500);
    let report = import(&disk, &[&file[..], b"\n"].concat()).unwrap();
    assert_eq!(report.added.payload_count + report.skipped_payload_count, 2);
    assert_equals_holder(&disk, 0..8191);
}

#[test]
fn forged_items_with_valid_checksums_are_rejected() {
    for kind in [ItemKind::Period, ItemKind::Blocks, ItemKind::Records, ItemKind::Payload] {
        let (disk, mut file) = (create_empty_directory(&CHAIN, 16_383), FILES[0].clone());
        let mut header = PeriodFileHeader::read(&mut &file[..]).unwrap();
        // Records are read only where blocks fail.
        let kinds =
            if kind == ItemKind::Records { vec![ItemKind::Blocks, kind] } else { vec![kind] };
        for kind in &kinds {
            let (entry, offset) = find_item(&file, *kind);
            let bytes = &mut file[offset..][..entry.length as usize];
            bytes[bytes.len() / 2] ^= 1;
            let position = header.index.partition_point(|it| it.id < entry.id);
            header.index[position] = IndexEntry::new(entry.id, bytes);
        }
        let header = header.encode();
        file[..header.len()].copy_from_slice(&header);
        let errors = import(&disk, &file).unwrap().errors;
        assert!(errors.iter().all(|it| matches!(it, PeriodFileError::Rejected { .. })));
        assert_eq!(errors.len(), kinds.len(), "{kind:?}");
    }
}

#[test]
fn export_adds_to_an_existing_file_and_drops_none_of_its_items() {
    let holder = open_history(CHAIN.create_holder(16_383));
    let (mut store, disk) = CHAIN.create_holder(16_383);
    store.remove_blocks(0..3).unwrap();
    store.commit().unwrap();
    let pruned = open_history((store, disk));
    let partial_file = export(&pruned, 0, None).unwrap().unwrap();
    assert!(partial_file.len() < FILES[0].len());
    assert!(export(&holder, 0, Some(&partial_file)).unwrap().as_ref() == Some(&FILES[0]));
    assert!(export(&pruned, 0, Some(&FILES[0])).unwrap().is_none());

    let truncated_file = &FILES[0][..FILES[0].len() - 1];
    assert!(export(&pruned, 0, Some(truncated_file)).unwrap().as_ref() == Some(&FILES[0]));
    let mut damaged_file = FILES[0].clone();
    damaged_file[find_item(&FILES[0], ItemKind::Blocks).1] ^= 1;
    assert!(matches!(export(&pruned, 0, Some(&damaged_file)), Err(PeriodFileError::Damaged(_))));
    assert!(matches!(
        export(&holder, 0, Some(&FILES[1])),
        Err(PeriodFileError::OtherPeriod { .. })
    ));
}

#[test]
fn import_repairs_the_node_and_checks_the_items_that_it_has() {
    let (store, disk) = CHAIN.create_holder(16_383);
    let coverage = store.get_reader().get_coverage();
    damage_item(&coverage, get_part(&coverage, 1).blocks);
    disk.open_file("payloads-0000000512.data").unwrap().write_at(4300, b"damage").unwrap();
    let report = import(&disk, &FILES[0]).unwrap();
    assert_eq!((report.added.block_chunk_count, report.added.payload_count), (1, 1));
    assert_equals_holder(&disk, 0..8191);

    let (entry, offset) = find_item(&FILES[0], ItemKind::Payload);
    let mut file = FILES[0].clone();
    file[offset + 50] ^= 1;
    assert!(matches!(import(&disk, &file).unwrap().errors[..], [PeriodFileError::Damaged(_)]));
    let mut header = PeriodFileHeader::read(&mut &file[..]).unwrap();
    let position = header.index.partition_point(|it| it.id < entry.id);
    header.index[position] = IndexEntry::new(entry.id, &file[offset..][..entry.length as usize]);
    let header = header.encode();
    file[..header.len()].copy_from_slice(&header);
    assert!(matches!(import(&disk, &file).unwrap().errors[..], [PeriodFileError::Rejected { .. }]));
    let history = OfflineHistory::open(disk).unwrap();
    assert!(export(&history, 0, Some(&file)).unwrap().as_ref() == Some(&FILES[0]));
}
