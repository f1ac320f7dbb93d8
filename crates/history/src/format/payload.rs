//! Responses with the bodies of included payloads.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use bytes::Bytes;
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::{
    Encode, ExecutionPayloadBid, PayloadHeader, Root, SignatureBatch,
    SignedExecutionPayloadEnvelope, Slot,
};
use ssz::BYTES_PER_LENGTH_OFFSET;

use super::{BlockOutline, HistoryAnchor, MAX_PAYLOAD_RESPONSE_BYTES, VerifyError, require};
use crate::download::{PayloadAssembly, VerifiedPayloadPiece};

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

/// Payloads that passed every check. Only this module constructs them.
#[derive(Clone, Debug)]
pub struct VerifiedPayloads(Vec<(Slot, Root, Bytes)>);

impl VerifiedPayloads {
    /// Returns the slot, block root and SSZ encoding of each envelope, in slot order and all of one chunk.
    pub fn get_envelopes(&self) -> &[(Slot, Root, Bytes)] {
        &self.0
    }
}

/// A payload whose header passed every check, and whose pieces are arriving.
#[derive(Debug)]
pub struct PartialPayload(PayloadAssembly);

impl PartialPayload {
    pub fn get_assembly(&self) -> &PayloadAssembly {
        &self.0
    }

    pub fn get_slot(&self) -> Slot {
        self.0.get_header().envelope.message.payload.slot
    }

    /// Returns the payload if `piece` completes it.
    pub fn add_piece(&mut self, piece: VerifiedPayloadPiece) -> Option<VerifiedPayloads> {
        self.0.add_piece(piece);
        let root = self.0.get_header().envelope.message.beacon_block_root;
        let build_payloads =
            || VerifiedPayloads(vec![(self.get_slot(), root, self.0.encode_envelope())]);
        self.0.is_complete().then(build_payloads)
    }
}

#[derive(Debug)]
pub enum PayloadListContents {
    Payloads(VerifiedPayloads),
    /// The first payload exceeds the response.
    Header(Box<PartialPayload>),
}

impl HistoryAnchor {
    /// Checks each envelope, which comes with the hash of its payload, and all their signatures as one batch.
    fn verify_envelopes<'a>(
        &self,
        envelopes: impl Iterator<Item = (&'a SignedExecutionPayloadEnvelope, Option<Root>)>,
        commitments: &PayloadCommitments,
    ) -> Result<(), VerifyError> {
        let config = self.get_config();
        let mut batch = SignatureBatch::new_uncached(config.signature_scheme);
        let cause = "an envelope does not match its block's bid and builder";
        for ((envelope, hash), commitment) in envelopes.zip(&commitments.0) {
            let Commitment { block_root, proposer_index, bid } = commitment;
            let key = self.get_registry().get_bid_signer(bid.builder_index, *proposer_index);
            // The bid is proven, so only the registry can be at fault.
            let key = key.ok_or(VerifyError::StaleRequest)?;
            let message =
                hash.and_then(|it| envelope.check_fields(it, *block_root, bid, config).ok());
            batch.add([key], message.ok_or(VerifyError::Invalid(cause))?, &envelope.signature);
        }
        require(batch.verify(), cause)
    }

    /// Is `verify_payloads` for a response that may instead have the header of the first payload.
    pub fn verify_payload_list(
        &self,
        commitments: &PayloadCommitments,
        response: Bytes,
    ) -> Result<PayloadListContents, VerifyError> {
        let entries =
            ssz::decode_list_of_variable_length_items::<PayloadHeader, Vec<_>>(&response, Some(1));
        let (Ok([header]), Some(_)) = (entries.as_deref(), commitments.0.first()) else {
            return self.verify_payloads(commitments, response).map(PayloadListContents::Payloads);
        };
        require(header.transaction_bytes > 0, "the header is of a payload without pieces")?;
        self.verify_envelopes(
            [(&header.envelope, header.compute_payload_hash())].into_iter(),
            commitments,
        )?;
        Ok(PayloadListContents::Header(PartialPayload(PayloadAssembly::new(header.clone())).into()))
    }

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
        let hashed_envelopes =
            envelopes.iter().map(|it| (it, Some(it.message.payload.compute_hash())));
        self.verify_envelopes(hashed_envelopes, commitments)?;
        let payloads = envelopes.iter().zip(&commitments.0).map(|(envelope, commitment)| {
            let bytes = remaining_bytes.split_to(envelope.ssz_bytes_len());
            (commitment.bid.slot, commitment.block_root, bytes)
        });
        Ok(VerifiedPayloads(payloads.collect()))
    }
}
