//! An encoding that no honest builder signs, for tests of the nodes that receive it.

use cassowary_types::Root;

use crate::Layout;
use crate::sealed::{add_parity, encode_shards};

/// Returns the shard root and the shards of `ciphertext`, with the parity of other bytes. Each shard
/// verifies against that root, but only the data shards yield `ciphertext`.
pub fn split_with_wrong_parity(
    ciphertext: &[u8],
    parity_stripe_count: u64,
) -> Option<(Root, Vec<Vec<u8>>)> {
    let layout = Layout::for_ciphertext(ciphertext.len() as u64, parity_stripe_count)?;
    let mut bytes = add_parity(layout, &Vec::from_iter(ciphertext.iter().map(|byte| !byte)))?;
    bytes.get_mut(..ciphertext.len())?.copy_from_slice(ciphertext);
    Some(encode_shards(layout, &bytes))
}
