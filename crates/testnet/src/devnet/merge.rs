//! Checks the record files of all hosts.

use std::cmp::Reverse;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use cassowary_types::Timestamp;
use rayon::prelude::*;

use super::html_report::write_html_report;
use super::layout::{Layout, write_json};
use super::obtain_history;
use crate::checker::record_file::read_records;
use crate::checker::{Report, Run, check_run};

pub struct MergeOptions {
    /// Holds `plan.json`, and receives `report.json` and `report.html`.
    pub directory: PathBuf,
    pub record_files: Vec<PathBuf>,
    /// Defaults to a subdirectory of `directory`.
    pub cache_directory: Option<PathBuf>,
    /// The true times of external faults, by their index in the report's `faults`.
    pub fault_times: Vec<(usize, Range<Timestamp>)>,
}

pub fn merge_records(options: MergeOptions) -> anyhow::Result<Report> {
    let layout = Layout::new(&options.directory)?;
    let mut plan = layout.read_plan()?;
    // The checker reports the hosts whose records are missing.
    let read_file =
        |path: &PathBuf| read_records(path).inspect_err(|error| tracing::warn!("{error:#}")).ok();
    let mut files: Vec<_> = options.record_files.par_iter().filter_map(read_file).collect();
    ensure!(
        files.iter().all(|(header, _)| header.host_index < plan.hosts.len()),
        "the record files name hosts that are not in the plan"
    );
    let start_time_us = files.first().context("no record file is readable")?.0.start_time_us;
    ensure!(
        files.iter().all(|(header, _)| header.start_time_us == start_time_us),
        "the record files are from different runs"
    );
    // A launcher that is lost while it compresses or resumes its file leaves two versions of it.
    files.sort_by_cached_key(|(header, records)| {
        (header.host_index, Reverse(records.iter().map(|record| record.time_us).max()))
    });
    files.dedup_by_key(|(header, _)| header.host_index);
    let mut records: Vec<_> = files.into_iter().flat_map(|(_, records)| records).collect();
    ensure!(
        records.iter().all(|record| record.process < plan.processes.len()),
        "the record files name processes that are not in the plan"
    );
    records.par_sort_by_key(|record| record.time_us);

    let slot_duration = plan.scenario.get_slot_duration();
    let get_run_slot = |time: Timestamp| {
        time.saturating_sub(Timestamp::from_micros(start_time_us)).div_duration_f64(slot_duration)
    };
    for (index, times) in options.fault_times {
        let fault = plan.faults.get_mut(index).filter(|fault| fault.settings.external);
        let fault = fault.with_context(|| format!("the plan has no external fault {index}"))?;
        fault.slots = get_run_slot(times.start)..get_run_slot(times.end);
    }

    let cache_directory = options.cache_directory.unwrap_or_else(|| layout.get_cache_directory());
    let truth = obtain_history(&plan.scenario, &cache_directory)?.open_ground_truth()?;
    let get_generated_slot = |slot| truth.read_slot(slot).ok().flatten();
    let report = check_run(&Run {
        plan: &plan,
        start_time_us,
        records: &records,
        get_generated_slot: &get_generated_slot,
    });
    write_json(&layout.get_report_file(), &report)?;
    write_html_report(&layout.get_report_file())?;
    Ok(report)
}
