//! The finalized checkpoint with its block and state, from which another node can join.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_LENGTH;
use axum::response::IntoResponse;
use bytes::Bytes;
use cassowary_state::AnchorEncoder;
use cassowary_types::Root;
use cassowary_types::constants::MAX_VALIDATOR_COUNT;
use futures::{StreamExt, TryStreamExt, stream};
use sha2::{Digest, Sha256};

use super::{RequestAccount, SharedServer};
use crate::CHECKSUM_HEADER;
use crate::encoding::Encoded;
use crate::error::ApiResult;
use crate::limits::{MAX_REQUEST_MEMORY_BYTES, READ_TASK_BYTES, RESERVED_REQUEST_BYTES};
use crate::memory::attach_guard;
use crate::negotiation::Format;
use crate::server::Server;

/// A download keeps its state in memory after the next finality. Only the columns of active validators change.
const RETAINED_BYTES_PER_VALIDATOR: usize = 24;
/// hyper takes a part before it has written all of the previous one.
const BUFFER_BYTES: usize = 1024 * 1024;
const _: () = assert!(
    READ_TASK_BYTES + MAX_VALIDATOR_COUNT * RETAINED_BYTES_PER_VALIDATOR + RESERVED_REQUEST_BYTES
        < MAX_REQUEST_MEMORY_BYTES
);

/// It omits the keys that the genesis file has, and is sent in parts: the other keys have no limit.
pub async fn get_checkpoint(
    State(server): SharedServer,
    Extension(account): RequestAccount,
) -> ApiResult {
    let anchor = server.require_snapshot()?.finalized.clone();
    let retained_bytes = anchor.state.get_active_count() * RETAINED_BYTES_PER_VALIDATOR;
    let hash_encoding = move |_: &Server| {
        let omitted = anchor.state.get_genesis_key_counts();
        let (encoder, mut hasher, mut length) =
            (AnchorEncoder::new(anchor, omitted), Sha256::new(), 0);
        for part in (0..encoder.get_part_count()).map(|index| encoder.encode_part(index)) {
            hasher.update(&part);
            length += part.len();
        }
        Ok((Arc::new(encoder), Root::new(hasher.finalize().into()), length))
    };
    let (encoder, checksum, length) = Arc::clone(&server).run_long_read_task(hash_encoding).await?;
    let charge = Arc::new(account.charge_output(BUFFER_BYTES + retained_bytes).await?);

    let parts = stream::iter(0..encoder.get_part_count()).then(move |index| {
        let encoder = Arc::clone(&encoder);
        Arc::clone(&server).run_read_task(move |_| Ok(Bytes::from(encoder.encode_part(index))))
    });
    let mut response =
        Encoded { bytes: Bytes::new(), format: Format::Ssz, version: None }.into_response();
    response.headers_mut().insert(CONTENT_LENGTH, length.into());
    *response.body_mut() =
        Body::from_stream(parts.map_ok(move |part| attach_guard(part, Arc::clone(&charge))));
    Ok(([(CHECKSUM_HEADER, checksum.to_string())], response).into_response())
}
