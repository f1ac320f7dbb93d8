//! A node that has its answer: its fence and marker, its first report, and the checks that can make it wait again.

use cassowary_storage::{LastCurrent, NodeRecord, ReportFence, SlashingProtection, StorageError};
use cassowary_types::{PayloadStatus, Root, Slot};

use super::evidence::{Evidence, VoteUse, is_evidence};
use super::fence::{
    Quorum, get_max_finalized_epoch, get_source_epoch, has_unrecorded_vote, predict_finalized_epoch,
};
use super::future_chain::iter_seat_counts;
use super::limits::{
    ISOLATION_SLOTS, MAX_BLOCK_GAP_SLOTS, get_max_clock_offset_slots, get_recent_slot_count,
};
use super::majority::RecentMajority;
use super::restart::{find_base_root, find_last_contact_slot, find_supermajority_slot};
use super::wait::CopyRisk;
use super::{Phase, Readiness, ReadinessMachine, WaitReason};
use crate::chain::Chain;
use crate::duties::{FenceEvidence, SigningPermit};
use crate::import::Importer;
use crate::sync::Sync;

#[derive(Debug)]
pub struct Answered {
    permit: SigningPermit,
    /// Until the first report, the slot that the head must reach.
    awaited_head_slot: Option<Slot>,
    /// The votes of the last epoch.
    pub recent_votes: Evidence,
    quorum: Quorum,
    /// Set while `ReadinessMachine::has_other_rules` or `lacks_votes`.
    pub majority: Option<RecentMajority>,
    /// Whether `recent_votes` have under a quarter of the stake, and the node's own keys under two ninths.
    pub lacks_votes: bool,
    /// The last slot up to the answer in which the node has heard the network.
    contact_slot: Slot,
    /// The first slot in which the validators sign after an isolation.
    pub resume_slot: Slot,
    /// The last `find_supermajority_slot`, with the clock's slot and the head for which it holds.
    supermajority: ((Slot, Root), Option<Slot>),
    /// The last slot in which the operator's consent was looked for, and the quorum's votes were counted.
    polled_slot: Option<Slot>,
}

impl Answered {
    /// Counts the isolation from the chain, after a quick restart, whose answer has no signature of the network.
    pub fn continue_isolation(&mut self, chain: &Chain, clock_slot: Slot) {
        self.contact_slot = find_last_contact_slot(chain, clock_slot);
        if clock_slot >= self.contact_slot + ISOLATION_SLOTS {
            // The next `measure_participation` is in this slot or the next.
            (self.lacks_votes, self.resume_slot) = (true, clock_slot + 2);
        }
    }

    /// Returns for how many slots the node has had neither the votes of a quarter of the stake, nor an answer or other
    /// signatures of a majority.
    pub fn count_isolated_slots(&self, clock_slot: Slot) -> Slot {
        let signed_slot = self.majority.as_ref().and_then(RecentMajority::get_signed_slot);
        let last_slot = self.contact_slot.max(signed_slot.unwrap_or(0));
        if self.lacks_votes { clock_slot.saturating_sub(last_slot) } else { 0 }
    }
}

impl ReadinessMachine {
    /// Records the fence of the node's reports unless both records are current, after a wait since `start_slot`.
    pub(super) fn record_answer(
        &mut self,
        chain: &Chain,
        keys: &SlashingProtection,
        (start_slot, last_lost_slot): (Slot, Slot),
        (has_lost_data, copy_risk): (bool, CopyRisk),
    ) -> Result<Answered, StorageError> {
        let (config, head) = (chain.get_config(), chain.get_head());
        let last_lost_slot = Some(last_lost_slot).filter(|_| !self.is_launch || start_slot > 0);
        let last_current = self.record.get_last_current();
        let has_unrecorded_vote = has_unrecorded_vote(chain, keys);
        let may_have_original = self.clocks.allows_original(config, keys, last_current);
        let needs_fence = has_lost_data
            || has_unrecorded_vote
            || copy_risk == CopyRisk::Sources
            || last_current.is_some_and(|it| self.clocks.has_jumped(config, it));
        let last_current = last_current.filter(|_| self.record.is_current() && !needs_fence);
        let has_reported = self.record.get_finality_floor().is_some();
        // Both records are in one directory, so a sign of a copy on either holds for the reports.
        if !self.record.is_current() || !(keys.is_empty() || keys.is_current()) || needs_fence {
            let slot = last_lost_slot.unwrap_or(0);
            // A wiped node looks new, and can have reported any finality that the time allows.
            let head_slot = if self.is_new_node { 0 } else { slot };
            let finalized_epoch = get_max_finalized_epoch(slot);
            self.record.commit_fence(ReportFence { head_slot, finalized_epoch })?;
        } else if copy_risk == CopyRisk::Reports {
            let finalized_epoch = get_max_finalized_epoch(last_lost_slot.unwrap_or(0));
            self.record.commit_fence(ReportFence { head_slot: 0, finalized_epoch })?;
        }
        // A head is reported before its block is durable, and the votes that make it full are not stored at all.
        let may_lack_votes = (head.slot, head.payload_status) == (start_slot, PayloadStatus::Empty)
            && chain.has_payload(head.root);
        let may_finalize = predict_finalized_epoch(chain, start_slot) > chain.get_finalized().epoch;
        let awaited_head_slot = if self.is_evidence_waived || last_lost_slot.is_none() {
            last_current.map_or(0, |last| last.head_slot)
        } else if has_reported || may_finalize {
            start_slot + Slot::from(has_reported && may_lack_votes)
        } else {
            0
        };
        self.is_new_node = false;
        Ok(Answered {
            permit: SigningPermit {
                last_lost_slot,
                needs_fence,
                has_unrecorded_vote,
                may_have_original,
                needs_slot_fence: matches!(copy_risk, CopyRisk::Slots | CopyRisk::Reports),
                first_missed_slot: last_current.map(|last| last.slot),
                answer_slot: self.get_clock_slot(chain),
            },
            awaited_head_slot: Some(awaited_head_slot),
            recent_votes: Evidence::default(),
            quorum: Quorum::new(start_slot),
            majority: None,
            lacks_votes: false,
            contact_slot: self.get_clock_slot(chain),
            resume_slot: 0,
            supermajority: Default::default(),
            polled_slot: None,
        })
    }

    pub(super) fn update_answered_phase(
        &mut self,
        Importer { chain, pools, .. }: &mut Importer,
        keys: &SlashingProtection,
        sync: &mut Sync,
    ) -> Result<Option<(SigningPermit, FenceEvidence)>, StorageError> {
        let (clock_slot, awaits_quorum) = (self.get_clock_slot(chain), self.awaits_quorum(keys));
        let Phase::Answered(phase) = &mut self.phase else { return Ok(None) };
        if let Some(slot) = self.signer_quorum_slot.filter(|slot| *slot != phase.quorum.start_slot)
        {
            phase.quorum = Quorum::new(slot);
        }
        self.proven_slot = self.proven_slot.max(clock_slot);
        sync.discard_claims();
        phase.set_presence_window(chain, pools, clock_slot);
        let is_new_slot = phase.polled_slot.replace(clock_slot) != Some(clock_slot);
        let presence = pools.presence.take_verified();
        if awaits_quorum {
            phase.quorum.count_presence(chain, &presence);
            if is_new_slot {
                phase.quorum.count_votes(chain, pools, keys, clock_slot);
            }
        }
        if self.has_other_rules || phase.lacks_votes {
            let majority = phase.majority.get_or_insert_with(|| RecentMajority::new(clock_slot));
            majority.count_presence(chain, &presence);
            if is_new_slot {
                majority.count_votes(chain, pools, keys.get_keys(), clock_slot);
            }
        } else {
            phase.majority = None;
        }
        let is_accepted = is_new_slot && self.record.take_consent();
        if is_accepted {
            tracing::warn!("the operator has accepted the keys directory, which lifts its fence");
            self.record.lift_fence()?;
        }
        let view = (clock_slot, chain.get_head().root);
        if keys.has_suspect_record() && phase.supermajority.0 != view {
            let first_slot = (clock_slot + 1).saturating_sub(MAX_BLOCK_GAP_SLOTS);
            phase.supermajority =
                (view, find_supermajority_slot(iter_seat_counts(chain), first_slot));
        }
        let quorum_source_epoch = phase.quorum.find_source_epoch();
        let evidence = FenceEvidence {
            chain_source_epoch: get_source_epoch(chain, clock_slot),
            quorum_source_epoch,
            has_unrecorded_vote: awaits_quorum
                && quorum_source_epoch.is_some()
                && has_unrecorded_vote(chain, keys),
            supermajority_slot: phase.supermajority.1,
            is_accepted,
        };
        let permit = phase.permit;
        let reason = phase
            .awaited_head_slot
            .and_then(|it| find_report_reason(chain, &self.record, keys, it));
        phase.awaited_head_slot.take_if(|_| reason.is_none());
        let majority_slots = (self.clock_drift.signed_slot, self.clock_drift.voted_slot);
        let gap_slot = sync.find_unreachable_slot(chain, majority_slots, clock_slot);
        let gap_reason = gap_slot.map(|slot| WaitReason::MissingBlocks { slot });
        match (reason.or(gap_reason), self.readiness) {
            (Some(reason), Readiness::Waiting { stake, .. }) => {
                self.set_readiness(Readiness::Waiting { reason, stake });
            }
            (Some(reason), _) => {
                let stake = phase.recent_votes.estimate_voting_share();
                self.set_readiness(Readiness::Waiting { reason, stake });
            }
            (None, Readiness::Waiting { .. }) => self.set_readiness(Readiness::Current),
            (None, _) => {}
        }
        // The old clocks and head in the marker are what makes a later start repeat that fence.
        let are_keys_fenced =
            keys.is_empty() || Some(keys.get_first_unfenced_slot()) > permit.last_lost_slot;
        if !(permit.needs_fence || permit.needs_slot_fence) || are_keys_fenced {
            self.update_marker(chain, permit, is_new_slot)?;
        }
        Ok(Some((permit, evidence)))
    }

    /// Returns whether the chain's finalized checkpoint is at least the floor and the fence. Before its answer, only a
    /// node without a record knows that fence, since it relies on its clock alone.
    pub fn may_name_finality(&self, chain: &Chain) -> bool {
        let min_epoch = match &self.phase {
            Phase::Answered(_) => self.record.get_fence().finalized_epoch,
            Phase::Waiting(wait) if self.is_new_node => {
                get_max_finalized_epoch(wait.get_slots(false).1)
            }
            Phase::Waiting(_) => return false,
        };
        let floor = self.record.get_finality_floor().unwrap_or_default();
        self.may_report() || chain.get_finalized().epoch >= min_epoch.max(floor.epoch)
    }

    /// Writes the clocks to the marker once in a slot, and each head before it is reported.
    fn update_marker(
        &mut self,
        chain: &Chain,
        permit: SigningPermit,
        is_new_slot: bool,
    ) -> Result<(), StorageError> {
        let mut value = self.clocks.build_last_current(chain.get_config(), chain.get_head());
        let last = self.record.get_last_current();
        if !is_new_slot && last.is_some_and(|last| last.head_root == value.head_root) {
            return Ok(());
        }
        value.base_root = find_base_root(chain);
        // Only a marker that had matched before the answer names a head that the node has reported.
        if let Some(LastCurrent { head_slot, head_root, base_root, .. }) =
            last.filter(|_| !self.may_report() && permit.first_missed_slot.is_some())
        {
            value = LastCurrent { head_slot, head_root, base_root, ..value };
        }
        if is_new_slot || last.is_none_or(|last| last.head_root != value.head_root) {
            self.record.set_last_current(value)?;
        }
        Ok(())
    }

    /// Counts the last epoch's votes if the node is current. Call it once a slot, after the votes.
    pub fn measure_participation(
        &mut self,
        importer: &mut Importer,
        keys: &SlashingProtection,
        sync: &Sync,
    ) {
        let clock_slot = self.get_clock_slot(&importer.chain);
        let Phase::Answered(phase) = &mut self.phase else { return };
        let recent_votes = &mut phase.recent_votes;
        let first_slot = (clock_slot + 1).saturating_sub(ISOLATION_SLOTS);
        let is_counted = |chain: &Chain, slot, root| is_evidence(chain, 0, slot, root);
        let slots = first_slot..=clock_slot;
        recent_votes.count_votes(
            &mut importer.chain,
            &importer.pools,
            slots,
            VoteUse::Samples,
            is_counted,
        );
        let voted_slot = recent_votes.find_exact_majority_slot();
        self.clock_drift.voted_slot = self.clock_drift.voted_slot.max(voted_slot);
        let stake = recent_votes.estimate_voting_share();
        let majority_slot = recent_votes.find_majority_slot();
        let is_below_quarter = stake.seen < stake.total / 4;
        // The estimate's noise must not stop one of four equal nodes, so the node's own stake counts exactly, with a margin.
        phase.lacks_votes = is_below_quarter && {
            let foreign = recent_votes.compute_foreign_share(&importer.chain, keys.get_keys());
            stake.total - foreign.total < stake.total / 9 * 2
        };
        let is_isolated =
            is_below_quarter && clock_slot >= phase.permit.answer_slot + ISOLATION_SLOTS;
        if phase.count_isolated_slots(clock_slot) >= ISOLATION_SLOTS && !self.is_evidence_waived {
            // After a heal, peers first deliver what a copy has signed meanwhile.
            phase.resume_slot = clock_slot + 1 + get_recent_slot_count(importer.chain.get_config());
        }
        // A vote under a fast clock locks its validator out until the real time reaches its epoch.
        let max_offset_slots = get_max_clock_offset_slots(importer.chain.get_config());
        let first_timely_slot = clock_slot.saturating_sub(max_offset_slots + 1);
        let has_timely_peer = sync.has_status_after(first_timely_slot);
        // A longer lead puts the majority's votes before `first_slot`, but its blocks are still imported.
        let is_ahead_of_peers = !has_timely_peer && sync.has_status_after(0);
        let signed_slot =
            self.clock_drift.signed_slot.filter(|slot| is_ahead_of_peers && *slot < first_slot);
        let majority_slot = majority_slot.or(signed_slot);
        if self.clock_drift.detect_lead(majority_slot, first_timely_slot) && !has_timely_peer {
            tracing::warn!("the clock is ahead of the majority's votes and of every peer");
            self.restart_wait(&importer.chain, keys);
        } else if self.may_report() {
            self.set_readiness(if is_isolated {
                Readiness::Isolated { stake }
            } else {
                Readiness::Current
            });
        }
    }
}

/// Returns the first condition of a first report that does not hold. The head must reach `min_head_slot`.
fn find_report_reason(
    chain: &Chain,
    record: &NodeRecord,
    keys: &SlashingProtection,
    min_head_slot: Slot,
) -> Option<WaitReason> {
    let (fence, head_slot) = (record.get_fence(), chain.get_head().slot);
    let min_head_slot = min_head_slot.max(fence.head_slot);
    let finalized_epoch = chain.get_finalized().epoch;
    let next_epoch = predict_finalized_epoch(chain, min_head_slot);
    if next_epoch < fence.finalized_epoch {
        return Some(WaitReason::Fence { epoch: fence.finalized_epoch, head_slot });
    }
    if head_slot < min_head_slot || finalized_epoch < next_epoch {
        let key_epoch = keys.iter_groups().map(|(bounds, _)| bounds.fence_source_epoch).max();
        let key_epoch = key_epoch.filter(|epoch| *epoch > get_source_epoch(chain, min_head_slot));
        return Some(
            key_epoch
                .map_or(WaitReason::NewBlock, |epoch| WaitReason::KeyFence { epoch, head_slot }),
        );
    }
    record
        .get_finality_floor()
        .filter(|it| it.epoch > finalized_epoch)
        .map(WaitReason::UnprovenFloor)
}
