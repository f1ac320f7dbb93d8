//! What a starting node can learn from the stake that it reaches. The promises hold for a replaced
//! keys directory only as far as a signer of the node's evidence holds what the node has lost.
//! This module derives that bound from the links and the other hosts, never from the node.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use cassowary_protocol::ChainSnapshot;
use cassowary_state::BeaconState;
use cassowary_types::{Epoch, Gwei, Slot, ValidatorIndex};

use crate::simulator::network::Network;
use crate::simulator::scenario::{HostIndex, HostSet, LinkQuality, Role, Scenario};

/// A peer that is reachable for this many whole slots before a report must have been heard.
const PEER_WINDOW_SLOTS: usize = 2;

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
    pub fn from_snapshot(snapshot: &ChainSnapshot) -> Self {
        let update = snapshot.finality_update.as_ref();
        Self {
            head_slot: snapshot.head.slot,
            justified_epoch: snapshot.justified.epoch,
            finalized_epoch: snapshot.finalized.checkpoint.epoch,
            light_client_slot: update.map_or(0, |update| update.finalized_header.beacon.slot),
        }
    }

    fn min_fields(self, other: Self) -> Self {
        Self::from_fields(|get_field| get_field(&self).min(get_field(&other)))
    }

    pub fn max_fields(self, other: Self) -> Self {
        Self::from_fields(|get_field| get_field(&self).max(get_field(&other)))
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

/// A host whose signatures can be evidence for another host's start.
#[derive(Clone, Copy)]
struct Signer {
    min_progress: Progress,
    /// The hosts that its signatures may have reached.
    receivers: HostSet,
}

fn add_signer(signers: &mut [Option<Signer>], host: HostIndex, progress: Progress) {
    let receivers = HostSet::default().with_host(host);
    let signer = signers[host].get_or_insert(Signer { min_progress: progress, receivers });
    signer.min_progress = signer.min_progress.min_fields(progress);
}

fn spread_signatures(signers: &mut [Option<Signer>], network: &Network) {
    for signer in signers.iter_mut().flatten() {
        signer.receivers = network.find_reachable_hosts(signer.receivers);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartKind {
    Ordinary,
    /// The marker matches, and records an answer in one of the last four slots.
    Quick,
}

/// The time from a host's start to its first report.
struct Wait {
    kind: StartKind,
    /// By host.
    signers: Vec<Option<Signer>>,
    /// One window begins with the wait, and one with each slot. By host, each has the lowest progress
    /// of a peer that has run since then, over a faultless link to this host.
    peer_windows: VecDeque<Vec<Option<Progress>>>,
}

pub struct EvidenceModel {
    /// By host.
    validators: Vec<Vec<ValidatorIndex>>,
    /// The hosts of a separate signer. The first has its `validators`, for which each of them can speak.
    attached_hosts: HostSet,
    /// By host: that of its running node. A Byzantine host may sign for any chain, so has none.
    progress: Vec<Option<Progress>>,
    waits: Vec<Option<Wait>>,
    /// By host: those that have voted in the current slot.
    slot_voters: Vec<Option<Signer>>,
    /// The hosts that are paused or have a wrong clock.
    pub disturbed_hosts: HostSet,
}

impl EvidenceModel {
    pub fn new(scenario: &Scenario) -> Self {
        let validators = scenario.roles.iter().map(|role| match role {
            Role::Byzantine(validators) => validators.clone(),
            role => role.get_validators().to_vec(),
        });
        let (mut validators, signer) = (Vec::from_iter(validators), scenario.find_signer());
        if let Some((signer, host)) =
            signer.and_then(|it| Some((it, it.hosts.iter_hosts().next()?)))
        {
            validators[host] = signer.validators.clone();
        }
        Self {
            validators,
            attached_hosts: signer.map_or(HostSet::default(), |signer| signer.hosts),
            progress: vec![None; scenario.roles.len()],
            waits: scenario.roles.iter().map(|_| None).collect(),
            slot_voters: vec![None; scenario.roles.len()],
            disturbed_hosts: HostSet::default(),
        }
    }

    pub fn record_start(&mut self, host: HostIndex, kind: StartKind, network: &Network) {
        let (signers, peer_windows) = (self.slot_voters.clone(), [self.progress.clone()].into());
        self.waits[host] = Some(Wait { kind, signers, peer_windows });
        self.record_links(network);
    }

    pub fn record_stop(&mut self, host: HostIndex) {
        (self.progress[host], self.waits[host]) = (None, None);
    }

    /// The wait of `host` has begun again, early enough to be a quick restart.
    pub fn record_quick_restart(&mut self, host: HostIndex) {
        if let Some(wait) = &mut self.waits[host] {
            wait.kind = StartKind::Quick;
        }
    }

    /// Call it when `host` publishes a vote, which is evidence for a later start in the same slot.
    pub fn record_vote(&mut self, host: HostIndex, network: &Network) {
        if let Some(progress) = self.progress[host] {
            add_signer(&mut self.slot_voters, host, progress);
            spread_signatures(&mut self.slot_voters, network);
        }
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
        if snapshot.is_none() && self.slot_voters[host].is_none() {
            self.record_vote(host, network);
        }
    }

    /// Returns the progress of the running node of `host`.
    pub fn get_progress(&self, host: HostIndex) -> Progress {
        self.progress[host].unwrap_or_default()
    }

    /// Call it after each change of the links or of the running hosts.
    pub fn record_links(&mut self, network: &Network) {
        for (host, wait) in self.waits.iter_mut().enumerate() {
            let Some(wait) = wait else { continue };
            for (peer, progress) in self.progress.iter().enumerate() {
                let is_reachable = !self.disturbed_hosts.contains(peer)
                    && network.quality == LinkQuality::default()
                    && network.is_reachable(host, peer)
                    && network.is_reachable(peer, host);
                for window in &mut wait.peer_windows {
                    let both = window[peer].zip(*progress).filter(|_| is_reachable);
                    window[peer] = both.map(|(lowest, progress)| lowest.min_fields(progress));
                }
                progress.iter().for_each(|progress| add_signer(&mut wait.signers, peer, *progress));
            }
            spread_signatures(&mut wait.signers, network);
        }
        spread_signatures(&mut self.slot_voters, network);
    }

    pub fn record_slot_start(&mut self, network: &Network) {
        self.slot_voters.fill(None);
        for wait in self.waits.iter_mut().flatten() {
            if wait.peer_windows.len() > PEER_WINDOW_SLOTS {
                wait.peer_windows.pop_front();
            }
            wait.peer_windows.push_back(self.progress.clone());
        }
        self.record_links(network);
    }

    /// Ends the wait of `host`, if it has one. Returns the progress that the host must have learned
    /// of. With `needs_majority`, fails if it has not reached over half of the stake in `state`.
    pub fn finish_wait(
        &mut self,
        host: HostIndex,
        state: &BeaconState,
        needs_majority: bool,
    ) -> Result<Option<Progress>> {
        let Some(mut wait) = self.waits[host].take() else { return Ok(None) };
        let attached_signers = self.attached_hosts.iter_hosts().filter_map(|it| wait.signers[it]);
        let shared_signer = attached_signers.reduce(|left, right| Signer {
            min_progress: left.min_progress.min_fields(right.min_progress),
            receivers: left.receivers | right.receivers,
        });
        self.attached_hosts.iter_hosts().for_each(|it| wait.signers[it] = shared_signer);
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
            wait.kind == StartKind::Quick || !needs_majority || 2 * stake > total_stake,
            "P6: reported although only {stake} of {total_stake} Gwei could have signed to it"
        );
        // What the host must recover even without a majority or a peer.
        let own_value = if needs_majority { u64::MAX } else { 0 };
        let progress = Progress::from_fields(|get_field| {
            let mut signers = signers.clone();
            signers.sort_by_key(|(_, progress, _)| get_field(progress));
            // The least advanced majority is the worst evidence that the node may accept.
            let mut stake = 0;
            let majority_signer = signers.iter().find(|signer| {
                stake += signer.2;
                2 * stake > total_stake
            });
            let majority_value = majority_signer.map_or(u64::MAX, |signer| get_field(&signer.1));
            let peer_values = wait.peer_windows[0].iter().flatten().map(get_field);
            peer_values.fold(majority_value.min(own_value), u64::max)
        });
        Ok(Some(progress))
    }
}
