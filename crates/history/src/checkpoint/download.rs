//! Finds the peers that have a checkpoint and schedules its pieces among them. The validators' keys are
//! most of a state and equal in all states, so they come from any peer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cassowary_state::{Anchor, Registry};
use cassowary_types::p2p::{PeerId, Refusal, RequestError, RequestId};
use cassowary_types::{Checkpoint, NetworkConfig, Timestamp};

use super::assembly::{Assembly, HEADER_PIECE};
use crate::backfill::limits::{MIN_ANNOUNCEMENT_INTERVAL, POLL_RETRY_INTERVAL};
use crate::backfill::{
    Action, DownloadOptions, Inventory, Item, ItemDownload, ItemKind, ItemSet, PeerInventory, Piece,
};
use crate::download::{Failure, Urgency};
use crate::messages::{
    CheckpointPieceRequest, CheckpointStatus, CheckpointStatusRequest, HistoryQuery,
};

/// The download fails when every peer has refused the checkpoint for this time.
pub const REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);
/// Each such time without a new piece, one more peer is asked to rebuild the state.
const REPLAY_REQUEST_INTERVAL: Duration = Duration::from_millis(1500);
/// While a peer offers the state, the node looks for others only after this time without a piece.
const SEARCH_DELAY: Duration = Duration::from_secs(3);
/// After this time of refusals, a required download asks all peers to replay from any older state.
const LONG_REPLAY_DELAY: Duration = POLL_RETRY_INTERVAL;
/// Above the piece count of the largest state.
const MAX_PIECE_COUNT: u64 = 4096;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointError {
    /// The peers may be behind, joining or without history, so a later download can succeed.
    #[error(
        "no peer has checkpoint {checkpoint} yet ({peer_count} asked): check its root and epoch, \
         and that it is finalized on this network"
    )]
    Unknown { checkpoint: Checkpoint, peer_count: usize },
    #[error(
        "checkpoint {checkpoint} is not on the finalized chain of most peers ({peer_count} asked): \
         check its root and epoch"
    )]
    Conflicting { checkpoint: Checkpoint, peer_count: usize },
    #[error(
        "checkpoint {checkpoint} is older than peers keep ({peer_count} asked): they serve their \
         trust period, and at least 2,048 epochs; use a newer checkpoint or a state file"
    )]
    Expired { checkpoint: Checkpoint, peer_count: usize },
    #[error("checkpoint {checkpoint} is not a checkpoint of this network: {cause}")]
    Invalid { checkpoint: Checkpoint, cause: String },
    #[error("the checkpoint download was cancelled")]
    Cancelled,
}

/// The caller sends the actions of `pieces` and reports their failures to it.
pub struct CheckpointDownload {
    pub pieces: ItemDownload,
    checkpoint: Checkpoint,
    assembly: Assembly,
    /// Each peer's latest answer to a status request.
    answers: BTreeMap<PeerId, Result<CheckpointStatus, Refusal>>,
    replaying_peers: BTreeSet<PeerId>,
    /// The peers that have refused `HistoryQuery::ValidatorKeys`. They have no anchor, or run release 0.5.3.
    keyless_peers: BTreeSet<PeerId>,
    last_progress_time: Timestamp,
    /// Since when every peer that has answered refuses.
    refusal_time: Option<Timestamp>,
    result: Option<Result<Anchor, CheckpointError>>,
}

fn to_inventory(pieces: ItemSet) -> Inventory {
    let mut inventory = Inventory::default();
    inventory[ItemKind::StatePiece] = pieces;
    inventory
}

impl CheckpointDownload {
    pub fn new(
        checkpoint: Checkpoint,
        config: NetworkConfig,
        registry: Option<Arc<Registry>>,
        (options, first_request_id): (DownloadOptions, RequestId),
        now: Timestamp,
    ) -> Self {
        let assembly = Assembly::new(checkpoint, config, registry);
        let mut pieces = ItemDownload::new(options, Urgency::CatchUp, first_request_id);
        pieces.set_missing(to_inventory(assembly.get_missing_pieces()), &Inventory::default(), now);
        Self {
            pieces,
            checkpoint,
            assembly,
            answers: BTreeMap::new(),
            replaying_peers: BTreeSet::new(),
            keyless_peers: BTreeSet::new(),
            last_progress_time: now,
            refusal_time: None,
            result: None,
        }
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    pub fn remove_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.pieces.remove_peer(peer, now);
        self.answers.remove(&peer);
        self.replaying_peers.remove(&peer);
        self.keyless_peers.remove(&peer);
        self.refusal_time.take_if(|_| self.answers.is_empty());
    }

    /// Returns what to send now.
    pub fn poll_actions(&mut self, now: Timestamp) -> Vec<Action> {
        // Holders have few connections, so a joiner that has found one leaves the others free.
        let has_source = self.answers.values().any(Result::is_ok)
            && now < self.last_progress_time + SEARCH_DELAY;
        let mut actions = self.pieces.poll_actions(now);
        actions.retain(|action| !has_source || *action != Action::FindPeers);
        actions
    }

    /// Returns the query for an `Action::Poll`. A replay costs its server seconds of CPU time, so
    /// few peers are asked for one. `is_optional` says that the node can run without this state.
    pub fn build_status_query(
        &mut self,
        peer: PeerId,
        is_optional: bool,
        now: Timestamp,
    ) -> HistoryQuery {
        let stall_time = now.saturating_sub(self.last_progress_time);
        let is_any_ready =
            self.answers.values().any(|answer| *answer == Ok(CheckpointStatus::Ready));
        let allowed_count = stall_time.div_duration_f64(REPLAY_REQUEST_INTERVAL) as usize
            + usize::from(!is_any_ready);
        if self.answers.get(&peer) == Some(&Ok(CheckpointStatus::NeedsReplay))
            && self.replaying_peers.len() < allowed_count
        {
            self.replaying_peers.insert(peer);
        }
        let start_replay = self.replaying_peers.contains(&peer)
            || !is_optional
                && self.refusal_time.is_some_and(|time| now >= time + LONG_REPLAY_DELAY);
        let is_key_piece = |index| self.assembly.find_keys_request(index).is_some();
        let needs_state = self.keyless_peers.contains(&peer)
            || !self.assembly.get_missing_pieces().iter().all(is_key_piece);
        let (checkpoint, start_replay) = (self.checkpoint, start_replay && needs_state);
        HistoryQuery::CheckpointStatus(CheckpointStatusRequest { checkpoint, start_replay })
    }

    /// A request for keys does not keep the state in the peer's cache, so it can rebuild another joiner's.
    pub fn build_piece_query(&self, peer: PeerId, item: Item) -> HistoryQuery {
        let (checkpoint, index) = (self.checkpoint, item.index as u32);
        match self.assembly.find_keys_request(item.index) {
            Some(keys) if !self.keyless_peers.contains(&peer) => HistoryQuery::ValidatorKeys(keys),
            _ => HistoryQuery::CheckpointPiece(CheckpointPieceRequest { checkpoint, index }),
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

    fn update_peer_inventory(&mut self, peer: PeerId, now: Timestamp) {
        let pieces = match self.answers.get(&peer) {
            Some(Ok(CheckpointStatus::Ready)) => (0..MAX_PIECE_COUNT).collect(),
            // A peer on another chain can have other keys.
            None | Some(Err(Refusal::InvalidRequest)) => ItemSet::default(),
            Some(_) if self.keyless_peers.contains(&peer) => ItemSet::default(),
            Some(_) => (self.assembly.get_missing_pieces().iter())
                .filter(|index| self.assembly.find_keys_request(*index).is_some())
                .collect(),
        };
        self.pieces.set_peer_inventory(
            peer,
            PeerInventory { items: to_inventory(pieces), ..PeerInventory::default() },
            now,
        );
    }

    /// Ends an `Action::Poll` of a connected peer.
    pub fn handle_status(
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
            // The next request may start the replay.
            Ok(CheckpointStatus::NeedsReplay) if previous_answer.is_none() => Duration::ZERO,
            Ok(CheckpointStatus::NeedsReplay) => MIN_ANNOUNCEMENT_INTERVAL,
            // A peer that has just started may still be loading its anchor.
            Err(_) if previous_answer.is_none() => MIN_ANNOUNCEMENT_INTERVAL,
            // A peer that refuses may be joining from an earlier checkpoint, and then soon serves it.
            _ => POLL_RETRY_INTERVAL,
        };
        self.pieces.finish_poll(peer, now + interval);

        let is_refusal = |answer: &Result<_, Refusal>| answer.is_err_and(|r| r != Refusal::Busy);
        let is_refused = self.answers.values().all(is_refusal);
        self.refusal_time = is_refused.then(|| self.refusal_time.unwrap_or(now));
        if self.refusal_time.is_some_and(|time| now >= time + REFUSAL_TIMEOUT) {
            let (checkpoint, peer_count) = (self.checkpoint, self.answers.len());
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
    ) -> Result<(), (PeerId, String)> {
        let Some(&Piece { item, .. }) =
            self.pieces.tracker.handle_response(id, [bytes.len(); 2], now)
        else {
            return Ok(());
        };
        if let Err(reason) = self.assembly.add_piece(peer, item.index, bytes) {
            self.pieces.handle_failure(id, Failure::Invalid, now);
            return Err((peer, reason));
        }
        self.pieces.handle_verified(id, true, now);
        (self.last_progress_time, self.refusal_time) = (now, None);
        let outcome = self.assembly.try_finish();
        self.pieces.set_missing(
            to_inventory(self.assembly.get_missing_pieces()),
            &Inventory::default(),
            now,
        );
        if item.index == HEADER_PIECE {
            let peers = Vec::from_iter(self.answers.keys().copied());
            peers.into_iter().for_each(|peer| self.update_peer_inventory(peer, now));
        }
        self.result = outcome?;
        Ok(())
    }

    /// Returns the verified anchor or the failure, once.
    pub fn take_result(&mut self) -> Option<Result<Anchor, CheckpointError>> {
        self.result.take()
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::ChainBuilder;
    use cassowary_types::Root;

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
        let mut download = CheckpointDownload::new(anchor.checkpoint, config, None, options, now);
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
        let mut download =
            CheckpointDownload::new(checkpoint, config, None, (options, RequestId(0)), now);
        for _ in 0..100 {
            let actions = download.poll_actions(now);
            assert!(actions.iter().any(|action| matches!(action, Action::FindPeers)), "at {now:?}");
            now += MAX_CHECKPOINT_SEARCH_INTERVAL;
        }
    }
}
