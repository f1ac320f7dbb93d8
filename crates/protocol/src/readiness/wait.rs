//! One wait for an answer: from a start, a pause or a clock jump until the node holds the chain of a majority.

use cassowary_storage::{LastCurrent, SlashingProtection, get_max_source_epoch};
use cassowary_types::constants::SYNC_COMMITTEE_SIZE;
use cassowary_types::{Checkpoint, Root, Slot, Timestamp, get_epoch, get_start_slot};

use super::challenge::{Challenge, ChallengeRelay};
use super::evidence::{Evidence, VoteUse, is_evidence};
use super::fence::{get_head_justified_epoch, get_max_finalized_epoch, predict_finalized_epoch};
use super::future_chain::iter_seat_counts;
use super::limits::*;
use super::restart::{
    Clocks, count_running_seats, find_supermajority_slot, has_last_head, is_data_old,
};
use super::{StakeShare, WaitReason};
use crate::chain::Chain;
use crate::sync::Sync;
use crate::votes::{Pools, has_challenges};

/// Returns whether `checkpoint` is finalized, or can be because its block is an ancestor of the head.
fn has_reached(chain: &Chain, checkpoint: Checkpoint) -> bool {
    checkpoint.epoch <= chain.get_finalized().epoch
        || chain.get_checkpoint(chain.get_head().root, checkpoint.epoch) == Some(checkpoint)
}

/// Returns the head and the newest imported block, which may still lack payloads, with their slots.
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

pub struct WaitInputs<'a> {
    pub keys: &'a SlashingProtection,
    pub relay: &'a ChallengeRelay,
    pub clocks: Clocks,
    pub floor: Option<Checkpoint>,
    pub is_record_current: bool,
    pub is_new_node: bool,
    pub is_evidence_waived: bool,
}

/// What a copy of the directories, which leaves their markers unchanged, can have done elsewhere during a stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyRisk {
    None,
    /// It can have signed in the slots of the stop, on a fork that the node does not know.
    Slots,
    /// It can also have reported higher finality.
    Reports,
    /// It can also have used a higher source.
    Sources,
}

/// What shows that a signature is from after the start.
#[derive(Debug)]
enum Freshness {
    /// Its slot alone. The node has no record, or its marker is recent and so vouches for the clock.
    Slot,
    Nonce(Challenge),
    /// Under chain version 1, whose peers can run release 0.5.3. It fails if a peer replays old gossip.
    Clock {
        /// Whether only votes that arrive by gossip count. Peers also store votes, and on a slow clock those look new.
        needs_live_votes: bool,
    },
}

#[derive(Debug)]
pub struct Wait {
    /// The slot in which the wait began, as far as the clock and the known signatures show.
    pub start_slot: Slot,
    start_clocks: Clocks,
    freshness: Freshness,
    /// The most slots by which a peer's status was ahead of the clock.
    claimed_lag_slots: Slot,
    /// The highest head that a peer claimed when it delivered data.
    source_head_slot: Slot,
    /// The smallest `Sync::take_clock_offset_slots`. Losing its peers does not correct a node's clock.
    clock_offset_slots: Option<i64>,
    /// Of a marker that matches the node's record.
    last_current: Option<LastCurrent>,
    /// Whether `last_current` is recent, so that a node with its head needs no evidence.
    is_quick: bool,
    /// Whether `is_data_old` held at the start.
    was_data_old: bool,
    copy_risk: CopyRisk,
    /// Since when the answer has lacked only the validators of `find_copy_risk`.
    majority_time: Option<Timestamp>,
    /// The number of own keys in `evidence`. A deposit's key gets its index once the chain lists it.
    own_key_count: Option<usize>,
    evidence: Evidence,
    /// The highest results of `measure_progress`.
    progress: [Slot; 2],
    /// When the wait began or `progress` last increased.
    pub progress_time: Timestamp,
    /// The slot of the newest held block, and until when its arrival shows that the node is syncing.
    tip: (Slot, Timestamp),
    /// Since when the evidence has been sufficient.
    evidence_time: Option<Timestamp>,
}

impl Wait {
    pub fn new(
        chain: &Chain,
        last_current: Option<LastCurrent>,
        start_slot: Slot,
        is_quick: bool,
        start_clocks: Clocks,
    ) -> Self {
        Self {
            start_slot,
            start_clocks,
            freshness: Freshness::Slot,
            claimed_lag_slots: 0,
            source_head_slot: 0,
            clock_offset_slots: None,
            last_current,
            is_quick,
            was_data_old: last_current.is_some_and(|last| is_data_old(chain, last)),
            copy_risk: match last_current {
                Some(last) if start_clocks.has_outlived(chain.get_config(), last) => {
                    CopyRisk::Sources
                }
                _ => CopyRisk::None,
            },
            majority_time: None,
            own_key_count: None,
            evidence: Evidence::default(),
            progress: measure_progress(chain, start_slot),
            progress_time: start_clocks.system_time,
            tip: (get_tips(chain)[1].0, Timestamp::ZERO),
            evidence_time: None,
        }
    }

    pub fn is_quick(&self) -> bool {
        self.is_quick
    }

    fn has_nonce(&self) -> bool {
        matches!(self.freshness, Freshness::Nonce(_))
    }

    /// Returns whether the wait needs further signatures of its nonces. A node that is syncing could not use them.
    pub fn awaits_nonce(&self, now: Timestamp) -> bool {
        self.has_nonce() && self.evidence_time.is_none() && now >= self.tip.1
    }

    pub fn needs_live_votes(&self) -> bool {
        matches!(self.freshness, Freshness::Clock { needs_live_votes: true })
    }

    /// Returns whether the node has started without its last reported chain, and has not got it back.
    pub fn has_lost_data(&self, chain: &Chain) -> bool {
        self.was_data_old && self.last_current.is_some_and(|last| is_data_old(chain, last))
    }

    /// Returns what a copy of the node can have done during its stop, as far as the answer shows.
    pub fn get_copy_risk(&self) -> CopyRisk {
        self.copy_risk
    }

    /// Returns what a copy of the node can have done beyond the node's chain. Any justification that the copy has
    /// seen needs a member of each other third of the stake. A node that is only returning can lack it just as this one.
    fn find_copy_risk(&self, chain: &Chain, keys: &SlashingProtection) -> CopyRisk {
        let Some(last) = self.last_current else { return CopyRisk::Slots };
        let stake = self.get_stake();
        let foreign = self.evidence.compute_foreign_share(chain, keys.get_keys());
        let seat_count = count_running_seats(iter_seat_counts(chain), last, self.start_slot);
        let running_stake = stake.total / SYNC_COMMITTEE_SIZE as u64 * seat_count as u64;
        let threshold = (stake.total / 3).min(foreign.total / 2);
        let allows_higher_source = |was_stalled| {
            self.start_clocks.allows_higher_source(chain.get_config(), last, was_stalled)
        };
        // Another side justifies only with votes of a side that has over a third of the stake. It has those from
        // before a partition, so two thirds must not have been connected since before the copy's lowest source.
        let was_stalled = || {
            let first_slot = get_start_slot(get_epoch(last.slot).saturating_sub(2));
            get_head_justified_epoch(chain) < get_max_source_epoch(last.slot)
                && stake.total - foreign.total + running_stake > stake.total / 3
                && find_supermajority_slot(iter_seat_counts(chain), first_slot).is_none()
        };
        let is_confirmed = foreign.total == 0
            || running_stake > threshold
            || (stake.is_quorum() && foreign.seen > threshold)
            || (!allows_higher_source(true) && was_stalled());
        let max_finalized_epoch = get_max_finalized_epoch(self.start_slot + MAX_CLOCK_LEAD_SLOTS);
        if is_confirmed {
            CopyRisk::Slots
        } else if allows_higher_source(false) {
            CopyRisk::Sources
        } else if predict_finalized_epoch(chain, self.start_slot) < max_finalized_epoch {
            CopyRisk::Reports
        } else {
            CopyRisk::Slots
        }
    }

    /// Returns whether a node with a majority's signatures still waits for those that confirm its expired marker.
    fn awaits_confirmation(&mut self, chain: &Chain, inputs: &WaitInputs) -> bool {
        if self.copy_risk > CopyRisk::Slots {
            self.copy_risk = self.copy_risk.min(self.find_copy_risk(chain, inputs.keys));
        }
        if self.copy_risk <= CopyRisk::Slots {
            return false;
        }
        let (config, now) = (chain.get_config(), inputs.clocks.system_time);
        let majority_time = self.majority_time.map_or(now, |time| time.min(now));
        self.majority_time = Some(majority_time);
        let timeout = config.get_slot_duration() * get_recent_slot_count(config) as u32;
        now < majority_time.max(self.progress_time) + timeout
    }

    /// Returns the slot of a peer's later clock, unless the fence does not rest on the node's own, or the signers are a
    /// quorum that includes another validator. A network resumes only with a quorum, so a false claim does not delay it.
    fn find_later_clock_slot(
        &self,
        chain: &Chain,
        sync: &Sync,
        inputs: &WaitInputs,
    ) -> Option<Slot> {
        let (keys, stake) = (inputs.keys, self.get_stake());
        let is_current = inputs.is_record_current && (keys.is_empty() || keys.is_current());
        let clock_slot = chain.get_config().get_slot_at(inputs.clocks.system_time);
        let is_later = |slot: &Slot| *slot > clock_slot + MAX_UNPROVEN_LAG_SLOTS;
        let slot = sync.iter_clock_slots().filter(is_later).max()?;
        if is_current || inputs.is_new_node || inputs.is_evidence_waived {
            return None;
        }
        let foreign = self.evidence.compute_foreign_share(chain, keys.get_keys());
        let is_confirmed = stake.is_quorum() && foreign.seen > 0;
        (!is_confirmed).then_some(slot)
    }

    pub fn get_stake(&self) -> StakeShare {
        self.evidence.get_signer_share()
    }

    /// Returns the latest slot in which the wait can have begun, and the last one that an earlier process can have
    /// signed or reported.
    pub fn get_slots(&self, is_launch: bool) -> (Slot, Slot) {
        // A claim can understate the clock's lag by a fraction of a slot.
        let claimed_slot = self.start_slot + self.claimed_lag_slots + 1;
        let (start_slot, claimed_slot) = match &self.freshness {
            Freshness::Slot => (self.start_slot, 0),
            // No signature can show that a start shortly before genesis was not shortly after it.
            Freshness::Nonce(challenge) => {
                let is_binding = |slot: &Slot| !is_launch || *slot > MAX_CLOCK_LEAD_SLOTS;
                let max_slot = challenge.get_max_start_slot().filter(is_binding);
                let start_slot = self.start_slot.max(max_slot.unwrap_or(0));
                // The answer's signers can all have this node's slow clock, above all if they are its own keys.
                let max_claimed_slot = start_slot + MAX_CLOCK_LEAD_SLOTS + MAX_CLAIM_DELAY_SLOTS;
                (start_slot, claimed_slot.min(max_claimed_slot))
            }
            Freshness::Clock { .. } => (self.start_slot, claimed_slot),
        };
        (start_slot, claimed_slot.max(start_slot + MAX_CLOCK_LEAD_SLOTS))
    }

    fn update_freshness(&mut self, chain: &Chain, inputs: &WaitInputs, is_quick: bool) {
        let config = chain.get_config();
        let clock_slot = config.get_slot_at(inputs.clocks.system_time);
        match (&self.freshness, has_challenges(chain, clock_slot)) {
            _ if inputs.is_new_node || is_quick => {}
            (Freshness::Nonce(_), _) | (Freshness::Clock { .. }, false) => {}
            (_, true) => {
                let start_time = self.start_clocks.boot_time;
                self.freshness =
                    Freshness::Nonce(Challenge::new(start_time, config.get_slot_duration()));
                (self.evidence, self.own_key_count, self.evidence_time) = Default::default();
            }
            (Freshness::Slot, false) => {
                let are_keys_current = inputs.keys.is_empty() || inputs.keys.is_current();
                let is_clock_slow =
                    self.last_current.is_some_and(|it| inputs.clocks.has_fallen_behind(config, it));
                let needs_live_votes =
                    is_clock_slow || !(inputs.is_record_current && are_keys_current);
                self.freshness = Freshness::Clock { needs_live_votes };
            }
        }
    }

    /// Counts the new signatures, and returns the first condition that does not hold.
    pub fn find_reason(
        &mut self,
        chain: &mut Chain,
        pools: &mut Pools,
        sync: &mut Sync,
        inputs: &WaitInputs,
    ) -> Option<WaitReason> {
        let (config, now) = (chain.get_config(), inputs.clocks.system_time);
        let is_quick =
            self.is_quick && self.last_current.is_some_and(|it| has_last_head(chain, it));
        // What a node fetches later brings it to the start slot, while its peers have moved on.
        self.is_quick &=
            is_quick || config.get_slot_at(now) < self.start_slot + get_recent_slot_count(config);
        self.update_freshness(chain, inputs, is_quick);
        self.claimed_lag_slots = self.claimed_lag_slots.max(sync.take_clock_lag_slots());
        self.source_head_slot = self.source_head_slot.max(sync.take_source_head_slot());
        let offsets = self.clock_offset_slots.into_iter().chain(sync.take_clock_offset_slots());
        self.clock_offset_slots = offsets.min_by_key(|offset| offset.unsigned_abs());
        // Like any signer, the node's own keys count only once it holds their last head, or a later one.
        let lacks_own_head = self.has_lost_data(chain)
            && self.last_current.is_some_and(|last| !has_last_head(chain, last));
        let own_keys = inputs.keys.get_keys();
        if !lacks_own_head && self.own_key_count.replace(own_keys.len()) != Some(own_keys.len()) {
            self.evidence.add_keys(chain, own_keys);
        }
        self.count_signatures(chain, pools, inputs, is_quick);
        self.record_progress(chain, now);
        // On a wrong clock, the node's own keys and its record pass for evidence.
        let max_offset_slots = get_max_clock_offset_slots(chain.get_config());
        let is_mismatch = |offset: &i64| offset.unsigned_abs() > max_offset_slots;
        if let Some(offset_slots) = self.clock_offset_slots.filter(is_mismatch) {
            self.evidence_time = None;
            return Some(WaitReason::ClockMismatch { offset_slots });
        }
        let majority_slot = self.evidence.find_majority_slot();
        if !inputs.is_record_current && !inputs.keys.is_current() {
            // Both records get the whole fence anyway.
            self.copy_risk = CopyRisk::None;
        } else if majority_slot.is_some() || inputs.is_evidence_waived {
            self.copy_risk = self.copy_risk.min(CopyRisk::Slots);
        }
        if !majority_slot.is_some_and(|slot| self.is_at_tip(chain, sync, slot))
            || self.lacks_claimed_finality(chain, sync)
        {
            let StakeShare { seen, total } = self.get_stake();
            let needs_evidence = !(is_quick || inputs.is_evidence_waived);
            if seen <= total / 2 && majority_slot.is_none() && needs_evidence {
                self.evidence_time = None;
                return Some(WaitReason::Evidence);
            }
            if majority_slot.is_none()
                && let Some(slot) = self.find_later_clock_slot(chain, sync, inputs)
            {
                self.evidence_time = None;
                return Some(WaitReason::LaterPeerClock { slot });
            }
            if self.evidence_time.is_none() && self.awaits_confirmation(chain, inputs) {
                return Some(WaitReason::PeerSearch);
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
        inputs.floor.filter(|floor| !is_reached(floor)).map(WaitReason::FinalityFloor)
    }

    /// Returns whether a peer claims finality that was possible at the start, and that the head's next block would
    /// not bring. The block that proves it can be on any branch.
    fn lacks_claimed_finality(&self, chain: &Chain, sync: &Sync) -> bool {
        let max_epoch = get_max_finalized_epoch(self.start_slot + MAX_CLOCK_LEAD_SLOTS);
        let epoch = sync.find_highest_finalized_epoch().min(max_epoch);
        epoch > predict_finalized_epoch(chain, self.start_slot)
    }

    /// Returns whether the import that brought the votes of `majority_slot` has reached its end. Until then a newer
    /// block can lack a payload, or follow in the future of a slow clock. A block with a nonce is new by itself.
    fn is_at_tip(&self, chain: &Chain, sync: &Sync, majority_slot: Slot) -> bool {
        let [(head_slot, _), (newest_slot, _)] = get_tips(chain);
        let peer_head_slot = sync.find_lowest_current_head_slot(self.start_slot);
        (self.has_nonce() && !self.is_quick)
            || (peer_head_slot.is_some_and(|peer_slot| head_slot >= peer_slot)
                && majority_slot.max(head_slot) >= newest_slot.max(self.source_head_slot))
    }

    fn count_signatures(
        &mut self,
        chain: &mut Chain,
        pools: &mut Pools,
        WaitInputs { relay, clocks, .. }: &WaitInputs,
        is_quick: bool,
    ) {
        let clock_slot = chain.get_config().get_slot_at(clocks.system_time);
        let first_recent_slot = get_first_recent_slot(chain.get_config(), clock_slot);
        let mut presence = pools.presence.take_verified();
        presence.retain(|(data, _)| {
            is_evidence(chain, self.start_slot, data.slot, data.head_root)
                && has_reached(chain, data.finalized)
        });
        // A node that has lost nothing needs votes only to see that its peers are not stale.
        let start_slot = self.start_slot.saturating_sub(is_quick.into());
        let slots = first_recent_slot.max(start_slot)..=clock_slot + 1;
        if let (Freshness::Nonce(challenge), false) = (&mut self.freshness, is_quick) {
            for (data, signers) in &presence {
                let winner = pools.presence.nominations.find_winner(chain.get_config(), data.slot);
                if winner == Some(data.challenge_root) {
                    challenge.hold_presence(data, signers);
                }
            }
            for signers in challenge.take_presence(relay, first_recent_slot, clocks.boot_time) {
                self.evidence.add_signers(chain, &signers);
            }
            let is_counted = |chain: &Chain, slot, root| {
                is_evidence(chain, start_slot, slot, root)
                    && challenge.select_signature(relay, (slot, root), clocks.boot_time)
            };
            self.evidence.count_votes(chain, pools, slots, VoteUse::PtcSample, is_counted);
            // A validator's clock agrees with this one, whatever peers claim.
            if challenge.get_max_start_slot().is_some() {
                self.clock_offset_slots = Some(0);
            }
            return;
        }
        presence.iter().for_each(|(_, signers)| self.evidence.add_signers(chain, signers));
        // Vote repair is paused, and no imported block can have brought the votes of its own slot or a later one.
        let first_live_slot = if self.needs_live_votes() { get_tips(chain)[1].0 } else { 0 };
        let is_counted = |chain: &Chain, slot, root| {
            slot >= first_live_slot && is_evidence(chain, start_slot, slot, root)
        };
        self.evidence.count_votes(chain, pools, slots, VoteUse::SamplesAndSigners, is_counted);
    }

    fn record_progress(&mut self, chain: &Chain, now: Timestamp) {
        // A clock that is set back must not extend the search.
        self.progress_time = self.progress_time.min(now);
        let (config, tip_slot) = (chain.get_config(), get_tips(chain)[1].0);
        let sync_end = now + config.get_slot_duration();
        self.tip = match tip_slot + MIN_SYNC_DISTANCE_SLOTS < config.get_slot_at(now) {
            true if tip_slot > self.tip.0 => (tip_slot, sync_end),
            true => (self.tip.0, self.tip.1.min(sync_end)),
            false => (tip_slot, Timestamp::ZERO),
        };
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
        let (config, evidence_time) = (chain.get_config(), self.evidence_time?);
        let mut end = self.progress_time + get_search_duration(config);
        // Beside majority votes for a block with a nonce, only a claim has begun the search.
        if self.has_nonce() && self.evidence.find_majority_slot().is_some() {
            end = end.min(evidence_time + config.get_slot_duration());
        }
        Some(end.max(evidence_time + MIN_SEARCH_DURATION))
    }
}
