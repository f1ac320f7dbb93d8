//! Runs the model of shares in a large network, and prints its figures. See `docs/shares.md`.

use cassowary_testnet::simulator::shares::{ShareModelOptions, run_share_model};
use clap::Parser;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: ShareModelOptions,
}

fn main() {
    println!("{}", run_share_model(Arguments::parse().options));
}
