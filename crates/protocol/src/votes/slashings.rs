//! Slashings that wait for inclusion, and then for finality.

use std::collections::BTreeSet;

use cassowary_state::BeaconState;
use cassowary_types::p2p::Topic;
use cassowary_types::{
    AttesterSlashing, Decode, Encode, Epoch, IndexedAttestation, ProposerSlashing, Root,
    SignedBeaconBlockHeader, TreeHash, get_epoch,
};

use super::Pools;
use super::limits::{MAX_PENDING_SLASHING_BYTES, MAX_PENDING_SLASHINGS};
use super::outcome::{Validation, check_limit, ignore_unless, reject_unless};
use crate::chain::Chain;

pub trait Slashing: Decode + Encode {
    /// Returns the validators that the evidence proves slashable, in increasing order.
    fn get_offenders(&self) -> Vec<u64>;
    /// Returns the highest validator index whose key the evidence needs.
    fn get_max_index(&self) -> Option<u64>;
    /// Returns the latest epoch whose domain the evidence uses.
    fn get_epoch(&self) -> Epoch;
    /// Checks everything that does not depend on a state.
    fn is_valid(&self, chain: &Chain) -> bool;
}

impl Slashing for ProposerSlashing {
    fn get_offenders(&self) -> Vec<u64> {
        vec![self.signed_header_1.message.proposer_index]
    }

    fn get_max_index(&self) -> Option<u64> {
        Some(self.signed_header_1.message.proposer_index)
    }

    fn get_epoch(&self) -> Epoch {
        get_epoch(self.signed_header_1.message.slot)
    }

    fn is_valid(&self, chain: &Chain) -> bool {
        let config = chain.get_config();
        let is_signed = |header: &SignedBeaconBlockHeader| {
            let root =
                config.get_block_signing_root(header.message.slot, header.message.tree_hash_root());
            let key = chain.get_registry().get_validator_key(header.message.proposer_index);
            key.is_some_and(|key| config.signature_scheme.verify(key, root, &header.signature))
        };
        let (first, second) = (&self.signed_header_1.message, &self.signed_header_2.message);
        first != second
            && (first.slot, first.proposer_index) == (second.slot, second.proposer_index)
            && is_signed(&self.signed_header_1)
            && is_signed(&self.signed_header_2)
    }
}

impl Slashing for AttesterSlashing {
    fn get_offenders(&self) -> Vec<u64> {
        let other_indices = &self.attestation_2.attesting_indices;
        let indices = self.attestation_1.attesting_indices.iter().copied();
        indices.filter(|index| other_indices.binary_search(index).is_ok()).collect()
    }

    fn get_max_index(&self) -> Option<u64> {
        let votes = [&self.attestation_1, &self.attestation_2];
        votes.into_iter().filter_map(|vote| vote.attesting_indices.last().copied()).max()
    }

    fn get_epoch(&self) -> Epoch {
        self.attestation_1.data.target.epoch.max(self.attestation_2.data.target.epoch)
    }

    fn is_valid(&self, chain: &Chain) -> bool {
        let (config, keys) = (chain.get_config(), chain.get_registry().get_validator_keys());
        let is_signed = |vote: &IndexedAttestation| {
            let indices = &vote.attesting_indices;
            let root = config.get_vote_signing_root(&vote.data);
            let signers = indices.iter().map(|index| *index as u32);
            let signer_keys = chain.get_registry().iter_validator_keys(signers);
            indices.is_sorted_by(|left, right| left < right)
                && indices.last().is_some_and(|index| *index < keys.len() as u64)
                && config.signature_scheme.fast_aggregate_verify(signer_keys, root, &vote.signature)
        };
        self.attestation_1.data.is_slashable_with(&self.attestation_2.data)
            && is_signed(&self.attestation_1)
            && is_signed(&self.attestation_2)
    }
}

#[derive(Debug)]
struct PendingSlashing<T> {
    slashing: T,
    offenders: Vec<u64>,
    /// Set until a slashing that this node detected has been published.
    is_unpublished: bool,
}

#[derive(Debug)]
pub struct SlashingPool<T> {
    pending: Vec<PendingSlashing<T>>,
    offenders: BTreeSet<u64>,
    pruned_head: Root,
}

impl<T> Default for SlashingPool<T> {
    fn default() -> Self {
        Self { pending: Vec::new(), offenders: BTreeSet::new(), pruned_head: Root::ZERO }
    }
}

impl Pools {
    /// Returns whether the slashing `body` of `topic` names an offender that has no pooled evidence.
    pub(crate) fn needs_slashing(&self, chain: &Chain, topic: Topic, body: &[u8]) -> bool {
        match topic {
            Topic::ProposerSlashing => self.proposer_slashings.needs_encoded_slashing(chain, body),
            _ => self.attester_slashings.needs_encoded_slashing(chain, body),
        }
    }
}

impl<T: Slashing> SlashingPool<T> {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &T> {
        self.pending.iter().map(|pending| &pending.slashing)
    }

    /// Returns whether evidence against validator `index` would be new.
    pub fn needs_evidence(&self, chain: &Chain, index: u64) -> bool {
        !self.offenders.contains(&index) && chain.get_head_state().is_slashable(index)
    }

    fn needs_encoded_slashing(&self, chain: &Chain, body: &[u8]) -> bool {
        let offenders = T::from_ssz_bytes(body).map(|slashing| slashing.get_offenders());
        offenders.unwrap_or_default().iter().any(|index| self.needs_evidence(chain, *index))
    }

    /// A full pool first drops what the head has included, once for each head.
    pub fn has_capacity(&mut self, chain: &Chain) -> bool {
        if self.is_full() && self.pruned_head != chain.get_head().root {
            self.pruned_head = chain.get_head().root;
            self.prune(chain.get_head_state());
        }
        !self.is_full()
    }

    /// Verifies and adds `slashing`. `is_local` queues it for publication.
    pub fn insert(&mut self, chain: &Chain, slashing: T, is_local: bool) -> Validation {
        let offenders = slashing.get_offenders();
        reject_unless(!offenders.is_empty(), "the slashing names no validator twice")?;
        ignore_unless(offenders.iter().any(|index| self.needs_evidence(chain, *index)))?;
        let find_key = |index| chain.get_registry().get_validator_key(index);
        ignore_unless(slashing.get_max_index().and_then(find_key).is_some())?;
        // Beyond an upgrade that is still ahead, neither a block nor a peer without it would verify the evidence.
        let newest_epoch = get_epoch(chain.iter_blocks(0).next_back().map_or(0, |(slot, _)| slot));
        let next_upgrade = chain.get_config().schedule.get_next_upgrade(newest_epoch);
        ignore_unless(next_upgrade.is_none_or(|upgrade| slashing.get_epoch() < upgrade.epoch))?;
        check_limit(self.has_capacity(chain), "pending_slashings")?;
        reject_unless(slashing.is_valid(chain), "the slashing's evidence is invalid")?;
        self.offenders.extend(&offenders);
        self.pending.push(PendingSlashing { slashing, offenders, is_unpublished: is_local });
        Ok(())
    }

    /// Yields the encodings of the slashings that this node detected since the last call.
    pub fn take_unpublished(&mut self) -> impl Iterator<Item = Vec<u8>> {
        self.pending.iter_mut().filter_map(|pending| {
            std::mem::take(&mut pending.is_unpublished).then(|| pending.slashing.as_ssz_bytes())
        })
    }

    /// Removes the slashings whose offenders are all slashed or withdrawn in `state`.
    pub fn prune(&mut self, state: &BeaconState) {
        // An older state lacks the validators that have been activated since.
        let is_open = |index: &u64| {
            *index >= state.get_activated_count() as u64 || state.is_slashable(*index)
        };
        self.pending.retain(|pending| pending.offenders.iter().any(is_open));
        self.offenders =
            self.pending.iter().flat_map(|pending| &pending.offenders).copied().collect();
    }

    fn is_full(&self) -> bool {
        self.pending.len() >= MAX_PENDING_SLASHINGS
            || self.iter().map(Encode::ssz_bytes_len).sum::<usize>() >= MAX_PENDING_SLASHING_BYTES
    }
}
