//! Operations that wait for the check of their signatures. Senders take turns, and each keeps its order.
//!
//! The relay does not keep the order of messages, and drops further copies of one that it has delivered.
//! An operation that arrives too early is therefore *deferred*, within the same limits.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use cassowary_types::p2p::PeerId;
use cassowary_types::{Encode, Operation, SignedOperation, Slot};

use super::limits::{DEFERRAL_SLOTS, MAX_UNVERIFIED_BYTES, MAX_UNVERIFIED_BYTES_PER_PEER};
use super::pool::QueueKey;

/// The peer that sent an operation, or `None` for this node.
pub(super) type Origin = Option<PeerId>;

#[derive(Debug)]
pub(super) struct Unverified {
    pub origin: Origin,
    pub operation: Arc<SignedOperation>,
    /// The slots for which it has been deferred.
    deferred_slots: Slot,
}

#[derive(Debug, Default)]
struct Queue {
    ready: VecDeque<Unverified>,
    /// By sender and nonce.
    deferred: BTreeMap<(QueueKey, u64), Unverified>,
    byte_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct UnverifiedOperations {
    queues: BTreeMap<Origin, Queue>,
    byte_count: usize,
    last_origin: Origin,
}

impl UnverifiedOperations {
    pub fn has_ready_operations(&self) -> bool {
        self.queues.values().any(|queue| !queue.ready.is_empty())
    }

    pub fn has_ready_own_operations(&self) -> bool {
        self.queues.get(&None).is_some_and(|queue| !queue.ready.is_empty())
    }

    pub fn count_operations(&self) -> usize {
        self.queues.values().map(|queue| queue.ready.len() + queue.deferred.len()).sum()
    }

    pub fn push(&mut self, origin: Origin, operation: Arc<SignedOperation>) {
        let queue = self.add_bytes(origin, &operation);
        queue.ready.push_back(Unverified { origin, operation, deferred_slots: 0 });
        if origin.is_some() && queue.byte_count > MAX_UNVERIFIED_BYTES_PER_PEER {
            self.drop_newest(origin);
        }
        while self.byte_count > MAX_UNVERIFIED_BYTES
            && let Some((&origin, _)) = self.queues.iter().max_by_key(|(_, queue)| queue.byte_count)
        {
            self.drop_newest(origin);
        }
    }

    /// Takes back the result of the last `pop` until its predecessor is pooled or the next slot. Returns
    /// false if it has been deferred for `DEFERRAL_SLOTS`, or its origin has another with its nonce.
    pub fn defer(&mut self, unverified: Unverified) -> bool {
        let (origin, message) = (unverified.origin, &unverified.operation.message);
        let key = (QueueKey::new(message), message.nonce);
        if unverified.deferred_slots >= DEFERRAL_SLOTS
            || self.queues.get(&origin).is_some_and(|queue| queue.deferred.contains_key(&key))
        {
            return false;
        }
        self.add_bytes(origin, &unverified.operation).deferred.insert(key, unverified);
        true
    }

    /// Makes the deferred successors of the pooled `operation` the next of their origins.
    pub fn release_successors(&mut self, operation: &Operation) {
        let key = (QueueKey::new(operation), operation.nonce + 1);
        for queue in self.queues.values_mut() {
            queue.deferred.remove(&key).into_iter().for_each(|it| queue.ready.push_front(it));
        }
    }

    /// Makes all deferred operations ready, in the order of their nonces. Call it once a slot.
    pub fn release_deferred(&mut self) {
        for queue in self.queues.values_mut() {
            for mut unverified in std::mem::take(&mut queue.deferred).into_values().rev() {
                unverified.deferred_slots += 1;
                queue.ready.push_front(unverified);
            }
        }
    }

    fn drop_newest(&mut self, origin: Origin) {
        self.take_operation(origin, |queue| {
            queue.deferred.pop_last().map(|(_, it)| it).or_else(|| queue.ready.pop_back())
        });
        metrics::counter!("cassowary_pool_limit_drops_total", "limit" => "unverified_operations")
            .increment(1);
    }

    /// Returns the oldest ready operation of the origin after the last one's.
    pub fn pop(&mut self) -> Option<Unverified> {
        let later_queues = self.queues.range((Bound::Excluded(self.last_origin), Bound::Unbounded));
        let mut queues = later_queues.chain(&self.queues);
        self.last_origin = *queues.find(|(_, queue)| !queue.ready.is_empty())?.0;
        self.take_operation(self.last_origin, |queue| queue.ready.pop_front())
    }

    pub fn remove_origin(&mut self, origin: Origin) {
        self.byte_count -= self.queues.remove(&origin).map_or(0, |queue| queue.byte_count);
    }

    fn add_bytes(&mut self, origin: Origin, operation: &SignedOperation) -> &mut Queue {
        let queue = self.queues.entry(origin).or_default();
        queue.byte_count += operation.ssz_bytes_len();
        self.byte_count += operation.ssz_bytes_len();
        queue
    }

    fn take_operation(
        &mut self,
        origin: Origin,
        pop: fn(&mut Queue) -> Option<Unverified>,
    ) -> Option<Unverified> {
        let queue = self.queues.get_mut(&origin)?;
        let unverified = pop(queue)?;
        queue.byte_count -= unverified.operation.ssz_bytes_len();
        self.byte_count -= unverified.operation.ssz_bytes_len();
        if queue.byte_count == 0 {
            self.queues.remove(&origin);
        }
        Some(unverified)
    }
}
