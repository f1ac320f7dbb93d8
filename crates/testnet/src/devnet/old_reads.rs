//! Clients that read old blocks and payloads from one node, and check each against its proven record.

use std::sync::Arc;
use std::time::Duration;

use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_light_client::HistoryRecord;
use cassowary_types::{
    SignedBeaconBlock, SignedExecutionPayloadEnvelope, Slot, Timestamp, TreeHash, read_system_time,
};
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::clients::RANK_STRIDE;
use super::plan::Plan;
use super::recorder::RecordSink;
use super::scenario::{OldReadKind, OldReadLoad};
use crate::checker::proof::summarize_answer;
use crate::checker::record::{HistoryProbe, Observation, OldRead};

/// A read is repeated for this long. None starts later than this before the run's end.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// The API's `Retry-After`.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Answer {
    Block(Box<SignedBeaconBlock>),
    Payload(Box<SignedExecutionPayloadEnvelope>),
    NotFound,
}

impl Answer {
    pub fn is_found(&self) -> bool {
        !matches!(self, Self::NotFound)
    }

    pub fn matches_record(&self, kind: OldReadKind, record: &HistoryRecord) -> bool {
        let root = record.header.tree_hash_root();
        match (self, kind) {
            (Self::Block(block), _) => {
                block.message.slot == record.slot && block.message.tree_hash_root() == root
            }
            (Self::Payload(envelope), _) => {
                envelope.message.beacon_block_root == root
                    && record.verify_payload(&envelope.message.payload).is_ok()
            }
            (Self::NotFound, OldReadKind::Block) => record.header.slot < record.slot,
            (Self::NotFound, OldReadKind::Payload) => record.payload_included != Some(true),
        }
    }
}

pub(super) async fn request_answer(
    client: &ApiClient,
    kind: OldReadKind,
    slot: Slot,
) -> Result<Answer, ClientError> {
    let id = BlockId::Slot(slot);
    let result = match kind {
        OldReadKind::Block => client.get_block(id).await.map(|it| Answer::Block(it.into())),
        OldReadKind::Payload => client.get_envelope(id).await.map(|it| Answer::Payload(it.into())),
    };
    result.or_else(|error| if error.is_not_found() { Ok(Answer::NotFound) } else { Err(error) })
}

pub struct OldReader {
    pub plan: Arc<Plan>,
    pub load: OldReadLoad,
    pub client: ApiClient,
    pub sink: RecordSink,
}

/// Returns `None` if `send_request` has not succeeded within `READ_TIMEOUT`.
async fn retry_request<T, Request: Future<Output = Result<T, ClientError>>>(
    send_request: impl Fn() -> Request,
) -> Option<T> {
    let repeat_request = async {
        loop {
            match send_request().await {
                Ok(answer) => return answer,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    };
    timeout(READ_TIMEOUT, repeat_request).await.ok()
}

impl OldReader {
    /// Starts reads at the load's rate, however long earlier ones take.
    pub async fn run(self, run_start_time: Timestamp) {
        let (scenario, [first_slot, last_slot]) = (&self.plan.scenario, self.load.slots);
        let get_time = |slot: u64| run_start_time + scenario.get_slot_duration() * slot as u32;
        let end_time = get_time(scenario.slots).saturating_sub(READ_TIMEOUT);
        sleep(get_time(self.load.start_slot).saturating_sub(read_system_time())).await;
        let slot_count = last_slot - first_slot + 1;
        let seed = scenario.seed ^ (self.sink.process as u64) << 32;
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let ranks = self.load.zipf_exponent.and_then(|it| Zipf::new(slot_count as f64, it).ok());
        let mut cold_rank = random.random_range(0..slot_count);
        let mut ticks = tokio::time::interval(Duration::from_secs(1).div_f64(self.load.per_s));
        let (reader, mut tasks) = (Arc::new(self), JoinSet::new());
        while read_system_time() < end_time {
            cold_rank += 1;
            let rank = ranks.map_or(cold_rank, |ranks| random.sample(ranks) as u64);
            tasks.spawn(reader.clone().read_slot(first_slot + rank * RANK_STRIDE % slot_count));
            while tasks.try_join_next().is_some() {}
            ticks.tick().await;
        }
        tasks.join_all().await;
    }

    async fn read_slot(self: Arc<Self>, slot: Slot) {
        let start_time = Instant::now();
        let answer = retry_request(|| request_answer(&self.client, self.load.kind, slot)).await;
        let latency_ms = start_time.elapsed().as_secs_f64() * 1000.0;
        let record = match answer {
            Some(_) => retry_request(|| self.client.get_history_record(slot, None)).await,
            None => None,
        };
        let (kind, is_cold) = (self.load.kind, self.load.zipf_exponent.is_none());
        let mut read = OldRead { kind, is_cold, slot, ..OldRead::default() };
        if let Some((answer, record)) = answer.zip(record) {
            read.latency_ms = Some(latency_ms);
            read.is_wrong = !answer.matches_record(kind, &record);
            read.is_not_found = !answer.is_found();
            if let Answer::Payload(envelope) = answer {
                read.payload_bytes = envelope.message.payload.transactions.len();
            }
            let answer = Some(summarize_answer(slot, &record));
            let probe =
                HistoryProbe { slot, was_reported_verified: false, http_status: 200, answer };
            self.sink.record(Observation::HistoryProbe(probe.into())).await;
        }
        self.sink.record(Observation::OldRead(read.into())).await;
    }
}
