//! `cassowary bench fork-choice`.

use std::collections::BTreeMap;

use cassowary_testnet::bench::fork_choice::measure_fork_choice;

#[derive(clap::Args)]
pub struct Arguments {
    /// Prints one JSON object.
    #[arg(long)]
    json: bool,
    /// Number of validators.
    #[arg(long, default_value_t = 300_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(10_000..=3_000_000))]
    validators: u32,
    /// Seed of the committees, the balances and the order of votes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut figures = measure_fork_choice(arguments.validators, arguments.seed)?;
    figures.iter_mut().for_each(|(_, value)| *value = (*value * 100.0).round() / 100.0);
    if arguments.json {
        println!("{}", serde_json::to_string(&BTreeMap::from_iter(figures))?);
    } else {
        figures.iter().for_each(|(name, value)| println!("{name:<30}{value:>10}"));
    }
    Ok(())
}
