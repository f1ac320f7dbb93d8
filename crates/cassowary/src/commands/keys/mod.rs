//! `cassowary keys`: for a party that takes part in a genesis without revealing its secret keys, and
//! for the operator of a node's keys directory.

mod destinations;
mod directory;
mod encryption;
mod export;
mod import;

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use cassowary_node::builder::BuilderKey;
use cassowary_state::{Anchor, GenesisParameters, KeyList};
use cassowary_storage::json_file::check_permissions;
use cassowary_storage::{
    KeyFile, KeyStore, ValidatorKey, create_directory_durably, create_marker_directory,
    write_consent,
};
use cassowary_types::{
    GENESIS_FILE, NetworkConfig, PublicKey, SecretKey, SignatureScheme, read_system_time,
};
use rayon::prelude::*;

use self::encryption::{DecryptArguments, EncryptArguments};
use crate::account_key::AccountKey;
use crate::commands::wallet::parse_public_key;
use crate::directory_owner::enter_as_owner;
use crate::key_files::{
    ACCOUNT_KEY_FILE, KeyWithProof, PUBLIC_KEYS_FILE, PublicKeys, SECRET_KEYS_FILE, SecretKeys,
    check_output_directory, generate_secret_keys, verify_key_files,
};
use crate::progress::Progress;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Creates secret keys, and public keys with proofs for `cassowary genesis --public-keys`.
    Generate(GenerateArguments),
    /// Verifies every proof of a new network, and writes the keys in the form that nodes and
    /// builders read. After genesis the keys may have signed, so they first wait for two whole epochs.
    Install(InstallArguments),
    /// Lifts the fence of a node that waits after a reboot, a restore or a move of keys: at once if it runs, and
    /// otherwise at its next start in this boot. If its chain lacks anything that its keys have signed or that it
    /// has reported, finality can revert and its validators can be slashed.
    AcceptCopy(DirectoryArguments),
    /// Adds EIP-2335 keystores, and signing histories from an EIP-3076 interchange file, to a keys directory that is not
    /// in use. A key with a recent history votes from the next epoch, and any other after two whole epochs.
    Import(import::Arguments),
    /// Writes keys as EIP-2335 keystores, and their signing histories as an EIP-3076 interchange file.
    Export(export::Arguments),
    /// Encrypts the keys of a keys directory that is not in use, or changes their password.
    Encrypt(EncryptArguments),
    /// Stores the keys of a keys directory that is not in use without a password.
    Decrypt(DecryptArguments),
}

#[derive(clap::Args)]
pub struct GenerateArguments {
    /// Receives secret_keys.json, public_keys.json and account.json. It must be empty or absent.
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// The signature scheme of the network.
    #[arg(long, value_name = "stand-in|bls")]
    signatures: SignatureScheme,
    /// The number of validator keys to generate.
    #[arg(long, value_name = "COUNT")]
    validators: usize,
    /// The number of builder keys to generate.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    builders: usize,
    /// The public key of the account that owns the keys, and so gets their rewards and stake [default: that of a new
    /// account.json].
    #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
    owner: Option<PublicKey>,
}

#[derive(clap::Args)]
pub struct InstallArguments {
    /// The network file. genesis.ssz and public_keys.json must be beside it.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The secret_keys.json of `cassowary keys generate`.
    #[arg(long, value_name = "FILE")]
    secret_keys: PathBuf,
    /// Receives the keys directory node/ and builder-N.json. It must be empty or absent.
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
}

#[derive(clap::Args)]
pub struct DirectoryArguments {
    /// The network's network.toml.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The keys directory, at the path that the node uses.
    #[arg(long, value_name = "DIR")]
    keys_dir: PathBuf,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Generate(arguments) => generate_keys(arguments),
        Command::Install(arguments) => install_keys(arguments),
        Command::AcceptCopy(arguments) => accept_copy(arguments),
        Command::Import(arguments) => import::import_keys(arguments),
        Command::Export(arguments) => export::export_keys(arguments),
        Command::Encrypt(arguments) => encryption::encrypt_keys(arguments),
        Command::Decrypt(arguments) => encryption::decrypt_keys(arguments),
    }
}

fn accept_copy(arguments: DirectoryArguments) -> anyhow::Result<()> {
    let DirectoryArguments { network, keys_dir } = &arguments;
    ensure!(keys_dir.is_dir(), "--keys-dir {} is not a directory", keys_dir.display());
    let config = NetworkConfig::load(network)?;
    let describe_failure = || format!("cannot open --keys-dir {}", keys_dir.display());
    let path = keys_dir.canonicalize().with_context(describe_failure)?;
    enter_as_owner(keys_dir, "signing_record.0").with_context(describe_failure)?;
    ensure!(
        ["validator_keys.json", "signing_record.0"].iter().any(|name| Path::new(name).exists()),
        "--keys-dir {} has neither validator_keys.json nor signing_record.0",
        keys_dir.display()
    );
    KeyFile::check_network(Path::new("."), &config).with_context(describe_failure)?;
    let directory = create_marker_directory(&path, config.genesis_block_root)
        .and_then(|directory| write_consent(&directory).map(|()| directory))
        .context("cannot write to the marker directory")?;
    println!("accepted the keys directory {}", keys_dir.display());
    println!(
        "the consent is in {} until the node uses it or the machine reboots",
        directory.display()
    );
    Ok(())
}

fn generate_keys(arguments: GenerateArguments) -> anyhow::Result<()> {
    let GenerateArguments { output_dir, signatures, validators, builders, owner } = arguments;
    ensure!(validators > 0 || builders > 0, "--validators and --builders are both 0");
    GenesisParameters::check_counts(validators.max(1), builders)?;
    check_output_directory(&output_dir)?;
    ensure!(
        owner.is_none_or(|key| signatures.is_valid_key(&key)),
        "--owner is not a valid public key under {signatures}"
    );
    let mut secret_keys = SecretKeys::generate(signatures, validators, builders)?;
    create_directory_durably(&output_dir)
        .with_context(|| format!("cannot create {}", output_dir.display()))?;
    secret_keys.owner = owner;
    if owner.is_none() {
        let key = AccountKey::new(signatures, generate_secret_keys(1)?.remove(0));
        let path = output_dir.join(ACCOUNT_KEY_FILE);
        key.save(&path)?;
        secret_keys.owner = Some(key.public_key);
        println!(
            "the owner's key: {}; back it up, and keep it off the validators' machines, because only it can spend their stake",
            path.display()
        );
    }
    secret_keys.save(&output_dir.join(SECRET_KEYS_FILE))?;
    let path = output_dir.join(PUBLIC_KEYS_FILE);
    secret_keys.derive_public_keys().save(&path)?;
    println!("public keys: {}", path.display());
    Ok(())
}

fn install_keys(arguments: InstallArguments) -> anyhow::Result<()> {
    let InstallArguments { network, secret_keys, output_dir } = arguments;
    check_output_directory(&output_dir)?;
    check_permissions(&secret_keys)?;
    let secret_keys = SecretKeys::load(&secret_keys)?;
    let config = NetworkConfig::load(&network)?;
    let (scheme, key_scheme) = (config.signature_scheme, secret_keys.signature_scheme);
    ensure!(
        key_scheme == scheme,
        "--secret-keys is for {key_scheme}, but the network uses {scheme}"
    );
    let anchor = Anchor::load(&network.with_file_name(GENESIS_FILE))?;
    anchor.verify(config.get_genesis_checkpoint(), &config)?;
    let registry = anchor.state.get_registry();

    let path = network.with_file_name(PUBLIC_KEYS_FILE);
    let name = path.display().to_string();
    let proven_keys = verify_key_files(scheme, vec![(name.clone(), PublicKeys::load(&path)?)])?;
    let is_equal = |proven: &[KeyWithProof], registered: &KeyList| {
        proven.iter().map(|key| &key.public_key).eq(registered.iter())
    };
    ensure!(
        is_equal(&proven_keys.validators, registry.get_validator_keys())
            && is_equal(&proven_keys.builders, registry.get_builder_keys()),
        "{name} does not list the keys of the genesis state"
    );
    let validators = find_indices(scheme, secret_keys.validators, registry.get_validator_keys())?;
    let builders = find_indices(scheme, secret_keys.builders, registry.get_builder_keys())?;

    let validator_owners =
        validators.iter().map(|it| Some(anchor.state.get_validator(it.0.into())?.owner));
    let builder_owners =
        builders.iter().map(|it| Some(anchor.state.get_builder(it.0.into())?.owner));
    let owners = Vec::from_iter(validator_owners.chain(builder_owners).map(Option::flatten));
    check_owners(&owners, secret_keys.owner, anchor.state.get_rules().version)?;

    let keys_directory = output_dir.join("node");
    let keys = validators.into_iter().map(|(index, secret_key)| ValidatorKey { index, secret_key });
    if read_system_time() < config.get_slot_start(0) {
        KeyStore::create_directory(&keys_directory, &config, keys.collect(), 0)?;
    } else {
        KeyStore::create_directory_for_used_keys(&keys_directory, &config, keys.collect())?;
        println!("genesis has passed, so the validators first wait for two whole epochs");
        println!(
            "if these keys have never signed and the network does not finalize, run `cassowary keys accept-copy` on the keys directory"
        );
    }
    println!("keys directory: {}", keys_directory.display());
    for (index, secret_key) in builders {
        let path = output_dir.join(format!("builder-{index}.json"));
        BuilderKey { builder_index: index.into(), secret_key }.save(&path, &config)?;
        println!("builder key: {}", path.display());
    }
    Ok(())
}

/// Fails unless the genesis state gives each of a party's keys the owner that the party has named.
fn check_owners(
    owners: &[Option<PublicKey>],
    expected: Option<PublicKey>,
    chain_version: u64,
) -> anyhow::Result<()> {
    let describe_owner = |key: Option<PublicKey>| key.map_or("none".into(), |it| it.0.to_string());
    if let Some(found) = owners.iter().find(|owner| **owner != expected && chain_version > 1) {
        bail!(
            "the genesis state gives a key the owner {}, but the owner in --secret-keys is {}; ask the \
             coordinator for a correct genesis",
            describe_owner(*found),
            describe_owner(expected)
        );
    }
    if owners.contains(&None) {
        println!(
            "the keys have no owner, so whoever has one can take its stake; run `cassowary wallet set-owner` as \
             soon as the network has accounts"
        );
    }
    Ok(())
}

/// Pairs each secret key with the index of its public key in `registered_keys`.
fn find_indices(
    scheme: SignatureScheme,
    secret_keys: Vec<SecretKey>,
    registered_keys: &KeyList,
) -> anyhow::Result<Vec<(u32, SecretKey)>> {
    let indices: HashMap<_, _> = registered_keys.iter().zip(0..).collect();
    let progress = Progress::new("public keys derived", secret_keys.len());
    let find_index = |secret_key| {
        let key = progress.count_item(scheme.derive_public_key(&secret_key));
        let index = indices.get(&key);
        Ok((*index.with_context(|| format!("the genesis state lacks key {}", key.0))?, secret_key))
    };
    secret_keys.into_par_iter().map(find_index).collect()
}
