//! `cassowary wallet` against a chain that the test extends in real time.

mod lying_nodes;
mod reruns;

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::response::IntoResponse;
use cassowary_protocol::operations::Context;
use cassowary_state::{
    BlockOptions, ChainBuilder, GenesisOptions, ValidatorStatus, derive_account_secret_key,
    derive_secret_key,
};
use cassowary_storage::json_file::{SECRET_FILE_MODE, write_key_file};
use cassowary_storage::{KeyStore, ValidatorKey};
use cassowary_types::{Encode, Parameters, SCHEDULE_FILE, SignedOperation, Slot, read_system_time};
use serde_json::json;
use tokio::process::{Child, Command};

use crate::fixture::{SEED, TEST_TIMEOUT, TestNode};
use crate::light_client_faults::start_proxy;

const AMOUNT: u64 = 5_000_000_000;

struct Fixture {
    builder: ChainBuilder,
    node: TestNode,
    directory: tempfile::TempDir,
    /// Blocks take the pool's operations only while this is set.
    includes_operations: bool,
    included: Vec<SignedOperation>,
}

impl Fixture {
    /// Starts with a chain of `age_s` seconds.
    async fn start(age_s: u64, withdrawal_delay_epochs: u64) -> Self {
        Self::start_with_accounts(age_s, withdrawal_delay_epochs, 1).await
    }

    /// Without an account, nobody owns the validators.
    async fn start_with_accounts(
        age_s: u64,
        withdrawal_delay_epochs: u64,
        account_count: usize,
    ) -> Self {
        // The builder cannot sign with the wallet's random keys, so no deposited validator may activate.
        let max_active_validators = GenesisOptions::default().validator_count as u64;
        let parameters = Some(Parameters {
            withdrawal_delay_epochs,
            max_active_validators,
            ..Parameters::DEFAULT
        });
        let options = GenesisOptions { parameters, account_count, ..GenesisOptions::default() };
        Self::start_with_options(age_s, options, 0).await
    }

    /// The chain has no block before `first_slot`.
    async fn start_with_options(age_s: u64, options: GenesisOptions, first_slot: Slot) -> Self {
        let genesis_time = read_system_time().as_secs() - age_s;
        let options = GenesisOptions { seed: SEED, genesis_time, slot_duration_ms: 50, ..options };
        let builder = ChainBuilder::with_options(&options);
        let node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
        let directory = tempfile::tempdir().unwrap();
        builder.get_config().save(&directory.path().join("network.toml")).unwrap();
        let schedule = &builder.get_config().schedule;
        std::fs::write(directory.path().join(SCHEDULE_FILE), format!("\n{schedule}")).unwrap();
        for (index, name) in (0..).zip(["account.json", "recipient.json"]) {
            let key = json!({
                "format_version": 1,
                "signature_scheme": "stand-in",
                "public_key": builder.derive_account_key(index),
                "secret_key": derive_account_secret_key(SEED, index),
            });
            write_key_file(&directory.path().join(name), &key, SECRET_FILE_MODE).unwrap();
        }
        let mut fixture =
            Self { builder, node, directory, includes_operations: true, included: Vec::new() };
        if first_slot > 0 {
            fixture.node.extend_chain(&mut fixture.builder, first_slot..first_slot + 1);
        }
        fixture.run_slot().await;
        fixture
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn start_wallet(&self, arguments: &str) -> Child {
        self.start_command(Command::new(env!("CARGO_BIN_EXE_cassowary")), arguments)
    }

    /// `command` runs the binary.
    fn start_command(&self, mut command: Command, arguments: &str) -> Child {
        command.arg("wallet").args(arguments.split_whitespace());
        command.arg("--network=network.toml");
        let api_option = format!("--api={}", self.node.client.get_url());
        command.args((!arguments.contains("--api")).then_some(api_option));
        command.args((!arguments.contains("--key ")).then_some("--key=account.json"));
        command.current_dir(self.directory.path()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command.kill_on_drop(true).spawn().unwrap()
    }

    fn create_keys_directory(&self, name: &str, indices: std::ops::Range<u32>) {
        let keys = indices
            .map(|index| ValidatorKey { index, secret_key: derive_secret_key(SEED, index.into()) });
        KeyStore::create_directory(&self.get_path(name), &self.node.config, keys.collect(), 0)
            .unwrap();
    }

    fn format_transfer(&self) -> String {
        format!("transfer --to {} --amount {AMOUNT}", self.builder.derive_account_key(1).0)
    }

    fn select_operations(&self) -> Vec<SignedOperation> {
        self.node.operations.select_operations(self.builder.get_state(), &self.node.config).to_vec()
    }

    /// Builds the blocks that are due, and answers a query if one arrives within a slot.
    async fn run_slot(&mut self) {
        let now = read_system_time();
        while self.builder.get_state().get_slot() < self.node.config.get_slot_at(now) {
            let mut operations = self.select_operations();
            operations.retain(|_| self.includes_operations);
            self.included.extend(operations.clone());
            self.node.add_block(
                &mut self.builder,
                &BlockOptions { operations, ..BlockOptions::default() },
            );
        }
        self.node.archive();
        let context = &mut Context { now, commands: &mut Vec::new() };
        self.node.operations.refresh(&self.node.chain, context).unwrap();
        _ = tokio::time::timeout(Duration::from_millis(50), self.node.answer_query()).await;
    }

    async fn run_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) {
        let run = async {
            while !is_done(self) {
                self.run_slot().await;
            }
        };
        tokio::time::timeout(TEST_TIMEOUT, run).await.expect("the condition holds in time");
    }

    /// Returns the standard output after a success, and the standard error after a failure.
    async fn wait_for_exit(&mut self, mut wallet: Child) -> Result<String, String> {
        self.run_until(|_| wallet.try_wait().unwrap().is_some()).await;
        let output = wallet.wait_with_output().await.unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        if output.status.success() { Ok(stdout) } else { Err(stderr) }
    }

    async fn run_wallet(&mut self, arguments: &str) -> Result<String, String> {
        self.wait_for_exit(self.start_wallet(arguments)).await
    }

    fn get_finalized_nonce(&self) -> u64 {
        let state = &self.node.chain.get_finalized_anchor().state;
        state.get_account(&self.builder.derive_account_key(0)).unwrap().nonce
    }
}

#[tokio::test]
async fn transfer_succeeds_only_after_finality_and_a_rerun_after_a_kill_pays_nothing_more() {
    let mut fixture = Fixture::start(5, 2048).await;
    let arguments = fixture.format_transfer();
    let mut wallet = fixture.start_wallet(&arguments);
    fixture.run_until(|it| it.included.len() == 1).await;
    let error = fixture.run_wallet(&arguments).await.unwrap_err();
    assert!(error.contains("another wallet command"), "{error}");
    wallet.kill().await.unwrap();

    fixture.run_wallet(&arguments).await.unwrap();
    assert_eq!((fixture.included.len(), fixture.get_finalized_nonce()), (1, 1));
    // The caller of the last run may have missed its exit code.
    let error = fixture.run_wallet(&arguments).await.unwrap_err();
    assert!(error.contains("to pay again, add --nonce 1"), "{error}");
    for _ in 0..2 {
        fixture.run_wallet(&format!("{arguments} --nonce 1")).await.unwrap();
    }
    assert_eq!(fixture.get_finalized_nonce(), 2);
    let balance = fixture.run_wallet("balance --key recipient.json").await;
    assert_eq!(balance, Ok(format!("{}\n", 2 * AMOUNT)));
}

#[tokio::test]
async fn keys_do_not_share_a_state_file_or_a_request() {
    let mut fixture = Fixture::start_with_accounts(5, 2048, 2).await;
    for (name, new_name) in [("account.json", "key.0"), ("recipient.json", "key.1")] {
        std::fs::rename(fixture.get_path(name), fixture.get_path(new_name)).unwrap();
    }
    let transfer = format!("{} --state-file shared", fixture.format_transfer());
    let mut wallet = fixture.start_wallet(&format!("{transfer} --key key.0"));
    fixture.run_until(|it| it.included.len() == 1).await;
    wallet.kill().await.unwrap();
    for key in ["key.1", "key.0"] {
        fixture.run_wallet(&format!("{transfer} --key {key}")).await.unwrap();
        fixture.run_wallet(&format!("balance --key {key}")).await.unwrap();
    }
    assert_eq!((fixture.included.len(), fixture.get_finalized_nonce()), (2, 1));
    let paths = std::fs::read_dir(fixture.directory.path()).unwrap().map(|it| it.unwrap().path());
    assert_eq!(paths.filter(|path| path.extension() == Some("wallet".as_ref())).count(), 2);
}

#[tokio::test]
async fn deposit_replaces_only_the_files_of_a_run_that_was_killed_before_its_key_file() {
    let mut fixture = Fixture::start(5, 2048).await;
    let config = fixture.node.config.clone();
    let create_records = |path: PathBuf| {
        let keys = vec![derive_secret_key(SEED, 1000)];
        KeyStore::create_directory_for_new_keys(&path, &config, keys).unwrap();
        std::fs::remove_file(path.join("validator_keys.json")).unwrap();
    };
    let arguments = "deposit --count 2 --output-dir keys";
    create_records(fixture.get_path("keys"));
    let error = fixture.run_wallet(arguments).await.unwrap_err();
    assert!(error.contains("not an empty directory"), "{error}");

    let staging_directory = fixture.get_path("keys/.staging");
    create_records(staging_directory.clone());
    fixture.run_wallet(arguments).await.unwrap();
    let store = KeyStore::open_directory(&fixture.get_path("keys"), &config).unwrap();
    assert_eq!(store.validators.iter_pending_keys().count(), 2);
    assert!(!staging_directory.exists());
}

#[tokio::test]
async fn operation_that_the_node_takes_but_no_block_includes_fails_and_is_then_signed_again() {
    let mut fixture = Fixture::start(5, 2048).await;
    fixture.includes_operations = false;
    let arguments = fixture.format_transfer();
    let error = fixture.run_wallet(&arguments).await.unwrap_err();
    assert!(error.contains("has expired"), "{error}");
    fixture.includes_operations = true;
    fixture.run_wallet(&arguments).await.unwrap();
    assert_eq!((fixture.included.len(), fixture.get_finalized_nonce()), (1, 1));
}

#[tokio::test]
async fn another_operation_with_the_same_nonce_is_not_taken_for_the_wallets() {
    let mut fixture = Fixture::start(5, 2048).await;
    fixture.includes_operations = false;
    let wallet = fixture.start_wallet(&fixture.format_transfer());
    fixture.run_until(|it| it.select_operations().len() == 1).await;
    let other = fixture.builder.sign_operation(0, fixture.builder.build_deposits(0, 1, 32));
    let options = BlockOptions { operations: vec![other], ..BlockOptions::default() };
    fixture.node.add_block(&mut fixture.builder, &options);
    let error = fixture.wait_for_exit(wallet).await.unwrap_err();
    assert!(error.contains("another has used its nonce"), "{error}");
}

#[tokio::test]
async fn refused_deposit_keeps_its_keys_and_a_rerun_registers_them_once() {
    let mut fixture = Fixture::start(5, 2048).await;
    let arguments = "deposit --count 2 --output-dir keys";
    let error = fixture.run_wallet(&format!("{arguments} --fee 1")).await.unwrap_err();
    assert!(error.contains("fee is 1 Gwei"), "{error}");
    let key_file = fixture.get_path("keys/validator_keys.json");
    let keys = std::fs::read(&key_file).unwrap();
    let error = fixture.run_wallet("deposit --count 3 --output-dir keys").await.unwrap_err();
    assert!(error.contains("has other keys"), "{error}");

    let output = fixture.run_wallet(arguments).await.unwrap();
    assert_eq!(fixture.run_wallet(arguments).await, Ok(output));
    assert_eq!((fixture.included.len(), std::fs::read(&key_file).unwrap()), (1, keys));
    fixture.run_until(|it| it.builder.get_state().get_validator_count() == 66).await;
    let store = KeyStore::open_directory(&fixture.get_path("keys"), &fixture.node.config).unwrap();
    let find_index = |key| fixture.builder.get_state().find_validator_index(&key);
    assert_eq!(store.validators.iter_pending_keys().filter_map(find_index).sum::<u64>(), 64 + 65);
}

#[tokio::test]
async fn validators_and_a_new_builder_exit_with_their_own_keys() {
    let mut fixture = Fixture::start(5, 2048).await;
    fixture.create_keys_directory("keys", 4..7);
    let error = fixture.run_wallet("exit --key keys --validator 6..7").await.unwrap_err();
    assert!(error.contains("--key lacks validator 7"), "{error}");
    let exit = fixture.start_wallet("exit --key keys --validator 4,6");
    fixture.run_wallet("register-builder --amount 7 --output builder.json").await.unwrap();
    fixture.wait_for_exit(exit).await.unwrap();
    fixture.run_until(|it| it.builder.get_state().get_builder(4).is_some()).await;
    // The rerun finds the index of a builder that has exited.
    let mut wallet = fixture.start_wallet("exit --key builder.json --builder 4");
    fixture.run_until(|it| it.included.len() == 3).await;
    wallet.kill().await.unwrap();
    fixture.run_wallet("exit --key builder.json --builder 4").await.unwrap();
    let state = &fixture.node.chain.get_finalized_anchor().state;
    assert!(state.get_builder(4).unwrap().exit_epoch.is_some());
    let is_exiting = |index| state.get_validator_status(index) >= ValidatorStatus::ActiveExiting;
    assert_eq!([4, 5, 6].map(is_exiting), [true, false, true]);
}

#[tokio::test]
async fn nothing_is_generated_or_signed_from_a_root_beyond_the_trust_period() {
    // 12 epochs.
    let mut fixture = Fixture::start(20, 8).await;
    let error = fixture.run_wallet("deposit --count 1 --output-dir keys").await.unwrap_err();
    assert!(error.contains("--trusted-root"), "{error}");
    assert!(!fixture.get_path("keys").exists() && fixture.included.is_empty());
    let genesis_root = fixture.node.config.genesis_block_root;
    fixture.run_wallet(&format!("balance --trusted-root {genesis_root}")).await.unwrap_err();

    let root = fixture.node.chain.get_finalized().root;
    fixture.run_wallet(&format!("balance --trusted-root {root}")).await.unwrap();
    // The stored root now suffices.
    fixture.run_wallet(&fixture.format_transfer()).await.unwrap();
}

#[tokio::test]
async fn block_that_the_finalized_chain_lacks_is_no_evidence() {
    let mut fixture = Fixture::start(5, 2048).await;
    fixture.includes_operations = false;
    let forgery = Arc::new(OnceLock::<(String, Vec<u8>)>::new());
    let served_forgery = forgery.clone();
    let url = start_proxy(&fixture.node, move |path| {
        let (_, block) = served_forgery.get().filter(|(forged_path, _)| forged_path == path)?;
        Some(block.clone().into_response())
    })
    .await;
    let wallet = fixture.start_wallet(&format!("{} --api={url}", fixture.format_transfer()));
    fixture.run_until(|it| it.select_operations().len() == 1).await;
    // The proposer of the slot has signed it, and it is valid.
    let options =
        BlockOptions { operations: fixture.select_operations(), ..BlockOptions::default() };
    let built = fixture.builder.clone().build_block(&options).unwrap();
    forgery
        .set((format!("/eth/v2/beacon/blocks/{}", built.header.slot), built.block.as_ssz_bytes()))
        .unwrap();
    let error = fixture.wait_for_exit(wallet).await.unwrap_err();
    assert!(error.contains("is not the finalized block"), "{error}");
}

#[tokio::test]
async fn validators_name_their_owner_which_can_then_make_them_exit() {
    let mut fixture = Fixture::start_with_accounts(5, 2048, 0).await;
    fixture.create_keys_directory("keys", 4..6);
    let owner = fixture.builder.derive_account_key(0);
    fixture.run_wallet(&format!("set-owner --key keys --owner {}", owner.0)).await.unwrap();
    let error = fixture.run_wallet("exit --validator 5..6").await.unwrap_err();
    assert!(error.contains("does not own validator 6"), "{error}");
    fixture.run_wallet("exit --validator 5").await.unwrap();
    let validator = fixture.builder.get_state().get_validator(5).unwrap();
    assert!(validator.owner == Some(owner) && validator.status >= ValidatorStatus::ActiveExiting);
}

#[tokio::test]
async fn balance_fails_without_a_proof() {
    let mut fixture = Fixture::start(5, 8).await;
    let url = start_proxy(&fixture.node, |path| {
        path.contains("bootstrap").then(|| axum::http::StatusCode::GONE.into_response())
    })
    .await;
    let arguments = format!("balance --api={url}");
    for _ in 0..2 {
        let error = fixture.run_wallet(&arguments).await.unwrap_err();
        assert!(error.contains("cannot prove finality"), "{error}");
        fixture.run_wallet("balance").await.unwrap();
    }
    let error = fixture.run_wallet("balance --key recipient.json").await.unwrap_err();
    assert!(error.contains("knows no finalized account"), "{error}");
}

#[tokio::test]
async fn balance_beyond_the_trust_period_needs_a_recent_root_or_the_override() {
    // 12 epochs.
    let mut fixture = Fixture::start(20, 8).await;
    let error = fixture.run_wallet("balance").await.unwrap_err();
    assert!(error.contains("--trusted-root"), "{error}");
    fixture.run_wallet("balance --accept-old-checkpoint").await.unwrap();
}
