//! Routes for builders. Submissions are verified here, so invalid ones never reach the head thread.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use bytes::Bytes;
use cassowary_state::{BeaconState, check_bid_funds};
use cassowary_types::p2p::Topic;
use cassowary_types::{
    Domain, ExecutionPayloadBid, NetworkConfig, PayloadHeader, PublicKey, Root,
    SignedExecutionPayloadBid, SignedExecutionPayloadEnvelope, Slot, TreeHash, get_epoch,
    read_system_time,
};
use tokio::sync::oneshot;

use super::{RequestAccount, SharedServer};
use crate::block_reader::BlockReader;
use crate::encoding::{Encoded, encode_data};
use crate::error::{ApiError, ApiResult};
use crate::limits::{MAX_BID_BODY_BYTES, MAX_BID_SLOT_DISTANCE, MAX_ENVELOPE_BODY_BYTES};
use crate::memory::Account;
use crate::negotiation::{Format, parse_content_type};
use crate::outdated_builders::has_headers_of_earlier_release;
use crate::parameters::{PathText, QueryString, parse_choice, parse_parameter};
use crate::query::send_query;
use crate::schema::{BuilderFunds, BuilderTerms};
use crate::server::Server;
use crate::tasks::run_blocking;
use crate::upload::{Upload, decode_body, read_upload};
use crate::{BlockId, Query};

/// Every level gets the full checks. The last one adds `check_sole_proposal`.
const VALIDATION_LEVELS: [&str; 3] = ["gossip", "consensus", EQUIVOCATION_LEVEL];
const EQUIVOCATION_LEVEL: &str = "consensus_and_equivocation";

pub async fn get_parents(
    State(server): SharedServer,
    PathText(slot): PathText,
) -> ApiResult<Encoded> {
    let slot: Slot = parse_parameter("slot", &slot)?;
    server.require_snapshot()?;
    let current_slot = server.config.get_slot_at(read_system_time());
    let slots = current_slot..=current_slot + MAX_BID_SLOT_DISTANCE;
    if !slots.contains(&slot) {
        return Err(ApiError::BadRequest(format!("slot is {slot}, expected a value in {slots:?}")));
    }
    let build_query = |reply| Query::BidParents { slot, reply };
    let query = &server.bid_parents_queries[slot as usize % server.bid_parents_queries.len()];
    Ok(encode_data(query.fetch_answer(&server.queries, slot, build_query).await?))
}

pub async fn get_terms(
    State(server): SharedServer,
    PathText(slot): PathText,
    query: QueryString,
) -> ApiResult<Encoded> {
    let slot = parse_parameter("slot", &slot)?;
    let public_key = PublicKey(query.parse_required("public_key")?);
    let state = &server.require_snapshot()?.head_state;
    let terms = BuilderTerms::new(state, &server.config, &public_key, slot);
    if let Some(BuilderFunds { index, .. }) = terms.builder {
        server.terms_requests.record_request(index, server.config.get_slot_at(read_system_time()));
    }
    Ok(encode_data(terms))
}

impl BuilderTerms {
    pub fn new(state: &BeaconState, config: &NetworkConfig, key: &PublicKey, slot: Slot) -> Self {
        let rules = config.schedule.advance_rules(*state.get_rules(), get_epoch(slot));
        let builder = state.find_builder_index(key).and_then(|index| {
            let max_bid_value = state.compute_bid_funds(index, slot, &config.schedule)?;
            Some(BuilderFunds { index, max_bid_value })
        });
        Self { builder, max_payload_bytes: rules.parameters.max_payload_bytes }
    }
}

pub async fn submit_bid(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    request: Request,
) -> ApiResult<()> {
    let build_query = |body, reply| Query::SubmitBid { body, reply };
    let may_be_outdated = has_headers_of_earlier_release(request.headers());
    let check_bid =
        move |server: &Server, body, format| check_bid(server, body, format, may_be_outdated);
    submit_message(server, &account, request, MAX_BID_BODY_BYTES, check_bid, build_query).await
}

pub async fn submit_envelope(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    query: QueryString,
    request: Request,
) -> ApiResult<()> {
    const NAME: &str = "broadcast_validation";
    let level = query.parse_optional::<String>(NAME)?;
    let level = level.map(|level| parse_choice(NAME, &level, &VALIDATION_LEVELS)).transpose()?;
    let check_envelope = move |server: &Server, body, format| {
        let body = match format {
            Format::Ssz => body,
            Format::Json => decode_body::<SignedExecutionPayloadEnvelope>(body, format)?.1,
        };
        let envelope = SignedExecutionPayloadEnvelope::decode_prefix(&body)?;
        let status = check_envelope(server, &envelope, body)?;
        if level == Some(EQUIVOCATION_LEVEL) {
            check_sole_proposal(server, envelope.message.beacon_block_root)?;
        }
        Ok(status)
    };
    let build_query = |body, reply| Query::SubmitPayload { topic: Topic::Payload, body, reply };
    submit_message(server, &account, request, MAX_ENVELOPE_BODY_BYTES, check_envelope, build_query)
        .await
}

/// Whether a valid message needs the head thread.
pub(super) enum SubmissionStatus {
    /// Holds the message in SSZ.
    New(Bytes),
    Known,
}

fn check_bid(
    server: &Server,
    body: Bytes,
    format: Format,
    may_be_outdated: bool,
) -> ApiResult<SubmissionStatus> {
    let (bid, body) = decode_body::<SignedExecutionPayloadBid>(body, format)?;
    let snapshot = server.require_snapshot()?;
    let builder_index = bid.message.builder_index;
    let key = snapshot.head_state.get_registry().get_builder_keys().get(builder_index as usize);
    let key =
        key.ok_or_else(|| ApiError::BadRequest(format!("unknown builder_index {builder_index}")))?;
    let message = server.config.get_signing_root(Domain::Builder, bid.message.tree_hash_root());
    if !server.config.signature_scheme.verify(key, message, &bid.signature) {
        return Err(ApiError::BadRequest("bid signature is invalid".into()));
    }
    let (state, config) = (&snapshot.head_state, &server.config);
    if may_be_outdated && format == Format::Ssz {
        let rules = config.schedule.advance_rules(*state.get_rules(), get_epoch(bid.message.slot));
        let current_slot = config.get_slot_at(read_system_time());
        server.terms_requests.check_builder(builder_index, &rules, current_slot)?;
    }
    // The head thread checks a bid on any other parent, and drops an insolvent one silently.
    if bid.message.parent_block_root == state.get_latest_block_root() {
        let result = check_bid_funds(state, &bid.message, &server.config.schedule);
        result.map_err(|error| ApiError::BadRequest(format!("the bid is not covered: {error}")))?;
    }
    Ok(SubmissionStatus::New(body))
}

/// Returns the bid of the block `root`, and the key that signs its payload.
pub(super) fn read_bid_and_signer(
    server: &Server,
    root: Root,
) -> ApiResult<(ExecutionPayloadBid, PublicKey)> {
    server.require_snapshot()?;
    let block = match server.chain_store.read_block(root)? {
        Some(block) => block,
        None => {
            let reader = BlockReader::new(server);
            let location = reader.locate_block(BlockId::Root(root));
            let unknown_error = ApiError::NotYetVerified(format!("block {root}"));
            reader.read_block(location.map_err(|_| unknown_error)?)?
        }
    };
    let (bid, registry) = (block.message.get_bid(), server.chain_store.load_registry()?);
    let signer = registry.get_bid_signer(bid.builder_index, block.message.proposer_index);
    let signer =
        signer.ok_or_else(|| ApiError::BadRequest(format!("block {root} has no builder")))?;
    Ok((*bid, *signer))
}

/// `envelope` is the decoded prefix of `body`.
fn check_envelope(
    server: &Server,
    envelope: &SignedExecutionPayloadEnvelope,
    body: Bytes,
) -> ApiResult<SubmissionStatus> {
    let root = envelope.message.beacon_block_root;
    let (bid, signer) = read_bid_and_signer(server, root)?;
    let header = PayloadHeader::from_envelope_bytes(&body);
    let result = envelope.verify_with_header(header.as_ref(), root, &bid, &signer, &server.config);
    result.map_err(|error| ApiError::BadRequest(error.to_string()))?;
    let store = &server.chain_store;
    let is_archived = store.get_slot_and_parent(root).is_none();
    Ok(if is_archived || store.has_payload(root) {
        SubmissionStatus::Known
    } else {
        SubmissionStatus::New(body)
    })
}

/// Fails if the node holds another block of the slot and proposer of the block `root`.
fn check_sole_proposal(server: &Server, root: Root) -> ApiResult<()> {
    let store = &server.chain_store;
    let Some((slot, _)) = store.get_slot_and_parent(root) else { return Ok(()) };
    let read_proposer =
        |root| ApiResult::Ok(store.read_block(root)?.map(|it| it.message.proposer_index));
    let proposer_index = read_proposer(root)?;
    for other_root in store.get_unfinalized_roots_at(slot) {
        if other_root != root && read_proposer(other_root)? == proposer_index {
            let message =
                format!("block {root} is an equivocation: its proposer also signed {other_root}");
            return Err(ApiError::BadRequest(message));
        }
    }
    Ok(())
}

pub(super) async fn submit_message<
    Check: FnOnce(&Server, Bytes, Format) -> ApiResult<SubmissionStatus> + Send + 'static,
>(
    server: Arc<Server>,
    account: &Arc<Account>,
    request: Request,
    max_body_bytes: usize,
    check_message: Check,
    build_query: fn(Bytes, oneshot::Sender<Result<(), String>>) -> Query,
) -> ApiResult<()> {
    let format = parse_content_type(request.headers())?;
    let Upload { body, charges } =
        read_upload(request.into_body(), max_body_bytes, account).await?;
    let task_permit = server.submission_tasks.reserve_task::<Check>().await?;
    // The decoded message and its SSZ, or the hashes of one piece.
    let working_bytes = if format == Format::Json { body.len() } else { body.len() / 8 };
    account.renew_deadline();
    let working_charge = account.charge_input(working_bytes).await?;
    let task_server = Arc::clone(&server);
    let task = move || check_message(&task_server, body, format);
    // These last until the answer, which bounds the head thread's share too.
    let (result, _guards) = run_blocking((task_permit, charges, working_charge), task).await?;
    match result? {
        SubmissionStatus::Known => Ok(()),
        SubmissionStatus::New(body) => {
            let answer = send_query(&server.queries, |reply| build_query(body, reply)).await?;
            answer.map_err(ApiError::BadRequest)
        }
    }
}
