//! Divides one resource fairly among the peers that ask for it.
//!
//! The owner queues work with `push` and takes the next item with `pop` whenever it can serve one.
//! It then reports what the item cost:
//!
//! - `charge` is for a resource that is consumed, such as uplink bytes or CPU time. It only decides
//!   the order: the key that has been charged least goes next. A key that is alone gets everything,
//!   and an idle key saves up nothing.
//! - `hold` and `release` are for a resource that is occupied, such as buffer memory. An occupied
//!   resource cannot be taken back, so a key is served only while it holds less than remains free.
//!
//! Identities cost nothing. While an established key waits, all new keys together therefore get at
//! most half of the charges and of the queue, and they always hold as if they were one key.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

/// Whether a peer has done anything that a free identity cannot. The budget's owner decides it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PeerPriority {
    Established,
    #[default]
    New,
}

/// A sum of charges, in units of `2^-FRACTION_BITS` so that a share of a small charge is not zero.
type VirtualTime = u128;
const FRACTION_BITS: u32 = 16;

/// The position of a waiting key: its virtual time, then its arrival number.
type Position = (VirtualTime, u64);

struct Account<Item> {
    priority: PeerPriority,
    position: Position,
    held_amount: usize,
    items: VecDeque<Item>,
    /// The account exists only until `held_amount` is released.
    is_removed: bool,
}

/// The keys of one priority.
struct Group<Key> {
    waiting_keys: BTreeMap<Position, Key>,
    /// The virtual time at which a key that was idle starts.
    key_time: VirtualTime,
    /// Orders this group against the other one.
    group_time: VirtualTime,
    held_amount: usize,
    item_count: usize,
}

/// Queues of `Item`s by `Key`, served in start-time fair order. It keeps one account for each key
/// until `remove`.
pub struct FairBudget<Key, Item> {
    capacity: usize,
    max_item_count: usize,
    accounts: BTreeMap<Key, Account<Item>>,
    /// Indexed by `PeerPriority`.
    groups: [Group<Key>; 2],
    arrival_count: u64,
}

impl<Key: Ord + Copy, Item> FairBudget<Key, Item> {
    /// `pop` returns nothing while `capacity` is held, so the held amount exceeds `capacity` by less
    /// than one item's. Pass `usize::MAX` for a resource that is only charged.
    pub fn new(capacity: usize, max_item_count: usize) -> Self {
        let groups = [(); 2].map(|()| Group {
            waiting_keys: BTreeMap::new(),
            key_time: 0,
            group_time: 0,
            held_amount: 0,
            item_count: 0,
        });
        Self { capacity, max_item_count, accounts: BTreeMap::new(), groups, arrival_count: 0 }
    }

    /// A key is `PeerPriority::New` until this call. Its items and held amount move with it.
    pub fn set_priority(&mut self, key: Key, priority: PeerPriority) {
        self.update_account(key, |account| {
            if account.priority != priority {
                (account.priority, account.position.0) = (priority, 0);
            }
        });
    }

    /// Queues `item` after the other items of `key`. Beyond `max_item_count`, returns an item for the
    /// caller to refuse: the newest of the longest queue in the group that has more items.
    #[must_use]
    pub fn push(&mut self, key: Key, item: Item) -> Option<(Key, Item)> {
        self.update_account(key, |account| account.items.push_back(item));
        if self.count_items() <= self.max_item_count {
            return None;
        }
        let group = self.groups.iter().max_by_key(|group| group.item_count)?;
        let key = *group.waiting_keys.values().max_by_key(|key| self.count_items_of(**key))?;
        Some((key, self.update_account(key, |account| account.items.pop_back())?))
    }

    /// Returns the item that `pop` would take.
    pub fn peek(&self) -> Option<(Key, &Item)> {
        let (_, _, key) = self.select_key(|_, _| true)?;
        Some((key, self.accounts.get(&key)?.items.front()?))
    }

    /// Takes the next item. Call `charge` or `hold` for it before the next `pop`.
    pub fn pop(&mut self) -> Option<(Key, Item)> {
        self.pop_if(|_, _| true)
    }

    /// Like `pop`, but skips keys until `is_ready` accepts one. It gets the key and its held amount.
    /// A skipped key keeps its position.
    pub fn pop_if(&mut self, is_ready: impl FnMut(Key, usize) -> bool) -> Option<(Key, Item)> {
        let (priority, key_time, key) = self.select_key(is_ready)?;
        let group = &mut self.groups[priority as usize];
        group.key_time = group.key_time.max(key_time);
        let group_time = group.group_time;
        self.groups
            .iter_mut()
            .for_each(|group| group.group_time = group.group_time.max(group_time));
        Some((key, self.update_account(key, |account| account.items.pop_front())?))
    }

    /// Records that `key` has consumed `amount`.
    pub fn charge(&mut self, key: Key, amount: usize) {
        let cost = (amount as VirtualTime) << FRACTION_BITS;
        let (priority, is_idle) = self.update_account(key, |account| {
            account.position.0 += cost;
            (account.priority, account.items.is_empty())
        });
        let mut key_counts = self.groups.each_ref().map(|group| group.waiting_keys.len());
        key_counts[priority as usize] += usize::from(is_idle);
        let key_count = key_counts[priority as usize];
        let group_weight = key_count.min(key_counts[PeerPriority::Established as usize]).max(1);
        let group = &mut self.groups[priority as usize];
        // Without this step, keys that are replaced after one item would always be first.
        group.key_time += cost / key_count as VirtualTime;
        group.group_time += cost / group_weight as VirtualTime;
    }

    /// Charges `amount` and counts it against the capacity until `release`.
    pub fn hold(&mut self, key: Key, amount: usize) {
        self.update_account(key, |account| account.held_amount += amount);
        self.charge(key, amount);
    }

    /// Returns `amount` of what `key` holds, also after `remove`.
    pub fn release(&mut self, key: Key, amount: usize) {
        if self.accounts.contains_key(&key) {
            self.update_account(key, |account| {
                account.held_amount = account.held_amount.saturating_sub(amount);
            });
        }
    }

    /// Forgets `key` and returns its items. What it holds stays counted until it is released, so that
    /// a peer gains no capacity by reconnecting.
    pub fn remove(&mut self, key: Key) -> VecDeque<Item> {
        self.update_account(key, |account| {
            account.is_removed = true;
            std::mem::take(&mut account.items)
        })
    }

    pub fn count_items(&self) -> usize {
        self.groups.iter().map(|group| group.item_count).sum()
    }

    pub fn count_items_of(&self, key: Key) -> usize {
        self.accounts.get(&key).map_or(0, |account| account.items.len())
    }

    pub fn get_held_amount(&self) -> usize {
        self.groups.iter().map(|group| group.held_amount).sum()
    }

    fn select_key(
        &self,
        mut is_ready: impl FnMut(Key, usize) -> bool,
    ) -> Option<(PeerPriority, VirtualTime, Key)> {
        let free_amount = self.capacity.saturating_sub(self.get_held_amount());
        let mut priorities = [PeerPriority::Established, PeerPriority::New];
        priorities.sort_by_key(|priority| self.groups[*priority as usize].group_time);
        priorities.into_iter().find_map(|priority| {
            let group = &self.groups[priority as usize];
            let (position, key) = group.waiting_keys.iter().find(|(_, key)| {
                let Some(&Account { held_amount, .. }) = self.accounts.get(key) else {
                    return false;
                };
                let counted_amount =
                    if priority == PeerPriority::New { group.held_amount } else { held_amount };
                counted_amount < free_amount && is_ready(**key, held_amount)
            })?;
            Some((priority, position.0, *key))
        })
    }

    /// Applies `update` to the account of `key`, and keeps the groups' order and sums consistent.
    fn update_account<Output>(
        &mut self,
        key: Key,
        update: impl FnOnce(&mut Account<Item>) -> Output,
    ) -> Output {
        let account = self.accounts.entry(key).or_insert_with(|| Account {
            priority: PeerPriority::New,
            position: (0, 0),
            held_amount: 0,
            items: VecDeque::new(),
            is_removed: false,
        });
        let previous_priority = account.priority;
        let group = &mut self.groups[previous_priority as usize];
        let was_waiting = group.waiting_keys.remove(&account.position).is_some();
        group.held_amount -= account.held_amount;
        group.item_count -= account.items.len();

        let output = update(account);

        let group = &mut self.groups[account.priority as usize];
        group.held_amount += account.held_amount;
        group.item_count += account.items.len();
        if !account.items.is_empty() {
            if !was_waiting || account.priority != previous_priority {
                self.arrival_count += 1;
                account.position = (account.position.0.max(group.key_time), self.arrival_count);
            }
            account.is_removed = false;
            group.waiting_keys.insert(account.position, key);
        } else if account.is_removed && account.held_amount == 0 {
            self.accounts.remove(&key);
        }
        output
    }
}
