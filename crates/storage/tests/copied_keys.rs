//! Which file operations make a signing record suspect.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;

use cassowary_storage::{
    KeyStore, LastCurrent, ReportFence, ValidatorKey, create_marker_directory, write_consent,
};
use cassowary_types::{NETWORK_FORMAT_VERSION, NetworkConfig, Root, SecretKey, SignatureScheme};

/// Until its `exec`, a child process holds the directory locks of every other test.
static CHILD_PROCESS_LOCK: Mutex<()> = Mutex::new(());

fn create_config() -> NetworkConfig {
    NetworkConfig {
        format_version: NETWORK_FORMAT_VERSION,
        signature_scheme: SignatureScheme::StandIn,
        genesis_time: 0,
        slot_duration_ms: 250,
        genesis_block_root: Root::repeat_byte(1),
        genesis_validators_root: Root::repeat_byte(2),
        boot_nodes: Vec::new(),
        schedule: Default::default(),
    }
}

/// Runs `script` in a directory in which `backup_script` has earlier made `backup` from `keys`, and returns
/// whether the key in `keys` is then suspect. With `is_rebooted`, the markers are lost before that start.
fn detect_copy_after(backup_script: &str, script: &str, is_rebooted: bool) -> bool {
    let _guard = CHILD_PROCESS_LOCK.lock().unwrap();
    let config = create_config();
    let directory = tempfile::tempdir().unwrap();
    let node_path = directory.path().join("node");
    let path = node_path.join("keys");
    let run_script = |script: &str| {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&node_path).status();
        assert!(status.unwrap().success(), "{script}");
    };
    let sign_block = |slot| {
        let mut store = KeyStore::open_directory(&path, &config).unwrap().validators;
        store.commit_fence(None).unwrap();
        store.end_fences(|_| Some(0));
        assert!(store.claim_block(slot));
        store.commit_record().unwrap();
    };
    let key = ValidatorKey { index: 0, secret_key: SecretKey(Root::repeat_byte(1)) };
    KeyStore::create_directory(&path, &config, vec![key], 0).unwrap();
    let marker_path =
        create_marker_directory(&path.canonicalize().unwrap(), config.genesis_block_root);
    let remove_markers = || std::fs::remove_dir_all(marker_path.as_ref().unwrap()).unwrap();
    sign_block(1);
    run_script(backup_script);
    (2..4).for_each(sign_block);
    std::thread::sleep(Duration::from_millis(150));
    run_script(script);
    if is_rebooted {
        remove_markers();
    }
    let store = KeyStore::open_directory(&path, &config).unwrap();
    remove_markers();
    store.validators.get_vote_bounds(0).unwrap().is_suspect
}

#[test]
fn a_record_counts_as_a_copy_after_a_restore_by_any_file_tool_and_only_then() {
    for (script, is_restore) in [
        ("cp backup/* keys", true),
        ("cp -a backup/* keys", true),
        ("rm -r keys; cp -r backup keys", true),
        ("rm -r keys; cp -a backup keys", true),
        ("rm -r keys; mv backup keys", true),
        ("tar cC backup . | tar xC keys", true),
        ("for name in $(ls backup); do cat backup/$name > keys/$name; done", true),
        ("rm keys/signing_record.*", true),
        ("touch -d 2000-01-01 keys/signing_record.*", true),
        ("true", false),
        ("cp -a keys other; tar cf other.tar keys", false),
        ("sed -i s/x/x/ keys/validator_keys.json", false),
        ("cp -a keys other; chmod 700 . keys; touch node.pid", false),
        ("mv keys old; mv old keys", false),
        ("rm keys/node_key", false),
    ] {
        for is_rebooted in [true, false] {
            let is_copy = detect_copy_after("cp -a keys backup", script, is_rebooted);
            assert_eq!(is_copy, is_restore, "{script}, {is_rebooted}");
        }
    }
}

#[test]
fn return_to_the_original_directory_after_the_use_of_a_copy_is_detected_in_the_same_boot() {
    let scripts = ("mv keys backup; cp -a backup keys", "rm -r keys; mv backup keys");
    assert!(detect_copy_after(scripts.0, scripts.1, false));
}

#[test]
fn running_node_reads_the_consent_and_keeps_its_marker_after_their_directory_was_deleted() {
    let _guard = CHILD_PROCESS_LOCK.lock().unwrap();
    let (config, directory) = (create_config(), tempfile::tempdir().unwrap());
    let path = directory.path().canonicalize().unwrap();
    let create_markers = || create_marker_directory(&path, config.genesis_block_root).unwrap();
    let mut store = KeyStore::open_directory(&path, &config).unwrap();
    store.node.commit_fence(ReportFence::default()).unwrap();

    std::fs::remove_dir_all(create_markers()).unwrap();
    write_consent(&create_markers()).unwrap();
    assert_eq!([(); 2].map(|()| store.node.take_consent()), [true, false]);

    std::fs::remove_dir_all(create_markers()).unwrap();
    store.node.set_last_current(LastCurrent::default()).unwrap();
    drop(store);
    let is_current = KeyStore::open_directory(&path, &config).unwrap().node.is_current();
    std::fs::remove_dir_all(create_markers()).unwrap();
    assert!(is_current);
}
