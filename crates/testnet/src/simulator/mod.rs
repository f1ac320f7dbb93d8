//! A seeded, deterministic simulator of a whole network on virtual time. It drives the node's own
//! protocol code, history service, network core and stores. See `docs/simulator.md`.

mod adversary;
mod builder;
mod checker;
mod core_driver;
mod damage;
mod disks;
mod endpoint;
mod false_status;
mod family;
mod fixture;
mod forger;
mod generator;
mod host;
mod join;
mod key_changes;
mod keyless_attacker;
mod ledger;
mod network;
mod operator;
pub mod peer_model;
mod process;
mod propagation;
mod publisher;
mod reader;
mod report;
mod scenario;
pub mod shares;
mod signer;
mod simulation;
#[cfg(test)]
mod tests;
mod wallets;

use std::time::Duration;

use cassowary_types::LATEST_CHAIN_VERSION;

pub use family::Family;
pub use join::{JoinOptions, JoinReport, measure_join};
pub use propagation::{PropagationOptions, PropagationReport, measure_propagation};
pub use report::{Counters, RunReport};

const SLOT_DURATION: Duration = Duration::from_secs(12);

/// Returns the hosts and faults of a run, for reading.
pub fn describe_scenario(family: Family, seed: u64) -> String {
    generator::generate_scenario(family, seed).to_string()
}

/// Returns the options of `cassowary simulate` that repeat a run.
pub fn format_run_options(family: Family, seed: u64, chain_version: u64) -> String {
    let options = format!("--family {family} --seed {seed}");
    match chain_version {
        LATEST_CHAIN_VERSION => options,
        _ => format!("{options} --chain-version {chain_version}"),
    }
}

/// Returns whether `family` runs under earlier chain versions too. The others choose their own.
pub fn has_each_version(family: Family) -> bool {
    generator::generate_scenario(family, 0).fixture.has_each_version()
}

/// Runs one scenario under the latest chain version.
pub fn run_seed(family: Family, seed: u64) -> RunReport {
    run_seed_at_version(family, seed, LATEST_CHAIN_VERSION)
}

/// Runs one scenario. The result depends only on the arguments. An earlier `chain_version` needs `has_each_version(family)`.
pub fn run_seed_at_version(family: Family, seed: u64, chain_version: u64) -> RunReport {
    let result = run_in_named_thread(format_run_options(family, seed, chain_version), move || {
        let scenario = generator::generate_scenario(family, seed);
        simulation::Simulation::with_version(&scenario, seed, chain_version)
            .map(simulation::Simulation::run_to_end)
    });
    result.unwrap_or_else(|error| RunReport {
        violation: Some(format!("{error:#}")),
        counters: Counters::default(),
        trace_hash: 0,
    })
}

/// A panic or a stack overflow prints `thread_name`, also in a build in which it aborts the process.
fn run_in_named_thread<T: Send + 'static>(
    thread_name: String,
    run: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let thread = std::thread::Builder::new().name(thread_name).spawn(run)?;
    thread.join().unwrap_or_else(|_| Err(anyhow::anyhow!("the run panicked")))
}
