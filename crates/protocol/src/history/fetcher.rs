//! Fetches single blocks and payloads for reads, from the peers that the caller names. The results are verified
//! against this node's records, and are not stored.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_history::backfill::{DownloadOptions, Part};
use cassowary_history::download::{
    Failure, MAX_PIECE_RESPONSE_BYTES, NewRequest, Offer, RequestTracker, RequestedData, Selection,
    TrackerEvent, TrackerOptions, Urgency,
};
use cassowary_history::{ChunkDecoder, HistoryAnchor, VerifiedBlocks};
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::memory::PoolLimit;
use cassowary_types::p2p::{NetworkCommand, PeerId, RequestError, RequestId};
use cassowary_types::{SignedBeaconBlock, Timestamp};

use super::assemblies::{Assemblies, FetchTarget, VerifiedPiece};
use super::outbox::Outbox;
use super::transfer::{PieceRequest, VerifiedItem, build_part_query};

/// No request to a peer that has delivered is repeated sooner.
const MIN_HEDGING_DELAY: Duration = Duration::from_millis(250);
const MAX_REQUESTS: usize = 32;
/// The holders that may get a target's next request beside those that have had one. They are the first in the
/// caller's order, and the tracker prefers the faster.
const NEXT_HOLDER_COUNT: usize = 2;
/// The guarantee holds a whole payload from a 0.5.3 peer.
const RESERVED_POOL: PoolLimit = PoolLimit {
    guaranteed_bytes: MAX_PAYLOAD_BYTES.next_power_of_two() + 2 * MAX_PIECE_RESPONSE_BYTES,
    max_bytes: 2 * MAX_REQUESTS * MAX_PIECE_RESPONSE_BYTES,
};

#[derive(Debug)]
pub enum Fetched {
    /// All blocks of the request.
    Blocks(Vec<SignedBeaconBlock>),
    /// The encoded envelope.
    Payload(Bytes),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct FetchPiece {
    target: FetchTarget,
    part: Option<Part>,
}

impl RequestedData for FetchPiece {
    fn overlaps(&self, other: &Self) -> bool {
        self == other
    }
}

struct Fetch {
    target: FetchTarget,
    holders: Vec<PeerId>,
    asked_peers: BTreeSet<PeerId>,
    /// They are not asked again.
    refusing_peers: BTreeSet<PeerId>,
    /// When it began, or a piece of it last arrived.
    progress_time: Timestamp,
}

pub struct Fetcher {
    pub(super) tracker: RequestTracker<FetchPiece>,
    /// The oldest first.
    fetches: Vec<Fetch>,
    assemblies: Assemblies,
    next_request_id: u64,
    results: Vec<(FetchTarget, Fetched)>,
}

impl Fetcher {
    pub(super) fn new(options: DownloadOptions, first_request_id: RequestId) -> Self {
        let tracker = RequestTracker::new(TrackerOptions {
            urgency: Urgency::Interactive,
            min_delay: MIN_HEDGING_DELAY,
            max_active_count: MAX_REQUESTS,
            max_request_count: MAX_REQUESTS,
            max_response_bytes: MAX_PIECE_RESPONSE_BYTES,
            pool: RESERVED_POOL,
            download_mbit_s: options.download_mbit_s,
            seed: options.seed,
        });
        let (fetches, assemblies, results) = Default::default();
        Self { tracker, fetches, assemblies, next_request_id: first_request_id.0, results }
    }

    /// Starts to fetch `target`, or replaces its candidates. `holders` are connected peers, the best first. The
    /// records must show that the target has a block or an included payload.
    pub fn set_holders(&mut self, target: FetchTarget, holders: Vec<PeerId>, now: Timestamp) {
        if self.find_fetch(target).is_none() {
            let (holders, asked_peers, refusing_peers) = Default::default();
            self.fetches.push(Fetch {
                target,
                holders,
                asked_peers,
                refusing_peers,
                progress_time: now,
            });
        }
        holders.iter().for_each(|peer| self.tracker.add_source(*peer, now));
        if let Some(fetch) = self.find_fetch(target) {
            fetch.holders = holders;
        }
    }

    /// Lets the holders that have refused `target` be asked again.
    pub fn forget_refusals(&mut self, target: FetchTarget) {
        if let Some(fetch) = self.find_fetch(target) {
            fetch.asked_peers.retain(|peer| !fetch.refusing_peers.contains(peer));
            fetch.refusing_peers.clear();
        }
    }

    pub fn cancel(&mut self, target: FetchTarget) {
        self.fetches.retain(|fetch| fetch.target != target);
        self.assemblies.retain(|other| other != target);
    }

    /// Returns whether all holders of `target` have refused it, or no piece of it has arrived for a while.
    pub fn needs_holders(&self, target: FetchTarget, now: Timestamp) -> bool {
        self.fetches.iter().filter(|fetch| fetch.target == target).any(|fetch| {
            now >= fetch.progress_time + MIN_HEDGING_DELAY
                || fetch.holders.iter().all(|peer| fetch.refusing_peers.contains(peer))
        })
    }

    /// Returns the targets that have arrived. Each ends its fetch.
    pub fn take_results(&mut self) -> Vec<(FetchTarget, Fetched)> {
        std::mem::take(&mut self.results)
    }

    fn find_fetch(&mut self, target: FetchTarget) -> Option<&mut Fetch> {
        self.fetches.iter_mut().find(|fetch| fetch.target == target)
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        self.tracker.get_deadline().filter(|_| !self.fetches.is_empty())
    }

    pub(super) fn remove_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.tracker.remove_peer(peer, now);
        for fetch in &mut self.fetches {
            fetch.holders.retain(|holder| *holder != peer);
            fetch.asked_peers.remove(&peer);
        }
    }

    pub(super) fn handle_response(
        &mut self,
        request: PieceRequest,
        result: Result<Bytes, RequestError>,
        outbox: &mut Outbox,
        now: Timestamp,
    ) {
        let id = request.id;
        let state = (&mut self.tracker, &self.assemblies);
        if let Err(failure) = request.handle_response(result, state, outbox, now) {
            self.handle_failure(id, failure, now);
        }
    }

    /// Many of the candidates do not claim the target, so a refusal does not delay their other requests.
    pub(super) fn handle_failure(&mut self, id: RequestId, failure: Failure, now: Timestamp) {
        let Some((peer, &FetchPiece { target, .. })) = self.tracker.get_request(id) else { return };
        let is_refusal = failure == Failure::Unavailable;
        self.tracker.handle_failure(id, if is_refusal { Failure::Obsolete } else { failure }, now);
        if let Some(fetch) = self.find_fetch(target).filter(|_| is_refusal) {
            fetch.refusing_peers.insert(peer);
        }
    }

    pub(super) fn handle_verified(
        &mut self,
        id: RequestId,
        piece: (VerifiedPiece, usize),
        now: Timestamp,
    ) {
        let Some(FetchPiece { target, .. }) = self.tracker.handle_verified(id, now) else { return };
        let Some(fetch) = self.find_fetch(target) else { return };
        fetch.progress_time = now;
        let item = self.assemblies.add_piece(Some(target), piece, now);
        if let Some(fetched) = item.and_then(|item| extract_target(target, item)) {
            self.cancel(target);
            self.results.push((target, fetched));
        }
    }

    pub(super) fn poll(
        &mut self,
        anchor: Option<&Arc<HistoryAnchor>>,
        outbox: &mut Outbox,
        now: Timestamp,
    ) {
        let tracker = &self.tracker;
        let has_request = |target| tracker.iter_subjects().any(|piece| piece.target == target);
        let next_parts = self.assemblies.poll_next_parts(has_request, now);
        let list_pieces = |target, is_legacy: bool| {
            let parts = next_parts.iter().find(|(other, _)| *other == target && !is_legacy);
            let parts = parts.map_or(vec![None], |(_, it)| it.iter().copied().map(Some).collect());
            parts.into_iter().map(move |part| FetchPiece { target, part })
        };
        let is_needed = |piece: &FetchPiece| {
            self.fetches.iter().any(|fetch| fetch.target == piece.target)
                && list_pieces(piece.target, piece.part.is_none()).any(|other| other == *piece)
        };
        self.tracker.cancel_requests(|piece| !is_needed(piece), now);
        let mut has_sent = true;
        while let Some(anchor) = anchor.filter(|_| has_sent && !self.fetches.is_empty()) {
            has_sent = false;
            let next_holders = Vec::from_iter(self.fetches.iter().map(|fetch| {
                let holders = fetch.holders.iter().copied().filter(|peer| {
                    !fetch.asked_peers.contains(peer) && self.tracker.is_available(*peer, now)
                });
                Vec::from_iter(holders.take(NEXT_HOLDER_COUNT))
            }));
            self.tracker.send_requests(now, |offer: &Offer<FetchPiece>| {
                let (peer, max_bytes) = (offer.peer, offer.max_bytes);
                if self.fetches.iter().all(|fetch| !fetch.holders.contains(&peer)) {
                    return Selection::Exhausted;
                }
                let is_legacy = outbox.legacy_peers.contains(&peer);
                let fetches = self.fetches.iter().zip(&next_holders).filter(|(fetch, next)| {
                    (fetch.asked_peers.contains(&peer) || next.contains(&peer))
                        && !fetch.refusing_peers.contains(&peer)
                });
                let is_among = |piece: &FetchPiece, others: &[&FetchPiece]| {
                    let is_same = |other: &&FetchPiece| piece.part.is_none() || *other == piece;
                    others.iter().filter(|other| other.target == piece.target).any(is_same)
                };
                let pieces = fetches.flat_map(|(fetch, _)| list_pieces(fetch.target, is_legacy));
                let pieces = pieces.filter(|piece| !is_among(piece, offer.reserved));
                let Some(piece) = pieces.min_by_key(|piece| is_among(piece, offer.slow)) else {
                    return Selection::Blocked;
                };
                for fetch in self.fetches.iter_mut().filter(|fetch| fetch.target == piece.target) {
                    has_sent |= fetch.asked_peers.insert(peer);
                }
                let id = RequestId(self.next_request_id);
                self.next_request_id += 1;
                let (query, target) =
                    (build_part_query(piece.target, piece.part), Some(piece.target));
                let anchor = anchor.clone();
                PieceRequest { id, peer, is_read: true, target, query, anchor, max_bytes }
                    .send(offer.target_bytes, outbox);
                Selection::Request(NewRequest { id, subject: piece, max_bytes })
            });
            if has_sent {
                // Further holders have become eligible.
                self.tracker.invalidate_offers();
            }
        }
        for event in self.tracker.take_events() {
            match event {
                TrackerEvent::Cancelled(id) => {
                    outbox.send_command(NetworkCommand::CancelRequest(id))
                }
                TrackerEvent::Proven { peer } => {
                    outbox.send_command(NetworkCommand::ReportHistorySource(peer));
                }
                TrackerEvent::Failed { .. } => {}
            }
        }
    }
}

fn extract_target(target: FetchTarget, item: VerifiedItem) -> Option<Fetched> {
    Some(match (target, item) {
        (FetchTarget::Blocks(_), VerifiedItem::Blocks(_, pieces)) => {
            Fetched::Blocks(pieces.iter().flat_map(VerifiedBlocks::decode_blocks).collect())
        }
        (FetchTarget::Blocks(request), VerifiedItem::Chunk(chunk)) => {
            let chunk_request = chunk.get_records().get_summary().get_request();
            let decoder = ChunkDecoder::new(chunk_request, chunk.get_body()).ok()?;
            let mut blocks = Vec::new();
            let add_block = |block| {
                blocks.push(block);
                Ok(())
            };
            decoder.visit_blocks(|slot| request.get_slots().contains(&slot), add_block).ok()?;
            Fetched::Blocks(blocks)
        }
        (FetchTarget::Payload(_), VerifiedItem::Payloads(payloads)) => {
            Fetched::Payload(payloads.get_envelopes().first()?.2.clone())
        }
        _ => return None,
    })
}
