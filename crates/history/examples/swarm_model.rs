//! Runs mass joins at the reference size on virtual time, for the table in `docs/performance.md`.
#![allow(clippy::unwrap_used)]

#[path = "../tests/swarm/model.rs"]
mod model;

use std::time::Duration;

use cassowary_history::backfill::DownloadOrder;
use model::{REFERENCE, Scenario, get_p99_ratio, run_swarm};

fn main() {
    let newest_first = Scenario { order: DownloadOrder::NewestFirst, ..REFERENCE };
    let scenarios = [
        ("reference, seed 1", REFERENCE),
        ("reference, seed 2", Scenario { seed: 2, ..REFERENCE }),
        ("reference, seed 3", Scenario { seed: 3, ..REFERENCE }),
        ("no hostile peer", Scenario { hostile_count: 0, ..REFERENCE }),
        ("all arrive at once", Scenario { arrival_window: Duration::from_secs(1), ..REFERENCE }),
        ("holders at 12 Mbit/s", Scenario { holder_mbit_s: 12.0, ..REFERENCE }),
        (
            "400 chunks, holders at 5 Mbit/s",
            Scenario { chunk_count: 400, holder_mbit_s: 5.0, ..REFERENCE },
        ),
        ("one joiner", Scenario { joiner_count: 1, ..REFERENCE }),
        ("30 joiners", Scenario { joiner_count: 30, ..REFERENCE }),
        ("30 joiners, newest first", Scenario { joiner_count: 30, ..newest_first }),
        (
            "30 joiners, newest first from the holders alone",
            Scenario { joiner_count: 30, do_joiners_serve: false, ..newest_first },
        ),
    ];
    std::thread::scope(|scope| {
        for (name, scenario) in scenarios {
            scope.spawn(move || {
                let report = run_swarm(scenario);
                let (ratio, (mean_bytes, max_bytes)) = (get_p99_ratio(&report), report.byte_ratios);
                println!(
                    "{name}: bound {:.0} s, p99 {:.0} s ({ratio:.2}), bytes {mean_bytes:.3} (at \
                     most {max_bytes:.3}), holder uploads {:.2}",
                    report.bound_s,
                    ratio * report.bound_s,
                    report.holder_upload_ratio,
                );
            });
        }
    });
}
