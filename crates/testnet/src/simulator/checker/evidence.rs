//! What a starting node can learn from the stake that it reaches. The promises hold for a replaced
//! keys directory only as far as a signer of the node's evidence holds what the node has lost.
//! This module derives that bound from the links and the other hosts, never from the node.

use anyhow::{Result, ensure};
use cassowary_protocol::ChainSnapshot;
use cassowary_state::BeaconState;
use cassowary_types::{Epoch, Gwei, Slot, ValidatorIndex};

use crate::simulator::network::Network;
use crate::simulator::scenario::{HostIndex, HostSet, LinkQuality, Role, Scenario};

/// How far a node's chain has advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub head_slot: Slot,
    pub justified_epoch: Epoch,
    pub finalized_epoch: Epoch,
    /// The slot of the finalized header in the light-client finality update.
    pub light_client_slot: Slot,
}

impl Progress {
    fn from_snapshot(snapshot: &ChainSnapshot) -> Self {
        let update = snapshot.finality_update.as_ref();
        Self {
            head_slot: snapshot.head.slot,
            justified_epoch: snapshot.justified.epoch,
            finalized_epoch: snapshot.finalized.checkpoint.epoch,
            light_client_slot: update.map_or(0, |update| update.finalized_header.beacon.slot),
        }
    }

    /// Computes each field with `compute_field`, which gets that field's accessor.
    fn from_fields(compute_field: impl Fn(fn(&Self) -> u64) -> u64) -> Self {
        Self {
            head_slot: compute_field(|progress| progress.head_slot),
            justified_epoch: compute_field(|progress| progress.justified_epoch),
            finalized_epoch: compute_field(|progress| progress.finalized_epoch),
            light_client_slot: compute_field(|progress| progress.light_client_slot),
        }
    }
}

/// A host that has run since the beginning of another host's start slot.
#[derive(Clone, Copy)]
struct Signer {
    min_progress: Progress,
    /// The hosts that its signatures may have reached.
    receivers: HostSet,
}

/// Adds the running hosts to `signers`. Both slices are indexed by host.
fn record_signers(
    signers: &mut [Option<Signer>],
    progress: &[Option<Progress>],
    network: &Network,
) {
    for (host, progress) in progress.iter().enumerate() {
        if let Some(progress) = *progress {
            let receivers = HostSet::default().with_host(host);
            let signer = signers[host].get_or_insert(Signer { min_progress: progress, receivers });
            signer.min_progress = Progress::from_fields(|get_field| {
                get_field(&progress).min(get_field(&signer.min_progress))
            });
        }
    }
    for signer in signers.iter_mut().flatten() {
        signer.receivers = network.find_reachable_hosts(signer.receivers);
    }
}

/// The time from a host's start to its first report.
struct Wait {
    /// By host.
    signers: Vec<Option<Signer>>,
    /// The hosts that have run, over a faultless link to this one, for the whole wait.
    reachable_hosts: HostSet,
    needs_majority: bool,
}

pub struct EvidenceModel {
    /// By host.
    validators: Vec<Vec<ValidatorIndex>>,
    /// By host: that of its running node. A Byzantine host may sign for any chain, so has none.
    progress: Vec<Option<Progress>>,
    waits: Vec<Option<Wait>>,
    /// By host: the signers for a start in the current slot.
    slot_signers: Vec<Option<Signer>>,
    /// The hosts that are paused or have a wrong clock.
    pub disturbed_hosts: HostSet,
}

impl EvidenceModel {
    pub fn new(scenario: &Scenario) -> Self {
        let validators = scenario.roles.iter().map(|role| match role {
            Role::Byzantine(validators) => validators.clone(),
            role => role.get_validators().to_vec(),
        });
        Self {
            validators: validators.collect(),
            progress: vec![None; scenario.roles.len()],
            waits: scenario.roles.iter().map(|_| None).collect(),
            slot_signers: vec![None; scenario.roles.len()],
            disturbed_hosts: HostSet::default(),
        }
    }

    /// `needs_majority` is false if the host's record or clock can make old evidence look new.
    pub fn record_start(&mut self, host: HostIndex, needs_majority: bool, network: &Network) {
        self.waits[host] = Some(Wait {
            signers: self.slot_signers.clone(),
            reachable_hosts: (0..self.progress.len()).collect(),
            needs_majority,
        });
        self.record_links(network);
    }

    pub fn record_stop(&mut self, host: HostIndex) {
        (self.progress[host], self.waits[host]) = (None, None);
    }

    /// Signatures from before the start count as evidence once the clock is set back.
    pub fn record_slow_clock(&mut self, host: HostIndex) {
        self.waits[host].iter_mut().for_each(|wait| wait.needs_majority = false);
    }

    /// `snapshot` is `None` for a Byzantine host.
    pub fn record_step(
        &mut self,
        host: HostIndex,
        snapshot: Option<&ChainSnapshot>,
        network: &Network,
    ) {
        let progress = snapshot.map(Progress::from_snapshot).unwrap_or_default();
        if self.progress[host].replace(progress) != Some(progress) {
            self.record_links(network);
        }
    }

    /// Call it after each change of the links or of the running hosts.
    pub fn record_links(&mut self, network: &Network) {
        for (host, wait) in self.waits.iter_mut().enumerate() {
            let Some(wait) = wait else { continue };
            let is_reachable = |peer: &HostIndex| {
                self.progress[*peer].is_some()
                    && !self.disturbed_hosts.contains(*peer)
                    && network.quality == LinkQuality::default()
                    && network.is_reachable(host, *peer)
                    && network.is_reachable(*peer, host)
            };
            wait.reachable_hosts = wait.reachable_hosts.iter_hosts().filter(is_reachable).collect();
            record_signers(&mut wait.signers, &self.progress, network);
        }
        record_signers(&mut self.slot_signers, &self.progress, network);
    }

    pub fn record_slot_start(&mut self, network: &Network) {
        self.slot_signers.fill(None);
        self.record_links(network);
    }

    /// Ends the wait of `host`, if it has one. Returns the progress that it must have learned of.
    /// Fails if it has not reached over half of the stake in `state`.
    pub fn finish_wait(
        &mut self,
        host: HostIndex,
        state: &BeaconState,
    ) -> Result<Option<Progress>> {
        let Some(wait) = self.waits[host].take() else { return Ok(None) };
        let get_stake = |host: HostIndex| -> Gwei {
            let validators = self.validators[host].iter();
            let validators = validators.filter_map(|index| state.get_validator((*index).into()));
            validators.filter(|it| !it.is_slashed).map(|it| it.effective_balance).sum()
        };
        let total_stake: Gwei = (0..self.validators.len()).map(get_stake).sum();
        let signers = wait.signers.iter().enumerate().filter_map(|(peer, signer)| {
            let signer = signer.filter(|signer| signer.receivers.contains(host))?;
            Some((peer, signer.min_progress, get_stake(peer)))
        });
        let signers: Vec<_> = signers.collect();
        let stake: Gwei = signers.iter().map(|(.., stake)| stake).sum();
        ensure!(
            !wait.needs_majority || 2 * stake > total_stake,
            "P6: reported although only {stake} of {total_stake} Gwei could have signed to it"
        );
        Ok(Some(Progress::from_fields(|get_field| {
            let mut signers = signers.clone();
            signers.sort_by_key(|(_, progress, _)| get_field(progress));
            // The least advanced majority is the worst evidence that the node may accept.
            let mut stake = 0;
            let majority_signer = signers.iter().find(|signer| {
                stake += signer.2;
                2 * stake > total_stake
            });
            let majority_value = majority_signer.map_or(u64::MAX, |signer| get_field(&signer.1));
            if wait.needs_majority {
                return majority_value;
            }
            let peer = signers.iter().rfind(|signer| wait.reachable_hosts.contains(signer.0));
            majority_value.min(peer.map_or(0, |signer| get_field(&signer.1)))
        })))
    }
}
