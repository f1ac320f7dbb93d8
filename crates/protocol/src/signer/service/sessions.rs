//! The attached nodes, and what enough of them agree on. Any one of them can be stale or hostile.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use cassowary_types::{
    Epoch, NetworkConfig, PublicKey, Slot, Timestamp, ValidatorIndex, get_epoch,
};

use crate::readiness::limits::get_max_call_gap;
use crate::signer::NotSigningReason;
use crate::signer::wire::{NodeReport, RANKED_SLOT_COUNT, SignerMessage, StatusMessage};
use crate::votes::DutyMessage;

/// Names one connection. The driver never reuses one.
pub type SessionId = u64;

/// Orders nodes by how likely their chain is the network's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    has_answer: bool,
    justified_epoch: Epoch,
    /// One for each recent block, and one for each seat of its sync aggregate.
    recent_weight: u64,
    head_slot: Slot,
    is_head_full: bool,
    has_recent_votes: bool,
}

impl Rank {
    pub fn new(report: &NodeReport, clock_slot: Slot) -> Self {
        let blocks = report.recent_blocks.iter();
        let blocks = blocks.filter(|it| it.slot.saturating_add(RANKED_SLOT_COUNT) > clock_slot);
        Self {
            has_answer: report.has_answer,
            justified_epoch: report.justified_epoch,
            recent_weight: blocks.map(|block| 1 + u64::from(block.seat_count)).sum(),
            head_slot: report.head_slot,
            is_head_full: report.is_head_full,
            has_recent_votes: report.has_recent_votes,
        }
    }

    /// Returns the part that depends only on the node's blocks.
    pub fn get_chain_rank(self) -> Self {
        Self { has_answer: false, is_head_full: false, has_recent_votes: false, ..self }
    }
}

#[derive(Debug, Default)]
pub struct Session {
    /// Sessions with one identity count as one node.
    pub identity: u64,
    pub report: NodeReport,
    /// When `report` arrived, or `None` before the first.
    pub report_time: Option<Timestamp>,
    pub seen_signers: BTreeMap<(Slot, DutyMessage), BTreeSet<ValidatorIndex>>,
    pub assignments: HashMap<PublicKey, ValidatorIndex>,
    /// The requests in the clock's slot.
    pub request_count: usize,
    /// By identity: the messages that another node has sent to this one in the clock's slot, and their bytes.
    pub tunnel_usage: BTreeMap<u64, (usize, usize)>,
    /// The consecutive slots at whose start the node had no answer.
    pub unanswered_slot_count: Slot,
    /// The slots for which the node keeps its tunnel after its head has lagged.
    pub remaining_tunnel_slots: Slot,
    pub has_key_list: bool,
    pub last_status: Option<(StatusMessage, Timestamp)>,
    pub unsent_messages: Vec<SignerMessage>,
}

impl Session {
    pub fn begin_slot(&mut self) {
        (self.request_count, self.tunnel_usage) = Default::default();
        self.unanswered_slot_count =
            if self.report.has_answer { 0 } else { self.unanswered_slot_count + 1 };
    }

    /// Returns whether the node is live, and agrees with the signer's clock and schedule.
    pub fn is_usable(&self, config: &NetworkConfig, now: Timestamp) -> bool {
        self.is_live(config, now) && self.find_mismatch(config).is_none()
    }

    fn get_node_time(&self) -> Timestamp {
        Duration::from_millis(self.report.time_ms)
    }

    /// Returns by how much the node's clock is ahead of the signer's.
    pub fn get_clock_lead(&self) -> Duration {
        self.report_time.map_or(Duration::ZERO, |time| self.get_node_time().saturating_sub(time))
    }

    pub fn is_live(&self, config: &NetworkConfig, now: Timestamp) -> bool {
        self.report_time.is_some_and(|time| now.abs_diff(time) <= get_max_call_gap(config))
    }

    /// Returns why the signer takes no request of this node.
    pub fn find_mismatch(&self, config: &NetworkConfig) -> Option<NotSigningReason> {
        let node_time = self.get_node_time();
        if node_time.abs_diff(self.report_time?) > get_max_call_gap(config) {
            return Some(NotSigningReason::SignerClock);
        }
        let digest = config.schedule.get_digest(get_epoch(config.get_slot_at(node_time)));
        (digest != self.report.schedule_digest).then_some(NotSigningReason::SignerSchedule)
    }
}

/// Returns the number of nodes among `sessions`.
pub fn count_nodes<'a>(sessions: impl Iterator<Item = &'a Session>) -> usize {
    BTreeSet::from_iter(sessions.map(|session| session.identity)).len()
}

/// The usable sessions whose reports count. A node without its answer counts only if no other has one.
pub struct Voters<'a>(Vec<&'a Session>);

impl<'a> Voters<'a> {
    pub fn select(
        sessions: &'a BTreeMap<SessionId, Session>,
        config: &NetworkConfig,
        now: Timestamp,
    ) -> Self {
        let mut voters = Vec::from_iter(sessions.values().filter(|it| it.is_usable(config, now)));
        let has_answer = voters.iter().any(|session| session.report.has_answer);
        voters.retain(|session| session.report.has_answer == has_answer);
        Self(voters)
    }

    /// Leaves out the nodes that say that they see no votes, unless all do. A node can exclude only itself.
    pub fn select_connected(mut self) -> Self {
        if self.0.iter().any(|session| session.report.has_recent_votes) {
            self.0.retain(|session| session.report.has_recent_votes);
        }
        self
    }

    pub fn iter_sessions(&self) -> impl Iterator<Item = &'a Session> {
        self.0.iter().copied()
    }

    pub fn have_answer(&self) -> bool {
        self.0.first().is_some_and(|session| session.report.has_answer)
    }

    /// Returns whether `predicate` holds for at least half of the nodes, and at least one.
    pub fn is_confirmed(&self, predicate: impl Fn(&Session) -> bool) -> bool {
        let count = count_nodes(self.iter_sessions().filter(|session| predicate(session)));
        count > 0 && 2 * count >= count_nodes(self.iter_sessions())
    }

    /// Returns the source of a vote in `slot`, as far as the nodes tell. Without any, it excludes no key.
    pub fn find_source_epoch(&self, config: &NetworkConfig, slot: Slot) -> Epoch {
        let get_source_epoch = |report: &NodeReport| {
            let report_slot = config.get_slot_at(Duration::from_millis(report.time_ms));
            let is_of_earlier_epoch = get_epoch(report_slot) < get_epoch(slot);
            if is_of_earlier_epoch { report.justified_epoch } else { report.source_epoch }
        };
        if self.0.is_empty() { Epoch::MAX } else { self.find_confirmed_epoch(get_source_epoch) }
    }

    /// Returns the highest epoch that the reports of half of the nodes reach.
    pub fn find_confirmed_epoch(&self, get_epoch: impl Fn(&NodeReport) -> Epoch) -> Epoch {
        let epochs = self.iter_sessions().map(|session| get_epoch(&session.report));
        let is_reached = |epoch: &Epoch| self.is_confirmed(|it| get_epoch(&it.report) >= *epoch);
        epochs.filter(is_reached).max().unwrap_or(0)
    }
}
