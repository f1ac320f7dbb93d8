//! The best bids for each parent that a proposer may choose.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use cassowary_state::{BeaconState, check_bid, check_bid_funds};
use cassowary_types::{
    Domain, ExecutionPayloadBid, NetworkConfig, PayloadStatus, Root, SignedExecutionPayloadBid,
    Slot, Timestamp, TreeHash,
};

use super::batch::VoteVerifier;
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

/// Returns the state whose balances must cover `bid`. Proposers build on the head or on its parent. For
/// any other parent, the head's balances stand in, so that no bid causes a replay of old blocks.
fn load_funding_state(chain: &mut Chain, bid: &ExecutionPayloadBid) -> Arc<BeaconState> {
    let (head_state, root) = (chain.get_head_state().clone(), bid.parent_block_root);
    let head_root = head_state.get_latest_block_root();
    let is_head_parent = chain.get_block(head_root).is_some_and(|it| it.header.parent_root == root);
    if root != head_root && !is_head_parent {
        return head_state;
    }
    chain.get_state_within_budget(root, 0).unwrap_or(head_state)
}

impl BidPool {
    /// Returns the highest bid that a block on `state` can contain, of a builder that is not excluded.
    pub fn select_bid(
        &self,
        state: &BeaconState,
        parent: BidParent,
        config: &NetworkConfig,
    ) -> Option<SignedExecutionPayloadBid> {
        let slot = state.get_slot();
        (self.auctions.get(&(slot, parent))?.best_bids.iter().copied())
            .filter(|bid| !self.scores.is_excluded(bid.message.builder_index, slot))
            .filter(|bid| check_bid(state, bid, config, false).is_ok())
            .min_by_key(|bid| Reverse(bid.message.value))
    }

    pub fn count_bids(&self) -> usize {
        self.auctions.len()
    }

    /// Verifies `signed_bid` and keeps it if it is among the best.
    pub fn insert(
        &mut self,
        chain: &mut Chain,
        verifier: &mut VoteVerifier,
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
        // The sender's branch can have more builders than the head.
        let builder_key = (chain.get_registry().get_builder_keys().get(bid.builder_index as usize))
            .ok_or(GossipOutcome::Ignore)?;
        let root = config.get_signing_root(Domain::Builder, bid.tree_hash_root());
        let is_signed =
            verifier.check_key_signature(chain, *builder_key, root, signed_bid.signature);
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
        // The sender can have judged by another head.
        let state = load_funding_state(chain, bid);
        ignore_unless(check_bid_funds(&state, bid, &chain.get_config().schedule).is_ok())?;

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

#[cfg(test)]
mod tests {
    use cassowary_state::{
        BlockOptions, ChainBuilder, GenesisOptions, derive_builder_secret_key, process_slots,
    };
    use cassowary_types::constants::SLOTS_PER_PERIOD;
    use cassowary_types::p2p::Topic;
    use cassowary_types::{Gwei, Parameters, Schedule, Upgrade};

    use super::*;
    use crate::votes::GossipOutcome::{Accept, Ignore};
    use crate::votes::tests::Fixture;

    const BUILDER_COUNT: u64 = 6;

    fn create_fixture(options: GenesisOptions) -> Fixture {
        let options = GenesisOptions { builder_count: BUILDER_COUNT as usize, ..options };
        Fixture::with_builder(ChainBuilder::with_options(&options), 2)
    }

    fn create_paid_fixture() -> Fixture {
        create_fixture(GenesisOptions {
            parameters: Some(Parameters::default()),
            ..Default::default()
        })
    }

    /// Returns a bid for the next slot after `state`, on its newest payload.
    fn sign_bid(
        fixture: &Fixture,
        state: &BeaconState,
        builder_index: u64,
        value: Gwei,
    ) -> SignedExecutionPayloadBid {
        let message = ExecutionPayloadBid {
            parent_block_root: state.get_latest_block_root(),
            parent_payload_hash: state.get_latest_bid().payload_hash,
            payload_hash: Root::repeat_byte(7),
            slot: fixture.builder.get_state().get_slot() + 1,
            builder_index,
            value,
        };
        let config = fixture.builder.get_config();
        let root = config.get_signing_root(Domain::Builder, message.tree_hash_root());
        let key = derive_builder_secret_key(1, builder_index);
        SignedExecutionPayloadBid { message, signature: config.signature_scheme.sign(&key, root) }
    }

    /// Returns the bid that the proposer of `bid`'s slot takes on the same parent, which is `state`.
    fn select_bid(
        fixture: &Fixture,
        state: &BeaconState,
        bid: SignedExecutionPayloadBid,
    ) -> Option<SignedExecutionPayloadBid> {
        let (mut state, config) = (state.clone(), fixture.builder.get_config());
        process_slots(&mut state, bid.message.slot, config).unwrap();
        let ExecutionPayloadBid { parent_block_root, parent_payload_hash, .. } = bid.message;
        let parent = BidParent { parent_block_root, parent_payload_hash };
        fixture.pools.bids.select_bid(&state, parent, config)
    }

    /// Imports a block whose builder bids its whole balance. Returns that builder and balance.
    fn spend_balance(fixture: &mut Fixture) -> (u64, Gwei) {
        let builder_index = 2;
        let bid_value = fixture.builder.get_state().get_max_bid_value(builder_index);
        let built = fixture.builder.build_block(&BlockOptions {
            builder_index,
            bid_value,
            ..Default::default()
        });
        fixture.import_block(&built.unwrap());
        (builder_index, bid_value.unwrap())
    }

    #[test]
    fn insolvent_and_unknown_builders_displace_no_bid() {
        let mut fixture = create_paid_fixture();
        let state = fixture.builder.get_state().clone();
        for index in 1..=BUILDER_COUNT {
            let value = state.get_max_bid_value(index).unwrap_or(0) + 1;
            assert_eq!(
                fixture.submit(Topic::Bid, &sign_bid(&fixture, &state, index, value)),
                Ignore
            );
        }
        let bid = sign_bid(&fixture, &state, 0, 1);
        assert_eq!(fixture.submit(Topic::Bid, &bid), Accept);
        assert_eq!(select_bid(&fixture, &state, bid), Some(bid));
    }

    #[test]
    fn balance_is_spent_once_on_each_branch() {
        let mut fixture = create_paid_fixture();
        let earlier_state = fixture.builder.get_state().clone();
        let (index, balance) = spend_balance(&mut fixture);
        for (state, expected) in
            [(fixture.builder.get_state().clone(), Ignore), (earlier_state, Accept)]
        {
            let bid = sign_bid(&fixture, &state, index, balance);
            assert_eq!(fixture.submit(Topic::Bid, &bid), expected);
        }
    }

    #[test]
    fn proposer_passes_over_a_pooled_bid_that_its_own_state_does_not_cover() {
        let mut fixture = create_paid_fixture();
        let fork = fixture.builder.clone();
        let (index, balance) = spend_balance(&mut fixture);
        let spent_state = fixture.builder.get_state().clone();
        // The head moves to a branch on which the builder has its balance.
        fixture.builder = fork;
        for slot in [4, 5] {
            let options =
                BlockOptions { slot: Some(slot), bid_value: Some(0), ..Default::default() };
            let built = fixture.builder.build_block(&options).unwrap();
            fixture.import_block(&built);
        }
        let bids = [(index, balance), ((index + 1) % BUILDER_COUNT, 1)]
            .map(|(index, value)| sign_bid(&fixture, &spent_state, index, value));
        bids.iter().for_each(|bid| assert_eq!(fixture.submit(Topic::Bid, bid), Accept));
        assert_eq!(select_bid(&fixture, &spent_state, bids[0]), Some(bids[1]));
    }

    #[test]
    fn first_bid_of_version_2_is_covered_by_the_funds_of_the_upgrade() {
        let upgrade = Upgrade { builder_funds: 10 * BUILDER_COUNT, ..Upgrade::new(256) };
        let schedule = Schedule::new(vec![upgrade]).unwrap();
        let mut fixture =
            create_fixture(GenesisOptions { schedule, ..GenesisOptions::create_version_1() });
        let options = BlockOptions { slot: Some(SLOTS_PER_PERIOD - 1), ..Default::default() };
        let built = fixture.builder.build_block(&options).unwrap();
        // The regeneration budget spreads the gap over several slots.
        let mut slots = built.header.slot..;
        while !fixture.chain.has_block(built.root) {
            _ = fixture.chain.import_block(built.block.clone(), slots.next().unwrap(), false);
        }
        fixture.import_block(&built);
        fixture.now = fixture.builder.get_config().get_slot_start(SLOTS_PER_PERIOD);
        let state = fixture.builder.get_state().clone();
        for (value, expected) in [(11, Ignore), (10, Accept)] {
            assert_eq!(fixture.submit(Topic::Bid, &sign_bid(&fixture, &state, 0, value)), expected);
        }
    }
}
