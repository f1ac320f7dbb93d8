//! `cassowary bench serve`.

use std::time::Duration;

use cassowary_testnet::bench::backfill::backfill_node;
use cassowary_testnet::bench::serve::{ServeOptions, measure_serving};

#[derive(clap::Args)]
#[group(id = "serve")]
pub struct Arguments {
    #[command(flatten)]
    pub backfill: super::backfill::Arguments,
    /// Connections, each with one request in flight.
    #[arg(long, value_name = "COUNT", default_value_t = 128, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// Length of each load.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
    /// Skew of the requested slots; 0 is uniform.
    #[arg(long, default_value_t = 1.0)]
    zipf_exponent: f64,
}

impl Arguments {
    pub fn build_options(&self, node_core_count: usize) -> ServeOptions {
        ServeOptions {
            connection_count: self.connections.into(),
            duration: Duration::from_secs(self.seconds.into()),
            zipf_exponent: self.zipf_exponent,
            node_core_count,
        }
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let work_directory = arguments.backfill.create_work_directory()?;
    let backfill_options = arguments.backfill.build_options(work_directory.path());
    let options = arguments.build_options(backfill_options.core_count);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let node = runtime.block_on(backfill_node(backfill_options))?;
    let figures = measure_serving(&node, options)?;
    if arguments.backfill.json {
        println!("{}", serde_json::to_string(&figures)?);
    } else {
        println!(
            "{:.0} verified records/s, p50 {:.2} ms, p99 {:.2} ms, {:.1} CPU µs a record on the node and {:.1} on the clients, {:.0} MiB peak RSS",
            figures.records_per_s,
            figures.p50_ms,
            figures.p99_ms,
            figures.cpu_us_per_record,
            figures.client_cpu_us_per_record,
            figures.peak_rss_mib
        );
    }
    Ok(())
}
