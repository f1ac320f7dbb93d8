//! Keeps a false `INVALID` out of finality. A client also gives that answer when its disk is full or damaged.
//!
//! A rejected payload is skipped at once, but the anchor stays before it until the rejection is settled:
//! the client has repeated it after it has executed another child of the same parent, and other builders have
//! extended the derived chain more often than the rejected block. The connector leaves them slots for that.
//! Until then the client is asked again, and `VALID` replaces the outcomes from that payload on.

use std::collections::HashMap;
use std::time::Duration;

use alloy_rpc_types_engine::PayloadStatusEnum;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Root, Slot};

use super::executing::{Execution, Task};
use super::{EngineMachine, Fetch, Response};
use crate::rules::ExecutionHead;
use crate::store::{Outcome, StoreError};

/// A connector that is catching up reads this many slots of later payloads before it settles a rejection.
pub(super) const EVIDENCE_SLOT_COUNT: u64 = 2 * SLOTS_PER_EPOCH;
const MAX_RECHECK_INTERVAL_SLOTS: u32 = 16;
/// The client is idle for this multiple of the duration of a recheck before the next one.
const IDLE_FACTOR: u32 = 4;

/// A payload on the path that the client has answered with `INVALID`, and what followed it.
#[derive(Clone)]
pub(super) struct Rejection {
    pub outcome: Outcome,
    /// The slot of the next executed payload.
    pub sibling_slot: Option<Slot>,
    /// The rejected block, and the later ones that descend from it.
    pub block_hashes: Vec<Root>,
    /// The later executed payloads of other builders.
    support_count: usize,
}

impl Rejection {
    /// Extends `rejections`, which are those of one branch, by the `outcome` of its next payload.
    pub fn append_outcome(rejections: &mut Vec<Self>, outcome: Outcome) {
        if outcome.is_executed() {
            for rejection in rejections {
                rejection.sibling_slot.get_or_insert(outcome.slot);
                rejection.support_count += usize::from(!outcome.is_own);
            }
        } else if outcome.rejected_slot == outcome.slot {
            let block_hashes = vec![outcome.block_hash];
            rejections.push(Self { outcome, sibling_slot: None, block_hashes, support_count: 0 });
        } else if let Ok(index) =
            rejections.binary_search_by_key(&outcome.rejected_slot, |it| it.outcome.slot)
        {
            rejections[index].block_hashes.push(outcome.block_hash);
        }
    }

    /// A client that rejects the block that it has built disputes its own verdict.
    fn count_dissent(&self) -> usize {
        self.block_hashes.len() - usize::from(!self.outcome.is_own)
    }

    /// Returns whether the clients of other builders confirm the verdict.
    pub fn is_supported(&self) -> bool {
        self.support_count > self.count_dissent()
    }

    /// Returns whether it holds finality until other builders or the operator confirm it.
    fn lacks_support(&self) -> bool {
        !self.is_supported() && (self.sibling_slot.is_some() || self.count_dissent() > 0)
    }

    /// Returns whether the client has to judge the block again once it has executed the sibling.
    fn needs_repetition(&self) -> bool {
        self.sibling_slot.is_some() && !self.outcome.is_repeated
    }
}

/// When the client is asked again for each rejected payload.
#[derive(Default)]
pub(super) struct RecheckSchedule {
    /// The time and the count of earlier rechecks, by block root. An absent one is due.
    entries: HashMap<Root, (Duration, u32)>,
    idle_end_time: Duration,
}

impl EngineMachine {
    /// Returns the number of the block that has to be the client's head for the next repetition.
    pub(super) fn find_repetition_parent(&self) -> Option<u64> {
        let rejection = self.path.get_rejections().iter().find(|it| it.needs_repetition())?;
        Some(rejection.outcome.head.number)
    }

    /// Returns whether the connector bids nothing for `slot`, so that another builder can support or dispute
    /// a rejection. The intervals double, since there may be no other builder.
    pub(super) fn is_slot_yielded(&self, slot: Slot) -> bool {
        // A second has at most one execution block.
        let slot_count = 1000u64.div_ceil(self.path.rules.network.slot_duration_ms);
        let rejections = self.path.get_rejections().iter().filter(|it| !it.is_supported());
        (rejections.filter_map(|it| it.sibling_slot))
            .any(|sibling_slot| (slot.saturating_sub(sibling_slot) / slot_count).is_power_of_two())
    }

    /// Returns `None` if no recheck of `rejection` is planned.
    fn find_recheck_time(&self, rejection: &Rejection) -> Option<Duration> {
        let entry = self.rechecks.entries.get(&rejection.outcome.root);
        let (time, count) = entry.copied().unwrap_or_default();
        let is_open = !rejection.outcome.is_repeated && count <= MAX_RECHECK_INTERVAL_SLOTS.ilog2();
        (is_open || rejection.lacks_support()).then_some(time.max(self.rechecks.idle_end_time))
    }

    /// Returns the recheck that is due for a client that has the block `executed`.
    pub(super) fn find_recheck(&self, executed: ExecutionHead) -> Option<Task> {
        let mut rejections = self.path.get_rejections().iter();
        let repetition = (rejections.clone())
            .find(|it| it.needs_repetition() && it.outcome.head.number < executed.number);
        let rejection = repetition.or_else(|| {
            rejections.find(|it| {
                it.outcome.head.number <= executed.number
                    && self.find_recheck_time(it).is_some_and(|time| time <= self.now)
            })
        })?;
        Some(Task::Recheck { outcome: rejection.outcome, is_repetition: repetition.is_some() })
    }

    /// Requests a poll for the next recheck, and warns of a dispute.
    pub(super) fn poll_rejections(&mut self) {
        let rejections = self.path.get_rejections();
        let times = rejections.iter().filter_map(|it| self.find_recheck_time(it));
        self.wake_time = times.filter(|time| *time > self.now).fold(self.wake_time, Duration::min);
        let is_overdue = |it: &&Rejection| {
            it.lacks_support()
                && (it.count_dissent() > 0 || it.sibling_slot < Some(self.path.finalized.0))
        };
        if let Some(rejection) = rejections.iter().find(is_overdue)
            && self.now >= self.warning_time
        {
            let Outcome { slot, block_hash, .. } = rejection.outcome;
            self.warn_of_stall(&format!(
                "finality waits: the client rejects the block {block_hash} of slot {slot}, and other \
                 builders do not confirm that; restart the client, or start it with an empty \
                 database; if other clients reject it too, pass --confirm-invalid {block_hash}"
            ));
        }
        let store = &self.path.store;
        self.rechecks.entries.retain(|root, _| store.has_outcome(*root));
    }

    /// Delays the recheck of the payload of the block `root` by `half_slot_count`.
    fn delay_recheck(&mut self, root: Root, half_slot_count: u32) {
        let delay = self.path.rules.network.get_slot_duration() / 2 * half_slot_count;
        self.rechecks.entries.entry(root).or_default().0 = self.now + delay;
    }

    pub(super) fn record_rejection(
        &mut self,
        skipped: Outcome,
        hash: Root,
    ) -> Result<(), StoreError> {
        self.delay_recheck(skipped.root, 1);
        let outcome = Outcome { rejected_slot: skipped.slot, block_hash: hash, ..skipped };
        Ok(self.path.insert_outcome(outcome)?)
    }

    /// Makes the rechecks of the children of `parent` due, or all without one.
    pub(super) fn reset_rechecks(&mut self, parent: Option<ExecutionHead>) {
        for Rejection { outcome, .. } in self.path.get_rejections() {
            if parent.is_none_or(|parent| parent == outcome.head) {
                self.rechecks.entries.remove(&outcome.root);
            }
        }
    }

    /// A payload that the node cannot serve must not hold up the later ones.
    pub(super) fn postpone_unavailable_recheck(&mut self, outcome: Outcome) -> bool {
        let is_unavailable = self.get_failure_count(Fetch::Payload(outcome.slot)) > 0
            && !self.payloads.contains_key(&outcome.slot)
            && self.fetches[&Fetch::Payload(outcome.slot)].retry_time > self.now;
        if is_unavailable {
            self.delay_recheck(outcome.root, 1);
        }
        is_unavailable
    }

    pub(super) fn handle_recheck(
        &mut self,
        Execution { head, .. }: Execution,
        (outcome, is_repetition): (Outcome, bool),
        start_time: Duration,
        result: Result<Response, String>,
    ) -> Result<Result<(), String>, StoreError> {
        self.rechecks.idle_end_time = self.now + (self.now - start_time) * IDLE_FACTOR;
        let cause = match result {
            Ok(Response::Verdict(verdict)) => match verdict.status {
                PayloadStatusEnum::Valid => {
                    tracing::warn!(
                        slot = head.slot,
                        "the client accepts a payload that it rejected"
                    );
                    self.path.insert_outcome(outcome.with_executed(head))?;
                    // It can have a sibling as its head.
                    self.client = None;
                    return Ok(Ok(()));
                }
                PayloadStatusEnum::Invalid { .. } => {
                    let count = &mut self.rechecks.entries.entry(outcome.root).or_default().1;
                    *count = count.saturating_add(1);
                    let slot_count = 2u32.saturating_pow(*count).min(MAX_RECHECK_INTERVAL_SLOTS);
                    self.delay_recheck(outcome.root, 2 * slot_count);
                    if is_repetition {
                        self.path.insert_outcome(Outcome { is_repeated: true, ..outcome })?;
                    }
                    return Ok(Ok(()));
                }
                status if is_repetition => Some(format!("it answers {}", status.as_str())),
                _ => None,
            },
            result => Some(result.err().unwrap_or_else(|| super::UNEXPECTED_RESPONSE.into())),
        };
        self.delay_recheck(outcome.root, 2);
        Ok(cause.map_or(Ok(()), |cause| {
            Err(format!(
                "the client has not judged the rejected block {} again: {cause}",
                head.hash
            ))
        }))
    }
}
