//! The time in which a node must catch up and backfill, from the bytes that it needs and the rates of the links.

use cassowary_node::builder::compute_mean_payload_bytes;
use cassowary_types::constants::SLOTS_PER_EPOCH;

use crate::devnet::plan::{Plan, ProcessPlan};
use crate::devnet::scenario::{DiskState, Role};
use crate::generator::get_payload_p99_bytes;

/// A transfer may take this multiple of its time at the full rate, which covers headers, parity and losses.
const TRANSFER_TIME_FACTOR: f64 = 2.0;
/// A link that the live payloads fill must still leave this fraction to a transfer.
const MIN_SPARE_RATE_FRACTION: f64 = 0.1;
/// The columns of a state, before compression.
const CHECKPOINT_BYTES_PER_VALIDATOR: f64 = 11.0;
const RECORD_BYTES_PER_SLOT: f64 = 400.0;
const DEFAULT_HISTORY_PAYLOAD_BYTES: f64 = 1024.0;
/// The last finalized checkpoint is this far before the epoch of the generated history's tip.
const CHECKPOINT_AGE_EPOCHS: u64 = 2;
const BYTES_PER_MS_PER_MBIT_S: f64 = 125.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Milestone {
    FirstHead,
    CompleteHistory,
}

/// The rates of history transfers, in bytes a millisecond. They are infinite without links and limits.
pub(super) struct TransferRates<'a> {
    plan: &'a Plan,
    /// What the live payloads take of each link, in each direction.
    live_rate: f64,
    /// The upload of the holders, and each joiner's part of the upload of all nodes with history.
    holder_upload: f64,
    upload_per_joiner: f64,
}

impl<'a> TransferRates<'a> {
    pub fn without_live_payloads(plan: &'a Plan) -> Self {
        Self::new(plan, 0.0)
    }

    pub fn beside_live_payloads(plan: &'a Plan) -> Self {
        Self::new(plan, compute_live_payload_bytes(plan) / plan.scenario.slot_ms as f64)
    }

    fn new(plan: &'a Plan, live_rate: f64) -> Self {
        let mut rates = Self { plan, live_rate, holder_upload: 0.0, upload_per_joiner: 0.0 };
        let list_uploads = |role| {
            Vec::from_iter(rates.iter_history_nodes(role).map(|process| {
                let link_mbit = plan.get_link(process).map(|link| link.up_mbit);
                rates.compute_rate(link_mbit, plan.get_class(process).upload_mbit)
            }))
        };
        let (holders, joiners) = (list_uploads(Role::Node), list_uploads(Role::Joiner));
        // Without holders, every node serves its recent blocks and checkpoints.
        rates.holder_upload = holders.into_iter().reduce(|a, b| a + b).unwrap_or(f64::INFINITY);
        rates.upload_per_joiner =
            (rates.holder_upload + joiners.iter().sum::<f64>()) / joiners.len() as f64;
        rates
    }

    fn iter_history_nodes(&self, role: Role) -> impl Iterator<Item = &ProcessPlan> {
        let plan = self.plan;
        plan.processes.iter().filter(move |it| it.role == role && plan.get_class(it).has_history)
    }

    /// Returns the lower of the link's spare rate and the node's own limit.
    fn compute_rate(&self, link_mbit: Option<f64>, limit_mbit: Option<u64>) -> f64 {
        let link_rate = link_mbit.unwrap_or(f64::INFINITY) * BYTES_PER_MS_PER_MBIT_S;
        let limit = limit_mbit.map_or(f64::INFINITY, |mbit| mbit as f64 * BYTES_PER_MS_PER_MBIT_S);
        (link_rate - self.live_rate).max(link_rate * MIN_SPARE_RATE_FRACTION).min(limit)
    }

    fn compute_download_rate(&self, process: &ProcessPlan) -> f64 {
        let link_mbit = self.plan.get_link(process).map(|link| link.down_mbit);
        let upload = match process.role {
            Role::Joiner => self.holder_upload.min(self.upload_per_joiner),
            _ => self.holder_upload,
        };
        self.compute_rate(link_mbit, self.plan.get_class(process).download_mbit).min(upload)
    }

    /// Returns the shortest time in which every joiner can have `byte_count` bytes.
    pub fn compute_join_bound_ms(&self, byte_count: u64) -> f64 {
        let rates = self.iter_history_nodes(Role::Joiner).map(|it| self.compute_download_rate(it));
        byte_count as f64 / rates.fold(f64::INFINITY, f64::min)
    }

    /// Returns the undisturbed slots in which `process` must reach `milestone` after `start_slot`.
    pub fn compute_settling_slots(
        &self,
        process: &ProcessPlan,
        milestone: Milestone,
        start_slot: f64,
    ) -> f64 {
        let byte_count = count_missing_bytes(self.plan, process, milestone, start_slot);
        let transfer_ms = TRANSFER_TIME_FACTOR * byte_count / self.compute_download_rate(process);
        self.plan.scenario.get_settling_slots(transfer_ms)
    }

    /// Returns the run slot by which `process` must reach `milestone` after its start and all its faults.
    pub fn compute_last_deadline(&self, process: &ProcessPlan, milestone: Milestone) -> f64 {
        let faults = self.plan.iter_disturbances(process);
        let slot = faults.map(|fault| fault.slots.end).fold(process.start_slot, f64::max);
        slot + self.compute_settling_slots(process, milestone, slot)
    }
}

/// Returns whether a fault of `process` lasts for the rest of the run, so that it has no deadline.
pub(super) fn is_disturbed_at_end(plan: &Plan, process: &ProcessPlan) -> bool {
    plan.iter_disturbances(process).any(|fault| fault.slots.end >= plan.scenario.slots as f64)
}

/// Returns the mean size of a slot's payload on the wire.
fn compute_live_payload_bytes(plan: &Plan) -> f64 {
    if !plan.scenario.classes.iter().any(|class| class.role == Role::Builder && class.count > 0) {
        return 0.0;
    }
    let load = &plan.scenario.payloads;
    let mean_bytes = load.large_share * load.large_bytes as f64
        + (1.0 - load.large_share) * compute_mean_payload_bytes(load.median_bytes, load.p99_bytes);
    if load.compressible { mean_bytes / 2.0 } else { mean_bytes }
}

fn count_missing_bytes(
    plan: &Plan,
    process: &ProcessPlan,
    milestone: Milestone,
    start_slot: f64,
) -> f64 {
    let (scenario, class) = (&plan.scenario, plan.get_class(process));
    let faults = plan.iter_disturbances(process).filter(|fault| fault.slots.start < start_slot);
    let faults = Vec::from_iter(faults);
    let payload_bytes = compute_live_payload_bytes(plan);
    if process.role != Role::Joiner && faults.iter().all(|it| it.settings.disk == DiskState::Same) {
        let outage_slots = faults.iter().map(|fault| fault.slots.end - fault.slots.start);
        return outage_slots.fold(process.start_slot, f64::max) * payload_bytes;
    }
    let checkpoint_age_slots =
        (CHECKPOINT_AGE_EPOCHS + class.checkpoint_age_epochs + class.checkpoint_spread_epochs)
            * SLOTS_PER_EPOCH
            + scenario.history_slots % SLOTS_PER_EPOCH;
    let (record_count, payload_count) = match milestone {
        Milestone::FirstHead => (0, checkpoint_age_slots),
        Milestone::CompleteHistory => {
            (class.get_history_limit(), checkpoint_age_slots + scenario.payload_retention)
        }
    };
    let history_payload_bytes =
        scenario.history_payload_bytes.map_or(DEFAULT_HISTORY_PAYLOAD_BYTES, |median_bytes| {
            compute_mean_payload_bytes(median_bytes, get_payload_p99_bytes(median_bytes))
        });
    scenario.validators as f64 * CHECKPOINT_BYTES_PER_VALIDATOR
        + record_count.min(scenario.history_slots) as f64 * RECORD_BYTES_PER_SLOT
        + payload_count.min(scenario.history_slots) as f64 * history_payload_bytes
        + start_slot.min(scenario.slots as f64) * payload_bytes
}
