//! The finalized checkpoint with its block and state, from which another node can join.

use std::sync::{Arc, OnceLock};

use axum::Extension;
use axum::extract::State;
use axum::response::IntoResponse;
use cassowary_types::constants::MAX_VALIDATOR_COUNT;
use cassowary_types::hash::hash_parts;

use super::{RequestAccount, SharedServer};
use crate::CHECKSUM_HEADER;
use crate::encoding::Encoded;
use crate::error::ApiResult;
use crate::limits::{MAX_REQUEST_MEMORY_BYTES, READ_TASK_BYTES, RESERVED_REQUEST_BYTES};
use crate::negotiation::Format;
use crate::server::Server;

/// The encoding of the state's columns, if none is zero. Its spare capacity is never resident.
const WORKING_BYTES_PER_VALIDATOR: usize = 24;
const _: () = assert!(
    READ_TASK_BYTES + MAX_VALIDATOR_COUNT * WORKING_BYTES_PER_VALIDATOR + RESERVED_REQUEST_BYTES
        < MAX_REQUEST_MEMORY_BYTES
);

/// It omits the public keys, which are most of a state and which the genesis file has.
pub async fn get_checkpoint(
    State(server): SharedServer,
    Extension(account): RequestAccount,
) -> ApiResult {
    let anchor = server.require_snapshot()?.finalized.clone();
    let working_bytes =
        READ_TASK_BYTES + anchor.state.get_validator_count() * WORKING_BYTES_PER_VALIDATOR;
    let checksum = Arc::new(OnceLock::new());
    let task_checksum = Arc::clone(&checksum);
    let encode = move |_: &Server| {
        let bytes = anchor.encode_without_keys();
        task_checksum.get_or_init(|| hash_parts(&[&bytes]).to_string());
        Ok(Encoded { bytes: bytes.into(), format: Format::Ssz, version: None })
    };
    let encoded = server.run_large_read_task(&account, working_bytes, encode).await?;
    let header = checksum.get().map(|checksum| [(CHECKSUM_HEADER, checksum.as_str())]);
    Ok((header, encoded).into_response())
}
