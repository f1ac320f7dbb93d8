//! Decides which inbound request is served next, and which are refused as busy.
//!
//! Few responses are sent at once, so each arrives soon and its receiver can pass it on. Peers get
//! equal bytes. A peer that does not read its responses delays no other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cassowary_types::Timestamp;
use cassowary_types::p2p::{InboundId, PeerId};

use super::limits::*;

/// In descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UploadClass {
    /// What a peer needs to reach the head: checkpoint states and finalized blocks.
    Joining,
    Backfill,
}

#[derive(Debug)]
struct Waiting<Request> {
    id: InboundId,
    peer: PeerId,
    class: UploadClass,
    max_bytes: usize,
    arrival_time: Timestamp,
    request: Request,
}

impl<Request> Waiting<Request> {
    fn into_request(self) -> (InboundId, Request) {
        (self.id, self.request)
    }
}

#[derive(Debug)]
struct Upload {
    peer: PeerId,
    class: UploadClass,
    /// The response limit while the response is being read, then its length.
    byte_count: usize,
    /// When the read started, then when the response was handed to the transport.
    start_time: Timestamp,
    is_sending: bool,
    /// The peer has disconnected, so an early end says nothing about the link.
    is_aborted: bool,
    /// The most uploads that were active at once during this one.
    peak_active_count: usize,
}

#[derive(Debug)]
pub struct UploadQueue<Request> {
    waiting: Vec<Waiting<Request>>,
    uploads: BTreeMap<InboundId, Upload>,
    /// Start-time fair queueing: the virtual time, in bytes, at which each peer's service ends.
    finish_tags: BTreeMap<PeerId, u64>,
    virtual_time: u64,
    /// Each connected peer's first joining request.
    join_start_times: BTreeMap<PeerId, Timestamp>,
    /// The peers whose last response took `UNREAD_RESPONSE_TIME` or more, oldest first.
    unread_peers: VecDeque<PeerId>,
    congestion_end_time: Timestamp,
    /// In responses of each class and the classes before it.
    window: f64,
    mean_response_bytes: usize,
    mean_upload_time: Duration,
    refused: Vec<(InboundId, Request)>,
}

/// How far ahead of backfill a joining request is, in bytes of service to its peer. It is a head
/// start and no strict priority, so that a flood of joining requests cannot starve backfill. It
/// covers a state and 64 epochs of blocks at 300,000 validators.
const JOINING_HEAD_START: u64 = 12 * DEFAULT_RESPONSE_BYTES as u64;
/// A peer's head start is lower by this much for each second that remains of `JOINING_RAMP_TIME`
/// after its first joining request. Earlier joiners thus finish first, and then serve the others.
const JOINING_RAMP_BYTES_PER_SECOND: f64 = DEFAULT_RESPONSE_BYTES as f64;
const JOINING_RAMP_TIME: Duration = Duration::from_secs(8);

impl<Request> Default for UploadQueue<Request> {
    fn default() -> Self {
        Self {
            waiting: Vec::new(),
            uploads: BTreeMap::new(),
            finish_tags: BTreeMap::new(),
            virtual_time: 0,
            join_start_times: BTreeMap::new(),
            unread_peers: VecDeque::new(),
            congestion_end_time: Timestamp::ZERO,
            window: *UPLOAD_WINDOW_RANGE.start() as f64,
            mean_response_bytes: DEFAULT_RESPONSE_BYTES / 4,
            mean_upload_time: TARGET_UPLOAD_TIME,
            refused: Vec::new(),
        }
    }
}

impl<Request> UploadQueue<Request> {
    /// Queues a request whose response has at most `max_bytes`.
    pub fn push(
        &mut self,
        id: InboundId,
        peer: PeerId,
        class: UploadClass,
        max_bytes: usize,
        request: Request,
        now: Timestamp,
    ) {
        if self.count_waiting(peer) >= MAX_QUEUED_UPLOADS_PER_PEER {
            return self.refused.push((id, request));
        }
        if class == UploadClass::Joining {
            self.join_start_times.entry(peer).or_insert(now);
        }
        self.waiting.push(Waiting { id, peer, class, max_bytes, arrival_time: now, request });
        if self.waiting.len() > MAX_QUEUED_UPLOADS {
            let mut counts = BTreeMap::<PeerId, usize>::new();
            self.waiting.iter().for_each(|waiting| *counts.entry(waiting.peer).or_default() += 1);
            let get_count = |index: &usize| counts[&self.waiting[*index].peer];
            if let Some(index) = (0..self.waiting.len()).max_by_key(get_count) {
                self.refused.push(self.waiting.remove(index).into_request());
            }
        }
    }

    fn count_waiting(&self, peer: PeerId) -> usize {
        self.waiting.iter().filter(|waiting| waiting.peer == peer).count()
    }

    fn get_stall_time(&self, upload: &Upload) -> Timestamp {
        upload.start_time
            + (self.mean_upload_time * 2).clamp(MIN_UPLOAD_STALL_TIME, MAX_UPLOAD_STALL_TIME)
    }

    /// Returns the uploads that are not stalled, of `class` and the classes before it.
    fn count_active(&self, class: UploadClass, now: Timestamp) -> usize {
        let is_active = |it: &&Upload| it.class <= class && now < self.get_stall_time(it);
        self.uploads.values().filter(is_active).count()
    }

    /// Returns the bytes of service by which `waiting` is behind a request with the full head start.
    fn get_tag_offset(&self, waiting: &Waiting<Request>, now: Timestamp) -> u64 {
        if waiting.class == UploadClass::Backfill {
            return JOINING_HEAD_START;
        }
        let start_time = self.join_start_times.get(&waiting.peer).copied().unwrap_or(now);
        let remaining_time = (start_time + JOINING_RAMP_TIME).saturating_sub(now);
        (remaining_time.as_secs_f64() * JOINING_RAMP_BYTES_PER_SECOND) as u64
    }

    /// Returns the next request to serve. `start_sending` or `cancel` must follow.
    pub fn pop(&mut self, now: Timestamp) -> Option<(InboundId, Request)> {
        if self.waiting.is_empty() {
            return None;
        }
        let is_stalled = |upload: &Upload| self.get_stall_time(upload) <= now;
        // Joining requests do not wait for backfill responses, which can outlast the queue time.
        let is_window_full = |class| self.count_active(class, now) >= self.window as usize;
        if is_window_full(UploadClass::Joining) {
            return None;
        }
        let free_bytes = MAX_UPLOAD_BYTES.saturating_sub(self.get_load().1);
        let is_eligible = |waiting: &Waiting<Request>| {
            let mut own_uploads = self.uploads.values().filter(|other| other.peer == waiting.peer);
            let own_bytes: usize = own_uploads.clone().map(|upload| upload.byte_count).sum();
            let is_unread = self.unread_peers.contains(&waiting.peer);
            // A peer holds no more than remains free, so unread responses never hold everything.
            own_bytes + waiting.max_bytes <= free_bytes
                && !own_uploads.any(|upload| is_unread || is_stalled(upload))
        };
        let get_start_tag =
            |peer| self.finish_tags.get(&peer).copied().unwrap_or(self.virtual_time);
        let (index, _) = (self.waiting.iter().enumerate())
            .filter(|(_, waiting)| is_eligible(waiting))
            .min_by_key(|(_, waiting)| {
                let tag = get_start_tag(waiting.peer) + self.get_tag_offset(waiting, now);
                (self.unread_peers.contains(&waiting.peer), tag)
            })
            .filter(|(_, waiting)| !is_window_full(waiting.class))?;

        let start_tag = get_start_tag(self.waiting[index].peer);
        let waiting_peers = self.waiting.iter().map(|waiting| waiting.peer);
        let waiting_tags =
            waiting_peers.filter(|peer| !self.unread_peers.contains(peer)).map(get_start_tag);
        self.virtual_time = waiting_tags.min().unwrap_or(start_tag);
        let Waiting { id, peer, class, max_bytes, request, .. } = self.waiting.remove(index);
        self.finish_tags.retain(|_, tag| *tag > self.virtual_time);
        self.finish_tags.insert(peer, start_tag + self.mean_response_bytes as u64);
        let upload = Upload {
            peer,
            class,
            byte_count: max_bytes,
            start_time: now,
            is_sending: false,
            is_aborted: false,
            peak_active_count: 0,
        };
        self.uploads.insert(id, upload);
        let active_count = self.count_active(UploadClass::Backfill, now);
        for upload in self.uploads.values_mut() {
            upload.peak_active_count = upload.peak_active_count.max(active_count);
        }
        Some((id, request))
    }

    /// Records that the response to `id` was handed to the transport.
    pub fn start_sending(&mut self, id: InboundId, byte_count: usize, now: Timestamp) {
        let Some(upload) = self.uploads.get_mut(&id) else { return };
        (upload.byte_count, upload.start_time, upload.is_sending) = (byte_count, now, true);
        // `pop` charged the mean length.
        if let Some(tag) = self.finish_tags.get_mut(&upload.peer) {
            *tag += byte_count.saturating_sub(self.mean_response_bytes) as u64;
        }
        self.mean_response_bytes = (self.mean_response_bytes * 7 + byte_count) / 8 + 1;
    }

    /// Records that the transport has sent or discarded the response to `id`.
    pub fn finish(&mut self, id: InboundId, now: Timestamp) {
        let Some(upload) = self.uploads.remove(&id).filter(|upload| upload.is_sending) else {
            return;
        };
        let duration = now.saturating_sub(upload.start_time);
        if upload.is_aborted && duration < UNREAD_RESPONSE_TIME {
            return;
        }
        self.unread_peers.retain(|peer| *peer != upload.peer);
        if duration >= UNREAD_RESPONSE_TIME {
            self.unread_peers.push_back(upload.peer);
            self.unread_peers.drain(..self.unread_peers.len().saturating_sub(MAX_UNREAD_PEERS));
        }
        // A small response is fast on any link.
        let weight = (upload.byte_count as f64 / FULL_UPLOAD_BYTES as f64).min(1.0);
        self.mean_upload_time = self.mean_upload_time.mul_f64(1.0 - weight / 4.0)
            + duration.min(MAX_UPLOAD_STALL_TIME / 2).mul_f64(weight / 4.0);
        if duration > TARGET_UPLOAD_TIME {
            self.window = (self.window - 1.0).max(*UPLOAD_WINDOW_RANGE.start() as f64);
        } else if 2 * upload.peak_active_count > self.window as usize {
            self.window = (self.window + weight).min(*UPLOAD_WINDOW_RANGE.end() as f64);
        }
    }

    /// Ends a request from `pop` that gets no response body.
    pub fn cancel(&mut self, id: InboundId) {
        self.uploads.remove(&id);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        let removed = self.waiting.extract_if(.., |waiting| waiting.peer == peer);
        self.refused.extend(removed.map(Waiting::into_request));
        self.finish_tags.remove(&peer);
        self.remove_join_start_time(peer);
        let own_uploads = self.uploads.values_mut().filter(|upload| upload.peer == peer);
        own_uploads.for_each(|upload| upload.is_aborted = true);
    }

    pub fn remove_join_start_time(&mut self, peer: PeerId) {
        self.join_start_times.remove(&peer);
    }

    /// Returns the requests to refuse as busy.
    pub fn take_refused(&mut self, now: Timestamp) -> Vec<(InboundId, Request)> {
        let is_expired =
            |waiting: &mut Waiting<Request>| waiting.arrival_time + MAX_UPLOAD_QUEUE_TIME <= now;
        for waiting in self.waiting.extract_if(.., is_expired) {
            if !self.unread_peers.contains(&waiting.peer) {
                self.congestion_end_time = now + CONGESTION_TIME;
            }
            self.refused.push(waiting.into_request());
        }
        std::mem::take(&mut self.refused)
    }

    /// Returns whether peers ask for more than the upload carries.
    pub fn is_congested(&self, now: Timestamp) -> bool {
        now < self.congestion_end_time
    }

    /// Returns the number of queued requests, and the bytes being read or sent.
    pub fn get_load(&self) -> (usize, usize) {
        (self.waiting.len(), self.uploads.values().map(|upload| upload.byte_count).sum())
    }

    /// Returns the time at which `pop` and `take_refused` must be called again at the latest.
    pub fn get_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let expiry_time = self.waiting.first()?.arrival_time + MAX_UPLOAD_QUEUE_TIME;
        let stall_times = self.uploads.values().map(|upload| self.get_stall_time(upload));
        stall_times.filter(|time| *time > now).chain([expiry_time]).min()
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::Root;

    use super::*;

    const RESPONSE_BYTES: usize = 400_000;
    const STEP: Duration = Duration::from_millis(50);

    /// Serves one response a step for a minute. Each peer sends its number of requests a step, and
    /// never reads a response if its flag is false. Returns the responses that each peer read.
    fn count_responses(peers: &[(usize, bool)]) -> Vec<usize> {
        let mut queue = UploadQueue::default();
        let (mut counts, mut sending) = (vec![0; peers.len()], std::collections::VecDeque::new());
        let mut ids = (0..).map(InboundId);
        for now in (0..1200).map(|step| STEP * step) {
            for (index, (request_count, _)) in peers.iter().enumerate() {
                let peer = PeerId(Root::repeat_byte(index as u8));
                for id in ids.by_ref().take(*request_count) {
                    queue.push(id, peer, UploadClass::Backfill, DEFAULT_RESPONSE_BYTES, index, now);
                }
            }
            while let Some((id, index)) = queue.pop(now) {
                queue.start_sending(id, RESPONSE_BYTES, now);
                sending.extend(peers[index].1.then_some((id, index)));
            }
            if let Some((id, index)) = sending.pop_front() {
                queue.finish(id, now);
                counts[index] += 1;
            }
            queue.take_refused(now);
            let (queued_count, byte_count) = queue.get_load();
            assert!(queued_count <= MAX_QUEUED_UPLOADS && byte_count <= MAX_UPLOAD_BYTES);
        }
        counts
    }

    #[test]
    fn flooding_peers_get_no_more_than_a_modest_one() {
        let mut peers = vec![(3, true); 19];
        peers.push((1, true));
        let counts = count_responses(&peers);
        assert!(counts.iter().all(|count| (55..=65).contains(count)), "{counts:?}");
    }

    #[test]
    fn peer_that_left_a_response_unread_is_served_last_also_after_reconnecting() {
        let [unread, reading] = [1, 2].map(|byte| PeerId(Root::repeat_byte(byte)));
        let mut queue = UploadQueue::default();
        let mut ids = (0..).map(InboundId);
        let mut serve_requests = |queue: &mut UploadQueue<_>, peers: &[PeerId], times: [_; 2]| {
            for (peer, id) in peers.iter().zip(&mut ids) {
                queue.push(id, *peer, UploadClass::Backfill, RESPONSE_BYTES, *peer, times[0]);
            }
            Vec::from_iter(std::iter::from_fn(|| {
                let (id, peer) = queue.pop(times[0])?;
                queue.start_sending(id, RESPONSE_BYTES, times[0]);
                queue.finish(id, times[1]);
                Some(peer)
            }))
        };
        let now = UNREAD_RESPONSE_TIME;
        serve_requests(&mut queue, &[unread], [Timestamp::ZERO, now]);
        queue.remove_peer(unread);
        let order = serve_requests(&mut queue, &[unread, reading, reading], [now; 2]);
        assert_eq!(order, [reading, reading, unread]);
        assert!(queue.unread_peers.is_empty());
    }

    #[test]
    fn peers_that_never_read_leave_the_upload_to_the_others() {
        let mut peers = vec![(4, false); 12];
        peers.push((2, true));
        let counts = count_responses(&peers);
        assert!(counts[12] > 1000, "{counts:?}");
    }

    /// Queues `requests`, each a peer's index and a class, and starts the uploads that fit.
    fn start_uploads(
        queue: &mut UploadQueue<u8>,
        requests: &[(u8, UploadClass)],
        byte_count: usize,
        now: Timestamp,
    ) -> Vec<(InboundId, u8)> {
        for (index, (peer_index, class)) in (0..).zip(requests) {
            let id = InboundId(now.as_micros() as u64 + index);
            queue.push(id, get_peer(*peer_index), *class, byte_count, *peer_index, now);
        }
        let uploads = Vec::from_iter(std::iter::from_fn(|| queue.pop(now)));
        uploads.iter().for_each(|(id, _)| queue.start_sending(*id, byte_count, now));
        uploads
    }

    fn get_peer(index: u8) -> PeerId {
        PeerId(Root::repeat_byte(index))
    }

    #[test]
    fn joining_requests_have_a_window_beside_running_backfill() {
        let (mut queue, window) = (UploadQueue::default(), *UPLOAD_WINDOW_RANGE.start());
        for (class, now) in [(UploadClass::Backfill, STEP), (UploadClass::Joining, STEP * 2)] {
            let uploads =
                start_uploads(&mut queue, &[(class as u8, class); 8], RESPONSE_BYTES, now);
            assert_eq!(Vec::from_iter(uploads.iter().map(|it| it.1)), vec![class as u8; window]);
        }
    }

    #[test]
    fn earlier_joiner_goes_first_only_during_the_ramp_of_the_later_one() {
        let mut queue = UploadQueue::default();
        let mut get_first_served = |peer_indices: &[u8], now| {
            let requests =
                Vec::from_iter(peer_indices.iter().map(|it| (*it, UploadClass::Joining)));
            let uploads = start_uploads(&mut queue, &requests, RESPONSE_BYTES, now);
            uploads.iter().for_each(|(id, _)| queue.finish(*id, now));
            uploads[0].1
        };
        let second = Duration::from_secs(1);
        get_first_served(&[0], Timestamp::ZERO);
        assert_eq!(get_first_served(&[1, 0], second * 2), 0);
        get_first_served(&[0, 0, 0], second * 3);
        assert_eq!(get_first_served(&[0, 1], second * 2 + JOINING_RAMP_TIME), 1);
    }

    /// Returns the window after 20 fast rounds of `request_count` responses.
    fn measure_window(request_count: usize, byte_count: usize, is_aborted: bool) -> usize {
        let mut queue = UploadQueue::default();
        for now in (0..20).map(|round| STEP * round) {
            let requests = vec![(0, UploadClass::Backfill); request_count];
            let uploads = start_uploads(&mut queue, &requests, byte_count, now);
            if is_aborted {
                queue.remove_peer(get_peer(0));
            }
            uploads.iter().for_each(|(id, _)| queue.finish(*id, now + STEP));
        }
        queue.window as usize
    }

    #[test]
    fn window_grows_only_with_full_responses_that_use_it() {
        let min_window = *UPLOAD_WINDOW_RANGE.start();
        assert!(measure_window(16, RESPONSE_BYTES, false) > 16);
        assert_eq!(measure_window(16, 1000, false), min_window);
        assert_eq!(measure_window(1, RESPONSE_BYTES, false), min_window);
        assert_eq!(measure_window(16, RESPONSE_BYTES, true), min_window);
    }

    #[test]
    fn peer_that_left_a_response_unread_gets_one_at_a_time() {
        let (mut queue, requests) = (UploadQueue::default(), [(0, UploadClass::Backfill); 4]);
        for (id, _) in start_uploads(&mut queue, &requests, RESPONSE_BYTES, Timestamp::ZERO) {
            queue.finish(id, UNREAD_RESPONSE_TIME);
        }
        let uploads = start_uploads(&mut queue, &requests, RESPONSE_BYTES, UNREAD_RESPONSE_TIME);
        assert_eq!(uploads.len(), 1);
    }
}
