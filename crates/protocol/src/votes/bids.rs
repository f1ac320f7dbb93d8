//! The best bids for each parent that a proposer may choose.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cassowary_types::{
    Domain, PayloadStatus, Root, SignedExecutionPayloadBid, Slot, Timestamp, TreeHash,
};

use super::builder_scores::BuilderScores;
use super::limits::{MAX_BIDDERS, MAX_BIDS, MAX_BIDS_PER_BUILDER};
use super::outcome::{
    GossipOutcome, Validation, check_limit, count_limit_drop, ignore_unless, reject_unless,
};
use super::verify::check_due;
use crate::chain::Chain;

/// The branch that a block extends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BidParent {
    pub parent_block_root: Root,
    pub parent_payload_hash: Root,
}

#[derive(Debug, Default)]
struct Auction {
    /// At most one per builder.
    best_bids: Vec<SignedExecutionPayloadBid>,
    /// The builder of each accepted bid.
    builder_indices: Vec<u64>,
}

#[derive(Debug, Default)]
pub struct BidPool {
    auctions: BTreeMap<(Slot, BidParent), Auction>,
    pub scores: BuilderScores,
}

/// The bid of an excluded builder ranks below every other.
fn rank_bid(scores: &BuilderScores, bid: &SignedExecutionPayloadBid) -> (bool, u64) {
    (!scores.is_excluded(bid.message.builder_index, bid.message.slot), bid.message.value)
}

impl BidPool {
    /// Returns the highest bid of a builder that is not excluded.
    pub fn get_best_bid(&self, slot: Slot, parent: BidParent) -> Option<SignedExecutionPayloadBid> {
        (self.auctions.get(&(slot, parent))?.best_bids.iter().copied())
            .filter(|bid| !self.scores.is_excluded(bid.message.builder_index, slot))
            .min_by_key(|bid| Reverse(bid.message.value))
    }

    pub fn count_bids(&self) -> usize {
        self.auctions.len()
    }

    /// Verifies `signed_bid` and keeps it if it is among the best.
    pub fn insert(
        &mut self,
        chain: &Chain,
        signed_bid: SignedExecutionPayloadBid,
        now: Timestamp,
    ) -> Validation {
        let (config, bid) = (chain.get_config(), &signed_bid.message);
        let (parent_block_root, parent_payload_hash) =
            (bid.parent_block_root, bid.parent_payload_hash);
        let key = (bid.slot, BidParent { parent_block_root, parent_payload_hash });
        if let Some(auction) = self.auctions.get(&key) {
            let rank = rank_bid(&self.scores, &signed_bid);
            let mut better_bids =
                auction.best_bids.iter().filter(|other| rank_bid(&self.scores, other) >= rank);
            ignore_unless(better_bids.clone().count() < MAX_BIDDERS)?;
            ignore_unless(
                better_bids.all(|other| other.message.builder_index != bid.builder_index),
            )?;
            let bids = auction.builder_indices.iter().filter(|index| **index == bid.builder_index);
            check_limit(bids.count() < MAX_BIDS_PER_BUILDER, "bids_per_builder")?;
        }
        let builder_key = (chain.get_registry().get_builder_keys().get(bid.builder_index as usize))
            .ok_or(GossipOutcome::Reject("builder_index is not in the registry"))?;
        let root = config.get_signing_root(Domain::Builder, bid.tree_hash_root());
        let is_signed = config.signature_scheme.verify(builder_key, root, &signed_bid.signature);
        reject_unless(is_signed, "the bid's signature is invalid")?;
        let is_new_hash = bid.payload_hash != parent_payload_hash;
        reject_unless(is_new_hash, "payload_hash equals parent_payload_hash")?;
        // The signature needs no block or state, so a forged bid never waits.
        check_due(chain, bid.slot.saturating_sub(1), now)?;

        let parent = chain.get_block(parent_block_root);
        let parent = parent.ok_or(GossipOutcome::UnknownBlock(parent_block_root))?;
        reject_unless(parent.header.slot < bid.slot, "the bid's slot is not after its parent's")?;
        let parent_hashes = [PayloadStatus::Empty, PayloadStatus::Full]
            .map(|status| parent.bid.get_latest_payload_hash(status));
        let extends_parent = parent_hashes.contains(&parent_payload_hash);
        reject_unless(extends_parent, "parent_payload_hash is on neither branch of the parent")?;

        if self.auctions.len() >= MAX_BIDS && !self.auctions.contains_key(&key) {
            self.evict_oldest_parent(chain);
        }
        let auction = self.auctions.entry(key).or_default();
        auction.best_bids.retain(|other| other.message.builder_index != bid.builder_index);
        auction.best_bids.push(signed_bid);
        auction.best_bids.sort_by_key(|bid| Reverse(rank_bid(&self.scores, bid)));
        auction.best_bids.truncate(MAX_BIDDERS);
        auction.builder_indices.push(bid.builder_index);
        Ok(())
    }

    pub fn prune(&mut self, first_slot: Slot) {
        self.auctions.retain(|(slot, _), _| *slot >= first_slot);
    }

    /// Bids on old blocks go first, so that a flood of them cannot displace the bids on the head.
    fn evict_oldest_parent(&mut self, chain: &Chain) {
        let oldest = self.auctions.keys().copied().min_by_key(|(slot, parent)| {
            (chain.get_block(parent.parent_block_root).map(|block| block.header.slot), *slot)
        });
        oldest.and_then(|key| self.auctions.remove(&key));
        count_limit_drop("bids");
    }
}
