//! Decides which inbound request is served next, and which are refused as busy.
//!
//! The uplink's scheduler paces the responses. This queue hands it only `UPLOAD_BACKLOG_TIME` of
//! data, so each response arrives soon and its receiver can pass it on. A response that its peer does
//! not read is no backlog of the uplink, and delays no other.

use std::collections::BTreeMap;

use cassowary_types::p2p::{InboundId, LinkLoad, PeerId, TransferAccount};
use cassowary_types::{FairBudget, Timestamp};

use super::limits::*;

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
#[derive(Default)]
struct Flow {
    /// That of the peer's `TransferAccount` at its last request, plus the responses since.
    joining_bytes: usize,
    /// The delivered responses at `finish_time`, each weighted down by its age.
    recent_bytes: f64,
    finish_time: Timestamp,
}

impl Flow {
    fn is_joining(&self, class: UploadClass) -> bool {
        class == UploadClass::Joining && self.joining_bytes <= JOINING_BYTES
    }

    /// Returns about the bytes that the peer has read in the last `UPLOAD_BACKLOG_TIME`.
    fn get_recent_bytes(&self, now: Timestamp) -> f64 {
        let age = now.saturating_sub(self.finish_time);
        self.recent_bytes * (-age.div_duration_f64(UPLOAD_BACKLOG_TIME)).exp()
    }
}

struct Waiting<Request> {
    id: InboundId,
    max_bytes: usize,
    deadline: Timestamp,
    request: Request,
}

struct Upload {
    key: FlowKey,
    /// The response limit while the response is being read, then its length.
    held_bytes: usize,
    is_sending: bool,
}

pub struct UploadQueue<Request> {
    /// Orders the requests by the bytes that their flows have been sent.
    waiting: FairBudget<FlowKey, Waiting<Request>>,
    uploads: BTreeMap<InboundId, Upload>,
    flows: BTreeMap<FlowKey, Flow>,
    max_backlog_bytes: usize,
    /// What the uplink had room for at the last `LinkLoad`, less the responses since.
    free_backlog_bytes: usize,
    refused: Vec<(InboundId, Request)>,
}

impl<Request> Default for UploadQueue<Request> {
    fn default() -> Self {
        let (uploads, flows, refused) = Default::default();
        let waiting = FairBudget::new(usize::MAX, MAX_QUEUED_UPLOADS);
        Self {
            waiting,
            uploads,
            flows,
            max_backlog_bytes: INITIAL_UPLOAD_BACKLOG_BYTES,
            free_backlog_bytes: INITIAL_UPLOAD_BACKLOG_BYTES,
            refused,
        }
    }
}

impl<Request> UploadQueue<Request> {
    /// Queues `request`, which `pop` or `take_refused` returns.
    pub fn push(&mut self, upload: UploadRequest, request: Request, now: Timestamp) {
        let UploadRequest { id, peer, class, max_bytes, account } = upload;
        let is_new_flow = !self.flows.contains_key(&(peer, class));
        self.flows.entry((peer, class)).or_default().joining_bytes = account.joining_bytes;
        let waiting = Waiting { id, max_bytes, deadline: now + MAX_UPLOAD_QUEUE_TIME, request };
        let displaced = self.waiting.push((peer, class), waiting);
        self.refuse_requests(displaced.map(|(_, waiting)| waiting));
        if is_new_flow {
            self.waiting.penalize((peer, class), account.unread_bytes * UNREAD_COST_FACTOR);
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
        let (key, Waiting { id, max_bytes, request, .. }) =
            self.waiting.pop_matching(|key, waiting| {
                let Some(flow) = self.flows.get(&key) else { return false };
                let is_joining = flow.is_joining(key.1);
                if !(is_uplink_free || is_joining && joining_bytes < self.max_backlog_bytes) {
                    return false;
                }
                let own_uploads = self.uploads.values().filter(|upload| upload.key == key);
                let own_bytes: usize = own_uploads.map(|upload| upload.held_bytes).sum();
                // A peer holds no more memory than it reads, and no more than remains free.
                let unread_bytes = if is_joining { JOINING_UNREAD_BYTES } else { 0 };
                own_bytes <= flow.get_recent_bytes(now) as usize + unread_bytes
                    && own_bytes + waiting.max_bytes <= free_bytes
            })?;
        self.uploads.insert(id, Upload { key, held_bytes: max_bytes, is_sending: false });
        Some((id, request))
    }

    /// Records that the response to `id` was handed to the transport.
    pub fn start_sending(&mut self, id: InboundId, byte_count: usize) {
        let Some(upload) = self.uploads.get_mut(&id) else { return };
        (upload.held_bytes, upload.is_sending) = (byte_count, true);
        self.free_backlog_bytes = self.free_backlog_bytes.saturating_sub(byte_count);
        let Some(flow) = self.flows.get_mut(&upload.key) else { return };
        flow.joining_bytes += byte_count;
        let is_joining = flow.is_joining(upload.key.1);
        self.waiting.charge(upload.key, byte_count / if is_joining { JOINING_WEIGHT } else { 1 });
    }

    /// Records that the transport has sent or discarded the response to `id`.
    pub fn finish(&mut self, id: InboundId, is_delivered: bool, now: Timestamp) {
        let Some(Upload { key, held_bytes, .. }) = self.uploads.remove(&id) else { return };
        let Some(flow) = self.flows.get_mut(&key) else { return };
        if is_delivered {
            flow.recent_bytes = flow.get_recent_bytes(now) + held_bytes as f64;
            flow.finish_time = now;
        } else {
            flow.recent_bytes = 0.0;
            self.waiting.penalize(key, held_bytes * UNREAD_COST_FACTOR);
        }
    }

    /// Ends a request from `pop` that gets no response body.
    pub fn cancel(&mut self, id: InboundId) {
        self.uploads.remove(&id);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        for key in [UploadClass::Joining, UploadClass::Backfill].map(|class| (peer, class)) {
            self.flows.remove(&key);
            let requests = self.waiting.remove(key);
            self.refuse_requests(requests);
        }
    }

    /// Returns the requests to refuse as busy.
    pub fn take_refused(&mut self, now: Timestamp) -> Vec<(InboundId, Request)> {
        let expired = self.waiting.extract_oldest_if(|waiting| waiting.deadline <= now);
        self.refuse_requests(expired);
        std::mem::take(&mut self.refused)
    }

    /// Returns the number of queued requests, and the bytes being read or sent.
    pub fn get_load(&self) -> (usize, usize) {
        (self.waiting.count_items(), self.uploads.values().map(|upload| upload.held_bytes).sum())
    }

    /// Returns the time at which `take_refused` must be called again at the latest.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.waiting.iter_oldest_items().map(|(_, waiting)| waiting.deadline).min()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::time::Duration;

    use cassowary_types::Root;

    use super::UploadClass::{Backfill, Joining};
    use super::*;

    const RESPONSE_BYTES: usize = 400_000;
    const STEP: Duration = Duration::from_millis(50);

    fn get_peer(index: usize) -> PeerId {
        PeerId(Root::repeat_byte(index as u8))
    }

    fn create_request(
        id: InboundId,
        index: usize,
        class: UploadClass,
        account: TransferAccount,
    ) -> UploadRequest {
        UploadRequest {
            id,
            peer: get_peer(index),
            class,
            max_bytes: DEFAULT_RESPONSE_BYTES,
            account,
        }
    }

    /// Queues two requests for each account, and returns the accounts' indices in the order of service.
    fn list_served_peers(class: UploadClass, accounts: [TransferAccount; 2]) -> Vec<usize> {
        let (mut queue, now) = (UploadQueue::default(), Timestamp::ZERO);
        for (id, index) in (0..).map(InboundId).zip([0, 0, 1, 1]) {
            queue.push(create_request(id, index, class, accounts[index]), index, now);
        }
        Vec::from_iter(std::iter::from_fn(|| {
            let (id, index) = queue.pop(now)?;
            queue.start_sending(id, RESPONSE_BYTES);
            queue.finish(id, true, now);
            Some(index)
        }))
    }

    /// Sends one response a step. Each peer sends its number of requests a step, and never reads a
    /// response if its flag is false. Returns the responses that each peer read.
    fn count_responses(peers: &[(usize, UploadClass, bool)], step_count: u32) -> Vec<usize> {
        let mut queue = UploadQueue::default();
        let (mut counts, mut sending) = (vec![0; peers.len()], VecDeque::new());
        let mut ids = (0..).map(InboundId);
        let mut accounts = vec![TransferAccount::default(); peers.len()];
        let unread_count = peers.iter().filter(|(.., is_reading)| !is_reading).count();
        let max_count = UPLOAD_BACKLOG_TIME.div_duration_f64(STEP) as usize + 1 + unread_count;
        for now in (0..step_count).map(|step| STEP * step) {
            for (index, (request_count, class, _)) in peers.iter().enumerate() {
                for id in ids.by_ref().take(*request_count) {
                    queue.push(create_request(id, index, *class, accounts[index]), index, now);
                }
            }
            while let Some((id, index)) = queue.pop(now) {
                queue.start_sending(id, RESPONSE_BYTES);
                accounts[index].joining_bytes += RESPONSE_BYTES;
                sending.extend(peers[index].2.then_some((id, index)));
            }
            if let Some((id, index)) = sending.pop_front() {
                queue.finish(id, true, now);
                counts[index] += 1;
            }
            queue.handle_link_load(LinkLoad {
                upload_rate: Some(RESPONSE_BYTES as f64 / STEP.as_secs_f64()),
                queued_upload_bytes: sending.len() * RESPONSE_BYTES,
                queueing_delay: None,
            });
            queue.take_refused(now);
            let (queued_count, byte_count) = queue.get_load();
            assert!(queued_count <= MAX_QUEUED_UPLOADS && byte_count <= max_count * RESPONSE_BYTES);
        }
        counts
    }

    #[test]
    fn flooding_peers_get_no_more_than_a_modest_one() {
        let mut peers = vec![(3, Backfill, true); 19];
        peers.push((1, Backfill, true));
        let counts = count_responses(&peers, 1200);
        assert!(counts.iter().all(|count| (55..=65).contains(count)), "{counts:?}");
    }

    #[test]
    fn peers_that_never_read_hold_one_response_and_leave_the_upload_to_the_others() {
        let mut peers = vec![(4, Backfill, false); 12];
        peers.push((2, Backfill, true));
        let counts = count_responses(&peers, 1200);
        assert!(counts[12] > 1190, "{counts:?}");
    }

    #[test]
    fn peer_whose_response_was_discarded_gets_one_at_a_time() {
        for (is_delivered, expected_count) in [(true, 3), (false, 1)] {
            let (mut queue, now) = (UploadQueue::default(), Timestamp::ZERO);
            queue.free_backlog_bytes = usize::MAX;
            for id in (0..12).map(InboundId) {
                queue.push(create_request(id, 0, Backfill, Default::default()), (), now);
            }
            let start_response = |queue: &mut UploadQueue<()>| {
                queue
                    .pop(now)
                    .map(|(id, ())| id)
                    .inspect(|id| queue.start_sending(*id, RESPONSE_BYTES))
            };
            for is_delivered in [true, is_delivered] {
                let id = start_response(&mut queue).unwrap();
                queue.finish(id, is_delivered, now);
            }
            assert_eq!(std::iter::from_fn(|| start_response(&mut queue)).count(), expected_count);
        }
    }

    #[test]
    fn peer_that_left_a_response_unread_is_served_last_after_reconnecting() {
        let unread = TransferAccount { unread_bytes: RESPONSE_BYTES, ..Default::default() };
        assert_eq!(list_served_peers(Backfill, [unread, Default::default()]), [1, 1, 0, 0]);
    }

    #[test]
    fn reconnection_does_not_renew_the_weight_of_a_joiner() {
        let joined = TransferAccount { joining_bytes: JOINING_BYTES, ..Default::default() };
        assert_eq!(list_served_peers(Joining, [Default::default(); 2]), [0, 1, 0, 1]);
        assert_eq!(list_served_peers(Joining, [joined, Default::default()]), [0, 1, 1, 0]);
    }

    #[test]
    fn joining_peer_passes_backfill_until_it_has_received_a_state() {
        let peers = [(2, Joining, true), (2, Backfill, true), (2, Backfill, true)];
        let counts = count_responses(&peers, 60);
        assert!(counts[0] > counts[1] + counts[2], "{counts:?}");
        let counts = count_responses(&peers, 1200);
        assert!(counts[0] <= counts[1] + JOINING_BYTES / RESPONSE_BYTES + 1, "{counts:?}");
    }
}
