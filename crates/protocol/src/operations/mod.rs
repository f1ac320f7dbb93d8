//! Transfers, deposits and exits on their way into a block. See `journal/operation-pool.md`.
//!
//! The head thread checks no signature: one deposit operation can have 65. A gossip message gets the
//! verdict `Ignore`, is verified in a job, and is then published like a message that had to wait.

pub mod limits;
mod pool;
#[cfg(test)]
mod tests;
mod unverified;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use cassowary_state::{BeaconState, LedgerError, admit_operation, select_operations};
use cassowary_storage::{DiskJob, JobQueue, StorageError};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::p2p::{NetworkCommand, Offense, PeerId, Topic};
use cassowary_types::{
    Encode, Epoch, NetworkConfig, OperationList, Root, SignedBeaconBlock, SignedOperation, Slot,
    Timestamp, TreeHash, get_epoch,
};

use self::limits::*;
use self::pool::OperationPool;
pub use self::pool::OperationRefusal;
use self::unverified::{Origin, UnverifiedOperations};
use crate::chain::Chain;
pub use crate::import::Context;

#[derive(Debug)]
struct Verification {
    origin: Origin,
    operation: Arc<SignedOperation>,
    /// The schedule digest of the state that it was verified against.
    digest: Root,
    result: Result<(), LedgerError>,
}

#[derive(Debug)]
struct RecentBlock {
    slot: Slot,
    root: Root,
    operations: Vec<Arc<SignedOperation>>,
    byte_count: usize,
}

#[derive(Debug, Default)]
pub struct Operations {
    pool: OperationPool,
    /// The schedule digest under which the pooled signatures are valid.
    digest: Root,
    unverified: UnverifiedOperations,
    /// The peers that have sent an invalid operation in this slot. Their further ones are dropped.
    muted_peers: BTreeSet<PeerId>,
    verifications: JobQueue<Verification>,
    deposit_checks: JobQueue<()>,
    /// Imported blocks with operations, oldest first.
    recent_blocks: VecDeque<RecentBlock>,
}

fn get_clock_epoch(chain: &Chain, now: Timestamp) -> Epoch {
    get_epoch(chain.get_config().get_slot_at(now))
}

fn get_head_digest(chain: &Chain) -> Root {
    chain.get_config().schedule.get_digest(chain.get_head_state().get_epoch())
}

fn count_outcome(outcome: &'static str) {
    metrics::counter!("cassowary_operations_total", "outcome" => outcome).increment(1);
}

fn publish_operation(operation: &SignedOperation, context: &mut Context) {
    let body = operation.as_ssz_bytes().into();
    context.commands.push(NetworkCommand::Publish { topic: Topic::Operation, body });
}

impl Operations {
    /// Empties the pool after an upgrade, which invalidates its signatures. Fails while the head and the
    /// clock are in different upgrades: no block could include what the head accepts.
    fn check_upgrade(&mut self, chain: &Chain, now: Timestamp) -> Result<(), OperationRefusal> {
        let digest = get_head_digest(chain);
        if std::mem::replace(&mut self.digest, digest) != digest {
            self.pool = OperationPool::default();
        }
        let clock_digest = chain.get_config().schedule.get_digest(get_clock_epoch(chain, now));
        (clock_digest == digest).then_some(()).ok_or(OperationRefusal::HeadBeforeUpgrade)
    }

    /// Queues an operation whose signatures are unverified. `poll` publishes it if the pool takes it.
    pub fn queue_operation(&mut self, peer: Option<PeerId>, operation: SignedOperation) {
        if peer.is_none_or(|peer| !self.muted_peers.contains(&peer)) {
            self.unverified.push(peer, Arc::new(operation));
        }
    }

    /// Pools and publishes a client's operation, which has passed `admit_operation` under the schedule
    /// digest `digest`. A known one is published again, in case that peers have dropped it.
    pub fn submit_operation(
        &mut self,
        chain: &Chain,
        (operation, digest): (Arc<SignedOperation>, Root),
        context: &mut Context,
    ) -> Result<(), OperationRefusal> {
        self.check_upgrade(chain, context.now)?;
        if digest != self.digest {
            return Err(OperationRefusal::HeadBeforeUpgrade);
        }
        let slot = chain.get_config().get_slot_at(context.now);
        match self.pool.get_publication_slot_mut(&operation) {
            Some(last_slot) if slot.abs_diff(*last_slot) < REPUBLICATION_SLOTS => return Ok(()),
            Some(last_slot) => *last_slot = slot,
            None => {
                self.pool.insert(chain.get_head_state(), operation.clone(), slot)?;
                count_outcome("pooled");
            }
        }
        publish_operation(&operation, context);
        Ok(())
    }

    /// Returns whether `poll` has work without a further event.
    pub fn has_ready_operations(&self) -> bool {
        self.verifications.is_idle() && !self.unverified.is_empty()
    }

    /// Applies an ended verification, and starts the next.
    pub fn poll(&mut self, chain: &Chain, context: &mut Context) -> Result<(), StorageError> {
        if let Some(verification) = self.verifications.take_result()? {
            self.apply_verification(chain, verification, context);
        }
        for _ in 0..MAX_REFUSALS_PER_POLL {
            let next_operation = self.verifications.is_idle().then(|| self.unverified.pop());
            let Some((origin, operation)) = next_operation.flatten() else { break };
            let state = chain.get_head_state().clone();
            let result = (self.check_upgrade(chain, context.now))
                .and_then(|()| self.pool.check_insertion(&state, &operation));
            match result {
                Ok(_) => {
                    let (config, digest) = (chain.get_config().clone(), self.digest);
                    self.verifications.add_job(move || {
                        let result = admit_operation(&state, &operation, &config);
                        Ok(Verification { origin, operation: operation.clone(), digest, result })
                    });
                }
                Err(refusal) => self.handle_refusal(origin, refusal, context),
            }
        }
        Ok(())
    }

    fn apply_verification(&mut self, chain: &Chain, verified: Verification, context: &mut Context) {
        let Verification { origin, operation, digest, result } = verified;
        let result = (result.map_err(OperationRefusal::from))
            .and_then(|()| self.submit_operation(chain, (operation, digest), context));
        if let Err(refusal) = result {
            self.handle_refusal(origin, refusal, context);
        }
    }

    fn handle_refusal(&mut self, origin: Origin, refusal: OperationRefusal, context: &mut Context) {
        let (Some(peer), OperationRefusal::Ledger(error)) = (origin, refusal) else {
            return count_outcome("ignored");
        };
        if error.is_always_invalid() {
            context.report_peer(peer, Offense::InvalidData, format!("invalid operation: {error}"));
        } else if error != LedgerError::InvalidSignature {
            return count_outcome("ignored");
        }
        // A signature can be valid under another upgrade, and neither clock is known to be right.
        count_outcome("invalid");
        self.unverified.remove_origin(origin);
        self.muted_peers.insert(peer);
    }

    pub fn take_jobs(&mut self) -> impl Iterator<Item = DiskJob> + use<> {
        self.verifications.take_job().into_iter().chain(self.deposit_checks.take_job())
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

    /// Follows the head: drops what it includes or invalidates, and queues again what a reorganization has
    /// orphaned. Call it once a slot, when no block is due.
    pub fn refresh(&mut self, chain: &Chain, now: Timestamp) -> Result<(), StorageError> {
        let state = chain.get_head_state();
        _ = self.check_upgrade(chain, now);
        self.muted_peers.clear();
        let successors = self.pool.prune(state);
        // Each slot retries them, since one can need another that is not yet included again.
        let orphaned_blocks = (self.recent_blocks.iter())
            .filter(|it| state.get_block_root(it.slot).is_some_and(|root| root != it.root));
        let mut operations = Vec::from_iter(orphaned_blocks.flat_map(|it| &it.operations));
        operations.extend(&successors);
        operations.sort_by_key(|operation| operation.message.nonce);
        for operation in operations {
            if self.pool.get_publication_slot_mut(operation).is_none() {
                self.unverified.push(None, operation.clone());
            }
        }
        // A reorganization can come together with the finality that passes the orphaned blocks.
        let finalized_slot = chain.get_finalized_anchor().block.message.slot;
        self.recent_blocks.retain(|block| block.slot + SLOTS_PER_EPOCH > finalized_slot);

        self.deposit_checks.take_result()?;
        if self.deposit_checks.is_idle() && state.iter_pending_deposits().next().is_some() {
            let (state, config) = (state.clone(), chain.get_config().clone());
            self.deposit_checks.add_job(move || {
                state.verify_pending_deposits(&config);
                Ok(())
            });
        }
        for (pool, entry_count) in [
            ("operations", self.pool.count_operations()),
            ("unverified_operations", self.unverified.count_operations()),
        ] {
            metrics::gauge!("cassowary_pool_entries", "pool" => pool).set(entry_count as f64);
        }
        metrics::gauge!("cassowary_pool_operation_bytes").set(self.pool.get_byte_count() as f64);
        Ok(())
    }

    /// Returns the operations of a block whose parent's post-state, advanced to its slot, is `state`.
    pub fn select_operations(&self, state: &BeaconState, config: &NetworkConfig) -> OperationList {
        if self.pool.count_operations() == 0
            || config.schedule.get_digest(state.get_epoch()) != self.digest
        {
            return OperationList::default();
        }
        select_operations(state, self.pool.list_candidates(), config)
    }
}
