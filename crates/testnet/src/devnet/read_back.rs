//! A client that reads every finalized block and payload from one node, and checks each against its proven record.

use std::sync::Arc;
use std::time::Duration;

use cassowary_api::client::{ApiClient, ClientError};
use cassowary_light_client::HistoryRecord;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{Slot, Timestamp, read_system_time};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::old_reads::request_answer;
use super::plan::Plan;
use super::recorder::RecordSink;
use super::scenario::OldReadKind;
use crate::checker::proof::summarize_answer;
use crate::checker::record::{HistoryProbe, Observation, ReadBackSample};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Segments that are read at once, each in the order of its slots.
const PARALLEL_SEGMENT_COUNT: usize = 4;
const GONE_STATUS: u16 = 410;

pub struct BackReader {
    pub plan: Arc<Plan>,
    pub client: ApiClient,
    pub sink: RecordSink,
}

/// Repeats the request until it succeeds or the data is gone for good. The run's end drops the future.
async fn retry_request<T, Request: Future<Output = Result<T, ClientError>>>(
    send_request: impl Fn() -> Request,
) -> Option<T> {
    loop {
        match send_request().await {
            Ok(answer) => return Some(answer),
            Err(ClientError::Status { code: GONE_STATUS, .. }) => return None,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

impl BackReader {
    pub async fn run(self, start_slot: u64, run_start_time: Timestamp) {
        let scenario = &self.plan.scenario;
        let start_time = run_start_time + scenario.get_slot_duration() * start_slot as u32;
        sleep(start_time.saturating_sub(read_system_time())).await;
        let end_slot = scenario.get_read_back_end_slot();
        let (reader, mut tasks) = (Arc::new(self), JoinSet::new());
        for first_slot in (0..end_slot).step_by(SLOTS_PER_CHUNK as usize) {
            if tasks.len() == PARALLEL_SEGMENT_COUNT {
                tasks.join_next().await;
            }
            tasks.spawn(
                reader.clone().read_segment(first_slot, SLOTS_PER_CHUNK.min(end_slot - first_slot)),
            );
        }
        tasks.join_all().await;
    }

    async fn read_segment(self: Arc<Self>, first_slot: Slot, slot_count: u64) {
        let records =
            retry_request(|| self.client.get_history_records(first_slot, slot_count, None)).await;
        let Some(records) = records.filter(|records| records.len() as u64 == slot_count) else {
            return;
        };
        let mut sample = ReadBackSample { first_slot, ..Default::default() };
        for (slot, record) in (first_slot..).zip(&records) {
            let answer = Some(summarize_answer(slot, record));
            let probe =
                HistoryProbe { slot, was_reported_verified: false, http_status: 200, answer };
            self.sink.record(Observation::HistoryProbe(probe.into())).await;
            for kind in [OldReadKind::Block, OldReadKind::Payload] {
                self.read_item(kind, slot, record, &mut sample).await;
            }
        }
        self.sink.record(Observation::ReadBack(sample.into())).await;
    }

    async fn read_item(
        &self,
        kind: OldReadKind,
        slot: Slot,
        record: &HistoryRecord,
        sample: &mut ReadBackSample,
    ) {
        let start_time = Instant::now();
        let answer = retry_request(|| request_answer(&self.client, kind, slot)).await;
        sample.max_latency_ms =
            sample.max_latency_ms.max(start_time.elapsed().as_secs_f64() * 1000.0);
        match answer {
            None if kind == OldReadKind::Payload => sample.last_gone_slot = Some(slot),
            Some(answer) if answer.matches_record(kind, record) => {
                sample.item_count += u64::from(answer.is_found())
            }
            _ => sample.wrong_slots.push(slot),
        }
    }
}
