//! No answer of a node costs money or makes a command succeed, and one honest node is enough.

use std::sync::atomic::{AtomicBool, Ordering};

use axum::Json;
use axum::http::StatusCode;
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{Role, Rules, Schedule, Upgrade};

use super::*;

const UPGRADE_AGE_S: u64 = SLOTS_PER_PERIOD / 20;

#[tokio::test]
async fn fee_is_the_genesis_parameter_before_an_upgrade_is_finalized() {
    let options = GenesisOptions {
        parameters: Some(Parameters { min_operation_fee: 10, ..Parameters::DEFAULT }),
        schedule: Schedule::new(vec![Upgrade::new(256)]).unwrap(),
        account_count: 1,
        ..GenesisOptions::default()
    };
    let mut fixture =
        Fixture::start_with_options(UPGRADE_AGE_S + 1, options, SLOTS_PER_PERIOD - 1).await;
    let _wallet = fixture.start_wallet(&fixture.format_transfer());
    fixture.run_until(|it| it.included.len() == 1).await;
    assert_eq!(fixture.included[0].message.fee, 10);
}

#[tokio::test]
async fn node_cannot_set_the_fee_through_rules_of_version_1() {
    let options = GenesisOptions {
        seed: SEED,
        parameters: None,
        account_count: 1,
        ..GenesisOptions::default()
    };
    let schedule = Schedule::new(vec![options.derive_upgrade(256)]).unwrap();
    let options = GenesisOptions { schedule, ..options };
    let mut fixture =
        Fixture::start_with_options(UPGRADE_AGE_S + 1, options, SLOTS_PER_PERIOD - 1).await;
    let mut rules = fixture.node.client.get_rules().await.unwrap();
    rules.rules = Rules::VERSION_1;
    rules.rules.parameters.min_operation_fee = AMOUNT;
    let genesis_root = fixture.node.config.genesis_block_root.to_string();
    let url = start_proxy(&fixture.node, move |path| match path {
        _ if path.starts_with("/cassowary/v1/rules") => {
            Some(Json(json!({ "data": rules })).into_response())
        }
        _ if path.contains("light_client/rules") && !path.ends_with(&genesis_root) => {
            Some(StatusCode::GONE.into_response())
        }
        _ => None,
    })
    .await;
    let _wallet = fixture.start_wallet(&format!("{} --api={url}", fixture.format_transfer()));
    fixture.run_until(|it| it.included.len() == 1).await;
    assert_eq!(fixture.included[0].message.fee, Parameters::DEFAULT.min_operation_fee);
}

#[tokio::test]
async fn node_cannot_make_set_owner_pass_over_a_key() {
    let mut fixture = Fixture::start_with_accounts(5, 2048, 0).await;
    fixture.create_keys_directory("keys", 4..6);
    let (state, owner) = (fixture.builder.get_state(), fixture.builder.derive_account_key(0));
    let key = *state.get_registry().get_validator_key(5).unwrap();
    let mut forgery = state.prove_registration(Role::Validator, &key).unwrap();
    forgery.owner = Some(owner);
    let url = start_proxy(&fixture.node, move |path| {
        path.contains(&key.0.to_string()).then(|| Json(json!({ "data": forgery })).into_response())
    })
    .await;
    let arguments = format!("set-owner --key keys --owner {} --api={url}", owner.0);
    let mut wallet = fixture.start_wallet(&arguments);
    let has_finalized_owner = |fixture: &Fixture, index| {
        let state = &fixture.node.chain.get_finalized_anchor().state;
        state.get_validator(index).unwrap().owner == Some(owner)
    };
    fixture.run_until(|it| has_finalized_owner(it, 4)).await;
    let end_slot = fixture.builder.get_state().get_slot() + 32;
    fixture.run_until(|it| it.builder.get_state().get_slot() > end_slot).await;
    assert_eq!(wallet.try_wait().unwrap(), None);
    wallet.kill().await.unwrap();

    let honest_url = fixture.node.client.get_url();
    fixture.run_wallet(&format!("{arguments} --api={honest_url}")).await.unwrap();
    assert!(has_finalized_owner(&fixture, 5));
}

#[tokio::test]
async fn restarting_honest_node_is_enough_beside_one_that_lies_about_nonces_and_refuses() {
    let mut fixture = Fixture::start(5, 2048).await;
    let lying_url = start_proxy(&fixture.node, |path| match path {
        _ if path.contains("/accounts/") && !path.contains("/proof") => {
            Some(Json(json!({ "data": { "balance": "0", "nonce": "7" } })).into_response())
        }
        _ if path.contains("/operations") => Some(StatusCode::BAD_REQUEST.into_response()),
        _ if path.contains("/beacon/blocks/") => Some(StatusCode::GONE.into_response()),
        _ => None,
    })
    .await;
    let is_running = Arc::new(AtomicBool::new(false));
    let proxy_is_running = is_running.clone();
    let honest_url = start_proxy(&fixture.node, move |_| {
        (!proxy_is_running.load(Ordering::Relaxed)).then(|| StatusCode::BAD_GATEWAY.into_response())
    })
    .await;
    for command in [fixture.format_transfer(), "exit --validator 5".into()] {
        is_running.store(false, Ordering::Relaxed);
        let wallet =
            fixture.start_wallet(&format!("{command} --api={lying_url} --api={honest_url}"));
        let end_slot = fixture.builder.get_state().get_slot() + 32;
        fixture.run_until(|it| it.builder.get_state().get_slot() > end_slot).await;
        is_running.store(true, Ordering::Relaxed);
        fixture.wait_for_exit(wallet).await.unwrap();
    }
    assert_eq!(fixture.get_finalized_nonce(), 2);
}
