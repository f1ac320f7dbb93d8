//! Writes a table's changed entries to a new run, merged with the newest runs.

use std::sync::{Arc, OnceLock};

use cassowary_types::Slot;

use super::key::{Column, ColumnBounds, RootFilter};
use super::run::{Entry, Run, RunLayout, RunWriter};
use crate::StorageError;
use crate::chain::record_file::RecordDirectory;

/// Each run is at least this many times as large as the next, which keeps their number logarithmic.
const RUN_SIZE_RATIO: u64 = 2;

#[derive(Default)]
pub struct RunSet {
    /// Oldest first.
    pub(super) runs: Vec<Arc<Run>>,
    pub(super) filter: RootFilter,
}

/// With its runs, the contents of a table at the start of a `Flush`.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
pub struct TableManifest {
    pub(super) layouts: Vec<RunLayout>,
    pub(super) filter: RootFilter,
    pub(super) columns: Vec<ColumnBounds>,
    pub(super) end_slot: Slot,
}

pub struct Flush {
    pub(super) directory: RecordDirectory,
    pub(super) run_number: u64,
    pub(super) entries: Vec<Entry>,
    pub(super) columns: [ColumnBounds; Column::COUNT],
    /// No entry of the table has this slot or a later one.
    pub(super) end_slot: Slot,
    pub(super) old_runs: Arc<RunSet>,
    pub(super) result: OnceLock<Result<Arc<RunSet>, Arc<StorageError>>>,
}

impl Flush {
    /// Returns the table's runs once the new one is durable. Only the first call writes it.
    pub fn complete(&self) -> Result<Arc<RunSet>, StorageError> {
        let result = self.result.get_or_init(|| self.write_run().map_err(Arc::new));
        result.clone().map_err(|error| match &*error {
            StorageError::Damaged(cause) => StorageError::Damaged(cause.clone()),
            error => std::io::Error::other(error.to_string()).into(),
        })
    }

    /// `run_set` is the result of `complete`.
    pub fn create_manifest(&self, run_set: &RunSet) -> TableManifest {
        TableManifest {
            layouts: run_set.runs.iter().map(|run| run.layout).collect(),
            filter: run_set.filter.clone(),
            columns: self.columns.into(),
            end_slot: self.end_slot,
        }
    }

    fn write_run(&self) -> Result<Arc<RunSet>, StorageError> {
        let (mut runs, mut filter) = (self.old_runs.runs.clone(), self.old_runs.filter.clone());
        let (mut merged_runs, mut merged_bytes) = (Vec::new(), 0);
        for (key, value) in &self.entries {
            merged_bytes += (key.0.len() + value.as_ref().map_or(0, |it| it.len())) as u64;
            if key.is_by_root() {
                filter.insert_root(key.get_block_key().1);
            }
        }
        while let Some(run) =
            runs.pop_if(|run| run.layout.root_offset < RUN_SIZE_RATIO * merged_bytes)
        {
            merged_bytes += run.layout.root_offset;
            merged_runs.push(run);
        }

        let scans = merged_runs.iter().map(|run| run.start_scan());
        let mut scans = scans.collect::<Result<Vec<_>, _>>()?;
        let mut entries = self.entries.iter().peekable();
        let mut writer = RunWriter::create(&self.directory, self.run_number)?;
        while let Some(key) = (scans.iter().filter_map(|scan| scan.get_next_key()))
            .chain(entries.peek().map(|entry| entry.0))
            .min()
        {
            let bounds = self.columns[key.get_column_index()];
            let mut newest = entries.next_if(|entry| entry.0 == key).cloned();
            for (scan, run) in scans.iter_mut().zip(&merged_runs) {
                let entry = scan.take_entry(key)?;
                newest = newest.or(entry.filter(|_| run.layout.number >= bounds.first_run_number));
            }
            if let Some((_, value)) = newest
                && key.get_entry_slot(value.as_deref()) >= bounds.first_slot
                && (value.is_some() || !runs.is_empty())
            {
                writer.push_entry(key, value.as_deref())?;
            }
        }
        runs.push(Arc::new(writer.finish()?));
        Ok(Arc::new(RunSet { runs, filter }))
    }
}
