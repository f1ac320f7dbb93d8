//! One connection's records that wait for the scheduler, and their transfer to quinn.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use cassowary_types::p2p::TrafficClass;
use quinn_proto::{Connection, Dir, StreamId, WriteError};

use super::record::Record;
use crate::limits::{MAX_UNACKNOWLEDGED_FRAME_STREAMS, PACKET_BYTES};

/// The memory of a queued record besides its bytes.
const RECORD_OVERHEAD_BYTES: usize = 128;
const FIBONACCI_HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
const SHORT_MESSAGE_BYTES: usize = 16 * 1024;

/// The scheduler's queues, in the order of their priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    Urgent,
    Vote,
    Shard,
    Repair,
    /// The part of `TrafficClass::Repair` that the upload limit applies to.
    FinalizedBlocks,
    History,
}

impl Queue {
    pub const ALL: [Self; 6] =
        [Self::Urgent, Self::Vote, Self::Shard, Self::Repair, Self::FinalizedBlocks, Self::History];

    /// The other queues hold one slot's messages, which the peer has subscribed to.
    pub fn is_bulk(self) -> bool {
        self >= Self::Repair
    }

    pub fn is_capped(self) -> bool {
        self >= Self::FinalizedBlocks
    }
}

impl From<TrafficClass> for Queue {
    fn from(class: TrafficClass) -> Self {
        match class {
            TrafficClass::Urgent => Self::Urgent,
            TrafficClass::Vote => Self::Vote,
            TrafficClass::Shard => Self::Shard,
            TrafficClass::Repair => Self::Repair,
            TrafficClass::History => Self::History,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The peer reads the packet when it next wakes.
    Deferrable,
    /// The packet wakes the peer, which acknowledges it as late as a deferrable one. Other peers send it the same message,
    /// which repairs a loss sooner than a retransmission.
    Redundant,
    /// The packet wakes the peer. It may be a bare acknowledgement.
    Waking,
    /// The packet wakes the peer, whose acknowledgement is due after one round trip.
    Urgent,
}

/// What `Sender::write_records` has handed to quinn.
pub struct Written {
    pub byte_count: usize,
    pub record_count: usize,
    pub urgency: Urgency,
}

struct Outgoing {
    urgency: Urgency,
    /// A frame gets its stream when its turn comes.
    stream: Option<StreamId>,
    /// The order of a frame among those of all connections, or of a message in its queue.
    sequence_number: u64,
    /// What is left of the header and of the body.
    chunks: [Bytes; 2],
}

impl Outgoing {
    fn count_bytes(&self) -> usize {
        self.chunks.iter().map(Bytes::len).sum()
    }

    /// Hands `quic` up to `limit` bytes, and fewer if flow control blocks the stream. quinn reports
    /// `Writable` only after `WriteError::Blocked`, so a partial write is followed by another.
    fn write(&mut self, quic: &mut Connection, id: StreamId, limit: usize) -> Option<usize> {
        let mut byte_count = 0;
        while byte_count < limit
            && let Some(chunk) = self.chunks.iter_mut().find(|chunk| !chunk.is_empty())
        {
            let length = chunk.len().min(limit - byte_count);
            match quic.send_stream(id).write_chunks(&mut [chunk.slice(..length)]) {
                Ok(written) => {
                    byte_count += written.bytes;
                    bytes::Buf::advance(chunk, written.bytes);
                }
                Err(WriteError::Blocked) => break,
                Err(WriteError::Stopped(_) | WriteError::ClosedStream) => return None,
            }
        }
        Some(byte_count)
    }
}

#[derive(Default)]
struct Records {
    /// Sent one after the other.
    frames: VecDeque<Outgoing>,
    /// Requests and responses: the short ones first, and then in the order of their requests. If they
    /// took turns, a peer's responses would all end together and leave the link idle for a round trip.
    messages: VecDeque<Outgoing>,
    is_frame_blocked: bool,
    is_frame_turn: bool,
    /// Packets of zeros that precede the records. They are QUIC datagrams, which are never retransmitted.
    padding_count: usize,
}

impl Records {
    fn insert_message(&mut self, message: Outgoing) {
        let index =
            self.messages.partition_point(|it| it.sequence_number <= message.sequence_number);
        self.messages.insert(index, message);
    }
}

#[derive(Default)]
pub struct Sender {
    queues: [Records; Queue::ALL.len()],
    /// Messages that wait for flow-control credit.
    blocked_messages: Vec<(Queue, Outgoing)>,
    /// The stream of the next frame. Each frame gets its own, so that a lost packet delays no other.
    /// Once the peer's limit of streams is reached, the last one is reused, so that none waits.
    spare_stream: Option<StreamId>,
    /// The frames' bytes on each stream that the peer has not acknowledged in full.
    stream_bytes: BTreeMap<StreamId, usize>,
    frame_bytes: usize,
}

impl Sender {
    /// Returns the memory of the frames that are queued or unacknowledged.
    pub fn count_frame_bytes(&self) -> usize {
        self.frame_bytes
    }

    pub fn push_frame(
        &mut self,
        queue: Queue,
        record: Record,
        urgency: Urgency,
        sequence_number: u64,
    ) {
        let frame = Outgoing { urgency, stream: None, sequence_number, chunks: record.encode() };
        self.frame_bytes += frame.count_bytes() + RECORD_OVERHEAD_BYTES;
        let frames = &mut self.queues[queue as usize].frames;
        // Bulk frames are requested shards, which the peer's other sources also have queued. Scattered,
        // most are cancelled before a second source sends them. The first frame may be partly sent.
        let index = match queue.is_bulk() && !frames.is_empty() {
            true => {
                1 + (sequence_number.wrapping_mul(FIBONACCI_HASH_FACTOR) >> 32) as usize
                    % frames.len()
            }
            false => frames.len(),
        };
        frames.insert(index, frame);
    }

    pub fn cancel_frames(&mut self, is_cancelled: impl Fn(&[u8]) -> bool) {
        for records in &mut self.queues {
            records.frames.retain(|frame| {
                let is_kept = frame.stream.is_some() || !is_cancelled(&frame.chunks[1]);
                self.frame_bytes -=
                    if is_kept { 0 } else { frame.count_bytes() + RECORD_OVERHEAD_BYTES };
                is_kept
            });
        }
    }

    pub fn push_padding(&mut self, queue: Queue, packet_count: usize) {
        self.queues[queue as usize].padding_count = packet_count;
    }

    pub fn push_message(&mut self, queue: Queue, stream: StreamId, record: Record) {
        let sequence_number =
            if record.body.len() > SHORT_MESSAGE_BYTES { stream.index() + 1 } else { 0 };
        let message = Outgoing {
            urgency: Urgency::Urgent,
            stream: Some(stream),
            sequence_number,
            chunks: record.encode(),
        };
        self.queues[queue as usize].insert_message(message);
    }

    /// Returns the bytes of the message on `stream` that quinn does not have yet.
    pub fn count_unsent_bytes(&self, stream: StreamId) -> usize {
        let queued = self.queues.iter().flat_map(|records| &records.messages);
        let mut messages = queued.chain(self.blocked_messages.iter().map(|(_, message)| message));
        messages.find(|message| message.stream == Some(stream)).map_or(0, Outgoing::count_bytes)
    }

    /// Returns the bytes of the messages in `queue`, except those that wait for flow-control credit.
    pub fn count_message_bytes(&self, queue: Queue) -> usize {
        self.queues[queue as usize].messages.iter().map(Outgoing::count_bytes).sum()
    }

    pub fn cancel_message(&mut self, quic: &mut Connection, stream: StreamId) {
        quic.send_stream(stream).reset(0u32.into()).ok();
        self.blocked_messages.retain(|(_, message)| message.stream != Some(stream));
        for records in &mut self.queues {
            records.messages.retain(|message| message.stream != Some(stream));
        }
    }

    /// Reports that the peer has granted flow-control credit.
    pub fn unblock_streams(&mut self) {
        self.queues.iter_mut().for_each(|records| records.is_frame_blocked = false);
        for (queue, message) in self.blocked_messages.drain(..) {
            self.queues[queue as usize].insert_message(message);
        }
    }

    /// Makes the spare stream an unused one if the peer allows another.
    pub fn renew_spare_stream(&mut self, quic: &mut Connection) {
        if self.spare_stream.is_none_or(|stream| self.stream_bytes.contains_key(&stream))
            && self.stream_bytes.len() < MAX_UNACKNOWLEDGED_FRAME_STREAMS
            && let Some(stream) = quic.streams().open(Dir::Uni)
            && let Some(used_stream) = self.spare_stream.replace(stream)
        {
            quic.send_stream(used_stream).finish().ok();
        }
    }

    pub fn release_frame_stream(&mut self, stream: StreamId) {
        self.frame_bytes -= self.stream_bytes.remove(&stream).unwrap_or(0);
    }

    fn has_frame(&self, records: &Records) -> bool {
        let has_stream = |frame: &Outgoing| frame.stream.or(self.spare_stream).is_some();
        !records.is_frame_blocked && records.frames.front().is_some_and(has_stream)
    }

    pub fn get_next_sequence_number(&self, queue: Queue) -> Option<u64> {
        let frame = self.queues[queue as usize].frames.front().filter(|_| self.has_data(queue));
        frame.map(|frame| frame.sequence_number)
    }

    pub fn has_messages(&self) -> bool {
        self.queues.iter().any(|records| !records.messages.is_empty())
    }

    pub fn has_data(&self, queue: Queue) -> bool {
        let records = &self.queues[queue as usize];
        records.padding_count > 0 || !records.messages.is_empty() || self.has_frame(records)
    }

    /// Hands `quic` about `quantum` bytes of `queue`.
    pub fn write_records(
        &mut self,
        quic: &mut Connection,
        queue: Queue,
        quantum: usize,
    ) -> Written {
        let (mut byte_count, mut record_count, mut urgency) = (0, 0, Urgency::Deferrable);
        while byte_count < quantum && self.has_data(queue) {
            let has_frame = self.has_frame(&self.queues[queue as usize]);
            let records = &mut self.queues[queue as usize];
            if records.padding_count > 0 {
                let length = quic.datagrams().max_size().unwrap_or(0);
                quic.datagrams().send(vec![0; length].into(), true).ok();
                records.padding_count -= 1;
                (byte_count, urgency) = (byte_count + PACKET_BYTES, Urgency::Urgent);
                continue;
            }
            // A long response may be the payload whose shards these frames are.
            let has_short_message =
                records.messages.front().is_some_and(|it| it.sequence_number == 0);
            records.is_frame_turn = has_frame && !(records.is_frame_turn && has_short_message);
            let next = if records.is_frame_turn { &records.frames } else { &records.messages };
            urgency = urgency.max(next[0].urgency);
            let limit = quantum - byte_count;
            byte_count += match records.is_frame_turn {
                true => self.write_frame(quic, queue, limit, quantum),
                false => self.write_message(quic, queue, limit),
            }
            .unwrap_or(0);
            record_count += 1;
        }
        Written { byte_count, record_count, urgency }
    }

    /// Exceeds `limit` by up to `timeout extension` if that completes the frame, since a part is of no use.
    fn write_frame(
        &mut self,
        quic: &mut Connection,
        queue: Queue,
        limit: usize,
        timeout_extension: usize,
    ) -> Option<usize> {
        let mut frame = self.queues[queue as usize].frames.pop_front()?;
        let length = frame.count_bytes();
        if frame.stream.is_none() {
            frame.stream = self.spare_stream.take();
            *self.stream_bytes.entry(frame.stream?).or_default() += length + RECORD_OVERHEAD_BYTES;
            self.renew_spare_stream(quic);
        }
        let (stream, limit) =
            (frame.stream?, if length <= limit + timeout_extension { length } else { limit });
        quic.send_stream(stream).set_priority(-(queue as i32)).ok();
        let byte_count = frame.write(quic, stream, limit)?;
        let records = &mut self.queues[queue as usize];
        if byte_count < length {
            records.is_frame_blocked = byte_count < limit;
            records.frames.push_front(frame);
            return Some(byte_count);
        }
        if records.frames.is_empty() {
            records.frames.shrink_to(8);
        }
        match self.spare_stream {
            Some(_) => drop(quic.send_stream(stream).finish()),
            None => self.spare_stream = Some(stream),
        }
        Some(byte_count)
    }

    fn write_message(
        &mut self,
        quic: &mut Connection,
        queue: Queue,
        limit: usize,
    ) -> Option<usize> {
        let mut message = self.queues[queue as usize].messages.pop_front()?;
        let stream = message.stream?;
        quic.send_stream(stream).set_priority(-(queue as i32)).ok();
        let byte_count = message.write(quic, stream, limit)?;
        if message.count_bytes() == 0 {
            quic.send_stream(stream).finish().ok();
        } else if byte_count < limit {
            self.blocked_messages.push((queue, message));
        } else {
            self.queues[queue as usize].messages.push_front(message);
        }
        Some(byte_count)
    }
}
