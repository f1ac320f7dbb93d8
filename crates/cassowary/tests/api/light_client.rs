use std::collections::{BTreeMap, BTreeSet};
use std::process::Output;

use axum::Router;
use axum::http::{StatusCode, Uri};
use cassowary_state::BuiltBlock;
use cassowary_types::Root;
use cassowary_types::constants::SLOTS_PER_PERIOD;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::process::Command;

use crate::fixture::{TEST_TIMEOUT, TestNode, create_chain_builder};

/// Returns a node whose periods start with 170 blocks and continue with one per 64 slots, and the
/// block of slot 64.
pub async fn start_node(period_count: u64) -> (TestNode, BuiltBlock) {
    let mut builder = create_chain_builder((period_count - 1) * SLOTS_PER_PERIOD + 170);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let slots = 1..=(period_count - 1) * SLOTS_PER_PERIOD + 170;
    let slots = slots.filter(|slot| slot % SLOTS_PER_PERIOD <= 170 || slot % 64 == 0);
    let mut blocks = node.extend_chain(&mut builder, slots);
    node.archive();
    (node, blocks.swap_remove(63))
}

pub fn create_plain_command(url: &str, trusted_root: Root, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cassowary"));
    command
        .args(["light-client", "--api", url, "--trusted-root", &trusted_root.to_string()])
        .args(arguments)
        .kill_on_drop(true);
    command
}

/// Vouches for the age of `trusted_root`, which a chain of version 1 does not prove.
pub fn create_client_command(url: &str, trusted_root: Root, arguments: &[&str]) -> Command {
    create_plain_command(url, trusted_root, &[arguments, &["--accept-old-checkpoint"]].concat())
}

pub async fn run_command(mut command: Command) -> Output {
    tokio::time::timeout(TEST_TIMEOUT, command.output()).await.unwrap().unwrap()
}

pub async fn run_light_client(url: &str, trusted_root: Root, arguments: &[&str]) -> Output {
    run_command(create_client_command(url, trusted_root, arguments)).await
}

pub fn read_last_line(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().lines().last().unwrap().into()
}

pub fn assert_failure(output: Output, expected_message: &str) {
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && message.contains(expected_message), "{message}");
}

/// Starts a proxy of `node` that replaces the value at `pointer` in the answers of `route`.
async fn start_forging_proxy(
    node: &TestNode,
    route: &'static str,
    pointer: &'static str,
    value: Value,
) -> String {
    let client = node.client.clone();
    let forward_request = async move |uri: Uri| {
        let mut body: Value = client.get_json(&uri.to_string()).await.unwrap();
        if uri.path().contains(route) {
            *body.pointer_mut(pointer).unwrap() = value;
        }
        body.to_string()
    };
    start_server(Router::new().fallback(forward_request)).await
}

#[tokio::test]
async fn follows_across_periods_and_verifies_old_records() {
    let (node, trusted_block) = start_node(3).await;
    let (url, finalized) = (node.client.get_url(), node.chain.get_finalized_anchor());
    // Period 0's best update finalizes slot 64 or earlier, which is not new.
    let output = run_light_client(url, trusted_block.root, &["--finalized-count", "3"]).await;
    let (slot, root) = (finalized.block.message.slot, finalized.checkpoint.root);
    assert_eq!(read_last_line(output), format!("finalized slot={slot} root={root}"));

    let line = read_last_line(run_light_client(url, root, &["--slot", "64"]).await);
    assert!(line.starts_with(&format!("verified slot=64 root={}", trusted_block.root)), "{line}");
    assert!(line.contains("payload_included=true"), "{line}");
    let line = read_last_line(run_light_client(url, root, &["--slot", "5000"]).await);
    assert!(line.starts_with("verified slot=5000 skipped=true last_block_slot=4992"), "{line}");
}

#[tokio::test]
async fn forged_answers_end_the_command_with_an_error() {
    let (node, trusted_block) = start_node(1).await;
    let (follow, fetch) = (["--finalized-count", "9"], ["--slot", "7"]);
    for (route, pointer, value, arguments, expected_message) in [
        ("history", "/data/payload_included", json!(false), fetch, "forged record"),
        ("history", "/data/header/proposer_index", json!("99"), fetch, "forged record"),
        ("bootstrap", "/data/header/beacon/slot", json!("1"), follow, "forged bootstrap"),
        ("updates", "/0/data/finalized_header/beacon/slot", json!("1"), follow, "forged update"),
        ("finality", "/data/finalized_header/beacon/slot", json!("128"), follow, "forged update"),
        (
            "optimistic",
            "/data/attested_header/beacon/proposer_index",
            json!("99"),
            follow,
            "forged update",
        ),
    ] {
        let url = start_forging_proxy(&node, route, pointer, value).await;
        assert_failure(
            run_light_client(&url, trusted_block.root, &arguments).await,
            expected_message,
        );
    }
    let output =
        run_light_client(node.client.get_url(), trusted_block.root, &["--signatures", "bls"]);
    assert_failure(output.await, "proves stand-in keys, but the expected scheme is bls");
}

#[tokio::test]
async fn retries_unverified_data_until_it_is_verified_or_the_timeout_ends() {
    let mut builder = create_chain_builder(200);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, 1..=170);
    let (url, root) = (node.client.get_url().to_owned(), node.chain.get_finalized().root);
    let output = run_light_client(&url, root, &["--slot", "7", "--timeout", "1"]).await;
    assert_failure(output, "not yet verified");

    while node.requested_slots.try_recv().is_ok() {}
    let archive_on_request = async {
        let requested_slot = tokio::time::timeout(TEST_TIMEOUT, node.requested_slots.recv());
        assert_eq!(requested_slot.await, Ok(Some(7)));
        node.archive();
    };
    let (output, ()) =
        tokio::join!(run_light_client(&url, root, &["--slot", "7"]), archive_on_request);
    assert!(read_last_line(output).starts_with("verified slot=7 "));
}

#[tokio::test]
async fn request_for_a_verified_slot_prioritizes_what_its_proof_needs() {
    let mut builder = create_chain_builder(2 * SLOTS_PER_PERIOD);
    let mut holder = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let slots = (1..=9130).filter(|slot| *slot >= 8400 || slot % 32 == 0);
    let blocks = holder.extend_chain(&mut builder, slots);
    holder.archive();
    let get_block = |slot| blocks.iter().find(|block| block.header.slot == slot).unwrap();
    let anchor = holder.chain.get_finalized_anchor();
    let mut joiner = TestNode::start(builder.get_config(), anchor, true).await;
    joiner.archive();
    let path = format!("/cassowary/v1/history/4000?trusted_root={}", get_block(8480).root);
    let mut fetched_indices = Vec::new();
    let url = format!("{}{path}", joiner.client.get_url());
    while reqwest::get(&url).await.unwrap().status() == 503 {
        // Backfill also prioritizes the chunk of the slot's child.
        let index = (joiner.requested_slots.try_recv().unwrap() + 32) / 256;
        assert!(!fetched_indices.contains(&index), "chunk {index} was requested again");
        joiner.backfill_chunk(&holder, index);
        fetched_indices.push(index);
    }
    // The chunks of the slot, of the trusted root, and of that checkpoint's oldest block roots.
    assert_eq!(fetched_indices[..3], [15, 33, 1]);
    assert_eq!(joiner.get_json(&path).await, holder.get_json(&path).await);
}

/// Returns a node with 81 chunks of history, and the root of the checkpoint that begins each chunk.
async fn start_long_history_holder() -> (TestNode, BTreeMap<u64, Root>) {
    let mut builder = create_chain_builder(3 * SLOTS_PER_PERIOD);
    let mut holder = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let slots = (1..=20_700).filter(|slot| *slot >= 20_480 || slot % 32 == 0);
    let blocks = holder.extend_chain(&mut builder, slots);
    holder.archive();
    let first_blocks = blocks.iter().filter(|block| block.header.slot % 256 == 0);
    (holder, first_blocks.map(|block| (block.header.slot / 256, block.root)).collect())
}

#[tokio::test]
async fn trusted_root_before_the_anchors_block_roots_is_looked_up() {
    let (holder, roots) = start_long_history_holder().await;
    // The slot is in chunk 2, and the anchor's `block_roots` begin in chunk 48.
    for root_index in [5, 45] {
        let root = roots[&root_index];
        let anchor = holder.chain.get_finalized_anchor();
        let mut joiner = TestNode::start(&holder.config, anchor, true).await;
        let path = format!("/cassowary/v1/history/600?trusted_root={root}");
        let mut fetched_indices = BTreeSet::new();
        while joiner.client.get_bytes(&path).await.is_err() {
            let previous_count = fetched_indices.len();
            let mut slots =
                Vec::from_iter(std::iter::from_fn(|| joiner.requested_slots.try_recv().ok()));
            // The history service asks a peer for the slot of a requested root.
            while let Ok(request) = joiner.requested_roots.try_recv() {
                assert_eq!(request.root, root);
                slots.push(root_index * 256);
            }
            for slot in slots {
                // Backfill also prioritizes the chunk of the slot's child.
                for index in [slot / 256, (slot + 32) / 256] {
                    if fetched_indices.insert(index) {
                        joiner.backfill_chunk(&holder, index);
                    }
                }
            }
            assert!(fetched_indices.len() > previous_count, "stuck with {fetched_indices:?}");
        }
        assert!(fetched_indices.len() <= 5, "fetched the chunks {fetched_indices:?}");
        assert_eq!(joiner.get_json(&path).await, holder.get_json(&path).await);
    }
}

#[tokio::test]
async fn request_for_a_bootstrap_prioritizes_its_checkpoint() {
    let (holder, roots) = start_long_history_holder().await;
    let mut joiner =
        TestNode::start(&holder.config, holder.chain.get_finalized_anchor(), true).await;
    for root in [roots[&25], roots[&60]] {
        let path = format!("/eth/v1/beacon/light_client/bootstrap/{root}");
        assert_eq!(joiner.get_error(&path).await.0, 503);
    }
    assert_eq!(joiner.requested_roots.try_recv().map(|it| it.root), Ok(roots[&25]));
    assert_eq!(joiner.requested_slots.try_recv(), Ok(60 * 256));
}

pub async fn start_server(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test]
async fn fails_over_from_broken_forging_and_stale_servers_and_resumes_from_its_state() {
    let mut builder = create_chain_builder(300);
    let mut stale = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let trusted_root = stale.extend_chain(&mut builder, 1..=170)[63].root;
    let mut builder = create_chain_builder(300);
    let mut current = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let blocks = current.extend_chain(&mut builder, 1..=300);
    [&mut stale, &mut current].into_iter().for_each(|node| node.archive());
    let pointer = "/data/finalized_header/beacon/slot";
    let forger = start_forging_proxy(&stale, "finality", pointer, json!("1")).await;
    let gateway = start_server(Router::new().fallback(StatusCode::BAD_GATEWAY)).await;
    let directory = tempfile::tempdir().unwrap();
    let [state, payload] =
        ["state", "payload"].map(|it| directory.path().join(it).display().to_string());

    let urls = [&forger, stale.client.get_url(), current.client.get_url()];
    let mut arguments = urls.map(|url| ["--api", url]).concat();
    arguments.extend(["--state", &state, "--slot", "200", "--payload-output", &payload, "--json"]);
    let output = run_light_client(&gateway, trusted_root, &arguments).await;
    let log = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(["502", "forged", "stale"].iter().all(|word| log.contains(word)), "{log}");
    let line: Value = serde_json::from_str(&read_last_line(output)).unwrap();
    assert_eq!(line["root"], json!(blocks[199].root));
    assert_eq!(
        std::fs::read(&payload).unwrap(),
        blocks[199].envelope.message.payload.transactions[..]
    );

    let arguments = ["--state", &state, "--finalized-count", "0"];
    let output = run_light_client(current.client.get_url(), trusted_root, &arguments).await;
    assert!(read_last_line(output).ends_with(&current.chain.get_finalized().root.to_string()));
}

#[tokio::test]
async fn payloads_are_read_in_order_and_a_changed_one_is_not_written() {
    let (node, trusted_block) = start_node(1).await;
    let client = node.client.clone();
    let forward_request = async move |uri: Uri| match uri.path().split_once("envelopes/") {
        Some((_, slot)) => {
            let envelope = client.get_envelope(slot.parse().unwrap()).await.unwrap().encode();
            [&envelope[..], if slot == "66" { b"!" } else { b"" }].concat()
        }
        None => client.get_bytes(&uri.to_string()).await.unwrap(),
    };
    let url = start_server(Router::new().fallback(forward_request)).await;
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["--from-slot", "62", "--payload-dir", directory.path().to_str().unwrap()];
    let output = run_light_client(&url, trusted_block.root, &arguments).await;
    let lines = String::from_utf8_lossy(&output.stdout).into_owned();
    assert_failure(output, "forged payload");
    let slots = Vec::from_iter(lines.lines().map(|line| line.split(' ').nth(1).unwrap()));
    assert_eq!(slots, ["slot=62", "slot=63", "slot=64", "slot=65"]);
    let expected = &trusted_block.envelope.message.payload.transactions[..];
    assert_eq!(std::fs::read(directory.path().join("64.payload")).unwrap(), expected);
    assert!(!directory.path().join("66.payload").exists());
}
