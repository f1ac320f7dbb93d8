//! The rounds in which the builder bids through each node.

use std::collections::VecDeque;

use cassowary_api::BlockId;
use cassowary_api::schema::BidParent;
use cassowary_types::{
    ExecutionPayloadBid, Gwei, Rules, SignedExecutionPayloadBid, Slot, get_epoch, get_period,
};

use super::branches::{BranchWalk, get_bid_parent};
use super::report::Warning;
use super::{BuilderMachine, Purpose, Request, Response, StopReason, UNEXPECTED_RESPONSE};
use crate::builder::progress::Position;
use crate::builder::{ContentRequest, Job, JobOutput, MIN_PUBLISHER_BID_VALUE};

/// Twelfths of the previous slot at which the builder bids. The second round covers a head that
/// changed after the first, and a node that missed it.
const BID_TWELFTHS: [u32; 2] = [8, 11];
/// Parents that the builder bids on per node and round.
const MAX_BID_PARENT_COUNT: usize = 4;

pub(super) struct Round {
    slot: Slot,
    /// The parents that are left, each with the search for its position.
    parents: VecDeque<(BidParent, BranchWalk)>,
    request_id: Option<u64>,
}

/// A bid that all nodes with the same branch and terms share.
pub(super) struct Offer {
    job: Job,
    job_id: u64,
    position: Position,
    bid: Option<SignedExecutionPayloadBid>,
    /// The nodes that get the bid once it is signed.
    waiting_nodes: Vec<usize>,
}

impl Offer {
    pub fn get_value(&self) -> Option<Gwei> {
        Some(self.bid?.message.value)
    }

    /// Returns the request whose content `bid` commits to, if it is this offer's.
    pub fn find_request(&self, bid: &ExecutionPayloadBid) -> Option<ContentRequest> {
        match self.job {
            Job::SignBid { request, .. } if self.bid?.message == *bid => Some(request),
            _ => None,
        }
    }
}

impl BuilderMachine {
    pub(super) fn advance_round(&mut self, node: usize) {
        let (round_time, slot) = (self.find_passed_time(BID_TWELFTHS), self.get_current_slot() + 1);
        let (monotonic, min_interval) =
            (self.time.monotonic, self.get_config().get_slot_duration() / 6);
        loop {
            let state = &mut self.nodes[node];
            let Some(round) = &mut state.round else {
                if round_time.is_some()
                    && state.last_round_time != round_time
                    && monotonic.abs_diff(state.last_round_monotonic) >= min_interval
                {
                    state.last_round_monotonic = monotonic;
                    let id =
                        self.outbox.send_request(node, Request::GetParents(slot), Purpose::Round);
                    state.last_round_time = round_time;
                    state.round =
                        Some(Round { slot, parents: VecDeque::new(), request_id: Some(id) });
                }
                return;
            };
            if round.request_id.is_some() {
                return;
            }
            let Some((parent, walk)) = round.parents.front_mut() else {
                state.round = None;
                continue;
            };
            match walk.resolve_position(&self.ledger, &mut state.cache) {
                Ok(position) => {
                    let (slot, parent) = (round.slot, *parent);
                    round.parents.pop_front();
                    self.offer_payload(node, slot, parent, position);
                }
                Err(root) => {
                    let request = Request::GetBlock(BlockId::Root(root));
                    round.request_id =
                        Some(self.outbox.send_request(node, request, Purpose::Round));
                }
            }
        }
    }

    pub(super) fn handle_round_response(
        &mut self,
        node: usize,
        id: u64,
        result: Result<Response, String>,
    ) {
        let is_open = self.nodes[node].round.as_ref().is_some_and(|it| self.is_slot_open(it.slot));
        let state = &mut self.nodes[node];
        let Some(round) = state.round.as_mut().filter(|round| round.request_id == Some(id)) else {
            return;
        };
        let slot = round.slot;
        round.request_id = None;
        let result = result.and_then(|response| match (response, round.parents.front_mut()) {
            (Response::Parents(parents, terms), None) => {
                if terms.is_some() {
                    (state.terms, state.terms_slot) = (terms, slot);
                }
                if let Some(parent) = parents.first().filter(|_| is_open) {
                    self.slots.entry(slot).or_default().likely_parents.push(*parent);
                }
                let parents = parents.into_iter().take(MAX_BID_PARENT_COUNT);
                round.parents.extend(parents.map(|it| (it, BranchWalk::new(it, slot))));
                Ok(())
            }
            (Response::Block(block), Some((_, walk))) => {
                walk.apply_block(&block, &self.ledger, &self.signer, &mut state.cache)
            }
            _ => Err(UNEXPECTED_RESPONSE.into()),
        });
        if let Err(error) = result {
            tracing::warn!(slot, node = state.name, error, "cannot submit a bid");
            round.parents.pop_front();
        }
    }

    /// A bid for a larger payload would be paid and never included, so proven rules cap the claims of
    /// nodes. Those cover an upgrade that the builder's schedule lacks. A publisher pays more often for
    /// smaller payloads, so it takes a lower limit only from all of its nodes.
    pub(super) fn get_max_payload_bytes(&self, node: usize, slot: Slot) -> usize {
        let rules = self.rules.unwrap_or(Rules::VERSION_1);
        let rules = self.get_config().schedule.advance_rules(rules, get_epoch(slot));
        let nodes = if self.input.is_some() { &self.nodes[..] } else { &self.nodes[node..=node] };
        let claims = nodes.iter().map(|state| {
            // An upgrade starts a period.
            let terms = state.terms.filter(|_| get_period(state.terms_slot) == get_period(slot));
            terms.map_or(u64::MAX, |terms| terms.max_payload_bytes)
        });
        claims.max().unwrap_or(u64::MAX).min(rules.parameters.max_payload_bytes) as usize
    }

    pub(super) fn find_builder_index(&self, node: usize) -> Option<u64> {
        self.signer.key.get_index().or_else(|| Some(self.nodes[node].terms?.builder?.index))
    }

    /// Returns what a branch at `position` may still spend, or `None` if that pays for no bid.
    fn get_remaining_spend(&self, position: Position) -> Option<Gwei> {
        let Some(max_spend) = self.policy.get_max_spend() else { return Some(Gwei::MAX) };
        let min_value = if self.input.is_some() { MIN_PUBLISHER_BID_VALUE } else { 1 };
        max_spend.checked_sub(position.spent).filter(|remaining| *remaining >= min_value)
    }

    /// Returns the builder index and the value of a bid, or warns why there is none.
    fn select_bid(&mut self, node: usize, slot: Slot, position: Position) -> Option<(u64, Gwei)> {
        // A node of release 0.5.3 supplies no terms, and its bids are free.
        let funds = self.nodes[node].terms.map(|terms| terms.builder);
        let Some(builder_index) = self.find_builder_index(node).filter(|_| funds != Some(None))
        else {
            self.warn_once_per_epoch(node, Warning::Unregistered);
            return None;
        };
        let Some(remaining_spend) = self.get_remaining_spend(position) else {
            self.warn_once_per_epoch(node, Warning::MaxSpend { spent: position.spent });
            return None;
        };
        let planned_value = self.policy.plan_payload(slot).bid_value.min(remaining_spend);
        let balance = funds.flatten().map_or(Gwei::MAX, |funds| funds.max_bid_value);
        if balance < planned_value {
            self.warn_once_per_epoch(node, Warning::Insolvent { balance, planned_value });
        }
        let max_value = planned_value.min(balance);
        let value = match self.ledger.get_nonce() {
            Some(nonce) => nonce.select_value(slot, builder_index, max_value)?,
            None => max_value,
        };
        Some((builder_index, value))
    }

    fn offer_payload(&mut self, node: usize, slot: Slot, parent: BidParent, position: Position) {
        self.report.included_count = position.item_count;
        let max_end = self.input.map_or(u64::MAX, |input| input.item_count);
        let is_covered = |it: &super::SlotState| it.covered_parents.contains(&(node, parent));
        if position.item_count >= max_end
            || !self.is_slot_open(slot)
            || self.slots.get(&slot).is_some_and(is_covered)
            || !self.ledger.may_bid()
            || (self.input.is_some() && self.rules.is_none())
        {
            return;
        }
        // A bid that wins is paid, and its reveal would wait for the disk.
        let save_duration = self.ledger.get_save_duration(self.time.monotonic);
        if save_duration > self.get_config().get_slot_duration() {
            return self.warn_once_per_epoch(node, Warning::SlowDisk { save_duration });
        }
        let Some((builder_index, value)) = self.select_bid(node, slot, position) else { return };
        let max_bytes = self.get_max_payload_bytes(node, slot);
        let request =
            ContentRequest { slot, parent, start: position.item_count, max_end, max_bytes };
        let job = Job::SignBid { request, builder_index, value };
        let state = self.slots.entry(slot).or_default();
        state.covered_parents.push((node, parent));
        match state.offers.iter_mut().find(|offer| offer.job == job) {
            Some(offer) => offer.waiting_nodes.push(node),
            None => {
                let (job_id, waiting_nodes) = (self.outbox.start_job(job), vec![node]);
                state.offers.push(Offer { job, job_id, position, bid: None, waiting_nodes });
            }
        }
    }

    pub(super) fn handle_signed_bid(
        &mut self,
        id: u64,
        request: ContentRequest,
        output: JobOutput,
    ) {
        let ContentRequest { slot, parent, start, max_bytes, .. } = request;
        let Some(state) = self.slots.get_mut(&slot) else { return };
        let Some(index) = state.offers.iter().position(|offer| offer.job_id == id) else { return };
        let offer = &mut state.offers[index];
        let nodes = offer.waiting_nodes.clone();
        match output {
            JobOutput::Bid(bid, content) => {
                if self.ledger.record_bid(&bid.message, offer.position, content) {
                    offer.bid = Some(bid);
                }
            }
            JobOutput::Oversized(byte_count) => {
                self.oversized_item = Some((start, StopReason::Oversized { byte_count, max_bytes }))
            }
            JobOutput::NoContent | JobOutput::Envelope(..) => {}
        }
        if offer.bid.is_none() {
            state.offers.remove(index);
            state.covered_parents.retain(|it| it.1 != parent || !nodes.contains(&it.0));
        }
    }

    /// A bid does not wait for its record, since a later process recognizes it by its nonce. Only a
    /// maximum for the spending needs the record of a bid that wins and is never revealed.
    pub(super) fn submit_bids(&mut self) {
        let needs_record = self.policy.get_max_spend().is_some();
        for offer in self.slots.values_mut().flat_map(|state| &mut state.offers) {
            let Some(bid) = offer.bid.filter(|_| !offer.waiting_nodes.is_empty()) else { continue };
            let record = self.ledger.progress.find_record(&bid.message);
            if !needs_record || record.is_some_and(|it| self.ledger.is_durable(it.save_number)) {
                let purpose =
                    Purpose::Bid { slot: bid.message.slot, parent: get_bid_parent(&bid.message) };
                for node in offer.waiting_nodes.drain(..) {
                    self.outbox.send_request(node, Request::SubmitBid(bid), purpose);
                }
            }
        }
    }

    pub(super) fn handle_bid_response(
        &mut self,
        node: usize,
        slot: Slot,
        parent: BidParent,
        result: Result<Response, String>,
    ) {
        let Some(state) = self.slots.get_mut(&slot) else { return };
        match result {
            Ok(_) => state.has_accepted_bid |= state.likely_parents.contains(&parent),
            Err(error) => {
                tracing::warn!(slot, node = self.nodes[node].name, error, "cannot submit a bid");
                state.covered_parents.retain(|it| *it != (node, parent));
            }
        }
    }

    /// Returns why no bid can follow the finalized position.
    pub(super) fn find_stop_reason(&self) -> Option<StopReason> {
        if let Some(slot) = self.ledger.unrecorded_slot {
            return Some(StopReason::UnrecordedPayload { slot });
        }
        let position = self.ledger.progress.get_finalized_position();
        if let Some(max_spend) = self.policy.get_max_spend()
            && self.get_remaining_spend(position).is_none()
        {
            return Some(StopReason::MaxSpend { spent: position.spent, max_spend });
        }
        // An unsettled bid from before a lower limit can have the item.
        let (index, reason) = self.oversized_item?;
        (index == position.item_count && self.ledger.progress.bids.is_empty()).then_some(reason)
    }
}
