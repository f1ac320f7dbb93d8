//! The keys of validators and builders.

use std::sync::Arc;

use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::hash::hash_pair;
use cassowary_types::*;

use crate::committee_key::CommitteeKeys;
use crate::gather::gather_keys;
use crate::layout::{BUILDER_KEYS, LEDGER_KEYS, VALIDATOR_KEYS};
use crate::shuffling::ShufflingCache;
use crate::{GenesisError, KeyList, MAX_LIST_LENGTH};

/// The validator and builder keys of a state. A key gets its index only after finality, so of any two
/// registries of a network, one is a prefix of the other. They share their chunks and caches.
pub struct Registry {
    validators: KeyList,
    builders: KeyList,
    pub(crate) caches: Arc<Caches>,
    root: Root,
}

/// Bounded caches whose entries hold for every state of a network.
#[derive(Default)]
pub(crate) struct Caches {
    pub shufflings: ShufflingCache<Vec<ValidatorIndex>>,
    pub committee_keys: CommitteeKeys,
}

/// The lengths of a registry's lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyCounts {
    pub validators: usize,
    pub builders: usize,
}

impl Registry {
    pub fn from_keys(
        validator_keys: impl IntoIterator<Item = PublicKey>,
        builder_keys: impl IntoIterator<Item = PublicKey>,
    ) -> Result<Self, GenesisError> {
        let validators = KeyList::from_iter(validator_keys);
        if !(1..=MAX_LIST_LENGTH).contains(&validators.len()) {
            return Err(GenesisError::ValidatorCount(validators.len()));
        }
        Ok(Self::new(validators, KeyList::from_iter(builder_keys), Arc::default()))
    }

    pub(crate) fn new(validators: KeyList, builders: KeyList, caches: Arc<Caches>) -> Self {
        let fits_genesis = VALIDATOR_KEYS.is_valid_length(validators.len())
            && BUILDER_KEYS.is_valid_length(builders.len());
        let layouts = if fits_genesis { [VALIDATOR_KEYS, BUILDER_KEYS] } else { [LEDGER_KEYS; 2] };
        let root =
            hash_pair(validators.compute_root(layouts[0]), builders.compute_root(layouts[1]));
        Self { validators, builders, caches, root }
    }

    /// Returns the registry with further keys.
    pub fn extend(
        &self,
        validator_keys: impl IntoIterator<Item = PublicKey>,
        builder_keys: impl IntoIterator<Item = PublicKey>,
    ) -> Self {
        let (mut validators, mut builders) = (self.validators.clone(), self.builders.clone());
        validators.extend(validator_keys);
        builders.extend(builder_keys);
        Self::new(validators, builders, self.caches.clone())
    }

    /// Returns the registry of the first `counts` keys, or `None` if it has fewer.
    pub fn truncate(&self, counts: KeyCounts) -> Option<Self> {
        let validators = self.validators.copy_prefix(counts.validators);
        let builders = self.builders.copy_prefix(counts.builders);
        let prefix = Self::new(validators, builders, self.caches.clone());
        (prefix.get_counts() == counts).then_some(prefix)
    }

    pub fn get_counts(&self) -> KeyCounts {
        KeyCounts { validators: self.validators.len(), builders: self.builders.len() }
    }

    pub fn get_validator_keys(&self) -> &KeyList {
        &self.validators
    }

    pub fn get_builder_keys(&self) -> &KeyList {
        &self.builders
    }

    pub fn get_validator_key(&self, index: u64) -> Option<&PublicKey> {
        self.validators.get(usize::try_from(index).ok()?)
    }

    /// Yields the keys of `indices`, loading them in batches. Use it for a committee's keys.
    ///
    /// # Panics
    /// If an index is not registered.
    pub fn iter_validator_keys<'a>(
        &'a self,
        indices: impl Iterator<Item = ValidatorIndex> + 'a,
    ) -> impl Iterator<Item = &'a PublicKey> {
        gather_keys(&self.validators, indices, |key| key.0[0] ^ key.0[47])
    }

    /// Returns the builder's key, or the proposer's for a self-built bid.
    pub fn get_bid_signer(&self, builder_index: u64, proposer_index: u64) -> Option<&PublicKey> {
        match builder_index {
            SELF_BUILD_INDEX => self.get_validator_key(proposer_index),
            _ => self.builders.get(usize::try_from(builder_index).ok()?),
        }
    }

    /// Returns whether the proposer has signed `block`, whose root is `root`. Genesis has a zero signature.
    pub fn is_block_signature_valid(
        &self,
        block: &SignedBeaconBlock,
        root: Root,
        config: &NetworkConfig,
    ) -> bool {
        let SignedBeaconBlock { message: block, signature } = block;
        let message = config.get_block_signing_root(block.slot, root);
        match block.slot {
            0 => *signature == Signature::default(),
            _ => (self.get_validator_key(block.proposer_index))
                .is_some_and(|key| config.signature_scheme.verify(key, message, signature)),
        }
    }

    /// Returns a root that identifies both lists. That of the genesis keys is `genesis_validators_root`.
    pub fn get_root(&self) -> Root {
        self.root
    }
}

impl std::fmt::Debug for Registry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Registry").field("root", &self.root).finish_non_exhaustive()
    }
}
