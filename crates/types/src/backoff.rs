//! Exponential backoff with jitter. The caller supplies the time and a seeded generator.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{Rng, RngExt};

use crate::Timestamp;

/// The retry state of one operation. The default value is due at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backoff {
    failure_count: u32,
    retry_at: Timestamp,
}

impl Backoff {
    /// Schedules the next attempt and returns its delay from `now`.
    ///
    /// The nominal delay is `delays.start()` after the first failure, and doubles up to
    /// `delays.end()`. The actual delay is drawn from half to all of the nominal one.
    pub fn record_failure(
        &mut self,
        delays: RangeInclusive<Duration>,
        now: Timestamp,
        random: &mut impl Rng,
    ) -> Duration {
        let factor = 2u32.saturating_pow(self.failure_count);
        let nominal_delay = delays.start().saturating_mul(factor).min(*delays.end());
        let delay = nominal_delay.mul_f64(random.random_range(0.5..=1.0));
        self.failure_count = self.failure_count.saturating_add(1);
        self.retry_at = now + delay;
        delay
    }

    /// Forgets the failures, so that the next attempt is due at once.
    pub fn reset(&mut self) {
        *self = Self::default();
    }

    pub fn is_due(&self, now: Timestamp) -> bool {
        now >= self.retry_at
    }

    pub fn get_retry_time(&self) -> Timestamp {
        self.retry_at
    }

    /// Returns the number of failures since the last `reset`.
    pub fn get_failure_count(&self) -> u32 {
        self.failure_count
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    const DELAYS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(10);

    fn draw_delays(seed: u64) -> Vec<Duration> {
        let (mut backoff, mut random) = (Backoff::default(), StdRng::seed_from_u64(seed));
        (0..100).map(|_| backoff.record_failure(DELAYS, Timestamp::ZERO, &mut random)).collect()
    }

    #[test]
    fn delay_doubles_up_to_the_maximum() {
        let nominal_seconds = [1, 2, 4, 8].into_iter().chain(std::iter::repeat(10));
        for (delay, seconds) in draw_delays(1).into_iter().zip(nominal_seconds) {
            let nominal_delay = Duration::from_secs(seconds);
            assert!((nominal_delay / 2..=nominal_delay).contains(&delay), "{delay:?}");
        }
    }

    #[test]
    fn jitter_depends_only_on_the_seed() {
        assert_eq!(draw_delays(1), draw_delays(1));
        assert_ne!(draw_delays(1), draw_delays(2));
    }

    #[test]
    fn attempt_is_due_after_the_delay_or_a_reset() {
        let (mut backoff, mut random) = (Backoff::default(), StdRng::seed_from_u64(1));
        let now = Timestamp::from_secs(100);
        assert!(backoff.is_due(now));
        let delay = backoff.record_failure(DELAYS, now, &mut random);
        assert!(!backoff.is_due(now + delay / 2) && backoff.is_due(now + delay));
        backoff.reset();
        assert!(backoff.is_due(now) && backoff.get_failure_count() == 0);
    }
}
