//! Accounts, and proofs of them against a state root.

use tree_hash::TreeHash;

use crate::constants::MAX_LIST_LENGTH;
use crate::hash::hash_pair;
use crate::merkle::{fold_branch, pack_u64};
use crate::{Gwei, PublicKey, Root};

/// The position of `{account_keys, accounts}` among the nodes of its depth in the state's tree:
/// field 1, and there the first pair of 16 leaves.
const ACCOUNTS_NODE_INDEX: u64 = 1 << 3;
const ACCOUNTS_NODE_DEPTH: usize = 5 + 3;
/// With the length.
const LIST_DEPTH: usize = MAX_LIST_LENGTH.ilog2() as usize + 1;

ssz_container! {
    #[derive(Copy, Default)]
    pub struct Account {
        /// Includes `min_account_balance`, which cannot be spent.
        #[serde(with = "serde_utils::quoted_u64")]
        pub balance: Gwei,
        /// The nonce of the account's next operation.
        #[serde(with = "serde_utils::quoted_u64")]
        pub nonce: u64,
    }
}

/// Proves that a state has an account.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct AccountProof {
    #[serde(with = "serde_utils::quoted_u64")]
    pub index: u64,
    pub account: Account,
    /// From the key to the root of `account_keys`.
    pub key_branch: Vec<Root>,
    /// From the account to the root of `accounts`.
    pub account_branch: Vec<Root>,
    /// From the parent of those roots to the state root.
    pub state_branch: Vec<Root>,
}

impl Account {
    /// Returns the account's item of `accounts`: its SSZ encoding, padded with zeros.
    pub fn to_leaf(self) -> Root {
        let mut leaf = pack_u64(self.balance);
        leaf[8..16].copy_from_slice(&self.nonce.to_le_bytes());
        leaf
    }
}

impl AccountProof {
    /// Returns the account of `key` if the proof is valid for the state with `state_root`.
    pub fn verify(&self, key: &PublicKey, state_root: Root) -> Option<Account> {
        let depths = [&self.key_branch, &self.account_branch, &self.state_branch].map(Vec::len);
        let keys_root = fold_branch(key.tree_hash_root(), &self.key_branch, self.index);
        let accounts_root = fold_branch(self.account.to_leaf(), &self.account_branch, self.index);
        let node = hash_pair(keys_root, accounts_root);
        let is_valid = depths == [LIST_DEPTH, LIST_DEPTH, ACCOUNTS_NODE_DEPTH]
            && self.index < MAX_LIST_LENGTH as u64
            && fold_branch(node, &self.state_branch, ACCOUNTS_NODE_INDEX) == state_root;
        is_valid.then_some(self.account)
    }
}
