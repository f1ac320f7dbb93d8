//! Finds an old block by its root, with 2 bytes of memory for each block.
//!
//! The index is built by the lookups that need it, so a node whose clients name no unknown root has none.

use std::collections::BTreeMap;

use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{Root, Slot};
use parking_lot::RwLock;

use super::limits::MAX_INDEXED_PARTS_PER_LOOKUP;
use super::manifest::Part;
use super::snapshot::Snapshot;
use super::{HistoryError, accept_unavailable};

/// A part's last root, which commits to the others, and a fingerprint of each.
type IndexedPart = (Root, Box<[u16]>);

/// By a part's first slot.
#[derive(Default)]
pub struct RootIndex(RwLock<BTreeMap<Slot, IndexedPart>>);

fn get_fingerprint(root: &Root) -> u16 {
    u16::from_le_bytes([root[0], root[1]])
}

impl RootIndex {
    /// Returns `None` if `part` is not indexed.
    fn may_contain(&self, part: &Part, root: Root) -> Option<bool> {
        let parts = self.0.read();
        let entry = parts.get(&part.summary.first_slot).filter(|it| it.0 == part.summary.last_root);
        entry.map(|(_, fingerprints)| fingerprints.contains(&get_fingerprint(&root)))
    }
}

impl Snapshot<'_> {
    /// Returns the slot of the stored block `root`, if it precedes the anchor's `block_roots`. Fails with
    /// `NotYetVerified` if a repetition would search further.
    pub fn search_old_blocks(&self, root: Root) -> Result<Option<Slot>, HistoryError> {
        let end_slot = self.get_anchor()?.header.slot.saturating_sub(SLOTS_PER_PERIOD) + 1;
        let (index, mut indexed_count) = (&self.shared.root_index, 0);
        for part in self.coverage.iter_parts(0).take_while(|it| it.summary.first_slot < end_slot) {
            let may_contain = index.may_contain(part, root);
            indexed_count += usize::from(may_contain.is_none());
            if may_contain == Some(false)
                || (may_contain.is_none() && indexed_count > MAX_INDEXED_PARTS_PER_LOOKUP)
            {
                continue;
            }
            let layout = self.open_records(part).and_then(|records| records.read_layout());
            let Some(layout) = accept_unavailable(layout)? else { continue };
            // The first root is that of the block before the part.
            let roots = layout.roots.get(1..).unwrap_or_default();
            if may_contain.is_none() {
                let entry = (part.summary.last_root, roots.iter().map(get_fingerprint).collect());
                index.0.write().insert(part.summary.first_slot, entry);
            }
            if let Some(row) = roots.iter().position(|it| *it == root) {
                return Ok(Some(layout.slots[row]));
            }
        }
        (indexed_count <= MAX_INDEXED_PARTS_PER_LOOKUP)
            .then_some(None)
            .ok_or(HistoryError::NotYetVerified)
    }
}
