//! The node's status, version and configuration.

use std::collections::BTreeMap;

use axum::extract::State;
use axum::http::StatusCode;
use cassowary_types::constants::{
    PTC_SIZE, SLOTS_PER_EPOCH, SLOTS_PER_PERIOD, SYNC_COMMITTEE_SIZE,
};
use cassowary_types::{Epoch, FORK_VERSION};
use serde_json::json;

use super::SharedServer;
use super::rules::{GENESIS_FORK_VERSION, find_rules};
use crate::encoding::{Encoded, encode_data};
use crate::error::{ApiError, ApiResult};
use crate::parameters::QueryString;
use crate::schema::{Genesis, NodeState};

/// Ethereum's forks after Altair. The spec route schedules each for never.
const LATER_FORK_NAMES: [&str; 6] = ["BELLATRIX", "CAPELLA", "DENEB", "ELECTRA", "FULU", "GLOAS"];

pub async fn get_status(State(server): SharedServer) -> Encoded {
    encode_data(server.status.read_status())
}

pub async fn get_version() -> Encoded {
    use std::env::consts::{ARCH, OS};
    encode_data(
        json!({ "version": format!("Cassowary/v{}/{ARCH}-{OS}", env!("CARGO_PKG_VERSION")) }),
    )
}

/// The commit is zero unless `CASSOWARY_COMMIT` names it during the build.
pub async fn get_client_version() -> Encoded {
    let commit = format!("0x{:0<8.8}", option_env!("CASSOWARY_COMMIT").unwrap_or_default());
    let version = concat!("v", env!("CARGO_PKG_VERSION"));
    let client = json!({ "code": "CW", "name": "Cassowary", "version": version, "commit": commit });
    encode_data(json!({ "beacon_node": client }))
}

/// Reports slot 0 as the head until the node has caught up.
pub async fn get_syncing(State(server): SharedServer) -> Encoded {
    let status = server.status.read_status();
    encode_data(json!({
        "head_slot": status.head.map_or(0, |head| head.slot).to_string(),
        "sync_distance": status.get_sync_distance().to_string(),
        "is_syncing": status.readiness.state != NodeState::Synced,
        "is_optimistic": false,
        "el_offline": false,
    }))
}

pub async fn get_health(State(server): SharedServer, query: QueryString) -> ApiResult<StatusCode> {
    let syncing_code =
        query.parse_optional("syncing_status")?.unwrap_or(StatusCode::PARTIAL_CONTENT);
    if !(100..600).contains(&syncing_code.as_u16()) {
        let code = syncing_code.as_u16();
        return Err(ApiError::BadRequest(format!("syncing_status is {code}, expected 100 to 599")));
    }
    let readiness = server.status.read_status().readiness;
    match readiness.state {
        NodeState::Synced => Ok(StatusCode::OK),
        NodeState::WaitingForCheckpoint => Err(ApiError::Syncing),
        // HTTP has no final response with such a code.
        _ if syncing_code.is_informational() => Ok(StatusCode::PARTIAL_CONTENT),
        _ if syncing_code < StatusCode::BAD_REQUEST => Ok(syncing_code),
        _ => Err(ApiError::Unhealthy { code: syncing_code, cause: readiness.description }),
    }
}

pub async fn get_genesis(State(server): SharedServer) -> Encoded {
    encode_data(Genesis {
        genesis_time: server.config.genesis_time,
        genesis_validators_root: server.config.genesis_validators_root,
        genesis_fork_version: GENESIS_FORK_VERSION,
    })
}

pub async fn get_spec(State(server): SharedServer) -> Encoded {
    let config = &server.config;
    let format_version = |version: [u8; 4]| serde_utils::hex::encode(version);
    let entries = [
        ("CONFIG_NAME", "cassowary".into()),
        ("PRESET_BASE", "mainnet".into()),
        ("SIGNATURE_SCHEME", config.signature_scheme.to_string()),
        ("SECONDS_PER_SLOT", config.slot_duration_ms.div_ceil(1000).to_string()),
        ("SLOT_DURATION_MS", config.slot_duration_ms.to_string()),
        ("SLOTS_PER_EPOCH", SLOTS_PER_EPOCH.to_string()),
        ("SLOTS_PER_HISTORICAL_ROOT", SLOTS_PER_PERIOD.to_string()),
        ("EPOCHS_PER_SYNC_COMMITTEE_PERIOD", (SLOTS_PER_PERIOD / SLOTS_PER_EPOCH).to_string()),
        ("SYNC_COMMITTEE_SIZE", SYNC_COMMITTEE_SIZE.to_string()),
        ("MIN_SYNC_COMMITTEE_PARTICIPANTS", "1".into()),
        ("PTC_SIZE", PTC_SIZE.to_string()),
        ("GENESIS_FORK_VERSION", format_version(GENESIS_FORK_VERSION)),
        ("ALTAIR_FORK_VERSION", format_version(FORK_VERSION)),
        ("ALTAIR_FORK_EPOCH", "0".into()),
    ];
    let mut spec: BTreeMap<String, String> =
        entries.into_iter().map(|(key, value)| (key.into(), value)).collect();
    // A node that has not caught up does not know the limit, and clients need the other entries to start.
    if let Some(rules) = find_rules(&server) {
        spec.insert("MAX_PAYLOAD_SIZE".into(), rules.parameters.max_payload_bytes.to_string());
    }
    for (fork_number, name) in (2..).zip(LATER_FORK_NAMES) {
        spec.insert(format!("{name}_FORK_VERSION"), format_version([fork_number, 0, 0, 0]));
        spec.insert(format!("{name}_FORK_EPOCH"), Epoch::MAX.to_string());
    }
    encode_data(spec)
}
