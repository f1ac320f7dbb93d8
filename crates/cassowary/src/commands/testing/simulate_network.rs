//! `cassowary simulate-network` and `cassowary simulate-join`.

use std::num::NonZeroUsize;

#[derive(clap::Args)]
pub struct Arguments<Options: clap::Args> {
    #[command(flatten)]
    options: Options,
    /// Default: one per core. The result does not depend on it.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Prints JSON instead of a table.
    #[arg(long)]
    json: bool,
}

pub fn run<Options: clap::Args + Sync, Report: std::fmt::Display + serde::Serialize + Send>(
    arguments: Arguments<Options>,
    measure: fn(&Options) -> anyhow::Result<Report>,
) -> anyhow::Result<()> {
    let thread_count = arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count.get()).build()?;
    let report = pool.install(|| measure(&arguments.options))?;
    match arguments.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => println!("{report}"),
    }
    Ok(())
}
