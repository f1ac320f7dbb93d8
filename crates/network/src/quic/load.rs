//! Measures what bulk transfers do to this node's own link, for the channel that starts them.

use std::time::Duration;

use cassowary_types::p2p::LinkLoad;

use super::sender::Queue;
use super::{ConnectionId, Transport};
use crate::limits::LINK_LOAD_INTERVAL;

impl Transport {
    /// Sends nothing of `Queue::History` for `duration`.
    pub fn pause_history(&mut self, duration: Duration) {
        self.uplink.paused_until = self.uplink.paused_until.max(self.now + duration);
    }

    /// Returns the load since the last call. With `is_downloading`, it also pings a peer, so that
    /// the next call has a delay sample even if the node sends nothing else.
    pub fn measure_load(&mut self, is_downloading: bool) -> LinkLoad {
        let (mut queued_upload_bytes, mut delays) = (0, Vec::<Duration>::new());
        for connection in self.connections.values_mut() {
            let queues = Queue::ALL.into_iter().filter(|queue| queue.is_capped());
            let queues = queues.filter(|queue| connection.is_scheduled[*queue as usize]);
            queued_upload_bytes +=
                queues.map(|queue| connection.sender.count_message_bytes(queue)).sum::<usize>();
            delays.extend(connection.path.unreported_delay.take());
        }
        if is_downloading {
            self.ping_witness(ConnectionId(0));
        }
        let cap = self.upload_cap.as_ref().map(|cap| cap.rate);
        // The own link is part of every path, whereas a peer's queue shows in one sample only.
        delays.sort_unstable();
        let (live_bytes, start_time) =
            std::mem::replace(&mut self.live_response_bytes, (0, self.now));
        let duration = (self.now - start_time).max(LINK_LOAD_INTERVAL);
        LinkLoad {
            live_response_rate: live_bytes as f64 / duration.as_secs_f64(),
            upload_rate: self.uplink.get_measured_rate().into_iter().chain(cap).reduce(f64::min),
            queued_upload_bytes,
            is_download_capped: !self.capped_responses.is_empty(),
            queueing_delay: delays.get(delays.len() / 4).copied(),
        }
    }
}
