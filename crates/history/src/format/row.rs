//! The encoding of one signed block within a chunk.
//!
//! A row omits what the chunk's layout implies, refers to the roots of earlier blocks by distance,
//! and Rice-codes bitfields. It starts with its payload hash, which the next row may imply.
//!
//! One format serves all chain versions. What later versions add is announced by values of two counts that version 1
//! does not use, so a row without it has the same bytes in all.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::ops::Range;

use cassowary_types::constants::{
    MAX_BLOCK_BYTES, MAX_LIST_LENGTH, MAX_VALIDATOR_COUNT, MaxAttestations, MaxAttesterSlashings,
    MaxCommitteeSize, MaxPayloadAttestations, MaxProposerSlashings,
};
use cassowary_types::{
    Attestation, AttestationData, AttesterSlashing, BitList, Checkpoint, Decode, Encode,
    IndexedAttestation, PayloadAttestation, PayloadAttestationData, Root, SeatBits, Signature,
    SignedBeaconBlock, Slot, VariableList, get_epoch,
};
use typenum::Unsigned;

use super::bitfield::{Word, write_bitfield, write_positions, write_relative_bitfield};
use super::codec::{Input, write_varint};
use super::{VerifyError, get_checked, require};

/// Added to the count of attester slashings in a row with ledger operations.
const OPERATIONS_FLAG: usize = MaxAttesterSlashings::USIZE + 1;
/// Added to that count in a row whose `parent_signature` follows it.
const LITERAL_SIGNATURE_FLAG: usize = 2 * OPERATIONS_FLAG;
/// Added to that count instead, if `parent_signature` is the signature of the previous row of the group.
const IMPLIED_SIGNATURE_FLAG: usize = 4 * OPERATIONS_FLAG;
const _: () = assert!(OPERATIONS_FLAG.is_power_of_two());
/// Added to the count of a slashing's indices for each further `MAX_VALIDATOR_COUNT` that they span.
const SPAN_FACTOR: usize = MaxCommitteeSize::USIZE + 1;

/// Returns by how many times `MAX_VALIDATOR_COUNT` the increasing `indices` exceed it.
fn count_further_spans(indices: &[u64]) -> usize {
    indices.last().map_or(0, |index| *index as usize / MAX_VALIDATOR_COUNT)
}

fn get_span_length(further_span_count: usize) -> usize {
    further_span_count.saturating_add(1).saturating_mul(MAX_VALIDATOR_COUNT)
}

/// What a row's encoding depends on.
#[derive(Clone, Copy)]
pub(super) struct RowContext<'a> {
    pub slot: Slot,
    /// The roots of the preceding header and the chunk's earlier blocks. The last is the parent's.
    pub earlier_roots: &'a [Root],
    /// The payload hash of the previous row, or zero for the first.
    pub previous_payload_hash: Root,
}

/// The decoded rows of one group, whose votes are in shared vectors, so that a block needs no allocation.
#[derive(Default)]
pub(super) struct RowBatch {
    /// Without their attestations and payload attestations.
    pub blocks: Vec<SignedBeaconBlock>,
    pub attestation_ranges: Vec<Range<usize>>,
    pub payload_attestation_ranges: Vec<Range<usize>>,
    pub attestations: Vec<AttestationRow>,
    pub payload_attestations: Vec<PayloadAttestation>,
    pub bitfields: Vec<Word>,
    /// As they are encoded, so that records copy them.
    pub sync_bits: Vec<u8>,
    pub sync_bits_ranges: Vec<Range<usize>>,
    scratch: Vec<Word>,
}

impl RowBatch {
    /// Removes all rows and keeps the allocations.
    pub fn clear(&mut self) {
        self.blocks.clear();
        self.attestation_ranges.clear();
        self.payload_attestation_ranges.clear();
        self.attestations.clear();
        self.payload_attestations.clear();
        self.bitfields.clear();
        self.sync_bits.clear();
        self.sync_bits_ranges.clear();
    }

    /// Returns the complete block at `index`.
    pub fn build_block(&self, index: usize) -> Result<SignedBeaconBlock, VerifyError> {
        let range = get_checked(&self.attestation_ranges, index)?.clone();
        let attestations = get_checked(&self.attestations, range)?.iter().map(|row| {
            // SSZ ends a bit list with a set bit.
            let mut bytes =
                get_checked(&self.bitfields, row.bitfield.clone())?.as_flattened().to_vec();
            let last_bits = bytes.get(row.bit_count / 8).copied().unwrap_or(0);
            bytes.truncate(row.bit_count / 8);
            bytes.push(last_bits | 1 << (row.bit_count % 8));
            Ok(Attestation {
                first_position: row.first_position,
                aggregation_bits: BitList::from_ssz_bytes(&bytes)?,
                data: row.data,
                signature: row.signature,
            })
        });
        let mut block = get_checked(&self.blocks, index)?.clone();
        let body = &mut block.message.body;
        body.attestations = build_list(attestations.collect::<Result<_, VerifyError>>()?)?;
        let range = get_checked(&self.payload_attestation_ranges, index)?.clone();
        body.payload_attestations =
            build_list(get_checked(&self.payload_attestations, range)?.to_vec())?;
        Ok(block)
    }
}

pub(super) struct AttestationRow {
    pub first_position: u64,
    pub bit_count: usize,
    /// A range of `RowBatch::bitfields`.
    pub bitfield: Range<usize>,
    pub data: AttestationData,
    pub signature: Signature,
}

fn build_list<T, Limit: Unsigned>(items: Vec<T>) -> Result<VariableList<T, Limit>, VerifyError> {
    VariableList::new(items).map_err(|_| VerifyError::Invalid("a list exceeds its limit"))
}

pub(super) fn write_seat_bits(output: &mut Vec<u8>, bits: &SeatBits) {
    write_bitfield(output, bits.as_slice(), bits.len());
}

pub(super) fn read_seat_bits(input: &mut Input) -> Result<SeatBits, VerifyError> {
    let mut words = [Word::default(); 8];
    input.read_bitfield(&mut words, SeatBits::capacity())?;
    Ok(SeatBits::from_ssz_bytes(words.as_flattened())?)
}

/// Writes `root` as its distance from the end of `known_roots`, or as zero and a literal.
pub(super) fn write_root(output: &mut Vec<u8>, root: Root, known_roots: &[Root]) {
    let distance = known_roots.iter().rev().position(|known_root| *known_root == root);
    write_varint(output, distance.map_or(0, |distance| (distance as u64).saturating_add(1)));
    if distance.is_none() {
        output.extend_from_slice(&root.0);
    }
}

pub(super) fn read_root(input: &mut Input, known_roots: &[Root]) -> Result<Root, VerifyError> {
    let distance = input.read_count(known_roots.len())?;
    if let Some(root) = known_roots.get(known_roots.len().wrapping_sub(distance)) {
        return Ok(*root);
    }
    let root = input.read_root()?;
    require(!known_roots.contains(&root), "a known root is written as a literal")?;
    Ok(root)
}

impl RowContext<'_> {
    pub fn get_parent_root(&self) -> Root {
        self.earlier_roots.last().copied().unwrap_or_default()
    }

    /// `previous_block` is that of the previous row, if it is in the same group.
    pub fn write_row(
        &self,
        output: &mut Vec<u8>,
        signed_block: &SignedBeaconBlock,
        previous_block: Option<&SignedBeaconBlock>,
    ) -> Result<(), VerifyError> {
        let (block, body) = (&signed_block.message, &signed_block.message.body);
        let bid = block.get_bid();
        require(block.parent_root == self.get_parent_root(), "the blocks are not a chain")?;
        require(
            (bid.slot, bid.parent_block_root) == (block.slot, block.parent_root),
            "a bid is for another slot or parent",
        )?;
        output.extend_from_slice(&bid.payload_hash.0);
        write_root(output, bid.parent_payload_hash, &[self.previous_payload_hash]);
        write_varint(output, bid.builder_index.wrapping_add(1));
        write_varint(output, bid.value);
        body.signed_execution_payload_bid.signature.ssz_append(output);
        write_varint(output, block.proposer_index);
        output.extend_from_slice(&block.state_root.0);
        signed_block.signature.ssz_append(output);
        write_seat_bits(output, &body.sync_aggregate.sync_committee_bits);
        body.sync_aggregate.sync_committee_signature.ssz_append(output);
        body.randao_reveal.ssz_append(output);
        write_root(output, body.graffiti, &[Root::ZERO]);

        write_varint(output, body.proposer_slashings.len() as u64);
        body.proposer_slashings.ssz_append(output);
        let operations_flag = if body.operations.is_empty() { 0 } else { OPERATIONS_FLAG };
        let previous_signature = previous_block.map(|block| block.signature);
        let literal_signature = body.parent_signature.filter(|it| Some(*it) != previous_signature);
        let signature_flag = match (literal_signature, body.parent_signature) {
            (Some(_), _) => LITERAL_SIGNATURE_FLAG,
            (None, Some(_)) => IMPLIED_SIGNATURE_FLAG,
            (None, None) => 0,
        };
        write_varint(
            output,
            (body.attester_slashings.len() | operations_flag | signature_flag) as u64,
        );
        literal_signature.iter().for_each(|signature| signature.ssz_append(output));
        if operations_flag != 0 {
            write_varint(output, body.operations.ssz_bytes_len() as u64);
            body.operations.ssz_append(output);
        }
        for slashing in &body.attester_slashings {
            self.write_attester_slashing(output, slashing)?;
        }
        write_varint(output, body.attestations.len() as u64);
        for attestation in &body.attestations {
            let bits = &attestation.aggregation_bits;
            write_varint(output, attestation.first_position);
            write_varint(output, bits.len() as u64);
            self.write_attestation_data(output, &attestation.data);
            let get_voters = |votes: &Attestation| {
                (votes.data.slot, votes.first_position, votes.aggregation_bits.len())
            };
            match (previous_block.iter().flat_map(|block| &block.message.body.attestations))
                .find(|votes| get_voters(votes) == get_voters(attestation))
            {
                Some(votes) => write_relative_bitfield(
                    output,
                    bits.as_slice(),
                    votes.aggregation_bits.as_slice(),
                    bits.len(),
                ),
                None => write_bitfield(output, bits.as_slice(), bits.len()),
            }
            attestation.signature.ssz_append(output);
        }
        write_varint(output, body.payload_attestations.len() as u64);
        for attestation in &body.payload_attestations {
            write_seat_bits(output, &attestation.aggregation_bits);
            write_root(output, attestation.data.beacon_block_root, self.earlier_roots);
            write_varint(output, self.slot.wrapping_sub(attestation.data.slot));
            write_varint(output, attestation.data.payload_present.into());
            attestation.signature.ssz_append(output);
        }
        Ok(())
    }

    /// Reads the start of a row: everything but the block's operations. Also returns the encoded sync bits.
    pub fn read_fixed_fields<'a>(
        &self,
        input: &mut Input<'a>,
    ) -> Result<(SignedBeaconBlock, &'a [u8]), VerifyError> {
        let mut signed_block = SignedBeaconBlock::default();
        let block = &mut signed_block.message;
        let signed_bid = &mut block.body.signed_execution_payload_bid;
        (block.slot, block.parent_root) = (self.slot, self.get_parent_root());
        (signed_bid.message.slot, signed_bid.message.parent_block_root) =
            (block.slot, block.parent_root);
        signed_bid.message.payload_hash = input.read_root()?;
        signed_bid.message.parent_payload_hash = read_root(input, &[self.previous_payload_hash])?;
        signed_bid.message.builder_index = input.read_varint()?.wrapping_sub(1);
        signed_bid.message.value = input.read_varint()?;
        signed_bid.signature = input.read_signature()?;
        block.proposer_index = input.read_varint()?;
        block.state_root = input.read_root()?;
        signed_block.signature = input.read_signature()?;
        let sync_start = input.0;
        block.body.sync_aggregate.sync_committee_bits = read_seat_bits(input)?;
        let sync_bits = get_checked(sync_start, ..sync_start.len().saturating_sub(input.0.len()))?;
        block.body.sync_aggregate.sync_committee_signature = input.read_signature()?;
        block.body.randao_reveal = input.read_signature()?;
        block.body.graffiti = read_root(input, &[Root::ZERO])?;
        Ok((signed_block, sync_bits))
    }

    /// Appends one row to `batch`, which holds the earlier rows of its group.
    pub fn read_row(&self, input: &mut Input, batch: &mut RowBatch) -> Result<(), VerifyError> {
        let (mut block, sync_bits) = self.read_fixed_fields(input)?;
        let first_index = batch.sync_bits.len();
        batch.sync_bits.extend_from_slice(sync_bits);
        batch.sync_bits_ranges.push(first_index..batch.sync_bits.len());
        let body = &mut block.message.body;
        let slashings =
            (0..input.read_count(MaxProposerSlashings::USIZE)?).map(|_| input.read_ssz());
        body.proposer_slashings = build_list(slashings.collect::<Result<_, _>>()?)?;
        let flagged_count =
            input.read_count(const { IMPLIED_SIGNATURE_FLAG + LITERAL_SIGNATURE_FLAG - 1 })?;
        let previous_signature = batch.blocks.last().map(|block| block.signature);
        if flagged_count & IMPLIED_SIGNATURE_FLAG != 0 {
            require(previous_signature.is_some(), "the first row implies its parent_signature")?;
            body.parent_signature = previous_signature;
        } else if flagged_count & LITERAL_SIGNATURE_FLAG != 0 {
            body.parent_signature = Some(input.read_signature()?);
            require(
                body.parent_signature != previous_signature,
                "an implied parent_signature is written as a literal",
            )?;
        }
        if flagged_count & OPERATIONS_FLAG != 0 {
            let length = input.read_count(MAX_BLOCK_BYTES)?;
            body.operations = Decode::from_ssz_bytes(input.read_bytes(length)?)?;
            require(!body.operations.is_empty(), "a row announces operations and has none")?;
        }
        let slashings =
            (0..flagged_count % OPERATIONS_FLAG).map(|_| self.read_attester_slashing(input));
        body.attester_slashings = build_list(slashings.collect::<Result<_, VerifyError>>()?)?;
        batch.blocks.push(block);

        let first_index = batch.attestations.len();
        for _ in 0..input.read_count(MaxAttestations::USIZE)? {
            self.read_attestation(input, batch)?;
        }
        batch.attestation_ranges.push(first_index..batch.attestations.len());

        let first_index = batch.payload_attestations.len();
        for _ in 0..input.read_count(MaxPayloadAttestations::USIZE)? {
            batch.payload_attestations.push(PayloadAttestation {
                aggregation_bits: read_seat_bits(input)?,
                data: PayloadAttestationData {
                    beacon_block_root: read_root(input, self.earlier_roots)?,
                    slot: self.slot.wrapping_sub(input.read_varint()?),
                    payload_present: input.read_flag()?,
                },
                signature: input.read_signature()?,
            });
        }
        batch.payload_attestation_ranges.push(first_index..batch.payload_attestations.len());
        Ok(())
    }

    fn read_attestation(&self, input: &mut Input, batch: &mut RowBatch) -> Result<(), VerifyError> {
        let first_position = input.read_varint()?;
        let bit_count = input.read_count(MaxCommitteeSize::USIZE)?;
        let data = self.read_attestation_data(input)?;
        let previous_range = batch.attestation_ranges.last().cloned().unwrap_or_default();
        let reference = get_checked(&batch.attestations, previous_range)?.iter().find(|votes| {
            (votes.data.slot, votes.first_position, votes.bit_count)
                == (data.slot, first_position, bit_count)
        });
        let first_index = batch.bitfields.len();
        let bitfield = first_index..first_index.saturating_add(bit_count.div_ceil(64));
        batch.bitfields.resize(bitfield.end, Word::default());
        let (earlier_words, words) = batch.bitfields.split_at_mut(bitfield.start);
        match reference {
            Some(votes) => {
                let reference = get_checked(earlier_words, votes.bitfield.clone())?.as_flattened();
                input.read_relative_bitfield(words, reference, bit_count, &mut batch.scratch)?
            }
            None => input.read_bitfield(words, bit_count)?,
        }
        let signature = input.read_signature()?;
        batch.attestations.push(AttestationRow {
            first_position,
            bit_count,
            bitfield,
            data,
            signature,
        });
        Ok(())
    }

    fn write_attestation_data(&self, output: &mut Vec<u8>, data: &AttestationData) {
        write_varint(output, self.slot.wrapping_sub(data.slot));
        write_varint(output, data.payload_present.into());
        write_root(output, data.beacon_block_root, self.earlier_roots);
        for checkpoint in [data.source, data.target] {
            write_varint(output, get_epoch(self.slot).wrapping_sub(checkpoint.epoch));
            write_root(output, checkpoint.root, self.earlier_roots);
        }
    }

    fn read_checkpoint(&self, input: &mut Input) -> Result<Checkpoint, VerifyError> {
        let epoch = get_epoch(self.slot).wrapping_sub(input.read_varint()?);
        Ok(Checkpoint { epoch, root: read_root(input, self.earlier_roots)? })
    }

    fn read_attestation_data(&self, input: &mut Input) -> Result<AttestationData, VerifyError> {
        Ok(AttestationData {
            slot: self.slot.wrapping_sub(input.read_varint()?),
            payload_present: input.read_flag()?,
            beacon_block_root: read_root(input, self.earlier_roots)?,
            source: self.read_checkpoint(input)?,
            target: self.read_checkpoint(input)?,
        })
    }

    pub fn write_attester_slashing(
        &self,
        output: &mut Vec<u8>,
        slashing: &AttesterSlashing,
    ) -> Result<(), VerifyError> {
        self.write_indexed_attestation(output, &slashing.attestation_1)?;
        self.write_indexed_attestation(output, &slashing.attestation_2)
    }

    pub fn read_attester_slashing(
        &self,
        input: &mut Input,
    ) -> Result<AttesterSlashing, VerifyError> {
        Ok(AttesterSlashing {
            attestation_1: self.read_indexed_attestation(input)?,
            attestation_2: self.read_indexed_attestation(input)?,
        })
    }

    fn write_indexed_attestation(
        &self,
        output: &mut Vec<u8>,
        attestation: &IndexedAttestation,
    ) -> Result<(), VerifyError> {
        let indices = &attestation.attesting_indices;
        require(
            indices.is_sorted_by(|left, right| left < right)
                && indices.iter().all(|index| *index < MAX_LIST_LENGTH as u64),
            "attesting_indices are not increasing validator indices",
        )?;
        let span_count = count_further_spans(indices);
        write_varint(
            output,
            span_count.saturating_mul(SPAN_FACTOR).saturating_add(indices.len()) as u64,
        );
        let positions = indices.iter().map(|index| *index as usize);
        write_positions(output, positions, indices.len(), get_span_length(span_count));
        self.write_attestation_data(output, &attestation.data);
        attestation.signature.ssz_append(output);
        Ok(())
    }

    fn read_indexed_attestation(
        &self,
        input: &mut Input,
    ) -> Result<IndexedAttestation, VerifyError> {
        const MAX_CODE: usize = MAX_LIST_LENGTH / MAX_VALIDATOR_COUNT * SPAN_FACTOR - 1;
        let code = input.read_count(MAX_CODE)?;
        let (span_count, count) = (code / SPAN_FACTOR, code % SPAN_FACTOR);
        let mut indices = Vec::with_capacity(count);
        input.read_positions(count, get_span_length(span_count), |index| {
            indices.push(index as u64)
        })?;
        require(count_further_spans(&indices) == span_count, "the span of indices is not minimal")?;
        Ok(IndexedAttestation {
            attesting_indices: build_list(indices)?,
            data: self.read_attestation_data(input)?,
            signature: input.read_signature()?,
        })
    }
}
