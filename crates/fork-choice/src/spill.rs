//! Storage outside memory for the votes that only pruning or a late message can need again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cassowary_types::{Decode, Encode, Root, Slot};

use crate::limits::{
    FOLD_CLUSTER_FANOUT, HORIZON_STEP_EPOCHS, MAX_EXPIRED_GROUPS_PER_SLOT, MAX_RESIDENT_EPOCHS,
};
use crate::positions::PositionSet;
use crate::{Committee, FoldKey, ForkChoiceError};

/// Holds byte strings outside fork choice. It never affects a result.
pub trait SpillStore: Send + Sync {
    /// Returns `None` if `bytes` cannot be stored. Fork choice then keeps them in memory.
    fn write(&self, bytes: &[u8]) -> Option<Box<dyn SpilledBytes>>;
    /// Writes or removes the folded data of `key`. A summary is valid only together with the data of its time.
    fn set_fold(&self, key: FoldKey, bytes: Option<Vec<u8>>);
    /// Returns what [`Self::set_fold`] has written.
    fn get_fold(&self, key: FoldKey) -> Option<Vec<u8>>;
    /// Removes the folded data of every key.
    fn remove_folds(&self);
}

/// A byte string in a [`SpillStore`]. Dropping the handle frees it.
pub trait SpilledBytes: Send + Sync {
    /// Returns exactly the written bytes, or `None`, after which every head selection fails.
    fn read(&self) -> Option<Vec<u8>>;
}

/// Where fork choice spills, and how much it keeps in memory first.
#[derive(Clone)]
pub struct SpillOptions {
    /// Receives the spilled data.
    pub store: Arc<dyn SpillStore>,
    /// See [`MAX_RESIDENT_EPOCHS`].
    pub resident_epoch_count: usize,
    /// See [`HORIZON_STEP_EPOCHS`].
    pub horizon_step_epochs: u64,
    /// See [`FOLD_CLUSTER_FANOUT`].
    pub cluster_fanout: usize,
}

impl SpillOptions {
    /// Returns the options with the node's limits.
    pub fn new(store: Arc<dyn SpillStore>) -> Self {
        Self {
            store,
            resident_epoch_count: MAX_RESIDENT_EPOCHS,
            horizon_step_epochs: HORIZON_STEP_EPOCHS,
            cluster_fanout: FOLD_CLUSTER_FANOUT,
        }
    }
}

/// Shared by the parts of one fork choice. Without options, nothing is spilled.
#[derive(Default)]
pub(crate) struct Spill {
    options: Option<SpillOptions>,
    has_failed_read: AtomicBool,
}

impl Spill {
    pub fn new(options: Option<SpillOptions>) -> Self {
        Self { options, has_failed_read: AtomicBool::new(false) }
    }

    pub fn get_resident_epoch_count(&self) -> usize {
        self.options.as_ref().map_or(usize::MAX, |options| options.resident_epoch_count)
    }

    pub fn get_expired_group_limit(&self) -> usize {
        if self.options.is_some() { MAX_EXPIRED_GROUPS_PER_SLOT } else { usize::MAX }
    }

    pub fn get_horizon_step_epochs(&self) -> u64 {
        self.options.as_ref().map_or(u64::MAX, |options| options.horizon_step_epochs.max(1))
    }

    pub fn get_cluster_fanout(&self) -> usize {
        self.options.as_ref().map_or(0, |options| options.cluster_fanout).max(2)
    }

    pub fn get_store(&self) -> &dyn SpillStore {
        &*self.options.as_ref().expect("folding needs spill options").store
    }

    pub fn write<T: Encode>(&self, records: Vec<T>) -> Option<Box<dyn SpilledBytes>> {
        self.options.as_ref()?.store.write(&records.as_ssz_bytes())
    }

    /// Returns no records if the read fails, which `check_reads` then reports.
    pub fn read<T: Decode>(&self, bytes: &dyn SpilledBytes) -> Vec<T> {
        let records = bytes.read().and_then(|bytes| Vec::from_ssz_bytes(&bytes).ok());
        self.has_failed_read.fetch_or(records.is_none(), Ordering::Relaxed);
        records.unwrap_or_default()
    }

    pub fn check_reads(&self) -> Result<(), ForkChoiceError> {
        match self.has_failed_read.load(Ordering::Relaxed) {
            true => Err(ForkChoiceError::SpillUnreadable),
            false => Ok(()),
        }
    }
}

/// The result of [`PositionSet::encode`].
pub(crate) type EncodedPositions = Vec<u8>;

pub(crate) fn decode_positions(bytes: &[u8]) -> PositionSet {
    let Some((first_word, rest)) = bytes.split_first_chunk() else { return PositionSet::default() };
    let words = rest.get(size_of::<u64>()..).unwrap_or_default();
    PositionSet::from_bytes(u64::from_le_bytes(*first_word) as usize * 64, words)
}

/// The committee handles of spilled votes: one for each ID, if it can derive those of other slots.
#[derive(Default)]
pub(crate) struct CommitteeTable(Vec<Arc<dyn Committee>>);

impl CommitteeTable {
    /// Returns the index from which [`Self::get`] yields `committee`, which is of `slot`.
    pub fn insert(&mut self, id: Root, slot: Slot, committee: &Arc<dyn Committee>) -> u32 {
        let is_source = |other: &Arc<dyn Committee>| {
            other.get_id() == id && other.derive_for_slot(slot).is_some()
        };
        self.0.iter().rposition(is_source).unwrap_or_else(|| {
            self.0.reserve_exact(1);
            self.0.push(committee.clone());
            self.0.len() - 1
        }) as u32
    }

    pub fn get(&self, index: u32, slot: Slot) -> Arc<dyn Committee> {
        let committee = &self.0[index as usize];
        committee.derive_for_slot(slot).unwrap_or_else(|| committee.clone())
    }
}

/// Spilled records with the committees that they refer to.
pub(crate) struct SpilledVotes {
    pub bytes: Box<dyn SpilledBytes>,
    pub committees: CommitteeTable,
}
