//! Sync votes across forks that have selected different committees.

use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_types::Domain;
use cassowary_types::constants::SLOTS_PER_PERIOD;

use super::{open_chain, sign_sync_vote};
use crate::votes::*;

const VOTE_SLOT: Slot = 2 * SLOTS_PER_PERIOD;

/// Returns a branch from genesis with blocks in `first_slot`, which is in period 0, and in `VOTE_SLOT`.
fn build_branch(first_slot: Slot) -> (ChainBuilder, [BuiltBlock; 2]) {
    let mut builder = ChainBuilder::new(1, 64);
    let blocks = [first_slot, VOTE_SLOT].map(|slot| {
        builder.build_block(&BlockOptions { slot: Some(slot), ..Default::default() }).unwrap()
    });
    (builder, blocks)
}

fn submit_vote(chain: &mut Chain, vote: &SyncVote) -> GossipOutcome {
    let now = chain.get_config().get_slot_start(VOTE_SLOT);
    Pools::new().handle_gossip(chain, Topic::SyncVote, &vote.as_ssz_bytes(), now).unwrap()
}

#[test]
fn sync_vote_of_a_fork_with_another_committee_is_not_rejected() {
    let ((own, own_blocks), (fork, _)) = (build_branch(1), build_branch(2));
    let anchor = own_blocks[1].to_anchor();
    let mut chain = open_chain(&ChainBuilder::from_anchor(1, own.get_config().clone(), &anchor));
    let mut vote = sign_sync_vote(&fork, VOTE_SLOT, 0..8);
    assert_eq!(submit_vote(&mut chain, &vote), GossipOutcome::UnknownBlock(fork.get_head_root()));

    vote.beacon_block_root = own.get_head_root();
    assert!(matches!(submit_vote(&mut chain, &vote), GossipOutcome::Reject(_)));
}

#[test]
fn sync_vote_is_forwarded_only_if_the_committee_of_its_block_has_signed() {
    let branches = [build_branch(1), build_branch(2)];
    let mut chain = open_chain(&branches[0].0);
    chain.set_has_evidence(true);
    let blocks = branches.iter().flat_map(|(_, blocks)| blocks);
    for (current_slot, built) in (VOTE_SLOT..).zip(blocks) {
        chain.import_block(built.block.clone(), current_slot, true).unwrap();
        chain.import_payload(&built.envelope).unwrap();
        assert!(chain.has_block(built.root));
    }
    chain.update_head().unwrap();
    let head_index = usize::from(chain.get_head().root == branches[1].0.get_head_root());
    let (own, fork) = (&branches[head_index].0, &branches[1 - head_index].0);
    let mut vote = sign_sync_vote(own, VOTE_SLOT, 0..8);
    assert_eq!(submit_vote(&mut chain, &vote), GossipOutcome::Accept);

    // A node that has finalized `fork` would ban the peer that forwards this.
    let members = own.get_state().get_sync_committee_indices(VOTE_SLOT + 1).unwrap();
    vote.beacon_block_root = fork.get_head_root();
    vote.signature = own.sign(members[..8].to_vec(), Domain::SyncCommittee, fork.get_head_root());
    assert_eq!(submit_vote(&mut chain, &vote), GossipOutcome::Ignore);
}
