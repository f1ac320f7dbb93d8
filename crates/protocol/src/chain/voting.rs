//! The inputs of fork choice: blocks with their votes, gossip votes and justified weights.

use std::sync::Arc;

use cassowary_fork_choice::{
    self as fork_choice, AnchorBlock, BalanceList, BlockWeights, ForkChoice, ForkChoiceError,
    SpillOptions, SpillStore, Vote,
};
use cassowary_state::{GWEI_PER_INCREMENT, Shuffling};
use cassowary_storage::StorageError;
use cassowary_types::{
    Attestation, Checkpoint, Head, PayloadAttestation, PositionSet, Root, Slot, ValidatorIndex,
    get_epoch,
};

use super::limits::MAX_OVERDUE_BLOCKS;
use super::states::{Origin, States};
use super::tree::BlockTree;
use super::{Chain, LookupError};

struct SlotCommittee {
    shuffling: Shuffling,
    slot: Slot,
}

impl fork_choice::Committee for SlotCommittee {
    fn get_id(&self) -> Root {
        self.shuffling.get_id()
    }

    fn visit_members(&self, visit: &mut dyn FnMut(&[ValidatorIndex])) {
        visit(&self.shuffling.get_committee(self.slot));
    }

    fn derive_for_slot(&self, slot: Slot) -> Option<Arc<dyn fork_choice::Committee>> {
        Some(Arc::new(Self { shuffling: self.shuffling.clone(), slot }))
    }
}

pub fn convert_vote<'a>(attestation: &'a Attestation, shuffling: &Shuffling) -> Vote<'a> {
    let committee = SlotCommittee { shuffling: shuffling.clone(), slot: attestation.data.slot };
    Vote::from_attestation(attestation, Arc::new(committee))
}

/// Returns a fork choice that holds only the imported block of `checkpoint`.
pub fn start_fork_choice(
    tree: &BlockTree,
    checkpoint: Checkpoint,
) -> Result<ForkChoice, LookupError> {
    let block = tree.get(checkpoint.root).ok_or(LookupError::UnknownBlock(checkpoint.root))?;
    let context = block.get_context();
    let anchor = AnchorBlock {
        checkpoint,
        slot: block.slot,
        justified: context.justified,
        unrealized_justified: context.unrealized_justified,
    };
    let spill_options = SpillOptions::new(tree.spill.clone());
    Ok(ForkChoice::with_spill(Default::default(), anchor, Some(spill_options))?)
}

/// Returns the weights of the justified `checkpoint`. Its block is imported unless finality conflicts,
/// in which case fork choice starts at the finalized block, the oldest imported one.
pub fn load_weights(
    states: &mut States,
    tree: &BlockTree,
    checkpoint: Checkpoint,
) -> Result<BalanceList, LookupError> {
    let block = tree.get(checkpoint.root).or_else(|| tree.iter_from(0).next());
    let root = block.map_or(checkpoint.root, |block| block.root);
    let multiples = states.load(tree, root, 0, Origin::Local)?.compute_vote_increments();
    Ok(BalanceList::Scaled { unit: GWEI_PER_INCREMENT, multiples })
}

impl Chain {
    /// Adds a verified vote for an imported block. A full vote counts once the payload is stored.
    pub fn add_vote(&mut self, attestation: &Attestation) -> Result<(), LookupError> {
        let root = attestation.data.beacon_block_root;
        let shuffling = self.get_shuffling(root, get_epoch(attestation.data.slot))?;
        self.insert_vote(attestation, &shuffling)
    }

    /// Returns the signers of a verified vote for an imported block that could change a head or a digest. A
    /// signer has one limit for its eligible votes and one for the others.
    pub(crate) fn find_unsaturated_signers(
        &self,
        attestation: &Attestation,
        shuffling: &Shuffling,
    ) -> Result<PositionSet, LookupError> {
        let data = &attestation.data;
        let is_eligible = self.is_vote_eligible(data.beacon_block_root, data.payload_present);
        let has_same_limit = |root, is_full| self.is_vote_eligible(root, is_full) == is_eligible;
        let vote = convert_vote(attestation, shuffling);
        Ok(self.fork_choice.find_unsaturated_positions(&vote, has_same_limit)?)
    }

    pub(crate) fn is_vote_eligible(&self, root: Root, payload_present: bool) -> bool {
        self.is_connected(root) && (!payload_present || self.has_payload(root))
    }

    /// Like `insert_vote`, through `ForkChoice::add_sparse_vote`. Returns whether the vote is new.
    pub(crate) fn insert_sparse_vote(
        &mut self,
        attestation: &Attestation,
        shuffling: &Shuffling,
    ) -> Result<bool, LookupError> {
        self.insert_gossip(attestation, shuffling, ForkChoice::add_sparse_vote)
    }

    /// Returns a store for data that is lost when the chain is opened again.
    pub(crate) fn get_spill_store(&self) -> &dyn SpillStore {
        &*self.tree.spill
    }

    /// See `ForkChoice::get_latest_vote_slot`.
    pub(crate) fn get_latest_vote_slot(
        &self,
        index: cassowary_types::ValidatorIndex,
    ) -> Option<Slot> {
        self.fork_choice.get_latest_vote_slot(index)
    }

    /// See `ForkChoice::drop_waiting_votes`.
    pub fn drop_waiting_votes(&mut self, slot: Slot) {
        self.fork_choice.drop_waiting_votes(slot);
    }

    /// Adds a verified PTC vote for an imported block.
    pub fn add_ptc_vote(&mut self, attestation: &PayloadAttestation) {
        let (data, seat_bits) = (attestation.data, attestation.aggregation_bits.as_slice());
        if self.has_block(data.beacon_block_root) {
            _ = self.fork_choice.add_ptc_vote(
                data.beacon_block_root,
                data.payload_present,
                seat_bits,
            );
        }
    }

    /// Returns the head to vote for or build on in `slot`.
    pub fn get_duty_head(&mut self, slot: Slot) -> Result<Head, StorageError> {
        let key = (slot, self.fork_choice.get_revision());
        if let Some((_, head)) = self.duty_head.filter(|cached| cached.0 == key) {
            return Ok(head);
        }
        let load = |checkpoint| load_weights(&mut self.states, &self.tree, checkpoint);
        let head = self.fork_choice.get_duty_head(slot, load)?;
        self.duty_head = Some((key, head));
        Ok(head)
    }

    /// Returns every live block with its weights and PTC counts, in slot order.
    pub fn dump_fork_choice(&mut self) -> Result<Vec<BlockWeights>, StorageError> {
        Ok(self.dump_newest_blocks(usize::MAX)?.1)
    }

    /// Returns the number of omitted blocks, and the last `max_count` of `dump_fork_choice`.
    pub fn dump_newest_blocks(
        &mut self,
        max_count: usize,
    ) -> Result<(usize, Vec<BlockWeights>), StorageError> {
        let load = |checkpoint| load_weights(&mut self.states, &self.tree, checkpoint);
        let (omitted_count, mut blocks) = self.fork_choice.dump_newest_blocks(max_count, load)?;
        // Fork choice has placeholders in these fields of its anchor.
        if let Some(BlockWeights { block, .. }) = blocks.first_mut()
            && let Some(imported_block) =
                self.tree.get(block.root).filter(|_| block.parent_root.is_zero())
        {
            block.parent_root = self.store.get_slot_and_parent(block.root).unwrap_or_default().1;
            block.finalized = imported_block.get_context().finalized;
        }
        Ok((omitted_count, blocks))
    }

    /// Replaces fork choice with one that starts at the imported block of `checkpoint`. The payloads before
    /// that block are no longer needed.
    pub(super) fn restart_fork_choice(
        &mut self,
        checkpoint: Checkpoint,
    ) -> Result<(), LookupError> {
        metrics::counter!("cassowary_chain_fork_choice_restarts_total").increment(1);
        self.has_lost_votes = true;
        self.fork_choice = start_fork_choice(&self.tree, checkpoint)?;
        self.tree.reset_connections(checkpoint.root);
        (self.snapshot_revision, self.duty_head) = (None, None);
        self.connect_descendants(checkpoint.root)
    }

    /// Like `add_vote`, with the `shuffling` that verified the vote.
    pub(crate) fn insert_vote(
        &mut self,
        attestation: &Attestation,
        shuffling: &Shuffling,
    ) -> Result<(), LookupError> {
        self.insert_gossip(attestation, shuffling, ForkChoice::add_vote).map(drop)
    }

    fn insert_gossip(
        &mut self,
        attestation: &Attestation,
        shuffling: &Shuffling,
        add_vote: fn(&mut ForkChoice, &Vote) -> Result<bool, ForkChoiceError>,
    ) -> Result<bool, LookupError> {
        let is_new = self.has_block(attestation.data.beacon_block_root)
            && add_vote(&mut self.fork_choice, &convert_vote(attestation, shuffling))?;
        if is_new {
            self.unfold_named_blocks();
            self.fold_if_due(MAX_OVERDUE_BLOCKS);
        }
        Ok(is_new)
    }
}
