//! Selects the nodes that a history search dials.
//!
//! Any node can advertise history, so hostile nodes can outnumber the honest ones in each kind of
//! record. The dials are therefore split between the kinds, and most go to *sources*: nodes from
//! which a peer says that it has verified history. See `journal/swarm.md`.

use cassowary_types::p2p::{HistoryCoverage, PeerId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{PeerManager, PeerRecord};

/// A coverage, and whether the node must be a source.
type Filter = (HistoryCoverage, bool);

const COMPLETE_SOURCE: Filter = (HistoryCoverage::Complete, true);
const PARTIAL_SOURCE: Filter = (HistoryCoverage::Partial, true);
const COMPLETE: Filter = (HistoryCoverage::Complete, false);
const PARTIAL: Filter = (HistoryCoverage::Partial, false);

/// Each dial draws one row, and takes the first filter in it that a candidate matches.
const FILTER_ORDERS: [&[Filter]; 4] = [
    &[COMPLETE_SOURCE, PARTIAL_SOURCE, PARTIAL, COMPLETE],
    &[PARTIAL_SOURCE, PARTIAL, COMPLETE],
    &[COMPLETE, PARTIAL],
    &[PARTIAL, COMPLETE],
];

/// Removes the next node to dial from `candidates`, which are in random order.
pub(super) fn take_history_candidate(
    candidates: &mut Vec<PeerRecord>,
    random: &mut impl Rng,
) -> Option<PeerRecord> {
    let index = FILTER_ORDERS.choose(random)?.iter().find_map(|(coverage, needs_source)| {
        let is_match =
            |it: &PeerRecord| it.get_history() == *coverage && (it.is_source() || !needs_source);
        candidates.iter().position(is_match)
    })?;
    Some(candidates.swap_remove(index))
}

impl PeerManager {
    /// Records that this node has verified history or a checkpoint piece from `peer`.
    pub fn record_history_source(&mut self, peer: PeerId) {
        self.address_book.mark_verified_source(peer);
    }
}
