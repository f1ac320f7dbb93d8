//! `history verify` on the directory of a node that has run, and the state archive.

use std::os::unix::fs::{MetadataExt, chown};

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
