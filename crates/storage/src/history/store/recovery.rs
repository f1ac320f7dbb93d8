//! Opens the history store from whatever reached the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cassowary_history::CHUNKS_PER_PERIOD;
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::share::Segment;
use cassowary_types::{Period, Root, Slot, get_period};

use super::migration::{has_unmigrated_payloads, migrate_chunks, needs_migration};
use super::{HistoryStore, parse_data_file_name};
use crate::history::manifest::{BLOCKS_FILE_ID, Item, ItemState, RECORDS_FILE_ID};
use crate::history::manifest_log::ManifestLog;
use crate::history::metadata::{COPY_COUNT, Metadata, StoredAnchor};
use crate::history::share_policy::{Disposition, SharePolicy};
use crate::history::snapshot::Shared;
use crate::history::{HistoryCoverage, HistoryOptions};
use crate::{Disk, StorageError};

impl HistoryStore {
    /// Opens or creates the store, and migrates that of an earlier release. What it had verified can be
    /// read at once, without an anchor.
    pub fn open(
        disk: Arc<dyn Disk>,
        genesis_block_root: Root,
        options: HistoryOptions,
    ) -> Result<Self, StorageError> {
        let metadata = Metadata { genesis_block_root };
        let anchor = metadata.read_anchor(&*disk)?;
        let mut store = match needs_migration(&*disk, anchor.as_ref())? {
            true => migrate_chunks(disk, metadata, options, anchor)?,
            false => Self::load(disk, metadata, options, anchor)?,
        };
        store.migrate_payloads()?;
        store.schedule_start_payload_checks()?;
        let expired_segments = store.list_expired_blocks()?;
        match expired_segments.is_empty() {
            true => store.commit()?,
            false => store.remove_blocks(expired_segments)?,
        }
        Ok(store)
    }

    /// Returns the segments whose blocks `RetentionOptions::apply` has freed, or may have.
    fn list_expired_blocks(&self) -> Result<Vec<Segment>, StorageError> {
        let (staged, mut segments) = (&self.staged, Vec::new());
        let is_freed = |segment| {
            let mut locations =
                staged.iter_block_parts_of(segment).filter_map(|part| part.blocks.get_location());
            let location = locations.find(|it| it.file_id == BLOCKS_FILE_ID);
            let Some((file, location)) = staged.files.get(&BLOCKS_FILE_ID).zip(location) else {
                return Ok(false);
            };
            let middle = location.extent.length as usize / 2;
            location.extent.read(&**file, location.tag, middle..middle + 1).map(|it| it.is_none())
        };
        for segment in staged.get_finalized_segments().filter(|it| staged.has_any_block(*it)) {
            match staged.classify_blocks(segment) {
                Disposition::Expired => segments.push(segment),
                Disposition::AwaitingPromise if is_freed(segment)? => segments.push(segment),
                _ => {}
            }
        }
        Ok(segments)
    }

    /// Fails if `disk` is of another network or of an unknown format, and returns whether `open` would migrate it.
    /// It changes nothing.
    pub fn check_directory(
        disk: &dyn Disk,
        genesis_block_root: Root,
    ) -> Result<bool, StorageError> {
        let metadata = Metadata { genesis_block_root };
        SharePolicy::read(disk, metadata)?;
        let anchor = metadata.read_anchor(disk)?;
        Ok(needs_migration(disk, anchor.as_ref())? || has_unmigrated_payloads(disk)?)
    }

    /// Returns the block root of `slot` if the anchor in `disk` has it. It changes nothing.
    pub fn read_recent_root(
        disk: &dyn Disk,
        genesis_block_root: Root,
        slot: Slot,
    ) -> Result<Option<Root>, StorageError> {
        let anchor = Metadata { genesis_block_root }.read_anchor(disk)?;
        Ok(anchor.and_then(|anchor| anchor.data.get_recent_root(slot)))
    }

    /// Opens a store that needs no migration, and applies no retention: it deletes nothing that is intact, and every
    /// listed payload that is absent counts as damage. Also returns the stored policy.
    pub(in crate::history) fn open_without_retention(
        disk: Arc<dyn Disk>,
        metadata: Metadata,
        anchor: StoredAnchor,
    ) -> Result<(Self, SharePolicy), StorageError> {
        let mut store = Self::load(disk, metadata, HistoryOptions::default(), Some(anchor))?;
        let policy = store.staged.shares;
        store.staged.shares.is_awaiting_update = true;
        store.schedule_start_payload_checks()?;
        store.commit()?;
        Ok((store, policy))
    }

    /// Reads the manifest and links its items. It reads no data of a whole chunk outside `block_roots`.
    pub(super) fn load(
        disk: Arc<dyn Disk>,
        metadata: Metadata,
        options: HistoryOptions,
        anchor: Option<StoredAnchor>,
    ) -> Result<Self, StorageError> {
        let manifest_sequence = anchor.as_ref().and_then(|anchor| anchor.manifest_sequence);
        let (manifest_log, loaded) =
            ManifestLog::open(&*disk, metadata, manifest_sequence.unwrap_or(0))?;
        let mut policy = SharePolicy::read(&*disk, metadata)?.unwrap_or_default();
        if policy.is_unseeded() {
            policy.payload_retention = options.payload_retention;
        }
        let mut staged = HistoryCoverage::new(None, policy);
        staged.anchor = anchor.as_ref().map(|anchor| anchor.data.clone());
        let stored_periods = BTreeSet::from_iter(loaded.manifests.keys().copied());
        for (period, manifest) in loaded.manifests {
            *staged.edit_manifest(period) = manifest;
        }
        staged.changed_periods = loaded.unmirrored_periods;
        for name in disk.list_files()? {
            if let Some(file_id) = parse_data_file_name(&name) {
                staged.files.insert(file_id, disk.open_file(&name)?);
            }
        }
        let file_ids =
            staged.iter_locations().map(|(_, it)| it.file_id).chain(staged.files.keys().copied());
        let last_file_id =
            file_ids.filter(|file_id| *file_id != RECORDS_FILE_ID).max().unwrap_or(0);
        let shared = Arc::new(Shared::new(disk, metadata.genesis_block_root));
        let has_damaged_anchor = anchor.as_ref().is_some_and(|anchor| anchor.has_damaged_copy);
        let mut store = Self {
            payload_batch: shared.payloads.begin_batch(),
            shared,
            metadata,
            manifest_log,
            keys_file: None,
            anchor: None,
            staged,
            committed_anchor_root: (anchor.as_ref())
                .filter(|anchor| anchor.is_mirrored && manifest_sequence.is_some())
                .map(|anchor| anchor.data.root),
            anchor_sequence: anchor.as_ref().map_or(0, |anchor| anchor.sequence),
            free_space: BTreeMap::new(),
            has_replaced_items: true,
            temporary_file: (last_file_id + 1, 0),
            unsynced_file_ids: BTreeSet::new(),
            unchecked_payload_chunks: BTreeSet::new(),
            obsolete_payloads: BTreeSet::new(),
            finalized_slot: 0,
            pruned_slot: 0,
            has_failed_commit: false,
            is_anchor_unproven: false,
            damaged_copy_count: loaded.damaged_copy_count + u64::from(has_damaged_anchor),
        };
        if store.damaged_copy_count > 0 {
            let damaged_copy_count = store.damaged_copy_count;
            tracing::warn!(damaged_copy_count, "restoring torn or damaged history metadata");
        }
        store.find_free_space();
        let Some(anchor) = anchor.filter(|_| manifest_sequence.is_some()) else { return Ok(store) };
        // With damage in both copies, any period can have lost its newest record.
        let is_outdated = loaded.damaged_copy_count == COPY_COUNT as u64;
        for period in 0..=get_period(anchor.data.header.slot) {
            if !stored_periods.contains(&period) {
                store.shared.report_damage(format_args!("Manifest({period})"));
            }
            if is_outdated || !stored_periods.contains(&period) {
                store.mark_period_lost(period);
            }
        }
        store.invalidate_truncated_items()?;
        store.link_stored_items()?;
        store.unchecked_payload_chunks.clear();
        Ok(store)
    }

    pub(super) fn link_stored_items(&mut self) -> Result<(), StorageError> {
        let Some(anchor) = self.staged.anchor.clone() else { return Ok(()) };
        self.staged.extend_manifests(get_period(anchor.header.slot));
        self.store_roots(&anchor)?;
        self.link_parts(self.staged.get_chunk_indices(), true)?;
        self.check_periods(0)
    }

    /// Requires every item of `period`, since only its lost manifest named those that were stored.
    pub(super) fn mark_period_lost(&mut self, period: Period) {
        let last_index = self.staged.get_anchor_slot() / SLOTS_PER_CHUNK;
        let manifest = self.staged.edit_manifest(period);
        for (_, entry) in (period * CHUNKS_PER_PERIOD..=last_index).zip(&mut manifest.chunks) {
            entry.has_lost_blocks = true;
        }
        if manifest.record == ItemState::Absent {
            manifest.record = ItemState::Damaged;
        }
    }

    fn invalidate_truncated_items(&mut self) -> Result<(), StorageError> {
        let mut lengths = BTreeMap::new();
        for (file_id, file) in &self.staged.files {
            lengths.insert(*file_id, file.get_length()?);
        }
        let locations = self.staged.iter_locations();
        let locations = locations
            .filter(|(_, it)| lengths.get(&it.file_id) < Some(&it.extent.get_end_offset()));
        let items = Vec::from_iter(
            locations.map(|(period, location)| (Item::Data { period, location }, false)),
        );
        self.invalidate_items(items);
        Ok(())
    }

    /// Schedules the recent chunks, and those whose payload file is gone, or has returned after a power loss. The scrub
    /// reads the others.
    fn schedule_start_payload_checks(&mut self) -> Result<(), StorageError> {
        let (segments, anchor_slot) =
            (self.shared.payloads.list_segments()?, self.staged.get_anchor_slot());
        self.schedule_payload_check(anchor_slot.saturating_sub(SLOTS_PER_PERIOD)..anchor_slot + 1);
        self.unchecked_payload_chunks.extend(self.staged.get_chunk_indices().filter(|index| {
            self.staged.has_any_payload(*index)
                != segments.binary_search(&(index * SLOTS_PER_CHUNK)).is_ok()
        }));
        Ok(())
    }
}
