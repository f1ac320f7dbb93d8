//! Lists the pooled exits and slashings.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use cassowary_protocol::PoolContents;
use cassowary_types::Encode;
use serde::Serialize;

use super::{RequestAccount, SharedServer};
use crate::Query;
use crate::encoding::{Annotated, Encoded, encode_json};
use crate::error::ApiResult;
use crate::memory::Account;
use crate::negotiation::Format;
use crate::schema::BLOCK_VERSION;
use crate::server::Server;

/// The JSON of an item, in a buffer that doubles as it grows, is at most this many times its SSZ.
const WORKING_BYTES_FACTOR: usize = 6;

async fn list_pool<Item: Encode + Serialize + 'static>(
    server: Arc<Server>,
    account: &Arc<Account>,
    select_items: fn(&PoolContents) -> &Vec<Item>,
    version: Option<&'static str>,
) -> ApiResult<Encoded> {
    server.require_snapshot()?;
    let build_query = |reply| Query::ListPools { reply };
    let pools = server.pools_query.fetch_answer(&server.queries, (), build_query).await?;
    let working_bytes = WORKING_BYTES_FACTOR * select_items(&pools).ssz_bytes_len();
    let encode = move |_: &Server| {
        let answer = Annotated::new(select_items(&pools));
        Ok(match version {
            Some(version) => answer.with_version(version).encode(Format::Json),
            None => encode_json(&answer),
        })
    };
    server.run_large_read_task(account, working_bytes, encode).await
}

pub async fn get_voluntary_exits(
    State(server): SharedServer,
    Extension(account): RequestAccount,
) -> ApiResult<Encoded> {
    list_pool(server, &account, |pools| &pools.voluntary_exits, None).await
}

pub async fn get_proposer_slashings(
    State(server): SharedServer,
    Extension(account): RequestAccount,
) -> ApiResult<Encoded> {
    list_pool(server, &account, |pools| &pools.proposer_slashings, None).await
}

pub async fn get_attester_slashings(
    State(server): SharedServer,
    Extension(account): RequestAccount,
) -> ApiResult<Encoded> {
    list_pool(server, &account, |pools| &pools.attester_slashings, Some(BLOCK_VERSION)).await
}
