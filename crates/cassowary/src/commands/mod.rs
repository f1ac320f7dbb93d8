//! One module per subcommand.

mod builder;
mod checkpoint;
mod engine;
mod fork_choice;
mod genesis;
mod history;
mod keymanager;
mod keys;
mod light_client;
mod node;
mod signer;
#[cfg(feature = "testing")]
mod testing;
mod upgrade;
mod wallet;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Runs a node.
    Node(Box<node::Arguments>),
    /// Holds validator keys, and signs for several nodes.
    Signer(signer::Arguments),
    /// Creates a new network's configuration, genesis state and keys.
    Genesis(genesis::Arguments),
    /// Schedules a change of the chain's version or parameters.
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Creates, installs, imports, exports and encrypts validator keys.
    #[command(subcommand)]
    Keys(keys::Command),
    /// Bids on slots and reveals payloads, through the API of one or more nodes.
    Builder(builder::Arguments),
    /// Drives an Ethereum execution client with the chain's payloads, and can bid its blocks.
    Engine(Box<engine::Arguments>),
    /// Follows the chain from a trusted root, or verifies the record of one old slot.
    LightClient(light_client::Arguments),
    /// Creates an account key, and moves its funds and stake.
    #[command(subcommand)]
    Wallet(wallet::Command),
    /// Exports a node's finalized checkpoint.
    #[command(subcommand)]
    Checkpoint(checkpoint::Command),
    /// Runs the node's fork choice on recorded messages.
    #[command(subcommand)]
    ForkChoice(fork_choice::Command),
    /// Works on the stored history of a stopped node.
    #[command(subcommand)]
    History(history::Command),
    #[cfg(feature = "testing")]
    #[command(flatten)]
    Testing(testing::Command),
}

impl Command {
    /// Returns whether the command has deadlines in each slot.
    pub fn is_real_time(&self) -> bool {
        match self {
            Self::Node(_) | Self::Signer(_) | Self::Builder(_) | Self::Engine(_) => true,
            #[cfg(feature = "testing")]
            Self::Testing(testing::Command::DevnetNode(_) | testing::Command::DevnetBuilder(_)) => {
                true
            }
            _ => false,
        }
    }
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Node(arguments) => node::run(*arguments),
        Command::Signer(arguments) => signer::run(arguments),
        Command::Genesis(arguments) => genesis::run(arguments),
        Command::Upgrade(command) => upgrade::run(command),
        Command::Keys(command) => keys::run(command),
        Command::Builder(arguments) => builder::run(arguments),
        Command::Engine(arguments) => engine::run(*arguments),
        Command::LightClient(arguments) => light_client::run(arguments),
        Command::Wallet(command) => wallet::run(command),
        Command::Checkpoint(command) => checkpoint::run(command),
        Command::ForkChoice(command) => fork_choice::run(command),
        Command::History(command) => history::run(command),
        #[cfg(feature = "testing")]
        Command::Testing(command) => testing::run(command),
    }
}
