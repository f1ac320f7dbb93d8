//! Decides whether the node may report a head and sign. `docs/protocol.md` has the rules.
//!
//! Every start is a possible rollback, and peers' claims or silence prove nothing. After a start, a pause or a
//! clock jump, a node therefore waits for an *answer*: new signatures of a majority of the stake. Unless a
//! marker shows that a record is current, the answer's slot then yields that record's *fence*.

pub mod challenge;
mod clock_drift;
mod evidence;
mod fence;
mod future_chain;
pub mod limits;
mod presence;
mod report;
mod restart;
mod wait;

use std::time::Duration;

use cassowary_storage::{
    KeyStore, LastCurrent, NodeRecord, ReportFence, SlashingProtection, StorageError,
};
use cassowary_types::{PayloadStatus, Root, Slot, Timestamp, get_start_slot};

use self::challenge::ChallengeRelay;
use self::clock_drift::ClockDrift;
use self::evidence::{Evidence, VoteUse, is_evidence};
use self::fence::{Quorum, get_max_finalized_epoch, predict_finalized_epoch};
pub(crate) use self::fence::{awaits_quorum, get_head_justified_epoch, get_source_epoch};
use self::future_chain::find_stored_majority_slot;
pub(crate) use self::future_chain::{FutureChain, find_majority_block};
use self::limits::*;
pub use self::report::{Readiness, StakeShare, WaitReason};
pub(crate) use self::restart::Clocks;
use self::restart::find_base_root;
use self::wait::{Wait, WaitInputs};
use crate::chain::Chain;
use crate::duties::{FenceEvidence, SigningPermit};
use crate::import::Importer;
use crate::sync::Sync;

#[derive(Clone, Copy, Debug, Default)]
pub struct StartOptions {
    /// How long the process has been running, on a monotonic clock.
    pub uptime: Duration,
    /// Secret, and drawn at random for each process.
    pub nonce_seed: Root,
    /// Takes the local clock for the answer, which restarts a network that has lost half of its stake for
    /// good. It is off because that stake may still run elsewhere, and the clock may be slow. The fence stays.
    /// See `journal/recovery.md`.
    pub is_evidence_waived: bool,
    /// Whether a separate signer takes its fence from this node's answer, which must then prove the time.
    pub has_signer: bool,
    /// The trust period counts from this epoch, unless the finalized checkpoint or the floor is newer.
    pub trusted_epoch: cassowary_types::Epoch,
}

#[derive(Debug)]
enum Phase {
    Waiting(Box<Wait>),
    Answered(Box<Answered>),
}

#[derive(Debug)]
struct Answered {
    permit: SigningPermit,
    /// Until the first report, the slot that the head must reach.
    awaited_head_slot: Option<Slot>,
    /// The votes of the last epoch.
    recent_votes: Evidence,
    quorum: Quorum,
    /// The last slot in which the operator's consent was looked for, and the quorum's votes were counted.
    polled_slot: Option<Slot>,
}

#[derive(Debug)]
pub(crate) struct ReadinessMachine {
    pub record: NodeRecord,
    /// Set while the node's separate signer awaits a quorum of signers since this slot.
    pub signer_quorum_slot: Option<Slot>,
    is_evidence_waived: bool,
    /// Until the first answer: whether the node has promised nothing. See `KeyStore::is_new`.
    is_new_node: bool,
    /// Until the wait begins again: whether the process started before genesis, and nothing shows a later time.
    is_launch: bool,
    phase: Phase,
    readiness: Readiness,
    /// The highest slot that the node's records, or a majority's signatures, show to have begun.
    proven_slot: Slot,
    clock_drift: ClockDrift,
    relay: ChallengeRelay,
    /// At the last call of any kind.
    clocks: Clocks,
}

/// Returns the highest slot that the node's directories and marker show to have begun. The head is no proof,
/// since a node with a fast clock imports any proposer's block.
fn find_recorded_slot(chain: &Chain, record: &NodeRecord, keys: &SlashingProtection) -> Slot {
    let last_time = record.get_last_current().map(|it| Duration::from_nanos(it.system_time_ns));
    let slots = [
        last_time.map(|time| chain.get_config().get_slot_at(time)),
        // A proposer reserves its slot one slot early.
        keys.get_last_signed_slot().map(|slot| slot.saturating_sub(1)),
        record.get_finality_floor().map(|floor| get_start_slot(floor.epoch)),
        find_stored_majority_slot(chain),
    ];
    let justified_slot = get_start_slot(chain.get_snapshot().justified.epoch);
    slots.into_iter().flatten().fold(justified_slot, Slot::max)
}

/// Returns the wait of a node that starts at `clocks`.
fn begin_wait(
    chain: &Chain,
    (record, keys): (&NodeRecord, &SlashingProtection),
    clocks: Clocks,
    proven_slot: Slot,
) -> Wait {
    let last_current = record.get_last_current().filter(|_| record.is_current());
    let clock_slot = chain.get_config().get_slot_at(clocks.system_time);
    let quick_slot = last_current
        .filter(|_| (keys.is_empty() || keys.is_current()) && proven_slot <= clock_slot)
        .and_then(|last| clocks.find_quick_start_slot(chain.get_config(), last));
    let first_slot = quick_slot.unwrap_or(clock_slot).max(proven_slot);
    let start_slot = chain.get_head().slot.clamp(first_slot, first_slot + MAX_UNPROVEN_LAG_SLOTS);
    Wait::new(chain, last_current, start_slot, quick_slot.is_some(), clocks)
}

impl ReadinessMachine {
    /// Takes the node's record from `store`, and returns the rest.
    pub fn new(
        chain: &Chain,
        store: KeyStore,
        options: StartOptions,
        now: Timestamp,
    ) -> (Self, SlashingProtection) {
        let is_new_node = store.is_new() && !options.has_signer;
        let KeyStore { node: record, validators: keys, .. } = store;
        let clocks = Clocks { system_time: now, boot_time: record.read_boot_time() };
        let start = clocks.subtract(options.uptime);
        let proven_slot = find_recorded_slot(chain, &record, &keys);
        let is_launch = start.system_time < chain.get_config().get_slot_start(0)
            && proven_slot == 0
            && chain.iter_blocks(1).next().is_none()
            && keys.get_last_signed_slot().is_none();
        if options.is_evidence_waived {
            tracing::warn!(
                "--waive-evidence is set: if the missing stake runs elsewhere, two chains can be finalized"
            );
        }
        if keys.iter_groups().any(|(bounds, _)| bounds.is_suspect) && !is_launch {
            tracing::info!("the signing record was copied or lost, or keys were added");
        }
        let mut wait = begin_wait(chain, (&record, &keys), start, proven_slot);
        wait.progress_time = now;
        let machine = Self {
            record,
            signer_quorum_slot: None,
            is_evidence_waived: options.is_evidence_waived,
            is_new_node,
            is_launch,
            phase: Phase::Waiting(wait.into()),
            readiness: Readiness::default(),
            proven_slot,
            clock_drift: ClockDrift::default(),
            relay: ChallengeRelay::new(chain.get_config(), options.nonce_seed),
            clocks,
        };
        (machine, keys)
    }

    /// Returns the result of the last `update_phase`, or `Waiting` if a wait has begun since.
    pub fn get_readiness(&self) -> Readiness {
        self.readiness
    }

    /// Returns whether the node has its answer. Its validators then sign as far as their fence allows.
    pub fn has_answer(&self) -> bool {
        matches!(self.phase, Phase::Answered(_))
    }

    /// Returns whether the node must fetch no votes, because only those from gossip can be its answer.
    pub fn needs_live_votes(&self) -> bool {
        matches!(&self.phase, Phase::Waiting(wait) if wait.needs_live_votes())
    }

    fn awaits_quorum(&self, keys: &SlashingProtection) -> bool {
        self.signer_quorum_slot.is_some() || awaits_quorum(keys)
    }

    pub fn may_report(&self) -> bool {
        !matches!(self.readiness, Readiness::Waiting { .. })
    }

    fn get_clock_slot(&self, chain: &Chain) -> Slot {
        chain.get_config().get_slot_at(self.clocks.system_time)
    }

    /// Discards all evidence, as a start at the time of the last `set_time` would.
    pub fn restart_wait(&mut self, chain: &Chain, keys: &SlashingProtection) {
        if self.has_answer() {
            (self.readiness, self.clock_drift) = Default::default();
        }
        let wait = begin_wait(chain, (&self.record, keys), self.clocks, self.proven_slot);
        self.relay.discard_nonces(self.clocks.system_time);
        (self.phase, self.is_launch) = (Phase::Waiting(wait.into()), false);
    }

    /// Takes the time of a call, and returns whether the clock has jumped or the process was paused.
    pub fn set_time(&mut self, chain: &Chain, keys: &SlashingProtection, now: Timestamp) -> bool {
        let (config, previous_time) = (chain.get_config(), self.clocks.system_time);
        self.clocks = Clocks { system_time: now, boot_time: self.record.read_boot_time() };
        let gap = now.saturating_sub(previous_time.max(config.get_slot_start(0)));
        let has_paused = gap > get_max_call_gap(config);
        if has_paused {
            tracing::warn!(?gap, "the process stalled or the clock jumped; waiting for evidence");
            metrics::counter!("cassowary_node_pauses_total").increment(1);
        }
        // Such a start slot was read from a fast clock, which has been corrected.
        let last_plausible_slot =
            self.proven_slot.max(config.get_slot_at(now)) + MAX_UNPROVEN_LAG_SLOTS;
        let is_corrected =
            matches!(&self.phase, Phase::Waiting(wait) if wait.start_slot > last_plausible_slot);
        if has_paused || is_corrected {
            self.restart_wait(chain, keys);
        }
        has_paused || now < previous_time
    }

    /// Applies what has been imported. Once the node has its answer, the finality floor is an ancestor of the
    /// head, and the result is what the signer needs. Call it after each head update, before any report.
    pub fn update_phase(
        &mut self,
        importer: &mut Importer,
        keys: &SlashingProtection,
        sync: &mut Sync,
    ) -> Result<Option<(SigningPermit, FenceEvidence)>, StorageError> {
        let future_chain = std::mem::take(&mut importer.future_chain);
        let (chain, clock_slot) = (&importer.chain, self.get_clock_slot(&importer.chain));
        self.proven_slot = self.proven_slot.max(future_chain.proven_slot);
        self.clock_drift.record_block(future_chain, clock_slot);
        let is_clock_behind = self.proven_slot > clock_slot + 1;
        let is_wait_outdated =
            !matches!(&self.phase, Phase::Waiting(wait) if wait.start_slot >= self.proven_slot);
        // One validator's block shows that a network is not new, and so that the clock is wrong.
        let is_before_genesis = self.clocks.system_time < chain.get_config().get_slot_start(0);
        let is_past_launch = future_chain.has_early_block
            && if self.has_answer() { is_before_genesis } else { self.is_launch };
        if (is_clock_behind && is_wait_outdated) || is_past_launch {
            self.restart_wait(chain, keys);
        }
        self.add_subjects(importer)?;
        if let Phase::Waiting(wait) = &mut self.phase {
            let Importer { chain, pools, .. } = importer;
            let inputs = WaitInputs {
                keys,
                relay: &self.relay,
                clocks: self.clocks,
                floor: self.record.get_finality_floor(),
                is_record_current: self.record.is_current(),
                is_new_node: self.is_new_node,
                is_evidence_waived: self.is_evidence_waived,
            };
            // Without a record of every key, only evidence tells a launch from a wiped node on a slow clock.
            let is_new_network = self.is_launch && keys.has_record_of_all_keys();
            let mut reason =
                (!is_new_network).then(|| wait.find_reason(chain, pools, sync, &inputs)).flatten();
            // On a slow clock, evidence never arrives while each new block moves the start slot.
            let has_lag_proof = self.clock_drift.has_new_lag_proof(clock_slot);
            if is_clock_behind || (reason == Some(WaitReason::Evidence) && has_lag_proof) {
                reason = Some(WaitReason::ClockBehind { slot: self.proven_slot });
            }
            let stake = wait.get_stake();
            if let Some(reason) = reason {
                let first_slot = get_first_recent_slot(chain.get_config(), clock_slot);
                pools.presence.set_window(Some(first_slot), clock_slot);
                self.set_readiness(Readiness::Waiting { reason, stake });
                return Ok(None);
            }
            let (slots, has_lost_data) =
                (wait.get_slots(self.is_launch), wait.has_lost_data(chain));
            self.phase = Phase::Answered(self.record_answer(chain, slots, has_lost_data)?.into());
            if let Readiness::Waiting { stake: shown_stake, .. } = &mut self.readiness {
                *shown_stake = stake;
            }
        }
        self.update_answered_phase(importer, keys, sync)
    }

    /// Records the fence of the node's reports unless both directories are current, after a wait since `start_slot`.
    fn record_answer(
        &mut self,
        chain: &Chain,
        (start_slot, last_lost_slot): (Slot, Slot),
        has_lost_data: bool,
    ) -> Result<Answered, StorageError> {
        let (config, head) = (chain.get_config(), chain.get_head());
        let last_lost_slot = Some(last_lost_slot).filter(|_| !self.is_launch || start_slot > 0);
        let last_current = self.record.get_last_current();
        let needs_fence =
            has_lost_data || last_current.is_some_and(|it| self.clocks.has_jumped(config, it));
        let last_current = last_current.filter(|_| self.record.is_current() && !needs_fence);
        let has_reported = self.record.get_finality_floor().is_some();
        if !self.record.is_current() || needs_fence {
            let slot = last_lost_slot.filter(|_| !self.is_new_node).unwrap_or(0);
            let finalized_epoch = get_max_finalized_epoch(slot);
            self.record.commit_fence(ReportFence { head_slot: slot, finalized_epoch })?;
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
                first_missed_slot: last_current.map(|last| last.slot),
                answer_slot: self.get_clock_slot(chain),
            },
            awaited_head_slot: Some(awaited_head_slot),
            recent_votes: Evidence::default(),
            quorum: Quorum::new(start_slot),
            polled_slot: None,
        })
    }

    fn update_answered_phase(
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
        let is_accepted = is_new_slot && self.record.take_consent()?;
        if is_accepted {
            tracing::warn!("the operator has accepted the keys directory, which lifts its fence");
            self.record.lift_fence()?;
        }
        let evidence = FenceEvidence {
            chain_source_epoch: get_source_epoch(chain, clock_slot),
            quorum_source_epoch: phase.quorum.find_source_epoch(),
            is_accepted,
        };
        let permit = phase.permit;
        let reason = phase
            .awaited_head_slot
            .and_then(|it| find_report_reason(chain, &self.record, keys, it));
        phase.awaited_head_slot.take_if(|_| reason.is_none());
        let lag_reason = self.clock_drift.is_behind(clock_slot).then_some(WaitReason::EarlyBlocks);
        let gap_slot = sync.find_unreachable_slot(chain, self.clock_drift.signed_slot, clock_slot);
        let gap_reason = gap_slot.map(|slot| WaitReason::MissingBlocks { slot });
        match (reason.or(lag_reason).or(gap_reason), self.readiness) {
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
        if !permit.needs_fence || are_keys_fenced {
            self.update_marker(chain, permit, is_new_slot)?;
        }
        Ok(Some((permit, evidence)))
    }

    /// Writes the clocks to the marker once in a slot, and each head before it is reported.
    fn update_marker(
        &mut self,
        chain: &Chain,
        permit: SigningPermit,
        is_new_slot: bool,
    ) -> Result<(), StorageError> {
        let mut value = self.clocks.build_last_current(chain.get_config(), chain.get_head());
        value.base_root = find_base_root(chain);
        let last = self.record.get_last_current();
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

    /// Logs a change of the kind of readiness.
    fn set_readiness(&mut self, readiness: Readiness) {
        if std::mem::replace(&mut self.readiness, readiness).get_name() == readiness.get_name() {
            return;
        }
        match readiness {
            Readiness::Isolated { .. }
            | Readiness::Waiting {
                reason:
                    WaitReason::ClockBehind { .. }
                    | WaitReason::EarlyBlocks
                    | WaitReason::Fence { .. }
                    | WaitReason::MissingBlocks { .. },
                ..
            } => {
                tracing::warn!("readiness: {readiness}");
            }
            _ => tracing::info!("readiness: {readiness}"),
        }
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
        let Answered { permit, recent_votes, .. } = &mut **phase;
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
        let stake = recent_votes.estimate_voting_share();
        let is_isolated =
            stake.seen < stake.total / 4 && clock_slot >= permit.answer_slot + ISOLATION_SLOTS;
        // A vote under a fast clock locks its validator out until the real time reaches its epoch.
        let max_offset_slots = get_max_clock_offset_slots(importer.chain.get_config());
        let first_timely_slot = clock_slot.saturating_sub(max_offset_slots + 1);
        let has_timely_peer = sync.has_status_after(first_timely_slot);
        // A longer lead puts the majority's votes before `first_slot`, but its blocks are still imported.
        let is_ahead_of_peers = !has_timely_peer && sync.has_status_after(0);
        let signed_slot =
            self.clock_drift.signed_slot.filter(|slot| is_ahead_of_peers && *slot < first_slot);
        let majority_slot = recent_votes.find_majority_slot().or(signed_slot);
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

    /// Returns when `update_phase` can have a new result, or the relay has work, without a message or a new slot.
    pub fn get_next_deadline(&self, chain: &Chain) -> Option<Timestamp> {
        let Clocks { system_time, boot_time } = self.clocks;
        let search_end = match &self.phase {
            Phase::Waiting(wait) => wait.get_search_end(chain).filter(|time| *time > system_time),
            Phase::Answered(_) => None,
        };
        let tick_time = self.relay.get_next_tick_time();
        let tick_time = tick_time.map(|time| system_time + time.saturating_sub(boot_time));
        search_end.into_iter().chain(tick_time).min()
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
