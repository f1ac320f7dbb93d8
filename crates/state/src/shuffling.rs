//! Slot committees: a seeded Fisher-Yates shuffle, and the cache of its results.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::hash::hash_pair;
use cassowary_types::{Epoch, Root, Slot, ValidatorIndex, iter_set_bits};
use hashlink::LruCache;
use parking_lot::Mutex;

use crate::column::{ChunkTree, Column};
use crate::fields::EpochSeed;
use crate::layout::ListLayout;
use crate::selection::{Purpose, Sampler};
use crate::{BeaconState, MAX_CACHED_SHUFFLING_COUNT, MAX_LIST_LENGTH, Registry};

const COMMITTEE_COUNT: usize = SLOTS_PER_EPOCH as usize;

/// The committees of an epoch, concatenated in slot order. Empty until first used.
type Members = Arc<OnceLock<Vec<ValidatorIndex>>>;

/// Lazily computed values by shuffling. A thread that computes one blocks only those that need the same value.
pub struct ShufflingCache<T>(Mutex<LruCache<CacheKey, Arc<OnceLock<T>>>>);

type CacheKey = (Epoch, Root);

impl<T> Default for ShufflingCache<T> {
    fn default() -> Self {
        Self::with_capacity(MAX_CACHED_SHUFFLING_COUNT)
    }
}

impl<T> ShufflingCache<T> {
    pub(crate) fn with_capacity(shuffling_count: usize) -> Self {
        Self(LruCache::new(shuffling_count).into())
    }

    pub fn get_or_insert(&self, shuffling: &Shuffling) -> Arc<OnceLock<T>> {
        let (key, mut entries) = ((shuffling.epoch, shuffling.id), self.0.lock());
        let value = entries.get(&key).cloned().unwrap_or_default();
        entries.insert(key, value.clone());
        value
    }

    fn contains(&self, id: Root) -> bool {
        self.0.lock().iter().any(|((_, entry_id), _)| *entry_id == id)
    }
}

impl Registry {
    /// Frees the cached committees of the epochs before `epoch`.
    pub fn remove_shufflings_before(&self, epoch: Epoch) {
        self.caches.shufflings.0.lock().retain(|(entry_epoch, _), _| *entry_epoch >= epoch);
    }
}

/// A small handle to an epoch's committees, which regenerates them through the bounded cache.
#[derive(Clone)]
pub struct Shuffling {
    id: Root,
    epoch: Epoch,
    seed: Root,
    /// The active validators are those below it, except the first `exited_count` of `exit_indices`.
    activated_count: usize,
    exit_indices: Column<ValidatorIndex>,
    exited_count: usize,
    registry: Arc<Registry>,
}

impl Shuffling {
    /// `state` may be any descendant of one that has `epoch_seed`.
    pub(crate) fn new(epoch: Epoch, epoch_seed: &EpochSeed, state: &BeaconState) -> Self {
        Self {
            id: hash_pair(epoch_seed.seed, epoch_seed.exits_digest),
            epoch,
            seed: epoch_seed.seed,
            activated_count: state.count_activations_until(epoch),
            exit_indices: state.columns.exit_indices.clone(),
            exited_count: epoch_seed.exited_count as usize,
            registry: state.registry.clone(),
        }
    }

    /// Returns a registry that has the key of every member.
    pub fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    /// Every member has a lower index.
    pub fn get_activated_count(&self) -> usize {
        self.activated_count
    }

    /// Equal identifiers imply equal epochs and committees.
    pub fn get_id(&self) -> Root {
        self.id
    }

    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns whether `get_committee` needs no regeneration.
    pub fn is_cached(&self) -> bool {
        self.registry.caches.shufflings.contains(self.id)
    }

    /// Does not regenerate the committees. Uses only `slot % SLOTS_PER_EPOCH`.
    pub fn get_committee_size(&self, slot: Slot) -> usize {
        self.get_member_range(slot).len()
    }

    /// Uses only `slot % SLOTS_PER_EPOCH`.
    pub fn get_committee(&self, slot: Slot) -> Committee {
        let members = self.registry.caches.shufflings.get_or_insert(self);
        members.get_or_init(|| self.compute_members());
        Committee { members, range: self.get_member_range(slot) }
    }

    /// Returns the work that `get_committee` would do, for another thread. The order of the cache
    /// changes now, and so does not depend on that thread.
    pub(crate) fn create_shuffle_task(self) -> impl FnOnce() + Send {
        let members = self.registry.caches.shufflings.get_or_insert(&self);
        move || _ = members.get_or_init(|| self.compute_members())
    }

    /// Returns the slot offset and committee position of `validator_index`, if it is active.
    pub fn find_assignment(&self, validator_index: ValidatorIndex) -> Option<(Slot, usize)> {
        (0..SLOTS_PER_EPOCH).find_map(|slot| {
            Some((slot, self.get_committee(slot).binary_search(&validator_index).ok()?))
        })
    }

    pub fn get_active_count(&self) -> usize {
        self.activated_count - self.exited_count
    }

    fn get_member_range(&self, slot: Slot) -> Range<usize> {
        let offset = (slot % SLOTS_PER_EPOCH) as usize;
        let get_start =
            |offset: usize| (self.get_active_count() * offset).div_ceil(COMMITTEE_COUNT);
        get_start(offset)..get_start(offset + 1)
    }

    /// Shuffles one slot label per validator and not the indices: the random accesses touch a
    /// quarter of the memory, and distributing by label leaves each committee sorted.
    fn compute_members(&self) -> Vec<ValidatorIndex> {
        metrics::counter!("cassowary_shufflings_computed_total").increment(1);
        let mut labels = vec![0_u8; self.get_active_count()];
        let mut cursors = [0; COMMITTEE_COUNT];
        for (label, cursor) in cursors.iter_mut().enumerate() {
            let range = self.get_member_range(label as Slot);
            *cursor = range.start;
            labels[range].fill(label as u8);
        }
        let mut sampler = Sampler::new(self.seed, Purpose::Shuffling, 0);
        for index in (1..labels.len()).rev() {
            labels.swap(index, sampler.sample_below(index as u64 + 1) as usize);
        }

        let mut active_bits = vec![u8::MAX; self.registry.get_validator_keys().len().div_ceil(8)];
        for index in self.exit_indices.iter().take(self.exited_count) {
            active_bits[index as usize / 8] &= !(1 << (index % 8));
        }
        let active_indices = iter_set_bits(&active_bits).map(|index| index as ValidatorIndex);
        let mut members = vec![0; labels.len()];
        for (label, validator_index) in labels.into_iter().zip(active_indices) {
            let cursor = &mut cursors[usize::from(label) % COMMITTEE_COUNT];
            members[*cursor] = validator_index;
            *cursor += 1;
        }
        members
    }
}

/// A `Shuffling` as a `ShufflingTable` saves it.
#[derive(ssz_derive::Encode, ssz_derive::Decode)]
pub struct ShufflingRecord {
    id: Root,
    epoch: Epoch,
    seed: Root,
    exited_count: u32,
    /// Zero in a record of release 0.5.3, under which every key was activated.
    activated_count: u32,
    queue_index: u64,
}

/// Saves many shufflings, with one exit queue for all that share a branch.
#[derive(Default)]
pub struct ShufflingTable(Vec<Column<ValidatorIndex>>);

impl ShufflingTable {
    /// Newer shufflings must come first to share a queue, since it only grows.
    pub fn encode_shuffling(&mut self, shuffling: &Shuffling) -> ShufflingRecord {
        let &Shuffling { id, epoch, seed, exited_count, ref exit_indices, .. } = shuffling;
        let has_same_exits = |queue: &Column<ValidatorIndex>| {
            let step = Column::<ValidatorIndex>::CHUNK_ITEMS;
            queue.len() >= exited_count
                && (0..exited_count).step_by(step).all(|start| {
                    let [left, right] = [queue, exit_indices]
                        .map(|it| it.get_run(start, step.min(exited_count - start)));
                    std::ptr::eq(&*left, &*right) || left == right
                })
        };
        let queue_index = self.0.iter().position(has_same_exits).unwrap_or_else(|| {
            self.0.push(exit_indices.clone());
            self.0.len() - 1
        }) as u64;
        let (exited_count, activated_count) =
            (exited_count as u32, shuffling.activated_count as u32);
        ShufflingRecord { id, epoch, seed, exited_count, activated_count, queue_index }
    }

    pub fn list_exit_queues(&self) -> Vec<Vec<ValidatorIndex>> {
        self.0.iter().map(|queue| queue.iter().collect()).collect()
    }

    pub fn from_exit_queues(queues: &[Vec<ValidatorIndex>]) -> Self {
        let create_column = |queue: &Vec<ValidatorIndex>| {
            let mut tree =
                ChunkTree::new(ListLayout::for_column::<u32>(MAX_LIST_LENGTH), queue.len());
            tree.fill_chunks(0, bytemuck::cast_slice(queue));
            tree.into()
        };
        Self(queues.iter().map(create_column).collect())
    }

    /// Returns `None` unless `registry` has the key of every member.
    pub fn decode_shuffling(
        &self,
        record: &ShufflingRecord,
        registry: &Arc<Registry>,
    ) -> Option<Shuffling> {
        let &ShufflingRecord { id, epoch, seed, exited_count, activated_count, queue_index } =
            record;
        let key_count = registry.get_validator_keys().len();
        let activated_count =
            if activated_count == 0 { key_count } else { activated_count as usize };
        (activated_count <= key_count).then_some(Shuffling {
            id,
            epoch,
            seed,
            activated_count,
            exit_indices: self.0.get(queue_index as usize)?.clone(),
            exited_count: exited_count as usize,
            registry: registry.clone(),
        })
    }
}

impl std::fmt::Debug for Shuffling {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Shuffling({}:{})", self.id, self.epoch)
    }
}

/// Sorted validator indices. Keeps its epoch's committees in memory.
#[derive(Clone)]
pub struct Committee {
    members: Members,
    range: Range<usize>,
}

impl std::ops::Deref for Committee {
    type Target = [ValidatorIndex];

    fn deref(&self) -> &[ValidatorIndex] {
        &self.members.get().expect("get_committee initializes members")[self.range.clone()]
    }
}

impl std::fmt::Debug for Committee {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Committee({} members)", self.range.len())
    }
}
