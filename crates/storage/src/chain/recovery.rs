//! Opens the chain store and rebuilds its index from whatever reached the disk.

use std::collections::BTreeSet;
use std::sync::Arc;

use cassowary_types::{Checkpoint, NetworkConfig};

use super::anchor::{STATE_PREFIX, parse_state_root};
use super::index::{Finality, Index};
use super::keys::KEYS_FILE_NAME;
use super::log::{Log, SEGMENT_PREFIX};
use super::record_file::{RecordDirectory, RecordKind};
use super::summary::{Summary, parse_summary_number};
use super::{ChainStore, Shared};
use crate::{Disk, ScratchFile, StorageError};

impl ChainStore {
    /// Opens the store in `disk`, which may be empty. The files of another network or format
    /// version are refused before anything is written.
    pub fn open(disk: Arc<dyn Disk>, config: &NetworkConfig) -> Result<Self, StorageError> {
        let is_segment = |name: &str| name.starts_with(SEGMENT_PREFIX);
        let mut names = disk.list_files()?;
        let all_names = BTreeSet::from_iter(names.clone());
        names.retain(|name| {
            is_segment(name) || name.starts_with(STATE_PREFIX) || name == KEYS_FILE_NAME
        });
        let directory = RecordDirectory::open(disk, config.genesis_block_root, &names)?;

        let scratch = ScratchFile::create(&*directory.disk)?;
        let mut index = Index::new(scratch.clone());
        let last_summary = all_names.iter().filter_map(|name| parse_summary_number(name)).max();
        index.next_summary = last_summary.map_or(0, |number| number.saturating_add(1));
        let summary =
            all_names.iter().rev().find_map(|it| Summary::open(&directory, it, &all_names));
        let known_states = summary.as_ref().map(Summary::get_state_slots).unwrap_or_default();
        for name in names.iter().filter(|name| !is_segment(name)) {
            if let Some((root, slot)) =
                parse_state_root(name).and_then(|it| known_states.get_key_value(&it))
            {
                index.states.insert(*root, *slot);
                continue;
            }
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
        let segment_names = Vec::from_iter(names.iter().filter(|name| is_segment(name)));
        let (summarized_names, later_names) =
            segment_names.split_at(summary.as_ref().map_or(0, Summary::count_segments));
        let (mut log, mut loaded_summary) = (Log::new(directory.clone(), summarized_names), None);
        if let Some(summary) = summary {
            let number = summary.number;
            let (finality, reader) = summary.load_blocks(&log.list_segments(), &mut index)?;
            loaded_summary = Some((number, finality.checkpoint, reader));
            finalities.push(finality);
        }
        log.recover(later_names, |key, location| match key.kind {
            RecordKind::Block => {
                index.insert_block(key.root, key.number, key.linked_root, location);
                loaded_summary.iter_mut().for_each(|(.., it)| it.later_roots.push(key.root));
            }
            RecordKind::Payload => _ = index.blocks.set_payload_location(key.root, Some(location)),
            RecordKind::Finality => finalities.push(Finality {
                checkpoint: Checkpoint { epoch: key.number, root: key.root },
                base_root: key.linked_root,
                _location: location,
            }),
            _ => {}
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
            None => index = Index::new(scratch),
        }
        let finalized = index.finality.as_ref().map(|finality| finality.checkpoint);
        let summary =
            loaded_summary.filter(|it| Some(it.1) == finalized).map(|(number, _, mut reader)| {
                index.first_valid_summary = number;
                reader.later_roots.retain(|root| index.is_held(*root));
                reader.later_roots.sort_by_key(|root| index.iter_ancestors(*root).next());
                reader
            });
        Ok(Self(Arc::new(Shared {
            summary: summary.into(),
            directory,
            config: config.clone(),
            jobs: Default::default(),
            log: log.into(),
            index: index.into(),
            registry: None.into(),
        })))
    }
}
