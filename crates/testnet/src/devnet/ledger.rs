//! The clients of chain version 2: one submits the scenario's operations, and one audits the supply.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use cassowary_api::client::ApiClient;
use cassowary_protocol::Chain;
use cassowary_state::{
    Anchor, BeaconState, GWEI_PER_INCREMENT, MIN_STAKE_INCREMENTS, Registry, ValidatorStatus,
    derive_account_secret_key, derive_secret_key,
};
use cassowary_storage::{CHAIN_DIRECTORY, ChainStore, OsDisk};
use cassowary_types::constants::{MaxDeposits, MaxSubjects};
use cassowary_types::*;
use typenum::Unsigned;

use super::plan::{Plan, ProcessPlan};
use super::recorder::RecordSink;
use super::scenario::{OperationKind, OperationLoad};
use crate::checker::ledger::{LedgerSample, sum_balances};
use crate::checker::record::{Observation, shorten_root};
use crate::generator::GeneratedHistory;

/// Account 0 spends its funds on the history's churn.
const SENDER_ACCOUNT: u64 = 1;
/// The keys of the run's deposits derive from numbers that no validator index reaches.
const FIRST_DEPOSIT_KEY_NUMBER: u64 = 1 << 40;
const VALID_EPOCH_COUNT: Epoch = 1024;

/// The end of a generated history at chain version 2, or of one that the run upgrades.
pub struct HistoryTip {
    head_state: Arc<BeaconState>,
    finalized_state: Arc<BeaconState>,
}

impl HistoryTip {
    pub fn load(
        history: &GeneratedHistory,
        scratch_directory: &std::path::Path,
    ) -> anyhow::Result<Self> {
        let directory = tempfile::tempdir_in(scratch_directory)?;
        history.copy_chain_directory(directory.path())?;
        let disk = Arc::new(OsDisk::open(&directory.path().join(CHAIN_DIRECTORY))?);
        let config = history.get_config();
        let mut chain = Chain::open(config.clone(), ChainStore::open(disk, config)?)?;
        chain.update_head()?;
        let finalized_state = chain.get_finalized_anchor().state.clone();
        Ok(Self { head_state: chain.get_head_state().clone(), finalized_state })
    }

    /// Returns the keys of `process`, with their indices where every node knows them.
    pub fn list_keys(
        &self,
        plan: &Plan,
        process: &ProcessPlan,
    ) -> Vec<(Option<ValidatorIndex>, SecretKey)> {
        let (seed, known_count) = (plan.scenario.seed, self.finalized_state.get_validator_count());
        let key_count =
            self.head_state.get_validator_count() + self.head_state.iter_pending_deposits().count();
        let exited_indices = BTreeSet::from_iter(self.finalized_state.iter_exited_indices());
        let indices = (0..key_count as ValidatorIndex).filter(|index| {
            plan.is_hosted_by(process, (*index).into())
                && plan.is_online(*index)
                && !exited_indices.contains(index)
        });
        let create_entry = |index: ValidatorIndex| {
            (
                ((index as usize) < known_count).then_some(index),
                derive_secret_key(seed, index.into()),
            )
        };
        let deposits = list_loads(plan).into_iter().filter(|load| {
            load.settings.kind == OperationKind::Deposit && load.process_index == process.index
        });
        let deposit_keys = deposits.flat_map(|load| load.iter_deposit_keys(seed));
        indices.map(create_entry).chain(deposit_keys.map(|key| (None, key))).collect()
    }
}

/// One `[[operation]]` of the scenario.
pub struct PlannedLoad<'a> {
    pub settings: &'a OperationLoad,
    pub process_index: usize,
    /// Counts the transfers or validators of this load and of the earlier ones of its kind.
    items: Range<usize>,
    /// The operations of the sending account before this load.
    nonce_offset: u64,
}

impl PlannedLoad<'_> {
    fn get_batch_size(&self) -> usize {
        match self.settings.kind {
            OperationKind::Transfer => 1,
            OperationKind::Deposit => MaxDeposits::USIZE,
            OperationKind::Exit => MaxSubjects::USIZE,
        }
    }

    pub fn count_operations(&self) -> usize {
        self.items.len().div_ceil(self.get_batch_size())
    }

    fn iter_deposit_keys(&self, seed: u64) -> impl Iterator<Item = SecretKey> + use<> {
        self.items
            .clone()
            .map(move |number| derive_secret_key(seed, FIRST_DEPOSIT_KEY_NUMBER + number as u64))
    }
}

/// `Plan::new` has checked the selectors.
pub fn list_loads(plan: &Plan) -> Vec<PlannedLoad<'_>> {
    let (mut item_counts, mut nonce_offset) = ([0; 3], 0);
    let mut loads = Vec::new();
    for settings in &plan.scenario.operations {
        let process_index = plan.select_operation_node(settings).unwrap_or(0);
        let (count, item_count) = (settings.count, &mut item_counts[settings.kind as usize]);
        let load = PlannedLoad {
            settings,
            process_index,
            items: *item_count..*item_count + count,
            nonce_offset,
        };
        *item_count += count;
        nonce_offset +=
            if settings.kind == OperationKind::Exit { 0 } else { load.count_operations() as u64 };
        loads.push(load);
    }
    loads
}

pub struct LedgerClient {
    pub plan: Arc<Plan>,
    pub config: NetworkConfig,
    pub tip: Arc<HistoryTip>,
    pub client: ApiClient,
    pub sink: RecordSink,
}

impl LedgerClient {
    /// Submits the operations for this client's node, each until the node takes it and never again: the
    /// network must keep it from then on.
    pub async fn submit_operations(&self) {
        let loads = list_loads(&self.plan);
        for load in loads.iter().filter(|load| load.process_index == self.sink.process) {
            let slot = self.plan.scenario.history_slots + load.settings.slot;
            let operations =
                tokio::task::block_in_place(|| self.sign_operations(load, get_epoch(slot)));
            tokio::time::sleep(
                self.config.get_slot_time(slot, 6).saturating_sub(read_system_time()),
            )
            .await;
            for operation in operations {
                while let Err(error) = self.client.submit_operation(&operation).await {
                    tracing::debug!(%error, "the node has not taken an operation");
                    tokio::time::sleep(self.config.get_slot_duration() / 4).await;
                }
                let tag = shorten_root(operation.message.tree_hash_root());
                self.sink.record(Observation::OperationSubmitted(tag)).await;
            }
        }
    }

    fn sign_operations(&self, load: &PlannedLoad, epoch: Epoch) -> Vec<SignedOperation> {
        let (config, seed, state) = (&self.config, self.plan.scenario.seed, &self.tip.head_state);
        let secret_key = derive_account_secret_key(seed, SENDER_ACCOUNT);
        let (sender, last_valid_epoch) =
            (config.signature_scheme.derive_public_key(&secret_key), epoch + VALID_EPOCH_COUNT);
        let parameters = config.schedule.advance_rules(*state.get_rules(), epoch).parameters;
        let first_nonce = state.get_account(&sender).unwrap_or_default().nonce + load.nonce_offset;
        let sign_as_account = |(nonce, action): (u64, Action)| {
            let fee = action.get_min_fee(&parameters);
            Operation { sender, nonce, fee, last_valid_epoch, action }.sign(
                [&secret_key],
                epoch,
                config,
            )
        };
        match load.settings.kind {
            OperationKind::Transfer => {
                let recipient =
                    config.signature_scheme.derive_public_key(&derive_account_secret_key(seed, 0));
                let actions =
                    load.items.clone().map(|_| Action::Transfer(Transfer { recipient, amount: 1 }));
                (first_nonce..).zip(actions).map(sign_as_account).collect()
            }
            OperationKind::Deposit => {
                let amount = MIN_STAKE_INCREMENTS * GWEI_PER_INCREMENT;
                let deposits = load
                    .iter_deposit_keys(seed)
                    .map(|key| Deposit::new(Role::Validator, &key, &sender, amount, config));
                let deposits = Vec::from_iter(deposits);
                let batches = deposits
                    .chunks(load.get_batch_size())
                    .filter_map(|it| VariableList::new(it.to_vec()).ok());
                let actions = batches.map(|deposits| Action::Deposit(Deposits { deposits }));
                (first_nonce..).zip(actions).map(sign_as_account).collect()
            }
            OperationKind::Exit => {
                let is_staying = |index: &u64| {
                    state.get_validator_status(*index as usize) == ValidatorStatus::ActiveOngoing
                };
                let indices = (0..state.get_validator_count() as u64).filter(is_staying);
                let indices = Vec::from_iter(indices.skip(load.items.start).take(load.items.len()));
                let sign_exit = |indices: &[u64]| {
                    let action =
                        Action::Exit(Subjects::new(Role::Validator, indices.iter().copied())?);
                    let keys =
                        Vec::from_iter(indices.iter().map(|index| derive_secret_key(seed, *index)));
                    Some(
                        Operation::from_subjects(action, last_valid_epoch)
                            .sign(&keys, epoch, config),
                    )
                };
                indices.chunks(load.get_batch_size()).filter_map(sign_exit).collect()
            }
        }
    }

    /// Records the balances of each state that the node finalizes, until the future is dropped.
    pub async fn audit_supply(&self) {
        let (registry, mut audited) = (self.tip.head_state.get_registry(), None);
        loop {
            // Late in a slot, away from the latencies that the run measures.
            let slot = self.config.get_slot_at(read_system_time()) + 1;
            let delay: Duration =
                self.config.get_slot_time(slot, 10).saturating_sub(read_system_time());
            tokio::time::sleep(delay).await;
            let finalized = self.client.get_status().await.ok().and_then(|status| status.finalized);
            if finalized.is_none() || finalized == audited {
                continue;
            }
            match self.read_sample(registry).await {
                Ok(sample) => {
                    audited = finalized;
                    if let Some(sample) = sample {
                        self.sink.record(Observation::Ledger(sample.into())).await;
                    }
                }
                Err(error) => tracing::debug!("cannot audit the supply: {error:#}"),
            }
        }
    }

    /// Returns `None` while the finalized state has chain version 1.
    async fn read_sample(&self, registry: &Arc<Registry>) -> anyhow::Result<Option<LedgerSample>> {
        let bytes = self.client.get_checkpoint().await?;
        let anchor = tokio::task::block_in_place(|| Anchor::decode(&bytes, Some(registry)))?;
        if anchor.state.get_parameters().is_none() {
            return Ok(None);
        }
        let path = format!("/cassowary/v1/supply?state_id={}", anchor.block.message.state_root);
        let reported = self.client.get_data(&path).await.context("the supply route failed")?;
        Ok(Some(tokio::task::block_in_place(|| sum_balances(&anchor.state, reported))))
    }
}
