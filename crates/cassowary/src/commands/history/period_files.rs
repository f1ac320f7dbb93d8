//! `history export` and `history import`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, BufWriter, ErrorKind, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cassowary_storage::{
    ItemCounts, OfflineHistory, PeriodFileError, PeriodFileHeader, create_directory_durably,
    sync_parent_directory,
};
use cassowary_types::Period;
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_PERIOD};
use rustix::fs::{FlockOperation, flock};

use crate::progress::Progress;

const CHUNKS_PER_PERIOD: u64 = SLOTS_PER_PERIOD / SLOTS_PER_CHUNK;
const EXTENSION: &str = "history";

fn create_progress_logger(period: Period) -> impl Fn(usize, usize) {
    Progress::create_callback(format!("items of period {period}"))
}

fn format_megabytes(counts: ItemCounts) -> String {
    format!("{:.1} MB", counts.byte_count as f64 / 1e6)
}

/// Returns the header of the file at `path` and whether that was written, or `None` if there is nothing to export.
fn export_period(
    history: &OfflineHistory,
    period: Period,
    path: &Path,
) -> anyhow::Result<Option<(PeriodFileHeader, bool)>> {
    let previous = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        result => Some(BufReader::new(result?)),
    };
    let partial_path = path.with_extension("partial");
    let create_output = || File::create(&partial_path).map(BufWriter::new);
    let result =
        history.export_period(period, previous, create_output, create_progress_logger(period));
    let result = result.inspect_err(|_| _ = std::fs::remove_file(&partial_path));
    let (header, output) = match result {
        Ok(Some(export)) => export,
        Ok(None) => return Ok(None),
        Err(error @ (PeriodFileError::Io(_) | PeriodFileError::Storage(_))) => Err(error)?,
        Err(error) => {
            Err(error).context("the existing file is kept; move it away to replace it")?
        }
    };
    let is_written = output.is_some();
    if let Some(output) = output {
        output.into_inner()?.sync_all()?;
        std::fs::rename(&partial_path, path)?;
    } else {
        // A killed run, or a copy, may have left the file or its name in the page cache only.
        File::open(path)?.sync_all()?;
    }
    sync_parent_directory(path)?;
    Ok(Some((header, is_written)))
}

pub fn export_periods(
    history: &OfflineHistory,
    periods: RangeInclusive<Period>,
    output_directory: &Path,
) -> anyhow::Result<()> {
    let end_period = history.get_finished_periods().end;
    ensure!(
        *periods.start() < end_period,
        "period {} has not ended: the node's finalized block is in period {end_period}",
        periods.start()
    );
    let lock_directory = || {
        create_directory_durably(output_directory)?;
        let directory = File::open(output_directory)?;
        flock(&directory, FlockOperation::LockExclusive)?;
        std::io::Result::Ok(directory)
    };
    let _lock = lock_directory()
        .with_context(|| format!("cannot write to {}", output_directory.display()))?;
    let (mut stdout, mut incomplete_count) = (std::io::stdout(), 0);
    let periods = *periods.start()..end_period.min(periods.end().saturating_add(1));
    for period in periods.clone() {
        let path = output_directory.join(format!("period-{period:05}.{EXTENSION}"));
        let export = export_period(history, period, &path)
            .with_context(|| format!("cannot export to {}", path.display()))?;
        let Some((header, is_written)) = export else {
            writeln!(stdout, "period {period}: the node has none of it")?;
            incomplete_count += 1;
            continue;
        };
        let (counts, included_count) =
            (header.count_items(), history.count_included_payloads(period));
        writeln!(
            stdout,
            "period {period}: {} {}: records of {} and blocks of {} of {CHUNKS_PER_PERIOD} chunks, {} of \
             {included_count} payloads, {}",
            if is_written { "wrote" } else { "kept" },
            path.display(),
            counts.record_chunk_count,
            counts.block_chunk_count,
            counts.payload_count,
            format_megabytes(counts)
        )?;
        incomplete_count += usize::from(
            counts.block_chunk_count < CHUNKS_PER_PERIOD || counts.payload_count < included_count,
        );
    }
    if incomplete_count > 0 {
        tracing::warn!(
            "{incomplete_count} periods lack blocks or payloads that this node does not store; export other \
             nodes to the same directory, or run this one with --history-share 1 first"
        );
    }
    let damaged_count = history.count_damaged_items().max(history.count_unrepaired_items(periods));
    ensure!(
        damaged_count == 0,
        "{damaged_count} of the node's items are damaged or missing, and the others are exported; run `history \
         verify`, let the node fetch them, and export again"
    );
    Ok(())
}

/// Returns `path`, or the period files in it if it is a directory.
fn list_files(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let mut paths = Vec::new();
    for entry in path.read_dir()? {
        let entry = entry?;
        // macOS stores the attributes of NAME in ._NAME.
        let is_hidden = entry.file_name().as_encoded_bytes().starts_with(b".");
        if !is_hidden && entry.path().extension().is_some_and(|it| it == EXTENSION) {
            paths.push(entry.path());
        }
    }
    ensure!(!paths.is_empty(), "it has no file *.{EXTENSION}");
    Ok(paths)
}

fn open_file(path: &Path) -> Result<BufReader<File>, PeriodFileError> {
    Ok(BufReader::new(File::open(path)?))
}

/// Imports every intact item, and fails afterwards if any file had an error.
pub fn import_files(history: &mut OfflineHistory, inputs: &[PathBuf]) -> anyhow::Result<()> {
    let (mut paths, mut errors) = (BTreeMap::<Period, Vec<PathBuf>>::new(), Vec::new());
    let mut report_error = |path: &Path, error: &dyn std::fmt::Display| {
        errors.push(format!("cannot import {}: {error}", path.display()));
        tracing::error!("{}", errors[errors.len() - 1]);
    };
    for input in inputs {
        for path in
            list_files(input).with_context(|| format!("cannot import {}", input.display()))?
        {
            match open_file(&path).and_then(|mut file| PeriodFileHeader::read(&mut file)) {
                Ok(header) => paths.entry(header.period).or_default().push(path),
                Err(error) => report_error(&path, &error),
            }
        }
    }
    for (period, paths) in paths.into_iter().rev() {
        for path in paths {
            let logger = create_progress_logger(period);
            match open_file(&path).and_then(|mut file| history.import_period(&mut file, logger)) {
                Err(PeriodFileError::Storage(error)) => {
                    return Err(error).context("cannot write to the data directory");
                }
                Err(error) => report_error(&path, &error),
                Ok(report) => {
                    report.errors.iter().for_each(|error| report_error(&path, error));
                    let counts = report.added;
                    writeln!(
                        std::io::stdout(),
                        "period {period}: added {} chunks with blocks, {} with only records, {} payloads, {}",
                        counts.block_chunk_count,
                        counts.record_chunk_count,
                        counts.payload_count,
                        format_megabytes(counts)
                    )?;
                    let ItemCounts { block_chunk_count, payload_count, .. } = report.expired;
                    if block_chunk_count + payload_count > 0 {
                        tracing::warn!(
                            "period {period}: the node's explicit retention deletes the blocks of {block_chunk_count} chunks and \
                             {payload_count} payloads; to keep them, start it with --block-retention all --payload-retention all"
                        );
                    }
                    if report.skipped_payload_count > 0 {
                        let cause = format!(
                            "skipped {} payloads whose records the node lacks; import them again once it has those \
                             of this period and the next",
                            report.skipped_payload_count
                        );
                        report_error(&path, &cause);
                    }
                }
            }
        }
    }
    ensure!(errors.is_empty(), "{} errors, the first of which is: {}", errors.len(), errors[0]);
    Ok(())
}
