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

pub use family::Family;
pub use join::{JoinOptions, JoinReport, measure_join};
pub use propagation::{PropagationOptions, PropagationReport, measure_propagation};
pub use report::{Counters, RunReport};

const SLOT_DURATION: Duration = Duration::from_secs(12);

/// Returns the hosts and faults of a run, for reading.
pub fn describe_scenario(family: Family, seed: u64) -> String {
    generator::generate_scenario(family, seed).to_string()
}

/// Runs one scenario. The result depends only on `family` and `seed`.
pub fn run_seed(family: Family, seed: u64) -> RunReport {
    let result = run_in_named_thread(format!("--family {family} --seed {seed}"), move || {
        let scenario = generator::generate_scenario(family, seed);
        simulation::Simulation::new(&scenario, seed).map(simulation::Simulation::run_to_end)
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
