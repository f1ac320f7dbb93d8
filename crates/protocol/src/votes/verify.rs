//! Checks that several topics share.

use std::collections::VecDeque;

use cassowary_state::Shuffling;
use cassowary_types::{
    Attestation, AttestationData, PositionSet, Root, Slot, Timestamp, ValidatorIndex, get_epoch,
};

use super::aggregate::Aggregate;
use super::limits::MAX_CACHED_VOTE_CONTEXTS;
use super::outcome::{GossipOutcome, Validation, ignore_unless, reject_unless};
use crate::chain::Chain;

/// Defers a message of `slot` that is not due at `now`.
pub fn check_due(chain: &Chain, slot: Slot, now: Timestamp) -> Validation {
    let config = chain.get_config();
    if config.get_slot_start(slot) > now.saturating_add(config.get_clock_tolerance()) {
        return Err(GossipOutcome::Future(slot).into());
    }
    Ok(())
}

/// Returns whether `aggregate` has signers, all at positions of `members`.
pub fn fits_members(aggregate: &Aggregate, members: &[ValidatorIndex]) -> bool {
    aggregate.signers.get_bounds().is_some_and(|(_, highest)| highest < members.len())
}

/// Returns whether the `members` at the signers' positions signed `signing_root`. They must be in
/// `Chain::get_registry`.
pub fn is_signed_by(
    chain: &Chain,
    members: &[ValidatorIndex],
    signing_root: Root,
    aggregate: &Aggregate,
) -> bool {
    let (scheme, signers) = (chain.get_config().signature_scheme, (members, &aggregate.signers));
    fits_members(aggregate, members)
        && chain.get_registry().verify_aggregate(
            scheme,
            signers,
            signing_root,
            &aggregate.signature,
        )
}

/// Returns the unverified signers and signature of `attestation`.
pub fn read_aggregate(attestation: &Attestation) -> Validation<Aggregate> {
    reject_unless(attestation.fits_committee(u32::MAX as usize), "first_position is too large")?;
    let signers = PositionSet::from_positions(attestation.iter_positions());
    reject_unless(!signers.is_empty(), "the vote has no signer")?;
    Ok(Aggregate { signers, signature: attestation.signature })
}

/// What the signatures of a valid `AttestationData` are verified against.
#[derive(Clone, Debug)]
pub struct VoteContext {
    pub data: AttestationData,
    pub signing_root: Root,
    pub shuffling: Shuffling,
}

/// Recently validated vote data. Nearly all votes of a slot share one or two values.
#[derive(Debug, Default)]
pub struct VoteContexts(VecDeque<VoteContext>);

impl VoteContexts {
    /// Call when blocks have been pruned.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn validate_data(
        &mut self,
        chain: &mut Chain,
        data: &AttestationData,
    ) -> Validation<&VoteContext> {
        if let Some(index) = self.0.iter().position(|context| context.data == *data) {
            return Ok(&self.0[index]);
        }
        let context = build_context(chain, data)?;
        self.0.truncate(MAX_CACHED_VOTE_CONTEXTS - 1);
        self.0.push_front(context);
        Ok(&self.0[0])
    }
}

fn build_context(chain: &mut Chain, data: &AttestationData) -> Validation<VoteContext> {
    let (root, epoch) = (data.beacon_block_root, get_epoch(data.slot));
    reject_unless(data.target.epoch == epoch, "target.epoch is not the epoch of the vote's slot")?;
    reject_unless(data.source.epoch <= epoch, "source.epoch is after target.epoch")?;
    // The target of such a vote can be a pruned block.
    ignore_unless(epoch >= chain.get_finalized().epoch)?;
    let block_slot = chain.get_block(root).ok_or(GossipOutcome::UnknownBlock(root))?.header.slot;
    reject_unless(block_slot <= data.slot, "the vote is older than its block")?;
    let is_same_slot_full_vote = data.payload_present && block_slot == data.slot;
    reject_unless(!is_same_slot_full_vote, "payload_present is set in the block's own slot")?;
    let target = chain.get_checkpoint(root, epoch).ok_or(GossipOutcome::Ignore)?;
    reject_unless(data.target == target, "the target is not the checkpoint of the vote's block")?;
    Ok(VoteContext {
        data: *data,
        signing_root: chain.get_config().get_vote_signing_root(data),
        shuffling: chain.get_shuffling(root, epoch)?,
    })
}
