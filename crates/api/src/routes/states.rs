//! The two states that the API holds, head and finalized, with their checkpoints and committees.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::Extension;
use axum::extract::State;
use cassowary_protocol::ChainSnapshot;
use cassowary_state::{BeaconState, Committee};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Checkpoint, Epoch, Root, Slot, get_epoch, get_start_slot};
use serde::{Serialize, Serializer};
use serde_json::json;
use serde_utils::quoted_u64::Quoted;

use super::rules::describe_fork;
use super::{RequestAccount, SharedServer};
use crate::BlockId;
use crate::block_reader::BlockReader;
use crate::encoding::{Annotated, Encoded, encode_json};
use crate::error::{ApiError, ApiResult};
use crate::parameters::{PathText, QueryString, parse_parameter};
use crate::server::Server;

/// A committee member's JSON, in a buffer that doubles as it grows.
const MEMBER_WORKING_BYTES: usize = 20;
/// Altair's division of the seats, which only the response's form has here.
const SYNC_SUBCOMMITTEE_SIZE: usize = 128;

pub struct SelectedState {
    pub state: Arc<BeaconState>,
    pub is_finalized: bool,
}

pub fn get_epoch_slots(epoch: Epoch) -> Range<Slot> {
    get_start_slot(epoch)..get_start_slot(epoch + 1)
}

pub fn require_state(server: &Server, state_id: &str) -> ApiResult<SelectedState> {
    let id = parse_parameter("state_id", state_id)?;
    select_state(&*server.require_snapshot()?, id)
}

fn select_state(snapshot: &ChainSnapshot, id: BlockId) -> ApiResult<SelectedState> {
    let (head, finalized) = (&snapshot.head_header, &snapshot.finalized.block.message);
    let names_block = |slot, state_root| match id {
        BlockId::Genesis => slot == 0,
        _ => id == BlockId::Slot(slot) || id == BlockId::Root(state_root),
    };
    if id == BlockId::Finalized || names_block(finalized.slot, finalized.state_root) {
        Ok(SelectedState { state: Arc::clone(&snapshot.finalized.state), is_finalized: true })
    } else if id == BlockId::Head || names_block(head.slot, head.state_root) {
        Ok(SelectedState { state: Arc::clone(&snapshot.head_state), is_finalized: false })
    } else {
        let (subject, cause) =
            (format!("state {id}"), "it serves only the head's state and the finalized one");
        // Any block after the finalized one can still become the head or the finalized block.
        Err(match id {
            BlockId::Slot(slot) if slot >= snapshot.get_first_unfinalized_slot() => {
                ApiError::NotHeld { subject, cause }
            }
            BlockId::Root(_) => ApiError::NotHeld { subject, cause },
            _ => ApiError::Gone { subject, cause },
        })
    }
}

pub async fn get_finality(
    State(server): SharedServer,
    PathText(id): PathText,
) -> ApiResult<Encoded> {
    let id = parse_parameter("state_id", &id)?;
    let snapshot = server.require_snapshot()?;
    let SelectedState { state, is_finalized } = select_state(&snapshot, id)?;
    // The head's state can record less than the node has finalized, which would look like a revert.
    let (justified, finalized) = match id {
        BlockId::Head => (snapshot.justified, snapshot.finalized.checkpoint),
        _ => (state.get_justified_checkpoint(), state.get_finalized_checkpoint()),
    };
    // A new head is reported a moment before the finality that its state records is durable.
    if finalized.epoch > snapshot.finalized.checkpoint.epoch {
        return Err(ApiError::NotYetVerified(format!("the finality of state {id}")));
    }
    if !is_finalized
        && server.min_head_state_epoch.fetch_max(finalized.epoch, Ordering::Relaxed)
            > finalized.epoch
        && id != BlockId::Head
    {
        let cause = "the state records less than an earlier head's; use the state `head`";
        return Err(ApiError::NotHeld { subject: format!("the finality of state {id}"), cause });
    }
    // The Beacon API names the checkpoint of epoch 0 by the zero root.
    let hide_genesis = |checkpoint: Checkpoint| match checkpoint.epoch {
        0 => Checkpoint { epoch: 0, root: Root::ZERO },
        _ => checkpoint,
    };
    let data = json!({
        "previous_justified": hide_genesis(state.get_previous_justified_checkpoint()),
        "current_justified": hide_genesis(justified.max(finalized)),
        "finalized": hide_genesis(finalized),
    });
    Ok(encode_json(&Annotated::new(data).with_finality(is_finalized)))
}

/// Answers for every block's post-state, since its header has the root.
pub async fn get_root(State(server): SharedServer, PathText(id): PathText) -> ApiResult<Encoded> {
    let id = parse_parameter("state_id", &id)?;
    let encode = move |server: &Server| {
        let read_from_header = || {
            let reader = BlockReader::new(server);
            let location = reader.locate_block(id)?;
            Ok((reader.read_header(location)?.header.message.state_root, location.is_finalized))
        };
        let (root, is_finalized) = match id {
            BlockId::Root(root) => {
                (root, select_state(&*server.require_snapshot()?, id)?.is_finalized)
            }
            _ => read_from_header().map_err(|error| match error {
                ApiError::NotFound(_) => ApiError::Gone {
                    subject: format!("state {id}"),
                    cause: "it computes no root for a slot without a block",
                },
                error => error,
            })?,
        };
        Ok(encode_json(&Annotated::new(json!({ "root": root })).with_finality(is_finalized)))
    };
    server.run_read_task(encode).await
}

pub async fn get_fork(State(server): SharedServer, PathText(id): PathText) -> ApiResult<Encoded> {
    let SelectedState { state, is_finalized } = require_state(&server, &id)?;
    let fork = describe_fork(&server.config.schedule, state.get_rules().upgrade_epoch);
    Ok(encode_json(&Annotated::new(fork).with_finality(is_finalized)))
}

/// Serializes without an allocation for each member.
#[derive(Serialize)]
struct CommitteeEntry {
    index: &'static str,
    slot: String,
    #[serde(serialize_with = "serialize_members")]
    validators: Committee,
}

fn serialize_members<S: Serializer>(members: &Committee, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(members.iter().map(|index| Quoted { value: u64::from(*index) }))
}

/// Each slot has one committee, with the index 0.
pub async fn get_committees(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    PathText(id): PathText,
    query: QueryString,
) -> ApiResult<Encoded> {
    let (epoch, slot) = (query.parse_optional("epoch")?, query.parse_optional("slot")?);
    if let Some(index @ 1..) = query.parse_optional::<u64>("index")? {
        return Err(ApiError::BadRequest(format!("index is {index}, expected 0")));
    }
    let SelectedState { state, is_finalized } = require_state(&server, &id)?;
    let epoch = epoch.or(slot.map(get_epoch)).unwrap_or(state.get_epoch());
    let shuffling =
        state.get_shuffling(epoch).map_err(|error| ApiError::BadRequest(error.to_string()))?;
    let slots = match slot {
        None => get_epoch_slots(epoch),
        Some(slot) if get_epoch(slot) == epoch => slot..slot + 1,
        Some(slot) => {
            return Err(ApiError::BadRequest(format!("slot {slot} is not in epoch {epoch}")));
        }
    };
    let member_count: usize = slots.clone().map(|slot| shuffling.get_committee_size(slot)).sum();
    let encode = move |_: &Server| {
        let entries = slots.map(|slot| CommitteeEntry {
            index: "0",
            slot: slot.to_string(),
            validators: shuffling.get_committee(slot),
        });
        Ok(encode_json(&Annotated::new(Vec::from_iter(entries)).with_finality(is_finalized)))
    };
    server.run_large_read_task(&account, member_count * MEMBER_WORKING_BYTES, encode).await
}

pub async fn get_sync_committee(
    State(server): SharedServer,
    PathText(id): PathText,
    query: QueryString,
) -> ApiResult<Encoded> {
    let epoch = query.parse_optional::<Epoch>("epoch")?;
    let SelectedState { state, is_finalized } = require_state(&server, &id)?;
    let epoch = epoch.unwrap_or(state.get_epoch());
    let seats =
        state.get_sync_committee_indices(epoch.saturating_mul(SLOTS_PER_EPOCH)).map_err(|_| {
            ApiError::BadRequest(format!("epoch {epoch} is not in the state's period or the next"))
        })?;
    let validators = Vec::from_iter(seats.iter().map(ToString::to_string));
    let aggregates = Vec::from_iter(validators.chunks(SYNC_SUBCOMMITTEE_SIZE));
    let data = json!({ "validators": validators, "validator_aggregates": aggregates });
    Ok(encode_json(&Annotated::new(data).with_finality(is_finalized)))
}
