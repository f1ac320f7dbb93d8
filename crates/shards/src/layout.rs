//! How many shards a payload has, and the stripe of each.

use cassowary_types::{MAX_CIPHERTEXT_BYTES, PLAIN_SHARD_BYTES, Root};

const DATA_STRIPE_COUNT: usize = 16;
pub const MAX_PARITY_STRIPE_COUNT: usize = 2;
pub const STRIPE_COUNT: usize = DATA_STRIPE_COUNT + MAX_PARITY_STRIPE_COUNT;
/// A node forwards a shard once all of it has arrived, so larger ones cost time at each hop.
const MAX_CODED_SHARD_BYTES: usize = 4096;
/// A ciphertext without parity is sent before its reveal, so it needs few frames more than short hops.
const MAX_UNCODED_SHARD_BYTES: usize = 16 * 1024;
/// Smaller shards would not fill a packet.
const MIN_SEALED_SHARD_BYTES: usize = 1024;
const SHARD_ALIGNMENT_BYTES: usize = 64;
/// The largest data, and more than its branch.
pub const MAX_SHARD_BYTES: usize = MAX_UNCODED_SHARD_BYTES + 512;
pub const MAX_SHARD_COUNT: usize =
    MAX_CIPHERTEXT_BYTES.div_ceil(DATA_STRIPE_COUNT * MAX_CODED_SHARD_BYTES) * STRIPE_COUNT;

/// Data shards come first, then parity shards. Any `data_count` of them yield the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub data_count: usize,
    pub shard_bytes: usize,
    pub(crate) parity_count: usize,
    /// The stripe of shard 0. It varies, so that small payloads together use and test every tree.
    first_stripe: usize,
}

impl Layout {
    pub(crate) fn for_plain(transaction_bytes: u64) -> Self {
        let data_count = (transaction_bytes as usize).div_ceil(PLAIN_SHARD_BYTES);
        Self { data_count, shard_bytes: PLAIN_SHARD_BYTES, parity_count: 0, first_stripe: 0 }
    }

    /// Selects the shard size with the least padding. Returns `None` if a parameter is outside its
    /// limits.
    pub(crate) fn for_ciphertext(byte_count: u64, parity_stripe_count: u64) -> Option<Self> {
        let is_valid = (1..=MAX_CIPHERTEXT_BYTES as u64).contains(&byte_count)
            && parity_stripe_count <= MAX_PARITY_STRIPE_COUNT as u64;
        let byte_count = is_valid.then_some(byte_count as usize)?;
        let (shards_per_row, max_shard_bytes) = match parity_stripe_count {
            0 => (1, MAX_UNCODED_SHARD_BYTES),
            _ => (DATA_STRIPE_COUNT, MAX_CODED_SHARD_BYTES),
        };
        let row_count = byte_count.div_ceil(max_shard_bytes.checked_mul(shards_per_row)?);
        let shard_bytes = (byte_count.div_ceil(row_count.checked_mul(shards_per_row)?))
            .next_multiple_of(SHARD_ALIGNMENT_BYTES)
            .max(MIN_SEALED_SHARD_BYTES);
        Some(Self {
            data_count: byte_count.div_ceil(shard_bytes),
            shard_bytes,
            parity_count: row_count.checked_mul(parity_stripe_count as usize)?,
            first_stripe: 0,
        })
    }

    pub(crate) fn rotate_stripes(self, block_root: Root) -> Self {
        let [first_byte, ..] = block_root.0;
        Self { first_stripe: usize::from(first_byte) % STRIPE_COUNT, ..self }
    }

    pub fn get_shard_count(&self) -> usize {
        self.data_count.saturating_add(self.parity_count)
    }

    /// Returns the size of all shards' data without compression.
    pub fn get_byte_count(&self) -> usize {
        self.get_shard_count().saturating_mul(self.shard_bytes)
    }

    pub fn get_stripe(&self, index: usize) -> usize {
        index.saturating_add(self.first_stripe) % STRIPE_COUNT
    }

    /// Yields the indices of the shards of `stripe`.
    pub fn iter_stripe(self, stripe: usize) -> impl Iterator<Item = usize> + Clone {
        let first_index =
            stripe.saturating_add(STRIPE_COUNT).saturating_sub(self.first_stripe) % STRIPE_COUNT;
        (first_index..self.get_shard_count()).step_by(STRIPE_COUNT)
    }
}
