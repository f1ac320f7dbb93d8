//! What is known about the payload of a block that is not live yet: whether it is stored, and how
//! the PTC voted.

use std::collections::{HashMap, VecDeque};

use cassowary_types::Root;

use crate::limits::MAX_UNKNOWN_PAYLOAD_ROOTS;
use crate::seats::Seats;

#[derive(Default)]
pub(crate) struct PayloadRecord {
    pub is_stored: bool,
    pub seats: Seats,
    is_in_unknown_queue: bool,
}

#[derive(Default)]
pub(crate) struct EarlyPayloads {
    records: HashMap<Root, PayloadRecord>,
    /// Roots that had no imported block when their record was created, oldest first.
    unknown_roots: VecDeque<Root>,
}

impl EarlyPayloads {
    pub fn get_record_count(&self) -> usize {
        self.records.len()
    }

    pub fn get(&self, root: Root) -> Option<&PayloadRecord> {
        self.records.get(&root)
    }

    pub fn get_or_insert(&mut self, root: Root) -> &mut PayloadRecord {
        self.records.entry(root).or_default()
    }

    /// Queues `root`, whose block is not held. Returns the oldest root if the queue overflows.
    pub fn enqueue_unknown(&mut self, root: Root) -> Option<Root> {
        let record = self.records.get_mut(&root)?;
        if !std::mem::replace(&mut record.is_in_unknown_queue, true) {
            self.unknown_roots.push_back(root);
        }
        let is_overfull = self.unknown_roots.len() > MAX_UNKNOWN_PAYLOAD_ROOTS;
        self.unknown_roots.pop_front_if(|_| is_overfull)
    }

    pub fn remove(&mut self, root: Root) -> Option<PayloadRecord> {
        // A long sync without payloads leaves a large table behind.
        self.records.shrink_to((self.records.len() * 4).max(MAX_UNKNOWN_PAYLOAD_ROOTS));
        self.records.remove(&root)
    }
}
