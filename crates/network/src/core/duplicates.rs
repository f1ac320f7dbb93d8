//! Finds another running process with this node's key. Peers keep one connection for each identity, so
//! the two would replace each other's without end. One of them takes a new identity: see `Precedence`.
//!
//! A node sends each peer a `ProcessToken`. When a connection replaces another, the peer returns the
//! last token of that identity. A token of another process may be old, so the node's later tokens
//! name that process, and those that it named. Finding itself named proves to a process that both run
//! at once, without trust in a peer or a clock.

use bytes::Bytes;
use cassowary_types::hash::hash_parts;
use cassowary_types::p2p::PeerId;
use cassowary_types::{Decode, Encode, Root, Timestamp};
use metrics::counter;
use ring::hmac;
use ssz_derive::{Decode, Encode};

use super::{CoreConfig, NetworkCore, OWN_TOKEN_FRAME, REPLACED_TOKEN_FRAME};
use crate::derive_peer_id;
use crate::quic::{CloseCause, ConnectionId};

/// Up to this many processes that replace each other in a fixed rotation find themselves named.
const MAX_ANSWERED_PROCESSES: usize = 32;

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

pub(super) struct LocalProcess {
    identity_seed: [u8; 32],
    pub peer: PeerId,
    id: ProcessId,
    precedence: Precedence,
    /// The most recently heard of comes last.
    answered: Vec<ProcessId>,
    has_warned: bool,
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
        let precedence = precedences.min().unwrap_or(Precedence::Unpinned);
        let id = ProcessId { started_at_ms: now.as_millis() as u64, nonce };
        Self { identity_seed, peer, id, precedence, answered: Vec::new(), has_warned: false }
    }

    fn derive_key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &hash_parts(&[&self.identity_seed, b"process token"])[..])
    }

    fn create_token(&self) -> ProcessToken {
        let (precedence, process, answered) = (self.precedence, self.id, self.answered.clone());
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
        let is_pinned = [self.precedence, other.precedence].map(|it| it == Precedence::Pinned);
        match role {
            // Others know the listener's address too. It may not have dialled itself yet.
            Some(role) if is_pinned == [false; 2] => role == Role::Listener,
            _ => (self.precedence, self.id) < (other.precedence, other.process),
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
            (Some(_), Role::Dialer { is_pinned: true }) => {
                self.process.precedence = Precedence::Pinned
            }
            _ => {}
        }
        self.transport.close_connection(connection, CloseCause::ClosedLocally);
    }

    fn resolve_conflict(&mut self, other: &ProcessToken, role: Option<Role>) {
        let LocalProcess { identity_seed, peer, id, .. } = self.process;
        if self.process.keeps_identity(other, role) {
            if !std::mem::replace(&mut self.process.has_warned, true) {
                counter!("cassowary_identity_conflicts_total").increment(1);
                tracing::warn!(%peer, "another running node has this node's node_key; delete node_key from the copied keys directory");
            }
            return;
        }
        let identity_seed = hash_parts(&[&identity_seed, &id.as_ssz_bytes()]).0;
        self.process = LocalProcess {
            identity_seed,
            peer: derive_peer_id(identity_seed),
            id,
            precedence: Precedence::Unpinned,
            answered: Vec::new(),
            has_warned: false,
        };
        counter!("cassowary_identity_conflicts_total").increment(1);
        tracing::warn!(
            %peer,
            temporary_peer = %self.process.peer,
            "another running node has this node's node_key, so this one uses a temporary identity; \
             delete node_key from the copied keys directory, and check that no validator runs twice"
        );
        self.transport.replace_identity(identity_seed);
        self.manager.replace_identity(self.process.peer);
    }
}
