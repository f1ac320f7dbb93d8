//! The HTTP API and its client. See `docs/api.md`.

mod archived_states;
mod block_id;
mod block_reader;
pub mod client;
mod congestion;
mod connection;
mod context;
mod cors;
mod encoding;
mod envelope_stream;
mod error;
mod event_queue;
mod event_topics;
mod events;
mod idle;
pub mod keymanager;
pub mod limits;
mod listener;
mod memory;
mod migration;
mod monitor;
mod negotiation;
mod on_demand;
mod outdated_builders;
mod parameters;
mod query;
mod request_body;
mod routes;
pub mod schema;
mod server;
mod socket;
mod status;
mod streams;
mod sync_progress;
mod tasks;
mod upload;

pub use block_id::{BlockId, ParseBlockIdError};
pub use context::{ApiContext, ChainStatus, ForkChoiceDump, NodeEvent, Query, ReadRequest};
pub use cors::{AllowedOrigin, ParseOriginError};
pub use event_queue::{EventSender, QueuedEvent, create_event_queue};
pub use migration::serve_migration_status;
pub use monitor::render_duplicate_metrics;
pub use server::serve;
pub use status::StatusReader;
pub use sync_progress::SyncProgress;

/// The response header with the SHA-256 hash of a checkpoint's anchor file.
pub const CHECKSUM_HEADER: &str = "cassowary-checksum";
