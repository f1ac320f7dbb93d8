//! The two states that the API holds, head and finalized, and their checkpoints.

use std::sync::Arc;

use axum::extract::State;
use cassowary_protocol::ChainSnapshot;
use cassowary_state::BeaconState;
use serde_json::json;

use super::SharedServer;
use crate::BlockId;
use crate::encoding::{Annotated, Encoded, encode_json};
use crate::error::{ApiError, ApiResult};
use crate::parameters::{PathText, parse_parameter};

pub struct SelectedState {
    pub state: Arc<BeaconState>,
    pub is_finalized: bool,
}

pub fn select_state(snapshot: &ChainSnapshot, id: BlockId) -> ApiResult<SelectedState> {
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
        let cause = "it serves only the head's state and the finalized one";
        Err(ApiError::NotHeld { subject: format!("state {id}"), cause })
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
    let data = json!({
        "previous_justified": state.get_previous_justified_checkpoint(),
        "current_justified": justified.max(finalized),
        "finalized": finalized,
    });
    Ok(encode_json(&Annotated::new(data).with_finality(is_finalized)))
}
