//! The signing record, and its copies on disk.

use std::cmp::Reverse;
use std::sync::Arc;

use cassowary_types::{Checkpoint, Decode, Encode, Epoch, Root, Slot};
use parking_lot::Mutex;

use super::ValidatorKey;
use super::frame::{read_frame, write_frame};
use super::migration::SigningRecordV1;
use super::stamp::{RecordState, STAMP_VERSION, Stamp};
use super::trailer::{KeyChanges, Trailer};
use super::vote_bounds::{VoteBounds, VoteBoundsTable};
use crate::{Disk, DiskFile, FileMetadata, StorageError};

pub const COPY_COUNT: usize = 3;
const FILE_NAMES: [&str; COPY_COUNT] = ["signing_record.0", "signing_record.1", "signing_record.2"];
const RECORD_NAME: &str = "the signing record";
const FORMAT_VERSION: u32 = 2;

/// Upper bounds of everything that the keys have signed.
#[derive(Clone, Debug, Default, ssz_derive::Encode, ssz_derive::Decode)]
pub struct SigningRecord {
    /// The root is zero if no finality has been reported.
    pub finality_floor: Checkpoint,
    /// No block or PTC vote has been signed for this slot or a later one.
    pub first_unreserved_slot: Slot,
    /// A rollback may have removed votes with earlier targets from `vote_bounds`.
    pub first_vote_epoch: Epoch,
    pub vote_bounds: VoteBoundsTable,
}

impl SigningRecord {
    /// Gives each of `keys` an entry. A new key is incomplete. So is a removed one, which keeps its
    /// bounds for its return.
    pub fn bind_keys(&mut self, keys: &[ValidatorKey]) {
        let table = &self.vote_bounds;
        let removed_entries = (table.iter_entries())
            .filter(|(index, _)| keys.binary_search_by_key(index, |key| key.index).is_err())
            .map(|(index, bounds)| (index, VoteBounds { is_complete: false, ..bounds }));
        let mut entries: Vec<_> = (keys.iter())
            .map(|key| (key.index, table.get_bounds(key.index).unwrap_or_default()))
            .chain(removed_entries)
            .collect();
        entries.sort();
        self.vote_bounds = VoteBoundsTable::from_entries(entries);
    }
}

/// The checksummed contents of a file, after its version.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct RecordCopy<Record: Encode + Decode> {
    genesis_block_root: Root,
    sequence_number: u64,
    record: Record,
}

/// A valid copy of the record, as a start finds it.
struct StoredCopy {
    contents: RecordCopy<SigningRecord>,
    /// `None` if an earlier release wrote the file, or the writer stopped before the stamp.
    stamp: Option<Stamp>,
    trailer: Trailer,
    version: u32,
    metadata: FileMetadata,
}

/// Returns whether `copies`, in increasing order of sequence number, are not the files that a node
/// wrote last. A write can have begun on any but the newest, so the others decide only if it has no stamp.
fn detect_file_copy(copies: &[(usize, StoredCopy)]) -> bool {
    let Some((_, StoredCopy { metadata: newest, .. })) = copies.last() else { return true };
    // A write sets both times. They differ after a tool has set a time, the owner or the mode.
    let is_changed = newest.change_time_ns != newest.modification_time_ns;
    let is_stamp_foreign =
        copies.iter().rev().find_map(|(_, copy)| Some(copy.stamp?.indicates_copy(copy.metadata)));
    is_changed || is_stamp_foreign == Some(true)
}

/// Returns the changes that `copies`, in increasing order of sequence number, store or show beside `keys`.
fn find_key_changes(copies: &[(usize, StoredCopy)], keys: &[ValidatorKey]) -> KeyChanges {
    // A write that ended before its stamp can have stored the added keys without the change.
    let stamped_copy = copies.iter().rev().find(|(_, copy)| copy.stamp.is_some());
    let Some((_, copy)) = stamped_copy.or(copies.last()) else { return KeyChanges::default() };
    let table = &copy.contents.record.vote_bounds;
    let recorded_count = keys.iter().filter(|key| table.get_bounds(key.index).is_some()).count();
    KeyChanges {
        has_addition: copy.trailer.key_changes.has_addition || recorded_count < keys.len(),
        has_removal: copy.trailer.key_changes.has_removal
            || recorded_count < table.iter_entries().count(),
    }
}

#[derive(Debug)]
struct CopyFile {
    file: Arc<dyn DiskFile>,
    /// `None` if the file has no valid copy. It is set before a write, and locked during a truncation.
    sequence_number: Mutex<Option<u64>>,
}

/// No write replaces the newest durable copy, so torn writes leave that one intact. Unless writes
/// overlap, one file is empty, so that damage cannot uncover a record from before the previous one.
#[derive(Debug)]
pub struct RecordFiles {
    files: Vec<Arc<CopyFile>>,
    durable_index: Option<usize>,
    /// The other copies that are not being written. The next write takes the last.
    free_indices: Vec<usize>,
    genesis_block_root: Root,
    next_sequence_number: u64,
    /// Each write stores it.
    pub state: RecordState,
    /// Each write stores it.
    pub trailer: Trailer,
    /// See `KeyStore::has_used_copy`.
    pub has_used_copy: bool,
    /// Whether the keys that are incomplete at `open` are so only because a record was lost, or have been
    /// recovered. Otherwise they have signed on another node, whether or not the directory is a copy.
    pub is_recovered_if_accepted: bool,
    /// Whether `open` found only copies as release 0.4.0 writes them.
    pub is_of_release_0_4: bool,
    /// Whether `open` found a copy with a stamp.
    pub has_stamp: bool,
    /// Of the newest copy at `open`.
    pub newest_metadata: FileMetadata,
}

impl RecordFiles {
    pub fn open(
        disk: &dyn Disk,
        genesis_block_root: Root,
        keys: &[ValidatorKey],
    ) -> Result<(Self, Option<SigningRecord>), StorageError> {
        let (mut files, mut copies) = (Vec::new(), Vec::new());
        for (index, name) in FILE_NAMES.into_iter().enumerate() {
            let file = disk.open_file(name)?;
            let copy = read_copy(&*file, keys)?;
            let sequence_number = copy.as_ref().map(|copy| copy.contents.sequence_number).into();
            copies.extend(copy.map(|copy| (index, copy)));
            files.push(Arc::new(CopyFile { file, sequence_number }));
        }
        copies.sort_by_key(|(_, copy)| copy.contents.sequence_number);
        let is_copied = detect_file_copy(&copies);
        let has_stamp = copies.iter().any(|(_, copy)| copy.stamp.is_some());
        let newest_metadata = copies.last().map(|(_, copy)| copy.metadata).unwrap_or_default();
        let has_used_copy = copies
            .iter()
            .rev()
            .find_map(|(_, it)| it.stamp)
            .is_some_and(|it| it.state == RecordState::Copied);
        let has_stored_state = |state| {
            copies.last().is_some_and(|(_, copy)| {
                let has_entry = |key: &ValidatorKey| {
                    copy.contents.record.vote_bounds.get_bounds(key.index).is_some()
                };
                copy.stamp.is_some_and(|it| it.state == state) && keys.iter().all(has_entry)
            })
        };
        let is_recovered = has_stored_state(RecordState::Recovered);
        let key_changes = find_key_changes(&copies, keys);
        let is_recovered_if_accepted = copies.is_empty()
            || is_recovered
            || (has_stored_state(RecordState::Copied) && key_changes.is_empty());
        let is_of_release_0_4 = copies.iter().all(|(_, it)| it.version == 2 && it.stamp.is_none());
        let state = match (is_copied, is_recovered) {
            (true, _) => RecordState::Copied,
            (false, true) => RecordState::Recovered,
            (false, false) => RecordState::Original,
        };
        let newest = copies.pop().map(|(index, copy)| (index, copy.contents));
        let mut next_sequence_number = 0;
        if let Some((index, copy)) = &newest {
            let (found, expected) = (copy.genesis_block_root, genesis_block_root);
            if found != expected {
                return Err(StorageError::WrongNetwork { name: RECORD_NAME, found, expected });
            }
            // The previous process can have stopped between its write and its sync.
            files[*index].file.sync()?;
            next_sequence_number = copy.sequence_number.saturating_add(1);
        } else if files[1].file.get_length()? + files[2].file.get_length()? > 0 {
            // Only a torn first write, which goes to the first file, leaves no valid copy.
            return Err(StorageError::Damaged(format!(
                "none of {} has a valid checksum; remove them to start without a record",
                FILE_NAMES.join(", ")
            )));
        }
        let (durable_index, record) = newest.map(|(index, copy)| (index, copy.record)).unzip();
        let mut free_indices =
            Vec::from_iter((0..COPY_COUNT).filter(|it| Some(*it) != durable_index));
        free_indices.sort_by_key(|index| (*files[*index].sequence_number.lock(), Reverse(*index)));
        Ok((
            Self {
                files,
                durable_index,
                free_indices,
                genesis_block_root,
                next_sequence_number,
                state,
                trailer: Trailer { key_changes },
                has_used_copy,
                is_recovered_if_accepted,
                is_of_release_0_4,
                has_stamp,
                newest_metadata,
            },
            record,
        ))
    }

    /// Replaces `state` with `RecordState::Original`. Returns false if the state is another.
    pub fn leave_state(&mut self, state: RecordState) -> bool {
        let is_changed = self.state == state;
        if is_changed {
            self.state = RecordState::Original;
        }
        is_changed
    }

    pub fn has_record(&self) -> bool {
        self.next_sequence_number > 0
    }

    /// Returns a free copy, and the operation that writes `record` to it and syncs it.
    pub fn prepare_write(
        &mut self,
        record: &SigningRecord,
    ) -> (usize, impl Fn() -> Result<(), StorageError> + use<>) {
        let copy = RecordCopy {
            genesis_block_root: self.genesis_block_root,
            sequence_number: self.next_sequence_number,
            record: record.clone(),
        };
        let index = self.free_indices.pop().expect("there are more copies than job queues");
        let target = self.files[index].clone();
        let unused = self.free_indices.last().map(|index| self.files[*index].clone());
        self.next_sequence_number = self.next_sequence_number.saturating_add(1);
        let state = self.state;
        self.has_used_copy = state == RecordState::Copied;
        if state == RecordState::Recovered
            || record.vote_bounds.iter_groups().all(|(bounds, _)| bounds.is_complete)
        {
            self.trailer.key_changes = KeyChanges::default();
        }
        let trailer = self.trailer;
        let write = move || {
            if let Some(unused) = &unused {
                let mut sequence_number = unused.sequence_number.lock();
                if sequence_number.take_if(|number| *number < copy.sequence_number).is_some() {
                    unused.file.set_length(0)?;
                }
            }
            *target.sequence_number.lock() = Some(copy.sequence_number);
            let end_offset = write_frame(&*target.file, 0, FORMAT_VERSION, &copy)?;
            trailer.write_to(
                &*target.file,
                Stamp::get_end_offset(end_offset),
                copy.sequence_number,
            )?;
            Stamp::write_to(&*target.file, end_offset, copy.sequence_number, state)?;
            target.file.sync()?;
            metrics::counter!("cassowary_signing_record_writes_total").increment(1);
            Ok(())
        };
        (index, write)
    }

    /// The write to the copy `index` has succeeded, with `is_newest` before any later one.
    pub fn finish_write(&mut self, index: usize, is_newest: bool) {
        let free_index = if is_newest { self.durable_index.replace(index) } else { Some(index) };
        self.free_indices.extend(free_index);
    }

    /// Replaces all copies with `record`, in the two files that release 0.3.0 reads. It selects a file
    /// by the parity of the sequence number. A crash leaves one valid copy of either version.
    pub fn write_version_1(self, record: SigningRecordV1) -> Result<(), StorageError> {
        let first_index = u64::from(self.durable_index == Some(0));
        let first_number = self.next_sequence_number.next_multiple_of(2) + first_index;
        for sequence_number in [first_number, first_number + 1] {
            let (genesis_block_root, record) = (self.genesis_block_root, record.clone());
            let copy = RecordCopy { genesis_block_root, sequence_number, record };
            let file = &*self.files[(sequence_number % 2) as usize].file;
            file.set_length(write_frame(file, 0, 1, &copy)?)?;
            file.sync()?;
        }
        self.files[2].file.set_length(0)?;
        Ok(self.files[2].file.sync()?)
    }

    pub fn has_durable_copy(&self) -> bool {
        self.durable_index.is_some()
    }
}

/// Returns `None` if the file is empty or its checksum is wrong.
fn read_copy(
    file: &dyn DiskFile,
    keys: &[ValidatorKey],
) -> Result<Option<StoredCopy>, StorageError> {
    // The read sets the access time.
    let metadata = file.get_metadata()?;
    let Some(frame) = read_frame(file, 0)? else { return Ok(None) };
    let contents = if frame.version == 1 {
        let copy: RecordCopy<SigningRecordV1> = frame.decode_value(RECORD_NAME, 1)?;
        RecordCopy {
            genesis_block_root: copy.genesis_block_root,
            sequence_number: copy.sequence_number,
            record: copy.record.migrate_record(keys),
        }
    } else {
        frame.decode_value(RECORD_NAME, FORMAT_VERSION)?
    };
    let stamp = read_frame(file, frame.end_offset)?
        .map(|frame| frame.decode_value::<Stamp>("the stamp of the signing record", STAMP_VERSION))
        .transpose()?
        .filter(|stamp| stamp.sequence_number == contents.sequence_number);
    let trailer = Trailer::read_from(
        file,
        Stamp::get_end_offset(frame.end_offset),
        contents.sequence_number,
    )?;
    Ok(Some(StoredCopy { contents, stamp, trailer, version: frame.version, metadata }))
}
