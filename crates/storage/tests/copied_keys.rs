//! Which file tools make a keys directory count as a copy.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use cassowary_storage::{KeyStore, LastCurrent};
use cassowary_types::{Checkpoint, NETWORK_FORMAT_VERSION, NetworkConfig, Root, SignatureScheme};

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
/// whether `keys` then counts as a copy. Without `has_stamps`, both are as release 0.3.0 leaves them.
fn detect_copy_after(backup_script: &str, script: &str, has_stamps: bool) -> bool {
    let _guard = CHILD_PROCESS_LOCK.lock().unwrap();
    let config = create_config();
    let directory = tempfile::tempdir().unwrap();
    let node_path = directory.path().join("node");
    let path = node_path.join("keys");
    let run_script = |script: &str| {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&node_path).status();
        assert!(status.unwrap().success(), "{script}");
    };
    let raise_floor = |epoch| {
        let mut store = KeyStore::open_directory(&path, &config).unwrap();
        let (slot, limits) =
            (config.get_slot_at(UNIX_EPOCH.elapsed().unwrap()), Default::default());
        let last_current = LastCurrent { slot, head_slot: slot, head_root: Root::ZERO, limits };
        store.record_current(last_current, Duration::ZERO).unwrap();
        store.reserve_slot(slot);
        store.raise_finality_floor(Checkpoint { epoch, root: Root::repeat_byte(3) }).unwrap();
        if !has_stamps {
            store.downgrade_record().unwrap();
        }
    };
    KeyStore::create_directory(&path, &config, Vec::new(), 0).unwrap();
    if !has_stamps {
        std::thread::sleep(Duration::from_millis(2100));
    }
    raise_floor(1);
    run_script(backup_script);
    (2..4).for_each(raise_floor);
    std::thread::sleep(Duration::from_millis(150));
    run_script(script);
    KeyStore::open_directory(&path, &config).unwrap().is_copied()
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
        // Release 0.3.0 writes no `last_current`.
        ("rm -r keys backup/last_current; cp -r backup keys; sleep 2.1", true),
        // A second start finds the empty one that the first has created.
        ("rm -r keys; cp -r backup keys; sleep 2.1; : > keys/last_current", true),
        ("rm -r keys; cp -r backup keys; rm keys/[ls]*; sleep 2.1; cp backup/[ls]* keys", true),
        ("true", false),
        ("cp -a keys other; tar cf other.tar keys", false),
        ("sed -i s/x/x/ keys/validator_keys.json", false),
        ("cp -a keys other; chmod 700 . keys; touch node.pid", false),
        ("mv keys old; mv old keys", false),
        ("sleep 2.5", false),
    ] {
        for has_stamps in [true, false] {
            let is_copy = detect_copy_after("cp -a keys backup", script, has_stamps);
            assert_eq!(is_copy, is_restore, "{script}, {has_stamps}");
        }
    }
}

/// The files are those of a node that has been stopped meanwhile.
#[test]
#[should_panic(expected = "the rollback is not detected")]
fn return_to_the_original_directory_after_the_use_of_a_copy_is_detected() {
    let is_copy =
        detect_copy_after("mv keys backup; cp -a backup keys", "rm -r keys; mv backup keys", true);
    assert!(is_copy, "the rollback is not detected");
}

#[test]
fn backup_without_a_stamp_is_a_copy_whichever_files_it_overwrites() {
    for script in [
        "sleep 2.5; cp backup/[ls]* keys",
        "sleep 2.5; cp backup/signing_record.* keys",
        "sleep 2.5; cp backup/[ls]* keys; rm keys/node_key",
        "cp backup/* keys; rm keys/node_key",
    ] {
        assert!(detect_copy_after("cp -a keys backup; sleep 0.6", script, false), "{script}");
    }
}

#[test]
fn record_without_a_stamp_stays_an_original_after_the_removal_of_the_node_key() {
    for script in [
        "rm keys/node_key",
        "rm keys/node_key keys/last_current",
        // A second start finds the key that the first has created.
        "rm keys/node_key; umask 077; head -c 32 /dev/urandom > keys/node_key",
    ] {
        assert!(!detect_copy_after("true", script, false), "{script}");
    }
}
