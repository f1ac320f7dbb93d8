//! `upgrade schedule`, the schedule at a start, and the trust period.

use cassowary_types::{NetworkConfig, read_system_time};

use crate::fixture::{Workspace, read_log_until};

const SCHEDULE: &str = "upgrade schedule --network net/network.toml";
const NODE: &str = "node --network net/network.toml --keys-dir net/keys/node-0 --data-dir node-0 \
    --listen 127.0.0.1:0 --api 127.0.0.1:0";

/// Creates a network of 50 ms slots whose clock is in `epoch`.
async fn create_workspace(epoch: u64, options: &str) -> Workspace {
    let genesis_time = read_system_time().as_secs() - epoch * 32 * 50 / 1000;
    let options = format!("--slot-ms 50 --genesis-time {genesis_time} {options}");
    let workspace = Workspace::create_with(&options).await;
    workspace
        .run_to_success("keys accept-copy --network net/network.toml --keys-dir net/keys/node-0")
        .await;
    workspace
}

#[tokio::test]
async fn schedule_funds_the_builders_once_and_an_invalid_entry_changes_nothing() {
    let workspace = create_workspace(0, "--chain-version 1").await;
    let output = workspace.run_to_success(&format!("{SCHEDULE} --epoch 256")).await;
    assert!(output.contains("builder funds: 20480000000 Gwei"), "{output}");
    let arguments = format!("{SCHEDULE} --epoch 768 --parameter max_payload_bytes=4096");
    assert!(workspace.run_to_success(&arguments).await.contains("builder funds: 0 Gwei"));
    let text = std::fs::read_to_string(workspace.get_path("net/upgrades.toml")).unwrap();
    for (options, expected) in [
        ("--epoch 1000", "multiple of 256"),
        ("--epoch 512", "is not after"),
        ("--epoch 1024 --parameter delay=1", "is not a parameter"),
        ("--epoch 1024 --parameter genesis_time=1", "comes from the network file"),
        ("--epoch 1024 --parameter min_operation_fee=1 --parameter min_operation_fee=2", "twice"),
        ("--epoch 1024 --allocate 0x12=5", "96 hexadecimal digits"),
        (&format!("--epoch 1024 --allocate 0x{:096}=5", 0), "is no public key"),
    ] {
        let log = workspace.run_to_failure(&format!("{SCHEDULE} {options}")).await;
        assert!(log.contains(expected), "{options}: {log}");
    }
    assert_eq!(std::fs::read_to_string(workspace.get_path("net/upgrades.toml")).unwrap(), text);

    let path = workspace.get_path("net/network.toml");
    let config = NetworkConfig::load(&path).unwrap();
    let output = workspace.run_to_success("upgrade show --network net/network.toml").await;
    assert!(output.contains(&config.schedule.get_digest(768).to_string()), "{output}");
    NetworkConfig { slot_duration_ms: 60, ..config }.save(&path).unwrap();
    let mut node = workspace.start_node("node-0", "").await;
    read_log_until(&mut node.log, "the chain commits to 50").await;
}

#[tokio::test]
async fn node_crosses_an_upgrade_and_then_refuses_another_schedule() {
    let workspace = create_workspace(252, "--chain-version 1").await;
    workspace.run_to_success(&format!("{SCHEDULE} --epoch 256")).await;
    let mut node = workspace.start_node("node-0", "").await;
    node.wait_for_status(|status| status.finalized.is_some_and(|it| it.epoch > 256)).await;
    assert_eq!(node.client.get_rules().await.unwrap().rules.ledger_epoch, 256);
    node.process.kill().await.unwrap();

    let rename =
        |from, to| std::fs::rename(workspace.get_path(from), workspace.get_path(to)).unwrap();
    rename("net/upgrades.toml", "saved.toml");
    assert!(workspace.run_to_failure(NODE).await.contains("is not the schedule under which"));
    // The floor alone is enough.
    let log = workspace.run_to_failure(&NODE.replace("dir node-0", "dir empty")).await;
    assert!(log.contains("changes the rules of epoch 256"), "{log}");
    rename("saved.toml", "net/upgrades.toml");
    workspace.run_to_success(&format!("{SCHEDULE} --epoch 512")).await;
    let mut node = workspace.start_node("node-0", "").await;
    node.wait_for_status(|status| status.stored_finalized.is_some_and(|it| it.epoch > 256)).await;
}

#[tokio::test]
async fn old_genesis_needs_consent_once_although_finality_stalls() {
    // The node keeps 36 of the 64 validators, and has a trust period of 11 epochs.
    let workspace = create_workspace(30, "--nodes 1 --parameter withdrawal_delay_epochs=8").await;
    let path = workspace.get_path("net/keys/node-0/validator_keys.json");
    let mut keys: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    keys["validators"].as_array_mut().unwrap().truncate(36);
    std::fs::write(path, keys.to_string()).unwrap();
    let log = workspace.run_to_failure(NODE).await;
    assert!(log.contains("ended with epoch 11") && log.contains("--checkpoint"), "{log}");

    let consent = "keys accept-copy --network net/network.toml --keys-dir net/keys/node-0";
    for options in ["--accept-old-checkpoint", ""] {
        workspace.run_to_success(consent).await;
        let mut node = workspace.start_node("node-0", options).await;
        let first_slot = node.wait_for_status(|it| it.head.is_some()).await.clock_slot;
        let has_record = || workspace.get_path("node-0/trust.json").exists();
        node.wait_for_status(|it| it.clock_slot > first_slot + 32 && has_record()).await;
        node.process.kill().await.unwrap();
    }
    std::fs::remove_file(workspace.get_path("node-0/trust.json")).unwrap();
    assert!(workspace.run_to_failure(NODE).await.contains("ended with epoch 11"));
}

#[tokio::test]
async fn schedule_without_bytes_or_with_a_time_in_milliseconds_is_refused() {
    let workspace = create_workspace(0, "--chain-version 1").await;
    workspace.run_to_success(&format!("{SCHEDULE} --epoch 256")).await;
    let path = workspace.get_path("net/upgrades.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    for (text, expected) in [
        (
            text.replace("genesis_time = ", "genesis_time = 100"),
            "expected seconds since the Unix epoch",
        ),
        (String::new(), "upgrades.toml has 0 bytes"),
    ] {
        std::fs::write(&path, text).unwrap();
        let log = workspace.run_to_failure(NODE).await;
        assert!(log.contains(expected), "{log}");
    }
}
