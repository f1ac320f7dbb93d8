//! `cassowary signer`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use cassowary_node::signer::{SignerOptions, SignerToken, run_signer};
use cassowary_storage::{CheckedKeys, KeyFile, OsDisk};
use cassowary_types::NetworkConfig;

use super::keymanager::KeymanagerArguments;
use crate::password_file::KeysPassword;
use crate::shutdown::{ignore_hangup_signal, wait_for_shutdown_signal};

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Arguments {
    /// A TOML file with any of these options as keys, such as `keys_dir = "keys"`. Its paths are
    /// relative to the file. A flag overrides its key.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The network file. Restart the signer after a change of `upgrades.toml` beside it.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The validator keys and their signing record, as for a node.
    #[arg(long, value_name = "DIR")]
    keys_dir: PathBuf,
    #[command(flatten)]
    keys_password: KeysPassword,
    #[command(flatten)]
    keymanager: KeymanagerArguments,
    /// The TCP address for nodes to connect to.
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// A secret of at least 32 bytes that a node has too. Repeat it to give each node its own, so that
    /// one node cannot count as several.
    #[arg(long = "token-file", value_name = "FILE", required = true)]
    token_files: Vec<PathBuf>,
    /// The address of the status and the metrics, over HTTP.
    #[arg(long, value_name = "ADDRESS")]
    api: Option<SocketAddr>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    ignore_hangup_signal()?;
    let (config, mut tokens) = (NetworkConfig::load(&arguments.network)?, Vec::new());
    for path in &arguments.token_files {
        let token = SignerToken::read_file(path)?;
        ensure!(!tokens.contains(&token), "the token in {} is given twice", path.display());
        tokens.push(token);
    }
    let directory = &arguments.keys_dir;
    ensure!(directory.is_dir(), "--keys-dir {} is not a directory", directory.display());
    let disk =
        OsDisk::open(directory).with_context(|| format!("cannot open {}", directory.display()))?;
    let key_file =
        KeyFile::open(directory, &config, arguments.keys_password.read_password()?.as_ref())?;
    let keys = CheckedKeys::open(Arc::new(disk), key_file.clone(), &config, None)?;
    let keymanager = arguments.keymanager.into_options();
    ensure!(
        !keys.get_validators().is_empty() || keymanager.is_some(),
        "--keys-dir {} has no validator key",
        directory.display()
    );
    let keys = keys.into_store()?;
    let options = SignerOptions {
        config,
        listen_address: arguments.listen,
        tokens,
        api_address: arguments.api,
        keymanager,
    };
    tokio::select! {
        biased;
        result = wait_for_shutdown_signal() => result.context("cannot wait for signals")?,
        result = run_signer(options, keys, key_file) => result?,
    }
    tracing::info!("stopped the signer");
    Ok(())
}
