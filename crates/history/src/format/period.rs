//! Period records: a period's sync committee and best light-client update.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use bytes::Bytes;
use cassowary_types::constants::{
    CURRENT_SYNC_COMMITTEE_FIELD, FINALIZED_CHECKPOINT_FIELD, NEXT_SYNC_COMMITTEE_FIELD,
    SLOTS_PER_PERIOD, STATE_FIELD_COUNT,
};
use cassowary_types::hash::hash_pair;
use cassowary_types::merkle::{MerkleTree, fold_branch, pack_u64};
use cassowary_types::{
    BeaconBlockHeader, BlockRecord, Decode, Encode, FixedVector, LightClientHeader,
    LightClientUpdate, Period, Root, Slot, SyncCommittee, SyncData, TreeHash, get_period,
};

use super::{AnchorData, HistoryAnchor, MAX_PERIOD_RECORD_BYTES, VerifyError, require};

/// Asks for the record of `period` whose update has `signature_slot`, or no update if that is 0.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, ssz_derive::Encode, ssz_derive::Decode,
)]
pub struct PeriodRequest {
    pub period: Period,
    pub signature_slot: Slot,
}

/// A period response is the SSZ encoding of this container.
#[derive(Clone, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct PeriodRecord {
    /// `None` only for a period without a block, whose committee may be in no post-state.
    pub sync_committee: Option<SyncCommittee>,
    pub update: Option<LightClientUpdate>,
    /// Present only for a period without a block, which it proves.
    pub preceding_header: Option<BeaconBlockHeader>,
}

/// A period record that passed every check. Only `HistoryAnchor::verify_period` constructs one.
#[derive(Clone, Debug)]
pub struct VerifiedPeriod {
    request: PeriodRequest,
    bytes: Bytes,
}

impl VerifiedPeriod {
    pub fn get_request(&self) -> PeriodRequest {
        self.request
    }

    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// Returns the update for `sync_data`, whose attested block is `attested`. `finalized_header` is
/// the block of `attested.finalized`.
pub fn build_update(
    sync_data: &SyncData,
    attested: &BlockRecord,
    finalized_header: BeaconBlockHeader,
    next_sync_committee: SyncCommittee,
) -> LightClientUpdate {
    let tree = MerkleTree::new(&attested.field_roots, STATE_FIELD_COUNT.ilog2() as usize);
    let epoch_root = pack_u64(attested.finalized.epoch);
    // Until the first finalization a state has a zero root, for which Altair has a zero header.
    let is_root_zero =
        attested.field_roots[FINALIZED_CHECKPOINT_FIELD] == hash_pair(epoch_root, Root::ZERO);
    let finality_branch =
        [epoch_root].into_iter().chain(tree.iter_branch(FINALIZED_CHECKPOINT_FIELD));
    let committee_branch = tree.iter_branch(NEXT_SYNC_COMMITTEE_FIELD);
    LightClientUpdate {
        attested_header: LightClientHeader { beacon: attested.block.message.compute_header() },
        next_sync_committee,
        next_sync_committee_branch: FixedVector::new(committee_branch.collect())
            .unwrap_or_default(),
        finalized_header: LightClientHeader {
            beacon: if is_root_zero { BeaconBlockHeader::default() } else { finalized_header },
        },
        finality_branch: FixedVector::new(finality_branch.collect()).unwrap_or_default(),
        sync_aggregate: sync_data.sync_aggregate.clone(),
        signature_slot: sync_data.signature_slot,
    }
}

impl AnchorData {
    /// Checks the parts of `record` that tie it to this anchor's chain. The update is checked only if
    /// `request` is still the anchor's.
    pub fn verify_period_roots(
        &self,
        request: PeriodRequest,
        record: &PeriodRecord,
    ) -> Result<(), VerifyError> {
        let sync_data = self.get_best_sync_data(request.period).ok_or(VerifyError::StaleRequest)?;
        match (&record.sync_committee, &record.update, &record.preceding_header) {
            (Some(committee), _, None) => self.verify_committee(request.period, committee)?,
            (None, None, Some(header)) => self.verify_empty_period(request.period, header)?,
            _ => {
                return Err(VerifyError::Invalid(
                    "the record needs one of sync_committee and preceding_header",
                ));
            }
        }
        let is_best = |update: &LightClientUpdate| {
            update.attested_header.beacon.tree_hash_root() == sync_data.attested_block_root
                && update.sync_aggregate == sync_data.sync_aggregate
                && update.signature_slot == sync_data.signature_slot
        };
        require(
            request.signature_slot != sync_data.signature_slot
                || record.update.as_ref().is_none_or(is_best),
            "update is not the period's best",
        )
    }

    fn verify_committee(
        &self,
        period: Period,
        committee: &SyncCommittee,
    ) -> Result<(), VerifyError> {
        let expected_root = match self.get_summary(period) {
            Some(summary) => summary.sync_committee_root,
            None => self.get_field_roots()[CURRENT_SYNC_COMMITTEE_FIELD],
        };
        require(committee.tree_hash_root() == expected_root, "sync_committee is not the period's")
    }

    fn verify_empty_period(
        &self,
        period: Period,
        header: &BeaconBlockHeader,
    ) -> Result<(), VerifyError> {
        let root = (0..SLOTS_PER_PERIOD.ilog2())
            .fold(header.tree_hash_root(), |node, _| hash_pair(node, node));
        let summary = self.get_summary(period);
        require(
            get_period(header.slot) < period
                && summary.is_some_and(|summary| summary.block_summary_root == root),
            "preceding_header does not prove a period without a block",
        )
    }
}

impl HistoryAnchor {
    pub fn verify_period(
        &self,
        request: PeriodRequest,
        response: Bytes,
    ) -> Result<VerifiedPeriod, VerifyError> {
        if self.get_period_request(request.period) != Some(request) {
            return Err(VerifyError::StaleRequest);
        }
        require(
            response.len() <= MAX_PERIOD_RECORD_BYTES,
            "the response exceeds MAX_PERIOD_RECORD_BYTES",
        )?;
        let record = PeriodRecord::from_ssz_bytes(&response)?;
        require(record.as_ssz_bytes() == response, "the encoding is not canonical")?;
        require(
            record.update.is_some() == (request.signature_slot != 0),
            "the presence of an update contradicts best_sync_data",
        )?;
        self.get_data().verify_period_roots(request, &record)?;
        record.update.as_ref().map_or(Ok(()), verify_update_branches)?;
        Ok(VerifiedPeriod { request, bytes: response })
    }
}

/// The sync aggregate needs no signature check: it equals the anchor's, which the state transition has checked.
fn verify_update_branches(update: &LightClientUpdate) -> Result<(), VerifyError> {
    let attested_header = &update.attested_header.beacon;
    let is_in_state = |leaf, branch: &[Root], index: usize| {
        fold_branch(leaf, branch, index as u64) == attested_header.state_root
    };
    let committee_root = update.next_sync_committee.tree_hash_root();
    require(
        is_in_state(committee_root, &update.next_sync_committee_branch, NEXT_SYNC_COMMITTEE_FIELD),
        "next_sync_committee is not in the attested state",
    )?;
    let finalized_header = update.finalized_header.beacon;
    let is_zero = finalized_header == BeaconBlockHeader::default();
    let finalized_root = if is_zero { Root::ZERO } else { finalized_header.tree_hash_root() };
    require(
        is_in_state(finalized_root, &update.finality_branch, FINALIZED_CHECKPOINT_FIELD * 2 + 1),
        "finalized_header is not in the attested state",
    )
}
