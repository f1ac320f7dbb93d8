//! A host's records on disk: a header line, then `[process, time step, observation]` lines of JSON.
//! The file is plain during the run, so that a power loss costs only its tail, and is compressed at
//! the end.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::record::{ExitCause, Observation, Record};

const RECORD_FORMAT_VERSION: u32 = 4;
/// Version 3 only lacks `StatusSample::latency_ms`, and version 2 also `Observation::RecordingGap`.
const MIN_RECORD_FORMAT_VERSION: u32 = 2;
const COMPRESSION_LEVEL: i32 = 19;
/// Above this size the highest level takes more than a few seconds.
const MAX_DENSELY_COMPRESSED_BYTES: usize = 8 << 20;
const FAST_COMPRESSION_LEVEL: i32 = 6;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordFileHeader {
    pub format_version: u32,
    pub host_index: usize,
    /// Start of run slot 0, in microseconds since the Unix epoch.
    pub start_time_us: u64,
}

pub struct RecordWriter {
    file: BufWriter<File>,
    path: PathBuf,
    previous_time_us: u64,
    /// The time of the newest record of an earlier launcher.
    pub inherited_time_us: Option<u64>,
}

fn get_plain_path(directory: &Path, host_index: usize) -> PathBuf {
    directory.join(format!("host-{host_index}.jsonl"))
}

fn get_compressed_path(plain_path: &Path) -> PathBuf {
    plain_path.with_extension("jsonl.zst")
}

/// Writes `bytes` to `path` atomically and durably.
fn replace_file(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, bytes)?;
    File::open(&temporary_path)?.sync_all()?;
    fs::rename(temporary_path, path)?;
    path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())
}

fn write_line(
    output: &mut impl Write,
    record: &Record,
    previous_time_us: &mut u64,
) -> anyhow::Result<()> {
    let step_us = record.time_us.wrapping_sub(std::mem::replace(previous_time_us, record.time_us));
    serde_json::to_writer(&mut *output, &(record.process, step_us as i64, &record.observation))?;
    Ok(output.write_all(b"\n")?)
}

impl RecordWriter {
    pub fn create(directory: &Path, host_index: usize, start_time_us: u64) -> anyhow::Result<Self> {
        let writer = Self::start(directory, host_index, start_time_us, &[])?;
        fs::remove_dir_all(writer.get_scratch_directory())?;
        fs::create_dir(writer.get_scratch_directory())?;
        Ok(writer)
    }

    /// Continues the file of a launcher that was lost or interrupted.
    pub fn resume(directory: &Path, host_index: usize, start_time_us: u64) -> anyhow::Result<Self> {
        let path = get_plain_path(directory, host_index);
        let path = if path.exists() { path } else { get_compressed_path(&path) };
        let (header, mut records) = parse_file(&path)?;
        ensure!(header.start_time_us == start_time_us, "{} is from another run", path.display());
        records.retain(|record| !matches!(record.observation, Observation::RunEnded { .. }));
        append_lost_processes(&mut records);
        Self::start(directory, host_index, start_time_us, &records)
    }

    fn start(
        directory: &Path,
        host_index: usize,
        start_time_us: u64,
        records: &[Record],
    ) -> anyhow::Result<Self> {
        let format_version = RECORD_FORMAT_VERSION;
        let mut bytes =
            serde_json::to_vec(&RecordFileHeader { format_version, host_index, start_time_us })?;
        bytes.push(b'\n');
        let mut previous_time_us = 0;
        records
            .iter()
            .try_for_each(|record| write_line(&mut bytes, record, &mut previous_time_us))?;
        let path = get_plain_path(directory, host_index);
        let create = || {
            fs::create_dir_all(path.with_extension("scratch"))?;
            replace_file(&path, &bytes)?;
            if get_compressed_path(&path).exists() {
                fs::remove_file(get_compressed_path(&path))?;
            }
            File::options().append(true).open(&path)
        };
        let file = create().with_context(|| format!("cannot create {}", path.display()))?;
        let inherited_time_us = records.iter().map(|record| record.time_us).max();
        Ok(Self { file: BufWriter::new(file), path, previous_time_us, inherited_time_us })
    }

    /// Holds the recorders' state until `finish`.
    pub fn get_scratch_directory(&self) -> PathBuf {
        self.path.with_extension("scratch")
    }

    pub fn get_finished_path(&self) -> PathBuf {
        get_compressed_path(&self.path)
    }

    pub fn append(&mut self, record: &Record) -> anyhow::Result<()> {
        write_line(&mut self.file, record, &mut self.previous_time_us)
    }

    /// Writes the buffered records. If `syncs`, the kernel also starts to write them to the disk.
    pub fn flush(&mut self, syncs: bool) -> anyhow::Result<()> {
        self.file.flush()?;
        if syncs {
            // The launcher must not wait for a busy disk, since it applies faults on time.
            let file = self.file.get_ref().try_clone()?;
            tokio::task::spawn_blocking(move || file.sync_data());
        }
        Ok(())
    }

    pub fn finish(mut self) -> anyhow::Result<()> {
        self.file.flush()?;
        let bytes = fs::read(&self.path)?;
        let is_small = bytes.len() <= MAX_DENSELY_COMPRESSED_BYTES;
        let level = if is_small { COMPRESSION_LEVEL } else { FAST_COMPRESSION_LEVEL };
        replace_file(&self.get_finished_path(), &zstd::bulk::compress(&bytes, level)?)?;
        fs::remove_dir_all(self.get_scratch_directory())?;
        Ok(fs::remove_file(&self.path)?)
    }
}

/// Ends the running processes at the time of the last record.
fn append_lost_processes(records: &mut Vec<Record>) {
    let time_us = records.iter().map(|record| record.time_us).max().unwrap_or(0);
    let mut running = BTreeSet::new();
    for record in records.iter() {
        match record.observation {
            Observation::Started => _ = running.insert(record.process),
            Observation::Exited(_) => _ = running.remove(&record.process),
            _ => {}
        }
    }
    let observation = Observation::Exited(ExitCause::LauncherLost);
    let create_record = |process| Record { process, time_us, observation: observation.clone() };
    records.extend(running.into_iter().map(create_record));
}

fn parse_file(path: &Path) -> anyhow::Result<(RecordFileHeader, Vec<Record>)> {
    let read = || {
        let is_finished = path.extension().is_some_and(|extension| extension == "zst");
        let bytes =
            if is_finished { zstd::decode_all(File::open(path)?)? } else { fs::read(path)? };
        let mut lines = bytes.split_inclusive(|byte| *byte == b'\n');
        let header: RecordFileHeader = serde_json::from_slice(lines.next().unwrap_or_default())?;
        ensure!(
            (MIN_RECORD_FORMAT_VERSION..=RECORD_FORMAT_VERSION).contains(&header.format_version),
            "format_version is {}, expected {MIN_RECORD_FORMAT_VERSION} to {RECORD_FORMAT_VERSION}",
            header.format_version
        );
        let (mut records, mut time_us) = (Vec::new(), 0_u64);
        for line in lines {
            let (process, step_us, observation) = match serde_json::from_slice(line) {
                Err(_) if !is_finished => break,
                result => result?,
            };
            time_us = time_us.wrapping_add_signed(step_us);
            records.push(Record { process, time_us, observation });
        }
        Ok((header, records))
    };
    read().with_context(|| format!("cannot read records {}", path.display()))
}

/// Reads a finished file, or an unfinished one up to its first damaged line.
pub fn read_records(path: &Path) -> anyhow::Result<(RecordFileHeader, Vec<Record>)> {
    let (header, mut records) = parse_file(path)?;
    if !records.iter().any(|record| matches!(record.observation, Observation::RunEnded { .. })) {
        append_lost_processes(&mut records);
    }
    Ok((header, records))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resumed_file_keeps_the_records_before_a_torn_tail() {
        let directory = tempfile::tempdir().unwrap();
        let create_record = |time_us, observation| Record { process: 3, time_us, observation };
        let mut writer = RecordWriter::create(directory.path(), 1, 500).unwrap();
        writer.append(&create_record(900, Observation::Started)).unwrap();
        writer.append(&create_record(800, Observation::Unreachable)).unwrap();
        writer.file.write_all(b"[3,5,{\"hea\0\0\0").unwrap();
        drop(writer);

        assert!(RecordWriter::resume(directory.path(), 1, 501).is_err());
        let mut writer = RecordWriter::resume(directory.path(), 1, 500).unwrap();
        writer.append(&create_record(1000, Observation::RunEnded { host_index: 1 })).unwrap();
        let path = writer.get_finished_path();
        writer.finish().unwrap();

        let records = read_records(&path).unwrap().1;
        assert_eq!(
            Vec::from_iter(records.iter().map(|record| record.time_us)),
            [900, 800, 900, 1000]
        );
        assert!(matches!(records[2].observation, Observation::Exited(ExitCause::LauncherLost)));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
