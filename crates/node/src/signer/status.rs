//! A signer's status and metrics over HTTP. Both are computed at the request, so a stalled signer shows as such.

use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::Arc;

use arc_swap::ArcSwap;
use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use cassowary_api::render_duplicate_metrics;
use cassowary_api::schema::ValidatorStatus;
use cassowary_protocol::signer::{KeyList, NotSigningReason, SessionStatus, SigningStatus};
use cassowary_types::{Timestamp, read_system_time};
use metrics_exporter_prometheus::PrometheusHandle;
use serde_json::{Value, json};

#[derive(Debug, Default)]
pub struct SignerSnapshot {
    pub signing: SigningStatus,
    pub key_list: Arc<KeyList>,
    pub nodes: Vec<(SocketAddr, SessionStatus)>,
    /// The system time from which the signer counts as stalled.
    pub expiry_time: Timestamp,
}

impl SignerSnapshot {
    fn get_validators(&self) -> ValidatorStatus {
        match read_system_time() < self.expiry_time {
            true => self.signing.into(),
            false => self.signing.stop_all(NotSigningReason::SignerStalled).into(),
        }
    }
}

type Sources = (Arc<ArcSwap<SignerSnapshot>>, PrometheusHandle);

pub fn create_router(snapshot: Arc<ArcSwap<SignerSnapshot>>, metrics: PrometheusHandle) -> Router {
    Router::new()
        .route("/cassowary/v1/status", get(get_status))
        .route("/metrics", get(get_metrics))
        .with_state((snapshot, metrics))
}

async fn get_status(State((snapshot, _)): State<Sources>) -> Json<Value> {
    let snapshot = snapshot.load();
    let describe_node = |(address, status): &(SocketAddr, SessionStatus)| {
        json!({
            "address": address,
            "current": status.is_current,
            "head_slot": status.head_slot.to_string(),
            "same_upgrades": status.has_same_schedule,
        })
    };
    let nodes = Vec::from_iter(snapshot.nodes.iter().map(describe_node));
    Json(json!({"data": {"validators": snapshot.get_validators(), "nodes": nodes}}))
}

async fn get_metrics(State((snapshot, metrics)): State<Sources>) -> String {
    let snapshot = snapshot.load();
    let validators = snapshot.get_validators();
    let count_nodes = |is_counted: fn(&SessionStatus) -> bool| {
        snapshot.nodes.iter().filter(|(_, status)| is_counted(status)).count() as u64
    };
    let reason_label = format!("{{reason=\"{}\"}}", validators.reason.as_deref().unwrap_or("none"));
    let mut text = String::new();
    for (name, labels, value) in [
        ("signer_validators", "", validators.count),
        ("signer_validators_not_signing", &reason_label, validators.not_signing_count),
        ("signer_nodes", "", count_nodes(|_| true)),
        ("signer_current_nodes", "", count_nodes(|status| status.is_current)),
        ("signer_nodes_with_other_upgrades", "", count_nodes(|status| !status.has_same_schedule)),
    ] {
        _ = writeln!(text, "# TYPE cassowary_{name} gauge\ncassowary_{name}{labels} {value}\n");
    }
    text + &render_duplicate_metrics(&snapshot.key_list) + &metrics.render()
}
