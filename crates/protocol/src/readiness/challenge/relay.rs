//! Carries every node's nonce into a root that validators sign, at a cost that does not depend on the number of nonces.
//!
//! At each tick a node hashes a new nonce and the last *digest* of each peer into its own digest, and sends that to
//! a few peers, or to all if it waits. When one node's digest is signed, *receipts* return along the same links: each is the hash path from a
//! digest of its receiver to the signed root. A peer is one leaf, whatever it sends.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cassowary_types::hash::{hash_pair, hash_parts};
use cassowary_types::p2p::{NetworkCommand, OutboundRequest, PeerId, Refusal, RequestId, Service};
use cassowary_types::share::truncate_to_digest;
use cassowary_types::{Decode, Encode, NetworkConfig, Root, Slot, Timestamp};

use crate::readiness::limits::*;

/// Distinguishes the relay's requests from those of `Sync`.
const FIRST_REQUEST_ID: u64 = 1 << 63;

#[derive(Clone, Debug, Default, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Receipt {
    /// A digest of the receiver.
    pub digest: Root,
    /// The siblings from `digest` up to the root. Each pair is hashed in increasing order.
    pub path: Vec<Root>,
}

/// The request of `Service::Challenge`. Its response is empty.
#[derive(Clone, Debug, Default, ssz_derive::Encode, ssz_derive::Decode)]
pub struct ChallengeMessage {
    pub digest: Root,
    /// For how many ticks the receiver takes part. A waiting node renews the count.
    pub tick_count: u8,
    pub receipts: Vec<Receipt>,
}

fn hash_unordered(first: Root, second: Root) -> Root {
    truncate_to_digest(hash_pair(first.min(second), first.max(second)))
}

/// Returns the levels of the hash tree, from `leaves` to the root. A node without a sibling moves up unchanged.
fn build_levels(leaves: Vec<Root>) -> Vec<Vec<Root>> {
    let hash_level = |level: &Vec<Root>| {
        let parents = level.chunks(2).filter_map(|it| it.iter().copied().reduce(hash_unordered));
        (level.len() > 1).then(|| parents.collect())
    };
    std::iter::successors(Some(leaves), hash_level).collect()
}

#[derive(Debug)]
struct Digest {
    root: Root,
    /// When its nonce was drawn.
    time: Duration,
    /// The senders of the leaves, in their order. The last leaf is the nonce.
    peers: Vec<PeerId>,
    /// Those whose leaves were within `MAX_FRESH_DIGEST_TICKS`. The newest nonces have come through them.
    fresh_peers: Vec<PeerId>,
    levels: Vec<Vec<Root>>,
}

impl Digest {
    /// Extends `path`, which starts at this digest, down to the leaf of `peer`.
    fn build_receipt(&self, peer: PeerId, path: &[Root]) -> Option<Receipt> {
        let index = self.peers.binary_search(&peer).ok()?;
        let levels = self.levels.iter().enumerate();
        let siblings = levels.filter_map(|(height, level)| level.get((index >> height) ^ 1));
        let path = Vec::from_iter(siblings.chain(path).copied());
        (path.len() <= MAX_RECEIPT_PATH_LENGTH)
            .then(|| Receipt { digest: self.levels[0][index], path })
    }
}

/// A verified receipt: `root` was computed after `time`.
#[derive(Clone, Debug)]
struct Proof {
    root: Root,
    time: Duration,
    receipt: Receipt,
}

/// A root that validators sign, by itself or as the graffiti of the block `signed_root`.
#[derive(Debug)]
struct Subject {
    signed_root: Root,
    root: Root,
    proof: Option<Proof>,
    /// The relay's `revision` at the last change of `proof`.
    revision: u64,
}

#[derive(Debug, Default)]
struct Peer {
    digest: Option<Root>,
    /// The ticks since `digest` arrived.
    digest_age: u8,
    /// Its receipts, oldest first. They can arrive before their root is a subject.
    proofs: VecDeque<Proof>,
    request_id: Option<RequestId>,
    /// The relay's `revision` at the last request.
    sent_revision: u64,
}

/// All its durations are times on a monotonic clock.
#[derive(Debug)]
pub struct ChallengeRelay {
    seed: Root,
    tick_duration: Duration,
    nonce_lifetime: Duration,
    peers: BTreeMap<PeerId, Peer>,
    /// Both oldest first.
    digests: VecDeque<Digest>,
    subjects: VecDeque<Subject>,
    /// Only a node that waits has `MAX_CHALLENGE_TICK_COUNT`.
    remaining_tick_count: u8,
    /// The last peer in round-robin order that was sent a digest.
    cursor: PeerId,
    next_tick_time: Duration,
    /// Of the last call of `renew_digest`.
    renewed_slot: Slot,
    /// Whether a subject has got its first proof, which is forwarded before the next tick.
    has_new_proof: bool,
    revision: u64,
    request_count: u64,
}

fn push_bounded<T>(items: &mut VecDeque<T>, item: T, max_count: usize) {
    items.drain(..(items.len() + 1).saturating_sub(max_count));
    items.push_back(item);
}

impl ChallengeRelay {
    /// `seed` must be secret, and differ from that of every earlier process.
    pub fn new(config: &NetworkConfig, seed: Root) -> Self {
        Self {
            seed,
            tick_duration: get_challenge_tick_duration(config),
            nonce_lifetime: config.get_slot_duration() * get_recent_slot_count(config) as u32,
            peers: BTreeMap::new(),
            digests: VecDeque::new(),
            subjects: VecDeque::new(),
            remaining_tick_count: 0,
            cursor: PeerId(hash_parts(&[b"cursor", seed.as_slice()])),
            next_tick_time: Duration::ZERO,
            renewed_slot: 0,
            has_new_proof: false,
            revision: 0,
            request_count: 0,
        }
    }

    pub fn add_peer(&mut self, peer: PeerId) {
        self.peers.insert(peer, Peer::default());
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    /// Invalidates every nonce so far. `now` makes the next ones differ from those of a run that a snapshot of the
    /// machine's memory has rolled back.
    pub fn discard_nonces(&mut self, now: Timestamp) {
        self.seed = hash_parts(&[self.seed.as_slice(), &now.as_nanos().to_le_bytes()]);
        (self.digests, self.subjects, self.next_tick_time) = Default::default();
        self.peers.values_mut().for_each(|peer| peer.proofs.clear());
    }

    /// Makes the nodes within `MAX_CHALLENGE_TICK_COUNT` hops take part.
    pub fn request_ticks(&mut self) {
        self.remaining_tick_count = MAX_CHALLENGE_TICK_COUNT;
    }

    pub fn is_active(&self) -> bool {
        self.remaining_tick_count > 0
    }

    /// Returns the digest for a block or a nomination, or zero while no node waits.
    pub fn get_digest(&self) -> Root {
        self.digests.back().filter(|_| self.is_active()).map_or(Root::ZERO, |digest| digest.root)
    }

    /// Takes the body of a request.
    pub fn handle_message(&mut self, sender: PeerId, body: &[u8]) -> Result<(), Refusal> {
        let is_within_limits = |message: &ChallengeMessage| {
            message.receipts.len() <= MAX_RECEIPTS_PER_MESSAGE
                && message.receipts.iter().all(|it| it.path.len() <= MAX_RECEIPT_PATH_LENGTH)
        };
        let message = ChallengeMessage::from_ssz_bytes(body).ok().filter(is_within_limits);
        let message = message.ok_or(Refusal::InvalidRequest)?;
        let peer = self.peers.get_mut(&sender).ok_or(Refusal::Busy)?;
        (peer.digest, peer.digest_age) = (Some(message.digest), 0);
        let tick_count = message.tick_count.min(MAX_CHALLENGE_TICK_COUNT - 1);
        self.remaining_tick_count = self.remaining_tick_count.max(tick_count);
        for receipt in message.receipts {
            let Some(proof) = self.verify_receipt(receipt) else { continue };
            self.offer_proof(&proof);
            if let Some(peer) = self.peers.get_mut(&sender) {
                peer.proofs.retain(|other| other.root != proof.root);
                push_bounded(&mut peer.proofs, proof, MAX_HELD_RECEIPTS_PER_PEER);
            }
        }
        Ok(())
    }

    fn find_digest(&self, root: Root) -> Option<&Digest> {
        self.digests.iter().rfind(|digest| digest.root == root)
    }

    fn verify_receipt(&self, receipt: Receipt) -> Option<Proof> {
        let time = self.find_digest(receipt.digest)?.time;
        let root = receipt.path.iter().copied().fold(receipt.digest, hash_unordered);
        Some(Proof { root, time, receipt })
    }

    /// Keeps the proof with the newest nonce, less a penalty for its length. Neither an old nonce nor a path that
    /// is too long to extend thus displaces an honest peer's proof.
    fn offer_proof(&mut self, proof: &Proof) {
        let get_penalty =
            |it: &Proof| self.tick_duration * it.receipt.path.len() as u32 / HASHES_PER_TICK;
        let is_better = |old: &Proof| proof.time + get_penalty(old) > old.time + get_penalty(proof);
        for subject in self.subjects.iter_mut().filter(|subject| subject.root == proof.root) {
            if subject.proof.as_ref().is_none_or(is_better) {
                self.has_new_proof |= subject.proof.replace(proof.clone()).is_none();
                self.revision += 1;
                subject.revision = self.revision;
            }
        }
    }

    pub fn has_subject(&self, signed_root: Root) -> bool {
        self.subjects.iter().any(|subject| subject.signed_root == signed_root)
    }

    /// Forwards the receipts of `root` from now on. Only a validator's signature may lead to this call.
    pub fn add_subject(&mut self, signed_root: Root, root: Root) {
        if self.has_subject(signed_root) {
            return;
        }
        let subject = Subject { signed_root, root, proof: None, revision: 0 };
        push_bounded(&mut self.subjects, subject, MAX_CHALLENGE_SUBJECT_COUNT);
        let own_proof = self.verify_receipt(Receipt { digest: root, path: Vec::new() });
        let proofs = self.peers.values().flat_map(|peer| &peer.proofs);
        let proofs = Vec::from_iter(proofs.filter(|proof| proof.root == root).cloned());
        proofs.iter().chain(&own_proof).for_each(|proof| self.offer_proof(proof));
    }

    /// Returns when this node drew a nonce that `signed_root` depends on, unless that has expired by `time`.
    pub fn find_nonce_time(&self, signed_root: Root, time: Duration) -> Option<Duration> {
        let subject = self.subjects.iter().find(|subject| subject.signed_root == signed_root)?;
        Some(subject.proof.as_ref()?.time).filter(|it| time < *it + self.nonce_lifetime)
    }

    /// Returns whether `id` is a request of the relay.
    pub fn finish_request(&mut self, id: RequestId, peer: PeerId) -> bool {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.request_id.take_if(|own_id| *own_id == id);
        }
        id.0 >= FIRST_REQUEST_ID
    }

    /// Returns when `send_messages` has work.
    pub fn get_next_tick_time(&self) -> Option<Duration> {
        let time = if self.has_new_proof { Duration::ZERO } else { self.next_tick_time };
        self.is_active().then_some(time)
    }

    /// Adds the peers' digests that have arrived since the last tick, once for each `slot`, so that its block has them.
    pub fn renew_digest(&mut self, slot: Slot, time: Duration) {
        if std::mem::replace(&mut self.renewed_slot, slot) != slot && self.is_active() {
            self.add_digest(time);
        }
    }

    fn add_digest(&mut self, time: Duration) {
        self.seed = hash_parts(&[b"seed", self.seed.as_slice()]);
        let nonce = truncate_to_digest(hash_parts(&[b"nonce", self.seed.as_slice()]));
        let leaves = self.peers.iter().filter_map(|(id, peer)| Some((*id, peer.digest?)));
        let (peers, mut leaves): (Vec<_>, Vec<_>) = leaves.unzip();
        leaves.push(nonce);
        let mut fresh_peers = peers.clone();
        fresh_peers.retain(|id| self.peers[id].digest_age <= MAX_FRESH_DIGEST_TICKS);
        let levels = build_levels(leaves);
        let root = levels[levels.len() - 1][0];
        self.digests.retain(|digest| time < digest.time + self.nonce_lifetime);
        push_bounded(
            &mut self.digests,
            Digest { root, time, peers, fresh_peers, levels },
            MAX_DIGEST_COUNT,
        );
    }

    /// Returns the newest receipts that `peer` has not been sent.
    fn list_receipts(&self, peer: PeerId, sent_revision: u64) -> Vec<Receipt> {
        let subjects = self.subjects.iter().rev().filter(|it| it.revision > sent_revision);
        let receipts = subjects.filter_map(|subject| {
            let Receipt { digest, path } = &subject.proof.as_ref()?.receipt;
            self.find_digest(*digest)?.build_receipt(peer, path)
        });
        receipts.take(MAX_RECEIPTS_PER_MESSAGE).collect()
    }

    /// Returns whether `peer` has not been sent a receipt for one of its fresh leaves.
    fn has_fresh_receipt(&self, peer: PeerId, sent_revision: u64) -> bool {
        let subjects = self.subjects.iter().filter(|it| it.revision > sent_revision);
        let mut digests =
            subjects.filter_map(|it| self.find_digest(it.proof.as_ref()?.receipt.digest));
        digests.any(|digest| digest.fresh_peers.binary_search(&peer).is_ok())
    }

    /// Returns the idle peers that get the digest of this tick.
    fn select_tick_peers(&mut self) -> Vec<PeerId> {
        let idle_peers = self.peers.iter().filter(|(_, peer)| peer.request_id.is_none());
        let mut peers = Vec::from_iter(idle_peers.map(|(id, _)| *id));
        if self.remaining_tick_count < MAX_CHALLENGE_TICK_COUNT {
            let first_index = peers.partition_point(|id| *id <= self.cursor);
            peers.rotate_left(first_index);
            peers.truncate(
                MIN_CHALLENGE_FANOUT.max(peers.len().div_ceil(MAX_CHALLENGE_ROUND_TICKS)),
            );
            self.cursor = peers.last().copied().unwrap_or(self.cursor);
        }
        peers
    }

    /// Sends each peer at most one request at a time: at its ticks, and for each new proof of a fresh leaf.
    pub fn send_messages(&mut self, time: Duration, commands: &mut Vec<NetworkCommand>) {
        self.next_tick_time = self.next_tick_time.min(time + self.tick_duration);
        if self.get_next_tick_time().is_none_or(|tick_time| tick_time > time) {
            return;
        }
        self.has_new_proof = false;
        let mut tick_peers = Vec::new();
        if self.next_tick_time <= time {
            tick_peers = self.select_tick_peers();
            for peer in self.peers.values_mut() {
                peer.digest_age = peer.digest_age.saturating_add(1);
            }
            self.add_digest(time);
            self.remaining_tick_count -= 1;
            self.next_tick_time = time + self.tick_duration;
        }
        let (digest, tick_count) = (self.get_digest(), self.remaining_tick_count);
        if tick_count == 0 {
            self.digests.clear();
            return self
                .peers
                .values_mut()
                .for_each(|it| (it.digest, it.proofs) = Default::default());
        }
        let receivers = self.peers.iter().filter(|(id, peer)| {
            peer.request_id.is_none()
                && (tick_peers.contains(id) || self.has_fresh_receipt(**id, peer.sent_revision))
        });
        let receipts = receivers.map(|(id, it)| (*id, self.list_receipts(*id, it.sent_revision)));
        for (peer, receipts) in Vec::from_iter(receipts) {
            self.request_count += 1;
            let id = RequestId(FIRST_REQUEST_ID + self.request_count);
            self.peers.entry(peer).and_modify(|peer| {
                (peer.request_id, peer.sent_revision) = (Some(id), self.revision);
            });
            metrics::counter!("cassowary_challenge_messages_total").increment(1);
            commands.push(NetworkCommand::Request(OutboundRequest {
                id,
                peer,
                service: Service::Challenge,
                body: ChallengeMessage { digest, tick_count, receipts }.as_ssz_bytes().into(),
                max_response_bytes: 0,
                timeout: self.nonce_lifetime,
            }));
        }
    }
}
