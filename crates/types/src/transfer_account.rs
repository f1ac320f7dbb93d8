//! What one identity has exchanged with this node in the history channel.

use std::time::Duration;

use crate::Timestamp;

/// After this time without a checkpoint piece or finalized blocks, a peer may join again.
const JOINING_RENEWAL_TIME: Duration = Duration::from_secs(3600);

/// The network keeps it in the peer's record, so a reconnection does not reset it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransferAccount {
    /// The checkpoint pieces and finalized blocks that were started for the peer.
    pub joining_bytes: usize,
    /// The length of the last large response, if it was discarded before the peer had all of it.
    pub unread_bytes: usize,
    /// The backfill responses that were started for the peer, and the large responses from it.
    pub sent_bytes: usize,
    pub received_bytes: usize,
    pub last_joining_time: Timestamp,
}

impl TransferAccount {
    pub fn expire_joining_bytes(&mut self, now: Timestamp) {
        if now >= self.last_joining_time + JOINING_RENEWAL_TIME {
            self.joining_bytes = 0;
        }
    }
}
