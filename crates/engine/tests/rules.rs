//! `rules-1.json` fixes version 1 of the rules. A Python implementation of the documented rules has
//! computed its chain, and real clients have built its `client_blocks`. Never change it.
#![allow(clippy::unwrap_used)]

use alloy_primitives::{Bytes, U256};
use cassowary_engine::{
    DerivationRules, ExecutionBlock, ExecutionConfig, ExecutionHead, Fork, PayloadContext,
};
use cassowary_types::{NetworkConfig, Root, Signature, Slot};
use serde::Deserialize;

#[derive(Deserialize)]
struct Block {
    slot: Slot,
    parent_root: Root,
    randao_reveal: Signature,
    content: Bytes,
    /// The execution head after the payload.
    head_hash: Root,
}

#[derive(Deserialize)]
struct Fixture {
    network: NetworkConfig,
    execution: ExecutionConfig,
    start_slot: Slot,
    blocks: Vec<Block>,
    client_blocks: Vec<(Fork, Bytes)>,
}

fn load_fixture() -> (Fixture, DerivationRules) {
    let fixture: Fixture = serde_json::from_str(include_str!("rules-1.json")).unwrap();
    let rules = DerivationRules { network: fixture.network.clone(), execution: fixture.execution };
    (fixture, rules)
}

#[test]
fn fixed_payloads_derive_the_fixed_chain() {
    let (fixture, rules) = load_fixture();
    assert_eq!(rules.get_start_slot(), fixture.start_slot);
    let (mut head, mut randao_mix) = (rules.get_genesis_head(), rules.compute_initial_mix());
    for Block { slot, parent_root, randao_reveal, content, head_hash } in fixture.blocks {
        let context =
            PayloadContext { slot, parent_block_root: parent_root, randao_mix, parent: head };
        let result = rules.check_payload(&context, &content);
        if let Ok(block) = &result {
            head = ExecutionHead {
                hash: block.get_fields().block_hash,
                number: head.number + 1,
                slot,
            };
        }
        assert_eq!(head.hash, head_hash, "slot {slot}: {:?}", result.err());
        randao_mix = rules.compute_mix(randao_mix, slot, &randao_reveal);
    }
    assert_eq!(head.number, 3);
}

#[test]
fn blocks_of_real_clients_pass_only_under_their_fork() {
    let (fixture, mut rules) = load_fixture();
    for (fork, content) in &fixture.client_blocks {
        for rules_fork in [Fork::Cancun, Fork::Prague] {
            rules.execution.fork = rules_fork;
            let transaction_count =
                rules.decode_block(content).map(|it| it.get_fields().transactions.len());
            assert_eq!(transaction_count.is_ok_and(|count| count > 0), rules_fork == *fork);
        }
    }
}

#[test]
fn each_limit_admits_its_value_and_nothing_beyond() {
    let (fixture, rules) = load_fixture();
    let (_, content) = fixture.client_blocks.iter().find(|it| it.0 == Fork::Prague).unwrap();
    /// With an `excess` of 0 it reaches a limit.
    type Edit = fn(&mut ExecutionBlock, usize);
    fn get_fields(block: &mut ExecutionBlock) -> &mut alloy_rpc_types_engine::ExecutionPayloadV1 {
        &mut block.payload.payload_inner.payload_inner
    }
    let edits: [Edit; 10] = [
        |it, excess| get_fields(it).transactions = vec![vec![2; (5 << 20) - 580 + excess].into()],
        |it, excess| get_fields(it).transactions = vec![[2].into(); (1 << 16) + excess],
        |it, excess| get_fields(it).transactions = vec![vec![2; 1 - excess].into()],
        |it, excess| get_fields(it).extra_data = vec![0; 32 + excess].into(),
        |it, excess| get_fields(it).gas_limit = (1 << 63) - 1 + excess as u64,
        |it, excess| get_fields(it).gas_used = get_fields(it).gas_limit + excess as u64,
        |it, excess| get_fields(it).base_fee_per_gas = U256::from(u64::MAX) + U256::from(excess),
        |it, excess| it.requests = vec![[2 + excess as u8, 0].into()],
        |it, excess| it.requests = vec![vec![0; 2 - excess].into()],
        |it, excess| it.requests = vec![[excess as u8, 0].into(), [1, 0].into()],
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        for excess in [0, 1] {
            let mut block = rules.decode_block(content).unwrap();
            get_fields(&mut block).extra_data.clear();
            edit(&mut block, excess);
            get_fields(&mut block).block_hash = block.compute_hash(Fork::Prague);
            let error = rules.decode_block(&block.encode()).err();
            assert_eq!(error.is_some(), excess == 1, "edit {index}: {error:?}");
        }
    }
}
