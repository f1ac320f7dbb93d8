//! Signature checks of the state transition.

use std::cell::RefCell;

use cassowary_types::*;

use super::operations::require;
use crate::{AggregateBatch, Committee, OperationError, Registry};

/// When signatures are verified. `true` converts to `Immediate` and `false` to `Skipped`.
#[derive(Clone, Copy)]
pub enum SignatureCheck<'a> {
    Skipped,
    Immediate,
    /// The caller verifies them afterwards.
    Deferred(&'a RefCell<DeferredSignatures>),
}

impl From<bool> for SignatureCheck<'_> {
    fn from(verify_signatures: bool) -> Self {
        if verify_signatures { Self::Immediate } else { Self::Skipped }
    }
}

enum Signers {
    Keys(Vec<PublicKey>),
    /// Registered validators, whose keys are read only by the thread that verifies.
    Validators(Vec<ValidatorIndex>),
    /// A committee, and positions in it.
    Members(Members, PositionSet),
}

/// The validators at the positions of a vote's bits.
pub enum Members {
    /// A copy of a slot's committee would take 4 bytes for each 32 validators.
    Committee(Committee),
    Seats(Vec<ValidatorIndex>),
}

impl Members {
    fn get_indices(&self) -> &[ValidatorIndex] {
        match self {
            Self::Committee(committee) => committee,
            Self::Seats(indices) => indices,
        }
    }
}

impl From<&Committee> for Members {
    fn from(committee: &Committee) -> Self {
        Self::Committee(committee.clone())
    }
}

impl From<&[ValidatorIndex]> for Members {
    fn from(indices: &[ValidatorIndex]) -> Self {
        Self::Seats(indices.to_vec())
    }
}

/// Signers, messages and signatures that have not been verified.
#[derive(Default)]
pub struct DeferredSignatures(Vec<(Signers, Root, Signature)>);

impl DeferredSignatures {
    /// The state transition has checked the proposer of `header`.
    pub(super) fn add_proposer_signature(
        &mut self,
        header: &BeaconBlockHeader,
        signature: Signature,
        config: &NetworkConfig,
    ) {
        let message = config.get_block_signing_root(header.slot, header.tree_hash_root());
        let signers = Signers::Validators(vec![header.proposer_index as ValidatorIndex]);
        self.0.push((signers, message, signature));
    }

    pub(super) fn verify(&self, registry: &Registry, scheme: SignatureScheme) -> bool {
        Self::verify_all([self], registry, scheme)
    }

    /// Verifies `sets` as one batch. `registry` has the keys of them all.
    pub(super) fn verify_all<'a>(
        sets: impl IntoIterator<Item = &'a Self>,
        registry: &Registry,
        scheme: SignatureScheme,
    ) -> bool {
        let mut batch = AggregateBatch::new(scheme);
        for (signers, message, signature) in sets.into_iter().flat_map(|set| &set.0) {
            match signers {
                Signers::Keys(keys) => batch.add_keys(keys, *message, signature),
                Signers::Validators(indices) => {
                    let keys = registry.iter_validator_keys(indices.iter().copied());
                    batch.add_keys(keys, *message, signature)
                }
                Signers::Members(members, positions) => {
                    let signers = (members.get_indices(), positions);
                    batch.add_aggregate(registry, signers, *message, signature)
                }
            };
        }
        batch.verify(registry)
    }
}

#[derive(Clone, Copy)]
pub struct Verifier<'a> {
    pub config: &'a NetworkConfig,
    pub check: SignatureCheck<'a>,
}

impl Verifier<'_> {
    /// Checks that all of `keys` signed the object whose root `compute_root` returns.
    pub fn verify(
        self,
        keys: impl IntoIterator<Item: SignerKey>,
        domain: Domain,
        compute_root: impl FnOnce() -> Root,
        signature: &Signature,
    ) -> Result<(), OperationError> {
        let compute_message = || self.config.get_signing_root(domain, compute_root());
        let is_valid = match self.check {
            SignatureCheck::Skipped => true,
            SignatureCheck::Immediate => self.config.signature_scheme.fast_aggregate_verify(
                keys,
                compute_message(),
                signature,
            ),
            SignatureCheck::Deferred(signatures) => {
                let signers = Signers::Keys(keys.into_iter().map(|key| *key.get_key()).collect());
                signatures.borrow_mut().0.push((signers, compute_message(), *signature));
                true
            }
        };
        require(is_valid, OperationError::InvalidSignature)
    }

    /// Like `verify`, with the keys of those `members` whose bit is set. Bit 0 of `bits` stands for
    /// `first_position`.
    pub fn verify_members(
        self,
        registry: &Registry,
        (members, (first_position, bits)): (impl Into<Members>, (usize, &[u8])),
        domain: Domain,
        compute_root: impl FnOnce() -> Root,
        signature: &Signature,
    ) -> Result<(), OperationError> {
        match self.check {
            SignatureCheck::Skipped => Ok(()),
            SignatureCheck::Deferred(signatures) => {
                let positions = PositionSet::from_bytes(first_position, bits);
                let message = self.config.get_signing_root(domain, compute_root());
                let signers = Signers::Members(members.into(), positions);
                signatures.borrow_mut().0.push((signers, message, *signature));
                Ok(())
            }
            SignatureCheck::Immediate => {
                let members = members.into();
                let members = members.get_indices();
                let indices = iter_set_bits(bits).map(|index| members[first_position + index]);
                self.verify_validators(registry, indices, domain, compute_root, signature)
            }
        }
    }

    /// Like `verify`, with the keys of the registered validators `indices`.
    pub fn verify_validators(
        self,
        registry: &Registry,
        indices: impl Iterator<Item = ValidatorIndex>,
        domain: Domain,
        compute_root: impl FnOnce() -> Root,
        signature: &Signature,
    ) -> Result<(), OperationError> {
        let SignatureCheck::Deferred(signatures) = self.check else {
            return self.verify(
                registry.iter_validator_keys(indices),
                domain,
                compute_root,
                signature,
            );
        };
        let message = self.config.get_signing_root(domain, compute_root());
        signatures.borrow_mut().0.push((
            Signers::Validators(indices.collect()),
            message,
            *signature,
        ));
        Ok(())
    }
}
