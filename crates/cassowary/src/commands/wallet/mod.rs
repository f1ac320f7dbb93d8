//! `cassowary wallet`.

use std::path::PathBuf;

use cassowary_types::SignatureScheme;

use crate::account_key::AccountKey;
use crate::key_files::generate_secret_keys;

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
}

pub fn run(Command::Create { output, signatures }: Command) -> anyhow::Result<()> {
    let key = AccountKey::new(signatures, generate_secret_keys(1)?.remove(0));
    key.save(&output)?;
    println!("{}", key.public_key.0);
    Ok(())
}
