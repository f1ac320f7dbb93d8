//! `cassowary keys encrypt` and `decrypt`.

use std::path::PathBuf;

use cassowary_keystore::Password;

use super::DirectoryArguments;
use super::directory::LockedDirectory;
use crate::password_file::{KeysPassword, read_new_password_file, read_password_file};

#[derive(clap::Args)]
pub struct EncryptArguments {
    #[command(flatten)]
    directory: DirectoryArguments,
    /// A file with the new password. Nothing recovers the keys without it.
    #[arg(long, value_name = "FILE")]
    new_password_file: PathBuf,
    #[command(flatten)]
    keys_password: KeysPassword,
}

#[derive(clap::Args)]
pub struct DecryptArguments {
    #[command(flatten)]
    directory: DirectoryArguments,
    /// A file with the password of the keys directory.
    #[arg(long, value_name = "FILE")]
    keys_password_file: PathBuf,
}

/// Returns the number of keys.
fn change_password(
    arguments: &DirectoryArguments,
    old_password: Option<Password>,
    new_password: Option<Password>,
) -> anyhow::Result<usize> {
    let (mut directory, _) = LockedDirectory::open(arguments, old_password.as_ref(), None)?;
    directory.key_file.set_password(new_password.as_ref());
    directory.write_keys()?;
    Ok(directory.keys.len())
}

pub fn encrypt_keys(arguments: EncryptArguments) -> anyhow::Result<()> {
    let EncryptArguments { directory, new_password_file, keys_password } = arguments;
    let new_password = Some(read_new_password_file(&new_password_file)?);
    let key_count = change_password(&directory, keys_password.read_password()?, new_password)?;
    println!("encrypted {key_count} keys; their node or signer now needs --keys-password-file");
    Ok(())
}

pub fn decrypt_keys(arguments: DecryptArguments) -> anyhow::Result<()> {
    let password = Some(read_password_file(&arguments.keys_password_file)?);
    println!("decrypted {} keys", change_password(&arguments.directory, password, None)?);
    Ok(())
}
