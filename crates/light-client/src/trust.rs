//! How long a follower may extend its trust, and by which clock.

use cassowary_types::{
    BeaconBlockHeader, Epoch, NetworkConfig, RulesProof, RulesSummary, Slot, Timestamp,
    TrustExpired, TrustedState, get_epoch,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrustError {
    #[error("the rules of the trusted root are not proven")]
    Unproven,
    #[error("the branch does not prove the rules of the finalized header")]
    Branch,
    #[error(
        "{0}; give a recent --trusted-root, or --accept-old-checkpoint if the whole network has stopped that long"
    )]
    Expired(TrustExpired),
    #[error(
        "the trusted root has chain version 1, so it proves neither the clock nor a later upgrade; \
         give --network, or --accept-old-checkpoint if the root is known to be recent"
    )]
    UnprovenAge,
}

#[derive(Clone, Debug)]
pub(crate) struct Trust {
    /// Of the newest finalized header whose rules are proven, with its slot.
    pub rules: Option<(Slot, RulesSummary)>,
    /// The epoch of the newest header that was verified within the trust period.
    pub epoch: Epoch,
}

impl Trust {
    pub fn new(trusted_header: &BeaconBlockHeader) -> Self {
        Self { rules: None, epoch: get_epoch(trusted_header.slot) }
    }

    pub fn prove_rules(
        &mut self,
        header: &BeaconBlockHeader,
        proof: &RulesProof,
    ) -> Result<(), TrustError> {
        self.rules =
            Some((header.slot, proof.verify(header.state_root).ok_or(TrustError::Branch)?));
        Ok(())
    }

    /// Returns `config` with the proven genesis time and slot duration, if the chain commits to them.
    pub fn apply_clock(&self, config: NetworkConfig) -> NetworkConfig {
        match self.rules.map(|(_, summary)| summary).filter(|it| it.slot_duration_ms != 0) {
            Some(RulesSummary { genesis_time, slot_duration_ms, .. }) => {
                NetworkConfig { genesis_time, slot_duration_ms: slot_duration_ms.into(), ..config }
            }
            None => config,
        }
    }

    /// Returns the epoch of `now`, or 0 if `config` has no clock.
    pub fn read_epoch(config: &NetworkConfig, now: Timestamp) -> Epoch {
        if config.slot_duration_ms == 0 { 0 } else { get_epoch(config.get_slot_at(now)) }
    }

    /// Moves the trust to `verified_slot`, unless it has expired by `now`.
    pub fn renew(
        &mut self,
        verified_slot: Slot,
        config: &NetworkConfig,
        now: Timestamp,
    ) -> Result<(), TrustError> {
        let (slot, summary) = self.rules.ok_or(TrustError::Unproven)?;
        TrustedState { epoch: get_epoch(slot), summary, ..TrustedState::default() }
            .check_trust(self.epoch, Self::read_epoch(config, now), &config.schedule)
            .map_err(TrustError::Expired)?;
        self.epoch = self.epoch.max(get_epoch(verified_slot));
        Ok(())
    }
}
