//! The finalized checkpoint with its block and state, from which another node can join.

use axum::Extension;
use axum::extract::State;
use cassowary_types::constants::MAX_VALIDATOR_COUNT;

use super::{RequestAccount, SharedServer};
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
) -> ApiResult<Encoded> {
    let anchor = server.require_snapshot()?.finalized.clone();
    let working_bytes =
        READ_TASK_BYTES + anchor.state.get_validator_count() * WORKING_BYTES_PER_VALIDATOR;
    let encode = move |_: &Server| {
        Ok(Encoded {
            bytes: anchor.encode_without_keys().into(),
            format: Format::Ssz,
            version: None,
        })
    };
    server.run_large_read_task(&account, working_bytes, encode).await
}
