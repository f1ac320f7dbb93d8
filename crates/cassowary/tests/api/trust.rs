//! The trust period and the proven clock of `cassowary light-client`, and the routes that name the rules.

use std::process::Output;

use axum::response::IntoResponse;
use cassowary_state::{ChainBuilder, GenesisOptions};
use cassowary_types::{NetworkConfig, Parameters, Root, Schedule, Slot, Upgrade, read_system_time};
use serde_json::json;

use crate::fixture::{TestNode, create_chain_builder_with};
use crate::light_client::{assert_failure, create_plain_command, read_last_line, run_command};
use crate::light_client_faults::{GENESIS_PATH, edit_genesis, start_proxy};

async fn run_light_client(url: &str, trusted_root: Root, arguments: &[&str]) -> Output {
    run_command(create_plain_command(url, trusted_root, arguments)).await
}

/// Returns a chain of version 2 that commits to its clock, which is at `current_slot`.
pub fn create_ledger_builder(current_slot: Slot, withdrawal_delay_epochs: u64) -> ChainBuilder {
    let (genesis_time, slot_duration_ms) = (read_system_time().as_secs() - current_slot, 1000);
    let parameters = Parameters {
        genesis_time,
        slot_duration_ms,
        withdrawal_delay_epochs,
        ..Parameters::DEFAULT
    };
    ChainBuilder::with_options(&GenesisOptions {
        genesis_time,
        slot_duration_ms,
        parameters: Some(parameters),
        ..GenesisOptions::default()
    })
}

/// All keys have signed this chain, as withdrawn validators could have, so only its age tells it apart.
#[tokio::test]
async fn root_beyond_the_trust_period_is_not_extended_whatever_the_server_claims() {
    let mut builder = create_ledger_builder(20 * 32, 8);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let block = node.extend_chain(&mut builder, 1..=200).swap_remove(31);
    node.archive();
    let false_time = node.config.genesis_time + 20 * 32 - 200;
    let genesis = edit_genesis(&node, "genesis_time", false_time.to_string()).await;
    let false_clock = start_proxy(&node, move |path| {
        (path == GENESIS_PATH).then(|| genesis.clone().into_response())
    })
    .await;
    let path = format!("/cassowary/v1/light_client/rules/{}", block.root);
    let mut proof = node.get_json(&path).await;
    proof["data"]["field_root"] = json!(Root::ZERO);
    let claims_version_1 = start_proxy(&node, move |actual| {
        (actual == path).then(|| axum::Json(proof.clone()).into_response())
    });
    let hides_rules = start_proxy(&node, |path| {
        path.contains("/rules/").then(|| axum::http::StatusCode::NOT_FOUND.into_response())
    });
    let url = node.client.get_url();
    for (url, expected) in [
        (url, "its trust period ended with epoch 12"),
        (&false_clock, "its trust period ended with epoch 12"),
        (&claims_version_1.await, "forged proof of the rules"),
        (&hides_rules.await, "cannot fetch the rules"),
    ] {
        let output =
            run_light_client(url, block.root, &["--finalized-count=1", "--timeout=1"]).await;
        assert!(!String::from_utf8_lossy(&output.stdout).contains("finalized"));
        assert_failure(output, expected);
    }
    for (arguments, expected) in [
        (["--finalized-count=1", "--accept-old-checkpoint"].as_slice(), "finalized "),
        (&["--slot=5"], "verified slot=5 "),
    ] {
        let line = read_last_line(run_light_client(url, block.root, arguments).await);
        assert!(line.starts_with(expected), "{line}");
    }
}

#[tokio::test]
async fn root_of_version_1_ages_from_the_upgrade() {
    let parameters = [("withdrawal_delay_epochs".into(), 8)].into();
    let schedule = Schedule::new(vec![Upgrade { parameters, ..Upgrade::new(256) }]).unwrap();
    for (clock_epoch, is_expired) in [(262, false), (270, true)] {
        let mut builder = ChainBuilder::with_options(&GenesisOptions {
            genesis_time: read_system_time().as_secs() - clock_epoch * 32,
            slot_duration_ms: 1000,
            schedule: schedule.clone(),
            ..GenesisOptions::create_version_1()
        });
        let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
        let root = node.extend_chain(&mut builder, (1..=170).chain(8192..8360))[31].root;
        node.archive();
        let unscheduled = NetworkConfig { schedule: Schedule::default(), ..node.config.clone() };
        for config in [&node.config, &unscheduled] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("network.toml");
            config.save(&path).unwrap();
            let arguments = ["--slot=8200", "--network", path.to_str().unwrap()];
            let output = run_light_client(node.client.get_url(), root, &arguments).await;
            match is_expired {
                true => assert_failure(output, "the trusted checkpoint is too old"),
                false => assert!(read_last_line(output).starts_with("verified slot=8200 ")),
            }
        }

        let rules = node.client.get_rules().await.unwrap();
        assert_eq!((rules.rules.ledger_epoch, rules.trust_period_epochs), (256, 11));
        assert_eq!(rules.upgrades, schedule.get_ids());
        let forks = node.get_json("/eth/v1/config/fork_schedule").await;
        let fork = &node.get_json("/eth/v1/beacon/states/head/fork").await["data"];
        assert_eq!((&forks["data"][2], &fork["epoch"]), (fork, &json!("256")));
        assert_eq!(fork["previous_version"], forks["data"][1]["current_version"]);
    }
}

/// The server's chain can be a fork that omits an upgrade, and its clock can hide that it is stale.
#[tokio::test]
async fn root_of_version_1_is_not_followed_without_the_network_file() {
    let mut builder = create_chain_builder_with(170, GenesisOptions::create_version_1());
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let block = node.extend_chain(&mut builder, 1..=170).swap_remove(63);
    node.archive();
    let url = node.client.get_url();
    for argument in ["--finalized-count=1", "--slot=70"] {
        assert_failure(run_light_client(url, block.root, &[argument]).await, "give --network");
    }
    let output = run_light_client(url, block.root, &["--from-slot=5", "--to-slot=6"]).await;
    assert!(read_last_line(output).starts_with("verified slot=6 "));
}
