//! `cassowary genesis` as a process.

use std::path::Path;
use std::process::{Command, Output};

use cassowary_node::builder::BuilderKey;
use cassowary_state::Anchor;
use cassowary_storage::KeyStore;
use cassowary_types::NetworkConfig;
use serde_json::{Value, json};

fn run_genesis(output_directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cassowary"));
    command.arg("genesis").arg("--output-dir").arg(output_directory);
    command.args(arguments.split_whitespace()).output().unwrap()
}

#[test]
fn keys_match_the_genesis_state_and_are_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let arguments = "--signatures bls --validators 10 --nodes 3 --builders 2";
    assert!(run_genesis(path, arguments).status.success());
    assert!(!run_genesis(path, arguments).status.success());

    let config = NetworkConfig::load(&path.join("network.toml")).unwrap();
    let anchor = Anchor::load(&path.join("genesis.ssz")).unwrap();
    anchor.verify(config.get_genesis_checkpoint(), &config).unwrap();
    let (registry, scheme) = (anchor.state.get_registry(), config.signature_scheme);
    let mut indices = Vec::new();
    for node in 0..3 {
        let store = KeyStore::open_directory(&path.join(format!("keys/node-{node}")), &config);
        let store = store.unwrap();
        let get_key = |index: u32| registry.get_validator_key(index.into()).copied();
        store.validators.check_registry(get_key).unwrap();
        indices.extend(store.get_keys().iter().map(|key| key.index));
    }
    assert_eq!(indices, (0..10).collect::<Vec<_>>());
    let builder_key = BuilderKey::load(&path.join("keys/builder-1.json"), &config).unwrap();
    assert_eq!(scheme.derive_public_key(&builder_key.secret_key), registry.get_builder_keys()[1]);
}

#[test]
fn invalid_arguments_write_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("network");
    for (arguments, expected) in [
        ("", "--signatures"),
        ("--signatures stand-in --validators 0", "validator count is 0"),
        ("--signatures stand-in --validators 2 --nodes 3", "--nodes is 3"),
        ("--signatures stand-in --slot-ms 0", "slot_duration_ms is 0"),
        ("--signatures stand-in --boot-node no-port", "invalid address \"no-port\""),
    ] {
        let output = run_genesis(&path, arguments);
        assert!(!output.status.success() && !path.exists());
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{arguments}");
    }
}

/// Runs `cassowary` in `directory`, and returns its standard error if it fails.
fn run_command(directory: &Path, arguments: &str) -> Result<(), String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cassowary"));
    let output =
        command.current_dir(directory).args(arguments.split_whitespace()).output().unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

const GENERATE_KEYS: &str =
    "keys generate --signatures bls --validators 3 --builders 1 --output-dir party";

#[test]
fn another_party_joins_without_revealing_its_secret_keys() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, GENERATE_KEYS).unwrap();
    let genesis = "genesis --signatures bls --validators 2 --public-keys party/public_keys.json";
    run_command(path, &format!("{genesis} --output-dir network")).unwrap();
    let install =
        "keys install --network network/network.toml --secret-keys party/secret_keys.json";
    run_command(path, &format!("{install} --output-dir installed")).unwrap();

    let config = NetworkConfig::load(&path.join("network/network.toml")).unwrap();
    let anchor = Anchor::load(&path.join("network/genesis.ssz")).unwrap();
    let (registry, scheme) = (anchor.state.get_registry(), config.signature_scheme);
    let store = KeyStore::open_directory(&path.join("installed/node"), &config).unwrap();
    store
        .validators
        .check_registry(|index| registry.get_validator_key(index.into()).copied())
        .unwrap();
    assert_eq!(store.get_keys().iter().map(|key| key.index).collect::<Vec<_>>(), [2, 3, 4]);
    let builder_key = BuilderKey::load(&path.join("installed/builder-1.json"), &config).unwrap();
    assert_eq!(scheme.derive_public_key(&builder_key.secret_key), registry.get_builder_keys()[1]);

    // The party does not trust the coordinator: it checks every proof, and that none is left out.
    let proofs_path = path.join("network/public_keys.json");
    let original = read_json(&proofs_path);
    let (mut invalid, mut incomplete) = (original.clone(), original.clone());
    invalid["validators"][0]["proof"] = original["validators"][1]["proof"].clone();
    incomplete["validators"].as_array_mut().unwrap().remove(0);
    for (proofs, expected) in [(invalid, "proof of possession"), (incomplete, "genesis state")] {
        std::fs::write(&proofs_path, proofs.to_string()).unwrap();
        let error = run_command(path, &format!("{install} --output-dir refused")).unwrap_err();
        assert!(error.contains(expected) && !path.join("refused").exists(), "{error}");
    }

    std::fs::write(&proofs_path, original.to_string()).unwrap();
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o644);
    std::fs::set_permissions(path.join("party/secret_keys.json"), permissions).unwrap();
    let error = run_command(path, &format!("{install} --output-dir refused")).unwrap_err();
    assert!(error.contains("secret_keys.json") && error.contains("644"), "{error}");
}

#[test]
fn launches_with_the_same_public_keys_have_different_signing_domains() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, GENERATE_KEYS).unwrap();
    let [first_domain, second_domain] = ["first", "second"].map(|name| {
        let keys = "--validators 0 --builders 0 --public-keys party/public_keys.json";
        run_command(path, &format!("genesis --signatures bls {keys} --output-dir {name}")).unwrap();
        let files = format!("--network {name}/network.toml --secret-keys party/secret_keys.json");
        run_command(path, &format!("keys install {files} --output-dir {name}-party")).unwrap();
        assert!(path.join(format!("{name}-party/builder-0.json")).exists());
        assert_eq!(path.join(name).join("keys").read_dir().unwrap().count(), 0);
        NetworkConfig::load(&path.join(name).join("network.toml")).unwrap().genesis_validators_root
    });
    assert_ne!(first_domain, second_domain);
}

#[test]
fn keys_that_are_installed_after_genesis_have_no_signing_record() {
    for (genesis_delay_s, has_record) in [(3600, true), (0, false)] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        run_command(path, GENERATE_KEYS).unwrap();
        let genesis =
            "genesis --signatures bls --public-keys party/public_keys.json --output-dir net";
        run_command(path, &format!("{genesis} --genesis-delay {genesis_delay_s}")).unwrap();
        let install =
            "keys install --network net/network.toml --secret-keys party/secret_keys.json";
        run_command(path, &format!("{install} --output-dir installed")).unwrap();

        let config = NetworkConfig::load(&path.join("net/network.toml")).unwrap();
        let open_store =
            || KeyStore::open_directory(&path.join("installed/node"), &config).unwrap();
        let store = open_store();
        assert_eq!(store.validators.has_record_of_all_keys(), has_record);
        assert!(!store.node.take_consent());
        // The command also works beside a running node, and changes no file of the directory.
        let options = "--network net/network.toml --keys-dir installed/node";
        run_command(path, &format!("keys accept-copy {options}")).unwrap();
        drop(store);
        assert_eq!([(); 2].map(|()| open_store().node.take_consent()), [true, false]);
        assert_eq!(open_store().validators.has_record_of_all_keys(), has_record);
    }
}

#[test]
fn invalid_public_keys_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, GENERATE_KEYS).unwrap();
    let original = read_json(&path.join("party/public_keys.json"));
    let first = &original["validators"][0];
    let get_infinity = |byte_count: usize| format!("0xc0{}", "00".repeat(byte_count - 1));
    let infinity = json!({"public_key": get_infinity(48), "proof": get_infinity(96)});
    for (pointer, value, expected_entry, expected_reason) in [
        ("/validators/2/proof", &first["proof"], "validators[2]", "proof of possession is invalid"),
        ("/validators/1", &infinity, "validators[1]", "infinity"),
        ("/builders/0", first, "builders[0]", "duplicate of validators[0]"),
        ("/signature_scheme", &json!("stand-in"), "signature_scheme", "expected bls"),
    ] {
        let mut keys = original.clone();
        *keys.pointer_mut(pointer).unwrap() = value.clone();
        std::fs::write(path.join("changed.json"), keys.to_string()).unwrap();
        let genesis = "genesis --signatures bls --validators 0 --public-keys changed.json";
        let error = run_command(path, &format!("{genesis} --output-dir network")).unwrap_err();
        for expected in ["changed.json", expected_entry, expected_reason] {
            assert!(error.contains(expected), "{error}");
        }
        assert!(!path.join("network").exists());
    }
}

#[test]
fn accept_copy_writes_the_consent_for_the_owner_of_the_keys_directory() {
    use std::os::unix::fs::{MetadataExt, chown};
    let directory = tempfile::tempdir().unwrap();
    let (path, keys) = (directory.path(), directory.path().join("restored"));
    run_command(path, "genesis --signatures stand-in --output-dir net").unwrap();
    std::fs::create_dir(&keys).unwrap();
    let key_file = keys.join("validator_keys.json");
    std::fs::rename(path.join("net/keys/node-0/validator_keys.json"), &key_file).unwrap();
    // Only root can give files to another user.
    let owner = Some(65_534).filter(|_| rustix::process::geteuid().is_root());
    [&keys, &key_file].into_iter().for_each(|path| chown(path, owner, owner).unwrap());
    let owner = keys.metadata().unwrap().uid();
    let count_consents = || {
        let entries =
            std::fs::read_dir(format!("/dev/shm/cassowary-{owner}")).into_iter().flatten();
        let consents = entries.filter_map(|it| it.ok()?.path().join("consent").metadata().ok());
        consents.filter(|metadata| metadata.uid() == owner).count()
    };
    let previous_count = count_consents();
    run_command(path, "keys accept-copy --network net/network.toml --keys-dir restored").unwrap();
    assert!(count_consents() > previous_count);
    assert_eq!(std::fs::read_dir(&keys).unwrap().count(), 1);
}

#[test]
fn accept_copy_refuses_the_parent_of_a_keys_directory() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, "genesis --signatures stand-in --output-dir net").unwrap();
    let arguments = "keys accept-copy --network net/network.toml --keys-dir net/keys";
    let error = run_command(path, arguments).unwrap_err();
    assert!(error.contains("has neither validator_keys.json nor signing_record.0"), "{error}");
    assert!(!path.join("net/keys/node_key").exists());
}

#[test]
fn every_key_has_its_party_as_owner_and_funds_are_opt_in_beside_other_parties() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, "keys generate --signatures stand-in --validators 4 --output-dir party")
        .unwrap();
    let party = "--public-keys party/public_keys.json";
    for (name, options, expected_count) in [
        ("default", "--parameter withdrawal_delay_epochs=16".into(), 1),
        ("shared", party.to_owned(), 0),
        ("unfunded", "--accounts 0".into(), 0),
        ("funded", format!("{party} --accounts 2"), 2),
    ] {
        let arguments =
            format!("genesis --signatures stand-in --validators 8 --output-dir {name} {options}");
        run_command(path, &arguments).unwrap();
        let config = NetworkConfig::load(&path.join(name).join("network.toml")).unwrap();
        let state = Anchor::load(&path.join(name).join("genesis.ssz")).unwrap().state;
        let (stake, supply) = (state.compute_total_vote_weight(), state.compute_supply().unwrap());
        assert_eq!(
            (supply.accounts, supply.builders),
            (stake / 4 * expected_count, stake / 100),
            "{name}"
        );
        let parameters = state.get_rules().parameters;
        assert_eq!(
            (parameters.genesis_time, parameters.slot_duration_ms),
            (config.genesis_time, 12_000)
        );
        assert_eq!(parameters.withdrawal_delay_epochs == 16, name == "default");
        let [account, party_account] =
            [&format!("{name}/keys/account-0.json"), "party/account.json"]
                .map(|file| read_json(&path.join(file))["public_key"].clone());
        for (index, validator) in state.iter_validators().enumerate() {
            let expected = if index < 8 { &account } else { &party_account };
            assert_eq!(json!(validator.owner), *expected, "{name}");
        }
        assert_eq!(json!(state.get_builder(0).unwrap().owner), account, "{name}");
    }
    let arguments = "genesis --signatures stand-in --output-dir old --chain-version 1 --accounts 1";
    assert!(run_command(path, arguments).unwrap_err().contains("has no accounts"));
}

#[test]
fn a_party_installs_its_keys_only_if_the_genesis_has_its_owner() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    run_command(path, GENERATE_KEYS).unwrap();
    let mut keys = read_json(&path.join("party/public_keys.json"));
    let genesis = "genesis --signatures bls --public-keys edited.json --output-dir network";
    for (owner, expected) in [
        (Value::Null, "names no owner"),
        (json!(format!("0x{}", "00".repeat(48))), "not a valid public key"),
        (keys["validators"][0]["public_key"].clone(), "ask the coordinator"),
    ] {
        keys["owner"] = owner;
        std::fs::write(path.join("edited.json"), keys.to_string()).unwrap();
        let install = "keys install --network network/network.toml --secret-keys party/secret_keys.json \
                       --output-dir installed";
        let error =
            run_command(path, genesis).and_then(|()| run_command(path, install)).unwrap_err();
        assert!(error.contains(expected) && !path.join("installed").exists(), "{error}");
    }
}
