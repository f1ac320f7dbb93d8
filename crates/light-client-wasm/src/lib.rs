//! JavaScript bindings of `cassowary-light-client`. Objects cross as the JSON of the API's `data`
//! fields, and a failed check throws. See `docs/light-client.md`.

use cassowary_light_client::types::{
    BeaconBlockHeader, LightClientFinalityUpdate, LightClientOptimisticUpdate,
    NETWORK_FORMAT_VERSION, NetworkConfig, SignatureScheme, TreeHash, get_period,
};
use cassowary_light_client::{Follower, HistoryRecord, Root, UpdateError, verify_bootstrap};
use serde_json::from_str;
use wasm_bindgen::prelude::*;

#[wasm_bindgen(getter_with_clone)]
pub struct Header {
    pub slot: u64,
    pub root: String,
}

impl From<BeaconBlockHeader> for Header {
    fn from(header: BeaconBlockHeader) -> Self {
        Self { slot: header.slot, root: header.tree_hash_root().to_string() }
    }
}

fn throw_forgery(result: Result<(), UpdateError>) -> Result<(), JsError> {
    result.err().filter(UpdateError::is_forgery).map_or(Ok(()), |error| Err(error.into()))
}

#[wasm_bindgen]
pub struct LightClient {
    follower: Follower,
    signature_scheme: SignatureScheme,
    /// The last one that the caller has passed, valid or not. It shows the server's chain.
    finality_update: Option<LightClientFinalityUpdate>,
}

impl LightClient {
    /// A fork of over a period has its own committee. An invalid signature is therefore ignored if the
    /// server's finality update does not claim the client's committee for `signature_slot`.
    fn check_latest_update(
        &self,
        signature_slot: u64,
        result: Result<(), UpdateError>,
    ) -> Result<(), JsError> {
        let may_be_fork =
            |update| !self.follower.claims_own_committee(update, get_period(signature_slot));
        match result {
            Err(UpdateError::Signature)
                if self.finality_update.as_ref().is_some_and(may_be_fork) =>
            {
                Ok(())
            }
            result => throw_forgery(result),
        }
    }
}

#[wasm_bindgen]
impl LightClient {
    /// `genesis_validators_root` may come from the server. Optimistic updates count once a period or
    /// finality update has proven it.
    #[wasm_bindgen(constructor)]
    pub fn new(
        trusted_root: &str,
        genesis_validators_root: &str,
        bootstrap: &str,
    ) -> Result<Self, JsError> {
        let (trusted_root, bootstrap) = (trusted_root.parse()?, from_str(bootstrap)?);
        let signature_scheme = verify_bootstrap(trusted_root, &bootstrap)?;
        let config = NetworkConfig {
            format_version: NETWORK_FORMAT_VERSION,
            signature_scheme,
            genesis_validators_root: genesis_validators_root.parse()?,
            // `prove_rules` supplies the clock, and no check reads the rest.
            genesis_time: 0,
            slot_duration_ms: 0,
            genesis_block_root: Root::ZERO,
            boot_nodes: Vec::new(),
            schedule: Default::default(),
        };
        let follower = Follower::new(config, trusted_root, bootstrap)?.with_unproven_domain();
        Ok(Self { follower, signature_scheme, finality_update: None })
    }

    /// The scheme that the trusted root proves: `bls` or `stand-in`.
    #[wasm_bindgen(getter, js_name = signatureScheme)]
    pub fn get_signature_scheme(&self) -> String {
        self.signature_scheme.to_string()
    }

    /// Returns the root whose proof `proveRules` needs: the trusted one, and then one in each period.
    #[wasm_bindgen(js_name = getUnprovenRulesRoot)]
    pub fn get_unproven_rules_root(&self) -> Option<String> {
        self.follower.find_unproven_rules().map(|root| root.to_string())
    }

    #[wasm_bindgen(js_name = proveRules)]
    pub fn prove_rules(&mut self, proof: &str) -> Result<(), JsError> {
        Ok(self.follower.prove_rules(&from_str(proof)?)?)
    }

    /// Returns the genesis time in seconds and the slot duration in milliseconds, if the chain commits to them.
    #[wasm_bindgen(js_name = getProvenClock)]
    pub fn get_proven_clock(&self) -> Option<Vec<f64>> {
        let summary = self.follower.get_rules_summary().filter(|it| it.slot_duration_ms != 0)?;
        Some(vec![summary.genesis_time as f64, summary.slot_duration_ms.into()])
    }

    /// Throws beyond the trust period. Call it with `Date.now()` before and after each round of updates.
    #[wasm_bindgen(js_name = renewTrust)]
    pub fn renew_trust(&mut self, time_ms: f64) -> Result<(), JsError> {
        Ok(self.follower.renew_trust(std::time::Duration::from_millis(time_ms as u64))?)
    }

    /// Counts the trust period from `time_ms`. Without it, `renewTrust` refuses a root of chain version 1.
    #[wasm_bindgen(js_name = acceptOldCheckpoint)]
    pub fn accept_old_checkpoint(&mut self, time_ms: f64) {
        self.follower.accept_old_checkpoint(std::time::Duration::from_millis(time_ms as u64));
    }

    #[wasm_bindgen(js_name = getFinalizedHeader)]
    pub fn get_finalized_header(&self) -> Header {
        self.follower.get_finalized_header().into()
    }

    #[wasm_bindgen(js_name = getOptimisticHeader)]
    pub fn get_optimistic_header(&self) -> Header {
        self.follower.get_optimistic_header().into()
    }

    /// Returns the period whose update `processUpdate` needs next, if any.
    #[wasm_bindgen(js_name = getRequiredPeriod)]
    pub fn get_required_period(&self, current_slot: u64) -> Option<u64> {
        self.follower.get_next_required_period(get_period(current_slot))
    }

    /// If the required period stays the same after its update, continue with the later periods for
    /// which this holds.
    #[wasm_bindgen(js_name = hasCommittee)]
    pub fn has_committee(&self, period: u64) -> bool {
        self.follower.has_committee(period)
    }

    /// Returns whether a period's `update` claims another committee, as that of a long fork does.
    #[wasm_bindgen(js_name = hasForeignCommittee)]
    pub fn has_foreign_committee(&self, update: &str) -> Result<bool, JsError> {
        Ok(self.follower.has_foreign_committee(&from_str(update)?))
    }

    #[wasm_bindgen(js_name = processUpdate)]
    pub fn process_update(&mut self, update: &str, current_slot: u64) -> Result<(), JsError> {
        throw_forgery(self.follower.process_update(from_str(update)?, current_slot))
    }

    /// If the update needs a committee that no period's update has supplied, this can return a root.
    /// Pass that root's bootstrap to `offerNextCommittee`, and repeat the call.
    #[wasm_bindgen(js_name = processFinalityUpdate)]
    pub fn process_finality_update(
        &mut self,
        update: &str,
        current_slot: u64,
    ) -> Result<Option<String>, JsError> {
        let update: LightClientFinalityUpdate = from_str(update)?;
        let (header, signature_slot) = (update.finalized_header.beacon, update.signature_slot);
        self.finality_update = Some(update.clone());
        let result = self.follower.process_finality_update(update, current_slot);
        let root =
            result.as_ref().err().and_then(|it| self.follower.find_required_bootstrap(it, &header));
        self.check_latest_update(signature_slot, result).map(|()| root.map(|root| root.to_string()))
    }

    /// Ignores a bootstrap whose committee is not proven to be the next one.
    #[wasm_bindgen(js_name = offerNextCommittee)]
    pub fn offer_next_committee(&mut self, bootstrap: &str) -> Result<(), JsError> {
        self.follower.offer_next_committee(from_str(bootstrap)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = processOptimisticUpdate)]
    pub fn process_optimistic_update(
        &mut self,
        update: &str,
        current_slot: u64,
    ) -> Result<(), JsError> {
        let update: LightClientOptimisticUpdate = from_str(update)?;
        let signature_slot = update.signature_slot;
        let result = self.follower.process_optimistic_update(update, current_slot);
        self.check_latest_update(signature_slot, result)
    }
}

/// Returns the proven fields of `record`, and no others.
#[wasm_bindgen(js_name = verifyRecord)]
pub fn verify_record(record: &str, slot: u64, trusted_root: &str) -> Result<String, JsError> {
    let record: HistoryRecord = from_str(record)?;
    record.verify(slot, trusted_root.parse()?)?;
    Ok(serde_json::to_string(&record)?)
}
