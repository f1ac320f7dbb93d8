//! Edited operations pass through gossip, the pool and a block.

use std::sync::{Arc, LazyLock};

use cassowary_protocol::Chain;
use cassowary_protocol::operations::{Context, Operations};
use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, MemoryDisk};
use cassowary_types::p2p::{NetworkCommand, PeerId};
use cassowary_types::*;

use crate::Input;
use crate::fixture::KEY_SEED;

const ACCOUNT_COUNT: usize = 3;

static GENESIS: LazyLock<ChainBuilder> = LazyLock::new(|| {
    ChainBuilder::with_options(&GenesisOptions {
        seed: KEY_SEED,
        parameters: Some(Parameters::DEFAULT),
        account_count: ACCOUNT_COUNT,
        ..GenesisOptions::default()
    })
});

fn draw_operation(input: &mut Input, builder: &ChainBuilder) -> SignedOperation {
    let account_index = input.draw_index(ACCOUNT_COUNT + 1) as u64;
    let amount = *input.choose(&[1, 2_000_000_000, 300_000_000_000]);
    let amount = input.vary(amount);
    let (role, first_index) = (*input.choose(&[Role::Validator, Role::Builder]), input.vary(1));
    let indices = first_index..first_index.saturating_add(input.draw_index(4) as u64);
    let subjects = Subjects::new(role, indices).unwrap();
    let key = builder.derive_account_key(input.draw_index(2 * ACCOUNT_COUNT) as u64);
    let action = match input.draw_index(8) {
        0 => builder.build_deposits(account_index, input.draw_index(3), input.vary(32) % 4096),
        1 => builder.build_builder_registration(account_index, amount),
        2 => Action::TopUpBuilder(TopUp { builder_index: first_index, amount }),
        3 => Action::Exit(subjects),
        4 => return builder.sign_as_subjects(Action::Exit(subjects)),
        5 => {
            return builder
                .sign_as_subjects(Action::SetOwner(OwnerChange { owner: key, subjects }));
        }
        _ => Action::Transfer(Transfer { recipient: key, amount }),
    };
    let operation = builder.create_operation(account_index, action);
    let operation = Operation {
        nonce: operation.nonce.wrapping_add(input.draw_index(3) as u64),
        fee: input.vary(operation.fee) << input.draw_index(3),
        last_valid_epoch: input.vary(get_epoch(builder.get_state().get_slot())),
        ..operation
    };
    builder.sign_as_account(account_index, operation)
}

/// Every selection of the pool yields a valid block that conserves the supply.
pub fn check_pool(input: &mut Input) {
    let mut builder = GENESIS.clone();
    let config = builder.get_config().clone();
    let store = ChainStore::open(Arc::new(MemoryDisk::default()), &config).unwrap();
    store.initialize(builder.get_anchor()).unwrap();
    let (mut chain, mut pool) =
        (Chain::open(config.clone(), store).unwrap(), Operations::default());
    let mut earlier_builder = builder.clone();
    while !input.is_empty() {
        let slot = chain.get_head().slot + *input.choose(&[1, 1, 1, 30]);
        let (now, mut commands) = (config.get_slot_start(slot), Vec::new());
        for _ in 0..input.draw_index(8) {
            let original = draw_operation(input, &builder);
            let bytes = input.edit_rarely(&original.as_ssz_bytes());
            let Ok(operation) = SignedOperation::from_ssz_bytes(&bytes) else { continue };
            assert_eq!(operation.as_ssz_bytes(), bytes);
            let json = serde_json::to_vec(&operation).unwrap();
            assert_eq!(serde_json::from_slice::<SignedOperation>(&json).unwrap(), operation);
            _ = serde_json::from_slice::<SignedOperation>(&input.edit_rarely(&json));
            pool.queue_operation(Some(PeerId(Root::repeat_byte(input.draw()))), operation);
        }
        loop {
            pool.poll(&chain, &mut Context { now, commands: &mut commands }).unwrap();
            if pool.take_jobs().map(|job| job.run()).count() == 0 && !pool.has_ready_operations() {
                break;
            }
        }
        for command in commands {
            if let NetworkCommand::Publish { topic, body } = command {
                assert!(body.len() <= topic.get_max_message_bytes());
            }
        }

        if input.draw_rare() {
            std::mem::swap(&mut builder, &mut earlier_builder);
        }
        let slot = slot.max(builder.get_state().get_slot() + 1);
        let mut state = (**builder.get_state()).clone();
        cassowary_state::process_slots(&mut state, slot, &config).unwrap();
        let operations = pool.select_operations(&state, &config).to_vec();
        let options = BlockOptions { slot: Some(slot), operations, ..BlockOptions::default() };
        let built = builder.build_block(&options).unwrap();
        assert!(built.state.compute_supply().unwrap().is_conserved());
        chain.import_block(built.block.clone(), slot, true).unwrap();
        chain.import_payload(&built.envelope).unwrap();
        chain.update_head().unwrap();
        pool.handle_block(&built.block);
        pool.refresh(&chain, &mut Context { now, commands: &mut Vec::new() }).unwrap();
    }
}
