//! Block production, and the parents that builders bid on.

use std::sync::Arc;

use cassowary_state::{BeaconState, complete_block};
use cassowary_types::constants::SELF_BUILD_INDEX;
use cassowary_types::{
    BeaconBlock, BeaconBlockBody, Domain, ExecutionPayload, ExecutionPayloadBid,
    ExecutionPayloadEnvelope, PayloadStatus, Root, SignedBeaconBlock, SignedExecutionPayloadBid,
    SignedExecutionPayloadEnvelope, Slot, TreeHash,
};

use super::DutyError;
use super::signer::Signer;
use crate::chain::Chain;
use crate::votes::{BidParent, DutyMessage, Pools};

/// This node's own block. The caller imports and publishes the block, then the envelope.
#[derive(Clone, Debug)]
pub struct Proposal {
    pub block: Arc<SignedBeaconBlock>,
    /// The payload of a self-built block.
    pub envelope: Option<SignedExecutionPayloadEnvelope>,
}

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

/// Builds and signs the block of `slot` if this node hosts its proposer and may sign it.
pub fn propose_block(
    chain: &mut Chain,
    pools: &Pools,
    signer: &mut Signer,
    slot: Slot,
) -> Result<Option<Proposal>, DutyError> {
    let Signer { keys, detector, .. } = signer;
    let Some(&parent) = get_bid_parents(chain, slot)?.first() else { return Ok(None) };
    let state = chain.get_state(parent.parent_block_root, slot)?;
    let proposer = state.get_proposer_index(slot)?;
    let Some(secret_key) = keys.get_secret_key(proposer).cloned() else { return Ok(None) };
    let proposer_index = u64::from(proposer);
    let has_proposed = (chain.iter_blocks(slot).filter_map(|(_, root)| chain.get_block(root)))
        .any(|block| (block.header.slot, block.header.proposer_index) == (slot, proposer_index));
    if has_proposed || !keys.may_sign(proposer) || !keys.claim_block(slot) {
        return Ok(None);
    }

    let config = chain.get_config();
    let scheme = config.signature_scheme;
    let sign = |domain, root: Root| scheme.sign(&secret_key, config.get_signing_root(domain, root));
    let payload =
        ExecutionPayload { parent_hash: parent.parent_payload_hash, slot, ..Default::default() };
    let own_bid = ExecutionPayloadBid {
        parent_block_root: parent.parent_block_root,
        parent_payload_hash: parent.parent_payload_hash,
        payload_hash: payload.compute_hash(),
        slot,
        builder_index: SELF_BUILD_INDEX,
        value: 0,
    };
    let mut body = BeaconBlockBody {
        signed_execution_payload_bid: SignedExecutionPayloadBid {
            message: own_bid,
            signature: sign(Domain::Builder, own_bid.tree_hash_root()),
        },
        randao_reveal: sign(Domain::Randao(state.get_epoch()), state.get_epoch().tree_hash_root()),
        ..Default::default()
    };
    body.sync_aggregate.sync_committee_signature = scheme.get_empty_signature();
    let parent_root = parent.parent_block_root;
    let minimal_block =
        BeaconBlock { slot, proposer_index, parent_root, state_root: Root::ZERO, body };

    let mut packed_block = minimal_block.clone();
    if let Some(bid) = pools.select_bid(chain, &state, parent) {
        packed_block.body.signed_execution_payload_bid = bid;
    }
    pools.pack_operations(chain, &state, &mut packed_block.body);
    let complete = |mut block: BeaconBlock| {
        let applied = complete_block(&mut BeaconState::clone(&state), &mut block, config);
        applied.map(|applied| (applied.root, block))
    };
    let (root, message) = complete(packed_block).or_else(|error| {
        tracing::warn!(slot, %error, "the packed block is invalid; trying one without operations");
        complete(minimal_block)
    })?;

    let envelope = (message.get_bid().builder_index == SELF_BUILD_INDEX).then(|| {
        let builder_index = SELF_BUILD_INDEX;
        let message = ExecutionPayloadEnvelope { payload, builder_index, beacon_block_root: root };
        let signature = sign(Domain::Builder, message.compute_root(own_bid.payload_hash));
        SignedExecutionPayloadEnvelope { message, signature }
    });
    metrics::counter!("cassowary_duty_signatures_total", "kind" => "block").increment(1);
    detector.add_own_message(slot, DutyMessage::Block(message.state_root));
    let block =
        Arc::new(SignedBeaconBlock { message, signature: sign(Domain::for_block(slot), root) });
    Ok(Some(Proposal { block, envelope }))
}
