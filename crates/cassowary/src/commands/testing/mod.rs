//! The subcommands of the feature `testing`: test networks, simulators and benchmarks.

mod bench;
mod devnet;
mod devnet_plot;
mod flood_peer;
mod generate;
mod hostile_peer;
mod simulate;
mod simulate_network;
mod test_peer;

use cassowary_testnet::simulator::{
    JoinOptions, PropagationOptions, measure_join, measure_propagation,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Runs a test network of separate processes and checks its promises.
    Devnet(Box<devnet::Arguments>),
    /// Checks the records of a test network that ran on several hosts.
    DevnetMerge(devnet::MergeArguments),
    /// Writes the plots of test network reports as SVG files.
    DevnetPlot(devnet_plot::Arguments),
    #[command(hide = true)]
    DevnetBuilder(devnet::MemberArguments),
    #[command(hide = true)]
    DevnetNode(Box<devnet::NodeArguments>),
    /// Simulates networks with faults on virtual time and checks their promises.
    Simulate(simulate::Arguments),
    /// Measures how fast messages spread among thousands of network cores on virtual links.
    SimulateNetwork(simulate_network::Arguments<PropagationOptions>),
    /// Measures a mass join on network cores and virtual links.
    SimulateJoin(simulate_network::Arguments<JoinOptions>),
    /// Generates a test history with the real state transition, or finds it in the cache.
    Generate(generate::Arguments),
    /// Measures one part of the node on this machine and checks its answers.
    #[command(subcommand)]
    Bench(bench::Command),
    /// Serves forged history to the nodes of a test network.
    #[command(hide = true)]
    HostilePeer(hostile_peer::Arguments),
    /// Floods the nodes of a test network.
    #[command(hide = true)]
    FloodPeer(flood_peer::Arguments),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Devnet(arguments) => devnet::run(*arguments),
        Command::DevnetMerge(arguments) => devnet::run_merge(arguments),
        Command::DevnetPlot(arguments) => devnet_plot::run(arguments),
        Command::DevnetBuilder(arguments) => devnet::run_builder(arguments),
        Command::Simulate(arguments) => simulate::run(arguments),
        Command::SimulateNetwork(arguments) => {
            simulate_network::run(arguments, measure_propagation)
        }
        Command::SimulateJoin(arguments) => simulate_network::run(arguments, measure_join),
        Command::DevnetNode(arguments) => devnet::run_node(*arguments),
        Command::Generate(arguments) => generate::run(arguments),
        Command::Bench(command) => bench::run(command),
        Command::HostilePeer(arguments) => hostile_peer::run(arguments),
        Command::FloodPeer(arguments) => flood_peer::run(arguments),
    }
}
