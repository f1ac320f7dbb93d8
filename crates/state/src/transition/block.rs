//! Block processing.

use std::cell::RefCell;

use cassowary_types::merkle::pack_u64;
use cassowary_types::*;

use super::deposits::ProofCheck;
use super::duties::mix_randao;
use super::verifier::{DeferredSignatures, SignatureCheck, Verifier};
use super::{advance_slots, check_bid, check_payload_attestation, process_slots};
use crate::fields::merkleize_fields;
use crate::hashed::Hashed;
use crate::{BeaconState, BlockError};

/// What applying a block computes besides its post-state.
#[derive(Clone, Copy, Debug)]
pub struct AppliedBlock {
    pub root: Root,
    pub header: BeaconBlockHeader,
    /// Of the post-state.
    pub field_roots: FieldRoots,
    /// The branch of its parent that the block extends.
    pub parent_status: PayloadStatus,
}

/// Advances `state` to the block's slot, applies the block and checks its state root. `state` is
/// unchanged on error.
pub fn apply_block(
    state: &mut BeaconState,
    block: &SignedBeaconBlock,
    config: &NetworkConfig,
    verify_signatures: bool,
) -> Result<AppliedBlock, BlockError> {
    let verifier = Verifier { config, check: verify_signatures.into() };
    let header = block.message.compute_header();
    // The signature is checked first, because skipped epochs cost far more.
    let key = state.registry.get_validator_key(header.proposer_index);
    verifier
        .verify(key, Domain::for_block(header.slot), || header.tree_hash_root(), &block.signature)
        .map_err(|_| BlockError::InvalidSignature("signature"))?;
    let batched =
        verify_signatures.then(|| apply_deferring_signatures(state, header, block, config));
    let (post_state, applied) = match batched {
        Some(Ok((post_state, applied, signatures)))
            if signatures.verify(&post_state.registry, config.signature_scheme) =>
        {
            (post_state, applied)
        }
        // After a failure this pass decides, and names the first field that is invalid.
        _ => process_and_check_root(state, header, block, verifier)?,
    };
    *state = post_state;
    state.verified_signature = verify_signatures.then_some((applied.root, block.signature));
    Ok(applied)
}

/// Returns the post-state of `block`, and the signatures of its body for the caller to verify.
pub(super) fn apply_deferring_signatures(
    state: &BeaconState,
    header: BeaconBlockHeader,
    block: &SignedBeaconBlock,
    config: &NetworkConfig,
) -> Result<(BeaconState, AppliedBlock, DeferredSignatures), BlockError> {
    let signatures = RefCell::default();
    let verifier = Verifier { config, check: SignatureCheck::Deferred(&signatures) };
    let (post_state, applied) = process_and_check_root(state, header, block, verifier)?;
    Ok((post_state, applied, signatures.into_inner()))
}

pub(super) fn process_and_check_root(
    state: &BeaconState,
    header: BeaconBlockHeader,
    block: &SignedBeaconBlock,
    verifier: Verifier,
) -> Result<(BeaconState, AppliedBlock), BlockError> {
    let (post_state, applied) = process_block(state, header, &block.message.body, verifier)?;
    let (actual, expected) = (header.state_root, applied.header.state_root);
    if actual != expected {
        return Err(BlockError::StateRoot { actual, expected });
    }
    Ok((post_state, applied))
}

/// Applies an unsigned block without verifying signatures, and sets its `state_root`. `state` is
/// unchanged on error.
pub fn complete_block(
    state: &mut BeaconState,
    block: &mut BeaconBlock,
    config: &NetworkConfig,
) -> Result<AppliedBlock, BlockError> {
    let verifier = Verifier { config, check: SignatureCheck::Skipped };
    let (post_state, applied) =
        process_block(state, block.compute_header(), &block.body, verifier)?;
    block.state_root = applied.header.state_root;
    *state = post_state;
    Ok(applied)
}

/// Ignores `header.state_root`, and returns the header with the computed one.
fn process_block(
    pre_state: &BeaconState,
    mut header: BeaconBlockHeader,
    body: &BeaconBlockBody,
    verifier: Verifier,
) -> Result<(BeaconState, AppliedBlock), BlockError> {
    pre_state.check_slot_order(&header)?;
    let mut state = pre_state.clone();
    process_slots(&mut state, header.slot, verifier.config)?;
    let parent_status = state.process_body(&header, body, verifier)?;
    let field_roots = state.get_field_roots();
    header.state_root = merkleize_fields(&field_roots);
    Ok((state, AppliedBlock { root: header.tree_hash_root(), header, field_roots, parent_status }))
}

impl BeaconState {
    fn check_slot_order(&self, header: &BeaconBlockHeader) -> Result<(), BlockError> {
        let parent_slot = self.fields.latest_block_header.slot;
        if header.slot <= parent_slot {
            return Err(BlockError::SlotNotAfterParent { slot: header.slot, parent_slot });
        }
        Ok(())
    }

    /// Applies the child of `parent_header` without hashing a state. After an error, the state is unusable.
    pub(super) fn apply_without_root(
        &mut self,
        parent_header: BeaconBlockHeader,
        header: &BeaconBlockHeader,
        body: &BeaconBlockBody,
        (verifier, proof_check): (Verifier, ProofCheck),
    ) -> Result<(), BlockError> {
        self.check_slot_order(header)?;
        advance_slots(self, parent_header, header.slot, verifier.config, proof_check)?;
        self.process_body(header, body, verifier).map(drop)
    }

    /// Applies a block of the state's slot, and returns the branch of its parent that it extends.
    fn process_body(
        &mut self,
        header: &BeaconBlockHeader,
        body: &BeaconBlockBody,
        verifier: Verifier,
    ) -> Result<PayloadStatus, BlockError> {
        let Verifier { config, check } = verifier;
        self.check_header(header)?;
        self.check_parent_signature(header, body.parent_signature, verifier)?;
        self.process_randao(&body.randao_reveal, verifier)?;

        let in_field = |field| move |cause| BlockError::Operation { field, cause };
        let bid = &body.signed_execution_payload_bid;
        let parent_status = check_bid(self, bid, config, check).map_err(in_field("bid"))?;
        self.reserve_bid_value(&bid.message);
        self.process_operations(&body.operations, verifier)?;
        for slashing in &body.proposer_slashings {
            self.process_proposer_slashing(slashing, verifier)
                .map_err(in_field("proposer slashing"))?;
        }
        for slashing in &body.attester_slashings {
            self.process_attester_slashing(slashing, verifier)
                .map_err(in_field("attester slashing"))?;
        }
        if parent_status == PayloadStatus::Full {
            self.confirm_parent_payment();
        }
        for attestation in &body.attestations {
            self.process_attestation(attestation, parent_status, verifier)
                .map_err(in_field("attestation"))?;
        }
        for attestation in &body.payload_attestations {
            check_payload_attestation(self, attestation, config, check)
                .map_err(in_field("payload attestation"))?;
        }
        self.process_sync_aggregate(&body.sync_aggregate, verifier)?;

        // Everything above reads these fields as the parent's.
        self.record_period_finality();
        self.select_ptc();
        self.fields.latest_bid = Hashed::new(bid.message);
        self.fields.latest_block_header = BeaconBlockHeader { state_root: Root::ZERO, ..*header };
        Ok(parent_status)
    }

    fn check_header(&self, header: &BeaconBlockHeader) -> Result<(), BlockError> {
        let expected = self.get_latest_block_root();
        if header.parent_root != expected {
            return Err(BlockError::ParentRoot { actual: header.parent_root, expected });
        }
        let expected = u64::from(self.get_current_proposer());
        if header.proposer_index != expected {
            return Err(BlockError::ProposerIndex { actual: header.proposer_index, expected });
        }
        if self.is_slashed(expected as usize) {
            return Err(BlockError::SlashedProposer(expected));
        }
        Ok(())
    }

    /// History takes a finalized child's `parent_signature` as proof that the signature is valid.
    fn check_parent_signature(
        &self,
        header: &BeaconBlockHeader,
        signature: Option<Signature>,
        verifier: Verifier,
    ) -> Result<(), BlockError> {
        let Some(signature) = signature else { return Ok(()) };
        let BeaconBlockHeader { slot, proposer_index, .. } = self.fields.latest_block_header;
        if !self.get_rules().allows_parent_signature() || slot == 0 {
            return Err(BlockError::UnexpectedParentSignature);
        }
        if self.verified_signature == Some((header.parent_root, signature)) {
            return Ok(());
        }
        let key = self.registry.get_validator_key(proposer_index);
        (verifier.verify(key, Domain::for_block(slot), || header.parent_root, &signature))
            .map_err(|_| BlockError::InvalidSignature("parent_signature"))
    }

    fn process_randao(&mut self, reveal: &Signature, verifier: Verifier) -> Result<(), BlockError> {
        let key = self.registry.get_validator_key(self.get_current_proposer().into());
        verifier
            .verify(key, Domain::Randao(self.get_epoch()), || pack_u64(self.get_epoch()), reveal)
            .map_err(|_| BlockError::InvalidSignature("randao_reveal"))?;
        self.fields.randao_mix = mix_randao(self.fields.randao_mix, reveal);
        Ok(())
    }
}
