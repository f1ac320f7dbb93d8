//! Saves what fork choice has derived from its live blocks, so that a restart need not add them again.

use cassowary_types::{Decode, Encode, Root, Slot};

use crate::digest::SetDigest;
use crate::fold_clusters::Cluster;
use crate::folding::{BlockRecord, decode_blocks, encode_blocks};
use crate::latest_votes::IncludedVotes;
use crate::vote_store::OwnedVote;
use crate::{ForkChoice, ForkChoiceError, Vote};

#[derive(ssz_derive::Encode, ssz_derive::Decode)]
struct Summary {
    horizon_slot: Slot,
    folded_block_count: u64,
    cluster_count: u64,
    tree_digest: [u8; 32],
    blocks: Vec<BlockRecord>,
    included_votes: IncludedVotes,
    including_roots: Vec<Root>,
    clusters: Vec<Cluster>,
}

impl ForkChoice {
    /// Returns the summary. It has no gossip, PTC votes or unconnected blocks, and its folded blocks
    /// are those in the spill store.
    pub fn write_summary(&mut self) -> Result<Vec<u8>, ForkChoiceError> {
        let mut indices = std::collections::BTreeSet::new();
        self.votes.visit_groups(|_, group| indices.extend(group.iter_including_blocks()));
        let summary = Summary {
            horizon_slot: self.folds.horizon_slot,
            folded_block_count: self.folds.block_count as u64,
            cluster_count: self.folds.cluster_count,
            tree_digest: self.tree.digest.to_bytes(),
            blocks: encode_blocks(self.tree.iter_blocks()),
            included_votes: self.votes.latest.export_included_votes(),
            including_roots: indices.into_iter().map(|index| self.tree.get_root(index)).collect(),
            clusters: self.folds.clusters.values().cloned().collect(),
        };
        self.spill.check_reads()?;
        Ok(summary.as_ssz_bytes())
    }

    /// Loads a summary into a new fork choice with the same anchor and spill options. Returns the
    /// blocks for which the caller must then call [`Self::add_included_votes`], in that order.
    pub fn read_summary(&mut self, bytes: &[u8]) -> Result<Vec<Root>, ForkChoiceError> {
        let summary =
            Summary::from_ssz_bytes(bytes).map_err(|_| ForkChoiceError::SpillUnreadable)?;
        self.tree.digest = SetDigest::from_bytes(summary.tree_digest);
        self.tree.replace_blocks(decode_blocks(summary.blocks));
        self.votes.raise_view_slot(self.tree.get_highest_slot(), &self.tree);
        self.votes.latest = summary.included_votes.into();
        self.folds.cluster_count = summary.cluster_count;
        self.folds.horizon_slot = summary.horizon_slot;
        self.folds.block_count = summary.folded_block_count as usize;
        self.folds.clusters = summary.clusters.into_iter().map(|it| (it.key, it)).collect();
        self.cache_next_folds();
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
