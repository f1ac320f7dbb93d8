//! Digests of the pooled votes that can still count, and the messages that make two pools equal.

use std::collections::BTreeMap;

use bytes::Bytes;
use cassowary_storage::StorageError;
use cassowary_types::hash::{hash_pair, hash_parts};
use cassowary_types::p2p::Topic;
use cassowary_types::{AttestationData, Encode, PayloadAttestationData, Root, Slot};

use super::Pools;
use super::aggregate::AggregateSet;
use crate::chain::Chain;

/// Summarizes a slot's votes and PTC votes, however they were aggregated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct SlotDigest {
    pub slot: Slot,
    pub digest: Root,
    /// The number of distinct pairs of signed data and signer.
    pub signer_count: u64,
}

/// By slot, the page of overflow votes that one peer gets next.
pub type RepairCursors = BTreeMap<Slot, usize>;

fn is_vote_live(chain: &Chain, data: &AttestationData) -> bool {
    data.target.epoch >= chain.get_fork_choice().get_finalized().epoch
        && chain.has_retained_block(data.beacon_block_root)
}

impl Pools {
    /// Returns the digests of the at most 64 slots with votes in the view slot's epoch and the one
    /// before, in slot order. Only changed slots are hashed.
    pub fn get_digests(&mut self, chain: &Chain) -> Vec<SlotDigest> {
        self.update_window(chain);
        // Peers refuse the votes of a fork that finality has ended, although this node keeps the fork
        // until it reports that finality. Counting them would hide the votes that this node lacks.
        let finalized = chain.get_fork_choice().get_finalized();
        if std::mem::replace(&mut self.digest_finalized, finalized) != finalized {
            self.digests.clear();
        }
        let mut digests = Vec::new();
        for slot in self.get_first_counted_slot()..=self.view_slot {
            let cached = self.digests.get(&slot).copied();
            let mut digest = cached.unwrap_or_else(|| self.compute_digest(chain, slot));
            if cached.is_none() {
                self.digests.insert(slot, digest);
            }
            // Which votes of a full slot stay in memory depends on their order. Its digest therefore
            // covers the votes that fork choice counts, in place of the pool's.
            if let Some(overflow) = self.attestations.get_overflow(slot) {
                let counted = chain.get_fork_choice().get_slot_vote_digest(slot);
                digest.digest = hash_pair(digest.digest, counted);
                digest.signer_count += overflow.count_signers() as u64;
            }
            digests.extend(Some(digest).filter(|digest| digest.signer_count > 0));
        }
        digests
    }

    /// Returns merged messages that carry everything in the digest of `slot`, for a peer's
    /// `handle_gossip`. Many overflow votes take several calls with the same `cursors`.
    pub fn get_repair_messages(
        &self,
        chain: &Chain,
        slot: Slot,
        cursors: &mut RepairCursors,
    ) -> Vec<(Topic, Bytes)> {
        let scheme = chain.get_config().signature_scheme;
        let mut messages = Vec::new();
        for (data, aggregates) in self.iter_live_votes(chain, slot) {
            let merged = aggregates.merge_parts(scheme);
            let votes = merged.iter().filter_map(|aggregate| aggregate.to_attestation(*data));
            messages.extend(votes.map(|vote| (Topic::Aggregate, vote.as_ssz_bytes().into())));
        }
        cursors.retain(|slot, _| self.attestations.get_overflow(*slot).is_some());
        if let Some(overflow) = self.attestations.get_overflow(slot) {
            let votes = overflow.read_next_votes(cursors.entry(slot).or_default());
            let votes = votes.filter(|vote| is_vote_live(chain, &vote.data));
            messages.extend(votes.map(|vote| (Topic::Aggregate, vote.as_ssz_bytes().into())));
        }
        for (data, aggregates) in self.iter_live_ptc_votes(chain, slot) {
            let merged = aggregates.merge_parts(scheme);
            let votes = merged.iter().map(|aggregate| aggregate.to_payload_attestation(*data));
            messages.extend(votes.map(|vote| (Topic::PtcVote, vote.as_ssz_bytes().into())));
        }
        messages
    }

    /// Gives the pooled votes to a `chain` whose fork choice has restarted. The restart can move the view
    /// slot in either direction, so they are not limited to the vote window.
    pub(crate) fn restore_votes(&self, chain: &mut Chain) -> Result<(), StorageError> {
        self.attestations.restore_votes(chain)?;
        for (data, aggregates) in self.ptc_votes.iter_groups(0..=Slot::MAX) {
            for part in aggregates.get_parts() {
                chain.add_ptc_vote(&part.to_payload_attestation(*data));
            }
        }
        Ok(())
    }

    /// In a slot with overflow votes, the hash covers only the PTC votes.
    fn compute_digest(&self, chain: &Chain, slot: Slot) -> SlotDigest {
        let is_pool_hashed = self.attestations.get_overflow(slot).is_none();
        let votes = self.iter_live_votes(chain, slot);
        let votes = votes.map(|(data, set)| (is_pool_hashed.then(|| data.as_ssz_bytes()), set));
        let ptc_votes = self.iter_live_ptc_votes(chain, slot);
        let ptc_votes = ptc_votes.map(|(data, set)| (Some(data.as_ssz_bytes()), set));
        let (mut encoding, mut signer_count) = (Vec::new(), 0);
        for (data, aggregates) in votes.chain(ptc_votes) {
            if let Some(data) = data {
                encoding.push(data.len() as u8);
                encoding.extend(data);
                encoding.extend(aggregates.get_signers().encode());
            }
            signer_count += aggregates.get_signers().count_members() as u64;
        }
        SlotDigest { slot, digest: hash_parts(&[&encoding]), signer_count }
    }

    fn iter_live_votes(
        &self,
        chain: &Chain,
        slot: Slot,
    ) -> impl Iterator<Item = (&AttestationData, &AggregateSet)> {
        let groups = self.attestations.iter_groups(slot..=slot);
        groups.map(|(data, group)| (data, &group.aggregates)).filter(|it| is_vote_live(chain, it.0))
    }

    fn iter_live_ptc_votes(
        &self,
        chain: &Chain,
        slot: Slot,
    ) -> impl Iterator<Item = (&PayloadAttestationData, &AggregateSet)> {
        let groups = self.ptc_votes.iter_groups(slot..=slot);
        groups.filter(|(data, _)| chain.has_retained_block(data.beacon_block_root))
    }
}
