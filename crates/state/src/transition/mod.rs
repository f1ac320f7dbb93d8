//! The state transition: slots, epochs and blocks.

mod attestation;
mod block;
mod checkpoint_weights;
mod churn;
mod deposits;
mod duties;
mod epoch;
mod exit_queue;
mod exits;
mod finality;
mod ledger_operations;
pub(crate) mod lookahead;
mod majority;
mod operations;
mod parallel;
mod payments;
mod proofs;
mod replay;
mod reward_reports;
mod rewards;
mod slashing;
mod stalled;
mod sync;
mod upgrade;
mod verifier;
mod weight_history;
mod withdrawals;

use cassowary_types::constants::{MAX_PERIOD_COUNT, SLOTS_PER_EPOCH, SLOTS_PER_PERIOD};
use cassowary_types::{BeaconBlockHeader, NetworkConfig, Slot, TreeHash};

pub use attestation::{check_attestation, find_new_participants};
pub use block::{AppliedBlock, apply_block, complete_block};
pub use ledger_operations::{admit_operation, check_operation, select_operations};
pub use lookahead::{AuthenticatedBlock, Lookahead, MIN_LOOKAHEAD_BLOCK_COUNT};
pub use operations::{check_bid, check_payload_attestation};
pub use parallel::{VerifiedBlock, apply_authenticated_blocks, verify_blocks};
pub use payments::check_bid_funds;
pub(crate) use proofs::SignatureCache;
#[cfg(test)]
pub(crate) use replay::guess_post_state;
pub use replay::replay_blocks;
pub use reward_reports::{BlockRewards, EpochRewards, VoteReward};
pub use slashing::{check_attester_slashing, check_proposer_slashing};
pub use stalled::{StalledBlock, derive_stalled_blocks};
pub use verifier::SignatureCheck;
pub(crate) use weight_history::WeightHistory;

use self::deposits::ProofCheck;
use crate::{BeaconState, StateError};

/// The last slot whose period summary fits `historical_summaries`.
pub(crate) const MAX_SLOT: Slot = MAX_PERIOD_COUNT as u64 * SLOTS_PER_PERIOD - 1;

/// Advances `state` to `slot`, which may equal its slot. The cost is linear in the number of
/// epochs crossed, so the caller bounds `slot` by its clock.
pub fn process_slots(
    state: &mut BeaconState,
    slot: Slot,
    config: &NetworkConfig,
) -> Result<(), StateError> {
    if slot == state.fields.slot {
        return Ok(());
    }
    advance_slots(state, state.get_latest_block_header(), slot, config, ProofCheck::Verified)
}

/// Like `process_slots`, given the result of `get_latest_block_header`, which hashes the state.
fn advance_slots(
    state: &mut BeaconState,
    latest_header: BeaconBlockHeader,
    slot: Slot,
    config: &NetworkConfig,
    proof_check: ProofCheck,
) -> Result<(), StateError> {
    if slot < state.fields.slot || slot > MAX_SLOT {
        return Err(state.create_slot_error(slot));
    }
    state.fields.latest_block_header = latest_header;
    let block_root = latest_header.tree_hash_root();
    if state.fields.slot == 0 {
        state.fields.genesis_block_root = block_root;
    }
    while state.fields.slot < slot {
        let root_index = (state.fields.slot % SLOTS_PER_PERIOD) as usize;
        state.columns.block_roots.set(root_index, block_root.0);
        let is_epoch_end = (state.fields.slot + 1).is_multiple_of(SLOTS_PER_EPOCH);
        if is_epoch_end {
            state.process_epoch(config, proof_check)?;
        }
        state.fields.slot += 1;
        if is_epoch_end && let Some(upgrade) = config.schedule.get_upgrade_at(state.get_epoch()) {
            state.upgrade_state(upgrade, &config.schedule);
        }
    }
    Ok(())
}
