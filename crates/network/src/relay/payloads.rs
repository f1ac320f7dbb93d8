//! Payload transfers.
//!
//! A payload's header spreads like a block. Each node asks the peer that sent the header first for
//! all pieces, which that peer forwards as they arrive. The requests thus overlap with the spread,
//! and a node receives one copy. If the pieces stop, the node turns to a peer that has them all.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::p2p::Topic;
use cassowary_types::{Decode, Encode, MAX_PIECE_COUNT, PayloadHeader, Timestamp};
use metrics::counter;

use super::assembly::Assembly;
use super::peers::{Peer, PeerIndex};
use super::wire::{ContentId, Frame, PieceSet, compute_content_id, get_topic_mask};
use super::{Relay, RelayAction, Tuning, Violation};
use crate::limits::*;

/// A shorter delay of a header is not worth its wake-up.
const MIN_HEADER_DELAY: Duration = Duration::from_millis(30);
/// The longest delay, which adds to each hop where the early receivers are silent.
const MAX_HEADER_DELAY: Duration = Duration::from_millis(200);

/// A source that is slower than this on average stalls, so trickling pieces holds nobody for long.
const TIME_PER_PIECE: Duration = Duration::from_millis(20);
/// A larger payload keeps the cores and links before an honest source busy for longer.
const QUEUEING_TIME_PER_PIECE: Duration = Duration::from_millis(3);
/// A larger payload mostly stalls because cores are busy, and more queries then make it slower.
const MAX_WIDELY_QUERIED_BYTES: usize = 1 << 20;

/// What one peer has asked of one payload.
#[derive(Default)]
struct Upload {
    requested: PieceSet,
    sent: PieceSet,
    awaits_completion: bool,
}

pub(super) struct Transfer {
    assembly: Assembly,
    /// The header is valid. Until then, pieces are only stored.
    is_accepted: bool,
    source: Option<PeerIndex>,
    /// Peers that have every piece and have not been the source.
    holders: Vec<PeerIndex>,
    /// Peers that have answered a query, so that none is the source twice.
    responders: Vec<PeerIndex>,
    queried: Vec<PeerIndex>,
    uploads: BTreeMap<PeerIndex, Upload>,
    updated_at: Timestamp,
    /// When the source counts as stalled. `None` if no piece is awaited.
    stalls_at: Option<Timestamp>,
    stall_count: u32,
    is_stalled: bool,
    /// A piece has arrived since the last change of `source`.
    has_source_sent: bool,
    /// The peers that get the header only at `delay_ends_at`.
    pub delayed_peers: Vec<PeerIndex>,
    delay_ends_at: Option<Timestamp>,
}

impl Transfer {
    fn new(assembly: Assembly, now: Timestamp) -> Self {
        Self {
            assembly,
            is_accepted: false,
            source: None,
            holders: Vec::new(),
            responders: Vec::new(),
            queried: Vec::new(),
            uploads: BTreeMap::new(),
            updated_at: now,
            stalls_at: None,
            stall_count: 0,
            is_stalled: false,
            has_source_sent: false,
            delayed_peers: Vec::new(),
            delay_ends_at: None,
        }
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.stalls_at.into_iter().chain(self.delay_ends_at).min()
    }

    /// Doubles with each stall, so that a slow network does not add load to itself.
    fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout * (1 << self.stall_count.min(3))
    }

    fn restart_timer(&mut self, timeout: Duration, now: Timestamp) {
        let is_waiting = self.is_accepted && !self.assembly.is_complete();
        self.stalls_at = is_waiting.then(|| now + self.scale_timeout(timeout));
    }

    /// A source that withholds a payload sends no piece at all, which shows soon after a round trip.
    fn start_source_timer(&mut self, tuning: &Tuning, source: Option<&Peer>, now: Timestamp) {
        let queueing_time = QUEUEING_TIME_PER_PIECE * self.assembly.get_frames().len() as u32;
        // The round trip within a host says nothing about the link on which the source waits.
        let source = source.filter(|peer| !peer.is_colocated);
        let round_trip = source.and_then(|peer| peer.round_trip).unwrap_or(tuning.piece_timeout);
        let timeout = round_trip + tuning.first_piece_timeout + queueing_time;
        self.has_source_sent = false;
        self.restart_timer(timeout.min(tuning.piece_timeout), now);
    }

    /// A source's first piece earns it the whole `timeout`, and each later one `TIME_PER_PIECE`.
    fn extend_timer(&mut self, timeout: Duration, now: Timestamp) {
        let previous = self.stalls_at.filter(|_| self.has_source_sent);
        let limit = previous.map(|time| time + self.scale_timeout(TIME_PER_PIECE));
        self.has_source_sent = true;
        self.restart_timer(timeout, now);
        self.stalls_at = self.stalls_at.map(|time| time.min(limit.unwrap_or(time)));
    }
}

pub(super) fn decode_header(body: &[u8]) -> Option<PayloadHeader> {
    PayloadHeader::from_ssz_bytes(body).ok().filter(PayloadHeader::is_well_formed)
}

impl Relay {
    pub(super) fn count_payload_bytes(&self) -> usize {
        self.transfers.values().map(|transfer| transfer.assembly.get_byte_count()).sum()
    }

    /// Stores the pieces of the local `envelope`, and returns its encoded header.
    pub(super) fn split_payload(&mut self, envelope: &Bytes, now: Timestamp) -> Option<Bytes> {
        let header = PayloadHeader::from_envelope_bytes(envelope)?;
        let body = header.as_ssz_bytes();
        let id = compute_content_id(Topic::PayloadHeader, &body);
        let assembly = Assembly::from_envelope(id, header, envelope);
        let uploads = self.transfers.remove(&id).map(|old| old.uploads).unwrap_or_default();
        self.insert_transfer(
            id,
            Transfer { is_accepted: true, uploads, ..Transfer::new(assembly, now) },
        );
        self.serve_uploads(id, None);
        Some(body.into())
    }

    /// Evicts unvalidated transfers first, and only those for an unvalidated one.
    fn insert_transfer(&mut self, id: ContentId, transfer: Transfer) {
        while self.transfers.len() >= MAX_PAYLOAD_TRANSFERS
            || self.count_payload_bytes() + transfer.assembly.get_byte_count()
                > MAX_CACHED_PAYLOAD_BYTES
        {
            let ranks = self.transfers.iter().map(|(id, it)| (it.is_accepted, it.updated_at, *id));
            match ranks.min() {
                Some((is_accepted, _, id)) if transfer.is_accepted || !is_accepted => {
                    self.transfers.remove(&id);
                }
                _ => return,
            }
        }
        self.transfers.insert(id, transfer);
    }

    /// Starts the download for the valid header `id`. Returns whether the header is forwarded now.
    pub(super) fn start_transfer(&mut self, id: ContentId, now: Timestamp) -> bool {
        let Some(message) = self.messages.get(id) else { return false };
        let source = message.senders.iter().copied().find(|it| self.peers.contains_key(it));
        if !self.transfers.contains_key(&id) {
            let Some(header) = decode_header(&message.body) else { return false };
            let transfer = Transfer::new(Assembly::new(header), now);
            self.insert_transfer(id, Transfer { is_accepted: true, ..transfer });
        } else if self.transfers.get(&id).is_some_and(|transfer| transfer.is_accepted) {
            return true;
        }
        let Some(transfer) = self.transfers.get_mut(&id) else { return false };
        (transfer.is_accepted, transfer.source) = (true, source);
        let peer = source.and_then(|index| self.peers.get(&index));
        transfer.start_source_timer(&self.config.tuning, peer, now);
        let pieces = transfer.assembly.get_missing_pieces();
        if transfer.assembly.is_complete() {
            self.finish_transfer(id, source, now);
            return true;
        }
        source.inspect(|index| self.send_frame(*index, &Frame::RequestPieces { id, pieces }));
        if self.config.forwards_pieces && source.is_some_and(|index| self.is_colocated(index)) {
            self.delay_header(id, now);
        }
        self.config.forwards_pieces
    }

    /// A header outruns the pieces. If every node of a host forwarded it at once, the first hosts
    /// would each have to upload dozens of copies.
    fn delay_header(&mut self, id: ContentId, now: Timestamp) {
        let byte_count = self.transfers.get(&id).map_or(0, |it| it.assembly.get_byte_count());
        let delay = self.config.tuning.header_delay_per_megabyte * byte_count as u32 / 1_000_000;
        if delay < MIN_HEADER_DELAY {
            return;
        }
        let peers = self.select_delayed_peers();
        if let Some(transfer) = self.transfers.get_mut(&id).filter(|_| !peers.is_empty()) {
            transfer.delayed_peers = peers;
            transfer.delay_ends_at = Some(now + delay.min(MAX_HEADER_DELAY));
        }
    }

    pub(super) fn forward_delayed_headers(&mut self, now: Timestamp) {
        let mut headers = Vec::new();
        for (id, transfer) in &mut self.transfers {
            if transfer.delay_ends_at.take_if(|time| *time <= now).is_some() {
                transfer.delayed_peers.clear();
                headers.push((*id, Vec::new()));
            }
        }
        if !headers.is_empty() {
            self.forward_messages(&headers);
        }
    }

    fn finish_transfer(&mut self, id: ContentId, sender: Option<PeerIndex>, now: Timestamp) {
        let peer = sender.and_then(|index| self.peers.get(&index)).map(|peer| peer.id);
        // Without a connected sender, the chain's own repair fetches the payload.
        if let (Some(transfer), Some(peer)) = (self.transfers.get_mut(&id), peer) {
            let envelope = transfer.assembly.take_envelope(&self.buffers);
            self.deliver_payload(peer, id, envelope, now);
        }
    }

    pub(super) fn handle_piece(
        &mut self,
        sender: PeerIndex,
        (id, index): (ContentId, usize),
        frame: Bytes,
        now: Timestamp,
    ) -> Result<(), Violation> {
        // The publisher sends the pieces right behind the header, before its verdict.
        if !self.transfers.contains_key(&id)
            && let Some(message) = self.messages.get(id)
            && message.topic == Topic::PayloadHeader
            && !message.is_accepted
            && let Some(header) = decode_header(&message.body)
        {
            self.insert_transfer(id, Transfer::new(Assembly::new(header), now));
        }
        let Some(transfer) = self.transfers.get_mut(&id) else { return Ok(()) };
        if !transfer
            .assembly
            .add_piece(index, frame, &self.buffers)
            .ok_or(Violation::InvalidPiece)?
        {
            counter!("cassowary_relay_duplicate_pieces_total").increment(1);
            return Ok(());
        }
        (transfer.updated_at, transfer.is_stalled) = (now, false);
        transfer.extend_timer(self.config.tuning.piece_timeout, now);
        if transfer.is_accepted {
            let is_complete = transfer.assembly.is_complete();
            self.serve_uploads(id, None);
            if is_complete {
                self.finish_transfer(id, Some(sender), now);
            }
        }
        Ok(())
    }

    /// Sends what is newly available to `receiver`, or else to every peer that waits.
    fn serve_uploads(&mut self, id: ContentId, receiver: Option<PeerIndex>) {
        let Some(Transfer { assembly, uploads, .. }) = self.transfers.get_mut(&id) else { return };
        let range = receiver.map_or(0..=PeerIndex::MAX, |index| index..=index);
        for (index, upload) in uploads.range_mut(range) {
            let Some(peer) = self.peers.get(index).map(|peer| peer.id) else { continue };
            for (piece, frame) in assembly.get_frames().iter().enumerate() {
                if let Some(frame) = frame
                    && upload.requested.contains(piece)
                    && !upload.sent.contains(piece)
                {
                    upload.sent.insert(piece);
                    self.actions.push_back(RelayAction::SendPiece { peer, frame: frame.clone() });
                }
            }
            if assembly.is_complete() && std::mem::take(&mut upload.awaits_completion) {
                let frame = Frame::HavePayload(id).encode();
                self.actions.push_back(RelayAction::Send { peer, frame });
            }
        }
    }

    fn update_upload(&mut self, index: PeerIndex, id: ContentId, update: impl FnOnce(&mut Upload)) {
        if let Some(transfer) = self.transfers.get_mut(&id).filter(|it| it.is_accepted) {
            update(transfer.uploads.entry(index).or_default());
            self.serve_uploads(id, Some(index));
        }
    }

    pub(super) fn handle_piece_request(
        &mut self,
        index: PeerIndex,
        id: ContentId,
        pieces: PieceSet,
    ) {
        self.update_upload(index, id, |upload| upload.requested = pieces);
    }

    pub(super) fn push_pieces(&mut self, index: PeerIndex, id: ContentId) {
        self.handle_piece_request(index, id, (0..MAX_PIECE_COUNT).collect());
    }

    pub(super) fn handle_payload_query(&mut self, index: PeerIndex, id: ContentId) {
        self.update_upload(index, id, |upload| upload.awaits_completion = true);
    }

    pub(super) fn handle_payload_holder(
        &mut self,
        index: PeerIndex,
        id: ContentId,
        now: Timestamp,
    ) {
        let Some(transfer) = self.transfers.get_mut(&id) else { return };
        if transfer.queried.contains(&index) && !transfer.responders.contains(&index) {
            transfer.responders.push(index);
            transfer.holders.push(index);
            if transfer.is_stalled {
                self.replace_source(id, now);
            }
        }
    }

    /// Moves the request to a peer that has every piece, which rules out a cycle of requests.
    /// Returns false if none is known.
    fn replace_source(&mut self, id: ContentId, now: Timestamp) -> bool {
        let Some(transfer) = self.transfers.get_mut(&id) else { return false };
        transfer.holders.retain(|it| self.peers.contains_key(it) && Some(*it) != transfer.source);
        if transfer.holders.is_empty() {
            return false;
        }
        let source = transfer.holders.remove(0);
        let (old_source, pieces) =
            (transfer.source.replace(source), transfer.assembly.get_missing_pieces());
        transfer.is_stalled = false;
        transfer.start_source_timer(&self.config.tuning, self.peers.get(&source), now);
        counter!("cassowary_relay_source_changes_total").increment(1);
        self.send_frame(source, &Frame::RequestPieces { id, pieces });
        if let Some(index) = old_source {
            self.send_frame(index, &Frame::RequestPieces { id, pieces: PieceSet::default() });
            self.mark_silent(index, Topic::PayloadHeader, now);
            // The old source may only have been slow, so it can offer the payload again.
            if let Some(transfer) = self.transfers.get_mut(&id) {
                transfer.queried.retain(|other| *other != index);
                transfer.responders.retain(|other| *other != index);
            }
        }
        true
    }

    pub(super) fn handle_lost_source(&mut self, index: PeerIndex, now: Timestamp) {
        for transfer in self.transfers.values_mut() {
            transfer.uploads.remove(&index);
            if transfer.source == Some(index) {
                transfer.stalls_at = transfer.stalls_at.and(Some(now));
            }
        }
    }

    pub(super) fn check_transfers(&mut self, now: Timestamp) {
        while let Some((&id, transfer)) =
            self.transfers.iter_mut().find(|(_, it)| it.stalls_at.is_some_and(|time| time <= now))
        {
            transfer.stall_count += 1;
            transfer.is_stalled = true;
            transfer.restart_timer(self.config.tuning.piece_timeout, now);
            if !self.replace_source(id, now) {
                self.query_holders(id);
            }
        }
    }

    /// Asks the senders of the header and the near peers on other hosts, because the senders often
    /// wait behind the same source. From the second stall on it asks every subscriber. A peer that
    /// lacks the header drops the query, so it is repeated.
    fn query_holders(&mut self, id: ContentId) {
        let is_near = self.build_near_test();
        let Some(transfer) = self.transfers.get_mut(&id) else { return };
        let senders = self.messages.get(id).map_or(&[][..], |message| &message.senders);
        let mask = get_topic_mask(Topic::PayloadHeader);
        let is_small = transfer.assembly.get_byte_count() <= MAX_WIDELY_QUERIED_BYTES;
        let peers = self.peers.iter().filter(|(index, peer)| {
            let is_in_scope =
                transfer.stall_count > 1 || (is_small && is_near(peer) && !peer.is_colocated);
            (senders.contains(index) || (is_in_scope && peer.subscribed & mask != 0))
                && !transfer.responders.contains(index)
                && Some(**index) != transfer.source
        });
        transfer.queried = peers.map(|(index, _)| *index).collect();
        for index in transfer.queried.clone() {
            self.send_frame(index, &Frame::QueryPayload(id));
        }
    }

    pub(super) fn remove_transfers_before(&mut self, time: Timestamp) {
        self.transfers.retain(|_, transfer| transfer.updated_at >= time);
    }
}
