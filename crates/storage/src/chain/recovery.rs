//! Opens the chain store and rebuilds its index from whatever reached the disk.

use std::sync::Arc;

use cassowary_types::{Checkpoint, NetworkConfig};

use super::anchor::STATE_PREFIX;
use super::index::{Finality, Index};
use super::keys::KEYS_FILE_NAME;
use super::log::{Log, SEGMENT_PREFIX};
use super::record_file::{RecordDirectory, RecordKind};
use super::{ChainStore, Shared};
use crate::{Disk, StorageError};

impl ChainStore {
    /// Opens the store in `disk`, which may be empty. The files of another network or format
    /// version are refused before anything is written.
    pub fn open(disk: Arc<dyn Disk>, config: &NetworkConfig) -> Result<Self, StorageError> {
        let is_segment = |name: &str| name.starts_with(SEGMENT_PREFIX);
        let mut names = disk.list_files()?;
        names.retain(|name| {
            is_segment(name) || name.starts_with(STATE_PREFIX) || name == KEYS_FILE_NAME
        });
        let directory = RecordDirectory::open(disk, config.genesis_block_root, &names)?;

        let mut index = Index::default();
        for name in names.iter().filter(|name| !is_segment(name)) {
            let Some(file) = directory.open_file(name)? else { continue };
            file.scan(|_, key| {
                if key.kind == RecordKind::State {
                    index.states.insert(key.root, key.number);
                }
            })?;
            // A killed process may have left the file in the page cache only.
            file.sync()?;
        }
        let mut finalities = Vec::new();
        let segment_names = names.iter().filter(|name| is_segment(name));
        let log = Log::recover(directory.clone(), segment_names, |key, location| {
            match (key.kind, index.blocks.get_mut(&key.root)) {
                (RecordKind::Block, _) => {
                    index.insert_block(key.root, key.number, key.linked_root, location);
                }
                (RecordKind::Payload, Some(entry)) => entry.payload = Some(location),
                (RecordKind::Finality, _) => finalities.push(Finality {
                    checkpoint: Checkpoint { epoch: key.number, root: key.root },
                    base_root: key.linked_root,
                    _location: location,
                }),
                _ => {}
            }
        })?;

        // A power loss during `finalize` can keep the finality record and lose an earlier block.
        // That checkpoint was never reported, so the one before it applies.
        let complete_index = finalities.iter().rposition(|finality| {
            let mut ancestors = index.iter_ancestors(finality.checkpoint.root);
            ancestors.any(|(_, root)| root == finality.base_root)
                && index.states.contains_key(&finality.base_root)
        });
        finalities.truncate(complete_index.map_or(usize::MAX, |index| index + 1));
        match finalities.pop() {
            Some(finality) => index.apply_finality(finality),
            None => index = Index::default(),
        }
        Ok(Self(Arc::new(Shared {
            directory,
            config: config.clone(),
            log: log.into(),
            index: index.into(),
            registry: None.into(),
        })))
    }
}
