//! Headers, blocks and envelopes.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::response::IntoResponse;
use cassowary_types::SignedExecutionPayloadEnvelope;
use serde_json::json;

use super::{RequestAccount, SharedServer};
use crate::block_reader::{BlockLocation, BlockReader};
use crate::encoding::{Annotated, Encoded, encode_json};
use crate::envelope_stream::stream_envelope;
use crate::error::ApiResult;
use crate::limits::MEDIUM_BODY_BYTES;
use crate::negotiation::Accept;
use crate::parameters::{PathText, QueryString, parse_parameter};
use crate::schema::BLOCK_VERSION;
use crate::server::Server;

/// Locates the block `id` and passes it to `encode`, as a read task.
async fn serve_block_data(
    server: Arc<Server>,
    id: &str,
    encode: impl FnOnce(&BlockReader, BlockLocation) -> ApiResult<Encoded> + Send + 'static,
) -> ApiResult<Encoded> {
    let id = parse_parameter("block_id", id)?;
    let task = move |server: &Server| {
        let reader = BlockReader::new(server);
        encode(&reader, reader.locate_block(id)?)
    };
    server.run_read_task(task).await
}

pub async fn get_headers(State(server): SharedServer, query: QueryString) -> ApiResult<Encoded> {
    let (slot, parent_root) = (query.parse_optional("slot")?, query.parse_optional("parent_root")?);
    let encode = move |server: &Server| {
        let (headers, finality_flags): (Vec<_>, Vec<_>) =
            BlockReader::new(server).search_headers(slot, parent_root)?.into_iter().unzip();
        let is_finalized = !headers.is_empty() && !finality_flags.contains(&false);
        Ok(encode_json(&Annotated::new(headers).with_finality(is_finalized)))
    };
    server.run_read_task(encode).await
}

pub async fn get_header(State(server): SharedServer, PathText(id): PathText) -> ApiResult<Encoded> {
    serve_block_data(server, &id, |reader, location| {
        let header = reader.read_header(location)?;
        Ok(encode_json(&Annotated::new(header).with_finality(location.is_finalized)))
    })
    .await
}

pub async fn get_root(State(server): SharedServer, PathText(id): PathText) -> ApiResult<Encoded> {
    serve_block_data(server, &id, |reader, location| {
        let data = json!({ "root": reader.read_header(location)?.root });
        Ok(encode_json(&Annotated::new(data).with_finality(location.is_finalized)))
    })
    .await
}

pub async fn get_block(
    State(server): SharedServer,
    PathText(id): PathText,
    accept: Accept,
) -> ApiResult<Encoded> {
    serve_block_data(server, &id, move |reader, location| {
        let block = reader.read_block(location)?;
        let body = Annotated::new(&*block).with_version(BLOCK_VERSION);
        Ok(body.with_finality(location.is_finalized).encode(accept.get_preferred_format()))
    })
    .await
}

pub async fn get_envelope(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    PathText(id): PathText,
    accept: Accept,
) -> ApiResult {
    let (id, format) = (parse_parameter("block_id", &id)?, accept.get_preferred_format());
    let locate_envelope = move |server: &Server| {
        let reader = BlockReader::new(server);
        let location = reader.locate_block(id)?;
        Ok((location, reader.read_envelope_length(location)?))
    };
    let (location, length) = Arc::clone(&server).run_read_task(locate_envelope).await?;
    if length > MEDIUM_BODY_BYTES {
        return stream_envelope(server, &account, location, format, length).await;
    }
    let encode = move |server: &Server| {
        let (envelope, is_finalized) = BlockReader::new(server).read_envelope(location)?;
        let body = Annotated::new(&envelope).with_version(BLOCK_VERSION);
        Ok(body
            .with_finality(is_finalized)
            .encode_with(format, SignedExecutionPayloadEnvelope::encode))
    };
    Ok(server.run_read_task(encode).await?.into_response())
}
