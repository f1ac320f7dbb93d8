//! `cassowary devnet-plot`.

use std::ops::Range;
use std::path::PathBuf;

use cassowary_testnet::devnet::html_report::write_plots;

#[derive(clap::Args)]
pub struct Arguments {
    /// Receives one SVG file per plot.
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// With one report: the run slots that plots over time show [default: all].
    #[arg(long, value_name = "FIRST..LAST", value_parser = parse_slots)]
    slots: Option<Range<usize>>,
    /// With several reports: the scenario phase to compare, in those that have it.
    #[arg(long, value_name = "NAME")]
    phase: Option<String>,
    /// One report.json for its own plots, or several for latency against node count.
    #[arg(value_name = "FILE", required = true)]
    reports: Vec<PathBuf>,
}

fn parse_slots(text: &str) -> Result<Range<usize>, &'static str> {
    let parse = || {
        let (first, last) = text.split_once("..")?;
        let slots = first.parse().ok()?..last.parse::<usize>().ok()?.checked_add(1)?;
        (!slots.is_empty()).then_some(slots)
    };
    parse().ok_or("expected FIRST..LAST, with FIRST at most LAST")
}

pub fn run(Arguments { output_dir, slots, phase, reports }: Arguments) -> anyhow::Result<()> {
    for path in write_plots(&reports, slots, phase.as_deref(), &output_dir)? {
        println!("{}", path.display());
    }
    Ok(())
}
