//! The chain's version, parameters and upgrades.

use axum::Extension;
use axum::extract::State;
use cassowary_types::{Epoch, FORK_VERSION, Rules, Schedule};
use serde_json::{Value, json};

use super::SharedServer;
use super::ledger::select_state;
use super::light_client::convert_checkpoint_read;
use crate::encoding::{Encoded, encode_data};
use crate::error::ApiResult;
use crate::parameters::{PathText, QueryString, parse_parameter};
use crate::schema::ChainRules;
use crate::server::Server;
use crate::streams::ClientAddress;

/// Altair's clients expect a version before Altair's, although nothing is signed under it.
pub const GENESIS_FORK_VERSION: [u8; 4] = [0; 4];

fn create_fork(previous_version: [u8; 4], current_version: [u8; 4], epoch: Epoch) -> Value {
    json!({
        "previous_version": serde_utils::hex::encode(previous_version),
        "current_version": serde_utils::hex::encode(current_version),
        "epoch": epoch.to_string(),
    })
}

/// Returns the Beacon API's `Fork` of the upgrade at `upgrade_epoch`, or Altair's for 0.
pub fn describe_fork(schedule: &Schedule, upgrade_epoch: Epoch) -> Value {
    let previous_version = upgrade_epoch.checked_sub(1).map(|it| schedule.get_fork_version(it));
    let current_version = schedule.get_fork_version(upgrade_epoch);
    create_fork(previous_version.unwrap_or(GENESIS_FORK_VERSION), current_version, upgrade_epoch)
}

pub async fn get_fork_schedule(State(server): SharedServer) -> Encoded {
    let schedule = &server.config.schedule;
    let genesis_forks = [GENESIS_FORK_VERSION, FORK_VERSION]
        .map(|version| create_fork(GENESIS_FORK_VERSION, version, 0));
    let upgrades = schedule.get_ids().iter().map(|id| describe_fork(schedule, id.epoch));
    encode_data(Vec::from_iter(genesis_forks.into_iter().chain(upgrades)))
}

/// Returns the rules of the head, unless the node has not caught up.
pub fn find_rules(server: &Server) -> Option<Rules> {
    server.find_snapshot().map(|snapshot| *snapshot.head_state.get_rules())
}

pub async fn get_rules(State(server): SharedServer, query: QueryString) -> ApiResult<Encoded> {
    let (state, schedule) = (select_state(&server, &query).await?.state, &server.config.schedule);
    Ok(encode_data(ChainRules {
        rules: *state.get_rules(),
        trust_period_epochs: state.get_rules_summary().trust_period_epochs.into(),
        upgrades: schedule.get_ids().to_vec(),
    }))
}

pub async fn get_rules_proof(
    State(server): SharedServer,
    Extension(address): Extension<ClientAddress>,
    PathText(root): PathText,
) -> ApiResult<Encoded> {
    let root = parse_parameter("block_root", &root)?;
    let encode = move |server: &Server| {
        Ok(encode_data(convert_checkpoint_read(
            server,
            root,
            address,
            server.history.get_rules_proof(root),
        )?))
    };
    server.run_read_task(encode).await
}
