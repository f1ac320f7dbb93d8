//! Finds an old block by its root or its state's, with 2 bytes of memory for each block and kind of root.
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RootKind {
    Block,
    State,
}

/// By a part's first slot, for each `RootKind`.
#[derive(Default)]
pub struct RootIndex([RwLock<BTreeMap<Slot, IndexedPart>>; 2]);

fn get_fingerprint(root: &Root) -> u16 {
    u16::from_le_bytes([root[0], root[1]])
}

impl RootIndex {
    /// Returns `None` if `part` is not indexed.
    fn may_contain(&self, part: &Part, kind: RootKind, root: Root) -> Option<bool> {
        let parts = self.0[kind as usize].read();
        let entry = parts.get(&part.summary.first_slot).filter(|it| it.0 == part.summary.last_root);
        entry.map(|(_, fingerprints)| fingerprints.contains(&get_fingerprint(&root)))
    }
}

impl Snapshot<'_> {
    /// Returns the slot and the root of each block of `part`.
    fn read_roots(&self, part: &Part, kind: RootKind) -> Result<Vec<(Slot, Root)>, HistoryError> {
        let records = self.open_records(part)?;
        let layout = records.read_layout()?;
        let roots = match kind {
            // The first root is that of the block before the part.
            RootKind::Block => layout.roots.get(1..).unwrap_or_default().to_vec(),
            RootKind::State => {
                let outlines = records.read_outlines(0..layout.slots.len())?;
                outlines.iter().map(|outline| outline.header.state_root).collect()
            }
        };
        Ok(layout.slots.into_iter().zip(roots).collect())
    }

    /// Returns the slot of the stored block with `root`. It skips the block roots that the anchor's
    /// `block_roots` has. Fails with `NotYetVerified` if a repetition would search further.
    pub fn search_root(&self, kind: RootKind, root: Root) -> Result<Option<Slot>, HistoryError> {
        let skipped_count = if kind == RootKind::Block { SLOTS_PER_PERIOD } else { 0 };
        let end_slot = self.get_anchor()?.header.slot.saturating_sub(skipped_count) + 1;
        let (index, mut indexed_count) = (&self.shared.root_index, 0);
        for part in self.coverage.iter_parts(0).take_while(|it| it.summary.first_slot < end_slot) {
            let may_contain = index.may_contain(part, kind, root);
            indexed_count += usize::from(may_contain.is_none());
            if may_contain == Some(false)
                || (may_contain.is_none() && indexed_count > MAX_INDEXED_PARTS_PER_LOOKUP)
            {
                continue;
            }
            let Some(roots) = accept_unavailable(self.read_roots(part, kind))? else { continue };
            if may_contain.is_none() {
                let fingerprints = roots.iter().map(|(_, root)| get_fingerprint(root)).collect();
                let entry = (part.summary.last_root, fingerprints);
                index.0[kind as usize].write().insert(part.summary.first_slot, entry);
            }
            if let Some((slot, _)) = roots.into_iter().find(|it| it.1 == root) {
                return Ok(Some(slot));
            }
        }
        (indexed_count <= MAX_INDEXED_PARTS_PER_LOOKUP)
            .then_some(None)
            .ok_or(HistoryError::NotYetVerified)
    }
}
