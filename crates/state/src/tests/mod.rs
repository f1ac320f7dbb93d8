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
    create_uneven_builder_at_version(validator_count, cassowary_types::LATEST_CHAIN_VERSION)
}

/// The validators have no owner, so their rewards stay in their balances.
fn create_uneven_builder_at_version(validator_count: usize, chain_version: u64) -> ChainBuilder {
    let options = GenesisOptions::default();
    ChainBuilder::with_options(&GenesisOptions {
        validator_count,
        has_uneven_balances: true,
        parameters: options.parameters.filter(|_| chain_version > 1),
        ledger_version: chain_version,
        account_count: 0,
        ..options
    })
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
