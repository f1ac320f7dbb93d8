//! Takes requests back from peers that trickle. The transport times out only a response that stops,
//! so such peers could hold every request of a download. A peer's time doubles with each expiry, which
//! lets an item arrive over a link of any rate.

use std::collections::BTreeMap;

use cassowary_history::messages::MAX_AVAILABILITY_BYTES;
use cassowary_types::Timestamp;
use cassowary_types::p2p::{OutboundRequest, PeerId, RequestId, Service};

/// The requests that share a timeout factor. A scheduler sees only the expiries of its own items, and
/// relies on a factor of 1 until the first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RequestClass {
    peer: PeerId,
    service: Service,
    is_item: bool,
}

struct Deadline {
    time: Timestamp,
    /// The time of the request or of the last `record_load`.
    update_time: Timestamp,
    class: RequestClass,
    timeout_factor: u32,
}

#[derive(Default)]
pub(super) struct RequestDeadlines {
    deadlines: BTreeMap<RequestId, Deadline>,
    /// The multiple of a request's `timeout` that a connected peer gets in all, unless it is 1.
    timeout_factors: BTreeMap<RequestClass, u32>,
}

impl RequestDeadlines {
    pub fn add_request(
        &mut self,
        request: &OutboundRequest,
        has_fixed_timeout: bool,
        now: Timestamp,
    ) {
        let is_item = request.max_response_bytes > MAX_AVAILABILITY_BYTES;
        let class = RequestClass { peer: request.peer, service: request.service, is_item };
        let timeout_factor =
            *self.timeout_factors.get(&class).filter(|_| !has_fixed_timeout).unwrap_or(&1);
        let time = now + request.timeout * timeout_factor;
        self.deadlines
            .insert(request.id, Deadline { time, update_time: now, class, timeout_factor });
    }

    /// Time in which responses wait for this node's download limit does not count against their peers.
    pub fn record_load(&mut self, is_download_capped: bool, now: Timestamp) {
        for deadline in self.deadlines.values_mut() {
            let update_time = std::mem::replace(&mut deadline.update_time, now);
            if is_download_capped {
                deadline.time += now.saturating_sub(update_time);
            }
        }
    }

    pub fn remove_request(&mut self, id: RequestId) {
        self.deadlines.remove(&id);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.deadlines.retain(|_, deadline| deadline.class.peer != peer);
        self.timeout_factors.retain(|class, _| class.peer != peer);
    }

    pub fn take_expired(&mut self, now: Timestamp) -> Option<(RequestId, PeerId)> {
        let (id, deadline) = self.deadlines.extract_if(.., |_, it| it.time <= now).next()?;
        let factor = self.timeout_factors.entry(deadline.class).or_default();
        *factor = deadline.timeout_factor.saturating_mul(2).max(*factor);
        Some((id, deadline.class.peer))
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadlines.values().map(|deadline| deadline.time).min()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cassowary_types::Root;

    use super::*;

    #[test]
    fn time_of_a_peer_doubles_once_for_requests_that_expire_together() {
        let (mut deadlines, mut now) = (RequestDeadlines::default(), Timestamp::ZERO);
        // A fixed timeout neither uses nor changes the factor.
        for (has_fixed_timeout, expected_seconds) in
            [(false, 10), (false, 30), (false, 70), (true, 80), (false, 160)]
        {
            for id in (0..3).map(RequestId) {
                let (peer, service, timeout) =
                    (PeerId(Root::ZERO), Service::History, Duration::from_secs(10));
                let (body, max_response_bytes) = Default::default();
                deadlines.add_request(
                    &OutboundRequest { id, peer, service, body, max_response_bytes, timeout },
                    has_fixed_timeout,
                    now,
                );
            }
            deadlines.remove_request(RequestId(0));
            assert_eq!(deadlines.take_expired(now), None);
            now = deadlines.get_deadline().unwrap();
            assert_eq!(now.as_secs(), expected_seconds);
            assert_eq!(std::iter::from_fn(|| deadlines.take_expired(now)).count(), 2);
        }
    }

    #[test]
    fn time_at_the_download_limit_does_not_count() {
        let (mut deadlines, timeout) = (RequestDeadlines::default(), Duration::from_secs(10));
        let (id, peer, service) = (RequestId(0), PeerId(Root::ZERO), Service::History);
        let (body, max_response_bytes) = Default::default();
        let request = OutboundRequest { id, peer, service, body, max_response_bytes, timeout };
        deadlines.add_request(&request, false, Duration::from_secs(100));
        for (second, is_download_capped) in [(103, true), (105, false), (109, true)] {
            deadlines.record_load(is_download_capped, Duration::from_secs(second));
        }
        assert_eq!(deadlines.get_deadline(), Some(Duration::from_secs(117)));
    }

    #[test]
    fn expiry_of_a_poll_or_of_another_service_does_not_extend_the_time_for_an_item() {
        let (mut deadlines, mut now) = (RequestDeadlines::default(), Timestamp::ZERO);
        let (id, peer, timeout) = (RequestId(0), PeerId(Root::ZERO), Duration::from_secs(10));
        for (service, max_response_bytes) in [
            (Service::History, MAX_AVAILABILITY_BYTES),
            (Service::Checkpoint, 1 << 20),
            (Service::History, 1 << 20),
        ] {
            let body = Default::default();
            let request = OutboundRequest { id, peer, service, body, max_response_bytes, timeout };
            deadlines.add_request(&request, false, now);
            now += timeout;
            assert_eq!(deadlines.take_expired(now), Some((id, peer)));
        }
    }
}
