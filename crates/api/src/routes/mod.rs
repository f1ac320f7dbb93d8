//! The route table.

mod blocks;
mod builder;
mod checkpoint;
mod debug;
mod duties;
mod history;
mod ledger;
mod light_client;
mod metrics;
mod network;
mod node;
mod pools;
mod rewards;
mod rules;
mod seals;
mod states;
mod status_page;
mod validators;

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderName;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::middleware::from_extractor;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Router};

pub(crate) use self::debug::BidCache;
pub(crate) use self::history::{RecordCache, create_record_cache};
use self::validators::Detail;
use crate::error::{ApiError, ApiResult};
use crate::memory::Account;
use crate::negotiation::AcceptJson;
use crate::parameters::QueryString;
use crate::server::Server;
use crate::streams::ClientAddress;

type SharedServer = State<Arc<Server>>;
type RequestAccount = Extension<Arc<Account>>;

pub(crate) fn build_router(server: Arc<Server>) -> Router {
    let list_validators = |detail| {
        get(validators::get_validators).post(validators::search_validators).layer(Extension(detail))
    };
    // The Beacon API's routes that have no SSZ form.
    let json_routes = Router::new()
        .route("/eth/v1/node/version", get(node::get_version))
        .route("/eth/v2/node/version", get(node::get_client_version))
        .route("/eth/v1/node/syncing", get(node::get_syncing))
        .route("/eth/v1/node/identity", get(network::get_identity))
        .route("/eth/v1/node/peers", get(network::get_peers))
        .route("/eth/v1/node/peer_count", get(network::get_peer_count))
        .route("/eth/v1/config/spec", get(node::get_spec))
        .route("/eth/v1/config/fork_schedule", get(rules::get_fork_schedule))
        .route("/eth/v1/beacon/genesis", get(node::get_genesis))
        .route("/eth/v1/beacon/headers", get(blocks::get_headers))
        .route("/eth/v1/beacon/headers/{block_id}", get(blocks::get_header))
        .route("/eth/v1/beacon/blocks/{block_id}/root", get(blocks::get_root))
        .route("/eth/v1/beacon/states/{state_id}/finality_checkpoints", get(states::get_finality))
        .route("/eth/v1/beacon/states/{state_id}/root", get(states::get_root))
        .route("/eth/v1/beacon/states/{state_id}/fork", get(states::get_fork))
        .route("/eth/v1/beacon/states/{state_id}/committees", get(states::get_committees))
        .route("/eth/v1/beacon/states/{state_id}/sync_committees", get(states::get_sync_committee))
        .route(
            "/eth/v1/beacon/states/{state_id}/validator_balances",
            list_validators(Detail::Balance),
        )
        .route("/eth/v1/beacon/states/{state_id}/validators", list_validators(Detail::Everything))
        .route("/eth/v1/beacon/states/{state_id}/validators/{id}", get(validators::get_validator))
        .route("/eth/v1/validator/duties/proposer/{epoch}", get(duties::get_proposers::<0>))
        .route("/eth/v2/validator/duties/proposer/{epoch}", get(duties::get_proposers::<1>))
        .route("/eth/v1/validator/duties/attester/{epoch}", post(duties::get_attesters))
        .route("/eth/v1/validator/duties/sync/{epoch}", post(duties::get_sync_members))
        .route("/eth/v1/validator/duties/ptc/{epoch}", post(duties::get_ptc_members))
        .route("/eth/v1/validator/liveness/{epoch}", post(duties::get_liveness))
        .route("/eth/v1/beacon/rewards/blocks/{block_id}", get(rewards::get_block_rewards))
        .route("/eth/v1/beacon/rewards/attestations/{epoch}", post(rewards::get_vote_rewards))
        .route("/eth/v1/beacon/rewards/sync_committee/{block_id}", post(rewards::get_sync_rewards))
        .route("/eth/v2/debug/beacon/heads", get(debug::get_heads))
        .route("/eth/v2/debug/fork_choice", get(debug::get_fork_choice))
        .route_layer(from_extractor::<AcceptJson>());
    Router::new()
        .route("/", get(status_page::get_page))
        .route("/assets/{name}", get(status_page::get_asset))
        .route("/metrics", get(metrics::get_metrics))
        .route("/cassowary/v1/status", get(node::get_status))
        .route("/cassowary/v1/local_validators", get(rewards::get_local_validators))
        .route("/cassowary/v1/peers", get(network::get_peer_table))
        .route("/cassowary/v1/history", get(history::get_records))
        .route("/cassowary/v1/history/{slot}", get(history::get_record))
        .route("/cassowary/v1/checkpoint", get(checkpoint::get_checkpoint))
        .route("/cassowary/v1/builder/parents/{slot}", get(builder::get_parents))
        .route("/cassowary/v1/builder/terms/{slot}", get(builder::get_terms))
        .route("/eth/v1/node/health", get(node::get_health))
        .route("/eth/v2/beacon/blocks/{block_id}", get(blocks::get_block))
        .route("/eth/v1/beacon/execution_payload_envelopes/{block_id}", get(blocks::get_envelope))
        .route("/eth/v1/beacon/execution_payload_envelopes", post(builder::submit_envelope))
        .route("/cassowary/v1/builder/sealed_payloads", post(seals::submit_sealed_payload))
        .route("/cassowary/v1/builder/seal_keys", post(seals::submit_key))
        .route("/eth/v1/beacon/execution_payload_bids", post(builder::submit_bid))
        .route("/eth/v1/beacon/light_client/bootstrap/{root}", get(light_client::get_bootstrap))
        .route("/cassowary/v1/rules", get(rules::get_rules))
        .route("/cassowary/v1/light_client/rules/{block_root}", get(rules::get_rules_proof))
        .route("/eth/v1/beacon/light_client/updates", get(light_client::get_updates))
        .route("/eth/v1/beacon/light_client/finality_update", get(light_client::get_finality))
        .route("/eth/v1/beacon/light_client/optimistic_update", get(light_client::get_optimistic))
        .route("/cassowary/v1/accounts/{public_key}", get(ledger::get_account))
        .route("/cassowary/v1/accounts/{public_key}/proof", get(ledger::get_account_proof))
        .route("/cassowary/v1/registrations/{public_key}", get(ledger::get_registration))
        .route("/cassowary/v1/supply", get(ledger::get_supply))
        .route("/cassowary/v1/operations", post(ledger::submit_operation))
        .route(
            "/eth/v1/beacon/pool/voluntary_exits",
            get(pools::get_voluntary_exits).post(ledger::submit_voluntary_exit),
        )
        .route(
            "/eth/v1/beacon/pool/proposer_slashings",
            get(pools::get_proposer_slashings).post(ledger::submit_proposer_slashing),
        )
        .route(
            "/eth/v2/beacon/pool/attester_slashings",
            get(pools::get_attester_slashings).post(ledger::submit_attester_slashing),
        )
        .route("/eth/v1/events", get(subscribe_to_events))
        .merge(json_routes)
        .fallback(async || ApiError::NotFound("no such route".into()))
        .method_not_allowed_fallback(async || ApiError::MethodNotAllowed)
        .with_state(server)
}

async fn subscribe_to_events(
    State(server): SharedServer,
    Extension(address): Extension<ClientAddress>,
    query: QueryString,
) -> ApiResult {
    let topics = query.parse_list("topics")?;
    if topics.is_empty() {
        return Err(ApiError::BadRequest("parameter topics is missing".into()));
    }
    // The last two keep a reverse proxy from holding events back to compress or to buffer them.
    let headers = [
        (CONTENT_TYPE, "text/event-stream"),
        (CACHE_CONTROL, "no-cache, no-transform"),
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    Ok((headers, Body::from_stream(server.events.subscribe(address, &topics)?)).into_response())
}
