//! P4: each old block and payload equals its record. Also the latencies of those reads.

use std::collections::BTreeMap;

use super::record::Observation;
use super::{Analysis, Promise, Report};
use crate::devnet::scenario::OldReadKind;

/// `old_payload_…_base_ms` is a read's latency less this time for its size.
const PAYLOAD_MS_PER_BYTE: f64 = 400.0 / 1e6;

pub(super) fn check_old_reads(Analysis { run, .. }: &Analysis, report: &mut Report) {
    let mut figures: BTreeMap<String, Vec<f64>> = BTreeMap::new();
    for record in run.records {
        let Observation::OldRead(read) = &record.observation else { continue };
        let (name, slot) = (run.get_name(record), read.slot);
        let kind = if read.kind == OldReadKind::Block { "block" } else { "payload" };
        report.require(!read.is_wrong, Promise::P4, || {
            format!("{name} gave an answer for the {kind} of slot {slot} that its record refutes")
        });
        report.count(if read.latency_ms.is_some() {
            "old_reads_checked"
        } else {
            "old_reads_failed"
        });
        if read.is_not_found {
            continue;
        }
        let prefix = format!("old_{kind}_{}", if read.is_cold { "cold" } else { "zipf" });
        let latency_ms = read.latency_ms.unwrap_or(f64::INFINITY);
        figures.entry(format!("{prefix}_ms")).or_default().push(latency_ms);
        if read.kind == OldReadKind::Payload {
            let base_ms = latency_ms - read.payload_bytes as f64 * PAYLOAD_MS_PER_BYTE;
            figures.entry(format!("{prefix}_base_ms")).or_default().push(base_ms.max(0.0));
        }
    }
    figures.into_iter().for_each(|(name, values)| report.add_figure(&name, values));
}
