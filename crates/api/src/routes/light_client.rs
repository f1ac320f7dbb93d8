//! Altair's light-client routes.

use std::ops::Range;
use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use cassowary_protocol::ChainSnapshot;
use cassowary_protocol::readiness::limits::get_max_claimed_lag_slots;
use cassowary_storage::HistoryError;
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::hash::hash_pair;
use cassowary_types::{
    Encode, FORK_VERSION, LightClientUpdate, Period, Root, get_period, read_system_time,
};

use super::{RequestAccount, SharedServer};
use crate::block_reader::BlockReader;
use crate::encoding::{Annotated, Encoded, encode_json};
use crate::error::{ApiError, ApiResult};
use crate::limits::MAX_UPDATE_COUNT;
use crate::negotiation::{Accept, Format};
use crate::parameters::{PathText, QueryString, parse_parameter};
use crate::schema::LIGHT_CLIENT_VERSION;
use crate::server::Server;
use crate::streams::ClientAddress;

/// An update and its JSON.
const UPDATE_WORKING_BYTES: usize = 80 * 1024;

/// Converts the `result` of a read at the checkpoint `root`, and asks backfill for an unverified one.
pub(super) fn convert_checkpoint_read<T>(
    server: &Server,
    root: Root,
    address: ClientAddress,
    result: Result<T, HistoryError>,
) -> ApiResult<T> {
    if matches!(result, Err(HistoryError::NotYetVerified)) {
        match server.history.find_block_slot(root) {
            Ok(slot) => server.request_slot(slot),
            Err(_) => server.request_root(root, address),
        }
    }
    result.map_err(|error| BlockReader::new(server).convert_checkpoint_error(error, root))
}

pub async fn get_bootstrap(
    State(server): SharedServer,
    Extension(address): Extension<ClientAddress>,
    PathText(root): PathText,
    accept: Accept,
) -> ApiResult<Encoded> {
    let root = parse_parameter("block_root", &root)?;
    let encode = move |server: &Server| {
        let bootstrap =
            convert_checkpoint_read(server, root, address, server.history.get_bootstrap(root))?;
        let body = Annotated::new(&bootstrap).with_version(LIGHT_CLIENT_VERSION);
        Ok(body.encode(accept.get_preferred_format()))
    };
    server.run_read_task(encode).await
}

pub async fn get_finality(State(server): SharedServer, accept: Accept) -> ApiResult<Encoded> {
    let snapshot = server.require_snapshot()?;
    let update = snapshot.finality_update.as_ref().ok_or_else(report_absent_update)?;
    Ok(server.finality_update.encode(update, accept.get_preferred_format()))
}

pub async fn get_optimistic(State(server): SharedServer, accept: Accept) -> ApiResult<Encoded> {
    let snapshot = server.require_snapshot()?;
    let update = snapshot.optimistic_update.as_ref().ok_or_else(report_absent_update)?;
    Ok(server.optimistic_update.encode(update, accept.get_preferred_format()))
}

fn report_absent_update() -> ApiError {
    ApiError::NotYetVerified("the latest light-client update".into())
}

/// Returns the last period that can have an update, unless the node's clock is wrong. An update needs
/// two blocks of its period. A current node's clock can be behind, and another's ahead by one slot.
fn get_last_period(server: &Server) -> Period {
    let Server { config, history, .. } = server;
    let slot = config.get_slot_at(read_system_time()) + get_max_claimed_lag_slots(config);
    get_period(history.get_coverage().get_anchor_header().map_or(slot, |it| slot.max(it.slot)))
}

pub async fn get_updates(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    query: QueryString,
    accept: Accept,
) -> ApiResult<Encoded> {
    // The Beacon API caps the count instead of refusing it.
    let count = query.parse_required::<u64>("count")?.min(MAX_UPDATE_COUNT);
    let periods = query.parse_range_of("start_period", count, MAX_UPDATE_COUNT)?;
    // Clients ask for more periods than the chain has, and expect the list to end with the chain.
    let end_period = periods.end.min(get_last_period(&server) + 1);
    let update_count = end_period.saturating_sub(periods.start);
    let encode = move |server: &Server| {
        let updates = collect_updates(server, periods.start..end_period)?;
        if updates.is_empty() && end_period < periods.end {
            let period = periods.start.max(end_period);
            return Err(ApiError::NotYetVerified(format!("period {period}")));
        }
        // Lodestar cannot decode the SSZ form on a custom network, although it prefers it.
        if accept.allows_json() {
            let annotate = |update| Annotated::new(update).with_version(LIGHT_CLIENT_VERSION);
            return Ok(encode_json(&updates.iter().map(annotate).collect::<Vec<_>>()));
        }
        let fork_version = Root::right_padding_from(&FORK_VERSION);
        let fork_digest = &hash_pair(fork_version, server.config.genesis_validators_root)[..4];
        let mut bytes = Vec::new();
        for update in updates {
            bytes.extend(((fork_digest.len() + update.ssz_bytes_len()) as u64).to_le_bytes());
            bytes.extend(fork_digest);
            update.ssz_append(&mut bytes);
        }
        Ok(Encoded { bytes: bytes.into_boxed_slice().into(), format: Format::Ssz, version: None })
    };
    server.run_large_read_task(&account, update_count as usize * UPDATE_WORKING_BYTES, encode).await
}

/// Returns the updates of all `periods` that provably have one, or an error.
fn collect_updates(
    server: &Server,
    periods: Range<Period>,
) -> ApiResult<Vec<Arc<LightClientUpdate>>> {
    let snapshot = server.find_snapshot();
    let mut updates = Vec::new();
    for period in periods {
        let update = match &snapshot {
            Some(snapshot) => find_best_update(server, snapshot, period),
            None => find_final_update(server, period),
        };
        updates.extend(update.map_err(|error| {
            if matches!(error, HistoryError::NotYetVerified) {
                server.request_slot(period.saturating_mul(SLOTS_PER_PERIOD));
            }
            ApiError::from_history(error, format_args!("period {period}"))
        })?);
    }
    Ok(updates)
}

/// Answers for a node that has not caught up, and so knows only the periods that have ended.
fn find_final_update(
    server: &Server,
    period: Period,
) -> Result<Option<Arc<LightClientUpdate>>, HistoryError> {
    match server.history.get_coverage().get_anchor_header() {
        Some(header) if period < get_period(header.slot) => {
            Ok(server.history.get_update(period)?.map(Arc::new))
        }
        _ => Err(HistoryError::NotYetVerified),
    }
}

/// The finality of the result never falls: see `ChainSnapshot::has_settled_update`.
fn find_best_update(
    server: &Server,
    snapshot: &ChainSnapshot,
    period: Period,
) -> Result<Option<Arc<LightClientUpdate>>, HistoryError> {
    if let Some(update) = snapshot.get_period_update(period) {
        return Ok(Some(update.clone()));
    }
    let Some(sync_data) = snapshot.get_finalized_sync_data(period) else {
        let is_absent = period < get_period(snapshot.get_first_unfinalized_slot());
        return if is_absent { Ok(None) } else { Err(HistoryError::NotYetVerified) };
    };
    // History can trail the chain, and then holds an update that is no longer the best.
    let mut update = (server.history.get_update(period)?)
        .filter(|update| update.signature_slot == sync_data.signature_slot)
        .ok_or(HistoryError::NotYetVerified)?;
    if !snapshot.has_settled_update(period) {
        (update.finalized_header, update.finality_branch) = Default::default();
    }
    Ok(Some(update.into()))
}
