//! Finds the peers that have the pieces of one route and schedules the requests among them. The validators' keys
//! are most of a state and equal in all states, so they come from any peer. The other pieces are *scarce*.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cassowary_state::{Anchor, BeaconState};
use cassowary_types::p2p::{PeerId, Refusal, RequestError, RequestId};
use cassowary_types::{Root, Timestamp};

use super::assembly::{Assembly, Forgery, MAX_PIECE_COUNT, Rebuild};
use super::{CheckpointError, REFUSAL_TIMEOUT};
use crate::backfill::limits::{MIN_ANNOUNCEMENT_INTERVAL, POLL_RETRY_INTERVAL};
use crate::backfill::{
    Action, DownloadOptions, Inventory, Item, ItemDownload, ItemKind, ItemSet, PeerInventory, Piece,
};
use crate::download::{Failure, Urgency};
use crate::messages::{CheckpointStatus, CheckpointStatusRequest, HistoryQuery, SpanOffer};

/// Each such time without a new piece, one more peer is asked to rebuild the state.
const REPLAY_REQUEST_INTERVAL: Duration = Duration::from_millis(1500);
/// After this time without a piece, the node looks for other peers and resumes the other route.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The other route also resumes if scarce pieces are missing this long after the manifest. Their only source may
/// send one just before each `STALL_TIMEOUT`.
const SCARCE_PIECES_TIMEOUT: Duration = Duration::from_secs(15);
/// After this time of refusals, `ReplayPolicy::FromAnyState` asks all peers to replay.
const LONG_REPLAY_DELAY: Duration = POLL_RETRY_INTERVAL;
/// The node searches until this many peers offer scarce pieces of a span. Two home uplinks fill one downlink.
const TARGET_SPAN_SOURCE_COUNT: usize = 3;

/// The replays that a route asks its peers for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReplayPolicy {
    Never,
    FromNearSnapshot,
    FromAnyState,
}

/// The caller reports the progress and the failures of requests to `pieces`.
pub struct RouteDownload {
    pub pieces: ItemDownload,
    pub(super) assembly: Assembly,
    /// Each peer's latest answer about the route's state.
    answers: BTreeMap<PeerId, Result<CheckpointStatus, Refusal>>,
    span_offers: BTreeMap<PeerId, SpanOffer>,
    /// When each connected peer's first `HistoryQuery::SpanStatus` ended.
    pub(super) first_answer_times: BTreeMap<PeerId, Timestamp>,
    replaying_peers: BTreeSet<PeerId>,
    /// The peers that have refused `HistoryQuery::ValidatorKeys`. They have no anchor, or run release 0.5.3.
    keyless_peers: BTreeSet<PeerId>,
    /// Whether it only polls its peers.
    is_paused: bool,
    last_progress_time: Timestamp,
    manifest_time: Option<Timestamp>,
    /// Since when every peer that has answered refuses.
    refusal_time: Option<Timestamp>,
    result: Option<Result<Anchor, CheckpointError>>,
}

fn to_inventory(pieces: ItemSet) -> Inventory {
    let mut inventory = Inventory::default();
    inventory[ItemKind::StatePiece] = pieces;
    inventory
}

impl RouteDownload {
    pub(super) fn new(
        assembly: Assembly,
        (options, first_request_id): (DownloadOptions, RequestId),
        now: Timestamp,
    ) -> Self {
        let mut pieces = ItemDownload::new(options, Urgency::CatchUp, first_request_id);
        pieces.set_missing(to_inventory(assembly.get_missing_pieces()), &Inventory::default(), now);
        Self {
            pieces,
            assembly,
            answers: BTreeMap::new(),
            span_offers: BTreeMap::new(),
            first_answer_times: BTreeMap::new(),
            replaying_peers: BTreeSet::new(),
            keyless_peers: BTreeSet::new(),
            is_paused: false,
            last_progress_time: now,
            manifest_time: None,
            refusal_time: None,
            result: None,
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.pieces.remove_peer(peer, now);
        self.answers.remove(&peer);
        self.span_offers.remove(&peer);
        self.first_answer_times.remove(&peer);
        self.replaying_peers.remove(&peer);
        self.keyless_peers.remove(&peer);
        self.refusal_time.take_if(|_| self.answers.is_empty());
    }

    /// Returns the time for which the route has waited for its peers.
    pub(super) fn get_stall_time(&self, now: Timestamp) -> Duration {
        let is_waiting = !self.assembly.is_replaying && !self.is_paused;
        if is_waiting { now.saturating_sub(self.last_progress_time) } else { Duration::ZERO }
    }

    fn is_any_peer_ready(&self) -> bool {
        self.answers.values().any(|answer| *answer == Ok(CheckpointStatus::Ready))
    }

    /// Returns whether its state is arriving, or is about to.
    pub(super) fn is_active(&self, now: Timestamp) -> bool {
        let is_direct = self.assembly.span.is_none();
        (self.assembly.has_manifest() || (is_direct && self.is_any_peer_ready()))
            && (self.assembly.is_replaying || now < self.last_progress_time + STALL_TIMEOUT)
            && (self.manifest_time.is_none_or(|time| now < time + SCARCE_PIECES_TIMEOUT)
                || self.assembly.list_scarce_pieces().is_empty())
    }

    pub(super) fn set_paused(&mut self, is_paused: bool, now: Timestamp) {
        if std::mem::replace(&mut self.is_paused, is_paused) != is_paused {
            self.update_inventories(now);
        }
    }

    /// Yields the missing scarce pieces that each peer offers.
    fn iter_scarce_offers(&self) -> impl Iterator<Item = ItemSet> {
        let scarce_pieces = self.assembly.list_scarce_pieces();
        let select_scarce = move |peer: &PeerId| {
            self.list_claims(*peer).iter().filter(|it| scarce_pieces.contains(*it)).collect()
        };
        self.answers.keys().map(select_scarce).filter(|pieces: &ItemSet| !pieces.is_empty())
    }

    pub(super) fn offers_base(&self, peer: PeerId) -> bool {
        let offer = self.span_offers.get(&peer);
        offer.is_some_and(|offer| offer.status.is_some() || !offer.pieces.words.is_empty())
    }

    fn needs_peers(&self, now: Timestamp) -> bool {
        // Holders have few connections, so a joiner that has found its sources leaves the others free.
        let has_enough_sources = match self.assembly.span {
            Some(_) => {
                self.assembly.list_scarce_pieces().is_empty()
                    || self.iter_scarce_offers().count() >= TARGET_SPAN_SOURCE_COUNT
            }
            None => self.answers.values().any(Result::is_ok),
        };
        !self.is_paused && (!has_enough_sources || self.get_stall_time(now) >= STALL_TIMEOUT)
    }

    pub(super) fn poll_actions(&mut self, now: Timestamp) -> Vec<Action> {
        let mut actions = self.pieces.poll_actions(now);
        actions.retain(|action| *action != Action::FindPeers || self.needs_peers(now));
        actions
    }

    /// A replay costs its server seconds of CPU time, so few peers are asked for one.
    fn needs_replay(&mut self, peer: PeerId, policy: ReplayPolicy, now: Timestamp) -> bool {
        let state_pieces = self.assembly.list_scarce_state_pieces();
        let needs_state = !state_pieces.is_empty()
            || (self.assembly.span.is_none() && self.keyless_peers.contains(&peer));
        if self.is_paused || policy == ReplayPolicy::Never || !needs_state {
            return false;
        }
        let offers = self.span_offers.values();
        let relayed_pieces = Vec::from_iter(offers.map(|it| it.pieces.to_set(MAX_PIECE_COUNT)));
        let is_relayed = |index| relayed_pieces.iter().any(|pieces| pieces.contains(index));
        let is_offered = self.is_any_peer_ready()
            || (self.assembly.span.is_some() && state_pieces.iter().all(is_relayed));
        let allowed_count = self.get_stall_time(now).div_duration_f64(REPLAY_REQUEST_INTERVAL)
            as usize
            + usize::from(!is_offered);
        if self.answers.get(&peer) == Some(&Ok(CheckpointStatus::NeedsReplay))
            && self.replaying_peers.len() < allowed_count
        {
            self.replaying_peers.insert(peer);
        }
        self.replaying_peers.contains(&peer)
            || (policy == ReplayPolicy::FromAnyState
                && self.refusal_time.is_some_and(|time| now >= time + LONG_REPLAY_DELAY))
    }

    pub(super) fn build_status_query(
        &mut self,
        peer: PeerId,
        policy: ReplayPolicy,
        now: Timestamp,
    ) -> HistoryQuery {
        let start_replay = self.needs_replay(peer, policy, now);
        let mut checkpoint = self.assembly.checkpoint;
        let Some(span) = &self.assembly.span else {
            return HistoryQuery::CheckpointStatus(CheckpointStatusRequest {
                checkpoint,
                start_replay,
            });
        };
        checkpoint.epoch = span.get_base_epoch();
        checkpoint.root = span.get_base().map_or(Root::ZERO, |(base, _)| base.root);
        HistoryQuery::SpanStatus(CheckpointStatusRequest { checkpoint, start_replay })
    }

    /// A request for keys does not keep the state in the peer's cache, so it can rebuild another joiner's.
    pub(super) fn build_piece_query(&self, peer: PeerId, item: Item) -> HistoryQuery {
        match self.assembly.find_keys_request(item.index) {
            Some(keys) if !self.keyless_peers.contains(&peer) => HistoryQuery::ValidatorKeys(keys),
            _ => self.assembly.build_piece_query(item.index),
        }
    }

    /// Ends a `HistoryQuery::ValidatorKeys` without a response. A refusal breaks no claim.
    pub fn handle_keys_error(
        &mut self,
        id: RequestId,
        peer: PeerId,
        error: RequestError,
        now: Timestamp,
    ) {
        let is_refused = Failure::from(error) == Failure::Unavailable;
        self.pieces.handle_failure(
            id,
            if is_refused { Failure::Obsolete } else { error.into() },
            now,
        );
        if is_refused && self.keyless_peers.insert(peer) {
            self.update_peer_inventory(peer, now);
        }
    }

    fn list_claims(&self, peer: PeerId) -> ItemSet {
        let offer = self.span_offers.get(&peer);
        let mut pieces = offer.map(|it| self.assembly.list_offered_pieces(it)).unwrap_or_default();
        match self.answers.get(&peer) {
            Some(Ok(CheckpointStatus::Ready)) => pieces.insert_range(0..MAX_PIECE_COUNT),
            // A peer on another chain can have other keys.
            None | Some(Err(Refusal::InvalidRequest)) => {}
            Some(_) if self.keyless_peers.contains(&peer) => {}
            Some(_) => self.assembly.key_pieces.iter().for_each(|index| pieces.insert(index)),
        }
        pieces
    }

    fn update_peer_inventory(&mut self, peer: PeerId, now: Timestamp) {
        let pieces = if self.is_paused { ItemSet::default() } else { self.list_claims(peer) };
        // Only the claims of a downloading peer count towards rarity, which puts the scarce pieces first.
        let claims = PeerInventory {
            items: to_inventory(pieces),
            is_downloading: true,
            ..PeerInventory::default()
        };
        self.pieces.set_peer_inventory(peer, claims, now);
    }

    fn update_inventories(&mut self, now: Timestamp) {
        let peers = Vec::from_iter(self.answers.keys().copied());
        peers.into_iter().for_each(|peer| self.update_peer_inventory(peer, now));
    }

    /// Ends an `Action::Poll` of a connected peer on `Route::Span`.
    pub fn handle_span_offer(
        &mut self,
        peer: PeerId,
        result: Result<SpanOffer, RequestError>,
        now: Timestamp,
    ) {
        self.first_answer_times.entry(peer).or_insert(now);
        let previous_offer = self.span_offers.remove(&peer);
        let status = result.and_then(|offer| {
            let status = offer.status.ok_or(Refusal::Unavailable.into());
            self.span_offers.insert(peer, offer);
            status
        });
        self.record_answer(peer, status, now);
        // The peer is downloading the same span.
        if let Some(offer) = self.span_offers.get(&peer)
            && previous_offer.is_some_and(|previous| previous.pieces != offer.pieces)
        {
            self.pieces.finish_poll(peer, now + MIN_ANNOUNCEMENT_INTERVAL);
        }
    }

    fn record_answer(
        &mut self,
        peer: PeerId,
        result: Result<CheckpointStatus, RequestError>,
        now: Timestamp,
    ) {
        let answer = match result {
            Ok(status) => Ok(status),
            Err(RequestError::Refused(refusal)) => Err(refusal),
            Err(_) => return self.pieces.finish_poll(peer, now + POLL_RETRY_INTERVAL),
        };
        let previous_answer = self.answers.insert(peer, answer);
        self.update_peer_inventory(peer, now);
        let interval = match answer {
            _ if self.is_paused => POLL_RETRY_INTERVAL,
            // The next request may start the replay.
            Ok(CheckpointStatus::NeedsReplay) if previous_answer.is_none() => Duration::ZERO,
            Ok(CheckpointStatus::NeedsReplay) => MIN_ANNOUNCEMENT_INTERVAL,
            // A peer that has just started may still be loading its anchor.
            Err(_) if previous_answer.is_none() => MIN_ANNOUNCEMENT_INTERVAL,
            // A peer that refuses may be joining from an earlier checkpoint, and then soon serves it.
            _ => POLL_RETRY_INTERVAL,
        };
        self.pieces.finish_poll(peer, now + interval);
    }

    /// Ends an `Action::Poll` of a connected peer on `Route::Direct`.
    pub fn handle_status(
        &mut self,
        peer: PeerId,
        result: Result<CheckpointStatus, RequestError>,
        now: Timestamp,
    ) {
        self.record_answer(peer, result, now);
        if !matches!(result, Ok(_) | Err(RequestError::Refused(_))) {
            return;
        }
        let is_refusal = |answer: &Result<_, Refusal>| answer.is_err_and(|r| r != Refusal::Busy);
        let is_refused = self.answers.values().all(is_refusal);
        self.refusal_time = is_refused.then(|| self.refusal_time.unwrap_or(now));
        if self.refusal_time.is_some_and(|time| now >= time + REFUSAL_TIMEOUT) {
            let (checkpoint, peer_count) = (self.assembly.checkpoint, self.answers.len());
            let is_majority = |refusal| {
                2 * self.answers.values().filter(|it| **it == Err(refusal)).count() > peer_count
            };
            self.result = Some(Err(if is_majority(Refusal::Expired) {
                CheckpointError::Expired { checkpoint, peer_count }
            } else if is_majority(Refusal::InvalidRequest) {
                CheckpointError::Conflicting { checkpoint, peer_count }
            } else {
                CheckpointError::Unknown { checkpoint, peer_count }
            }));
        }
    }

    /// Verifies a piece and ends its request. The error names the peer to ban and the reason. That
    /// can be the sender of an earlier piece.
    pub fn handle_piece(
        &mut self,
        id: RequestId,
        peer: PeerId,
        bytes: &[u8],
        now: Timestamp,
    ) -> Result<(), Forgery> {
        let Some(&Piece { item, .. }) =
            self.pieces.tracker.handle_response(id, [bytes.len(); 2], now)
        else {
            return Ok(());
        };
        // A copy of ancestors that have arrived can no longer be compared with its request.
        if !self.assembly.can_verify(item.index) {
            self.pieces.handle_failure(id, Failure::Obsolete, now);
            return Ok(());
        }
        if let Err(reason) = self.assembly.add_piece(peer, item.index, bytes) {
            self.pieces.handle_failure(id, Failure::Invalid, now);
            return Err((peer, reason));
        }
        self.pieces.handle_verified(id, true, now);
        let outcome = self.record_progress(now);
        if !(1..MAX_PIECE_COUNT).contains(&item.index) {
            self.update_inventories(now);
        }
        outcome
    }

    fn record_progress(&mut self, now: Timestamp) -> Result<(), Forgery> {
        (self.last_progress_time, self.refusal_time) = (now, None);
        self.manifest_time = self.manifest_time.or(self.assembly.has_manifest().then_some(now));
        let outcome = self.assembly.try_finish();
        let missing = to_inventory(self.assembly.get_missing_pieces());
        self.pieces.set_missing(missing, &Inventory::default(), now);
        self.result = outcome?;
        Ok(())
    }

    /// Returns the replay from the complete base, once. `handle_rebuilt` takes its result.
    pub fn take_rebuild(&mut self) -> Option<Rebuild> {
        self.assembly.rebuild.take()
    }

    /// The error is that of `handle_piece`.
    pub fn handle_rebuilt(
        &mut self,
        state: Result<BeaconState, CheckpointError>,
        now: Timestamp,
    ) -> Result<(), Forgery> {
        match state {
            _ if !self.assembly.is_replaying => {}
            Ok(state) => {
                self.assembly.set_state(state);
                return self.record_progress(now);
            }
            Err(error) => self.result = Some(Err(error)),
        }
        Ok(())
    }

    pub(super) fn take_result(&mut self) -> Option<Result<Anchor, CheckpointError>> {
        self.result.take()
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::ChainBuilder;

    use super::*;
    use crate::backfill::DownloadOrder;
    use crate::backfill::limits::MAX_CHECKPOINT_SEARCH_INTERVAL;
    use crate::checkpoint::{encode_checkpoint_piece, encode_validator_keys};

    /// How a peer answers `HistoryQuery::ValidatorKeys`.
    type KeysResult = Result<(), Refusal>;

    /// Downloads a state of 20,000 validators from peers with these answers. Returns the pieces that each has
    /// sent for the checkpoint, and as keys.
    fn count_sent_pieces(
        peers: &[(Result<CheckpointStatus, Refusal>, KeysResult)],
    ) -> Vec<[usize; 2]> {
        let builder = ChainBuilder::new(1, 20_000);
        let (anchor, config) = (builder.get_anchor(), builder.get_config().clone());
        let (options, mut now) = ((DownloadOptions::default(), RequestId(0)), Timestamp::ZERO);
        let mut download =
            RouteDownload::new(Assembly::new(anchor.checkpoint, config, None, None), options, now);
        for index in 0..peers.len() as u8 {
            download.pieces.add_peer(PeerId(Root::repeat_byte(index)), now);
        }
        let mut counts = vec![[0; 2]; peers.len()];
        while download.take_result().map(Result::unwrap).is_none() {
            now += Duration::from_millis(100);
            assert!(now < Duration::from_secs(2), "the download has waited for a backoff");
            for action in download.poll_actions(now) {
                match action {
                    Action::Poll { peer } => {
                        let answer = peers[usize::from(peer.0[0])].0;
                        download.handle_status(peer, answer.map_err(Into::into), now);
                    }
                    Action::Request { id, peer, piece, .. } => {
                        let index = usize::from(peer.0[0]);
                        let (bytes, kind) =
                            match (download.build_piece_query(peer, piece.item), peers[index]) {
                                (
                                    HistoryQuery::CheckpointPiece(it),
                                    (Ok(CheckpointStatus::Ready), _),
                                ) => (encode_checkpoint_piece(anchor, it.index), 0),
                                (HistoryQuery::ValidatorKeys(it), (_, Ok(()))) => {
                                    (encode_validator_keys(anchor.state.get_registry(), it), 1)
                                }
                                (HistoryQuery::ValidatorKeys(_), (_, Err(refusal))) => {
                                    download.handle_keys_error(id, peer, refusal.into(), now);
                                    continue;
                                }
                                (query, _) => panic!("peer {index} has not claimed {query:?}"),
                            };
                        download.handle_piece(id, peer, &bytes.unwrap(), now).unwrap();
                        counts[index][kind] += 1;
                    }
                    Action::ReportBrokenClaim { peer } => panic!("{peer} has broken no claim"),
                    _ => {}
                }
            }
        }
        counts
    }

    #[test]
    fn keys_come_from_peers_without_the_checkpoint_unless_they_refuse_or_are_on_another_chain() {
        let (holder, follower) = (Ok(CheckpointStatus::Ready), Err(Refusal::Unavailable));
        let [joiner, other_chain] = [Refusal::Unavailable, Refusal::InvalidRequest];
        let counts = count_sent_pieces(&[
            (Err(other_chain), Ok(())),
            (follower, Ok(())),
            (holder, Err(Refusal::Busy)),
        ]);
        assert_eq!(counts[..2], [[0, 0], [0, 3]]);
        let (state_piece_count, legacy) = (counts[2][0], Err(Refusal::InvalidRequest));
        let counts =
            count_sent_pieces(&[(follower, Err(joiner)), (follower, legacy), (holder, legacy)]);
        assert_eq!(counts, [[0, 0], [0, 0], [state_piece_count + 3, 0]]);
    }

    #[test]
    fn search_for_a_checkpoint_source_stays_frequent() {
        let config = ChainBuilder::new(1, 64).get_config().clone();
        let options =
            DownloadOptions { order: DownloadOrder::default(), seed: 1, download_mbit_s: None };
        let checkpoint = config.get_genesis_checkpoint();
        let mut now = Timestamp::ZERO;
        let mut download = RouteDownload::new(
            Assembly::new(checkpoint, config, None, None),
            (options, RequestId(0)),
            now,
        );
        for _ in 0..100 {
            let actions = download.poll_actions(now);
            assert!(actions.iter().any(|action| matches!(action, Action::FindPeers)), "at {now:?}");
            now += MAX_CHECKPOINT_SEARCH_INTERVAL;
        }
    }
}
