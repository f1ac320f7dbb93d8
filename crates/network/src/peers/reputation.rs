//! Scores and bans. Both belong to an identity, and outlive its connections.

use cassowary_types::Timestamp;
use cassowary_types::p2p::{Offense, PeerId, TransferAccount};
use metrics::counter;

use super::PeerManager;
use super::limits::*;
use crate::BanEntry;
use crate::relay::RelayFailures;

const MIN_SCORE: i32 = -100;
const MAX_SCORE: i32 = 100;
/// Slowness cannot lower a score below this value, so it never disconnects a peer.
const MIN_SLOWNESS_SCORE: i32 = -40;
const MAX_ANNOUNCEMENT_SCORE: i32 = 2;
/// The score at which a peer outgrows the allowance of a new identity.
pub(super) const ESTABLISHED_SCORE: i32 = 4;

/// Observed behaviour that changes a peer's score.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Observation {
    /// The peer was the first to deliver a valid message.
    ValidMessage,
    /// A response of this length was transferred, in either direction.
    Transfer { byte_count: usize },
    /// A short history response was transferred. Any peer can answer polls, so they must not
    /// raise it above the peers that deliver.
    Announcement,
    /// The peer did not answer a request, or did not read a response, in time.
    Timeout,
    /// The peer did not deliver what it announced, or broke the framing of a response.
    BrokenClaim,
    /// The peer exceeded a rate limit that no honest peer reaches.
    Flood,
}

impl Observation {
    /// Returns what this observation counts as if its request was one of the history channel.
    pub fn adjust_for_history(self) -> Self {
        match self {
            Self::Transfer { byte_count: ..MIN_HISTORY_TRANSFER_BYTES } => Self::Announcement,
            observation => observation,
        }
    }

    fn apply_to_score(self, score: i32) -> i32 {
        let changed_score = match self {
            Self::ValidMessage => score + 1,
            Self::Transfer { byte_count } => score + 1 + (byte_count >> 18).min(8) as i32,
            Self::Announcement => score + i32::from((0..MAX_ANNOUNCEMENT_SCORE).contains(&score)),
            Self::Timeout => (score - 5).max(MIN_SLOWNESS_SCORE).min(score),
            Self::BrokenClaim => score - 10,
            Self::Flood => MIN_SCORE,
        };
        changed_score.clamp(MIN_SCORE, MAX_SCORE)
    }
}

/// Returns `score` one slot later.
fn decay_score(score: i32) -> i32 {
    score - score / 16 - score.signum()
}

impl PeerManager {
    /// Also counts if `peer` has disconnected since.
    pub fn record_observation(&mut self, peer: PeerId, observation: Observation, now: Timestamp) {
        let Some(state) = self.known_peers.get_mut(peer) else { return };
        state.score = observation.apply_to_score(state.score);
        if state.score == MIN_SCORE {
            self.disconnect_peer(peer, "low_score", self.config.slot_duration * 2, now);
        }
    }

    pub fn report_peer(&mut self, peer: PeerId, offense: Offense, reason: &str, now: Timestamp) {
        match offense {
            Offense::BrokenClaim => self.record_observation(peer, Observation::BrokenClaim, now),
            Offense::ConflictingFinality => {
                tracing::warn!(%peer, reason, "peer claims conflicting finality");
                let duration = self.config.slot_duration * 32;
                self.disconnect_peer(peer, "conflicting_finality", duration, now);
            }
            Offense::InvalidData if self.is_banned(peer) => {}
            Offense::InvalidData => self.ban_peer(peer, reason, now),
        }
    }

    fn ban_peer(&mut self, peer: PeerId, reason: &str, now: Timestamp) {
        let state = self.known_peers.get_or_insert(peer);
        state.is_banned = true;
        let address = state.last_address;
        tracing::warn!(%peer, address = address.map(tracing::field::display), reason, "banned peer");
        counter!("cassowary_peer_bans_total").increment(1);
        let reason = reason.chars().take(MAX_BAN_REASON_CHARACTERS).collect();
        let expires_at = now + BAN_DURATION;
        self.bans.push_back(BanEntry { peer, address, reason, banned_at: now, expires_at });
        self.disconnect_peer(peer, "banned", BAN_DURATION, now);
        self.lift_bans(now);
        self.limit_known_peers();
    }

    /// Lifts the bans that have expired, and the oldest beyond `MAX_BANS`.
    pub(super) fn lift_bans(&mut self, now: Timestamp) {
        let expired_count = self.bans.iter().take_while(|ban| ban.expires_at <= now).count();
        let count = expired_count.max(self.bans.len().saturating_sub(MAX_BANS));
        for ban in self.bans.drain(..count) {
            self.known_peers.remove(ban.peer);
        }
    }

    pub(super) fn decay_scores(&mut self) {
        for peer in self.connections.keys() {
            let state = self.known_peers.get_or_insert(*peer);
            state.score = decay_score(state.score);
        }
    }

    /// Prepares the score of a peer that returns. A penalty has decayed as if the peer had stayed.
    /// A positive score is kept, since a peer behind a partition could not renew it.
    pub(super) fn restore_reputation(&mut self, peer: PeerId, now: Timestamp) {
        if self.is_connected(peer) {
            return;
        }
        let state = self.known_peers.get_or_insert(peer);
        while state.score < 0 && state.disconnected_at + self.config.slot_duration <= now {
            state.disconnected_at += self.config.slot_duration;
            state.score = decay_score(state.score);
        }
    }

    pub fn get_transfer_account(&mut self, peer: PeerId) -> Option<&mut TransferAccount> {
        Some(self.known_peers.get_mut(peer)?.account.get_or_insert_default())
    }

    pub fn store_relay_failures(&mut self, peer: PeerId, failures: RelayFailures) {
        if let Some(state) = self.known_peers.get_mut(peer) {
            state.relay_failures = Some(failures.into());
        }
    }

    pub fn take_relay_failures(&mut self, peer: PeerId) -> RelayFailures {
        let failures = self.known_peers.get_mut(peer).and_then(|it| it.relay_failures.take());
        *failures.unwrap_or_default()
    }

    pub fn is_banned(&self, peer: PeerId) -> bool {
        self.known_peers.get(peer).is_some_and(|state| state.is_banned)
    }

    /// Returns true if `peer` has earned more than the share of a new identity.
    pub fn is_established(&self, peer: PeerId) -> bool {
        self.known_peers.get(peer).is_some_and(|state| state.score >= ESTABLISHED_SCORE)
    }
}
