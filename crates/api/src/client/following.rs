//! Feeds a [`Follower`] with the light-client updates of one node.

use cassowary_light_client::{Follower, UpdateError};
use cassowary_types::{LightClientFinalityUpdate, Period, Slot, get_period};

use super::{ApiClient, ClientError};

/// Each has about 55 KB.
const UPDATES_PER_REQUEST: u64 = 8;

#[derive(Debug, thiserror::Error)]
pub enum FollowError {
    #[error(transparent)]
    Request(#[from] ClientError),
    /// No honest node sends the update.
    #[error("forged update: {0}")]
    Forgery(UpdateError),
}

/// The caller's clock.
#[derive(Clone, Copy)]
pub struct FollowClock {
    /// Selects the periods to request.
    pub current_slot: Slot,
    /// An update with a later `signature_slot` is ignored.
    pub max_signature_slot: Slot,
}

impl ApiClient {
    /// Applies one batch of period updates to `follower`, and the latest updates unless that batch
    /// supplied a committee. Returns whether it did, so that the next call is due at once.
    /// `observe_step` sees the follower after each period update.
    pub async fn advance_follower(
        &self,
        follower: &mut Follower,
        clock: FollowClock,
        mut observe_step: impl FnMut(&Follower),
    ) -> Result<bool, FollowError> {
        let period_error = match self.apply_period_updates(follower, clock, &mut observe_step).await
        {
            Ok(true) => return Ok(true),
            Ok(false) => None,
            // A node without history may lack a period's update, and still have the latest ones.
            Err(error @ FollowError::Request(ClientError::Status { .. })) => Some(error),
            Err(error) => return Err(error),
        };
        let update = self.get_finality_update().await?;
        let signature_period = get_period(update.signature_slot);
        if signature_period > get_period(clock.current_slot) {
            // The caller's clock is slow, and has selected too few periods.
            let clock = FollowClock { current_slot: update.signature_slot, ..clock };
            match self.apply_period_updates(follower, clock, observe_step).await {
                Ok(false) | Err(FollowError::Request(ClientError::Status { .. })) => {}
                result => return result,
            }
        }
        self.apply_finality_update(follower, clock, update).await?;
        // The latest updates alone lead at most into the next period.
        if signature_period > get_finalized_period(follower) + 1
            && let Some(error) = period_error
        {
            return Err(error);
        }
        let update = self.get_optimistic_update().await?;
        let signature_slot = update.signature_slot;
        let result = follower.process_optimistic_update(update, clock.max_signature_slot);
        self.check_latest_update(follower, signature_slot, result).await?;
        Ok(false)
    }

    /// Returns whether the follower has learnt another finalized committee.
    async fn apply_period_updates(
        &self,
        follower: &mut Follower,
        clock: FollowClock,
        mut observe_step: impl FnMut(&Follower),
    ) -> Result<bool, FollowError> {
        let current_period = get_period(clock.current_slot);
        let Some(period) = follower.get_next_required_period(current_period) else {
            return Ok(false);
        };
        let mut start = period;
        // An update without finality in its period supplies a committee that can be orphaned, so each
        // call starts from the finalized ones.
        loop {
            // A node refuses a whole range for one period that it lacks, which is often the current one.
            let mut count = current_period.saturating_sub(start).clamp(1, UPDATES_PER_REQUEST);
            let updates = match self.get_updates(start, count).await {
                Err(ClientError::Status { .. }) if count > 1 => {
                    count = 1;
                    self.get_updates(start, count).await?
                }
                result => result?,
            };
            for update in updates.into_iter().take(count as usize) {
                self.check_update(follower.process_update(update, clock.max_signature_slot))?;
                observe_step(follower);
            }
            start += count;
            let has_advanced = follower.get_next_required_period(current_period) != Some(period);
            if has_advanced || start > current_period || !follower.has_committee(start) {
                return Ok(has_advanced);
            }
        }
    }

    /// If no period update has supplied the committee that signed `update`, takes it from the
    /// bootstrap of the update's finalized block.
    async fn apply_finality_update(
        &self,
        follower: &mut Follower,
        clock: FollowClock,
        update: LightClientFinalityUpdate,
    ) -> Result<(), FollowError> {
        let (finalized_header, signature_slot) =
            (update.finalized_header.beacon, update.signature_slot);
        let mut result = follower.process_finality_update(update.clone(), clock.max_signature_slot);
        if let Err(error) = &result
            && let Some(root) = follower.find_required_bootstrap(error, &finalized_header)
        {
            follower.offer_next_committee(self.get_bootstrap(root).await?);
            result = follower.process_finality_update(update, clock.max_signature_slot);
        }
        self.check_latest_update(follower, signature_slot, result).await
    }

    /// The latest updates need not show the committee that signed them, and a fork of over a period has
    /// its own. An invalid signature is therefore a forgery only if the node claims the follower's.
    async fn check_latest_update(
        &self,
        follower: &Follower,
        signature_slot: Slot,
        mut result: Result<(), UpdateError>,
    ) -> Result<(), FollowError> {
        if result == Err(UpdateError::Signature) {
            let updates = self.get_updates(get_period(signature_slot), 1).await.map_err(|error| {
                let cause = UpdateError::Signature;
                ClientError::Malformed(format!("{cause}, by a forgery or a fork; the request that tells which failed: {error}"))
            })?;
            if updates.first().is_some_and(|update| follower.has_foreign_committee(update)) {
                result = Err(UpdateError::ForeignCommittee);
            }
        }
        self.check_update(result)
    }

    fn check_update(&self, result: Result<(), UpdateError>) -> Result<(), FollowError> {
        match result {
            Err(error) if error.is_forgery() => return Err(FollowError::Forgery(error)),
            // The node's other updates are of that chain too, and would look like forgeries.
            Err(error @ UpdateError::ForeignCommittee) => {
                return Err(ClientError::Malformed(error.to_string()).into());
            }
            Ok(()) | Err(UpdateError::Stale) => {}
            Err(error) => tracing::warn!(node = self.get_url(), %error, "cannot use an update"),
        }
        Ok(())
    }
}

fn get_finalized_period(follower: &Follower) -> Period {
    get_period(follower.get_finalized_header().slot)
}
