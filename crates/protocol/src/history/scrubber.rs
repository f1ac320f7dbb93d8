//! Schedules the reads that find damaged history before a client does.
//!
//! A start reads `START_STEP_COUNT` steps without a pause, from the newest slot backwards, because a crash or a
//! restore is most likely to have damaged recent files. Each epoch then adds a few steps, so a start costs the same
//! at any size of the share.

use cassowary_storage::HistoryReader;
use cassowary_types::Slot;

use super::jobs::Task;
use super::outbox::Outbox;

/// The bytes that one job reads.
pub(super) const SCRUB_STEP_BYTES: usize = 16 * 1024 * 1024;
const START_STEP_COUNT: u32 = 16;
/// With 12 s slots, that is 7.5 GB a day: six times the growth of a node that keeps everything at the reference load.
const STEPS_PER_EPOCH: u32 = 2;

pub(super) struct Scrubber {
    /// The slot from which the pass continues backwards.
    next_slot: Slot,
    due_step_count: u32,
    finished_step_count: u32,
    is_running: bool,
    seed: u64,
}

impl Scrubber {
    pub fn new(seed: u64) -> Self {
        Self {
            next_slot: Slot::MAX,
            due_step_count: START_STEP_COUNT,
            finished_step_count: 0,
            is_running: false,
            seed,
        }
    }

    pub fn request_steps(&mut self) {
        self.due_step_count = self.due_step_count.max(STEPS_PER_EPOCH);
    }

    pub fn poll(&mut self, reader: &HistoryReader, outbox: &mut Outbox) {
        if self.due_step_count > 0
            && !self.is_running
            && reader.get_coverage().get_anchor_header().is_some()
        {
            (self.due_step_count, self.is_running) = (self.due_step_count - 1, true);
            outbox.start_job(Task::Scrub { start_slot: self.next_slot });
        }
    }

    /// `next_slot` is `None` at the end of a pass. The next one waits for `request_steps`.
    pub fn finish_step(&mut self, next_slot: Option<Slot>) {
        (self.next_slot, self.is_running) = (next_slot.unwrap_or(Slot::MAX), false);
        self.finished_step_count = self.finished_step_count.saturating_add(1);
        match next_slot {
            None => (self.due_step_count, self.finished_step_count) = (0, u32::MAX),
            // A node that restarts more often than a pass takes would otherwise never reach its oldest slots.
            Some(slot) if self.finished_step_count == START_STEP_COUNT => {
                self.next_slot = self.seed % (slot + 1)
            }
            Some(_) => {}
        }
    }
}
