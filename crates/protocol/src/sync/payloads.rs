//! Which missing payloads to request from one peer. Those that its status implies are all requested.
//! It lacks most of the others, which can be thousands, so each round has a budget for them.

use std::collections::BTreeSet;

use cassowary_types::{Root, Slot, get_start_slot};

use super::limits::*;
use super::messages::{Status, get_short_id};
use crate::chain::{Chain, MissingPayload};

/// What a status says about a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Availability {
    /// It is on the chain of the peer's head, and not listed as missing.
    Implied,
    /// A child builds on it, and it is no older than the status.
    Recent,
    /// A child builds on it. The peer may have received it since it listed it as missing.
    Listed,
    /// It is on a fork that the peer may not hold, or too old for its list.
    Unknown,
}

impl Availability {
    /// Returns how many unavailable payloads of this kind end the requests for it in a round.
    fn get_budget(self) -> usize {
        match self {
            Self::Implied => usize::MAX,
            Self::Listed => MAX_PAYLOADS_PER_REQUEST,
            Self::Recent | Self::Unknown => MAX_UNAVAILABLE_PAYLOADS_PER_ROUND,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The payloads that the peer's status implies, and the needed ones that it lists.
    HeadChain,
    All,
}

#[derive(Debug, Default)]
pub struct PayloadSearch {
    /// The payloads that the peer did not have in this round.
    unavailable_roots: BTreeSet<Root>,
    /// Their number for each `Availability`.
    unavailable_counts: [usize; 4],
    /// The `Unknown` payloads that it did not have in earlier rounds, so that the others get a turn.
    searched_roots: BTreeSet<Root>,
    /// The last selection, which is the request in flight if there is one.
    selection: Vec<(Root, Availability)>,
}

impl PayloadSearch {
    pub fn start_round(&mut self) {
        if self.has_budget(Availability::Unknown)
            || self.searched_roots.len() >= MAX_SEARCHED_PAYLOAD_COUNT
        {
            self.searched_roots.clear();
        }
        self.unavailable_roots.clear();
        self.unavailable_counts = Default::default();
    }

    fn has_budget(&self, availability: Availability) -> bool {
        self.unavailable_counts[availability as usize] < availability.get_budget()
    }

    /// Records that the peer has none of the last selection.
    pub fn record_empty_response(&mut self) {
        for (root, availability) in self.selection.drain(..) {
            self.unavailable_roots.insert(root);
            self.unavailable_counts[availability as usize] += 1;
            if availability == Availability::Unknown {
                self.searched_roots.insert(root);
            }
        }
    }

    /// Returns the next request, without the roots for which `is_requested` holds. Returns `None`
    /// if the round has nothing left, not even among those.
    pub fn select_roots(
        &mut self,
        scope: Scope,
        status: &Status,
        chain: &Chain,
        is_requested: impl Fn(Root) -> bool,
    ) -> Option<Vec<Root>> {
        let classifier = Classifier::new(status, chain);
        let needed = chain.iter_missing_payloads().filter(|payload| payload.is_needed);
        let optional = chain.iter_missing_payloads().rev().filter(|payload| !payload.is_needed);
        let mut candidates = (needed.chain(optional))
            .filter(|payload| !self.unavailable_roots.contains(&payload.root))
            .filter_map(|payload| Some((payload.root, classifier.classify_payload(payload)?)))
            .filter(|(root, availability)| {
                (scope == Scope::All
                    || matches!(availability, Availability::Implied | Availability::Listed))
                    && self.has_budget(*availability)
                    && !(*availability == Availability::Unknown
                        && self.searched_roots.contains(root))
            })
            .peekable();
        candidates.peek()?;
        let candidates = candidates.filter(|(root, _)| !is_requested(*root));
        self.selection = candidates.take(MAX_PAYLOADS_PER_REQUEST).collect();
        Some(self.selection.iter().map(|(root, _)| *root).collect())
    }
}

struct Classifier<'a> {
    status: &'a Status,
    chain: &'a Chain,
    newest_slot: Slot,
    /// The status lists every missing payload after this slot.
    list_start_slot: Slot,
}

impl<'a> Classifier<'a> {
    fn new(status: &'a Status, chain: &'a Chain) -> Self {
        let newest_slot = status.leaves.iter().map(|leaf| leaf.slot).max().unwrap_or(0);
        let list_start_slot = if status.missing_payloads.len() < MAX_STATUS_MISSING_PAYLOAD_COUNT {
            0
        } else {
            let listed_ids = BTreeSet::from_iter(&status.missing_payloads);
            let oldest_listed = (chain.iter_missing_payloads())
                .find(|payload| listed_ids.contains(&get_short_id(payload.root)));
            oldest_listed.map_or(newest_slot, |payload| payload.slot)
        };
        Self { status, chain, newest_slot, list_start_slot }
    }

    /// Returns `None` for a payload that is not worth a request.
    fn classify_payload(&self, payload: MissingPayload) -> Option<Availability> {
        let (status, MissingPayload { root, slot, is_needed }) = (self.status, payload);
        if (slot <= get_start_slot(status.finalized.epoch) && root != status.finalized.root)
            || (slot > self.newest_slot && !is_needed)
        {
            return None;
        }
        let is_listed = status.missing_payloads.contains(&get_short_id(root));
        let is_on_head_chain = || {
            let head = status.leaves.first();
            head.and_then(|head| self.chain.get_ancestor(head.root, slot)) == Some(root)
        };
        if !is_listed && (is_needed || slot >= self.list_start_slot) && is_on_head_chain() {
            Some(Availability::Implied)
        } else if is_needed && slot >= self.newest_slot {
            Some(Availability::Recent)
        } else if is_listed {
            is_needed.then_some(Availability::Listed)
        } else {
            Some(Availability::Unknown)
        }
    }
}
