//! Exports of a checkpoint, and joins from a source that fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use cassowary_api::schema::{NodeState, Status};
use cassowary_api::{BlockId, CHECKSUM_HEADER};
use cassowary_types::hash::hash_parts;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::fixture::{DEAD_URL, RunningNode, Workspace, read_log_until};

const EXPORT_FILE: &str = "export.ssz";
const EPOCH_OFFSET: usize = 16;

/// Returns a node that has finalized, and the checkpoint that it has exported to `EXPORT_FILE`.
async fn export_checkpoint(workspace: &Workspace) -> (RunningNode, String) {
    let mut node = workspace.start_node("node-0", "").await;
    node.wait_for_status(|status| status.finalized.is_some_and(|it| it.epoch > 0)).await;
    let arguments =
        format!("checkpoint export --api {} --output {EXPORT_FILE}", node.client.get_url());
    let output = workspace.create_command(&arguments).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    (node, String::from_utf8(output.stdout).unwrap())
}

/// Returns the URL of a server that is busy for its first `busy_count` requests, and its request count.
async fn start_source(body: Vec<u8>, busy_count: usize) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, request_count) = (listener.local_addr().unwrap(), Arc::<AtomicUsize>::default());
    let server_count = Arc::clone(&request_count);
    let answer = async move || match server_count.fetch_add(1, Ordering::SeqCst) < busy_count {
        true => Err(StatusCode::SERVICE_UNAVAILABLE),
        false => Ok(([(CHECKSUM_HEADER, hash_parts(&[&body]).to_string())], body)),
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    (url.to_string(), request_count)
}

fn has_finalized_anchor(status: &Status) -> bool {
    status.history.anchor_slot > Some(0)
}

#[tokio::test]
async fn failed_export_keeps_the_previous_file() {
    let workspace = Workspace::create().await;
    let (url, _) =
        start_source(std::fs::read(workspace.get_path("net/genesis.ssz")).unwrap(), 0).await;
    let path = workspace.get_path(EXPORT_FILE);
    std::fs::write(&path, "previous").unwrap();
    // The limit on the size of files fails the write as a full disk does.
    let script = format!(
        "trap '' XFSZ; ulimit -f 1; exec \"$0\" checkpoint export --api {url} --output \"$1\""
    );
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_cassowary")]).arg(&path);
    let log = String::from_utf8(command.output().await.unwrap().stderr).unwrap();
    assert!(log.contains("cannot write"), "{log}");
    assert!(std::fs::read(path).unwrap() == b"previous");
}

#[tokio::test]
async fn joiner_outlasts_a_busy_dead_or_forging_source() {
    let workspace = Workspace::create().await;
    let (holder, checkpoint) = export_checkpoint(&workspace).await;
    let bytes = std::fs::read(workspace.get_path(EXPORT_FILE)).unwrap();
    let mut forged_bytes = bytes.clone();
    *forged_bytes.last_mut().unwrap() ^= 1;
    let with_peer = format!("--checkpoint {checkpoint} --peer {}", holder.address);
    for (name, url, options) in [
        ("busy", start_source(bytes.clone(), 2).await.0, ""),
        (
            "busy-without-peer",
            start_source(bytes, 2).await.0,
            &format!("--checkpoint {checkpoint}"),
        ),
        ("dead", DEAD_URL.into(), &with_peer),
        ("forging", start_source(forged_bytes, 0).await.0, &with_peer),
    ] {
        let options = format!("--checkpoint-url {url} {options}");
        workspace.start_node(name, &options).await.wait_for_status(has_finalized_anchor).await;
    }
}

#[tokio::test]
async fn joiner_turns_to_its_peers_during_an_endless_download() {
    let workspace = Workspace::create().await;
    let (holder, checkpoint) = export_checkpoint(&workspace).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, peer) = (listener.local_addr().unwrap(), &holder.address);
    tokio::spawn(async move {
        let mut stream = listener.accept().await?.0;
        _ = stream.read(&mut [0; 4096]).await?;
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 9000000\r\n\r\n").await?;
        for _ in 0..9000 {
            stream.write_all(&[0; 1000]).await?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        std::io::Result::Ok(())
    });
    let options = format!("--checkpoint-url {url} --checkpoint {checkpoint} --peer {peer}");
    let mut joiner = workspace.start_node("joiner", &options).await;
    read_log_until(&mut joiner.log, "is still incomplete").await;
    joiner.wait_for_status(has_finalized_anchor).await;
}

#[tokio::test]
async fn retired_url_does_not_keep_a_wiped_node_from_its_fallback() {
    let workspace = Workspace::create().await;
    let (mut node, _) = export_checkpoint(&workspace).await;
    node.process.kill().await.unwrap();
    std::fs::remove_dir_all(workspace.get_path("node-0")).unwrap();
    let mut node = workspace.start_node("node-0", "").await;
    let line = read_log_until(&mut node.log, "downloading the checkpoint").await;
    node.process.kill().await.unwrap();

    let (floor, peer) =
        (line["checkpoint"].as_str().unwrap(), workspace.start_node("peer", "").await);
    let options =
        format!("--checkpoint {floor} --checkpoint-url {DEAD_URL} --peer {}", peer.address);
    let mut node = workspace.start_node("node-0", &options).await;
    read_log_until(&mut node.log, "importing blocks from an older trusted checkpoint").await;
}

#[tokio::test]
async fn file_of_the_first_join_does_not_refuse_a_later_checkpoint() {
    let workspace = Workspace::create().await;
    let (mut holder, _) = export_checkpoint(&workspace).await;
    let file_option = format!("--checkpoint-file {EXPORT_FILE}");
    let mut joiner = workspace.start_node("joiner", &file_option).await;
    let first_slot = joiner.wait_for_status(has_finalized_anchor).await.history.anchor_slot;
    joiner.process.kill().await.unwrap();

    let later =
        holder.wait_for_status(|status| status.history.anchor_slot > first_slot).await.finalized;
    let options =
        format!("{file_option} --checkpoint {} --peer {}", later.unwrap(), holder.address);
    let mut joiner = workspace.start_node("joiner", &options).await;
    joiner.wait_for_status(|status| status.stored_finalized >= later).await;
}

#[tokio::test]
async fn wiped_node_reports_its_validators_and_takes_its_floor_from_the_file() {
    let workspace = Workspace::create().await;
    let (mut node, _) = export_checkpoint(&workspace).await;
    node.process.kill().await.unwrap();
    std::fs::remove_dir_all(workspace.get_path("node-0")).unwrap();

    let (url, request_count) = start_source(Vec::new(), 0).await;
    let mut node = workspace.start_node("node-0", &format!("--checkpoint-url {url}")).await;
    let status = node.wait_for_status(|_| true).await;
    assert_eq!(status.readiness.state, NodeState::WaitingForCheckpoint);
    assert_eq!((status.validators.count, status.validators.not_signing_count), (64, 64));
    node.process.kill().await.unwrap();
    assert_eq!(request_count.load(Ordering::SeqCst), 0);

    let mut node =
        workspace.start_node("node-0", &format!("--checkpoint-file {EXPORT_FILE}")).await;
    node.wait_for_status(has_finalized_anchor).await;
}

#[tokio::test]
async fn truncated_download_does_not_replace_an_export() {
    let workspace = Workspace::create().await;
    let anchor = std::fs::read(workspace.get_path("net/genesis.ssz")).unwrap();
    let (url, _) = start_source(anchor[..anchor.len() - 1].to_vec(), 0).await;
    std::fs::write(workspace.get_path(EXPORT_FILE), &anchor).unwrap();
    let arguments = format!("checkpoint export --api {url} --output {EXPORT_FILE}");
    let log = workspace.run_to_failure(&arguments).await;
    assert!(log.contains("invalid anchor"), "{log}");
    assert!(std::fs::read(workspace.get_path(EXPORT_FILE)).unwrap() == anchor);
}

#[tokio::test]
async fn file_with_a_damaged_epoch_is_refused_and_an_intact_one_then_joins() {
    let workspace = Workspace::create().await;
    let (_holder, checkpoint) = export_checkpoint(&workspace).await;
    let mut bytes = std::fs::read(workspace.get_path(EXPORT_FILE)).unwrap();
    bytes[EPOCH_OFFSET] += 1;
    std::fs::write(workspace.get_path("damaged.ssz"), bytes).unwrap();
    let mut joiner = workspace.start_node("joiner", "--checkpoint-file damaged.ssz").await;
    read_log_until(&mut joiner.log, "so the file may be damaged").await;
    assert!(!joiner.process.wait().await.unwrap().success());

    let mut joiner =
        workspace.start_node("joiner", &format!("--checkpoint-file {EXPORT_FILE}")).await;
    let status = joiner.wait_for_status(has_finalized_anchor).await;
    let slot = status.history.anchor_slot.unwrap();
    let root = joiner.client.get_header(BlockId::Slot(slot)).await.unwrap().root;
    assert_eq!(format!("{root}:{}", slot.div_ceil(32)), checkpoint.trim());
}

#[tokio::test]
async fn damaged_download_does_not_replace_an_export() {
    let workspace = Workspace::create().await;
    let (holder, _) = export_checkpoint(&workspace).await;
    let anchor = std::fs::read(workspace.get_path(EXPORT_FILE)).unwrap();
    let status = serde_json::json!({ "data": holder.client.get_status().await.unwrap() });
    for (offset, expected) in [
        (EPOCH_OFFSET + 1, "status does not confirm"),
        (EPOCH_OFFSET + 8, "anchor block root"),
        (anchor.len() / 2, "anchor state root"),
    ] {
        let (mut body, status) = (anchor.clone(), status.to_string());
        body[offset] ^= 1;
        let router = axum::Router::new()
            .route("/cassowary/v1/status", axum::routing::get(async || status))
            .fallback(async || body);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = listener.local_addr().unwrap();
        tokio::spawn(axum::serve(listener, router).into_future());
        let arguments = format!("checkpoint export --api {url} --output {EXPORT_FILE}");
        let log = workspace.run_to_failure(&arguments).await;
        assert!(log.contains(expected), "{log}");
        assert!(std::fs::read(workspace.get_path(EXPORT_FILE)).unwrap() == anchor);
    }
}

#[tokio::test]
async fn damaged_epoch_from_a_url_is_not_stored() {
    let workspace = Workspace::create().await;
    let mut bytes = std::fs::read(workspace.get_path("net/genesis.ssz")).unwrap();
    bytes[EPOCH_OFFSET] += 1;
    let (url, request_count) = start_source(bytes, 0).await;
    let mut joiner = workspace.start_node("joiner", &format!("--checkpoint-url {url}")).await;
    let status = joiner
        .wait_for_status(|it| has_finalized_anchor(it) || request_count.load(Ordering::SeqCst) > 1)
        .await;
    assert!(!has_finalized_anchor(&status));
}

#[tokio::test]
async fn checkpoint_url_needs_certificates_only_at_a_start_that_uses_it() {
    let workspace = Workspace::create().await;
    let (mut node, _) = export_checkpoint(&workspace).await;
    node.process.kill().await.unwrap();
    for (directories, expected_text) in [
        ("--keys-dir net/keys/node-0 --data-dir node-0", "synced"),
        ("--keys-dir new-keys --data-dir new-data", "CA certificates"),
    ] {
        let mut command = workspace.create_command(&format!(
            "node --network net/network.toml {directories} --log-format json --listen 127.0.0.1:0 \
             --api 127.0.0.1:0 --checkpoint-url https://127.0.0.1:1"
        ));
        command.env("SSL_CERT_FILE", "absent").env("SSL_CERT_DIR", "absent");
        let mut process = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
        read_log_until(&mut BufReader::new(process.stderr.take().unwrap()).lines(), expected_text)
            .await;
    }
}
