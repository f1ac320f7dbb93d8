//! Binds a keys directory to the network's `genesis_time` and `slot_duration_ms`, which neither the
//! genesis root nor a signature covers. Other values act like a wrong clock: what a majority signs with
//! them cannot be undone, and can halt the network until the real time reaches those slots.

use std::path::Path;

use cassowary_storage::{KeyStore, KeysError};
use cassowary_types::{NetworkConfig, Slot};
use serde::{Deserialize, Serialize};

use crate::NodeError;
use crate::state_file::{read_state_file, write_state_file};

const FILE_NAME: &str = "slot_times.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotTimes {
    genesis_time: u64,
    slot_duration_ms: u64,
}

impl std::fmt::Display for SlotTimes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { genesis_time, slot_duration_ms } = self;
        write!(formatter, "genesis_time = {genesis_time} and slot_duration_ms = {slot_duration_ms}")
    }
}

#[derive(Serialize, Deserialize)]
struct SlotTimesFile {
    #[serde(flatten)]
    times: SlotTimes,
    /// The slot in which the node had last been current when it first started with `times`. They bind
    /// once it has been current in a later one, so that a launch can be moved and a typo corrected.
    initial_slot: Slot,
}

/// Fails if the node has followed the chain with other values than those of `config`, and otherwise
/// records them. `keys` holds the lock of `keys_directory`.
pub fn bind_slot_times(
    keys_directory: &Path,
    keys: &KeyStore,
    config: &NetworkConfig,
) -> Result<(), NodeError> {
    let path = keys_directory.join(FILE_NAME);
    let NetworkConfig { genesis_time, slot_duration_ms, .. } = *config;
    let times = SlotTimes { genesis_time, slot_duration_ms };
    let last_current_slot = keys.get_last_current().map_or(0, |last_current| last_current.slot);
    match read_state_file::<SlotTimesFile>(&path, FORMAT_VERSION) {
        Ok(Some(stored)) if stored.times == times => return Ok(()),
        Ok(Some(stored)) if last_current_slot > stored.initial_slot => {
            return Err(NodeError::SlotTimes { path, found: times, expected: stored.times });
        }
        Ok(_) => {}
        Err(cause) => tracing::warn!(%cause, "cannot read {}; replacing it", path.display()),
    }
    let contents = SlotTimesFile { times, initial_slot: last_current_slot };
    write_state_file(&path, FORMAT_VERSION, &contents)
        .map_err(|cause| KeysError::Write { path, cause }.into())
}
