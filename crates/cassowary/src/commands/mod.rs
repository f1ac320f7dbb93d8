//! One module per subcommand.

mod bench;
mod builder;
mod devnet;
mod devnet_plot;
mod flood_peer;
mod fork_choice;
mod generate;
mod genesis;
mod history;
mod hostile_peer;
mod keys;
mod light_client;
mod node;
mod simulate;
mod simulate_network;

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
    SimulateNetwork(simulate_network::Arguments),
    /// Runs a node.
    Node(Box<node::Arguments>),
    /// Creates a new network's configuration, genesis state and keys.
    Genesis(genesis::Arguments),
    /// Creates one party's keys before genesis, and installs them afterwards.
    #[command(subcommand)]
    Keys(keys::Command),
    /// Generates a test history with the real state transition, or finds it in the cache.
    Generate(generate::Arguments),
    /// Bids on slots and reveals payloads, through the API of one or more nodes.
    Builder(builder::Arguments),
    /// Follows the chain from a trusted root, or verifies the record of one old slot.
    LightClient(light_client::Arguments),
    /// Runs the node's fork choice on recorded messages.
    #[command(subcommand)]
    ForkChoice(fork_choice::Command),
    /// Works on the stored history of a stopped node.
    #[command(subcommand)]
    History(history::Command),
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
        Command::SimulateNetwork(arguments) => simulate_network::run(arguments),
        Command::DevnetNode(arguments) => devnet::run_node(*arguments),
        Command::Node(arguments) => node::run(*arguments),
        Command::Genesis(arguments) => genesis::run(arguments),
        Command::Keys(command) => keys::run(command),
        Command::Generate(arguments) => generate::run(arguments),
        Command::Builder(arguments) => builder::run(arguments),
        Command::LightClient(arguments) => light_client::run(arguments),
        Command::ForkChoice(command) => fork_choice::run(command),
        Command::History(command) => history::run(command),
        Command::Bench(command) => bench::run(command),
        Command::HostilePeer(arguments) => hostile_peer::run(arguments),
        Command::FloodPeer(arguments) => flood_peer::run(arguments),
    }
}
