//! The state transition: slots, epochs and blocks.

mod attestation;
mod block;
mod duties;
mod epoch;
mod exits;
mod finality;
mod operations;
mod parallel;
mod rewards;
mod slashing;
mod stalled;
mod sync;
mod verifier;

use cassowary_types::constants::{MAX_PERIOD_COUNT, SLOTS_PER_EPOCH, SLOTS_PER_PERIOD};
use cassowary_types::{NetworkConfig, Slot, TreeHash};

pub use attestation::{check_attestation, find_new_participants};
pub use block::{AppliedBlock, apply_block, complete_block};
pub use operations::{check_bid, check_payload_attestation};
pub use parallel::{VerifiedBlock, verify_blocks};
pub use slashing::{check_attester_slashing, check_proposer_slashing};
pub use stalled::{StalledBlock, derive_stalled_blocks};
pub use verifier::SignatureCheck;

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
    if slot < state.fields.slot || slot > MAX_SLOT {
        return Err(state.create_slot_error(slot));
    }
    if slot == state.fields.slot {
        return Ok(());
    }
    state.fields.latest_block_header = state.get_latest_block_header();
    let block_root = state.fields.latest_block_header.tree_hash_root();
    if state.fields.slot == 0 {
        state.fields.genesis_block_root = block_root;
    }
    while state.fields.slot < slot {
        let root_index = (state.fields.slot % SLOTS_PER_PERIOD) as usize;
        state.columns.block_roots.set(root_index, block_root.0);
        if (state.fields.slot + 1).is_multiple_of(SLOTS_PER_EPOCH) {
            state.process_epoch(config.signature_scheme)?;
        }
        state.fields.slot += 1;
    }
    Ok(())
}
