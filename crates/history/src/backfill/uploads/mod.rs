//! Decides which inbound request is served next, and which are refused as busy.
//!
//! The uplink's scheduler paces the responses. This queue hands it only `UPLOAD_BACKLOG_TIME` of
//! data, so each response arrives soon and its receiver can pass it on. A response that its peer does
//! not read is no backlog of the uplink, and delays no other. If slow responses hold the memory, one
//! more is read, for which the transport drops the slowest.
//!
//! The order is a deficit round robin in which a peer also earns credit for what it uploads to this
//! node. Each joiner then downloads about as fast as it uploads, whatever its distance, age and number
//! of peers, and peers that only take get little of a busy uplink.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use cassowary_types::Timestamp;
use cassowary_types::p2p::{InboundId, LinkLoad, PeerId, TransferAccount};

use super::limits::*;
use crate::download::MAX_PIECE_RESPONSE_BYTES;
use crate::recent_bytes::RecentBytes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UploadClass {
    /// What a peer needs to reach the head: checkpoint states and finalized blocks.
    Joining,
    Backfill,
}

pub struct UploadRequest {
    pub id: InboundId,
    pub peer: PeerId,
    pub class: UploadClass,
    /// The limit of the response's length.
    pub max_bytes: usize,
    pub account: TransferAccount,
}

type FlowKey = (PeerId, UploadClass);

/// The responses of one class to one peer.
struct Flow<Request> {
    class: UploadClass,
    waiting: VecDeque<Waiting<Request>>,
    /// The flow with the most is served next.
    credit_bytes: isize,
    /// The part of `TransferAccount::received_bytes` that has been credited.
    credited_bytes: usize,
    /// That of the peer's `TransferAccount` at its last request, plus the responses since.
    joining_bytes: usize,
    delivered: RecentBytes,
    /// The slow responses that were discarded since the last large one was delivered.
    discard_count: u32,
    /// Until then the peer counts as a slow reader.
    backoff_end_time: Timestamp,
}

impl<Request> Flow<Request> {
    /// A flow starts as if it had just been served, so that a new identity gains no turn.
    fn new(class: UploadClass, account: TransferAccount) -> Self {
        let weight = if class == UploadClass::Joining { JOINING_WEIGHT } else { 1 };
        let debt_bytes =
            TYPICAL_RESPONSE_BYTES / weight + account.unread_bytes * UNREAD_COST_FACTOR;
        Self {
            class,
            waiting: VecDeque::new(),
            credit_bytes: -debt_bytes.cast_signed(),
            credited_bytes: account.sent_bytes,
            joining_bytes: 0,
            delivered: RecentBytes::default(),
            discard_count: 0,
            backoff_end_time: Timestamp::ZERO,
        }
    }

    /// A joining flow saves up nothing, or its weight would outlast `JOINING_BYTES`.
    fn add_credit(&mut self, byte_count: usize) {
        let limit = if self.class == UploadClass::Joining { 0 } else { MAX_UPLOAD_CREDIT_BYTES };
        self.credit_bytes = limit.min(self.credit_bytes.saturating_add_unsigned(byte_count));
    }

    fn is_joining(&self, max_joining_bytes: usize) -> bool {
        self.class == UploadClass::Joining && self.joining_bytes <= max_joining_bytes
    }
}

struct Waiting<Request> {
    id: InboundId,
    max_bytes: usize,
    deadline: Timestamp,
    request: Request,
}

#[derive(Clone, Copy)]
struct Upload {
    key: FlowKey,
    /// The response limit while the response is being read, then its length.
    held_bytes: usize,
    is_sending: bool,
    start_time: Timestamp,
}

impl Upload {
    fn is_slow(&self, now: Timestamp) -> bool {
        self.is_sending && self.start_time + SLOW_UPLOAD_TIME <= now
    }
}

pub struct UploadQueue<Request> {
    uploads: BTreeMap<InboundId, Upload>,
    flows: BTreeMap<FlowKey, Flow<Request>>,
    max_backlog_bytes: usize,
    /// What the uplink had room for at the last `LinkLoad`, less the responses since.
    free_backlog_bytes: usize,
    /// `JOINING_BYTES`, scaled to the registry.
    max_joining_bytes: usize,
    refused: Vec<(InboundId, Request)>,
}

impl<Request> Default for UploadQueue<Request> {
    fn default() -> Self {
        let (uploads, flows, refused) = Default::default();
        Self {
            uploads,
            flows,
            max_backlog_bytes: INITIAL_UPLOAD_BACKLOG_BYTES,
            free_backlog_bytes: INITIAL_UPLOAD_BACKLOG_BYTES,
            max_joining_bytes: JOINING_BYTES,
            refused,
        }
    }
}

impl<Request> UploadQueue<Request> {
    pub fn set_validator_count(&mut self, validator_count: usize) {
        let bytes_per_validator = JOINING_BYTES / JOINING_VALIDATOR_COUNT;
        self.max_joining_bytes = JOINING_BYTES.max(bytes_per_validator * validator_count);
    }

    /// Queues `request`, which `pop` or `take_refused` returns.
    pub fn push(&mut self, upload: UploadRequest, request: Request, now: Timestamp) {
        let UploadRequest { id, peer, class, max_bytes, account } = upload;
        let flow = self.flows.entry((peer, class)).or_insert_with(|| Flow::new(class, account));
        let new_bytes = account.received_bytes.saturating_sub(flow.credited_bytes);
        flow.add_credit(new_bytes / 100 * RECIPROCATED_PERCENT);
        flow.credited_bytes += new_bytes;
        flow.joining_bytes = account.joining_bytes;
        let deadline = now + MAX_UPLOAD_QUEUE_TIME;
        flow.waiting.push_back(Waiting { id, max_bytes, deadline, request });
        if self.get_load().0 > MAX_QUEUED_UPLOADS {
            let longest = self.flows.values_mut().max_by_key(|flow| flow.waiting.len());
            let displaced = longest.and_then(|flow| flow.waiting.pop_back());
            self.refuse_requests(displaced);
        }
    }

    fn refuse_requests(&mut self, requests: impl IntoIterator<Item = Waiting<Request>>) {
        self.refused.extend(requests.into_iter().map(|waiting| (waiting.id, waiting.request)));
    }

    pub fn handle_link_load(&mut self, load: LinkLoad) {
        self.max_backlog_bytes = load.upload_rate.map_or(INITIAL_UPLOAD_BACKLOG_BYTES, |rate| {
            (rate * UPLOAD_BACKLOG_TIME.as_secs_f64()) as usize
        });
        self.free_backlog_bytes = self.max_backlog_bytes.saturating_sub(load.queued_upload_bytes);
    }

    /// Returns the next request to serve. `start_sending` or `cancel` must follow.
    pub fn pop(&mut self, now: Timestamp) -> Option<(InboundId, Request)> {
        let read_count = self.uploads.values().filter(|upload| !upload.is_sending).count();
        let is_uplink_free = read_count * TYPICAL_RESPONSE_BYTES < self.free_backlog_bytes
            || self.uploads.is_empty();
        // The uplink sends joining responses first, so they wait only for each other.
        let joining_uploads = self.uploads.values().filter(|it| it.key.1 == UploadClass::Joining);
        let joining_bytes: usize = joining_uploads
            .map(|it| if it.is_sending { it.held_bytes } else { TYPICAL_RESPONSE_BYTES })
            .sum();
        let free_bytes = MAX_UPLOAD_BYTES.saturating_sub(self.get_load().1);
        // One response at a time exceeds the limit, until the transport has made room for it.
        let can_displace = read_count == 0 && self.get_load().1 <= MAX_UPLOAD_BYTES;
        let slow_uploads = self.uploads.values().filter(|it| can_displace && it.is_slow(now));
        let slow_bytes: usize = slow_uploads.map(|upload| upload.held_bytes).sum();
        let ready_flows = self.flows.iter().filter_map(|(&key, flow)| {
            let (waiting, is_joining) =
                (flow.waiting.front()?, flow.is_joining(self.max_joining_bytes));
            if !(is_uplink_free || is_joining && joining_bytes < self.max_backlog_bytes) {
                return None;
            }
            let own_uploads = self.uploads.values().filter(|upload| upload.key == key);
            let own_bytes: usize = own_uploads.map(|upload| upload.held_bytes).sum();
            // A peer holds no more memory than it reads, and no more than remains free.
            let unread_bytes = if is_joining { JOINING_UNREAD_BYTES } else { 0 };
            let available_bytes = match flow.backoff_end_time <= now {
                true if own_bytes == 0 => free_bytes + slow_bytes,
                false if waiting.max_bytes > MAX_PIECE_RESPONSE_BYTES => {
                    free_bytes.saturating_sub(FAST_READER_BYTES)
                }
                _ => free_bytes,
            };
            let is_ready = own_bytes <= flow.delivered.get_bytes(now) + unread_bytes
                && own_bytes + waiting.max_bytes <= available_bytes;
            is_ready.then_some((flow.credit_bytes, Reverse(waiting.id), key))
        });
        let (credit_bytes, _, key) = ready_flows.max()?;
        // All flows get equal credit, until the first one that could have been served is out of debt.
        if credit_bytes < 0 && is_uplink_free {
            self.flows.values_mut().for_each(|flow| flow.add_credit(credit_bytes.unsigned_abs()));
        }
        let Waiting { id, max_bytes, request, .. } =
            self.flows.get_mut(&key)?.waiting.pop_front()?;
        self.uploads
            .insert(id, Upload { key, held_bytes: max_bytes, is_sending: false, start_time: now });
        Some((id, request))
    }

    /// Records that the response to `id` was handed to the transport.
    pub fn start_sending(&mut self, id: InboundId, byte_count: usize) {
        let Some(upload) = self.uploads.get_mut(&id) else { return };
        (upload.held_bytes, upload.is_sending) = (byte_count, true);
        self.free_backlog_bytes = self.free_backlog_bytes.saturating_sub(byte_count);
        let Some(flow) = self.flows.get_mut(&upload.key) else { return };
        flow.joining_bytes += byte_count;
        let weight = if flow.is_joining(self.max_joining_bytes) { JOINING_WEIGHT } else { 1 };
        flow.credit_bytes -= (byte_count / weight).cast_signed();
    }

    /// Records that the transport has sent or discarded the response to `id`.
    pub fn finish(&mut self, id: InboundId, is_delivered: bool, now: Timestamp) {
        let Some(upload @ Upload { key, held_bytes, .. }) = self.uploads.remove(&id) else {
            return;
        };
        let Some(flow) = self.flows.get_mut(&key) else { return };
        if is_delivered {
            flow.delivered.add_bytes(held_bytes, now);
            if held_bytes > MAX_PIECE_RESPONSE_BYTES {
                (flow.discard_count, flow.backoff_end_time) = (0, Timestamp::ZERO);
            }
        } else {
            if upload.is_slow(now) {
                flow.backoff_end_time =
                    now + SLOW_READER_BACKOFF * 2u32.saturating_pow(flow.discard_count);
                flow.discard_count += 1;
            }
            flow.delivered = RecentBytes::default();
            flow.credit_bytes -= (held_bytes * UNREAD_COST_FACTOR).cast_signed();
        }
    }

    /// Ends a request from `pop` that gets no response body.
    pub fn cancel(&mut self, id: InboundId) {
        self.uploads.remove(&id);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        for key in [UploadClass::Joining, UploadClass::Backfill].map(|class| (peer, class)) {
            let flow = self.flows.remove(&key);
            self.refuse_requests(flow.into_iter().flat_map(|flow| flow.waiting));
        }
    }

    /// Returns the requests to refuse as busy.
    pub fn take_refused(&mut self, now: Timestamp) -> Vec<(InboundId, Request)> {
        for flow in self.flows.values_mut() {
            while let Some(expired) = flow.waiting.pop_front_if(|it| it.deadline <= now) {
                self.refused.push((expired.id, expired.request));
            }
        }
        std::mem::take(&mut self.refused)
    }

    /// Returns the number of queued requests, and the bytes being read or sent.
    pub fn get_load(&self) -> (usize, usize) {
        let queued_count = self.flows.values().map(|flow| flow.waiting.len()).sum();
        (queued_count, self.uploads.values().map(|upload| upload.held_bytes).sum())
    }

    /// Returns the time at which `take_refused` must be called again at the latest.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.flows.values().filter_map(|flow| Some(flow.waiting.front()?.deadline)).min()
    }
}
