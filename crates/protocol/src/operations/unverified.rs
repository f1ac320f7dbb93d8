//! Operations that wait for the check of their signatures. Senders take turns, and each keeps its order.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use cassowary_types::p2p::PeerId;
use cassowary_types::{Encode, SignedOperation};

use super::limits::{MAX_UNVERIFIED_BYTES, MAX_UNVERIFIED_BYTES_PER_PEER};

/// The peer that sent an operation, or `None` for this node.
pub(super) type Origin = Option<PeerId>;

#[derive(Debug, Default)]
struct Queue {
    operations: VecDeque<Arc<SignedOperation>>,
    byte_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct UnverifiedOperations {
    queues: BTreeMap<Origin, Queue>,
    byte_count: usize,
    last_origin: Origin,
}

impl UnverifiedOperations {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn count_operations(&self) -> usize {
        self.queues.values().map(|queue| queue.operations.len()).sum()
    }

    pub fn push(&mut self, origin: Origin, operation: Arc<SignedOperation>) {
        let (queue, byte_count) =
            (self.queues.entry(origin).or_default(), operation.ssz_bytes_len());
        queue.operations.push_back(operation);
        queue.byte_count += byte_count;
        self.byte_count += byte_count;
        if origin.is_some() && queue.byte_count > MAX_UNVERIFIED_BYTES_PER_PEER {
            self.drop_newest(origin);
        }
        while self.byte_count > MAX_UNVERIFIED_BYTES
            && let Some((&origin, _)) = self.queues.iter().max_by_key(|(_, queue)| queue.byte_count)
        {
            self.drop_newest(origin);
        }
    }

    fn drop_newest(&mut self, origin: Origin) {
        self.take_operation(origin, VecDeque::pop_back);
        metrics::counter!("cassowary_pool_limit_drops_total", "limit" => "unverified_operations")
            .increment(1);
    }

    /// Returns the oldest operation of the origin after the last one's.
    pub fn pop(&mut self) -> Option<(Origin, Arc<SignedOperation>)> {
        let later_queues = self.queues.range((Bound::Excluded(self.last_origin), Bound::Unbounded));
        self.last_origin = *later_queues.chain(&self.queues).next()?.0;
        Some((self.last_origin, self.take_operation(self.last_origin, VecDeque::pop_front)?))
    }

    pub fn remove_origin(&mut self, origin: Origin) {
        self.byte_count -= self.queues.remove(&origin).map_or(0, |queue| queue.byte_count);
    }

    fn take_operation(
        &mut self,
        origin: Origin,
        pop: fn(&mut VecDeque<Arc<SignedOperation>>) -> Option<Arc<SignedOperation>>,
    ) -> Option<Arc<SignedOperation>> {
        let queue = self.queues.get_mut(&origin)?;
        let operation = pop(&mut queue.operations)?;
        queue.byte_count -= operation.ssz_bytes_len();
        self.byte_count -= operation.ssz_bytes_len();
        if queue.operations.is_empty() {
            self.queues.remove(&origin);
        }
        Some(operation)
    }
}
