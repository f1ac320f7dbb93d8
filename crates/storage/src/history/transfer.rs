//! Copies finished periods between the history of a stopped node and period files.

use std::collections::BTreeMap;
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;

use bytes::Bytes;
use cassowary_history::{
    PayloadRequest, VerifiedChunk, VerifiedPayloads, VerifiedPeriod, VerifiedRecords, VerifyError,
};
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use cassowary_types::{Period, get_period};
use rayon::prelude::*;

use super::period_file::{IndexEntry, ItemId, ItemKind, PeriodFileError, PeriodFileHeader};
use super::share_policy::Disposition;
use super::{HistoryCoverage, HistoryError, OfflineHistory, accept_unavailable};
use crate::StorageError;

/// An import verifies this much on all cores, and commits it. An interruption loses no more.
const BATCH_BYTES: usize = 32 * 1024 * 1024;

/// The items of a file, or those that an import has added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ItemCounts {
    pub record_chunk_count: u64,
    pub block_chunk_count: u64,
    pub payload_count: u64,
    pub byte_count: u64,
}

impl ItemCounts {
    fn add_item(&mut self, entry: &IndexEntry) {
        let kind = entry.id.kind;
        self.record_chunk_count += u64::from(kind == ItemKind::Records);
        self.block_chunk_count += u64::from(kind == ItemKind::Blocks);
        self.payload_count += u64::from(kind == ItemKind::Payload);
        self.byte_count += u64::from(entry.length);
    }
}

impl PeriodFileHeader {
    pub fn count_items(&self) -> ItemCounts {
        let mut counts = ItemCounts::default();
        self.list_items().iter().for_each(|(entry, _)| counts.add_item(entry));
        counts
    }
}

#[derive(Debug, Default)]
pub struct ImportReport {
    pub added: ItemCounts,
    /// The items of the file that an explicit retention deletes when the node next runs with it.
    pub expired: ItemCounts,
    /// Payloads whose inclusion the node has no record of.
    pub skipped_payload_count: u64,
    /// Of the items that are damaged, truncated or rejected. The others are imported.
    pub errors: Vec<PeriodFileError>,
}

enum VerifiedItem {
    Period(VerifiedPeriod),
    Blocks(Box<VerifiedChunk>),
    Records(Box<VerifiedRecords>),
    Payload(VerifiedPayloads),
}

impl OfflineHistory {
    pub fn get_finished_periods(&self) -> Range<Period> {
        0..get_period(self.anchor.get_slot())
    }

    fn is_stored(coverage: &HistoryCoverage, ItemId { kind, slot }: ItemId) -> bool {
        let index = slot / SLOTS_PER_CHUNK;
        match kind {
            ItemKind::Period => coverage.has_current_period(get_period(slot)),
            ItemKind::Blocks => u64::from(coverage.get_chunk_slot_count(index)) == SLOTS_PER_CHUNK,
            ItemKind::Records => {
                u64::from(coverage.get_record_slot_count(index)) == SLOTS_PER_CHUNK
            }
            ItemKind::Payload => coverage.has_payload(slot),
        }
    }

    fn is_expired(&self, ItemId { kind, slot }: ItemId) -> bool {
        let (mut policy, anchor_slot) = (self.policy, self.anchor.get_slot());
        policy.is_awaiting_update = false;
        let disposition = match kind {
            ItemKind::Blocks => policy.classify_blocks(slot / SLOTS_PER_CHUNK, anchor_slot),
            ItemKind::Payload => policy.classify_payloads(slot..slot + 1, anchor_slot),
            ItemKind::Period | ItemKind::Records => Disposition::Kept,
        };
        disposition.is_unretained()
    }

    fn list_stored_items(&self, period: Period) -> Vec<ItemId> {
        let coverage = self.reader.get_coverage();
        let slots = period * SLOTS_PER_PERIOD..(period + 1) * SLOTS_PER_PERIOD;
        let kinds = [
            (ItemKind::Period, SLOTS_PER_PERIOD),
            (ItemKind::Blocks, SLOTS_PER_CHUNK),
            (ItemKind::Records, SLOTS_PER_CHUNK),
            (ItemKind::Payload, 1),
        ];
        let ids = kinds.into_iter().flat_map(|(kind, slot_count)| {
            slots.clone().step_by(slot_count as usize).map(move |slot| ItemId { kind, slot })
        });
        let is_proven = |id: &ItemId| id.kind != ItemKind::Payload || coverage.is_verified(id.slot);
        ids.filter(|id| Self::is_stored(&coverage, *id) && is_proven(id)).collect()
    }

    /// Returns the included payloads of `period` as far as its records are stored.
    pub fn count_included_payloads(&self, period: Period) -> u64 {
        let coverage = self.reader.get_coverage();
        let parts = coverage.iter_parts(period * SLOTS_PER_PERIOD / SLOTS_PER_CHUNK);
        let parts = parts.take_while(|part| get_period(part.summary.first_slot) == period);
        let count_slots =
            |part: &super::manifest::Part| coverage.get_included_slots(part).iter_slots(0).count();
        parts.map(count_slots).sum::<usize>() as u64
    }

    fn check_network(&self, header: &PeriodFileHeader) -> Result<(), PeriodFileError> {
        let (actual, expected) =
            (header.genesis_block_root, self.anchor.get_config().genesis_block_root);
        (actual == expected).then_some(()).ok_or(PeriodFileError::OtherNetwork { actual, expected })
    }

    fn read_item(&self, ItemId { kind, slot }: ItemId) -> Result<Bytes, HistoryError> {
        let chunk_request = self.anchor.get_chunk_request(slot / SLOTS_PER_CHUNK);
        let chunk_request = chunk_request.ok_or(HistoryError::NotYetVerified)?;
        match kind {
            ItemKind::Period => {
                let request = self.anchor.get_period_request(get_period(slot));
                self.reader.read_period_response(request.ok_or(HistoryError::NotYetVerified)?)
            }
            ItemKind::Blocks => self.reader.read_chunk_response(chunk_request),
            ItemKind::Records => self.reader.read_records_response(chunk_request),
            ItemKind::Payload => {
                self.reader.read_payload_response(&PayloadRequest { slots: vec![slot] })
            }
        }
    }

    /// Returns the node's own copy of an item, unless that is absent or damaged. Each item has one valid encoding.
    fn read_stored_item(&self, id: ItemId) -> Result<Option<Bytes>, StorageError> {
        match Self::is_stored(&self.reader.get_coverage(), id) {
            true => accept_unavailable(self.read_item(id)),
            false => Ok(None),
        }
    }

    /// Returns `None` if the store lacks the records that the verification needs.
    fn verify_item(
        &self,
        id @ ItemId { kind, slot }: ItemId,
        bytes: Bytes,
    ) -> Result<Option<VerifiedItem>, PeriodFileError> {
        let anchor = &self.anchor;
        let chunk_request =
            anchor.get_chunk_request(slot / SLOTS_PER_CHUNK).ok_or(VerifyError::StaleRequest);
        let result = match kind {
            ItemKind::Period => (anchor.get_period_request(get_period(slot)))
                .ok_or(VerifyError::StaleRequest)
                .and_then(|request| anchor.verify_period(request, bytes))
                .map(VerifiedItem::Period),
            ItemKind::Blocks => chunk_request
                .and_then(|request| anchor.verify_chunk(request, bytes))
                .map(|chunk| VerifiedItem::Blocks(chunk.into())),
            ItemKind::Records => chunk_request
                .and_then(|request| anchor.verify_records(request, bytes))
                .map(|records| VerifiedItem::Records(records.into())),
            ItemKind::Payload => {
                let request = PayloadRequest { slots: vec![slot] };
                let commitments = self.reader.get_payload_commitments(&request);
                let Some(commitments) = accept_unavailable(commitments)? else { return Ok(None) };
                anchor.verify_payloads(&commitments, bytes).map(VerifiedItem::Payload)
            }
        };
        let describe_error = |error: VerifyError| PeriodFileError::Rejected {
            item: id.to_string(),
            cause: error.to_string(),
        };
        result.map(Some).map_err(describe_error)
    }

    /// Returns the header of the file for `period`, which is finished, or `None` if there is nothing to write.
    ///
    /// `previous` is the file that `create_output` will replace. Its items are kept, since the node may have
    /// pruned them. The output is created only if the node has an item that it lacks, or has with other bytes.
    pub fn export_period<Output: Write + Seek>(
        &self,
        period: Period,
        mut previous: Option<impl Read + Seek>,
        create_output: impl FnOnce() -> std::io::Result<Output>,
        mut report_progress: impl FnMut(usize, usize),
    ) -> Result<Option<(PeriodFileHeader, Option<Output>)>, PeriodFileError> {
        // An item has its location in `previous` if that has it intact.
        let mut items =
            BTreeMap::from_iter(self.list_stored_items(period).into_iter().map(|id| (id, None)));
        let mut previous_header = None;
        if let Some(file) = &mut previous {
            let header = previous_header.insert(PeriodFileHeader::read(file)?);
            self.check_network(header)?;
            if header.period != period {
                return Err(PeriodFileError::OtherPeriod {
                    actual: header.period,
                    expected: period,
                });
            }
            for (entry, offset) in header.list_items() {
                match entry.read_item(file, offset) {
                    Ok(bytes) if self.read_stored_item(entry.id)?.is_some_and(|it| it != bytes) => {
                    }
                    Ok(_) => _ = items.insert(entry.id, Some((entry, offset))),
                    Err(_) if items.contains_key(&entry.id) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        if items.values().all(Option::is_some) {
            return Ok(previous_header.map(|header| (header, None)));
        }

        let genesis_block_root = self.anchor.get_config().genesis_block_root;
        let index = items.keys().map(|id| IndexEntry::new(*id, &[])).collect();
        let (mut header, mut output) =
            (PeriodFileHeader { genesis_block_root, period, index }, create_output()?);
        output.write_all(&header.encode())?;
        for (position, (id, location)) in items.iter().enumerate() {
            let bytes = match location.zip(previous.as_mut()) {
                Some(((entry, offset), file)) => entry.read_item(file, offset)?.into(),
                None => accept_unavailable(self.read_item(*id))?.unwrap_or_default(),
            };
            output.write_all(&bytes)?;
            header.index[position] = IndexEntry::new(*id, &bytes);
            report_progress(position + 1, items.len());
        }
        output.rewind()?;
        output.write_all(&header.encode())?;
        Ok(Some((header, Some(output))))
    }

    /// Checks every item of `file`, and stores those that the node lacks or has damaged. The last payload of a period needs the next
    /// period's records, so import later periods first.
    pub fn import_period(
        &mut self,
        file: &mut (impl Read + Seek),
        mut report_progress: impl FnMut(usize, usize),
    ) -> Result<ImportReport, PeriodFileError> {
        let header = PeriodFileHeader::read(file)?;
        self.check_network(&header)?;
        if !self.get_finished_periods().contains(&header.period) {
            let anchor_slot = self.anchor.get_slot();
            return Err(PeriodFileError::AfterAnchor { period: header.period, anchor_slot });
        }
        let (items, mut report) = (header.list_items(), ImportReport::default());
        let file_length = file.seek(SeekFrom::End(0))?;
        let intact_count = items
            .partition_point(|(entry, offset)| offset + u64::from(entry.length) <= file_length);
        // A response omits some stored bytes, such as the offsets of rows.
        self.reader.0.get_snapshot().scrub_slot(header.period * SLOTS_PER_PERIOD)?;
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for (position, (entry, offset)) in items[..intact_count].iter().enumerate() {
            let stored_bytes = self.read_stored_item(entry.id)?;
            match entry.read_item(file, *offset) {
                Ok(bytes) if stored_bytes.is_some_and(|it| it == bytes) => {}
                Ok(bytes) => batch.push((*entry, Bytes::from(bytes))),
                Err(error) => report.errors.push(error),
            }
            batch_bytes += entry.length as usize;
            let next_kind = items[..intact_count].get(position + 1).map(|(next, _)| next.id.kind);
            if batch_bytes >= BATCH_BYTES || next_kind != Some(entry.id.kind) {
                self.import_batch(std::mem::take(&mut batch), &mut report)?;
                report_progress(position + 1, items.len());
                batch_bytes = 0;
            }
        }
        let expired_items = items.iter().filter(|(entry, _)| self.is_expired(entry.id));
        expired_items.for_each(|(entry, _)| report.expired.add_item(entry));
        let truncated_id = items.get(intact_count).map(|(entry, _)| entry.id.to_string());
        report.errors.extend(truncated_id.map(PeriodFileError::Truncated));
        Ok(report)
    }

    fn import_batch(
        &mut self,
        batch: Vec<(IndexEntry, Bytes)>,
        report: &mut ImportReport,
    ) -> Result<(), StorageError> {
        let entries = Vec::from_iter(batch.iter().map(|(entry, _)| *entry));
        let results: Vec<_> =
            batch.into_par_iter().map(|(entry, bytes)| self.verify_item(entry.id, bytes)).collect();
        let mut valid_entries = Vec::new();
        for (entry, result) in entries.into_iter().zip(results) {
            match result {
                Ok(Some(VerifiedItem::Period(period))) => self.store.put_period(&period)?,
                Ok(Some(VerifiedItem::Blocks(chunk))) => self.store.put_chunk(&chunk)?,
                Ok(Some(VerifiedItem::Records(records))) => self.store.put_records(&records)?,
                Ok(Some(VerifiedItem::Payload(payloads))) => self.store.put_payloads(&payloads)?,
                Ok(None) => {}
                Err(PeriodFileError::Storage(error)) => return Err(error),
                Err(error) => {
                    report.errors.push(error);
                    continue;
                }
            }
            valid_entries.push(entry);
        }
        match valid_entries.is_empty() {
            true => self.store.commit_invalidations()?,
            false => self.store.commit()?,
        }
        let coverage = self.reader.get_coverage();
        for entry in valid_entries {
            match Self::is_stored(&coverage, entry.id) {
                true => report.added.add_item(&entry),
                false => {
                    report.skipped_payload_count += u64::from(entry.id.kind == ItemKind::Payload)
                }
            }
        }
        Ok(())
    }
}
