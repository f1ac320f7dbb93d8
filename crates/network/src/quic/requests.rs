//! Outbound requests: one bidirectional stream each, with one record in each direction.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use cassowary_types::p2p::{
    MAX_PROGRESS_INTERVAL, MIN_PROGRESS_INTERVAL, Refusal, RequestError, RequestId,
};
use quinn_proto::{Dir, StreamId};

use super::Transport;
use super::connection::{Connection, ReadEnd, read_stream};
use super::events::{ConnectionId, Events, TransportEvent};
use super::polling::{POLLING_HINT, RECEIVER_POLL_DURATION};
use super::record::{Record, RecordReader};
use super::sender::{Queue, Urgency};
use crate::channel::ChannelId;
use crate::limits::*;

/// Longer timeouts are shortened to it, so that adding one to the clock cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// Under the download limit, a response reads for this time in each of its turns.
const CAPPED_READ_DURATION: Duration = Duration::from_millis(5);
const PRIORITY_WEIGHT: usize = 16;

pub struct Request {
    pub channel: ChannelId,
    pub id: RequestId,
    pub record: Record,
    pub max_response_bytes: usize,
    /// The time without `MIN_PROGRESS_BYTES` of this or an earlier response after which it fails.
    pub timeout: Duration,
    /// The response gets a larger share of the download limit.
    pub has_priority: bool,
    /// The server sends a long response in `Queue::History`.
    pub is_polled: bool,
}

struct OpenRequest {
    request: Request,
    reader: RecordReader,
    received_bytes: usize,
    start_time: Instant,
    next_report_time: Instant,
    /// `None` while the response waits for the download limit.
    deadline: Option<Instant>,
}

#[derive(Default)]
pub struct Requests {
    open: BTreeMap<StreamId, OpenRequest>,
    /// Indexed by `ChannelId`. A request waits for a stream, and times out if no earlier one progresses.
    waiting: [VecDeque<(Request, Instant)>; 2],
    progressed_at: [Option<Instant>; 2],
    readable: Vec<StreamId>,
}

impl Requests {
    pub fn mark_readable(&mut self, stream: StreamId) {
        if !self.readable.contains(&stream) {
            self.readable.push(stream);
        }
    }

    pub fn count_received_bytes(&self) -> usize {
        self.open.values().map(|open| open.reader.count_buffered_bytes()).sum()
    }

    fn get_waiting_deadline(&self, (request, queued_at): &(Request, Instant)) -> Instant {
        let progressed_at = self.progressed_at[request.channel as usize];
        progressed_at.map_or(*queued_at, |time| time.max(*queued_at)) + request.timeout
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let waiting = self.waiting.iter().flatten().map(|entry| self.get_waiting_deadline(entry));
        waiting.chain(self.open.values().filter_map(|open| open.deadline)).min()
    }
}

impl Connection {
    /// Opens streams for the waiting requests, as far as the limits allow.
    pub fn start_requests(&mut self, now: Instant) {
        let Requests { open, waiting, .. } = &mut self.requests;
        for (channel, waiting) in ChannelId::ALL.into_iter().zip(waiting) {
            while !waiting.is_empty()
                && open.values().filter(|it| it.request.channel == channel).count()
                    < MAX_OUTBOUND_REQUESTS_PER_PEER
                && let Some(stream) = self.quic.streams().open(Dir::Bi)
                && let Some((request, _)) = waiting.pop_front()
            {
                self.sender.push_message(Queue::Repair, stream, request.record.clone());
                let open_request = OpenRequest {
                    reader: RecordReader::default(),
                    received_bytes: 0,
                    start_time: now,
                    next_report_time: now + MIN_PROGRESS_INTERVAL,
                    deadline: Some(now + request.timeout),
                    request,
                };
                open.insert(stream, open_request);
            }
        }
    }

    fn report_result(
        &self,
        request: &Request,
        result: Result<Record, RequestError>,
        events: &mut Events,
    ) {
        let Request { channel, id, .. } = *request;
        events.extend(
            self.peer.map(|peer| (self.id, TransportEvent::Response { peer, channel, id, result })),
        );
    }

    fn remove_request(&mut self, stream: StreamId) -> Option<Request> {
        // It fails for a stream that has been read to its end.
        if self.quic.recv_stream(stream).stop(0u32.into()).is_ok() {
            self.raise_urgency(Urgency::Waking);
        }
        if self.sender.count_unsent_bytes(stream) > 0 {
            self.raise_urgency(Urgency::Waking);
            self.sender.cancel_message(&mut self.quic, stream);
        }
        self.requests.open.remove(&stream).map(|open| open.request)
    }

    fn finish_request(
        &mut self,
        stream: StreamId,
        result: Result<Record, RequestError>,
        events: &mut Events,
    ) {
        if let Some(request) = self.remove_request(stream) {
            self.report_result(&request, result, events);
        }
    }

    /// Reads up to `limit` bytes of a response. Returns their count, and whether more may be waiting.
    #[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]
    fn read_response(
        &mut self,
        stream: StreamId,
        limit: usize,
        events: &mut Events,
        now: Instant,
    ) -> (usize, bool) {
        // The server's congestion window waits for the acknowledgement, and under a `limit` its stream for credit.
        self.flush_queue.get_or_insert(Queue::Urgent);
        if self.polling.has_waking_packet || limit < usize::MAX {
            self.raise_urgency(Urgency::Waking);
        }
        let Some(open) = self.requests.open.get_mut(&stream) else { return (0, false) };
        let (byte_count, end) = read_stream(&mut self.quic, stream, &mut open.reader, limit);
        let step_count = open.received_bytes / MIN_PROGRESS_BYTES;
        open.received_bytes = open.received_bytes.saturating_add(byte_count);
        let has_progress = open.received_bytes / MIN_PROGRESS_BYTES > step_count;
        if has_progress || open.deadline.is_none() || end == ReadEnd::Finished {
            open.deadline = now.checked_add(open.request.timeout);
            if let Some(time) = self.requests.progressed_at.get_mut(open.request.channel as usize) {
                *time = Some(now);
            }
        }
        if has_progress {
            // The peer sends later responses after this one.
            let kind = open.request.record.kind;
            for later in self
                .requests
                .open
                .range_mut(stream..)
                .map(|(_, it)| it)
                .filter(|it| it.request.record.kind == kind)
            {
                later.deadline = later.deadline.and(now.checked_add(later.request.timeout));
            }
        }
        let Some(open) = self.requests.open.get_mut(&stream) else { return (0, false) };
        let result = match (open.reader.pop_record(open.request.max_response_bytes), end) {
            (Ok(Some(record)), _) => Ok(record),
            (Err(_), _) | (_, ReadEnd::Finished | ReadEnd::Fragmented) => {
                Err(RequestError::Malformed)
            }
            // Bytes behind a gap count as progress, so they must not be endless.
            _ if open.received_bytes.saturating_sub(MIN_PROGRESS_BYTES)
                > open.request.max_response_bytes =>
            {
                Err(RequestError::Malformed)
            }
            (_, ReadEnd::Reset) => Err(Refusal::Busy.into()),
            (_, ReadEnd::Blocked) => {
                if has_progress && open.next_report_time <= now {
                    let interval = now.saturating_duration_since(open.start_time).mul_f64(0.25);
                    let interval = interval.clamp(MIN_PROGRESS_INTERVAL, MAX_PROGRESS_INTERVAL);
                    open.next_report_time = now.checked_add(interval).unwrap_or(now);
                    let (Request { channel, id, .. }, received_bytes) =
                        (&open.request, open.received_bytes);
                    let event = TransportEvent::ResponseProgress {
                        channel: *channel,
                        id: *id,
                        received_bytes,
                    };
                    events.push_back((self.id, event));
                }
                return (byte_count, false);
            }
            (_, ReadEnd::Limit) => {
                open.deadline = None;
                return (byte_count, true);
            }
        };
        self.finish_request(stream, result, events);
        self.start_requests(now);
        (byte_count, false)
    }

    pub fn expire_requests(&mut self, events: &mut Events, now: Instant) {
        for channel in ChannelId::ALL {
            for entry in std::mem::take(&mut self.requests.waiting[channel as usize]) {
                match self.requests.get_waiting_deadline(&entry) <= now {
                    true => self.report_result(&entry.0, Err(RequestError::Timeout), events),
                    false => self.requests.waiting[channel as usize].push_back(entry),
                }
            }
        }
        let is_expired = |open: &OpenRequest| open.deadline.is_some_and(|time| time <= now);
        while let Some((&stream, _)) = self.requests.open.iter().find(|(_, it)| is_expired(it)) {
            self.finish_request(stream, Err(RequestError::Timeout), events);
        }
        self.start_requests(now);
    }

    pub fn drop_largest_response(&mut self, events: &mut Events, now: Instant) {
        let requests = self.requests.open.iter();
        if let Some((&stream, _)) = requests.max_by_key(|(_, it)| it.reader.count_buffered_bytes())
        {
            self.finish_request(stream, Err(Refusal::Busy.into()), events);
            self.start_requests(now);
        }
    }

    pub fn fail_all_requests(&mut self, events: &mut Events) {
        let Requests { open, waiting, .. } = std::mem::take(&mut self.requests);
        let waiting = waiting.into_iter().flatten().map(|(request, _)| request);
        for request in open.into_values().map(|open| open.request).chain(waiting) {
            self.report_result(&request, Err(RequestError::Disconnected), events);
        }
    }
}

impl Transport {
    /// Yields exactly one `TransportEvent::Response`, unless it returns false: the connection is closed.
    pub fn send_request(&mut self, id: ConnectionId, mut request: Request) -> bool {
        let (now, is_unlimited) = (self.now, self.download_cap.is_none());
        let others = self.connections.values().filter(|it| it.id != id);
        let download_count = 1 + others.filter(|it| it.requests.count_received_bytes() > 0).count();
        let Some(connection) = self.touch_connection(id) else { return false };
        let hint = vec![u8::try_from(download_count).unwrap_or(u8::MAX)];
        connection.quic.datagrams().send(hint.into(), true).ok();
        if request.is_polled && is_unlimited {
            connection.quic.datagrams().send(POLLING_HINT.as_slice().into(), true).ok();
        }
        request.timeout = request.timeout.min(MAX_TIMEOUT);
        connection.requests.waiting[request.channel as usize].push_back((request, now));
        connection.start_requests(now);
        true
    }

    /// Returns whether the request was in progress. It then yields no event.
    pub fn cancel_request(&mut self, channel: ChannelId, request_id: RequestId) -> bool {
        let is_match = |request: &Request| (request.channel, request.id) == (channel, request_id);
        let id = self.connections.values_mut().find_map(|connection| {
            let Requests { open, waiting, .. } = &mut connection.requests;
            let waiting = &mut waiting[channel as usize];
            match open.iter().find(|(_, open)| is_match(&open.request)) {
                Some((&stream, _)) => drop(connection.remove_request(stream)),
                None => drop(waiting.remove(waiting.iter().position(|(it, _)| is_match(it))?)),
            }
            connection.start_requests(self.now);
            Some(connection.id)
        });
        id.and_then(|id| self.touch_connection(id)).is_some()
    }

    /// Reads the responses that have new bytes. Under the download limit, the history channel's
    /// responses read only their start, and then wait for `read_capped_responses`.
    pub(super) fn read_responses(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        for stream in std::mem::take(&mut connection.requests.readable) {
            let Some(open) = connection.requests.open.get(&stream) else { continue };
            let is_live = open.request.channel == ChannelId::Live;
            let (is_polled, earlier_bytes) = (open.request.is_polled, open.received_bytes);
            match self.download_cap.as_mut().filter(|_| !is_live) {
                None => {
                    let (byte_count, _) =
                        connection.read_response(stream, usize::MAX, &mut self.events, self.now);
                    self.live_response_bytes.0 += if is_live { byte_count } else { 0 };
                    let is_long = earlier_bytes + byte_count >= MIN_PROGRESS_BYTES;
                    if is_polled && is_long && connection.allows_polling() {
                        self.poller.extend_polling(RECEIVER_POLL_DURATION, self.now);
                    }
                }
                Some(_) if open.deadline.is_none() => {}
                Some(cap) => {
                    let limit = match cap.get_ready_time(MAX_SHORT_RESPONSE_DEBT) <= self.now {
                        true => SHORT_RESPONSE_BYTES.saturating_sub(open.received_bytes),
                        false => 0,
                    };
                    let (byte_count, has_more) =
                        connection.read_response(stream, limit, &mut self.events, self.now);
                    cap.charge_bytes(byte_count, self.now);
                    self.capped_responses.extend(has_more.then_some((id, stream)));
                }
            }
        }
    }

    pub(super) fn get_download_deadline(&self) -> Option<Instant> {
        let cap = self.download_cap.as_ref().filter(|_| !self.capped_responses.is_empty());
        cap.map(|cap| cap.get_ready_time(RATE_BURST_DURATION))
    }

    pub(super) fn read_capped_responses(&mut self) {
        while self.get_download_deadline().is_some_and(|deadline| deadline <= self.now)
            && let Some((id, stream)) = self.capped_responses.pop_front()
        {
            self.touch_connection(id);
            if let Some((cap, connection)) =
                self.download_cap.as_mut().zip(self.connections.get_mut(&id))
                && let Some(open) = connection.requests.open.get(&stream)
            {
                let weight = if open.request.has_priority { PRIORITY_WEIGHT } else { 1 };
                let limit = cap
                    .count_bytes(CAPPED_READ_DURATION)
                    .max(MIN_PROGRESS_BYTES)
                    .saturating_mul(weight);
                let (byte_count, has_more) =
                    connection.read_response(stream, limit, &mut self.events, self.now);
                cap.charge_bytes(byte_count, self.now);
                self.capped_responses.extend(has_more.then_some((id, stream)));
            }
        }
    }
}
