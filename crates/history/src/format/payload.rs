//! Responses with the bodies of included payloads.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use bytes::Bytes;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{Encode, ExecutionPayloadBid, Root, SignedExecutionPayloadEnvelope, Slot};
use ssz::BYTES_PER_LENGTH_OFFSET;

use super::{BlockOutline, HistoryAnchor, MAX_PAYLOAD_RESPONSE_BYTES, VerifyError, require};

/// Asks for the included payloads of at most 256 increasing `slots` of one chunk. The response has
/// those of a non-empty prefix.
#[derive(Clone, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct PayloadRequest {
    pub slots: Vec<Slot>,
}

impl PayloadRequest {
    /// Returns the chunk of the slots, or `None` if the request is malformed.
    pub fn get_chunk_index(&self) -> Option<u64> {
        let index = self.slots.first()? / SLOTS_PER_CHUNK;
        let is_increasing = self.slots.is_sorted_by(|left, right| left < right);
        (is_increasing && self.slots.last()? / SLOTS_PER_CHUNK == index).then_some(index)
    }
}

/// A payload response is the SSZ encoding of this list.
pub type PayloadResponse = Vec<SignedExecutionPayloadEnvelope>;

/// Returns the SSZ encoding of a `PayloadResponse`, given that of each envelope.
#[expect(clippy::arithmetic_side_effects, reason = "it encodes this node's own data")]
pub fn encode_payload_response(envelopes: &[Vec<u8>]) -> Bytes {
    let mut offset = envelopes.len() * BYTES_PER_LENGTH_OFFSET;
    let mut response = Vec::with_capacity(offset + envelopes.iter().map(Vec::len).sum::<usize>());
    for envelope in envelopes {
        response.extend_from_slice(&ssz::encode_length(offset));
        offset += envelope.len();
    }
    envelopes.iter().for_each(|envelope| response.extend_from_slice(envelope));
    response.into()
}

#[derive(Clone, Debug)]
struct Commitment {
    block_root: Root,
    proposer_index: u64,
    bid: ExecutionPayloadBid,
}

/// The proven blocks of a `PayloadRequest`, from `HistoryReader::get_payload_commitments`.
#[derive(Clone, Debug)]
pub struct PayloadCommitments(Vec<Commitment>);

impl PayloadCommitments {
    /// `blocks` yields the root and outline of verified blocks.
    pub fn new<'a>(blocks: impl Iterator<Item = (Root, &'a BlockOutline)>) -> Self {
        let build_commitment = |(block_root, outline): (Root, &BlockOutline)| Commitment {
            block_root,
            proposer_index: outline.header.proposer_index,
            bid: outline.bid,
        };
        Self(blocks.map(build_commitment).collect())
    }

    pub fn append(&mut self, later: Self) {
        self.0.extend(later.0);
    }
}

/// Payloads that passed every check. Only `HistoryAnchor::verify_payloads` constructs them.
#[derive(Clone, Debug)]
pub struct VerifiedPayloads(Vec<(Slot, Root, Bytes)>);

impl VerifiedPayloads {
    /// Returns the slot, block root and SSZ encoding of each envelope, in slot order and all of one chunk.
    pub fn get_envelopes(&self) -> &[(Slot, Root, Bytes)] {
        &self.0
    }
}

impl HistoryAnchor {
    pub fn verify_payloads(
        &self,
        commitments: &PayloadCommitments,
        response: Bytes,
    ) -> Result<VerifiedPayloads, VerifyError> {
        require(
            response.len() <= MAX_PAYLOAD_RESPONSE_BYTES,
            "the response exceeds MAX_PAYLOAD_RESPONSE_BYTES",
        )?;
        let envelopes: PayloadResponse =
            ssz::decode_list_of_variable_length_items(&response, Some(commitments.0.len()))?;
        require(!envelopes.is_empty(), "the response has no payload")?;
        let offset_bytes = envelopes.len().saturating_mul(BYTES_PER_LENGTH_OFFSET);
        let mut remaining_bytes = response.slice(offset_bytes..);
        let verify_envelope =
            |(envelope, commitment): (&SignedExecutionPayloadEnvelope, &Commitment)| {
                let Commitment { block_root, proposer_index, bid } = commitment;
                let signer = self.get_registry().get_bid_signer(bid.builder_index, *proposer_index);
                require(
                    signer.is_some_and(|signer| {
                        envelope.verify(*block_root, bid, signer, self.get_config()).is_ok()
                    }),
                    "an envelope does not match its block's bid and builder",
                )?;
                Ok((bid.slot, *block_root, remaining_bytes.split_to(envelope.ssz_bytes_len())))
            };
        envelopes
            .iter()
            .zip(&commitments.0)
            .map(verify_envelope)
            .collect::<Result<_, _>>()
            .map(VerifiedPayloads)
    }
}
