//! Opens the chain store and rebuilds its index from whatever reached the disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Checkpoint, NetworkConfig, Slot, TreeHash, get_start_slot};

use super::anchor::{STATE_PREFIX, get_state_file_name, parse_state_root};
use super::block_table::BlockTable;
use super::index::{Finality, Index};
use super::keys::{KEYS_FILE_NAME, read_registry};
use super::log::{Log, SEGMENT_PREFIX};
use super::record_file::{RecordDirectory, RecordKey, RecordKind};
use super::salvage::SalvagedRecords;
use super::summary::{SUMMARY_PREFIX, load_summary};
use super::table::{Column, RUN_PREFIX, Table};
use super::{ChainStore, Shared, list_file_numbers};
use crate::{Disk, HistoryReader, StorageError};

impl ChainStore {
    /// Opens the store in `disk`, which may be empty. The files of another network or format
    /// version are refused before anything is written.
    pub fn open(disk: Arc<dyn Disk>, config: &NetworkConfig) -> Result<Self, StorageError> {
        Self::open_with_floor(disk, config, None)
    }

    /// Makes `finality_floor` the finalized checkpoint if it is newer and the files hold its state, as after
    /// damage to its finality record or to an earlier header. Call it before any other use of the store.
    pub fn recover_floor(self, finality_floor: Option<Checkpoint>) -> Result<Self, StorageError> {
        if finality_floor.map(|it| it.epoch) <= self.get_finalized().map(|it| it.epoch) {
            return Ok(self);
        }
        let (disk, config) = (self.0.directory.disk.clone(), self.0.config.clone());
        drop(self);
        Self::open_with_floor(disk, &config, finality_floor)
    }

    /// Like `recover_floor`, for the anchor of `history`, if damage has left no finalized state. That
    /// replaces a floor that is lost or old.
    pub fn recover_archived_finality(self, history: &HistoryReader) -> Result<Self, StorageError> {
        let finality = self.0.index.read().finality;
        if finality.is_some_and(|it| self.has_state(it.base_root)) {
            return Ok(self);
        }
        self.recover_floor(history.get_coverage().get_anchor_header().map(|header| Checkpoint {
            epoch: header.slot.div_ceil(SLOTS_PER_EPOCH),
            root: header.tree_hash_root(),
        }))
    }

    fn open_with_floor(
        disk: Arc<dyn Disk>,
        config: &NetworkConfig,
        finality_floor: Option<Checkpoint>,
    ) -> Result<Self, StorageError> {
        let names = disk.list_files()?;
        let mut checked_names = names.clone();
        checked_names.retain(|name| {
            name.starts_with(SEGMENT_PREFIX)
                || name.starts_with(STATE_PREFIX)
                || name == KEYS_FILE_NAME
        });
        let directory = RecordDirectory::open(disk, config.genesis_block_root, &checked_names)?;

        let [next_run_number, next_summary_number] = [RUN_PREFIX, SUMMARY_PREFIX].map(|it| {
            list_file_numbers(&names, it).last().map_or(0, |last| last.saturating_add(1))
        });
        let mut table = Table::new(directory.clone(), next_run_number);
        let mut index = Index::default();
        index.next_summary_number = next_summary_number;
        let (mut replay_start, mut summary) = (None, None);
        for number in list_file_numbers(&names, SUMMARY_PREFIX).into_iter().rev() {
            match load_summary(&directory, number, &names, &mut table) {
                Ok((files, position, loaded)) => {
                    index.segment_pin = files.segment_pin.clone();
                    (index.finality, index.summary_files) = (Some(position.finality), Some(files));
                    replay_start = Some(position.replay_start);
                    summary = Some(loaded);
                    break;
                }
                Err(error) => tracing::info!(%error, "ignoring a summary"),
            }
        }

        let (blocks, mut log) = (BlockTable::new(table), Log::new(directory.clone()));
        let mut finalities = Vec::from_iter(index.finality);
        let segments = list_file_numbers(&names, SEGMENT_PREFIX);
        // The replacement of a damaged block follows that block's payload.
        let mut early_payloads = BTreeMap::new();
        let mut index_record = |key: RecordKey, location| match key.kind {
            RecordKind::Block => {
                blocks.insert_block(key.root, key.number, key.linked_root, location);
                if let Some((_, location)) = early_payloads.remove(&key.root) {
                    blocks.set_payload_location(key.root, location);
                }
                summary.iter_mut().for_each(|it| it.later_blocks.push((key.number, key.root)));
            }
            RecordKind::Payload => {
                match blocks.find_key(Column::Block, key.root) {
                    Some(_) => blocks.set_payload_location(key.root, location),
                    None => _ = early_payloads.insert(key.root, (key.number, location)),
                }
                summary.iter_mut().for_each(|it| it.later_payloads.push(key.root));
            }
            _ => {}
        };
        let visit = |key: RecordKey, location| match key.kind {
            RecordKind::Finality => finalities.push(Finality::from_record(key, location)),
            _ => index_record(key, location),
        };
        let mut damaged_blocks = BTreeMap::new();
        let torn_ends = log.recover(&segments, replay_start, visit, |key, location| {
            if key.kind == RecordKind::Block {
                damaged_blocks.insert(key.root, (key, location));
            }
        })?;
        let mut has_salvaged_records = false;
        if let Some(checkpoint) = finality_floor.or(finalities.last().map(|it| it.checkpoint))
            && let Some(records) = SalvagedRecords::scan(
                &directory,
                config,
                &blocks,
                &torn_ends,
                |key| key.number <= get_start_slot(checkpoint.epoch),
                || read_registry(&directory),
            )?
        {
            records.restore_chain(checkpoint.root, |key, body| {
                has_salvaged_records = true;
                index_record(key, log.append(key, body)?);
                log.prepare_write()()
            })?;
            log.prepare_sync()()?;
        }
        recover_states(&directory, &names, &blocks)?;

        // A power loss during `finalize` can keep the finality record and lose an earlier block.
        // That checkpoint was never reported, so the one before it applies.
        let is_complete = |finality: &Finality| {
            blocks.find_key(Column::State, finality.base_root).is_some_and(|base_key| {
                blocks
                    .iter_search_path(finality.checkpoint.root, base_key.0)
                    .any(|it| it == base_key)
            })
        };
        let mut finality =
            finalities.iter().copied().rfind(is_complete).or(finalities.last().copied());
        if let Some(key) = finality_floor.and_then(|it| build_floor_key(&blocks, it, finality)) {
            finality = Some(Finality::from_record(key, log.append(key, Default::default())?));
            log.prepare_sync()()?;
        }
        // A damaged block before the base state stays listed, as in a running node. No replay needs it, and it
        // links earlier blocks whose payloads the history can still lack.
        if let Some(Finality { checkpoint, .. }) = finality.filter(is_complete) {
            while let Some((key, location)) =
                damaged_blocks.remove(&blocks.find_absent_ancestor(checkpoint.root))
            {
                has_salvaged_records = true;
                index_record(key, location);
            }
        }
        summary.iter_mut().for_each(|it| it.later_blocks.sort_unstable());
        let finalized_slot = finality.map_or(0, |it| get_start_slot(it.checkpoint.epoch));
        let first_dropped_segment = (early_payloads.into_values())
            .filter_map(|(slot, location)| (slot > finalized_slot).then_some(location.segment))
            .chain(blocks.find_first_detached_segment(finalized_slot))
            .chain(torn_ends.first().map(|it| it.segment))
            .chain(summary.as_ref().and_then(|it| it.first_dropped_segment))
            .min();
        let store = Self(Arc::new(Shared {
            summary: summary.into(),
            directory,
            config: config.clone(),
            jobs: Default::default(),
            dropped: None.into(),
            log: log.into(),
            blocks,
            index: index.into(),
            keys: Arc::default(),
        }));
        // The chain expects only unfinalized blocks among a summary's later ones.
        if has_salvaged_records {
            store.invalidate_summary();
        }
        if let Some(segment) = first_dropped_segment {
            store.register_dropped_records(segment);
        }
        match finality {
            Some(finality) => store.apply_finality(finality, Default::default()),
            // No block has this root, so none is kept.
            None => store.0.blocks.remove_orphans(Default::default(), 0, Default::default()),
        }
        store.release_files();
        Ok(store)
    }
}

/// Returns the key of a finality record for `floor`, unless no stored state precedes it or it conflicts
/// with `stored`.
fn build_floor_key(
    blocks: &BlockTable,
    floor: Checkpoint,
    stored: Option<Finality>,
) -> Option<RecordKey> {
    let has_conflict = stored.is_some_and(|Finality { checkpoint, .. }| {
        let slot = get_start_slot(checkpoint.epoch);
        let ancestor = blocks.iter_search_path(floor.root, slot).last();
        ancestor.is_some_and(|key| key.0 <= slot && key.1 != checkpoint.root)
    });
    let (_, base_root) = blocks.find_base_key(floor.root).filter(|_| !has_conflict)?;
    Some(Finality::build_key(floor, base_root))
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
            file.scan(|_, record| {
                if let Some(key) =
                    key.filter(|it| (record.kind, record.root) == (RecordKind::State, it.1))
                {
                    blocks.table.set_member(Column::State, key, true);
                }
            })?;
            // A killed process may have left the file in the page cache only.
            file.sync()?;
        }
    }
    Ok(())
}
