//! Block production, and the parents that builders bid on.

use std::ops::Range;
use std::sync::Arc;

use cassowary_state::{BeaconState, StateError, complete_block};
use cassowary_types::share::encode_graffiti;
use cassowary_types::{
    BeaconBlock, BeaconBlockBody, EPOCHS_PER_PERIOD, Epoch, PayloadStatus, Root, Slot,
};

use super::DutyError;
use super::link::SignerLink;
use crate::chain::Chain;
use crate::signer::{BlockInputs, BlockInputsRequest};
use crate::votes::{BidParent, Pools};

/// Returns the parents on which a builder should bid for `slot`, the likeliest first: both
/// branches of the duty head, since the PTC may not have decided yet.
pub fn get_bid_parents(
    chain: &mut Chain,
    slot: Slot,
) -> Result<Vec<BidParent>, cassowary_storage::StorageError> {
    let head = chain.get_duty_head(slot)?;
    let head = chain.get_fork_choice().select_parent(slot, head);
    let Some(block) = chain.get_block(head.root).filter(|_| head.slot < slot) else {
        return Ok(Vec::new());
    };
    let mut statuses = [PayloadStatus::Empty, PayloadStatus::Full];
    statuses.sort_by_key(|status| *status != head.payload_status);
    let parents = statuses.map(|status| BidParent {
        parent_block_root: head.root,
        parent_payload_hash: block.bid.get_latest_payload_hash(status),
    });
    // The genesis block has no payload.
    Ok(parents[..if head.slot == 0 { 1 } else { 2 }].to_vec())
}

/// Scores the builder of the slot before `slot` by the branch that a block of `slot` extends.
pub fn score_previous_builder(
    chain: &mut Chain,
    pools: &mut Pools,
    slot: Slot,
) -> Result<(), cassowary_storage::StorageError> {
    let head = chain.get_duty_head(slot)?;
    if let Some(block) = chain.get_block(head.root).filter(|_| head.slot + 1 == slot) {
        let is_timely = head.payload_status == PayloadStatus::Full;
        pools.record_payload_outcome(block.bid.builder_index, head.slot, is_timely);
    }
    Ok(())
}

/// Returns the first request for the block of `slot`, if `signer` has its proposer and it has not proposed yet.
pub fn find_proposal(
    chain: &mut Chain,
    signer: &SignerLink,
    slot: Slot,
) -> Result<Option<BlockInputsRequest>, DutyError> {
    let Some(&parent) = get_bid_parents(chain, slot)?.first() else { return Ok(None) };
    let BidParent { parent_block_root, parent_payload_hash } = parent;
    let proposer_index = chain.get_state(parent_block_root, slot)?.get_proposer_index(slot)?;
    let is_due = signer.may_sign(proposer_index)
        && !(chain.iter_blocks(slot).filter_map(|(_, root)| chain.get_block(root)))
            .any(|it| (it.header.slot, it.header.proposer_index) == (slot, proposer_index.into()));
    let request =
        BlockInputsRequest { slot, proposer_index, parent_block_root, parent_payload_hash };
    Ok(is_due.then_some(request))
}

/// Returns whether a block newly justifies the last epoch of the period before its own. Any period can start an upgrade
/// that a part of the stake misses. The remedy drops one side's blocks, and a key that has used such a source
/// could not vote on the other side.
fn justifies_previous_period(pre_state: &BeaconState, post_state: &BeaconState) -> bool {
    let epoch = pre_state.get_epoch();
    let [before, after] =
        [pre_state, post_state].map(|it| it.get_unrealized_justified_checkpoint().epoch);
    epoch.is_multiple_of(EPOCHS_PER_PERIOD) && before < after && after < epoch
}

pub fn build_block(
    chain: &mut Chain,
    pools: &Pools,
    inputs: &BlockInputs,
    promised_slots: &Range<Slot>,
) -> Result<Arc<BeaconBlock>, DutyError> {
    let BlockInputsRequest { slot, proposer_index, parent_block_root, parent_payload_hash } =
        inputs.request;
    let parent = BidParent { parent_block_root, parent_payload_hash };
    let state = chain.get_state(parent_block_root, slot)?;
    let config = chain.get_config();
    let mut body = BeaconBlockBody {
        signed_execution_payload_bid: inputs.own_bid,
        randao_reveal: inputs.randao_reveal,
        graffiti: encode_graffiti(pools.presence.own_digest, promised_slots.contains(&slot)),
        parent_signature: state.get_parent_signature(),
        ..Default::default()
    };
    body.sync_aggregate.sync_committee_signature = config.signature_scheme.get_empty_signature();
    let (proposer_index, parent_root) = (proposer_index.into(), parent_block_root);
    let minimal_block =
        BeaconBlock { slot, proposer_index, parent_root, state_root: Root::ZERO, body };

    let mut packed_block = minimal_block.clone();
    if let Some(bid) = pools.select_bid(chain, &state, parent) {
        packed_block.body.signed_execution_payload_bid = bid;
    }
    pools.pack_operations(chain, &state, &mut packed_block.body);
    let complete = |mut block: BeaconBlock| {
        // Votes that justify what they must not wait for a later block: first the previous epoch's, and then all.
        let votes = std::mem::take(&mut block.body.attestations);
        for first_epoch in [0, state.get_epoch(), Epoch::MAX] {
            let kept_votes = votes.iter().filter(|vote| vote.data.target.epoch >= first_epoch);
            block.body.attestations =
                Vec::from_iter(kept_votes.cloned()).try_into().unwrap_or_default();
            let mut post_state = BeaconState::clone(&state);
            complete_block(&mut post_state, &mut block, config)?;
            post_state.check_justification()?;
            // If the missing votes never came, no child could extend the block.
            let needs_new_votes =
                post_state.needs_more_votes(config) && !state.needs_more_votes(config);
            if !needs_new_votes && !justifies_previous_period(&state, &post_state) {
                return Ok(Arc::new(block));
            }
        }
        Err(DutyError::from(StateError::MinorityJustification))
    };
    complete(packed_block).or_else(|error| {
        tracing::warn!(slot, %error, "the packed block is invalid; trying one without operations");
        complete(minimal_block)
    })
}
