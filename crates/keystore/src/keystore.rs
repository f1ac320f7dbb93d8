//! EIP-2335: one secret key under a password.

use cassowary_types::{PublicKey, SecretKey, SignatureScheme};
use serde::{Deserialize, Serialize};

use crate::encryption::bare_hex;
use crate::{Ciphertext, DecryptError, EncryptionKey, KeyCache, Password, strip_byte_order_mark};

pub const MAX_KEYSTORE_BYTES: u64 = 64 * 1024;
const FORMAT_VERSION: u32 = 4;

#[derive(Debug, thiserror::Error)]
pub enum KeystoreError {
    #[error("it is not an EIP-2335 keystore: {0}")]
    Json(#[from] serde_json::Error),
    #[error("version is {0}, expected {FORMAT_VERSION}, the version of EIP-2335")]
    Version(u32),
    #[error(transparent)]
    Decrypt(#[from] DecryptError),
    #[error("crypto.cipher.message has {0} bytes, expected 32")]
    SecretLength(usize),
    #[error("its secret key is zero")]
    ZeroKey,
    #[error(
        "pubkey is not the {0} public key of its secret key; the file is damaged, or is for another \
         signature scheme"
    )]
    PublicKey(SignatureScheme),
}

#[derive(Deserialize)]
struct VersionField {
    version: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keystore {
    crypto: Ciphertext,
    /// Optional.
    #[serde(default, with = "bare_hex")]
    pubkey: Vec<u8>,
    #[serde(skip_deserializing)]
    path: String,
    #[serde(skip_deserializing)]
    uuid: String,
    version: u32,
}

impl Keystore {
    pub fn encrypt(secret_key: &SecretKey, public_key: &PublicKey, key: &EncryptionKey) -> Self {
        Self {
            crypto: key.encrypt(secret_key.0.to_vec()),
            pubkey: public_key.0.to_vec(),
            path: String::new(),
            uuid: uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string(),
            version: FORMAT_VERSION,
        }
    }

    pub fn parse(text: &str) -> Result<Self, KeystoreError> {
        let text = strip_byte_order_mark(text);
        match serde_json::from_str(text)? {
            VersionField { version: FORMAT_VERSION } => Ok(serde_json::from_str(text)?),
            VersionField { version } => Err(KeystoreError::Version(version)),
        }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a keystore has no map")
    }

    /// Returns the public key that the file claims. Only `decrypt` checks it.
    pub fn get_claimed_key(&self) -> Option<PublicKey> {
        self.pubkey.as_slice().try_into().ok().map(PublicKey)
    }

    /// Returns the memory that `decrypt` needs.
    pub fn get_memory_bytes(&self) -> usize {
        self.crypto.get_kdf().get_memory_bytes()
    }

    pub fn decrypt(
        &self,
        password: &Password,
        scheme: SignatureScheme,
        cache: &KeyCache,
    ) -> Result<(SecretKey, PublicKey), KeystoreError> {
        let bytes = cache.derive_key(self.crypto.get_kdf(), password)?.decrypt(&self.crypto)?;
        let secret_key = bytes.as_slice().try_into().map(SecretKey);
        let secret_key = secret_key.map_err(|_| KeystoreError::SecretLength(bytes.len()))?;
        let public_key = scheme.derive_public_key(&secret_key);
        if secret_key.0.is_zero() || !scheme.is_valid_key(&public_key) {
            return Err(KeystoreError::ZeroKey);
        }
        match self.pubkey.is_empty() || self.get_claimed_key() == Some(public_key) {
            true => Ok((secret_key, public_key)),
            false => Err(KeystoreError::PublicKey(scheme)),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::Kdf;

    const SCHEME: SignatureScheme = SignatureScheme::Bls;

    /// Encrypts `secret_bytes`, applies `edit` to the JSON, and decrypts the result.
    fn decrypt_edited(
        secret_bytes: [u8; 32],
        edit: impl Fn(&mut Value),
    ) -> Result<[u8; 32], String> {
        let (password, secret_key) = (Password::new("pass"), SecretKey(secret_bytes.into()));
        let key = Kdf::create_scrypt(16).derive_key(&password).unwrap();
        let keystore = Keystore::encrypt(&secret_key, &SCHEME.derive_public_key(&secret_key), &key);
        let mut value = serde_json::to_value(keystore).unwrap();
        edit(&mut value);
        Keystore::parse(&format!("\u{feff}{value:#}\r\n"))
            .and_then(|keystore| keystore.decrypt(&password, SCHEME, &KeyCache::default()))
            .map(|(secret_key, _)| secret_key.0.0)
            .map_err(|error| error.to_string())
    }

    #[test]
    fn optional_and_unknown_fields_do_not_matter() {
        assert_eq!(decrypt_edited([1; 32], |_| {}), Ok([1; 32]));
        let edit = |value: &mut Value| {
            value.as_object_mut().unwrap().remove("pubkey");
            (value["description"], value["path"]) = (json!("a key"), Value::Null);
        };
        assert_eq!(decrypt_edited([1; 32], edit), Ok([1; 32]));
    }

    #[test]
    fn each_refusal_names_its_cause() {
        let zeros = |count: usize| json!("00".repeat(count));
        for (pointer, new_value, expected) in [
            ("/version", json!(3), "version is 3"),
            ("/pubkey", zeros(48), "pubkey is not the bls public key"),
            ("/crypto/cipher/params/iv", zeros(16), "pubkey is not the bls public key"),
            ("/crypto/cipher/message", zeros(32), "the file is damaged"),
            ("/crypto/cipher/function", json!("aes-256-gcm"), "expected `aes-128-ctr`"),
            ("/crypto/kdf/function", json!("argon2id"), "expected `scrypt` or `pbkdf2`"),
        ] {
            let edit = |value: &mut Value| *value.pointer_mut(pointer).unwrap() = new_value.clone();
            let error = decrypt_edited([1; 32], edit).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
        assert_eq!(decrypt_edited([0; 32], |_| {}), Err("its secret key is zero".into()));
    }
}
