//! `cassowary generate`.

use std::path::PathBuf;

use cassowary_testnet::devnet::track_generation;
use cassowary_testnet::generator::{GeneratorOptions, LedgerOptions, generate_history};
use cassowary_types::{Epoch, ParameterChange, SignatureScheme};

use crate::slot_count::SlotCount;

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds one subdirectory per generated history.
    #[arg(long, value_name = "DIR")]
    cache_dir: PathBuf,
    #[arg(long, default_value_t = GeneratorOptions::default().validator_count)]
    validators: usize,
    /// Length of the history, with the genesis slot.
    #[arg(long, default_value_t = GeneratorOptions::default().slot_count + 1)]
    history_slots: u64,
    /// Determines the keys, which are therefore public, and every block.
    #[arg(long, default_value_t = GeneratorOptions::default().seed)]
    seed: u64,
    #[arg(long, value_name = "stand-in|bls", default_value = "stand-in")]
    signatures: SignatureScheme,
    /// Slots before the finalized checkpoint whose payloads are stored.
    #[arg(long, value_name = "SLOTS|all", default_value = "8192")]
    payload_retention: SlotCount,
    /// Slots before the tip whose blocks are stored and signed. Earlier ones have only records.
    #[arg(long, value_name = "SLOTS|all", default_value = "all")]
    history_block_slots: SlotCount,
    /// The median size of the stored payloads [default: about 1 KB].
    #[arg(long, value_name = "BYTES")]
    history_payload_bytes: Option<usize>,
    /// Slots without blocks in the middle of each period of 8,192.
    #[arg(long, value_name = "SLOTS", default_value_t = 0)]
    history_gap_slots: u64,
    /// Upgrades the chain at this multiple of 256. 0 starts at chain version 2. Can be repeated.
    #[arg(long, value_name = "EPOCH")]
    upgrade_epoch: Vec<Epoch>,
    /// Changes a parameter from the first upgrade epoch on. Can be repeated.
    #[arg(long, value_name = "NAME=VALUE", requires = "upgrade_epoch")]
    parameter: Vec<ParameterChange>,
    /// Replaces validators at the churn limit.
    #[arg(long, requires = "upgrade_epoch")]
    churn: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = GeneratorOptions {
        seed: arguments.seed,
        validator_count: arguments.validators,
        slot_count: arguments.history_slots.saturating_sub(1),
        signature_scheme: arguments.signatures,
        payload_retention: arguments.payload_retention.0,
        payload_median_bytes: arguments.history_payload_bytes,
        block_slot_count: arguments.history_block_slots.0,
        gap_slot_count: arguments.history_gap_slots,
        ledger: LedgerOptions {
            upgrade_epochs: arguments.upgrade_epoch,
            parameters: arguments.parameter,
            has_churn: arguments.churn,
        },
    };
    let report_progress = track_generation(arguments.history_slots);
    let history = generate_history(&arguments.cache_dir, &options, report_progress)?;
    println!("directory: {}", history.get_directory().display());
    println!("finalized checkpoint: {}", history.get_finalized_checkpoint());
    Ok(())
}
