//! Schedules the reads that find damaged history before a client does: one pass without a pause after
//! the start, and then one step for each finalized checkpoint, so that it needs no timer.

use cassowary_storage::HistoryReader;
use cassowary_types::Slot;

use super::jobs::Task;
use super::outbox::Outbox;

/// The bytes that one job reads.
pub(super) const SCRUB_STEP_BYTES: usize = 16 * 1024 * 1024;

#[derive(Default)]
pub(super) struct Scrubber {
    next_slot: Slot,
    has_finished_first_pass: bool,
    is_step_due: bool,
    is_running: bool,
}

impl Scrubber {
    pub fn request_step(&mut self) {
        self.is_step_due = self.has_finished_first_pass;
    }

    pub fn poll(&mut self, reader: &HistoryReader, outbox: &mut Outbox) {
        let is_due = self.is_step_due || !self.has_finished_first_pass;
        if is_due && !self.is_running && reader.get_coverage().get_anchor_header().is_some() {
            (self.is_step_due, self.is_running) = (false, true);
            outbox.start_job(Task::Scrub { start_slot: self.next_slot });
        }
    }

    /// `next_slot` is `None` at the end of a pass.
    pub fn finish_step(&mut self, next_slot: Option<Slot>) {
        (self.next_slot, self.is_running) = (next_slot.unwrap_or(0), false);
        self.has_finished_first_pass |= next_slot.is_none();
    }
}
