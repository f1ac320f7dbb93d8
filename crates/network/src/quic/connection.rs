//! One QUIC connection: its handshake, its received records and its timeouts.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use cassowary_types::p2p::{MAX_REQUEST_BYTES, PeerId};
use quinn_proto::{
    ConnectionError, ConnectionHandle, Dir, Event, ReadError, Side, StreamEvent, StreamId,
    TransportErrorCode,
};

use super::events::{CloseCause, ConnectionId, Events, Transmit, TransportEvent};
use super::feedback::Path;
use super::pacer::Pacer;
use super::polling::{POLLING_HINT, PeerPolling};
use super::record::RecordReader;
use super::requests::Requests;
use super::sender::{Queue, Sender, Urgency};
use super::tls::{self, NO_APPLICATION_PROTOCOL_ALERT};
use super::uplink::Uplink;
use crate::limits::*;

pub struct Connection {
    pub id: ConnectionId,
    pub handle: ConnectionHandle,
    pub quic: quinn_proto::Connection,
    /// Set once the handshake has proven it.
    pub peer: Option<PeerId>,
    pub wire_version: Option<u32>,
    /// The destination of the peer's packets.
    pub local_ip: Option<IpAddr>,
    /// The current port of a peer that this node has dialled. quinn keeps the first one.
    pub dialled_port: Option<u16>,
    pub created_at: Instant,
    /// The time by which a dialled peer must send its first packet.
    pub reply_deadline: Option<Instant>,
    /// When the last packet was sent, or `detect_losses` last ran.
    active_at: Instant,
    /// Until then, only the peer's first frame is read.
    pub is_admitted: bool,
    pub path: Path,
    pub sender: Sender,
    /// Spreads bulk transfers over the round trip.
    pub pacer: Pacer,
    pub polling: PeerPolling,
    pub requests: Requests,
    /// The connections on which the peer is receiving responses. A one-byte QUIC datagram reports it.
    pub peer_download_count: usize,
    /// The queue in which quinn's own packets wait: acknowledgements and retransmissions.
    pub flush_queue: Option<Queue>,
    /// Indexed by `Queue`: whether the scheduler holds this connection.
    pub is_scheduled: [bool; Queue::ALL.len()],
    pub has_events: bool,
    /// Of the packets that quinn has yet to send.
    pub urgency: Urgency,
    /// Whether received packets wait for `Transport::flush_acknowledgements`, or for any sent packet.
    pub has_delayed_acknowledgement: bool,
    /// When `select_urgency` last made a frame urgent.
    pub sample_requested_at: Instant,
    /// Pings to send, each in a packet of its own.
    ping_count: u32,
    /// The streams that the peer has opened, until their last record, with the result of their last read.
    readers: BTreeMap<StreamId, (RecordReader, ReadEnd)>,
    /// The frame streams whose records wait until there are fewer than `MAX_QUEUED_EVENTS`.
    paused_streams: BTreeSet<StreamId>,
    /// `count_received_frames` at the last `process_events`.
    processed_frame_count: u64,
    /// Of the requests in `readers`. They increase with the stream.
    request_deadlines: BTreeMap<StreamId, Instant>,
    has_accepted_stream: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadEnd {
    /// `limit` bytes were read, and there may be more.
    Limit,
    Blocked,
    Finished,
    Reset,
    /// quinn held over `MAX_CHUNKS_PER_READ` chunks. It never frees their list's capacity.
    Fragmented,
}

/// Moves up to `limit` bytes of `stream` to `reader`, and returns their count.
#[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]
pub fn read_stream(
    quic: &mut quinn_proto::Connection,
    stream: StreamId,
    reader: &mut RecordReader,
    limit: usize,
) -> (usize, ReadEnd) {
    let mut stream = quic.recv_stream(stream);
    let Ok(mut chunks) = stream.read(false) else { return (0, ReadEnd::Reset) };
    let mut byte_count = 0;
    // Under a `limit`, chunks accumulate in quinn up to the stream's window.
    let mut chunk_indices = 0..if limit == usize::MAX { MAX_CHUNKS_PER_READ } else { usize::MAX };
    while byte_count < limit {
        if chunk_indices.next().is_none() {
            return (byte_count, ReadEnd::Fragmented);
        }
        match chunks.next(limit.saturating_sub(byte_count)) {
            Ok(Some(chunk)) => {
                byte_count = byte_count.saturating_add(chunk.bytes.len());
                reader.push_chunk(chunk.offset, &chunk.bytes);
            }
            Ok(None) => return (byte_count, ReadEnd::Finished),
            Err(ReadError::Blocked) => return (byte_count, ReadEnd::Blocked),
            Err(ReadError::Reset(_)) => return (byte_count, ReadEnd::Reset),
        }
    }
    (byte_count, ReadEnd::Limit)
}

impl Connection {
    pub fn new(
        id: ConnectionId,
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        now: Instant,
    ) -> Self {
        Self {
            id,
            handle,
            peer: None,
            wire_version: None,
            local_ip: quic.local_ip(),
            dialled_port: quic.side().is_client().then(|| quic.remote_address().port()),
            created_at: now,
            reply_deadline: None,
            active_at: now,
            is_admitted: false,
            path: Path::new(&quic, now),
            sender: Sender::default(),
            pacer: Pacer::new(f64::MAX, now),
            polling: PeerPolling::default(),
            requests: Requests::default(),
            peer_download_count: 1,
            flush_queue: None,
            is_scheduled: Default::default(),
            has_events: false,
            urgency: Urgency::Deferrable,
            has_delayed_acknowledgement: false,
            sample_requested_at: now,
            ping_count: 0,
            readers: BTreeMap::new(),
            paused_streams: BTreeSet::new(),
            processed_frame_count: 0,
            request_deadlines: BTreeMap::new(),
            has_accepted_stream: false,
            quic,
        }
    }

    /// A peer that could change its IP address would escape the limits by address.
    pub fn is_valid_source(&self, source: SocketAddr) -> bool {
        source.ip() == self.quic.remote_address().ip()
    }

    pub fn is_inbound_handshake(&self) -> bool {
        !self.is_admitted && self.quic.side().is_server()
    }

    /// Returns the memory of the peer's incomplete frames and requests.
    pub fn count_incomplete_bytes(&self) -> usize {
        self.readers.values().map(|(reader, _)| reader.count_buffered_bytes()).sum()
    }

    pub fn has_paused_streams(&self) -> bool {
        !self.paused_streams.is_empty()
    }

    pub fn count_stream_frames(&self) -> u64 {
        self.quic.stats().frame_rx.stream
    }

    /// Counts the QUIC frames for which quinn stores data or an event until `process_events`.
    fn count_received_frames(&self) -> u64 {
        let frames = self.quic.stats().frame_rx;
        let limits = frames.max_stream_data + frames.max_streams_bidi + frames.max_streams_uni;
        let ends = frames.reset_stream + frames.stop_sending + frames.retire_connection_id;
        frames.stream + frames.datagram + limits + ends
    }

    /// Returns whether `process_events` must precede the next datagram. quinn's queues keep their
    /// peak capacity.
    pub fn needs_processing(&self) -> bool {
        self.count_received_frames() >= self.processed_frame_count + MAX_UNPROCESSED_FRAMES
    }

    /// Returns whether quinn may hold more for this connection than any honest peer causes.
    pub fn exceeds_quic_limits(&self) -> bool {
        let stats = self.quic.stats();
        // Each frame of a stream that is not accepted keeps its packet in memory.
        let max_stream_frames = match self.quic.side() {
            Side::Server => MAX_INBOUND_HANDSHAKE_FRAMES,
            Side::Client => MAX_OUTBOUND_HANDSHAKE_FRAMES,
        };
        stats.frame_rx.retire_connection_id > MAX_RETIRED_CONNECTION_IDS
            || (!self.is_admitted
                && (stats.frame_rx.stream > max_stream_frames
                    || stats.path.sent_packets > MAX_HANDSHAKE_PACKETS
                    || self.count_incomplete_bytes() > MAX_INCOMPLETE_HANDSHAKE_BYTES))
    }

    /// Returns when and why the connection fails if nothing arrives.
    pub fn get_expiry(&self, timeout: Duration) -> Option<(Instant, CloseCause)> {
        match (self.reply_deadline, self.is_admitted) {
            (Some(deadline), _) => Some((deadline, CloseCause::NoReply)),
            (None, false) => Some((self.created_at + timeout, CloseCause::Timeout)),
            (None, true) => Some((self.path.unacknowledged_since? + timeout, CloseCause::Timeout)),
        }
    }

    pub fn send_pings(&mut self, count: u32, now: Instant) {
        self.ping_count = self.ping_count.max(count);
        self.path.expect_acknowledgement(1, now);
        self.raise_urgency(Urgency::Urgent);
    }

    pub fn raise_urgency(&mut self, urgency: Urgency) {
        self.urgency = self.urgency.max(urgency);
    }

    /// Must follow each call in which quinn handles a packet or a timeout.
    pub fn process_feedback(&mut self, uplink: &mut Uplink, now: Instant) {
        if self.path.process_feedback(&self.quic, uplink, now) {
            self.raise_urgency(Urgency::Urgent);
        }
    }

    pub fn get_acknowledgement_extension(&self, uplink: &Uplink) -> Duration {
        self.path.get_acknowledgement_extension(uplink, self.quic.min_rtt())
    }

    /// Returns when to look for lost packets. A peer acknowledges deferrable ones up to `max_deferral` late.
    pub fn get_loss_deadline(
        &mut self,
        max_deferral: Duration,
        timeout_extension: Duration,
    ) -> Option<Instant> {
        let timeout = self.quic.poll_timeout().map(|time| time + timeout_extension);
        let repeat_time = self.get_repeat_time(max_deferral).map(|time| time + timeout_extension);
        match self.path.get_probe_deadline(timeout_extension) {
            None if self.is_admitted => timeout.map(|time| time + max_deferral),
            deadline => deadline.into_iter().chain(timeout).chain(repeat_time).min(),
        }
    }

    /// Returns when an answered handshake repeats its unacknowledged packets at the latest. QUIC doubles
    /// its probe timeout without end, and would notice a healed link late.
    fn get_repeat_time(&mut self, max_deferral: Duration) -> Option<Instant> {
        let interval = (max_deferral * DEFERRALS_PER_PING).max(MIN_HANDSHAKE_REPEAT_INTERVAL);
        let is_answered_handshake = !self.is_admitted && self.reply_deadline.is_none();
        let interval = interval.max(2 * self.quic.rtt());
        self.quic
            .poll_timeout()
            .filter(|_| is_answered_handshake)
            .map(|_| self.active_at + interval)
    }

    pub fn detect_losses(&mut self, uplink: &mut Uplink, max_deferral: Duration, now: Instant) {
        let timeout_extension = self.get_acknowledgement_extension(uplink);
        if self
            .get_loss_deadline(max_deferral, timeout_extension)
            .is_none_or(|deadline| deadline > now)
        {
            return;
        }
        // quinn would wait for a reordered packet by a round trip that deferred packets have inflated.
        let is_repeat_due =
            self.get_repeat_time(max_deferral).is_some_and(|it| it + timeout_extension <= now);
        let loss_time = self.quic.poll_timeout().filter(|_| is_repeat_due || self.path.has_gap());
        self.active_at = now;
        self.quic.handle_timeout(loss_time.map_or(now, |time| time.max(now)));
        self.process_feedback(uplink, now);
        if self.path.get_probe_deadline(timeout_extension).is_some_and(|deadline| deadline <= now) {
            metrics::counter!("cassowary_network_loss_probes_total").increment(1);
            let ping_count = self.path.start_probe(now);
            self.send_pings(ping_count, now);
        }
    }

    /// Writes up to `packet_count` packets to `buffer`. Returns them and their urgency.
    pub fn write_packets(
        &mut self,
        packet_count: usize,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) -> Option<(Transmit, Urgency)> {
        if self.ping_count > 0 {
            self.ping_count -= 1;
            self.quic.ping();
        }
        // quinn may leave a part of a batch behind when it fails another connection.
        buffer.clear();
        let Some(transmit) = self.quic.poll_transmit(now, packet_count, buffer) else {
            (self.flush_queue, self.urgency) = (None, Urgency::Deferrable);
            self.polling.has_waking_packet = false;
            return None;
        };
        let transmit = self.address_transmit(transmit);
        let sent_count = buffer.len().div_ceil(transmit.segment_size);
        self.path.sent_packet_count += sent_count as u64;
        (self.active_at, self.has_delayed_acknowledgement) = (now, false);
        if self.reply_deadline.is_some() {
            // quinn repeats the first packet in pairs. One is enough, since most such dials reach nobody.
            _ = self.quic.poll_transmit(now, 1, &mut Vec::new());
        }
        let urgency = if self.is_admitted { self.urgency } else { Urgency::Waking };
        if urgency == Urgency::Urgent && self.path.unacknowledged_since.is_some() {
            self.path.record_sent(sent_count, buffer.len(), now);
        }
        Some((transmit, urgency))
    }

    /// Handles what quinn has to report.
    pub fn process_events(&mut self, events: &mut Events, now: Instant) -> Result<(), CloseCause> {
        self.processed_frame_count = self.count_received_frames();
        for stream in std::mem::take(&mut self.paused_streams) {
            self.read_records(stream, events)?;
        }
        while let Some(event) = self.quic.poll() {
            match event {
                Event::Connected => {
                    let peer = tls::get_peer_id(self.quic.crypto_session());
                    let peer = *self.peer.insert(peer.ok_or(CloseCause::ProtocolError)?);
                    self.wire_version = tls::get_wire_version(self.quic.crypto_session());
                    self.sender.renew_spare_stream(&mut self.quic);
                    events.push_back((self.id, TransportEvent::Authenticated(peer)));
                }
                Event::ConnectionLost { reason } => {
                    tracing::debug!(address = %self.quic.remote_address(), %reason, "connection lost");
                    return Err(convert_error(&reason));
                }
                Event::Stream(event) => self.handle_stream_event(event, events, now)?,
                Event::DatagramReceived => {
                    while let Some(datagram) = self.quic.datagrams().recv() {
                        self.polling.is_supported |= datagram[..] == POLLING_HINT;
                        if let [count] = datagram[..] {
                            self.peer_download_count = count.into();
                        }
                    }
                }
                Event::HandshakeDataReady | Event::DatagramsUnblocked => {}
            }
        }
        Ok(())
    }

    fn handle_stream_event(
        &mut self,
        event: StreamEvent,
        events: &mut Events,
        now: Instant,
    ) -> Result<(), CloseCause> {
        let side = self.quic.side();
        match event {
            StreamEvent::Opened { .. } => self.accept_streams(events, now)?,
            StreamEvent::Readable { id } if id.initiator() == side => {
                self.requests.mark_readable(id)
            }
            StreamEvent::Readable { id } => self.read_records(id, events)?,
            StreamEvent::Writable { .. } => self.sender.unblock_streams(),
            StreamEvent::Available { dir: Dir::Uni } => {
                self.sender.renew_spare_stream(&mut self.quic)
            }
            StreamEvent::Available { dir: Dir::Bi } => self.start_requests(now),
            StreamEvent::Finished { id } if id.dir() == Dir::Uni => {
                self.sender.release_frame_stream(id)
            }
            StreamEvent::Stopped { id, .. } if id.dir() == Dir::Uni => {
                return Err(CloseCause::ProtocolError);
            }
            // quinn must not reset a stream that has not been accepted. `send_response` does it later.
            StreamEvent::Stopped { .. } if !self.is_admitted => {}
            StreamEvent::Finished { id: stream } | StreamEvent::Stopped { id: stream, .. } => {
                let is_delivered = matches!(event, StreamEvent::Finished { .. });
                if !is_delivered {
                    self.sender.cancel_message(&mut self.quic, stream);
                }
                if stream.initiator() != side {
                    events.push_back((
                        self.id,
                        TransportEvent::ResponseEnded { stream, is_delivered },
                    ));
                }
            }
        }
        Ok(())
    }

    pub fn accept_streams(&mut self, events: &mut Events, now: Instant) -> Result<(), CloseCause> {
        for direction in [Dir::Uni, Dir::Bi] {
            while (self.is_admitted || (direction == Dir::Uni && !self.has_accepted_stream))
                && let Some(stream) = self.quic.streams().accept(direction)
            {
                self.has_accepted_stream = true;
                self.readers.insert(stream, (RecordReader::default(), ReadEnd::Blocked));
                if direction == Dir::Bi {
                    self.request_deadlines.insert(stream, now + REQUEST_READ_TIMEOUT);
                }
                self.read_records(stream, events)?;
            }
        }
        Ok(())
    }

    pub fn get_request_read_deadline(&self) -> Option<Instant> {
        self.request_deadlines.values().next().copied()
    }

    /// Drops the peer's requests that have not arrived in time. It sees them as refused for being busy.
    pub fn expire_incomplete_requests(&mut self, now: Instant) {
        while let Some(entry) = self.request_deadlines.first_entry().filter(|it| *it.get() <= now) {
            let (stream, _) = entry.remove_entry();
            self.readers.remove(&stream);
            self.quic.recv_stream(stream).stop(0u32.into()).ok();
            self.cancel_response(stream);
        }
    }

    pub fn cancel_response(&mut self, stream: StreamId) {
        self.raise_urgency(Urgency::Waking);
        self.sender.cancel_message(&mut self.quic, stream);
    }

    /// Reads a stream that the peer opened. It holds frames, or one request.
    #[deny(clippy::arithmetic_side_effects, clippy::indexing_slicing)]
    fn read_records(&mut self, stream: StreamId, events: &mut Events) -> Result<(), CloseCause> {
        let Some((reader, last_end)) = self.readers.get_mut(&stream) else { return Ok(()) };
        if *last_end == ReadEnd::Blocked {
            (_, *last_end) = read_stream(&mut self.quic, stream, reader, usize::MAX);
        }
        let mut end = *last_end;
        let mut pop_record =
            |limit| reader.pop_record(limit).map_err(|_| CloseCause::ProtocolError);
        if end == ReadEnd::Fragmented {
            return Err(CloseCause::BufferLimit);
        } else if stream.dir() == Dir::Uni {
            while events.len() < MAX_QUEUED_EVENTS
                && let Some(record) = pop_record(MAX_RECORD_BYTES)?
            {
                events.push_back((self.id, TransportEvent::Frame(record)));
            }
            if events.len() >= MAX_QUEUED_EVENTS {
                self.paused_streams.insert(stream);
                return Ok(());
            }
        } else if let Some(record) = pop_record(MAX_REQUEST_BYTES)? {
            events.push_back((self.id, TransportEvent::Request { stream, record }));
            self.quic.recv_stream(stream).stop(0u32.into()).ok();
            end = ReadEnd::Finished;
        } else if end == ReadEnd::Finished {
            return Err(CloseCause::ProtocolError);
        } else if end == ReadEnd::Reset {
            self.sender.cancel_message(&mut self.quic, stream);
        }
        if end == ReadEnd::Finished && reader.count_buffered_bytes() > 0 {
            return Err(CloseCause::ProtocolError);
        }
        if end != ReadEnd::Blocked {
            self.readers.remove(&stream);
            self.request_deadlines.remove(&stream);
        }
        Ok(())
    }
}

fn convert_error(error: &ConnectionError) -> CloseCause {
    let code = match error {
        ConnectionError::TransportError(error) => error.code,
        ConnectionError::ConnectionClosed(close) => close.error_code,
        ConnectionError::VersionMismatch => return CloseCause::OtherNetwork,
        _ => return CloseCause::ClosedByPeer,
    };
    match code {
        TransportErrorCode::NO_ERROR | TransportErrorCode::APPLICATION_ERROR => {
            CloseCause::ClosedByPeer
        }
        _ if code == TransportErrorCode::crypto(NO_APPLICATION_PROTOCOL_ALERT) => {
            CloseCause::OtherNetwork
        }
        _ => CloseCause::ProtocolError,
    }
}
