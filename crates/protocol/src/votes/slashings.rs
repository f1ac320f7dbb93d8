//! Slashings that wait for inclusion, and then for finality.

use std::collections::BTreeSet;

use cassowary_history::{decode_slashing_message, encode_slashing_message};
use cassowary_state::{
    BeaconState, OperationError, check_attester_slashing, check_proposer_slashing,
};
use cassowary_types::p2p::Topic;
use cassowary_types::{
    AttesterSlashing, Decode, Encode, Epoch, NetworkConfig, ProposerSlashing, Root, Rules,
    SignedVoluntaryExit, get_epoch,
};
use ssz::DecodeError;

use super::Pools;
use super::limits::{MAX_PENDING_SLASHING_BYTES, MAX_PENDING_SLASHINGS};
use super::outcome::{Validation, check_limit, ignore_unless, reject_unless};
use crate::chain::Chain;

pub trait Slashing: Decode + Encode {
    /// Returns the gossip message of a node whose head has `rules`.
    fn encode_message(&self, _rules: &Rules) -> Vec<u8> {
        self.as_ssz_bytes()
    }

    fn decode_message(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::from_ssz_bytes(bytes)
    }

    /// Returns the validators that the evidence proves slashable, in increasing order.
    fn get_offenders(&self) -> Vec<u64>;
    /// Returns the highest validator index whose key the evidence needs.
    fn get_max_index(&self) -> Option<u64>;
    /// Returns the latest epoch whose domain the evidence uses.
    fn get_epoch(&self) -> Epoch;
    /// Applies the checks of a block on `state`, with the signatures.
    fn check_evidence(
        &self,
        state: &BeaconState,
        config: &NetworkConfig,
    ) -> Result<(), OperationError>;

    /// Returns whether the evidence names an epoch beyond an upgrade that `state` has not reached. Its
    /// signatures are then valid on one side of that upgrade at most, so no node can judge or forward it.
    fn is_beyond_upgrade(&self, state: &BeaconState, config: &NetworkConfig) -> bool {
        let next_upgrade = config.schedule.get_next_upgrade(state.get_epoch());
        next_upgrade.is_some_and(|upgrade| upgrade.epoch <= self.get_epoch())
    }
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

    fn check_evidence(
        &self,
        state: &BeaconState,
        config: &NetworkConfig,
    ) -> Result<(), OperationError> {
        check_proposer_slashing(state, self, config, true)
    }
}

impl Slashing for AttesterSlashing {
    fn encode_message(&self, rules: &Rules) -> Vec<u8> {
        encode_slashing_message(self, rules)
    }

    fn decode_message(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_slashing_message(bytes)
    }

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

    fn check_evidence(
        &self,
        state: &BeaconState,
        config: &NetworkConfig,
    ) -> Result<(), OperationError> {
        check_attester_slashing(state, self, config, true).map(drop)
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

/// What the Beacon API's pool routes list.
#[derive(Debug, Default)]
pub struct PoolContents {
    pub voluntary_exits: Vec<SignedVoluntaryExit>,
    pub proposer_slashings: Vec<ProposerSlashing>,
    pub attester_slashings: Vec<AttesterSlashing>,
}

impl Pools {
    pub(crate) fn list_contents(&self) -> PoolContents {
        PoolContents {
            voluntary_exits: self.operations.list_voluntary_exits(),
            proposer_slashings: self.proposer_slashings.iter().cloned().collect(),
            attester_slashings: self.attester_slashings.iter().cloned().collect(),
        }
    }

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
        let offenders = T::decode_message(body).map(|slashing| slashing.get_offenders());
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
        let (state, config) = (chain.get_head_state(), chain.get_config());
        ignore_unless(!slashing.is_beyond_upgrade(state, config))?;
        // The sender's branch can have more validators than the head.
        let signer_count = state.get_validator_count() as u64;
        ignore_unless(slashing.get_max_index().is_some_and(|index| index < signer_count))?;
        check_limit(self.has_capacity(chain), "pending_slashings")?;
        let result = slashing.check_evidence(state, config);
        reject_unless(result.is_ok(), "the slashing's evidence is invalid")?;
        self.offenders.extend(&offenders);
        self.pending.push(PendingSlashing { slashing, offenders, is_unpublished: is_local });
        Ok(())
    }

    /// Yields the encodings of the slashings that this node detected since the last call.
    pub fn take_unpublished(&mut self, rules: &Rules) -> impl Iterator<Item = Vec<u8>> {
        self.pending.iter_mut().filter_map(|pending| {
            std::mem::take(&mut pending.is_unpublished)
                .then(|| pending.slashing.encode_message(rules))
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
