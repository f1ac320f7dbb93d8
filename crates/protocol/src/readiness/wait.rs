//! One wait for evidence: from a start, a pause or a clock jump until the node is current.

use cassowary_storage::{KeyStore, LastCurrent};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Checkpoint, Epoch, Root, Slot, Timestamp, get_epoch};

use super::clock_lag::ClockLag;
use super::evidence::{Evidence, is_evidence};
use super::last_current::{covers_record, may_report_finality, predict_finalized_epoch};
use super::limits::*;
use super::moved_keys::AddedKeys;
use super::restore::{
    SignerKind, classify_node, classify_own_keys, get_head_justified_epoch, precedes_launch,
};
use super::{StakeShare, WaitReason};
use crate::chain::Chain;
use crate::sync::Sync;
use crate::votes::Pools;

/// Returns whether `checkpoint` is finalized, or can be because its block is an ancestor of the head.
fn has_reached(chain: &Chain, checkpoint: Checkpoint) -> bool {
    checkpoint.epoch <= chain.get_finalized().epoch
        || chain.get_checkpoint(chain.get_head().root, checkpoint.epoch) == Some(checkpoint)
}

/// Returns the head and the newest held block, which may still lack payloads, with their slots.
fn get_tips(chain: &Chain) -> [(Slot, Root); 2] {
    let head = (chain.get_head().slot, chain.get_head().root);
    [head, chain.iter_blocks(0).next_back().unwrap_or(head)]
}

/// Returns the slot of the last block up to `start_slot` on the chain of each of `get_tips`.
fn measure_progress(chain: &Chain, start_slot: Slot) -> [Slot; 2] {
    get_tips(chain).map(|(_, root)| {
        let block = chain.get_ancestor(root, start_slot).and_then(|root| chain.get_block(root));
        block.map_or(start_slot, |block| block.header.slot)
    })
}

#[derive(Debug)]
pub struct Wait {
    /// The last slot in which the node can have reported or signed something that it has lost.
    pub start_slot: Slot,
    /// The highest head that a peer claimed when it delivered data.
    source_head_slot: Slot,
    /// The lowest head of the peers that have claimed to be current since the start.
    lowest_peer_head_slot: Option<Slot>,
    /// The smallest `Sync::take_clock_offset_slots`. Losing its peers does not correct a node's clock.
    clock_offset_slots: Option<i64>,
    /// The part of `start_slot` that allows for a clock that may be behind.
    lag_slots: Slot,
    /// The slot that evidence must be newer than: `start_slot`, or a later one that `lost_signature_slot` shows.
    evidence_slot: Slot,
    /// The newest slot that the keys have signed although their record may be lost.
    lost_signature_slot: Option<Slot>,
    /// The record of when the node was last current, if that makes the restart quick.
    quick_record: Option<LastCurrent>,
    evidence: Evidence,
    /// The part of `evidence` that no peer stores: presence and the node's own keys.
    presence: Evidence,
    /// Whether a peer's clock has been so far ahead that stored votes can pass for new ones.
    is_clock_disputed: bool,
    /// The highest results of `measure_progress`.
    progress: [Slot; 2],
    /// When the wait began or `progress` last increased.
    progress_time: Timestamp,
    /// Since when the evidence has been sufficient.
    evidence_time: Option<Timestamp>,
    /// The highest head that this node has reported or another has signed.
    awaited_head_slot: Slot,
    /// The highest finalized epoch that a peer has claimed, or that presence has named.
    claimed_finalized_epoch: Epoch,
    pub added_keys: AddedKeys,
}

impl Wait {
    pub fn new(
        chain: &Chain,
        keys: &KeyStore,
        start_slot: Slot,
        is_quick: bool,
        now: Timestamp,
    ) -> Self {
        let record = keys.get_last_current();
        Self {
            start_slot,
            quick_record: record.filter(|_| is_quick),
            source_head_slot: 0,
            lowest_peer_head_slot: None,
            clock_offset_slots: None,
            lag_slots: 0,
            evidence_slot: start_slot,
            lost_signature_slot: None,
            evidence: Evidence::default(),
            presence: Evidence::default(),
            is_clock_disputed: false,
            progress: measure_progress(chain, start_slot),
            progress_time: now,
            evidence_time: None,
            awaited_head_slot: record.map_or(0, |record| record.head_slot),
            claimed_finalized_epoch: 0,
            added_keys: AddedKeys::new(chain, keys),
        }
    }

    /// Moves the start to where it is if the clock is at least `lag_slots` behind.
    pub fn assume_clock_lag(&mut self, lag_slots: Slot) {
        if lag_slots > self.lag_slots {
            self.start_slot += lag_slots - std::mem::replace(&mut self.lag_slots, lag_slots);
        }
    }

    /// On a slow clock, stored votes look new. A signature of the node's keys beside them shows that
    /// the previous process was still running then.
    fn update_evidence_slot(&mut self, pools: &Pools, keys: &KeyStore) {
        let lost_slots = pools.iter_local_signature_slots().filter(|_| keys.may_have_lost_record());
        self.lost_signature_slot = self.lost_signature_slot.max(lost_slots.max());
        let slot =
            self.lost_signature_slot.map_or(0, |slot| slot + self.lag_slots).max(self.start_slot);
        if slot > self.evidence_slot {
            self.evidence_slot = slot;
            (self.evidence, self.presence) = Default::default();
        }
    }

    /// A claim is never evidence. It can only make the node wait.
    pub fn record_claims(&mut self, sync: &mut Sync, last_plausible_slot: Slot) {
        self.is_clock_disputed |= sync.has_status_after(last_plausible_slot);
        self.source_head_slot = self.source_head_slot.max(sync.take_source_head_slot());
        self.claimed_finalized_epoch =
            self.claimed_finalized_epoch.max(sync.find_highest_finalized_epoch());
        self.lowest_peer_head_slot = sync.find_lowest_current_head_slot(self.start_slot);
        let offsets = self.clock_offset_slots.into_iter().chain(sync.take_clock_offset_slots());
        self.clock_offset_slots = offsets.min_by_key(|offset| offset.unsigned_abs());
    }

    /// A false dispute costs no evidence, since signers that lack majority votes answer with presence.
    fn get_signers(&self) -> &Evidence {
        if self.is_clock_disputed { &self.presence } else { &self.evidence }
    }

    pub fn get_stake(&self) -> StakeShare {
        self.get_signers().get_signer_share()
    }

    /// Returns the last slot in which the previous process can have run.
    pub fn get_last_lost_slot(&self, clock_lag: Option<ClockLag>) -> Slot {
        clock_lag.map_or(0, |lag| lag.get_last_lost_slot()).max(self.start_slot)
    }

    /// Returns whether all stake has signed, and neither this node nor a peer knows of an earlier chain.
    pub fn is_late_launch(&self, chain: &Chain, keys: &KeyStore) -> bool {
        self.get_signers().has_all_stake()
            && self.claimed_finalized_epoch == 0
            && precedes_launch(chain, keys, self.start_slot)
    }

    /// Returns the evidence, and the slot that it is newer than.
    pub fn take_evidence(&mut self) -> (Evidence, Slot) {
        (std::mem::take(&mut self.evidence), self.evidence_slot)
    }

    /// Counts the new signatures, and returns the first condition that does not hold.
    pub fn find_reason(
        &mut self,
        chain: &mut Chain,
        pools: &mut Pools,
        keys: &KeyStore,
        is_evidence_waived: bool,
        now: Timestamp,
    ) -> Option<WaitReason> {
        let is_intact =
            self.quick_record.is_some_and(|record| covers_record(chain, &record, self.start_slot));
        // What a node fetches later brings it to the start slot, while its peers have moved on.
        let clock_slot = chain.get_config().get_slot_at(now);
        self.quick_record
            .take_if(|_| !is_intact && clock_slot >= self.start_slot + QUICK_RESTART_SLOTS);
        self.update_evidence_slot(pools, keys);
        let own_kind = classify_own_keys(chain, keys, self.start_slot);
        for evidence in [&mut self.evidence, &mut self.presence] {
            // Any other node's floor and vote bounds cover a chain that has finalized after a leak.
            if keys.may_lack_signatures() {
                evidence.set_leak_end_epoch(chain, get_epoch(self.start_slot + ASSUMED_LAG_SLOTS));
            }
            evidence.count_own_keys(chain, keys, own_kind);
        }
        self.count_signatures(chain, pools, is_intact, now);
        self.record_progress(chain, now);
        // On a wrong clock, the node's own keys, its record and old votes can all pass for evidence.
        let max_offset_slots = get_max_clock_offset_slots(chain.get_config());
        let is_mismatch = |offset: &i64| offset.unsigned_abs() > max_offset_slots;
        if let Some(offset_slots) = self.clock_offset_slots.filter(is_mismatch) {
            self.evidence_time = None;
            return Some(WaitReason::ClockMismatch { offset_slots });
        }
        let majority_slot = self.find_majority_slot(chain, keys);
        if !majority_slot.is_some_and(|slot| self.is_at_tip(chain, slot)) {
            // Nearly all stake ends a `Recovery`, so moved keys must first pass the rules for that stake.
            let is_quick = is_intact
                && !(keys.may_lack_signatures() && self.get_signers().has_nearly_all_stake());
            let needs_signers = !(majority_slot.is_some() || is_quick || is_evidence_waived);
            if needs_signers && let Some(reason) = self.find_missing_signers(chain, keys) {
                self.evidence_time = None;
                return Some(reason);
            }
            self.evidence_time = Some(self.evidence_time.map_or(now, |time| time.min(now)));
            if self.get_search_end(chain).is_some_and(|end| now < end) {
                return Some(WaitReason::PeerSearch);
            }
        }
        // Below an adopted floor, fork choice would drop a branch that has not justified it.
        let justified_epoch = get_head_justified_epoch(chain);
        let is_reached =
            |floor: &Checkpoint| has_reached(chain, *floor) && floor.epoch <= justified_epoch;
        if let Some(floor) = keys.get_finality_floor().filter(|floor| !is_reached(floor)) {
            return Some(WaitReason::FinalityFloor(floor));
        }
        let epoch = chain.get_finalized().epoch;
        (!may_report_finality(keys, epoch, clock_slot)).then_some(WaitReason::FinalityLimit)
    }

    /// Returns the highest epoch that can have been finalized at the start.
    fn get_max_lost_epoch(&self) -> Epoch {
        get_max_finalized_epoch(self.start_slot + ASSUMED_LAG_SLOTS)
    }

    /// Returns the newest slot with majority votes, if they are sufficient. A PTC vote names no source, so
    /// its signer can have lost the chain too. On a stalled chain, a lost record needs intact signers.
    fn find_majority_slot(&self, chain: &Chain, keys: &KeyStore) -> Option<Slot> {
        self.evidence.find_majority_slot().filter(|_| {
            !keys.may_lack_signatures()
                || get_head_justified_epoch(chain) >= self.get_max_lost_epoch()
                || self.evidence.covers_every_quorum()
        })
    }

    fn find_missing_signers(&self, chain: &Chain, keys: &KeyStore) -> Option<WaitReason> {
        let (signers, StakeShare { seen, total }) = (self.get_signers(), self.get_stake());
        if seen <= total / 2 {
            return Some(WaitReason::Evidence);
        }
        // Without intact signers, an absent node can hold later finality. It cannot conflict with a chain
        // that has justified the highest epoch that can have been finalized. An absent proposer can
        // finalize one more epoch with the votes that it holds.
        let justified = chain.get_head_state().get_unrealized_justified_checkpoint();
        let max_epoch = |extra_slots| {
            get_max_finalized_epoch(self.start_slot + ASSUMED_LAG_SLOTS + extra_slots)
        };
        // A move of much stake stalls the chain itself. Only the former node shows that the keys have
        // not voted on another meanwhile.
        let has_moved_keys = keys.may_lack_signatures() && !keys.is_copied();
        let is_move_covered = justified.epoch >= max_epoch(SLOTS_PER_EPOCH)
            || (self.added_keys.are_confirmed()
                && self.added_keys.has_recent_removal()
                && signers.has_nearly_all_stake());
        let is_sufficient = classify_node(chain, keys) == SignerKind::Intact
            || signers.covers_every_quorum()
            || self.is_late_launch(chain, keys)
            || (has_moved_keys && is_move_covered)
            || (signers.has_nearly_all_stake() && justified.epoch >= max_epoch(SLOTS_PER_EPOCH))
            || (signers.has_all_stake()
                && !has_moved_keys
                && (justified.epoch >= max_epoch(0) || !keys.may_lack_signatures()));
        (!is_sufficient).then(|| WaitReason::IntactEvidence {
            intact: signers.get_intact_share(),
            head_slot: chain.get_head().slot,
        })
    }

    /// Returns whether others claim finality that was possible at the start, and that the head's next
    /// block would not bring. The block that proves it can be on any branch.
    fn lacks_claimed_finality(&self, chain: &Chain) -> bool {
        let epoch = self.claimed_finalized_epoch.min(self.get_max_lost_epoch());
        epoch > chain.get_finalized().epoch
            && epoch > predict_finalized_epoch(chain, self.start_slot)
    }

    /// Returns whether the import that brought the votes of `majority_slot` has reached its end. Until
    /// then a newer block can lack a payload, or follow in the future of a slow clock.
    fn is_at_tip(&self, chain: &Chain, majority_slot: Slot) -> bool {
        let [(head_slot, _), (newest_slot, _)] = get_tips(chain);
        self.lowest_peer_head_slot.is_some_and(|peer_slot| head_slot >= peer_slot)
            && majority_slot.max(head_slot) >= newest_slot.max(self.source_head_slot)
            && !self.lacks_claimed_finality(chain)
    }

    fn count_signatures(
        &mut self,
        chain: &mut Chain,
        pools: &mut Pools,
        is_intact: bool,
        now: Timestamp,
    ) {
        for (data, signers) in pools.presence.take_verified() {
            self.claimed_finalized_epoch = self.claimed_finalized_epoch.max(data.finalized.epoch);
            if is_evidence(chain, self.evidence_slot, data.slot, data.head_root)
                && has_reached(chain, data.finalized)
            {
                let kind =
                    if data.is_restored() { SignerKind::Restored } else { SignerKind::Intact };
                self.evidence.add_signers(chain, &signers, kind);
                self.presence.add_signers(chain, &signers, kind);
            } else if !chain.is_connected(data.head_root) {
                self.awaited_head_slot = self.awaited_head_slot.max(data.get_head_slot());
            }
        }
        // A node that has lost nothing needs votes only to see that its peers are not stale.
        let start_slot = self.evidence_slot.saturating_sub(is_intact.into());
        let clock_slot = chain.get_config().get_slot_at(now);
        let first_slot = get_first_recent_slot(chain.get_config(), clock_slot).max(start_slot);
        self.evidence.count_votes(chain, pools, first_slot..=clock_slot + 1, Some(start_slot));
    }

    fn record_progress(&mut self, chain: &Chain, now: Timestamp) {
        // A clock that is set back must not extend the search.
        self.progress_time = self.progress_time.min(now);
        for (known, slot) in self.progress.iter_mut().zip(measure_progress(chain, self.start_slot))
        {
            if *known < slot {
                (*known, self.progress_time) = (slot, now);
            }
        }
    }

    /// Returns when the search for a newer chain ends unless the chain advances, or `None` while the
    /// evidence is insufficient.
    pub fn get_search_end(&self, chain: &Chain) -> Option<Timestamp> {
        let search_duration = get_search_duration(chain.get_config());
        if self.lacks_claimed_finality(chain) {
            let start_time = self.progress_time.max(self.evidence_time?);
            return Some(start_time + search_duration * MISSING_HEAD_SEARCH_FACTOR);
        }
        let awaited_slot = self.awaited_head_slot.max(self.source_head_slot).min(self.start_slot);
        let is_head_missing = chain.get_head().slot < awaited_slot;
        let factor = if is_head_missing { MISSING_HEAD_SEARCH_FACTOR } else { 1 };
        let end = self.progress_time + search_duration * factor;
        Some(end.max(self.evidence_time? + MIN_SEARCH_DURATION))
    }
}
