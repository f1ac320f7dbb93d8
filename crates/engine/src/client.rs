//! The Engine API over HTTP.

use std::collections::HashMap;
use std::path::Path;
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
const NO_PARAMETERS: [(); 0] = [];
const METHOD_NOT_FOUND_CODE: i64 = -32601;
const UNSUPPORTED_FORK_CODE: i64 = -38005;
const OSAKA_PRECOMPILE: &str = "P256VERIFY";

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("the execution client refuses the token; check --jwt-secret and the clock")]
    Unauthorized,
    #[error("{method} was answered with HTTP status {code}: {message}")]
    Status { method: &'static str, code: u16, message: String },
    #[error("{method} failed: {cause}")]
    Transport { method: &'static str, cause: ClientError },
    #[error("{method} was answered with error {code}: {message}")]
    Refused { method: &'static str, code: i64, message: String },
    #[error("{0}; the execution genesis must activate Cancun, Prague or Osaka, and no later fork")]
    UnsupportedFork(String),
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

pub struct EngineClient {
    endpoint: ApiClient,
    signer: Hmac<Sha256>,
}

impl EngineClient {
    /// `secret_path` is a file with the 32 bytes of the JWT secret in hexadecimal.
    pub fn new(endpoint: ApiClient, secret_path: &Path) -> Result<Self, EngineError> {
        let create_error =
            |cause: String| EngineError::JwtSecret { path: secret_path.into(), cause };
        let text =
            std::fs::read_to_string(secret_path).map_err(|it| create_error(it.to_string()))?;
        let secret = hex::decode_to_array::<_, 32>(text.trim()).ok();
        let signer = secret.and_then(|secret| Hmac::new_from_slice(&secret).ok());
        let signer = signer.ok_or_else(|| create_error("expected 64 hexadecimal digits".into()))?;
        Ok(Self { endpoint: endpoint.with_timeout(CALL_TIMEOUT), signer })
    }

    fn create_token(&self, issue_time: u64) -> String {
        let parts = [r#"{"alg":"HS256","typ":"JWT"}"#, &format!(r#"{{"iat":{issue_time}}}"#)];
        let message = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
        let signature = self.signer.clone().chain_update(&message).finalize().into_bytes();
        format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature))
    }

    async fn call_method<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: impl Serialize,
    ) -> Result<T, CallError> {
        let request = RpcRequest { jsonrpc: "2.0", id: 1, method, params };
        let token = self.create_token(read_system_time().as_secs());
        let response = self.endpoint.post_json::<RpcResponse>(&token, &request).await;
        let response = response.map_err(|cause| match cause {
            ClientError::Status { code: 401 | 403, .. } => CallError::Unauthorized,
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
        let schedule: Option<RpcSchedule> =
            match self.call_method("eth_config", NO_PARAMETERS).await {
                Err(CallError::Refused { code: METHOD_NOT_FOUND_CODE, .. }) => None,
                result => result?,
            };
        let execution = ExecutionConfig {
            rules_version: RULES_VERSION,
            chain_id: chain_id.to(),
            fork: identify_fork(&genesis, schedule.as_ref())?,
            genesis_hash: genesis.hash,
            genesis_timestamp: genesis.timestamp.to(),
        };
        let max_blob_count = schedule.and_then(|it| Some(it.current.blob_schedule?.max));
        Ok(ClientConfig { execution, max_blob_count })
    }

    async fn get_status(&self) -> Result<ClientStatus, CallError> {
        let config = self.get_config().await?.execution;
        let head: RpcBlock = self.get_block("latest").await?;
        let finalized: Option<RpcBlock> = match self.get_block("finalized").await {
            // The API specifies an error for a client that has no finalized block.
            Err(CallError::Refused { .. }) => None,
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
                let status = match fork {
                    Fork::Cancun => {
                        self.call_method("engine_newPayloadV3", (payload, blob_hashes, root)).await
                    }
                    Fork::Prague | Fork::Osaka => {
                        let parameters = (payload, blob_hashes, root, requests);
                        self.call_method("engine_newPayloadV4", parameters).await
                    }
                };
                status.map(Response::Verdict)
            }
            ClientRequest::UpdateForkchoice(state, attributes) => {
                let updated = self.call_method("engine_forkchoiceUpdatedV3", (state, attributes));
                updated.await.map(Response::Forkchoice)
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
mod tests {
    use super::*;

    #[test]
    fn fork_is_that_of_the_genesis_block_and_no_other_may_follow() {
        use serde_json::{Value, json};
        let identify = |field_count: usize, schedule: Value| {
            let mut genesis = json!({ "hash": Root::ZERO, "number": "0x0", "timestamp": "0x5" });
            let fields = ["parentBeaconBlockRoot", "requestsHash", "blockAccessListHash"];
            fields[..field_count].iter().for_each(|name| genesis[name] = json!(Root::ZERO));
            let schedule: Option<_> = serde_json::from_value(schedule).unwrap();
            identify_fork(&serde_json::from_value(genesis).unwrap(), schedule.as_ref()).ok()
        };
        let prague = json!({ "activationTime": 0, "precompiles": { "BLS12_G1ADD": "0x0b" } });
        let [osaka, later] =
            [5, 6].map(|it| json!({ "activationTime": it, "precompiles": { "P256VERIFY": "0x" } }));
        let forks = [0, 1, 2, 3].map(|field_count| identify(field_count, Value::Null));
        assert_eq!(forks, [None, Some(Fork::Cancun), Some(Fork::Prague), None]);
        assert_eq!(identify(2, json!({ "current": prague })), Some(Fork::Prague));
        assert_eq!(identify(2, json!({ "current": osaka, "next": null })), Some(Fork::Osaka));
        assert_eq!(identify(2, json!({ "current": prague, "next": later })), None);
        assert_eq!(identify(2, json!({ "current": later })), None);
    }

    /// ethrex sends the first under Cancun, and EthereumJS the second.
    #[test]
    fn built_payload_may_have_null_requests_and_further_fields() {
        let fixture = include_str!("../tests/rules-1.json");
        let mut fixture: serde_json::Value = serde_json::from_str(fixture).unwrap();
        let content: Bytes = serde_json::from_value(fixture["client_blocks"][0][1].take()).unwrap();
        let block: ExecutionBlock = ssz::Decode::from_ssz_bytes(&content[8..]).unwrap();
        let mut json =
            serde_json::json!({ "executionPayload": block.payload, "executionRequests": null });
        json["executionPayload"]["requestsHash"] = "0x".into();
        let built: BuiltPayload = serde_json::from_value(json).unwrap();
        assert_eq!(ExecutionPayloadV3::from(built.execution_payload), block.payload);
    }
}
