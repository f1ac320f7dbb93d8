//! Prometheus metrics. Those of the status are read at the scrape, so a hung thread cannot leave
//! them at a healthy value.

use std::fmt::Write;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use cassowary_types::PayloadStatus;

use super::SharedServer;
use crate::monitor::render_duplicate_metrics;
use crate::schema::{NodeState, Status};

/// Renders the gauges of `status`. The recorder cannot: it keeps a series that has lost its value.
fn render_status(status: &Status) -> String {
    let Status { readiness, validators, history, .. } = status;
    let format_label =
        |name, value: Option<&str>| format!("{{{name}=\"{}\"}}", value.unwrap_or("none"));
    let state_label = format_label("state", Some(&readiness.state.to_string()));
    let wait_label = format_label("reason", readiness.wait_reason.as_deref());
    let signing_label = format_label("reason", validators.reason.as_deref());
    let is_full = status.head.map(|head| head.payload_status == PayloadStatus::Full);
    let gauges: [(&str, &str, Option<u64>); _] = [
        ("synced", "", Some((readiness.state == NodeState::Synced).into())),
        ("node_state", &state_label, Some(1)),
        ("node_waiting", &wait_label, Some(readiness.wait_reason.is_some().into())),
        ("seen_stake_gwei", "", readiness.seen_stake),
        ("total_stake_gwei", "", readiness.total_stake),
        ("clock_slot", "", Some(status.clock_slot)),
        ("sync_distance_slots", "", Some(status.get_sync_distance())),
        ("head_slot", "", status.head.map(|head| head.slot)),
        ("head_full", "", is_full.map(u64::from)),
        ("justified_epoch", "", status.justified.map(|checkpoint| checkpoint.epoch)),
        ("finalized_epoch", "", status.finalized.map(|checkpoint| checkpoint.epoch)),
        ("history_complete", "", Some(history.complete.into())),
        ("history_blocks_complete", "", Some(history.blocks_complete.into())),
        ("history_share_complete", "", Some(history.share_complete.into())),
        ("local_validators", "", Some(validators.count)),
        ("local_validators_not_signing", &signing_label, Some(validators.not_signing_count)),
    ];
    let mut text = String::new();
    for (name, labels, value) in gauges {
        if let Some(value) = value {
            _ = writeln!(text, "# TYPE cassowary_{name} gauge\ncassowary_{name}{labels} {value}\n");
        }
    }
    text
}

fn record_process_usage() {
    if let Ok(stat) = procfs::process::Process::myself().and_then(|process| process.stat()) {
        let cpu_milliseconds = (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second();
        metrics::counter!("process_cpu_milliseconds_total").absolute(cpu_milliseconds);
        metrics::gauge!("process_resident_memory_bytes")
            .set((stat.rss * procfs::page_size()) as f64);
    }
}

pub async fn get_metrics(State(server): SharedServer) -> impl IntoResponse {
    record_process_usage();
    metrics::gauge!("cassowary_api_request_bytes").set(server.memory.get_used_bytes() as f64);
    let text = render_status(&server.status.read_status())
        + &server.monitor.validators.load().render_metrics()
        + &render_duplicate_metrics(&server.chain_status.load().key_list)
        + &server.metrics.render();
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], text)
}
