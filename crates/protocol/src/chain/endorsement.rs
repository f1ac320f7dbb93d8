//! Votes exempt the blocks that they name from the limits that a flood of forks can use up.
//!
//! Anyone can use up a shared allowance, but only a validator can sign its vote. Each validator
//! endorses once an epoch, so endorsed blocks also accumulate at a bounded rate. See
//! `journal/fork-allowance.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cassowary_state::BeaconState;
use cassowary_storage::StorageError;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{
    Attestation, Epoch, Gwei, PositionSet, Root, SignedBeaconBlock, TreeHash, ValidatorIndex,
    get_epoch,
};

use super::limits::{ENDORSED_BLOCKS_PER_SLOT, MAX_ENDORSED_ROOTS, MAX_ENDORSING_VOTES};
use super::recent_map::RecentMap;
use super::{Chain, LookupError};

#[derive(Debug)]
pub struct Endorsements {
    /// By validator: the first epoch whose vote it has not used. Empty until the first endorsement.
    first_unused_epochs: Vec<u32>,
    roots: RecentMap<Root, ()>,
    /// The clock's epoch, and the validators that have refilled the regeneration budget in it.
    refills: (Epoch, PositionSet),
}

impl Default for Endorsements {
    fn default() -> Self {
        let roots = RecentMap::new("endorsed_roots", MAX_ENDORSED_ROOTS);
        Self { first_unused_epochs: Vec::new(), roots, refills: Default::default() }
    }
}

impl Endorsements {
    pub fn contains(&self, root: Root) -> bool {
        self.roots.get(&root).is_some()
    }

    /// Returns whether `endorsers` with `min_weight` have not refilled the budget in `clock_epoch`, and
    /// records that they have. Votes that were saved for many epochs thus refill no more than new ones.
    fn charge_refill(
        &mut self,
        state: &BeaconState,
        endorsers: &BTreeSet<usize>,
        min_weight: Gwei,
        clock_epoch: Epoch,
    ) -> bool {
        if self.refills.0 != clock_epoch {
            self.refills = (clock_epoch, PositionSet::default());
        }
        let (mut weight, mut charged) = (0, Vec::new());
        for &endorser in endorsers.iter().filter(|it| !self.refills.1.contains(**it)) {
            weight += state.get_vote_weight(endorser);
            charged.push(endorser);
            if weight >= min_weight {
                self.refills.1.insert_all(&PositionSet::from_positions(charged));
                return true;
            }
        }
        false
    }
}

/// Returns the roots of the longest prefix of `blocks` that is a chain.
fn compute_linked_roots(blocks: &[Arc<SignedBeaconBlock>]) -> Vec<Root> {
    let mut roots = Vec::new();
    for block in blocks {
        if roots.last().is_some_and(|root| *root != block.message.parent_root) {
            break;
        }
        roots.push(block.message.compute_header().tree_hash_root());
    }
    roots
}

impl Chain {
    /// Endorses a prefix of one peer's `blocks`, the first of which a limit has refused, and returns
    /// its length. The votes are those that `blocks` include, and the peer's own for each root.
    pub fn endorse_blocks(
        &mut self,
        blocks: &[Arc<SignedBeaconBlock>],
        list_waiting_votes: impl Fn(Root) -> Vec<Attestation>,
    ) -> Result<usize, StorageError> {
        let Some(first) = blocks.first().map(|block| &block.message) else { return Ok(0) };
        let roots = compute_linked_roots(blocks);
        let mut included_votes = BTreeMap::<Root, Vec<Attestation>>::new();
        for vote in blocks.iter().flat_map(|block| &block.message.body.attestations) {
            included_votes.entry(vote.data.beacon_block_root).or_default().push(vote.clone());
        }
        let votes = roots.iter().enumerate().flat_map(|(index, root)| {
            let votes = included_votes.remove(root).into_iter().flatten();
            votes.chain(list_waiting_votes(*root)).map(move |vote| (index, vote))
        });
        // The imported parent fixes the committees of these epochs, so no block has to be applied.
        let epochs = get_epoch(first.slot)..=get_epoch(first.slot) + 1;
        let votes = votes.filter(|(_, vote)| epochs.contains(&get_epoch(vote.data.slot)));

        let state = self.get_finalized_anchor().state.clone();
        let block_weight =
            state.compute_total_vote_weight() / (SLOTS_PER_EPOCH * ENDORSED_BLOCKS_PER_SLOT);
        let mut first_unused_epochs = self.endorsements.first_unused_epochs.clone();
        first_unused_epochs.resize(state.get_validator_count(), 0);
        let (mut weight, mut endorsed_count, mut undo_log) = (0, 0, Vec::new());
        let mut endorsers = BTreeSet::new();
        for (index, vote) in votes.take(MAX_ENDORSING_VOTES) {
            let Some(signers) = self.verify_signers(first.parent_root, &vote)? else { break };
            let epoch = get_epoch(vote.data.slot) as u32;
            // A validator that the finalized state lacks has no weight in it.
            let signers = signers.into_iter().map(|signer| signer as usize);
            for signer in signers.filter(|signer| *signer < state.get_validator_count()) {
                if first_unused_epochs[signer] <= epoch {
                    undo_log.push((signer, first_unused_epochs[signer]));
                    first_unused_epochs[signer] = epoch + 1;
                    weight += state.get_vote_weight(signer);
                }
            }
            // A vote is used only if its own block is endorsed, so nobody can waste it on another.
            let block_count = roots.len().min((weight / block_weight) as usize);
            if block_count > index {
                endorsed_count = block_count;
                endorsers.extend(undo_log.drain(..).map(|(signer, _)| signer));
            }
            if endorsed_count == roots.len() {
                break;
            }
        }
        if endorsed_count > 0 {
            for (signer, epoch) in undo_log.into_iter().rev() {
                first_unused_epochs[signer] = epoch;
            }
            let endorsements = &mut self.endorsements;
            endorsements.first_unused_epochs = first_unused_epochs;
            roots[..endorsed_count].iter().for_each(|root| endorsements.roots.insert(*root, ()));
            let clock_epoch = get_epoch(self.states.get_current_slot());
            if endorsements.charge_refill(&state, &endorsers, block_weight, clock_epoch) {
                self.states.grant_regeneration();
            }
            metrics::counter!("cassowary_chain_endorsed_blocks_total")
                .increment(endorsed_count as u64);
        }
        Ok(endorsed_count)
    }

    /// Returns the validators that signed `vote`, if it is valid on the chain of `parent_root`.
    fn verify_signers(
        &mut self,
        parent_root: Root,
        vote: &Attestation,
    ) -> Result<Option<Vec<ValidatorIndex>>, StorageError> {
        let committee = match self.get_shuffling(parent_root, get_epoch(vote.data.slot)) {
            Err(LookupError::RegenerationBudget) => return Ok(None),
            result => result?.get_committee(vote.data.slot),
        };
        if !vote.fits_committee(committee.len()) {
            return Ok(None);
        }
        let signers = Vec::from_iter(vote.iter_positions().map(|position| committee[position]));
        let keys = self.get_registry().iter_validator_keys(signers.iter().copied());
        let message = self.config.get_vote_signing_root(&vote.data);
        let is_signed =
            self.config.signature_scheme.fast_aggregate_verify(keys, message, &vote.signature);
        Ok(is_signed.then_some(signers))
    }
}
