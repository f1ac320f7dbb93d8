//! The API of a node whose stores are not open yet, because it migrates them.

use axum::Router;
use axum::routing::get;
use cassowary_types::{NetworkConfig, SignatureScheme, read_system_time};
use tokio::net::TcpListener;

use crate::encoding::encode_data;
use crate::error::ApiError;
use crate::limits::MAX_REQUEST_MEMORY_BYTES;
use crate::listener::accept_connections;
use crate::memory::MemoryBudget;
use crate::schema::{NodeState, ReadinessStatus, Status};

const MAX_CONNECTION_COUNT: usize = 64;

fn create_status(config: &NetworkConfig) -> Status {
    Status {
        readiness: ReadinessStatus {
            state: NodeState::CatchingUp,
            description: "the node migrates its data directory; the log has the progress".into(),
            wait_reason: Some("chain".into()),
            ..Default::default()
        },
        clock_slot: config.get_slot_at(read_system_time()),
        signature_scheme: config.signature_scheme,
        signatures_forgeable: config.signature_scheme == SignatureScheme::StandIn,
        synced: false,
        view_slot: None,
        view_digest: None,
        head: None,
        justified: None,
        finalized: None,
        stored_finalized: None,
        history: Default::default(),
        validators: Default::default(),
        peer_count: 0,
    }
}

/// Serves the status, and 503 on every other route, until the future is dropped.
pub async fn serve_migration_status(listener: TcpListener, config: NetworkConfig) {
    let get_status = get(async move || encode_data(create_status(&config)));
    let router = Router::new()
        .route("/cassowary/v1/status", get_status)
        .fallback(async || ApiError::Syncing);
    let memory = MemoryBudget::new(MAX_REQUEST_MEMORY_BYTES);
    accept_connections(listener, router, MAX_CONNECTION_COUNT, memory).await;
}
