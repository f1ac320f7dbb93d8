//! Finality and stored states. The finalized state is a stored base state plus the finalized blocks
//! after it, so finalizing writes one small record.

use std::ops::Range;
use std::sync::Arc;

use cassowary_state::{Anchor, BeaconState, EncodingError, apply_block, replay_blocks};
use cassowary_types::{Checkpoint, Root, Slot, get_start_slot};

use super::index::Finality;
use super::keys::KeyFile;
use super::preamble::PREAMBLE_BYTES;
use super::record_file::{RecordDirectory, RecordKey, RecordKind};
use super::table::Column;
use super::{ChainStore, describe_damage};
use crate::StorageError;

const STATE_PREFIX: &str = "state-";
/// The blocks that are in memory together while the anchor is rebuilt.
const REPLAY_BATCH_BLOCKS: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum InitializeError {
    #[error("checkpoint {requested} is older than the stored finalized checkpoint {stored}")]
    Older { requested: Checkpoint, stored: Checkpoint },
    #[error("checkpoint {requested} conflicts with the stored finalized checkpoint {stored}")]
    Conflict { requested: Checkpoint, stored: Checkpoint },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

pub fn get_state_file_name(root: Root) -> String {
    format!("{STATE_PREFIX}{root}")
}

pub fn parse_state_root(name: &str) -> Option<Root> {
    name.strip_prefix(STATE_PREFIX)?.parse().ok().filter(|root| get_state_file_name(*root) == name)
}

pub(super) fn write_state_file(
    directory: &RecordDirectory,
    keys: &KeyFile,
    root: Root,
    state: &BeaconState,
) -> Result<(), StorageError> {
    keys.save_keys(directory, Some(state.get_registry()))?;
    let key = RecordKey::new(RecordKind::State, state.get_slot(), root);
    let file = directory.create_file(&get_state_file_name(root))?;
    file.write_parts(
        PREAMBLE_BYTES,
        key,
        state.iter_encoded_parts(state.get_registry().get_counts()),
    )?;
    file.sync()
}

impl ChainStore {
    /// Makes the verified `anchor` the finalized one, durably. A store that is already initialized
    /// moves to it and keeps its descendants; the same checkpoint repairs a damaged state.
    /// A conflict is detected if the stored checkpoint is within the anchor state's `block_roots`.
    pub fn initialize(&self, anchor: &Anchor) -> Result<(), InitializeError> {
        let requested = anchor.checkpoint;
        if let Some(stored) = self.get_finalized() {
            if requested.epoch < stored.epoch {
                return Err(InitializeError::Older { requested, stored });
            }
            let ancestor_root = anchor.state.get_block_root(get_start_slot(stored.epoch));
            if ancestor_root.is_some_and(|root| root != stored.root) {
                return Err(InitializeError::Conflict { requested, stored });
            }
        }
        self.0.log_directory.save_secret()?;
        self.store_registry(anchor.state.get_registry())?;
        if !matches!(self.read_block(requested.root), Ok(Some(block)) if block == anchor.block) {
            self.add_block(&anchor.block, &anchor.state)?;
        }
        self.begin_stored_payload(anchor.block.message.slot, requested.root)?;
        self.add_state(requested.root, &anchor.state)?;
        self.finalize(requested)?;
        self.release_files();
        Ok(self.reclaim_space()?)
    }

    /// Makes `checkpoint`, a stored descendant of the finalized block, durable together with every
    /// added block, and drops the blocks that conflict with it.
    pub fn finalize(&self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        self.begin_finality(checkpoint)?;
        self.finish_jobs()?;
        self.commit_finality();
        Ok(())
    }

    /// Rebuilds the finalized anchor, or returns `None` before `initialize`.
    pub fn load_anchor(&self) -> Result<Option<Anchor>, StorageError> {
        let Some(Finality { checkpoint, base_root, .. }) = self.0.index.read().finality else {
            return Ok(None);
        };
        if let Some(anchor) =
            self.0.kept_anchor.lock().take().filter(|it| it.checkpoint == checkpoint)
        {
            return Ok(Some(anchor));
        }
        let ancestors = self.0.blocks.iter_ancestors(checkpoint.root).map(|(_, root)| root);
        let mut state = self.read_state(base_root)?;
        let roots = Vec::from_iter(ancestors.take_while(|root| *root != base_root));
        for roots in roots.rchunks(REPLAY_BATCH_BLOCKS) {
            let read_block = |root: &Root| Ok(self.read_required_record(*root)?.block);
            let blocks: Vec<_> =
                roots.iter().rev().map(read_block).collect::<Result<_, StorageError>>()?;
            replay_blocks(&mut state, blocks.iter().map(|block| &**block), &self.0.config)
                .map_err(|error| {
                    describe_damage(
                        &format!("the block after slot {} does not replay", state.get_slot()),
                        error,
                    )
                })?;
        }
        let block = self.read_required_record(checkpoint.root)?.block;
        Ok(Some(Anchor { checkpoint, block, state: Arc::new(state) }))
    }

    /// Lets the next `load_anchor` return `anchor`, the finalized one, without rebuilding it.
    pub fn keep_anchor(&self, anchor: Anchor) {
        *self.0.kept_anchor.lock() = Some(anchor);
    }

    /// Applies the stored block `root` to `state`, which is its parent's post-state.
    pub fn replay_block(&self, state: &mut BeaconState, root: Root) -> Result<(), StorageError> {
        apply_block(state, &self.read_required_record(root)?.block, &self.0.config, false)
            .map(drop)
            .map_err(|error| describe_damage(&format!("block {root} does not replay"), error))
    }

    /// Stores the post-state of `root`, the finalized block or a stored descendant, durably. It is
    /// kept while the block is unfinalized, and then until a later stored state is finalized.
    pub fn add_state(&self, root: Root, state: &BeaconState) -> Result<(), StorageError> {
        self.finish_jobs()?;
        if !self.has_state(root) {
            write_state_file(&self.0.directory, &self.0.keys, root, state)?;
            self.index_state(root);
        }
        Ok(())
    }

    /// Lists the durable state file of `root`, unless finality has passed the block: `reclaim_space`
    /// may then have removed it.
    pub(super) fn index_state(&self, root: Root) {
        if let Some(key) = self.find_imported_key(root) {
            self.get_table().set_member(Column::State, key, true);
        }
    }

    pub fn has_state(&self, root: Root) -> bool {
        self.0.blocks.find_key(Column::State, root).is_some()
    }

    /// Returns the slot of the newest stored state of `root` or an ancestor. `finalize` needs one.
    pub fn find_base_slot(&self, root: Root) -> Option<Slot> {
        self.0.blocks.find_base_key(root).map(|(slot, _)| slot)
    }

    /// Yields the slot and root of each block in `slots` whose post-state is stored.
    pub fn iter_states(&self, slots: Range<Slot>) -> impl Iterator<Item = (Slot, Root)> {
        self.get_table().iter_keys(Column::State, slots)
    }

    /// Reads the stored post-state of the block `root`. A damaged state is invalidated.
    pub fn read_state(&self, root: Root) -> Result<BeaconState, StorageError> {
        let name = get_state_file_name(root);
        if !self.has_state(root) {
            return Err(describe_damage(&name, "the file is missing or fails its checksum"));
        }
        let registry = self.load_registry()?;
        let result = self.0.directory.open_required_file(&name).and_then(|file| {
            let state = file.decode_body(PREAMBLE_BYTES, RecordKind::State, root, |body| {
                BeaconState::read_from(body, Some(&registry))
            })?;
            state.map_err(|error| match error {
                EncodingError::UnsupportedVersion { actual: found, expected: supported } => {
                    StorageError::UnsupportedVersion { name: "a stored state", found, supported }
                }
                error => describe_damage(&name, error),
            })
        });
        if let Err(StorageError::Damaged(_)) = result {
            self.invalidate_entry(Column::State, root);
        }
        result
    }
}
