//! What a client needs to know of a state's rules, readable from one leaf of the state.
//!
//! Nodes keep the field roots of every checkpoint, but not what lies below them. So that any checkpoint can prove
//! its clock and trust period, they are not hashed, but packed into the spare bytes of `RULES_SUMMARY_FIELD`.

use serde::{Deserialize, Serialize};
use ssz::{Decode, Encode};
use tree_hash::TreeHash;

use crate::constants::{RULES_SUMMARY_FIELD, STATE_FIELD_COUNT};
use crate::merkle::{MerkleTree, fold_branch};
use crate::{
    BeaconBlockHeader, EPOCHS_PER_PERIOD, Epoch, FieldRoots, Parameters, Root, Rules, Schedule,
    SyncAggregate,
};

const FIELD_DEPTH: usize = STATE_FIELD_COUNT.ilog2() as usize;
/// The inputs of `Parameters::get_trust_period_epochs`.
const TRUST_PERIOD_PARAMETERS: [&str; 3] =
    ["withdrawal_delay_epochs", "churn_limit_quotient", "min_churn_increments"];
const MIN_WITHDRAWAL_DELAY_EPOCHS: Epoch = 8;

/// All zero in version 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct RulesSummary {
    pub version: u8,
    /// The period of `Rules::ledger_epoch`.
    pub ledger_period: u16,
    pub trust_period_epochs: u32,
    pub genesis_time: u64,
    pub slot_duration_ms: u32,
    /// The start of the root of the `Rules`.
    pub rules_id: [u8; 12],
}

impl RulesSummary {
    /// `active_increments` is the total weight of the state's epoch.
    pub fn new(rules: &Rules, active_increments: u64) -> Self {
        if !rules.has_ledger() {
            return Self::default();
        }
        let parameters = &rules.parameters;
        // The ranges of the parameters and of the schedule bound each value.
        Self {
            version: rules.version as u8,
            ledger_period: (rules.ledger_epoch / EPOCHS_PER_PERIOD) as u16,
            trust_period_epochs: parameters.get_trust_period_epochs(active_increments) as u32,
            genesis_time: parameters.genesis_time,
            slot_duration_ms: parameters.slot_duration_ms as u32,
            rules_id: rules.tree_hash_root().first_chunk().copied().unwrap_or_default(),
        }
    }

    /// Returns the root of `RULES_SUMMARY_FIELD`, whose first byte is the field of version 1.
    pub fn pack(&self, latest_block_has_period_finality: bool) -> Root {
        Root::from_slice(&(latest_block_has_period_finality, *self).as_ssz_bytes())
    }

    pub fn unpack(field_root: Root) -> Self {
        Self::from_ssz_bytes(&field_root[1..]).expect("any 31 bytes are a summary")
    }

    /// Returns rules before the upgrades of `schedule` whose withdrawal delay is at most the real one, for a state of
    /// `epoch` with this summary. A summary hides the parameters of a genesis that has not kept the defaults.
    fn infer_rules(&self, schedule: &Schedule, epoch: Epoch) -> Rules {
        if self.version == 0 || self.ledger_period > 0 {
            return Rules::VERSION_1;
        }
        let (genesis_time, slot_duration_ms) = (self.genesis_time, self.slot_duration_ms.into());
        let parameters = Parameters { genesis_time, slot_duration_ms, ..Parameters::DEFAULT };
        let mut rules = Rules { version: self.version.into(), ..Rules::create_genesis(parameters) };
        if !self.matches(&schedule.advance_rules(rules, epoch)) {
            rules.parameters.withdrawal_delay_epochs = MIN_WITHDRAWAL_DELAY_EPOCHS;
        }
        rules
    }

    /// Returns whether this is the summary of `rules`, at any stake.
    pub fn matches(&self, rules: &Rules) -> bool {
        self.rules_id == Self::new(rules, 0).rules_id
    }
}

/// A finalized state from which trust is extended.
#[derive(Clone, Copy, Debug, Default)]
pub struct TrustedState {
    pub epoch: Epoch,
    pub summary: RulesSummary,
    /// With `active_increments`, it yields the period after a later upgrade. A client knows neither.
    pub rules: Option<Rules>,
    pub active_increments: u64,
}

impl TrustedState {
    /// Fails if the state, last known to be the newest finalized one in `trusted_epoch`, has expired by `epoch`.
    pub fn check_trust(
        &self,
        trusted_epoch: Epoch,
        epoch: Epoch,
        schedule: &Schedule,
    ) -> Result<(), TrustExpired> {
        let RulesSummary { version, ledger_period, trust_period_epochs, .. } = self.summary;
        let mut ledger_epoch = (version != 0).then(|| u64::from(ledger_period) * EPOCHS_PER_PERIOD);
        let add_period = |ledger_epoch: Epoch, period: Epoch| {
            trusted_epoch.max(ledger_epoch).saturating_add(period)
        };
        let mut expiry_epoch =
            ledger_epoch.map_or(Epoch::MAX, |it| add_period(it, trust_period_epochs.into()));
        // A later upgrade can let stake leave, let it leave faster, or shorten the delay of stake that has left.
        for upgrade in schedule.get_upgrades().iter().filter(|it| it.epoch > self.epoch) {
            let is_changed = |name: &&str| upgrade.parameters.contains_key(*name);
            if ledger_epoch.is_none() || TRUST_PERIOD_PARAMETERS.iter().any(is_changed) {
                let rules =
                    self.rules.unwrap_or_else(|| self.summary.infer_rules(schedule, self.epoch));
                let parameters = schedule.advance_rules(rules, upgrade.epoch).parameters;
                let period = parameters.get_trust_period_epochs(self.active_increments);
                let end_epoch = add_period(*ledger_epoch.get_or_insert(upgrade.epoch), period);
                expiry_epoch = expiry_epoch.min(end_epoch.max(upgrade.epoch));
            }
        }
        match epoch <= expiry_epoch {
            true => Ok(()),
            false => Err(TrustExpired { trusted_epoch, expiry_epoch, epoch }),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the trusted checkpoint is too old: it was current in epoch {trusted_epoch}, its trust period ended with epoch \
     {expiry_epoch}, and the clock is in epoch {epoch}, so validators that have withdrawn could forge its continuation"
)]
pub struct TrustExpired {
    pub trusted_epoch: Epoch,
    pub expiry_epoch: Epoch,
    pub epoch: Epoch,
}

/// Proves the `RulesSummary` of a state of any version.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ssz_derive::Encode,
    ssz_derive::Decode,
)]
pub struct RulesProof {
    pub field_root: Root,
    pub branch: Vec<Root>,
}

impl RulesProof {
    pub fn new(field_roots: &FieldRoots) -> Self {
        Self::from_field_tree(&MerkleTree::new(field_roots, FIELD_DEPTH))
    }

    pub fn from_field_tree(tree: &MerkleTree) -> Self {
        let branch = tree.iter_branch(RULES_SUMMARY_FIELD).collect();
        Self { field_root: tree.get_node(0, RULES_SUMMARY_FIELD), branch }
    }

    /// Returns `None` unless the branch leads to `state_root`.
    pub fn verify(&self, state_root: Root) -> Option<RulesSummary> {
        let is_valid = self.branch.len() == FIELD_DEPTH
            && fold_branch(self.field_root, &self.branch, RULES_SUMMARY_FIELD as u64) == state_root;
        is_valid.then(|| RulesSummary::unpack(self.field_root))
    }
}

/// Proves which rules a sync committee follows.
#[derive(Clone, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct SignedRules {
    pub header: BeaconBlockHeader,
    /// Signs `header`, by the committee of its period.
    pub sync_aggregate: SyncAggregate,
    pub proof: RulesProof,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Upgrade;
    use crate::merkle::{merkleize, pack_u64};

    #[test]
    fn version_1_keeps_its_field_root_and_never_expires() {
        let summary = RulesSummary::new(&Rules::VERSION_1, 2048);
        assert_eq!([summary.pack(false), summary.pack(true)], [pack_u64(0), pack_u64(1)]);
        assert_eq!(
            TrustedState::default().check_trust(5, Epoch::MAX, &Schedule::default()),
            Ok(())
        );
    }

    fn find_expiry(summary: RulesSummary, epoch: Epoch, schedule: &Schedule) -> Epoch {
        let state = TrustedState { epoch, summary, active_increments: 2048, ..Default::default() };
        let expiry = state.check_trust(epoch, Epoch::MAX, schedule).unwrap_err().expiry_epoch;
        assert_eq!(state.check_trust(epoch, expiry, schedule), Ok(()));
        expiry
    }

    #[test]
    fn later_upgrades_start_and_shorten_the_trust_period() {
        let mut upgrades = [256, 512, 1024].map(Upgrade::new);
        let schedule = Schedule::new(upgrades.to_vec()).unwrap();
        assert_eq!(find_expiry(RulesSummary::default(), 3, &schedule), 256 + 2051);
        upgrades[2].parameters.insert("withdrawal_delay_epochs".into(), 100);
        let schedule = Schedule::new(upgrades.to_vec()).unwrap();
        for (epoch, expected) in [(3, 1024), (600, 1024), (1000, 1103), (1024, 1127)] {
            let summary = RulesSummary::new(&schedule.advance_rules(Rules::VERSION_1, epoch), 2048);
            assert_eq!(find_expiry(summary, epoch, &schedule), expected, "epoch {epoch}");
        }
    }

    #[test]
    fn no_parameter_shortens_the_period_of_a_later_state_and_not_that_of_an_earlier_one() {
        const ACTIVE_INCREMENTS: u64 = 1 << 17;
        let mut parameters = Parameters::DEFAULT;
        assert!(
            parameters.set("withdrawal_delay_epochs", MIN_WITHDRAWAL_DELAY_EPOCHS - 1).is_err()
        );
        let changes = Parameters::NAMES.iter().flat_map(|name| [(name, 32), (name, 1 << 20)]);
        for ((name, value), delay) in changes.flat_map(|it| [8, 100, 2048].map(|delay| (it, delay)))
        {
            let parameters = [(name.to_string(), value)].into();
            let Ok(schedule) = Schedule::new(vec![Upgrade { parameters, ..Upgrade::new(256) }])
            else {
                continue;
            };
            let parameters = Parameters { withdrawal_delay_epochs: delay, ..Parameters::DEFAULT };
            let rules = Rules::create_genesis(parameters);
            let periods = [parameters, schedule.advance_rules(rules, 256).parameters]
                .map(|it| it.get_trust_period_epochs(ACTIVE_INCREMENTS));
            let expected = 250 + periods[0].min(periods[1]);
            let summary = RulesSummary::new(&rules, ACTIVE_INCREMENTS);
            let client = TrustedState { epoch: 250, summary, ..Default::default() };
            let node =
                TrustedState { rules: Some(rules), active_increments: ACTIVE_INCREMENTS, ..client };
            let [node_expiry, client_expiry] = [node, client]
                .map(|it| it.check_trust(250, Epoch::MAX, &schedule).unwrap_err().expiry_epoch);
            assert_eq!(node_expiry, expected, "{name}={value}");
            assert!(client_expiry <= expected, "{name}={value}, delay {delay}: {client_expiry}");
            // With the default genesis, a client lacks only the churn term.
            assert!(delay != 2048 || client_expiry + 204 >= expected, "{name}={value}");
        }
    }

    #[test]
    fn proof_yields_the_clock_and_an_expiry_that_counts_from_the_upgrade_at_the_earliest() {
        let parameters =
            Parameters { genesis_time: 1 << 33, slot_duration_ms: 250, ..Parameters::DEFAULT };
        let rules = Rules { ledger_epoch: 512, ..Rules::create_genesis(parameters) };
        let mut field_roots = FieldRoots::default();
        field_roots[RULES_SUMMARY_FIELD] = RulesSummary::new(&rules, 2048).pack(true);
        let mut proof = RulesProof::new(&field_roots);
        let state_root = merkleize(&field_roots, FIELD_DEPTH);
        let summary = proof.verify(state_root).unwrap();
        assert_eq!((summary.genesis_time, summary.slot_duration_ms), (1 << 33, 250));
        assert_eq!([9, 600].map(|it| find_expiry(summary, it, &Schedule::default())), [2563, 2651]);
        proof.field_root[9] ^= 1;
        assert_eq!(proof.verify(state_root), None);
    }
}
