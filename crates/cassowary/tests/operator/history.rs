//! `history verify` on the directory of a node that has run, and the state archive.

use std::collections::BTreeMap;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::PathBuf;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, BufReader};

use crate::fixture::Workspace;

#[tokio::test]
async fn files_that_verify_creates_belong_to_the_owner_of_the_directory() {
    let workspace = Workspace::create().await;
    let mut node = workspace.start_node("node-0", "").await;
    node.wait_for_status(|status| status.history.anchor_slot.is_some()).await;
    node.process.kill().await.unwrap();

    let directory = workspace.get_path("node-0/history");
    let list_paths = || directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    // Only root can give the directory to another user, and only root can then open it.
    let user_id = rustix::process::geteuid().as_raw().max(1);
    for path in list_paths().chain([directory.clone()]) {
        chown(path, Some(user_id), None).unwrap();
    }
    std::fs::remove_file(directory.join("manifest-0")).unwrap();
    workspace.create_command("history verify --data-dir node-0").output().await.unwrap();
    assert!(directory.join("manifest-0").exists());
    for path in list_paths() {
        assert_eq!(path.metadata().unwrap().uid(), user_id, "{}", path.display());
    }
}

#[tokio::test]
async fn state_archive_needs_the_genesis_file_and_serves_old_slots() {
    let workspace = Workspace::create_with("--nodes 1 --slot-ms 50 --genesis-delay 0").await;
    let paths = ["net/genesis.ssz", "net/moved.ssz"].map(|name| workspace.get_path(name));
    std::fs::rename(&paths[0], &paths[1]).unwrap();
    let arguments = "node --network net/network.toml --keys-dir net/keys/node-0 --data-dir node-0 \
                     --listen 127.0.0.1:0 --api 127.0.0.1:0 --state-archive";
    let log = workspace.run_to_failure(arguments).await;
    assert!(log.contains("--state-archive needs the genesis file net/genesis.ssz"), "{log}");
    std::fs::rename(&paths[1], &paths[0]).unwrap();

    let mut node = workspace.start_node("node-0", "--state-archive").await;
    node.wait_for_status(|status| status.history.anchor_slot > Some(64)).await;
    let url = format!("{}/eth/v1/beacon/states/40/committees?slot=40", node.client.get_url());
    assert_eq!(reqwest::get(url).await.unwrap().status(), 200);
}

#[tokio::test]
async fn blocks_promise_a_share_unless_it_is_below_that_of_the_stake() {
    for (options, expected_digit) in [("", '0'), ("--history-share 0.5", '1')] {
        let workspace = Workspace::create_with("--nodes 1 --slot-ms 50 --genesis-delay 0").await;
        let mut node = workspace.start_node("node-0", options).await;
        node.wait_for_status(|status| status.history.anchor_slot > Some(0)).await;
        let url = format!("{}/eth/v2/beacon/blocks/head", node.client.get_url());
        let block: serde_json::Value = reqwest::get(url).await.unwrap().json().await.unwrap();
        let graffiti = block["data"]["message"]["body"]["graffiti"].as_str().unwrap();
        assert!(graffiti.ends_with(expected_digit), "{options}: {graffiti}");
    }
}

#[tokio::test]
async fn only_a_forced_option_warns_of_a_deletion_and_lowers_the_share_of_a_staker() {
    let workspace = Workspace::create_with("--nodes 1 --slot-ms 50 --genesis-delay 0").await;
    let arguments = "--log-format json node --network net/network.toml --keys-dir net/keys/node-0 \
                     --data-dir node-0 --listen 127.0.0.1:0 --api 127.0.0.1:0";
    let find_warning = async |options: &str| {
        let mut command = workspace.create_command(&format!("{arguments} {options}"));
        let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
        let (mut log, mut warning) = (BufReader::new(process.stderr.take().unwrap()).lines(), None);
        while let line = log.next_line().await.unwrap().expect("the node has exited")
            && !line.contains("started the node")
        {
            warning = warning.or(line.contains("is lowered").then_some(line));
        }
        process.kill().await.unwrap();
        warning
    };
    assert_eq!(find_warning("--payload-retention 64 --block-retention force:0").await, None);
    let mut node = workspace.start_node("node-0", "").await;
    node.wait_for_status(|it| it.history.anchor_slot > Some(0) && it.history.share_complete).await;
    node.process.kill().await.unwrap();

    let log = workspace.run_to_failure(&format!("{arguments} --history-share 0.5")).await;
    assert!(log.contains("`force:0.5` lowers it") && !log.contains("disk operation"), "{log}");
    assert_eq!(find_warning("--payload-retention 32").await, None);
    let warning = find_warning("--history-share force:0.5").await.unwrap();
    assert!(warning.contains("--history-share is lowered from 1 to 0.5"), "{warning}");
}

/// Returns the line of `history verify` that counts the items of `data_directory`. It must find no new damage, but
/// `copy_anchor` has lost the record of the unfinished period, which no archive has.
async fn count_items(workspace: &Workspace, data_directory: &str) -> String {
    let arguments = format!("history verify --data-dir {data_directory}");
    let output = workspace.create_command(&arguments).output().await.unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    match data_directory {
        "copy" => assert!(log.contains("error: 1 items are still lost to earlier damage"), "{log}"),
        _ => assert!(output.status.success(), "{log}"),
    }
    let output = String::from_utf8(output.stdout).unwrap();
    output.lines().find(|line| line.starts_with("verified: ")).unwrap().into()
}

/// Creates the data directory `target` with the anchor of `source`, and none of its history.
fn copy_anchor(workspace: &Workspace, source: &str, target: &str) {
    let [source, target] = [source, target].map(|it| workspace.get_path(it).join("history"));
    std::fs::create_dir_all(&target).unwrap();
    for name in ["anchor-0", "anchor-1", "keys"] {
        std::fs::copy(source.join(name), target.join(name)).unwrap();
    }
}

#[tokio::test]
async fn import_of_an_export_restores_lost_history() {
    let workspace = Workspace::create().await;
    let options = "--cache-dir cache --validators 64 --history-slots 8500 --history-gap-slots 7680";
    let output = workspace.run_to_success(&format!("generate {options}")).await;
    let generated = output.lines().find_map(|line| line.strip_prefix("directory: ")).unwrap();
    let source = format!("{generated}/data");
    let export = format!("history export --data-dir {source} --output-dir files");
    assert!(workspace.run_to_success(&export).await.contains("blocks of 32 of 32 chunks"));
    assert!(workspace.run_to_success(&export).await.starts_with("period 0: kept"));
    let log = workspace.run_to_failure(&format!("{export} --first-period 1")).await;
    assert!(log.contains("period 1 has not ended"), "{log}");

    copy_anchor(&workspace, &source, "copy");
    std::fs::write(workspace.get_path("files/notes.history"), "not a period file").unwrap();
    let log = workspace.run_to_failure("history import --data-dir copy files").await;
    assert!(log.contains("notes.history: it does not start as a file of"), "{log}");
    assert!(count_items(&workspace, "copy").await.starts_with("verified: 32 chunks"));
    let import = "history import --data-dir copy files/period-00000.history";
    let output = workspace.create_command(import).output().await.unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().contains("added 0 chunks with blocks"));
    let import = format!("history import --data-dir {source} files/period-00000.history");
    assert!(workspace.run_to_success(&import).await.contains("added 0 chunks with blocks"));
}

#[tokio::test]
async fn history_across_an_upgrade_is_verified_exported_and_imported() {
    let workspace = Workspace::create().await;
    let options = "--cache-dir cache --validators 64 --history-slots 16500 --upgrade-epoch 256";
    let output = workspace.run_to_success(&format!("generate {options}")).await;
    let generated = output.lines().find_map(|line| line.strip_prefix("directory: ")).unwrap();
    let source = format!("{generated}/data");
    assert!(count_items(&workspace, &source).await.starts_with("verified: 65 chunks"));

    workspace
        .run_to_success(&format!("history export --data-dir {source} --output-dir files"))
        .await;
    copy_anchor(&workspace, &source, "copy");
    let log = workspace.run_to_failure("history import --data-dir copy files").await;
    assert!(log.contains("error: 1 errors") && log.contains("skipped 1 payloads"), "{log}");
    assert!(count_items(&workspace, "copy").await.starts_with("verified: 64 chunks"));

    // The same network's file, from before the upgrade was scheduled.
    let output = workspace
        .run_to_success("generate --cache-dir old --validators 64 --history-slots 64")
        .await;
    let old = output.lines().find_map(|line| line.strip_prefix("directory: ")).unwrap();
    let [old_path, path] =
        [&format!("{old}/data"), "copy"].map(|it| workspace.get_path(it).join("history/keys"));
    let bytes = std::fs::read(&path).unwrap();
    std::fs::copy(old_path, &path).unwrap();
    let log = workspace.run_to_failure("history verify --data-dir copy").await;
    assert!(log.contains("the history file keys is invalid"), "{log}");
    std::fs::write(path, bytes).unwrap();
    let output =
        workspace.run_to_success("history export --data-dir copy --output-dir again").await;
    assert_eq!(output.matches("blocks of 32 of 32 chunks").count(), 2, "{output}");
}

#[tokio::test]
async fn light_client_reads_every_payload_from_a_joiner_that_keeps_none() {
    let workspace = Workspace::create_with("--nodes 1 --slot-ms 50 --genesis-delay 0").await;
    let mut holder = workspace.start_node("node-0", "").await;
    let status = holder.wait_for_status(|status| status.history.anchor_slot > Some(96)).await;
    let checkpoint = status.stored_finalized.unwrap();
    let options = format!(
        "--peer {} --checkpoint {checkpoint} --history-share 0 --payload-retention 0",
        holder.address
    );
    let mut joiner = workspace.start_node("joiner", &options).await;
    joiner.wait_for_status(|status| status.history.complete).await;

    let mut payloads = Vec::new();
    for (node, directory) in [(&holder, "expected"), (&joiner, "actual")] {
        let (url, root) = (node.client.get_url(), checkpoint.root);
        let options = format!("--from-slot 1 --to-slot 64 --payload-dir {directory}");
        workspace
            .run_to_success(&format!("light-client --api {url} --trusted-root {root} {options}"))
            .await;
        let paths = workspace.get_path(directory).read_dir().unwrap().map(|it| it.unwrap().path());
        let read_file =
            |path: PathBuf| (path.file_name().unwrap().to_owned(), std::fs::read(path).unwrap());
        payloads.push(BTreeMap::from_iter(paths.map(read_file)));
    }
    assert!(!payloads[0].is_empty() && payloads[0] == payloads[1]);
    let metrics = String::from_utf8(joiner.client.get_bytes("/metrics").await.unwrap()).unwrap();
    assert!(metrics.contains(r#"cassowary_history_reads_total{outcome="fetched"}"#));
}

#[tokio::test]
async fn share_is_complete_only_on_a_node_that_knows_the_finalized_chain() {
    let workspace = Workspace::create_with("--nodes 2 --slot-ms 100 --genesis-delay 0").await;
    let mut node = workspace.start_node("joiner", "").await;
    node.wait_for_status(|status| status.history.share == "0.015625").await;
    let start_slot = node.wait_for_status(|status| status.history.complete).await.clock_slot;
    let status = node
        .wait_for_status(|it| it.history.share_complete || it.clock_slot > start_slot + 16)
        .await;
    assert!(!status.history.share_complete, "{status:?}");

    let options = format!("--peer {}", node.address);
    let first_validator = workspace.start_node("node-0", &options).await;
    let _processes = (first_validator, workspace.start_node("node-1", &options).await);
    let status = node.wait_for_status(|status| status.history.share_complete).await;
    assert!(status.synced, "{status:?}");
}
