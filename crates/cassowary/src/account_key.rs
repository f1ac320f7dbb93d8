//! The key file of an account. It names no network, because it can precede one.

use std::path::Path;

use cassowary_storage::KeysError;
use cassowary_storage::json_file::{KEY_FILE_FORMAT_VERSION, SECRET_FILE_MODE, write_key_file};
use cassowary_types::{PublicKey, SecretKey, SignatureScheme};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountKey {
    format_version: u32,
    pub signature_scheme: SignatureScheme,
    /// For the file's readers. The wallet derives it from `secret_key`.
    pub public_key: PublicKey,
    pub secret_key: SecretKey,
}

impl AccountKey {
    pub fn new(signature_scheme: SignatureScheme, secret_key: SecretKey) -> Self {
        let public_key = signature_scheme.derive_public_key(&secret_key);
        Self { format_version: KEY_FILE_FORMAT_VERSION, signature_scheme, public_key, secret_key }
    }

    /// Creates a file that only its owner can read. An existing file is an error.
    pub fn save(&self, path: &Path) -> Result<(), KeysError> {
        write_key_file(path, self, SECRET_FILE_MODE)
    }
}
