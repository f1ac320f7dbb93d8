//! The files in which staking tools exchange keys and their signing histories: EIP-2335 keystores and EIP-3076
//! interchange files. The crate does no I/O. See `docs/validators.md`.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

mod encryption;
mod interchange;
mod keystore;
mod password;

pub use encryption::{Ciphertext, DecryptError, EncryptionKey, Kdf, KeyCache};
pub use interchange::{Interchange, InterchangeError, KeyHistory, MAX_INTERCHANGE_BYTES};
pub use keystore::{Keystore, KeystoreError, MAX_KEYSTORE_BYTES};
pub use password::{MAX_PASSWORD_BYTES, Password, PasswordError};

/// Removes the byte order mark that some editors write.
fn strip_byte_order_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}
