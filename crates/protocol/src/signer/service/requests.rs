//! Decides whose request gets a duty's one signature. Every node asks for each duty, and normally the first wins.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_types::{Slot, Timestamp};

use super::SignerService;
use super::sessions::{Rank, Session, SessionId, Voters};
use crate::duties::VOTE_DEADLINE_TWELFTHS;
use crate::signer::wire::{NodeReport, SignerMessage};
use crate::signer::{
    Duty, MAX_OVERDUE_SLOT_COUNT, Refusal, SignRequest, SignedMessage, SyncVoteRequest,
};

/// The requests that a node may send in a slot. An honest one sends at most one for each overdue slot and duty.
const MAX_SLOT_REQUEST_COUNT: usize = 64;
/// A request is dropped once it has waited for this many slots.
const MAX_WAIT_SLOTS: u32 = 2;
/// For this many twelfths of a slot, a request yields to a minority of nodes with a better chain.
const YIELD_TWELFTHS: u32 = 1;
/// For this many twelfths of a slot, only one node has a sync vote or a PTC vote.
const PUBLICATION_TWELFTHS: u32 = 4;

#[derive(Debug)]
struct WaitingRequest {
    session_id: SessionId,
    request: SignRequest,
    /// The view from which the node has made the request.
    report: NodeReport,
    arrival_time: Timestamp,
    due_time: Timestamp,
}

/// The `WaitingRequest::report` of each waiting request, by its duty and its node's identity.
type RequestReports = BTreeMap<((Slot, Duty), u64), NodeReport>;

/// The waiting requests for sync votes, each with its node's identity.
type SyncRequests = Vec<(u64, SyncVoteRequest)>;

#[derive(Debug, Default)]
struct DutyResult {
    /// Those that are durable.
    messages: Vec<SignedMessage>,
    /// The one node that gets a sync vote or a PTC vote at first. Nodes in two regions would give it to two collectors,
    /// whose sums no block could merge.
    publisher: Option<SessionId>,
    /// When the other nodes get it. They publish it only if gossip has not brought it.
    fallback_time: Option<Timestamp>,
}

#[derive(Debug, Default)]
pub struct Requests {
    /// Oldest first.
    waiting: Vec<WaitingRequest>,
    /// The duties that have been signed.
    results: BTreeMap<(Slot, Duty), DutyResult>,
}

impl Requests {
    pub fn discard_unsigned(&mut self) {
        self.waiting.clear();
    }

    pub fn remove_session(&mut self, session_id: SessionId) {
        self.waiting.retain(|waiting| waiting.session_id != session_id);
    }
}

fn count_request(result: &'static str) {
    metrics::counter!("cassowary_signer_requests_total", "result" => result).increment(1);
}

impl SignerService {
    pub(super) fn add_request(
        &mut self,
        session_id: SessionId,
        request: SignRequest,
        now: Timestamp,
    ) {
        let Some(session) = self.sessions.get_mut(&session_id) else { return };
        let (config, (slot, duty)) = (&self.config, request.get_duty());
        let clock_slot = config.get_slot_at(now);
        session.request_count += 1;
        let is_usable =
            session.is_usable(config, now) && (session.report.has_answer || !duty.needs_permit());
        if !is_usable || session.request_count > MAX_SLOT_REQUEST_COUNT {
            return count_request(Refusal::NotSigning.get_name());
        }
        if slot > clock_slot + Slot::from(MAX_WAIT_SLOTS) {
            return count_request(Refusal::WrongSlot.get_name());
        }
        // A fast clock must not give its node the first request of every slot.
        let mut due_time = match slot > clock_slot {
            true => config.get_slot_start(slot).max(now + session.get_clock_lead()),
            false => now,
        };
        if slot >= clock_slot
            && ((duty == Duty::SyncVote && self.signer.is_probe_slot(slot))
                || (duty == Duty::Vote && self.signer.is_vote_probe_slot(slot)))
        {
            due_time = due_time.max(config.get_slot_time(slot, VOTE_DEADLINE_TWELFTHS));
        }
        // Only blocks are large, so this bounds the memory of a session.
        self.requests.waiting.retain(|it| {
            (it.session_id, it.request.get_duty().1, duty) != (session_id, Duty::Block, Duty::Block)
        });
        let (report, arrival_time) = (session.report.clone(), now);
        self.requests.waiting.push(WaitingRequest {
            session_id,
            request,
            report,
            arrival_time,
            due_time,
        });
    }

    /// Signs, repeats or drops each request that need not wait.
    pub(super) fn handle_requests(&mut self, now: Timestamp) {
        let clock_slot = self.config.get_slot_at(now);
        self.requests
            .results
            .retain(|(slot, _), _| slot.abs_diff(clock_slot) <= MAX_OVERDUE_SLOT_COUNT);
        let reports = RequestReports::from_iter(self.requests.waiting.iter().filter_map(|it| {
            let identity = self.sessions.get(&it.session_id)?.identity;
            Some(((it.request.get_duty(), identity), it.report.clone()))
        }));
        let sync_requests =
            SyncRequests::from_iter(self.requests.waiting.iter().filter_map(|it| {
                let SignRequest::SyncVote(request) = &it.request else { return None };
                Some((self.sessions.get(&it.session_id)?.identity, request.clone()))
            }));
        for waiting in std::mem::take(&mut self.requests.waiting) {
            let key @ (_, duty) = waiting.request.get_duty();
            if let Some(result) = self.requests.results.get(&key) {
                // The node can have connected since, or have lacked the block that a vote names.
                let messages = result.messages.iter().cloned().map(SignerMessage::Signed);
                let session = self.sessions.get_mut(&waiting.session_id);
                if let Some(session) = session.filter(|_| result.publisher.is_none()) {
                    session.unsent_messages.extend(messages);
                }
                count_request("repeated");
            } else if let Some(cause) =
                self.find_wait_cause(&waiting, &reports, &sync_requests, now)
            {
                let max_wait = self.config.get_slot_duration() * MAX_WAIT_SLOTS;
                match now.abs_diff(waiting.arrival_time) < max_wait {
                    true => self.requests.waiting.push(waiting),
                    false => count_request(cause),
                }
            } else {
                let result = self.signer.sign_request(waiting.request, clock_slot);
                if result.is_ok() && duty.has_one_result() {
                    let is_collected = matches!(duty, Duty::SyncVote | Duty::PtcVote);
                    let publisher = is_collected.then_some(waiting.session_id);
                    self.requests
                        .results
                        .insert(key, DutyResult { publisher, ..Default::default() });
                }
                count_request(result.map_or_else(Refusal::get_name, |()| "signed"));
            }
        }
    }

    fn get_yield_end(&self, waiting: &WaitingRequest) -> Timestamp {
        waiting.due_time + self.config.get_slot_duration() * YIELD_TWELFTHS / 12
    }

    /// Returns one usable session's identity, and the next identity for `slot + 1`.
    fn select_round_robin(&self, slot: Slot, now: Timestamp) -> Option<u64> {
        let sessions = self.sessions.values().filter(|it| it.is_usable(&self.config, now));
        let identities = BTreeSet::from_iter(sessions.map(|session| session.identity));
        let index = slot.checked_rem(identities.len() as u64)?;
        identities.into_iter().nth(index as usize)
    }

    /// Returns the label under which `waiting` is counted if its wait does not end.
    fn find_wait_cause(
        &self,
        waiting: &WaitingRequest,
        reports: &RequestReports,
        sync_requests: &SyncRequests,
        now: Timestamp,
    ) -> Option<&'static str> {
        let (slot, duty) = waiting.request.get_duty();
        if now < waiting.due_time {
            return Some(Refusal::WrongSlot.get_name());
        }
        if now < self.permit_state.get_settle_time(&self.config)
            || (duty.needs_permit() && self.signer.get_permit().is_none())
        {
            return Some(Refusal::NotSigning.get_name());
        }
        if !duty.has_one_result() {
            return None;
        }
        let voters = Voters::select(&self.sessions, &self.config, now);
        let clock_slot = self.config.get_slot_at(now);
        // Light clients believe a sync vote without its block, and no evidence could punish a false one.
        if let SignRequest::SyncVote(request) = &waiting.request {
            let has_requested = |session: &Session| {
                sync_requests.iter().any(|it| it.0 == session.identity && it.1 == *request)
            };
            return (!voters.select_connected().is_confirmed(has_requested))
                .then_some("unconfirmed_block");
        }
        // Presence vouches only for a chain, and it is what a node without its answer lacks.
        let get_rank = |report: &NodeReport| match duty.needs_permit() {
            true => Rank::new(report, clock_slot),
            false => Rank::new(report, clock_slot).get_chain_rank(),
        };
        let rank = get_rank(&waiting.report);
        let identity = self.sessions.get(&waiting.session_id).map(|session| session.identity);
        // A node asks only once, so what it has learned since its own request is no reason to wait for it.
        let is_better = |other: &Session| {
            let report = reports.get(&((slot, duty), other.identity)).unwrap_or(&other.report);
            Some(other.identity) != identity && get_rank(report) > rank
        };
        // One node can claim any rank, so a minority only delays the request.
        if voters.is_confirmed(is_better)
            || (now < self.get_yield_end(waiting) && voters.iter_sessions().any(is_better))
        {
            return Some("outranked");
        }
        // Without new blocks, a node that has no peers ranks like the others. If it always asked first, no
        // presence would cover their nonces. A nomination is for the presence of the next slot.
        let presence_slot = slot.saturating_add(u64::from(duty == Duty::Nomination));
        let is_preferred = |other: &Session| {
            Some(other.identity) != identity
                && Some(other.identity) == self.select_round_robin(presence_slot, now)
                && get_rank(&other.report) == rank
        };
        if !duty.needs_permit()
            && now < self.get_yield_end(waiting)
            && self.sessions.values().any(is_preferred)
        {
            return Some("outranked");
        }
        // After a vote with a source that the chain has not justified, its keys could not vote on that chain.
        let SignRequest::Vote(vote) = &waiting.request else { return None };
        let justified_epoch = voters.find_confirmed_epoch(|report| report.justified_epoch);
        (vote.data.source.epoch > justified_epoch).then_some("unconfirmed_source")
    }

    /// Queues each message whose record is durable for every node, since the one that has asked can fail.
    pub(super) fn broadcast_messages(&mut self, now: Timestamp) {
        let fallback_delay = self.config.get_slot_duration() * PUBLICATION_TWELFTHS / 12;
        while let Some(message) = self.signer.take_message() {
            let mut result = self.requests.results.get_mut(&message.get_duty());
            let publisher = result.as_ref().and_then(|result| result.publisher);
            send_message(&mut self.sessions, &message, |id| publisher.is_none_or(|it| it == id));
            if let Some(result) = &mut result {
                result.fallback_time = publisher.map(|_| now + fallback_delay);
                result.messages.push(message);
            }
        }
        for DutyResult { messages, publisher, fallback_time } in self.requests.results.values_mut()
        {
            let is_connected = publisher.is_some_and(|id| self.sessions.contains_key(&id));
            if fallback_time.take_if(|time| *time <= now || !is_connected).is_some() {
                let publisher = publisher.take();
                for message in messages {
                    send_message(&mut self.sessions, message, |id| publisher != Some(id));
                }
            }
        }
    }

    /// Yields the times at which a request can stop waiting without a message, or a result is sent again.
    pub(super) fn iter_request_deadlines(&self) -> impl Iterator<Item = Timestamp> {
        let fallback_times = self.requests.results.values().filter_map(|it| it.fallback_time);
        let waiting = self.requests.waiting.iter();
        waiting.flat_map(|it| [it.due_time, self.get_yield_end(it)]).chain(fallback_times)
    }
}

/// Queues `message` for each of `sessions` that `is_selected` and can use it.
fn send_message(
    sessions: &mut BTreeMap<SessionId, Session>,
    message: &SignedMessage,
    is_selected: impl Fn(SessionId) -> bool,
) {
    let (_, duty) = message.get_duty();
    for (_, session) in sessions.iter_mut().filter(|(id, _)| is_selected(**id)) {
        // A node that fetched each block through its tunnel would never have the best chain.
        if session.report.has_answer
            || !duty.needs_permit()
            || (duty == Duty::Block && session.needs_tunnel())
        {
            session.unsent_messages.push(SignerMessage::Signed(message.clone()));
        }
    }
}
