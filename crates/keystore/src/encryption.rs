//! The `crypto` object of EIP-2335, for a message of any length.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use aes::cipher::{KeyIvInit, StreamCipher};
use alloy_primitives::{B128, B256, hex};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::Password;

/// The costs of new keystores, as staking tools write them: 256 MiB.
const KEYSTORE_SCRYPT_COST: u64 = 1 << 18;
/// The cost for a node's own key file, which each start pays: 128 MiB.
const KEY_FILE_SCRYPT_COST: u64 = 1 << 17;
const SCRYPT_BLOCK_SIZE: u32 = 8;
/// The limit of scrypt's `(n + p) * r * p`, just above twice a usual keystore's. A unit is at most 128 bytes.
const MAX_SCRYPT_WORK: u64 = (1 << 22) + (1 << 10);
/// The limit of PBKDF2's `c`, 64 times a usual keystore's.
const MAX_PBKDF2_ROUND_COUNT: u32 = 1 << 24;
const DERIVED_KEY_BYTES: u32 = 32;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecryptError {
    #[error("the password is wrong, or the file is damaged")]
    Checksum,
    #[error(
        "the password is wrong, or the file is damaged; the password begins or ends with a space"
    )]
    ChecksumWithSpace,
    #[error("crypto.kdf.params.dklen is {0}, expected at least {DERIVED_KEY_BYTES}")]
    KeyLength(u32),
    #[error(
        "crypto.kdf.params has n = {n}, r = {r} and p = {p}, expected positive values, a power of two \
         above 1 for n, and (n + p) * r * p of at most {MAX_SCRYPT_WORK}"
    )]
    ScryptCost { n: u64, r: u32, p: u32 },
    #[error("crypto.kdf.params.c is {0}, expected 1 to {MAX_PBKDF2_ROUND_COUNT}")]
    RoundCount(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Prf {
    #[serde(rename = "hmac-sha256")]
    HmacSha256,
}

/// A key derivation function with its parameters.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(tag = "function", content = "params", rename_all = "lowercase")]
pub enum Kdf {
    Scrypt {
        dklen: u32,
        n: u64,
        r: u32,
        p: u32,
        #[serde(with = "bare_hex")]
        salt: Vec<u8>,
    },
    Pbkdf2 {
        dklen: u32,
        c: u32,
        prf: Prf,
        #[serde(with = "bare_hex")]
        salt: Vec<u8>,
    },
}

fn is_allowed_cost(n: u64, r: u32, p: u32) -> bool {
    let factors = [n.saturating_add(p.into()), r.into(), p.into()];
    let work = factors.into_iter().fold(1, u64::saturating_mul);
    n > 1 && n.is_power_of_two() && (1..=MAX_SCRYPT_WORK).contains(&work)
}

impl Kdf {
    /// Returns scrypt with the cost `n` and a random salt.
    pub fn create_scrypt(n: u64) -> Self {
        let salt = rand::random::<[u8; 32]>().into();
        Self::Scrypt { dklen: DERIVED_KEY_BYTES, n, r: SCRYPT_BLOCK_SIZE, p: 1, salt }
    }

    pub fn create_for_keystores() -> Self {
        Self::create_scrypt(KEYSTORE_SCRYPT_COST)
    }

    pub fn create_for_key_file() -> Self {
        Self::create_scrypt(KEY_FILE_SCRYPT_COST)
    }

    /// Returns the size of the table that `derive_key` allocates, or 0 if it refuses the parameters.
    pub fn get_memory_bytes(&self) -> usize {
        match *self {
            Self::Scrypt { n, r, p, .. } if is_allowed_cost(n, r, p) => {
                (n as usize).saturating_mul(r as usize).saturating_mul(128)
            }
            _ => 0,
        }
    }

    /// Both functions yield the same first bytes for every `dklen`, and the format uses no others.
    pub fn derive_key(&self, password: &Password) -> Result<EncryptionKey, DecryptError> {
        let (Self::Scrypt { dklen, salt, .. } | Self::Pbkdf2 { dklen, salt, .. }) = self;
        if *dklen < DERIVED_KEY_BYTES {
            return Err(DecryptError::KeyLength(*dklen));
        }
        let mut bytes = Zeroizing::new([[0; 16]; 2]);
        let output = bytes.as_flattened_mut();
        match *self {
            Self::Scrypt { n, r, p, .. } => {
                // `Params::new` can overflow beyond the limit.
                let parameters = is_allowed_cost(n, r, p)
                    .then(|| scrypt::Params::new(n.trailing_zeros() as u8, r, p).ok());
                (parameters.flatten())
                    .and_then(|it| scrypt::scrypt(password.as_bytes(), salt, &it, output).ok())
                    .ok_or(DecryptError::ScryptCost { n, r, p })?;
            }
            Self::Pbkdf2 { c: c @ 1..=MAX_PBKDF2_ROUND_COUNT, .. } => {
                pbkdf2::pbkdf2_hmac::<Sha256>(password.as_bytes(), salt, c, output);
            }
            Self::Pbkdf2 { c, .. } => return Err(DecryptError::RoundCount(c)),
        }
        Ok(EncryptionKey { kdf: self.clone(), bytes, has_outer_space: password.has_outer_space() })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct KdfModule {
    #[serde(flatten)]
    kdf: Kdf,
    #[serde(default)]
    message: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum ChecksumFunction {
    Sha256,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct NoParameters {}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ChecksumModule {
    function: ChecksumFunction,
    #[serde(default)]
    params: NoParameters,
    #[serde(serialize_with = "bare_hex::serialize")]
    message: B256,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum CipherFunction {
    #[serde(rename = "aes-128-ctr")]
    Aes128Ctr,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct CipherParameters {
    #[serde(serialize_with = "bare_hex::serialize")]
    iv: B128,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct CipherModule {
    function: CipherFunction,
    params: CipherParameters,
    #[serde(with = "bare_hex")]
    message: Vec<u8>,
}

/// Its checksum does not cover the initialization vector, so the caller checks what it decrypts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ciphertext {
    kdf: KdfModule,
    checksum: ChecksumModule,
    cipher: CipherModule,
}

impl Ciphertext {
    pub fn get_kdf(&self) -> &Kdf {
        &self.kdf.kdf
    }
}

/// The result of a key derivation. It encrypts any number of messages, each under its own random
/// initialization vector.
#[derive(Clone)]
pub struct EncryptionKey {
    kdf: Kdf,
    /// The keys of the cipher and of the checksum.
    bytes: Zeroizing<[[u8; 16]; 2]>,
    has_outer_space: bool,
}

impl EncryptionKey {
    fn apply_cipher(&self, iv: B128, message: &mut [u8]) {
        let [cipher_key, _] = &*self.bytes;
        ctr::Ctr128BE::<aes::Aes128>::new(cipher_key.into(), &iv.0.into()).apply_keystream(message);
    }

    fn compute_checksum(&self, message: &[u8]) -> B256 {
        let [_, checksum_key] = &*self.bytes;
        B256::new(Sha256::new().chain_update(checksum_key).chain_update(message).finalize().into())
    }

    pub fn encrypt(&self, mut message: Vec<u8>) -> Ciphertext {
        let iv = B128::new(rand::random());
        self.apply_cipher(iv, &mut message);
        Ciphertext {
            kdf: KdfModule { kdf: self.kdf.clone(), message: String::new() },
            checksum: ChecksumModule {
                function: ChecksumFunction::Sha256,
                params: NoParameters {},
                message: self.compute_checksum(&message),
            },
            cipher: CipherModule {
                function: CipherFunction::Aes128Ctr,
                params: CipherParameters { iv },
                message,
            },
        }
    }

    pub fn decrypt(&self, ciphertext: &Ciphertext) -> Result<Zeroizing<Vec<u8>>, DecryptError> {
        let mut message = Zeroizing::new(ciphertext.cipher.message.clone());
        match self.compute_checksum(&message) == ciphertext.checksum.message {
            true => self.apply_cipher(ciphertext.cipher.params.iv, &mut message),
            false if self.has_outer_space => return Err(DecryptError::ChecksumWithSpace),
            false => return Err(DecryptError::Checksum),
        }
        Ok(message)
    }
}

impl std::fmt::Debug for EncryptionKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("EncryptionKey(..)")
    }
}

type Derivation = Arc<OnceLock<Result<EncryptionKey, DecryptError>>>;

/// Derives a key once for all keystores with one password and salt, such as those of one export. Threads may
/// share it.
#[derive(Default)]
pub struct KeyCache(Mutex<HashMap<(Kdf, B256), Derivation>>);

impl KeyCache {
    pub fn derive_key(
        &self,
        kdf: &Kdf,
        password: &Password,
    ) -> Result<EncryptionKey, DecryptError> {
        let password_hash = B256::new(Sha256::digest(password.as_bytes()).into());
        let derivation = self.0.lock().entry((kdf.clone(), password_hash)).or_default().clone();
        derivation.get_or_init(|| kdf.derive_key(password)).clone()
    }
}

/// Hexadecimal that is written without `0x`, and read with or without it.
pub(crate) mod bare_hex {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::hex;

    pub fn serialize<S: Serializer>(
        bytes: &impl AsRef<[u8]>,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        output.serialize_str(&hex::encode(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<u8>, D::Error> {
        hex::decode(String::deserialize(input)?).map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costs_past_the_limits_are_refused_before_any_work() {
        let derive_key = |kdf: Kdf| kdf.derive_key(&Password::new("a")).map(drop);
        for (n, r, p) in [(1 << 20, 8, 1), (1 << 63, 8, 1), (2, 1, 1 << 22), (2, 1 << 22, 1)]
            .into_iter()
            .chain([(0, 8, 1), (1, 8, 1), (24, 8, 1), (16, 0, 1), (16, 8, 0)])
        {
            let kdf = Kdf::Scrypt { dklen: 32, n, r, p, salt: Vec::new() };
            assert_eq!(derive_key(kdf), Err(DecryptError::ScryptCost { n, r, p }));
        }
        let create_pbkdf2 =
            |dklen, c| Kdf::Pbkdf2 { dklen, c, prf: Prf::HmacSha256, salt: Vec::new() };
        for c in [0, u32::MAX] {
            assert_eq!(derive_key(create_pbkdf2(32, c)), Err(DecryptError::RoundCount(c)));
        }
        assert_eq!(derive_key(create_pbkdf2(31, 1)), Err(DecryptError::KeyLength(31)));
        assert_eq!(derive_key(create_pbkdf2(u32::MAX, 1)), Ok(()));
    }

    #[test]
    fn messages_under_one_key_share_no_key_stream() {
        let key = Kdf::create_scrypt(2).derive_key(&Password::new("a")).unwrap();
        let [first, second] = [(); 2].map(|()| key.encrypt(vec![7; 32]));
        assert_ne!(first.cipher.message, second.cipher.message);
        assert_eq!(*key.decrypt(&second).unwrap(), [7; 32]);
    }

    #[test]
    fn cache_separates_passwords() {
        let (cache, kdf) = (KeyCache::default(), Kdf::create_scrypt(2));
        let derive_key = |text| cache.derive_key(&kdf, &Password::new(text)).unwrap();
        let ciphertext = derive_key("a").encrypt(vec![7]);
        assert_eq!(derive_key("b").decrypt(&ciphertext), Err(DecryptError::Checksum));
        assert_eq!(derive_key("a ").decrypt(&ciphertext), Err(DecryptError::ChecksumWithSpace));
        assert_eq!(*derive_key("a\n").decrypt(&ciphertext).unwrap(), [7]);
    }
}
