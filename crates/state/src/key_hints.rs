//! The `KeyHint`s of registered keys, for one chunk of a `KeyList` at a time.

use std::path::Path;

use cassowary_types::{KEY_HINT_BYTES, KeyHint, PublicKey, SignatureScheme, SignerKey};
use rayon::prelude::*;

use crate::bitmap::Bitmap;
use crate::fields::EXITED;
use crate::key_list::CHUNK_KEYS;
use crate::{BeaconState, KeyList};

/// The hints of a chunk in a file, with zeros for an absent one.
pub type EncodedKeyHints = [[u8; KEY_HINT_BYTES]; CHUNK_KEYS];

pub(crate) struct ChunkHints {
    /// A bit for each key that has a hint.
    mask: Bitmap<{ CHUNK_KEYS / 64 }>,
    hints: Box<[KeyHint]>,
}

impl ChunkHints {
    /// `hints` yields an item for each of `keys` that is present.
    fn new(keys: &[Option<&PublicKey>], hints: impl Iterator<Item = Option<KeyHint>>) -> Self {
        let offsets = (0..keys.len()).filter(|offset| keys[*offset].is_some());
        let mut mask = Bitmap::EMPTY;
        let mut present_hints = Vec::with_capacity(CHUNK_KEYS);
        for (offset, hint) in offsets.zip(hints) {
            present_hints.extend(hint.inspect(|_| mask.insert(offset)));
        }
        // Shrinking the vector in place would leave a gap in the heap after each chunk.
        Self { mask, hints: present_hints.as_slice().into() }
    }

    fn compute<'a>(keys: impl Iterator<Item = Option<&'a PublicKey>>) -> Self {
        let keys = Vec::from_iter(keys);
        let hints = KeyHint::compute_all(&Vec::from_iter(keys.iter().flatten().copied()));
        Self::new(&keys, hints.into_iter())
    }

    fn get(&self, offset: usize) -> Option<&KeyHint> {
        self.hints.get(self.mask.find_index(offset)?)
    }
}

/// A key of a registry. Its first use under BLS computes the hints of its chunk, unless they are loaded.
#[derive(Clone, Copy)]
pub struct RegisteredKey<'a> {
    pub(crate) list: &'a KeyList,
    pub(crate) index: usize,
}

impl SignerKey for RegisteredKey<'_> {
    #[inline]
    fn get_key(&self) -> &PublicKey {
        &self.list[self.index]
    }

    #[inline]
    fn find_hint(&self) -> Option<&KeyHint> {
        let chunk_index = self.index / CHUNK_KEYS;
        let compute_hints =
            || ChunkHints::compute(self.list.get_chunk(chunk_index).iter().map(Some));
        self.list.hints[chunk_index].get_or_init(compute_hints).get(self.index % CHUNK_KEYS)
    }
}

impl BeaconState {
    pub fn get_key_chunk_count(&self) -> usize {
        self.registry.get_validator_keys().hints.len()
    }

    /// Yields the validator keys of a chunk, with `None` for an exited one, whose hint would waste memory.
    fn iter_signing_keys(&self, chunk_index: usize) -> impl Iterator<Item = Option<&PublicKey>> {
        let keys = self.registry.get_validator_keys().get_chunk(chunk_index);
        (keys.iter().zip(chunk_index * CHUNK_KEYS..)).map(|(key, index)| {
            (self.columns.validator_flags.get(index) & EXITED == 0).then_some(key)
        })
    }

    /// Returns false, and keeps nothing, unless `encoded` has the hint of each validator of the chunk that has
    /// not exited. It may come from anywhere.
    pub fn load_key_hints(&self, chunk_index: usize, encoded: &EncodedKeyHints) -> bool {
        let keys = Vec::from_iter(self.iter_signing_keys(chunk_index));
        let pairs = keys.iter().zip(encoded).filter_map(|(key, bytes)| Some(((*key)?, bytes)));
        let Some(hints) = KeyHint::decode_all(&Vec::from_iter(pairs)) else { return false };
        let hints = ChunkHints::new(&keys, hints.into_iter().map(Some));
        _ = self.registry.get_validator_keys().hints[chunk_index].set(hints);
        true
    }

    /// Computes the hints of the chunks that lack them, on all cores.
    pub fn compute_key_hints(&self, chunk_indices: &[usize]) {
        chunk_indices.par_iter().for_each(|index| _ = self.get_chunk_hints(*index));
    }

    fn get_chunk_hints(&self, chunk_index: usize) -> &ChunkHints {
        self.registry.get_validator_keys().hints[chunk_index]
            .get_or_init(|| ChunkHints::compute(self.iter_signing_keys(chunk_index)))
    }

    /// Computes the hints of the chunk, unless it has them.
    pub fn encode_key_hints(&self, chunk_index: usize) -> EncodedKeyHints {
        let (list, hints) = (self.registry.get_validator_keys(), self.get_chunk_hints(chunk_index));
        let mut encoded = [[0; KEY_HINT_BYTES]; CHUNK_KEYS];
        for (offset, key) in list.get_chunk(chunk_index).iter().enumerate() {
            hints.get(offset).inspect(|hint| encoded[offset] = hint.encode(key));
        }
        encoded
    }

    /// Writes the hints of all validators, on all cores. The stand-in scheme has none, and gets no file.
    pub fn save_key_hints(&self, path: &Path, scheme: SignatureScheme) -> std::io::Result<()> {
        if scheme != SignatureScheme::Bls {
            return Ok(());
        }
        let chunk_indices = (0..self.get_key_chunk_count()).into_par_iter();
        let chunks: Vec<_> = chunk_indices.map(|index| self.encode_key_hints(index)).collect();
        std::fs::write(path, chunks.as_flattened().as_flattened())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{ChainBuilder, GenesisOptions, KeyCounts};

    const SCHEME: SignatureScheme = SignatureScheme::Bls;

    fn create_state() -> BeaconState {
        let options =
            GenesisOptions { validator_count: 300, signature_scheme: SCHEME, ..Default::default() };
        BeaconState::clone(&options.create_genesis().unwrap().1.state)
    }

    fn assert_hinted_sum_is_plain_sum(registry: &crate::Registry) {
        let keys = registry.get_validator_keys();
        let hinted_sum = SCHEME.aggregate_keys(registry.iter_validator_keys(0..keys.len() as u32));
        assert_eq!(hinted_sum.unwrap(), SCHEME.aggregate_keys(keys.iter()).unwrap());
    }

    #[test]
    fn chunk_with_a_wrong_hint_is_refused_unless_its_validator_has_exited() {
        let mut encoded = create_state().encode_key_hints(0);
        encoded.swap(70, 130);
        let mut state = create_state();
        assert!(!state.load_key_hints(0, &encoded));
        assert_hinted_sum_is_plain_sum(&state.registry);

        state = create_state();
        [70, 130].into_iter().for_each(|index| state.add_validator_flags(index, EXITED));
        assert!(state.load_key_hints(0, &encoded));
        assert_eq!(state.registry.get_validator_keys().hints[0].get().unwrap().hints.len(), 254);
        assert_hinted_sum_is_plain_sum(&state.registry);
    }

    #[test]
    fn lists_share_hints_only_for_equal_chunks() {
        let registry = create_state().registry;
        assert_hinted_sum_is_plain_sum(&registry);
        let other_keys = ChainBuilder::with_options(&GenesisOptions {
            seed: 2,
            signature_scheme: SCHEME,
            ..Default::default()
        })
        .get_state()
        .registry
        .get_validator_keys()
        .to_vec();
        let prefix = registry.truncate(KeyCounts { validators: 280, builders: 0 }).unwrap();
        assert_hinted_sum_is_plain_sum(&prefix);
        for keys in other_keys.chunks(32) {
            let fork = prefix.extend(keys.iter().copied(), []);
            assert_hinted_sum_is_plain_sum(&fork);
            let [own, shared] = [&fork, &*registry].map(|it| &it.get_validator_keys().hints[0]);
            assert!(Arc::ptr_eq(own, shared));
        }
    }
}
