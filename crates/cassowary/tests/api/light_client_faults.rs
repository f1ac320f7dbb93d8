//! `cassowary light-client` with servers and clocks that are wrong, slow or incomplete.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::process::{Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use cassowary_api::client::{ApiClient, ClientError, FollowClock, FollowError};
use cassowary_light_client::Follower;
use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions};
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{NetworkConfig, Root, SignatureScheme, read_system_time};
use futures::StreamExt;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::sync::watch;

use crate::fixture::{TEST_TIMEOUT, TestNode, create_chain_builder, create_chain_builder_with};
use crate::light_client::{
    assert_failure, create_client_command, read_last_line, run_light_client, start_node,
    start_server,
};
use crate::publishing::forward_request;

pub const GENESIS_PATH: &str = "/eth/v1/beacon/genesis";

/// Starts a proxy of `node` that forwards each request for whose path `intercept` has no response.
pub async fn start_proxy(
    node: &TestNode,
    intercept: impl Fn(&str) -> Option<Response> + Send + Sync + 'static,
) -> String {
    let (url, intercept) = (node.client.get_url().to_owned(), Arc::new(intercept));
    let answer_request = async move |request: Request| match intercept(&request.uri().to_string()) {
        Some(response) => response,
        None => forward_request(&url, request).await,
    };
    start_server(Router::new().fallback(answer_request)).await
}

pub async fn edit_genesis(node: &TestNode, field: &str, value: String) -> Json<Value> {
    let mut genesis = node.get_json(GENESIS_PATH).await;
    genesis["data"][field] = json!(value);
    Json(genesis)
}

fn save_config(config: &NetworkConfig) -> tempfile::TempPath {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    config.save(&path).unwrap();
    path
}

fn assert_success_without_forgery(output: Output, expected_prefix: &str) {
    let log = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(!log.contains("forged"), "{log}");
    let line = read_last_line(output);
    assert!(line.starts_with(expected_prefix), "{line}");
}

#[tokio::test]
async fn request_that_is_refused_for_good_is_not_repeated() {
    let (node, block) = start_node(3).await;
    let directory = tempfile::tempdir().unwrap();
    let output_option = format!("--payload-output={}", directory.path().join("payload").display());
    for (route, arguments) in [
        ("envelopes/5", vec!["--slot=5", &output_option]),
        ("history/5", vec!["--slot=5"]),
        ("history?", vec!["--from-slot=5", "--to-slot=6"]),
        ("updates?", vec!["--finalized-count=1"]),
    ] {
        let paths = Arc::new(parking_lot::Mutex::new(Vec::new()));
        let proxy_paths = Arc::clone(&paths);
        let url = start_proxy(&node, move |path| {
            path.contains(route).then(|| {
                proxy_paths.lock().push(path.to_owned());
                (StatusCode::GONE, Json(json!({ "code": 410, "message": "too old" })))
                    .into_response()
            })
        })
        .await;
        let options = [&arguments[..], &["--timeout=3"]].concat();
        assert_failure(run_light_client(&url, block.root, &options).await, "410: too old");
        let paths = paths.lock().clone();
        assert_eq!(BTreeSet::from_iter(&paths).len(), paths.len(), "{paths:?}");

        let options = [&arguments[..], &["--api", node.client.get_url()]].concat();
        read_last_line(run_light_client(&url, block.root, &options).await);
    }
}

#[tokio::test]
async fn earlier_slot_requires_the_expected_scheme() {
    let (node, block) = start_node(1).await;
    let url = node.client.get_url();
    let config = NetworkConfig { signature_scheme: SignatureScheme::Bls, ..node.config.clone() };
    let path = save_config(&config);
    for option in ["--signatures=bls".into(), format!("--network={}", path.display())] {
        let output = run_light_client(url, block.root, &["--slot=5", &option]).await;
        assert!(output.stdout.is_empty());
        assert_failure(output, "the expected scheme is bls");
    }
    let output = run_light_client(url, block.root, &["--slot=5", "--signatures=stand-in"]).await;
    assert_success_without_forgery(output, "verified slot=5 ");
}

#[tokio::test]
async fn payload_of_another_block_is_no_forgery() {
    let (node, block) = start_node(1).await;
    let (other_envelope, count) = (block.envelope.encode(), AtomicUsize::new(0));
    let url = start_proxy(&node, move |path| {
        (path.contains("envelopes/") && count.fetch_add(1, Ordering::SeqCst) == 0)
            .then(|| other_envelope.clone().into_response())
    });
    let (url, path) = (url.await, tempfile::NamedTempFile::new().unwrap());
    let arguments = ["--slot=5", "--payload-output", path.path().to_str().unwrap()];
    let output = run_light_client(&url, block.root, &arguments).await;
    assert_success_without_forgery(output, "verified slot=5 ");
    let expected = node.client.get_envelope("5".parse().unwrap()).await.unwrap().message.payload;
    assert_eq!(std::fs::read(path).unwrap(), expected.transactions[..]);
}

/// Starts an HTTP/1.0 proxy without `Content-Length`, which omits `missing_byte_counts` from the ends
/// of successive envelopes.
async fn start_truncating_proxy(node: &TestNode, missing_byte_counts: Vec<usize>) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, node) = (listener.local_addr().unwrap(), node.client.clone());
    let mut missing_byte_counts = missing_byte_counts.into_iter();
    tokio::spawn(async move {
        loop {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while stream.read_line(&mut head).await.unwrap() > "\r\n".len() {}
            let path = head.split(' ').nth(1).unwrap();
            let body = match path.split_once("envelopes/") {
                Some((_, id)) => {
                    let mut ssz = node.get_envelope(id.parse().unwrap()).await.unwrap().encode();
                    ssz.truncate(ssz.len() - missing_byte_counts.next().unwrap_or(0));
                    ssz
                }
                None => node.get_bytes(path).await.unwrap(),
            };
            stream.write_all(&[b"HTTP/1.0 200 OK\r\n\r\n", &body[..]].concat()).await.unwrap();
        }
    });
    address.to_string()
}

#[tokio::test]
async fn payload_that_a_broken_connection_cuts_short_is_no_forgery() {
    let (node, block) = start_node(1).await;
    let arguments = ["--slot=5", "--payload-output=/dev/null"];
    let url = start_truncating_proxy(&node, vec![1, 2, 3]).await;
    let output = run_light_client(&url, block.root, &arguments).await;
    assert_success_without_forgery(output, "verified slot=5 ");
    let url = start_truncating_proxy(&node, vec![1, 1]).await;
    assert_failure(run_light_client(&url, block.root, &arguments).await, "forged payload");
}

#[tokio::test]
async fn line_is_printed_only_once_its_payload_file_is_synced() {
    let (node, block) = start_node(1).await;
    let url = node.client.get_url();
    // This regular file accepts any write, and no sync.
    let arguments = ["--slot=5", "--payload-output=/proc/self/comm"];
    let output = run_light_client(url, block.root, &arguments).await;
    assert!(output.stdout.is_empty());
    assert_failure(output, "cannot write /proc/self/comm");
    let output =
        run_light_client(url, block.root, &["--slot=5", "--payload-output=/dev/null"]).await;
    assert_success_without_forgery(output, "verified slot=5 ");
}

#[tokio::test]
async fn interrupted_run_keeps_the_payload_file_of_an_earlier_one() {
    let (node, block) = start_node(1).await;
    let expected = node.client.get_envelope("5".parse().unwrap()).await.unwrap().message.payload;
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    std::fs::write(&path, vec![0; expected.transactions.len() + 1]).unwrap();
    let arguments = ["--slot=5", "--payload-output", path.to_str().unwrap()];
    let client = create_client_command(node.client.get_url(), block.root, &arguments).into_std();
    // The second run ends at its first write.
    for (size_limit, expected_code) in [("unlimited", 0), ("0", 1)] {
        let script = format!("trap '' XFSZ; ulimit -f {size_limit}; exec \"$0\" \"$@\"");
        let mut shell = tokio::process::Command::new("sh");
        shell.args(["-c", &script]).arg(client.get_program()).args(client.get_args());
        assert_eq!(shell.output().await.unwrap().status.code(), Some(expected_code));
        assert_eq!(std::fs::read(&path).unwrap(), expected.transactions[..]);
    }
}

#[tokio::test]
async fn false_signing_domain_does_not_drop_an_honest_server() {
    let (node, block) = start_node(1).await;
    let root = Root::repeat_byte(1).to_string();
    let genesis = edit_genesis(&node, "genesis_validators_root", root).await;
    let url = start_proxy(&node, move |path| match path {
        GENESIS_PATH => Some(genesis.clone().into_response()),
        _ => path.contains("update").then(|| StatusCode::SERVICE_UNAVAILABLE.into_response()),
    });
    let arguments = ["--api", node.client.get_url(), "--finalized-count=1"];
    let output = run_light_client(&url.await, block.root, &arguments).await;
    assert_success_without_forgery(output, "finalized ");
}

#[tokio::test]
async fn server_is_used_once_it_has_left_another_network() {
    let (node, block) = start_node(1).await;
    let root = Root::repeat_byte(1).to_string();
    let genesis = edit_genesis(&node, "genesis_validators_root", root).await;
    let count = AtomicUsize::new(0);
    // The first server proves the domain, and has nothing else.
    let first_url = start_proxy(&node, |path| {
        path.contains("_update").then(|| StatusCode::SERVICE_UNAVAILABLE.into_response())
    });
    let second_url = start_proxy(&node, move |path| {
        (path == GENESIS_PATH && count.fetch_add(1, Ordering::SeqCst) < 3)
            .then(|| genesis.clone().into_response())
    });
    let arguments = ["--api", &second_url.await, "--finalized-count=1", "--timeout=30"];
    let output = run_light_client(&first_url.await, block.root, &arguments).await;
    assert_success_without_forgery(output, "finalized ");
}

#[tokio::test]
async fn false_slot_duration_of_one_server_does_not_flood_another() {
    let (node, block) = start_node(1).await;
    let mut spec = node.get_json("/eth/v1/config/spec").await;
    spec["data"]["SLOT_DURATION_MS"] = json!("50");
    // The test's chain does not grow, so only a later clock keeps its head fresh.
    let genesis_time = node.config.genesis_time + 3600;
    let genesis = edit_genesis(&node, "genesis_time", genesis_time.to_string()).await;
    let (sender, mut poll_count) = watch::channel(0);
    let honest_url = start_proxy(&node, move |path| {
        sender.send_modify(|count| *count += usize::from(path.contains("optimistic")));
        (path == GENESIS_PATH).then(|| genesis.clone().into_response())
    });
    let lying_url = start_proxy(&node, move |path| {
        path.ends_with("/spec").then(|| Json(spec.clone()).into_response())
    });
    let arguments = ["--api", &lying_url.await];
    let mut command = create_client_command(&honest_url.await, block.root, &arguments);
    let start_time = Instant::now();
    let _client = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let fourth_poll = poll_count.wait_for(|count| *count >= 4);
    tokio::time::timeout(TEST_TIMEOUT, fourth_poll).await.unwrap().unwrap();
    assert!(start_time.elapsed() > 2 * node.config.get_slot_duration());
}

#[tokio::test]
async fn stale_server_is_polled_by_its_own_clock_whatever_another_claims() {
    let (node, _, root, _) = start_stale_server(&mut create_chain_builder(3000)).await;
    // The last two false clocks are behind the head, and at its slot.
    let cases = [(50, 3000), (60_000, 60_000), (60_000, 0), (60_000, 170 * 60)];
    let check_case = async |(slot_ms, age_seconds): (u64, u64)| {
        let mut spec = node.get_json("/eth/v1/config/spec").await;
        spec["data"]["SLOT_DURATION_MS"] = json!(slot_ms.to_string());
        let genesis_time = read_system_time().as_secs() - age_seconds;
        let genesis = edit_genesis(&node, "genesis_time", genesis_time.to_string()).await;
        let lying_url = start_proxy(&node, move |path| match path {
            GENESIS_PATH => Some(genesis.clone().into_response()),
            _ => path.ends_with("/spec").then(|| Json(spec.clone()).into_response()),
        });
        let (sender, mut poll_count) = watch::channel(0);
        let honest_url = start_proxy(&node, move |path| {
            sender.send_modify(|count| *count += usize::from(path.contains("optimistic")));
            None
        });
        let arguments = ["--api", &lying_url.await];
        let mut command = create_client_command(&honest_url.await, root, &arguments);
        let start_time = Instant::now();
        let _client = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let fifth_poll = poll_count.wait_for(|count| *count >= 5);
        // Four waits by the long slots would take 64 s.
        tokio::time::timeout(Duration::from_secs(40), fifth_poll).await.unwrap().unwrap();
        assert!(start_time.elapsed() > 3 * node.config.get_slot_duration(), "{slot_ms} ms");
    };
    join_all(cases.map(check_case)).await;
}

#[tokio::test]
async fn slow_clock_is_no_reason_to_poll_a_spare_server() {
    let (node, block) = start_node(1).await;
    let genesis_time = node.config.genesis_time + 3600;
    let path = save_config(&NetworkConfig { genesis_time, ..node.config.clone() });
    let (sender, mut poll_counts) = watch::channel([0, 0]);
    let urls = join_all([0, 1].map(|index| {
        let sender = sender.clone();
        start_proxy(&node, move |path| {
            sender.send_modify(|counts| counts[index] += usize::from(path.contains("optimistic")));
            None
        })
    }))
    .await;
    let arguments = ["--api", &urls[1], "--network", path.to_str().unwrap()];
    let mut command = create_client_command(&urls[0], block.root, &arguments);
    let _client = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let third_poll = poll_counts.wait_for(|counts| counts[0] >= 3);
    assert_eq!(tokio::time::timeout(TEST_TIMEOUT, third_poll).await.unwrap().unwrap()[1], 0);
}

#[tokio::test]
async fn slow_clock_does_not_reject_signed_updates() {
    let (node, block) = start_node(1).await;
    let genesis_time = node.config.genesis_time + 3600;
    let path = save_config(&NetworkConfig { genesis_time, ..node.config.clone() });
    let arguments = ["--network", path.to_str().unwrap(), "--finalized-count=1"];
    let output = run_light_client(node.client.get_url(), block.root, &arguments).await;
    assert_success_without_forgery(output, "finalized ");
}

#[tokio::test]
async fn clock_that_is_periods_behind_does_not_stop_the_client() {
    let (node, block) = start_node(3).await;
    let genesis_time = read_system_time().as_secs();
    let path = save_config(&NetworkConfig { genesis_time, ..node.config.clone() });
    let arguments = ["--network", path.to_str().unwrap(), "--slot=16400"];
    let output = run_light_client(node.client.get_url(), block.root, &arguments).await;
    assert_success_without_forgery(output, "verified slot=16400 ");
}

#[tokio::test]
async fn client_crosses_periods_whose_updates_finalize_none_of_their_blocks() {
    let last_slot = 3 * SLOTS_PER_PERIOD + 200;
    let mut builder = create_chain_builder(last_slot);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let stalled_slots = (192..3 * SLOTS_PER_PERIOD).step_by(64);
    let slots = (1..=170).chain(stalled_slots).chain(3 * SLOTS_PER_PERIOD..=last_slot);
    let trusted_root = node.extend_chain(&mut builder, slots)[63].root;
    node.archive();
    let update = node.client.get_updates(2, 1).await.unwrap().remove(0);
    assert!(update.finalized_header.beacon.slot < SLOTS_PER_PERIOD);
    let output = run_light_client(node.client.get_url(), trusted_root, &["--slot=24600"]).await;
    assert_success_without_forgery(output, "verified slot=24600 ");
}

#[tokio::test]
async fn signature_of_a_fork_with_its_own_committee_is_no_forgery() {
    let current_slot = 2 * SLOTS_PER_PERIOD + 200;
    let mut builder = create_chain_builder(current_slot);
    let mut fork_builder = builder.clone();
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let mut fork = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let sparse_slots = (192..2 * SLOTS_PER_PERIOD).step_by(64);
    let slots = (1..=170).chain(sparse_slots).chain(2 * SLOTS_PER_PERIOD..=current_slot);
    let trusted_root = node.extend_chain(&mut builder, slots)[63].root;
    node.archive();
    fork.extend_chain(&mut fork_builder, 1..=170);
    for slot in (200..current_slot).step_by(64).chain([current_slot]) {
        let options =
            BlockOptions { slot: Some(slot), sync_participation: 0.25, ..BlockOptions::default() };
        fork.add_block(&mut fork_builder, &options);
    }

    let bootstrap = node.client.get_bootstrap(trusted_root).await.unwrap();
    let mut follower = Follower::new(node.config.clone(), trusted_root, bootstrap).unwrap();
    let clock = FollowClock { current_slot, max_signature_slot: current_slot };
    while node.client.advance_follower(&mut follower, clock, |_| {}).await.unwrap() {}
    let result = fork.client.advance_follower(&mut follower, clock, |_| {}).await;
    assert!(
        matches!(&result, Err(FollowError::Request(error)) if error.to_string().contains("fork")),
        "{result:?}"
    );

    let url = start_proxy(&fork, |path| {
        path.contains("/updates?").then(|| StatusCode::SERVICE_UNAVAILABLE.into_response())
    });
    let busy_server = ApiClient::new(&url.await).unwrap();
    let error = busy_server.advance_follower(&mut follower, clock, |_| {}).await.unwrap_err();
    assert!(matches!(error, FollowError::Request(_)), "{error}");
    assert!(error.to_string().contains("signature is invalid"), "{error}");

    // A heal, or the failover of a proxy, changes the fork between any two requests.
    let (node_url, fork_url) = (node.client.get_url(), fork.client.get_url());
    let url_pairs = [[fork_url, node_url], [node_url, fork_url], [node_url, busy_server.get_url()]];
    for (urls, switch_index) in url_pairs.into_iter().flat_map(|it| [it; 4].into_iter().zip(1..)) {
        let (urls, count) = (urls.map(str::to_owned), Arc::new(AtomicUsize::new(0)));
        let answer_request = async move |request: Request| {
            let has_switched = count.fetch_add(1, Ordering::SeqCst) >= switch_index;
            forward_request(&urls[usize::from(has_switched)], request).await
        };
        let url = start_server(Router::new().fallback(answer_request)).await;
        let server = ApiClient::new(&url).unwrap();
        let result = server.advance_follower(&mut follower, clock, |_| {}).await;
        assert!(!matches!(result, Err(FollowError::Forgery(_))), "switch_index {switch_index}");
    }

    // A server that shows the client's committee has no such excuse.
    let update = Json(fork.get_json("/eth/v1/beacon/light_client/optimistic_update").await);
    let url = start_proxy(&node, move |path| {
        path.contains("optimistic").then(|| update.clone().into_response())
    });
    let forger = ApiClient::new(&url.await).unwrap();
    let result = forger.advance_follower(&mut follower, clock, |_| {}).await;
    assert!(matches!(result, Err(FollowError::Forgery(_))), "{result:?}");
}

#[tokio::test]
async fn forger_that_refuses_its_period_update_is_dropped() {
    let (node, block) = start_node(1).await;
    for route in ["optimistic_update", "finality_update"] {
        let mut update = node.get_json(&format!("/eth/v1/beacon/light_client/{route}")).await;
        update["data"]["sync_aggregate"]["sync_committee_bits"] =
            json!(format!("0x{}", "7f".repeat(64)));
        let url = start_proxy(&node, move |path| match path {
            _ if path.contains(route) => Some(Json(update.clone()).into_response()),
            _ => {
                path.contains("/updates?").then(|| StatusCode::SERVICE_UNAVAILABLE.into_response())
            }
        });
        let arguments = ["--finalized-count=9", "--timeout=10"];
        let output = run_light_client(&url.await, block.root, &arguments).await;
        assert_failure(output, "sent a forged update: the sync committee signature is invalid");
    }
}

#[tokio::test]
async fn timeout_ends_the_retries_of_a_404() {
    let (node, block) = start_node(1).await;
    let url = start_proxy(&node, |path| {
        path.contains("update").then(|| StatusCode::NOT_FOUND.into_response())
    });
    let arguments = ["--finalized-count=1", "--timeout=1"];
    assert_failure(run_light_client(&url.await, block.root, &arguments).await, "404");
}

#[tokio::test]
async fn missing_period_updates_do_not_stop_the_client() {
    // The first server has no period update. The second refuses a range, as a node that lags does.
    for (period_count, refused_text) in [(2, "/updates?"), (3, "start_period=0&count=2")] {
        let (node, block) = start_node(period_count).await;
        let url = start_proxy(&node, move |path| {
            path.contains(refused_text).then(|| StatusCode::SERVICE_UNAVAILABLE.into_response())
        });
        let arguments = ["--slot=8200", "--timeout=20"];
        let output = run_light_client(&url.await, block.root, &arguments).await;
        assert_success_without_forgery(output, "verified slot=8200 ");
    }
}

#[tokio::test]
async fn optimistic_header_needs_no_ancestors_while_under_two_thirds_sign() {
    let mut builder = create_chain_builder_with(190, GenesisOptions::create_version_1());
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let trusted_root = node.extend_chain(&mut builder, 1..=170)[63].root;
    let options = BlockOptions { sync_participation: 0.58, ..BlockOptions::default() };
    let blocks = Vec::from_iter((0..20).map(|_| node.add_block(&mut builder, &options)));
    node.archive();
    assert!(node.client.get_finality_update().await.unwrap().attested_header.beacon.slot < 180);

    let url = start_proxy(&node, |path| {
        path.contains("/headers/").then(|| StatusCode::TOO_MANY_REQUESTS.into_response())
    });
    let mut command = create_client_command(&url.await, trusted_root, &[]);
    let mut client = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(client.stdout.take().unwrap()).lines();
    let expected = format!("optimistic slot=189 root={}", blocks[18].root);
    let read_lines = async { while lines.next_line().await.unwrap().unwrap() != expected {} };
    tokio::time::timeout(TEST_TIMEOUT, read_lines).await.unwrap();
}

#[tokio::test]
async fn refusal_is_retried_unless_no_server_has_answered() {
    let (node, block) = start_node(1).await;
    let count = AtomicUsize::new(0);
    let url = start_proxy(&node, move |path| {
        (path.contains("update") && count.fetch_add(1, Ordering::SeqCst) < 3)
            .then(|| StatusCode::FORBIDDEN.into_response())
    });
    let output = run_light_client(&url.await, block.root, &["--finalized-count=1"]).await;
    assert_success_without_forgery(output, "finalized ");

    let url = start_server(Router::new().fallback(StatusCode::FORBIDDEN)).await;
    assert_failure(run_light_client(&url, block.root, &["--timeout=3600"]).await, "403");
}

#[tokio::test]
async fn concurrent_clients_share_a_state_file() {
    let (node, block) = start_node(1).await;
    let directory = tempfile::tempdir().unwrap();
    let option = format!("--state={}", directory.path().join("state").display());
    let arguments = [option.as_str(), "--finalized-count=0"];
    let run_clients = async |_| {
        for _ in 0..3 {
            let output = run_light_client(node.client.get_url(), block.root, &arguments).await;
            assert_success_without_forgery(output, "trusted ");
        }
    };
    // Another program is about to rename this file.
    let other_path = directory.path().join("state.tmp");
    std::fs::write(&other_path, "other").unwrap();
    join_all((0..4).map(run_clients)).await;
    assert_eq!(std::fs::read_to_string(other_path).unwrap(), "other");
}

/// Returns a node that stays at slot 170 of a chain at slot 3,000, the URL of a proxy that claims a
/// later `genesis_time` for it, the trusted root, and the number of polls of the proxy.
async fn start_stale_server(
    builder: &mut ChainBuilder,
) -> (TestNode, String, Root, watch::Receiver<usize>) {
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let root = node.extend_chain(builder, 1..=170)[63].root;
    node.archive();
    let genesis_time = node.config.genesis_time + 3000;
    let genesis = edit_genesis(&node, "genesis_time", genesis_time.to_string()).await;
    let (sender, poll_count) = watch::channel(0);
    let url = start_proxy(&node, move |path| {
        sender.send_modify(|count| *count += usize::from(path.contains("optimistic")));
        (path == GENESIS_PATH).then(|| genesis.clone().into_response())
    });
    let url = url.await;
    (node, url, root, poll_count)
}

#[tokio::test]
async fn false_clock_does_not_hide_staleness_beside_an_honest_server() {
    let (_stale_node, url, root, _) = start_stale_server(&mut create_chain_builder(3000)).await;
    let mut builder = create_chain_builder(3000);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, 1..=300);
    node.archive();
    let arguments = ["--api", node.client.get_url(), "--slot=200"];
    let output = run_light_client(&url, root, &arguments).await;
    assert_success_without_forgery(output, "verified slot=200 ");
}

#[tokio::test]
async fn only_server_cannot_hide_staleness_with_a_false_clock() {
    let mut builder = crate::trust::create_ledger_builder(3000, 2048);
    let (_node, url, root, mut poll_count) = start_stale_server(&mut builder).await;
    let mut command = create_client_command(&url, root, &[]);
    let mut client = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let third_poll = poll_count.wait_for(|count| *count >= 3);
    tokio::time::timeout(TEST_TIMEOUT, third_poll).await.unwrap().unwrap();
    client.start_kill().unwrap();
    let log = String::from_utf8(client.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(log.contains("stale"), "no warning of staleness: {log}");
}

/// Returns the checkpoint of a server that sends 40 chunks of `chunk_bytes`, one every 10 s.
async fn download_checkpoint(chunk_bytes: usize) -> Result<Vec<u8>, ClientError> {
    let create_body = async move || {
        Body::from_stream(futures::stream::iter(0..40).then(move |_| async move {
            tokio::time::sleep(Duration::from_secs(10)).await;
            Ok::<_, Infallible>(vec![0; chunk_bytes])
        }))
    };
    let url = start_server(Router::new().fallback(create_body)).await;
    ApiClient::new(&url).unwrap().get_checkpoint().await
}

#[tokio::test(start_paused = true)]
async fn download_times_out_only_without_progress() {
    // The paused clock jumps to the next timer without waiting for sockets, so this limits its speed.
    tokio::spawn(async {
        loop {
            std::thread::sleep(Duration::from_millis(1));
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });
    assert_eq!(download_checkpoint(1024).await.unwrap().len(), 40 * 1024);
    assert!(matches!(download_checkpoint(1).await, Err(ClientError::StreamTimeout)));
}
