//! The file of `--position-file`.

use std::path::Path;

use anyhow::Context;
use cassowary_light_client::HistoryRecord;
use cassowary_node::state_file::{read_optional_state_file, write_state_file};
use cassowary_types::{Root, Slot, TreeHash};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    from_slot: Slot,
    builder_index: Option<u64>,
    /// The output of every earlier slot is complete.
    pub next_slot: Slot,
    /// `None` before the first output, and in a file of release 0.6.0.
    pub chain: Option<ChainIdentity>,
}

/// Identifies the chain whose slots have been output.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ChainIdentity {
    /// The slot and the block root of the first and of the last record.
    pub blocks: [(Slot, Root); 2],
}

impl Position {
    /// Starts at `from_slot` unless `path` has a position of the same selection.
    pub fn load(
        path: Option<&Path>,
        from_slot: Slot,
        builder_index: Option<u64>,
    ) -> anyhow::Result<Self> {
        let read_position = |path: &Path| {
            read_optional_state_file::<Self>(path, FORMAT_VERSION)
                .with_context(|| format!("cannot read {}", path.display()))
        };
        let stored = path.map(read_position).transpose()?.flatten();
        let stored =
            stored.filter(|it| (it.from_slot, it.builder_index) == (from_slot, builder_index));
        Ok(stored.unwrap_or(Self { from_slot, builder_index, next_slot: from_slot, chain: None }))
    }

    /// Moves past the verified `record`.
    pub fn advance(&mut self, record: &HistoryRecord) {
        let block = (record.slot, record.header.tree_hash_root());
        let first_block = self.chain.map_or(block, |chain| chain.blocks[0]);
        self.chain = Some(ChainIdentity { blocks: [first_block, block] });
        self.next_slot = record.slot + 1;
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        write_state_file(path, FORMAT_VERSION, self)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
