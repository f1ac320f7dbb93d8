//! Blocks that wait for their parent to connect or for its payload.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_types::{PayloadStatus, Root, Slot};

use crate::Block;
use crate::vote_store::OwnedVote;

const MAX_ROOT: Root = Root::repeat_byte(0xff);

pub(crate) struct UnconnectedBlock {
    pub block: Block,
    /// The included votes, which count only once the block is live.
    pub votes: Vec<OwnedVote>,
}

#[derive(Default)]
pub(crate) struct UnconnectedBlocks {
    /// Boxed, because the nodes of a B-tree are partly empty.
    by_root: BTreeMap<Root, Box<UnconnectedBlock>>,
    by_slot: BTreeSet<(Slot, Root)>,
    /// Elements are (parent root, parent payload, root).
    by_parent: BTreeSet<(Root, PayloadStatus, Root)>,
}

impl UnconnectedBlocks {
    pub fn get_block_count(&self) -> usize {
        self.by_root.len()
    }

    pub fn get(&self, root: Root) -> Option<&Block> {
        self.by_root.get(&root).map(|entry| &entry.block)
    }

    /// Yields the blocks in slot order.
    pub fn iter(&self) -> impl Iterator<Item = &Block> {
        self.by_slot.iter().filter_map(|&(_, root)| self.get(root))
    }

    pub fn has_children(&self, parent_root: Root) -> bool {
        self.iter_children(parent_root, true).next().is_some()
    }

    pub fn insert(&mut self, entry: UnconnectedBlock) {
        let Block { root, slot, parent_root, parent_payload, .. } = entry.block;
        self.by_slot.insert((slot, root));
        self.by_parent.insert((parent_root, parent_payload, root));
        self.by_root.insert(root, Box::new(entry));
    }

    /// Removes the children on the empty branch of `parent_root`, and those on its full branch if
    /// `includes_full`.
    pub fn remove_children(
        &mut self,
        parent_root: Root,
        includes_full: bool,
    ) -> Vec<UnconnectedBlock> {
        self.remove_all(self.iter_children(parent_root, includes_full).collect())
    }

    pub fn remove_through_slot(&mut self, last_slot: Slot) -> Vec<UnconnectedBlock> {
        self.remove_all(self.by_slot.range(..=(last_slot, MAX_ROOT)).map(|key| key.1).collect())
    }

    fn iter_children(&self, parent_root: Root, includes_full: bool) -> impl Iterator<Item = Root> {
        let last_branch = if includes_full { PayloadStatus::Full } else { PayloadStatus::Empty };
        let first_key = (parent_root, PayloadStatus::Empty, Root::ZERO);
        self.by_parent.range(first_key..=(parent_root, last_branch, MAX_ROOT)).map(|key| key.2)
    }

    fn remove_all(&mut self, roots: Vec<Root>) -> Vec<UnconnectedBlock> {
        let remove_block = |root| {
            let entry = self.by_root.remove(&root)?;
            self.by_slot.remove(&(entry.block.slot, root));
            self.by_parent.remove(&(entry.block.parent_root, entry.block.parent_payload, root));
            Some(*entry)
        };
        roots.into_iter().filter_map(remove_block).collect()
    }
}
