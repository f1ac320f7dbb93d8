//! Proofs that a state has a validator or a builder, and of its owner.

use cassowary_types::constants::STATE_FIELD_COUNT;
use cassowary_types::merkle::{compute_branch, fold_branch};
use cassowary_types::*;
use serde::{Deserialize, Serialize};

use crate::layout::{LEDGER_COLUMN_COUNT, LEDGER_KEYS};
use crate::ledger::{LEDGER_DEPTH, NO_OWNER};
use crate::{BeaconState, MAX_LIST_LENGTH};

/// The position of the ledger among the state's fields.
const LEDGER_FIELD: usize = 1;
/// The positions of the lists among the ledger's leaves.
const ACCOUNT_KEYS_LEAF: usize = 0;
const REGISTRY_LEAF: usize = LEDGER_COLUMN_COUNT + 1;
/// By `Role`.
const OWNERS_LEAVES: [usize; 2] = [3, 8];
const OWNERS_PER_CHUNK: u64 = 8;
const STATE_DEPTH: usize = STATE_FIELD_COUNT.ilog2() as usize;
/// With the length.
const KEYS_DEPTH: usize = MAX_LIST_LENGTH.ilog2() as usize + 1;
const OWNERS_DEPTH: usize = KEYS_DEPTH - OWNERS_PER_CHUNK.ilog2() as usize;

/// Each branch ends at the state root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistrationProof {
    #[serde(with = "serde_utils::quoted_u64")]
    pub index: u64,
    /// `None` for a key of version 1 that has named no owner.
    pub owner: Option<PublicKey>,
    pub key_branch: Vec<Root>,
    /// The chunk of `validator_owners` or `builder_owners` that has the item `index`.
    pub owners_chunk: Root,
    pub owners_branch: Vec<Root>,
    /// From `owner` in `account_keys`. It is empty without an owner.
    pub owner_key_branch: Vec<Root>,
}

impl RegistrationProof {
    /// Returns whether the state with `state_root` has `key` at `index`, with `owner`.
    pub fn verify(&self, role: Role, key: &PublicKey, state_root: Root) -> bool {
        let is_in_state = |leaf, branch: &[Root], (depth, index): (usize, u64), ledger_leaf| {
            let ledger_index = (LEDGER_FIELD << LEDGER_DEPTH | ledger_leaf) as u64;
            branch.len() == depth + LEDGER_DEPTH + STATE_DEPTH
                && fold_branch(leaf, branch, ledger_index << depth | index) == state_root
        };
        let (owner_items, _) = self.owners_chunk.as_chunks();
        let owner_item = u32::from_le_bytes(owner_items[(self.index % OWNERS_PER_CHUNK) as usize]);
        let is_owner_proven = match (self.owner, owner_item) {
            (None, NO_OWNER) => true,
            (None, _) | (_, NO_OWNER) => false,
            (Some(owner), _) => {
                let position = (KEYS_DEPTH, u64::from(owner_item - 1));
                is_in_state(
                    owner.tree_hash_root(),
                    &self.owner_key_branch,
                    position,
                    ACCOUNT_KEYS_LEAF,
                )
            }
        };
        let key_position = (KEYS_DEPTH + 1, (role as u64) << KEYS_DEPTH | self.index);
        let chunk_position = (OWNERS_DEPTH, self.index / OWNERS_PER_CHUNK);
        let owners_leaf = OWNERS_LEAVES[role as usize];
        self.index < MAX_LIST_LENGTH as u64
            && is_in_state(key.tree_hash_root(), &self.key_branch, key_position, REGISTRY_LEAF)
            && is_in_state(self.owners_chunk, &self.owners_branch, chunk_position, owners_leaf)
            && is_owner_proven
    }
}

impl BeaconState {
    /// Returns `None` if `key` has no index, and in version 1.
    pub fn prove_registration(&self, role: Role, key: &PublicKey) -> Option<RegistrationProof> {
        let (ledger, keys) = (self.ledger.as_ref()?, self.registry.get_keys(role));
        let index = keys.find(key)?;
        let leaves = ledger.compute_leaves(self.registry.get_ledger_root());
        let state_branch = compute_branch(&self.get_field_roots(), LEDGER_FIELD, STATE_DEPTH);
        let extend_branch = |branch: Vec<Root>, ledger_leaf| {
            [branch, compute_branch(&leaves, ledger_leaf, LEDGER_DEPTH), state_branch.clone()]
                .concat()
        };
        let other_role = if role == Role::Builder { Role::Validator } else { Role::Builder };
        let mut key_branch = keys.compute_branch(index, LEDGER_KEYS);
        key_branch.push(self.registry.get_keys(other_role).compute_root(LEDGER_KEYS));
        let (owners, chunk_items) = (ledger.columns.get_owners(role), OWNERS_PER_CHUNK as usize);
        let items = (index - index % chunk_items..owners.len()).take(chunk_items);
        let chunk_bytes = Vec::from_iter(items.flat_map(|index| owners.get(index).to_le_bytes()));
        let owners_branch = owners.tree.compute_branch(index / chunk_items);
        let owner_index = ledger.find_owner(role, index);
        let prove_owner_key = |owner_index| {
            extend_branch(
                ledger.account_keys.compute_branch(owner_index, LEDGER_KEYS),
                ACCOUNT_KEYS_LEAF,
            )
        };
        Some(RegistrationProof {
            index: index as u64,
            owner: owner_index.map(|owner_index| ledger.account_keys[owner_index]),
            key_branch: extend_branch(key_branch, REGISTRY_LEAF),
            owners_chunk: Root::right_padding_from(&chunk_bytes),
            owners_branch: extend_branch(owners_branch, OWNERS_LEAVES[role as usize]),
            owner_key_branch: owner_index.map(prove_owner_key).unwrap_or_default(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChainBuilder, GenesisOptions};

    #[test]
    fn proof_binds_the_role_the_key_the_index_and_the_owner() {
        for (account_count, role, index) in [0, 2].into_iter().flat_map(|account_count| {
            [(Role::Validator, 0), (Role::Validator, 2099), (Role::Builder, 3)]
                .map(|(role, index)| (account_count, role, index))
        }) {
            let builder = ChainBuilder::with_options(&GenesisOptions {
                parameters: Some(Parameters::DEFAULT),
                validator_count: 2100,
                account_count,
                ..GenesisOptions::default()
            });
            let (state, root) =
                (builder.get_state(), builder.get_anchor().block.message.state_root);
            let key = state.registry.get_key(role, index).unwrap();
            let proof = state.prove_registration(role, key).unwrap();
            assert_eq!(
                (proof.index, proof.owner),
                (index, state.find_owner_key(role, index as usize))
            );
            assert_eq!(proof.owner.is_some(), account_count > 0);
            assert!(proof.verify(role, key, root));

            let other_role = if role == Role::Builder { Role::Validator } else { Role::Builder };
            assert!(!proof.verify(other_role, key, root));
            assert!(state.prove_registration(other_role, key).is_none());
            assert!(!proof.verify(role, state.registry.get_key(role, 1).unwrap(), root));
            for forgery in [
                RegistrationProof { index: index ^ 1, ..proof.clone() },
                RegistrationProof { index: index + (1 << KEYS_DEPTH), ..proof.clone() },
                RegistrationProof { owner: Some(*key), ..proof.clone() },
                RegistrationProof { owner: None, owners_chunk: Root::ZERO, ..proof.clone() },
            ] {
                assert_eq!(forgery.verify(role, key, root), forgery == proof);
            }
        }
    }
}
