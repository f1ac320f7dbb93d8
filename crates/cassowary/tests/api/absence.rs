//! 404 and an empty list mean that the chain provably has no such data.

use cassowary_state::BlockOptions;
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{PayloadStatus, Root, read_system_time};
use serde_json::json;

use crate::fixture::{TestNode, create_chain_builder};
use crate::routes::{HEAD_SLOT, assert_gone, assert_not_yet_verified, start_finalized_node};

#[tokio::test]
async fn partitioned_node_denies_nothing_that_the_other_side_has() {
    let mut builder = create_chain_builder(SLOTS_PER_PERIOD + 100);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, 1..=HEAD_SLOT);
    node.archive();
    let unseen_root = builder.clone().build_blocks(22).unwrap()[21].root;
    let options = BlockOptions { slot: Some(200), sync_participation: 0.4, ..Default::default() };
    let own_block = builder.build_block(&options).unwrap();
    node.import_block(&own_block.block);
    for path in [
        format!("headers/{unseen_root}"),
        format!("headers?parent_root={unseen_root}"),
        format!("headers?parent_root={}", own_block.root),
        format!("headers?slot=200&parent_root={unseen_root}"),
        format!("light_client/bootstrap/{unseen_root}"),
        format!("states/{unseen_root}/finality_checkpoints"),
        "headers/192".into(),
        "headers/201".into(),
        "headers?slot=192".into(),
        "execution_payload_envelopes/200".into(),
        "light_client/updates?start_period=0&count=2".into(),
    ] {
        assert_not_yet_verified(&node, &format!("/eth/v1/beacon/{path}")).await;
    }
    assert_not_yet_verified(&node, &format!("/cassowary/v1/history/5?trusted_root={unseen_root}"))
        .await;
    let message = node.client.get_bootstrap(unseen_root).await.unwrap_err().to_string();
    assert!(
        message.contains("no checkpoint with this block root") && !message.contains("slot"),
        "{message}"
    );
}

#[tokio::test]
async fn node_with_a_slow_clock_denies_no_slot_that_may_have_begun() {
    let mut builder = create_chain_builder(2);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, 1..=2);
    for route in ["headers/", "headers?slot=", "execution_payload_envelopes/"] {
        // Readiness accepts a clock that is 5 s, and therefore 5 slots, behind.
        let slot = node.config.get_slot_at(read_system_time()) + 6;
        assert_not_yet_verified(&node, &format!("/eth/v1/beacon/{route}{slot}")).await;
    }
}

#[tokio::test]
async fn clock_proves_no_absence() {
    let mut builder = create_chain_builder(2);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, 1..=2);
    assert_not_yet_verified(&node, "/eth/v2/beacon/blocks/100000").await;
    for path in [
        &format!("light_client/updates?start_period=1&count={}", u64::MAX),
        "headers/100000",
        "headers?slot=100000",
        "execution_payload_envelopes/100000",
        "light_client/updates?start_period=1&count=1",
    ] {
        assert_not_yet_verified(&node, &format!("/eth/v1/beacon/{path}")).await;
    }
}

#[tokio::test]
async fn stored_payload_is_finalized_only_if_the_finalized_chain_includes_it() {
    let mut builder = create_chain_builder(HEAD_SLOT);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    for slot in 1..=HEAD_SLOT {
        let is_excluding = [91, 97].contains(&slot);
        let parent_status = if is_excluding { PayloadStatus::Empty } else { PayloadStatus::Full };
        node.add_block(&mut builder, &BlockOptions { parent_status, ..Default::default() });
    }
    assert_eq!(node.chain.get_finalized_anchor().block.message.slot, 96);
    let get_path = |slot| format!("/eth/v1/beacon/execution_payload_envelopes/{slot}");
    for _ in ["before archiving", "after archiving"] {
        assert_eq!(node.get_error(&get_path(90)).await.0, 404);
        assert_eq!(node.get_json(&get_path(95)).await["finalized"], true);
        assert_eq!(node.get_json(&get_path(96)).await["finalized"], false);
        node.archive();
    }
}

#[tokio::test]
async fn only_the_finalized_chain_proves_absence() {
    let mut builder = create_chain_builder(256);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let blocks = node.extend_chain(&mut builder, 1..=HEAD_SLOT);
    node.archive();
    node.import_block(&builder.build_block(&BlockOptions::default()).unwrap().block);
    let (slot, parent_status) = (Some(HEAD_SLOT + 3), PayloadStatus::Empty);
    node.add_block(&mut builder, &BlockOptions { slot, parent_status, ..Default::default() });
    node.extend_chain(&mut builder, HEAD_SLOT + 4..256);
    for path in ["execution_payload_envelopes/171", "headers/172", "headers?slot=172"] {
        assert_not_yet_verified(&node, &format!("/eth/v1/beacon/{path}")).await;
    }
    node.extend_chain(&mut builder, [256]);
    for path in [
        "/eth/v1/beacon/execution_payload_envelopes/171",
        "/eth/v1/beacon/headers/172",
        &format!("/eth/v1/beacon/light_client/bootstrap/{}", blocks[40].root),
        &format!("/cassowary/v1/history/5?trusted_root={}", blocks[40].root),
    ] {
        assert_eq!(node.get_error(path).await.0, 404, "{path}");
    }
    assert_eq!(node.get_json("/eth/v1/beacon/headers?slot=172").await["data"], json!([]));
    let body = node.get_json(&format!("/eth/v1/beacon/headers?parent_root={}", Root::ZERO)).await;
    assert_eq!(body["data"][0]["root"], json!(node.config.genesis_block_root));
}

#[tokio::test]
async fn old_block_is_found_by_its_root_and_data_beyond_the_retention_is_gone() {
    let mut builder = create_chain_builder(SLOTS_PER_PERIOD + 500);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let slots = (1..SLOTS_PER_PERIOD + 500)
        .filter(|slot| !(9..SLOTS_PER_PERIOD + 300).contains(slot) || slot % 64 == 0);
    let root = node.extend_chain(&mut builder, slots)[4].root;
    node.archive();
    let (holder, anchor) = (&node, node.chain.get_finalized_anchor());
    let mut node = TestNode::start(builder.get_config(), anchor, true).await;
    (0..=33).for_each(|index| node.backfill_chunk(holder, index));
    assert_eq!(node.get_json("/eth/v1/beacon/headers/5").await["data"]["root"], json!(root));
    let header = node.get_json(&format!("/eth/v1/beacon/headers/{root}")).await;
    assert_eq!(header["data"]["header"]["message"]["slot"], "5");
    let children = node.get_json(&format!("/eth/v1/beacon/headers?parent_root={root}")).await;
    assert_eq!(children["data"][0]["header"]["message"]["slot"], "6");
    let path = format!("/eth/v1/beacon/light_client/bootstrap/{root}");
    assert_eq!(node.get_error(&path).await.0, 404);
    for path in ["execution_payload_envelopes/5", "states/5/validators"] {
        assert_gone(&node, &format!("/eth/v1/beacon/{path}")).await;
    }
}

#[tokio::test]
async fn state_is_gone_once_it_can_become_neither_the_head_nor_finalized() {
    let (node, ..) = start_finalized_node(true).await;
    for route in [
        "fork",
        "finality_checkpoints",
        "committees",
        "sync_committees",
        "validators/0",
        "validator_balances",
    ] {
        let get_path = |id: &str| format!("/eth/v1/beacon/states/{id}/{route}");
        for id in ["genesis", "95", "justified"] {
            assert_gone(&node, &get_path(id)).await;
        }
        node.get_json(&get_path("96")).await;
        for id in ["97", "128", "171"] {
            assert_not_yet_verified(&node, &get_path(id)).await;
        }
    }
}

#[tokio::test]
async fn verified_child_is_found_before_the_node_is_current() {
    let mut builder = create_chain_builder(HEAD_SLOT);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), false).await;
    let blocks = node.extend_chain(&mut builder, 1..=HEAD_SLOT);
    node.archive();
    let get_path =
        |slot: usize| format!("/eth/v1/beacon/headers?parent_root={}", blocks[slot - 1].root);
    assert_eq!(node.get_json(&get_path(40)).await["data"][0]["root"], json!(blocks[40].root));
    // The child of the finalized block would reveal the head's chain.
    assert_not_yet_verified(&node, &get_path(96)).await;
}
