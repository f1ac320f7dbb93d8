//! How many fetched blocks one `Node::poll` imports. A block takes from 0.3 ms to a second, depending
//! on the signature scheme, the key cache and the cores, and all other events wait for the step.

use std::time::Duration;

use cassowary_types::Timestamp;

/// Each step can cost a finalization, with its fsyncs, so shorter steps lower the rate.
const TARGET_STEP_TIME: Duration = Duration::from_millis(200);
const MAX_BLOCKS_PER_STEP: usize = 128;

#[derive(Debug)]
pub struct StepSize {
    block_count: usize,
    /// The start of the last step and its new blocks, until its duration is known.
    last_step: Option<(Timestamp, usize)>,
}

impl StepSize {
    pub fn new() -> Self {
        Self { block_count: 1, last_step: None }
    }

    /// Call it in each `poll`. The time since a step's start is taken as its duration.
    pub fn update_block_count(&mut self, now: Timestamp) -> usize {
        if let Some((start_time, new_count)) = self.last_step.take() {
            let duration = now.saturating_sub(start_time);
            let affordable_count =
                (new_count as f64 * TARGET_STEP_TIME.div_duration_f64(duration)) as usize;
            let max_count = self.block_count.max(2 * new_count).min(MAX_BLOCKS_PER_STEP);
            self.block_count = affordable_count.clamp(1, max_count);
        }
        self.block_count
    }

    pub fn record_step(&mut self, start_time: Timestamp, new_count: usize) {
        self.last_step = (new_count > 0).then_some((start_time, new_count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_doubles_up_to_the_target_time_and_shrinks_at_once() {
        let (mut size, mut now) = (StepSize::new(), Timestamp::ZERO);
        let block_counts = [800, 800, 16, 16, 16, 16, 16, 0, 0, 0, 0, 0, 50, 50].map(|block_ms| {
            let block_count = size.update_block_count(now);
            size.record_step(now, block_count);
            now += Duration::from_millis(block_ms * block_count as u64);
            block_count
        });
        assert_eq!(block_counts, [1, 1, 1, 2, 4, 8, 12, 12, 24, 48, 96, 128, 128, 4]);
    }
}
