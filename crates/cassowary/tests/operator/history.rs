//! `history verify` on the directory of a node that has run.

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
