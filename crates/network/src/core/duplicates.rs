//! Finds another running process with this node's key. Peers keep one connection for each identity, so
//! the two would replace each other's without end. One of them takes a new identity: see `Precedence`.
//!
//! A node sends each peer a `ProcessToken`. When a connection replaces another, the peer returns the
//! last token of that identity. A token of another process may be old, so the node's later tokens
//! name that process, and those that it named. Finding itself named proves to a process that both run
//! at once, without trust in a peer or a clock.
//!
//! The outcome is not final, since the other process can stop and a pinned address can move: see
//! `Conflict`.

use std::time::Duration;

use bytes::Bytes;
use cassowary_types::hash::hash_parts;
use cassowary_types::p2p::PeerId;
use cassowary_types::{Decode, Encode, Root, Timestamp};
use metrics::counter;
use ring::hmac;
use ssz_derive::{Decode, Encode};

use super::{CoreConfig, NetworkCore, OWN_TOKEN_FRAME, REPLACED_TOKEN_FRAME};
use crate::derive_peer_id;
use crate::peers::DialTarget;
use crate::quic::{CloseCause, ConnectionId};

/// Up to this many processes that replace each other in a fixed rotation find themselves named.
const MAX_ANSWERED_PROCESSES: usize = 32;
const PROBE_INTERVAL_SLOTS: u32 = 2;
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The result of a probe expires after this many probe intervals.
const PROBE_EXPIRY_INTERVALS: u32 = 4;
const INITIAL_RETRY_INTERVALS: u32 = 16;
const MAX_RETRY_INTERVALS: u32 = 128;

/// Orders the processes of one identity by their start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
struct ProcessId {
    started_at_ms: u64,
    nonce: u64,
}

/// The process with the lower value keeps the identity, or else the older. If neither is `Pinned` and
/// one has dialled the other, the listener keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[ssz(enum_behaviour = "tag")]
enum Precedence {
    /// A boot node's address pins the identity, and a dial of it has reached this process.
    Pinned,
    /// The process advertises such an address. So does a copy of its whole configuration.
    Advertised,
    Unpinned,
    /// Such an address is not known to lead to this process.
    PinnedElsewhere,
}

/// This node's end of a connection whose other end has proven the same identity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Listener,
    Dialer { is_pinned: bool },
}

#[derive(Clone, Encode, Decode)]
pub(super) struct ProcessToken {
    precedence: Precedence,
    process: ProcessId,
    /// The other processes that this one has heard of.
    answered: Vec<ProcessId>,
    /// An HMAC of the other fields, with the identity's secret key.
    tag: [u8; 32],
}

/// Exists from a process's first conflict on. The process then probes: it dials the addresses of its
/// configured identity at intervals, to learn who answers there.
struct Conflict {
    next_probe_at: Timestamp,
    /// When another process last proved the configured identity, since this one lost it.
    holder_seen_at: Option<Timestamp>,
    /// When to restore the identity if the probes are inconclusive. That may repeat the conflict.
    retry_at: Timestamp,
    /// The probe intervals from the next loss of the identity to `retry_at`. Each loss doubles it.
    retry_interval_count: u32,
}

pub(super) struct LocalProcess {
    /// The secret key of `configured_peer`.
    identity_seed: [u8; 32],
    configured_peer: PeerId,
    pub peer: PeerId,
    id: ProcessId,
    /// Applies while `pinned_at` is `None`.
    configured_precedence: Precedence,
    /// When a dial of a pinned address last reached this process.
    pinned_at: Option<Timestamp>,
    probe_interval: Duration,
    /// The most recently heard of comes last.
    answered: Vec<ProcessId>,
    conflict: Option<Conflict>,
}

impl LocalProcess {
    pub fn new(config: &CoreConfig, nonce: u64, now: Timestamp) -> Self {
        let (identity_seed, peer) = (config.identity_seed, derive_peer_id(config.identity_seed));
        let advertised = config.advertised_address.as_ref().map(|it| (&it.host, it.port));
        let pins = config.boot_nodes.iter().filter(|it| it.peer == Some(peer));
        let precedences = pins.map(|it| match advertised == Some((&it.host, it.port)) {
            true => Precedence::Advertised,
            false => Precedence::PinnedElsewhere,
        });
        Self {
            identity_seed,
            configured_peer: peer,
            peer,
            id: ProcessId { started_at_ms: now.as_millis() as u64, nonce },
            configured_precedence: precedences.min().unwrap_or(Precedence::Unpinned),
            pinned_at: None,
            probe_interval: (config.slot_duration * PROBE_INTERVAL_SLOTS).max(MIN_PROBE_INTERVAL),
            answered: Vec::new(),
            conflict: None,
        }
    }

    fn get_precedence(&self) -> Precedence {
        self.pinned_at.map_or(self.configured_precedence, |_| Precedence::Pinned)
    }

    fn has_temporary_identity(&self) -> bool {
        self.peer != self.configured_peer
    }

    fn derive_key(&self) -> hmac::Key {
        let secret = hash_parts(&[&self.identity_seed, &self.peer.0[..], b"process token"]);
        hmac::Key::new(hmac::HMAC_SHA256, &secret[..])
    }

    fn create_token(&self) -> ProcessToken {
        let (precedence, process, answered) =
            (self.get_precedence(), self.id, self.answered.clone());
        let tag =
            hmac::sign(&self.derive_key(), &(precedence, process, answered.clone()).as_ssz_bytes());
        ProcessToken { precedence, process, answered, tag: Root::from_slice(tag.as_ref()).0 }
    }

    /// Returns the token in `body` if a process with this key has created it.
    fn decode_token(&self, body: &[u8]) -> Option<ProcessToken> {
        let token = ProcessToken::from_ssz_bytes(body).ok()?;
        let message = (token.precedence, token.process, token.answered.clone()).as_ssz_bytes();
        hmac::verify(&self.derive_key(), &message, &token.tag).ok().map(|()| token)
    }

    fn record_processes(&mut self, token: &ProcessToken) {
        for process in token.answered.iter().chain([&token.process]) {
            self.answered.retain(|other| other != process);
            self.answered.push(*process);
        }
        self.answered.drain(..self.answered.len().saturating_sub(MAX_ANSWERED_PROCESSES));
    }

    fn keeps_identity(&self, other: &ProcessToken, role: Option<Role>) -> bool {
        let is_pinned =
            [self.get_precedence(), other.precedence].map(|it| it == Precedence::Pinned);
        match role {
            // Others know the listener's address too. It may not have dialled itself yet.
            Some(role) if is_pinned == [false; 2] => role == Role::Listener,
            _ => (self.get_precedence(), self.id) < (other.precedence, other.process),
        }
    }
}

impl NetworkCore {
    /// Returns the current identity. It differs from the configured one after a conflict.
    pub fn get_local_peer(&self) -> PeerId {
        self.process.peer
    }

    pub(super) fn send_tokens(
        &mut self,
        connection: ConnectionId,
        replaced: Option<&ProcessToken>,
    ) {
        let token = self.process.create_token();
        self.send_peer_frame(connection, OWN_TOKEN_FRAME, &token);
        if let Some(token) = replaced {
            self.send_peer_frame(connection, REPLACED_TOKEN_FRAME, token);
        }
    }

    pub(super) fn store_token(&mut self, peer: PeerId, body: &Bytes) {
        self.charge_messages(peer, 1);
        let token = ProcessToken::from_ssz_bytes(body).ok();
        if let Some((state, token)) = self
            .peers
            .get_mut(&peer)
            .zip(token.filter(|it| it.answered.len() <= MAX_ANSWERED_PROCESSES))
        {
            // A process's later token, which names more, may overtake its first.
            let previous = state.token.take().filter(|it| it.process == token.process);
            state.token = previous.into_iter().chain([token]).max_by_key(|it| it.answered.len());
        }
    }

    pub(super) fn handle_replaced_token(&mut self, connection: ConnectionId, body: &[u8]) {
        let token = self.process.decode_token(body).filter(|it| it.process != self.process.id);
        let Some(token) = token else { return };
        self.process.record_processes(&token);
        self.send_tokens(connection, None);
        if token.answered.contains(&self.process.id) {
            self.resolve_conflict(&token, None);
        }
    }

    /// Handles the first frame of a connection whose other end has proven this node's own identity.
    pub(super) fn handle_direct_token(
        &mut self,
        connection: ConnectionId,
        role: Role,
        body: &[u8],
    ) {
        match (self.process.decode_token(body), role) {
            (Some(token), _) if token.process != self.process.id => {
                return self.resolve_conflict(&token, Some(role));
            }
            (Some(_), Role::Listener) => return,
            (Some(_), Role::Dialer { is_pinned: true }) => self.process.pinned_at = Some(self.now),
            _ => {}
        }
        self.transport.close_connection(connection, CloseCause::ClosedLocally);
    }

    fn resolve_conflict(&mut self, other: &ProcessToken, role: Option<Role>) {
        let (process, now) = (&mut self.process, self.now);
        let (peer, is_first) = (process.peer, process.conflict.is_none());
        if is_first {
            // No probe has renewed it so far.
            process.pinned_at = process.pinned_at.and(Some(now));
        }
        let keeps_identity = process.keeps_identity(other, role);
        let conflict = process.conflict.get_or_insert(Conflict {
            next_probe_at: now,
            holder_seen_at: None,
            retry_at: now,
            retry_interval_count: INITIAL_RETRY_INTERVALS,
        });
        if keeps_identity {
            if is_first {
                counter!("cassowary_identity_conflicts_total").increment(1);
                tracing::warn!(%peer, "another running node has this node's node_key; delete node_key from the copied keys directory");
            }
            return;
        }
        let interval_count = conflict.retry_interval_count;
        conflict.retry_at = now + process.probe_interval * interval_count;
        conflict.retry_interval_count = (2 * interval_count).min(MAX_RETRY_INTERVALS);
        conflict.holder_seen_at = None;
        let temporary_seed = hash_parts(&[&process.identity_seed, &process.id.as_ssz_bytes()]).0;
        self.replace_identity(temporary_seed);
        counter!("cassowary_identity_conflicts_total").increment(1);
        tracing::warn!(
            %peer,
            temporary_peer = %self.process.peer,
            "another running node has this node's node_key, so this one uses a temporary identity; \
             delete node_key from the copied keys directory, and check that no validator runs twice"
        );
    }

    fn replace_identity(&mut self, identity_seed: [u8; 32]) {
        self.process.peer = derive_peer_id(identity_seed);
        self.process.answered.clear();
        self.transport.replace_identity(identity_seed);
        self.manager.replace_identity(self.process.peer);
    }

    /// Records, under a temporary identity, that the dial of `target` has reached `peer`.
    pub(super) fn record_probe_result(&mut self, target: DialTarget, peer: PeerId) {
        let process = &mut self.process;
        let is_probe =
            process.has_temporary_identity() && target.peer == Some(process.configured_peer);
        let Some(conflict) = process.conflict.as_mut().filter(|_| is_probe) else { return };
        if peer == process.configured_peer {
            conflict.holder_seen_at = Some(self.now);
        } else if peer == process.peer && self.manager.is_pinned(target) {
            // A process that has lost although it was `Pinned` would lose again at once.
            if process.pinned_at.replace(self.now).is_none() {
                conflict.retry_at = self.now;
                // The address's previous process stays `Pinned` until its last probe expires.
                conflict.retry_interval_count = PROBE_EXPIRY_INTERVALS;
            }
        }
    }

    /// Probes after a conflict, and ends a temporary identity that is no longer needed. Runs once a tick.
    pub(super) fn update_identity(&mut self) {
        let (process, now) = (&mut self.process, self.now);
        let is_temporary = process.has_temporary_identity();
        let Some(conflict) = &mut process.conflict else { return };
        let is_expired = |time| now >= time + process.probe_interval * PROBE_EXPIRY_INTERVALS;
        process.pinned_at.take_if(|time| is_expired(*time));
        if self.manager.is_connected(process.configured_peer) {
            conflict.holder_seen_at = Some(now);
        }
        let is_holder_gone = conflict.holder_seen_at.is_some_and(is_expired);
        let may_retry = process.pinned_at.is_some() || conflict.holder_seen_at.is_none();
        if is_temporary && (is_holder_gone || (may_retry && now >= conflict.retry_at)) {
            self.restore_identity();
        } else if now >= conflict.next_probe_at {
            conflict.next_probe_at = now + process.probe_interval;
            self.manager.probe_identity(process.configured_peer, now);
        }
    }

    fn restore_identity(&mut self) {
        // Peers keep tokens that name the previous id. With the latest possible start, the process does
        // not displace a holder that has only restarted.
        let nonce = self.process.id.nonce.wrapping_add(1);
        self.process.id = ProcessId { started_at_ms: u64::MAX, nonce };
        self.replace_identity(self.process.identity_seed);
        tracing::info!(peer = %self.process.peer, "this node uses the identity of its node_key again");
        // The peer manager learns of the closed connections, and redials in this tick.
        self.run_transport();
    }
}
