//! The connector between a Cassowary node and an Ethereum execution client.
//!
//! Cassowary orders payloads and never reads them. [`DerivationRules`] turn them into one execution
//! chain, `machine` makes every decision without I/O, and [`run_engine`] gives it HTTP and files.

mod client;
mod config_file;
mod driver;
mod machine;
mod node;
mod rules;
mod source;
mod store;

use std::path::PathBuf;

pub use alloy_primitives::Address;
use cassowary_types::Root;
pub use client::{CallError, EngineClient};
pub use config_file::EXECUTION_FILE;
pub use driver::{BuildOptions, EngineOptions, run_engine};
pub use rules::{
    DecodedPayload, DerivationRules, ExecutionBlock, ExecutionConfig, ExecutionHead, Fork,
    PayloadContext, RULES_VERSION, SkipReason,
};
pub use store::StoreError;

#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    #[error("cannot use the JWT secret {path}: {cause}")]
    JwtSecret { path: PathBuf, cause: String },
    #[error("cannot use {path}: {cause}")]
    ConfigFile { path: PathBuf, cause: String },
    #[error("cannot use the state directory {path}: {cause}")]
    StateDirectory { path: PathBuf, cause: StoreError },
    #[error(
        "the node is of another network: its genesis time and validators root are {actual:?}, \
         expected {expected:?}"
    )]
    OtherNetwork { actual: (u64, Root), expected: (u64, Root) },
    #[error(
        "the execution genesis permits {0} blobs a block, so one blob transaction in the client's pool \
         would stop all bids; set \"max\": 0 and \"target\": 1 in its blobSchedule"
    )]
    BlobsPermitted(u64),
    #[error(transparent)]
    Client(#[from] CallError),
}
