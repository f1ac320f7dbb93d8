//! Tests that build chains and compare the optimized state with naive recomputations.

mod codec;
mod ledger;
mod lookahead;
mod naive;
mod rejection;
mod summaries;
mod transition;

use cassowary_types::Slot;

use crate::{BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions, apply_block};

fn create_uneven_builder(validator_count: usize) -> ChainBuilder {
    let options =
        GenesisOptions { validator_count, has_uneven_balances: true, ..GenesisOptions::default() };
    ChainBuilder::with_options(&options)
}

/// Builds a block, and checks that a verifying node accepts it and its payload.
fn build_verified_block(builder: &mut ChainBuilder, options: &BlockOptions) -> BuiltBlock {
    let mut state = (**builder.get_state()).clone();
    let built = builder.build_block(options).unwrap();
    let applied = apply_block(&mut state, &built.block, builder.get_config(), true).unwrap();
    assert_eq!((applied.root, applied.parent_status), (built.root, built.parent_status));
    let bid = built.block.message.get_bid();
    let signer =
        state.get_registry().get_bid_signer(bid.builder_index, built.header.proposer_index);
    built.envelope.verify(built.root, bid, signer.unwrap(), builder.get_config()).unwrap();
    built
}

fn build_block_at(builder: &mut ChainBuilder, slot: Slot) -> BuiltBlock {
    build_verified_block(builder, &BlockOptions { slot: Some(slot), ..BlockOptions::default() })
}

fn build_until(builder: &mut ChainBuilder, slot: Slot, options: &BlockOptions) {
    while builder.get_state().get_slot() < slot {
        build_verified_block(builder, options);
    }
}
