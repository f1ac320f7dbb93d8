//! The signatures of finalized blocks, which their own roots omit. See `journal/parent-signature.md`.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use cassowary_types::{Root, Signature, SignatureSet, SignedBeaconBlock, Slot};

use super::{HistoryAnchor, VerifyError, require};

struct SignedRoot {
    slot: Slot,
    proposer_index: u64,
    root: Root,
    signature: Signature,
}

/// The signatures that no child repeats as its `parent_signature`. The state transition has verified the others.
#[derive(Default)]
pub(super) struct ProposerSignatures(Vec<SignedRoot>);

impl ProposerSignatures {
    /// `blocks` hash to `roots`, which are on the finalized chain.
    pub fn add_blocks(&mut self, blocks: &[SignedBeaconBlock], roots: &[Root]) {
        for (SignedBeaconBlock { message: block, signature }, root) in blocks.iter().zip(roots) {
            self.0.pop_if(|parent| {
                (parent.root, Some(parent.signature))
                    == (block.parent_root, block.body.parent_signature)
            });
            let (slot, proposer_index) = (block.slot, block.proposer_index);
            self.0.push(SignedRoot { slot, proposer_index, root: *root, signature: *signature });
        }
    }

    pub fn verify(self, anchor: &HistoryAnchor) -> Result<(), VerifyError> {
        let (config, mut sets) = (anchor.get_config(), Vec::with_capacity(self.0.len()));
        for SignedRoot { slot, proposer_index, root, signature } in self.0 {
            if slot == 0 {
                require(signature == Signature::default(), "the genesis signature is not zero")?;
                continue;
            }
            let key = anchor.get_registry().get_validator_key(proposer_index);
            // The block is proven, so only the registry can be at fault.
            let key = *key.ok_or(VerifyError::StaleRequest)?;
            sets.push(SignatureSet {
                key,
                message: config.get_block_signing_root(slot, root),
                signature,
            });
        }
        require(config.signature_scheme.verify_batch(&sets), "a proposer signature is invalid")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cassowary_state::{ChainBuilder, GenesisOptions};
    use cassowary_types::Parameters;

    use super::*;
    use crate::{BlockCommitments, BlocksRequest, ChunkContents, ChunkIndex};

    #[test]
    fn any_wrong_signature_is_rejected_and_version_3_verifies_only_the_last() {
        const BLOCK_COUNT: usize = 70;
        for (ledger_version, expected_count) in [(2, BLOCK_COUNT), (3, 1)] {
            let parameters = Some(Parameters::DEFAULT);
            let options = GenesisOptions { parameters, ledger_version, ..Default::default() };
            let mut builder = ChainBuilder::with_options(&options);
            let genesis = builder.get_anchor().clone();
            let built = builder.build_blocks(BLOCK_COUNT).unwrap();
            let mut signatures = ProposerSignatures::default();
            built.iter().for_each(|it| signatures.add_blocks(&[(*it.block).clone()], &[it.root]));
            assert_eq!(signatures.0.len(), expected_count);

            let anchor =
                HistoryAnchor::new(&built[BLOCK_COUNT - 1].to_anchor(), builder.get_config());
            let request = anchor.get_chunk_request(0).unwrap();
            let mut encoder = crate::ChunkEncoder::new(request);
            encoder.push_record(genesis.block, genesis.state.get_field_roots()).unwrap();
            built
                .iter()
                .for_each(|it| encoder.push_record(it.block.clone(), it.field_roots).unwrap());
            let valid = ChunkContents::decode(request, &encoder.into_body()).unwrap();
            let chunk = anchor.verify_chunk(request, valid.encode().unwrap().into()).unwrap();
            let commitments = BlockCommitments::new(chunk.get_records().clone()).unwrap();
            let is_piece_accepted = |contents: &ChunkContents| {
                let chunk =
                    crate::VerifiedChunk::restore(request, contents.encode().unwrap().into())
                        .unwrap();
                let (body, table) =
                    (chunk.get_body(), ssz::Encode::as_ssz_bytes(chunk.get_row_table()));
                let index = ChunkIndex::decode(request, body, &table).unwrap();
                let (layout, bytes) =
                    (index.decode_layout(body).unwrap(), &body[index.get_byte_range(&(0..50))]);
                let response =
                    index.encode_blocks_response(&layout, 20..50, bytes, usize::MAX).unwrap();
                let request = BlocksRequest { start_slot: 20, slot_count: 30 };
                anchor.verify_blocks(&commitments, request, response.into()).is_ok()
            };
            for row in 0..=BLOCK_COUNT {
                let mut forged = valid.clone();
                Arc::make_mut(&mut forged.blocks[row]).signature.0[95] ^= 1;
                assert!(
                    anchor.verify_chunk(request, forged.encode().unwrap().into()).is_err(),
                    "row {row}"
                );
                assert_eq!(is_piece_accepted(&forged), !(20..50).contains(&row), "row {row}");
            }
        }
    }
}
