//! A builder process of a test network, which reveals on time, late or never, or misuses seals.

use std::path::Path;
use std::time::Duration;

use cassowary_api::client::ApiClient;
use cassowary_node::builder::{
    BuilderKey, BuilderPolicy, LogNormalPolicy, PayloadPlan, RevealDecision, RevealMode,
    run_builder,
};
use cassowary_types::{Decode, NetworkConfig, Slot, read_system_time};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::sync::mpsc;

use super::layout::Layout;
use super::observations::ObservationLog;
use super::scenario::PayloadLoad;
use crate::checker::record::{Observation, PayloadSample, RevealTiming};
use crate::hostile::builder::{Attack, BuilderBehaviour, run_builder_peer};

/// Proposers would exclude a builder that missed payloads more often.
const ATTACK_INTERVAL_SLOTS: u64 = 3;
const MAX_QUEUED_ATTACKS: usize = 16;
/// Exceeds every generated value, and a builder's default funds cover hundreds of such bids.
const HOSTILE_BID_VALUE: u64 = 2_000_000;

struct ScenarioPolicy {
    sizes: LogNormalPolicy,
    load: PayloadLoad,
    min_bid_value: u64,
    seed: u64,
    slot_duration: Duration,
    log: ObservationLog,
    behaviours: Vec<BuilderBehaviour>,
    attacks: mpsc::Sender<Attack>,
}

impl ScenarioPolicy {
    fn find_behaviour(&self, slot: Slot) -> Option<BuilderBehaviour> {
        let index = (slot / ATTACK_INTERVAL_SLOTS).checked_rem(self.behaviours.len() as u64)?;
        slot.is_multiple_of(ATTACK_INTERVAL_SLOTS).then(|| self.behaviours[index as usize])
    }

    /// Returns the timing of `slot`, which all honest builders share, and the offset in twelfths.
    fn draw_timing(&self, slot: Slot) -> (RevealTiming, Option<f64>) {
        // The builder's own peer sends the messages of an attack.
        match self.find_behaviour(slot).map(BuilderBehaviour::withholds_payload) {
            Some(true) => return (RevealTiming::Withheld, None),
            Some(false) => return (RevealTiming::Late, None),
            None => {}
        }
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed.rotate_left(32) ^ slot);
        let draw: f64 = random.random();
        let mut draw_twelfths = |[first, last]: [f64; 2]| Some(random.random_range(first..=last));
        if draw < self.load.withheld_share {
            (RevealTiming::Withheld, None)
        } else if draw < self.load.withheld_share + self.load.late_share {
            (RevealTiming::Late, draw_twelfths(self.load.late_twelfths))
        } else {
            (RevealTiming::OnTime, draw_twelfths(self.load.on_time_twelfths))
        }
    }
}

impl BuilderPolicy for ScenarioPolicy {
    fn plan_payload(&self, slot: Slot) -> PayloadPlan {
        let twelfths = self.draw_timing(slot).1;
        let reveal_offset = twelfths.map(|twelfths| self.slot_duration.mul_f64(twelfths / 12.0));
        let plan = self.sizes.plan_payload(slot);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!self.seed.rotate_left(32) ^ slot);
        let is_large = random.random_bool(self.load.large_share);
        let byte_count = if is_large { self.load.large_bytes } else { plan.byte_count };
        let reveal_mode = match [self.load.sealed_share, self.load.plain_share]
            .map(|share| random.random_bool(share))
        {
            _ if self.find_behaviour(slot).is_some() => RevealMode::Plain,
            [true, _] => RevealMode::Sealed,
            [false, false] => RevealMode::Unsealed,
            [false, true] => RevealMode::Plain,
        };
        PayloadPlan {
            reveal_offset,
            reveal_mode,
            byte_count,
            is_compressible: self.load.compressible,
            bid_value: plan.bid_value.max(self.min_bid_value),
        }
    }

    fn observe_decision(&self, decision: RevealDecision) {
        let (root, slot) = (decision.block_root, decision.slot);
        let payload = PayloadSample {
            byte_count: decision.plan.byte_count as u64,
            is_sealed: decision.plan.reveal_mode == RevealMode::Sealed,
        };
        let observation =
            Observation::Reveal { root, slot, timing: self.draw_timing(slot).0, payload };
        self.log.append_at(decision.time, observation);
        if let Some(behaviour) = self.find_behaviour(slot)
            && let Ok(envelope) = Decode::from_ssz_bytes(&decision.envelope)
            && self.attacks.try_send(Attack { behaviour, envelope }).is_ok()
        {
            self.log.append(Observation::BuilderAttack { root, behaviour });
        }
    }
}

/// Runs the builder `name` of the test network in `directory` until the process ends.
pub async fn run_scenario_builder(directory: &Path, name: &str) -> anyhow::Result<()> {
    let layout = Layout::new(directory)?;
    let plan = layout.read_plan()?;
    let process = plan.find_process(name)?;
    let config = NetworkConfig::load(&layout.get_network_file())?;
    let key = BuilderKey::load(&layout.get_builder_key_file(process), &config)?;

    let clients = plan
        .list_builder_nodes(process)
        .into_iter()
        .map(|node| ApiClient::new(&node.get_api_url()));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;

    let (mut load, mut min_bid_value) = (plan.scenario.payloads.clone(), 0);
    if plan.get_class(process).withholds_all_payloads {
        (load.withheld_share, min_bid_value) = (1.0, HOSTILE_BID_VALUE);
    }
    let behaviours = plan.get_class(process).builder_behaviours.clone();
    let (is_hostile, (attacks, receiver)) =
        (!behaviours.is_empty(), mpsc::channel(MAX_QUEUED_ATTACKS));
    let policy = ScenarioPolicy {
        behaviours,
        attacks,
        sizes: LogNormalPolicy {
            seed: plan.scenario.seed.rotate_left(8) ^ key.builder_index,
            median_bytes: load.median_bytes,
            p99_bytes: load.p99_bytes,
            reveal_offset: Duration::ZERO,
            reveal_mode: RevealMode::Sealed,
        },
        load,
        min_bid_value: if is_hostile { HOSTILE_BID_VALUE } else { min_bid_value },
        seed: plan.scenario.seed,
        slot_duration: config.get_slot_duration(),
        log: ObservationLog::open(&layout.get_observation_file(process))?,
    };
    let builder = async {
        // Until its slot starts, the generated head would show the builder's clock to be slow.
        let head_time = config.get_slot_start(plan.scenario.history_slots.saturating_sub(1));
        tokio::time::sleep(head_time.saturating_sub(read_system_time())).await;
        run_builder(config.clone(), key.clone(), clients, policy).await
    };
    let peer = async {
        let log = ObservationLog::open(&layout.get_observation_file(process))?;
        // The peer has no network driver, which would resolve host names.
        let mut boot_nodes = Vec::new();
        for node in plan.iter_boot_nodes(process) {
            for address in tokio::net::lookup_host(plan.get_address(node)).await? {
                boot_nodes.push(address.to_string().parse()?);
            }
        }
        let addresses = (&plan.hosts[process.host_index][..], boot_nodes);
        run_builder_peer(&config, &key.secret_key, addresses, receiver, |seal| {
            log.append(Observation::SealRelayed(seal.beacon_block_root))
        })
        .await
    };
    tokio::select! {
        never = builder => match never {},
        result = peer, if is_hostile => match result? {},
    }
}
