//! Prints how long nonces take to be signed when some or all nodes reboot, beside nodes without keys that attack.
//!
//! `cargo run --release -p cassowary-protocol --example challenge_model -- [NODE_COUNT]`

#![allow(clippy::unwrap_used, reason = "a model")]

#[path = "../tests/challenge/model.rs"]
mod model;

use self::model::{Attack, Options, SLOT_DURATION, run_model};

fn main() {
    let node_count = std::env::args().nth(1).map_or(10_000, |text| text.parse().unwrap());
    let attacks = [Attack::Silence, Attack::Flood, Attack::Padding].map(|attack| (50, attack));
    let attacks = [(0, Attack::Silence)].into_iter().chain(attacks);
    for ((hostile_percent, attack), rebooted_percent) in attacks.flat_map(|it| [(it, 100), (it, 1)])
    {
        let report = run_model(
            Options { node_count, dial_count: 12, hostile_percent, rebooted_percent, attack },
            1,
        );
        let [median, maximum] = [report.delays.len() / 2, report.delays.len() - 1]
            .map(|index| report.delays[index].div_duration_f64(SLOT_DURATION));
        println!(
            "{rebooted_percent}% reboot, {hostile_percent}% {attack:?}: median {median:.2} slots, maximum {maximum:.2}; at most {} KiB sent, {} requests a slot",
            report.max_sent_bytes / 1024,
            report.requests_per_slot
        );
    }
}
