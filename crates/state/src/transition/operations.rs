//! The operations that only need validation: bids and PTC votes.
//!
//! A `check_*` function says whether a block at the state's slot may include the operation. The
//! state is the parent's, advanced to that slot.

use cassowary_types::*;

use super::verifier::{SignatureCheck, Verifier};
use crate::{BeaconState, OperationError};

pub fn require(condition: bool, error: OperationError) -> Result<(), OperationError> {
    if condition { Ok(()) } else { Err(error) }
}

pub fn require_field(is_match: bool, field_name: &'static str) -> Result<(), OperationError> {
    require(is_match, OperationError::FieldMismatch(field_name))
}

/// Checks a bid for a block at `state`'s slot, and returns the parent branch that it extends.
pub fn check_bid<'a>(
    state: &BeaconState,
    signed_bid: &SignedExecutionPayloadBid,
    config: &NetworkConfig,
    signature_check: impl Into<SignatureCheck<'a>>,
) -> Result<PayloadStatus, OperationError> {
    let (bid, parent_bid) = (&signed_bid.message, state.get_latest_bid());
    require_field(bid.slot == state.get_slot(), "slot")?;
    require_field(bid.parent_block_root == state.get_latest_block_root(), "parent_block_root")?;
    let status = bid.get_parent_status(parent_bid);
    // The genesis block has no payload.
    let has_branch = status == PayloadStatus::Empty || parent_bid.slot > 0;
    let is_linked = bid.parent_payload_hash == parent_bid.get_latest_payload_hash(status);
    require_field(has_branch && is_linked, "parent_payload_hash")?;
    // Equal hashes would make the two branches of this block indistinguishable to its child.
    require_field(bid.payload_hash != bid.parent_payload_hash, "payload_hash")?;
    let key = (state.registry)
        .get_bid_signer(bid.builder_index, state.get_current_proposer().into())
        .ok_or(OperationError::UnknownIndex(bid.builder_index))?;
    super::check_bid_funds(state, bid, &config.schedule)?;
    let verifier = Verifier { config, check: signature_check.into() };
    let (compute_root, signature) = (|| bid.tree_hash_root(), &signed_bid.signature);
    verifier.verify([key], Domain::Builder, compute_root, signature)?;
    Ok(status)
}

/// Checks PTC votes on the payload of `state`'s latest block.
pub fn check_payload_attestation<'a>(
    state: &BeaconState,
    attestation: &PayloadAttestation,
    config: &NetworkConfig,
    signature_check: impl Into<SignatureCheck<'a>>,
) -> Result<(), OperationError> {
    let data = &attestation.data;
    require_field(data.slot == state.fields.latest_block_header.slot, "slot")?;
    require_field(data.beacon_block_root == state.get_latest_block_root(), "beacon_block_root")?;
    require(!attestation.aggregation_bits.is_zero(), OperationError::InvalidBits)?;
    let verifier = Verifier { config, check: signature_check.into() };
    verifier.verify_members(
        &state.registry,
        (state.get_ptc(), (0, attestation.aggregation_bits.as_slice())),
        Domain::for_ptc_vote(&attestation.data),
        || data.tree_hash_root(),
        &attestation.signature,
    )
}
