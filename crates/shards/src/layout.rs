//! How many shards a payload has, and the stripe of each.

use cassowary_types::{MAX_CIPHERTEXT_BYTES, PLAIN_SHARD_BYTES};

pub const DATA_STRIPE_COUNT: usize = 16;
pub const MAX_PARITY_STRIPE_COUNT: usize = 2;
pub const STRIPE_COUNT: usize = DATA_STRIPE_COUNT + MAX_PARITY_STRIPE_COUNT;
/// A node forwards a shard once all of it has arrived, so larger ones cost time at each hop.
const MAX_SEALED_SHARD_BYTES: usize = 4096;
/// Smaller shards would not fill a packet.
const MIN_SEALED_SHARD_BYTES: usize = 1024;
const SHARD_ALIGNMENT_BYTES: usize = 64;
/// The largest data, and more than its branch.
pub const MAX_SHARD_BYTES: usize = PLAIN_SHARD_BYTES + 256;
pub const MAX_SHARD_COUNT: usize =
    MAX_CIPHERTEXT_BYTES.div_ceil(DATA_STRIPE_COUNT * MAX_SEALED_SHARD_BYTES) * STRIPE_COUNT;

/// Data shards come first, then parity shards. Any `data_count` of them yield the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub data_count: usize,
    pub(crate) shard_bytes: usize,
    parity_stripe_count: usize,
}

impl Layout {
    pub(crate) fn for_plain(transaction_bytes: u64) -> Self {
        let data_count = (transaction_bytes as usize).div_ceil(PLAIN_SHARD_BYTES);
        Self { data_count, shard_bytes: PLAIN_SHARD_BYTES, parity_stripe_count: 0 }
    }

    /// Selects the shard size that makes the stripes equally long. Returns `None` if a parameter is
    /// outside its limits.
    pub(crate) fn for_ciphertext(byte_count: u64, parity_stripe_count: u64) -> Option<Self> {
        let is_valid = (1..=MAX_CIPHERTEXT_BYTES as u64).contains(&byte_count)
            && parity_stripe_count <= MAX_PARITY_STRIPE_COUNT as u64;
        let byte_count = is_valid.then_some(byte_count as usize)?;
        let row_count = byte_count.div_ceil(DATA_STRIPE_COUNT * MAX_SEALED_SHARD_BYTES);
        let shard_bytes = (byte_count.div_ceil(row_count.checked_mul(DATA_STRIPE_COUNT)?))
            .next_multiple_of(SHARD_ALIGNMENT_BYTES)
            .max(MIN_SEALED_SHARD_BYTES);
        let parity_stripe_count = parity_stripe_count as usize;
        Some(Self {
            data_count: byte_count.div_ceil(shard_bytes),
            shard_bytes,
            parity_stripe_count,
        })
    }

    /// Returns the number of shards in the longest stripe.
    pub fn get_row_count(&self) -> usize {
        self.data_count.div_ceil(DATA_STRIPE_COUNT)
    }

    pub(crate) fn get_parity_count(&self) -> usize {
        self.get_row_count().saturating_mul(self.parity_stripe_count)
    }

    pub fn get_shard_count(&self) -> usize {
        self.data_count.saturating_add(self.get_parity_count())
    }

    /// Returns the size of all shards' data without compression.
    pub fn get_byte_count(&self) -> usize {
        self.get_shard_count().saturating_mul(self.shard_bytes)
    }

    pub fn get_stripe(&self, index: usize) -> usize {
        match index.checked_sub(self.data_count) {
            None => index % DATA_STRIPE_COUNT,
            Some(offset) => DATA_STRIPE_COUNT
                .saturating_add(offset.checked_rem(self.parity_stripe_count).unwrap_or(0)),
        }
    }

    fn find_shard(&self, stripe: usize, row: usize) -> Option<usize> {
        match stripe.checked_sub(DATA_STRIPE_COUNT) {
            None => (row.checked_mul(DATA_STRIPE_COUNT)?.checked_add(stripe))
                .filter(|index| *index < self.data_count),
            Some(offset) if offset >= self.parity_stripe_count => None,
            Some(offset) => {
                let parity_index =
                    row.checked_mul(self.parity_stripe_count)?.checked_add(offset)?;
                self.data_count.checked_add(parity_index)
            }
        }
    }

    /// Yields the indices of the shards of `stripe`.
    pub fn iter_stripe(self, stripe: usize) -> impl Iterator<Item = usize> + Clone {
        (0..self.get_row_count()).filter_map(move |row| self.find_shard(stripe, row))
    }

    /// Yields every index, in the order that keeps all stripes equally far.
    pub fn iter_by_row(self) -> impl Iterator<Item = usize> {
        (0..self.get_row_count().saturating_mul(STRIPE_COUNT))
            .filter_map(move |cell| self.find_shard(cell % STRIPE_COUNT, cell / STRIPE_COUNT))
    }
}
