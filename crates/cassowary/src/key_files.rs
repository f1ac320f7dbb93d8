//! The key files that exist before a network does: one party's secret keys, and public keys with
//! their proofs of possession.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use cassowary_storage::KeysError;
use cassowary_storage::json_file::{
    KEY_FILE_FORMAT_VERSION, SECRET_FILE_MODE, read_key_file, write_key_file,
};
use cassowary_types::{PublicKey, SecretKey, Signature, SignatureScheme};
use rand::TryRng;
use rand::rngs::SysRng;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::progress::Progress;

pub const PUBLIC_KEYS_FILE: &str = "public_keys.json";
pub const ACCOUNT_KEY_FILE: &str = "account.json";
pub const SECRET_KEYS_FILE: &str = "secret_keys.json";
const PUBLIC_FILE_MODE: u32 = 0o644;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile<Key> {
    format_version: u32,
    pub signature_scheme: SignatureScheme,
    /// The account that gets the rewards and the stake of the keys. A network's list of all keys has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub owner: Option<PublicKey>,
    pub validators: Vec<Key>,
    pub builders: Vec<Key>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyWithProof {
    pub public_key: PublicKey,
    proof: Signature,
}

pub type SecretKeys = KeyFile<SecretKey>;
pub type PublicKeys = KeyFile<KeyWithProof>;

impl<Key: Serialize + DeserializeOwned> KeyFile<Key> {
    fn new(signature_scheme: SignatureScheme, validators: Vec<Key>, builders: Vec<Key>) -> Self {
        Self {
            format_version: KEY_FILE_FORMAT_VERSION,
            signature_scheme,
            owner: None,
            validators,
            builders,
        }
    }

    pub fn load(path: &Path) -> Result<Self, KeysError> {
        read_key_file(path)
    }
}

impl SecretKeys {
    pub fn generate(
        scheme: SignatureScheme,
        validator_count: usize,
        builder_count: usize,
    ) -> anyhow::Result<Self> {
        let validators = generate_secret_keys(validator_count)?;
        Ok(Self::new(scheme, validators, generate_secret_keys(builder_count)?))
    }

    pub fn derive_public_keys(&self) -> PublicKeys {
        let scheme = self.signature_scheme;
        let progress = Progress::new("proofs made", self.validators.len() + self.builders.len());
        let derive_key = |secret_key: &SecretKey| {
            progress.count_item(KeyWithProof {
                public_key: scheme.derive_public_key(secret_key),
                proof: scheme.prove_possession(secret_key),
            })
        };
        let derive_keys = |keys: &[SecretKey]| keys.par_iter().map(derive_key).collect();
        let keys =
            PublicKeys::new(scheme, derive_keys(&self.validators), derive_keys(&self.builders));
        PublicKeys { owner: self.owner, ..keys }
    }

    /// Writes a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), KeysError> {
        write_key_file(path, self, SECRET_FILE_MODE)
    }
}

impl PublicKeys {
    pub fn save(&self, path: &Path) -> Result<(), KeysError> {
        write_key_file(path, self, PUBLIC_FILE_MODE)
    }
}

/// Concatenates the named `files`. Fails on the first key that is invalid, unproven or repeated.
pub fn verify_key_files(
    scheme: SignatureScheme,
    files: Vec<(String, PublicKeys)>,
) -> anyhow::Result<PublicKeys> {
    let mut locations = HashMap::new();
    let key_counts = files.iter().map(|(_, file)| file.validators.len() + file.builders.len());
    let progress = Progress::new("proofs verified", key_counts.sum());
    for (name, file) in &files {
        let actual = file.signature_scheme;
        ensure!(actual == scheme, "signature_scheme of {name} is {actual}, expected {scheme}");
        let is_valid_owner = file.owner.is_none_or(|key| scheme.is_valid_key(&key));
        ensure!(is_valid_owner, "owner of {name} is not a valid public key");
        for (list, keys) in [("validators", &file.validators), ("builders", &file.builders)] {
            let invalid_index = (keys.par_iter()).position_first(|key| {
                !progress.count_item(scheme.verify_possession(&key.public_key, &key.proof))
            });
            for (index, KeyWithProof { public_key, .. }) in keys.iter().enumerate() {
                let reason = match locations.insert(public_key, (list, index, name)) {
                    Some((list, index, name)) => format!("duplicate of {list}[{index}] of {name}"),
                    None if invalid_index != Some(index) => continue,
                    None if scheme.is_valid_key(public_key) => {
                        "the proof of possession is invalid".into()
                    }
                    None => "the key is the point at infinity or is not in the group".into(),
                };
                bail!("{list}[{index}] of {name}, public key {}: {reason}", public_key.0);
            }
        }
    }
    let mut all_keys = PublicKeys::new(scheme, Vec::new(), Vec::new());
    for (_, file) in files {
        all_keys.validators.extend(file.validators);
        all_keys.builders.extend(file.builders);
    }
    Ok(all_keys)
}

pub fn generate_secret_keys(count: usize) -> anyhow::Result<Vec<SecretKey>> {
    let mut keys = Vec::with_capacity(count);
    while keys.len() < count {
        let mut draws = vec![[0; 32]; count - keys.len()];
        SysRng.try_fill_bytes(draws.as_flattened_mut()).context("cannot read system randomness")?;
        keys.extend(draws.into_iter().filter_map(SecretKey::from_random_bytes));
    }
    Ok(keys)
}

/// Checks that `path` is empty or absent, so that no key is overwritten.
pub fn check_output_directory(path: &Path) -> anyhow::Result<()> {
    let is_empty = fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none());
    ensure!(
        !path.exists() || is_empty,
        "--output-dir {} is not an empty directory",
        path.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use cassowary_types::Root;

    use super::*;

    #[test]
    fn generated_keys_are_below_the_bls_group_order() {
        let group_order: Root =
            "0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001".parse().unwrap();
        let keys = generate_secret_keys(1000).unwrap();
        assert_eq!(
            keys.iter().filter(|key| Root::ZERO < key.0 && key.0 < group_order).count(),
            1000
        );
    }
}
