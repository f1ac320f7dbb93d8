//! Opens the chain store and rebuilds its table from one scan of the log.

use std::collections::BTreeMap;
use std::sync::Arc;

use cassowary_types::{Checkpoint, NetworkConfig, Root, Slot, get_start_slot};

use super::anchor::{get_state_file_name, parse_state_root};
use super::block_table::BlockTable;
use super::index::{Finality, Index};
use super::keys::{KEYS_FILE_NAME, read_registry};
use super::log::{LOG_PREFIX, Location, Log, LogDirectory, LogKey, LogKind, list_segments};
use super::migration::{Promotion, RecordVerifier, UnverifiedRecords, migrate_log};
use super::payloads::find_payload_end_slot;
use super::preamble::PREAMBLE_BYTES;
use super::record_file::{RecordDirectory, RecordKind};
use super::summary::{ChainSummary, SUMMARY_PREFIX, list_copies, load_summary};
use super::table::{Column, RUN_PREFIX, Table};
use super::{ChainStore, Shared, ignore_damage, list_file_numbers, parse_file_number};
use crate::{Disk, PayloadStore, StorageError};

/// What a scan of the log finds beside the intact blocks.
#[derive(Default)]
struct ScanResult {
    /// In log order.
    finalities: Vec<Finality>,
    damaged_blocks: BTreeMap<Root, (LogKey, Location)>,
    unverified: UnverifiedRecords,
}

impl ChainStore {
    /// Like `open_with_payloads`, with the payloads in `disk` too. It is for a store without a history,
    /// such as the generator's. A later `open_with_payloads` moves them.
    pub fn open(disk: Arc<dyn Disk>, config: &NetworkConfig) -> Result<Self, StorageError> {
        let payloads = PayloadStore::new(disk.clone(), config.genesis_block_root);
        Self::open_with_payloads(disk, config, payloads)
    }

    /// Opens the store in `disk`, which may be empty, and migrates the log of an earlier release. The files of
    /// another network or of an unknown format version are refused before anything is written.
    pub fn open_with_payloads(
        disk: Arc<dyn Disk>,
        config: &NetworkConfig,
        payloads: PayloadStore,
    ) -> Result<Self, StorageError> {
        Self::open_at_floor(disk, config, payloads, None, None)
    }

    /// Fails if `disk` is of another network or of an unknown format, and returns whether an open would migrate it.
    /// It changes nothing.
    pub fn check_directory(disk: Arc<dyn Disk>, genesis_root: Root) -> Result<bool, StorageError> {
        let names = disk.list_files()?;
        check_files(disk, genesis_root, &names)?;
        Ok(!list_file_numbers(&names, LOG_PREFIX).is_empty())
    }

    /// Makes the trusted `floor` the finalized checkpoint if it is newer and the files hold its state, as after the
    /// loss of its finality record. Also stores what `verifier` accepts of a migration's unverified records.
    /// Call it before any other use of the store.
    pub fn recover_floor(
        self,
        floor: Option<Checkpoint>,
        verifier: &dyn RecordVerifier,
    ) -> Result<Self, StorageError> {
        let floor = floor.filter(|it| Some(it.epoch) > self.get_finalized().map(|it| it.epoch));
        if floor.is_none() && !self.0.index.read().has_unverified_records {
            return Ok(self);
        }
        let Shared { directory, config, payloads, .. } = &*self.0;
        let (disk, config, payloads) = (directory.disk.clone(), config.clone(), payloads.clone());
        drop(self);
        Self::open_at_floor(disk, &config, payloads, floor, Some(verifier))
    }

    /// Returns whether the file of the state from which `load_anchor` replays is stored.
    pub fn has_base_state(&self) -> bool {
        let finality = self.0.index.read().finality;
        finality.is_some_and(|it| self.has_state(it.base_root))
    }

    fn open_at_floor(
        disk: Arc<dyn Disk>,
        config: &NetworkConfig,
        payloads: PayloadStore,
        floor: Option<Checkpoint>,
        verifier: Option<&dyn RecordVerifier>,
    ) -> Result<Self, StorageError> {
        let (directory, log_directory, names) = open_directories(disk, config, &payloads)?;
        let payload_segments = payloads.list_segments()?;
        let (table, mut index, mut summary) =
            load_table(&directory, config, &names, &payload_segments);
        index.unlisted_payload_end_slot = find_payload_end_slot(&payloads, &payload_segments)?;

        let blocks = BlockTable::new(table);
        let mut scan =
            ScanResult { finalities: Vec::from_iter(index.finality), ..Default::default() };
        let (segments, start) = (list_segments(&names), summary.as_ref().map(|it| it.0));
        let mut log = Log::recover(
            log_directory.clone(),
            &segments,
            start,
            |key, location, is_intact| match (key.kind, is_intact) {
                (LogKind::Block, true) => {
                    blocks.insert_block(key.root, key.number, key.linked_root, location);
                    summary
                        .iter_mut()
                        .for_each(|it| it.1.later_blocks.push((key.number, key.root)));
                }
                (LogKind::Block, false) => {
                    _ = scan.damaged_blocks.insert(key.root, (key, location))
                }
                (LogKind::Finality, _) => {
                    scan.finalities.push(Finality::from_record(key, location))
                }
                (_, true) => scan.unverified.insert(key, location),
                (_, false) => {}
            },
        )?;
        index.has_unverified_records = !scan.unverified.is_empty();

        let mut has_added_finalized_blocks = false;
        if let Some(verifier) = verifier.filter(|_| index.has_unverified_records)
            && let Some(registry) = ignore_damage(read_registry(&directory))?
        {
            let promotion = Promotion { verifier, registry, blocks: &blocks, payloads: &payloads };
            if let Some(checkpoint) = floor.or(scan.finalities.last().map(|it| it.checkpoint)) {
                has_added_finalized_blocks =
                    scan.unverified.promote_blocks(&promotion, &mut log, checkpoint.root)?;
            }
            scan.unverified.promote_payloads(&promotion, &log)?;
            index.unlisted_payload_end_slot =
                find_payload_end_slot(&payloads, &payloads.list_segments()?)?;
        }
        recover_states(&directory, &names, &blocks)?;
        let finality = select_finality(&blocks, &mut log, &scan.finalities, floor)?;
        // A damaged block before the base state stays listed, as in a running node. No replay needs it, and it
        // links earlier blocks that the history can still lack.
        if let Some(Finality { checkpoint, .. }) = finality.filter(|it| is_complete(&blocks, it)) {
            while let Some((key, location)) =
                scan.damaged_blocks.remove(&blocks.find_absent_ancestor(checkpoint.root))
            {
                has_added_finalized_blocks = true;
                blocks.insert_block(key.root, key.number, key.linked_root, location);
            }
        }

        let store = Self(Arc::new(Shared {
            directory,
            log_directory,
            payloads,
            config: config.clone(),
            jobs: Default::default(),
            detached: None.into(),
            log: log.into(),
            blocks,
            index: index.into(),
            summary: None.into(),
            kept_anchor: None.into(),
            keys: Arc::default(),
        }));
        store.complete_table(finality, summary.map(|it| it.1), &scan.unverified)?;
        // The chain expects only unfinalized blocks among a summary's later ones.
        if has_added_finalized_blocks {
            store.invalidate_summary();
        }
        Ok(store)
    }

    /// Detaches or drops the blocks that do not descend from `finality`, and lists the payloads of the others.
    fn complete_table(
        &self,
        finality: Option<Finality>,
        mut summary: Option<ChainSummary>,
        unverified: &UnverifiedRecords,
    ) -> Result<(), StorageError> {
        if let Some(segment) = summary.as_ref().and_then(|it| it.first_detached_segment) {
            self.pin_detached_records(segment);
        }
        unverified.iter().for_each(|(key, location)| self.detach_record(key, location));
        let finalized_slot = finality.map(|it| get_start_slot(it.checkpoint.epoch));
        let mut keys = self.0.blocks.list_parentless_blocks();
        keys.retain(|(slot, _)| Some(*slot) > finalized_slot);
        self.detach_branches(keys);

        let has_summary_finality = self.get_finalized() == finality.map(|it| it.checkpoint);
        finality.into_iter().for_each(|it| self.apply_finality(it, Default::default()));
        let (table, mut later_payloads) = (self.get_table(), Vec::new());
        summary.iter_mut().for_each(|it| it.later_blocks.sort_unstable());
        // A summary lists its blocks without a payload.
        let column = if summary.is_some() { Column::MissingPayload } else { Column::Block };
        let later_blocks = summary.iter().flat_map(|it| it.later_blocks.iter().copied());
        for key in table.iter_keys(column, 0..Slot::MAX).chain(later_blocks) {
            if table.has_key(Column::Block, key)
                && self.find_stored_payload(key, self.find_imported_key(key.1).is_some())?
            {
                later_payloads.extend(summary.as_ref().map(|_| key.1));
            }
        }
        let summary = summary.filter(|_| has_summary_finality);
        *self.0.summary.lock() = summary.map(|it| ChainSummary { later_payloads, ..it });
        self.release_files();
        Ok(())
    }
}

/// Checks the network and the format of the files `names`, and also returns whether the log has one of its own.
fn check_files(
    disk: Arc<dyn Disk>,
    genesis_root: Root,
    names: &[String],
) -> Result<(RecordDirectory, LogDirectory, bool), StorageError> {
    let (log_directory, has_own_log) = LogDirectory::open(disk.clone(), genesis_root, names)?;
    let has_preamble = |name: &&String| {
        parse_file_number(name, LOG_PREFIX).is_some()
            || parse_state_root(name).is_some()
            || *name == KEYS_FILE_NAME
    };
    let directory =
        RecordDirectory::open(disk, genesis_root, names.iter().filter(has_preamble), has_own_log)?;
    Ok((directory, log_directory, has_own_log))
}

/// Checks and migrates the files of `disk`, and returns their names afterwards.
fn open_directories(
    disk: Arc<dyn Disk>,
    config: &NetworkConfig,
    payloads: &PayloadStore,
) -> Result<(RecordDirectory, LogDirectory, Vec<String>), StorageError> {
    let mut names = disk.list_files()?;
    let (directory, log_directory, has_own_log) =
        check_files(disk, config.genesis_block_root, &names)?;
    payloads.move_from(&directory.disk)?;
    if migrate_log(&directory, &log_directory, payloads, &names)? {
        names = directory.disk.list_files()?;
    } else if has_own_log {
        log_directory.save_secret()?;
    }
    Ok((directory, log_directory, names))
}

/// Returns the table of the newest intact summary, with that summary and where its replay starts, or else an
/// empty table.
fn load_table(
    directory: &RecordDirectory,
    config: &NetworkConfig,
    names: &[String],
    payload_segments: &[Slot],
) -> (Table, Index, Option<(Location, ChainSummary)>) {
    let [next_run_number, next_summary_number] = [RUN_PREFIX, SUMMARY_PREFIX]
        .map(|it| list_file_numbers(names, it).last().map_or(0, |last| last.saturating_add(1)));
    let (mut table, mut index) = (Table::new(directory.clone(), next_run_number), Index::default());
    index.next_summary_number =
        next_summary_number.checked_sub(1).map_or(0, |last| list_copies(last).end);
    let schedule_digest = config.schedule.get_digest(cassowary_types::Epoch::MAX);
    for number in list_file_numbers(names, SUMMARY_PREFIX).into_iter().rev() {
        match load_summary(
            directory,
            (number, schedule_digest),
            names,
            payload_segments,
            &mut table,
        ) {
            Ok((files, position, summary)) => {
                index.segment_pin = files.segment_pin.clone();
                (index.finality, index.summary_files) = (Some(position.finality), Some(files));
                return (table, index, Some((position.replay_start, summary)));
            }
            Err(error) => tracing::info!(%error, "ignoring a summary"),
        }
    }
    (table, index, None)
}

/// Returns whether the base state of `finality` is stored, and every block from there to its checkpoint.
fn is_complete(blocks: &BlockTable, finality: &Finality) -> bool {
    blocks.find_key(Column::State, finality.base_root).is_some_and(|base_key| {
        blocks.iter_search_path(finality.checkpoint.root, base_key.0).any(|it| it == base_key)
    })
}

/// Returns the finality that applies. If that is `floor`, it appends a record for it.
fn select_finality(
    blocks: &BlockTable,
    log: &mut Log,
    finalities: &[Finality],
    floor: Option<Checkpoint>,
) -> Result<Option<Finality>, StorageError> {
    // A power loss during `finalize` can keep the finality record and lose an earlier block.
    // That checkpoint was never reported, so the one before it applies.
    let stored =
        finalities.iter().rfind(|it| is_complete(blocks, it)).or(finalities.last()).copied();
    let Some(floor) = floor.filter(|it| Some(it.epoch) > stored.map(|it| it.checkpoint.epoch))
    else {
        return Ok(stored);
    };
    let has_conflict = stored.is_some_and(|Finality { checkpoint, .. }| {
        let slot = get_start_slot(checkpoint.epoch);
        let ancestor = blocks.iter_search_path(floor.root, slot).last();
        ancestor.is_some_and(|key| key.0 <= slot && key.1 != checkpoint.root)
    });
    let Some((_, base_root)) = blocks.find_base_key(floor.root).filter(|_| !has_conflict) else {
        return Ok(stored);
    };
    let key = Finality::build_key(floor, base_root);
    let location = log.append(key, Default::default())?;
    log.prepare_sync(true)()?;
    Ok(Some(Finality::from_record(key, location)))
}

/// Makes `Column::State` list the intact state files among the sorted `names`. Those that a summary
/// lists are checked when they are read.
fn recover_states(
    directory: &RecordDirectory,
    names: &[String],
    blocks: &BlockTable,
) -> Result<(), StorageError> {
    for key in blocks.table.iter_keys(Column::State, 0..Slot::MAX) {
        if names.binary_search(&get_state_file_name(key.1)).is_err() {
            blocks.table.remove(Column::State, key);
        }
    }
    for name in names {
        let key = parse_state_root(name).and_then(|root| blocks.find_key(Column::Block, root));
        let key = key.filter(|key| !blocks.table.has_key(Column::State, *key));
        if (key.is_some() || name == KEYS_FILE_NAME)
            && let Some(file) = directory.open_file(name)?
        {
            if let Some(key) = key {
                let body = ignore_damage(file.read(PREAMBLE_BYTES, RecordKind::State, key.1))?;
                blocks.table.set_member(Column::State, key, body.is_some());
            }
            // A killed process may have left the file in the page cache only.
            file.sync()?;
        }
    }
    Ok(())
}
