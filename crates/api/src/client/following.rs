//! Feeds a [`Follower`] with the light-client updates of one node.

use cassowary_light_client::{Follower, TrustError, UpdateError};
use cassowary_types::{
    LightClientFinalityUpdate, Period, Root, RulesProof, Slot, get_period, read_system_time,
};

use super::{ApiClient, ClientError};
use crate::schema::ChainRules;

/// Each has about 55 KB.
const UPDATES_PER_REQUEST: u64 = 8;

#[derive(Debug, thiserror::Error)]
pub enum FollowError {
    #[error(transparent)]
    Request(#[from] ClientError),
    /// The follower cannot advance without a period's update that the node will never serve. After any
    /// other refusal, the node's next latest updates can lead to other requests.
    #[error(transparent)]
    PeriodGone(ClientError),
    /// No honest node sends the update.
    #[error("forged update: {0}")]
    Forgery(UpdateError),
    /// No other node or later attempt helps. Discard what the follower has verified in the failed call.
    #[error(transparent)]
    Expired(TrustError),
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
    /// Returns the unproven rules of the node's head.
    pub async fn get_rules(&self) -> Result<ChainRules, ClientError> {
        self.get_data("/cassowary/v1/rules").await
    }

    pub async fn get_rules_proof(&self, root: Root) -> Result<RulesProof, ClientError> {
        self.get_data(&format!("/cassowary/v1/light_client/rules/{root}")).await
    }

    /// Proves the rules of the follower's finalized header, unless those of its period are known.
    pub async fn prove_rules(&self, follower: &mut Follower) -> Result<(), ClientError> {
        let Some(root) = follower.find_unproven_rules() else { return Ok(()) };
        let proof = self.get_rules_proof(root).await?;
        follower.prove_rules(&proof).map_err(|error| ClientError::Malformed(error.to_string()))
    }

    /// Applies one batch of period updates to `follower`, and the latest updates unless that batch
    /// supplied a committee. Returns whether it did, so that the next call is due at once.
    /// `observe_step` sees the follower after each period update. Fails beyond the trust period.
    pub async fn advance_follower(
        &self,
        follower: &mut Follower,
        clock: FollowClock,
        observe_step: impl FnMut(&Follower),
    ) -> Result<bool, FollowError> {
        if follower.get_rules_summary().is_none() {
            self.prove_rules(follower).await?;
        }
        follower.renew_trust(read_system_time()).map_err(FollowError::Expired)?;
        let result = self.apply_updates(follower, clock, observe_step).await;
        // A node can lack that checkpoint. Withholding it gains a forger nothing, whose chain need have no upgrade.
        if result.is_ok() {
            _ = self.prove_rules(follower).await;
        }
        follower.renew_trust(read_system_time()).map_err(FollowError::Expired)?;
        result
    }

    async fn apply_updates(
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
            Err(FollowError::Request(error @ ClientError::Status { .. })) => Some(error),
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
        let result = self.apply_finality_update(follower, clock, &update).await?;
        // An update that shows the committee of its own signature needs no other evidence.
        if result == Err(UpdateError::Signature)
            && !follower.claims_own_committee(&update, signature_period)
        {
            self.check_invalid_signature(follower, clock, &update, signature_period).await?;
        } else {
            self.check_update(result)?;
        }
        // The latest updates alone lead at most into the next period.
        if signature_period > get_finalized_period(follower) + 1
            && let Some(error) = period_error
        {
            return Err(if error.is_gone() {
                FollowError::PeriodGone(error)
            } else {
                error.into()
            });
        }
        let optimistic_update = self.get_optimistic_update().await?;
        let period = get_period(optimistic_update.signature_slot);
        match follower.process_optimistic_update(optimistic_update, clock.max_signature_slot) {
            Err(UpdateError::Signature) => {
                self.check_invalid_signature(follower, clock, &update, period).await?
            }
            result => self.check_update(result)?,
        }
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
        update: &LightClientFinalityUpdate,
    ) -> Result<Result<(), UpdateError>, ClientError> {
        let mut result = follower.process_finality_update(update.clone(), clock.max_signature_slot);
        if let Err(error) = &result
            && let Some(root) =
                follower.find_required_bootstrap(error, &update.finalized_header.beacon)
        {
            follower.offer_next_committee(self.get_bootstrap(root).await?);
            result = follower.process_finality_update(update.clone(), clock.max_signature_slot);
        }
        Ok(result)
    }

    /// Judges a latest update whose signature of `period` is invalid. It need not show its committee,
    /// a fork of over a period has its own, and a node can change forks between two requests. So a
    /// forgery takes a claim of the follower's committee both before and after an invalid signature,
    /// or an invalid signature both before and after such a claim.
    async fn check_invalid_signature(
        &self,
        follower: &mut Follower,
        clock: FollowClock,
        earlier_update: &LightClientFinalityUpdate,
        period: Period,
    ) -> Result<(), FollowError> {
        self.require_own_committee(follower, period).await?;
        if follower.claims_own_committee(earlier_update, period) {
            return Err(FollowError::Forgery(UpdateError::Signature));
        }
        let update = self.get_finality_update().await?;
        self.check_update(follower.process_finality_update(update, clock.max_signature_slot))?;
        let update = self.get_optimistic_update().await?;
        self.check_update(follower.process_optimistic_update(update, clock.max_signature_slot))
    }

    /// Fails unless the node now claims the follower's committee of `period`, in that period's
    /// update or, if it supplies none, in its finality update.
    async fn require_own_committee(
        &self,
        follower: &Follower,
        period: Period,
    ) -> Result<(), FollowError> {
        let cause = match self.get_updates(period, 1).await.as_deref() {
            Ok([update, ..]) if follower.has_foreign_committee(update) => {
                return self.check_update(Err(UpdateError::ForeignCommittee));
            }
            Ok([_, ..]) => return Ok(()),
            Ok([]) => "the list is empty".into(),
            Err(error) => error.to_string(),
        };
        match self.get_finality_update().await {
            Ok(update) if follower.claims_own_committee(&update, period) => Ok(()),
            _ => Err(FollowError::Request(ClientError::Malformed(format!(
                "{}, by a forgery or a fork; the request that tells which failed: {cause}",
                UpdateError::Signature
            )))),
        }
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
