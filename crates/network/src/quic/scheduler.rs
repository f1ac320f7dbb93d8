//! Decides whose packets the uplink carries next.
//!
//! Data waits here and not in quinn or in the link's queue, so that an urgent frame passes it. A turn
//! hands quinn a quantum of one connection's queue and collects the resulting packets.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use cassowary_types::{FairBudget, Timestamp};

use super::connection::Connection;
use super::hints::PacketTimes;
use super::sender::{Queue, Urgency, Written};
use super::{ConnectionId, Transmit, Transport, hints};
use crate::limits::*;

/// A turn lasts this long at the slowest rate that applies to it.
const QUANTUM_DURATION: Duration = Duration::from_millis(2);
/// The same for bulk transfers, which need few wake-ups more than short turns.
const BULK_QUANTUM_DURATION: Duration = Duration::from_millis(4);
const MIN_BATCHES_PER_WINDOW: usize = 8;
/// Stream bytes that certainly fit in a packet, and the QUIC header of one more record.
const PACKET_DATA_BYTES: usize = PACKET_BYTES - 48;
const STREAM_HEADER_BYTES: usize = 16;
/// Packets that a turn may send beyond its data. More retransmissions wait for a turn of their own.
const SPARE_PACKET_COUNT: usize = 3;
/// A queue gets a turn after higher ones have had this many, which is 5% of the uplink.
const MAX_SKIPPED_TURNS: usize = 19;
/// Urgent frames may lengthen the link's queue by this much.
const URGENT_BURST: Duration = Duration::from_millis(3);

struct Turn {
    id: ConnectionId,
    queue: Queue,
    packet_count: usize,
    /// False for acknowledgements, which must not count against a peer's share.
    is_charged: bool,
    /// No packet wakes the peer.
    is_polled: bool,
}

/// The connections that wait for a turn of one queue.
enum Waiting {
    EqualShares(FairBudget<ConnectionId, ()>),
    /// By the sequence number of their next frame. With equal shares, a peer that forwards several
    /// stripes of a payload would fall behind, and its subtrees with it.
    OldestFirst(BTreeSet<(u64, ConnectionId)>),
}

impl Waiting {
    fn is_empty(&self) -> bool {
        match self {
            Self::EqualShares(budget) => budget.count_items() == 0,
            Self::OldestFirst(order) => order.is_empty(),
        }
    }
}

pub struct Scheduler {
    queues: [Waiting; Queue::ALL.len()],
    /// Connections of `Queue::Urgent` that have no frame, and at most acknowledgements to send. Each
    /// received packet adds one, so they bypass the costlier `Waiting`.
    acknowledging: VecDeque<ConnectionId>,
    is_acknowledging_turn: bool,
    pub frame_count: u64,
    /// Bytes that higher queues have sent while each queue was waiting.
    skipped_bytes: [usize; Queue::ALL.len()],
    turn: Option<Turn>,
    last_witness: ConnectionId,
    pub sent_bytes: [u64; Queue::ALL.len()],
}

impl Scheduler {
    pub fn new() -> Self {
        Self {
            queues: Queue::ALL.map(|queue| match queue {
                Queue::Shard => Waiting::OldestFirst(BTreeSet::new()),
                _ => Waiting::EqualShares(FairBudget::new(usize::MAX, usize::MAX)),
            }),
            acknowledging: VecDeque::new(),
            is_acknowledging_turn: false,
            frame_count: 0,
            skipped_bytes: Default::default(),
            turn: None,
            last_witness: ConnectionId(0),
            sent_bytes: Default::default(),
        }
    }

    /// Adds `connection` to each queue in which it can send. Returns when its pacer allows more.
    pub fn schedule_connection(
        &mut self,
        connection: &mut Connection,
        now: Instant,
    ) -> Option<Instant> {
        let mut deadline = None;
        for queue in Queue::ALL {
            if connection.is_scheduled[queue as usize] {
                continue;
            }
            let ready_at = connection.get_ready_time(queue, now);
            if queue == Queue::Urgent && ready_at.is_some() && !connection.sender.has_data(queue) {
                if !self.acknowledging.contains(&connection.id) {
                    self.acknowledging.push_back(connection.id);
                }
            } else if ready_at.is_some_and(|time| time <= now) {
                connection.is_scheduled[queue as usize] = true;
                match &mut self.queues[queue as usize] {
                    Waiting::EqualShares(budget) => _ = budget.push(connection.id, ()),
                    Waiting::OldestFirst(order) => {
                        let number = connection.sender.get_next_sequence_number(queue);
                        order.insert((number.unwrap_or(self.frame_count), connection.id));
                    }
                }
            } else {
                deadline = deadline.or(ready_at);
            }
        }
        deadline
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        for waiting in &mut self.queues {
            match waiting {
                Waiting::EqualShares(budget) => drop(budget.remove(id)),
                Waiting::OldestFirst(order) => order.retain(|(_, other)| *other != id),
            }
        }
    }

    fn pop_connection(&mut self, queue: Queue) -> Option<ConnectionId> {
        if queue == Queue::Urgent && !self.acknowledging.is_empty() {
            self.is_acknowledging_turn =
                !self.is_acknowledging_turn || self.queues[queue as usize].is_empty();
            if self.is_acknowledging_turn {
                return self.acknowledging.pop_front();
            }
        }
        match &mut self.queues[queue as usize] {
            Waiting::EqualShares(budget) => Some(budget.pop()?.0),
            Waiting::OldestFirst(order) => Some(order.pop_first()?.1),
        }
    }

    fn is_waiting(&self, queue: Queue) -> bool {
        !self.queues[queue as usize].is_empty()
            || (queue == Queue::Urgent && !self.acknowledging.is_empty())
    }
}

impl Connection {
    /// Shards cannot wait for a window to grow, so it applies to them only once they overrun the path.
    fn is_windowed(&self, queue: Queue, now: Instant) -> bool {
        queue.is_bulk() || (queue == Queue::Shard && self.path.window.is_overrun(now))
    }

    /// Returns when `queue` may send, or `None` if it has no data or waits for acknowledgements.
    fn get_ready_time(&self, queue: Queue, now: Instant) -> Option<Instant> {
        let is_windowed = self.is_windowed(queue, now);
        let has_window =
            !is_windowed || (self.count_window_packets(queue) > 0 && !self.path.is_silent(now));
        let has_packets =
            self.flush_queue == Some(queue) || (self.sender.has_data(queue) && has_window);
        // Repair passes the history that has used up the pacer or the window.
        let burst = BULK_QUANTUM_DURATION * if queue == Queue::History { 1 } else { 3 };
        has_packets.then(|| if is_windowed { self.pacer.get_ready_time(burst) } else { now })
    }

    /// The frames of windowed queues are shards.
    fn get_min_rate(&self, queue: Queue) -> f64 {
        let has_shards =
            queue == Queue::Shard || self.sender.get_next_sequence_number(queue).is_some();
        if has_shards { self.path.window.get_min_shard_rate() } else { 0.0 }
    }

    fn count_window_packets(&self, queue: Queue) -> usize {
        let min_window = self.get_min_rate(queue) * self.quic.min_rtt().as_secs_f64();
        let window = self.path.window.get_bytes().max(min_window as u64);
        let window = if queue == Queue::History { window } else { window + window / 8 };
        (window.saturating_sub(self.path.in_flight_bytes) as usize).div_ceil(PACKET_BYTES)
    }
}

impl Transport {
    /// Returns when the pacers allow a turn of `queue`, if it has a connection.
    fn get_turn_time(&self, queue: Queue) -> Option<Instant> {
        if !self.scheduler.is_waiting(queue) {
            return None;
        }
        let burst = match queue {
            Queue::Urgent => self.uplink.get_burst() + URGENT_BURST,
            _ => self.uplink.get_burst(),
        };
        let time = self.uplink.pacer.get_ready_time(burst);
        let time = if queue == Queue::History { time.max(self.uplink.paused_until) } else { time };
        let cap = self.upload_cap.as_ref().filter(|_| queue.is_capped());
        Some(cap.map_or(time, |cap| time.max(cap.get_ready_time(RATE_BURST_DURATION))))
    }

    fn count_quantum_packets(&self, queue: Queue) -> usize {
        let duration = if queue.is_bulk() { BULK_QUANTUM_DURATION } else { QUANTUM_DURATION };
        let cap = self.upload_cap.as_ref().filter(|_| queue.is_capped());
        let cap_bytes = cap.map_or(usize::MAX, |cap| cap.count_bytes(duration));
        let byte_count = self.uplink.pacer.count_bytes(duration).min(cap_bytes);
        (byte_count / WIRE_PACKET_BYTES).clamp(1, MAX_BATCH_PACKETS - SPARE_PACKET_COUNT)
    }

    /// Returns the queue of the next turn, and its time.
    pub(super) fn select_queue(&self) -> Option<(Queue, Instant)> {
        let is_within_cap = |queue: Queue| {
            let cap = self.upload_cap.as_ref().filter(|_| queue.is_capped());
            cap.is_none_or(|cap| cap.get_ready_time(RATE_BURST_DURATION) <= self.now)
        };
        let is_starved = |queue: Queue| {
            let skipped_bytes = self.scheduler.skipped_bytes[queue as usize];
            skipped_bytes >= MAX_SKIPPED_TURNS * self.count_quantum_packets(queue) * PACKET_BYTES
                && is_within_cap(queue)
                && (queue != Queue::History || self.uplink.paused_until <= self.now)
        };
        let turns = Queue::ALL.into_iter().filter_map(|it| Some((it, self.get_turn_time(it)?)));
        turns.min_by_key(|(queue, time)| (!is_starved(*queue), self.now.max(*time)))
    }

    /// Replaces the contents of `buffer` with the next packets that the uplink has room for.
    pub fn poll_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.set_time(now);
        buffer.clear();
        if let Some((transmit, bytes)) = self.unpaced_packets.pop_front() {
            buffer.extend(bytes);
            return Some(transmit);
        }
        self.uplink.update_rate(self.connections.len(), self.now);
        if self.uplink.take_baseline_ping(self.now) {
            self.ping_all_peers();
        }
        loop {
            if let Some(turn) = self.scheduler.turn.take()
                && let Some(transmit) = self.continue_turn(turn, buffer)
            {
                return Some(transmit);
            }
            let (queue, _) = self.select_queue().filter(|(_, time)| *time <= self.now)?;
            self.scheduler.turn = self.start_turn(queue);
        }
    }

    fn start_turn(&mut self, queue: Queue) -> Option<Turn> {
        let (now, mut quantum) = (self.now, self.count_quantum_packets(queue));
        let id = self.scheduler.pop_connection(queue)?;
        let connection = self.connections.get_mut(&id)?;
        connection.is_scheduled[queue as usize] = false;
        if connection.get_ready_time(queue, now).is_none_or(|time| time > now) {
            self.refresh_connection(id);
            return None;
        }
        if connection.is_windowed(queue, now) {
            let window = &connection.path.window;
            connection.pacer.rate = window
                .get_pacing_rate(connection.quic.min_rtt())
                .max(connection.get_min_rate(queue));
            let paced_count = connection.pacer.count_bytes(BULK_QUANTUM_DURATION) / PACKET_BYTES;
            // A batch wakes the peer once, so it costs little more than one packet.
            let batch_count = (window.get_bytes() as usize / PACKET_BYTES / MIN_BATCHES_PER_WINDOW)
                .clamp(1, window.get_max_batch_packets());
            quantum = quantum.min(paced_count.max(batch_count));
        }
        if connection.flush_queue == Some(queue) && queue != Queue::Urgent {
            return Some(Turn {
                id,
                queue,
                packet_count: quantum,
                is_charged: true,
                is_polled: false,
            });
        }
        if connection.is_windowed(queue, now) {
            quantum = quantum.min(connection.count_window_packets(queue));
        }
        let Written { byte_count, record_count, urgency } = connection.sender.write_records(
            &mut connection.quic,
            queue,
            quantum * PACKET_DATA_BYTES,
        );
        if queue == Queue::Shard
            && connection.is_windowed(queue, now)
            && connection.sender.has_data(queue)
        {
            connection.path.window.extend_overrun(now);
        }
        let is_long = queue == Queue::History && byte_count >= MIN_PROGRESS_BYTES;
        let poll_duration = is_long.then(|| connection.start_polled_batch(now)).flatten();
        poll_duration.inspect(|duration| self.poller.extend_polling(*duration, now));
        if byte_count > 0 {
            if urgency == Urgency::Redundant && connection.path.unacknowledged_since.is_none() {
                connection.path.acknowledgement_due_at = now + self.config.max_deferral;
            }
            connection.path.expect_acknowledgement(byte_count, now);
            connection.raise_urgency(urgency);
        }
        if let Some(cap) = self.upload_cap.as_mut().filter(|_| queue.is_capped()) {
            cap.charge_bytes(byte_count, now);
        }
        let packet_count = (byte_count + record_count * STREAM_HEADER_BYTES) / PACKET_DATA_BYTES;
        Some(Turn {
            id,
            queue,
            packet_count: packet_count + SPARE_PACKET_COUNT,
            is_charged: byte_count > 0,
            is_polled: poll_duration.is_some(),
        })
    }

    fn continue_turn(&mut self, turn: Turn, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let Turn { id, queue, packet_count, is_charged, is_polled } = turn;
        let connection = self.connections.get_mut(&id)?;
        let batch_size = packet_count.min(MAX_BATCH_PACKETS);
        let Some((transmit, urgency)) = connection.write_packets(batch_size, buffer, self.now)
        else {
            self.refresh_connection(id);
            return None;
        };
        let send_ticks = hints::count_ticks(self.now - self.origin.0);
        let times =
            PacketTimes { arrival_ticks: connection.path.delay_meter.arrival_ticks, send_ticks };
        hints::write_hints(buffer, transmit.segment_size, (urgency, is_polled), times);
        let sent_count = buffer.len().div_ceil(transmit.segment_size);
        let wire_bytes = buffer.len() + sent_count * (WIRE_PACKET_BYTES - PACKET_BYTES);
        if urgency == Urgency::Urgent {
            let round = self.uplink.get_open_round(self.now);
            round.record_sent(id, connection.path.round_trip, buffer.len(), self.now);
            round.bulk_bytes += if queue.is_bulk() { buffer.len() as u64 } else { 0 };
        } else if let Some(round) = self.uplink.find_round(self.now) {
            round.record_untracked_bytes(wire_bytes);
        }
        self.uplink.pacer.charge_bytes(wire_bytes, self.now);
        if connection.is_windowed(queue, self.now) {
            connection.pacer.charge_bytes(buffer.len(), self.now);
        }
        // quinn's acknowledgements name a packet only by its send time, which must identify the batch.
        self.now += Duration::from_nanos(1);

        if let (Waiting::EqualShares(budget), true) =
            (&mut self.scheduler.queues[queue as usize], is_charged)
        {
            budget.charge(id, buffer.len());
        }
        self.scheduler.sent_bytes[queue as usize] += buffer.len() as u64;
        for other in Queue::ALL {
            let skipped_bytes = self.scheduler.skipped_bytes[other as usize];
            self.scheduler.skipped_bytes[other as usize] = match other.cmp(&queue) {
                std::cmp::Ordering::Equal => {
                    skipped_bytes.saturating_sub(MAX_SKIPPED_TURNS * buffer.len())
                }
                _ if !self.scheduler.is_waiting(other) => 0,
                std::cmp::Ordering::Less => skipped_bytes,
                // A queue that waits for the upload limit saves up one turn at most.
                std::cmp::Ordering::Greater => (skipped_bytes + buffer.len()).min(
                    (MAX_SKIPPED_TURNS + 2) * self.count_quantum_packets(other) * PACKET_BYTES,
                ),
            };
        }
        if sent_count < packet_count {
            self.scheduler.turn = Some(Turn { packet_count: packet_count - sent_count, ..turn });
        } else {
            // Retransmissions must not take the uplink at the priority of acknowledgements.
            let connection = self.connections.get_mut(&id)?;
            let has_frames =
                connection.sender.count_frame_bytes() > SPARE_PACKET_COUNT * PACKET_BYTES;
            connection.flush_queue =
                Some(if has_frames && !queue.is_bulk() { Queue::Shard } else { Queue::Repair });
            self.refresh_connection(id);
        }
        if self.uplink.take_witness_request() {
            self.ping_witness(id);
            if self.uplink.needs_survey(queue.is_bulk()) {
                self.survey_peers();
            }
        }
        Some(transmit)
    }

    fn survey_peers(&mut self) {
        self.uplink.get_open_round(self.now).record_survey();
        self.ping_all_peers();
    }

    fn ping_all_peers(&mut self) {
        for id in
            Vec::from_iter(self.connections.values().filter(|it| it.is_admitted).map(|it| it.id))
        {
            self.send_ping(id);
            self.refresh_connection(id);
        }
    }

    /// Pings the next peer in rotation other than `busy_id`, an idle one if there is any.
    pub(super) fn ping_witness(&mut self, busy_id: ConnectionId) {
        let last = self.scheduler.last_witness;
        let candidates = self.connections.values().filter(|it| it.is_admitted && it.id != busy_id);
        if let Some((.., id)) =
            candidates.map(|it| (it.path.in_flight_bytes > 0, it.id <= last, it.id)).min()
        {
            self.scheduler.last_witness = id;
            self.uplink.get_open_round(self.now).witnesses.push(id);
            self.send_ping(id);
            self.refresh_connection(id);
        }
    }
}
