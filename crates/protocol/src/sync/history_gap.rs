//! Detects that a peer's chain may be the majority's, while no holder delivers the finalized blocks that lead to it.

use cassowary_history::checkpoint::REFUSAL_TIMEOUT;
use cassowary_types::constants::{SLOTS_PER_EPOCH, SLOTS_PER_PERIOD};
use cassowary_types::p2p::{Refusal, RequestError};
use cassowary_types::{Decode, SignedBeaconBlock, Slot, Timestamp, TreeHash, get_start_slot};

use super::Sync;
use super::claims::is_missing;
use super::fetch_class::{FetchClass, FetchRequest};
use super::fetches::Fetch;
use super::messages::{Body, Leaf};
use super::responses::Failure;
use crate::chain::Chain;
use crate::readiness::find_majority_block;

/// Other peers get this many slot boundaries to deliver the block of a `GapProof`.
const GAP_TIMEOUT_SLOTS: Slot = 2;

/// A signed block from a peer that does not serve its ancestors.
#[derive(Clone, Copy, Debug)]
pub struct GapProof {
    block: Leaf,
    /// Whether over half of this node's sync committee has signed `block`, and not only its proposer.
    has_majority: bool,
    /// The clock's slot since which the node has lacked the peer's proven blocks.
    first_clock_slot: Slot,
}

/// Returns the newest of the encoded `blocks`, if its proposer has signed it.
fn find_proposed_block(chain: &Chain, blocks: &[Body]) -> Option<Leaf> {
    let block = SignedBeaconBlock::from_ssz_bytes(blocks.last()?).ok()?;
    let leaf = Leaf { slot: block.message.slot, root: block.message.tree_hash_root() };
    chain
        .get_registry()
        .is_block_signature_valid(&block, leaf.root, chain.get_config())
        .then_some(leaf)
}

impl Sync {
    /// Returns the slot of a block that this node cannot obtain, and that may be of the majority's chain.
    ///
    /// A block that over half of the sync committee has signed must be over an epoch after `signed_slot`, that of
    /// the newest such imported block, so that a replayed orphan does not count. After a period, the majority's chain can
    /// have another committee, and a minority can have drawn most seats of its own. Any proposer's block therefore
    /// counts a period after `voted_slot`, when over half of the stake last voted for imported blocks.
    pub fn find_unreachable_slot(
        &self,
        chain: &Chain,
        (signed_slot, voted_slot): (Option<Slot>, Option<Slot>),
        clock_slot: Slot,
    ) -> Option<Slot> {
        let is_unreachable = |proof: &GapProof| {
            let justified_slot = get_start_slot(chain.get_snapshot().justified.epoch);
            let get_distance = |slot: Option<Slot>| {
                let majority_slot = justified_slot.max(slot.unwrap_or(0));
                proof.block.slot.min(clock_slot).saturating_sub(majority_slot)
            };
            (proof.has_majority && get_distance(signed_slot) > SLOTS_PER_EPOCH
                || get_distance(voted_slot) > SLOTS_PER_PERIOD)
                && clock_slot.abs_diff(proof.first_clock_slot) >= GAP_TIMEOUT_SLOTS
                && is_missing(proof.block, chain)
        };
        let proofs = self.claims.values().filter_map(|claims| claims.gap_proof);
        proofs.filter(is_unreachable).map(|proof| proof.block.slot).max()
    }

    pub(super) fn is_probe(&self, fetch: &Fetch) -> bool {
        let claims = self.claims.get(&fetch.peer).filter(|_| fetch.class == FetchClass::HeadBlocks);
        claims.is_some_and(|claims| claims.start_search.is_probe(&fetch.subject))
    }

    /// Examines the `blocks` that answer the probe `fetch`. It costs two signature verifications at most.
    pub(super) fn record_gap_proof(
        &mut self,
        fetch: &Fetch,
        blocks: &[Body],
        chain: &Chain,
        now: Timestamp,
    ) {
        let (FetchRequest::Blocks(_), Some(claims)) =
            (&fetch.subject, self.claims.get_mut(&fetch.peer))
        else {
            return;
        };
        let signed_block =
            find_majority_block(chain, blocks).map(|(slot, root)| Leaf { slot, root });
        if let Some(block) = signed_block.or_else(|| find_proposed_block(chain, blocks)) {
            let has_majority = signed_block.is_some();
            let previous = claims.gap_proof.filter(|proof| is_missing(proof.block, chain));
            let first_clock_slot =
                previous.map_or(chain.get_config().get_slot_at(now), |it| it.first_clock_slot);
            claims.gap_proof = Some(GapProof { block, has_majority, first_clock_slot });
        }
    }

    /// Applies the `failure` of `fetch` to its peer's `StartSearch`. Returns whether a probe is due.
    pub(super) fn advance_start_search(
        &mut self,
        fetch: &Fetch,
        failure: &Failure,
        now: Timestamp,
    ) -> bool {
        let is_refused = match failure {
            Failure::Request(RequestError::Refused(refusal)) if *refusal != Refusal::Busy => true,
            Failure::Empty | Failure::BlockNotImported => false,
            _ => return false,
        };
        let is_probe = self.is_probe(fetch);
        let Some(claims) = self.claims.get_mut(&fetch.peer) else { return false };
        match &fetch.subject {
            subject if is_probe => claims.start_search.record_failed_probe(subject, is_refused),
            FetchRequest::FinalizedBlocks(request) if is_refused => {
                let slots = (request.start_slot, get_start_slot(claims.get_finalized_epoch()));
                claims.start_search.begin_search(slots, self.requester.get_slot_duration(), now)
            }
            _ => false,
        }
    }
}

#[derive(Default)]
pub(super) struct HistoryGap {
    /// The refused start slot, with the time of its first refusal or of the last report.
    refusal: Option<(Slot, Timestamp)>,
}

impl HistoryGap {
    /// Returns true once in each `REFUSAL_TIMEOUT` in which peers refuse the same `start_slot`.
    pub fn record_refusal(&mut self, start_slot: Slot, now: Timestamp) -> bool {
        self.refusal.take_if(|(slot, _)| *slot != start_slot);
        let (_, time) = self.refusal.get_or_insert((start_slot, now));
        let is_due = now >= *time + REFUSAL_TIMEOUT;
        if is_due {
            *time = now;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_refusals_of_one_slot_are_reported() {
        let mut gap = HistoryGap::default();
        let reports = [(7, 0), (7, 29), (7, 30), (7, 59), (8, 60), (8, 90)]
            .map(|(slot, seconds)| gap.record_refusal(slot, Timestamp::from_secs(seconds)));
        assert_eq!(reports, [false, false, true, false, false, true]);
    }
}
