//! What makes a restart without evidence safe. See `journal/quick-restart.md`.
//!
//! The record of the last slot in which the node was current also limits the checkpoints that the node
//! uses in each slot in which that record allows a quick restart. A limit never rises, so it holds for
//! every backup, and a node whose chain has the limit's checkpoints has lost no finality and no source.

use std::time::Duration;

use cassowary_storage::{CheckpointLimit, KeyStore, LastCurrent};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Epoch, NetworkConfig, Slot, get_epoch};

use super::limits::QUICK_RESTART_SLOTS;
use crate::chain::Chain;

/// Returns the checkpoints of `slot` if the head's chain gains the votes of `vote_slot_count` slots.
fn predict_checkpoints(chain: &Chain, slot: Slot, vote_slot_count: Slot) -> CheckpointLimit {
    let state = chain.get_head_state();
    let (justified, finalized) = match state.get_epoch() < get_epoch(slot) {
        true => state.predict_finality(vote_slot_count),
        false => (state.get_justified_checkpoint(), state.get_finalized_checkpoint()),
    };
    // Fork choice can restart from a finalized checkpoint that no connected block justifies.
    let fork_choice_epoch = Some(chain.get_snapshot().justified.epoch)
        .filter(|epoch| *epoch > chain.get_finalized().epoch);
    CheckpointLimit {
        source_epoch: justified.epoch.max(fork_choice_epoch.unwrap_or(0)),
        finalized_epoch: finalized.epoch.max(chain.get_pending_finalized().epoch),
    }
}

/// Returns the highest source that `chain` justifies for a vote in `slot`.
pub fn get_source_epoch(chain: &Chain, slot: Slot) -> Epoch {
    predict_checkpoints(chain, slot, 0).source_epoch.min(get_epoch(slot).saturating_sub(1))
}

/// Returns the epoch that the head's chain finalizes by `slot`, with one more block if it needs one.
pub fn predict_finalized_epoch(chain: &Chain, slot: Slot) -> Epoch {
    predict_checkpoints(chain, slot, 0).finalized_epoch
}

/// Returns the highest epoch that the head's chain can finalize by `slot`, if every block until then
/// includes a whole committee's votes.
pub fn predict_max_finalized_epoch(chain: &Chain, slot: Slot) -> Epoch {
    let head_slot = chain.get_head().slot;
    let vote_slot_count = (head_slot | (SLOTS_PER_EPOCH - 1)) - head_slot;
    predict_checkpoints(chain, slot, vote_slot_count).finalized_epoch
}

/// Returns the record of a node that is current in `slot`. Its limits allow for the votes that the
/// epoch's remaining blocks can include, so that only the import of another chain exceeds them.
pub fn build_last_current(chain: &Chain, slot: Slot) -> LastCurrent {
    let head = chain.get_head();
    let last_slot = head.slot | (SLOTS_PER_EPOCH - 1);
    let vote_slot_count =
        if slot <= last_slot { (last_slot - head.slot).min(QUICK_RESTART_SLOTS) } else { 0 };
    let predict = |offset| predict_checkpoints(chain, slot + offset as Slot, vote_slot_count);
    LastCurrent {
        slot,
        head_slot: head.slot,
        head_root: head.root,
        limits: std::array::from_fn(predict),
    }
}

/// Returns the start slot of a process that starts in `clock_slot` and has run for `uptime`, if its
/// restart is quick. That is the later of `clock_slot` and the slot on the previous process's clock.
pub fn find_quick_start_slot(
    config: &NetworkConfig,
    keys: &KeyStore,
    clock_slot: Slot,
    uptime: Duration,
) -> Option<Slot> {
    let record = keys.get_last_current().filter(|it| it.slot <= clock_slot && !keys.is_copied())?;
    let age_slots = measure_age_slots(config, keys, uptime)?.max(clock_slot - record.slot);
    (age_slots < QUICK_RESTART_SLOTS).then_some(record.slot + age_slots)
}

/// Returns the slot on the previous process's clock, if that ran in this boot and after genesis.
pub fn find_previous_clock_slot(
    config: &NetworkConfig,
    keys: &KeyStore,
    uptime: Duration,
) -> Option<Slot> {
    // A record of slot 0 can be from any time before genesis.
    let record = keys.get_last_current().filter(|record| record.slot > 0)?;
    Some(record.slot + measure_age_slots(config, keys, uptime)?)
}

fn measure_age_slots(config: &NetworkConfig, keys: &KeyStore, uptime: Duration) -> Option<Slot> {
    let age = keys.measure_last_current_age()?.saturating_sub(uptime);
    Some(age.as_millis() as u64 / config.slot_duration_ms)
}

fn has_head_of(chain: &Chain, record: &LastCurrent) -> bool {
    chain.get_head().slot > record.slot || chain.is_connected(record.head_root)
}

/// Returns false if the keys directory names a last head that the data directory has lost.
pub fn has_recorded_head(chain: &Chain, keys: &KeyStore) -> bool {
    keys.get_last_current().is_none_or(|record| has_head_of(chain, &record))
}

/// Returns whether `chain` has the head of `record`, and every checkpoint that the node can have used
/// up to `start_slot`.
pub fn covers_record(chain: &Chain, record: &LastCurrent, start_slot: Slot) -> bool {
    has_head_of(chain, record)
        && record.get_limit(start_slot).is_some_and(|limit| {
            limit.finalized_epoch <= chain.get_finalized().epoch
                && limit.source_epoch <= predict_checkpoints(chain, start_slot, 0).source_epoch
        })
}

/// Returns whether the node may report `epoch` as finalized in `slot`.
pub fn may_report_finality(keys: &KeyStore, epoch: Epoch, slot: Slot) -> bool {
    keys.get_finality_floor().is_some_and(|floor| epoch <= floor.epoch)
        || keys.get_checkpoint_limit(slot).is_none_or(|limit| epoch <= limit.finalized_epoch)
}
