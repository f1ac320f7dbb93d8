//! `cassowary simulate`.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use cassowary_testnet::simulator::{
    Counters, Family, describe_scenario, format_run_options, has_each_version, run_seed_at_version,
};
use cassowary_types::LATEST_CHAIN_VERSION;

#[derive(clap::Args)]
pub struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds. A single run also prints its scenario.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The kind of scenario. By default, each seed selects one of the short families with faults.
    #[arg(long)]
    family: Option<Family>,
    /// The chain version of the genesis. Families with upgrades or deposits choose their own.
    #[arg(long, default_value_t = LATEST_CHAIN_VERSION, value_parser = clap::value_parser!(u64).range(1..=LATEST_CHAIN_VERSION))]
    chain_version: u64,
    /// Default: one per core.
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Starts no further run after a violation.
    #[arg(long)]
    fail_fast: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { seed: first_seed, count, family, chain_version, threads, fail_fast } =
        arguments;
    anyhow::ensure!(
        chain_version == LATEST_CHAIN_VERSION || family.is_none_or(has_each_version),
        "--chain-version is {chain_version}, but this --family chooses its own chain versions"
    );
    let select_family = |seed| family.unwrap_or_else(|| Family::from_seed(seed));
    if count == 1 {
        println!("{}", describe_scenario(select_family(first_seed), first_seed));
    }
    let (start_time, totals) = (Instant::now(), Mutex::new(Counters::default()));
    // The highest value of each count that is a maximum, and its seed.
    let maxima = Mutex::new(BTreeMap::new());
    let [next_index, run_count, failure_count] = [0; 3].map(AtomicU64::new);
    let run_seeds = || {
        while !(fail_fast && failure_count.load(Ordering::Relaxed) > 0)
            && let index = next_index.fetch_add(1, Ordering::Relaxed)
            && index < count
        {
            let seed = first_seed.wrapping_add(index);
            let report = run_seed_at_version(select_family(seed), seed, chain_version);
            run_count.fetch_add(1, Ordering::Relaxed);
            if let Some(violation) = &report.violation {
                failure_count.fetch_add(1, Ordering::Relaxed);
                let options = format_run_options(select_family(seed), seed, chain_version);
                println!("violation: {options}: {violation}");
            }
            totals.lock().iter_mut().for_each(|totals| totals.merge_counts(&report.counters));
            for (name, count) in report.counters.iter_maxima() {
                if let Ok(mut maxima) = maxima.lock() {
                    let maximum = maxima.entry(name).or_insert((count, seed));
                    *maximum = (count, seed).max(*maximum);
                }
            }
        }
    };
    let thread_count = threads.map_or_else(std::thread::available_parallelism, Ok)?;
    std::thread::scope(|scope| (0..thread_count.get()).for_each(|_| _ = scope.spawn(run_seeds)));

    let maxima = maxima.into_inner()?;
    for (name, count) in totals.into_inner()?.iter_counts().filter(|(_, count)| *count > 0) {
        let origin = maxima.get(name).map(|(_, seed)| format!("  seed {seed}"));
        println!("{name:32}{count:>14}{}", origin.unwrap_or_default());
    }
    let (run_count, failure_count) = (run_count.into_inner(), failure_count.into_inner());
    println!("{run_count} runs in {:.1?}, {failure_count} with a violation", start_time.elapsed());
    anyhow::ensure!(failure_count == 0, "{failure_count} of {run_count} runs broke a promise");
    Ok(())
}
