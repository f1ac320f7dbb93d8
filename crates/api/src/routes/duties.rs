//! Validators' duties and liveness, from the head's state.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use axum::extract::{FromRequest, Request, State};
use axum::{Extension, RequestExt};
use cassowary_state::{BeaconState, StateError};
use cassowary_types::constants::{
    PTC_SIZE, SLOTS_PER_EPOCH, SLOTS_PER_PERIOD, SYNC_COMMITTEE_SIZE,
};
use cassowary_types::{Epoch, ValidatorIndex, get_epoch, get_start_slot, read_system_time};
use serde_json::{Value, json};

use super::states::get_epoch_slots;
use super::validators::parse_ids;
use super::{RequestAccount, SharedServer};
use crate::encoding::{Encoded, encode_data, encode_json};
use crate::error::{ApiError, ApiResult};
use crate::memory::Account;
use crate::parameters::{PathText, parse_parameter};
use crate::schema::NodeState;
use crate::server::Server;
use crate::upload::read_filter;

const EPOCHS_PER_PERIOD: Epoch = SLOTS_PER_PERIOD / SLOTS_PER_EPOCH;
/// A duty's `Value` and its JSON.
const DUTY_WORKING_BYTES: usize = 2 * 1024;

/// Extracts the epoch from the path and the validators from the body.
pub struct DutyRequest {
    server: Arc<Server>,
    account: Arc<Account>,
    epoch: Epoch,
    indices: Vec<ValidatorIndex>,
    head_state: Arc<BeaconState>,
}

impl FromRequest<Arc<Server>> for DutyRequest {
    type Rejection = ApiError;

    async fn from_request(mut request: Request, server: &Arc<Server>) -> ApiResult<Self> {
        let PathText::<String>(epoch) = request.extract_parts().await?;
        let epoch = parse_parameter("epoch", &epoch)?;
        let account = request.extract_parts::<RequestAccount>().await;
        let Extension(account) = account.map_err(|error| ApiError::Internal(error.to_string()))?;
        let mut indices: Vec<ValidatorIndex> =
            read_filter(request, &account, |ids: Vec<String>| parse_ids(&ids)).await?;
        if indices.is_empty() {
            return Err(ApiError::BadRequest("the body lists no validator index".into()));
        }
        indices.sort_unstable();
        indices.dedup();
        let head_state = Arc::clone(&server.require_snapshot()?.head_state);
        let count = head_state.get_validator_count();
        if let Some(index) = indices.last().filter(|index| **index as usize >= count) {
            let message = format!("validator index is {index}, expected less than {count}");
            return Err(ApiError::BadRequest(message));
        }
        Ok(Self { server: Arc::clone(server), account, epoch, indices, head_state })
    }
}

impl DutyRequest {
    /// Runs `encode`, which yields at most `duty_count` duties, as a read task.
    async fn respond(
        self,
        duty_count: usize,
        encode: impl FnOnce(&BeaconState, Epoch, &[ValidatorIndex]) -> Result<Encoded, StateError>
        + Send
        + 'static,
    ) -> ApiResult<Encoded> {
        let Self { server, account, epoch, indices, head_state } = self;
        let encode = move |_: &Server| Ok(encode(&head_state, epoch, &indices)?);
        server.run_large_read_task(&account, duty_count * DUTY_WORKING_BYTES, encode).await
    }
}

/// Fails unless `epoch` is among those that `head_state` covers. An epoch that would be known
/// if the head were in the clock's epoch is not yet verified, and a later one is a bad request. An
/// earlier one is gone once finality excludes every head that covers it.
fn check_epoch(
    server: &Server,
    head_state: &BeaconState,
    epoch: Epoch,
    get_known_epochs: fn(Epoch) -> RangeInclusive<Epoch>,
) -> ApiResult<()> {
    let (first_epoch, last_epoch) = get_known_epochs(head_state.get_epoch()).into_inner();
    let max_epoch =
        *get_known_epochs(get_epoch(server.config.get_slot_at(read_system_time()))).end();
    let subject = format!("epoch {epoch}");
    if epoch < first_epoch {
        let cause = "the head's state no longer covers it";
        let finalized_epoch = server.require_snapshot()?.finalized.state.get_epoch();
        Err(match epoch < *get_known_epochs(finalized_epoch).start() {
            true => ApiError::Gone { subject, cause },
            false => ApiError::NotHeld { subject, cause },
        })
    } else if epoch <= last_epoch {
        Ok(())
    } else if epoch <= max_epoch {
        Err(ApiError::NotYetVerified(subject))
    } else {
        Err(ApiError::BadRequest(format!("epoch is {epoch}, expected at most {max_epoch}")))
    }
}

fn describe_duty<const N: usize>(
    state: &BeaconState,
    index: ValidatorIndex,
    fields: [(&str, u64); N],
) -> Value {
    let key = state.get_registry().get_validator_key(index.into());
    let mut duty = json!({ "pubkey": key, "validator_index": index.to_string() });
    for (name, value) in fields {
        duty[name] = value.to_string().into();
    }
    duty
}

/// The duties depend on the last block before `dependent_epoch`.
fn encode_duties(state: &BeaconState, dependent_epoch: Epoch, duties: Vec<Value>) -> Encoded {
    let root = state.get_block_root(get_start_slot(dependent_epoch).saturating_sub(1));
    let mut body = json!({ "dependent_root": root, "execution_optimistic": false });
    body["data"] = duties.into();
    encode_json(&body)
}

/// Version 1 names a dependent root one epoch later than version 2, as `LOOKAHEAD_EPOCHS` is 0 or 1.
pub async fn get_proposers<const LOOKAHEAD_EPOCHS: Epoch>(
    State(server): SharedServer,
    PathText(epoch): PathText,
) -> ApiResult<Encoded> {
    let epoch = parse_parameter("epoch", &epoch)?;
    let state = &server.require_snapshot()?.head_state;
    check_epoch(&server, state, epoch, |epoch| epoch..=epoch + 1)?;
    let duties = get_epoch_slots(epoch)
        .map(|slot| Ok(describe_duty(state, state.get_proposer_index(slot)?, [("slot", slot)])));
    let duties = duties.collect::<ApiResult<_>>()?;
    Ok(encode_duties(state, epoch.saturating_sub(LOOKAHEAD_EPOCHS), duties))
}

pub async fn get_attesters(request: DutyRequest) -> ApiResult<Encoded> {
    let DutyRequest { server, head_state, epoch, indices, .. } = &request;
    check_epoch(server, head_state, *epoch, |epoch| epoch.saturating_sub(1)..=epoch + 1)?;
    let duty_count = indices.len();
    let encode = |state: &BeaconState, epoch, indices: &[ValidatorIndex]| {
        let shuffling = state.get_shuffling(epoch)?;
        let duties = indices.iter().filter_map(|index| {
            let (slot_offset, position) = shuffling.find_assignment(*index)?;
            let fields = [
                ("slot", get_start_slot(epoch) + slot_offset),
                ("committee_index", 0),
                ("committees_at_slot", 1),
                ("committee_length", shuffling.get_committee_size(slot_offset) as u64),
                ("validator_committee_index", position as u64),
            ];
            Some(describe_duty(state, *index, fields))
        });
        Ok(encode_duties(state, epoch.saturating_sub(1), duties.collect()))
    };
    request.respond(duty_count, encode).await
}

pub async fn get_sync_members(request: DutyRequest) -> ApiResult<Encoded> {
    let DutyRequest { server, head_state, epoch, .. } = &request;
    check_epoch(server, head_state, *epoch, |epoch| {
        let first_epoch = epoch - epoch % EPOCHS_PER_PERIOD;
        first_epoch..=first_epoch + 2 * EPOCHS_PER_PERIOD - 1
    })?;
    let encode = |state: &BeaconState, epoch, indices: &[ValidatorIndex]| {
        let mut seats_by_validator = BTreeMap::<_, Vec<String>>::new();
        let members = state.get_sync_committee_indices(get_start_slot(epoch))?.iter().enumerate();
        for (seat, index) in members.filter(|(_, index)| indices.binary_search(index).is_ok()) {
            seats_by_validator.entry(*index).or_default().push(seat.to_string());
        }
        let duties = seats_by_validator.into_iter().map(|(index, seats)| {
            let mut duty = describe_duty(state, index, []);
            duty["validator_sync_committee_indices"] = seats.into();
            duty
        });
        Ok(encode_json(&json!({ "execution_optimistic": false, "data": Value::from_iter(duties) })))
    };
    request.respond(SYNC_COMMITTEE_SIZE, encode).await
}

/// Seats are drawn by effective balance, so they are known only in their own epoch, and a validator
/// can have a duty in several slots. The dependent root is therefore one epoch later than Gloas's.
pub async fn get_ptc_members(request: DutyRequest) -> ApiResult<Encoded> {
    let DutyRequest { server, head_state, epoch, indices, .. } = &request;
    check_epoch(server, head_state, *epoch, |epoch| epoch..=epoch)?;
    let duty_count = indices.len().min(PTC_SIZE) * SLOTS_PER_EPOCH as usize;
    let encode = |state: &BeaconState, epoch, indices: &[ValidatorIndex]| {
        let duties = get_epoch_slots(epoch).flat_map(|slot| {
            let members = BTreeSet::from_iter(state.compute_ptc(slot)).into_iter();
            let members = members.filter(|index| indices.binary_search(index).is_ok());
            members.map(move |index| describe_duty(state, index, [("slot", slot)]))
        });
        Ok(encode_duties(state, epoch, duties.collect()))
    };
    request.respond(duty_count, encode).await
}

/// A validator is live if the head's chain includes a vote of it. Clients take "not live" as permission
/// to sign, so a node that hears too little of the network gives no answer.
pub async fn get_liveness(request: DutyRequest) -> ApiResult<Encoded> {
    let DutyRequest { server, head_state, epoch, indices, .. } = &request;
    check_epoch(server, head_state, *epoch, |epoch| epoch.saturating_sub(1)..=epoch)?;
    if server.status.read_status().readiness.state != NodeState::Synced {
        return Err(ApiError::Syncing);
    }
    let duty_count = indices.len();
    let encode = |state: &BeaconState, epoch, indices: &[ValidatorIndex]| {
        let shuffling = state.get_shuffling(epoch)?;
        let entries = indices.iter().map(|index| {
            let is_live =
                shuffling.find_assignment(*index).is_some_and(|(slot_offset, position)| {
                    state.has_included_vote(get_start_slot(epoch) + slot_offset, position)
                });
            json!({ "index": index.to_string(), "is_live": is_live })
        });
        Ok(encode_data(Vec::from_iter(entries)))
    };
    request.respond(duty_count, encode).await
}
