//! Import of blocks.

use std::sync::Arc;

use cassowary_state::{
    AuthenticatedBlock, BeaconState, apply_authenticated_blocks, apply_block, verify_blocks,
};
use cassowary_storage::StorageError;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    BeaconBlock, BeaconBlockHeader, Domain, ProposerSlashing, Root, Signature, SignatureBatch,
    SignedBeaconBlock, SignedBeaconBlockHeader, Slot, TreeHash, get_epoch, get_start_slot,
};

use super::imported_block::ImportedBlock;
use super::limits::{
    MAX_PARALLEL_SLOTS, MAX_STORED_STATES_PER_INTERVAL, MIN_PARALLEL_BLOCK_COUNT,
    STORED_STATE_INTERVAL, SYNC_STORED_STATE_INTERVAL,
};
use super::states::Origin;
use super::surplus::Cost;
use super::{
    BlockImport, Chain, ChainEvent, IgnoreReason, ImportOutcome, InvalidReason, LookupError,
    SyncMode,
};

/// Returns whether forward sync will pass `state` and finalize a later stored one within seconds.
fn is_soon_replaced(state: &BeaconState, current_slot: Slot) -> bool {
    let (slot, finalized_epoch) = (state.get_slot(), state.get_finalized_checkpoint().epoch);
    slot + 2 * STORED_STATE_INTERVAL < current_slot
        && slot % SYNC_STORED_STATE_INTERVAL >= STORED_STATE_INTERVAL
        && finalized_epoch + 2 >= state.get_epoch()
}

impl Chain {
    /// Returns the cached state that the chain `blocks` extends, if its first block is new.
    pub fn find_parent_state(
        &mut self,
        blocks: &[Arc<SignedBeaconBlock>],
    ) -> Option<Arc<BeaconState>> {
        let BeaconBlock { slot, parent_root, .. } = blocks.first()?.message;
        let is_new = slot > get_start_slot(self.fork_choice.get_finalized().epoch)
            && blocks.get(1).is_none_or(|child| !self.has_block(child.message.parent_root));
        is_new.then(|| self.states.cache.get(parent_root, slot))?
    }

    /// Verifies a prefix of the chain `blocks` on all cores, if that is worthwhile and not yet done.
    /// It only lowers the cost of importing those blocks next, in order. `authenticated` is empty or equals `blocks`.
    pub fn verify_ahead(
        &mut self,
        (blocks, authenticated): (&[Arc<SignedBeaconBlock>], &[AuthenticatedBlock]),
        current_slot: Slot,
    ) {
        if self.verified_blocks.is_empty()
            && (blocks.len() >= MIN_PARALLEL_BLOCK_COUNT || !authenticated.is_empty())
            && let Some(state) = self.find_parent_state(blocks)
        {
            let last_slot = current_slot.min(state.get_slot() + MAX_PARALLEL_SLOTS);
            let block_count = blocks.iter().take_while(|it| it.message.slot <= last_slot).count();
            if let Some(blocks) = authenticated.get(..block_count) {
                self.verified_blocks =
                    apply_authenticated_blocks(&state, blocks, &self.config).into();
            } else if block_count >= MIN_PARALLEL_BLOCK_COUNT {
                self.verified_blocks =
                    verify_blocks(&state, &blocks[..block_count], &self.config).into();
            }
        }
    }

    /// Verifies and stores `block` and adds it to fork choice, without an fsync. It needs the
    /// parent block but not its payload. `is_requested` says that the block is on the chain of a
    /// peer's head, or is this node's own.
    pub fn import_block(
        &mut self,
        block: Arc<SignedBeaconBlock>,
        current_slot: Slot,
        is_requested: bool,
    ) -> Result<BlockImport, StorageError> {
        let origin = if is_requested { Origin::Requested } else { Origin::Gossip };
        self.import_block_from(block, current_slot, (origin, is_requested))
    }

    /// Like `import_block`. `is_named` says that a vote or a child names the block.
    pub(crate) fn import_block_from(
        &mut self,
        block: Arc<SignedBeaconBlock>,
        current_slot: Slot,
        (origin, is_named): (Origin, bool),
    ) -> Result<BlockImport, StorageError> {
        self.states.set_current_slot(current_slot);
        self.surplus.refill_until(current_slot);
        let verified = self.verified_blocks.pop_front().filter(|it| Arc::ptr_eq(&it.block, &block));
        let (header, post_state) = match verified {
            Some(verified) => (verified.header, Some(verified.post_state)),
            None => {
                self.verified_blocks.clear();
                (block.message.compute_header(), None)
            }
        };
        let root = header.tree_hash_root();
        self.replace_damaged_block(root, &block)?;
        let signed_header = SignedBeaconBlockHeader { message: header, signature: block.signature };
        let is_named = is_named || self.fork_choice.is_root_awaited(root);
        let signature = post_state.is_none().then_some(&block.signature);
        let outcome =
            match self.check_header(root, &header, signature, current_slot, (origin, is_named)) {
                Err(outcome) => outcome,
                Ok(Cost { is_surplus, is_fork_work }) => {
                    let is_requested = (is_named || origin == Origin::Fork) && !is_fork_work;
                    let origin = if is_requested { Origin::Requested } else { origin };
                    let outcome = self.run_with_fork_budget(is_fork_work, |chain| {
                        chain.apply_and_store(root, &block, post_state, current_slot, origin)
                    })?;
                    self.surplus.charge((is_surplus && outcome == ImportOutcome::Imported).into());
                    if is_fork_work {
                        self.states.charge_fork_block(origin);
                    }
                    outcome
                }
            };
        metrics::counter!("cassowary_chain_blocks_total", "outcome" => outcome.get_label())
            .increment(1);
        let equivocation = match outcome {
            ImportOutcome::Imported => self.find_equivocation(root, signed_header)?,
            _ => None,
        };
        Ok(BlockImport { root, outcome, equivocation })
    }

    /// Returns whether `block` is new, due, and signed by the proposer that the cached state of its
    /// parent names. A peer of an earlier release bans the sender of a block that it cannot decode, so that fails too.
    pub fn has_expected_proposer(&mut self, block: &SignedBeaconBlock, current_slot: Slot) -> bool {
        let (parent_root, slot) = (block.message.parent_root, block.message.slot);
        // The hash and the signature come last, since the import of any other block repeats them.
        if !self.states.cache.get(parent_root, slot).is_some_and(|state| {
            let rules = self.config.schedule.advance_rules(*state.get_rules(), get_epoch(slot));
            state.get_proposer_index(slot).map(u64::from) == Ok(block.message.proposer_index)
                && block.message.body.has_encoding_of(&rules)
        }) {
            return false;
        }
        let header = block.message.compute_header();
        let root = header.tree_hash_root();
        self.check_header(root, &header, None, current_slot, (Origin::Gossip, false)).is_ok()
            && self.verify_proposer_signatures(block, root)
    }

    /// Returns whether the proposer's signature is valid. The RANDAO reveal shares its check, for a third of the cost
    /// of another one, and the import finds it in the cache.
    fn verify_proposer_signatures(&self, block: &SignedBeaconBlock, root: Root) -> bool {
        let SignedBeaconBlock { message: block, signature } = block;
        let Some(key) = self.registry.get_validator_key(block.proposer_index) else { return false };
        let (config, epoch) = (&self.config, get_epoch(block.slot));
        let mut batch = SignatureBatch::new(config.signature_scheme);
        let index = batch.add([key], config.get_block_signing_root(block.slot, root), signature);
        let randao_message = config.get_signing_root(Domain::Randao(epoch), epoch.tree_hash_root());
        batch.add([key], randao_message, &block.body.randao_reveal);
        batch.verify_claim(index)
    }

    pub(super) fn has_proposer_signature(
        &self,
        (slot, root): (Slot, Root),
        proposer_index: u64,
        signature: &Signature,
    ) -> bool {
        let message = self.config.get_block_signing_root(slot, root);
        let key = self.get_registry().get_validator_key(proposer_index);
        key.is_some_and(|key| self.config.signature_scheme.verify(key, message, signature))
    }

    pub(super) fn store_block(
        &self,
        block: &Arc<SignedBeaconBlock>,
        post_state: &BeaconState,
    ) -> Result<(), StorageError> {
        match self.sync_mode {
            SyncMode::Inline => self.store.add_block(block, post_state),
            SyncMode::Background { .. } => self.store.begin_block(block, post_state),
        }
    }

    /// Runs the checks that need no state. `signature` is `None` if it has been verified.
    fn check_header(
        &self,
        root: Root,
        header: &BeaconBlockHeader,
        signature: Option<&Signature>,
        current_slot: Slot,
        (origin, is_named): (Origin, bool),
    ) -> Result<Cost, ImportOutcome> {
        if self.has_block(root) {
            return Err(ImportOutcome::Known);
        }
        // Within a batch, fork choice is ahead of the durable checkpoint.
        let finalized = self.fork_choice.get_finalized();
        if header.slot <= get_start_slot(finalized.epoch) {
            return Err(ImportOutcome::Ignored(IgnoreReason::Finalized));
        }
        let parent = self.tree.get(header.parent_root);
        // The limits precede the signature, which is most of what a refused block would cost.
        let cost = match parent {
            Some(_) => self
                .check_limits(root, header, (origin, is_named))
                .map_err(ImportOutcome::Ignored)?,
            None => Cost::default(),
        };
        if signature.is_some() && self.registry.get_validator_key(header.proposer_index).is_none() {
            // Only the parent's state can tell, and anyone could make the node regenerate that.
            if !is_named || header.slot > current_slot || parent.is_none() {
                return Err(ImportOutcome::Ignored(IgnoreReason::UnknownProposer));
            }
        } else if signature.is_some_and(|it| {
            !self.has_proposer_signature((header.slot, root), header.proposer_index, it)
        }) {
            return Err(ImportOutcome::Invalid(InvalidReason::ProposerSignature));
        }
        if header.slot > current_slot {
            return Err(ImportOutcome::Future);
        }
        let Some(parent) = parent else {
            return Err(match self.store.has_block(header.parent_root) {
                true => ImportOutcome::Ignored(IgnoreReason::Finalized),
                false => ImportOutcome::MissingParent(header.parent_root),
            });
        };
        if header.slot <= parent.slot {
            return Err(ImportOutcome::Invalid(InvalidReason::SlotOrder));
        }
        if self.get_checkpoint(parent.root, finalized.epoch) != Some(finalized) {
            return Err(ImportOutcome::Ignored(IgnoreReason::Finalized));
        }
        Ok(cost)
    }

    fn apply_and_store(
        &mut self,
        root: Root,
        block: &Arc<SignedBeaconBlock>,
        verified_state: Option<BeaconState>,
        current_slot: Slot,
        origin: Origin,
    ) -> Result<ImportOutcome, StorageError> {
        let (slot, parent_root) = (block.message.slot, block.message.parent_root);
        let state = if let Some(state) = verified_state {
            state
        } else {
            let mut state = match self.states.load(&self.tree, parent_root, slot, origin) {
                Err(LookupError::RegenerationBudget) => {
                    return Ok(ImportOutcome::Ignored(IgnoreReason::RegenerationBudget));
                }
                result => Arc::unwrap_or_clone(result?),
            };
            if let Err(error) = apply_block(&mut state, block, &self.config, true) {
                return Ok(ImportOutcome::Invalid(error.into()));
            }
            state
        };
        if let Err(reason) = state.check_justification() {
            if self.refusal_log_slot.replace(current_slot) != Some(current_slot) {
                tracing::warn!(slot, %root, %reason, "refusing a block");
            }
            return Ok(ImportOutcome::Ignored(IgnoreReason::MinorityJustification));
        }
        let state = Arc::new(state);
        self.store_block(block, &state)?;
        if let Some(number) = self.store.begin_stored_payload(slot, root)? {
            self.unsynced_payloads.insert(root, (number, *block.message.get_bid()));
        }
        // `precompute` stores the states of the live chain; sync outruns it.
        let is_syncing = slot + SLOTS_PER_EPOCH < current_slot;
        if is_syncing
            && self.is_stored_state_due(parent_root, slot)
            && !is_soon_replaced(&state, current_slot)
        {
            match self.sync_mode {
                SyncMode::Inline => self.store.add_state(root, &state)?,
                SyncMode::Background { .. } => self.store.begin_state(root, state.clone())?,
            }
        }
        self.hold_block(root, block, state)?;
        self.pending_events.push(ChainEvent::Block { root, slot });
        Ok(ImportOutcome::Imported)
    }

    /// Adds the valid, stored `block` with its post-state to the tree, the caches and fork choice.
    pub(super) fn hold_block(
        &mut self,
        root: Root,
        block: &SignedBeaconBlock,
        state: Arc<BeaconState>,
    ) -> Result<(), LookupError> {
        self.add_keys(&state)?;
        let (slot, parent_root) = (block.message.slot, block.message.parent_root);
        let parent = self.tree.get(parent_root).ok_or(LookupError::UnknownBlock(parent_root))?;
        let finalized = state.get_finalized_checkpoint();
        let parent_context = parent.get_context();
        let finalized_header = match finalized == parent_context.finalized {
            true => parent_context.finalized_header.clone(),
            false => self.find_header(finalized.root).map(Arc::new),
        };
        // The parent is the checkpoint block of each epoch that starts in `parent slot..slot`.
        if parent.slot.next_multiple_of(SLOTS_PER_EPOCH) < slot {
            self.states.cache.mark_checkpoint(parent_root, parent.slot);
        }
        self.tree.insert(&state, finalized_header)?;
        self.ptcs.insert(root, state.get_ptc().into());
        self.states.cache.insert(root, state);
        if finalized.epoch > self.highest_finalized.epoch {
            self.highest_finalized = finalized;
        }
        self.connect_new_block(root, block)
    }

    /// Returns the header of an imported block, or of a finalized one that is stored intact.
    fn find_header(&self, root: Root) -> Option<BeaconBlockHeader> {
        let imported_header =
            self.tree.get(root).and_then(|block| Some(block.read_details().ok()?.header));
        imported_header.or_else(|| super::read_header(&self.store, root))
    }

    /// Returns whether a child of `parent_root` at `slot` starts an interval that has room for a state.
    fn is_stored_state_due(&self, parent_root: Root, slot: Slot) -> bool {
        let start_slot = slot - slot % STORED_STATE_INTERVAL;
        self.tree.get(parent_root).is_some_and(|parent| parent.slot < start_slot)
            && self.store.iter_states(start_slot..start_slot + STORED_STATE_INTERVAL).count()
                < MAX_STORED_STATES_PER_INTERVAL
    }

    /// Yields the imported blocks with the slot and proposer of `header`.
    pub(super) fn iter_proposals(
        &self,
        header: &BeaconBlockHeader,
    ) -> impl Iterator<Item = ImportedBlock<'_>> {
        self.tree
            .iter_from(header.slot)
            .take_while(|block| block.slot == header.slot)
            .filter(|block| block.proposer_index == header.proposer_index)
    }

    fn find_equivocation(
        &self,
        root: Root,
        signed_header_2: SignedBeaconBlockHeader,
    ) -> Result<Option<Box<ProposerSlashing>>, StorageError> {
        let mut others =
            self.iter_proposals(&signed_header_2.message).filter(|other| other.root != root);
        let (Some(other), None) = (others.next(), others.next()) else {
            return Ok(None);
        };
        let message = other.read_details()?.header;
        let signature = self.store.read_required_record(other.root)?.block.signature;
        let signed_header_1 = SignedBeaconBlockHeader { message, signature };
        Ok(Some(Box::new(ProposerSlashing { signed_header_1, signed_header_2 })))
    }
}
