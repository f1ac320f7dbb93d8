//! `cassowary light-client --from-slot`: its position file, its backlog and its windows of payloads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::response::IntoResponse;
use cassowary_state::{ChainBuilder, GenesisOptions};
use cassowary_types::read_system_time;
use parking_lot::Mutex;

use crate::fixture::{SEED, TestNode};
use crate::light_client::{assert_failure, read_last_line, run_light_client, start_node};
use crate::light_client_faults::start_proxy;

#[tokio::test]
async fn position_file_continues_from_another_root_only_on_its_own_network() {
    let (node, block) = start_node(1).await;
    let genesis_time = read_system_time().as_secs() - 170;
    let options = GenesisOptions {
        seed: SEED + 1,
        genesis_time,
        slot_duration_ms: 1000,
        ..Default::default()
    };
    let mut chain = ChainBuilder::with_options(&options);
    let mut other_node = TestNode::start(chain.get_config(), chain.get_anchor(), true).await;
    let other_root = other_node.extend_chain(&mut chain, 1..=170)[63].root;
    other_node.archive();
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let run_reader = async |node: &TestNode, root, to_slot| {
        let arguments =
            ["--from-slot=1", "--to-slot", to_slot, "--position-file", path.to_str().unwrap()];
        run_light_client(node.client.get_url(), root, &arguments).await
    };
    read_last_line(run_reader(&node, block.root, "9").await);
    assert_failure(run_reader(&other_node, other_root, "9").await, "another network");
    let output = run_reader(&node, node.chain.get_finalized().root, "70").await;
    assert!(output.status.success() && output.stdout.starts_with(b"verified slot=10 "));
    assert_failure(run_reader(&other_node, other_root, "80").await, "another network");

    // A second launch of one genesis state has the same root, and other blocks.
    let root = node.chain.get_finalized().root;
    let mut position: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    position["chain"]["blocks"][1][1] = other_root.to_string().into();
    std::fs::write(&path, position.to_string()).unwrap();
    assert_failure(run_reader(&node, root, "80").await, "another network");
}

#[tokio::test]
async fn reader_follows_the_chain_before_its_backlog_and_proves_that_from_its_trusted_root() {
    let (node, block) = start_node(1).await;
    let paths = Arc::new(Mutex::new(Vec::new()));
    let proxy_paths = paths.clone();
    let url = start_proxy(&node, move |path| {
        proxy_paths.lock().push(path.to_owned());
        None
    });
    let arguments = ["--from-slot=0", "--to-slot=70"];
    read_last_line(run_light_client(&url.await, block.root, &arguments).await);
    let paths = paths.lock();
    let find_index = |text| paths.iter().position(|path| path.contains(text)).unwrap();
    assert!(find_index("/updates?") < find_index("/history?"), "{paths:?}");
    assert!(paths[find_index("/history?")].ends_with(&block.root.to_string()));
}

#[tokio::test]
async fn payloads_arrive_through_a_round_robin_proxy_with_a_node_on_another_fork() {
    let (node, block) = start_node(1).await;
    let other_envelope = block.envelope.encode();
    // The two requests of a window can arrive in either order, and count as if they did not.
    let counts = [AtomicUsize::new(0), AtomicUsize::new(0)];
    let url = start_proxy(&node, move |path| {
        let index = ["envelopes/5", "envelopes/6"].iter().position(|it| path.ends_with(it))?;
        let own_count = counts[index].fetch_add(1, Ordering::SeqCst);
        let other_count = counts[1 - index].load(Ordering::SeqCst);
        (index == 0 && own_count <= other_count).then(|| other_envelope.clone().into_response())
    });
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_str().unwrap();
    let arguments = ["--from-slot=5", "--to-slot=6", "--timeout=10", "--payload-dir", path];
    read_last_line(run_light_client(&url.await, block.root, &arguments).await);
    assert_eq!(directory.path().read_dir().unwrap().count(), 2);
}

#[tokio::test]
async fn forged_payload_drops_its_server_wherever_it_is_in_a_window() {
    let (node, block) = start_node(1).await;
    let envelope = node.client.get_envelope("6".parse().unwrap()).await.unwrap().encode();
    let count = AtomicUsize::new(0);
    let url = start_proxy(&node, move |path| {
        (path.ends_with("envelopes/6") && count.fetch_add(1, Ordering::SeqCst) == 0)
            .then(|| [&envelope[..], b"!"].concat().into_response())
    });
    let directory = tempfile::tempdir().unwrap();
    let (path, honest_url) = (directory.path().to_str().unwrap(), node.client.get_url());
    let arguments = ["--from-slot=5", "--to-slot=6", "--api", honest_url, "--payload-dir", path];
    let output = run_light_client(&url.await, block.root, &arguments).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("forged payload"));
    assert!(read_last_line(output).starts_with("verified slot=6 "));
}
