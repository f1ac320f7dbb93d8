//! Scores, and the bounded tables of identities that are refused for a time.

use std::collections::BTreeMap;

use cassowary_types::Timestamp;
use cassowary_types::p2p::PeerId;

use crate::limits::MIN_HISTORY_TRANSFER_BYTES;

pub(super) const MIN_SCORE: i32 = -100;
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
    /// Returns what this observation counts as if its request was one of the history lane.
    pub fn adjust_for_history(self) -> Self {
        match self {
            Self::Transfer { byte_count: ..MIN_HISTORY_TRANSFER_BYTES } => Self::Announcement,
            observation => observation,
        }
    }

    pub(super) fn apply_to_score(self, score: i32) -> i32 {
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

/// Identities with an expiry time. When it is full, the entry that expires first is removed.
pub(super) struct ExpiringTable<Value> {
    entries: BTreeMap<PeerId, (Timestamp, Value)>,
    capacity: usize,
}

impl<Value> ExpiringTable<Value> {
    pub fn new(capacity: usize) -> Self {
        Self { entries: BTreeMap::new(), capacity }
    }

    pub fn insert_entry(&mut self, peer: PeerId, expires_at: Timestamp, value: Value) {
        self.entries.insert(peer, (expires_at, value));
        if self.entries.len() > self.capacity
            && let Some((first, _, _)) = self.get_entries().min_by_key(|(_, time, _)| *time)
        {
            self.entries.remove(&first);
        }
    }

    pub fn contains_peer(&self, peer: PeerId) -> bool {
        self.entries.contains_key(&peer)
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.entries.retain(|_, (expires_at, _)| *expires_at > now);
    }

    pub fn get_entries(&self) -> impl ExactSizeIterator<Item = (PeerId, Timestamp, &Value)> {
        self.entries.iter().map(|(peer, (expires_at, value))| (*peer, *expires_at, value))
    }
}
