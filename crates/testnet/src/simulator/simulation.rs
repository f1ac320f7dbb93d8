//! The event loop of one run: applies the faults, then waits for the network to recover.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{PayloadStatus, Root, Slot, get_epoch, get_start_slot};

use super::SLOT_DURATION;
use super::adversary::Adversary;
use super::builder::Builder;
use super::checker::{Checker, UnprotectedSignature};
use super::fixture::Fixture;
use super::generator::HOUR_MS;
use super::host::{Host, World};
use super::keyless_attacker::{Replay, flood_starting_hosts};
use super::network::{Event, Input, Network};
use super::operator::{OPERATOR_DELAY_SLOTS, UnsafeConsent, accept_fenced_hosts};
use super::publisher::{Publisher, PublisherFault};
use super::reader::Reader;
use super::report::RunReport;
use super::scenario::{Attack, Fault, HostSet, LinkQuality, Role, Scenario};
use super::signer::{SignerFault, SignerMachine};
use super::wallets;

const TICKS_PER_SLOT: u32 = 24;
/// Epochs after the last fault within which everything must work again.
const RECOVERY_EPOCHS: u64 = 7;
/// A node that was paused for longer must catch up as after a restart.
const LONG_PAUSE: Duration = SLOT_DURATION.saturating_mul(3);

/// Returns whether two hosts outside `excluded` are connected, but only through hosts of `excluded`.
fn is_split_without(hosts: &[Host], excluded: HostSet) -> bool {
    let is_linked = |host: usize, peer| {
        hosts[host].process.as_ref().is_some_and(|process| process.driver.is_connected(peer))
    };
    let count_connected = |first_host, skipped: HostSet| {
        let (mut connected, mut queue) =
            (HostSet::default().with_host(first_host), vec![first_host]);
        while let Some(host) = queue.pop() {
            for peer in (0..hosts.len()).filter(|peer| !skipped.contains(*peer)) {
                if !connected.contains(peer) && is_linked(host, peer) {
                    connected = connected.with_host(peer);
                    queue.push(peer);
                }
            }
        }
        connected.iter_hosts().filter(|host| !excluded.contains(*host)).count()
    };
    excluded != HostSet::default()
        && (0..hosts.len())
            .filter(|host| !excluded.contains(*host))
            .any(|host| count_connected(host, excluded) < count_connected(host, HostSet::default()))
}

pub struct Simulation<'a> {
    world: World<'a>,
    hosts: Vec<Host>,
    builder: Option<Builder>,
    publishers: Vec<Publisher>,
    signer: Option<SignerMachine>,
    reader: Option<Reader>,
    adversary: Option<Adversary>,
    /// The first slot without a fault.
    recovery_slot: Slot,
}

impl<'a> Simulation<'a> {
    #[cfg(test)]
    pub fn new(scenario: &'a Scenario, seed: u64) -> Result<Self> {
        Self::with_version(scenario, seed, cassowary_types::LATEST_CHAIN_VERSION)
    }

    pub fn with_version(scenario: &'a Scenario, seed: u64, chain_version: u64) -> Result<Self> {
        let fixture = Fixture::get_shared_at_version(scenario.fixture, chain_version);
        let start_time = fixture.config.get_slot_start(fixture.first_slot);
        let lead_time = if fixture.first_slot == 0 { SLOT_DURATION / 2 } else { Duration::ZERO };
        let network = Network::new(seed, &scenario.roles, start_time - lead_time);
        let mut world =
            World { fixture, scenario, network, checker: Checker::new(fixture, scenario)? };
        let hosts = (0..scenario.roles.len())
            .map(|host| Host::new(host, &mut world))
            .collect::<Result<_>>()?;
        let mut adversary = None;
        for (host, role) in scenario.roles.iter().enumerate() {
            if let Role::Byzantine(validators) = role
                && !validators.is_empty()
            {
                adversary = Some(Adversary::new(host, validators.iter().copied().collect()));
            }
            if !matches!(role, Role::Joiner { .. }) {
                world.network.schedule_event(Duration::ZERO, Event::Fault(Fault::Start(host)));
            }
        }
        for (time, fault) in &scenario.faults {
            world.network.schedule_event(lead_time + *time, Event::Fault(fault.clone()));
        }
        world.network.schedule_event(lead_time, Event::SlotTick);
        let (builder, recovery_slot) = (
            scenario.has_builder.then(Builder::new),
            fixture.first_slot + scenario.fault_slot_count,
        );
        Ok(Self {
            world,
            hosts,
            builder,
            adversary,
            recovery_slot,
            publishers: Vec::new(),
            signer: None,
            reader: None,
        })
    }

    #[cfg(test)]
    pub fn set_link(&mut self, host: usize, link: cassowary_links::AccessLink) {
        self.world.network.links.set_link(host, link);
    }

    pub fn run_to_end(mut self) -> RunReport {
        let mut result = self.run_events().and_then(|()| self.check_final_chain());
        if result.as_ref().is_err_and(|error| error.is::<UnprotectedSignature>()) {
            self.world.network.counters.increment("runs_ended_outside_assumptions");
            result = Ok(());
        } else if result.as_ref().is_err_and(|error| error.is::<UnsafeConsent>()) {
            self.world.network.counters.increment("runs_ended_at_the_fence");
            result = Ok(());
        }
        for host in self.hosts.iter_mut().filter(|_| result.is_err()) {
            if let (index, Some(node)) = (host.index, host.get_synced_node()) {
                let chain = node.get_chain();
                tracing::debug!(
                    host = index,
                    block_count = chain.iter_blocks(0).count(),
                    leaf_count = chain.get_leaves(usize::MAX).len(),
                    missing_payload_count = chain.iter_missing_payloads().count(),
                    "held at the violation"
                );
            }
        }
        let World { mut network, checker, fixture, .. } = self.world;
        let slot = fixture.config.get_slot_at(network.now);
        let offset = network.now.saturating_sub(fixture.config.get_slot_start(slot));
        network.counters.add("slots", slot - fixture.first_slot);
        network.counters.add("checked_history_slots", checker.history.checked_slot_count);
        network.counters.add("withdrawn_history_slots", checker.history.withdrawn_slot_count);
        for host in &self.hosts {
            network.counters.add("packets", network.links.get_counters(host.index).sent_count);
        }
        RunReport {
            violation: result.err().map(|error| format!("slot {slot} + {offset:.3?}: {error:#}")),
            counters: network.counters,
            trace_hash: checker.heads.trace_hash ^ u64::from(network.trace.finalize()),
        }
    }

    fn run_events(&mut self) -> Result<()> {
        loop {
            match self.world.network.pop_event().context("no event is scheduled")? {
                Event::Input { host, process_id, input } => {
                    let host = &mut self.hosts[host];
                    let is_replaced =
                        matches!(input, Input::Wake) && !host.is_wake_due(self.world.network.now);
                    if !is_replaced && process_id.is_none_or(|id| host.has_process(id)) {
                        host.handle_input(input, &mut self.world)?;
                    }
                }
                Event::Publisher { index, process_id, input } => self.publishers[index]
                    .handle_input(process_id, *input, &mut self.hosts, &mut self.world)?,
                Event::Signer(input) => self
                    .signer
                    .as_mut()
                    .context("no signer")?
                    .handle_input(input, &mut self.world)?,
                Event::Fault(fault) => self.apply_fault(fault)?,
                Event::SlotTick => {
                    if self.handle_tick()? {
                        return Ok(());
                    }
                }
            }
        }
    }

    fn apply_fault(&mut self, fault: Fault) -> Result<()> {
        let (world, hosts) = (&mut self.world, &mut self.hosts);
        let now = world.network.now;
        tracing::debug!(slot = world.fixture.config.get_slot_at(now), ?fault, "applying a fault");
        match fault {
            Fault::Partition(cuts) => {
                world.network.counters.increment(if cuts.is_empty() {
                    "heals"
                } else {
                    "partitions"
                });
                world.network.counters.add("one_way_partitions", (cuts.len() == 1).into());
                world.network.unreachable_hosts.fill(HostSet::default());
                for (senders, receivers) in cuts {
                    senders
                        .iter_hosts()
                        .for_each(|sender| world.network.unreachable_hosts[sender] = receivers);
                }
            }
            Fault::Links(quality) => world.network.quality = quality,
            Fault::Clock { host, offset_ms } => {
                world.network.counters.add("fast_clocks", (offset_ms > 0).into());
                world.network.counters.add("slow_clocks", (offset_ms < 0).into());
                world
                    .network
                    .counters
                    .add("clocks_wrong_by_hours", (offset_ms.abs() >= HOUR_MS).into());
                if offset_ms < 0 {
                    world.checker.record_slow_clock(host);
                } else if offset_ms == 0 {
                    world.checker.record_clock_correction(host, now);
                }
                hosts[host].set_clock(offset_ms, world)?;
            }
            Fault::Pause { host, duration }
                if hosts[host].process.is_some() && !hosts[host].is_paused() =>
            {
                world.network.counters.increment("pauses");
                hosts[host].pause_process();
                world
                    .network
                    .schedule_event(duration, Event::Fault(Fault::Resume { host, duration }));
            }
            Fault::Resume { host, duration } if hosts[host].is_paused() => {
                if duration > LONG_PAUSE {
                    world.checker.record_stop(host);
                    world.checker.record_start(host, hosts[host].read_clock(now), &world.network);
                }
                hosts[host].resume_process(world)?;
            }
            Fault::Pause { .. } | Fault::Resume { .. } => {}
            Fault::Damage(host, kind) => hosts[host].damage_file(kind, world)?,
            Fault::Backup(host) => hosts[host].take_backup(world),
            Fault::Crash(host, crash) => hosts[host].schedule_crash(crash, world),
            Fault::Start(host) => hosts[host].start_process(world)?,
            Fault::Reimport { host, has_history } => {
                hosts[host].reimport_keys(has_history, world)?
            }
            Fault::Read(host) => self.reader = Some(Reader::new(host)),
            Fault::InstallSchedule(host) => hosts[host].install_schedule(world),
            Fault::Replay { host, duration, victims } => {
                let end_time = now + duration;
                world.network.replay = Some(Replay { host, delay: duration, end_time, victims });
            }
            Fault::Attack(attack) => {
                self.adversary.iter_mut().for_each(|adversary| adversary.attack = attack);
                world.checker.convergence.set_flooded(
                    attack == Some(Attack::StaleFlood),
                    world.fixture.config.get_slot_at(now),
                );
                world.checker.convergence.is_attacked = !matches!(
                    attack,
                    None | Some(
                        Attack::Withholding
                            | Attack::LateVotes
                            | Attack::FalseStatus
                            | Attack::SwappedSignatures
                    )
                );
            }
            Fault::Publisher(index, fault) => {
                if let PublisherFault::Create(options) = fault {
                    self.publishers.push(Publisher::new(index, options, world));
                }
                self.publishers[index].apply_fault(fault, world)?;
            }
            Fault::Signer(fault) => {
                if let SignerFault::Create(setup) = &fault {
                    self.signer = Some(SignerMachine::new(setup.clone(), world)?);
                }
                self.signer.as_mut().context("no signer")?.apply_fault(fault, world)?;
            }
            Fault::Reveal(policy) => {
                self.builder.iter_mut().for_each(|builder| builder.policy = policy)
            }
        }
        let network = &self.world.network;
        let is_healed = network.quality == LinkQuality::default()
            && network.unreachable_hosts.iter().all(|hosts| *hosts == HostSet::default());
        let heal_time = &mut self.world.checker.convergence.heal_time;
        *heal_time = heal_time.or(Some(now)).filter(|_| is_healed);
        self.check_convergence()?;
        self.world.checker.evidence.record_links(&self.world.network);
        Ok(())
    }

    fn check_convergence(&mut self) -> Result<()> {
        let World { fixture, network, checker, .. } = &mut self.world;
        let slot = fixture.config.get_slot_at(network.now);
        // A host that has signed for a future slot holds messages that no other may import yet.
        let is_disturbed = |host: &&Host| {
            host.is_paused()
                || host.is_left_behind()
                || host.clock_offset_ms != 0
                || checker.signatures.activities[host.index].latest_slot > slot
        };
        let hosts = self.hosts.iter().filter(is_disturbed).map(|host| host.index).collect();
        checker.convergence.set_disturbed_hosts(hosts);
        checker.convergence.is_split_by_relays = is_split_without(&self.hosts, hosts);
        checker.evidence.disturbed_hosts = hosts;
        checker.check_convergence(network)
    }

    /// Returns whether the run is over.
    fn handle_tick(&mut self) -> Result<bool> {
        let (config, tick_duration) = (&self.world.fixture.config, SLOT_DURATION / TICKS_PER_SLOT);
        let slot = config.get_slot_at(self.world.network.now);
        let tick = (self.world.network.now - config.get_slot_start(slot))
            .div_duration_f64(tick_duration)
            .round() as u32;
        self.world.network.schedule_event(tick_duration, Event::SlotTick);
        if tick == 0 {
            self.world.checker.evidence.record_slot_start(&self.world.network);
            for host in &mut self.hosts {
                host.compare_schedule(get_epoch(slot), &mut self.world);
            }
        }
        if let Some(builder) = &mut self.builder {
            builder.handle_tick(slot, tick, &mut self.hosts, &mut self.world)?;
        }
        for publisher in &mut self.publishers {
            publisher.handle_tick(&mut self.hosts, &mut self.world)?;
            if tick == 0 {
                publisher.check_publication(false, &self.world)?;
            }
        }
        if let Some(signer) = &mut self.signer {
            signer.handle_tick(&mut self.hosts, &mut self.world)?;
        }
        if let Some(reader) = &mut self.reader {
            reader.handle_tick((slot, self.recovery_slot), &mut self.hosts, &mut self.world)?;
        }
        wallets::handle_tick(slot, tick, &mut self.hosts, &mut self.world)?;
        if let Some(adversary) = &mut self.adversary {
            adversary.handle_tick(slot, tick, &mut self.hosts, &mut self.world)?;
        }
        if slot < self.recovery_slot {
            flood_starting_hosts(&mut self.hosts, &mut self.world);
        }
        self.check_convergence()?;
        if tick != TICKS_PER_SLOT - 2 {
            return Ok(false);
        }
        let World { scenario, network, checker, .. } = &mut self.world;
        let finality_lag = get_epoch(slot).saturating_sub(checker.finality.get_highest().epoch);
        if slot % SLOTS_PER_EPOCH == SLOTS_PER_EPOCH - 1 {
            network.counters.record_maximum("max_finality_lag_epochs", finality_lag);
            network.counters.increment("epochs");
            network.counters.add(
                "epochs_with_delayed_finality",
                (finality_lag > 2 && get_epoch(slot) > 3).into(),
            );
        }
        for process in self.hosts.iter().filter_map(|host| host.process.as_ref()) {
            checker.check_bans(&process.driver, network)?;
        }
        let honest_hosts =
            self.hosts.iter_mut().filter(|host| scenario.roles[host.index].is_honest());
        for node in honest_hosts.filter_map(Host::get_synced_node) {
            network.counters.add("node_slots_before_recovery", (slot < self.recovery_slot).into());
            // The cost grows with the unfinalized blocks.
            if slot.is_multiple_of(4 * finality_lag.div_ceil(4).max(1)) {
                checker.heads.check_weights(node)?;
            }
        }
        if slot < self.recovery_slot {
            return Ok(false);
        }
        self.hosts.iter_mut().for_each(Host::cancel_crashes);
        let result = self.check_recovery();
        if let Some(signer) = &mut self.signer {
            signer.cancel_crash();
        }
        if slot == self.recovery_slot + OPERATOR_DELAY_SLOTS {
            if let Some(signer) = &mut self.signer {
                signer.accept_fenced_keys(&mut self.world.network)?;
            }
            accept_fenced_hosts(&mut self.hosts, &mut self.world)?;
        }
        if slot >= self.recovery_slot + RECOVERY_EPOCHS * SLOTS_PER_EPOCH {
            result.with_context(|| {
                format!("no recovery in {RECOVERY_EPOCHS} epochs after the last fault")
            })?;
            return Ok(true);
        }
        Ok(result.is_ok())
    }

    /// Fails until every honest node has finalized a later slot than the last fault's, has its
    /// whole history and votes.
    fn check_recovery(&mut self) -> Result<()> {
        wallets::check_accepted_operations(&mut self.hosts)?;
        let World { scenario, checker, .. } = &self.world;
        let must_recover =
            |host: usize| scenario.roles[host].is_honest() && !scenario.lost_hosts.contains(host);
        for host in self.hosts.iter_mut().filter(|host| must_recover(host.index)) {
            let index = host.index;
            let node =
                host.get_synced_node().with_context(|| format!("host {index} does not answer"))?;
            let epoch = node.get_chain().get_finalized().epoch;
            ensure!(
                get_start_slot(epoch) >= self.recovery_slot,
                "host {index} has finalized only epoch {epoch}"
            );
            // A validator is in no committee before its activation, or from its exit on.
            let state = node.get_chain().get_head_state().clone();
            let is_active = |index: &&u32| {
                state.get_validator((**index).into()).is_some_and(|it| it.status.is_active())
            };
            for validator in host.get_validators(scenario).iter().filter(is_active) {
                ensure!(
                    checker.signatures.has_voted_since(*validator, self.recovery_slot),
                    "validator {validator} of host {index} does not vote"
                );
            }
            ensure!(
                host.get_node_process().is_some_and(|process| process.is_history_complete()),
                "the history of host {index} is incomplete"
            );
        }
        self.signer.iter().try_for_each(|signer| signer.check_recovery(self.recovery_slot))?;
        wallets::check_recovery(self.recovery_slot, &self.world)?;
        self.reader.iter().try_for_each(Reader::check_recovery)?;
        self.publishers.iter().try_for_each(Publisher::check_recovery)
    }

    fn check_final_chain(&mut self) -> Result<()> {
        if let Some(signer) = &self.signer {
            signer.check_final_chain(&mut self.world)?;
        }
        wallets::check_blocks(&mut self.world)?;
        let World { fixture, scenario, network, checker } = &mut self.world;
        let (ledger, signatures) = (&checker.ledger, &checker.signatures);
        let state = &ledger.get_block(checker.finality.get_highest().root)?.state;
        let head_state =
            self.hosts[0].get_synced_node().map(|node| node.get_chain().get_head_state().clone());
        let is_slashed = |index: &u64| {
            head_state
                .as_ref()
                .unwrap_or(state)
                .get_validator(*index)
                .is_some_and(|it| it.is_slashed)
        };
        for index in (0..fixture.validator_count as u64).filter(is_slashed) {
            ensure!(!signatures.is_honest(index), "the honest validator {index} is slashed");
            network.counters.increment("slashed_validators");
        }
        // Other faults can lose evidence, which lives in memory, and a ban drops the adversary's
        // messages in flight. A block includes one attester slashing, so many offenders take longer.
        let offenders = self.adversary.as_ref().map(|adversary| &adversary.offenders);
        if let Some(offenders) = offenders.filter(|it| it.len() as u64 <= 2 * SLOTS_PER_EPOCH)
            && scenario
                .faults
                .iter()
                .all(|(_, fault)| matches!(fault, Fault::Attack(_) | Fault::Reveal(_)))
            && network.counters.get_count("bans") == 0
        {
            let offender = offenders.iter().find(|index| !is_slashed(index));
            ensure!(offender.is_none(), "the equivocator {offender:?} is not slashed");
            network.counters.add("checked_equivocators", offenders.len() as u64);
        }
        for epoch in fixture.finalized.checkpoint.epoch + 1..checker.finality.get_highest().epoch {
            let root = checker.finality.get_checkpoint(epoch).root;
            let is_empty =
                checker.finality.find_child_status(root, ledger).ok() == Some(PayloadStatus::Empty);
            network.counters.add("empty_checkpoints", is_empty.into());
        }
        let is_missing = |root: &&Root| signatures.has_missing_majority(**root);
        let flip_count = checker.heads.flipped_roots.iter().filter(is_missing).count();
        ensure!(
            flip_count == 0 || !scenario.has_timely_blocks,
            "{flip_count} heads went from full to empty although a PTC majority had reported the payload missing"
        );
        network.counters.add("flips_of_missing_payloads", flip_count as u64);
        for known in
            (fixture.first_slot..state.get_slot()).flat_map(|slot| ledger.iter_blocks_at(slot))
        {
            network
                .counters
                .add("missing_majorities", signatures.has_missing_majority(known.root).into());
            if signatures.is_honest(known.block.message.proposer_index) {
                let is_orphaned = checker.finality.get_root(known.slot) != Some(known.root);
                network.counters.increment("honest_blocks");
                network.counters.add("orphaned_honest_blocks", is_orphaned.into());
            }
        }
        Ok(())
    }
}
