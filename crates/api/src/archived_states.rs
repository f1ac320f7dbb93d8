//! Rebuilds old states for requests, one at a time.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use cassowary_state::BeaconState;
use cassowary_storage::{HistoryError, StateArchive};
use cassowary_types::Slot;

use crate::error::{ApiError, ApiResult};
use crate::limits::MAX_STATE_REPLAY_COUNT;
use crate::tasks::{TaskQueue, run_blocking};

pub(crate) struct ArchivedStates {
    archive: Option<Arc<StateArchive>>,
    /// Its own queue, so that explorers delay no other client.
    replays: TaskQueue,
    /// The last result. A request for the same or a slightly later slot starts from it.
    recent: Arc<ArcSwapOption<BeaconState>>,
}

impl ArchivedStates {
    pub fn new(archive: Option<Arc<StateArchive>>) -> Self {
        Self {
            archive,
            replays: TaskQueue::new("state replays", MAX_STATE_REPLAY_COUNT),
            recent: Arc::default(),
        }
    }

    /// `slot` must be finalized.
    pub async fn read_state(
        &self,
        slot: Slot,
        finalized: &Arc<BeaconState>,
    ) -> ApiResult<Arc<BeaconState>> {
        let subject = format!("the state of slot {slot}");
        let Some(archive) = self.archive.clone() else {
            let cause = "only a node with --state-archive serves old states";
            return Err(ApiError::Gone { subject, cause });
        };
        if let Some(state) = self.recent.load_full().filter(|state| state.get_slot() == slot) {
            return Ok(state);
        }
        let permit = self.replays.reserve_task::<Self>().await?;
        let (finalized, recent) = (Arc::clone(finalized), Arc::clone(&self.recent));
        let replay = move || {
            let state = archive.read_state(slot, &finalized, recent.swap(None).as_deref());
            state.map(Arc::new).inspect(|state| recent.store(Some(Arc::clone(state))))
        };
        run_blocking(permit, replay).await?.0.map_err(|error| match error {
            HistoryError::Storage(error) => error.into(),
            _ => {
                ApiError::NotHeld { subject, cause: "its state archive has not reached that slot" }
            }
        })
    }
}
