//! The immutable keys of a network.

use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::hash::hash_pair;
use cassowary_types::{
    Domain, NetworkConfig, PublicKey, Root, Signature, SignedBeaconBlock, ValidatorIndex,
};

use crate::committee_key::CommitteeKeys;
use crate::gather::gather_keys;
use crate::layout::{BUILDER_KEYS, ListLayout, VALIDATOR_KEYS};
use crate::shuffling::ShufflingCache;
use crate::{GenesisError, GenesisParameters};

/// Validator and builder keys, shared by all states of a network, with the bounded shuffling cache.
pub struct Registry {
    pub(crate) validators: KeyList,
    pub(crate) builders: KeyList,
    pub(crate) shufflings: ShufflingCache<Vec<ValidatorIndex>>,
    pub(crate) committee_keys: CommitteeKeys,
    root: Root,
}

pub(crate) struct KeyList {
    pub keys: Vec<PublicKey>,
    pub piece_roots: Vec<Root>,
    root: Root,
}

pub(crate) fn encode_keys(keys: &[PublicKey], output: &mut Vec<u8>) {
    output.reserve(size_of_val(keys));
    keys.iter().for_each(|key| output.extend_from_slice(key.0.as_slice()));
}

pub(crate) fn decode_keys(bytes: &[u8]) -> impl Iterator<Item = PublicKey> {
    bytes.as_chunks().0.iter().map(|key| PublicKey(key.into()))
}

impl KeyList {
    fn new(keys: Vec<PublicKey>, layout: ListLayout) -> Self {
        let compute_piece_root = |piece_keys| {
            let mut bytes = Vec::new();
            encode_keys(piece_keys, &mut bytes);
            layout.compute_piece_root(&bytes).expect("every byte string is a key")
        };
        let piece_roots: Vec<Root> =
            keys.chunks(layout.get_piece_items()).map(compute_piece_root).collect();
        let root = layout.compute_root(keys.len(), &piece_roots, layout.get_piece_height());
        Self { keys, piece_roots, root }
    }
}

impl Registry {
    pub fn from_keys(
        validator_keys: Vec<PublicKey>,
        builder_keys: Vec<PublicKey>,
    ) -> Result<Self, GenesisError> {
        GenesisParameters::check_counts(validator_keys.len(), builder_keys.len())?;
        Ok(Self::new(validator_keys, builder_keys))
    }

    /// The key counts must be within their limits.
    pub(crate) fn new(validator_keys: Vec<PublicKey>, builder_keys: Vec<PublicKey>) -> Self {
        let validators = KeyList::new(validator_keys, VALIDATOR_KEYS);
        let builders = KeyList::new(builder_keys, BUILDER_KEYS);
        let root = hash_pair(validators.root, builders.root);
        let (shufflings, committee_keys) = Default::default();
        Self { validators, builders, shufflings, committee_keys, root }
    }

    pub fn get_validator_keys(&self) -> &[PublicKey] {
        &self.validators.keys
    }

    pub fn get_builder_keys(&self) -> &[PublicKey] {
        &self.builders.keys
    }

    pub fn get_validator_key(&self, index: u64) -> Option<&PublicKey> {
        self.validators.keys.get(usize::try_from(index).ok()?)
    }

    /// Yields the keys of `indices`, loading them in batches. Use it for a committee's keys.
    ///
    /// # Panics
    /// If an index is not registered.
    pub fn iter_validator_keys<'a>(
        &'a self,
        indices: impl Iterator<Item = ValidatorIndex> + 'a,
    ) -> impl Iterator<Item = &'a PublicKey> {
        gather_keys(&self.validators.keys, indices, |key| key.0[0] ^ key.0[47])
    }

    /// Returns the builder's key, or the proposer's for a self-built bid.
    pub fn get_bid_signer(&self, builder_index: u64, proposer_index: u64) -> Option<&PublicKey> {
        match builder_index {
            SELF_BUILD_INDEX => self.get_validator_key(proposer_index),
            _ => self.builders.keys.get(usize::try_from(builder_index).ok()?),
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
        let message = config.get_signing_root(Domain::Proposer, root);
        match block.slot {
            0 => *signature == Signature::default(),
            _ => (self.get_validator_key(block.proposer_index))
                .is_some_and(|key| config.signature_scheme.verify(key, message, signature)),
        }
    }

    /// Returns the hash tree root, which is the network's `genesis_validators_root`.
    pub fn get_root(&self) -> Root {
        self.root
    }
}

impl std::fmt::Debug for Registry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Registry").field("root", &self.root).finish_non_exhaustive()
    }
}
