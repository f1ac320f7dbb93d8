//! One node's backfill scheduler, upload queue and announcer, with chunks that have only a size.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use cassowary_history::ChunkRequest;
use cassowary_history::backfill::limits::{MAX_ANNOUNCEMENT_INTERVAL, MIN_ANNOUNCEMENT_INTERVAL};
use cassowary_history::backfill::{
    Action, Announcer, Claims, Failure, Inventory, Item, ItemKind, Scheduler, SchedulerOptions,
    Ticket, UploadClass, UploadQueue, UploadRequest,
};
use cassowary_history::messages::{Availability, Bitmap, HistoryQuery, MAX_AVAILABILITY_BYTES};
use cassowary_network::{ChannelId, NetworkCore};
use cassowary_types::p2p::*;
use cassowary_types::{Decode, Encode, Timestamp};

use crate::simulator::propagation::cluster::Workload;

pub const CHUNK_BYTES: usize = 400_000;
/// A typical block on the wire.
const BLOCK_BYTES: usize = 1800;
/// From a chunk's arrival until it is verified, durable and listed.
const STORE_TIME: Duration = Duration::from_millis(60);
static CHUNK: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];

pub struct SwarmNode {
    pub join_time: Option<Timestamp>,
    pub completion_time: Option<Timestamp>,
    /// When the node received each chunk.
    pub download_times: Vec<Timestamp>,
    /// The start and the chunk index of each upload.
    pub uploads: Vec<(Timestamp, u64)>,
    /// The publication time and the latency of each received block.
    pub block_latencies: BTreeMap<Timestamp, Duration>,
    /// When this node publishes blocks.
    pub block_times: VecDeque<Timestamp>,
    chunk_count: u64,
    held: Inventory,
    scheduler: Scheduler,
    upload_queue: UploadQueue<Item>,
    announcer: Announcer,
    /// `None` is an availability request.
    requests: BTreeMap<RequestId, Option<(Ticket, Item)>>,
    request_count: u64,
    unstored: VecDeque<(Timestamp, Ticket, Item)>,
    commands: Vec<NetworkCommand>,
    deadline: Timestamp,
}

impl Default for SwarmNode {
    fn default() -> Self {
        Self::new(0, 0)
    }
}

fn decode_message<Message: Decode>(bytes: &[u8]) -> Result<Message> {
    Message::from_ssz_bytes(bytes).map_err(|error| anyhow!("a message does not decode: {error:?}"))
}

impl SwarmNode {
    fn new(chunk_count: u64, seed: u64) -> Self {
        Self {
            join_time: None,
            completion_time: None,
            download_times: Vec::new(),
            uploads: Vec::new(),
            block_latencies: BTreeMap::new(),
            block_times: VecDeque::new(),
            chunk_count,
            held: Inventory::default(),
            scheduler: Scheduler::new(SchedulerOptions { seed, ..SchedulerOptions::default() }),
            upload_queue: UploadQueue::default(),
            announcer: Announcer::default(),
            requests: BTreeMap::new(),
            request_count: 0,
            unstored: VecDeque::new(),
            commands: Vec::new(),
            deadline: Timestamp::ZERO,
        }
    }

    pub fn new_holder(chunk_count: u64) -> Self {
        let mut node = Self::new(chunk_count, 0);
        node.held[ItemKind::Chunk] = (0..chunk_count).collect();
        node.commands.push(NetworkCommand::AdvertiseHistory(HistoryCoverage::Complete));
        node
    }

    pub fn new_joiner(chunk_count: u64, seed: u64, now: Timestamp) -> Self {
        let (mut node, mut missing) = (Self::new(chunk_count, seed), Inventory::default());
        missing[ItemKind::Chunk] = (0..chunk_count).collect();
        node.scheduler.set_missing(missing);
        node.commands.push(NetworkCommand::AdvertiseHistory(HistoryCoverage::Partial));
        Self { join_time: Some(now), ..node }
    }

    fn handle_event(&mut self, event: NetworkEvent, now: Timestamp) -> Result<()> {
        match event {
            NetworkEvent::PeerConnected(peer) => self.scheduler.add_peer(peer, now),
            NetworkEvent::PeerDisconnected(peer) => {
                self.scheduler.remove_peer(peer);
                self.upload_queue.remove_peer(peer);
                self.announcer.remove_peer(peer);
            }
            NetworkEvent::Request { id, peer, body, account, .. } => {
                let query: HistoryQuery = decode_message(&body)?;
                match query.get_item() {
                    Some(item) => {
                        let (class, max_bytes) = (UploadClass::Backfill, CHUNK_BYTES);
                        let request = UploadRequest { id, peer, class, max_bytes, account };
                        self.upload_queue.push(request, item, now);
                    }
                    None => self.announcer.push(id, peer, true, now),
                }
            }
            NetworkEvent::Response { id, peer, result } => {
                match (self.requests.remove(&id), result) {
                    (Some(Some((ticket, item))), Ok(_)) => {
                        self.scheduler.handle_response(ticket, CHUNK_BYTES, now);
                        self.unstored.push_back((now + STORE_TIME, ticket, item));
                        self.download_times.push(now);
                    }
                    (Some(Some((ticket, _))), Err(error)) => {
                        self.scheduler.handle_failure(ticket, Failure::from(error), now)
                    }
                    (Some(None), result) => {
                        self.scheduler.finish_poll(peer, now + MIN_ANNOUNCEMENT_INTERVAL);
                        if let Ok(body) = result {
                            self.scheduler
                                .set_claims(peer, self.list_claims(decode_message(&body)?));
                        }
                    }
                    (None, _) => {}
                }
            }
            NetworkEvent::ResponseFinished { id, is_delivered } => {
                self.upload_queue.finish(id, is_delivered, now)
            }
            NetworkEvent::LinkLoad(load) => {
                self.upload_queue.handle_link_load(load);
                self.scheduler.handle_link_load(load, now);
            }
            NetworkEvent::Gossip { .. } => {}
        }
        Ok(())
    }

    fn list_claims(&self, availability: Availability) -> Claims {
        let mut claims =
            Claims { is_downloading: availability.is_downloading, ..Claims::default() };
        claims.items[ItemKind::Chunk] = availability.chunks.to_set(self.chunk_count);
        for bitmap in &availability.recent_uploads {
            claims.recent_uploads[ItemKind::Chunk] = bitmap.to_set(self.chunk_count);
        }
        claims
    }

    fn poll_downloads(&mut self, now: Timestamp) {
        while let Some((_, ticket, item)) = self.unstored.pop_front_if(|(time, ..)| *time <= now) {
            self.scheduler.handle_stored(ticket, now);
            self.held.insert(item);
            self.announcer.record_change();
            if self.scheduler.get_missing().is_empty() && self.completion_time.is_none() {
                self.completion_time = Some(now);
                self.commands.push(NetworkCommand::AdvertiseHistory(HistoryCoverage::Complete));
            }
        }
        for action in self.scheduler.poll_actions(now) {
            let (peer, query, max_response_bytes, timeout, purpose) = match action {
                Action::Poll { peer } => {
                    let timeout = MAX_ANNOUNCEMENT_INTERVAL * 2;
                    (peer, HistoryQuery::Availability(true), MAX_AVAILABILITY_BYTES, timeout, None)
                }
                Action::Request { ticket, peer, item, max_bytes, timeout } => {
                    let request =
                        ChunkRequest { index: item.index, slot_count: 0, has_branch: true };
                    (peer, HistoryQuery::Chunk(request), max_bytes, timeout, Some((ticket, item)))
                }
                action => {
                    self.commands.extend(action.to_peer_command());
                    continue;
                }
            };
            self.request_count += 1;
            let (id, service, body) =
                (RequestId(self.request_count), Service::History, query.as_ssz_bytes().into());
            self.requests.insert(id, purpose);
            let request = OutboundRequest { id, peer, service, body, max_response_bytes, timeout };
            self.commands.push(NetworkCommand::Request(request));
        }
    }

    fn poll_uploads(&mut self, now: Timestamp) {
        let is_downloading = !self.scheduler.get_missing().is_empty();
        let mut send_response =
            |id, result| self.commands.push(NetworkCommand::Respond { id, result });
        while let Some((id, item)) = self.upload_queue.pop(now) {
            self.upload_queue.start_sending(id, CHUNK_BYTES);
            self.uploads.push((now, item.index));
            if !is_downloading {
                self.announcer.record_upload(item, now);
            }
            send_response(id, Ok(Bytes::from_static(&CHUNK)));
        }
        for (id, _) in self.upload_queue.take_refused(now) {
            send_response(id, Err(Refusal::Busy));
        }
        let (requests, recent_uploads) = self.announcer.take_due_requests(now);
        for (_, id) in requests {
            let availability = Availability {
                is_downloading,
                chunks: Bitmap::new(&self.held[ItemKind::Chunk]),
                recent_uploads: vec![Bitmap::new(&recent_uploads[ItemKind::Chunk])],
                ..Availability::default()
            };
            send_response(id, Ok(availability.as_ssz_bytes().into()));
        }
    }

    /// A block consists of its publication time. Returns whether a command was sent.
    fn relay_blocks(&mut self, core: &mut NetworkCore, now: Timestamp) -> bool {
        let mut commands = Vec::new();
        while let Some(event) = core.poll_event(ChannelId::Live) {
            if let NetworkEvent::Gossip { id, body, .. } = event
                && let Some(bytes) = body.first_chunk()
            {
                let time = Duration::from_nanos(u64::from_le_bytes(*bytes));
                let is_new = !self.block_latencies.contains_key(&time);
                self.block_latencies.entry(time).or_insert(now - time);
                let verdict = if is_new { Verdict::Accept } else { Verdict::Ignore };
                commands.push(NetworkCommand::ReportVerdict { id, verdict });
            }
        }
        while self.block_times.pop_front_if(|time| *time <= now).is_some() {
            let body = (now.as_nanos() as u64).to_le_bytes().repeat(BLOCK_BYTES / 8).into();
            commands.push(NetworkCommand::Publish { topic: Topic::Block, body });
        }
        let has_sent = !commands.is_empty();
        commands.into_iter().for_each(|command| core.handle_command(ChannelId::Live, command, now));
        has_sent
    }
}

impl Workload for SwarmNode {
    fn run_step(&mut self, core: &mut NetworkCore, now: Timestamp) -> Result<bool> {
        while let Some(event) = core.poll_event(ChannelId::History) {
            self.handle_event(event, now)?;
            self.deadline = now;
        }
        if self.deadline <= now {
            self.poll_downloads(now);
            self.poll_uploads(now);
            let deadlines = [
                self.scheduler.get_deadline(),
                self.upload_queue.get_deadline(),
                self.announcer.get_deadline(),
                self.unstored.front().map(|(time, ..)| *time),
            ];
            self.deadline = deadlines.into_iter().flatten().min().unwrap_or(Timestamp::MAX);
        }
        let has_sent = self.relay_blocks(core, now) || !self.commands.is_empty();
        self.commands.drain(..).for_each(|it| core.handle_command(ChannelId::History, it, now));
        Ok(has_sent)
    }

    fn get_deadline(&self) -> Timestamp {
        self.block_times.front().map_or(self.deadline, |time| self.deadline.min(*time))
    }
}
