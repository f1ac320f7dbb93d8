//! Finds the pooled operations that proposers evidently lack.
//!
//! Gossip passes each node once, so a node that was restarting, cut off or on another branch misses an
//! operation. Every node that has one repeats it, and a node for which it is new forwards it.

use std::collections::{BTreeMap, BTreeSet};

use cassowary_state::{BeaconState, select_operations};
use cassowary_types::{NetworkConfig, SignedOperation, Slot};

use super::limits::{MAX_REPUBLISHED_UNITS, REPUBLICATION_SLOTS};
use super::pool::{OperationPool, QueueKey};
use super::rate::count_units;

#[derive(Debug, Default)]
pub(super) struct Republication {
    /// By sender and nonce, the consecutive slots in which a block on the head could include an operation.
    waiting_slots: BTreeMap<(QueueKey, u64), Slot>,
}

impl Republication {
    /// Returns the best operations of the senders that blocks have passed over. Call it once a slot.
    pub fn list_overdue<'a>(
        &mut self,
        pool: &'a OperationPool,
        state: &BeaconState,
        config: &NetworkConfig,
    ) -> Vec<&'a SignedOperation> {
        let (previous_slots, candidates) =
            (std::mem::take(&mut self.waiting_slots), pool.list_candidates());
        if candidates.is_empty() {
            return candidates;
        }
        let mut overdue_senders = BTreeSet::new();
        for operation in &select_operations(state, candidates.iter().copied(), config) {
            let key = (QueueKey::new(&operation.message), operation.message.nonce);
            match previous_slots.get(&key).unwrap_or(&0) + 1 {
                REPUBLICATION_SLOTS => _ = overdue_senders.insert(key.0),
                slot_count => _ = self.waiting_slots.insert(key, slot_count),
            }
        }
        self.waiting_slots.retain(|(sender, _), _| !overdue_senders.contains(sender));
        let mut unit_count = 0;
        (candidates.into_iter())
            .filter(|operation| overdue_senders.contains(&QueueKey::new(&operation.message)))
            .take_while(|operation| {
                unit_count += count_units(operation);
                unit_count <= MAX_REPUBLISHED_UNITS
            })
            .collect()
    }
}
