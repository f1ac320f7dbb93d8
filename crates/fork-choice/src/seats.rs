//! The PTC seats of live blocks, by epoch. Only the newest blocks' seats affect a head, so the epochs
//! that were written the longest ago are spilled.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cassowary_types::hash::hash_parts;
use cassowary_types::{Epoch, Root};

use crate::positions::PositionSet;
use crate::spill::{EncodedPositions, Spill, SpilledBytes, decode_positions};

/// The PTC votes on one payload.
#[derive(Clone, Default)]
pub(crate) struct Seats {
    /// Indexed by `payload_present`.
    positions: [PositionSet; 2],
    /// The hash of the block root and `positions`; zero if no seat has voted.
    pub hash: Root,
}

impl Seats {
    /// Returns whether any of `seats` is new.
    pub fn insert(&mut self, root: Root, payload_present: bool, seats: &PositionSet) -> bool {
        let held_seats = &mut self.positions[usize::from(payload_present)];
        let is_new = seats.count_difference(held_seats) > 0;
        if is_new {
            held_seats.insert_all(seats);
            let [missing, present] = self.positions.each_ref().map(PositionSet::encode);
            self.hash = hash_parts(&[root.as_slice(), &missing, &present]);
        }
        is_new
    }

    /// Returns the number of seats that voted `payload_present` and not the opposite.
    pub fn count_votes(&self, payload_present: bool) -> usize {
        let opposite_seats = &self.positions[usize::from(!payload_present)];
        self.positions[usize::from(payload_present)].count_difference(opposite_seats)
    }
}

/// The block root, `Seats::hash`, and the seats that voted missing and present.
type SeatsRecord = (Root, Root, EncodedPositions, EncodedPositions);
type EpochSeats = BTreeMap<Root, Seats>;

/// An orphaned block's seats stay until its epoch is pruned. Nothing looks them up.
pub(crate) struct LiveSeats {
    spill: Arc<Spill>,
    resident_epochs: BTreeMap<Epoch, EpochSeats>,
    spilled_epochs: BTreeMap<Epoch, Box<dyn SpilledBytes>>,
    /// Resident epochs, in the order in which they became so.
    spill_queue: VecDeque<Epoch>,
}

impl LiveSeats {
    pub fn new(spill: Arc<Spill>) -> Self {
        let (resident_epochs, spilled_epochs, spill_queue) = Default::default();
        Self { spill, resident_epochs, spilled_epochs, spill_queue }
    }

    pub fn get(&self, epoch: Epoch, root: Root) -> Option<Cow<'_, Seats>> {
        match self.resident_epochs.get(&epoch) {
            Some(seats) => seats.get(&root).map(Cow::Borrowed),
            None => self.read_epoch(epoch).remove(&root).map(Cow::Owned),
        }
    }

    /// Use it instead of `get` for many blocks: each call of either decodes a spilled epoch.
    pub fn get_epoch_seats(&self, epoch: Epoch) -> Cow<'_, EpochSeats> {
        let seats = self.resident_epochs.get(&epoch);
        seats.map_or_else(|| Cow::Owned(self.read_epoch(epoch)), Cow::Borrowed)
    }

    pub fn get_or_insert(&mut self, epoch: Epoch, root: Root) -> &mut Seats {
        let mut loaded_seats = EpochSeats::new();
        if !self.resident_epochs.contains_key(&epoch) {
            loaded_seats = self.read_epoch(epoch);
            self.spilled_epochs.remove(&epoch);
            self.spill_excess_epochs();
            self.spill_queue.push_back(epoch);
        }
        self.resident_epochs.entry(epoch).or_insert(loaded_seats).entry(root).or_default()
    }

    pub fn remove_before(&mut self, first_epoch: Epoch) {
        self.resident_epochs = self.resident_epochs.split_off(&first_epoch);
        self.spilled_epochs = self.spilled_epochs.split_off(&first_epoch);
        self.spill_queue.retain(|epoch| *epoch >= first_epoch);
    }

    fn spill_excess_epochs(&mut self) {
        while self.spill_queue.len() > self.spill.get_resident_epoch_count()
            && let Some(epoch) = self.spill_queue.pop_front()
        {
            let encode_seats = |(root, seats): (&Root, &Seats)| -> SeatsRecord {
                let [missing, present] = seats.positions.each_ref().map(PositionSet::encode);
                (*root, seats.hash, missing, present)
            };
            let records = self.resident_epochs[&epoch].iter().map(encode_seats).collect();
            if let Some(bytes) = self.spill.write(records) {
                self.resident_epochs.remove(&epoch);
                self.spilled_epochs.insert(epoch, bytes);
            }
        }
    }

    fn read_epoch(&self, epoch: Epoch) -> EpochSeats {
        let decode_seats = |(root, hash, missing, present): SeatsRecord| {
            let positions = [missing, present].map(|bytes| decode_positions(&bytes));
            (root, Seats { positions, hash })
        };
        let records = self.spilled_epochs.get(&epoch).map(|bytes| self.spill.read(&**bytes));
        records.into_iter().flatten().map(decode_seats).collect()
    }
}
