//! Verified operations that wait for a block.
//!
//! Invariant: an account's operations have consecutive nonces from the head state's on, and its balance
//! covers them together. Every pooled operation can therefore pay its fee, and a flood costs its sender.
//! Deposits that wait for space in the state's queue pay nothing meanwhile, so they rank below all others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cassowary_state::{BeaconState, LedgerError, check_operation};
use cassowary_types::constants::MaxOperations;
use cassowary_types::{
    Action, Encode, Gwei, Operation, Parameters, Role, Root, SignedOperation, TreeHash,
};
use typenum::Unsigned;

use super::limits::*;

/// Why a node does not take an operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperationRefusal {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(
        "nonce is {nonce}, expected at most {next_nonce}: the earlier operations are not pooled"
    )]
    NonceGap { nonce: u64, next_nonce: u64 },
    #[error(
        "another operation with nonce {nonce} is pooled, and replacing it needs a fee of {min_fee}"
    )]
    ReplacementFee { nonce: u64, min_fee: Gwei },
    #[error(
        "the sender's pooled operations and this one cost {cost}, but it can spend {available}"
    )]
    PooledCost { cost: Gwei, available: Gwei },
    #[error("pooled operations already do the same for every subject")]
    NoNewSubject,
    #[error("the sender has {MAX_OPERATIONS_PER_ACCOUNT} pooled operations")]
    AccountLimit,
    #[error("the pool is full of operations that rank higher")]
    PoolFull,
    #[error("the node's head precedes the upgrade that is in force")]
    HeadBeforeUpgrade,
    #[error("clients have submitted more operations than the node publishes in a slot")]
    RateLimit,
    #[error("the node has too many submitted operations that are not yet finalized")]
    RetentionLimit,
}

impl OperationRefusal {
    /// Returns whether an earlier operation or a block, which can still be in transit, ends the refusal.
    pub(super) fn has_missing_dependency(&self) -> bool {
        use LedgerError::{InsufficientBalance, UnknownAccount};
        matches!(
            self,
            Self::NonceGap { .. }
                | Self::AccountLimit
                | Self::PooledCost { .. }
                | Self::Ledger(UnknownAccount(_) | InsufficientBalance { .. })
        )
    }
}

/// An operation that its subjects sign is alone in its queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QueueKey {
    Account([u8; 48]),
    Subjects(Root),
}

impl QueueKey {
    pub fn new(operation: &Operation) -> Self {
        match operation.is_signed_by_subjects() {
            true => Self::Subjects(operation.tree_hash_root()),
            false => Self::Account(operation.sender.0.0),
        }
    }
}

/// Whether the deposit queue has space for an operation, and its fee for each signature.
type Priority = (bool, Gwei);
const MAX_PRIORITY: Priority = (true, Gwei::MAX);

/// Higher is better: the priority, then a low index in the sender's queue, so that senders with equal fees
/// take turns, then an early arrival.
type Rank = (Priority, Reverse<usize>, Reverse<u64>);

#[derive(Debug)]
struct Entry {
    operation: Arc<SignedOperation>,
    byte_count: usize,
    arrival_number: u64,
    /// In the state of the insertion, or of the last `prune`.
    priority: Priority,
}

pub(super) fn is_free(operation: &Operation) -> bool {
    operation.action.get_subjects().is_some()
}

/// Yields for each subject whether the action is an exit, whether the subject is a builder, and its index.
fn iter_claims(action: &Action) -> impl Iterator<Item = (bool, bool, u64)> {
    let is_exit = matches!(action, Action::Exit(_));
    let subjects = action.get_subjects().into_iter().flat_map(|subjects| subjects.iter());
    subjects.map(move |(role, index)| (is_exit, role == Role::Builder, index))
}

fn compute_priority(state: &BeaconState, operation: &Operation) -> Priority {
    let deposit_count = operation.action.get_deposits().1.len();
    let fee = operation.fee / (1 + deposit_count as u64);
    if is_free(operation) {
        MAX_PRIORITY
    } else {
        (deposit_count <= state.get_deposit_capacity(), fee)
    }
}

/// Yields the rank of each entry. None outranks its predecessors, without which it cannot be included.
fn iter_ranks(queue: &[Entry]) -> impl Iterator<Item = Rank> {
    queue.iter().enumerate().scan(MAX_PRIORITY, |min_priority, (index, entry)| {
        *min_priority = entry.priority.min(*min_priority);
        Some((*min_priority, Reverse(index), Reverse(entry.arrival_number)))
    })
}

/// Returns the nonce and the spendable balance of the sender of `operation`.
fn read_sender(state: &BeaconState, operation: &Operation, parameters: &Parameters) -> (u64, Gwei) {
    state.get_account(&operation.sender).map_or((0, 0), |account| {
        (account.nonce, account.balance.saturating_sub(parameters.min_account_balance))
    })
}

fn add_cost(cost: Gwei, operation: &Operation, parameters: &Parameters) -> Gwei {
    cost.saturating_add(operation.compute_cost(parameters).unwrap_or(Gwei::MAX))
}

/// Returns whether the module's invariant holds for `queue`, which is not empty.
fn is_queue_payable(state: &BeaconState, queue: &[Entry]) -> bool {
    let (parameters, operations) =
        (&state.get_rules().parameters, queue.iter().map(|it| &it.operation.message));
    let (first_nonce, available) = read_sender(state, &queue[0].operation.message, parameters);
    queue.len() <= MAX_OPERATIONS_PER_ACCOUNT
        && operations.clone().zip(first_nonce..).all(|(operation, nonce)| operation.nonce == nonce)
        && operations.fold(0, |cost, it| add_cost(cost, it, parameters)) <= available
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    pub count: usize,
    pub byte_count: usize,
}

impl Usage {
    pub fn add_operation(&mut self, byte_count: usize) {
        *self = Self { count: self.count + 1, byte_count: self.byte_count + byte_count };
    }

    pub fn remove_operation(&mut self, byte_count: usize) {
        *self = Self { count: self.count - 1, byte_count: self.byte_count - byte_count };
    }

    fn has_capacity(self, byte_count: usize, divisor: usize) -> bool {
        self.count < MAX_POOLED_OPERATIONS / divisor
            && self.byte_count + byte_count <= MAX_POOLED_BYTES / divisor
    }
}

#[derive(Debug, Default)]
pub(super) struct OperationPool {
    queues: BTreeMap<QueueKey, Vec<Entry>>,
    /// The rank of the last entry of each queue, which is its lowest.
    tails: BTreeSet<(Rank, QueueKey)>,
    usage: Usage,
    free_usage: Usage,
    /// Subjects for which a pooled operation does the same. Removing one of two overlapping operations
    /// also removes the shared subjects, which only admits one more.
    claims: BTreeSet<(bool, bool, u64)>,
    arrival_count: u64,
}

impl OperationPool {
    pub fn count_operations(&self) -> usize {
        self.usage.count
    }

    pub fn get_byte_count(&self) -> usize {
        self.usage.byte_count
    }

    pub fn contains(&self, operation: &SignedOperation) -> bool {
        let queue = self.queues.get(&QueueKey::new(&operation.message));
        queue.is_some_and(|queue| queue.iter().any(|entry| *entry.operation == *operation))
    }

    /// Returns the entries of `key` from `first_nonce` on. After a reorganization, the queue starts too
    /// late until `prune` has emptied it.
    fn get_pending_entries(&self, key: QueueKey, first_nonce: u64) -> &[Entry] {
        let queue = self.queues.get(&key).map_or(&[][..], Vec::as_slice);
        (queue.iter().position(|it| it.operation.message.nonce == first_nonce))
            .map_or(&[][..], |start| &queue[start..])
    }

    /// Returns the nonces with which the queue of the sender of `operation` can continue.
    pub fn get_open_nonces(&self, state: &BeaconState, operation: &Operation) -> Range<u64> {
        let first_nonce = state.get_account(&operation.sender).map_or(0, |account| account.nonce);
        let pooled_count = self.get_pending_entries(QueueKey::new(operation), first_nonce).len();
        first_nonce + pooled_count as u64..first_nonce + MAX_OPERATIONS_PER_ACCOUNT as u64
    }

    /// Checks everything but signatures. Returns the index that `operation` would have in its queue,
    /// once the entries that `state` includes are removed.
    pub fn check_insertion(
        &self,
        state: &BeaconState,
        signed: &SignedOperation,
    ) -> Result<usize, OperationRefusal> {
        let (operation, key) = (&signed.message, QueueKey::new(&signed.message));
        check_operation(state, operation)?;
        let parameters = &state.get_rules().parameters;
        let (first_nonce, available) = read_sender(state, operation, parameters);
        let queue = self.get_pending_entries(key, first_nonce);
        let (nonce, next_nonce) = (operation.nonce, first_nonce + queue.len() as u64);
        if nonce > next_nonce {
            return Err(OperationRefusal::NonceGap { nonce, next_nonce });
        }
        let index = nonce.saturating_sub(first_nonce) as usize;
        if let Some(old_fee) = queue.get(index).map(|entry| entry.operation.message.fee) {
            let increase =
                (old_fee / FEE_INCREASE_DIVISOR).max(parameters.min_operation_fee).max(1);
            let min_fee = old_fee.saturating_add(increase);
            if operation.fee < min_fee {
                return Err(OperationRefusal::ReplacementFee { nonce, min_fee });
            }
        } else if index >= MAX_OPERATIONS_PER_ACCOUNT {
            return Err(OperationRefusal::AccountLimit);
        } else if is_free(operation)
            && iter_claims(&operation.action).all(|claim| self.claims.contains(&claim))
        {
            return Err(OperationRefusal::NoNewSubject);
        }
        let earlier_operations = queue[..index].iter().map(|entry| &entry.operation.message);
        let cost = (earlier_operations.chain([operation]))
            .fold(0, |cost, operation| add_cost(cost, operation, parameters));
        if cost > available {
            return Err(OperationRefusal::PooledCost { cost, available });
        }
        let byte_count = signed.ssz_bytes_len();
        let max_priority = iter_ranks(&queue[..index]).last().map_or(MAX_PRIORITY, |rank| rank.0);
        let priority = compute_priority(state, operation).min(max_priority);
        let rank = (priority, Reverse(index), Reverse(self.arrival_count));
        let has_capacity = (!is_free(operation)
            || self.free_usage.has_capacity(byte_count, FREE_SHARE_DIVISOR))
            && (index < queue.len()
                || self.usage.has_capacity(byte_count, 1)
                || self.tails.first().is_some_and(|it| it.0 < rank));
        has_capacity.then_some(index).ok_or(OperationRefusal::PoolFull)
    }

    /// Adds `operation`, whose signatures are valid. A replacement keeps those of the sender's later
    /// operations that the balance still covers.
    pub fn insert(
        &mut self,
        state: &BeaconState,
        operation: Arc<SignedOperation>,
    ) -> Result<(), OperationRefusal> {
        self.check_insertion(state, &operation)?;
        let (key, nonce) = (QueueKey::new(&operation.message), operation.message.nonce);
        let parameters = &state.get_rules().parameters;
        let (first_nonce, available) = read_sender(state, &operation.message, parameters);
        let mut queue = self.take_queue(key);
        let (byte_count, arrival_number) = (operation.ssz_bytes_len(), self.arrival_count);
        let priority = compute_priority(state, &operation.message);
        let entry = Entry { operation: operation.clone(), byte_count, arrival_number, priority };
        self.arrival_count += 1;
        let index = queue.partition_point(|entry| entry.operation.message.nonce < nonce);
        if queue.get(index).is_some_and(|entry| entry.operation.message.nonce == nonce) {
            self.remove_usage(&queue.remove(index));
        }
        self.add_usage(&entry);
        queue.insert(index, entry);
        let (mut next_nonce, mut cost) = (first_nonce, 0);
        queue.retain(|entry| {
            let new_cost = add_cost(cost, &entry.operation.message, parameters);
            let is_kept = entry.operation.message.nonce == next_nonce
                && new_cost <= available
                && next_nonce < first_nonce + MAX_OPERATIONS_PER_ACCOUNT as u64;
            match is_kept {
                true => (next_nonce, cost) = (next_nonce + 1, new_cost),
                false => self.remove_usage(entry),
            }
            is_kept
        });
        self.put_queue(key, queue);
        while (self.usage.count > MAX_POOLED_OPERATIONS || self.usage.byte_count > MAX_POOLED_BYTES)
            && let Some(&(_, lowest_key)) = self.tails.first()
        {
            let mut queue = self.take_queue(lowest_key);
            queue.pop().iter().for_each(|entry| self.remove_usage(entry));
            self.put_queue(lowest_key, queue);
            metrics::counter!("cassowary_pool_limit_drops_total", "limit" => "operations")
                .increment(1);
        }
        debug_assert!(self.queues.get(&key).is_none_or(|queue| is_queue_payable(state, queue)));
        self.contains(&operation).then_some(()).ok_or(OperationRefusal::PoolFull)
    }

    fn take_queue(&mut self, key: QueueKey) -> Vec<Entry> {
        let queue = self.queues.remove(&key).unwrap_or_default();
        iter_ranks(&queue).last().map(|rank| self.tails.remove(&(rank, key)));
        queue
    }

    fn put_queue(&mut self, key: QueueKey, queue: Vec<Entry>) {
        if let Some(rank) = iter_ranks(&queue).last() {
            self.tails.insert((rank, key));
            self.queues.insert(key, queue);
        }
    }

    fn iter_usages(&mut self, entry: &Entry) -> impl Iterator<Item = &mut Usage> {
        let free_usage = is_free(&entry.operation.message).then_some(&mut self.free_usage);
        [&mut self.usage].into_iter().chain(free_usage)
    }

    fn add_usage(&mut self, entry: &Entry) {
        self.iter_usages(entry).for_each(|usage| usage.add_operation(entry.byte_count));
        self.claims.extend(iter_claims(&entry.operation.message.action));
    }

    fn remove_usage(&mut self, entry: &Entry) {
        self.iter_usages(entry).for_each(|usage| usage.remove_operation(entry.byte_count));
        iter_claims(&entry.operation.message.action).for_each(|it| _ = self.claims.remove(&it));
    }

    /// Restores the invariant for the head `state`. Returns the operations that it removes for a missing
    /// predecessor, which a reorganization can return.
    pub fn prune(&mut self, state: &BeaconState) -> Vec<Arc<SignedOperation>> {
        let (parameters, mut orphans) = (&state.get_rules().parameters, Vec::new());
        self.tails.clear();
        for (key, queue) in std::mem::take(&mut self.queues) {
            let Some(first) = queue.first() else { continue };
            let (mut nonce, available) = read_sender(state, &first.operation.message, parameters);
            let (mut cost, mut kept_entries) = (0, Vec::with_capacity(queue.len()));
            for entry in queue {
                let operation = &entry.operation.message;
                let new_cost = add_cost(cost, operation, parameters);
                if operation.nonce == nonce
                    && new_cost <= available
                    && check_operation(state, operation).is_ok()
                {
                    (nonce, cost) = (nonce + 1, new_cost);
                    kept_entries
                        .push(Entry { priority: compute_priority(state, operation), ..entry });
                    continue;
                }
                self.remove_usage(&entry);
                orphans.extend((operation.nonce > nonce).then(|| entry.operation.clone()));
            }
            self.put_queue(key, kept_entries);
        }
        debug_assert!(self.queues.values().all(|queue| is_queue_payable(state, queue)));
        debug_assert!(self.has_exact_totals());
        orphans
    }

    /// Returns whether `tails`, `usage` and `free_usage` equal what `queues` implies.
    fn has_exact_totals(&self) -> bool {
        let is_exact = |usage: Usage, is_counted: fn(&Operation) -> bool| {
            let entries =
                self.queues.values().flatten().filter(|it| is_counted(&it.operation.message));
            usage.count == entries.clone().count()
                && usage.byte_count == entries.map(|it| it.byte_count).sum::<usize>()
        };
        let tails = self.queues.iter().filter_map(|(key, it)| Some((iter_ranks(it).last()?, *key)));
        is_exact(self.usage, |_| true)
            && is_exact(self.free_usage, is_free)
            && self.tails == tails.collect()
    }

    /// Returns the operations in the order in which a block should try them.
    pub fn list_candidates(&self) -> Vec<&SignedOperation> {
        let mut candidates = Vec::with_capacity(self.usage.count);
        for queue in self.queues.values() {
            candidates.extend(iter_ranks(queue).zip(queue.iter().map(|entry| &*entry.operation)));
        }
        candidates.sort_unstable_by_key(|(rank, _)| Reverse(*rank));
        // Each free operation beyond its share of the block follows the paid ones.
        let free_count = candidates.partition_point(|(rank, _)| rank.0 == MAX_PRIORITY);
        let share = free_count.min(MaxOperations::USIZE / FREE_SHARE_DIVISOR);
        candidates[share..].rotate_left(free_count - share);
        candidates.into_iter().map(|(_, operation)| operation).collect()
    }
}
