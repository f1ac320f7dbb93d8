//! A separate signer's answer, marker and fence. Its nodes verify the answer. The keys of a session are new, so
//! a report in it is from after the signer's start.

use std::collections::BTreeMap;

use cassowary_storage::{LastCurrent, NodeRecord, SlashingProtection, StorageError};
use cassowary_types::constants::SYNC_COMMITTEE_SIZE;
use cassowary_types::{Epoch, NetworkConfig, Slot, Timestamp, get_epoch};

use super::SignerService;
use super::sessions::{Session, Voters, count_nodes};
use crate::readiness::limits::{MAX_BLOCK_GAP_SLOTS, MAX_CLOCK_LEAD_SLOTS, get_max_call_gap};
use crate::readiness::{Clocks, awaits_quorum, count_running_seats, find_supermajority_slot};
use crate::signer::{FenceEvidence, NotSigningReason, SigningPermit};

/// After a start, the nodes get this many twelfths of a slot to connect, so that the first is not a majority.
const CONNECTION_TWELFTHS: u32 = 2;

#[derive(Debug)]
pub struct PermitState {
    /// Has the machine's boot clock and the operator's consent.
    node_record: NodeRecord,
    /// When the wait for the current or next permit began.
    start_time: Timestamp,
    /// Whether that was before genesis, and nothing has been signed.
    is_launch: bool,
    /// From a start or a pause to the next permit: a matching marker so old that a copy of the directory can have run elsewhere since.
    expired_marker: Option<LastCurrent>,
    /// Whether the fence has no other cause than `expired_marker`.
    is_fenced_by_age: bool,
    last_call_time: Timestamp,
    /// When a node with an answer last agreed with the clock.
    last_answer_time: Timestamp,
    /// The last slot in which the marker was written, and the operator's consent was looked for.
    polled_slot: Option<Slot>,
    /// The last result of `SignerService::is_clock_disputed`.
    pub is_clock_disputed: bool,
}

fn find_expired_marker(
    config: &NetworkConfig,
    node_record: &NodeRecord,
    keys: &SlashingProtection,
    now: Timestamp,
) -> Option<LastCurrent> {
    let clocks = Clocks { system_time: now, boot_time: node_record.read_boot_time() };
    let last_current = keys.get_last_current().or(node_record.get_last_current());
    last_current.filter(|last| keys.is_current() && clocks.has_outlived(config, *last))
}

impl PermitState {
    pub fn new(
        config: &NetworkConfig,
        node_record: NodeRecord,
        keys: &SlashingProtection,
        now: Timestamp,
    ) -> Self {
        Self {
            expired_marker: find_expired_marker(config, &node_record, keys, now),
            is_fenced_by_age: false,
            node_record,
            start_time: now,
            is_launch: now < config.get_slot_start(0) && keys.get_last_signed_slot().is_none(),
            last_call_time: now,
            last_answer_time: now,
            polled_slot: None,
            is_clock_disputed: false,
        }
    }

    /// Returns the time before which the nodes' reports do not count.
    pub fn get_settle_time(&self, config: &NetworkConfig) -> Timestamp {
        self.start_time + config.get_slot_duration() * CONNECTION_TWELFTHS / 12
    }
}

impl SignerService {
    /// Ends the permit after a pause or a clock jump. Call it before anything else at `now`.
    pub(super) fn set_time(&mut self, now: Timestamp) {
        let (config, state) = (&self.config, &mut self.permit_state);
        let previous_time = std::mem::replace(&mut state.last_call_time, now);
        let gap = match now < previous_time {
            true => previous_time - now,
            false => now.saturating_sub(previous_time.max(config.get_slot_start(0))),
        };
        if gap > get_max_call_gap(config) {
            tracing::warn!(?gap, "the process stalled or the clock jumped; waiting for a node");
            state.expired_marker =
                find_expired_marker(config, &state.node_record, &self.signer.keys, now);
            self.sessions.values_mut().for_each(|session| session.report_time = None);
            self.restart_wait(now);
        }
    }

    fn restart_wait(&mut self, now: Timestamp) {
        self.signer.revoke_permit();
        self.requests.discard_unsigned();
        (self.permit_state.start_time, self.permit_state.is_launch) = (now, false);
    }

    /// Returns whether the clock has jumped since the marker was last written.
    fn has_clock_jumped(&self, now: Timestamp) -> bool {
        let node_record = &self.permit_state.node_record;
        let clocks = Clocks { system_time: now, boot_time: node_record.read_boot_time() };
        // A node was the last to write the marker of a directory that has just moved to the signer.
        let last_current = self.signer.keys.get_last_current().or(node_record.get_last_current());
        last_current.is_some_and(|last| clocks.has_jumped(&self.config, last))
    }

    /// Returns whether the fence rests on a clock that can be slow. Lost signatures would then be in its future. One
    /// current node with a later clock is enough, since the nodes that agree with a slow clock can be hostile.
    fn is_clock_disputed(&self, now: Timestamp) -> bool {
        let (config, keys) = (&self.config, &self.signer.keys);
        let live_sessions = self.sessions.values().filter(|it| it.is_live(config, now));
        let later_sessions =
            live_sessions.clone().filter(|it| it.get_clock_lead() > get_max_call_gap(config));
        (later_sessions.clone().any(|session| session.report.has_answer)
            || 2 * count_nodes(later_sessions) > count_nodes(live_sessions))
            && (!keys.is_current()
                || get_epoch(config.get_slot_at(now)) < keys.get_first_unfenced_epoch()
                || (self.signer.get_permit().is_none() && self.has_clock_jumped(now)))
    }

    pub(super) fn update_permit(&mut self, now: Timestamp) -> Result<(), StorageError> {
        let is_clock_disputed = self.is_clock_disputed(now);
        if is_clock_disputed && !self.permit_state.is_clock_disputed {
            tracing::warn!("a node's clock is later, and the record can lack signatures; waiting");
        }
        self.permit_state.is_clock_disputed = is_clock_disputed;
        if is_clock_disputed {
            // The next fence counts from the end of the dispute.
            self.restart_wait(now);
            return Ok(());
        }
        let (config, state) = (&self.config, &mut self.permit_state);
        let voters = Voters::select(&self.sessions, config, now);
        // A fast clock would lock the keys out. Only a node with its answer knows the time.
        let disagreeing_sessions = self.sessions.values().filter(|it| {
            it.is_live(config, now)
                && it.report.has_answer
                && it.find_mismatch(config) == Some(NotSigningReason::SignerClock)
        });
        let has_answer = voters.have_answer()
            && count_nodes(voters.iter_sessions()) >= count_nodes(disagreeing_sessions)
            && now >= state.get_settle_time(config);
        if !has_answer {
            // Without a node, a duplicate of a key that is being observed would not show.
            let is_blind = now.abs_diff(state.last_answer_time) > get_max_call_gap(config);
            if is_blind && self.signer.get_permit().is_some() {
                self.restart_wait(now);
            }
            return Ok(());
        }
        state.last_answer_time = now;
        let chain_source_epoch = voters.find_confirmed_epoch(|report| report.source_epoch);
        let first_recent_slot = (config.get_slot_at(now) + 1).saturating_sub(MAX_BLOCK_GAP_SLOTS);
        let supermajority_slot = voters.find_confirmed_epoch(|report| {
            let blocks = report.recent_blocks.iter().map(|it| (it.slot, it.seat_count.into()));
            find_supermajority_slot(blocks, first_recent_slot).unwrap_or(0)
        });
        let clock_lag = voters.iter_sessions().map(Session::get_clock_lead).max();
        let clocks = Clocks { system_time: now, boot_time: state.node_record.read_boot_time() };
        if self.signer.get_permit().is_none() {
            self.grant_permit(clocks, clock_lag.unwrap_or_default())?;
        }
        let (config, state) = (&self.config, &mut self.permit_state);
        let slot = config.get_slot_at(now);
        let is_new_slot = state.polled_slot.replace(slot) != Some(slot);
        if is_new_slot {
            self.signer.keys.set_last_current(LastCurrent {
                slot,
                system_time_ns: now.as_nanos() as u64,
                boot_time_ns: clocks.boot_time.as_nanos() as u64,
                ..LastCurrent::default()
            })?;
        }
        let is_accepted = is_new_slot && state.node_record.take_consent();
        if is_accepted {
            tracing::warn!("the operator has accepted the keys directory, which lifts its fence");
        }
        // A time before genesis can be a slow clock's, so it clears no suspicion.
        if now >= config.get_slot_start(0) || is_accepted {
            let quorum_source_epoch = self.find_quorum_source_epoch(now);
            self.signer.end_fences(FenceEvidence {
                chain_source_epoch,
                quorum_source_epoch,
                has_unrecorded_vote: false,
                supermajority_slot: Some(supermajority_slot).filter(|slot| *slot > 0),
                is_accepted,
            });
        }
        Ok(())
    }

    /// Returns whether a copy that has run since `last` can have no higher source than the nodes' chains.
    fn confirms_marker(&self, last: LastCurrent, clocks: Clocks) -> bool {
        let (config, now) = (&self.config, clocks.system_time);
        let voters = Voters::select(&self.sessions, config, now);
        let seat_count = voters.find_confirmed_epoch(|report| {
            let blocks = report.recent_blocks.iter().map(|it| (it.slot, it.seat_count.into()));
            count_running_seats(blocks, last, config.get_slot_at(now)) as u64
        });
        // A node keeps its answer while it is cut off, so its stall need not be the network's.
        3 * seat_count > SYNC_COMMITTEE_SIZE as u64
            || !clocks.allows_higher_source(config, last, false)
    }

    /// Records the fence unless the record is current. The clock is up to `clock_lag` behind those of the nodes.
    fn grant_permit(&mut self, clocks: Clocks, clock_lag: Timestamp) -> Result<(), StorageError> {
        let has_jumped = self.has_clock_jumped(clocks.system_time);
        let expired_marker = self.permit_state.expired_marker.take();
        let needs_fence =
            has_jumped || expired_marker.is_some_and(|last| !self.confirms_marker(last, clocks));
        let needs_slot_fence = expired_marker.is_some();
        let (config, state, keys) = (&self.config, &mut self.permit_state, &mut self.signer.keys);
        let start_time = state.start_time + clock_lag;
        let is_launch = state.is_launch && start_time < config.get_slot_start(0);
        let last_lost_slot =
            (!is_launch).then(|| config.get_slot_at(start_time) + MAX_CLOCK_LEAD_SLOTS);
        if needs_fence {
            state.is_fenced_by_age = !has_jumped && !awaits_quorum(keys);
        }
        if let Some(slot) =
            last_lost_slot.filter(|_| needs_fence || needs_slot_fence || !keys.is_current())
        {
            keys.fence_whole_epoch(slot);
        }
        state.polled_slot = None;
        let last_current = keys.get_last_current().or(state.node_record.get_last_current());
        let may_have_original = clocks.allows_original(config, keys, last_current);
        self.signer.grant_permit(SigningPermit {
            last_lost_slot,
            needs_fence,
            needs_slot_fence,
            has_unrecorded_vote: false,
            may_have_original,
            first_missed_slot: None,
            answer_slot: config.get_slot_at(clocks.system_time),
        })
    }

    /// Returns the slot from which the nodes should count a quorum, if one can end a fence.
    pub(super) fn get_quorum_start_slot(&self) -> Option<Slot> {
        // A false quorum allows a surround vote, and a node with the only token can pass for any number of nodes.
        // After a mere stop it counts all the same, or a signer whose stake finality needs would never resume.
        let is_trusted = self.token_count > 1 || self.permit_state.is_fenced_by_age;
        let is_useful = is_trusted && awaits_quorum(&self.signer.keys);
        self.signer.get_permit().filter(|_| is_useful).map(|permit| permit.answer_slot)
    }

    /// Returns the source of a quorum that the nodes of over half of the tokens have counted. It is at least
    /// that of an honest one among them.
    fn find_quorum_source_epoch(&self, now: Timestamp) -> Option<Epoch> {
        let (start_slot, mut epochs_by_node) = (self.get_quorum_start_slot()?, BTreeMap::new());
        for session in self.sessions.values().filter(|session| session.is_live(&self.config, now)) {
            let quorum = session.report.quorum.filter(|quorum| quorum.start_slot == start_slot);
            epochs_by_node.extend(quorum.map(|quorum| (session.identity, quorum.source_epoch)));
        }
        let mut epochs = Vec::from_iter(epochs_by_node.into_values());
        epochs.sort_unstable();
        epochs.get(self.token_count / 2).copied()
    }
}
