//! Imported blocks whose two copies a client's or a peer's read has found damaged. They stay in the chain while
//! sync fetches them again, so that the node keeps following their descendants.

use std::collections::BTreeSet;
use std::sync::Arc;

use cassowary_state::apply_block;
use cassowary_storage::StorageError;
use cassowary_types::{Root, SignedBeaconBlock, Slot};

use super::states::Origin;
use super::{Chain, LookupError};

impl Chain {
    pub(super) fn refresh_damaged_blocks(&mut self) {
        self.damaged_blocks.append(&mut self.store.take_damaged_blocks());
        // The finalized block has no imported parent, from whose state its record could be derived.
        let tree = &self.tree;
        self.damaged_blocks
            .retain(|root| tree.get(*root).and_then(|it| tree.get_parent(&it)).is_some());
    }

    /// Returns the slot and root of the oldest damaged block of each branch, in ascending order. A later
    /// one may need it for its state.
    pub fn list_damaged_blocks(&self) -> Vec<(Slot, Root)> {
        let keys = self.damaged_blocks.iter().filter_map(|it| Some(self.tree.get(*it)?.get_key()));
        let mut oldest_keys = Vec::<(Slot, Root)>::new();
        for key in BTreeSet::from_iter(keys) {
            if oldest_keys.iter().all(|(slot, root)| self.get_ancestor(key.1, *slot) != Some(*root))
            {
                oldest_keys.push(key);
            }
        }
        oldest_keys
    }

    /// Stores `block` again if it is the damaged block `root` with a valid signature.
    pub(super) fn replace_damaged_block(
        &mut self,
        root: Root,
        block: &Arc<SignedBeaconBlock>,
    ) -> Result<(), StorageError> {
        let (slot, parent_root) = (block.message.slot, block.message.parent_root);
        if !self.damaged_blocks.contains(&root)
            || !self.list_damaged_blocks().contains(&(slot, root))
            || !self.has_block(parent_root)
            || !self.has_proposer_signature(
                (slot, root),
                block.message.proposer_index,
                &block.signature,
            )
        {
            return Ok(());
        }
        let mut state = match self.states.load(&self.tree, parent_root, slot, Origin::Requested) {
            Err(LookupError::RegenerationBudget) => return Ok(()),
            result => Arc::unwrap_or_clone(result?),
        };
        apply_block(&mut state, block, &self.config, false).map_err(|error| {
            StorageError::Damaged(format!("block {root} does not replay: {error}"))
        })?;
        self.store_block(block, &state)?;
        self.refresh_damaged_blocks();
        self.damaged_blocks.remove(&root);
        self.states.damage_slot = None;
        Ok(())
    }
}
