//! One node's download, upload queue and announcer, with chunks that have only a size.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use cassowary_history::ChunkRequest;
use cassowary_history::backfill::limits::{
    MAX_ANNOUNCEMENT_INTERVAL, POLL_RETRY_INTERVAL, REQUEST_TIMEOUT,
};
use cassowary_history::backfill::{
    Action, Announcer, DownloadOptions, Inventory, Item, ItemDownload, ItemKind, PeerInventory,
    UploadClass, UploadQueue, UploadRequest,
};
use cassowary_history::download::{Failure, MAX_PIECE_RESPONSE_BYTES, Urgency};
use cassowary_history::messages::{Availability, Bitmap, HistoryQuery, MAX_AVAILABILITY_BYTES};
use cassowary_network::{ChannelId, CoreConfig, NetworkCore};
use cassowary_types::p2p::*;
use cassowary_types::{Decode, Encode, Timestamp};

use super::hostile::{Attack, HostilePeer};
use crate::hostile::history::{TRICKLE_MBIT_S, UNREAD_MBIT_S};
use crate::simulator::propagation::cluster::Workload;

pub const MAX_CHUNK_KB: u16 = 1000;
/// A typical block on the wire.
const BLOCK_BYTES: usize = 1800;
/// From a chunk's arrival until it is verified, durable and listed.
const STORE_TIME: Duration = Duration::from_millis(60);
pub static CHUNK: [u8; MAX_CHUNK_KB as usize * 1000] = [0; _];

#[derive(Clone, Copy, Default)]
pub struct History {
    pub chunk_count: u64,
    /// A response of another length is forged.
    pub chunk_bytes: usize,
}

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
    /// `--upload-limit` and `--download-limit`.
    pub limits_mbit: (Option<f64>, Option<f64>),
    hostile: Option<HostilePeer>,
    history: History,
    held: Inventory,
    download: ItemDownload,
    upload_queue: UploadQueue<Item>,
    announcer: Announcer,
    /// `None` is an availability request.
    requests: BTreeMap<RequestId, Option<Item>>,
    request_count: u64,
    unstored: VecDeque<(Timestamp, RequestId, Item)>,
    commands: Vec<NetworkCommand>,
    deadline: Timestamp,
}

impl Default for SwarmNode {
    fn default() -> Self {
        Self::new(History::default(), 0)
    }
}

pub fn build_chunk_query(index: u64) -> HistoryQuery {
    HistoryQuery::Records(ChunkRequest { index, slot_count: 0, has_branch: true })
}

pub fn decode_message<Message: Decode>(bytes: &[u8]) -> Result<Message> {
    Message::from_ssz_bytes(bytes).map_err(|error| anyhow!("a message does not decode: {error:?}"))
}

impl SwarmNode {
    fn new(history: History, seed: u64) -> Self {
        Self {
            join_time: None,
            completion_time: None,
            download_times: Vec::new(),
            uploads: Vec::new(),
            block_latencies: BTreeMap::new(),
            block_times: VecDeque::new(),
            limits_mbit: (None, None),
            hostile: None,
            history,
            held: Inventory::default(),
            download: ItemDownload::new(
                DownloadOptions { seed, ..DownloadOptions::default() },
                Urgency::Bulk,
                RequestId(1 << 40),
            ),
            upload_queue: UploadQueue::default(),
            announcer: Announcer::default(),
            requests: BTreeMap::new(),
            request_count: 0,
            unstored: VecDeque::new(),
            commands: Vec::new(),
            deadline: Timestamp::ZERO,
        }
    }

    pub fn new_holder(history: History) -> Self {
        let mut node = Self::new(history, 0);
        node.held[ItemKind::Records] = (0..history.chunk_count).collect();
        node.commands.push(NetworkCommand::AdvertiseHistory(AdvertisedHistory::Complete));
        node
    }

    pub fn new_hostile(attack: Attack, history: History, holders: Vec<PeerId>) -> Self {
        Self {
            limits_mbit: (
                (attack == Attack::Trickle).then_some(TRICKLE_MBIT_S),
                (attack == Attack::UnreadRequests).then_some(UNREAD_MBIT_S),
            ),
            hostile: Some(HostilePeer::new(attack, history, holders)),
            ..Self::new_holder(history)
        }
    }

    /// Starts or restarts the download. Only the stored chunks and the measurements remain.
    pub fn start_joining(&mut self, history: History, seed: u64, now: Timestamp) {
        let Self { join_time, completion_time, download_times, uploads, limits_mbit, held, .. } =
            std::mem::take(self);
        let mut missing = Inventory::default();
        missing[ItemKind::Records] =
            (0..history.chunk_count).filter(|it| !held[ItemKind::Records].contains(*it)).collect();
        *self = Self {
            join_time: join_time.or(Some(now)),
            completion_time,
            download_times,
            uploads,
            limits_mbit,
            held,
            commands: vec![NetworkCommand::AdvertiseHistory(AdvertisedHistory::Partial)],
            ..Self::new(history, seed)
        };
        self.download.set_missing(missing, &Inventory::default(), now);
    }

    fn handle_event(&mut self, event: NetworkEvent, now: Timestamp) -> Result<()> {
        match event {
            NetworkEvent::PeerConnected(peer) => self.download.add_peer(peer, now),
            NetworkEvent::PeerDisconnected(peer) => {
                self.download.remove_peer(peer, now);
                self.upload_queue.remove_peer(peer);
                self.announcer.remove_peer(peer);
            }
            NetworkEvent::Request { id, peer, body, account, .. } => {
                let query: HistoryQuery = decode_message(&body)?;
                match query.get_item() {
                    Some(item) => {
                        let (class, max_bytes) = (UploadClass::Backfill, MAX_PIECE_RESPONSE_BYTES);
                        let request = UploadRequest { id, peer, class, max_bytes, account };
                        self.upload_queue.push(request, item, now);
                    }
                    None => self.announcer.push(id, peer, true, now),
                }
            }
            NetworkEvent::Response { id, peer, result } => {
                match (self.requests.remove(&id), result) {
                    (Some(Some(item)), Ok(body)) => {
                        self.download.tracker.handle_response(id, [body.len(); 2], now);
                        self.download_times.push(now);
                        if body.len() == self.history.chunk_bytes {
                            self.unstored.push_back((now + STORE_TIME, id, item));
                        } else {
                            self.download.handle_failure(id, Failure::Invalid, now);
                            let (offense, reason) = (Offense::InvalidData, "forged".into());
                            self.commands.push(NetworkCommand::ReportPeer {
                                peer,
                                offense,
                                reason,
                            });
                        }
                    }
                    (Some(Some(_)), Err(error)) => {
                        self.download.handle_failure(id, Failure::from(error), now)
                    }
                    (Some(None), Ok(body)) => {
                        let claims = self.list_peer_inventory(decode_message(&body)?);
                        self.download.handle_announcement(peer, claims, now);
                    }
                    (Some(None), Err(_)) => {
                        self.download.finish_poll(peer, now + POLL_RETRY_INTERVAL)
                    }
                    (None, _) => {}
                }
            }
            NetworkEvent::ResponseFinished { id, is_delivered } => {
                self.upload_queue.finish(id, is_delivered, now)
            }
            NetworkEvent::LinkLoad(load) => {
                self.upload_queue.handle_link_load(load);
                self.download.tracker.handle_link_load(load, now);
            }
            NetworkEvent::ResponseProgress { id, received_bytes } => {
                self.download.tracker.handle_progress(id, received_bytes, now);
            }
            NetworkEvent::Gossip { .. }
            | NetworkEvent::PeerShare { .. }
            | NetworkEvent::SignedRules(_)
            | NetworkEvent::ArrivingPayloads(_) => {}
        }
        Ok(())
    }

    fn list_peer_inventory(&self, availability: Availability) -> PeerInventory {
        let mut claims = PeerInventory {
            is_downloading: availability.is_downloading,
            ..PeerInventory::default()
        };
        claims.items[ItemKind::Records] = availability.chunks.to_set(self.history.chunk_count);
        for bitmap in &availability.recent_uploads {
            claims.recent_uploads[ItemKind::Records] = bitmap.to_set(self.history.chunk_count);
        }
        claims
    }

    fn poll_downloads(&mut self, now: Timestamp) {
        while let Some((_, id, item)) = self.unstored.pop_front_if(|(time, ..)| *time <= now) {
            self.download.handle_verified(id, true, now);
            self.held.insert(item);
            self.announcer.record_change();
            if self.download.get_missing().is_empty() && self.completion_time.is_none() {
                self.completion_time = Some(now);
                self.commands.push(NetworkCommand::AdvertiseHistory(AdvertisedHistory::Complete));
            }
        }
        for action in self.download.poll_actions(now) {
            let (id, peer, query, max_response_bytes, timeout, purpose) = match action {
                Action::Poll { peer } => {
                    self.request_count += 1;
                    let (id, query) =
                        (RequestId(self.request_count), HistoryQuery::Availability(true));
                    (id, peer, query, MAX_AVAILABILITY_BYTES, MAX_ANNOUNCEMENT_INTERVAL * 2, None)
                }
                Action::Request { id, peer, piece, max_bytes, .. } => {
                    let query = build_chunk_query(piece.item.index);
                    (id, peer, query, max_bytes, REQUEST_TIMEOUT, Some(piece.item))
                }
                action => {
                    if let Action::Cancel(id) = action {
                        self.requests.remove(&id);
                    }
                    self.commands.extend(action.to_command());
                    continue;
                }
            };
            let (service, body) = (Service::History, query.as_ssz_bytes().into());
            self.requests.insert(id, purpose);
            let request = OutboundRequest { id, peer, service, body, max_response_bytes, timeout };
            self.commands.push(NetworkCommand::Request(request));
        }
    }

    fn poll_uploads(&mut self, now: Timestamp) {
        let is_downloading = !self.download.get_missing().is_empty();
        let mut send_response =
            |id, result| self.commands.push(NetworkCommand::Respond { id, result });
        while let Some((id, item)) = self.upload_queue.pop(now) {
            self.upload_queue.start_sending(id, self.history.chunk_bytes);
            self.uploads.push((now, item.index));
            if !is_downloading {
                self.announcer.record_upload(item, now);
            }
            send_response(id, Ok(Bytes::from_static(&CHUNK[..self.history.chunk_bytes])));
        }
        for (id, _) in self.upload_queue.take_refused(now) {
            send_response(id, Err(Refusal::Busy));
        }
        let (requests, recent_uploads) = self.announcer.take_due_requests(now);
        for (_, id) in requests {
            let availability = Availability {
                is_downloading,
                chunks: Bitmap::new(&self.held[ItemKind::Records]),
                recent_uploads: vec![Bitmap::new(&recent_uploads[ItemKind::Records])],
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
                let is_new = self.hostile.is_none() && !self.block_latencies.contains_key(&time);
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
            match &mut self.hostile {
                Some(hostile) => self.commands.extend(hostile.handle_event(event)?),
                None => self.handle_event(event, now)?,
            }
            self.deadline = now;
        }
        if let Some(hostile) = &mut self.hostile {
            hostile.poll_commands(&mut self.commands, now);
            self.deadline = hostile.next_tick_time;
        } else if self.deadline <= now {
            self.poll_downloads(now);
            self.poll_uploads(now);
            let deadlines = [
                self.download.get_deadline(),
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

    fn configure_core(&self, config: &mut CoreConfig) {
        (config.upload_mbit_s, config.download_mbit_s) = self.limits_mbit;
    }

    fn get_deadline(&self) -> Timestamp {
        self.block_times.front().map_or(self.deadline, |time| self.deadline.min(*time))
    }
}
