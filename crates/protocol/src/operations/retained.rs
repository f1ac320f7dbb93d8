//! The operations for which this node is responsible: those that it has accepted from a client, and those
//! of orphaned blocks.
//!
//! The pool has only what the head can include next, and evicts. An operation stays here until finality
//! has used its nonce or it has expired, and returns to the pool whenever the head can take it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use cassowary_state::{BeaconState, LedgerError, check_operation};
use cassowary_types::{Encode, Root, SignedBeaconBlock, SignedOperation, Slot, TreeHash};

use super::limits::*;
use super::pool::{OperationPool, OperationRefusal, QueueKey, Usage, is_free};

#[derive(Debug)]
struct RecentBlock {
    slot: Slot,
    root: Root,
    operations: Vec<Arc<SignedOperation>>,
    byte_count: usize,
}

/// Each has its own limits, so that none can displace another.
#[derive(Clone, Copy, Debug)]
enum Class {
    Submitted,
    /// A client's exit or owner change.
    SubmittedFree,
    Orphaned,
}

impl Class {
    fn from_submission(operation: &SignedOperation) -> Self {
        if is_free(&operation.message) { Self::SubmittedFree } else { Self::Submitted }
    }

    /// Returns the highest number of operations, and of their bytes.
    fn get_limits(self) -> (usize, usize) {
        match self {
            Self::Submitted => (MAX_SUBMITTED_OPERATIONS, MAX_SUBMITTED_BYTES),
            Self::SubmittedFree => (MAX_POOLED_OPERATIONS, MAX_POOLED_BYTES / FREE_SHARE_DIVISOR),
            Self::Orphaned => (usize::MAX, MAX_RECENT_BYTES),
        }
    }
}

#[derive(Debug)]
struct Entry {
    operation: Arc<SignedOperation>,
    class: Class,
    /// Since then, it is its sender's next retained operation and the head refuses it.
    blocked_slot: Option<Slot>,
}

#[derive(Debug, Default)]
pub(super) struct RetainedOperations {
    /// Imported blocks with operations, oldest first.
    recent_blocks: VecDeque<RecentBlock>,
    /// By sender and nonce.
    entries: BTreeMap<(QueueKey, u64), Entry>,
    /// By `Class`.
    usages: [Usage; 3],
    /// The last sender of an incomplete review.
    reviewed_sender: Option<QueueKey>,
}

fn get_key(operation: &SignedOperation) -> (QueueKey, u64) {
    (QueueKey::new(&operation.message), operation.message.nonce)
}

/// Returns whether `state` has used the nonce of `operation`, or has done what it does.
fn is_superseded(state: &BeaconState, operation: &SignedOperation) -> bool {
    use LedgerError::*;
    match check_operation(state, &operation.message) {
        Err(UsedNonce { .. }) => true,
        Err(AlreadyExiting { .. } | HasOwner { .. }) => operation.message.is_signed_by_subjects(),
        _ => false,
    }
}

impl RetainedOperations {
    pub fn count_operations(&self) -> usize {
        self.entries.len()
    }

    fn has_capacity(&self, class: Class, operation: &SignedOperation) -> bool {
        let (usage, (max_count, max_bytes)) = (self.usages[class as usize], class.get_limits());
        usage.count < max_count && usage.byte_count + operation.ssz_bytes_len() <= max_bytes
    }

    /// Operations that the head refuses cost their sender nothing, so they must leave the last quarter.
    fn is_nearly_full(&self, class: Class) -> bool {
        let (usage, (max_count, max_bytes)) = (self.usages[class as usize], class.get_limits());
        usage.count > max_count / 4 * 3 || usage.byte_count > max_bytes / 4 * 3
    }

    /// Fails if `insert_submission` would exceed a limit.
    pub fn check_submission(&self, operation: &SignedOperation) -> Result<(), OperationRefusal> {
        let is_known =
            self.entries.get(&get_key(operation)).is_some_and(|it| *it.operation == *operation);
        (is_known || self.has_capacity(Class::from_submission(operation), operation))
            .then_some(())
            .ok_or(OperationRefusal::RetentionLimit)
    }

    pub fn insert_submission(&mut self, operation: Arc<SignedOperation>) {
        self.insert_entry(Class::from_submission(&operation), operation);
    }

    fn insert_entry(&mut self, class: Class, operation: Arc<SignedOperation>) {
        self.remove_entry(get_key(&operation));
        self.usages[class as usize].add_operation(operation.ssz_bytes_len());
        self.entries.insert(get_key(&operation), Entry { operation, class, blocked_slot: None });
    }

    fn remove_entry(&mut self, key: (QueueKey, u64)) {
        if let Some(Entry { operation, class, .. }) = self.entries.remove(&key) {
            self.usages[class as usize].remove_operation(operation.ssz_bytes_len());
        }
    }

    pub fn remove_entries(&mut self) {
        (self.entries, self.usages) = Default::default();
    }

    /// Drops `operation`, which has failed its verification.
    pub fn remove_operation(&mut self, operation: &SignedOperation) {
        if self.entries.get(&get_key(operation)).is_some_and(|it| *it.operation == *operation) {
            self.remove_entry(get_key(operation));
        }
    }

    /// Keeps the operations of the imported `block`, in case that it is orphaned.
    pub fn handle_block(&mut self, block: &SignedBeaconBlock) {
        let (slot, operations) = (block.message.slot, &block.message.body.operations);
        if operations.is_empty() {
            return;
        }
        self.recent_blocks.push_back(RecentBlock {
            slot,
            root: block.message.tree_hash_root(),
            operations: operations.iter().cloned().map(Arc::new).collect(),
            byte_count: operations.ssz_bytes_len(),
        });
        let mut byte_count: usize = self.recent_blocks.iter().map(|it| it.byte_count).sum();
        while byte_count > MAX_RECENT_BYTES {
            byte_count -= self.recent_blocks.pop_front().map_or(0, |it| it.byte_count);
        }
    }

    /// Retains the operations of the blocks that are not ancestors of `head`, and forgets finalized blocks.
    pub fn collect_orphans(&mut self, head: &BeaconState, finalized_slot: Slot) {
        for block in std::mem::take(&mut self.recent_blocks) {
            if head.get_block_root(block.slot).is_none_or(|root| root == block.root) {
                self.recent_blocks.extend((block.slot >= finalized_slot).then_some(block));
                continue;
            }
            for operation in block.operations {
                if !self.entries.contains_key(&get_key(&operation))
                    && self.has_capacity(Class::Orphaned, &operation)
                {
                    self.insert_entry(Class::Orphaned, operation);
                }
            }
        }
    }

    /// Drops what no block can include any more. Returns what `pool` lacks and can take on `head`.
    pub fn review_senders(
        &mut self,
        pool: &OperationPool,
        (head, finalized): (&BeaconState, &BeaconState),
    ) -> Vec<Arc<SignedOperation>> {
        let mut operations = Vec::new();
        for _ in 0..MAX_REVIEWED_SENDERS_PER_SLOT {
            let start =
                self.reviewed_sender.map_or(Bound::Unbounded, |it| Bound::Excluded((it, u64::MAX)));
            let next_entry = self.entries.range((start, Bound::Unbounded)).next();
            self.reviewed_sender = next_entry.map(|((sender, _), _)| *sender);
            let Some(sender) = self.reviewed_sender else { break };
            while let Some((&key, Entry { operation, .. })) = self.iter_entries(sender, 0).next()
                && (operation.message.last_valid_epoch < head.get_epoch()
                    || is_superseded(finalized, operation))
            {
                self.remove_entry(key);
            }
            operations.extend(self.review_sender(sender, pool, head).unwrap_or_default());
        }
        operations
    }

    fn iter_entries(
        &self,
        sender: QueueKey,
        first_nonce: u64,
    ) -> std::collections::btree_map::Range<'_, (QueueKey, u64), Entry> {
        self.entries.range((sender, first_nonce)..=(sender, u64::MAX))
    }

    fn review_sender(
        &mut self,
        sender: QueueKey,
        pool: &OperationPool,
        head: &BeaconState,
    ) -> Option<Vec<Arc<SignedOperation>>> {
        let (_, first_entry) = self.iter_entries(sender, 0).next()?;
        let nonces = pool.get_open_nonces(head, &first_entry.operation.message);
        let (_, entry) =
            self.entries.range_mut((sender, nonces.start)..=(sender, u64::MAX)).next()?;
        match pool.check_insertion(head, &entry.operation) {
            Ok(_) => entry.blocked_slot = None,
            Err(OperationRefusal::PoolFull) => return None,
            Err(_) if nonces.is_empty() || is_superseded(head, &entry.operation) => return None,
            Err(_) => {
                let blocked_slot = *entry.blocked_slot.get_or_insert(head.get_slot());
                let class = entry.class;
                if head.get_slot() >= blocked_slot + MAX_BLOCKED_SLOTS || self.is_nearly_full(class)
                {
                    let keys =
                        Vec::from_iter(self.iter_entries(sender, nonces.start).map(|it| *it.0));
                    keys.into_iter().for_each(|key| self.remove_entry(key));
                }
                return None;
            }
        }
        let entries = self.iter_entries(sender, nonces.start).zip(nonces);
        let entries = entries.take_while(|((key, _), nonce)| key.1 == *nonce);
        Some(entries.map(|((_, entry), _)| entry.operation.clone()).collect())
    }
}
