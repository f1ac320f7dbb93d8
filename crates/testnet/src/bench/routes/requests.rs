//! The routes that the benchmark times, and the parameters of their requests.

use std::sync::OnceLock;

use anyhow::{Context, ensure};
use cassowary_api::client::ApiClient;
use cassowary_api::schema::JSON_MEDIA_TYPE;
use cassowary_light_client::HistoryRecord;
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{NetworkConfig, Root, Slot, get_epoch, get_period, read_system_time};
use serde_json::Value;

use crate::bench::connection::{Upload, parse_data};

const SAMPLED_VALIDATOR_COUNT: u64 = 512;
const MAX_VERIFIED_RECORD_COUNT: usize = 32_768;
const RANGE_SLOTS: u64 = 256;
/// A prime above every count, so that multiplying by it scatters ranks without collisions.
const SCATTER_FACTOR: u64 = 2_654_435_761;
const RECORD_ROUTE: &str = "/cassowary/v1/history/{slot}?trusted_root={root}";
const RANGE_ROUTE: &str = "/cassowary/v1/history?start_slot={slot}&count=256&trusted_root={root}";
/// Its answer is 503.
pub const UNVERIFIED_ROUTE: &str = "/cassowary/v1/history/{bid_slot}";
const KEY_ROUTE: &str = "/eth/v1/beacon/states/head/validators/{pubkey}";
const STATUS_ROUTE: &str = "/cassowary/v1/status";
const BOOTSTRAP_ROUTE: &str = "/eth/v1/beacon/light_client/bootstrap/{root}";
const ENVELOPE_ROUTE: &str = "/eth/v1/beacon/execution_payload_envelopes/{payload_slot}";

/// Requested beside each load, to show whether it starves other routes.
pub const PROBE_ROUTES: [&str; 3] = [STATUS_ROUTE, BOOTSTRAP_ROUTE, ENVELOPE_ROUTE];

/// Every route that reads. The body of a `POST` lists validator indices.
pub const ROUTES: &[&str] = &[
    RECORD_ROUTE,
    RANGE_ROUTE,
    UNVERIFIED_ROUTE,
    STATUS_ROUTE,
    "/",
    "/metrics",
    "/cassowary/v1/peers",
    "/cassowary/v1/checkpoint",
    "/cassowary/v1/builder/parents/{bid_slot}",
    "/eth/v1/node/version",
    "/eth/v1/node/syncing",
    "/eth/v1/node/health",
    "/eth/v1/node/identity",
    "/eth/v1/node/peers",
    "/eth/v1/node/peer_count",
    "/eth/v1/config/spec",
    "/eth/v1/config/fork_schedule",
    "/eth/v1/beacon/genesis",
    "/eth/v1/beacon/headers?slot={slot}",
    "/eth/v1/beacon/headers?parent_root={root}",
    "/eth/v1/beacon/headers/{slot}",
    "/eth/v1/beacon/blocks/{slot}/root",
    "/eth/v2/beacon/blocks/{slot}",
    ENVELOPE_ROUTE,
    "/eth/v1/beacon/states/head/finality_checkpoints",
    "/eth/v1/beacon/states/head/root",
    "/eth/v1/beacon/states/head/fork",
    "/eth/v1/beacon/states/head/committees",
    "/eth/v1/beacon/states/head/sync_committees",
    "/eth/v1/beacon/states/head/validator_balances?start_index={index}&count=2048",
    "/eth/v1/beacon/states/head/validators?start_index={index}&count=2048",
    "/eth/v1/beacon/states/head/validators/{index}",
    KEY_ROUTE,
    "/eth/v1/validator/duties/proposer/{epoch}",
    "/eth/v2/validator/duties/proposer/{epoch}",
    "POST /eth/v1/validator/duties/attester/{epoch}",
    "POST /eth/v1/validator/duties/sync/{epoch}",
    "POST /eth/v1/validator/duties/ptc/{epoch}",
    "POST /eth/v1/validator/liveness/{epoch}",
    BOOTSTRAP_ROUTE,
    "/eth/v1/beacon/light_client/updates?start_period={period}&count=8",
    "/eth/v1/beacon/light_client/finality_update",
    "/eth/v1/beacon/light_client/optimistic_update",
    "/eth/v2/debug/beacon/heads",
    "/eth/v2/debug/fork_choice",
];

/// Maps a rank, 0 for the most popular, to a request.
pub struct RequestSource {
    pub url: String,
    config: NetworkConfig,
    trusted_root: Root,
    /// A range of records may start at any slot below it.
    pub slot_count: u64,
    payload_slot_count: u64,
    validator_count: u64,
    /// By rank.
    validator_keys: Vec<String>,
    /// By rank.
    verified_records: Vec<OnceLock<Box<[u8]>>>,
}

fn scatter_rank(rank: u64, count: u64) -> u64 {
    rank * SCATTER_FACTOR % count
}

impl RequestSource {
    pub async fn fetch_parameters(
        client: &ApiClient,
        config: &NetworkConfig,
        trusted_root: Root,
        validator_count: u64,
        payload_retention: u64,
    ) -> anyhow::Result<Self> {
        let trusted_slot = client.get_bootstrap(trusted_root).await?.header.beacon.slot;
        ensure!(trusted_slot > RANGE_SLOTS, "history_slots is too small for a range of records");
        let slot_count = trusted_slot - RANGE_SLOTS;
        let mut validator_keys = Vec::new();
        for rank in 0..SAMPLED_VALIDATOR_COUNT {
            let index = scatter_rank(rank, validator_count);
            let path = format!("/eth/v1/beacon/states/head/validators/{index}");
            let entry: Value = client.get_data(&path).await?;
            validator_keys.push(entry["validator"]["pubkey"].as_str().context("no pubkey")?.into());
        }
        Ok(Self {
            url: client.get_url().into(),
            config: config.clone(),
            trusted_root,
            slot_count,
            // The older half can be pruned during the run.
            payload_slot_count: (payload_retention / 2).clamp(1, slot_count),
            validator_count,
            validator_keys,
            verified_records: vec![OnceLock::new(); MAX_VERIFIED_RECORD_COUNT],
        })
    }

    fn get_slot(&self, rank: u64) -> Slot {
        scatter_rank(rank, self.slot_count)
    }

    fn format_parameter(&self, name: &str, rank: u64) -> String {
        let get_clock_slot = || self.config.get_slot_at(read_system_time());
        let number = match name {
            "root" => return self.trusted_root.to_string(),
            "pubkey" => {
                return self.validator_keys[(rank % SAMPLED_VALIDATOR_COUNT) as usize].clone();
            }
            "url" => return self.url.clone(),
            "validator_count" => self.validator_count,
            "last_slot_of_period" => self.slot_count.min(SLOTS_PER_PERIOD - 1),
            "slot" => self.get_slot(rank),
            "period" => get_period(self.get_slot(rank)),
            "payload_slot" => self.slot_count - scatter_rank(rank, self.payload_slot_count),
            "index" => scatter_rank(rank, self.validator_count),
            "epoch" => get_epoch(get_clock_slot()),
            "bid_slot" => get_clock_slot() + 1 + rank % 2,
            _ => unreachable!("ROUTES has the unknown parameter {name}"),
        };
        number.to_string()
    }

    /// Replaces each parameter in braces.
    pub fn expand_parameters(&self, template: &str, rank: u64) -> String {
        let mut text = String::new();
        for (index, part) in template.split(['{', '}']).enumerate() {
            match index % 2 {
                0 => text += part,
                _ => text += &self.format_parameter(part, rank),
            }
        }
        text
    }

    /// Returns the body of a `POST` of `ROUTES`.
    pub fn build_index_list(&self, rank: u64) -> Upload {
        let indices =
            (rank..rank + SAMPLED_VALIDATOR_COUNT).map(|rank| self.format_parameter("index", rank));
        Upload { media_type: JSON_MEDIA_TYPE, body: Value::from_iter(indices).to_string().into() }
    }

    /// An answer that equals a verified one needs no second verification, which would cost the client
    /// more CPU time than the request costs the node.
    fn verify_record(&self, rank: u64, body: &[u8]) -> anyhow::Result<()> {
        let entry = self.verified_records.get(rank as usize);
        if entry.and_then(OnceLock::get).is_none_or(|verified| **verified != *body) {
            parse_data::<HistoryRecord>(body)?.verify(self.get_slot(rank), self.trusted_root)?;
            entry.inspect(|entry| _ = entry.set(body.into()));
        }
        Ok(())
    }

    /// Verifies records and key lookups. Other answers are checked only for their status.
    pub fn check_answer(&self, route: &str, rank: u64, body: &[u8]) -> anyhow::Result<()> {
        let slot = self.get_slot(rank);
        match route {
            RECORD_ROUTE => self.verify_record(rank, body)?,
            RANGE_ROUTE => {
                let records: Vec<HistoryRecord> = parse_data(body)?;
                ensure!(records.len() as u64 == RANGE_SLOTS, "got {} records", records.len());
                for (slot, record) in (slot..).zip(records) {
                    record.verify(slot, self.trusted_root)?;
                }
            }
            KEY_ROUTE => {
                let key = parse_data::<Value>(body)?["validator"]["pubkey"].take();
                let expected = self.format_parameter("pubkey", rank);
                ensure!(key == expected, "pubkey is {key}, expected {expected}");
            }
            _ => {}
        }
        Ok(())
    }
}
