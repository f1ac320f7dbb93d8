//! Committee votes whose slots have passed.

use cassowary_storage::SlashingProtection;
use cassowary_types::{PayloadStatus, Slot, get_epoch};

use super::DutyError;
use super::voting::Voter;
use crate::chain::Chain;
use crate::signer::MAX_OVERDUE_SLOT_COUNT;

/// Returns the first recent slot before `last_slot` with a vote that `keys` have not cast, or else `last_slot`. The
/// previous process can have stopped before it cast the votes of its own downtime.
pub fn find_uncast_slot(chain: &Chain, keys: &SlashingProtection, last_slot: Slot) -> Slot {
    let has_uncast_vote = |slot: &Slot| {
        let committee = chain.get_head_state().get_committee(*slot);
        let members = committee.iter().flat_map(|committee| committee.iter());
        (members.filter_map(|index| keys.get_vote_bounds(*index)))
            .any(|bounds| bounds.may_sign() && bounds.min_target_epoch <= get_epoch(*slot))
    };
    let mut slots = last_slot.saturating_sub(MAX_OVERDUE_SLOT_COUNT)..last_slot;
    slots.find(|slot| !keys.is_empty() && has_uncast_vote(slot)).unwrap_or(last_slot)
}

/// Signs the committee votes of the past `slot` for the head's chain. They still count for finality,
/// which one lost slot can cost an epoch when barely two thirds of the stake are online.
pub fn sign_overdue_votes(voter: &mut Voter, slot: Slot) -> Result<(), DutyError> {
    let (chain, head) = (&*voter.chain, voter.chain.get_head());
    let Some(block) = chain.get_ancestor(head.root, slot).and_then(|root| chain.get_block(root))
    else {
        return Ok(());
    };
    let child = chain.get_branch(head.root, slot, 1).pop().and_then(|root| chain.get_block(root));
    let status = child.map_or(head.payload_status, |child| child.bid.get_parent_status(&block.bid));
    let payload_present = block.header.slot < slot && status == PayloadStatus::Full;
    let state = voter.chain.get_state(block.root, slot)?;
    let data = state.build_attestation_data(slot, payload_present)?;
    metrics::counter!("cassowary_duty_overdue_slots_total").increment(1);
    voter.sign_votes(&state, data)
}
