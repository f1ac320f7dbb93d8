//! One log line per slot, and the same figures as metrics, for the operator.

use std::convert::Infallible;

use arc_swap::ArcSwap;
use cassowary_api::ChainStatus;
use cassowary_network::Network;
use cassowary_types::{NetworkConfig, PayloadStatus, Slot, read_system_time};

use crate::history::{HistoryHandle, HistoryProgress};

/// The line is written when the slot's payload and votes have normally arrived.
const STATUS_LINE_TWELFTHS: u32 = 9;

fn describe_backfill(progress: HistoryProgress) -> String {
    let HistoryProgress {
        missing_chunk_count, missing_period_count, missing_payload_count, ..
    } = progress;
    if progress.is_complete {
        return "complete".into();
    }
    if progress.are_blocks_complete && missing_payload_count > 0 && !progress.has_source {
        return format!(
            "blocks complete; no connected peer has the {missing_payload_count} missing payloads, \
             so --payload-retention may exceed that of all peers"
        );
    }
    let estimate = progress.estimated_remaining_time.map_or_else(
        || "waiting for peers".into(),
        |time| format!("about {} s left", time.as_secs() + 1),
    );
    format!(
        "missing {missing_chunk_count} chunks, {missing_period_count} periods, \
         {missing_payload_count} payloads; {estimate}"
    )
}

fn record_gauges(slot: Slot, status: &ChainStatus, progress: HistoryProgress) {
    metrics::gauge!("cassowary_clock_slot").set(slot as f64);
    metrics::gauge!("cassowary_synced").set(u8::from(status.snapshot.is_some()));
    metrics::gauge!("cassowary_history_complete").set(u8::from(progress.is_complete));
    metrics::gauge!("cassowary_history_blocks_complete")
        .set(u8::from(progress.are_blocks_complete));
    if let Some(snapshot) = &status.snapshot {
        let is_full = snapshot.head.payload_status == PayloadStatus::Full;
        metrics::gauge!("cassowary_head_slot").set(snapshot.head.slot as f64);
        metrics::gauge!("cassowary_head_full").set(u8::from(is_full));
        metrics::gauge!("cassowary_justified_epoch").set(snapshot.justified.epoch as f64);
        metrics::gauge!("cassowary_finalized_epoch")
            .set(snapshot.finalized.checkpoint.epoch as f64);
    }
    if let Ok(stat) = procfs::process::Process::myself().and_then(|process| process.stat()) {
        let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        metrics::counter!("process_cpu_milliseconds_total").absolute((cpu_seconds * 1000.0) as u64);
        metrics::gauge!("process_resident_memory_bytes")
            .set((stat.rss * procfs::page_size()) as f64);
    }
}

pub async fn log_status_lines(
    config: &NetworkConfig,
    chain_status: &ArcSwap<ChainStatus>,
    network: &Network,
    history: &HistoryHandle,
) -> Infallible {
    loop {
        let now = read_system_time();
        let line_time = config.get_slot_time(config.get_slot_at(now), STATUS_LINE_TWELFTHS);
        let delay = line_time
            .checked_sub(now)
            .unwrap_or_else(|| line_time + config.get_slot_duration() - now);
        tokio::time::sleep(delay.min(config.get_slot_duration())).await;

        let slot = config.get_slot_at(read_system_time());
        let peers = network.get_peer_table().peers.len();
        let progress = history.get_progress();
        let backfill = describe_backfill(progress);
        let status = chain_status.load();
        record_gauges(slot, &status, progress);
        match (&status.snapshot, status.stored_finalized) {
            (Some(snapshot), _) => tracing::info!(
                slot,
                head_slot = snapshot.head.slot,
                head = %format_args!("{:#}", snapshot.head.root),
                payload = ?snapshot.head.payload_status,
                finalized_epoch = snapshot.finalized.checkpoint.epoch,
                peers,
                backfill,
                "synced"
            ),
            (None, Some(stored)) => {
                tracing::info!(
                    slot,
                    stored_finalized_epoch = stored.epoch,
                    peers,
                    backfill,
                    "catching up"
                );
            }
            (None, None) => tracing::info!(slot, peers, "waiting for the checkpoint"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payloads_without_a_source_name_the_retention_flag() {
        let progress = HistoryProgress {
            are_blocks_complete: true,
            missing_payload_count: 7,
            ..HistoryProgress::default()
        };
        let description = describe_backfill(progress);
        assert!(description.starts_with("blocks complete; no connected peer has the 7 missing"));
        assert!(description.contains("--payload-retention"));
        let description = describe_backfill(HistoryProgress { has_source: true, ..progress });
        assert!(description.starts_with("missing 0 chunks, 0 periods, 7 payloads"));
    }
}
