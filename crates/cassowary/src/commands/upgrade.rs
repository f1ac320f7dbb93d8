//! `cassowary upgrade`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use cassowary_node::write_file_atomically;
use cassowary_state::Anchor;
use cassowary_types::{
    Allocation, Epoch, GENESIS_FILE, Gwei, NetworkConfig, ParameterChange, Parameters,
    SCHEDULE_FILE, SignatureScheme, Upgrade, get_epoch, get_start_slot, read_system_time,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Adds an upgrade to the newest chain version to upgrades.toml, beside the network file.
    Schedule(ScheduleArguments),
    /// Prints the upgrades, with the digest that all operators must have.
    Show {
        /// The network file, beside upgrades.toml.
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct ScheduleArguments {
    /// The network file. genesis.ssz must be beside it.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The first epoch of the new rules, a multiple of 256.
    #[arg(long)]
    epoch: Epoch,
    #[command(flatten)]
    changes: RuleArguments,
}

/// The options that an upgrade shares with a genesis.
#[derive(clap::Args)]
pub struct RuleArguments {
    /// Sets a parameter of docs/upgrading.md. Repeat the option for several.
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    parameters: Vec<ParameterChange>,
    /// The total that the builders share [default: 1% of the genesis stake when chain version 2 starts, otherwise 0].
    #[arg(long, value_name = "GWEI")]
    builder_funds: Option<Gwei>,
    /// Adds a balance to an account. Repeat the option for several.
    #[arg(long = "allocate", value_name = "PUBLIC_KEY=GWEI", value_parser = parse_allocation)]
    allocations: Vec<Allocation>,
}

fn parse_allocation(text: &str) -> anyhow::Result<Allocation> {
    let (key, amount) = text.split_once('=').context("expected PUBLIC_KEY=GWEI")?;
    Ok(Allocation {
        public_key: serde_json::from_value(key.into())
            .context("expected 0x and 96 hexadecimal digits as the public key")?,
        amount: amount.parse().context("expected a decimal amount in Gwei")?,
    })
}

impl RuleArguments {
    pub fn is_empty(&self) -> bool {
        self.parameters.is_empty() && self.builder_funds.is_none() && self.allocations.is_empty()
    }

    /// Returns the changes, as an upgrade at `epoch`. `ledger_stake` is the stake if that starts version 2, in
    /// which case the chain also commits to the clock `(genesis_time, slot_duration_ms)`.
    pub fn create_upgrade(
        &self,
        epoch: Epoch,
        ledger_stake: Option<Gwei>,
        scheme: SignatureScheme,
        (genesis_time, slot_duration_ms): (u64, u64),
    ) -> anyhow::Result<Upgrade> {
        for Allocation { public_key, .. } in &self.allocations {
            ensure!(
                scheme.is_valid_key(public_key),
                "--allocate names {}, which is no public key of the scheme {scheme}",
                public_key.0
            );
        }
        let mut upgrade = Upgrade {
            builder_funds: self.builder_funds.unwrap_or(ledger_stake.unwrap_or(0) / 100),
            allocations: self.allocations.clone(),
            ..Upgrade::new(epoch)
        };
        let clock = [("genesis_time", genesis_time), ("slot_duration_ms", slot_duration_ms)];
        for ParameterChange { name, value } in &self.parameters {
            ensure!(
                clock.iter().all(|(clock_name, _)| clock_name != name),
                "--parameter cannot set {name}, which comes from the network file"
            );
            let is_new = upgrade.parameters.insert(name.clone(), *value).is_none();
            ensure!(is_new, "--parameter sets {name} twice");
        }
        let clock = clock.into_iter().filter(|_| ledger_stake.is_some());
        upgrade.parameters.extend(clock.map(|(name, value)| (name.into(), value)));
        Ok(upgrade)
    }
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Schedule(arguments) => schedule_upgrade(&arguments),
        Command::Show { network } => {
            let config = NetworkConfig::load(&network)?;
            println!("upgrades: {}", config.schedule.get_upgrades().len());
            config.schedule.get_upgrades().iter().for_each(|it| print_upgrade(&config, it));
            Ok(())
        }
    }
}

fn schedule_upgrade(arguments: &ScheduleArguments) -> anyhow::Result<()> {
    let ScheduleArguments { network, epoch, changes } = arguments;
    let mut config = NetworkConfig::load(network)?;
    let genesis = Anchor::load(&network.with_file_name(GENESIS_FILE))?;
    genesis.verify(config.get_genesis_checkpoint(), &config)?;
    let rules = config.schedule.advance_rules(*genesis.state.get_rules(), Epoch::MAX);
    let ledger_stake = (!rules.has_ledger()).then(|| genesis.state.compute_total_vote_weight());
    let clock = (config.genesis_time, config.slot_duration_ms);
    let upgrade = changes.create_upgrade(*epoch, ledger_stake, config.signature_scheme, clock)?;
    config.schedule = config.schedule.add_upgrade(upgrade.clone())?;
    let current_epoch = get_epoch(config.get_slot_at(read_system_time()));
    if *epoch <= current_epoch {
        tracing::warn!(
            "epoch {epoch} is not after the current epoch {current_epoch}; nodes that have finalized it refuse this schedule"
        );
    }
    let path = network.with_file_name(SCHEDULE_FILE);
    write_file_atomically(&path, config.schedule.to_string().as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))?;
    println!("schedule file: {}", path.display());
    print_upgrade(&config, &upgrade);
    println!(
        "copy the file beside each network file, and restart each node and builder before that epoch"
    );
    Ok(())
}

fn print_upgrade(config: &NetworkConfig, upgrade: &Upgrade) {
    let Upgrade { epoch, version, builder_funds, .. } = *upgrade;
    let start_time = config.get_slot_start(get_start_slot(epoch)).as_secs();
    println!("epoch {epoch}: chain version {version}, from Unix time {start_time}");
    println!("  schedule digest: {}", config.schedule.get_digest(epoch));
    println!("  builder funds: {builder_funds} Gwei in total");
    for name in Parameters::NAMES {
        upgrade.parameters.get(*name).inspect(|value| println!("  {name}: {value}"));
    }
    for Allocation { public_key, amount } in &upgrade.allocations {
        println!("  account {}: {amount} Gwei", public_key.0);
    }
}
