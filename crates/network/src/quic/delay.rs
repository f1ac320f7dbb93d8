//! Measures one connection's queueing delay, without the time that packets spend in either host.

use std::time::{Duration, Instant};

use super::hints::{PacketTimes, TICK, count_ticks};

#[derive(Clone, Copy, Debug)]
pub struct DelaySample {
    pub sent_at: Instant,
    /// The round trip above the connection's minimum, an upper bound of any one queue's delay.
    pub max_delay: Duration,
    /// The part of it on the way to the peer.
    pub outbound_delay: Duration,
}

#[derive(Default)]
pub struct DelayMeter {
    /// Of the last packet from the peer.
    pub arrival_ticks: u16,
    /// That packet's arrival time minus its send time by the peer's clock.
    transit_ticks: u16,
    /// The time from the peer's last received packet to that one.
    pub peer_delay: Duration,
    /// The round trip and the `transit_ticks` of packets that meet no queue.
    minima: Option<(Duration, u16)>,
}

impl DelayMeter {
    pub fn record_arrival(&mut self, times: Option<PacketTimes>, arrival_ticks: u16) {
        self.arrival_ticks = arrival_ticks;
        let Some(times) = times else { return };
        self.transit_ticks = arrival_ticks.wrapping_sub(times.send_ticks);
        self.peer_delay = TICK * times.send_ticks.wrapping_sub(times.arrival_ticks).into();
    }

    /// Returns the time that the last packet from the peer has spent in queues on its way.
    pub fn get_inbound_delay(&self) -> Duration {
        let min_transit_ticks = self.minima.map_or(self.transit_ticks, |(_, ticks)| ticks);
        TICK * (self.transit_ticks.wrapping_sub(min_transit_ticks) as i16).max(0) as u32
    }

    /// The last packet arrived at `now`, and acknowledges up to the one that was sent at `sent_at`.
    /// `min_elapsed` is the shortest time to an acknowledgement so far, also in the handshake.
    pub fn measure_delay(
        &mut self,
        sent_at: Instant,
        min_elapsed: Duration,
        now: Instant,
    ) -> Option<DelaySample> {
        let round_trip = (now - sent_at + TICK).checked_sub(self.peer_delay)?;
        let (min_round_trip, min_transit_ticks) =
            self.minima.get_or_insert((min_elapsed, self.transit_ticks));
        *min_round_trip = round_trip.min(*min_round_trip);
        let max_delay = round_trip - *min_round_trip;
        // No delay is negative or exceeds the round trip's, which also corrects the clocks' drift.
        let excess_ticks = self.transit_ticks.wrapping_sub(*min_transit_ticks) as i16;
        let inbound_delay = max_delay.min(TICK * excess_ticks.max(0) as u32);
        *min_transit_ticks = self.transit_ticks.wrapping_sub(count_ticks(inbound_delay));
        Some(DelaySample { sent_at, max_delay, outbound_delay: max_delay - inbound_delay })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_peer_and_downlink_queue_add_no_outbound_delay() {
        let (mut meter, origin) = (DelayMeter::default(), Instant::now());
        for (index, [outbound, at_peer, inbound]) in
            (0..).zip([[0, 9000, 0], [100, 0, 0], [0, 0, 700], [300, 30_000, 500]])
        {
            let sent = index * 50_000;
            let peer_arrival = sent + 400 + outbound;
            let arrival = peer_arrival + at_peer + 600 + inbound;
            let [arrival_ticks, send_ticks] =
                [0, at_peer].map(|it| (peer_arrival + it + 12_345) as u16);
            meter.record_arrival(Some(PacketTimes { arrival_ticks, send_ticks }), arrival as u16);
            let sample = meter
                .measure_delay(origin + TICK * sent, Duration::MAX, origin + TICK * arrival)
                .unwrap();
            assert_eq!(sample.outbound_delay, TICK * outbound);
            assert_eq!(sample.max_delay, TICK * (outbound + inbound));
        }
    }
}
