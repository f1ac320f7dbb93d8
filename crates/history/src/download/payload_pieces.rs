//! Payloads in pieces. A payload that exceeds a request's limit is answered with its `PayloadHeader`.
//! Once that is verified, each piece verifies against its roots, and any peer can send it.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::ops::Range;

use bytes::Bytes;
use cassowary_types::merkle::merkleize_bytes;
use cassowary_types::{ENVELOPE_PREFIX_BYTES, Encode, PLAIN_SHARD_DEPTH, PayloadHeader, Root};
use ssz_derive::{Decode, Encode};

use super::MIN_PIECE_BYTES;

/// An element of the response to a request for several payloads. The first SSZ offset tells the variants
/// apart, so a list of envelopes from a 0.5.3 peer is a list of entries too.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "transparent")]
pub enum PayloadEntry {
    Header(PayloadHeader),
    /// An encoded `SignedExecutionPayloadEnvelope`.
    Envelope(alloy_primitives::Bytes),
}

/// Returns the entries of the first `payloads`, each with its envelope's length, that fit `max_bytes`.
/// `read` gets whether only the header is needed. It is for the first payload alone, so a request costs at
/// most one payload's hashing.
pub fn collect_payload_entries<Key, Error>(
    payloads: impl Iterator<Item = (Key, usize)>,
    max_bytes: usize,
    mut read: impl FnMut(Key, bool) -> Result<PayloadEntry, Error>,
) -> Result<Vec<PayloadEntry>, Error> {
    let (mut entries, mut free_bytes) = (Vec::new(), max_bytes);
    for (key, length) in payloads {
        let remaining_bytes =
            free_bytes.checked_sub(length.saturating_add(ssz::BYTES_PER_LENGTH_OFFSET));
        if remaining_bytes.is_none() && !entries.is_empty() {
            break;
        }
        match read(key, remaining_bytes.is_none()) {
            Ok(entry) => entries.push(entry),
            Err(error) if entries.is_empty() => return Err(error),
            Err(_) => break,
        }
        free_bytes = remaining_bytes.unwrap_or(0);
    }
    Ok(entries)
}

/// Returns the range of piece `index` in an envelope of `envelope_bytes`, if it has that piece.
pub fn get_payload_piece_range(envelope_bytes: usize, index: u32) -> Option<Range<usize>> {
    let transaction_bytes = envelope_bytes.checked_sub(ENVELOPE_PREFIX_BYTES)?;
    let piece_bytes = PayloadHeader::get_piece_bytes(transaction_bytes as u64).max(MIN_PIECE_BYTES);
    let start = (index as usize).checked_mul(piece_bytes)?.checked_add(ENVELOPE_PREFIX_BYTES)?;
    (start < envelope_bytes).then(|| start..start.saturating_add(piece_bytes).min(envelope_bytes))
}

fn get_envelope_bytes(header: &PayloadHeader) -> usize {
    (header.transaction_bytes as usize).saturating_add(ENVELOPE_PREFIX_BYTES)
}

/// Only `verify_payload_piece` constructs one.
#[derive(Clone, Debug)]
pub struct VerifiedPayloadPiece {
    block_root: Root,
    index: u32,
    bytes: Bytes,
}

/// Returns `None` unless `bytes` is piece `index` of the payload of the well-formed `header`.
pub fn verify_payload_piece(
    header: &PayloadHeader,
    index: u32,
    bytes: Bytes,
) -> Option<VerifiedPayloadPiece> {
    let range = get_payload_piece_range(get_envelope_bytes(header), index)?;
    let subtree_bytes = PayloadHeader::get_piece_bytes(header.transaction_bytes);
    let first_root =
        range.start.saturating_sub(ENVELOPE_PREFIX_BYTES).checked_div(subtree_bytes)?;
    let height = PLAIN_SHARD_DEPTH.saturating_add(header.get_branch_depth());
    let mut subtrees = bytes.chunks(subtree_bytes).zip(header.piece_roots.get(first_root..)?);
    let is_valid = bytes.len() == range.len()
        && subtrees.all(|(subtree, root)| merkleize_bytes(subtree, height) == *root);
    is_valid.then_some(VerifiedPayloadPiece {
        block_root: header.envelope.message.beacon_block_root,
        index,
        bytes,
    })
}

/// A payload whose header is verified, and whose pieces are arriving.
#[derive(Debug)]
pub struct PayloadAssembly {
    header: PayloadHeader,
    pieces: Vec<Option<Bytes>>,
}

impl PayloadAssembly {
    /// `header` must have passed the checks of its block's bid.
    pub fn new(header: PayloadHeader) -> Self {
        let envelope_bytes = get_envelope_bytes(&header);
        let ranges = (0..=u32::MAX).map_while(|it| get_payload_piece_range(envelope_bytes, it));
        Self { header, pieces: vec![None; ranges.count()] }
    }

    pub fn get_header(&self) -> &PayloadHeader {
        &self.header
    }

    pub fn get_envelope_bytes(&self) -> usize {
        get_envelope_bytes(&self.header)
    }

    pub fn has_pieces(&self) -> bool {
        self.pieces.iter().any(Option::is_some)
    }

    pub fn is_missing(&self, index: u32) -> bool {
        matches!(self.pieces.get(index as usize), Some(None))
    }

    pub fn iter_missing_indices(&self) -> impl Iterator<Item = u32> {
        (0..self.pieces.len() as u32).filter(|index| self.is_missing(*index))
    }

    /// A piece of another block's payload is ignored.
    pub fn add_piece(&mut self, piece: VerifiedPayloadPiece) {
        let is_own = piece.block_root == self.header.envelope.message.beacon_block_root;
        if let Some(slot) = self.pieces.get_mut(piece.index as usize).filter(|_| is_own) {
            *slot = Some(piece.bytes);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.pieces.iter().all(Option::is_some)
    }

    /// Returns the encoded envelope of a complete assembly.
    pub fn encode_envelope(&self) -> Bytes {
        let mut envelope = Vec::with_capacity(self.get_envelope_bytes());
        self.header.envelope.ssz_append(&mut envelope);
        self.pieces.iter().flatten().for_each(|piece| envelope.extend_from_slice(piece));
        envelope.into()
    }
}

/// An assembly is stale once this many headers and pieces of others have arrived since its last.
const STALE_RESPONSE_COUNT: u64 = 32;

/// A bounded number of assemblies, the oldest first.
#[derive(Debug)]
pub struct PayloadAssemblies<Key> {
    max_count: usize,
    /// Each with the value of `response_count` at its last piece or its header.
    entries: Vec<(Key, PayloadAssembly, u64)>,
    response_count: u64,
}

impl<Key: PartialEq> PayloadAssemblies<Key> {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, entries: Vec::new(), response_count: 0 }
    }

    pub fn get(&self, key: &Key) -> Option<&PayloadAssembly> {
        self.iter().find(|(other, _)| *other == key).map(|(_, assembly)| assembly)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Key, &PayloadAssembly)> {
        self.entries.iter().map(|(key, assembly, _)| (key, assembly))
    }

    pub fn retain(&mut self, is_needed: impl Fn(&Key) -> bool) {
        self.entries.retain(|(key, ..)| is_needed(key));
    }

    /// Returns whether it starts an assembly. At the limit it only replaces a stale one, or the payloads of
    /// several peers could replace each other without end.
    pub fn add_header(&mut self, key: Key, header: PayloadHeader) -> bool {
        self.response_count = self.response_count.saturating_add(1);
        if self.entries.len() >= self.max_count && self.get(&key).is_none() {
            let min_count = self.response_count.saturating_sub(STALE_RESPONSE_COUNT);
            self.entries.retain(|(.., last_count)| *last_count >= min_count);
        }
        let is_added = self.entries.len() < self.max_count && self.get(&key).is_none();
        if is_added {
            self.entries.push((key, PayloadAssembly::new(header), self.response_count));
        }
        is_added
    }

    /// Returns the envelope if `piece` completes it.
    pub fn add_piece(&mut self, key: &Key, piece: VerifiedPayloadPiece) -> Option<Bytes> {
        let index = self.entries.iter().position(|(other, ..)| other == key)?;
        let (_, assembly, last_count) = self.entries.get_mut(index)?;
        self.response_count = self.response_count.saturating_add(1);
        *last_count = self.response_count;
        assembly.add_piece(piece);
        assembly.is_complete().then(|| self.entries.remove(index).1.encode_envelope())
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::constants::MAX_PAYLOAD_BYTES;
    use cassowary_types::{
        ExecutionPayload, ExecutionPayloadEnvelope, SignedExecutionPayloadEnvelope, VariableList,
    };

    use super::*;
    use crate::download::MAX_PIECE_RESPONSE_BYTES;

    fn build_envelope(length: usize) -> Bytes {
        let bytes = (0..length).map(|index| (index % 251) as u8).collect();
        let transactions = VariableList::new(bytes).unwrap();
        let payload = ExecutionPayload { parent_hash: Root::ZERO, slot: 9, transactions };
        let message =
            ExecutionPayloadEnvelope { payload, builder_index: 3, beacon_block_root: Root::ZERO };
        SignedExecutionPayloadEnvelope { message, signature: Default::default() }.encode().into()
    }

    #[test]
    fn pieces_verify_alone_and_yield_the_envelope_in_any_order() {
        for length in [0, 1, MIN_PIECE_BYTES, MIN_PIECE_BYTES + 1, 5_000_001, MAX_PAYLOAD_BYTES] {
            let envelope = build_envelope(length);
            let header = PayloadHeader::from_envelope_bytes(&envelope).unwrap();
            let mut assembly = PayloadAssembly::new(header.clone());
            let indices = Vec::from_iter(assembly.iter_missing_indices());
            for &index in indices.iter().rev() {
                assert!(!assembly.is_complete());
                let piece = envelope.slice(get_payload_piece_range(envelope.len(), index).unwrap());
                assert!(piece.len() < MAX_PIECE_RESPONSE_BYTES);
                let mut flipped = piece.to_vec();
                *flipped.last_mut().unwrap() ^= 1;
                let padded = [&piece[..], &[0]].concat();
                for forgery in [flipped.into(), padded.into(), piece.slice(1..), Bytes::new()] {
                    assert!(verify_payload_piece(&header, index, forgery).is_none(), "{length}");
                }
                assert!(verify_payload_piece(&header, index + 1, piece.clone()).is_none());
                assembly.add_piece(verify_payload_piece(&header, index, piece).unwrap());
            }
            assert!(assembly.is_complete());
            assert!(assembly.encode_envelope() == envelope, "{length}");
        }
    }

    #[test]
    fn further_header_replaces_only_an_assembly_that_gets_no_pieces() {
        let envelope = build_envelope(3 * MIN_PIECE_BYTES);
        let header = PayloadHeader::from_envelope_bytes(&envelope).unwrap();
        let piece = envelope.slice(get_payload_piece_range(envelope.len(), 0).unwrap());
        let piece = verify_payload_piece(&header, 0, piece).unwrap();
        let mut assemblies = PayloadAssemblies::new(2);
        assert!(assemblies.add_header("stale", header.clone()));
        assert!(assemblies.add_header("active", header.clone()));
        let attempt_count = (1..100).find(|_| {
            assemblies.add_piece(&"active", piece.clone());
            assemblies.add_header("new", header.clone())
        });
        assert_eq!(attempt_count, Some(STALE_RESPONSE_COUNT / 2));
        assert!(assemblies.iter().map(|(key, _)| *key).eq(["active", "new"]));
    }

    #[test]
    fn list_fits_its_limit_and_has_a_header_only_for_its_first_payload() {
        let list_headers = |lengths: &[usize]| {
            let mut are_headers = Vec::new();
            let payloads = lengths.iter().map(|length| (build_envelope(*length), length + 188));
            let entries = collect_payload_entries(payloads, 10_000, |envelope, is_header| {
                are_headers.push(is_header);
                Ok::<_, ()>(match PayloadHeader::from_envelope_bytes(&envelope) {
                    Some(header) if is_header => PayloadEntry::Header(header),
                    _ => PayloadEntry::Envelope(envelope.into()),
                })
            });
            let (bytes, entries) = entries.map(|it| (it.as_ssz_bytes(), it)).unwrap();
            assert!(bytes.len() <= 10_000);
            assert_eq!(ssz::Decode::from_ssz_bytes(&bytes), Ok(entries));
            are_headers
        };
        assert_eq!(list_headers(&[4808, 4808, 0]), [false, false]);
        assert_eq!(list_headers(&[4808, 4809, 0]), [false]);
        assert_eq!(list_headers(&[9809, 0]), [true]);
    }
}
