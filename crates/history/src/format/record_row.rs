//! The encoding of one record: what proofs need of a block, at any validator count.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use cassowary_types::{BeaconBlockHeader, Encode, ExecutionPayloadBid, Root, SyncAggregate};

use super::codec::{Input, write_varint};
use super::row::{RowContext, read_root, read_seat_bits, write_root};
use super::{BlockOutline, BodyNodes, VerifyError};

/// Appends the row of `outline`. Like a block's row, it starts with the payload hash.
pub(super) fn write_record_row(
    output: &mut Vec<u8>,
    outline: &BlockOutline,
    encoded_sync_bits: &[u8],
    previous_payload_hash: Root,
) {
    let BlockOutline { header, bid, sync_aggregate, nodes } = outline;
    output.extend_from_slice(&bid.payload_hash.0);
    write_root(output, bid.parent_payload_hash, &[previous_payload_hash]);
    write_varint(output, bid.builder_index.wrapping_add(1));
    write_varint(output, bid.value);
    write_varint(output, header.proposer_index);
    output.extend_from_slice(&header.state_root.0);
    output.extend_from_slice(encoded_sync_bits);
    sync_aggregate.sync_committee_signature.ssz_append(output);
    output.extend_from_slice(&nodes.bid_signature_root.0);
    output.extend_from_slice(&nodes.randao_and_graffiti_root.0);
}

impl RowContext<'_> {
    /// Returns an outline that still needs `hash_outlines`.
    pub(super) fn read_record_row(
        &self,
        input: &mut Input,
        operations_root: Root,
    ) -> Result<BlockOutline, VerifyError> {
        let (slot, parent_root) = (self.slot, self.get_parent_root());
        let bid = ExecutionPayloadBid {
            slot,
            parent_block_root: parent_root,
            payload_hash: input.read_root()?,
            parent_payload_hash: read_root(input, &[self.previous_payload_hash])?,
            builder_index: input.read_varint()?.wrapping_sub(1),
            value: input.read_varint()?,
        };
        let header = BeaconBlockHeader {
            slot,
            parent_root,
            proposer_index: input.read_varint()?,
            state_root: input.read_root()?,
            body_root: Root::ZERO,
        };
        let sync_aggregate = SyncAggregate {
            sync_committee_bits: read_seat_bits(input)?,
            sync_committee_signature: input.read_signature()?,
        };
        let nodes = BodyNodes {
            bid_signature_root: input.read_root()?,
            randao_and_graffiti_root: input.read_root()?,
            operations_root,
            ..BodyNodes::default()
        };
        Ok(BlockOutline { header, bid, sync_aggregate, nodes })
    }
}
