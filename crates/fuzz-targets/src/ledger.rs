//! Edited operations and bodies have one encoding, need their signature, and conserve the supply.

use std::sync::LazyLock;

use cassowary_state::{
    Anchor, BlockOptions, ChainBuilder, GenesisOptions, admit_operation, apply_block,
    process_slots, select_operations,
};
use cassowary_types::*;

use crate::Input;

const ACCOUNT_COUNT: usize = 3;

/// A chain of version 2 whose registry has grown, with a deposit and a bid that are pending.
pub static LEDGER_CHAIN: LazyLock<(ChainBuilder, Anchor)> = LazyLock::new(|| {
    let options =
        GenesisOptions { account_count: ACCOUNT_COUNT, ..GenesisOptions::create_version_1() };
    let upgrade = Upgrade {
        parameters: [("withdrawal_delay_epochs".into(), 8)].into(),
        ..options.derive_upgrade(256)
    };
    let schedule = Schedule::new(vec![upgrade]).unwrap();
    let mut builder = ChainBuilder::with_options(&GenesisOptions { schedule, ..options });
    builder.build_block(&BlockOptions { slot: Some(8192), ..Default::default() }).unwrap();
    let mut anchor = builder.get_anchor().clone();
    for block_count in [0, 200] {
        builder.build_blocks(block_count).unwrap();
        let operations = vec![builder.sign_operation(0, builder.build_deposits(0, 2, 32))];
        let options = BlockOptions { operations, builder_index: 0, ..Default::default() };
        anchor = builder.build_block(&options).unwrap().to_anchor();
    }
    (builder, anchor)
});

fn draw_action(input: &mut Input, builder: &ChainBuilder, sender: u64) -> Action {
    let role = *input.choose(&[Role::Validator, Role::Builder]);
    let first_index = input.draw_index(if role == Role::Builder { 5 } else { 68 }) as u64;
    let subjects =
        Subjects::new(role, first_index..=first_index + input.draw_index(3) as u64).unwrap();
    let key = builder.derive_account_key(input.draw_index(ACCOUNT_COUNT + 2) as u64);
    let amount = input.vary(1_000_000_000);
    match input.draw_index(6) {
        0 => Action::Transfer(Transfer { recipient: key, amount }),
        1 => builder.build_deposits(sender, input.draw_index(3), 32),
        2 => builder.build_builder_registration(sender, amount),
        3 => Action::TopUpBuilder(TopUp { builder_index: input.vary(0), amount }),
        4 => Action::Exit(subjects),
        _ => Action::SetOwner(OwnerChange { owner: key, subjects }),
    }
}

/// Returns the value of an edited encoding of `value`, which must be its only encoding.
fn edit_value<T: Encode + Decode>(input: &mut Input, value: &T) -> Option<T> {
    let bytes = input.edit_rarely(&value.as_ssz_bytes());
    let edited = T::from_ssz_bytes(&bytes).ok()?;
    assert!(edited.as_ssz_bytes() == bytes, "a value has two encodings");
    Some(edited)
}

/// An edit before the signature tests the rules, and one after it the signature.
fn draw_operation(input: &mut Input, builder: &ChainBuilder) -> Option<SignedOperation> {
    let sender = input.draw_index(ACCOUNT_COUNT) as u64;
    let action = draw_action(input, builder, sender);
    let signed = match action.get_subjects().is_some() && input.draw() {
        true => builder.sign_as_subjects(edit_value(input, &action)?),
        false => builder
            .sign_as_account(sender, edit_value(input, &builder.create_operation(sender, action))?),
    };
    let edited = edit_value(input, &signed)?;
    let result = admit_operation(builder.get_state(), &edited, builder.get_config());
    assert!(edited == signed || result.is_err(), "an edited operation was admitted");
    Some(edited)
}

pub fn check_operations(input: &mut Input) {
    let mut builder = LEDGER_CHAIN.0.clone();
    while !input.is_empty() {
        let (config, mut state) = (builder.get_config().clone(), (**builder.get_state()).clone());
        let slot = state.get_slot() + input.choose(&[1, 1, 16]);
        process_slots(&mut state, slot, &config).unwrap();
        let candidates = Vec::from_iter((0..3).filter_map(|_| draw_operation(input, &builder)));
        let operations = select_operations(&state, &candidates, &config).to_vec();
        let options = BlockOptions { slot: Some(slot), operations, ..Default::default() };
        let built = builder.build_block(&options).unwrap();
        assert!(built.state.compute_supply().unwrap().is_conserved());
        if let Some(block) = edit_value(input, &*built.block) {
            let result = apply_block(&mut state, &block, &config, true);
            assert_eq!(result.is_ok(), block == *built.block, "{result:?}");
        }
    }
}
