//! The keys of validators and builders.

use std::sync::{Arc, OnceLock};

use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::hash::hash_pair;
use cassowary_types::*;

use crate::aggregate_batch::VerifiedParts;
use crate::committee_key::CommitteeKeys;
use crate::gather::gather_keys;
use crate::layout::{BUILDER_KEYS, VALIDATOR_KEYS, get_registry_layouts};
use crate::shuffling::ShufflingCache;
use crate::transition::SignatureCache;
use crate::{GenesisError, KeyList, MAX_LIST_LENGTH, RegisteredKey};

/// The validator and builder keys of a state. A key gets its index only after finality, so of any two
/// registries of a network, one is a prefix of the other. They share their chunks and caches.
pub struct Registry {
    pub(crate) validators: Arc<KeyList>,
    builders: KeyList,
    pub(crate) caches: Arc<Caches>,
    /// With the list limits of version 1, and with those of version 2.
    roots: [OnceLock<Root>; 2],
}

/// Bounded caches whose entries hold for every state of a network, also for one whose blocks are not verified yet.
#[derive(Default)]
pub(crate) struct Caches {
    pub shufflings: ShufflingCache<Vec<ValidatorIndex>>,
    pub committee_keys: CommitteeKeys,
    pub signatures: Arc<SignatureCache>,
    pub verified_parts: VerifiedParts,
}

/// The lengths of a registry's lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyCounts {
    pub validators: usize,
    pub builders: usize,
}

impl KeyCounts {
    /// Returns whether the counts are within the limits of genesis, and of version 1.
    pub(crate) fn fits_genesis(self) -> bool {
        VALIDATOR_KEYS.is_valid_length(self.validators)
            && BUILDER_KEYS.is_valid_length(self.builders)
    }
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

    fn new(validators: KeyList, builders: KeyList, caches: Arc<Caches>) -> Self {
        Self { validators: Arc::new(validators), builders, caches, roots: Default::default() }
    }

    /// Returns the keys of `known` up to `counts`, followed by the given ones.
    pub(crate) fn complete(
        known: Option<&Arc<Self>>,
        counts: KeyCounts,
        validator_keys: impl IntoIterator<Item = PublicKey>,
        builder_keys: impl IntoIterator<Item = PublicKey>,
    ) -> Arc<Self> {
        let mut registry = match known {
            Some(known) if known.get_counts() == counts => return known.clone(),
            Some(known) => known.copy_prefix(counts),
            None => Self::new(KeyList::default(), KeyList::default(), Arc::default()),
        };
        Arc::make_mut(&mut registry.validators).extend(validator_keys);
        registry.builders.extend(builder_keys);
        Arc::new(registry)
    }

    fn copy_prefix(&self, counts: KeyCounts) -> Self {
        let validators = self.validators.copy_prefix(counts.validators);
        Self::new(validators, self.builders.copy_prefix(counts.builders), self.caches.clone())
    }

    /// Returns the number of builders with which the first `validator_count` keys hash to
    /// `genesis_validators_root`. A state of version 1 does not store it.
    pub(crate) fn find_genesis_builder_count(
        &self,
        validator_count: usize,
        genesis_validators_root: Root,
    ) -> Option<usize> {
        let validators_root =
            self.validators.copy_prefix(validator_count).compute_root(VALIDATOR_KEYS);
        (0..=self.builders.len().min(crate::MAX_BUILDER_COUNT)).rev().find(|count| {
            let builders_root = self.builders.copy_prefix(*count).compute_root(BUILDER_KEYS);
            hash_pair(validators_root, builders_root) == genesis_validators_root
        })
    }

    /// Returns the registry with further keys.
    pub fn extend(
        &self,
        validator_keys: impl IntoIterator<Item = PublicKey>,
        builder_keys: impl IntoIterator<Item = PublicKey>,
    ) -> Self {
        Arc::new(self.copy_prefix(self.get_counts())).into_extended(validator_keys, builder_keys)
    }

    /// Like `extend`, and copies no list of chunks unless `self` is shared.
    pub fn into_extended(
        self: Arc<Self>,
        validator_keys: impl IntoIterator<Item = PublicKey>,
        builder_keys: impl IntoIterator<Item = PublicKey>,
    ) -> Self {
        let Self { validators, mut builders, caches, .. } =
            Arc::try_unwrap(self).unwrap_or_else(|shared| shared.copy_prefix(shared.get_counts()));
        let mut validators = Arc::unwrap_or_clone(validators);
        validators.extend(validator_keys);
        builders.extend(builder_keys);
        Self::new(validators, builders, caches)
    }

    /// Returns a copy that shares only the cache whose entries name their keys and not their indices. It is for
    /// one chain, which needs the committees of three epochs at a time.
    pub(crate) fn with_private_caches(&self) -> Self {
        let (signatures, shufflings) =
            (self.caches.signatures.clone(), ShufflingCache::with_capacity(3));
        let caches = Caches { signatures, shufflings, ..Caches::default() };
        Self::new(KeyList::clone(&self.validators), self.builders.clone(), caches.into())
    }

    /// Returns the registry of the first `counts` keys, or `None` if it has fewer.
    pub fn truncate(&self, counts: KeyCounts) -> Option<Self> {
        Some(self.copy_prefix(counts)).filter(|prefix| prefix.get_counts() == counts)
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

    pub fn get_keys(&self, role: Role) -> &KeyList {
        match role {
            Role::Validator => &self.validators,
            Role::Builder => &self.builders,
        }
    }

    pub fn get_key(&self, role: Role, index: u64) -> Option<&PublicKey> {
        self.get_keys(role).get(usize::try_from(index).ok()?)
    }

    pub fn get_validator_key(&self, index: u64) -> Option<&PublicKey> {
        self.get_key(Role::Validator, index)
    }

    /// Yields the keys of `indices`, loading them in batches. Use it for a committee's keys.
    ///
    /// # Panics
    /// If an index is not registered.
    pub fn iter_validator_keys<'a>(
        &'a self,
        indices: impl Iterator<Item = ValidatorIndex> + 'a,
    ) -> impl Iterator<Item = RegisteredKey<'a>> {
        let list = &*self.validators;
        gather_keys(list, indices, |key| key.0[0] ^ key.0[47])
            .map(move |index| RegisteredKey { list, index })
    }

    /// Returns the builder's key, or the proposer's for a self-built bid.
    pub fn get_bid_signer(&self, builder_index: u64, proposer_index: u64) -> Option<&PublicKey> {
        match builder_index {
            SELF_BUILD_INDEX => self.get_validator_key(proposer_index),
            _ => self.get_key(Role::Builder, builder_index),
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
        self.get_root_with_limits(!self.get_counts().fits_genesis())
    }

    /// Returns the root that a state of version 2 holds.
    pub(crate) fn get_ledger_root(&self) -> Root {
        self.get_root_with_limits(true)
    }

    fn get_root_with_limits(&self, has_ledger: bool) -> Root {
        *self.roots[usize::from(has_ledger)].get_or_init(|| {
            let [validators, builders] = get_registry_layouts(has_ledger);
            hash_pair(
                self.validators.compute_root(validators),
                self.builders.compute_root(builders),
            )
        })
    }
}

impl std::fmt::Debug for Registry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Registry").field("root", &self.get_root()).finish_non_exhaustive()
    }
}
