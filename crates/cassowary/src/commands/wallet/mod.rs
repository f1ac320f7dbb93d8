//! `cassowary wallet`. See `docs/staking.md`.

mod finality;
mod journal;
mod new_keys;
mod nodes;
mod ownership;
mod request;
mod signer;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use cassowary_keystore::Password;
use cassowary_state::{GWEI_PER_INCREMENT, MAX_EFFECTIVE_INCREMENTS, MIN_STAKE_INCREMENTS};
use cassowary_types::constants::{MAX_VALIDATOR_COUNT, MaxDeposits, MaxSubjects};
use cassowary_types::{
    Action, Deposit, Deposits, Gwei, NetworkConfig, PublicKey, Role, SecretKey, SignatureScheme,
    Subjects, TopUp, Transfer, VariableList,
};
use rayon::prelude::*;
use typenum::Unsigned;

use self::finality::{ProvenChain, TrustArguments};
use self::journal::{Journal, get_key_id};
use self::new_keys::{obtain_builder_key, obtain_validator_keys};
use self::nodes::{Node, Nodes, Turn};
use self::ownership::{prove_registration, set_owners};
use self::request::{Overrides, Session};
use self::signer::{Signer, find_key_file};
use crate::account_key::AccountKey;
use crate::key_files::generate_secret_keys;
use crate::password_file::KeysPassword;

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
    /// Names the owner of the validators or the builder in --key that have none. It cannot be changed later.
    SetOwner {
        #[command(flatten)]
        connection: Connection,
        /// The account that gets their rewards and stake, and can make them exit.
        #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key)]
        owner: PublicKey,
    },
}

#[derive(clap::Args)]
pub struct Connection {
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The API of a node, which need not be trusted. Repeat the option for several, of which one must work.
    #[arg(long, value_name = "URL", required = true)]
    api: Vec<String>,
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

#[derive(clap::Args)]
pub struct Payer {
    #[command(flatten)]
    sender: Sender,
    /// The number of the account's earlier operations. It marks the payment as new although an equal one
    /// may have been made. [default: from the state file]
    #[arg(long, value_name = "N")]
    nonce: Option<u64>,
}

#[derive(clap::Subcommand)]
pub enum OperationCommand {
    /// Sends funds to an account, which is created if it is absent.
    Transfer {
        #[command(flatten)]
        payer: Payer,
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
        /// The new keys directory. A rerun with the same state file uses the keys that it has.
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
        /// The builder's new key file. A rerun with the same state file uses the key that it has.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Adds to the balance that pays a builder's bids.
    TopUpBuilder {
        #[command(flatten)]
        payer: Payer,
        /// The builder's index.
        #[arg(long, value_name = "INDEX")]
        builder: u64,
        /// The amount to add.
        #[arg(long, value_name = "GWEI")]
        amount: Gwei,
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
    fn get_connection(&self) -> (&Connection, Overrides) {
        let (sender, nonce) = match self {
            Self::Transfer { payer, .. } | Self::TopUpBuilder { payer, .. } => {
                (&payer.sender, payer.nonce)
            }
            Self::Deposit { sender, .. }
            | Self::Exit { sender, .. }
            | Self::RegisterBuilder { sender, .. } => (sender, None),
        };
        (&sender.connection, Overrides { fee: sender.fee, nonce })
    }

    /// Returns the same actions in every run, once the keys that they register are on disk.
    fn list_actions(
        &self,
        Session { signer, config, journal, .. }: &mut Session,
        password: Option<&Password>,
    ) -> anyhow::Result<Vec<Action>> {
        let record_key = |key: &SecretKey| {
            journal
                .entries
                .deposits
                .entry(get_key_id(&config.signature_scheme.derive_public_key(key)))
                .or_default();
            journal.save_entries()
        };
        Ok(match self {
            &Self::Transfer { to, amount, .. } => {
                signer.require_account()?;
                let recipient = check_public_key("--to", to, config)?;
                vec![Action::Transfer(Transfer { recipient, amount })]
            }
            Self::Deposit { count, stake, output_dir, .. } => {
                let (owner, amount) = (signer.require_account()?, stake * GWEI_PER_INCREMENT);
                let keys = obtain_validator_keys(
                    output_dir,
                    *count as usize,
                    password,
                    config,
                    record_key,
                )?;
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
                subjects.into_iter().map(Action::Exit).collect()
            }
            Self::RegisterBuilder { amount, output, .. } => {
                let (owner, key) =
                    (signer.require_account()?, obtain_builder_key(output, config, record_key)?);
                let deposit = Deposit::new(Role::Builder, &key, &owner, *amount, config);
                vec![Action::RegisterBuilder(deposit)]
            }
            &Self::TopUpBuilder { builder, amount, .. } => {
                signer.require_account()?;
                vec![Action::TopUpBuilder(TopUp { builder_index: builder, amount })]
            }
        })
    }
}

impl Connection {
    /// The password can come from a pipe, so the caller reads it once.
    async fn open_session(&self, password: Option<&Password>) -> anyhow::Result<(Session, Nodes)> {
        let (config, key_file) = (NetworkConfig::load(&self.network)?, find_key_file(&self.key)?);
        let nodes = Nodes::new(&self.api, config.get_slot_duration())?;
        let signer = Signer::load(&key_file, password, &config)?;
        let journal = Journal::open(&key_file, self.state_file.clone(), &config)?;
        let chain =
            ProvenChain::start(&nodes, &config, &self.trust, journal.entries.proven_root).await?;
        Ok((Session { config, signer, journal, chain }, nodes))
    }

    /// Fails before anything is generated or signed if the root has expired, the state file is not
    /// writable, or another command has it or the key.
    async fn open_signing_session(
        &self,
        password: Option<&Password>,
    ) -> anyhow::Result<(Session, Nodes)> {
        let (mut session, nodes) = self.open_session(password).await?;
        session.journal.save_entries()?;
        session.chain.check_trust()?;
        Ok((session, nodes))
    }
}

async fn run_operation(command: OperationCommand) -> anyhow::Result<()> {
    let (connection, overrides) = command.get_connection();
    let password = connection.keys_password.read_password()?;
    let (mut session, nodes) = connection.open_signing_session(password.as_ref()).await?;
    let actions = command.list_actions(&mut session, password.as_ref())?;
    let slot = session.finalize_actions(&nodes, &actions, overrides).await?;
    if matches!(command, OperationCommand::Deposit { .. }) {
        eprintln!("the deposit is finalized; start the validators' node now");
    }
    prove_registration(&mut session, &nodes, &actions).await?;
    println!("finalized in slot {slot}");
    Ok(())
}

async fn run_set_owner(connection: Connection, owner: PublicKey) -> anyhow::Result<()> {
    let password = connection.keys_password.read_password()?;
    let (mut session, nodes) = connection.open_signing_session(password.as_ref()).await?;
    let owner = check_public_key("--owner", owner, &session.config)?;
    let Signer::Subjects(role, keys) = &session.signer else {
        bail!("--key has an account's key, expected a keys directory or a builder's key");
    };
    let (role, keys) = (*role, keys.clone());
    set_owners(&mut session, &nodes, (role, &keys), owner).await?;
    println!("finalized in slot {}", session.chain.get_finalized_header().slot);
    Ok(())
}

async fn print_balance(connection: Connection) -> anyhow::Result<()> {
    let password = connection.keys_password.read_password()?;
    let (mut session, nodes) = connection.open_session(password.as_ref()).await?;
    let key = session.signer.require_account()?;
    session.chain.check_trust()?;
    let take_turn = async |Node { client, .. }: &Node| {
        session.chain.advance_finality(client).await?;
        let account = session.chain.prove_account(client, &key).await?.with_context(|| {
            format!("the node knows no finalized account of {}, which it cannot prove", key.0)
        })?;
        Ok(Turn::Done(account))
    };
    let account = nodes.poll_until_done(take_turn).await?;
    eprintln!("as of the finalized slot {}", session.chain.get_finalized_header().slot);
    println!("{}", account.balance);
    // Another command may have the key, and stores its own root.
    if let Err(error) = session.save_journal() {
        eprintln!("the root is not stored: {error:#}");
    }
    Ok(())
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
        Command::SetOwner { connection, owner } => {
            runtime.block_on(run_set_owner(connection, owner))
        }
        Command::Operation(command) => runtime.block_on(run_operation(command)),
    }
}
