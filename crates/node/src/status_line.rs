//! One log line per slot, for the operator.

use std::convert::Infallible;

use cassowary_api::StatusReader;
use cassowary_api::schema::{BackfillStatus, HistoryStatus, NodeState, Status};
use cassowary_types::{NetworkConfig, read_system_time};
use tracing::Level;

/// The line is written when the slot's payload and votes have normally arrived.
const STATUS_LINE_TWELFTHS: u32 = 9;

fn describe_backfill(history: &HistoryStatus) -> String {
    let missing_block_chunk_count = history.backfill.missing_block_chunk_count;
    if history.complete && missing_block_chunk_count == 0 {
        return "complete".into();
    }
    let backfill @ BackfillStatus {
        missing_chunk_count,
        missing_period_count,
        missing_payload_count,
        ..
    } = history.backfill;
    let rate = format!("{:.1} Mbit/s", backfill.bytes_per_second as f64 * 8e-6);
    // The estimate covers only what `complete` needs.
    let outlook = match backfill.remaining_seconds.filter(|_| !history.complete) {
        Some(seconds) => format!("{rate}, about {seconds} s left"),
        None if backfill.has_source && backfill.bytes_per_second > 0 => rate,
        None if backfill.has_source => "nothing arrives from the peers that announce them".into(),
        None => "waiting for peers that have them".into(),
    };
    if history.complete {
        return format!("missing only the blocks of {missing_block_chunk_count} chunks; {outlook}");
    }
    format!(
        "missing {missing_chunk_count} chunks, {missing_period_count} periods, \
         {missing_payload_count} payloads; {outlook}"
    )
}

fn log_status(status: &Status) {
    let Status { readiness, validators, history, head, .. } = status;
    let signing_cause = validators.description.as_ref();
    // The level of an event must be a constant.
    macro_rules! log_at {
        ($level:expr) => {
            tracing::event!(
                $level,
                slot = status.clock_slot,
                cause = (readiness.state != NodeState::Synced).then_some(&readiness.description),
                head_slot = head.map(|head| head.slot),
                head = head.map(|head| display(format!("{:#}", head.root))),
                payload = head.map(|head| debug(head.payload_status)),
                finalized_epoch = status.finalized.map(|checkpoint| checkpoint.epoch),
                stored_finalized_epoch =
                    status.stored_finalized.filter(|_| head.is_none()).map(|stored| stored.epoch),
                peers = status.peer_count,
                backfill = (history.anchor_slot).map(|_| describe_backfill(history)),
                not_signing = signing_cause.map(|cause| {
                    let count = validators.not_signing_count;
                    format!("{count} of {} validators: {cause}", validators.count)
                }),
                "{}",
                match readiness.state {
                    NodeState::WaitingForCheckpoint => "waiting for the checkpoint",
                    NodeState::CatchingUp => "catching up",
                    NodeState::Isolated => "isolated",
                    NodeState::Stalled => "stalled",
                    NodeState::Synced => "synced",
                }
            )
        };
    }
    // It is normal that a starting node signs nothing.
    if matches!(readiness.state, NodeState::Isolated | NodeState::Stalled)
        || (signing_cause.is_some() && head.is_some())
    {
        log_at!(Level::WARN);
    } else {
        log_at!(Level::INFO);
    }
}

/// Run it off the head thread, whose stall it reports.
pub async fn log_status_lines(config: NetworkConfig, reader: StatusReader) -> Infallible {
    loop {
        let now = read_system_time();
        let line_time = config.get_slot_time(config.get_slot_at(now), STATUS_LINE_TWELFTHS);
        let delay = line_time
            .checked_sub(now)
            .unwrap_or_else(|| line_time + config.get_slot_duration() - now);
        tokio::time::sleep(delay.min(config.get_slot_duration())).await;

        log_status(&reader.read_status());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backfill_has_a_rate_and_an_estimate_only_with_a_source() {
        let mut history = HistoryStatus::default();
        history.backfill.missing_payload_count = 7;
        assert_eq!(
            describe_backfill(&history),
            "missing 0 chunks, 0 periods, 7 payloads; waiting for peers that have them"
        );
        history.backfill.has_source = true;
        assert!(describe_backfill(&history).contains("7 payloads; nothing arrives"));
        history.backfill.bytes_per_second = 1_000_000;
        history.backfill.remaining_seconds = Some(3);
        assert!(describe_backfill(&history).ends_with("7 payloads; 8.0 Mbit/s, about 3 s left"));
        (history.complete, history.backfill.missing_block_chunk_count) = (true, 5);
        assert_eq!(describe_backfill(&history), "missing only the blocks of 5 chunks; 8.0 Mbit/s");
    }
}
