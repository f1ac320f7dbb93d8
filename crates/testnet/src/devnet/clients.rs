//! Light-client traffic on one node's API.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cassowary_api::client::{ApiClient, ClientError};
use cassowary_api::schema::EventTopic;
use cassowary_types::{Timestamp, read_system_time};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::task::JoinSet;

use super::old_reads::OldReader;
use super::plan::Plan;
use super::recorder::RecordSink;
use crate::checker::Distribution;
use crate::checker::proof::summarize_answer;
use crate::checker::record::{ClientSample, HistoryProbe, Observation};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const HISTORY_CLIENT_COUNT: u32 = 16;
/// A prime that scatters the ranks of the Zipf distribution over the history.
pub(super) const RANK_STRIDE: u64 = 1_000_000_007;

#[derive(Default)]
struct ClientTotals {
    sample: ClientSample,
    latencies_ms: Vec<f64>,
}

pub struct LightClients {
    plan: Arc<Plan>,
    client: ApiClient,
    sink: RecordSink,
    start_time: Timestamp,
    totals: Mutex<ClientTotals>,
}

impl LightClients {
    pub fn new(
        plan: Arc<Plan>,
        client: ApiClient,
        sink: RecordSink,
        start_time: Timestamp,
    ) -> Self {
        Self { plan, client, sink, start_time, totals: Mutex::default() }
    }

    /// Runs until the future is dropped, and records one sample a slot.
    pub async fn run(self) {
        tokio::time::sleep(self.start_time.saturating_sub(read_system_time())).await;
        let load =
            self.plan.get_class(&self.plan.processes[self.sink.process]).light_clients.clone();
        let (clients, mut tasks) = (Arc::new(self), JoinSet::new());
        for _ in 0..load.pollers {
            tasks.spawn(clients.clone().poll_updates());
        }
        for _ in 0..load.streams {
            tasks.spawn(clients.clone().read_events());
        }
        for load in load.old_reads {
            let (plan, client, sink) =
                (clients.plan.clone(), clients.client.clone(), clients.sink.clone());
            tasks.spawn(OldReader { plan, load, client, sink }.run(clients.start_time));
        }
        let history_client_count = load.history_requests_per_s.min(HISTORY_CLIENT_COUNT);
        let ranks = Zipf::new(clients.plan.scenario.history_slots as f64, load.zipf_exponent);
        for (seed, ranks) in (0..history_client_count).zip(ranks.iter().cycle()) {
            let interval =
                Duration::from_secs(history_client_count.into()) / load.history_requests_per_s;
            tasks.spawn(clients.clone().request_history(*ranks, seed.into(), interval));
        }
        loop {
            clients.wait_for_next_slot().await;
            let ClientTotals { sample, latencies_ms } = std::mem::take(&mut *clients.totals.lock());
            let p99_ms = Some(Distribution::new(latencies_ms).p99).filter(|p99| p99.is_finite());
            clients
                .sink
                .record(Observation::LightClients(ClientSample { p99_ms, ..sample }.into()))
                .await;
        }
    }

    async fn wait_for_next_slot(&self) {
        let slot_us = self.plan.scenario.get_slot_duration().as_micros();
        let phase_us = read_system_time().saturating_sub(self.start_time).as_micros() % slot_us;
        tokio::time::sleep(Duration::from_micros((slot_us - phase_us) as u64)).await;
    }

    fn count_result<T>(&self, result: &Result<T, ClientError>, request_time: Instant) {
        let mut totals = self.totals.lock();
        match result {
            Ok(_) => totals.sample.answer_count += 1,
            Err(ClientError::Status { code: 404 | 503, .. }) => totals.sample.refusal_count += 1,
            Err(error) => {
                tracing::debug!(?error, elapsed = ?request_time.elapsed(), "a light client's request failed");
                totals.sample.failure_count += 1;
            }
        }
        totals.latencies_ms.push(request_time.elapsed().as_secs_f64() * 1000.0);
    }

    async fn poll_updates(self: Arc<Self>) {
        loop {
            self.wait_for_next_slot().await;
            let request_time = Instant::now();
            let path = "/eth/v1/beacon/light_client/optimistic_update";
            self.count_result(&self.client.get_bytes(path).await, request_time);
        }
    }

    async fn read_events(self: Arc<Self>) {
        let topics =
            [EventTopic::LightClientOptimisticUpdate, EventTopic::LightClientFinalityUpdate];
        loop {
            if let Ok(mut stream) = self.client.subscribe(&topics).await {
                while let Ok(Some(_)) = stream.read_event().await {
                    self.totals.lock().sample.event_count += 1;
                }
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Checks the proof of every answer, and records those that fail.
    async fn request_history(self: Arc<Self>, ranks: Zipf<f64>, seed: u64, interval: Duration) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.plan.scenario.seed ^ (seed << 32));
        let mut ticks = tokio::time::interval(interval);
        loop {
            ticks.tick().await;
            let slot = random.sample(ranks) as u64 * RANK_STRIDE % self.plan.scenario.history_slots;
            let request_time = Instant::now();
            let result = self.client.get_history_record(slot, None).await;
            self.count_result(&result, request_time);
            // The generated history has a record for every slot.
            let is_denied = result.as_ref().is_err_and(ClientError::is_not_found);
            let answer = result.ok().map(|record| summarize_answer(slot, &record));
            if is_denied || answer.is_some_and(|answer| !answer.is_branch_valid) {
                let http_status = if is_denied { 404 } else { 200 };
                let probe =
                    HistoryProbe { slot, was_reported_verified: false, http_status, answer };
                self.sink.record(Observation::HistoryProbe(probe.into())).await;
            }
        }
    }
}
