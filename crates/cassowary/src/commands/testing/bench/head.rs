//! `cassowary bench head`.

use cassowary_testnet::bench::head::{HeadOptions, PhaseFigures, measure_head};
use cassowary_testnet::checker::Distribution;

#[derive(clap::Args)]
#[group(id = "head")]
#[command(mut_arg("holders", |argument| argument.hide(true)))]
pub struct Arguments {
    #[command(flatten)]
    serve: super::serve::Arguments,
    /// Slot duration. Each slot gives one sample of head latency.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 400)]
    slot_ms: u64,
    /// How often the joiner backfills from an empty directory.
    #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    joins: u16,
    /// Clients that poll together in each slot, and then hold event streams.
    #[arg(long, value_name = "COUNT", default_value_t = 10_000)]
    light_clients: u16,
}

pub(super) fn format_percentiles(distribution: &Distribution) -> String {
    match distribution.sample_count {
        0 => "-".into(),
        _ => format!("{:.1}/{:.1}", distribution.p50, distribution.p99),
    }
}

fn print_phases(phases: &[PhaseFigures]) {
    println!("Latencies are p50/p99 in ms.");
    println!(
        "phase    blocks  joiner head  holder head   added p99      clients answers/s CPU µs peak MiB"
    );
    for figures in phases {
        println!(
            "{:<8} {:>6} {:>12} {:>12} {:>6.1} {:<4} {:>12} {:>9.0} {:>6} {:>8.0}",
            figures.phase,
            figures.joiner_head_ms.sample_count,
            format_percentiles(&figures.joiner_head_ms),
            format_percentiles(&figures.holder_head_ms),
            figures.added_head_p99_ms,
            if figures.is_head_within_limit { "ok" } else { "miss" },
            format_percentiles(&figures.client_ms),
            figures.answers_per_s,
            figures.cpu_us_per_answer.map_or("-".into(), |cpu_us| format!("{cpu_us:.0}")),
            figures.joiner_peak_rss_mib
        );
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let backfill = &arguments.serve.backfill;
    let work_directory = backfill.create_work_directory()?;
    let backfill_options = backfill.build_options(work_directory.path());
    let options = HeadOptions {
        slot_ms: arguments.slot_ms,
        join_count: arguments.joins.into(),
        light_client_count: arguments.light_clients.into(),
        serve: arguments.serve.build_options(backfill_options.core_count),
    };
    let phases = measure_head(backfill_options, options)?;
    if backfill.json {
        println!("{}", serde_json::to_string(&phases)?);
    } else {
        print_phases(&phases);
    }
    Ok(())
}
