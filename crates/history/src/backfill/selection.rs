//! Chooses the next item to request from a peer.

use std::collections::VecDeque;

use rand::{Rng, RngExt};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::inventory::{Inventory, Item, ItemKind, iter_word};
use super::limits::{MAX_PRIORITIZED_ITEMS, MAX_SCANNED_CANDIDATES, RECENT_ITEM_COUNT};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DownloadOrder {
    /// The item that the fewest peers have, so that joiners hold different items to exchange.
    #[default]
    RarestFirst,
    /// The newest item. It makes one contiguous verified range, but joiners all need the same
    /// items from the holders, so a mass join is several times slower. It is off by default; turn
    /// it on for comparison, or for a single joiner. See `journal/swarm.md`.
    NewestFirst,
    /// The same, from the peers that have finished their own download, as without a swarm. It is
    /// the slowest, and exists for comparison. See `journal/swarm.md`.
    HoldersOnly,
}

/// An item's sort key among those of its kind: the number of peers that have it in the high half,
/// and a random number that tends to be lower for recent items in the low half.
type Rank = u64;
const ONE_HOLDER: Rank = 1 << 32;

#[derive(Debug)]
pub(super) struct Selector {
    pub order: DownloadOrder,
    pub random: Xoshiro256PlusPlus,
    pub missing: Inventory,
    /// Items with a request in flight or a response being verified.
    pub requested: Inventory,
    ranks: [Vec<Rank>; ItemKind::ALL.len()],
    /// Newest first.
    pub prioritized: VecDeque<Item>,
}

impl Selector {
    pub fn new(order: DownloadOrder, random: Xoshiro256PlusPlus) -> Self {
        let (missing, requested, ranks, prioritized) = Default::default();
        Self { order, random, missing, requested, ranks, prioritized }
    }

    pub fn set_missing(&mut self, missing: Inventory) {
        for kind in ItemKind::ALL {
            self.extend_ranks(kind, missing[kind].get_end());
        }
        self.prioritized.retain(|item| missing.contains(*item));
        self.missing = missing;
    }

    fn extend_ranks(&mut self, kind: ItemKind, end: u64) {
        let ranks = &mut self.ranks[kind as usize];
        for index in ranks.len() as u64..end {
            // The minimum of these keys is twice as likely to be the newest item as the oldest.
            // A stronger bias makes joiners request the same items from the holders.
            let age = end - index;
            let key = u64::from(self.random.next_u32() >> 1) * (end + age) / end;
            ranks.push(if age <= RECENT_ITEM_COUNT { key / 64 } else { key });
        }
    }

    /// Updates the holder counts for a peer whose inventory changes from `old` to `new`.
    pub fn update_holders(&mut self, old: &Inventory, new: &Inventory) {
        for kind in ItemKind::ALL {
            self.extend_ranks(kind, new[kind].get_end());
            let ranks = &mut self.ranks[kind as usize];
            for index in new[kind].iter_difference(&old[kind]) {
                ranks[index as usize] += ONE_HOLDER;
            }
            for index in old[kind].iter_difference(&new[kind]) {
                ranks[index as usize] -= ONE_HOLDER;
            }
        }
    }

    pub fn prioritize(&mut self, item: Item) {
        if self.missing.contains(item) && !self.prioritized.contains(&item) {
            self.prioritized.truncate(MAX_PRIORITIZED_ITEMS - 1);
            self.prioritized.push_front(item);
        }
    }

    pub fn mark_stored(&mut self, item: Item) {
        self.missing.remove(item);
        self.prioritized.retain(|prioritized| *prioritized != item);
    }

    /// Returns the best missing item of `available` that has not been requested.
    pub fn select_item(&mut self, available: &Inventory) -> Option<Item> {
        let is_candidate =
            |item: &Item| available.contains(*item) && !self.requested.contains(*item);
        if let Some(item) = self.prioritized.iter().copied().rfind(is_candidate) {
            return Some(item);
        }
        let order = self.order;
        // Blocks would share the link with the responses that the history's verification waits for.
        let has_urgent_items = ItemKind::HISTORY
            .into_iter()
            .any(|kind| self.missing[kind].intersects(&available[kind]));
        let kinds =
            ItemKind::ALL.into_iter().filter(|it| *it != ItemKind::Chunk || !has_urgent_items);
        let mut candidates = kinds.filter_map(|kind| {
            let index = self.select_index(kind, available)?;
            Some((self.ranks[kind as usize][index as usize] / ONE_HOLDER, Item { kind, index }))
        });
        let best = match order {
            // Payloads that the swarm has follow all records, which clients need first.
            DownloadOrder::RarestFirst => candidates.min_by_key(|&(holder_count, item)| {
                let is_shared_payload = holder_count > 0 && item.kind == ItemKind::Payloads;
                (is_shared_payload, holder_count, item)
            }),
            DownloadOrder::NewestFirst | DownloadOrder::HoldersOnly => candidates.next(),
        };
        best.map(|(_, item)| item)
    }

    fn select_index(&mut self, kind: ItemKind, available: &Inventory) -> Option<u64> {
        let (available, missing) = (&available[kind], &self.missing[kind]);
        let word_count = available.get_word_count().min(missing.get_word_count());
        let requested = &self.requested[kind];
        let iter_candidates = |index| {
            let word = available.get_word(index) & missing.get_word(index);
            iter_word(index, word & !requested.get_word(index))
        };
        if self.order != DownloadOrder::RarestFirst {
            return (0..word_count).rev().find_map(|index| iter_candidates(index).last());
        }
        let ranks = &self.ranks[kind as usize];
        let first_word = self.random.random_range(0..=word_count);
        let (mut best, mut scanned_count) = (None::<(Rank, u64)>, 0);
        for word_index in (first_word..word_count).chain(0..first_word) {
            for index in iter_candidates(word_index) {
                let rank = ranks[index as usize];
                if best.is_none_or(|(best_rank, _)| rank < best_rank) {
                    best = Some((rank, index));
                }
                scanned_count += 1;
            }
            if scanned_count >= MAX_SCANNED_CANDIDATES {
                break;
            }
        }
        best.map(|(_, index)| index)
    }
}
