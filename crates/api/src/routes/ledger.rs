//! Accounts, the supply, and the submission of operations and slashing evidence. Submissions are verified
//! here, so invalid ones never reach the head thread.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use bytes::Bytes;
use cassowary_protocol::Slashing;
use cassowary_protocol::operations::OperationRefusal;
use cassowary_state::{BeaconState, LedgerError, Supply, admit_operation};
use cassowary_types::p2p::Topic;
use cassowary_types::{
    AttesterSlashing, Decode, Encode, Gwei, NetworkConfig, ProposerSlashing, PublicKey, Role,
    SignedOperation, SignedVoluntaryExit, Slot, get_epoch, read_system_time,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_utils::quoted_u64;

use super::states::{SelectedState, require_state};
use super::{RequestAccount, SharedServer};
use crate::Query;
use crate::encoding::{Annotated, Encoded, encode_json};
use crate::error::{ApiError, ApiResult};
use crate::memory::Account;
use crate::negotiation::parse_content_type;
use crate::parameters::{PathText, QueryString, parse_choice, parse_parameter};
use crate::query::send_query;
use crate::server::Server;
use crate::tasks::run_blocking;
use crate::upload::{Upload, decode_body, read_upload};

/// The JSON of a message, with indentation, is at most this many times as long as its SSZ.
const JSON_EXPANSION_FACTOR: usize = 4;

/// Returns the state that the parameter `state_id` selects, by default the head's.
pub(super) async fn select_state(
    server: &Arc<Server>,
    query: &QueryString,
) -> ApiResult<SelectedState> {
    let state_id = query.parse_optional::<String>("state_id")?;
    require_state(server, state_id.as_deref().unwrap_or("head")).await
}

async fn select_ledger_state(
    server: &Arc<Server>,
    query: &QueryString,
) -> ApiResult<SelectedState> {
    let selected = select_state(server, query).await?;
    match selected.state.get_parameters() {
        Some(_) => Ok(selected),
        None => {
            Err(ApiError::NotFound("the state has chain version 1, which has no ledger".into()))
        }
    }
}

/// Answers with what `read` finds for the account `key`.
async fn answer_for_account<T: Serialize + 'static>(
    server: Arc<Server>,
    key: &str,
    query: &QueryString,
    read: fn(&BeaconState, &PublicKey) -> Option<T>,
) -> ApiResult<Encoded> {
    let key = PublicKey(parse_parameter("public_key", key)?);
    let SelectedState { state, is_finalized } = select_ledger_state(&server, query).await?;
    let encode = move |_: &Server| {
        let data = read(&state, &key)
            .ok_or_else(|| ApiError::NotFound(format!("{} has no account", key.0)))?;
        Ok(encode_json(&Annotated::new(data).with_finality(is_finalized)))
    };
    server.run_read_task(encode).await
}

pub async fn get_account(
    State(server): SharedServer,
    PathText(key): PathText,
    query: QueryString,
) -> ApiResult<Encoded> {
    answer_for_account(server, &key, &query, BeaconState::get_account).await
}

pub async fn get_account_proof(
    State(server): SharedServer,
    PathText(key): PathText,
    query: QueryString,
) -> ApiResult<Encoded> {
    answer_for_account(server, &key, &query, BeaconState::prove_account).await
}

/// Answers `null` for a key without an index, so that a client can tell that from a node without the route.
pub async fn get_registration(
    State(server): SharedServer,
    PathText(key): PathText,
    query: QueryString,
) -> ApiResult<Encoded> {
    let key = PublicKey(parse_parameter("public_key", &key)?);
    let role = query.parse_required::<String>("role")?;
    let role = match parse_choice("role", &role, &["validator", "builder"])? {
        "builder" => Role::Builder,
        _ => Role::Validator,
    };
    let SelectedState { state, is_finalized } = select_state(&server, &query).await?;
    let encode = move |_: &Server| {
        let data = state.prove_registration(role, &key);
        Ok(encode_json(&Annotated::new(data).with_finality(is_finalized)))
    };
    server.run_read_task(encode).await
}

#[derive(Serialize)]
struct SupplyEntry {
    #[serde(with = "quoted_u64")]
    slot: Slot,
    #[serde(with = "quoted_u64")]
    total: Gwei,
    #[serde(flatten)]
    terms: Supply,
}

pub async fn get_supply(State(server): SharedServer, query: QueryString) -> ApiResult<Encoded> {
    let SelectedState { state, is_finalized } = select_ledger_state(&server, &query).await?;
    let encode = move |_: &Server| {
        let terms = state.compute_supply().unwrap_or_default();
        let data = SupplyEntry { slot: state.get_slot(), total: terms.get_total(), terms };
        Ok(encode_json(&Annotated::new(data).with_finality(is_finalized)))
    };
    server.run_long_read_task(encode).await
}

/// Reads a message of `topic`, and passes it with its SSZ and the head's state to `verify` on a blocking
/// thread. The guard in the result keeps the request's memory charged.
async fn verify_submission<Message, T, Verify>(
    server: &Arc<Server>,
    account: &Arc<Account>,
    (topic, request): (Topic, Request),
    verify: Verify,
) -> ApiResult<(T, impl Sized + use<Message, T, Verify>)>
where
    Message: Decode + Encode + DeserializeOwned,
    T: Send + 'static,
    Verify: FnOnce(Message, Bytes, &BeaconState, &NetworkConfig) -> ApiResult<T> + Send + 'static,
{
    let format = parse_content_type(request.headers())?;
    let max_bytes = JSON_EXPANSION_FACTOR * topic.get_max_message_bytes();
    let Upload { body, charges } = read_upload(request.into_body(), max_bytes, account).await?;
    let task_permit = server.submission_tasks.reserve_task::<Verify>().await?;
    let working_charge = account.charge_input(2 * body.len()).await?;
    let server = Arc::clone(server);
    let task = move || {
        let (message, body) = decode_body(body, format)?;
        verify(message, body, &server.require_snapshot()?.head_state, &server.config)
    };
    let (result, guards) = run_blocking((task_permit, charges, working_charge), task).await?;
    Ok((result?, guards))
}

pub async fn submit_operation(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    request: Request,
) -> ApiResult<()> {
    submit_as_operation(server, &account, request, |operation: SignedOperation, _| Ok(operation))
        .await
}

pub async fn submit_voluntary_exit(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    request: Request,
) -> ApiResult<()> {
    let convert = |SignedVoluntaryExit { message, signature }, config: &NetworkConfig| {
        let (epoch, clock_epoch) =
            (message.epoch, get_epoch(config.get_slot_at(read_system_time())));
        match epoch <= clock_epoch {
            true => Ok(SignedOperation { message: message.into(), signature }),
            false => Err(ApiError::BadRequest(format!(
                "epoch is {epoch}, expected at most {clock_epoch}"
            ))),
        }
    };
    submit_as_operation(server, &account, request, convert).await
}

async fn submit_as_operation<Message: Decode + Encode + DeserializeOwned + 'static>(
    server: Arc<Server>,
    account: &Arc<Account>,
    request: Request,
    convert: fn(Message, &NetworkConfig) -> ApiResult<SignedOperation>,
) -> ApiResult<()> {
    let verify = move |message, _, state: &BeaconState, config: &NetworkConfig| {
        let operation = convert(message, config)?;
        // Such a head would refuse what is signed for the clock's epoch, and accept what no block takes.
        let digest = config.schedule.get_digest(state.get_epoch());
        if digest != config.schedule.get_digest(get_epoch(config.get_slot_at(read_system_time()))) {
            return Err(ApiError::Syncing);
        }
        admit_operation(state, &operation, config)
            .map_err(|error: LedgerError| ApiError::BadRequest(error.to_string()))?;
        Ok((Arc::new(operation), digest))
    };
    let ((operation, schedule_digest), _guards) =
        verify_submission(&server, account, (Topic::Operation, request), verify).await?;
    let build_query = |reply| Query::SubmitOperation { operation, schedule_digest, reply };
    send_query(&server.queries, build_query).await?.map_err(|refusal| match refusal {
        OperationRefusal::AccountLimit => ApiError::Busy("pooled operations of one account"),
        OperationRefusal::PoolFull => ApiError::Busy("pooled operations of this fee or above"),
        OperationRefusal::RateLimit => ApiError::Busy("submitted operations in a slot"),
        OperationRefusal::RetentionLimit => ApiError::Busy("unfinalized submitted operations"),
        OperationRefusal::HeadBeforeUpgrade => ApiError::Syncing,
        refusal => ApiError::BadRequest(refusal.to_string()),
    })
}

async fn submit_slashing<Evidence: Slashing + DeserializeOwned + 'static>(
    server: Arc<Server>,
    account: &Arc<Account>,
    (topic, request): (Topic, Request),
) -> ApiResult<()> {
    let verify = |slashing: Evidence, _, state: &BeaconState, config: &NetworkConfig| {
        if slashing.is_beyond_upgrade(state, config) {
            let subject = format!("the upgrade of the evidence's epoch {}", slashing.get_epoch());
            return Err(ApiError::NotYetVerified(subject));
        }
        let result = slashing.check_evidence(state, config);
        result.map_err(|error| ApiError::BadRequest(error.to_string()))?;
        Ok(Bytes::from(slashing.encode_message(state.get_rules())))
    };
    let (body, _guards) = verify_submission(&server, account, (topic, request), verify).await?;
    let build_query = |reply| Query::SubmitSlashing { topic, body, reply };
    let is_pooled = send_query(&server.queries, build_query).await?;
    is_pooled.then_some(()).ok_or(ApiError::Busy("pending slashings"))
}

pub async fn submit_proposer_slashing(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    request: Request,
) -> ApiResult<()> {
    submit_slashing::<ProposerSlashing>(server, &account, (Topic::ProposerSlashing, request)).await
}

pub async fn submit_attester_slashing(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    request: Request,
) -> ApiResult<()> {
    submit_slashing::<AttesterSlashing>(server, &account, (Topic::AttesterSlashing, request)).await
}
