//! Imports and deletions of keys. The key file only ever has keys that the signing record covers: an import writes
//! it last, and a deletion first. A kill between the two steps thus leaves a history without its key.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Request, State};
use cassowary_keystore::{Interchange, KeyCache, Keystore, Password};
use cassowary_protocol::signer::Signer;
use cassowary_storage::{KeyEntry, KeyFile, KeyImport, check_history_time};
use cassowary_types::{PublicKey, SecretKey, Slot};
use serde::{Deserialize, Serialize};

use super::{KeyResponse, Keymanager, SharedKeymanager, read_body};
use crate::error::{ApiError, ApiResult};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
struct ImportRequest {
    keystores: Vec<String>,
    passwords: Vec<String>,
    slashing_protection: Option<String>,
}

#[derive(Deserialize)]
struct DeleteRequest {
    pubkeys: Vec<PublicKey>,
}

#[derive(Serialize)]
pub(super) struct Outcome {
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<String>,
}

type Outcomes = KeyResponse<Outcome>;

fn describe_outcome(outcome: Result<&'static str, String>) -> Outcome {
    match outcome {
        Ok(status) => Outcome { status, message: None },
        Err(message) => Outcome { status: "error", message: Some(message) },
    }
}

/// Runs `change` to its end, also if the client leaves.
async fn run_change(
    change: impl Future<Output = ApiResult<Outcomes>> + Send + 'static,
) -> ApiResult<Json<Outcomes>> {
    tokio::spawn(change).await.map_err(|error| ApiError::Internal(error.to_string()))?.map(Json)
}

async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> ApiResult<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| ApiError::Internal(error.to_string()))
}

/// Removes `removed_keys` from `key_file`, and appends `new_keys`.
async fn edit_key_file(
    key_file: &KeyFile,
    removed_keys: Vec<SecretKey>,
    new_keys: Vec<SecretKey>,
) -> ApiResult<Result<(), String>> {
    if removed_keys.is_empty() && new_keys.is_empty() {
        return Ok(Ok(()));
    }
    let key_file = key_file.clone();
    let edit = move || {
        // An operator can have added a new key to the file since the start.
        let secrets: HashSet<_> = removed_keys.iter().chain(&new_keys).map(|key| key.0).collect();
        let mut entries: Vec<KeyEntry> = key_file.read_keys()?;
        entries.retain(|(_, key)| !secrets.contains(&key.0));
        entries.extend(new_keys.into_iter().map(|key| (None, key)));
        key_file.write_keys(entries)
    };
    Ok(run_blocking(edit).await?.map_err(|error| error.to_string()))
}

impl Keymanager {
    /// Decrypts one keystore at a time, since each can need 256 MiB beside the running signer. It also returns the
    /// histories to store, which are all but those that an error names.
    fn decrypt_keystores(
        &self,
        request: ImportRequest,
        clock_slot: Slot,
    ) -> ApiResult<(Vec<Result<KeyImport, String>>, Interchange)> {
        let ImportRequest { keystores, passwords, slashing_protection } = request;
        if keystores.len() != passwords.len() {
            let (count, expected) = (passwords.len(), keystores.len());
            return Err(ApiError::BadRequest(format!(
                "passwords has {count} values, expected {expected}"
            )));
        }
        let interchange = (slashing_protection.filter(|text| !text.is_empty()))
            .map(|text| Interchange::read(text.as_bytes(), self.config.genesis_validators_root))
            .transpose()
            .map_err(|error| ApiError::BadRequest(format!("invalid slashing_protection: {error}")))?
            .unwrap_or_default();
        let check_time = |history| check_history_time(history, clock_slot);
        let mut refused_keys = HashSet::new();
        let (cache, mut report_time) = (KeyCache::default(), Instant::now());
        let decrypt_keystore = |(index, (text, password)): (usize, (&String, &String))| {
            if report_time.elapsed() >= PROGRESS_INTERVAL {
                report_time = Instant::now();
                tracing::info!("decrypted {index} of {} keystores", keystores.len());
            }
            let (secret_key, public_key) = Keystore::parse(text)
                .and_then(|it| {
                    cassowary_types::memory::record_key_derivation(it.get_memory_bytes());
                    it.decrypt(&Password::new(password), self.config.signature_scheme, &cache)
                })
                .map_err(|error| error.to_string())?;
            if let Some(Err(error)) = interchange.get_history(&public_key).map(check_time) {
                refused_keys.insert(public_key);
                return Err(error.to_string());
            }
            Ok(KeyImport { secret_key, public_key })
        };
        let results = keystores.iter().zip(&passwords).enumerate().map(decrypt_keystore).collect();
        let histories = interchange.iter().filter(|(key, _)| !refused_keys.contains(key));
        let histories = histories.map(|(key, history)| {
            check_time(history).map(|()| (key, history)).map_err(|error| {
                ApiError::BadRequest(format!("invalid slashing_protection of {}: {error}", key.0))
            })
        });
        Ok((results, histories.collect::<ApiResult<_>>()?))
    }

    async fn import_keystores(self: Arc<Self>, request: ImportRequest) -> ApiResult<Outcomes> {
        // It bounds the memory of key derivations, and a deletion does not wait for it.
        let decryption_guard = self.decryption_lock.lock().await;
        let clock_slot =
            self.read_signer(|signer, now| signer.get_config().get_slot_at(now)).await?;
        let keymanager = Arc::clone(&self);
        let (results, histories) =
            run_blocking(move || keymanager.decrypt_keystores(request, clock_slot)).await??;
        drop(decryption_guard);

        let key_file = self.key_file.lock().await;
        let imports = Vec::from_iter(results.iter().flatten().cloned());
        let are_new =
            self.run_task(move |signer, now| signer.import_keys(&imports, &histories, now)).await?;
        let new_imports = results.iter().flatten().zip(&are_new).filter(|it| *it.1).map(|it| it.0);
        let secret_keys = new_imports.clone().map(|it| it.secret_key.clone()).collect();
        let write_result = edit_key_file(&key_file, Vec::new(), secret_keys).await?;
        let public_keys: HashSet<_> = new_imports.map(|it| it.public_key).collect();
        let failed_keys = match &write_result {
            Ok(()) => {
                tracing::info!(key_count = public_keys.len(), "imported keys");
                HashSet::new()
            }
            Err(error) => {
                tracing::error!(error, "cannot import keys");
                let keys = public_keys.clone();
                self.run_task(move |signer, now| signer.remove_keys(&keys, now)).await?;
                public_keys
            }
        };
        let mut are_new = are_new.into_iter();
        let outcomes = results.into_iter().map(|result| {
            let (import, is_new) = (result?, are_new.next() == Some(true));
            match failed_keys.contains(&import.public_key) {
                true => write_result.clone().map(|()| "imported"),
                false => Ok(if is_new { "imported" } else { "duplicate" }),
            }
        });
        Ok(KeyResponse {
            data: outcomes.map(describe_outcome).collect(),
            slashing_protection: None,
        })
    }

    async fn delete_keys(self: Arc<Self>, pubkeys: Vec<PublicKey>) -> ApiResult<Outcomes> {
        let key_file = self.key_file.lock().await;
        let public_keys = Arc::new(HashSet::from_iter(pubkeys.iter().copied()));
        let requested_keys = Arc::clone(&public_keys);
        let find_secret_keys = move |signer: &Signer, _| {
            let keys =
                signer.get_keys().iter_keys().filter(|(key, ..)| requested_keys.contains(key));
            Vec::from_iter(keys.map(|(.., secret_key)| secret_key.clone()))
        };
        let secret_keys = self.read_signer(find_secret_keys).await?;
        let write_result = edit_key_file(&key_file, secret_keys, Vec::new()).await?;
        // After a failed write, a restart would use the keys again, so the client gets no history to move them with.
        let (removed_keys, histories) = match &write_result {
            Ok(()) => {
                self.run_task(move |signer, now| signer.remove_keys(&public_keys, now)).await?
            }
            Err(error) => {
                tracing::error!(error, "cannot delete keys");
                Default::default()
            }
        };
        tracing::info!(key_count = removed_keys.len(), "deleted keys");
        let outcomes = pubkeys.iter().map(|key| {
            write_result.clone().map(|()| match histories.get_history(key) {
                _ if removed_keys.contains(key) => "deleted",
                Some(_) => "not_active",
                None => "not_found",
            })
        });
        Ok(KeyResponse {
            data: outcomes.map(describe_outcome).collect(),
            slashing_protection: Some(histories.to_json(self.config.genesis_validators_root)),
        })
    }
}

pub(super) async fn import_keystores(
    State(keymanager): SharedKeymanager,
    request: Request,
) -> ApiResult<Json<Outcomes>> {
    let expected = "keystores and passwords as lists of strings, and slashing_protection as an optional string";
    run_change(keymanager.import_keystores(read_body(request, expected).await?)).await
}

pub(super) async fn delete_keys(
    State(keymanager): SharedKeymanager,
    request: Request,
) -> ApiResult<Json<Outcomes>> {
    let DeleteRequest { pubkeys } = read_body(request, "pubkeys as a list of public keys").await?;
    run_change(keymanager.delete_keys(pubkeys)).await
}
