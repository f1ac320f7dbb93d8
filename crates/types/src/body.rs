//! The body of a block. One without `operations` and `parent_signature` has the encodings and the root of chain
//! version 1.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use serde::{Deserialize, Serialize};
use ssz::{BYTES_PER_LENGTH_OFFSET, Decode, DecodeError, Encode, SszDecoderBuilder, SszEncoder};
use ssz_types::VariableList;
use tree_hash::{PackedEncoding, TreeHash, TreeHashType};

use crate::constants::{
    MaxAttestations, MaxAttesterSlashings, MaxPayloadAttestations, MaxProposerSlashings,
};
use crate::hash::hash_pair;
use crate::merkle::merkleize;
use crate::{
    Attestation, AttesterSlashing, OperationList, PayloadAttestation, ProposerSlashing, Root,
    Rules, Signature, SignedExecutionPayloadBid, SyncAggregate,
};

/// The SSZ length of the four fixed-size fields.
const FIXED_FIELD_BYTES: usize = 504;
/// The first SSZ offset of a body whose last field is `payload_attestations`, `operations` or `parent_signature`.
const SHORT_PREFIX_BYTES: usize = FIXED_FIELD_BYTES + 4 * BYTES_PER_LENGTH_OFFSET;
const LONG_PREFIX_BYTES: usize = SHORT_PREFIX_BYTES + BYTES_PER_LENGTH_OFFSET;
const FULL_PREFIX_BYTES: usize = LONG_PREFIX_BYTES + size_of::<Signature>();

/// The four fixed-size fields are the left half of the Merkle tree, so one root for the right
/// half completes a proof of any of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeaconBlockBody {
    pub signed_execution_payload_bid: SignedExecutionPayloadBid,
    /// Signs the parent block's root.
    pub sync_aggregate: SyncAggregate,
    pub randao_reveal: Signature,
    pub graffiti: Root,
    pub proposer_slashings: VariableList<ProposerSlashing, MaxProposerSlashings>,
    pub attester_slashings: VariableList<AttesterSlashing, MaxAttesterSlashings>,
    pub attestations: VariableList<Attestation, MaxAttestations>,
    /// PTC votes on the parent block's payload.
    pub payload_attestations: VariableList<PayloadAttestation, MaxPayloadAttestations>,
    /// Empty in chain version 1. The field is in no encoding and no root if it is empty.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub operations: OperationList,
    /// The parent block's signature, which no other root covers. It is optional from chain version 3 on, and in no
    /// encoding and no root if it is `None`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent_signature: Option<Signature>,
}

impl BeaconBlockBody {
    pub fn has_slashing(&self) -> bool {
        !self.proposer_slashings.is_empty() || !self.attester_slashings.is_empty()
    }

    /// Returns leaf 7 of the tree, in which `operations` and then `parent_signature` nest beside the PTC votes. The
    /// shapes cannot collide: the right child of a list's root is its length, and that of a signature's is a hash.
    pub fn combine_last_leaf(&self, payload_attestations_root: Root) -> Root {
        let operations_root =
            (!self.operations.is_empty()).then(|| self.operations.tree_hash_root());
        let signature_root = self.parent_signature.as_ref().map(TreeHash::tree_hash_root);
        operations_root.into_iter().chain(signature_root).fold(payload_attestations_root, hash_pair)
    }

    pub fn compute_last_leaf(&self) -> Root {
        self.combine_last_leaf(self.payload_attestations.tree_hash_root())
    }

    /// Returns whether the body has only fields of `rules`. An earlier release cannot decode the others.
    pub fn has_encoding_of(&self, rules: &Rules) -> bool {
        (self.operations.is_empty() || rules.has_ledger())
            && (self.parent_signature.is_none() || rules.allows_parent_signature())
    }

    fn get_prefix_bytes(&self) -> usize {
        match (self.parent_signature, self.operations.is_empty()) {
            (Some(_), _) => FULL_PREFIX_BYTES,
            (None, false) => LONG_PREFIX_BYTES,
            (None, true) => SHORT_PREFIX_BYTES,
        }
    }
}

impl TreeHash for BeaconBlockBody {
    fn tree_hash_type() -> TreeHashType {
        TreeHashType::Container
    }

    fn tree_hash_packed_encoding(&self) -> PackedEncoding {
        unreachable!("a container is never packed")
    }

    fn tree_hash_packing_factor() -> usize {
        unreachable!("a container is never packed")
    }

    fn tree_hash_root(&self) -> Root {
        let leaves = [
            self.signed_execution_payload_bid.tree_hash_root(),
            self.sync_aggregate.tree_hash_root(),
            self.randao_reveal.tree_hash_root(),
            self.graffiti,
            self.proposer_slashings.tree_hash_root(),
            self.attester_slashings.tree_hash_root(),
            self.attestations.tree_hash_root(),
            self.compute_last_leaf(),
        ];
        merkleize(&leaves, 3)
    }
}

impl Encode for BeaconBlockBody {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn ssz_bytes_len(&self) -> usize {
        let lengths = [
            self.get_prefix_bytes(),
            self.proposer_slashings.ssz_bytes_len(),
            self.attester_slashings.ssz_bytes_len(),
            self.attestations.ssz_bytes_len(),
            self.payload_attestations.ssz_bytes_len(),
            self.operations.ssz_bytes_len(),
        ];
        lengths.iter().sum()
    }

    fn ssz_append(&self, buffer: &mut Vec<u8>) {
        let mut encoder = SszEncoder::container(buffer, self.get_prefix_bytes());
        encoder.append(&self.signed_execution_payload_bid);
        encoder.append(&self.sync_aggregate);
        encoder.append(&self.randao_reveal);
        encoder.append(&self.graffiti);
        encoder.append(&self.proposer_slashings);
        encoder.append(&self.attester_slashings);
        encoder.append(&self.attestations);
        encoder.append(&self.payload_attestations);
        if self.get_prefix_bytes() > SHORT_PREFIX_BYTES {
            encoder.append(&self.operations);
        }
        self.parent_signature.iter().for_each(|signature| encoder.append(signature));
        encoder.finalize();
    }
}

impl Decode for BeaconBlockBody {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn from_ssz_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let first_offset = ssz::read_offset(bytes.get(FIXED_FIELD_BYTES..).unwrap_or_default())?;
        let has_parent_signature = first_offset == FULL_PREFIX_BYTES;
        let has_operations = has_parent_signature || first_offset == LONG_PREFIX_BYTES;
        let mut builder = SszDecoderBuilder::new(bytes);
        builder.register_type::<SignedExecutionPayloadBid>()?;
        builder.register_type::<SyncAggregate>()?;
        builder.register_type::<Signature>()?;
        builder.register_type::<Root>()?;
        for _ in 0..if has_operations { 5 } else { 4 } {
            builder.register_anonymous_variable_length_item()?;
        }
        if has_parent_signature {
            builder.register_type::<Signature>()?;
        }
        let mut decoder = builder.build()?;
        let body = Self {
            signed_execution_payload_bid: decoder.decode_next()?,
            sync_aggregate: decoder.decode_next()?,
            randao_reveal: decoder.decode_next()?,
            graffiti: decoder.decode_next()?,
            proposer_slashings: decoder.decode_next()?,
            attester_slashings: decoder.decode_next()?,
            attestations: decoder.decode_next()?,
            payload_attestations: decoder.decode_next()?,
            operations: if has_operations { decoder.decode_next()? } else { Default::default() },
            parent_signature: has_parent_signature.then(|| decoder.decode_next()).transpose()?,
        };
        if body.get_prefix_bytes() != first_offset {
            return Err(DecodeError::BytesInvalid("operations is present but empty".into()));
        }
        Ok(body)
    }
}

#[cfg(test)]
mod tests {
    use typenum::Unsigned;

    use super::*;
    use crate::constants::{MAX_BLOCK_BYTES, MaxDeposits, MaxOperations, MaxSubjects};
    use crate::*;

    fn create_operation(action: Action) -> SignedOperation {
        let message = Operation::from_subjects(action, 7);
        SignedOperation { message, signature: Signature::default() }
    }

    fn fill_list<T: Clone, N: Unsigned>(item: T) -> VariableList<T, N> {
        VariableList::new(vec![item; N::USIZE]).unwrap()
    }

    #[test]
    fn body_has_one_encoding_with_and_without_operations() {
        let mut body = BeaconBlockBody::default();
        let (short_bytes, short_root) = (body.as_ssz_bytes(), body.tree_hash_root());
        assert_eq!(short_bytes.len(), SHORT_PREFIX_BYTES);
        assert!(serde_json::to_value(&body).unwrap().get("operations").is_none());

        let subjects = Subjects::new(Role::Validator, [3, 5]).unwrap();
        body.operations.push(create_operation(Action::Exit(subjects))).unwrap();
        let bytes = body.as_ssz_bytes();
        assert_eq!(bytes.len(), body.ssz_bytes_len());
        assert_eq!(BeaconBlockBody::from_ssz_bytes(&bytes).unwrap(), body);
        assert_ne!(body.tree_hash_root(), short_root);
        let json = serde_json::to_value(&body).unwrap();
        assert_eq!(json["operations"][0]["message"]["action"]["type"], "exit");
        assert_eq!(serde_json::from_value::<BeaconBlockBody>(json).unwrap(), body);
        assert!(BeaconBlockBody::from_ssz_bytes(&bytes[..LONG_PREFIX_BYTES]).is_err());
    }

    #[test]
    fn parent_signature_changes_the_encodings_and_the_root_of_any_body() {
        let subjects = Subjects::new(Role::Validator, [3]).unwrap();
        let mut roots = std::collections::HashSet::new();
        for operations in [vec![], vec![create_operation(Action::Exit(subjects))]] {
            for byte in [None, Some(0), Some(1)] {
                let body = BeaconBlockBody {
                    operations: operations.clone().try_into().unwrap(),
                    parent_signature: byte.map(|byte| Signature([byte; 96].into())),
                    ..Default::default()
                };
                let bytes = body.as_ssz_bytes();
                assert_eq!(bytes.len(), body.ssz_bytes_len());
                assert_eq!(BeaconBlockBody::from_ssz_bytes(&bytes).unwrap(), body);
                let json = serde_json::to_value(&body).unwrap();
                assert_eq!(json.get("parent_signature").is_some(), byte.is_some());
                assert_eq!(serde_json::from_value::<BeaconBlockBody>(json).unwrap(), body);
                assert!(roots.insert(body.tree_hash_root()));
            }
        }
    }

    #[test]
    fn largest_valid_block_fits_max_block_bytes() {
        let (data, signature, key) = Default::default();
        let vote = IndexedAttestation { attesting_indices: fill_list(0), data, signature };
        let aggregation_bits = BitList::with_capacity(32_768).unwrap();
        let deposit = Deposit { key, amount: 0, proof: signature };
        let mut operations = fill_list(create_operation(Action::RegisterBuilder(deposit)));
        let subjects = Subjects::new(Role::Validator, 0..MaxSubjects::U64).unwrap();
        operations[0] = create_operation(Action::SetOwner(OwnerChange { owner: key, subjects }));
        let deposits = fill_list::<_, MaxDeposits>(deposit);
        operations[MaxOperations::USIZE - 1] =
            create_operation(Action::Deposit(Deposits { deposits }));
        let mut block = SignedBeaconBlock::default();
        block.message.body = BeaconBlockBody {
            proposer_slashings: fill_list(ProposerSlashing {
                signed_header_1: Default::default(),
                signed_header_2: Default::default(),
            }),
            attester_slashings: fill_list(AttesterSlashing {
                attestation_1: vote.clone(),
                attestation_2: vote,
            }),
            attestations: fill_list(Attestation {
                first_position: 0,
                aggregation_bits,
                data,
                signature,
            }),
            payload_attestations: fill_list(PayloadAttestation {
                aggregation_bits: SeatBits::new(),
                data: Default::default(),
                signature,
            }),
            operations,
            parent_signature: Some(signature),
            ..Default::default()
        };
        assert!(block.ssz_bytes_len() <= MAX_BLOCK_BYTES);
    }
}
