//! When a builder bids, and when it checks whether a bid has won.

use cassowary_types::{NetworkConfig, Slot, Timestamp};

/// Twelfths of the previous slot at which the builder bids. The second round covers a head that
/// changed after the first, and a node that missed it.
const BID_TWELFTHS: [u32; 2] = [8, 11];

#[derive(Default)]
pub(super) struct BidSchedule {
    last_round_time: Option<Timestamp>,
}

impl BidSchedule {
    /// Waits for the next round, and returns the slot to bid for.
    pub async fn wait_for_round(
        &mut self,
        config: &NetworkConfig,
        read_time: impl Fn() -> Timestamp,
    ) -> Slot {
        self.wait_for_twelfth(config, BID_TWELFTHS, read_time).await + 1
    }

    /// Waits for the next of the ascending `round_twelfths`, and returns the current slot. It reads the
    /// clock at least once a slot, since the clock can step.
    pub async fn wait_for_twelfth(
        &mut self,
        config: &NetworkConfig,
        round_twelfths: [u32; 2],
        read_time: impl Fn() -> Timestamp,
    ) -> Slot {
        loop {
            let now = read_time();
            let slot = config.get_slot_at(now);
            let times = round_twelfths.map(|twelfths| config.get_slot_time(slot, twelfths));
            let round_time = times.into_iter().rfind(|time| *time <= now);
            if round_time.is_some() && self.last_round_time != round_time {
                self.last_round_time = round_time;
                return slot;
            }
            let next_time = times.into_iter().find(|time| *time > now);
            let wait = next_time.unwrap_or(config.get_slot_start(slot + 1)).saturating_sub(now);
            tokio::time::sleep(wait.min(config.get_slot_duration())).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cassowary_types::{Root, SignatureScheme};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rounds_follow_a_clock_that_steps_back() {
        let config = NetworkConfig {
            format_version: 1,
            signature_scheme: SignatureScheme::StandIn,
            genesis_time: 0,
            slot_duration_ms: 12_000,
            genesis_block_root: Root::ZERO,
            genesis_validators_root: Root::ZERO,
            boot_nodes: Vec::new(),
            schedule: Default::default(),
        };
        let start_time = Instant::now();
        // The clock is an hour ahead for its first 10 s.
        let read_time = || match start_time.elapsed() {
            elapsed if elapsed.as_secs() < 10 => elapsed + Duration::from_secs(3600),
            elapsed => elapsed,
        };
        let mut schedule = BidSchedule::default();
        for expected_round in [(301, 8), (1, 11), (2, 20), (2, 23)] {
            let slot = schedule.wait_for_round(&config, read_time).await;
            assert_eq!((slot, start_time.elapsed().as_secs()), expected_round);
        }
    }
}
