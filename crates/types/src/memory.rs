//! The memory budget that peers and clients share. See `journal/bounds.md`.
//!
//! A pool that others can fill always gets its guaranteed size. It grows beyond that only while the
//! whole process is within the budget, and returns the excess at its next insertion otherwise. The
//! process is measured instead of summed, so the allocator's free pages and transients count too.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

const BASE_LIMIT_BYTES: usize = 256 * 1024 * 1024;
/// The validators that `BASE_LIMIT_BYTES` covers.
const INCLUDED_VALIDATOR_COUNT: usize = 300_000;
/// A further validator's key and hint, its latest votes, and its part of the states that a node always holds.
const VALIDATOR_BYTES: usize = 152;
/// A key that the node or its signer signs with: the secret key, its entry in the signing record and its duty
/// counts, and the buffers in which a start or an import reads it.
const LOCAL_KEY_BYTES: usize = 512;

/// Returns the resident size that a node stays within, also under attack, with `validator_count` registered keys.
/// Its operator chooses `local_key_count`.
pub const fn compute_memory_limit(validator_count: usize, local_key_count: usize) -> usize {
    BASE_LIMIT_BYTES
        + validator_count.saturating_sub(INCLUDED_VALIDATOR_COUNT) * VALIDATOR_BYTES
        + local_key_count * LOCAL_KEY_BYTES
}

static MAX_DERIVATION_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Records that a keystore of the operator needs `byte_count` bytes for its decryption. Its format fixes them, so
/// they add to the limit.
pub fn record_key_derivation(byte_count: usize) {
    MAX_DERIVATION_BYTES.fetch_max(byte_count, Ordering::Relaxed);
}

/// Returns the highest argument of `record_key_derivation`.
pub fn get_key_derivation_bytes() -> usize {
    MAX_DERIVATION_BYTES.load(Ordering::Relaxed)
}

type ReadFreeBytes = Box<dyn Fn() -> isize + Send + Sync>;

static READ_FREE_BYTES: OnceLock<ReadFreeBytes> = OnceLock::new();

/// `read_free_bytes` returns the budget less the process's memory. Only the first call has an effect.
/// Without one, as in a simulation of many nodes, every pool may reach its maximum.
pub fn install_memory_budget(read_free_bytes: impl Fn() -> isize + Send + Sync + 'static) {
    _ = READ_FREE_BYTES.set(Box::new(read_free_bytes));
}

#[derive(Clone, Copy, Debug)]
pub struct PoolLimit {
    pub guaranteed_bytes: usize,
    pub max_bytes: usize,
}

impl PoolLimit {
    /// Returns the limit of a pool that holds `used_bytes` and is about to take `added_bytes`.
    pub fn get_limit(self, used_bytes: usize, added_bytes: usize) -> usize {
        match READ_FREE_BYTES.get() {
            Some(read_free_bytes) if used_bytes + added_bytes > self.guaranteed_bytes => {
                self.compute_limit(used_bytes, read_free_bytes())
            }
            _ => self.max_bytes,
        }
    }

    fn compute_limit(self, used_bytes: usize, free_bytes: isize) -> usize {
        used_bytes.saturating_add_signed(free_bytes).max(self.guaranteed_bytes).min(self.max_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pool_follows_free_memory_between_its_guarantee_and_its_maximum() {
        let pool = PoolLimit { guaranteed_bytes: 10, max_bytes: 40 };
        let limits = [-100, -5, 0, 5, 100].map(|free_bytes| pool.compute_limit(20, free_bytes));
        assert_eq!(limits, [10, 15, 20, 25, 40]);
    }
}
