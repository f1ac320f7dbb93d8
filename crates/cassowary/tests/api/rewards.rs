//! The rewards routes explain the changes of balances, and the node lists its own validators.

use std::sync::Arc;
use std::time::Duration;

use cassowary_protocol::signer::KeyList;
use cassowary_state::{BeaconState, BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions};
use cassowary_types::PublicKey;
use serde_json::{Value, json};

use crate::duties::post_json;
use crate::fixture::{SEED, TestNode, create_chain_builder};
use crate::routes::{assert_gone, assert_not_yet_verified, start_finalized_node};

fn parse_amount(value: &Value) -> i64 {
    value.as_str().unwrap().parse().unwrap()
}

async fn fetch_rewards(node: &TestNode, path: &str) -> Value {
    let (code, body) = post_json(node, &format!("beacon/rewards/{path}"), &json!([])).await;
    assert_eq!(code, 200, "{path}: {body}");
    body
}

/// Checks the payment at the end of `epoch`. `blocks` has one for each slot from 1 on. Returns whether it is finalized.
async fn check_payment(node: &TestNode, blocks: &[BuiltBlock], epoch: usize) -> bool {
    let (epoch_blocks, next_state) =
        (&blocks[32 * epoch - 1..][..32], &blocks[32 * epoch + 31].state);
    let list_balances =
        |state: &BeaconState| Vec::from_iter(state.iter_validators().map(|it| it.balance as i64));
    let mut balances = list_balances(&epoch_blocks[0].state);
    let mut add_amount = |index: &Value, amount: &Value| {
        balances[parse_amount(index) as usize] += parse_amount(amount)
    };
    for built in epoch_blocks {
        let body = node.get_json(&format!("/eth/v1/beacon/rewards/blocks/{}", built.root)).await;
        for cause in ["attestations", "sync_aggregate", "proposer_slashings", "attester_slashings"]
        {
            add_amount(&body["data"]["proposer_index"], &body["data"][cause]);
        }
        let body = fetch_rewards(node, &format!("sync_committee/{}", built.header.slot)).await;
        body["data"]
            .as_array()
            .unwrap()
            .iter()
            .for_each(|it| add_amount(&it["validator_index"], &it["reward"]));
    }
    let body = fetch_rewards(node, &format!("attestations/{}", epoch - 1)).await;
    let (entries, ideal) =
        (body["data"]["total_rewards"].as_array().unwrap(), &body["data"]["ideal_rewards"][0]);
    for cause in ["source", "target", "head", "inactivity"] {
        entries.iter().for_each(|entry| add_amount(&entry["validator_index"], &entry[cause]));
        assert!(entries.iter().any(|entry| entry[cause] == ideal[cause]), "{cause}");
    }
    assert_eq!(balances, list_balances(next_state), "epoch {epoch}");
    body["finalized"].as_bool().unwrap()
}

/// The validators have no owner, so no withdrawal changes their balances.
#[tokio::test]
async fn rewards_add_up_to_the_balances_of_recent_and_archived_epochs() {
    let parameters = Some(Default::default());
    let options = GenesisOptions { seed: SEED, parameters, account_count: 0, ..Default::default() };
    let mut builder = ChainBuilder::with_options(&options);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let genesis_state = builder.get_state().clone();
    let options =
        BlockOptions { participation: 0.9, sync_participation: 0.7, ..Default::default() };
    let mut blocks = Vec::from_iter((0..200).map(|_| node.add_block(&mut builder, &options)));
    assert!(!check_payment(&node, &blocks, 5).await);
    assert_not_yet_verified(&node, "/eth/v1/beacon/rewards/blocks/201").await;
    for (path, ids, expected) in [
        ("attestations/5", json!([]), 503),
        ("attestations/1", json!([]), 410),
        ("attestations/4", json!(["64"]), 400),
        ("sync_committee/head", json!([PublicKey::default()]), 400),
    ] {
        assert_eq!(
            post_json(&node, &format!("beacon/rewards/{path}"), &ids).await.0,
            expected,
            "{path}"
        );
    }

    // The node has followed since the first request.
    blocks.extend((0..100).map(|_| node.add_block(&mut builder, &options)));
    node.archive();
    assert!(check_payment(&node, &blocks, 5).await);
    assert_gone(&node, "/eth/v1/beacon/rewards/blocks/40").await;

    let archive = node.open_state_archive(Arc::default()).await;
    let (finalized, mut recent) = (node.chain.get_finalized_anchor().state.clone(), None);
    let load_genesis = || Ok(BeaconState::clone(&genesis_state));
    while let Ok(state) = archive.store_next_state(&finalized, recent.as_ref(), load_genesis) {
        recent = Some(state);
    }
    for epoch in 1..3 {
        assert!(check_payment(&node, &blocks, epoch).await);
    }
}

#[tokio::test]
async fn local_validators_are_listed_in_pages_with_duplicates_first() {
    let (node, builder, _) = start_finalized_node(true).await;
    let pending_keys = vec![PublicKey::default()];
    let key_list = KeyList { indices: [3, 5, 9].into(), duplicate_indices: vec![9], pending_keys };
    node.edit_status(|status| status.key_list = key_list.into());
    let get_page = async |query| {
        node.get_json(&format!("/cassowary/v1/local_validators?{query}")).await["data"].take()
    };
    while get_page("").await["count"] != "4" {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let (first_page, last_page) = (get_page("count=2").await, get_page("offset=2&count=2").await);
    let entries = [&first_page, &last_page]
        .map(|page| page["validators"].as_array().unwrap().clone())
        .concat();
    assert_eq!(
        Value::from_iter(entries.iter().map(|it| it["index"].clone())),
        json!(["9", "3", "5", null])
    );
    let validator = builder.get_state().get_validator(9).unwrap();
    assert_eq!(
        (&entries[0]["pubkey"], &entries[0]["duplicate"]),
        (&json!(validator.key), &json!(true))
    );
    assert_eq!(entries[0]["balance"], validator.balance.to_string());
    let metrics = reqwest::get(format!("{}/metrics", node.client.get_url())).await.unwrap();
    assert!(
        metrics.text().await.unwrap().contains("cassowary_duplicate_validator{index=\"9\"} 1\n")
    );
}

#[tokio::test]
async fn votes_that_an_outage_has_cost_just_before_the_start_are_counted() {
    let mut builder = create_chain_builder(4 * 32);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    for slot in 1..=4 * 32 {
        let participation = if slot < 3 * 32 { 1.0 } else { 0.0 };
        node.add_block(&mut builder, &BlockOptions { participation, ..Default::default() });
    }
    let key_list = KeyList { indices: (0..64).collect(), ..Default::default() };
    node.edit_status(|status| status.key_list = key_list.into());
    let page = loop {
        match node.get_json("/cassowary/v1/local_validators").await["data"].take() {
            page if page["count"] == "64" => break page,
            _ => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    };
    // The head is 16 slots after the first 17 of epoch 3, which have two voters each.
    assert_eq!(page["duties"]["votes"], json!({ "included": "0", "missed": "34" }));
}
