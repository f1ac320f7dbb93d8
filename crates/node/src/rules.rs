//! The two files by which a start checks its schedule and its trust period. See `docs/upgrading.md`.

use std::path::PathBuf;
use std::sync::Arc;

use arc_swap::ArcSwap;
use cassowary_api::ChainStatus;
use cassowary_protocol::check_finalized_rules;
use cassowary_storage::ChainStore;
use cassowary_types::{Checkpoint, Epoch, SCHEDULE_FILE, Schedule};
use serde::{Deserialize, Serialize};

use crate::state_file::{read_state_file, write_state_file};
use crate::{NodeError, NodeOptions, write_file_atomically};

const TRUST_FILE: &str = "trust.json";
const TRUST_FORMAT_VERSION: u32 = 1;

/// Refuses a schedule that changes anything at or before `floor`, unless the finalized block of `store` confirms it.
/// Returns the first epoch in which it differs from the record in the keys directory.
pub(crate) fn check_schedule(
    options: &NodeOptions,
    store: Option<&ChainStore>,
    floor: Option<Checkpoint>,
) -> Result<Option<Epoch>, NodeError> {
    let confirmed_epoch =
        store.map_or(Ok(None), |it| check_finalized_rules(&options.config, it))?;
    let (schedule, path) = (&options.config.schedule, options.keys_directory.join(SCHEDULE_FILE));
    let Some(epoch) = schedule.find_first_difference(Schedule::load(&path)?.get_ids()) else {
        return Ok(None);
    };
    let finalized_epoch = floor.map_or(0, |it| it.epoch);
    // The finalized block shows which rules the node has followed, whatever the record says.
    if epoch <= finalized_epoch && confirmed_epoch < Some(epoch) {
        return Err(NodeError::ScheduleChange { epoch, finalized_epoch, path });
    }
    Ok(Some(epoch))
}

/// Records a schedule that passes `check_schedule`. The record is in the keys directory, because the floor outlives the
/// data directory.
pub(crate) fn adopt_schedule(
    options: &NodeOptions,
    store: &ChainStore,
    floor: Option<Checkpoint>,
) -> Result<(), NodeError> {
    let Some(epoch) = check_schedule(options, Some(store), floor)? else { return Ok(()) };
    tracing::info!(first_changed_epoch = epoch, "adopting a changed upgrades.toml");
    let (schedule, path) = (&options.config.schedule, options.keys_directory.join(SCHEDULE_FILE));
    Ok(write_file_atomically(&path, schedule.to_string().as_bytes())?)
}

#[derive(Serialize, Deserialize)]
struct TrustRecord {
    last_current_epoch: Epoch,
}

/// Returns `StartOptions::trusted_epoch` for a start in `epoch`.
pub(crate) fn read_trusted_epoch(options: &NodeOptions, epoch: Epoch) -> Epoch {
    if options.accepts_old_checkpoint {
        tracing::warn!("--accept-old-checkpoint: this start trusts its checkpoint at any age");
        return epoch;
    }
    let path = options.data_directory.join(TRUST_FILE);
    let record = read_state_file::<TrustRecord>(&path, TRUST_FORMAT_VERSION)
        .inspect_err(|error| tracing::warn!(%error, "ignoring {}", path.display()));
    record.ok().flatten().map_or(0, |record| record.last_current_epoch)
}

/// Records each new `ChainStatus::voted_epoch`. Runs until it is dropped.
pub(crate) async fn record_trust(
    options: &NodeOptions,
    chain_status: Arc<ArcSwap<ChainStatus>>,
) -> std::convert::Infallible {
    let mut recorded_epoch = None;
    loop {
        tokio::time::sleep(options.config.get_slot_duration()).await;
        let voted_epoch = chain_status.load().voted_epoch;
        if let Some(epoch) = voted_epoch.filter(|_| voted_epoch > recorded_epoch) {
            recorded_epoch = voted_epoch;
            let path = options.data_directory.join(TRUST_FILE);
            _ = tokio::task::spawn_blocking(move || write_trust_record(path, epoch)).await;
        }
    }
}

fn write_trust_record(path: PathBuf, last_current_epoch: Epoch) {
    let record = TrustRecord { last_current_epoch };
    if let Err(error) = write_state_file(&path, TRUST_FORMAT_VERSION, &record) {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
}
