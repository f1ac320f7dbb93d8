//! `cassowary bench routes`.

use cassowary_testnet::bench::routes::{RouteFigures, RouteOptions, measure_routes};

use super::head::format_percentiles;

#[derive(clap::Args)]
#[group(id = "routes")]
#[command(mut_arg("holders", |argument| argument.hide(true)))]
pub struct Arguments {
    #[command(flatten)]
    serve: super::serve::Arguments,
    /// Requests a second, whether or not earlier ones were answered.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    rate: u32,
    /// Times only the routes that contain this text. Commands start with `$`. May be repeated.
    #[arg(long, value_name = "TEXT")]
    route: Vec<String>,
    /// The size of each submitted payload.
    #[arg(long, value_name = "KIB", default_value_t = 128, value_parser = clap::value_parser!(u16).range(..=10_240))]
    payload_kib: u16,
    /// Removes the node's files from the page cache before each route.
    #[arg(long)]
    cold: bool,
    /// Slot duration. Each slot gives one sample of head latency.
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 400)]
    slot_ms: u64,
    /// Keeps 40% of the validators offline, and starts after this many slots.
    #[arg(long, value_name = "SLOTS", default_value_t = 0)]
    unfinalized_slots: u32,
    /// Another build of cassowary to measure.
    #[arg(long, value_name = "FILE")]
    node_program: Option<String>,
}

fn print_route(figures: &RouteFigures) {
    println!(
        "{:>9.0} {:>13} {:>7.0} {:>13} {:>11} {:>13} {:>4.0} {}",
        figures.answers_per_s,
        format_percentiles(&figures.latency_ms),
        figures.cpu_us_per_answer,
        format_percentiles(&figures.probe_ms),
        format_percentiles(&figures.head_ms),
        format_percentiles(&figures.block_to_head_ms),
        figures.peak_rss_mib,
        figures.route
    );
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let backfill = &arguments.serve.backfill;
    let work_directory = backfill.create_work_directory()?;
    let backfill_options = backfill.build_options(work_directory.path());
    let options = RouteOptions {
        slot_ms: arguments.slot_ms,
        requests_per_s: arguments.rate,
        payload_bytes: usize::from(arguments.payload_kib) * 1024,
        route_filters: arguments.route,
        is_cache_cold: arguments.cold,
        unfinalized_slots: arguments.unfinalized_slots.into(),
        node_program: arguments.node_program,
        serve: arguments.serve.build_options(backfill_options.core_count),
    };
    if !backfill.json {
        println!("Latencies are p50/p99 in ms. A refused or unsent request counts as infinite.");
        println!(
            "answers/s       latency  CPU µs  other routes        head block to head  MiB route"
        );
    }
    measure_routes(backfill_options, &options, |figures| {
        match backfill.json {
            true => println!("{}", serde_json::to_string(&figures)?),
            false => print_route(&figures),
        }
        Ok(())
    })
}
