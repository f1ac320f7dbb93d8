//! Duties, committees and state roots agree with the blocks that the chain then builds.

use std::collections::BTreeSet;

use cassowary_state::BlockOptions;
use cassowary_types::Root;
use serde_json::{Value, json};

use crate::fixture::{TestNode, create_chain_builder};
use crate::routes::{HEAD_SLOT, assert_gone, start_finalized_node};

pub async fn post_json(node: &TestNode, path: &str, body: &Value) -> (u16, Value) {
    let request = reqwest::Client::new().post(format!("{}/eth/v1/{path}", node.client.get_url()));
    let response = request.json(body).send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

fn parse_integer(value: &Value) -> usize {
    value.as_str().unwrap().parse().unwrap()
}

/// Asks for all 64 validators.
async fn fetch_duties(node: &TestNode, path: &str) -> Vec<Value> {
    let indices = Value::from_iter((0..64).map(|index| index.to_string()));
    let (code, body) = post_json(node, &format!("validator/{path}"), &indices).await;
    assert_eq!(code, 200, "{path}: {body}");
    body["data"].as_array().unwrap().clone()
}

#[tokio::test]
async fn duties_predict_proposers_committees_and_seats() {
    let (node, mut builder, _) = start_finalized_node(true).await;
    let next_blocks = builder.build_blocks(53).unwrap();
    let body = node.get_json("/eth/v2/validator/duties/proposer/6").await;
    assert_eq!(body["dependent_root"], json!(builder.get_state().get_block_root(159)));
    for (index, built) in next_blocks[21..].iter().enumerate() {
        assert_eq!(body["data"][index]["slot"], built.header.slot.to_string());
        assert_eq!(body["data"][index]["validator_index"], built.header.proposer_index.to_string());
    }
    let body = node.get_json("/eth/v1/validator/duties/proposer/6").await;
    assert_eq!(body["dependent_root"], json!(node.chain.get_head().root));

    let committees = node.get_json("/eth/v1/beacon/states/head/committees?epoch=6").await;
    let attesters = fetch_duties(&node, "duties/attester/6").await;
    assert_eq!(attesters.len(), 64);
    for duty in attesters {
        let [slot, position, index] = ["slot", "validator_committee_index", "validator_index"]
            .map(|name| parse_integer(&duty[name]));
        assert_eq!(builder.get_state().get_committee(slot as u64).unwrap()[position], index as u32);
        assert_eq!(committees["data"][slot % 32]["validators"][position], index.to_string());
    }

    let ptc_duties = fetch_duties(&node, "duties/ptc/5").await;
    let members = ptc_duties.iter().filter(|duty| duty["slot"] == "171");
    let members =
        BTreeSet::from_iter(members.map(|duty| parse_integer(&duty["validator_index"]) as u32));
    assert_eq!(members, next_blocks[0].state.get_ptc().iter().copied().collect());

    let committee = node.get_json("/eth/v1/beacon/states/head/sync_committees?epoch=256").await;
    let mut keys = vec![Value::Null; 512];
    for duty in fetch_duties(&node, "duties/sync/511").await {
        for seat in
            duty["validator_sync_committee_indices"].as_array().unwrap().iter().map(parse_integer)
        {
            keys[seat] = duty["pubkey"].clone();
            assert_eq!(committee["data"]["validators"][seat], duty["validator_index"]);
        }
    }
    assert_eq!(json!(keys), json!(builder.get_state().get_next_sync_committee().pubkeys));
}

/// Gloas names the last block before the previous epoch, on which these two branches agree.
#[tokio::test]
async fn dependent_root_of_ptc_duties_is_the_last_block_that_can_change_them() {
    let mut answers = Vec::new();
    for offenders in [vec![], vec![1, 2, 3]] {
        let mut builder = create_chain_builder(70);
        let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
        node.extend_chain(&mut builder, 1..=62);
        let slashing = (!offenders.is_empty()).then(|| builder.build_attester_slashing(&offenders));
        let options =
            BlockOptions { attester_slashings: Vec::from_iter(slashing), ..Default::default() };
        let last_root = node.add_block(&mut builder, &options).root;
        node.add_block(&mut builder, &BlockOptions::default());
        let indices = Value::from_iter((0..64).map(|index| index.to_string()));
        let (_, body) = post_json(&node, "validator/duties/ptc/2", &indices).await;
        assert_eq!(body["dependent_root"], json!(last_root));
        answers.push((builder.get_state().get_block_root(31), body["data"].clone()));
    }
    assert!(answers[0].0 == answers[1].0 && answers[0].1 != answers[1].1);
}

#[tokio::test]
async fn duty_requests_out_of_range_name_the_cause() {
    let (node, ..) = start_finalized_node(true).await;
    for (path, body, expected_code, expected_text) in [
        ("duties/attester/3", json!(["1"]), 503, "epoch 3"),
        ("duties/attester/1", json!(["1"]), 410, "epoch 1"),
        ("duties/ptc/3", json!(["1"]), 503, "epoch 3"),
        ("duties/ptc/2", json!(["1"]), 410, "epoch 2"),
        ("liveness/1", json!(["1"]), 410, "epoch 1"),
        (&format!("duties/attester/{}", u64::MAX), json!(["1"]), 400, "expected at most"),
        ("duties/sync/512", json!(["1"]), 400, "expected at most 511"),
        ("duties/attester/5", json!([]), 400, "no validator"),
        ("duties/attester/5", json!(vec!["1"; 2049]), 400, "2049 values"),
        ("liveness/5", json!(["1", "64"]), 400, "index is 64"),
        ("duties/attester/5", json!(["64", "1"]), 400, "index is 64"),
        ("liveness/5", json!(["-1"]), 400, "invalid ids"),
    ] {
        let (code, body) = post_json(&node, &format!("validator/{path}"), &body).await;
        assert!(
            code == expected_code && body.to_string().contains(expected_text),
            "{path}: {body}"
        );
    }
    for query in ["epoch=9", "epoch=5&slot=1", "index=1", &format!("slot={}", u64::MAX)] {
        let path = format!("/eth/v1/beacon/states/head/committees?{query}");
        assert_eq!(node.get_error(&path).await.0, 400, "{query}");
    }
}

#[tokio::test]
async fn liveness_follows_included_votes_and_needs_a_healthy_node() {
    for (clock_slot, is_healthy) in [(0, true), (1000, false)] {
        let mut builder = create_chain_builder(clock_slot);
        let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
        for slot in 1..=HEAD_SLOT {
            let participation = if slot <= 160 { 1.0 } else { 0.0 };
            node.add_block(&mut builder, &BlockOptions { participation, ..Default::default() });
        }
        if !is_healthy {
            assert_eq!(post_json(&node, "validator/liveness/4", &json!(["1"])).await.0, 503);
            continue;
        }
        let (_, body) = post_json(&node, "validator/liveness/4", &json!(["1"])).await;
        assert_eq!(body["data"], json!([{ "index": "1", "is_live": true }]));
        for (epoch, expected_count) in [(4, 64), (5, 0)] {
            let entries = fetch_duties(&node, &format!("liveness/{epoch}")).await;
            assert_eq!(
                entries.iter().filter(|entry| entry["is_live"] == true).count(),
                expected_count
            );
        }
    }
}

#[tokio::test]
async fn state_roots_and_balances_match_the_chain() {
    let (node, builder, blocks) = start_finalized_node(true).await;
    let head_root = blocks.last().unwrap().header.state_root;
    for (id, expected_root, is_finalized) in [
        ("5", blocks[4].header.state_root, true),
        ("head", head_root, false),
        (&head_root.to_string(), head_root, false),
    ] {
        let body = node.get_json(&format!("/eth/v1/beacon/states/{id}/root")).await;
        assert_eq!(
            (&body["data"]["root"], &body["finalized"]),
            (&json!(expected_root), &json!(is_finalized))
        );
    }
    assert_gone(&node, "/eth/v1/beacon/states/10/root").await;

    let balance = builder.get_state().get_validator(9).unwrap().balance;
    let expected = json!([{ "index": "9", "balance": balance.to_string() }]);
    let path = "beacon/states/head/validator_balances";
    assert_eq!(node.get_json(&format!("/eth/v1/{path}?id=9,64")).await["data"], expected);
    assert_eq!(post_json(&node, path, &json!(["9"])).await.1["data"], expected);
    assert_eq!(post_json(&node, path, &json!([])).await.1["data"][9], expected[0]);
}

#[tokio::test]
async fn checkpoints_have_the_zero_root_before_finality() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let body = node.get_json("/eth/v1/beacon/states/head/finality_checkpoints").await;
    for name in ["previous_justified", "current_justified", "finalized"] {
        assert_eq!(body["data"][name], json!({ "epoch": "0", "root": Root::ZERO }));
    }
}
