//! Checks all stored history against the stored anchor again, without a network.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cassowary_history::{
    CHUNKS_PER_PERIOD, ChunkRequest, HistoryAnchor, PayloadCommitments, PeriodRequest, VerifyError,
    encode_payload_response, write_roots,
};
use cassowary_types::{Encode, Period, Slot};
use rayon::prelude::*;

use super::manifest::{ChunkEntry, Item, PeriodEntry};
use super::metadata::Metadata;
use super::snapshot::Snapshot;
use super::{
    HistoryCoverage, HistoryError, HistoryOptions, HistoryStore, PayloadRetention,
    accept_unavailable,
};
use crate::{Disk, StorageError};

#[derive(Debug)]
pub struct AuditReport {
    /// What remains verified.
    pub coverage: Arc<HistoryCoverage>,
    pub chunk_count: u64,
    pub period_count: u64,
    pub payload_count: u64,
    /// Items, manifests and anchor copies that were damaged, missing or invalid. The items are
    /// withdrawn, so the node fetches them again.
    pub failed_count: u64,
    /// Items that the stored anchor cannot check until backfill has delivered others.
    pub unchecked_count: u64,
}

/// Passes every stored item through its verifier, and withdraws those that fail.
pub fn audit_history(disk: Arc<dyn Disk>) -> Result<AuditReport, StorageError> {
    let mut byte_count = 0;
    for name in disk.list_files()? {
        byte_count += disk.open_file(&name)?.get_length()?;
    }
    if byte_count == 0 {
        let message = "the directory holds no history, as before a node has its checkpoint";
        return Err(std::io::Error::new(std::io::ErrorKind::NotFound, message).into());
    }
    let create_error =
        || StorageError::Damaged("the directory has no intact history anchor and keys".into());
    let metadata = Metadata::detect(&*disk)?.ok_or_else(create_error)?;
    let options = HistoryOptions { history_slots: None, payload_retention: PayloadRetention::All };
    let mut store = HistoryStore::open(disk.clone(), metadata.genesis_block_root, options)?;
    let reader = store.get_reader();
    let snapshot = reader.0.get_snapshot();
    let coverage = &snapshot.coverage;
    let anchor =
        metadata.restore_anchor(&*disk, coverage.anchor.clone().ok_or_else(create_error)?)?;
    let auditor = Auditor { anchor, snapshot: &snapshot };
    let manifests = || (0..).zip(&coverage.manifests);
    let periods = manifests().filter_map(|(period, manifest)| Some((period, manifest.record?)));
    let payload_slots = (0..coverage.manifests.len() as u64 * CHUNKS_PER_PERIOD)
        .flat_map(|index| Vec::from_iter(coverage.get_payloads(index).slots.iter_slots(index)));
    let counts = [
        check_items(periods, |(period, entry)| auditor.check_period(period, entry))?,
        check_items(coverage.iter_stored_chunks(), |entry| auditor.check_chunk(entry))?,
        check_items(payload_slots, |slot| auditor.check_payload(slot))?,
    ];
    store.commit()?;
    let [period_count, chunk_count, payload_count] = counts.map(|(checked_count, _)| checked_count);
    Ok(AuditReport {
        coverage: reader.get_coverage(),
        chunk_count,
        period_count,
        payload_count,
        failed_count: reader.0.withdrawn_count.load(Ordering::Relaxed) + store.damaged_copy_count,
        unchecked_count: counts.iter().map(|(_, unchecked_count)| unchecked_count).sum(),
    })
}

/// Checks `items` on all cores. Returns how many are valid, and how many the anchor cannot check.
fn check_items<Item: Send>(
    items: impl Iterator<Item = Item>,
    check_item: impl Fn(Item) -> Result<bool, HistoryError> + Sync,
) -> Result<(u64, u64), StorageError> {
    let counts = Vec::from_iter(items).into_par_iter().map(|item| {
        let is_checked = accept_unavailable(check_item(item))?;
        Ok((u64::from(is_checked == Some(true)), u64::from(is_checked == Some(false))))
    });
    counts.try_reduce(|| (0, 0), |left, right| Ok((left.0 + right.0, left.1 + right.1)))
}

/// Each check returns whether the anchor could check the item, or an error if it was withdrawn.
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
            Err(VerifyError::Invalid(_)) => Err(self.snapshot.shared.withdraw(item)),
        }
    }

    fn check_chunk(&self, entry: &ChunkEntry) -> Result<bool, HistoryError> {
        let row_table_range = entry.body_length as usize..entry.location.extent.length as usize;
        let row_table = self.snapshot.read_chunk_bytes(entry, row_table_range)?;
        let mut response = self.snapshot.read_chunk_body(entry)?;
        let branch = self.snapshot.coverage.get_branch(entry.index);
        let branch = branch.filter(|_| entry.get_request().is_whole());
        branch.iter().for_each(|branch| write_roots(&mut response, branch));
        let request = ChunkRequest { has_branch: branch.is_some(), ..entry.get_request() };
        let result = self.anchor.verify_chunk(request, response.into()).and_then(|chunk| {
            let is_equal = *chunk.get_summary() == entry.summary
                && chunk.get_row_table().as_ssz_bytes() == row_table;
            is_equal
                .then_some(())
                .ok_or(VerifyError::Invalid("the stored index is not the chunk's"))
        });
        self.apply_result(entry.get_item(), result)
    }

    fn check_period(&self, period: Period, entry: PeriodEntry) -> Result<bool, HistoryError> {
        if self.anchor.get_period_request(period).is_none() {
            return Ok(false);
        }
        let bytes = self.snapshot.read_period_bytes(period)?;
        let request = PeriodRequest { period, signature_slot: entry.signature_slot };
        self.apply_result(
            Item::Period(period, entry.location),
            self.anchor.verify_period(request, bytes.into()),
        )
    }

    /// Also checks a payload that a rejoin has kept and the chain does not include.
    fn check_payload(&self, slot: Slot) -> Result<bool, HistoryError> {
        let Some(root) = accept_unavailable(self.snapshot.read_slot_root(slot))? else {
            return Ok(false);
        };
        let envelope =
            self.snapshot.read_payload_bytes(&self.snapshot.open_payload_file(slot)?, slot)?;
        let Some(outline) = accept_unavailable(self.snapshot.read_outline(slot))? else {
            return Ok(false);
        };
        let commitments = PayloadCommitments::new([(root, &outline)].into_iter());
        let result =
            self.anchor.verify_payloads(&commitments, encode_payload_response(&[envelope]));
        self.apply_result(Item::Payload(slot), result)
    }
}
