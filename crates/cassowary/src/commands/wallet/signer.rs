//! The key files that can sign an operation.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use cassowary_api::BlockId;
use cassowary_api::client::ApiClient;
use cassowary_keystore::Password;
use cassowary_node::builder::BuilderKey;
use cassowary_storage::json_file::{check_permissions, read_key_file};
use cassowary_storage::{KeyFile, VALIDATOR_KEYS_FILE};
use cassowary_types::{NetworkConfig, PublicKey, Role, SecretKey, Subjects};
use rayon::prelude::*;
use serde::Deserialize;

use crate::account_key::AccountKey;

/// A validator's or a builder's key. One that was created for a deposit has no index in its file.
#[derive(Clone)]
pub struct SubjectKey {
    index: Option<u64>,
    pub secret_key: SecretKey,
    pub public_key: PublicKey,
}

impl SubjectKey {
    fn new(index: Option<u64>, secret_key: SecretKey, config: &NetworkConfig) -> Self {
        Self {
            index,
            public_key: config.signature_scheme.derive_public_key(&secret_key),
            secret_key,
        }
    }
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
        password: Option<&Password>,
        config: &NetworkConfig,
    ) -> anyhow::Result<Self> {
        check_permissions(path)?;
        let FileKind { validators, crypto, public_key } = read_key_file(path)?;
        if validators.is_some() || crypto.is_some() {
            let keys = KeyFile::open_path(path.into(), config, password)?.read_keys()?;
            let keys = (keys.into_par_iter()).map(|(index, secret_key)| {
                SubjectKey::new(index.map(u64::from), secret_key, config)
            });
            return Ok(Self::Subjects(Role::Validator, keys.collect()));
        }
        if public_key.is_none() {
            let key = BuilderKey::load(path, config)?;
            let key = SubjectKey::new(key.get_index(), key.secret_key, config);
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

    /// Returns the keys that sign an operation for `subjects`. It asks `client` for the indices that the key
    /// file lacks. A wrong index only makes the signature invalid.
    pub async fn find_signing_keys(
        &self,
        subjects: Option<&Subjects>,
        client: &ApiClient,
    ) -> anyhow::Result<Vec<&SecretKey>> {
        let (own_role, keys) = match self {
            Self::Account(secret_key, _) => return Ok(vec![secret_key]),
            Self::Subjects(role, keys) => (*role, keys),
        };
        let mut keys_by_index: HashMap<_, _> =
            keys.iter().filter_map(|key| Some((key.index?, &key.secret_key))).collect();
        let mut unindexed_keys = keys.iter().filter(|key| key.index.is_none());
        let mut signing_keys = Vec::new();
        for (role, index) in subjects.into_iter().flat_map(Subjects::iter) {
            while !keys_by_index.contains_key(&index)
                && let Some(key) = unindexed_keys.next()
            {
                let claim =
                    client.get_registration(own_role, &key.public_key, BlockId::Head).await?;
                keys_by_index.extend(claim.map(|claim| (claim.index, &key.secret_key)));
            }
            let key = keys_by_index.get(&index).filter(|_| role == own_role);
            signing_keys.push(*key.with_context(|| format!("--key lacks {role} {index}"))?);
        }
        Ok(signing_keys)
    }
}
