//! One checker per promise. They see what a client sees, after every step of every honest node.

mod bounds;
mod convergence;
mod finality;
mod heads;
mod history;
mod restart;
mod signatures;

use std::sync::Arc;

use anyhow::{Result, ensure};
use cassowary_protocol::{Chain, ChainEvent, ChainSnapshot, Node};
use cassowary_storage::{ChainStore, HistoryReader};
use cassowary_types::p2p::{Offense, Topic};
use cassowary_types::{Checkpoint, Timestamp};

pub use self::convergence::ConvergenceChecker;
use self::finality::FinalityChecker;
use self::heads::HeadChecker;
use self::history::HistoryChecker;
use self::restart::RestartChecker;
use self::signatures::SignatureChecker;
pub use self::signatures::is_slashable;
use super::fixture::Fixture;
use super::ledger::Ledger;
use super::network::Network;
use super::scenario::{Directory, HostIndex, HostSet, Scenario};
use super::transport::{Transport, get_host_index};

pub struct Checker {
    pub ledger: Ledger,
    pub heads: HeadChecker,
    pub finality: FinalityChecker,
    pub history: HistoryChecker,
    pub convergence: ConvergenceChecker,
    pub signatures: SignatureChecker,
    restarts: RestartChecker,
    honest_hosts: HostSet,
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
            convergence: ConvergenceChecker::new(scenario),
            signatures: SignatureChecker::new(scenario, fixture.validator_count),
            restarts: RestartChecker::new(host_count),
            honest_hosts: (0..host_count)
                .filter(|host| scenario.roles[*host].is_honest())
                .collect(),
            snapshots: vec![None; host_count],
            ledger,
        })
    }

    pub fn get_finalized_checkpoint(&self, epoch_age: u64) -> Checkpoint {
        self.finality.get_checkpoint(self.finality.get_highest().epoch.saturating_sub(epoch_age))
    }

    /// Call it when `host` starts, or resumes after a long pause.
    pub fn record_start(&mut self, host: HostIndex, now: Timestamp) {
        let peers =
            self.convergence.iter_undisturbed(&self.snapshots).filter(|peer| peer.0 != host);
        self.restarts.record_start(
            host,
            peers.map(|(peer, snapshot)| (peer, snapshot.head)).collect(),
            now,
        );
    }

    pub fn record_stop(&mut self, host: HostIndex) {
        self.snapshots[host] = None;
        self.signatures.take_has_signed(host);
        self.restarts.record_stop(host);
    }

    /// Call it when `host` has repaired `chain`. It must then catch up as after a start.
    pub fn check_repair(&mut self, host: HostIndex, chain: &Chain, now: Timestamp) -> Result<()> {
        self.restarts.check_repair(host)?;
        self.record_stop(host);
        self.record_start(host, now);
        self.add_stored_blocks(chain)
    }

    pub fn record_directories(&mut self, host: HostIndex, data: Directory, keys: Directory) {
        self.restarts.record_directories(host, data, keys);
        self.history.record_directory(host, data);
    }

    pub fn record_damage(&mut self, host: HostIndex) {
        self.restarts.record_damage(host);
        self.history.record_damage(host);
    }

    /// Checks the stores that a starting process has opened.
    pub fn check_recovery(
        &mut self,
        host: HostIndex,
        store: &ChainStore,
        history: &HistoryReader,
        finality_floor: Option<Checkpoint>,
    ) -> Result<()> {
        self.restarts.check_recovery(host, store, finality_floor, &self.ledger)?;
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
    ) -> Result<()> {
        self.signatures.check_message(host, topic, body, chain, &mut self.ledger)
    }

    pub fn check_step(
        &mut self,
        node: &Node,
        events: &[ChainEvent],
        transport: &mut Transport,
        network: &mut Network,
    ) -> Result<()> {
        let (host, store) = (transport.host, node.get_chain().get_store());
        for event in events {
            match event {
                ChainEvent::Block { root, .. } => self.ledger.add_stored_block(*root, store)?,
                ChainEvent::Finalized(anchor) => {
                    self.finality.add_checkpoint(anchor.checkpoint, &self.ledger)?
                }
                _ => {}
            }
        }
        let reports = std::mem::take(&mut transport.reports);
        if !self.honest_hosts.contains(host) {
            return Ok(());
        }
        for (peer, offense, reason) in reports {
            let peer = get_host_index(peer);
            if offense != Offense::BrokenClaim {
                ensure!(
                    !self.honest_hosts.contains(peer),
                    "banned the honest host {peer} for {offense:?}: {reason}"
                );
                network.counters.increment("bans");
            } else if self.honest_hosts.contains(peer) {
                network.counters.increment("honest_broken_claims");
            }
        }
        bounds::check_usage(node, transport, &mut network.counters)?;

        let snapshot = node.get_snapshot();
        let has_signed = self.signatures.take_has_signed(host);
        let previous = std::mem::replace(&mut self.snapshots[host], snapshot.clone());
        let Some(snapshot) = snapshot else {
            ensure!(!has_signed || previous.is_some(), "P6: signed a message before it caught up");
            return Ok(());
        };
        self.restarts.check_report(node, &snapshot, transport, &self.convergence, network)?;
        let has_changed = previous.as_ref().is_none_or(|previous| {
            (previous.head, previous.view_digest) != (snapshot.head, snapshot.view_digest)
        });
        if has_changed {
            self.heads.check_head(&snapshot, store)?;
            self.finality.check_report(host, &snapshot, &self.ledger)?;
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

    pub fn check_convergence(&mut self, network: &mut Network) -> Result<()> {
        self.convergence.check_agreement(&self.snapshots, network)
    }
}
