//! Password files, and other small text files that a user names.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cassowary_keystore::{MAX_PASSWORD_BYTES, Password};

#[derive(clap::Args)]
pub struct KeysPassword {
    /// A file with the password of the keys directory, if its keys are encrypted.
    #[arg(long, value_name = "FILE")]
    keys_password_file: Option<PathBuf>,
}

impl KeysPassword {
    pub fn read_password(&self) -> anyhow::Result<Option<Password>> {
        self.keys_password_file.as_deref().map(read_password_file).transpose()
    }
}

/// Reads a UTF-8 file or pipe of at most `max_bytes`.
pub fn read_text_file(path: &Path, max_bytes: u64) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?.take(max_bytes + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= max_bytes, "it has more than {max_bytes} bytes");
    String::from_utf8(bytes).ok().context("it is not UTF-8 text; save it in that encoding")
}

pub fn read_password_file(path: &Path) -> anyhow::Result<Password> {
    (read_text_file(path, MAX_PASSWORD_BYTES).and_then(|text| Ok(Password::from_file_text(&text)?)))
        .with_context(|| format!("cannot read the password file {}", path.display()))
}

/// Like `read_password_file`, for a password to encrypt with. Nobody who later types it would know of an outer space.
pub fn read_new_password_file(path: &Path) -> anyhow::Result<Password> {
    let password = read_password_file(path)?;
    ensure!(
        !password.has_outer_space(),
        "the password in {} begins or ends with a space; remove it",
        path.display()
    );
    Ok(password)
}
