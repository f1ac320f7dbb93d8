//! Decides whether the node may report a head and sign. `docs/protocol.md` has the rules.
//!
//! Every start is a possible rollback, and peers' claims or silence prove nothing. After a start, a pause or a
//! clock jump, a node therefore waits for an *answer*: a majority's signatures of its nonce. Unless a
//! marker shows that a record is current, the answer's slot then yields that record's *fence*.

mod answered;
pub mod challenge;
mod clock_drift;
mod evidence;
mod fence;
mod future_chain;
pub mod limits;
mod majority;
mod presence;
mod report;
mod restart;
mod wait;

use std::time::Duration;

use cassowary_storage::{KeyStore, NodeRecord, SlashingProtection, StorageError};
use cassowary_types::{NetworkConfig, Root, Slot, Timestamp, get_start_slot};

use self::answered::Answered;
use self::challenge::ChallengeRelay;
use self::clock_drift::ClockDrift;
pub(crate) use self::fence::{awaits_quorum, get_head_justified_epoch, get_source_epoch};
use self::future_chain::find_stored_majority_slot;
pub(crate) use self::future_chain::{FutureChain, find_majority_block};
use self::limits::*;
pub(crate) use self::majority::RecentMajority;
pub use self::report::{Readiness, StakeShare, WaitReason};
pub(crate) use self::restart::{Clocks, count_running_seats, find_supermajority_slot};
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
    /// Forward sync verifies every signature, without a second transition that covers blocks. That is a third faster
    /// under the stand-in scheme, whose nodes set it, and five times slower under BLS. Simulations leave it off, so
    /// that they test the cover. See `journal/covered-blocks.md`.
    pub skips_lookahead: bool,
}

#[derive(Debug)]
enum Phase {
    Waiting(Box<Wait>),
    Answered(Box<Answered>),
}

#[derive(Debug)]
pub(crate) struct ReadinessMachine {
    pub record: NodeRecord,
    /// Set while the node's separate signer awaits a quorum of signers since this slot.
    pub signer_quorum_slot: Option<Slot>,
    /// Whether a sync committee has signed other rules, so that the node signs only beside a majority.
    pub has_other_rules: bool,
    is_evidence_waived: bool,
    /// Until the first answer: whether the node has no key and no record. See `KeyStore::is_new`.
    is_new_node: bool,
    /// Until the wait begins again: whether the process started before genesis, and nothing shows a later time.
    is_launch: bool,
    /// Whether `Clocks::proves_launch` held at the start.
    has_launch_proof: bool,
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

/// Returns the gap from `previous_time` to `now`, if the process was paused or its clock was set forward in it.
fn find_pause(
    config: &NetworkConfig,
    previous_time: Timestamp,
    now: Timestamp,
) -> Option<Duration> {
    let gap = now.saturating_sub(previous_time.max(config.get_slot_start(0)));
    (gap > get_max_call_gap(config)).then_some(gap)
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
    // Without a nonce, only the boot clock shows a lag. It is bounded, since a fast clock can have been corrected.
    let boot_slot = (last_current.filter(|_| !crate::votes::has_challenges(chain, clock_slot)))
        .map_or(0, |last| clocks.extrapolate_slot(chain.get_config(), last))
        .clamp(clock_slot, clock_slot + MAX_UNPROVEN_LAG_SLOTS);
    let first_slot = quick_slot.unwrap_or(boot_slot).max(proven_slot);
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
        // A start that has lasted longer than a pause proves as little as the time before a pause.
        let start = Some(clocks.subtract(options.uptime))
            .filter(|start| find_pause(chain.get_config(), start.system_time, now).is_none())
            .unwrap_or(clocks);
        let proven_slot = find_recorded_slot(chain, &record, &keys);
        let is_launch = start.system_time < chain.get_config().get_slot_start(0)
            && proven_slot == 0
            && !record.has_passed_genesis()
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
            has_launch_proof: start.proves_launch(chain.get_config(), &record),
            record,
            signer_quorum_slot: None,
            has_other_rules: false,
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

    /// Returns whether `has_other_rules`, and over half of the stake has not lately signed blocks that the node holds.
    pub fn awaits_majority(&self, chain: &Chain) -> bool {
        let Phase::Answered(phase) = &self.phase else { return self.has_other_rules };
        let is_valid = |majority: &RecentMajority| majority.is_valid(self.get_clock_slot(chain));
        self.has_other_rules && !phase.majority.as_ref().is_some_and(is_valid)
    }

    /// Returns whether the validators must not sign, since a copy of their keys can have replaced this isolated node.
    pub fn is_signing_suspended(&self, chain: &Chain) -> bool {
        matches!(&self.phase, Phase::Answered(it) if self.get_clock_slot(chain) < it.resume_slot)
    }

    /// Returns whether under a quarter of the stake has voted in the last epoch, as far as the node has seen.
    pub fn lacks_votes(&self) -> bool {
        matches!(&self.phase, Phase::Answered(phase) if phase.lacks_votes)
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
        let (config, previous) = (chain.get_config(), self.clocks);
        self.clocks = Clocks { system_time: now, boot_time: self.record.read_boot_time() };
        let gap = find_pause(config, previous.system_time, now);
        let has_paused = gap.is_some();
        if let Some(gap) = gap {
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
        let is_set_back = now < previous.system_time;
        if has_paused || self.clocks.is_set_forward(config, previous) {
            self.clock_drift.discard_lag_proof(config.get_slot_at(now));
        } else if is_set_back {
            self.clock_drift.record_earlier_clock(config.get_slot_at(now));
        }
        has_paused || is_set_back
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
        } else if self.clock_drift.is_behind(clock_slot) && self.has_answer() {
            let clock_drift = std::mem::take(&mut self.clock_drift);
            self.restart_wait(chain, keys);
            self.clock_drift = clock_drift;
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
            // Otherwise only an answer tells a launch from a wiped or restored node on a slow clock.
            let is_new_network =
                self.is_launch && self.has_launch_proof && keys.has_record_of_all_keys();
            let mut reason =
                (!is_new_network).then(|| wait.find_reason(chain, pools, sync, &inputs)).flatten();
            // On a slow clock, evidence never arrives while each new block moves the start slot.
            let has_lag_proof = self.clock_drift.has_new_lag_proof(clock_slot);
            if is_clock_behind || (reason == Some(WaitReason::Evidence) && has_lag_proof) {
                reason = Some(WaitReason::ClockBehind { slot: self.proven_slot });
            } else if self.clock_drift.is_behind(clock_slot)
                && reason.is_none_or(|it| it == WaitReason::PeerSearch)
            {
                reason = Some(WaitReason::EarlyBlocks);
            }
            let stake = wait.get_stake();
            if let Some(reason) = reason {
                let first_slot = get_first_recent_slot(chain.get_config(), clock_slot);
                pools.presence.set_window(Some(first_slot), clock_slot);
                self.set_readiness(Readiness::Waiting { reason, stake });
                return Ok(None);
            }
            let slots = wait.get_slots(self.is_launch);
            let losses = (wait.has_lost_data(chain), wait.get_copy_risk());
            let is_quick = wait.is_quick();
            let mut answered = self.record_answer(chain, keys, slots, losses)?;
            if is_quick && !self.is_evidence_waived {
                answered.continue_isolation(chain, clock_slot);
            }
            self.phase = Phase::Answered(answered.into());
            if let Readiness::Waiting { stake: shown_stake, .. } = &mut self.readiness {
                *shown_stake = stake;
            }
        }
        self.update_answered_phase(importer, keys, sync)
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
                    | WaitReason::LaterPeerClock { .. }
                    | WaitReason::Fence { .. }
                    | WaitReason::MissingBlocks { .. },
                ..
            } => {
                tracing::warn!("readiness: {readiness}");
            }
            _ => tracing::info!("readiness: {readiness}"),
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
