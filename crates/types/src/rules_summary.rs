//! What a client needs to know of a state's rules, readable from one leaf of the state.
//!
//! Nodes keep the field roots of every checkpoint, but not what lies below them. So that any checkpoint can prove
//! its clock and trust period, they are not hashed, but packed into the spare bytes of `RULES_SUMMARY_FIELD`.

use serde::{Deserialize, Serialize};
use ssz::{Decode, Encode};
use tree_hash::TreeHash;

use crate::constants::{RULES_SUMMARY_FIELD, STATE_FIELD_COUNT};
use crate::merkle::{compute_branch, fold_branch};
use crate::{BeaconBlockHeader, EPOCHS_PER_PERIOD, Epoch, FieldRoots, Root, Rules, SyncAggregate};

const FIELD_DEPTH: usize = STATE_FIELD_COUNT.ilog2() as usize;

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

    /// Returns the last epoch in which trust can be extended from a state with this summary that was current in
    /// `epoch`, or `None` in version 1.
    pub fn get_expiry_epoch(&self, epoch: Epoch) -> Option<Epoch> {
        let first_epoch = epoch.max(u64::from(self.ledger_period) * EPOCHS_PER_PERIOD);
        (self.version != 0).then(|| first_epoch.saturating_add(self.trust_period_epochs.into()))
    }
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
        let branch = compute_branch(field_roots, RULES_SUMMARY_FIELD, FIELD_DEPTH);
        Self { field_root: field_roots[RULES_SUMMARY_FIELD], branch }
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
    use crate::Parameters;
    use crate::merkle::{merkleize, pack_u64};

    #[test]
    fn version_1_keeps_its_field_root_and_never_expires() {
        let summary = RulesSummary::new(&Rules::VERSION_1, 2048);
        assert_eq!([summary.pack(false), summary.pack(true)], [pack_u64(0), pack_u64(1)]);
        assert_eq!(summary.get_expiry_epoch(5), None);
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
        assert_eq!([9, 600].map(|it| summary.get_expiry_epoch(it)), [Some(2563), Some(2651)]);
        proof.field_root[9] ^= 1;
        assert_eq!(proof.verify(state_root), None);
    }
}
