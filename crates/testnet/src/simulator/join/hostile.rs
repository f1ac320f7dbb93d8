//! The hostile history peers of `crate::hostile::history`, for chunks that have only a size.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use cassowary_history::download::MAX_PIECE_RESPONSE_BYTES;
use cassowary_history::messages::{Availability, Bitmap, HistoryQuery};
use cassowary_types::p2p::*;
use cassowary_types::{Encode, Timestamp};

use super::node::{CHUNK, History, build_chunk_query, decode_message};
use crate::hostile::history::{TICK_INTERVAL, UNREAD_REQUEST_TIMEOUT, UNREAD_REQUESTS_PER_TICK};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Attack {
    /// Announces every chunk, and sends each one byte short.
    Forge,
    Trickle,
    UnreadRequests,
}

pub struct HostilePeer {
    attack: Attack,
    pub next_tick_time: Timestamp,
    history: History,
    /// The connected peers that have sent a request, or that `holders` names.
    targets: BTreeSet<PeerId>,
    holders: Vec<PeerId>,
    request_count: u64,
}

impl HostilePeer {
    pub fn new(attack: Attack, history: History, holders: Vec<PeerId>) -> Self {
        let (next_tick_time, targets, request_count) = (Duration::ZERO, BTreeSet::new(), 0);
        Self { attack, next_tick_time, history, targets, holders, request_count }
    }

    pub fn handle_event(&mut self, event: NetworkEvent) -> Result<Option<NetworkCommand>> {
        match event {
            NetworkEvent::PeerConnected(peer) if self.holders.contains(&peer) => {
                self.targets.insert(peer);
            }
            NetworkEvent::PeerDisconnected(peer) => _ = self.targets.remove(&peer),
            NetworkEvent::Request { id, peer, body, .. } => {
                self.targets.insert(peer);
                let result = Ok(self.build_response(&decode_message(&body)?));
                return Ok(Some(NetworkCommand::Respond { id, result }));
            }
            _ => {}
        }
        Ok(None)
    }

    fn build_response(&self, query: &HistoryQuery) -> Bytes {
        let History { chunk_count, chunk_bytes } = self.history;
        if query.get_item().is_some() {
            let length = chunk_bytes - usize::from(self.attack == Attack::Forge);
            return Bytes::from_static(&CHUNK[..length]);
        }
        let chunk_count = if self.attack == Attack::UnreadRequests { 0 } else { chunk_count };
        let chunks = Bitmap::new(&(0..chunk_count).collect());
        Availability { is_downloading: true, chunks, ..Default::default() }.as_ssz_bytes().into()
    }

    pub fn poll_commands(&mut self, commands: &mut Vec<NetworkCommand>, now: Timestamp) {
        if now < self.next_tick_time {
            return;
        }
        self.next_tick_time = now + TICK_INTERVAL;
        commands.push(NetworkCommand::FindHistoryPeers);
        for peer in self.targets.iter().filter(|_| self.attack == Attack::UnreadRequests) {
            for _ in 0..UNREAD_REQUESTS_PER_TICK {
                self.request_count += 1;
                let query = build_chunk_query(self.request_count % self.history.chunk_count);
                commands.push(NetworkCommand::Request(OutboundRequest {
                    id: RequestId(self.request_count),
                    peer: *peer,
                    service: Service::History,
                    body: query.as_ssz_bytes().into(),
                    max_response_bytes: MAX_PIECE_RESPONSE_BYTES,
                    timeout: UNREAD_REQUEST_TIMEOUT,
                }));
            }
        }
    }
}
