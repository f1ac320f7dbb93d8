//! Keys directories that are encrypted, or that lack the validators which the operator expects.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::fixture::Workspace;

const NODE: &str = "node --network net/network.toml --listen 127.0.0.1:0 --api 127.0.0.1:0";
const DIRECTORY: &str = "--network net/network.toml --keys-dir net/keys/node-0";
const KEY_FILE: &str = "net/keys/node-0/validator_keys.json";

async fn expect_refusal(workspace: &Workspace, options: &str, expected: &str) {
    let log = workspace.run_to_failure(&format!("{NODE} {options}")).await;
    assert!(log.contains(expected), "{options}: {log}");
}

#[tokio::test]
async fn keys_in_a_form_that_a_node_ignores_stop_its_start() {
    let workspace = Workspace::create().await;
    let generate = "keys generate --signatures stand-in --validators 1 --output-dir party";
    workspace.run_to_success(generate).await;
    for path in ["deposit/validator_keys/keystore-m_0.json", "renamed/validator_keys.json.txt"] {
        let path = workspace.get_path(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "{}").unwrap();
    }
    fs::write(workspace.get_path("password"), "secret").unwrap();
    for (options, expected) in [
        ("party", "party/secret_keys.json; run `cassowary keys install`"),
        ("net", "net/keys/node-0/validator_keys.json; pass that file's directory"),
        ("net/keys", "net/keys/node-0/validator_keys.json; pass that file's directory"),
        ("deposit", "keystore-m_0.json; run `cassowary keys import`"),
        ("renamed", "validator_keys.json.txt; rename that file"),
        ("absent --keys-password-file password", "absent/validator_keys.json is missing"),
    ] {
        expect_refusal(&workspace, &format!("--data-dir data --keys-dir {options}"), expected)
            .await;
    }
}

#[tokio::test]
async fn first_start_refuses_a_mistyped_keys_directory_and_creates_any_other() {
    let workspace = Workspace::create().await;
    for path in ["net/keys/node0", "net/keys/Node_0", "net/key/node-0", "net/kesy/node-0/"] {
        let options = format!("--data-dir data --keys-dir {path}");
        expect_refusal(&workspace, &options, "but net/keys/node-0 has validator keys").await;
        assert!(!workspace.get_path(path).exists());
    }
    fs::rename(workspace.get_path("net/keys/node-0"), workspace.get_path("net/keys/node-a"))
        .unwrap();
    for name in ["node-b", "node-a2", "follower"] {
        workspace.start_node(name, "").await;
    }
}

#[tokio::test]
async fn a_node_that_had_validators_does_not_start_without_them() {
    let workspace = Workspace::create().await;
    workspace.start_node("node-0", "").await.process.kill().await.unwrap();
    let expected = "last ran with validators from";
    expect_refusal(&workspace, "--data-dir node-0 --keys-dir net/keys/node0", expected).await;
    fs::remove_file(workspace.get_path(KEY_FILE)).unwrap();
    let expected = "the signing record beside it lists validators";
    expect_refusal(&workspace, "--data-dir new --keys-dir net/keys/node-0", expected).await;

    // The data directory of a validators' node can seed a node without any.
    fs::rename(workspace.get_path("node-0"), workspace.get_path("follower")).unwrap();
    workspace.start_node("follower", "").await;
}

#[tokio::test]
async fn encrypted_keys_need_their_password_and_decrypt_to_the_same_file() {
    let workspace = Workspace::create().await;
    let read_key_file = || fs::read_to_string(workspace.get_path(KEY_FILE)).unwrap();
    let clear_text = read_key_file();
    fs::write(workspace.get_path("first"), "one\n").unwrap();
    fs::write(workspace.get_path("second"), "\u{feff}two\r\n").unwrap();
    let options = "--data-dir node-0 --keys-dir net/keys/node-0";
    let first_options = format!("{options} --keys-password-file first");
    expect_refusal(&workspace, &first_options, "is not encrypted").await;

    let encrypt = format!("keys encrypt {DIRECTORY} --new-password-file");
    workspace.run_to_success(&format!("{encrypt} first")).await;
    workspace.run_to_success(&format!("{encrypt} second --keys-password-file first")).await;
    let secret_key = &clear_text.split_once("\"secret_key\": \"0x").unwrap().1[..64];
    assert!(!read_key_file().contains(secret_key));
    expect_refusal(&workspace, options, "pass its password with --keys-password-file").await;
    expect_refusal(&workspace, &first_options, "the password is wrong").await;

    let mut node = workspace.start_node("node-0", "--keys-password-file second").await;
    let status = node.wait_for_status(|status| status.head.is_some_and(|it| it.slot > 0)).await;
    assert!(status.validators.count > 0);
    let decrypt = format!("keys decrypt {DIRECTORY} --keys-password-file second");
    assert!(workspace.run_to_failure(&decrypt).await.contains("in use by another process"));
    node.process.kill().await.unwrap();
    workspace.run_to_success(&decrypt).await;
    assert_eq!(read_key_file(), clear_text);
}

#[tokio::test]
async fn offline_commands_and_a_refused_start_leave_a_directory_of_release_0_5_3_unchanged() {
    let workspace = Workspace::create().await;
    let fixture =
        include_bytes!("../../../protocol/tests/fixtures/release-0.4.0-and-0.5.3-keys.tar.zst");
    let archive = zstd::Decoder::new(&fixture[..]).unwrap();
    tar::Archive::new(archive).unpack(workspace.get_path("old")).unwrap();
    fs::write(workspace.get_path("secret"), "0123456789abcdef".repeat(4)).unwrap();
    fs::set_permissions(workspace.get_path("secret"), fs::Permissions::from_mode(0o600)).unwrap();
    let read_files = || {
        let entries = fs::read_dir(workspace.get_path("old/0.5.3/keys/node-0")).unwrap();
        let files = entries.flatten().map(|it| (it.file_name(), fs::read(it.path()).unwrap()));
        BTreeMap::from_iter(files.filter(|(_, bytes)| !bytes.is_empty()))
    };
    let original_files = read_files();
    let directory = "--network old/0.5.3/network.toml --keys-dir old/0.5.3/keys/node-0";
    let backup = "--keystores out --password-file secret";
    workspace.run_to_success(&format!("keys export {backup} {directory}")).await;
    let node = "node --data-dir data --signer 127.0.0.1:1 --signer-token-file secret";
    for (command, expected) in [
        ("keys export --interchange history.json", "release 0.5.3 or earlier"),
        (&format!("keys import {backup}"), "release 0.5.3 or earlier"),
        ("keys encrypt --new-password-file secret", "release 0.5.3 or earlier"),
        (node, "--signer"),
    ] {
        let log = workspace.run_to_failure(&format!("{command} {directory}")).await;
        assert!(log.contains(expected), "{command}: {log}");
        assert!(read_files() == original_files, "{command}");
    }
}
