use cassowary_api::BlockId;
use cassowary_api::client::{ClientError, Event};
use cassowary_api::schema::EventTopic;
use cassowary_light_client::Follower;
use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{
    Decode, Encode, LightClientUpdate, PayloadStatus, Root, TreeHash, get_period,
};
use serde_json::json;

use crate::fixture::{TestNode, create_chain_builder};

const SKIPPED_SLOT: u64 = 10;
pub const HEAD_SLOT: u64 = 170;

/// Returns a node that has finalized slot 96 and archived what precedes it.
pub async fn start_finalized_node(is_synced: bool) -> (TestNode, ChainBuilder, Vec<BuiltBlock>) {
    let mut builder = create_chain_builder(HEAD_SLOT);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), is_synced).await;
    let slots = (1..=HEAD_SLOT).filter(|slot| *slot != SKIPPED_SLOT);
    let blocks = node.extend_chain(&mut builder, slots);
    node.archive();
    assert_eq!(node.chain.get_finalized().epoch, 3);
    (node, builder, blocks)
}

pub async fn assert_not_yet_verified(node: &TestNode, path: &str) {
    let response = reqwest::get(format!("{}{path}", node.client.get_url())).await.unwrap();
    assert_eq!(response.status(), 503, "{path}");
    assert!(response.headers().contains_key("retry-after"), "{path}");
    assert!(response.text().await.unwrap().contains("not yet verified"), "{path}");
}

pub async fn assert_gone(node: &TestNode, path: &str) {
    let response = reqwest::get(format!("{}{path}", node.client.get_url())).await.unwrap();
    assert_eq!(response.status(), 410, "{path}");
    assert!(!response.headers().contains_key("retry-after"), "{path}");
    let message = response.text().await.unwrap();
    assert!(
        message.contains("does not keep") && !message.contains("not yet verified"),
        "{message}"
    );
}

async fn assert_no_update_yet(node: &TestNode, start_period: u64, count: u64) {
    let query = format!("start_period={start_period}&count={count}");
    assert_not_yet_verified(node, &format!("/eth/v1/beacon/light_client/updates?{query}")).await;
}

#[tokio::test]
async fn latest_updates_are_not_yet_verified_just_after_a_join() {
    let (holder, builder, _) = start_finalized_node(true).await;
    let anchor = holder.chain.get_finalized_anchor();
    let joiner = TestNode::start(builder.get_config(), anchor, true).await;
    for name in ["finality_update", "optimistic_update"] {
        let path = format!("/eth/v1/beacon/light_client/{name}");
        holder.get_json(&path).await;
        assert_not_yet_verified(&joiner, &path).await;
    }
}

/// K60. The block with the most signers is final in one run, and orphaned in the other.
#[tokio::test]
async fn finality_of_a_period_update_never_falls() {
    // Below two thirds of the signers, no update of an unfinished period names finality.
    for (scale, is_orphaned, expected_slots) in [
        (1.0, false, [164, 96]),
        (1.0, true, [135, 64]),
        (0.6, false, [164, 0]),
        (0.6, true, [135, 0]),
    ] {
        let mut builder = create_chain_builder(300);
        let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
        let (mut updates, mut other_branch) = (Vec::new(), None);
        for slot in 1..300 {
            let share = [(135, 0.9), (164, 1.0)].into_iter().find(|it| it.0 == slot);
            let sync_participation = scale * share.map_or(0.75, |it| it.1);
            if is_orphaned && slot == 164 {
                other_branch = Some(builder.clone());
            } else if let Some(branch) = other_branch.take() {
                builder = branch;
            }
            let options =
                BlockOptions { slot: Some(slot), sync_participation, ..Default::default() };
            node.add_block(&mut builder, &options);
            node.archive();
            if slot > 1 {
                updates.extend(node.client.get_updates(0, 1).await.unwrap());
            }
        }
        updates.dedup();
        let list_slots =
            |it: &LightClientUpdate| [it.signature_slot, it.finalized_header.beacon.slot];
        let slots = Vec::from_iter(updates.iter().map(list_slots));
        assert!(slots.is_sorted_by_key(|it| it[1]), "{slots:?}");
        assert_eq!(slots.last(), Some(&expected_slots), "{slots:?}");
        let root = node.config.genesis_block_root;
        let bootstrap = node.client.get_bootstrap(root).await.unwrap();
        let mut follower = Follower::new(node.config.clone(), root, bootstrap).unwrap();
        for update in updates {
            let result = follower.process_update(update, 300);
            assert!(result.as_ref().err().is_none_or(|error| !error.is_forgery()), "{result:?}");
        }
    }
}

#[tokio::test]
async fn light_client_crosses_a_period_boundary_as_the_chain_does() {
    let mut builder = create_chain_builder(SLOTS_PER_PERIOD + 200);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let root = node.config.genesis_block_root;
    let bootstrap = node.client.get_bootstrap(root).await.unwrap();
    let mut follower = Follower::new(node.config.clone(), root, bootstrap).unwrap();
    node.extend_chain(&mut builder, (8..SLOTS_PER_PERIOD - 64).step_by(8));
    for slot in (SLOTS_PER_PERIOD - 64..=SLOTS_PER_PERIOD + 200).step_by(8) {
        let options = BlockOptions { slot: Some(slot), ..Default::default() };
        let parent_root = node.add_block(&mut builder, &options).header.parent_root;
        node.archive();
        let mut results = Vec::new();
        if let Some(period) = follower.get_next_required_period(get_period(slot)) {
            let updates = node.client.get_updates(period, 1).await.unwrap_or_default();
            results.extend(updates.into_iter().map(|it| follower.process_update(it, slot)));
        }
        let update = node.client.get_finality_update().await.unwrap();
        let finalized_header = update.finalized_header.beacon;
        results.push(follower.process_finality_update(update, slot));
        let update = node.client.get_optimistic_update().await.unwrap();
        results.push(follower.process_optimistic_update(update, slot));
        assert!(!results.iter().any(|it| it.as_ref().is_err_and(|error| error.is_forgery())));
        assert_eq!(follower.get_finalized_header(), finalized_header, "slot {slot}");
        assert_eq!(follower.get_optimistic_header().tree_hash_root(), parent_root, "slot {slot}");
    }
    assert_eq!(get_period(follower.get_finalized_header().slot), 1);
}

#[tokio::test]
async fn node_that_has_not_caught_up_serves_history_but_no_head() {
    let (mut node, mut builder, blocks) = start_finalized_node(false).await;
    let finalized = node.chain.get_finalized();
    let status = &node.get_json("/cassowary/v1/status").await["data"];
    for field in ["head", "finalized", "stored_finalized", "view_slot", "view_digest"] {
        assert_eq!(status.get(field), Some(&json!(null)), "{field}");
    }
    assert_eq!(status["readiness"]["state"], "catching_up");
    assert_eq!(status["history"]["verified_ranges"], json!([["0", "95"]]));
    assert_eq!(status["signatures_forgeable"], true);
    let spec = &node.get_json("/eth/v1/config/spec").await["data"];
    assert_eq!((spec.get("MAX_PAYLOAD_SIZE"), &spec["SLOTS_PER_EPOCH"]), (None, &json!("32")));

    let head_root = blocks.last().unwrap().root;
    for path in [
        "/eth/v1/beacon/headers",
        "/eth/v1/beacon/headers?slot=170",
        "/eth/v1/beacon/headers/head",
        "/eth/v1/beacon/headers/finalized",
        "/eth/v1/beacon/headers/171",
        &format!("/eth/v1/beacon/headers/{head_root}"),
        "/eth/v2/beacon/blocks/justified",
        "/eth/v1/beacon/execution_payload_envelopes/170",
        "/eth/v1/beacon/states/head/finality_checkpoints",
        "/eth/v1/beacon/states/finalized/validators",
        "/eth/v1/beacon/light_client/finality_update",
        "/eth/v1/beacon/light_client/optimistic_update",
        "/eth/v1/beacon/light_client/updates?start_period=0&count=1",
        "/eth/v2/debug/beacon/heads",
        "/eth/v2/debug/fork_choice",
        "/cassowary/v1/builder/parents/171",
    ] {
        assert_not_yet_verified(&node, path).await;
    }
    assert_eq!(node.get_json("/eth/v1/node/syncing").await["data"]["head_slot"], "0");
    assert_eq!(node.get_error("/eth/v1/node/health").await.0, 206);
    node.client.get_history_record(5, None).await.unwrap().verify(5, finalized.root).unwrap();
    assert_eq!(node.client.get_block(BlockId::Slot(1)).await.unwrap(), *blocks[0].block);

    let mut events = node.client.subscribe(&[EventTopic::Block]).await.unwrap();
    node.extend_chain(&mut builder, [HEAD_SLOT + 1]);
    // The round trip lets the server drop that block's events before the gate opens.
    assert!(!node.client.get_status().await.unwrap().synced);
    node.is_synced = true;
    node.extend_chain(&mut builder, [HEAD_SLOT + 2]);
    let event = events.read_event().await.unwrap();
    assert!(matches!(event, Some(Event::Block(event)) if event.slot == HEAD_SLOT + 2));
}

#[tokio::test]
async fn unverified_history_gets_503_and_is_requested_from_backfill() {
    let mut builder = create_chain_builder(1000);
    let anchor = builder.build_blocks(320).unwrap().last().unwrap().to_anchor();
    let mut node = TestNode::start(builder.get_config(), &anchor, true).await;
    assert_not_yet_verified(&node, "/cassowary/v1/history/42").await;
    assert_eq!(node.requested_slots.try_recv(), Ok(42));
    for path in [
        "/cassowary/v1/history?start_slot=40&count=8",
        "/cassowary/v1/history/5000",
        "/eth/v1/beacon/headers/42",
        "/eth/v1/beacon/headers?slot=42",
        "/eth/v2/beacon/blocks/genesis",
        "/eth/v1/beacon/execution_payload_envelopes/42",
        "/eth/v1/beacon/light_client/updates?start_period=0&count=1",
        &format!(
            "/eth/v1/beacon/light_client/bootstrap/{}",
            anchor.state.get_block_root(64).unwrap()
        ),
    ] {
        assert_not_yet_verified(&node, path).await;
    }
    assert!(!node.client.get_status().await.unwrap().history.complete);
}

#[tokio::test]
async fn blocks_and_records_match_the_chain() {
    let (node, _, blocks) = start_finalized_node(true).await;
    let (client, finalized) = (&node.client, node.chain.get_finalized());
    let status = client.get_status().await.unwrap();
    assert_eq!((status.head, status.finalized), (Some(node.chain.get_head()), Some(finalized)));
    for (index, built) in blocks.iter().enumerate() {
        let slot = built.header.slot;
        for id in [BlockId::Slot(slot), BlockId::Root(built.root)] {
            assert_eq!(client.get_block(id).await.unwrap(), *built.block);
            assert_eq!(client.get_envelope(id).await.unwrap(), *built.envelope);
            let body = node.get_json(&format!("/eth/v1/beacon/headers/{id}")).await;
            assert_eq!(body["data"]["root"], json!(built.root));
            assert_eq!(
                (&body["finalized"], &body["data"]["canonical"]),
                (&json!(slot <= 96), &json!(true))
            );
        }
        assert_eq!(
            node.get_json(&format!("/eth/v2/beacon/blocks/{slot}")).await["data"],
            json!(built.block)
        );
        let path = format!("/eth/v1/beacon/headers?parent_root={}", built.root);
        let Some(child) = blocks.get(index + 1) else {
            assert_not_yet_verified(&node, &path).await;
            break;
        };
        let children = node.get_json(&path).await;
        let child_roots: Vec<_> =
            children["data"].as_array().unwrap().iter().map(|entry| &entry["root"]).collect();
        assert_eq!(json!(child_roots), json!([child.root]));
    }
    for id in [SKIPPED_SLOT.to_string(), Root::ZERO.to_string()] {
        assert_eq!(node.get_error(&format!("/eth/v2/beacon/blocks/{id}")).await.0, 404, "{id}");
    }
    assert_eq!(node.get_json("/eth/v1/beacon/headers?slot=10").await["data"], json!([]));

    let older_root = blocks.iter().find(|built| built.header.slot == 64).unwrap().root;
    for (trusted_root, count) in [(finalized.root, 96), (older_root, 64)] {
        let records = client.get_history_records(0, count, Some(trusted_root)).await.unwrap();
        assert_eq!(records.len() as u64, count);
        for (slot, record) in (0..).zip(records) {
            record.verify(slot, trusted_root).unwrap();
            assert_eq!(record.block.is_none(), slot == SKIPPED_SLOT);
        }
    }
    assert_not_yet_verified(&node, "/cassowary/v1/history?start_slot=90&count=7").await;
}

#[tokio::test]
async fn repeated_request_is_proven_against_the_latest_checkpoint() {
    let (mut node, mut builder, _) = start_finalized_node(true).await;
    for epoch in [4, 5] {
        let head_slot = node.chain.get_head().slot;
        node.extend_chain(&mut builder, head_slot + 1..=head_slot + 32);
        node.archive();
        let finalized = node.chain.get_finalized();
        assert_eq!(finalized.epoch, epoch);
        for _ in 0..2 {
            let record = node.client.get_history_record(5, None).await.unwrap();
            record.verify(5, finalized.root).unwrap();
        }
    }
}

#[tokio::test]
async fn state_routes_report_checkpoints_and_validators() {
    let (node, builder, _) = start_finalized_node(true).await;
    let body = node.get_json("/eth/v1/beacon/states/head/finality_checkpoints").await;
    assert_eq!(body["data"]["finalized"], json!(node.chain.get_finalized()));
    assert_eq!(body["data"]["current_justified"]["epoch"], "4");
    assert_eq!((&body["execution_optimistic"], &body["finalized"]), (&json!(false), &json!(false)));

    let key = builder.get_state().get_validator(9).unwrap().key.0;
    for (query, expected_indices) in [
        (format!("id=3,{key}&id=64"), json!(["3", "9"])),
        ("start_index=62&count=5&status=active".into(), json!(["62", "63"])),
        ("status=exited".into(), json!([])),
    ] {
        let body = node.get_json(&format!("/eth/v1/beacon/states/head/validators?{query}")).await;
        let indices: Vec<_> =
            body["data"].as_array().unwrap().iter().map(|entry| &entry["index"]).collect();
        assert_eq!(json!(indices), expected_indices, "{query}");
    }
    let body = node.get_json("/eth/v1/beacon/states/finalized/validators/9").await;
    assert_eq!(body["data"]["validator"]["pubkey"], json!(key));
    assert_eq!(node.get_error("/eth/v1/beacon/states/head/validators/64").await.0, 404);
}

#[tokio::test]
async fn snapshot_from_before_a_pause_is_not_reported() {
    let (node, ..) = start_finalized_node(true).await;
    node.get_json("/eth/v1/beacon/headers/head").await;
    node.expire_snapshot();
    for path in ["headers/head", "headers/finalized", "light_client/optimistic_update"] {
        assert_eq!(node.get_error(&format!("/eth/v1/beacon/{path}")).await.0, 503, "{path}");
    }
    assert_eq!(node.get_json("/cassowary/v1/status").await["data"]["head"], json!(null));
}

#[tokio::test]
async fn updates_are_json_unless_accept_forbids_it() {
    let (node, builder, _) = start_finalized_node(true).await;
    let url = format!(
        "{}/eth/v1/beacon/light_client/updates?start_period=0&count=999",
        node.client.get_url()
    );
    let fetch_body = async |accept: &str| {
        let request = reqwest::Client::new().get(&url).header("accept", accept);
        request.send().await.unwrap().bytes().await.unwrap()
    };
    let ssz_body = fetch_body("application/octet-stream").await;
    assert_eq!(ssz_body[..8], (ssz_body.len() as u64 - 8).to_le_bytes());
    let update = LightClientUpdate::from_ssz_bytes(&ssz_body[12..]).unwrap();
    assert_eq!(update.signature_slot, builder.get_state().get_best_sync_data().signature_slot);
    let json_body = fetch_body("application/octet-stream;q=1,application/json;q=0.9").await;
    let updates: serde_json::Value = serde_json::from_slice(&json_body).unwrap();
    assert_eq!(updates, json!([{ "version": "altair", "data": update }]));
}

#[tokio::test]
async fn malformed_parameters_get_400_that_names_them() {
    let builder = create_chain_builder(0);
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let max = u64::MAX;
    for (path, parameter_name) in [
        ("/cassowary/v1/history/-1", "slot"),
        ("/cassowary/v1/history/18446744073709551616", "slot"),
        (&format!("/cassowary/v1/history/{max}"), "slot"),
        ("/cassowary/v1/history/%ff", "slot"),
        ("/cassowary/v1/history/1?trusted_root=0x12", "trusted_root"),
        ("/cassowary/v1/history?start_slot=0", "count"),
        ("/cassowary/v1/history?start_slot=0&count=257", "count"),
        (&format!("/cassowary/v1/history?start_slot={max}&count=2"), "start_slot"),
        (&format!("/cassowary/v1/builder/parents/{max}"), "slot"),
        (
            &format!("/eth/v1/beacon/light_client/updates?start_period={max}&count=1"),
            "start_period",
        ),
        ("/eth/v1/beacon/light_client/updates?start_period=0&count=0", "count"),
        ("/eth/v1/beacon/light_client/bootstrap/head", "block_root"),
        ("/eth/v1/beacon/headers/current", "block_id"),
        ("/eth/v1/beacon/headers?slot=1&slot=2", "slot"),
        ("/eth/v1/beacon/states/head/validators?id=0x00", "id"),
        ("/eth/v1/beacon/states/head/validators?status=asleep", "status"),
        ("/eth/v1/beacon/states/head/validators?count=abc", "count"),
        ("/eth/v1/beacon/states/head/validators?count=1&count=2", "count"),
        ("/eth/v1/beacon/states/head/validators?count=1", "start_index"),
        ("/eth/v1/node/health?syncing_status=700", "syncing_status"),
        ("/eth/v1/node/peers?direction=up", "direction"),
        ("/eth/v1/events", "topics"),
        ("/eth/v1/events?topics=block&topics=weather", "topics"),
    ] {
        let (code, message) = node.get_error(path).await;
        assert!(code == 400 && message.contains(parameter_name), "{path}: {code} {message}");
    }
    let path = format!("/eth/v1/beacon/states/head/validators?id={}", ["1"; 65].join(","));
    assert_eq!(node.get_error(&path).await.0, 414);
    assert_eq!(node.get_error("/eth/v9").await, (404, "no such route".into()));
    assert_not_yet_verified(&node, &format!("/eth/v1/beacon/headers/{max}")).await;
    assert_not_yet_verified(&node, &format!("/cassowary/v1/history/{}", max - 1)).await;
    assert_no_update_yet(&node, max - 1, 1).await;
}

#[tokio::test]
async fn period_numbers_beyond_one_byte_do_not_wrap_to_an_early_period() {
    let (node, ..) = start_finalized_node(true).await;
    assert_eq!(node.client.get_updates(0, 256).await.unwrap().len(), 1);
    for (start_period, count) in [(255, 1), (255, 2), (256, 1), (1 << 32, 1)] {
        assert_no_update_yet(&node, start_period, count).await;
    }
}

#[tokio::test]
async fn events_follow_a_block_from_empty_to_full() {
    let (mut node, mut builder, _) = start_finalized_node(true).await;
    // The round trip lets the server drain the earlier blocks' events.
    node.client.get_status().await.unwrap();
    let topics = [EventTopic::HeadV2, EventTopic::Block, EventTopic::ExecutionPayload];
    let mut events = node.client.subscribe(&topics).await.unwrap();
    let built = node.extend_chain(&mut builder, [HEAD_SLOT + 1]).remove(0);
    node.chain.add_ptc_vote(&builder.build_payload_attestation(true, 0..512));
    node.publish_head();
    let mut summaries = Vec::new();
    while summaries.len() < 4 {
        let (summary, root) = match events.read_event().await.unwrap().unwrap() {
            Event::Block(event) => ("block", event.block),
            Event::Payload(event) => ("payload", event.block_root),
            Event::Head(event) if event.payload_status == PayloadStatus::Full => {
                ("full", event.block)
            }
            Event::Head(event) => ("empty", event.block),
            event => panic!("unsubscribed event {event:?}"),
        };
        summaries.extend((root == built.root).then_some(summary));
    }
    assert_eq!(summaries, ["block", "empty", "payload", "full"]);
}

#[tokio::test]
async fn debug_routes_list_both_branches_of_each_fork() {
    let mut builder = create_chain_builder(10);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, [1]);
    let options = BlockOptions {
        slot: Some(3),
        parent_status: PayloadStatus::Empty,
        ..BlockOptions::default()
    };
    let sibling = builder.clone().build_block(&options).unwrap();
    node.extend_chain(&mut builder, [2]);
    node.import_block(&sibling.block);

    let client = node.client.clone();
    let request = client.get_data::<Vec<serde_json::Value>>("/eth/v2/debug/beacon/heads");
    let heads = tokio::join!(request, node.answer_query()).0.unwrap();
    let leaves: Vec<_> =
        heads.iter().map(|head| [&head["slot"], &head["payload_status"]]).collect();
    assert_eq!(json!(leaves), json!([["3", "empty"], ["2", "full"], ["2", "empty"]]));

    let request = client.get_data::<serde_json::Value>("/eth/v2/debug/fork_choice");
    let tree = tokio::join!(request, node.answer_query()).0.unwrap();
    let nodes = tree["fork_choice_nodes"].as_array().unwrap().iter();
    let sibling_nodes: Vec<_> = nodes
        .filter(|node| node["block_root"] == json!(sibling.root))
        .map(|node| [&node["payload_status"], &node["parent_payload_status"]])
        .collect();
    assert_eq!(json!(sibling_nodes), json!([["pending", "empty"], ["empty", "pending"]]));
}

#[tokio::test]
async fn invalid_submissions_never_reach_the_head_thread() {
    let mut builder = create_chain_builder(10);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let options =
        BlockOptions { builder_index: 1, payload_bytes: 100_000, ..BlockOptions::default() };
    let built = builder.build_block(&options).unwrap();
    let client = node.client.clone();
    let get_code = |result: Result<(), ClientError>| match result {
        Err(ClientError::Status { code, .. }) => code,
        result => panic!("expected an error status, got {result:?}"),
    };
    assert_eq!(get_code(client.submit_envelope(built.envelope.as_ssz_bytes().into()).await), 503);
    node.import_block(&built.block);
    let mut envelope = (*built.envelope).clone();
    envelope.message.payload.transactions[0] ^= 1;
    assert_eq!(get_code(client.submit_envelope(envelope.as_ssz_bytes().into()).await), 400);
    assert_eq!(get_code(client.submit_envelope("short".into()).await), 400);
    let mut bid = built.block.message.body.signed_execution_payload_bid;
    bid.message.value += 1;
    assert_eq!(get_code(client.submit_bid(&bid).await), 400);

    let post =
        |path| reqwest::Client::new().post(format!("{}/eth/v1/beacon/{path}", client.get_url()));
    let oversized_request = post("execution_payload_bids").json(&"a".repeat(3000));
    assert_eq!(oversized_request.send().await.unwrap().status(), 413);
    assert_eq!(post("execution_payload_bids").body("a").send().await.unwrap().status(), 415);

    let request = post("execution_payload_envelopes").json(&built.envelope).send();
    assert_eq!(tokio::join!(request, node.answer_query()).0.unwrap().status(), 200);
    assert_eq!(client.get_envelope(BlockId::Head).await.unwrap(), *built.envelope);
    // No query is answered here, so the API itself recognizes the duplicate.
    client.submit_envelope(built.envelope.as_ssz_bytes().into()).await.unwrap();
}

#[tokio::test]
async fn envelope_of_an_archived_block_is_verified_and_dropped() {
    let (holder, builder, blocks) = start_finalized_node(true).await;
    let anchor = holder.chain.get_finalized_anchor();
    let mut node = TestNode::start(builder.get_config(), anchor, true).await;
    node.backfill_chunk(&holder, 0);
    assert_eq!(node.chain.get_store().get_slot_and_parent(blocks[4].root), None);
    let mut envelope = (*blocks[4].envelope).clone();
    node.client.submit_envelope(envelope.as_ssz_bytes().into()).await.unwrap();
    envelope.signature = blocks[5].envelope.signature;
    let result = node.client.submit_envelope(envelope.as_ssz_bytes().into()).await;
    assert!(matches!(result, Err(ClientError::Status { code: 400, .. })), "{result:?}");
}
