//! Transfers, deposits and exits on their way into a block. See `journal/operation-pool.md`.
//!
//! The head thread checks no signature: one deposit operation can have 65. A gossip message gets the
//! verdict `Ignore`, is verified in a job, and is then published like a message that had to wait.

pub mod limits;
mod pool;
mod rate;
mod republication;
mod retained;
#[cfg(test)]
mod tests;
mod unverified;

use std::collections::BTreeSet;
use std::sync::Arc;

use cassowary_state::{BeaconState, LedgerError, admit_operation, select_operations};
use cassowary_storage::{DiskJob, JobQueue, StorageError};
use cassowary_types::p2p::{NetworkCommand, Offense, PeerId, Topic};
use cassowary_types::{
    Encode, Epoch, NetworkConfig, OperationList, Root, SignedBeaconBlock, SignedOperation,
    SignedVoluntaryExit, Timestamp, get_epoch,
};

use self::limits::*;
pub use self::pool::OperationRefusal;
use self::pool::{OperationPool, is_free};
use self::rate::RateLimit;
use self::republication::Republication;
use self::retained::RetainedOperations;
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

#[derive(Debug, Default)]
pub struct Operations {
    pool: OperationPool,
    /// The schedule digest under which the pooled and retained signatures are valid.
    digest: Root,
    unverified: UnverifiedOperations,
    retained: RetainedOperations,
    republication: Republication,
    /// For clients' paid and free operations, so that a flood of transfers cannot keep out an exit.
    submission_rates: [RateLimit<SUBMITTED_UNITS_PER_SLOT>; 2],
    forwarding_rate: RateLimit<FORWARDED_UNITS_PER_SLOT>,
    /// The peers that have sent an invalid operation in this slot. Their further ones are dropped.
    muted_peers: BTreeSet<PeerId>,
    verifications: JobQueue<Verification>,
    deposit_checks: JobQueue<()>,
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
        if chain.get_config().schedule.get_digest(get_clock_epoch(chain, now)) != digest {
            return Err(OperationRefusal::HeadBeforeUpgrade);
        }
        if std::mem::replace(&mut self.digest, digest) != digest {
            self.pool = OperationPool::default();
            self.retained.remove_entries();
        }
        Ok(())
    }

    /// Like `check_upgrade`, for an operation that was verified under the schedule digest `digest`.
    fn check_digest(
        &mut self,
        chain: &Chain,
        digest: Root,
        now: Timestamp,
    ) -> Result<(), OperationRefusal> {
        self.check_upgrade(chain, now)?;
        (digest == self.digest).then_some(()).ok_or(OperationRefusal::HeadBeforeUpgrade)
    }

    /// Queues an operation whose signatures are unverified. `poll` publishes it if the pool takes it.
    pub fn queue_operation(&mut self, peer: Option<PeerId>, operation: SignedOperation) {
        if peer.is_none_or(|peer| !self.muted_peers.contains(&peer)) {
            self.unverified.push(peer, Arc::new(operation));
        }
    }

    /// Pools and publishes a client's operation, which has passed `admit_operation` under the schedule
    /// digest `digest`. From then on, the node offers it to proposers until it is finalized or expires.
    pub fn submit_operation(
        &mut self,
        chain: &Chain,
        (operation, digest): (Arc<SignedOperation>, Root),
        context: &mut Context,
    ) -> Result<(), OperationRefusal> {
        self.check_digest(chain, digest, context.now)?;
        self.retained.check_submission(&operation)?;
        if !self.pool.contains(&operation) {
            let rate_index = usize::from(is_free(&operation.message));
            if self.submission_rates[rate_index].is_exhausted() {
                return Err(OperationRefusal::RateLimit);
            }
            self.pool_operation(chain, &operation, context)?;
            self.submission_rates[rate_index].charge_operation(&operation);
        }
        self.retained.insert_submission(operation);
        Ok(())
    }

    fn pool_operation(
        &mut self,
        chain: &Chain,
        operation: &Arc<SignedOperation>,
        context: &mut Context,
    ) -> Result<(), OperationRefusal> {
        self.pool.insert(chain.get_head_state(), operation.clone())?;
        self.unverified.release_successors(&operation.message);
        count_outcome("pooled");
        publish_operation(operation, context);
        Ok(())
    }

    fn can_verify(&self) -> bool {
        self.verifications.is_idle() && !self.forwarding_rate.is_exhausted()
    }

    /// Returns whether `poll` has work without a further event.
    pub fn has_ready_operations(&self) -> bool {
        self.can_verify() && self.unverified.has_ready_operations()
    }

    /// Applies an ended verification, and starts the next.
    pub fn poll(&mut self, chain: &Chain, context: &mut Context) -> Result<(), StorageError> {
        if let Some(verification) = self.verifications.take_result()? {
            self.apply_verification(chain, verification, context);
        }
        for _ in 0..MAX_REFUSALS_PER_POLL {
            let next_operation = self.can_verify().then(|| self.unverified.pop());
            let Some(unverified) = next_operation.flatten() else { break };
            let (origin, operation) = (unverified.origin, unverified.operation.clone());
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
                Err(refusal) => {
                    if !(refusal.has_missing_dependency() && self.unverified.defer(unverified)) {
                        self.handle_refusal(origin, refusal, context);
                    }
                }
            }
        }
        Ok(())
    }

    fn apply_verification(&mut self, chain: &Chain, verified: Verification, context: &mut Context) {
        let Verification { origin, operation, digest, result } = verified;
        if result.is_err() {
            self.retained.remove_operation(&operation);
        }
        let result = (result.map_err(OperationRefusal::from))
            .and_then(|()| self.check_digest(chain, digest, context.now))
            .and_then(|()| self.pool_operation(chain, &operation, context));
        match result {
            Ok(()) => self.forwarding_rate.charge_operation(&operation),
            Err(refusal) => self.handle_refusal(origin, refusal, context),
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
        self.retained.handle_block(block);
    }

    /// Follows the head: drops what it includes or invalidates, queues again what it lacks, and publishes
    /// again what proposers lack. Call it once a slot, when no block is due.
    pub fn refresh(&mut self, chain: &Chain, context: &mut Context) -> Result<(), StorageError> {
        let (state, config) = (chain.get_head_state(), chain.get_config());
        let is_current = self.check_upgrade(chain, context.now).is_ok();
        self.muted_peers.clear();
        self.submission_rates.iter_mut().for_each(|rate| rate.refill_units(config));
        self.forwarding_rate.refill_units(config);
        let successors = self.pool.prune(state);
        let finalized = chain.get_finalized_anchor();
        self.retained.collect_orphans(state, finalized.block.message.slot);
        if is_current && !self.unverified.has_ready_own_operations() {
            for operation in self.retained.review_senders(&self.pool, (state, &finalized.state)) {
                self.unverified.push(None, operation);
            }
        }
        successors.into_iter().for_each(|operation| self.unverified.push(None, operation));
        self.unverified.release_deferred();
        if is_current {
            for operation in self.republication.list_overdue(&self.pool, state, config) {
                count_outcome("republished");
                publish_operation(operation, context);
            }
        }

        self.deposit_checks.take_result()?;
        if self.deposit_checks.is_idle() && state.iter_pending_deposits().next().is_some() {
            let (state, config) = (state.clone(), config.clone());
            self.deposit_checks.add_job(move || {
                state.verify_pending_deposits(&config);
                Ok(())
            });
        }
        for (pool, entry_count) in [
            ("operations", self.pool.count_operations()),
            ("retained_operations", self.retained.count_operations()),
            ("unverified_operations", self.unverified.count_operations()),
        ] {
            metrics::gauge!("cassowary_pool_entries", "pool" => pool).set(entry_count as f64);
        }
        metrics::gauge!("cassowary_pool_operation_bytes").set(self.pool.get_byte_count() as f64);
        Ok(())
    }

    pub fn list_voluntary_exits(&self) -> Vec<SignedVoluntaryExit> {
        self.pool
            .list_candidates()
            .into_iter()
            .filter_map(SignedOperation::to_voluntary_exit)
            .collect()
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
