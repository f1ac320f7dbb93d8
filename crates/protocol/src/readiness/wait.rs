//! One wait for an answer: from a start, a pause or a clock jump until the node holds the chain of a majority.

use cassowary_storage::{LastCurrent, SlashingProtection};
use cassowary_types::{Checkpoint, Epoch, Root, Slot, Timestamp};

use super::evidence::{Evidence, is_evidence};
use super::fence::{get_head_justified_epoch, get_max_finalized_epoch, predict_finalized_epoch};
use super::limits::*;
use super::restart::{has_last_head, is_data_old};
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
    /// The slot in which the wait began, as far as the clock and the known signatures show.
    pub start_slot: Slot,
    /// The highest head that a peer claimed when it delivered data.
    source_head_slot: Slot,
    /// The lowest head of the peers that have claimed to be current since the start.
    lowest_peer_head_slot: Option<Slot>,
    /// The smallest `Sync::take_clock_offset_slots`. Losing its peers does not correct a node's clock.
    clock_offset_slots: Option<i64>,
    /// The part of `start_slot` that allows for a clock that may be behind.
    lag_slots: Slot,
    /// The clock's slot when the wait began.
    clock_start_slot: Slot,
    /// The most slots by which a peer's status was ahead of the clock.
    claimed_lag_slots: Slot,
    /// Whether only votes that arrive by gossip count. Peers also store votes, and on a slow clock those look new.
    pub needs_live_votes: bool,
    /// Of a marker that matches the node's record.
    last_current: Option<LastCurrent>,
    /// Whether `last_current` is recent, so that a node with its head needs no evidence.
    is_quick: bool,
    has_own_keys: bool,
    evidence: Evidence,
    /// The part of `evidence` that no peer stores: presence and the node's own keys.
    presence: Evidence,
    /// Whether a peer's clock has been so far ahead that stored votes can pass for new ones.
    is_clock_disputed: bool,
    /// The highest results of `measure_progress`.
    progress: [Slot; 2],
    /// When the wait began or `progress` last increased.
    pub progress_time: Timestamp,
    /// Since when the evidence has been sufficient.
    evidence_time: Option<Timestamp>,
    /// The highest head that this node has reported or another has signed.
    awaited_head_slot: Slot,
    /// The highest finalized epoch that a peer has claimed, or that presence has named.
    claimed_finalized_epoch: Epoch,
}

impl Wait {
    pub fn new(
        chain: &Chain,
        last_current: Option<LastCurrent>,
        start_slot: Slot,
        is_quick: bool,
        now: Timestamp,
    ) -> Self {
        Self {
            start_slot,
            last_current,
            is_quick,
            has_own_keys: false,
            clock_start_slot: start_slot.min(chain.get_config().get_slot_at(now)),
            claimed_lag_slots: 0,
            source_head_slot: 0,
            lowest_peer_head_slot: None,
            clock_offset_slots: None,
            lag_slots: 0,
            needs_live_votes: false,
            evidence: Evidence::default(),
            presence: Evidence::default(),
            is_clock_disputed: false,
            progress: measure_progress(chain, start_slot),
            progress_time: now,
            evidence_time: None,
            awaited_head_slot: last_current.map_or(0, |last| last.head_slot),
            claimed_finalized_epoch: 0,
        }
    }

    /// Moves the start to where it is if the clock is at least `lag_slots` behind.
    pub fn assume_clock_lag(&mut self, lag_slots: Slot) {
        if lag_slots > self.lag_slots {
            self.start_slot += lag_slots - std::mem::replace(&mut self.lag_slots, lag_slots);
            (self.evidence, self.presence, self.has_own_keys) = Default::default();
        }
    }

    /// A claim is never evidence. It can only make the node wait.
    pub fn record_claims(&mut self, sync: &mut Sync, last_plausible_slot: Slot) {
        self.is_clock_disputed |= sync.has_status_after(last_plausible_slot);
        self.claimed_lag_slots = self.claimed_lag_slots.max(sync.take_clock_lag_slots());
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

    /// Returns the last slot in which an earlier process can have signed or reported. A claim can understate
    /// the clock's lag by a fraction of a slot.
    pub fn get_last_lost_slot(&self) -> Slot {
        (self.start_slot + MAX_CLOCK_LEAD_SLOTS)
            .max(self.clock_start_slot + self.claimed_lag_slots + 1)
    }

    /// Counts the new signatures, and returns the first condition that does not hold.
    pub fn find_reason(
        &mut self,
        chain: &mut Chain,
        pools: &mut Pools,
        keys: &SlashingProtection,
        floor: Option<Checkpoint>,
        is_evidence_waived: bool,
        now: Timestamp,
    ) -> Option<WaitReason> {
        let config = chain.get_config();
        let is_quick =
            self.is_quick && self.last_current.is_some_and(|it| has_last_head(chain, it));
        // What a node fetches later brings it to the start slot, while its peers have moved on.
        self.is_quick &=
            is_quick || config.get_slot_at(now) < self.start_slot + get_recent_slot_count(config);
        // Like any signer, the node's own keys count only once it holds their last head.
        let holds_own_head = !self.last_current.is_some_and(|last| is_data_old(chain, last));
        let adds_own_keys = holds_own_head && !std::mem::replace(&mut self.has_own_keys, true);
        for evidence in [&mut self.evidence, &mut self.presence] {
            evidence.add_keys(chain, if adds_own_keys { keys.get_keys() } else { &[] });
        }
        self.count_signatures(chain, pools, is_quick, now);
        self.record_progress(chain, now);
        // On a wrong clock, the node's own keys, its record and old votes can all pass for evidence.
        let max_offset_slots = get_max_clock_offset_slots(chain.get_config());
        let is_mismatch = |offset: &i64| offset.unsigned_abs() > max_offset_slots;
        if let Some(offset_slots) = self.clock_offset_slots.filter(is_mismatch) {
            self.evidence_time = None;
            return Some(WaitReason::ClockMismatch { offset_slots });
        }
        let majority_slot = self.evidence.find_majority_slot();
        if !majority_slot.is_some_and(|slot| self.is_at_tip(chain, slot)) {
            let StakeShare { seen, total } = self.get_stake();
            if !(seen > total / 2 || majority_slot.is_some() || is_quick || is_evidence_waived) {
                self.evidence_time = None;
                return Some(WaitReason::Evidence);
            }
            self.evidence_time = Some(self.evidence_time.map_or(now, |time| time.min(now)));
            if self.get_search_end(chain).is_some_and(|end| now < end) {
                return Some(WaitReason::PeerSearch);
            }
        }
        // Fork choice can leave a branch that has not justified the floor.
        let justified_epoch = get_head_justified_epoch(chain);
        let is_reached =
            |floor: &Checkpoint| has_reached(chain, *floor) && floor.epoch <= justified_epoch;
        floor.filter(|floor| !is_reached(floor)).map(WaitReason::FinalityFloor)
    }

    /// Returns whether others claim finality that was possible at the start, and that the head's next
    /// block would not bring. The block that proves it can be on any branch.
    fn lacks_claimed_finality(&self, chain: &Chain) -> bool {
        let epoch =
            self.claimed_finalized_epoch.min(get_max_finalized_epoch(self.get_last_lost_slot()));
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
        is_quick: bool,
        now: Timestamp,
    ) {
        for (data, signers) in pools.presence.take_verified() {
            self.claimed_finalized_epoch = self.claimed_finalized_epoch.max(data.finalized.epoch);
            if is_evidence(chain, self.start_slot, data.slot, data.head_root)
                && has_reached(chain, data.finalized)
            {
                self.evidence.add_signers(chain, &signers);
                self.presence.add_signers(chain, &signers);
            } else if !chain.is_connected(data.head_root) {
                self.awaited_head_slot = self.awaited_head_slot.max(data.get_head_slot());
            }
        }
        // A node that has lost nothing needs votes only to see that its peers are not stale.
        let start_slot = self.start_slot.saturating_sub(is_quick.into());
        let clock_slot = chain.get_config().get_slot_at(now);
        let first_slot = get_first_recent_slot(chain.get_config(), clock_slot).max(start_slot);
        // Vote repair is paused, and no held block can have brought the votes of its own slot or a later one.
        let first_live_slot = if self.needs_live_votes { get_tips(chain)[1].0 } else { 0 };
        let is_counted = |chain: &Chain, slot, root| {
            slot >= first_live_slot && is_evidence(chain, start_slot, slot, root)
        };
        self.evidence.count_votes(chain, pools, first_slot..=clock_slot + 1, true, is_counted);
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
