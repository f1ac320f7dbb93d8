//! Accounts, the supply, validator statuses, and the submission of operations and slashings.

use cassowary_state::{
    BlockOptions, ChainBuilder, GenesisLedger, GenesisOptions, GenesisParameters, create_genesis,
    derive_builder_secret_key, derive_secret_key,
};
use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::hash::hash_parts;
use cassowary_types::{
    Action, Allocation, Domain, ExecutionPayloadBid, Operation, Parameters, PublicKey, Role,
    Schedule, SignatureScheme, SignedExecutionPayloadBid, SignedOperation, Subjects, Transfer,
    TreeHash, Upgrade, VoluntaryExit, read_system_time,
};
use serde_json::{Value, json};

use crate::fixture::{SEED, TestNode, create_chain_builder_with};

const OPERATIONS_PATH: &str = "/cassowary/v1/operations";

fn create_ledger_builder() -> ChainBuilder {
    ChainBuilder::with_options(&GenesisOptions {
        seed: SEED,
        genesis_time: read_system_time().as_secs(),
        parameters: Some(Parameters { withdrawal_delay_epochs: 8, ..Parameters::DEFAULT }),
        account_count: 1,
        ..GenesisOptions::default()
    })
}

/// Returns the status code and the error message.
async fn post_json(url: String, body: Value) -> (u16, String) {
    let response = reqwest::Client::new().post(url).json(&body).send().await.unwrap();
    let (code, body) = (response.status().as_u16(), response.json::<Value>().await);
    (code, body.unwrap_or_default()["message"].as_str().unwrap_or_default().into())
}

#[tokio::test]
async fn invalid_operation_gets_400_with_its_cause_and_never_reaches_the_pool() {
    let builder = create_ledger_builder();
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let url = format!("{}{OPERATIONS_PATH}", node.client.get_url());
    let recipient = builder.derive_account_key(1);
    let transfer =
        |amount| builder.create_operation(0, Action::Transfer(Transfer { recipient, amount }));
    let sign = |operation| builder.sign_as_account(0, operation);
    let valid = sign(transfer(5_000_000_000));
    for (operation, expected_cause) in [
        (json!(sign(transfer(u64::MAX / 2))), "insufficient balance"),
        (json!(sign(transfer(5))), "min_account_balance"),
        (json!(sign(Operation { fee: 1, ..valid.message.clone() })), "fee is 1 Gwei"),
        (json!(builder.sign_as_account(1, valid.message.clone())), "signature is invalid"),
        (json!(builder.sign_operation(1, valid.message.action.clone())), "has no account"),
        (json!({ "message": valid.message }), "missing field `signature`"),
    ] {
        let (code, message) = post_json(url.clone(), operation).await;
        assert!(code == 400 && message.contains(expected_cause), "{code} {message}");
    }
    let mut submit = async |operation: &SignedOperation| {
        tokio::join!(post_json(url.clone(), json!(operation)), node.answer_query()).0
    };
    let (code, message) = submit(&sign(Operation { nonce: 1, ..valid.message.clone() })).await;
    assert!(code == 400 && message.contains("nonce is 1, expected at most 0"), "{message}");
    assert_eq!(submit(&valid).await.0, 200);
    let pooled = node.operations.select_operations(builder.get_state(), builder.get_config());
    assert_eq!(pooled.to_vec(), [valid]);
}

#[tokio::test]
async fn pool_routes_list_an_accepted_exit() {
    let builder = create_ledger_builder();
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let message = VoluntaryExit { epoch: 0, validator_index: 3 };
    let keys = [&derive_secret_key(SEED, 3)];
    let signature = Operation::from(message).sign(keys, 0, builder.get_config()).signature;
    let (exit, client) =
        (json!({ "message": message, "signature": signature }), node.client.clone());
    let url = format!("{}/eth/v1/beacon/pool/voluntary_exits", client.get_url());
    assert_eq!(tokio::join!(post_json(url, exit.clone()), node.answer_query()).0.0, 200);
    for (path, expected) in [
        ("/eth/v1/beacon/pool/voluntary_exits", json!({ "data": [exit] })),
        ("/eth/v1/beacon/pool/proposer_slashings", json!({ "data": [] })),
        ("/eth/v2/beacon/pool/attester_slashings", json!({ "version": "cassowary", "data": [] })),
    ] {
        let (bytes, ()) = tokio::join!(client.get_bytes(path), node.answer_query());
        assert_eq!(serde_json::from_slice::<Value>(&bytes.unwrap()).unwrap(), expected);
    }
}

/// The clock has just passed the upgrade to version 2, and the head is the genesis block.
fn create_builder_before_upgrade() -> ChainBuilder {
    let upgrade = Upgrade { builder_funds: 40, ..Upgrade::new(256) };
    ChainBuilder::with_options(&GenesisOptions {
        builder_count: 4,
        parameters: None,
        seed: SEED,
        genesis_time: read_system_time().as_secs() - SLOTS_PER_PERIOD,
        slot_duration_ms: 1000,
        schedule: Schedule::new(vec![upgrade]).unwrap(),
        ..GenesisOptions::default()
    })
}

#[tokio::test]
async fn bid_and_terms_have_the_funds_of_an_upgrade_that_the_head_precedes() {
    let builder = create_builder_before_upgrade();
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let (state, config) = (builder.get_state(), builder.get_config());
    let key = state.get_registry().get_builder_keys()[0];
    let terms = node.client.get_builder_terms(&key, SLOTS_PER_PERIOD).await.unwrap();
    assert_eq!(terms.builder.unwrap().max_bid_value, 10);
    let sign_bid = |value| {
        let (parent_block_root, slot) = (state.get_latest_block_root(), SLOTS_PER_PERIOD);
        let message = ExecutionPayloadBid { parent_block_root, slot, value, ..Default::default() };
        let root = config.get_signing_root(Domain::Builder, message.tree_hash_root());
        let signature = config.signature_scheme.sign(&derive_builder_secret_key(SEED, 0), root);
        json!(SignedExecutionPayloadBid { message, signature })
    };
    let url = format!("{}/eth/v1/beacon/execution_payload_bids", node.client.get_url());
    let (code, message) = post_json(url.clone(), sign_bid(11)).await;
    assert!(code == 400 && message.contains("not covered"), "{message}");
    assert_eq!(tokio::join!(post_json(url, sign_bid(10)), node.answer_query()).0.0, 200);
}

#[tokio::test]
async fn evidence_beyond_the_next_upgrade_gets_503_with_its_cause() {
    let builder = create_builder_before_upgrade();
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let mut slashing = builder.build_proposer_slashing(5);
    for header in [&mut slashing.signed_header_1, &mut slashing.signed_header_2] {
        header.message.slot = SLOTS_PER_PERIOD;
        let root =
            node.config.get_block_signing_root(SLOTS_PER_PERIOD, header.message.tree_hash_root());
        header.signature = node.config.signature_scheme.sign(&derive_secret_key(SEED, 5), root);
    }
    let url = format!("{}/eth/v1/beacon/pool/proposer_slashings", node.client.get_url());
    let (code, message) = post_json(url, json!(slashing)).await;
    assert!(code == 503 && message.contains("epoch 256"), "{message}");
}

#[tokio::test]
async fn operation_gets_503_while_the_head_precedes_the_upgrade_of_the_clock() {
    let builder = create_builder_before_upgrade();
    let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let exit = Action::Exit(Subjects::new(Role::Validator, [3]).unwrap());
    let keys = [&derive_secret_key(SEED, 3)];
    let exit = Operation::from_subjects(exit, 300).sign(keys, 256, builder.get_config());
    let url = format!("{}{OPERATIONS_PATH}", node.client.get_url());
    assert_eq!(post_json(url, json!(exit)).await.0, 503);
}

#[tokio::test]
async fn accounts_supply_and_statuses_follow_a_deposit_and_an_exit() {
    let mut builder = create_ledger_builder();
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let owner = builder.derive_account_key(0);
    let exit = Action::Exit(Subjects::new(Role::Validator, [3]).unwrap());
    let operations = vec![
        builder.sign_operation(0, builder.build_deposits(0, 1, 40)),
        builder.sign_as_subjects(exit),
    ];
    node.add_block(&mut builder, &BlockOptions { operations, ..BlockOptions::default() });
    assert_eq!(node.client.get_account(&owner).await.unwrap().unwrap().nonce, 1);
    assert_eq!(node.client.get_account(&builder.derive_account_key(1)).await.unwrap(), None);
    let proof = node.client.get_finalized_account_proof(&owner).await.unwrap().unwrap();
    let account = proof.verify(&owner, builder.get_anchor().block.message.state_root);
    assert_eq!(account.unwrap().nonce, 0);
    assert_eq!(node.get_json("/cassowary/v1/supply").await["data"]["deposits"], "40000000000");

    let mut statuses = [Vec::new(), Vec::new()];
    for epoch in 0..20 {
        node.extend_chain(&mut builder, 32 * epoch + 2..32 * epoch + 34);
        let list = node.get_json("/eth/v1/beacon/states/head/validators?id=3,64").await;
        for (entry, statuses) in list["data"].as_array().unwrap().iter().zip(&mut statuses) {
            assert_eq!(entry["validator"]["owner"], json!(owner));
            statuses.push(entry["status"].clone());
            statuses.dedup();
        }
    }
    assert_eq!(statuses[0], ["active_exiting", "exited_unslashed", "withdrawal_done"]);
    assert_eq!(statuses[1], ["pending_queued", "active_ongoing"]);
}

#[tokio::test]
async fn version_1_has_no_ledger_but_takes_valid_slashings() {
    let mut builder = create_chain_builder_with(10, GenesisOptions::create_version_1());
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, 1..3);
    let (code, message) = node.get_error("/cassowary/v1/supply").await;
    assert!(code == 404 && message.contains("chain version 1"), "{message}");
    for (path, slashing, parts) in [
        (
            "v1/beacon/pool/proposer_slashings",
            json!(builder.build_proposer_slashing(5)),
            "signed_header",
        ),
        (
            "v2/beacon/pool/attester_slashings",
            json!(builder.build_attester_slashing(&[6])),
            "attestation",
        ),
    ] {
        let (url, mut forged) = (format!("{}/eth/{path}", node.client.get_url()), slashing.clone());
        forged[format!("{parts}_1")]["signature"] =
            slashing[format!("{parts}_2")]["signature"].clone();
        let (code, message) = post_json(url.clone(), forged).await;
        assert!(code == 400 && message.contains("signature"), "{message}");
        assert_eq!(tokio::join!(post_json(url, slashing), node.answer_query()).0.0, 200);
    }
}

#[tokio::test]
async fn checkpoint_beyond_the_request_memory_is_streamed_with_its_checksum() {
    // The accounts take 40 MB.
    let create_allocation = |index: u32| Allocation {
        public_key: PublicKey(std::array::from_fn(|it| (index >> (it % 4 * 8)) as u8).into()),
        amount: 1,
    };
    let keys = create_ledger_builder().get_state().get_registry().get_validator_keys().to_vec();
    let (config, anchor) = create_genesis(GenesisParameters {
        signature_scheme: SignatureScheme::StandIn,
        genesis_time: read_system_time().as_secs(),
        slot_duration_ms: 1000,
        entropy: Default::default(),
        balances: vec![32_000_000_000; keys.len()],
        validator_keys: keys,
        builder_keys: Vec::new(),
        ledger: Some(GenesisLedger {
            allocations: (1..=500_000).map(create_allocation).collect(),
            ..GenesisLedger::default()
        }),
    })
    .unwrap();
    let node = TestNode::start(&config, &anchor, true).await;
    let (bytes, checksum) = node.client.get_checkpoint_with_checksum().await.unwrap();
    assert!(bytes.len() > 32 << 20 && bytes == anchor.encode_without_keys());
    assert_eq!(checksum, Some(hash_parts(&[&bytes])));
}
