//! A block has one gossip message, and an attester slashing has one compact message.

use std::sync::LazyLock;

use cassowary_history::*;
use cassowary_state::BlockOptions;
use cassowary_types::SignedBeaconBlock;

use crate::Input;
use crate::ledger::LEDGER_CHAIN;

static BLOCK: LazyLock<SignedBeaconBlock> = LazyLock::new(|| {
    let mut builder = LEDGER_CHAIN.0.clone();
    let options = BlockOptions {
        attester_slashings: vec![builder.build_attester_slashing(&[3, 9, 40])],
        operations: vec![builder.sign_operation(0, builder.build_deposits(0, 1, 32))],
        ..Default::default()
    };
    SignedBeaconBlock::clone(&builder.build_block(&options).unwrap().block)
});

pub fn check_messages(input: &mut Input) {
    let (mut block, rules) = (BLOCK.clone(), LEDGER_CHAIN.0.get_state().get_rules());
    if input.draw() {
        let bytes =
            input.edit(&encode_slashing_message(&block.message.body.attester_slashings[0], rules));
        if let Ok(slashing) = decode_slashing_message(&bytes) {
            assert!(
                !is_compact_message(&bytes) || encode_slashing_message(&slashing, rules) == bytes
            );
        }
        return;
    }
    block.message.body.parent_signature.take_if(|_| input.draw_rare());
    let bytes = input.edit(&encode_block_message(&block));
    if let Ok(block) = decode_block_message(&bytes) {
        assert!(encode_block_message(&block) == bytes, "a block has two messages");
    }
}
