//! Schedules the reads that find damaged history before a client does.
//!
//! A start reads `START_STEP_COUNT` steps without a pause, from the newest slot backwards, because a crash or a
//! restore is most likely to have damaged recent files. Each epoch then adds a few steps, so a start costs the same
//! at any size of the share. A large store gets as many more as `MAX_PASS_DURATION` needs.

use std::time::Duration;

use cassowary_storage::HistoryReader;
use cassowary_types::Slot;

use super::jobs::Task;
use super::outbox::Outbox;

/// The bytes that one job reads.
pub(super) const SCRUB_STEP_BYTES: usize = 16 * 1024 * 1024;
const START_STEP_COUNT: u32 = 16;
/// With 12 s slots, that is 7.5 GB a day: six times the growth of a node that keeps everything at the reference load.
const STEPS_PER_EPOCH: u32 = 2;
/// For a store of 1 TB, that is 1.7 MB a second.
const MAX_PASS_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

pub(super) struct Scrubber {
    /// The slot from which the pass continues backwards.
    next_slot: Slot,
    due_step_count: u32,
    /// The slots that this epoch's steps have yet to pass, and those of the whole history.
    due_slot_count: u64,
    anchor_slot: Slot,
    /// Each epoch's first step also reads one snapshot or the manifest.
    due_file_index: Option<usize>,
    epoch_count: usize,
    finished_step_count: u32,
    is_running: bool,
    seed: u64,
}

impl Scrubber {
    pub fn new(seed: u64) -> Self {
        Self {
            next_slot: Slot::MAX,
            due_step_count: START_STEP_COUNT,
            due_slot_count: 0,
            anchor_slot: 0,
            due_file_index: None,
            epoch_count: 0,
            finished_step_count: 0,
            is_running: false,
            seed,
        }
    }

    /// Call it once in each `epoch_duration`.
    pub fn request_steps(&mut self, anchor_slot: Slot, epoch_duration: Duration) {
        self.due_step_count = self.due_step_count.max(STEPS_PER_EPOCH);
        if self.due_file_index.is_none() {
            (self.due_file_index, self.epoch_count) =
                (Some(self.epoch_count), self.epoch_count + 1);
        }
        let slot_count = anchor_slot as f64 * epoch_duration.div_duration_f64(MAX_PASS_DURATION);
        (self.due_slot_count, self.anchor_slot) = (slot_count as u64, anchor_slot);
    }

    pub fn poll(&mut self, reader: &HistoryReader, outbox: &mut Outbox) {
        if self.is_step_due() && reader.get_coverage().get_anchor_header().is_some() {
            let file_index = self.due_file_index.take();
            outbox.start_job(Task::Scrub { start_slot: self.start_step(), file_index });
        }
    }

    fn is_step_due(&self) -> bool {
        !self.is_running && (self.due_step_count > 0 || self.due_slot_count > 0)
    }

    fn start_step(&mut self) -> Slot {
        (self.due_step_count, self.is_running) = (self.due_step_count.saturating_sub(1), true);
        self.next_slot
    }

    /// `next_slot` is `None` at the end of a pass. The next one waits for `request_steps`.
    pub fn finish_step(&mut self, next_slot: Option<Slot>) {
        let start_slot = self.next_slot.min(self.anchor_slot);
        self.due_slot_count = next_slot
            .map_or(0, |slot| self.due_slot_count.saturating_sub(start_slot.saturating_sub(slot)));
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

#[cfg(test)]
mod tests {
    use super::*;

    /// K17.
    #[test]
    fn pass_takes_at_most_a_week_and_a_small_store_gets_no_further_steps() {
        let (anchor_slot, epoch_duration) = (1_080_000, Duration::from_secs(384));
        let max_epoch_count = MAX_PASS_DURATION.div_duration_f64(epoch_duration) as u64;
        // A step reads 8 payloads of 2 MB, or the records of 40,000 slots.
        for (slots_per_step, max_step_count) in [(8, 86), (40_000, STEPS_PER_EPOCH)] {
            let mut scrubber = Scrubber::new(0);
            scrubber.start_step();
            scrubber.finish_step(None);
            let has_ended = (0..max_epoch_count).any(|_| {
                scrubber.request_steps(anchor_slot, epoch_duration);
                let (mut step_count, mut has_ended) = (0, false);
                while scrubber.is_step_due() {
                    let next_slot =
                        scrubber.start_step().min(anchor_slot).checked_sub(slots_per_step);
                    scrubber.finish_step(next_slot);
                    (step_count, has_ended) = (step_count + 1, next_slot.is_none());
                }
                assert!(step_count <= max_step_count, "{step_count} steps in one epoch");
                has_ended
            });
            assert!(has_ended, "{slots_per_step} slots a step");
        }
    }
}
