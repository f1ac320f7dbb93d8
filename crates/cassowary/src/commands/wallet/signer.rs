//! The key files that can sign an operation.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use cassowary_api::client::ApiClient;
use cassowary_keystore::Password;
use cassowary_node::builder::BuilderKey;
use cassowary_storage::json_file::{check_permissions, read_key_file};
use cassowary_storage::{KeyFile, VALIDATOR_KEYS_FILE};
use cassowary_types::{NetworkConfig, PublicKey, Role, SecretKey};
use serde::Deserialize;

use crate::account_key::AccountKey;

/// A validator's or a builder's key. One that was created for a deposit has no index in its file.
pub struct SubjectKey {
    pub index: Option<u64>,
    pub secret_key: SecretKey,
}

#[derive(Deserialize)]
struct FileKind {
    validators: Option<serde::de::IgnoredAny>,
    crypto: Option<serde::de::IgnoredAny>,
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

impl Signer {
    pub fn load(
        path: &Path,
        password: Option<Password>,
        config: &NetworkConfig,
    ) -> anyhow::Result<Self> {
        check_permissions(path)?;
        let FileKind { validators, crypto, public_key } = read_key_file(path)?;
        if validators.is_some() || crypto.is_some() {
            let keys = KeyFile::open_path(path.into(), config, password.as_ref())?.read_keys()?;
            let keys = (keys.into_iter())
                .map(|(index, secret_key)| SubjectKey { index: index.map(u64::from), secret_key });
            return Ok(Self::Subjects(Role::Validator, keys.collect()));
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
