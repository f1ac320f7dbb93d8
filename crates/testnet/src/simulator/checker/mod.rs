//! One checker per promise. They see what a client sees, after every step of every honest node.

mod bounds;
mod convergence;
mod evidence;
mod finality;
mod heads;
mod history;
mod restart;
mod signatures;

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use cassowary_network::BanEntry;
use cassowary_protocol::duties::NotSigningReason;
use cassowary_protocol::{Chain, ChainEvent, ChainSnapshot, Node, Readiness};
use cassowary_storage::{BlockKey, ChainStore, HistoryReader, KeyStore};
use cassowary_types::p2p::{Offense, PeerId, Topic};
use cassowary_types::{Checkpoint, Slot, Timestamp};

pub use self::convergence::ConvergenceChecker;
use self::evidence::{EvidenceModel, Progress, StartKind};
use self::finality::FinalityChecker;
use self::heads::HeadChecker;
use self::history::HistoryChecker;
use self::restart::RestartChecker;
use self::signatures::{Loss, SignatureChecker};
pub use self::signatures::{UnprotectedSignature, is_slashable};
use super::core_driver::CoreDriver;
use super::fixture::Fixture;
use super::ledger::Ledger;
use super::network::Network;
use super::scenario::{Directory, DiskKind, HostIndex, HostSet, Scenario};

#[derive(Clone, Copy, Default)]
struct StartRecord {
    time: Timestamp,
    /// The slot of the host's clock at `time`, and the highest one in which it has ever reported.
    clock_slot: Slot,
    max_clock_slot: Slot,
    /// Whether the directories held no block after genesis, and a record of no signature for every key, with its marker.
    is_blank: bool,
    /// Whether the host had no validator key and no record.
    is_new: bool,
    /// Whether its clock has been slow, or before genesis, since `time`.
    has_slow_clock: bool,
}

pub struct Checker {
    pub ledger: Ledger,
    pub heads: HeadChecker,
    pub finality: FinalityChecker,
    pub history: HistoryChecker,
    pub convergence: ConvergenceChecker,
    pub signatures: SignatureChecker,
    pub restarts: RestartChecker,
    pub evidence: EvidenceModel,
    honest_hosts: HostSet,
    may_leave_assumptions: bool,
    /// By host.
    starts: Vec<StartRecord>,
    /// Each honest host with the peers that it has banned.
    bans: BTreeSet<(HostIndex, PeerId)>,
    /// By host: what its running process reports.
    snapshots: Vec<Option<Arc<ChainSnapshot>>>,
}

impl Checker {
    pub fn new(fixture: &Fixture, scenario: &Scenario) -> Result<Self> {
        let (ledger, host_count) = (Ledger::new(fixture), scenario.roles.len());
        Ok(Self {
            heads: HeadChecker::default(),
            finality: FinalityChecker::new(fixture, host_count, &ledger)?,
            history: HistoryChecker::new(host_count),
            convergence: ConvergenceChecker::new(),
            signatures: SignatureChecker::new(scenario, fixture.validator_count),
            restarts: RestartChecker::new(host_count, scenario.has_file_backups),
            evidence: EvidenceModel::new(scenario),
            honest_hosts: (0..host_count)
                .filter(|host| scenario.roles[*host].is_honest())
                .collect(),
            may_leave_assumptions: scenario.may_leave_assumptions,
            starts: vec![StartRecord::default(); host_count],
            bans: BTreeSet::new(),
            snapshots: vec![None; host_count],
            ledger,
        })
    }

    pub fn get_finalized_checkpoint(&self, epoch_age: u64) -> Checkpoint {
        self.finality.get_checkpoint(self.finality.get_highest().epoch.saturating_sub(epoch_age))
    }

    /// Call it when `host` starts, or resumes after a long pause.
    pub fn record_start(&mut self, host: HostIndex, clock: Timestamp, network: &Network) {
        let (now, config) = (network.now, &self.ledger.config);
        let kind = self.restarts.classify_start(host, clock.max(now), config);
        self.evidence.record_start(host, kind, network);
        let has_slow_clock = clock < now.max(config.get_slot_start(0));
        let clock_slot = config.get_slot_at(clock);
        self.starts[host] = StartRecord {
            time: now,
            clock_slot,
            is_blank: false,
            has_slow_clock,
            ..self.starts[host]
        };
        let peers =
            self.convergence.iter_undisturbed(&self.snapshots).filter(|peer| peer.0 != host);
        self.restarts.record_start(
            host,
            peers.map(|(peer, snapshot)| (peer, snapshot.head)).collect(),
            now,
        );
    }

    pub fn record_slow_clock(&mut self, host: HostIndex) {
        self.starts[host].has_slow_clock = true;
    }

    /// A waiting node whose clock is corrected may continue like one that starts at `now`.
    pub fn record_clock_correction(&mut self, host: HostIndex, now: Timestamp) {
        if self.restarts.classify_start(host, now, &self.ledger.config) == StartKind::Quick {
            self.evidence.record_quick_restart(host);
        }
    }

    pub fn record_stop(&mut self, host: HostIndex) {
        self.snapshots[host] = None;
        self.signatures.take_has_signed(host);
        self.restarts.record_stop(host);
        self.evidence.record_stop(host);
    }

    /// Call it when `host` has repaired `chain`. It must then catch up as after a start.
    pub fn check_repair(
        &mut self,
        host: HostIndex,
        chain: &Chain,
        clock: Timestamp,
        network: &Network,
    ) -> Result<()> {
        self.restarts.check_repair(host)?;
        self.record_stop(host);
        self.record_start(host, clock, network);
        self.add_stored_blocks(chain)
    }

    pub fn record_directories(&mut self, host: HostIndex, data: Directory, keys: Directory) {
        self.restarts.record_directories(host, data, keys);
        self.history.record_directory(host, data);
    }

    /// `host` is now another node. It owes no earlier report, and every signature of its keys.
    pub fn record_key_move(&mut self, host: HostIndex) {
        self.finality.limit_reports(host, Progress::default());
        self.restarts.forget_reports(host);
    }

    pub fn record_damage(&mut self, host: HostIndex, kind: DiskKind) {
        match kind {
            DiskKind::Chain => {
                self.signatures.activities[host].has_chain_damage = true;
                self.restarts.record_damage(host);
            }
            _ => self.history.record_damage(host),
        }
    }

    pub fn record_payload_damage(&mut self, host: HostIndex, payloads: &BTreeSet<BlockKey>) {
        self.restarts.record_payload_damage(host, payloads);
        self.history.record_payload_damage(host, payloads);
    }

    /// Checks the stores that a starting process has opened.
    pub fn check_recovery(
        &mut self,
        host: HostIndex,
        store: &ChainStore,
        history: &HistoryReader,
        keys: &KeyStore,
    ) -> Result<()> {
        let (floor, genesis_root) =
            (keys.get_finality_floor(), self.ledger.config.genesis_block_root);
        self.starts[host].is_blank =
            store.get_finalized().max(floor).is_none_or(|it| it.epoch == 0)
                && store.get_unfinalized_children(genesis_root).is_empty()
                && keys.validators.get_last_signed_slot().is_none()
                && keys.validators.has_record_of_all_keys()
                && keys.node.is_current();
        self.starts[host].is_new = keys.is_new();
        self.restarts.check_recovery(host, store, floor, &self.ledger)?;
        self.history.check_recovery(host, history)
    }

    /// A crash can leave a block on disk that no event has announced.
    pub fn add_stored_blocks(&mut self, chain: &Chain) -> Result<()> {
        let store = chain.get_store();
        for (_, root) in chain.iter_blocks(0) {
            self.ledger.add_stored_block(root, store)?;
        }
        self.finality.add_checkpoint(chain.get_finalized(), &self.ledger)
    }

    /// Returns a slot whose read found damaged data.
    pub fn check_history(
        &mut self,
        host: HostIndex,
        reader: &HistoryReader,
    ) -> Result<Option<u64>> {
        match self.honest_hosts.contains(host) {
            true => self.history.check_coverage(host, reader, &self.finality, &self.ledger),
            false => Ok(None),
        }
    }

    pub fn check_publication(
        &mut self,
        host: HostIndex,
        topic: Topic,
        body: &[u8],
        chain: &Chain,
        network: &Network,
    ) -> Result<()> {
        if self.signatures.check_message(
            (host, network.now),
            topic,
            body,
            chain,
            &mut self.ledger,
        )? {
            self.evidence.record_vote(host, network);
        }
        Ok(())
    }

    /// Returns whether the chain of `host` justifies every source that it has signed, and has its reported finality.
    pub fn holds_own_history(&self, host: HostIndex) -> bool {
        let held = self.evidence.get_progress(host);
        self.finality.covers_reports(host, held)
            && self.signatures.activities[host].find_highest_source_epoch() <= held.justified_epoch
    }

    /// At the answer after a start, excuses what the promises exclude, and returns the head slot that `host` owes
    /// at most. A restore loses nothing unless a reboot has removed the marker. Even then the fence keeps every
    /// report, except on a slow clock without a nonce, and for the head of a node that equals a new one.
    fn finish_wait(
        &mut self,
        host: HostIndex,
        snapshot: &ChainSnapshot,
        clock: Timestamp,
        network: &mut Network,
    ) -> Result<Option<Slot>> {
        let (start, config) = (self.starts[host], &self.ledger.config);
        // A launch needs no answer if the marker rules out a restore.
        let is_launch = start.is_blank && clock < config.get_slot_start(0);
        // A new node takes stored votes for its answer, and on a slow clock old ones look new.
        let needs_majority = !(is_launch || (start.is_new && start.has_slow_clock));
        let state = &snapshot.finalized.state;
        let Some(known) = self.evidence.finish_wait(host, state, needs_majority)? else {
            return Ok(None);
        };
        let Some(restore) = self.restarts.take_restore(host) else { return Ok(Some(Slot::MAX)) };
        let may_excuse = restore.is_rebooted && self.may_leave_assumptions;
        let has_nonce = snapshot.head_state.get_rules().has_ledger() && !start.is_new;
        let is_clock_unproven = start.has_slow_clock && !has_nonce;
        let lacks_fence = may_excuse && is_clock_unproven;
        // The host is also held to whatever it has recovered beyond `known`.
        let held = known.max_fields(Progress::from_snapshot(snapshot));
        let is_finality_lost = lacks_fence && self.finality.limit_reports(host, held);
        let may_lose_source = lacks_fence || (may_excuse && restore.is_snapshot);
        let is_signature_lost = self.signatures.activities[host].add_loss(Loss {
            times: restore.loss_time..start.time,
            justified_epoch: if may_lose_source { held.justified_epoch } else { u64::MAX },
            known_slot: if lacks_fence { start.clock_slot.max(held.head_slot) } else { Slot::MAX },
            last_slot: start.max_clock_slot,
        });
        network.counters.add("excused_finality_losses", is_finality_lost.into());
        network.counters.add("traceless_restores", (may_excuse && restore.is_snapshot).into());
        network.counters.increment(match is_finality_lost || is_signature_lost {
            true if is_clock_unproven => "excused_restores_on_slow_clocks",
            true => "excused_restores_beside_stale_majorities",
            false => "checked_restores",
        });
        let may_lose_head = lacks_fence || (may_excuse && start.is_new);
        Ok(Some(if may_lose_head { known.head_slot } else { Slot::MAX }))
    }

    pub fn check_step(
        &mut self,
        node: &Node,
        events: &[ChainEvent],
        clock: Timestamp,
        driver: &mut CoreDriver,
        network: &mut Network,
    ) -> Result<()> {
        let (host, store) = (driver.host, node.get_chain().get_store());
        for event in events {
            match event {
                ChainEvent::Block { root, .. } => self.ledger.add_stored_block(*root, store)?,
                ChainEvent::Finalized(anchor) => {
                    self.finality.add_checkpoint(anchor.checkpoint, &self.ledger)?
                }
                _ => {}
            }
        }
        let reports = std::mem::take(&mut driver.reports);
        let held = self.honest_hosts.contains(host).then(|| node.get_chain().get_snapshot());
        self.evidence.record_step(host, held.as_deref(), network);
        if held.is_none() {
            return Ok(());
        }
        for (peer, offense, reason) in reports {
            let peer = network.hosts_by_peer[&peer];
            if offense != Offense::BrokenClaim {
                ensure!(
                    !self.honest_hosts.contains(peer),
                    "banned the honest host {peer} for {offense:?}: {reason}"
                );
                network.counters.add("bans", (offense == Offense::ConflictingFinality).into());
            } else if self.honest_hosts.contains(peer) {
                network.counters.increment("honest_broken_claims");
            }
        }
        bounds::check_usage(node, driver, &mut network.counters)?;

        // A node that signs before it reports must pass the same checks, except those of what clients see.
        let is_head_withheld = matches!(node.get_readiness(), Readiness::Waiting { reason, .. } if reason.allows_signing());
        let snapshot = node.get_snapshot().or(held.filter(|_| is_head_withheld));
        let has_signed = self.signatures.take_has_signed(host);
        let previous = std::mem::replace(&mut self.snapshots[host], snapshot.clone());
        let Some(snapshot) = snapshot else {
            ensure!(!has_signed || previous.is_some(), "P6: signed a message before it caught up");
            return Ok(());
        };
        let known_slot = self.finish_wait(host, &snapshot, clock, network)?;
        let max_clock_slot = &mut self.starts[host].max_clock_slot;
        *max_clock_slot = self.ledger.config.get_slot_at(clock).max(*max_clock_slot);
        if let Some(NotSigningReason::DuplicateKeys { slot, .. }) = node.get_signing_status().reason
        {
            ensure!(
                self.signatures.activities[host].has_lost_future_signature(slot),
                "P6: stopped signing for duplicate keys in slot {slot}, which no other host has"
            );
        }
        if !is_head_withheld {
            self.finality.check_report(host, &snapshot, &self.ledger)?;
            self.finality.check_light_client_updates(host, events, &snapshot)?;
        }
        let reported_head = node.get_snapshot().map(|snapshot| snapshot.head);
        self.restarts.check_head(host, reported_head, known_slot)?;
        self.restarts.check_report(node, &snapshot, clock, driver, &self.convergence, network)?;
        let has_changed = previous.as_ref().is_none_or(|previous| {
            (previous.head, previous.view_digest) != (snapshot.head, snapshot.view_digest)
        });
        if has_changed {
            self.heads.check_head(&snapshot, store)?;
            self.heads.count_changes(
                previous.map(|previous| previous.head),
                snapshot.head,
                events,
                &self.ledger,
                &mut network.counters,
            )?;
            self.check_convergence(network)?;
        }
        Ok(())
    }

    /// Also covers the bans that the network core decides by itself.
    pub fn check_bans(&mut self, driver: &CoreDriver, network: &mut Network) -> Result<()> {
        let host = driver.host;
        let bans = driver.core.get_peer_table().bans;
        for BanEntry { peer, reason, .. } in
            bans.iter().filter(|_| self.honest_hosts.contains(host))
        {
            let banned_host = network.hosts_by_peer[peer];
            ensure!(
                !self.honest_hosts.contains(banned_host),
                "host {host}: banned the honest host {banned_host}: {reason}"
            );
            network.counters.add("bans", self.bans.insert((host, *peer)).into());
        }
        Ok(())
    }

    pub fn check_convergence(&mut self, network: &mut Network) -> Result<()> {
        self.convergence.check_agreement(&self.snapshots, network)
    }
}
