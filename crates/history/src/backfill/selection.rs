//! Chooses the next piece to request from a peer.

use std::collections::VecDeque;

use rand::{Rng, RngExt};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::inventory::{Inventory, Item, ItemKind, PeerInventory, Piece, iter_word};
use super::limits::{
    MAX_PRIORITIZED_ITEMS, MAX_RANKED_RUNS, MAX_SCANNED_CANDIDATES, RECENT_ITEM_COUNT,
};
use crate::download::Offer;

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
    order: DownloadOrder,
    random: Xoshiro256PlusPlus,
    missing: Inventory,
    /// The missing items that are never deferred.
    urgent: Inventory,
    is_deferring: bool,
    /// Whether only the items that clients need, and those that have begun, are requested.
    pub is_paused: bool,
    ranks: [Vec<Rank>; ItemKind::ALL.len()],
    /// Newest first.
    prioritized: VecDeque<Item>,
    next_pieces: Vec<Piece>,
    are_assemblies_full: bool,
}

impl Selector {
    pub fn new(order: DownloadOrder, random: Xoshiro256PlusPlus) -> Self {
        let (missing, urgent, is_deferring, ranks, prioritized, next_pieces, are_assemblies_full) =
            Default::default();
        Self {
            order,
            random,
            missing,
            urgent,
            is_deferring,
            is_paused: false,
            ranks,
            prioritized,
            next_pieces,
            are_assemblies_full,
        }
    }

    pub fn get_missing(&self) -> &Inventory {
        &self.missing
    }

    pub fn get_urgent(&self) -> &Inventory {
        &self.urgent
    }

    pub fn is_urgent(&self, item: Item) -> bool {
        self.urgent.contains(item)
    }

    pub fn is_needed(&self, piece: &Piece) -> bool {
        match piece.part {
            Some(_) => self.next_pieces.contains(piece),
            None => self.missing.contains(piece.item),
        }
    }

    pub fn set_missing(&mut self, urgent: Inventory, deferred: &Inventory) {
        let mut missing = urgent.clone();
        deferred.iter_difference(&urgent).for_each(|item| missing.insert(item));
        for kind in ItemKind::ALL {
            self.extend_ranks(kind, missing[kind].get_end());
        }
        self.prioritized.retain(|item| missing.contains(*item));
        (self.missing, self.urgent) = (missing, urgent);
    }

    /// Returns whether that is a change.
    pub fn set_deferral(&mut self, is_deferring: bool) -> bool {
        let is_deferring = is_deferring && !self.urgent.is_empty();
        std::mem::replace(&mut self.is_deferring, is_deferring) != is_deferring
    }

    /// Returns whether that is a change.
    pub fn set_next_pieces(&mut self, pieces: Vec<Piece>, are_assemblies_full: bool) -> bool {
        let is_changed =
            (&self.next_pieces, self.are_assemblies_full) != (&pieces, are_assemblies_full);
        (self.next_pieces, self.are_assemblies_full) = (pieces, are_assemblies_full);
        is_changed
    }

    fn extend_ranks(&mut self, kind: ItemKind, end: u64) {
        let ranks = &mut self.ranks[kind as usize];
        let (run_length, mut draw) = (end.div_ceil(MAX_RANKED_RUNS), None);
        for index in ranks.len() as u64..end {
            draw.take_if(|_| index.is_multiple_of(run_length));
            let draw = *draw.get_or_insert_with(|| self.random.next_u32() >> 1);
            // The minimum of these keys is twice as likely to be the newest item as the oldest.
            // A stronger bias makes joiners request the same items from the holders.
            let age = end - index;
            let key = u64::from(draw) * (end + age) / end;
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

    pub fn is_prioritized(&self, item: Item) -> bool {
        self.prioritized.contains(&item)
    }

    pub fn prioritize(&mut self, item: Item) {
        if self.missing.contains(item) && !self.is_prioritized(item) {
            self.prioritized.truncate(MAX_PRIORITIZED_ITEMS - 1);
            self.prioritized.push_front(item);
        }
    }

    pub fn mark_stored(&mut self, item: Item) {
        self.missing.remove(item);
        self.urgent.remove(item);
        self.prioritized.retain(|prioritized| *prioritized != item);
    }

    fn can_begin(&self, kind: ItemKind) -> bool {
        !self.are_assemblies_full || !matches!(kind, ItemKind::Payloads | ItemKind::Blocks)
    }

    /// Returns the best piece for a peer with `claims`.
    pub fn select_piece(&mut self, claims: &PeerInventory, offer: &Offer<Piece>) -> Option<Piece> {
        let is_among = |piece: &Piece, others: &[&Piece]| {
            others.iter().any(|it| *it == piece || (it.item == piece.item && piece.part.is_none()))
        };
        // A 0.5.3 peer sends an item whole, even if some of it has arrived.
        let is_possible = |piece: &Piece| {
            let has_begun = || self.next_pieces.iter().any(|next| next.item == piece.item);
            claims.items.contains(piece.item)
                && !is_among(piece, offer.reserved)
                && if piece.part.is_some() {
                    !claims.is_legacy
                } else {
                    claims.is_legacy || !has_begun()
                }
        };
        let prioritized = self.prioritized.iter().rev().filter(|item| self.can_begin(item.kind));
        let mut prioritized = prioritized.map(|&item| Piece { item, part: None });
        let is_free = |piece: &&Piece| is_possible(piece) && !is_among(piece, offer.slow);
        let first =
            prioritized.find(is_possible).or(self.next_pieces.iter().find(is_free).copied());
        // A second copy costs bytes, so it is only for an idle peer or an item that a client needs.
        let last =
            offer.slow.iter().find(|it| offer.is_idle && self.is_needed(it) && is_possible(it));
        if first.is_some() || self.is_paused {
            return first;
        }
        let begun = self.next_pieces.iter().filter(|_| !claims.is_legacy);
        let excluded = offer.reserved.iter().chain(offer.slow).copied().chain(begun);
        let mut excluded = Vec::from_iter(excluded.map(|piece| piece.item));
        excluded.sort_unstable();
        let item = self.select_item(&claims.items, true, &excluded).or_else(|| {
            (!self.is_deferring).then(|| self.select_item(&claims.items, false, &excluded))?
        });
        item.map(|item| Piece { item, part: None }).or(last.map(|piece| **piece))
    }

    fn select_item(
        &mut self,
        available: &Inventory,
        is_urgent: bool,
        excluded: &[Item],
    ) -> Option<Item> {
        let order = self.order;
        let mut candidates = ItemKind::ALL.into_iter().filter_map(|kind| {
            self.can_begin(kind).then_some(())?;
            let index = self.select_index(kind, available, is_urgent, excluded)?;
            Some((self.ranks[kind as usize][index as usize] / ONE_HOLDER, Item { kind, index }))
        });
        let best = match order {
            // Payloads that the swarm has follow all records, which clients need first.
            DownloadOrder::RarestFirst => candidates.min_by_key(|&(holder_count, item)| {
                (holder_count > 0 && item.kind == ItemKind::Payloads, holder_count, item)
            }),
            DownloadOrder::NewestFirst | DownloadOrder::HoldersOnly => candidates.next(),
        };
        best.map(|(_, item)| item)
    }

    /// `excluded` is sorted.
    fn select_index(
        &mut self,
        kind: ItemKind,
        available: &Inventory,
        is_urgent: bool,
        excluded: &[Item],
    ) -> Option<u64> {
        let missing = if is_urgent { &self.urgent[kind] } else { &self.missing[kind] };
        let word_count = available[kind].get_word_count().min(missing.get_word_count());
        let iter_candidates =
            |index| iter_word(index, available[kind].get_word(index) & missing.get_word(index));
        let is_free = |index: &u64| excluded.binary_search(&Item { kind, index: *index }).is_err();
        if self.order != DownloadOrder::RarestFirst {
            return (0..word_count)
                .rev()
                .find_map(|index| iter_candidates(index).filter(is_free).last());
        }
        let ranks = &self.ranks[kind as usize];
        let first_word = self.random.random_range(0..=word_count);
        let (mut best, mut scanned_count) = (None::<(Rank, u64)>, 0);
        for word_index in (first_word..word_count).chain(0..first_word) {
            for index in iter_candidates(word_index) {
                let rank = ranks[index as usize];
                if best.is_none_or(|(best_rank, _)| rank < best_rank) && is_free(&index) {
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
