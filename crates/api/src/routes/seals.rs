//! Routes for sealed payloads. See `docs/payloads.md`.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use cassowary_shards::{MAX_PARITY_STRIPE_COUNT, compute_shard_root};
use cassowary_types::p2p::Topic;
use cassowary_types::{SealKey, SignedPayloadSeal};

use super::builder::read_bid_and_signer;
use super::{RequestAccount, SharedServer};
use crate::Query;
use crate::error::{ApiError, ApiResult};
use crate::limits::MAX_BID_BODY_BYTES;
use crate::negotiation::parse_content_type;
use crate::query::send_query;
use crate::server::Server;
use crate::tasks::run_blocking;
use crate::upload::{Upload, decode_body, read_upload};

fn check_seal(server: &Server, seal: &SignedPayloadSeal) -> ApiResult<()> {
    let (bid, signer) = read_bid_and_signer(server, seal.message.beacon_block_root)?;
    let result = seal.verify(&bid, &signer, &server.config);
    result.map_err(|error| ApiError::BadRequest(format!("invalid seal: {error}")))
}

fn check_sealed_payload(server: &Server, body: &[u8]) -> ApiResult<()> {
    let (seal, ciphertext) = SignedPayloadSeal::split_sealed_payload(body).ok_or_else(|| {
        ApiError::BadRequest(
            "expected a SignedPayloadSeal in SSZ, then ciphertext_bytes bytes".into(),
        )
    })?;
    check_seal(server, &seal)?;
    let root = seal.message.shard_root;
    match compute_shard_root(ciphertext, seal.message.parity_stripe_count) {
        Some(expected) if expected == root => Ok(()),
        Some(expected) => {
            Err(ApiError::BadRequest(format!("shard_root is {root}, expected {expected}")))
        }
        None => Err(ApiError::BadRequest(format!(
            "expected ciphertext_bytes above 0 and parity_stripe_count up to {MAX_PARITY_STRIPE_COUNT}"
        ))),
    }
}

pub async fn submit_sealed_payload(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    request: Request,
) -> ApiResult<()> {
    let topic = Topic::SealedPayload;
    let Upload { body, charges } =
        read_upload(request.into_body(), topic.get_max_message_bytes(), &account).await?;
    let task_permit = server.submission_tasks.reserve_task::<SignedPayloadSeal>().await?;
    account.renew_deadline();
    let working_charge = account.charge_input(2 * body.len()).await?;
    let task_server = Arc::clone(&server);
    let task = move || check_sealed_payload(&task_server, &body).map(|()| body);
    let (body, _guards) = run_blocking((task_permit, charges, working_charge), task).await?;
    let body = body?;
    let answer = send_query(&server.queries, |reply| Query::SubmitPayload { topic, body, reply });
    answer.await?.map_err(ApiError::BadRequest)
}

/// Succeeds only if the node then stores the payload.
pub async fn submit_key(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    request: Request,
) -> ApiResult<()> {
    let (topic, format) = (Topic::SealKey, parse_content_type(request.headers())?);
    let Upload { body, charges } =
        read_upload(request.into_body(), MAX_BID_BODY_BYTES, &account).await?;
    let (SealKey { seal, .. }, body) = decode_body(body, format)?;
    let task_permit = server.submission_tasks.reserve_task::<SealKey>().await?;
    let task_server = Arc::clone(&server);
    let (result, _guards) =
        run_blocking((task_permit, charges), move || check_seal(&task_server, &seal)).await?;
    result?;
    let answer = send_query(&server.queries, |reply| Query::SubmitPayload { topic, body, reply });
    answer.await?.map_err(ApiError::BadRequest)?;
    let root = seal.message.beacon_block_root;
    server.chain_store.has_payload(root).then_some(()).ok_or_else(|| {
        ApiError::BadRequest(format!(
            "the key yields no payload for block {root}: the node lacks this seal's ciphertext, or \
             that is not the envelope. Submit the plain envelope"
        ))
    })
}
