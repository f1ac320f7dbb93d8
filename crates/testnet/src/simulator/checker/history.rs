//! P3 and P4: verified history is the finalized chain and survives a restart, and nothing else is
//! answered. It is compared with the ledger, not with a verifier.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use cassowary_storage::{BlockKey, HistoryCoverage, HistoryError, HistoryReader};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{LightClientUpdate, PayloadStatus, Period, Root, Slot, get_period};

use super::finality::FinalityChecker;
use crate::simulator::ledger::Ledger;
use crate::simulator::scenario::{Directory, HostIndex};

type Ranges = Vec<RangeInclusive<Slot>>;

fn contains_slot(ranges: &[RangeInclusive<Slot>], slot: Slot) -> bool {
    ranges.iter().any(|range| range.contains(&slot))
}

fn iter_new_slots<'a>(
    ranges: &'a [RangeInclusive<Slot>],
    old_ranges: &'a Ranges,
) -> impl Iterator<Item = Slot> + 'a {
    ranges.iter().cloned().flatten().filter(|slot| !contains_slot(old_ranges, *slot))
}

#[derive(Clone, Default)]
struct HostHistory {
    coverage_version: Option<u64>,
    /// What the host has reported as verified, all of which has been read back.
    verified: Ranges,
    payloads: Ranges,
    blocks: Ranges,
    /// Whether the directory is the fixture's or a backup, whose contents need no second check.
    is_copied: bool,
    is_damaged: bool,
    /// The slots whose payloads damage has made unreadable.
    damaged_payload_slots: BTreeSet<Slot>,
}

impl HostHistory {
    /// No run is long enough for a retention to delete a block.
    fn check_blocks_remain(&self, ranges: &Ranges) -> Result<()> {
        let slot = iter_new_slots(&self.blocks, ranges).find(|_| !self.is_damaged);
        ensure!(slot.is_none(), "P3: the block of slot {slot:?} is no longer stored: {ranges:?}");
        Ok(())
    }
}

pub struct HistoryChecker {
    hosts: Vec<HostHistory>,
    /// By period, and by the anchor while the period is unfinished: the best update.
    updates: BTreeMap<(Period, Option<Root>), Option<LightClientUpdate>>,
    pub checked_slot_count: u64,
    pub withdrawn_slot_count: u64,
}

impl HistoryChecker {
    pub fn new(host_count: usize) -> Self {
        let hosts = vec![HostHistory { is_copied: true, ..Default::default() }; host_count];
        Self { hosts, updates: BTreeMap::new(), checked_slot_count: 0, withdrawn_slot_count: 0 }
    }

    pub fn record_directory(&mut self, host: HostIndex, data: Directory) {
        if data != Directory::Current {
            // A backup can hold the damage too.
            let HostHistory { is_damaged, damaged_payload_slots, .. } = self.hosts[host].clone();
            let is_copied = !is_damaged && damaged_payload_slots.is_empty();
            self.hosts[host] =
                HostHistory { is_copied, is_damaged, damaged_payload_slots, ..Default::default() };
        }
    }

    /// Makes the next check read every slot again.
    pub fn record_damage(&mut self, host: HostIndex) {
        self.hosts[host] = HostHistory { is_damaged: true, ..Default::default() };
    }

    /// Makes the next check read every payload again.
    pub fn record_payload_damage(&mut self, host: HostIndex, payloads: &BTreeSet<BlockKey>) {
        let history = &mut self.hosts[host];
        (history.coverage_version, history.payloads) = Default::default();
        history.damaged_payload_slots.extend(payloads.iter().map(|(slot, _)| slot));
    }

    pub fn check_recovery(&mut self, host: HostIndex, reader: &HistoryReader) -> Result<()> {
        let (history, coverage) = (&mut self.hosts[host], reader.get_coverage());
        let ranges = coverage.get_verified_ranges().to_vec();
        if let Some(slot) = iter_new_slots(&history.verified, &ranges).find(|_| !history.is_damaged)
        {
            bail!(
                "P3: slot {slot} was verified before the restart, and only {ranges:?} is after it"
            );
        }
        history.check_blocks_remain(&list_block_ranges(&coverage))?;
        history.coverage_version = None;
        if std::mem::take(&mut history.is_copied) {
            (history.verified, history.payloads) = (ranges, coverage.get_payload_ranges());
            history.blocks = list_block_ranges(&coverage);
        }
        // The newest writes are those that a power loss can take, so they are read again.
        for ranges in [&mut history.verified, &mut history.payloads, &mut history.blocks] {
            if let Some(range) = ranges.last_mut() {
                *range = *range.start()..=range.end().saturating_sub(64);
            }
        }
        Ok(())
    }

    /// Reads what has become verified. Returns a slot whose read found damaged data.
    pub fn check_coverage(
        &mut self,
        host: HostIndex,
        reader: &HistoryReader,
        finality: &FinalityChecker,
        ledger: &Ledger,
    ) -> Result<Option<Slot>> {
        let (history, coverage) = (&mut self.hosts[host], reader.get_coverage());
        if history.coverage_version.replace(coverage.get_version()) == Some(coverage.get_version())
        {
            return Ok(None);
        }
        let (verified, payloads) =
            (coverage.get_verified_ranges().to_vec(), coverage.get_payload_ranges());
        if let Some(slot) =
            iter_new_slots(&history.verified, &verified).find(|_| !history.is_damaged)
        {
            bail!("P3: slot {slot} is no longer verified: {verified:?}");
        }
        for slot in
            verified.iter().flat_map(|range| [range.start().wrapping_sub(1), range.end() + 1])
        {
            ensure!(
                reader.get_record(slot, None).is_err(),
                "P4: answered for the unverified slot {slot}"
            );
        }
        let records = iter_new_slots(&verified, &history.verified)
            .map(|slot| (slot, history.is_damaged, check_record(slot, reader, finality, ledger)));
        let bodies = iter_new_slots(&payloads, &history.payloads).map(|slot| {
            let is_damaged = history.is_damaged || history.damaged_payload_slots.contains(&slot);
            (slot, is_damaged, check_payload(slot, reader, finality, ledger))
        });
        let block_ranges = list_block_ranges(&coverage);
        history.check_blocks_remain(&block_ranges)?;
        let blocks = iter_new_slots(&block_ranges, &history.blocks)
            .map(|slot| (slot, history.is_damaged, check_block(slot, reader, finality, ledger)));
        for (slot, is_damaged, result) in records.chain(bodies).chain(blocks) {
            self.checked_slot_count += 1;
            match result {
                Err(error)
                    if is_damaged
                        && matches!(
                            error.downcast_ref(),
                            Some(
                                HistoryError::NotYetVerified
                                    | HistoryError::NotHeld
                                    | HistoryError::UnverifiedProofSlot(_)
                            )
                        ) =>
                {
                    self.withdrawn_slot_count += 1;
                    return Ok(Some(slot));
                }
                result => {
                    result.with_context(|| format!("P3: verified slot {slot} reads back wrong"))?
                }
            }
        }
        (history.verified, history.payloads, history.blocks) = (verified, payloads, block_ranges);

        let Some(anchor) = coverage.get_anchor_header() else { return Ok(None) };
        for period in 0..=get_period(anchor.slot) {
            let Ok(update) = reader.get_update(period) else { continue };
            let key = (period, (period == get_period(anchor.slot)).then_some(anchor.state_root));
            let expected = self.updates.entry(key).or_insert_with(|| update.clone());
            ensure!(
                update == *expected,
                "P4: the best update of period {period} differs from another node's"
            );
        }
        Ok(None)
    }
}

/// Returns the finalized block of `slot` and the branch that its child extends, unless it is skipped.
fn find_block(
    slot: Slot,
    finality: &FinalityChecker,
    ledger: &Ledger,
) -> Result<(Root, Option<PayloadStatus>)> {
    let root = finality.get_root(slot).context("the slot is not finalized")?;
    if ledger.get_block(root)?.slot < slot {
        return Ok((root, None));
    }
    Ok((root, Some(finality.find_child_status(root, ledger)?)))
}

fn check_record(
    slot: Slot,
    reader: &HistoryReader,
    finality: &FinalityChecker,
    ledger: &Ledger,
) -> Result<()> {
    let (root, status) = find_block(slot, finality, ledger)?;
    let (record, expected) = (reader.get_record(slot, None)?, &ledger.get_block(root)?.block);
    ensure!(
        record.header.state_root == expected.message.state_root,
        "the header is not that of block {root}"
    );
    let is_included = status.map(|status| status == PayloadStatus::Full);
    ensure!(record.payload_included == is_included, "payload_included is not {is_included:?}");
    if let Some(proof) = record.block {
        let body = &expected.message.body;
        ensure!(
            (&proof.bid, &proof.sync_aggregate)
                == (expected.message.get_bid(), &body.sync_aggregate),
            "the bid or the sync aggregate is not that of block {root}"
        );
    }
    match reader.get_block(slot) {
        Err(HistoryError::NotHeld) if status.is_some() => Ok(()),
        Err(HistoryError::NotFound(_)) if status.is_none() => Ok(()),
        result => {
            ensure!(status.is_some() && result? == **expected, "the block is not {root}");
            Ok(())
        }
    }
}

/// Returns the verified slots of the chunks whose blocks a host can send.
fn list_block_ranges(coverage: &HistoryCoverage) -> Ranges {
    let mut ranges = Ranges::new();
    for slot in coverage.get_verified_ranges().iter().cloned().flatten() {
        if slot % SLOTS_PER_CHUNK < coverage.get_chunk_slot_count(slot / SLOTS_PER_CHUNK).into() {
            let start = ranges.pop_if(|last| last.end() + 1 == slot).map_or(slot, |it| *it.start());
            ranges.push(start..=slot);
        }
    }
    ranges
}

fn check_block(
    slot: Slot,
    reader: &HistoryReader,
    finality: &FinalityChecker,
    ledger: &Ledger,
) -> Result<()> {
    let (root, status) = find_block(slot, finality, ledger)?;
    let expected = &ledger.get_block(root)?.block;
    ensure!(status.is_none() || reader.get_block(slot)? == **expected, "the block is not {root}");
    Ok(())
}

fn check_payload(
    slot: Slot,
    reader: &HistoryReader,
    finality: &FinalityChecker,
    ledger: &Ledger,
) -> Result<()> {
    let (root, status) = find_block(slot, finality, ledger)?;
    match reader.get_payload(slot) {
        Err(HistoryError::NotFound(_)) if status != Some(PayloadStatus::Full) => {}
        result => {
            let (payload, bid) =
                (result?.message.payload, ledger.get_block(root)?.block.message.get_bid());
            ensure!(
                status == Some(PayloadStatus::Full),
                "a payload is served that was not included"
            );
            ensure!(
                payload.compute_hash() == bid.payload_hash,
                "the payload is not that of block {root}"
            );
        }
    }
    Ok(())
}
