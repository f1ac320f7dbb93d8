//! Saves what fork choice has derived from its live blocks, so that a restart need not add them again.

use cassowary_types::{Checkpoint, Decode, Encode, PayloadStatus, Root, Slot};

use crate::digest::SetDigest;
use crate::folding::Run;
use crate::latest_votes::IncludedVotes;
use crate::vote_store::OwnedVote;
use crate::{Block, ForkChoice, ForkChoiceError, Vote};

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct BlockRecord {
    root: Root,
    parent_root: Root,
    slot: Slot,
    is_parent_full: bool,
    has_payload: bool,
    justified: Checkpoint,
    finalized: Checkpoint,
    unrealized_justified: Checkpoint,
}

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct Summary {
    horizon_slot: Slot,
    folded_block_count: u64,
    tree_digest: [u8; 32],
    blocks: Vec<BlockRecord>,
    included_votes: IncludedVotes,
    including_roots: Vec<Root>,
    /// The interval of each list of runs that follows the summary.
    run_intervals: Vec<u64>,
}

impl ForkChoice {
    /// Passes the summary to `write`, as a sequence of records. It has no gossip, PTC votes or
    /// unconnected blocks.
    pub fn write_summary<E: From<ForkChoiceError>>(
        &mut self,
        mut write: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut indices = std::collections::BTreeSet::new();
        self.votes.visit_groups(|_, group| indices.extend(group.iter_including_blocks()));
        let blocks = self.tree.iter_blocks().map(|(block, has_payload)| {
            let Block {
                root, parent_root, slot, justified, finalized, unrealized_justified, ..
            } = block;
            let is_parent_full = block.parent_payload == PayloadStatus::Full;
            BlockRecord {
                root,
                parent_root,
                slot,
                is_parent_full,
                has_payload,
                justified,
                finalized,
                unrealized_justified,
            }
        });
        let runs = || {
            self.folds
                .runs
                .iter()
                .flat_map(|(interval, list)| list.iter().map(|it| (*interval, it)))
        };
        let summary = Summary {
            horizon_slot: self.folds.horizon_slot,
            folded_block_count: self.folds.block_count as u64,
            tree_digest: self.tree.digest.to_bytes(),
            blocks: blocks.collect(),
            included_votes: self.votes.latest.export_included_votes(),
            including_roots: indices.into_iter().map(|index| self.tree.get_root(index)).collect(),
            run_intervals: runs().map(|(interval, _)| interval).collect(),
        };
        write(&summary.as_ssz_bytes())?;
        for (_, bytes) in runs() {
            write(&bytes.read().ok_or(ForkChoiceError::SpillUnreadable)?)?;
        }
        Ok(self.spill.check_reads()?)
    }

    /// Loads a summary into a new fork choice with the same anchor and spill options. Returns the
    /// blocks for which the caller must then call [`Self::add_included_votes`], in that order.
    pub fn read_summary<E: From<ForkChoiceError>>(
        &mut self,
        mut read: impl FnMut() -> Result<Vec<u8>, E>,
    ) -> Result<Vec<Root>, E> {
        let summary =
            Summary::from_ssz_bytes(&read()?).map_err(|_| ForkChoiceError::SpillUnreadable)?;
        self.tree.digest = SetDigest::from_bytes(summary.tree_digest);
        self.tree.replace_blocks(summary.blocks.into_iter().map(|record| {
            let BlockRecord {
                root,
                parent_root,
                slot,
                justified,
                finalized,
                unrealized_justified,
                ..
            } = record;
            let parent_payload =
                if record.is_parent_full { PayloadStatus::Full } else { PayloadStatus::Empty };
            (
                Block {
                    root,
                    parent_root,
                    slot,
                    parent_payload,
                    justified,
                    finalized,
                    unrealized_justified,
                },
                record.has_payload,
            )
        }));
        self.votes.raise_view_slot(self.tree.get_highest_slot());
        self.votes.latest = summary.included_votes.into();
        self.folds.horizon_slot = summary.horizon_slot;
        self.folds.block_count = summary.folded_block_count as usize;
        for interval in summary.run_intervals {
            let runs = Vec::<Run>::from_ssz_bytes(&read()?).ok();
            let bytes = runs
                .and_then(|runs| self.spill.write(runs))
                .ok_or(ForkChoiceError::SpillUnreadable)?;
            self.folds.runs.entry(interval).or_default().push(bytes);
        }
        Ok(summary.including_roots)
    }

    /// Adds the votes that the live block `root` includes, after [`Self::read_summary`]. Their weights
    /// are already counted, so they unfold nothing.
    pub fn add_included_votes(
        &mut self,
        root: Root,
        votes: &[Vote<'_>],
    ) -> Result<(), ForkChoiceError> {
        let index = self.tree.get_index(root);
        for vote in votes.iter().filter(|_| index.is_some()) {
            self.votes.insert(OwnedVote::new(vote)?, index, &self.tree, self.get_finalized_slot());
        }
        self.votes.spill_excess_epochs();
        Ok(())
    }
}
