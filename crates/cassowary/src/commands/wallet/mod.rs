//! `cassowary wallet`. See `docs/staking.md`.

mod finality;
mod journal;
mod new_keys;
mod request;
mod signer;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use cassowary_api::client::ApiClient;
use cassowary_light_client::TrustError;
use cassowary_state::{GWEI_PER_INCREMENT, MAX_EFFECTIVE_INCREMENTS, MIN_STAKE_INCREMENTS};
use cassowary_types::constants::{MAX_VALIDATOR_COUNT, MaxDeposits, MaxSubjects, SLOTS_PER_EPOCH};
use cassowary_types::{
    Action, Deposit, Deposits, Gwei, NetworkConfig, OwnerChange, PublicKey, Role, SecretKey,
    SignatureScheme, Subjects, TopUp, Transfer, VariableList,
};
use rayon::prelude::*;
use typenum::Unsigned;

use self::finality::{ProvenChain, TrustArguments};
use self::journal::Journal;
use self::new_keys::{obtain_builder_key, obtain_validator_keys};
use self::request::Session;
use self::signer::{Signer, find_key_file};
use crate::account_key::AccountKey;
use crate::key_files::generate_secret_keys;
use crate::password_file::KeysPassword;

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// A node's finalized state is ahead of its light-client update for about a slot.
const MAX_PROOF_ATTEMPT_COUNT: u64 = SLOTS_PER_EPOCH;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Creates an account key, and prints its public key.
    Create {
        /// The new key file. It must not exist.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// The signature scheme of the network: bls or stand-in.
        #[arg(long, value_name = "SCHEME", default_value = "bls")]
        signatures: SignatureScheme,
    },
    /// Prints the account's finalized balance in Gwei.
    Balance(Connection),
    #[command(flatten)]
    Operation(OperationCommand),
}

#[derive(clap::Args)]
pub struct Connection {
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The API of a node, which need not be trusted.
    #[arg(long, value_name = "URL")]
    api: String,
    /// An account's key file. `exit` and `set-owner` also take a keys directory or a builder's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    keys_password: KeysPassword,
    #[command(flatten)]
    trust: TrustArguments,
    /// Holds the newest proven root and the signed operations. [default: beside the key file]
    #[arg(long, value_name = "FILE")]
    state_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Sender {
    #[command(flatten)]
    connection: Connection,
    /// The fee of each operation. [default: the network's lowest]
    #[arg(long, value_name = "GWEI")]
    fee: Option<Gwei>,
}

#[derive(clap::Subcommand)]
pub enum OperationCommand {
    /// Sends funds to an account, which is created if it is absent.
    Transfer {
        #[command(flatten)]
        sender: Sender,
        /// The recipient's public key.
        #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key)]
        to: PublicKey,
        /// The amount to send, without the fee.
        #[arg(long, value_name = "GWEI")]
        amount: Gwei,
    },
    /// Creates validators that the account owns, and a keys directory for their node.
    Deposit {
        #[command(flatten)]
        sender: Sender,
        /// The number of validators.
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=MAX_VALIDATOR_COUNT as i64))]
        count: u32,
        /// The stake of each, in increments of 10^9 Gwei.
        #[arg(long, value_name = "INCREMENTS", default_value_t = MIN_STAKE_INCREMENTS)]
        #[arg(value_parser = clap::value_parser!(u64).range(MIN_STAKE_INCREMENTS..=MAX_EFFECTIVE_INCREMENTS))]
        stake: u64,
        /// The new keys directory. A rerun uses the keys that it has.
        #[arg(long, value_name = "KEYS_DIR")]
        output_dir: PathBuf,
    },
    /// Ends the duties of validators or builders. Their owner gets the funds after the withdrawal delay.
    Exit {
        #[command(flatten)]
        sender: Sender,
        /// An index, or an inclusive range FIRST..LAST. Repeat the option or use commas for several.
        #[arg(long, value_name = "INDEX", value_parser = parse_range, value_delimiter = ',')]
        #[arg(required_unless_present = "builder")]
        validator: Vec<RangeInclusive<u64>>,
        /// Like --validator, for builders.
        #[arg(long, value_name = "INDEX", value_parser = parse_range, value_delimiter = ',')]
        builder: Vec<RangeInclusive<u64>>,
    },
    /// Creates a builder that the account owns. It burns the network's builder_registration_fee.
    RegisterBuilder {
        #[command(flatten)]
        sender: Sender,
        /// The balance that pays its bids.
        #[arg(long, value_name = "GWEI")]
        amount: Gwei,
        /// The builder's new key file. A rerun uses the key that it has.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Adds to the balance that pays a builder's bids.
    TopUpBuilder {
        #[command(flatten)]
        sender: Sender,
        /// The builder's index.
        #[arg(long, value_name = "INDEX")]
        builder: u64,
        /// The amount to add.
        #[arg(long, value_name = "GWEI")]
        amount: Gwei,
    },
    /// Names the owner of all validators or the builder in --key. The owner cannot be changed later.
    SetOwner {
        #[command(flatten)]
        connection: Connection,
        /// The account that gets their rewards and stake, and can make them exit.
        #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key)]
        owner: PublicKey,
    },
}

pub fn parse_public_key(text: &str) -> Result<PublicKey, &'static str> {
    text.trim().parse().map(PublicKey).or(Err("expected 48 bytes in hexadecimal"))
}

fn parse_range(text: &str) -> Result<RangeInclusive<u64>, String> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let range = first.trim().parse().ok().zip(last.trim().parse().ok());
    (range.filter(|(first, last): &(u64, u64)| {
        first <= last && last - first < MAX_VALIDATOR_COUNT as u64
    }))
    .map(|(first, last)| first..=last)
    .ok_or(format!("expected INDEX, or FIRST..LAST with 1 to {MAX_VALIDATOR_COUNT} indices"))
}

/// Returns `indices` in as few lists as operations need.
fn split_subjects(role: Role, indices: impl IntoIterator<Item = u64>) -> Vec<Subjects> {
    let indices = Vec::from_iter(BTreeSet::from_iter(indices));
    let batches = indices.chunks(MaxSubjects::USIZE);
    batches.filter_map(|batch| Subjects::new(role, batch.iter().copied())).collect()
}

fn check_public_key(
    name: &str,
    key: PublicKey,
    config: &NetworkConfig,
) -> anyhow::Result<PublicKey> {
    let scheme = config.signature_scheme;
    ensure!(scheme.is_valid_key(&key), "{name} {} is not a valid {scheme} public key", key.0);
    Ok(key)
}

impl OperationCommand {
    fn get_connection(&self) -> (&Connection, Option<Gwei>) {
        match self {
            Self::Transfer { sender, .. }
            | Self::Deposit { sender, .. }
            | Self::Exit { sender, .. }
            | Self::RegisterBuilder { sender, .. }
            | Self::TopUpBuilder { sender, .. } => (&sender.connection, sender.fee),
            Self::SetOwner { connection, .. } => (connection, None),
        }
    }

    /// Returns the same actions in every run, once the keys that they register are on disk.
    fn list_actions(&self, signer: &Signer, config: &NetworkConfig) -> anyhow::Result<Vec<Action>> {
        Ok(match self {
            &Self::Transfer { to, amount, .. } => {
                signer.require_account()?;
                let recipient = check_public_key("--to", to, config)?;
                vec![Action::Transfer(Transfer { recipient, amount })]
            }
            Self::Deposit { count, stake, output_dir, .. } => {
                let (owner, amount) = (signer.require_account()?, stake * GWEI_PER_INCREMENT);
                let keys = obtain_validator_keys(output_dir, *count as usize, config)?;
                let build_action = |keys: &[SecretKey]| {
                    let deposits = keys
                        .iter()
                        .map(|key| Deposit::new(Role::Validator, key, &owner, amount, config));
                    let deposits = VariableList::new(deposits.collect()).ok()?;
                    Some(Action::Deposit(Deposits { deposits }))
                };
                keys.par_chunks(MaxDeposits::USIZE).filter_map(build_action).collect()
            }
            Self::Exit { validator, builder, .. } => {
                let subjects = [(Role::Validator, validator), (Role::Builder, builder)]
                    .map(|(role, ranges)| split_subjects(role, ranges.iter().cloned().flatten()))
                    .concat();
                if signer.require_account().is_err() {
                    let mut indices = subjects.iter().flat_map(Subjects::iter);
                    indices.try_for_each(|subject| signer.find_subject_key(subject).map(drop))?;
                }
                subjects.into_iter().map(Action::Exit).collect()
            }
            Self::RegisterBuilder { amount, output, .. } => {
                let (owner, key) = (signer.require_account()?, obtain_builder_key(output, config)?);
                let deposit = Deposit::new(Role::Builder, &key, &owner, *amount, config);
                vec![Action::RegisterBuilder(deposit)]
            }
            &Self::TopUpBuilder { builder, amount, .. } => {
                signer.require_account()?;
                vec![Action::TopUpBuilder(TopUp { builder_index: builder, amount })]
            }
            Self::SetOwner { owner, .. } => {
                let owner = check_public_key("--owner", *owner, config)?;
                let Signer::Subjects(role, keys) = signer else {
                    bail!(
                        "--key has an account's key, expected a keys directory or a builder's key"
                    );
                };
                let indices = keys.iter().map(|key| key.index).collect::<Option<Vec<_>>>();
                let indices = indices.filter(|indices| !indices.is_empty());
                let indices = indices.context("--key has no key, or one that is not registered")?;
                let build_action = |subjects| Action::SetOwner(OwnerChange { owner, subjects });
                split_subjects(*role, indices).into_iter().map(build_action).collect()
            }
        })
    }
}

impl Connection {
    fn open_files(&self) -> anyhow::Result<(NetworkConfig, ApiClient, Signer, Journal)> {
        let (config, key_file) = (NetworkConfig::load(&self.network)?, find_key_file(&self.key)?);
        let client = ApiClient::new(&self.api)?.with_progress_timeout(PROGRESS_TIMEOUT);
        let signer = Signer::load(&key_file, self.keys_password.read_password()?, &config)?;
        let journal = Journal::open(&key_file, self.state_file.clone(), &config)?;
        Ok((config, client, signer, journal))
    }
}

async fn run_operation(command: OperationCommand) -> anyhow::Result<()> {
    let (connection, fee) = command.get_connection();
    let (config, client, mut signer, journal) = connection.open_files()?;
    // Fails before any key is generated if the file is not writable, or another command has the key.
    journal.save_entries()?;
    let stored_root = journal.entries.proven_root;
    let chain = ProvenChain::start(&client, &config, &connection.trust, stored_root).await?;
    signer.resolve_indices(&client, &config).await?;
    let actions = command.list_actions(&signer, &config)?;
    Session { config, client, signer, journal, chain, fee }.finalize_actions(&actions).await
}

/// It signs nothing, so without a usable root of its own it prints the node's answer and says so.
async fn print_balance(connection: Connection) -> anyhow::Result<()> {
    let (config, client, signer, journal) = connection.open_files()?;
    let (key, stored_root) = (signer.require_account()?, journal.entries.proven_root);
    let mut proof = client.get_finalized_account_proof(&key).await?;
    let chain = match ProvenChain::start(&client, &config, &connection.trust, stored_root).await {
        // A node must not escape the proof by withholding the bootstrap of a usable root.
        Err(error)
            if connection.trust.trusted_root.is_none()
                && (stored_root.is_none() || error.is::<TrustError>()) =>
        {
            eprintln!("this balance is the node's unproven claim: {error:#}");
            println!("{}", proof.map_or(0, |proof| proof.account.balance));
            return Ok(());
        }
        result => result?,
    };
    let mut session = Session { config, client, signer, journal, chain, fee: None };
    for _ in 0..MAX_PROOF_ATTEMPT_COUNT {
        session.chain.advance_finality().await?;
        let header = session.chain.get_finalized_header();
        let account = match &proof {
            Some(proof) => proof.verify(&key, header.state_root),
            None => {
                eprintln!("the node knows no finalized account of {}", key.0);
                Some(Default::default())
            }
        };
        if let Some(account) = account {
            eprintln!("as of the finalized slot {}", header.slot);
            println!("{}", account.balance);
            // Another command may have the key, and stores its own root.
            session
                .save_journal()
                .unwrap_or_else(|error| eprintln!("the root is not stored: {error:#}"));
            return Ok(());
        }
        tokio::time::sleep(session.config.get_slot_duration() / 4).await;
        proof = session.client.get_finalized_account_proof(&key).await?;
    }
    bail!("the node's proof of the account is not valid for the newest provably finalized block")
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    match command {
        Command::Create { output, signatures } => {
            let key = AccountKey::new(signatures, generate_secret_keys(1)?.remove(0));
            key.save(&output)?;
            println!("{}", key.public_key.0);
            Ok(())
        }
        Command::Balance(connection) => runtime.block_on(print_balance(connection)),
        Command::Operation(command) => runtime.block_on(run_operation(command)),
    }
}
