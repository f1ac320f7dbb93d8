//! `cassowary genesis`.

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use cassowary_network::PeerAddress;
use cassowary_node::builder::BuilderKey;
use cassowary_state::{Anchor, GenesisLedger, GenesisParameters, KeyCounts, create_genesis};
use cassowary_storage::{KeyStore, ValidatorKey, create_directory_durably, sync_parent_directory};
use cassowary_types::{
    Allocation, GENESIS_FILE, Gwei, KEY_HINTS_FILE, LATEST_CHAIN_VERSION, MAX_ALLOCATION_COUNT,
    NETWORK_FILE, NetworkConfig, Parameters, PublicKey, SignatureScheme, read_system_time,
};

use super::upgrade::RuleArguments;
use crate::account_key::AccountKey;
use crate::key_files::{
    PUBLIC_KEYS_FILE, PublicKeys, SecretKeys, check_output_directory, generate_secret_keys,
    verify_key_files,
};

const VALIDATOR_BALANCE: Gwei = 32_000_000_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Receives network.toml, genesis.ssz, public_keys.json, keys/node-N/,
    /// keys/builder-N.json and keys/account-N.json. It must be empty or absent.
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// Anyone can forge a stand-in signature, so use it only for tests.
    #[arg(long, value_name = "stand-in|bls")]
    signatures: SignatureScheme,
    /// The number of validator keys to generate.
    #[arg(long, default_value_t = 64)]
    validators: usize,
    /// The number of keys directories. Each gets an equal range of the validators.
    #[arg(long, default_value_t = 1)]
    nodes: usize,
    /// The number of builder keys to generate.
    #[arg(long, default_value_t = 1)]
    builders: usize,
    /// The number of account keys to generate [default: 1, or 0 with --public-keys]. Each account gets a quarter of
    /// the stake. Account 0 owns the generated validators and builders, and exists without funds if the number is 0.
    #[arg(long, value_name = "COUNT")]
    accounts: Option<usize>,
    #[command(flatten)]
    rules: RuleArguments,
    /// Version 1 has no accounts and no parameters, and runs on release 0.5.3 too. Version 2 runs on release 0.6.0 too.
    #[arg(long, value_name = "1|2|3", default_value_t = LATEST_CHAIN_VERSION, value_parser = clap::value_parser!(u64).range(1..=LATEST_CHAIN_VERSION))]
    chain_version: u64,
    /// Adds another party's keys, from `cassowary keys generate`, after the generated ones. Repeat
    /// the option for several.
    #[arg(long = "public-keys", value_name = "FILE")]
    public_key_files: Vec<PathBuf>,
    /// The slot duration in milliseconds.
    #[arg(long, default_value_t = 12_000)]
    slot_ms: u64,
    /// Start of slot 0, in seconds since the Unix epoch [default: --genesis-delay from now].
    #[arg(long, value_name = "SECONDS")]
    genesis_time: Option<u64>,
    /// Time to start the nodes before slot 0.
    #[arg(long, value_name = "SECONDS", default_value_t = 60, conflicts_with = "genesis_time")]
    genesis_delay: u32,
    /// A peer address that every node dials. Repeat the option for several.
    #[arg(long = "boot-node", value_name = "ADDRESS", value_parser = check_address)]
    boot_nodes: Vec<String>,
}

/// Returns `text` unchanged if a node can parse it.
fn check_address(text: &str) -> Result<String, <PeerAddress as FromStr>::Err> {
    PeerAddress::from_str(text).map(|_| text.to_owned())
}

impl Arguments {
    /// Returns the keys, and how many of the first ones get funds.
    fn generate_accounts(&self) -> anyhow::Result<(Vec<AccountKey>, usize)> {
        let has_ledger = self.chain_version >= 2;
        let count =
            self.accounts.unwrap_or((has_ledger && self.public_key_files.is_empty()).into());
        ensure!(
            count <= MAX_ALLOCATION_COUNT,
            "--accounts is {count}, expected at most {MAX_ALLOCATION_COUNT}"
        );
        ensure!(
            has_ledger || (count == 0 && self.rules.is_empty()),
            "--chain-version 1 has no accounts, funds or parameters"
        );
        let needs_owner = has_ledger && (self.validators > 0 || self.builders > 0);
        let keys = generate_secret_keys(count.max(needs_owner.into()))?.into_iter();
        Ok((keys.map(|key| AccountKey::new(self.signatures, key)).collect(), count))
    }

    fn create_ledger(
        &self,
        stake: Gwei,
        accounts: &[AccountKey],
        owners: Vec<(PublicKey, KeyCounts)>,
        genesis_time: u64,
    ) -> anyhow::Result<GenesisLedger> {
        let changes = self.rules.create_upgrade(
            0,
            Some(stake),
            self.signatures,
            (genesis_time, self.slot_ms),
        )?;
        let mut parameters = Parameters::default();
        changes.change_parameters(&mut parameters)?;
        let fund_account =
            |key: &AccountKey| Allocation { public_key: key.public_key, amount: stake / 4 };
        Ok(GenesisLedger {
            version: self.chain_version,
            parameters,
            builder_funds: changes.builder_funds,
            allocations: accounts.iter().map(fund_account).chain(changes.allocations).collect(),
            owners,
        })
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { output_dir, signatures: scheme, validators, nodes, builders, .. } = &arguments;
    let (mut key_files, mut owners) = (Vec::new(), Vec::new());
    let (mut validator_count, mut builder_count) = (*validators, *builders);
    for path in &arguments.public_key_files {
        let keys = PublicKeys::load(path)?;
        validator_count = validator_count.saturating_add(keys.validators.len());
        builder_count = builder_count.saturating_add(keys.builders.len());
        ensure!(
            keys.owner.is_some() || arguments.chain_version == 1,
            "{} names no owner, so a thief of one of its keys could take that key's stake; its party adds \
             \"owner\": \"KEY\" to it and to secret_keys.json, with the output of `cassowary wallet create`",
            path.display()
        );
        let counts = KeyCounts { validators: keys.validators.len(), builders: keys.builders.len() };
        owners.extend(keys.owner.map(|owner| (owner, counts)));
        key_files.push((path.display().to_string(), keys));
    }
    GenesisParameters::check_counts(validator_count, builder_count)?;
    if *validators == 0 && *builders == 0 {
        // The signing domain is the root of all keys, so each network needs a key that no other has.
        // This one is last, which moves no index, and its secret is discarded.
        GenesisParameters::check_counts(validator_count, builder_count + 1)
            .context("cannot add the builder key that makes the signing domain unique")?;
        let keys = SecretKeys::generate(*scheme, 0, 1)?.derive_public_keys();
        key_files.push(("the key of the signing domain".into(), keys));
    }
    ensure!(
        *validators == 0 || (1..=*validators).contains(nodes),
        "--nodes is {nodes}, expected 1 to {validators}; a node without validators needs no keys"
    );
    check_output_directory(output_dir)?;
    let (accounts, funded_count) = arguments.generate_accounts()?;
    let counts = KeyCounts { validators: *validators, builders: *builders };
    owners.splice(..0, accounts.first().map(|key| (key.public_key, counts)));

    let secret_keys = SecretKeys::generate(*scheme, *validators, *builders)?;
    key_files.insert(0, ("the generated keys".into(), secret_keys.derive_public_keys()));
    let public_keys = verify_key_files(*scheme, key_files)?;
    // After the keys, which take a while under BLS.
    let genesis_time = arguments.genesis_time.unwrap_or_else(|| {
        (read_system_time() + Duration::from_secs(arguments.genesis_delay.into())).as_secs()
    });
    let stake = VALIDATOR_BALANCE * validator_count as u64;
    let ledger = (arguments.chain_version >= 2)
        .then(|| arguments.create_ledger(stake, &accounts[..funded_count], owners, genesis_time))
        .transpose()?;
    let (mut config, anchor) = create_genesis(GenesisParameters {
        signature_scheme: *scheme,
        validator_keys: public_keys.validators.iter().map(|key| key.public_key).collect(),
        builder_keys: public_keys.builders.iter().map(|key| key.public_key).collect(),
        balances: vec![VALIDATOR_BALANCE; validator_count],
        entropy: generate_secret_keys(1)?[0].0,
        slot_duration_ms: arguments.slot_ms,
        ledger: ledger.clone(),
        genesis_time,
    })?;
    config.boot_nodes.clone_from(&arguments.boot_nodes);
    config.validate()?;

    write_network(output_dir, &config, &anchor, &public_keys, secret_keys, &accounts, *nodes)
        .with_context(|| format!("cannot write {}", output_dir.display()))?;
    println!("network file: {}", output_dir.join(NETWORK_FILE).display());
    println!("signature scheme: {scheme}");
    println!("genesis time: {}", config.genesis_time);
    println!("genesis checkpoint: {}", anchor.checkpoint);
    println!("chain version: {}", arguments.chain_version);
    if let Some(GenesisLedger { builder_funds, allocations, .. }) = ledger {
        let builder_funds = if builder_count == 0 { 0 } else { builder_funds };
        println!("stake: {stake} Gwei");
        println!("builder funds: {builder_funds} Gwei in total");
        for Allocation { public_key, amount } in allocations {
            println!("account {}: {amount} Gwei", public_key.0);
        }
    }
    Ok(())
}

/// Writes the network file last, so that an interrupted run leaves no usable network.
fn write_network(
    output_directory: &Path,
    config: &NetworkConfig,
    anchor: &Anchor,
    public_keys: &PublicKeys,
    secret_keys: SecretKeys,
    accounts: &[AccountKey],
    node_count: usize,
) -> anyhow::Result<()> {
    let keys_directory = output_directory.join("keys");
    create_directory_durably(&keys_directory)?;
    let validator_keys = secret_keys.validators;
    for node in 0..node_count.min(validator_keys.len()) {
        let get_start = |node: usize| validator_keys.len() * node / node_count;
        let keys = (get_start(node)..get_start(node + 1)).map(|index| ValidatorKey {
            index: index as u32,
            secret_key: validator_keys[index].clone(),
        });
        let path = keys_directory.join(format!("node-{node}"));
        KeyStore::create_directory(&path, config, keys.collect(), 0)?;
    }
    for (builder_index, secret_key) in (0..).zip(secret_keys.builders) {
        let path = keys_directory.join(format!("builder-{builder_index}.json"));
        BuilderKey { builder_index, secret_key }.save(&path, config)?;
    }
    for (index, key) in accounts.iter().enumerate() {
        key.save(&keys_directory.join(format!("account-{index}.json")))?;
    }
    public_keys.save(&output_directory.join(PUBLIC_KEYS_FILE))?;
    anchor.save(&output_directory.join(GENESIS_FILE))?;
    anchor.state.save_key_hints(&output_directory.join(KEY_HINTS_FILE), config.signature_scheme)?;
    let network_path = output_directory.join(NETWORK_FILE);
    config.save(&network_path)?;
    Ok(sync_parent_directory(&network_path)?)
}
