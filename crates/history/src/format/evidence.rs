//! The gossip messages that can hold a committee's validator indices, which take 250 KB as SSZ. Under chain version 3
//! they have the *compact* form of a chunk's rows, which takes a tenth. See `journal/compact-evidence.md`.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use cassowary_types::constants::MAX_BLOCK_BYTES;
use cassowary_types::{AttesterSlashing, Decode, Encode, Root, Rules, SignedBeaconBlock, Slot};
use ssz::DecodeError;

use super::codec::{Input, write_varint};
use super::row::{RowBatch, RowContext};
use super::{VerifyError, require};

/// The first byte of a compact message. In SSZ that is the low byte of an offset, which is 100 or 8.
const COMPACT_TAG: u8 = 0;

pub fn is_compact_message(bytes: &[u8]) -> bool {
    bytes.first() == Some(&COMPACT_TAG)
}

/// No release that lacks the compact form decodes a block with a `parent_signature`.
fn is_compact_block(block: &SignedBeaconBlock) -> bool {
    let body = &block.message.body;
    body.parent_signature.is_some() && !body.attester_slashings.is_empty()
}

fn create_context(slot: Slot, earlier_roots: &[Root]) -> RowContext<'_> {
    RowContext { slot, earlier_roots, previous_payload_hash: Root::ZERO }
}

fn read_compact<T>(
    bytes: &[u8],
    read: impl FnOnce(&mut Input) -> Result<T, VerifyError>,
) -> Result<T, DecodeError> {
    let mut input = Input(bytes.get(1..).unwrap_or_default());
    read(&mut input)
        .and_then(|value| {
            require(input.0.is_empty(), "the message has trailing bytes").map(|()| value)
        })
        .map_err(|error| DecodeError::BytesInvalid(error.to_string()))
}

/// Returns the message of `Topic::Block`. That of an invalid block may not decode.
pub fn encode_block_message(block: &SignedBeaconBlock) -> Vec<u8> {
    if !is_compact_block(block) {
        return block.as_ssz_bytes();
    }
    let (slot, parent_root) = (block.message.slot, block.message.parent_root);
    let mut output = vec![COMPACT_TAG];
    write_varint(&mut output, slot);
    parent_root.ssz_append(&mut output);
    let result = create_context(slot, &[parent_root]).write_row(&mut output, block, None);
    result.map_or_else(|_| block.as_ssz_bytes(), |()| output)
}

/// A block has only one message, so no relay can pass on an honest proposer's block in a larger form.
pub fn decode_block_message(bytes: &[u8]) -> Result<SignedBeaconBlock, DecodeError> {
    let block = match is_compact_message(bytes) {
        false => SignedBeaconBlock::from_ssz_bytes(bytes)?,
        true => read_compact(bytes, |input| {
            let (slot, parent_root) = (input.read_varint()?, input.read_root()?);
            let mut batch = RowBatch::default();
            create_context(slot, &[parent_root]).read_row(input, &mut batch)?;
            let block = batch.build_block(0)?;
            require(block.ssz_bytes_len() <= MAX_BLOCK_BYTES, "the block exceeds MAX_BLOCK_BYTES")?;
            Ok(block)
        })?,
    };
    (is_compact_block(&block) == is_compact_message(bytes))
        .then_some(block)
        .ok_or_else(|| DecodeError::BytesInvalid("the block needs the other encoding".into()))
}

/// Returns the message of `Topic::AttesterSlashing` for a node whose head has `rules`.
pub fn encode_slashing_message(slashing: &AttesterSlashing, rules: &Rules) -> Vec<u8> {
    let mut output = vec![COMPACT_TAG];
    let is_compact = rules.has_compact_evidence()
        && create_context(0, &[]).write_attester_slashing(&mut output, slashing).is_ok();
    if is_compact { output } else { slashing.as_ssz_bytes() }
}

pub fn decode_slashing_message(bytes: &[u8]) -> Result<AttesterSlashing, DecodeError> {
    match is_compact_message(bytes) {
        false => AttesterSlashing::from_ssz_bytes(bytes),
        true => read_compact(bytes, |input| create_context(0, &[]).read_attester_slashing(input)),
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions};
    use cassowary_types::Parameters;

    use super::*;

    #[test]
    fn evidence_of_a_whole_committee_takes_an_eighth_from_version_3_on() {
        for ledger_version in [2, 3] {
            let parameters = Some(Parameters::DEFAULT);
            let options = GenesisOptions { parameters, ledger_version, ..Default::default() };
            let mut builder = ChainBuilder::with_options(&options);
            let plain = builder.build_blocks(2).unwrap().remove(1).block;
            assert_eq!(encode_block_message(&plain), plain.as_ssz_bytes());
            let attester_slashings = vec![builder.build_attester_slashing(&[4])];
            let options = BlockOptions { attester_slashings, ..Default::default() };
            let mut block = SignedBeaconBlock::clone(&builder.build_block(&options).unwrap().block);
            // 31,250 of two million validators.
            let indices = Vec::from_iter((0..31_250).map(|index| index * 64 + index * index % 61));
            block.message.body.attester_slashings[0].attestation_1.attesting_indices =
                indices.try_into().unwrap();
            let slashing = &block.message.body.attester_slashings[0];

            let block_message = encode_block_message(&block);
            let slashing_message =
                encode_slashing_message(slashing, builder.get_state().get_rules());
            assert_eq!(decode_block_message(&block_message).as_ref(), Ok(&block));
            assert_eq!(decode_slashing_message(&slashing_message).as_ref(), Ok(slashing));
            for (message, ssz) in
                [(block_message, block.as_ssz_bytes()), (slashing_message, slashing.as_ssz_bytes())]
            {
                match ledger_version {
                    2 => assert_eq!(message, ssz),
                    _ => assert!(message.len() < ssz.len() / 8, "{} bytes", message.len()),
                }
            }
            assert_eq!(decode_block_message(&block.as_ssz_bytes()).is_ok(), ledger_version == 2);
        }
    }
}
