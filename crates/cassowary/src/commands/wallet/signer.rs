//! The key files that can sign an operation.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use cassowary_api::client::ApiClient;
use cassowary_node::builder::BuilderKey;
use cassowary_storage::json_file::{check_permissions, read_key_file};
use cassowary_types::{NetworkConfig, PublicKey, Role, Root, SecretKey};
use serde::Deserialize;

use crate::account_key::AccountKey;

pub const VALIDATOR_KEYS_FILE: &str = "validator_keys.json";

/// A validator's or a builder's key. One that was created for a deposit has no index in its file.
#[derive(Deserialize)]
pub struct SubjectKey {
    pub index: Option<u64>,
    pub secret_key: SecretKey,
}

#[derive(Deserialize)]
struct ValidatorKeys {
    genesis_block_root: Root,
    validators: Vec<SubjectKey>,
}

#[derive(Deserialize)]
struct FileKind {
    validators: Option<serde::de::IgnoredAny>,
    public_key: Option<serde::de::IgnoredAny>,
}

pub enum Signer {
    Account(SecretKey, PublicKey),
    /// Validators or a builder, which can exit and name their owner without an account.
    Subjects(Role, Vec<SubjectKey>),
}

/// Returns the file that `--key` names: `path` itself, or the key file of a keys directory.
pub fn find_key_file(path: &Path) -> anyhow::Result<PathBuf> {
    let path = if path.is_dir() { path.join(VALIDATOR_KEYS_FILE) } else { path.into() };
    path.canonicalize().with_context(|| format!("cannot open the key file {}", path.display()))
}

/// Unlike a `KeyStore`, it works while a node has locked the keys directory.
pub fn read_validator_key_file(
    path: &Path,
    config: &NetworkConfig,
) -> anyhow::Result<Vec<SubjectKey>> {
    let ValidatorKeys { genesis_block_root, validators } = read_key_file(path)?;
    ensure!(
        genesis_block_root == config.genesis_block_root,
        "genesis_block_root of {} is {genesis_block_root}, expected {}",
        path.display(),
        config.genesis_block_root
    );
    Ok(validators)
}

impl Signer {
    pub fn load(path: &Path, config: &NetworkConfig) -> anyhow::Result<Self> {
        check_permissions(path)?;
        let FileKind { validators, public_key } = read_key_file(path)?;
        if validators.is_some() {
            return Ok(Self::Subjects(Role::Validator, read_validator_key_file(path, config)?));
        }
        if public_key.is_none() {
            let key = BuilderKey::load(path, config)?;
            let key = SubjectKey { index: key.get_index(), secret_key: key.secret_key };
            return Ok(Self::Subjects(Role::Builder, vec![key]));
        }
        let AccountKey { signature_scheme, public_key, secret_key, .. } = read_key_file(path)?;
        ensure!(
            signature_scheme == config.signature_scheme,
            "signature_scheme of {} is {signature_scheme}, but the network's is {}",
            path.display(),
            config.signature_scheme
        );
        ensure!(
            signature_scheme.derive_public_key(&secret_key) == public_key,
            "public_key of {} is not that of its secret_key",
            path.display()
        );
        Ok(Self::Account(secret_key, public_key))
    }

    pub fn require_account(&self) -> anyhow::Result<PublicKey> {
        match self {
            Self::Account(_, public_key) => Ok(*public_key),
            Self::Subjects(role, _) => bail!("--key has {role} keys, expected an account's key"),
        }
    }

    /// Asks the node for the indices that the key file lacks, and sorts the keys by index. A wrong index
    /// only makes a signature invalid. Keys without an index come first.
    pub async fn resolve_indices(
        &mut self,
        client: &ApiClient,
        config: &NetworkConfig,
    ) -> anyhow::Result<()> {
        let Self::Subjects(role, keys) = self else { return Ok(()) };
        for key in keys.iter_mut().filter(|key| key.index.is_none()) {
            let public_key = config.signature_scheme.derive_public_key(&key.secret_key);
            key.index = client.find_index(*role, &public_key).await?;
        }
        keys.sort_by_key(|key| key.index);
        Ok(())
    }

    /// Returns the key of the subject `index`. `resolve_indices` must have run.
    pub fn find_subject_key(&self, (role, index): (Role, u64)) -> anyhow::Result<&SecretKey> {
        let keys = match self {
            Self::Subjects(own_role, keys) if *own_role == role => keys.as_slice(),
            _ => &[],
        };
        let position = keys.binary_search_by_key(&Some(index), |key| key.index).ok();
        position
            .map(|it| &keys[it].secret_key)
            .with_context(|| format!("--key lacks {role} {index}"))
    }
}
