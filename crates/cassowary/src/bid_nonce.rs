//! Tells a publisher's bids from those of another process with the same key.
//!
//! Two processes that sign the same bid both count its payload. The key, the slot, the branch and the
//! content determine every field of a bid except `value`.

use cassowary_types::Gwei;

const NONCE_COUNT: Gwei = 1_000_000;

/// One for each process, so that the probability of a collision does not grow with its input.
#[derive(Clone, Copy)]
pub struct BidNonce(Gwei);

impl BidNonce {
    pub fn generate() -> Self {
        Self(rand::random_range(0..NONCE_COUNT))
    }

    /// Returns the first value from `value` on whose last six digits are the nonce, or the last such
    /// value if that overflows. A plain sum could be equal for different values and nonces.
    pub fn embed_in_value(self, value: Gwei) -> Gwei {
        let value = value.min(Gwei::MAX - (NONCE_COUNT - 1));
        value + (NONCE_COUNT + self.0 - value % NONCE_COUNT) % NONCE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_ends_with_the_nonce_and_decreases_only_to_avoid_an_overflow() {
        for value in [0, 5, 999_999, 1_000_000_000, Gwei::MAX - NONCE_COUNT, Gwei::MAX] {
            for nonce in [0, 4, 5, 6, NONCE_COUNT - 1] {
                let actual = BidNonce(nonce).embed_in_value(value);
                assert_eq!(actual % NONCE_COUNT, nonce);
                assert!(actual.abs_diff(value) < NONCE_COUNT);
                assert!(actual >= value || value == Gwei::MAX);
            }
        }
    }
}
