//! The head's state, the finalized one and archived ones, with their checkpoints and committees.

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

pub async fn require_state(server: &Arc<Server>, state_id: &str) -> ApiResult<SelectedState> {
    let id = parse_parameter("state_id", state_id)?;
    select_state(server, &*server.require_snapshot()?, id).await
}

fn find_loaded_state(snapshot: &ChainSnapshot, id: BlockId) -> Option<SelectedState> {
    let (head, finalized) = (&snapshot.head_header, &snapshot.finalized.block.message);
    let names_block = |slot, state_root| match id {
        BlockId::Genesis => slot == 0,
        _ => id == BlockId::Slot(slot) || id == BlockId::Root(state_root),
    };
    if id == BlockId::Finalized || names_block(finalized.slot, finalized.state_root) {
        Some(SelectedState { state: Arc::clone(&snapshot.finalized.state), is_finalized: true })
    } else {
        (id == BlockId::Head || names_block(head.slot, head.state_root))
            .then(|| SelectedState { state: Arc::clone(&snapshot.head_state), is_finalized: false })
    }
}

/// Returns the slot of the finalized block whose post-state has `root`.
async fn locate_state_root(server: &Arc<Server>, root: Root) -> ApiResult<Slot> {
    let search = move |server: &Server| {
        let slot = server.history.search_state_slot(root);
        let slot = slot.map_err(|it| ApiError::from_history(it, format_args!("state {root}")))?;
        // No node can prove that a root names no state: its block may be in transit.
        slot.ok_or(ApiError::NotHeld {
            subject: format!("state {root}"),
            cause: "neither its head nor a finalized block that it holds has this state root",
        })
    };
    Arc::clone(server).run_long_read_task(search).await
}

async fn select_state(
    server: &Arc<Server>,
    snapshot: &ChainSnapshot,
    id: BlockId,
) -> ApiResult<SelectedState> {
    if let Some(selected) = find_loaded_state(snapshot, id) {
        return Ok(selected);
    }
    let (subject, cause) = (format!("state {id}"), "it serves the head's state and finalized ones");
    let slot = match id {
        BlockId::Genesis => 0,
        BlockId::Slot(slot) if slot < snapshot.get_first_unfinalized_slot() => slot,
        // Any later block can still become the head or the finalized block.
        BlockId::Slot(_) => return Err(ApiError::NotHeld { subject, cause }),
        BlockId::Root(root) => locate_state_root(server, root).await?,
        _ => return Err(ApiError::Gone { subject, cause }),
    };
    let state = server.archived_states.read_state(slot, &snapshot.finalized.state).await?;
    Ok(SelectedState { state, is_finalized: true })
}

pub async fn get_finality(
    State(server): SharedServer,
    PathText(id): PathText,
) -> ApiResult<Encoded> {
    let id = parse_parameter("state_id", &id)?;
    let snapshot = server.require_snapshot()?;
    let SelectedState { state, is_finalized } = select_state(&server, &snapshot, id).await?;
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
pub async fn get_root(State(server): SharedServer, PathText(text): PathText) -> ApiResult<Encoded> {
    let id = parse_parameter("state_id", &text)?;
    let read_from_header = move |server: &Server| {
        let reader = BlockReader::new(server);
        let location = reader.locate_block(id)?;
        Ok((reader.read_outline(location)?.0.state_root, location.is_finalized))
    };
    let (root, is_finalized) = match id {
        BlockId::Root(root) => match find_loaded_state(&*server.require_snapshot()?, id) {
            Some(selected) => (root, selected.is_finalized),
            None => locate_state_root(&server, root).await.map(|_| (root, true))?,
        },
        _ => match Arc::clone(&server).run_read_task(read_from_header).await {
            // A skipped slot has a state, but no header.
            Err(ApiError::NotFound(_)) => {
                let SelectedState { state, is_finalized } = require_state(&server, &text).await?;
                (server.run_long_read_task(move |_| Ok(state.compute_root())).await?, is_finalized)
            }
            result => result?,
        },
    };
    Ok(encode_json(&Annotated::new(json!({ "root": root })).with_finality(is_finalized)))
}

pub async fn get_fork(State(server): SharedServer, PathText(id): PathText) -> ApiResult<Encoded> {
    let SelectedState { state, is_finalized } = require_state(&server, &id).await?;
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
    let SelectedState { state, is_finalized } = require_state(&server, &id).await?;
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
    let SelectedState { state, is_finalized } = require_state(&server, &id).await?;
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
