//! `cassowary bench sync`.

use std::path::PathBuf;

use cassowary_testnet::bench::forward_sync::measure_forward_sync;

#[derive(clap::Args)]
#[group(skip)]
#[command(mut_arg("history_slots", |argument| argument.default_value("20480")))]
pub struct Arguments {
    #[command(flatten)]
    network: super::backfill::Arguments,
    /// Runs the nodes with another build, for a comparison.
    #[arg(long, value_name = "FILE")]
    node_binary: Option<PathBuf>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let work_directory = arguments.network.create_work_directory()?;
    let mut options = arguments.network.build_options(work_directory.path());
    options.scenario.history_block_slots = None;
    let figures = measure_forward_sync(options, arguments.node_binary.as_deref()).await?;
    if arguments.network.json {
        println!("{}", serde_json::to_string(&figures)?);
    } else {
        println!(
            "{} blocks verified and durable in {:.2} s, {:.2} CPU s, {:.0} MiB peak RSS; second half: {:.0} blocks a second, longest step {} ms",
            figures.block_count,
            figures.wall_s,
            figures.cpu_s,
            figures.peak_rss_mib,
            figures.blocks_per_second,
            figures.max_step_ms
        );
    }
    Ok(())
}
