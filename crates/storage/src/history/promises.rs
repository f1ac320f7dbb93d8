//! Reads what the stored blocks promise before the store is opened, and so without a write.

use std::sync::Arc;

use cassowary_history::CHUNKS_PER_PERIOD;
use cassowary_types::share::{Segment, is_segment_promised};

use super::manifest::{BLOCKS_FILE_ID, Part};
use super::manifest_log::ManifestLog;
use super::metadata::{Metadata, StoredAnchor};
use super::snapshot::{Shared, Snapshot};
use super::store::get_data_file_name;
use super::{HistoryCoverage, accept_unavailable};
use crate::{Disk, StorageError};

/// The manifest and the whole chunks' blocks of a directory that needs no migration.
pub(super) struct StoredBlocks {
    shared: Shared,
    coverage: Arc<HistoryCoverage>,
}

impl StoredBlocks {
    pub fn open(
        disk: &Arc<dyn Disk>,
        metadata: Metadata,
        anchor: Option<&StoredAnchor>,
    ) -> Result<Self, StorageError> {
        let mut coverage = HistoryCoverage::default();
        if let Some(sequence) = anchor.and_then(|anchor| anchor.manifest_sequence) {
            for (period, manifest) in ManifestLog::open(&**disk, metadata, sequence)?.1.manifests {
                *coverage.edit_manifest(period) = manifest;
            }
            let file = disk.open_existing_file(&get_data_file_name(BLOCKS_FILE_ID))?;
            coverage.files.extend(file.map(|file| (BLOCKS_FILE_ID, file)));
        }
        let shared = Shared::new(disk.clone(), metadata.genesis_block_root);
        Ok(Self { shared, coverage: coverage.into() })
    }

    pub fn get_segment_count(&self) -> Segment {
        self.coverage.manifests.len() as u64 * CHUNKS_PER_PERIOD
    }

    fn find_whole_part(&self, segment: Segment) -> Option<&Part> {
        self.coverage.get_stored_parts(segment).iter().find(|part| {
            part.has_records()
                && part.blocks.get_location().is_some_and(|it| it.file_id == BLOCKS_FILE_ID)
        })
    }

    /// Returns whether the blocks of `segment` can be read, and satisfy `is_segment_promised`.
    pub fn is_promised(&self, segment: Segment) -> Result<bool, StorageError> {
        let Some(part) = self.find_whole_part(segment) else { return Ok(false) };
        let snapshot = Snapshot { shared: &self.shared, coverage: self.coverage.clone() };
        let graffiti = snapshot.open_blocks(part).and_then(|chunk| {
            let (layout, mut graffiti) = (chunk.read_layout()?, Vec::new());
            for rows in layout.iter_groups() {
                let blocks = chunk.read_blocks(&layout, rows)?;
                graffiti.extend(blocks.iter().map(|block| block.message.body.graffiti));
            }
            Ok(graffiti)
        });
        Ok(accept_unavailable(graffiti)?.is_some_and(is_segment_promised))
    }

    /// Returns the space of the blocks of `segment` to the file system, and returns their bytes. The manifest lists them
    /// until `HistoryStore::open`.
    pub fn free_blocks(&self, segment: Segment) -> Result<u64, StorageError> {
        let location = self.find_whole_part(segment).and_then(|part| part.blocks.get_location());
        let Some((file, location)) = self.coverage.files.get(&BLOCKS_FILE_ID).zip(location) else {
            return Ok(0);
        };
        let offsets = location.extent.offset..location.extent.get_end_offset();
        file.punch_hole(offsets.clone())?;
        Ok(offsets.end - offsets.start)
    }
}
