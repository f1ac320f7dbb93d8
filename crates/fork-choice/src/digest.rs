//! An incremental hash of a set.

use alloy_primitives::U256;
use cassowary_types::Root;

/// The sum of the elements' SHA-256 hashes modulo 2^256, which no order of insertion changes.
#[derive(Clone, Copy, Default)]
pub(crate) struct SetDigest(U256);

impl SetDigest {
    pub fn insert(&mut self, hash: Root) {
        self.0 = self.0.wrapping_add(hash.into());
    }

    pub fn remove(&mut self, hash: Root) {
        self.0 = self.0.wrapping_sub(hash.into());
    }

    /// Replaces the element hash `stored_hash` with `new_hash`. Zero stands for no element.
    pub fn replace(&mut self, stored_hash: &mut Root, new_hash: Root) {
        self.remove(std::mem::replace(stored_hash, new_hash));
        self.insert(new_hash);
    }

    /// Returns the hash whose insertion has the effect of all changes to `self`.
    pub fn to_element(self) -> Root {
        self.0.into()
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(U256::from_le_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; 32] {
        self.0.to_le_bytes()
    }
}
