//! History records with their proofs.

use axum::Extension;
use axum::extract::State;
use cassowary_light_client::HistoryRecord;
use cassowary_storage::{HistoryError, MAX_RECORD_RANGE_SLOTS, read_from_page_cache};
use cassowary_types::{Root, Slot};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::SharedServer;
use crate::block_reader::BlockReader;
use crate::encoding::{Encoded, TYPICAL_BODY_BYTES, encode_data};
use crate::error::{ApiError, ApiResult};
use crate::limits::MAX_RECORD_CACHE_BYTES;
use crate::parameters::{PathText, QueryString, parse_parameter};
use crate::server::Server;
use crate::streams::ClientAddress;
use crate::tasks::run_on_disk_thread;

/// What the cache spends on an entry beside its body.
const CACHE_ENTRY_BYTES: u64 = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct RecordKey {
    slot: Slot,
    trusted_root: Option<Root>,
    /// A new anchor or a withdrawal changes it, which retires every cached answer.
    coverage_version: u64,
}

#[derive(Clone)]
pub struct RecordWeighter;

impl Weighter<RecordKey, Encoded> for RecordWeighter {
    fn weight(&self, _: &RecordKey, encoded: &Encoded) -> u64 {
        encoded.bytes.len() as u64 + CACHE_ENTRY_BYTES
    }
}

pub type RecordCache = Cache<RecordKey, Encoded, RecordWeighter>;

pub fn create_record_cache() -> RecordCache {
    let capacity = MAX_RECORD_CACHE_BYTES;
    Cache::with_weighter(capacity / TYPICAL_BODY_BYTES, capacity as u64, RecordWeighter)
}

/// Reads on the connection's thread if the page cache has the data, since a hand-over to another
/// thread costs as much as that read.
async fn read_record(
    server: &Server,
    slot: Slot,
    trusted_root: Option<Root>,
) -> ApiResult<Result<HistoryRecord, HistoryError>> {
    match read_from_page_cache(|| server.history.get_record(slot, trusted_root)) {
        Err(HistoryError::Storage(_)) => {}
        result => return Ok(result),
    }
    let task_permit = server.disk_tasks.reserve_task::<HistoryRecord>().await?;
    let history = server.history.clone();
    run_on_disk_thread(task_permit, move || history.get_record(slot, trusted_root)).await
}

pub async fn get_record(
    State(server): SharedServer,
    Extension(address): Extension<ClientAddress>,
    PathText(slot): PathText,
    query: QueryString,
) -> ApiResult<Encoded> {
    let slot = parse_parameter("slot", &slot)?;
    let trusted_root = query.parse_optional("trusted_root")?;
    let coverage_version = server.history.get_coverage().get_version();
    let key = RecordKey { slot, trusted_root, coverage_version };
    let encoded = match server.record_cache.get(&key) {
        Some(encoded) => encoded,
        None => {
            metrics::counter!("cassowary_api_record_cache_misses_total").increment(1);
            let record = read_record(&server, slot, trusted_root).await?;
            let record = match record {
                Ok(record) => record,
                // Explaining an unknown `trusted_root` reads blocks.
                Err(error @ HistoryError::NotFound(_)) => {
                    let explain_error = move |server: &Server| {
                        Err(convert_error(server, error, slot, trusted_root, address))
                    };
                    return server.run_read_task(explain_error).await;
                }
                Err(error) => {
                    return Err(convert_error(&server, error, slot, trusted_root, address));
                }
            };
            let encoded = encode_data(record);
            server.record_cache.insert(key, encoded.clone());
            encoded
        }
    };
    metrics::counter!("cassowary_api_records_total").increment(1);
    Ok(encoded)
}

pub async fn get_records(
    State(server): SharedServer,
    Extension(address): Extension<ClientAddress>,
    query: QueryString,
) -> ApiResult<Encoded> {
    let slots = query.parse_range("start_slot", MAX_RECORD_RANGE_SLOTS)?;
    let trusted_root = query.parse_optional("trusted_root")?;
    let encode = move |server: &Server| {
        let records =
            server.history.get_records(slots.start, slots.end - slots.start, trusted_root);
        let records = records.map_err(|error| {
            let unverified_slot = slots.clone().find(|slot| !server.is_verified(*slot));
            convert_error(
                server,
                error,
                unverified_slot.unwrap_or(slots.start),
                trusted_root,
                address,
            )
        })?;
        metrics::counter!("cassowary_api_records_total").increment(records.len() as u64);
        Ok(encode_data(records))
    };
    server.run_read_task(encode).await
}

fn convert_error(
    server: &Server,
    error: HistoryError,
    slot: Slot,
    trusted_root: Option<Root>,
    address: ClientAddress,
) -> ApiError {
    match (error, trusted_root) {
        (error @ HistoryError::NotFound(_), Some(root)) => {
            server.request_slot(slot);
            BlockReader::new(server).convert_checkpoint_error(error, root)
        }
        (HistoryError::NotYetVerified, Some(root)) if server.is_verified(slot) => {
            server.request_root(root, address);
            ApiError::NotYetVerified(format!("the proof of slot {slot} against {root}"))
        }
        (error, _) => server.convert_slot_error(error, slot),
    }
}
