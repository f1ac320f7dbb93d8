//! The Engine API over HTTP.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use alloy_eips::eip4895::Withdrawal;
use alloy_primitives::{Bytes, U64, hex};
use alloy_rpc_types_engine::{ExecutionPayloadV1, ExecutionPayloadV2, ExecutionPayloadV3};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_types::{Root, read_system_time};
use hmac::{Hmac, KeyInit, Mac};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::EngineError;
use crate::machine::{BlockOrigin, ClientBlock, ClientRequest, ClientStatus, Response};
use crate::rules::{ExecutionBlock, ExecutionConfig, Fork, RULES_VERSION};

/// A repeated call starts its execution anew in some clients, so this far exceeds the API's 8 s.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PAYLOAD_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const NO_PARAMETERS: [(); 0] = [];
const METHOD_NOT_FOUND_CODE: i64 = -32601;
const INTERNAL_ERROR_CODE: i64 = -32603;
const UNKNOWN_BLOCK_CODE: i64 = -39001;
const UNSUPPORTED_FORK_CODE: i64 = -38005;
const OSAKA_PRECOMPILE: &str = "P256VERIFY";

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error(
        "the execution client refuses the token, with HTTP status 401; check --jwt-secret and the clock"
    )]
    Unauthorized,
    #[error(
        "the execution client answers with HTTP status 403; check that it permits the host name of \
         --engine-url, as geth does with --authrpc.vhosts, and then --jwt-secret and the clock"
    )]
    Forbidden,
    #[error("{method} got no answer in {} s", timeout.as_secs())]
    Timeout { method: &'static str, timeout: Duration },
    #[error("{method} was answered with HTTP status {code}: {message}")]
    Status { method: &'static str, code: u16, message: String },
    #[error("{method} failed: {cause}")]
    Transport { method: &'static str, cause: ClientError },
    #[error("{method} was answered with error {code}: {message}")]
    Refused { method: &'static str, code: i64, message: String },
    #[error("{0}; the execution genesis must activate Cancun, Prague or Osaka, and no later fork")]
    UnsupportedFork(String),
}

impl CallError {
    /// Returns whether a client that is starting can give this error.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Transport { .. }
                | Self::Timeout { .. }
                | Self::Status { code: 500.., .. }
                | Self::Refused { code: INTERNAL_ERROR_CODE, .. }
        )
    }

    /// The API specifies the code. geth has a generic one, with this message.
    fn is_unknown_block(&self) -> bool {
        matches!(self, Self::Refused { code, message, .. }
            if *code == UNKNOWN_BLOCK_CODE || message.contains("block not found"))
    }
}

#[derive(Serialize)]
struct RpcRequest<Parameters> {
    jsonrpc: &'static str,
    id: u32,
    method: &'static str,
    params: Parameters,
}

#[derive(Deserialize)]
struct RpcError {
    code: i64,
    message: String,
}

#[derive(Deserialize)]
struct RpcResponse {
    #[serde(default)]
    result: serde_json::Value,
    error: Option<RpcError>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct RpcBlock {
    hash: Root,
    number: U64,
    timestamp: U64,
    parent_beacon_block_root: Option<Root>,
    requests_hash: Option<Root>,
    /// Amsterdam adds it.
    block_access_list_hash: Option<Root>,
}

/// The result of `eth_config`, which every client with Osaka has.
#[derive(Deserialize)]
struct RpcSchedule {
    current: RpcFork,
    next: Option<RpcFork>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct RpcFork {
    activation_time: Option<u64>,
    blob_schedule: Option<RpcBlobSchedule>,
    precompiles: HashMap<String, IgnoredAny>,
}

#[derive(Deserialize)]
struct RpcBlobSchedule {
    max: u64,
}

pub struct ClientConfig {
    pub execution: ExecutionConfig,
    /// The blobs that the client may build into a block, if it reports that.
    pub max_blob_count: Option<u64>,
    /// A refusal of `eth_config` that does not show whether the client lacks the method.
    pub schedule_error: Option<CallError>,
}

/// Returns the fork of the block `genesis`, which must be the last of `schedule`.
fn identify_fork(genesis: &RpcBlock, schedule: Option<&RpcSchedule>) -> Result<Fork, CallError> {
    let forks = schedule.into_iter().flat_map(|it| [&it.current].into_iter().chain(&it.next));
    let later_time =
        forks.filter_map(|it| it.activation_time).find(|it| *it > genesis.timestamp.to());
    let cause = match (genesis.parent_beacon_block_root, genesis.block_access_list_hash, later_time)
    {
        (None, _, _) => "the genesis block precedes Cancun".into(),
        (_, Some(_), _) => "the genesis block is of a fork after Osaka".into(),
        (_, _, Some(time)) => format!("the client has a fork at the timestamp {time}"),
        _ if genesis.requests_hash.is_none() => return Ok(Fork::Cancun),
        _ if schedule.is_some_and(|it| it.current.precompiles.contains_key(OSAKA_PRECOMPILE)) => {
            return Ok(Fork::Osaka);
        }
        _ => return Ok(Fork::Prague),
    };
    Err(CallError::UnsupportedFork(cause))
}

/// Unlike `ExecutionPayloadV3`, it tolerates the further fields that EthereumJS sends.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct RpcPayload {
    #[serde(flatten)]
    fields: ExecutionPayloadV1,
    withdrawals: Vec<Withdrawal>,
    blob_gas_used: U64,
    excess_blob_gas: U64,
}

impl From<RpcPayload> for ExecutionPayloadV3 {
    fn from(payload: RpcPayload) -> Self {
        let RpcPayload { fields, withdrawals, blob_gas_used, excess_blob_gas } = payload;
        let payload_inner = ExecutionPayloadV2 { payload_inner: fields, withdrawals };
        Self {
            payload_inner,
            blob_gas_used: blob_gas_used.to(),
            excess_blob_gas: excess_blob_gas.to(),
        }
    }
}

/// The fields that versions 3 to 5 of `engine_getPayload` have for a block without blobs.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct BuiltPayload {
    execution_payload: RpcPayload,
    execution_requests: Option<Vec<Bytes>>,
}

fn read_secret(path: &Path) -> Result<Hmac<Sha256>, EngineError> {
    let create_error = |cause: String| EngineError::JwtSecret { path: path.into(), cause };
    let bytes = std::fs::read(path).map_err(|it| create_error(it.to_string()))?;
    let text = str::from_utf8(&bytes).unwrap_or_default().trim_start_matches('\u{feff}').trim();
    let secret = hex::decode_to_array::<_, 32>(text).ok();
    let signer = secret.and_then(|secret| Hmac::new_from_slice(&secret).ok());
    signer.ok_or_else(|| {
        create_error("expected 64 hexadecimal digits in UTF-8, and no other encoding".into())
    })
}

/// What a failed call changes for the next ones.
struct CallSettings {
    signer: Hmac<Sha256>,
    /// Doubles whenever it expires, so that the client completes even the slowest block.
    payload_timeout: Duration,
}

pub struct EngineClient {
    endpoint: ApiClient,
    secret_path: PathBuf,
    settings: Mutex<CallSettings>,
}

impl EngineClient {
    /// `secret_path` is a file with the 32 bytes of the JWT secret in hexadecimal.
    pub fn new(endpoint: ApiClient, secret_path: &Path) -> Result<Self, EngineError> {
        let settings =
            CallSettings { signer: read_secret(secret_path)?, payload_timeout: CALL_TIMEOUT };
        // `call_with_timeout` has the shorter one.
        let endpoint = endpoint.with_timeout(MAX_PAYLOAD_TIMEOUT * 2);
        Ok(Self { endpoint, secret_path: secret_path.into(), settings: settings.into() })
    }

    fn lock_settings(&self) -> MutexGuard<'_, CallSettings> {
        self.settings.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A client with a new data directory writes a new secret. A pipe can be read only once.
    fn reload_secret(&self) {
        if self.secret_path.is_file()
            && let Ok(signer) = read_secret(&self.secret_path)
        {
            self.lock_settings().signer = signer;
        }
    }

    fn create_token(&self, issue_time: u64) -> String {
        let parts = [r#"{"alg":"HS256","typ":"JWT"}"#, &format!(r#"{{"iat":{issue_time}}}"#)];
        let message = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
        let signer = self.lock_settings().signer.clone();
        let signature = signer.chain_update(&message).finalize().into_bytes();
        format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature))
    }

    async fn call_method<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: impl Serialize,
    ) -> Result<T, CallError> {
        self.call_with_timeout(method, params, CALL_TIMEOUT).await
    }

    async fn send_payload(
        &self,
        method: &'static str,
        params: impl Serialize,
    ) -> Result<Response, CallError> {
        let timeout = self.lock_settings().payload_timeout;
        let result = self.call_with_timeout(method, params, timeout).await;
        match result {
            Err(CallError::Timeout { .. }) => {
                self.lock_settings().payload_timeout = (2 * timeout).min(MAX_PAYLOAD_TIMEOUT)
            }
            Err(_) => {}
            Ok(_) => self.lock_settings().payload_timeout = CALL_TIMEOUT,
        }
        result.map(Response::Verdict)
    }

    async fn call_with_timeout<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: impl Serialize,
        timeout: Duration,
    ) -> Result<T, CallError> {
        let request = RpcRequest { jsonrpc: "2.0", id: 1, method, params };
        let token = self.create_token(read_system_time().as_secs());
        let response = self.endpoint.post_json::<RpcResponse>(&token, &request);
        let response = tokio::time::timeout(timeout, response).await;
        let response = response.map_err(|_| CallError::Timeout { method, timeout })?;
        if let Err(ClientError::Status { code: 401 | 403, .. }) = response {
            self.reload_secret();
        }
        let response = response.map_err(|cause| match cause {
            ClientError::Status { code: 401, .. } => CallError::Unauthorized,
            ClientError::Status { code: 403, .. } => CallError::Forbidden,
            ClientError::Status { code, message } => CallError::Status { method, code, message },
            cause => CallError::Transport { method, cause },
        })?;
        if let Some(RpcError { code, message }) = response.error {
            return Err(match code {
                UNSUPPORTED_FORK_CODE => {
                    CallError::UnsupportedFork(format!("{method} is not of the client's fork"))
                }
                _ => CallError::Refused { method, code, message },
            });
        }
        serde_json::from_value(response.result).map_err(|error| CallError::Transport {
            method,
            cause: ClientError::Malformed(error.to_string()),
        })
    }

    async fn get_block<T: DeserializeOwned>(&self, id: impl Serialize) -> Result<T, CallError> {
        self.call_method("eth_getBlockByNumber", (id, false)).await
    }

    pub async fn get_config(&self) -> Result<ClientConfig, CallError> {
        let chain_id: U64 = self.call_method("eth_chainId", NO_PARAMETERS).await?;
        let genesis: RpcBlock = self.get_block(U64::ZERO).await?;
        let (schedule, schedule_error): (Option<RpcSchedule>, _) =
            match self.call_method("eth_config", NO_PARAMETERS).await {
                Err(CallError::Refused { code: METHOD_NOT_FOUND_CODE, .. }) => (None, None),
                Err(error @ CallError::Refused { .. }) => (None, Some(error)),
                result => (result?, None),
            };
        let execution = ExecutionConfig {
            rules_version: RULES_VERSION,
            chain_id: chain_id.to(),
            fork: identify_fork(&genesis, schedule.as_ref())?,
            genesis_hash: genesis.hash,
            genesis_timestamp: genesis.timestamp.to(),
        };
        let max_blob_count = schedule.and_then(|it| Some(it.current.blob_schedule?.max));
        Ok(ClientConfig { execution, max_blob_count, schedule_error })
    }

    async fn get_status(&self) -> Result<ClientStatus, CallError> {
        let config = self.get_config().await?.execution;
        let head: RpcBlock = self.get_block("latest").await?;
        let finalized: Option<RpcBlock> = match self.get_block("finalized").await {
            Err(error) if error.is_unknown_block() => None,
            // Whatever the error of a new client means, it has no finality that an update could lower.
            Err(CallError::Refused { .. }) if head.number.is_zero() => None,
            result => result?,
        };
        let finalized = finalized.map(|block| {
            let parent_block_root = block.parent_beacon_block_root.unwrap_or_default();
            let origin = BlockOrigin { timestamp: block.timestamp.to(), parent_block_root };
            (ClientBlock { hash: block.hash, number: block.number.to() }, origin)
        });
        Ok(ClientStatus { config, head_number: head.number.to(), finalized })
    }

    pub async fn send_request(
        &self,
        request: ClientRequest,
        fork: Fork,
    ) -> Result<Response, CallError> {
        match request {
            ClientRequest::GetStatus => self.get_status().await.map(Response::Status),
            ClientRequest::GetBlockHash(number) => {
                let block: Option<RpcBlock> = self.get_block(U64::from(number)).await?;
                Ok(Response::BlockHash(block.map(|block| block.hash)))
            }
            ClientRequest::NewPayload(block) => {
                let ExecutionBlock { payload, parent_beacon_block_root: root, requests } = &*block;
                let blob_hashes: [Root; 0] = [];
                match fork {
                    Fork::Cancun => {
                        self.send_payload("engine_newPayloadV3", (payload, blob_hashes, root)).await
                    }
                    Fork::Prague | Fork::Osaka => {
                        let parameters = (payload, blob_hashes, root, requests);
                        self.send_payload("engine_newPayloadV4", parameters).await
                    }
                }
            }
            ClientRequest::UpdateForkchoice(state, attributes) => {
                let updated = self.call_method("engine_forkchoiceUpdatedV3", (state, attributes));
                match updated.await {
                    Err(CallError::Refused { code, message, .. }) => {
                        Ok(Response::Refusal { code, message })
                    }
                    result => result.map(Response::Forkchoice),
                }
            }
            ClientRequest::GetPayload { id, parent_block_root } => {
                let method = match fork {
                    Fork::Cancun => "engine_getPayloadV3",
                    Fork::Prague => "engine_getPayloadV4",
                    Fork::Osaka => "engine_getPayloadV5",
                };
                let built: BuiltPayload = self.call_method(method, [id]).await?;
                Ok(Response::Built(Box::new(ExecutionBlock {
                    payload: built.execution_payload.into(),
                    parent_beacon_block_root: parent_block_root,
                    requests: built.execution_requests.unwrap_or_default(),
                })))
            }
        }
    }
}

#[cfg(test)]
mod tests;
