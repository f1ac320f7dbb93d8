//! The shards of a ciphertext. They have equal sizes, and the leaves of the shard root are their
//! SHA-256 hashes.

use cassowary_types::hash::hash_parts;
use cassowary_types::merkle::MerkleTree;
use cassowary_types::{Encode, Root, SIGNED_SEAL_BYTES, SignedPayloadSeal};

use crate::{Layout, Shard, encode_shard};

fn get_depth(layout: Layout) -> usize {
    layout.get_shard_count().next_power_of_two().ilog2() as usize
}

/// Starts to compute the tables of `reed_solomon_simd`, once and on another thread. They take 12 ms
/// and 8 MiB, which the first payload with parity would otherwise wait for.
pub fn prepare_parity_tables() {
    static STARTED: std::sync::Once = std::sync::Once::new();
    let decode_shard = || reed_solomon_simd::decode(2, 1, [(0, [1; 64])], [(0, [2; 64])]);
    STARTED.call_once(|| _ = std::thread::Builder::new().spawn(decode_shard));
}

/// Returns the padded `ciphertext` followed by its parity.
pub fn add_parity(layout: Layout, ciphertext: &[u8]) -> Option<Vec<u8>> {
    let Layout { data_count, shard_bytes, .. } = layout;
    let mut bytes = Vec::with_capacity(layout.get_byte_count());
    bytes.extend_from_slice(ciphertext);
    bytes.resize(data_count.checked_mul(shard_bytes)?, 0);
    if let parity_count @ 1.. = layout.parity_count {
        let parity = reed_solomon_simd::encode(data_count, parity_count, bytes.chunks(shard_bytes));
        parity.ok()?.iter().for_each(|shard| bytes.extend_from_slice(shard));
    }
    Some(bytes)
}

fn build_tree(layout: Layout, bytes: &[u8]) -> MerkleTree {
    let leaves = Vec::from_iter(bytes.chunks(layout.shard_bytes).map(|data| hash_parts(&[data])));
    MerkleTree::new(&leaves, get_depth(layout))
}

/// Returns the shard root and the shards of a result of `add_parity`.
pub fn encode_shards(layout: Layout, bytes: &[u8]) -> (Root, Vec<Vec<u8>>) {
    let (tree, shards) = (build_tree(layout, bytes), bytes.chunks(layout.shard_bytes).enumerate());
    (tree.get_root(), shards.map(|(index, data)| encode_shard(&tree, index, data)).collect())
}

/// Returns `PayloadSeal::shard_root`, or `None` if `ciphertext` is empty or a parameter exceeds its
/// limit.
pub fn compute_shard_root(ciphertext: &[u8], parity_stripe_count: u64) -> Option<Root> {
    let layout = Layout::for_ciphertext(ciphertext.len() as u64, parity_stripe_count)?;
    Some(build_tree(layout, &add_parity(layout, ciphertext)?).get_root())
}

pub fn split_ciphertext(layout: Layout, ciphertext: &[u8]) -> Option<(Root, Vec<Vec<u8>>)> {
    Some(encode_shards(layout, &add_parity(layout, ciphertext)?))
}

pub fn verify_shard(seal: &SignedPayloadSeal, layout: Layout, index: usize, shard: &[u8]) -> bool {
    Shard::decode(shard, get_depth(layout)).is_some_and(|shard| {
        shard.data.len() == layout.shard_bytes
            && shard.compute_root(hash_parts(&[shard.data]), index) == seal.message.shard_root
    })
}

/// Returns the body of `Topic::SealedPayload`.
pub fn join_shards(
    seal: &SignedPayloadSeal,
    layout: Layout,
    shards: &[Option<&[u8]>],
) -> Option<Vec<u8>> {
    let get_data =
        |index| Some(Shard::decode((*shards.get::<usize>(index)?)?, get_depth(layout))?.data);
    let iter_held = |first_index: usize, count: usize| {
        (0..count)
            .filter_map(move |offset| Some((offset, get_data(first_index.checked_add(offset)?)?)))
    };
    let (data_count, parity_count) = (layout.data_count, layout.parity_count);
    let mut restored = Default::default();
    if iter_held(0, data_count).count() < data_count {
        let (data, parity) = (iter_held(0, data_count), iter_held(data_count, parity_count));
        restored = reed_solomon_simd::decode(data_count, parity_count, data, parity).ok()?;
    }
    let mut body = seal.as_ssz_bytes();
    body.reserve_exact(data_count.checked_mul(layout.shard_bytes)?);
    for index in 0..data_count {
        body.extend_from_slice(
            get_data(index).or_else(|| restored.get(&index).map(Vec::as_slice))?,
        );
    }
    body.truncate(SIGNED_SEAL_BYTES.checked_add(seal.message.ciphertext_bytes as usize)?);
    Some(body)
}
