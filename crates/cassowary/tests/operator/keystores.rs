//! `keys import` and `keys export`.

use std::fs;

use cassowary_keystore::{Interchange, KeyHistory};
use cassowary_storage::{KeyState, KeyStore};
use cassowary_types::{NetworkConfig, PublicKey};

use crate::fixture::Workspace;

const SOURCE: &str = "--network net/network.toml --keys-dir net/keys/node-0";
const TARGET: &str = "--network net/network.toml --keys-dir target";
const FILES: &str = "--keystores out --password-file password --interchange out/history.json";

async fn create_workspace() -> (Workspace, NetworkConfig) {
    let workspace = Workspace::create_with("--nodes 1 --validators 32 --genesis-delay 0").await;
    fs::write(workspace.get_path("password"), "secret\n").unwrap();
    let config = NetworkConfig::load(&workspace.get_path("net/network.toml")).unwrap();
    (workspace, config)
}

/// Returns the keys of the directory `name` that are in `state`, in order.
fn list_keys(
    workspace: &Workspace,
    name: &str,
    config: &NetworkConfig,
    state: KeyState,
) -> Vec<PublicKey> {
    let store = KeyStore::open_directory(&workspace.get_path(name), config).unwrap();
    let mut keys = Vec::from_iter(store.validators.iter_keys_in_state(state));
    keys.sort_by_key(|key| key.0);
    keys
}

#[tokio::test]
async fn keys_move_with_their_histories_and_a_rerun_changes_nothing() {
    let (workspace, config) = create_workspace().await;
    let list_source_keys = |state| list_keys(&workspace, "net/keys/node-0", &config, state);
    let keys = list_source_keys(KeyState::Active);
    let selection = format!("--public-key {},{}", keys[0].0, keys[1].0);
    workspace.run_to_success(&format!("keys export {SOURCE} {FILES} {selection}")).await;
    assert_eq!(
        list_source_keys(KeyState::Added),
        keys[..2],
        "they are observed before they sign again"
    );
    let export = format!("keys export {SOURCE} {FILES} --remove --public-key {}", keys[2].0);
    workspace.run_to_success(&export).await;
    assert_eq!(list_source_keys(KeyState::Active), keys[3..]);
    assert!(workspace.run_to_failure(&export).await.contains("lacks --public-key"));

    for expected in ["imported 3 keys and 3 signing histories", "imported 0 keys"] {
        let output = workspace.run_to_success(&format!("keys import {TARGET} {FILES}")).await;
        assert!(output.contains(expected), "{output}");
        assert_eq!(list_keys(&workspace, "target", &config, KeyState::Imported), keys[..3]);
    }
}

#[tokio::test]
async fn bad_input_is_named_and_imports_no_key() {
    let (workspace, config) = create_workspace().await;
    workspace.run_to_success(&format!("keys export {SOURCE} {FILES}")).await;
    let write_file = |name: &str, text: &str| fs::write(workspace.get_path(name), text).unwrap();
    let history = KeyHistory { block_slot: Some(1 << 40), vote_epochs: None };
    let interchange = Interchange::from_iter([(PublicKey::default(), history)]);
    write_file("future.json", &interchange.to_json(config.genesis_validators_root));
    write_file("foreign.json", &interchange.to_json(Default::default()));
    write_file("wrong", "secret \n");
    fs::create_dir(workspace.get_path("empty")).unwrap();
    fs::create_dir(workspace.get_path("damaged")).unwrap();
    write_file("damaged/keystore-0.json", "{");
    for (options, expected) in [
        ("out --password-file wrong", "the password begins or ends with a space"),
        ("out empty --password-file password", "--keystores empty has no keystore"),
        ("out damaged --password-file password", "cannot read keystore damaged/keystore-0.json"),
        ("out --password-file password --interchange future.json", "block slot 1099511627776"),
        ("out --password-file password --interchange foreign.json", "but the network's is"),
    ] {
        let log =
            workspace.run_to_failure(&format!("keys import {TARGET} --keystores {options}")).await;
        assert!(log.contains(expected), "{options}: {log}");
        assert!(!workspace.get_path("target/validator_keys.json").exists());
    }
    let export = format!("keys export {SOURCE} --keystores new --password-file wrong");
    assert!(workspace.run_to_failure(&export).await.contains("ends with a space; remove it"));
    let log =
        workspace.run_to_failure(&format!("keys export {SOURCE} --interchange password")).await;
    assert!(log.contains("not an EIP-3076 interchange file"), "{log}");
    assert_eq!(fs::read_to_string(workspace.get_path("password")).unwrap(), "secret\n");
}
