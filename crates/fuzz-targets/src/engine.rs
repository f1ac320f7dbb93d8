//! An execution client gets only blocks that have one encoding and the hash that they claim.

use std::sync::LazyLock;

use cassowary_engine::{DerivationRules, ExecutionBlock, ExecutionConfig, Fork, RULES_VERSION};
use cassowary_types::{Decode, Root};

use crate::Input;
use crate::fixture::FIXTURE;

/// Blocks that real clients have built.
static BLOCKS: LazyLock<Vec<(Fork, Vec<u8>)>> = LazyLock::new(|| {
    let text = include_str!("../../engine/tests/rules-1.json");
    let mut fixture: serde_json::Value = serde_json::from_str(text).unwrap();
    let blocks: Vec<(Fork, alloy_primitives::Bytes)> =
        serde_json::from_value(fixture["client_blocks"].take()).unwrap();
    blocks.into_iter().map(|(fork, content)| (fork, content.into())).collect()
});

pub fn check_execution_block(input: &mut Input) {
    let (fork, valid_content) = input.choose(&BLOCKS);
    let execution = ExecutionConfig {
        rules_version: RULES_VERSION,
        chain_id: 1,
        fork: *fork,
        genesis_hash: Root::ZERO,
        genesis_timestamp: 0,
    };
    let rules = DerivationRules { network: FIXTURE.config.clone(), execution };
    let mut content = input.edit(valid_content);
    assert_eq!(rules.decode_block(&content).is_ok(), content == *valid_content);
    // With a correct hash, the edit meets the other checks.
    if let Some(Ok(mut block)) = content.get(8..).map(ExecutionBlock::from_ssz_bytes) {
        block.payload.payload_inner.payload_inner.block_hash = block.compute_hash(*fork);
        content = block.encode();
    }
    if let Ok(block) = rules.decode_block(&content) {
        assert_eq!(block.encode(), content);
        assert!(block.payload.withdrawals().is_empty() && block.payload.blob_gas_used == 0);
    }
}
