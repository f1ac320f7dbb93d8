//! Headers, blocks and envelopes.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::response::IntoResponse;
use cassowary_types::{SignedExecutionPayloadEnvelope, TreeHash};
use serde_json::json;

use super::{RequestAccount, SharedServer};
use crate::block_reader::{BlockLocation, BlockReader};
use crate::encoding::{Annotated, Encoded, encode_json};
use crate::envelope_stream::{stream_envelope, stream_fetched_envelope};
use crate::error::ApiResult;
use crate::limits::MEDIUM_BODY_BYTES;
use crate::negotiation::Accept;
use crate::parameters::{PathText, QueryString, parse_parameter};
use crate::schema::BLOCK_VERSION;
use crate::server::Server;
use crate::streams::ClientAddress;

type RequestAddress = Extension<ClientAddress>;

/// Locates the block `id` and passes it to `read`, as a read task.
async fn read_block_data<T: Send + 'static>(
    server: &Arc<Server>,
    Extension(address): RequestAddress,
    id: &str,
    read: impl Fn(&BlockReader, BlockLocation) -> ApiResult<T> + Clone + Send + 'static,
) -> ApiResult<T> {
    let id = parse_parameter("block_id", id)?;
    server.read_on_demand(address, move |reader| read(reader, reader.locate_block(id)?)).await
}

pub async fn get_headers(
    State(server): SharedServer,
    Extension(address): RequestAddress,
    query: QueryString,
) -> ApiResult<Encoded> {
    let (slot, parent_root) = (query.parse_optional("slot")?, query.parse_optional("parent_root")?);
    let encode = move |reader: &BlockReader| {
        let (headers, finality_flags): (Vec<_>, Vec<_>) =
            reader.search_headers(slot, parent_root)?.into_iter().unzip();
        let is_finalized = !headers.is_empty() && !finality_flags.contains(&false);
        Ok(encode_json(&Annotated::new(headers).with_finality(is_finalized)))
    };
    server.read_on_demand(address, encode).await
}

pub async fn get_header(
    State(server): SharedServer,
    address: RequestAddress,
    PathText(id): PathText,
) -> ApiResult<Encoded> {
    read_block_data(&server, address, &id, |reader, location| {
        let header = reader.read_header(location)?;
        Ok(encode_json(&Annotated::new(header).with_finality(location.is_finalized)))
    })
    .await
}

pub async fn get_root(
    State(server): SharedServer,
    address: RequestAddress,
    PathText(id): PathText,
) -> ApiResult<Encoded> {
    read_block_data(&server, address, &id, |reader, location| {
        let data = json!({ "root": reader.read_outline(location)?.0.tree_hash_root() });
        Ok(encode_json(&Annotated::new(data).with_finality(location.is_finalized)))
    })
    .await
}

pub async fn get_block(
    State(server): SharedServer,
    address: RequestAddress,
    PathText(id): PathText,
    accept: Accept,
) -> ApiResult<Encoded> {
    let format = accept.get_preferred_format();
    read_block_data(&server, address, &id, move |reader, location| {
        let block = reader.read_block(location)?;
        let body = Annotated::new(&*block).with_version(BLOCK_VERSION);
        Ok(body.with_finality(location.is_finalized).encode(format))
    })
    .await
}

pub async fn get_envelope(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    address: RequestAddress,
    PathText(id): PathText,
    accept: Accept,
) -> ApiResult {
    let format = accept.get_preferred_format();
    let locate_envelope =
        |reader: &BlockReader, location| match reader.find_fetched_envelope(location) {
            Some(envelope) => Ok((location, envelope.len(), Some(envelope))),
            None => Ok((location, reader.read_envelope_length(location)?, None)),
        };
    let (location, length, fetched) =
        read_block_data(&server, address, &id, locate_envelope).await?;
    if let Some(envelope) = fetched {
        return stream_fetched_envelope(server, &account, envelope, format).await;
    }
    if length > MEDIUM_BODY_BYTES {
        return stream_envelope(server, address.0, location, format).await;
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
