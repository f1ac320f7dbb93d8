//! The shards of a plain envelope. A shard's data is a zstd frame if it is shorter than the
//! transactions that it stands for.

use cassowary_types::merkle::{MerkleTree, get_zero_root, merkleize_bytes};
use cassowary_types::{
    ENVELOPE_PREFIX_BYTES, PLAIN_SHARD_BYTES, PLAIN_SHARD_DEPTH, PayloadHeader, Root,
};

use crate::cipher::COMPRESSION_LEVEL;
use crate::{Shard, encode_shard};

fn compute_leaf(transactions: &[u8]) -> Root {
    merkleize_bytes(transactions, PLAIN_SHARD_DEPTH)
}

pub fn split_envelope(envelope: &[u8]) -> Option<(PayloadHeader, Vec<Vec<u8>>)> {
    let header = PayloadHeader::from_envelope_bytes(envelope)?;
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL).ok()?;
    let (depth, mut shards) = (header.get_branch_depth(), Vec::new());
    for piece in envelope.get(ENVELOPE_PREFIX_BYTES..)?.chunks(PLAIN_SHARD_BYTES << depth) {
        let mut leaves = Vec::from_iter(piece.chunks(PLAIN_SHARD_BYTES).map(compute_leaf));
        leaves.resize(1 << depth, get_zero_root(PLAIN_SHARD_DEPTH));
        let tree = MerkleTree::new(&leaves, depth);
        for (index, transactions) in piece.chunks(PLAIN_SHARD_BYTES).enumerate() {
            let compressed = compressor.compress(transactions).ok()?;
            // A small gain does not pay for every node's decompression.
            let is_compressed = compressed.len() < transactions.len().checked_mul(7)? / 8;
            let data = if is_compressed { &compressed } else { transactions };
            shards.push(encode_shard(&tree, index, data));
        }
    }
    Some((header, shards))
}

/// Fills `transactions` from a shard's `data`.
fn expand_data(data: &[u8], transactions: &mut [u8]) -> Option<()> {
    if data.len() >= transactions.len() {
        return (data.len() == transactions.len()).then(|| transactions.copy_from_slice(data));
    }
    let length = zstd::bulk::decompress_to_buffer(data, transactions).ok()?;
    (length == transactions.len()).then_some(())
}

pub fn verify_shard(header: &PayloadHeader, index: usize, shard: &[u8]) -> bool {
    let depth = header.get_branch_depth();
    let offset = index.saturating_mul(PLAIN_SHARD_BYTES);
    let length = (header.transaction_bytes as usize).saturating_sub(offset);
    let mut transactions = vec![0; length.min(PLAIN_SHARD_BYTES)];
    Shard::decode(shard, depth).is_some_and(|shard| {
        expand_data(shard.data, &mut transactions).is_some()
            && header.piece_roots.get(index >> depth)
                == Some(&shard.compute_root(compute_leaf(&transactions), index))
    })
}

pub fn join_shards(header: &PayloadHeader, shards: &[Option<&[u8]>]) -> Option<Vec<u8>> {
    let mut envelope = header.envelope.encode();
    envelope.resize(ENVELOPE_PREFIX_BYTES.checked_add(header.transaction_bytes as usize)?, 0);
    let chunks = envelope.get_mut(ENVELOPE_PREFIX_BYTES..)?.chunks_mut(PLAIN_SHARD_BYTES);
    for (index, transactions) in chunks.enumerate() {
        let shard = Shard::decode((*shards.get(index)?)?, header.get_branch_depth())?;
        expand_data(shard.data, transactions)?;
    }
    Some(envelope)
}
