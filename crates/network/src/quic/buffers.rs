//! The limits of the memory that connections hold.

use cassowary_types::memory::PoolLimit;
use metrics::counter;

use super::connection::Connection;
use super::{CloseCause, ConnectionId, Transport};
use crate::limits::*;

fn create_fixed_pool(max_bytes: usize) -> PoolLimit {
    PoolLimit { guaranteed_bytes: max_bytes, max_bytes }
}

impl Transport {
    /// Returns the connection that must give up memory: `id` if it exceeds the limit for one peer,
    /// or the largest user while all together exceed the total limit.
    fn find_excess(
        &self,
        id: ConnectionId,
        count_bytes: impl Fn(&Connection) -> usize,
        (peer_limit, pool): (usize, PoolLimit),
    ) -> Option<ConnectionId> {
        match count_bytes(self.connections.get(&id)?) {
            ..=UNCHECKED_BUFFER_BYTES => None,
            byte_count if byte_count > peer_limit => Some(id),
            _ => {
                let usage = self.connections.values().map(|it| (count_bytes(it), it.id));
                let total: usize = usage.clone().map(|(byte_count, _)| byte_count).sum();
                (total > pool.get_limit(total, 0)).then(|| usage.max().map(|(_, id)| id))?
            }
        }
    }

    pub(super) fn enforce_buffer_limits(&mut self, id: ConnectionId) {
        let count_queued = |it: &Connection| it.sender.count_frame_bytes();
        while let Some(id) =
            self.find_excess(id, count_queued, (MAX_QUEUED_BYTES_PER_PEER, QUEUED_POOL))
        {
            counter!("cassowary_gossip_stalled_peers_total").increment(1);
            self.close_connection(id, CloseCause::BufferLimit);
        }
        let count_tracked = |it: &Connection| it.path.count_tracked_bytes();
        let tracked_limits = (MAX_TRACKED_BYTES_PER_PEER, create_fixed_pool(MAX_TRACKED_BYTES));
        let incomplete_limits =
            (MAX_INCOMPLETE_BYTES_PER_PEER, create_fixed_pool(MAX_INCOMPLETE_BYTES));
        while let Some(id) = self
            .find_excess(id, Connection::count_incomplete_bytes, incomplete_limits)
            .or_else(|| self.find_excess(id, count_tracked, tracked_limits))
        {
            counter!("cassowary_stream_limit_closures_total").increment(1);
            self.close_connection(id, CloseCause::BufferLimit);
        }
        let count_received = |it: &Connection| it.requests.count_received_bytes();
        while let Some(id) = self.find_excess(
            id,
            count_received,
            (MAX_RECEIVING_BYTES, create_fixed_pool(MAX_RECEIVING_BYTES)),
        ) {
            self.touch_connection(id);
            let (events, now) = (&mut self.events, self.now);
            self.connections.entry(id).and_modify(|it| it.drop_largest_response(events, now));
        }
    }
}
