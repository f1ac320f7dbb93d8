//! Decides whether the node may report a head and sign. See `journal/readiness.md`.
//!
//! Both directories can be rolled back, not always with a trace, and peers' claims or silence prove nothing.
//! After a start, a pause or a clock jump, a node therefore waits for signatures of a majority of
//! the stake that are newer than anything that it can have lost.

mod clock_drift;
mod clock_lag;
mod evidence;
mod first_report;
mod future_chain;
mod last_current;
pub mod limits;
mod moved_keys;
mod recovery;
mod report;
mod restore;
mod wait;

use std::time::Duration;

use cassowary_storage::KeyStore;
use cassowary_types::p2p::{NetworkCommand, Topic};
use cassowary_types::{Checkpoint, Epoch, Slot, Timestamp, get_epoch, get_start_slot};

use self::clock_drift::ClockDrift;
use self::clock_lag::ClockLag;
use self::evidence::Evidence;
use self::first_report::{FirstReport, may_waive_first_report};
use self::future_chain::find_stored_majority_slot;
pub(crate) use self::future_chain::{FutureChain, find_majority_block};
pub(crate) use self::last_current::build_last_current;
use self::last_current::{
    find_previous_clock_slot, find_quick_start_slot, get_source_epoch, may_report_finality,
};
use self::limits::*;
use self::moved_keys::confirm_removals;
use self::recovery::Recovery;
pub use self::report::{Readiness, StakeShare, WaitReason};
use self::restore::{SignerKind, classify_own_keys, group_keys_by_kind, is_unused_at_launch};
use self::wait::Wait;
use crate::chain::Chain;
use crate::duties::{Duties, SigningPermit};
use crate::import::{Context, Importer};
use crate::sync::Sync;
use crate::votes::{PresenceData, PresenceMessage};

#[derive(Clone, Copy, Debug, Default)]
pub struct StartOptions {
    /// How long the process has been running, on a monotonic clock.
    pub uptime: Duration,
    /// Lets the node become current without evidence, which restarts a network that has lost half of
    /// its stake for good. It is off because that stake may still run elsewhere, and two chains then
    /// finalize. It has no effect while the signing record is a copy or lost. See `journal/readiness.md`.
    pub is_evidence_waived: bool,
    /// The trust period counts from this epoch, unless the finalized checkpoint or the floor is newer.
    pub trusted_epoch: cassowary_types::Epoch,
}

#[derive(Debug)]
enum Phase {
    Waiting(Box<Wait>),
    /// `recent_votes` are those of the last epoch.
    Current {
        permit: SigningPermit,
        recent_votes: Box<Evidence>,
    },
}

#[derive(Debug)]
pub(crate) struct ReadinessMachine {
    is_evidence_waived: bool,
    phase: Phase,
    readiness: Readiness,
    /// The highest slot that the node's records, or a majority's signatures, show to have begun.
    proven_slot: Slot,
    /// `None` for a node without keys that has never reported, and once its slots have passed.
    clock_lag: Option<ClockLag>,
    /// The `SigningPermit::may_vote_in_start_epoch` of the next permit.
    may_vote_in_start_epoch: bool,
    /// The `SigningPermit::is_launch` of the next permit.
    is_launch: bool,
    /// What a current node must reach before it reports.
    first_report: Option<FirstReport>,
    /// `None` unless the node is current, and has not yet made up for a copied or lost record.
    recovery: Option<Recovery>,
    clock_drift: ClockDrift,
    /// The time of the last call of any kind.
    last_time: Timestamp,
    /// A lower bound of the time since the process started, which no step of the clock changes.
    uptime: Duration,
}

/// Returns the highest slot that the node's directories show to have begun. The head is no proof,
/// since a node with a fast clock imports any proposer's block.
fn find_recorded_slot(chain: &Chain, keys: &KeyStore) -> Slot {
    let slots = [
        keys.get_last_current().map(|record| record.slot),
        // A proposer reserves its slot one slot early.
        keys.get_last_signed_slot().map(|slot| slot.saturating_sub(1)),
        keys.get_finality_floor().map(|floor| get_start_slot(floor.epoch)),
        find_stored_majority_slot(chain),
    ];
    slots
        .into_iter()
        .flatten()
        .fold(get_start_slot(chain.get_snapshot().justified.epoch), Slot::max)
}

/// Returns whether the votes that a backup can hide were cast in the committees that every viable fork
/// has in the epoch of `start_slot`. A justified previous epoch fixes them.
fn has_fixed_committees(keys: &KeyStore, start_slot: Slot) -> bool {
    let limit = keys.get_last_current().and_then(|record| record.get_limit(start_slot));
    limit.is_some_and(|limit| limit.source_epoch + 1 >= get_epoch(start_slot))
}

impl ReadinessMachine {
    pub fn new(chain: &Chain, keys: &mut KeyStore, options: StartOptions, now: Timestamp) -> Self {
        let (config, start_time) = (chain.get_config(), now.saturating_sub(options.uptime));
        let (start_slot, proven_slot) =
            (config.get_slot_at(start_time), find_recorded_slot(chain, keys));
        let is_launch = start_time < config.get_slot_start(0)
            && proven_slot == 0
            && chain.iter_blocks(1).next().is_none()
            && keys.get_last_signed_slot().is_none();
        // Without a record, only evidence tells a launch from a wiped node on a slow clock.
        let is_new_network = is_launch && keys.has_record() && keys.has_complete_records();
        if is_new_network || is_unused_at_launch(keys, start_slot.max(proven_slot)) {
            keys.accept_copy();
        }
        let quick_slot = find_quick_start_slot(config, keys, start_slot, options.uptime)
            .filter(|_| proven_slot <= start_slot);
        let (is_quick, start_slot) = (quick_slot.is_some(), quick_slot.unwrap_or(start_slot));
        // The previous process can have run until now, so a clock that has been set back hides no slot.
        let previous_clock_slot = find_previous_clock_slot(config, keys, options.uptime);
        let proven_slot = proven_slot.max(previous_clock_slot.filter(|_| !is_quick).unwrap_or(0));
        // Only a node that has run before can have a backup that is newer than its directory.
        let has_run = keys.get_finality_floor().is_some() || keys.may_have_lost_record();
        if !is_launch && (has_run || !keys.has_complete_records()) {
            keys.assume_lost_limits(start_slot);
        }
        match (options.is_evidence_waived, keys.may_have_lost_record()) {
            (true, true) => tracing::warn!(
                "--waive-evidence is ignored, because the signing record was copied or lost; see `cassowary keys accept-copy --help`"
            ),
            (true, false) => tracing::warn!(
                "--waive-evidence is set: if the missing stake runs elsewhere, two chains can be finalized"
            ),
            (false, true) => tracing::info!("the signing record was copied or lost"),
            (false, false) => {}
        }
        let phase = if is_new_network {
            let permit = SigningPermit { is_launch, ..SigningPermit::default() };
            Phase::Current { permit, recent_votes: Box::default() }
        } else {
            let first_slot = start_slot.max(proven_slot);
            let start_slot =
                chain.get_head().slot.clamp(first_slot, first_slot + MAX_UNPROVEN_LAG_SLOTS);
            Phase::Waiting(Wait::new(chain, keys, start_slot, is_quick, now).into())
        };
        let may_have_run =
            !is_new_network && (keys.get_finality_floor().is_some() || !keys.get_keys().is_empty());
        Self {
            is_evidence_waived: options.is_evidence_waived,
            phase,
            readiness: Readiness::default(),
            proven_slot,
            clock_lag: may_have_run.then(|| ClockLag::new(chain, start_slot)),
            may_vote_in_start_epoch: is_launch
                || (is_quick && has_fixed_committees(keys, start_slot)),
            is_launch,
            first_report: None,
            recovery: None,
            clock_drift: ClockDrift::default(),
            last_time: now,
            uptime: options.uptime,
        }
    }

    /// Returns the result of the last `update_phase`, or `Waiting` if a wait has begun since.
    pub fn get_readiness(&self) -> Readiness {
        self.readiness
    }

    /// Returns whether the node may sign. It may not yet report if `WaitReason::allows_signing`.
    pub fn is_current(&self) -> bool {
        !matches!(self.readiness, Readiness::Waiting { reason, .. } if !reason.allows_signing())
    }

    /// Returns whether the node may replace `last_current`. The previous value is what makes a later
    /// start under a waiver await a new block too.
    pub fn may_record_current(&self) -> bool {
        let lacks_block =
            matches!(self.readiness, Readiness::Waiting { reason: WaitReason::NewBlock, .. });
        self.is_current() && !(lacks_block && self.first_report.is_some_and(|it| !it.is_waivable))
    }

    pub fn may_report(&self) -> bool {
        !matches!(self.readiness, Readiness::Waiting { .. })
    }

    /// Lets the `keys` of a current node regain what a copy of their record can lack. Returns the
    /// source that their votes still await.
    pub fn recover_record(&mut self, chain: &Chain, keys: &mut KeyStore) -> Option<Epoch> {
        let slot = chain.get_config().get_slot_at(self.last_time);
        let source_epoch = self.recovery.as_mut().and_then(|recovery| {
            recovery.update_source(chain, keys, slot);
            recovery.source_epoch
        });
        let is_waived = self.is_evidence_waived && keys.may_lack_signatures();
        let is_recovered = (self.recovery.is_some() || is_waived) && source_epoch.is_none();
        if source_epoch.is_none() && self.may_report() {
            self.recovery = None;
            keys.accept_copy();
        }
        if is_recovered {
            keys.mark_recovered();
        }
        source_epoch
    }

    /// Returns the chain's next finalized checkpoint, once it is stored and may become the floor.
    pub fn find_next_floor(&self, chain: &Chain, keys: &KeyStore) -> Option<Checkpoint> {
        let (checkpoint, is_durable) = chain.get_store().get_pending_finality()?;
        let slot = chain.get_config().get_slot_at(self.last_time);
        (is_durable && may_report_finality(keys, checkpoint.epoch, slot)).then_some(checkpoint)
    }

    /// Discards all evidence, as a start at the time of the last `set_time` would.
    pub fn restart_wait(&mut self, chain: &Chain, keys: &KeyStore) {
        let clock_slot = chain.get_config().get_slot_at(self.last_time);
        let quick_slot =
            find_quick_start_slot(chain.get_config(), keys, clock_slot, Duration::ZERO)
                .filter(|_| self.proven_slot <= clock_slot);
        let (is_quick, start_slot) =
            (quick_slot.is_some(), quick_slot.unwrap_or(clock_slot.max(self.proven_slot)));
        let wait = Wait::new(chain, keys, start_slot, is_quick, self.last_time);
        match self.phase {
            // The restart may have looked quick only on a slow clock.
            Phase::Waiting(_) => {
                self.may_vote_in_start_epoch &= is_quick && has_fixed_committees(keys, start_slot);
            }
            Phase::Current { .. } => (self.readiness, self.clock_drift) = Default::default(),
        }
        (self.phase, self.is_launch) = (Phase::Waiting(wait.into()), false);
    }

    /// Takes the time of a call, and returns whether the clock has jumped or the process was paused.
    pub fn set_time(&mut self, chain: &Chain, keys: &KeyStore, now: Timestamp) -> bool {
        let (config, previous_time) =
            (chain.get_config(), std::mem::replace(&mut self.last_time, now));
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
        } else {
            self.uptime += gap;
        }
        // The previous process signed nothing in an epoch that began after this one had started.
        let last_lost_slot =
            config.get_slot_at(now.saturating_sub(self.uptime)) + ASSUMED_LAG_SLOTS;
        self.may_vote_in_start_epoch |= is_corrected
            && get_epoch(last_lost_slot.max(self.proven_slot)) < get_epoch(config.get_slot_at(now));
        has_paused || now < previous_time
    }

    /// Applies what has been imported, and returns the permit to sign if the node is current. The
    /// finality floor is then an ancestor of the head. Call it after each head update.
    pub fn update_phase(
        &mut self,
        importer: &mut Importer,
        keys: &KeyStore,
        sync: &mut Sync,
    ) -> Option<SigningPermit> {
        let Importer { chain, pools, future_chain, .. } = importer;
        let (now, future_chain) = (self.last_time, std::mem::take(future_chain));
        let clock_slot = chain.get_config().get_slot_at(now);
        self.proven_slot = self.proven_slot.max(future_chain.proven_slot);
        self.clock_drift.record_block(future_chain, clock_slot);
        let is_clock_behind = self.proven_slot > clock_slot + 1;
        let is_wait_outdated = match &self.phase {
            Phase::Waiting(wait) => wait.start_slot < self.proven_slot,
            Phase::Current { .. } => true,
        };
        // One validator's block shows that a network is not new, and so that the clock is wrong.
        let is_past_launch = now < chain.get_config().get_slot_start(0)
            && future_chain.unproven_lag_slots > 0
            && self.is_current();
        if (is_clock_behind && is_wait_outdated) || is_past_launch {
            self.may_vote_in_start_epoch = false;
            self.restart_wait(chain, keys);
        }
        let lag_slots = sync.take_clock_lag_slots();
        if let Phase::Current { permit, .. } = &self.phase {
            // A claim never stops validators that have begun to sign.
            self.clock_lag.take_if(|_| permit.start_slot < Some(clock_slot));
        }
        self.clock_lag.iter_mut().for_each(|lag| lag.record_claim(lag_slots, clock_slot));

        let query = match &mut self.phase {
            Phase::Waiting(wait) => wait.added_keys.update_query(chain, sync),
            Phase::Current { .. } => Vec::new(),
        };
        sync.set_added_validators(query);
        confirm_removals(chain, keys, sync);
        if let Phase::Waiting(wait) = &mut self.phase {
            wait.assume_clock_lag(future_chain.unproven_lag_slots);
            wait.record_claims(sync, clock_slot + get_max_claimed_lag_slots(chain.get_config()));
            let is_waived = self.is_evidence_waived && !keys.may_have_lost_record();
            let reason = wait.find_reason(chain, pools, keys, is_waived, now);
            let clock_reason = WaitReason::ClockBehind { slot: self.proven_slot };
            // Evidence never arrives while each new block moves the start slot.
            let names_clock = is_clock_behind
                || (reason == Some(WaitReason::Evidence)
                    && self.clock_drift.has_new_lag_proof(clock_slot));
            if let Some(reason) = names_clock.then_some(clock_reason).or(reason) {
                let stake = wait.get_stake();
                let first_slot = get_first_recent_slot(chain.get_config(), clock_slot);
                pools.presence.set_window(Some(first_slot), clock_slot);
                self.set_readiness(Readiness::Waiting { reason, stake });
                return None;
            }
            let permit = SigningPermit {
                start_slot: Some(wait.start_slot),
                min_source_epoch: get_source_epoch(chain, wait.start_slot),
                may_vote_in_start_epoch: std::mem::replace(&mut self.may_vote_in_start_epoch, true),
                is_launch: self.is_launch && wait.start_slot == 0,
                current_since_slot: clock_slot,
            };
            let is_late_launch = wait.is_late_launch(chain, keys);
            let may_report = is_late_launch || (is_waived && may_waive_first_report(chain, keys));
            self.first_report =
                (!may_report).then(|| FirstReport::new(chain, keys, wait, self.clock_lag));
            if let Readiness::Waiting { stake, .. } = &mut self.readiness {
                *stake = wait.get_stake();
            }
            let last_slot = wait.get_last_lost_slot(self.clock_lag);
            self.recovery = (keys.may_lack_signatures() && !is_waived)
                .then(|| Recovery::new(chain, keys, last_slot, wait.take_evidence()));
            self.phase = Phase::Current { permit, recent_votes: Box::default() };
        }
        let Phase::Current { permit, recent_votes } = &mut self.phase else { return None };
        self.clock_lag.inspect(|lag| lag.postpone_permit(permit, chain));
        let (permit, majority_slot) = (*permit, recent_votes.find_majority_slot());
        let voting_stake = recent_votes.estimate_voting_share();
        // Beside majority votes, a waiting node needs no presence.
        let first_slot = Some(get_first_recent_slot(chain.get_config(), clock_slot))
            .filter(|_| majority_slot.is_none_or(|slot| slot + 1 < clock_slot));
        pools.presence.set_window(first_slot, clock_slot);
        let presence = pools.presence.take_verified();
        self.recovery.iter_mut().for_each(|it| it.count_presence(chain, &presence));
        sync.take_source_head_slot();
        sync.take_clock_offset_slots();
        self.proven_slot = self.proven_slot.max(clock_slot);
        let reason = self.first_report.as_ref().and_then(|it| it.find_reason(chain));
        self.first_report.take_if(|_| reason.is_none());
        let lag_reason = self.clock_drift.is_behind(clock_slot).then_some(WaitReason::EarlyBlocks);
        let gap_slot = sync.find_unreachable_slot(chain, self.clock_drift.signed_slot, clock_slot);
        let gap_reason = gap_slot.map(|slot| WaitReason::MissingBlocks { slot });
        match (reason.or(lag_reason).or(gap_reason), self.readiness) {
            (Some(reason), Readiness::Waiting { stake, .. }) => {
                self.set_readiness(Readiness::Waiting { reason, stake });
            }
            (Some(reason), _) => {
                self.set_readiness(Readiness::Waiting { reason, stake: voting_stake })
            }
            (None, Readiness::Waiting { .. }) => self.set_readiness(Readiness::Current),
            (None, _) => {}
        }
        Some(permit)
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
                    | WaitReason::MissingBlocks { .. },
                ..
            } => {
                tracing::warn!("readiness: {readiness}");
            }
            _ => tracing::info!("readiness: {readiness}"),
        }
    }

    /// Counts the last epoch's votes if the node is current. Call it once a slot, after the votes.
    pub fn measure_participation(&mut self, importer: &mut Importer, keys: &KeyStore, sync: &Sync) {
        let Phase::Current { permit, recent_votes } = &mut self.phase else { return };
        let clock_slot = importer.chain.get_config().get_slot_at(self.last_time);
        let first_slot = (clock_slot + 1).saturating_sub(ISOLATION_SLOTS);
        recent_votes.count_votes(
            &mut importer.chain,
            &importer.pools,
            first_slot..=clock_slot,
            None,
        );
        if let Some(recovery) = &mut self.recovery {
            recovery.count_votes(&mut importer.chain, &importer.pools, clock_slot);
        }
        let stake = recent_votes.estimate_voting_share();
        let is_isolated = stake.seen < stake.total / 4
            && clock_slot >= permit.current_since_slot + ISOLATION_SLOTS;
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

    /// Asks for presence while the node waits, and answers the request of this slot.
    pub fn exchange_presence(
        &self,
        importer: &mut Importer,
        duties: &Duties,
        context: &mut Context,
    ) {
        let keys = duties.get_key_store();
        let (chain, pool) = (&importer.chain, &mut importer.pools.presence);
        let (slot, mut messages) = (chain.get_config().get_slot_at(context.now), Vec::new());
        let needs_presence = !self.is_current()
            || (self.recovery.is_some() && slot.is_multiple_of(PRESENCE_INTERVAL_SLOTS));
        if needs_presence && pool.add_request(slot) {
            messages.push((Topic::Aggregate, PresenceMessage::Request(slot).to_gossip_bytes()));
        }
        let classify_keys = || match &self.phase {
            Phase::Waiting(wait) => classify_own_keys(chain, keys, wait.start_slot),
            Phase::Current { .. } => Some(SignerKind::Intact),
        };
        if pool.is_signature_due()
            && !duties.is_stopped()
            && let Some(directory_kind) = classify_keys()
        {
            let head = chain.get_head();
            let finalized =
                chain.get_finalized().max(keys.get_finality_floor().unwrap_or_default());
            for (kind, keys) in group_keys_by_kind(chain, keys, directory_kind) {
                let mut data =
                    PresenceData { slot, head_slot: head.slot, head_root: head.root, finalized };
                if kind == SignerKind::Restored {
                    data.mark_restored();
                }
                messages.extend(pool.sign_presence(chain, &keys, data, context.now));
            }
        }
        for (topic, bytes) in messages {
            context.commands.push(NetworkCommand::Publish { topic, body: bytes.into() });
        }
    }

    /// Returns when `update_phase` can have a new result without a message or a new slot.
    pub fn get_next_deadline(&self, chain: &Chain) -> Option<Timestamp> {
        let Phase::Waiting(wait) = &self.phase else { return None };
        wait.get_search_end(chain).filter(|time| *time > self.last_time)
    }
}
