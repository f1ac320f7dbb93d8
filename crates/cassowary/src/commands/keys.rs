//! `cassowary keys`: for a party that takes part in a genesis without revealing its secret keys.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use cassowary_node::builder::BuilderKey;
use cassowary_state::{Anchor, GenesisParameters};
use cassowary_storage::{KeyStore, ValidatorKey, create_directory_durably};
use cassowary_types::{GENESIS_FILE, NetworkConfig, PublicKey, SecretKey, SignatureScheme};

use crate::key_files::{
    KeyWithProof, PUBLIC_KEYS_FILE, PublicKeys, SECRET_KEYS_FILE, SecretKeys,
    check_output_directory, verify_key_files,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Creates secret keys, and public keys with proofs for `cassowary genesis --public-keys`.
    Generate(GenerateArguments),
    /// Verifies every proof of a new network, and writes the keys in the form that nodes and
    /// builders read. Run it once, before the keys have signed: the signing record starts empty.
    Install(InstallArguments),
}

#[derive(clap::Args)]
pub struct GenerateArguments {
    /// Receives secret_keys.json and public_keys.json. It must be empty or absent.
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    #[arg(long, value_name = "stand-in|bls")]
    signatures: SignatureScheme,
    #[arg(long, value_name = "COUNT")]
    validators: usize,
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    builders: usize,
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

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Generate(arguments) => generate_keys(arguments),
        Command::Install(arguments) => install_keys(arguments),
    }
}

fn generate_keys(arguments: GenerateArguments) -> anyhow::Result<()> {
    let GenerateArguments { output_dir, signatures, validators, builders } = arguments;
    ensure!(validators > 0 || builders > 0, "--validators and --builders are both 0");
    GenesisParameters::check_counts(validators.max(1), builders)?;
    check_output_directory(&output_dir)?;
    let secret_keys = SecretKeys::generate(signatures, validators, builders)?;
    create_directory_durably(&output_dir)
        .with_context(|| format!("cannot create {}", output_dir.display()))?;
    secret_keys.save(&output_dir.join(SECRET_KEYS_FILE))?;
    let path = output_dir.join(PUBLIC_KEYS_FILE);
    secret_keys.derive_public_keys().save(&path)?;
    println!("public keys: {}", path.display());
    Ok(())
}

fn install_keys(arguments: InstallArguments) -> anyhow::Result<()> {
    let InstallArguments { network, secret_keys, output_dir } = arguments;
    check_output_directory(&output_dir)?;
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
    let is_equal = |proven: &[KeyWithProof], registered: &[PublicKey]| {
        proven.iter().map(|key| &key.public_key).eq(registered)
    };
    ensure!(
        is_equal(&proven_keys.validators, registry.get_validator_keys())
            && is_equal(&proven_keys.builders, registry.get_builder_keys()),
        "{name} does not list the keys of the genesis state"
    );
    let validators = find_indices(scheme, secret_keys.validators, registry.get_validator_keys())?;
    let builders = find_indices(scheme, secret_keys.builders, registry.get_builder_keys())?;

    let keys_directory = output_dir.join("node");
    let keys = validators.into_iter().map(|(index, secret_key)| ValidatorKey { index, secret_key });
    KeyStore::create_directory(&keys_directory, &config, keys.collect(), 0)?;
    println!("keys directory: {}", keys_directory.display());
    for (index, secret_key) in builders {
        let path = output_dir.join(format!("builder-{index}.json"));
        BuilderKey { builder_index: index.into(), secret_key }.save(&path, &config)?;
        println!("builder key: {}", path.display());
    }
    Ok(())
}

/// Pairs each secret key with the index of its public key in `registered_keys`.
fn find_indices(
    scheme: SignatureScheme,
    secret_keys: Vec<SecretKey>,
    registered_keys: &[PublicKey],
) -> anyhow::Result<Vec<(u32, SecretKey)>> {
    let indices: HashMap<_, _> = registered_keys.iter().zip(0..).collect();
    let find_index = |secret_key| {
        let key = scheme.derive_public_key(&secret_key);
        let index = indices.get(&key);
        Ok((*index.with_context(|| format!("the genesis state lacks key {}", key.0))?, secret_key))
    };
    secret_keys.into_iter().map(find_index).collect()
}
