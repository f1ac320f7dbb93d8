//! Prints the median cost of the state's main operations.
//!
//! `cargo run --release -p cassowary-state --example transition_cost [VALIDATOR_COUNT]`

mod timings;

use std::error::Error;

use cassowary_state::*;
use timings::Timings;

fn main() -> Result<(), Box<dyn Error>> {
    let validator_count = std::env::args().nth(1).map_or(Ok(300_000), |text| text.parse())?;
    let options =
        GenesisOptions { validator_count, has_uneven_balances: true, ..Default::default() };
    let mut builder = ChainBuilder::with_options(&options);
    let config = builder.get_config().clone();
    let mut timings = Timings::default();
    // A decoded state has its own shuffling cache and no cached root of the builder's.
    let mut state = BeaconState::decode(&builder.get_state().encode_with_keys(), None)?;
    let options = BlockOptions { participation: 0.98, late_fraction: 0.05, ..Default::default() };
    let (mut block_bytes, mut epoch_bytes) = (0, 0);
    for slot in 1..=40 * 32 + 1 {
        let parent = state.clone();
        let name = if slot % 32 == 0 { "build block with epoch" } else { "build block" };
        let built = timings.measure(name, || builder.build_block(&options))?;
        if slot % 32 == 0 {
            timings.measure("epoch transition", || process_slots(&mut state, slot, &config))?;
            timings.measure("hash after epoch", || state.compute_root());
            timings.measure("shuffle", || state.get_committee(slot + 32))?;
            epoch_bytes = state.estimate_unshared_bytes(Some(&parent));
        }
        timings.measure("apply block", || apply_block(&mut state, &built.block, &config, true))?;
        timings.measure("unrealized justification", || state.get_unrealized_justified_checkpoint());
        block_bytes = state.estimate_unshared_bytes(Some(&parent));
    }
    let bytes = timings.measure("encode without keys", || state.encode_without_keys());
    timings.measure("decode and hash", || {
        BeaconState::decode(&bytes, Some(state.get_registry())).map(|state| state.compute_root())
    })?;
    let (slot, piece_count) = (state.get_slot() + 8192, state.get_piece_count());
    timings.measure("skip a period", || process_slots(&mut state, slot, &config))?;

    timings.print_medians();
    println!("unshared bytes: {block_bytes} per block, {epoch_bytes} per epoch");
    println!("{} bytes without keys, {piece_count} pieces", bytes.len());
    Ok(())
}
