//! Checks all stored history against the stored anchor again, without a network.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cassowary_history::{
    HistoryAnchor, PayloadCommitments, PeriodRequest, VerifyError, encode_payload_response,
};
use cassowary_types::{Encode, Slot, TreeHash};
use rayon::prelude::*;

use super::manifest::{Item, ItemLocation, Part};
use super::metadata::Metadata;
use super::retention::repair_policy_files;
use super::snapshot::Snapshot;
use super::{HistoryCoverage, HistoryError, OfflineHistory, accept_unavailable};
use crate::{Disk, PayloadStore, SnapshotStore, StorageError};

#[derive(Debug)]
pub struct AuditReport {
    /// What remains verified.
    pub coverage: Arc<HistoryCoverage>,
    pub chunk_count: u64,
    pub period_count: u64,
    pub payload_count: u64,
    /// Items, manifests and anchor copies that were damaged, missing or invalid. The items are
    /// invalidated, so the node fetches them again.
    pub failed_count: u64,
    /// Items that this or an earlier read has invalidated, and that the node has yet to fetch again.
    pub unrepaired_count: u64,
    /// The snapshots and the files of the share's policy that were damaged or missing.
    pub damaged_file_names: Vec<String>,
    /// Items that the stored anchor cannot check until backfill has delivered others, or whose keys are not stored.
    pub unchecked_count: u64,
}

/// Passes every stored item through its verifier, and invalidates those that fail.
pub fn audit_history(disk: Arc<dyn Disk>) -> Result<AuditReport, StorageError> {
    audit_history_with_progress(disk, |_, _| {})
}

/// Calls `report_progress` after each item, from any thread, with the finished and the total count.
pub fn audit_history_with_progress(
    disk: Arc<dyn Disk>,
    report_progress: impl Fn(usize, usize) + Sync,
) -> Result<AuditReport, StorageError> {
    let OfflineHistory { mut store, reader, anchor, policy } = OfflineHistory::open(disk.clone())?;
    let genesis_block_root = reader.0.genesis_block_root;
    let mut damaged_file_names = repair_policy_files(&*disk, Metadata { genesis_block_root })?;
    damaged_file_names.extend(SnapshotStore::open(disk, genesis_block_root)?.remove_damaged()?);
    let snapshot = reader.0.get_snapshot();
    let coverage = &snapshot.coverage;
    let auditor = Auditor { anchor, snapshot: &snapshot };
    let periods = (0..).zip(&coverage.manifests).filter_map(|(period, manifest)| {
        Some((
            PeriodRequest { period, signature_slot: manifest.signature_slot },
            manifest.record.get_location()?,
        ))
    });
    let entries = || {
        coverage.get_chunk_indices().filter_map(|index| Some((index, coverage.get_entry(index)?)))
    };
    let parts = entries().flat_map(|(_, entry)| &entry.parts).filter(|part| part.has_records());
    let payload_slots = entries().flat_map(|(index, entry)| entry.payload_slots.iter_slots(index));
    let (periods, parts) = (Vec::from_iter(periods), Vec::from_iter(parts));
    let payload_slots = Vec::from_iter(payload_slots);
    let (item_count, done_count) =
        (periods.len() + parts.len() + payload_slots.len(), AtomicUsize::new(0));
    let count_item = |result| {
        report_progress(done_count.fetch_add(1, Ordering::Relaxed) + 1, item_count);
        result
    };
    let counts = [
        check_items(periods, |(request, location)| {
            count_item(auditor.check_period(request, location))
        })?,
        check_items(parts, |part| count_item(auditor.check_part(part)))?,
        check_items(payload_slots, |slot| count_item(auditor.check_payload(slot)))?,
    ];
    entries().try_for_each(|(index, _)| snapshot.read_chunk_roots(index).map(drop))?;
    store.commit()?;
    let [period_count, chunk_count, payload_count] = counts.map(|(checked_count, _)| checked_count);
    let mut coverage = (*reader.get_coverage()).clone();
    coverage.shares = policy;
    Ok(AuditReport {
        unrepaired_count: coverage.count_unrepaired_items(0..coverage.manifests.len() as u64),
        damaged_file_names,
        coverage: coverage.build_snapshot(coverage.get_version()),
        chunk_count,
        period_count,
        payload_count,
        failed_count: reader.0.invalidated_count.load(Ordering::Relaxed) + store.damaged_copy_count,
        unchecked_count: counts.iter().map(|(_, unchecked_count)| unchecked_count).sum(),
    })
}

/// Checks `items` on all cores. Returns how many are valid, and how many the anchor cannot check.
fn check_items<Item: Send>(
    items: Vec<Item>,
    check_item: impl Fn(Item) -> Result<bool, HistoryError> + Sync,
) -> Result<(u64, u64), StorageError> {
    let counts = items.into_par_iter().map(|item| {
        let is_checked = accept_unavailable(check_item(item))?;
        Ok((u64::from(is_checked == Some(true)), u64::from(is_checked == Some(false))))
    });
    counts.try_reduce(|| (0, 0), |left, right| Ok((left.0 + right.0, left.1 + right.1)))
}

/// Each check returns whether the anchor could check the item, or an error if it was invalidated.
struct Auditor<'a> {
    anchor: HistoryAnchor,
    snapshot: &'a Snapshot<'a>,
}

impl Auditor<'_> {
    fn apply_result<T>(
        &self,
        item: Item,
        result: Result<T, VerifyError>,
    ) -> Result<bool, HistoryError> {
        match result {
            Ok(_) => Ok(true),
            Err(VerifyError::StaleRequest) => Ok(false),
            Err(VerifyError::Invalid(_)) => Err(self.snapshot.shared.invalidate(item)),
        }
    }

    /// Records that hash to the summary's roots are those of every valid set of blocks with that summary.
    fn check_part(&self, part: &Part) -> Result<bool, HistoryError> {
        let (snapshot, request) = (self.snapshot, part.summary.get_request());
        if !part.is_linked
            && part.summary.is_whole()
            && snapshot.coverage.get_branch(request.index).is_some()
        {
            // It is of another chain.
            snapshot.invalidate_item(part, part.blocks);
            return Err(snapshot.invalidate_item(part, part.records));
        }
        let blocks_result = self.check_blocks(part);
        snapshot
            .restore_records(part)
            .and(blocks_result)
            .map(|is_checked| is_checked && part.is_linked)
    }

    fn check_blocks(&self, part: &Part) -> Result<bool, HistoryError> {
        let Some(location) = part.blocks.get_location() else { return Ok(true) };
        let request = part.summary.get_request();
        let mut body = self.snapshot.read_item(request.get_period(), location)?;
        let row_table = body.split_off(part.get_body_length(location));
        let result = self.anchor.verify_local_chunk(request, body.into());
        if matches!(result, Err(VerifyError::StaleRequest)) {
            return Ok(false);
        }
        let is_valid = result.is_ok_and(|chunk| {
            *chunk.get_summary() == part.summary
                && chunk.get_row_table().as_ssz_bytes() == row_table
        });
        is_valid.then_some(true).ok_or_else(|| self.snapshot.invalidate_item(part, part.blocks))
    }

    fn check_period(
        &self,
        request: PeriodRequest,
        location: ItemLocation,
    ) -> Result<bool, HistoryError> {
        let (period, bytes) = (request.period, self.snapshot.read_item(request.period, location)?);
        match self.anchor.verify_period(request, bytes.into()) {
            // The start has checked the committee, which is all that such a record has.
            Err(VerifyError::StaleRequest) if request.signature_slot == 0 => Ok(true),
            result => self.apply_result(Item::Data { period, location }, result),
        }
    }

    fn check_payload(&self, slot: Slot) -> Result<bool, HistoryError> {
        let Some(chunk) = accept_unavailable(self.snapshot.open_records_at(slot))? else {
            return Ok(false);
        };
        let outline = chunk.read_outline(chunk.get_block_row(slot)?)?;
        let envelope = self.snapshot.read_payload(slot, PayloadStore::read)?;
        let root = outline.header.tree_hash_root();
        let commitments = PayloadCommitments::new([(root, &outline)].into_iter());
        let result =
            self.anchor.verify_payloads(&commitments, encode_payload_response(&[envelope]));
        if matches!(result, Err(VerifyError::Invalid(_))) {
            self.snapshot.shared.payloads.retain(slot..slot + 1, |_, other| other != root)?;
        }
        self.apply_result(Item::Payload(slot), result)
    }
}
