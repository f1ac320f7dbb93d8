//! Import of payloads: verify, store durably, and only then count.

use std::borrow::Cow;

use bytes::Bytes;
use cassowary_storage::StorageError;
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::{
    Domain, EnvelopeError, ExecutionPayloadBid, ExecutionPayloadEnvelope, MAX_CIPHERTEXT_BYTES,
    PayloadAttestationData, PayloadHeader, PublicKey, Root, SignatureBatch, SignatureScheme,
    SignedExecutionPayloadEnvelope, SignedPayloadSeal, Slot, TreeHash, get_epoch, get_start_slot,
};

use super::{Chain, IgnoreReason, ImportOutcome, InvalidReason, MissingPayload, SyncMode};

/// A payload that matches the bid of its imported block.
#[derive(Debug)]
pub struct VerifiedPayload {
    block_root: Root,
    bid: ExecutionPayloadBid,
    /// The envelope in SSZ.
    encoding: Bytes,
}

fn count_payload(outcome: &ImportOutcome) {
    metrics::counter!("cassowary_chain_payloads_total", "outcome" => outcome.get_label())
        .increment(1);
}

impl Chain {
    /// Verifies the payload of an imported block, and stores it. Fork choice counts it once it is durable.
    pub fn import_payload(
        &mut self,
        envelope: &SignedExecutionPayloadEnvelope,
    ) -> Result<ImportOutcome, StorageError> {
        Ok(self.import_payloads([envelope.encode().into()])?.swap_remove(0))
    }

    /// Like `import_payload` for each envelope in `encodings`, with one fsync.
    pub fn import_payloads(
        &mut self,
        encodings: impl IntoIterator<Item = Bytes>,
    ) -> Result<Vec<ImportOutcome>, StorageError> {
        let encodings = Vec::from_iter(encodings);
        if encodings.len() > 1 && self.config.signature_scheme == SignatureScheme::Bls {
            self.verify_envelopes_ahead(&encodings);
        }
        let (mut verified, mut outcomes) = (Vec::<VerifiedPayload>::new(), Vec::new());
        for encoding in encodings {
            let result = self.verify_payload(encoding).and_then(|payload| {
                if verified.iter().any(|other| other.block_root == payload.block_root) {
                    return Err(ImportOutcome::Known);
                }
                verified.push(payload);
                Ok(())
            });
            outcomes
                .push(result.inspect_err(count_payload).err().unwrap_or(ImportOutcome::Imported));
        }
        self.store_payloads(&verified)?;
        Ok(outcomes)
    }

    /// Verifies the signatures of the missing payloads as one batch. It only lowers the cost of `verify_payload`, which
    /// then finds them in the cache.
    fn verify_envelopes_ahead(&self, encodings: &[Bytes]) {
        let find_claim = |encoding: &Bytes| {
            let envelope = SignedExecutionPayloadEnvelope::decode_prefix(encoding).ok()?;
            let MissingPayload { root, slot, .. } =
                self.get_missing_payload(envelope.message.beacon_block_root)?;
            let (bid, signer) = self.find_bid_and_signer(root, slot).ok()?;
            let message = envelope.check_fields(bid.payload_hash, root, &bid, &self.config).ok()?;
            Some((signer, message, envelope.signature))
        };
        let mut batch = SignatureBatch::new(SignatureScheme::Bls);
        for (signer, message, signature) in encodings.iter().filter_map(find_claim) {
            batch.add([signer], message, &signature);
        }
        batch.verify();
    }

    /// The first half of `import_payload`. It changes nothing, and does not copy the
    /// transactions out of the envelope's `encoding`.
    pub fn verify_payload(&self, encoding: Bytes) -> Result<VerifiedPayload, ImportOutcome> {
        let envelope = SignedExecutionPayloadEnvelope::decode_prefix(&encoding)
            .map_err(|_| ImportOutcome::Invalid(InvalidReason::EnvelopeEncoding))?;
        let compute_header = || PayloadHeader::from_envelope_bytes(&encoding).map(Cow::Owned);
        let bid = self.check_envelope(&envelope, compute_header)?;
        Ok(VerifiedPayload { block_root: envelope.message.beacon_block_root, bid, encoding })
    }

    /// The second half of `import_payload`. No other import or head update may precede it.
    pub fn store_payload(&mut self, payload: &VerifiedPayload) -> Result<(), StorageError> {
        self.store_payloads(std::slice::from_ref(payload))
    }

    /// Returns what `import_payload` would return for the payload whose pieces match `header`.
    pub fn verify_payload_header(&self, header: &PayloadHeader) -> ImportOutcome {
        let result = self.check_envelope(&header.envelope, || Some(Cow::Borrowed(header)));
        result.err().unwrap_or(ImportOutcome::Imported)
    }

    /// Records that the payload of the imported block `root` is stored durably.
    pub(super) fn hold_payload(&mut self, root: Root) -> Result<(), StorageError> {
        self.tree.refresh_payload(root);
        if self.is_connected(root) {
            self.connect_descendants(root)?;
        }
        Ok(())
    }

    /// Returns the limit of the payload of an imported block at `slot`. It is the same on every branch.
    fn get_max_payload_bytes(&self, slot: Slot) -> u64 {
        let rules = *self.get_finalized_anchor().state.get_rules();
        self.config.schedule.advance_rules(rules, get_epoch(slot)).parameters.max_payload_bytes
    }

    /// Returns the bid that `envelope` fulfils.
    fn check_envelope<'a>(
        &self,
        envelope: &SignedExecutionPayloadEnvelope,
        compute_header: impl FnOnce() -> Option<Cow<'a, PayloadHeader>>,
    ) -> Result<ExecutionPayloadBid, ImportOutcome> {
        let root = envelope.message.beacon_block_root;
        let (bid, signer) = self.find_bid_and_signer(root, envelope.message.payload.slot)?;
        if self.store.has_payload(root) || self.is_payload_unsynced(root) {
            return Err(ImportOutcome::Known);
        }
        let (header, limit) = (compute_header(), self.get_max_payload_bytes(bid.slot));
        if header.as_ref().is_some_and(|header| header.transaction_bytes > limit) {
            return Err(ImportOutcome::Invalid(EnvelopeError::TooLarge(limit).into()));
        }
        (envelope.verify_with_header(header.as_deref(), root, &bid, signer, &self.config))
            .map_err(|error| ImportOutcome::Invalid(error.into()))?;
        Ok(bid)
    }

    /// Returns `Imported` if the builder of an imported block has signed `seal`. A sync of that block then begins, so
    /// that the payload waits only for its own fsync.
    pub fn verify_seal(&self, seal: &SignedPayloadSeal) -> ImportOutcome {
        let found = self.find_bid_and_signer(seal.message.beacon_block_root, seal.message.slot);
        let result = found.and_then(|(bid, signer)| {
            let limit = self.get_max_payload_bytes(bid.slot);
            let overhead = (MAX_CIPHERTEXT_BYTES - MAX_PAYLOAD_BYTES) as u64;
            if seal.message.ciphertext_bytes > limit + overhead {
                return Err(ImportOutcome::Invalid(EnvelopeError::TooLarge(limit).into()));
            }
            let result = seal.verify(&bid, signer, &self.config);
            result.map(|_| bid).map_err(|error| ImportOutcome::Invalid(error.into()))
        });
        if let Ok(bid) = &result
            && !self.store.has_payload(seal.message.beacon_block_root)
        {
            self.store.begin_sync(self.store.get_last_number());
            self.prepare_reveal_messages(bid);
        }
        result.err().unwrap_or(ImportOutcome::Imported)
    }

    /// Hashes to the curve what the builder and the PTC will sign, if the head has the slot of `bid`.
    fn prepare_reveal_messages(&self, bid: &ExecutionPayloadBid) {
        let (config, head) = (&self.config, self.get_head());
        if head.slot != bid.slot {
            return;
        }
        let (beacon_block_root, slot, builder_index) = (head.root, head.slot, bid.builder_index);
        config.signature_scheme.prepare_message(|| {
            let payload = Default::default();
            let envelope = ExecutionPayloadEnvelope { payload, builder_index, beacon_block_root };
            config.get_signing_root(Domain::Builder, envelope.compute_root(bid.payload_hash))
        });
        config.signature_scheme.prepare_message(|| {
            let data = PayloadAttestationData { beacon_block_root, slot, payload_present: true };
            config.get_signing_root(Domain::for_ptc_vote(&data), data.tree_hash_root())
        });
    }

    /// `slot` is the one that a message claims for the block `root`.
    fn find_bid_and_signer(
        &self,
        root: Root,
        slot: Slot,
    ) -> Result<(ExecutionPayloadBid, &PublicKey), ImportOutcome> {
        if self.is_read_deferred(root) {
            return Err(ImportOutcome::MissingParent(root));
        }
        let Some(block) = self.tree.get(root) else {
            return Err(match slot <= get_start_slot(self.get_finalized().epoch) {
                true => ImportOutcome::Ignored(IgnoreReason::Finalized),
                false => ImportOutcome::MissingParent(root),
            });
        };
        let bid = block.read_details().map_err(|_| ImportOutcome::MissingParent(root))?.bid;
        let signer = self.get_registry().get_bid_signer(bid.builder_index, block.proposer_index);
        Ok((bid, signer.ok_or(ImportOutcome::Invalid(EnvelopeError::InvalidSignature.into()))?))
    }

    fn store_payloads(&mut self, payloads: &[VerifiedPayload]) -> Result<(), StorageError> {
        for VerifiedPayload { block_root, bid, encoding } in payloads {
            let number = self.store.begin_payload(bid.slot, *block_root, encoding.clone())?;
            self.unsynced_payloads.insert(*block_root, (number, *bid));
            count_payload(&ImportOutcome::Imported);
        }
        match self.sync_mode {
            SyncMode::Inline => self.apply_job_results(),
            SyncMode::Background { .. } => Ok(()),
        }
    }
}
