//! Exit code 0 means the effect, once, whatever an earlier run has left.

use axum::Router;
use axum::body::Bytes;
use axum::extract::Request;
use axum::routing::post;
use cassowary_storage::KeyFile;
use cassowary_types::Decode;

use super::*;
use crate::light_client::start_server;
use crate::publishing::forward_request;

impl Fixture {
    fn find_state_file(&self) -> PathBuf {
        let paths = std::fs::read_dir(self.directory.path()).unwrap().map(|it| it.unwrap().path());
        paths.into_iter().find(|path| path.extension() == Some("wallet".as_ref())).unwrap()
    }

    /// Runs the wallet through a proposer that includes its first operation without the pool's checks.
    async fn run_with_hostile_proposer(&mut self, arguments: &str) -> Result<String, String> {
        let (body, url) = (Arc::new(OnceLock::new()), self.node.client.get_url().to_owned());
        let received_body = body.clone();
        let receive_body = async move |bytes: Bytes| _ = received_body.set(bytes);
        let router = Router::new()
            .route("/cassowary/v1/operations", post(receive_body))
            .fallback(async move |request: Request| forward_request(&url, request).await);
        let url = start_server(router).await;
        let mut wallet = self.start_wallet(&format!("{arguments} --api={url}"));
        self.run_until(|_| body.get().is_some() || wallet.try_wait().unwrap().is_some()).await;
        let operations =
            Vec::from_iter(body.get().map(|it| SignedOperation::from_ssz_bytes(it).unwrap()));
        self.node.add_block(&mut self.builder, &BlockOptions { operations, ..Default::default() });
        self.wait_for_exit(wallet).await
    }

    async fn expect_no_second_deposit(&mut self, arguments: &str, amounts: [u64; 2]) {
        let [first, second] = amounts.map(|amount| format!("{arguments}={amount}"));
        self.run_wallet(&first).await.unwrap();
        for is_state_lost in [false, true] {
            if is_state_lost {
                std::fs::remove_file(self.find_state_file()).unwrap();
            }
            let error = self.run_with_hostile_proposer(&second).await.unwrap_err();
            assert!(error.contains("may have deposited these keys"), "{error}");
        }
        assert_eq!(self.get_finalized_nonce(), 1);
    }
}

#[tokio::test]
async fn validator_key_gets_no_second_deposit() {
    let arguments = "deposit --count 1 --output-dir keys --stake";
    Fixture::start(5, 2048).await.expect_no_second_deposit(arguments, [32, 64]).await;
}

#[tokio::test]
async fn builder_key_gets_no_second_deposit() {
    let arguments = "register-builder --output builder.json --amount";
    Fixture::start(5, 2048).await.expect_no_second_deposit(arguments, [7, 8]).await;
}

#[tokio::test]
async fn restored_or_lost_state_file_repeats_no_payment() {
    let mut fixture = Fixture::start(5, 2048).await;
    fixture.run_wallet("balance").await.unwrap();
    let (path, arguments) = (fixture.find_state_file(), fixture.format_transfer());
    let backup = std::fs::read(&path).unwrap();
    fixture.run_wallet(&arguments).await.unwrap();
    // Release 0.6.0 recorded no nonces.
    let earlier_backup = br#"{"format_version": 1, "proven_root": null, "requests": {}}"#;
    for contents in [Some(&backup[..]), Some(earlier_backup), None] {
        match contents {
            Some(contents) => std::fs::write(&path, contents).unwrap(),
            None => std::fs::remove_file(&path).unwrap(),
        }
        let error = fixture.run_wallet(&arguments).await.unwrap_err();
        assert!(error.contains("may have been made") && error.contains("--nonce 1"), "{error}");
        let error = fixture.run_wallet(&format!("{arguments} --nonce 0")).await.unwrap_err();
        assert!(error.contains("next nonce is 1"), "{error}");
    }
    assert_eq!(fixture.included.len(), 1);
    fixture.run_wallet(&format!("{arguments} --nonce 1")).await.unwrap();
    fixture.run_wallet("top-up-builder --builder 0 --amount 5").await.unwrap();
    assert_eq!(fixture.get_finalized_nonce(), 3);
}

#[tokio::test]
async fn state_file_serves_one_command_at_a_time() {
    let mut fixture = Fixture::start_with_accounts(5, 2048, 2).await;
    fixture.includes_operations = false;
    let transfer = format!("{} --state-file shared", fixture.format_transfer());
    let _wallet = fixture.start_wallet(&transfer);
    fixture.run_until(|it| it.select_operations().len() == 1).await;
    let error = fixture.run_wallet(&format!("{transfer} --key recipient.json")).await.unwrap_err();
    assert!(error.contains("another wallet command is using the state file"), "{error}");
}

#[tokio::test]
async fn deposit_fails_if_another_account_has_registered_its_key_first() {
    let mut fixture = Fixture::start_with_accounts(5, 2048, 2).await;
    let arguments = "deposit --count 1 --output-dir keys";
    let mut wallet = fixture.start_wallet(arguments);
    fixture.run_until(|it| it.included.len() == 1).await;
    wallet.kill().await.unwrap();
    let error = fixture.run_wallet(&format!("{arguments} --key recipient.json")).await.unwrap_err();
    assert!(error.contains("has been refunded"), "{error}");
    fixture.run_wallet(arguments).await.unwrap();
}

#[tokio::test]
async fn deposit_encrypts_its_keys_with_the_password_and_a_rerun_reads_them() {
    let mut fixture = Fixture::start(5, 2048).await;
    std::fs::write(fixture.get_path("password"), "a password\n").unwrap();
    let arguments = "deposit --count 1 --output-dir keys --keys-password-file password";
    let error = fixture.run_wallet(&format!("{arguments} --stake 2048")).await.unwrap_err();
    assert!(error.contains("insufficient balance"), "{error}");
    let key_file = KeyFile::open(&fixture.get_path("keys"), &fixture.node.config, None).unwrap();
    assert!(key_file.read_keys().is_err());
    fixture.run_wallet(arguments).await.unwrap();
    assert_eq!(fixture.node.chain.get_finalized_anchor().state.get_validator_count(), 65);
}

#[tokio::test]
async fn key_with_another_owner_does_not_keep_the_others_from_getting_theirs() {
    let mut fixture = Fixture::start_with_accounts(5, 2048, 0).await;
    fixture.create_keys_directory("keys", 4..7);
    fixture.create_keys_directory("copy", 5..6);
    let [owner, thief] = [0, 1].map(|index| fixture.builder.derive_account_key(index));
    let theft = fixture.start_wallet(&format!("set-owner --key copy --owner {}", thief.0));
    fixture.run_until(|it| it.included.len() == 1).await;
    for _ in 0..2 {
        let arguments = format!("set-owner --key keys --owner {}", owner.0);
        let error = fixture.run_wallet(&arguments).await.unwrap_err();
        assert!(error.contains("1 of 3 keys belong to another account"), "{error}");
    }
    fixture.wait_for_exit(theft).await.unwrap();
    let state = &fixture.node.chain.get_finalized_anchor().state;
    let owners = [4, 5, 6].map(|index| state.get_validator(index).unwrap().owner.unwrap());
    assert_eq!(owners, [owner, thief, owner]);
}

#[tokio::test]
async fn registration_continues_after_a_kill_during_the_write_of_its_key() {
    let mut fixture = Fixture::start(5, 2048).await;
    let arguments = "register-builder --amount 7 --output builder.json";
    // The state file is smaller than the limit, and a key file is larger.
    let mut command = Command::new("prlimit");
    command.args(["--fsize=210", "--core=0", env!("CARGO_BIN_EXE_cassowary")]);
    let mut wallet = fixture.start_command(command, arguments);
    fixture.run_until(|_| wallet.try_wait().unwrap().is_some()).await;
    assert_eq!(wallet.wait().await.unwrap().code(), None);
    assert!(fixture.find_state_file().exists());
    fixture.run_wallet(arguments).await.unwrap();
    assert!(fixture.node.chain.get_finalized_anchor().state.get_builder(4).is_some());
}

#[tokio::test]
async fn set_owner_under_chain_version_1_names_the_missing_upgrade() {
    let options = GenesisOptions { parameters: None, ..GenesisOptions::default() };
    let mut fixture = Fixture::start_with_options(5, options, 0).await;
    fixture.create_keys_directory("keys", 4..6);
    let arguments =
        format!("set-owner --key keys --owner {}", fixture.builder.derive_account_key(0).0);
    let error = fixture.run_wallet(&arguments).await.unwrap_err();
    assert!(error.contains("after the upgrade") && !error.contains("not registered"), "{error}");
}
