//! `keys import` and `keys export`.

use std::collections::HashSet;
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

/// Returns the keys of the directory `name` that can ever sign without a further import.
fn list_usable_keys(workspace: &Workspace, name: &str, config: &NetworkConfig) -> Vec<PublicKey> {
    let states = [KeyState::Added, KeyState::Imported, KeyState::Active];
    states.into_iter().flat_map(|state| list_keys(workspace, name, config, state)).collect()
}

#[tokio::test]
async fn keys_move_with_their_histories_and_a_rerun_changes_nothing() {
    let (workspace, config) = create_workspace().await;
    let list_source_keys = |state| list_keys(&workspace, "net/keys/node-0", &config, state);
    let keys = list_source_keys(KeyState::Active);
    let export = format!("keys export {SOURCE} --interchange only.json --public-key {}", keys[2].0);
    workspace.run_to_success(&export).await;
    assert_eq!(list_source_keys(KeyState::Added), [keys[2]], "it is observed before it signs");
    let export = format!("keys export {SOURCE} {FILES} --public-key {},{}", keys[0].0, keys[1].0);
    workspace.run_to_success(&export).await;
    assert_eq!(list_source_keys(KeyState::Exported), keys[..2]);
    workspace.run_to_success(&format!("{export} --remove")).await;
    assert_eq!(list_source_keys(KeyState::Exported), []);
    assert_eq!(list_source_keys(KeyState::Active), keys[3..]);
    assert!(workspace.run_to_failure(&export).await.contains("lacks --public-key"));

    for expected in ["imported 2 keys and 2 signing histories", "imported 0 keys"] {
        let output = workspace.run_to_success(&format!("keys import {TARGET} {FILES}")).await;
        assert!(output.contains(expected), "{output}");
        assert_eq!(list_usable_keys(&workspace, "target", &config), keys[..2]);
    }
}

/// It runs every command, whatever the earlier ones have answered, as a pasted script does.
#[tokio::test]
async fn no_use_of_the_files_of_a_move_puts_a_key_in_two_directories() {
    let (workspace, config) = create_workspace().await;
    let names = ["net/keys/node-0", "second", "third"];
    let keys = list_usable_keys(&workspace, names[0], &config);
    let [first_key, other_key] = [0, 1].map(|index| format!("--public-key {}", keys[index].0));
    let other_files = FILES.replace("out", "other");
    for (command, index, options, expected_error) in [
        ("export", 0, format!("{FILES} {first_key}"), ""),
        ("import", 1, FILES.into(), ""),
        ("import", 0, FILES.into(), "has already been imported"),
        ("export", 0, format!("{FILES} --remove {first_key}"), ""),
        ("export", 0, format!("{FILES} --remove {other_key}"), "use a new directory"),
        ("import", 2, FILES.into(), "has already been imported"),
        ("export", 0, "--keystores out --password-file password".into(), "files of a move"),
        ("export", 1, format!("{FILES} --remove"), ""),
        ("import", 2, FILES.into(), ""),
        ("export", 2, format!("{other_files} --remove"), ""),
        ("import", 0, other_files.clone(), ""),
        ("import", 2, FILES.into(), "has already been imported"),
    ] {
        let line = format!(
            "keys {command} --network net/network.toml --keys-dir {} {options}",
            names[index]
        );
        if expected_error.is_empty() {
            workspace.run_to_success(&line).await;
        } else {
            let log = workspace.run_to_failure(&line).await;
            assert!(log.contains(expected_error), "{line}: {log}");
        }
        let usable_keys = names.map(|name| list_usable_keys(&workspace, name, &config)).concat();
        assert_eq!(HashSet::<_>::from_iter(&usable_keys).len(), usable_keys.len(), "{line}");
    }
    assert_eq!(list_usable_keys(&workspace, names[0], &config).len(), keys.len());
}

#[tokio::test]
async fn a_directory_that_has_lost_its_key_file_takes_only_an_import_of_all_its_keys() {
    let (workspace, config) = create_workspace().await;
    let keys = list_usable_keys(&workspace, "net/keys/node-0", &config);
    let backup = "--password-file password --keystores out";
    workspace.run_to_success(&format!("keys export {SOURCE} {backup}")).await;
    fs::remove_file(workspace.get_path("net/keys/node-0/validator_keys.json")).unwrap();
    // A refused start does not make the record forget the keys.
    KeyStore::open_directory(&workspace.get_path("net/keys/node-0"), &config).unwrap_err();
    let import = format!("keys import {SOURCE} {backup}");
    let log = workspace.run_to_failure(&format!("{import}/keystore-{}.json", keys[0].0)).await;
    assert!(log.contains("the signing record beside it lists validators"), "{log}");

    // Notepad saves a file under such a name.
    let path = workspace.get_path(&format!("out/keystore-{}.json", keys[0].0));
    fs::rename(&path, path.with_added_extension("txt")).unwrap();
    workspace.run_to_success(&import).await;
    assert_eq!(list_keys(&workspace, "net/keys/node-0", &config, KeyState::Added), keys);
}

#[tokio::test]
async fn bad_input_is_named_and_imports_no_key() {
    let (workspace, config) = create_workspace().await;
    workspace.run_to_success(&format!("keys export {SOURCE} {FILES}")).await;
    let write_file = |name: &str, text: &str| fs::write(workspace.get_path(name), text).unwrap();
    let history = KeyHistory { block_slot: Some(1 << 40), ..KeyHistory::default() };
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

#[tokio::test]
async fn a_key_that_has_moved_without_its_removal_moves_no_second_time() {
    let (workspace, config) = create_workspace().await;
    let keys = list_usable_keys(&workspace, "net/keys/node-0", &config);
    let selection = format!("--public-key {}", keys[0].0);
    workspace.run_to_success(&format!("keys export {SOURCE} {FILES} {selection}")).await;
    let files = FILES.replace("out", "rest");
    workspace.run_to_success(&format!("keys export {SOURCE} {files} --remove")).await;
    workspace.run_to_success(&format!("keys import {TARGET} {files}")).await;
    assert_eq!(list_usable_keys(&workspace, "target", &config), keys[1..]);

    let files = FILES.replace("out", "last");
    workspace.run_to_success(&format!("keys export {SOURCE} {files} --remove {selection}")).await;
    let log = workspace.run_to_failure(&format!("keys import {TARGET} {files}")).await;
    assert!(log.contains("an earlier export"), "{log}");
}

#[tokio::test]
async fn a_refused_import_keeps_the_lost_keys_listed_and_the_files_of_their_move_restore_them() {
    let (workspace, config) = create_workspace().await;
    let keys = list_usable_keys(&workspace, "net/keys/node-0", &config);
    let (files, other) = (FILES.replace("out", "other"), TARGET.replace("target", "third"));
    for (files, key, directory) in [(FILES, keys[0], TARGET), (&files, keys[1], &other)] {
        let export = format!("keys export {SOURCE} {files} --remove --public-key {}", key.0);
        workspace.run_to_success(&export).await;
        workspace.run_to_success(&format!("keys import {directory} {files}")).await;
    }
    fs::remove_file(workspace.get_path("target/validator_keys.json")).unwrap();
    let import = format!("keys import {TARGET} --password-file password --keystores");
    let log = workspace.run_to_failure(&format!("{import} out other")).await;
    assert!(log.contains("has already been imported"), "{log}");
    let log = workspace.run_to_failure(&format!("{import} other")).await;
    assert!(log.contains("the signing record beside it lists validators"), "{log}");
    workspace.run_to_success(&format!("{import} out")).await;
    assert_eq!(list_usable_keys(&workspace, "target", &config), [keys[0]]);
}
