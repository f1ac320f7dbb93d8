//! `cassowary simulate-network`.

use std::num::NonZeroUsize;

use cassowary_testnet::simulator::{PropagationOptions, measure_propagation};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: PropagationOptions,
    /// Default: one per core. The result does not depend on it.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Prints JSON instead of a table.
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let thread_count = arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count.get()).build()?;
    let report = pool.install(|| measure_propagation(&arguments.options))?;
    match arguments.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => println!("{report}"),
    }
    Ok(())
}
