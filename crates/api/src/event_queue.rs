//! The bounded queue of events from the head thread to the API. It marks where events are missing.

use cassowary_types::Timestamp;
use tokio::sync::mpsc;

use crate::NodeEvent;

#[derive(Debug)]
pub enum QueuedEvent {
    /// An event with the time at which it happened.
    Event(NodeEvent, Timestamp),
    /// Events are missing here, so the streams that are open must end.
    Gap,
}

pub struct EventSender {
    sender: mpsc::Sender<QueuedEvent>,
    is_current: bool,
    /// Whether a `QueuedEvent::Gap` still has to be sent.
    has_gap: bool,
}

pub fn create_event_queue(capacity: usize) -> (EventSender, mpsc::Receiver<QueuedEvent>) {
    let (sender, receiver) = mpsc::channel(capacity);
    (EventSender { sender, is_current: false, has_gap: false }, receiver)
}

impl EventSender {
    /// Call it in each step. Events are dropped while the node is not current, so the streams of the
    /// time before end. A stream that opens meanwhile is silent, and starts once the node is current.
    pub fn set_current(&mut self, is_current: bool) {
        self.has_gap |= self.is_current && !is_current;
        self.is_current = is_current;
        self.send_gap();
    }

    pub fn send_event(&mut self, event: NodeEvent, time: Timestamp) {
        self.send_gap();
        if self.is_current
            && (self.has_gap || self.sender.try_send(QueuedEvent::Event(event, time)).is_err())
        {
            metrics::counter!("cassowary_api_events_dropped_total").increment(1);
            self.has_gap = true;
        }
    }

    fn send_gap(&mut self) {
        self.has_gap = self.has_gap && self.sender.try_send(QueuedEvent::Gap).is_err();
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::p2p::Topic;

    use super::*;

    #[test]
    fn overflow_leaves_a_gap_before_the_next_event() {
        let (mut sender, mut receiver) = create_event_queue(2);
        sender.set_current(true);
        let mut received = Vec::new();
        for seconds in [[1, 2, 3].as_slice(), &[4]] {
            for time in seconds.iter().copied().map(Timestamp::from_secs) {
                sender.send_event(NodeEvent::Gossip(Topic::Bid, Default::default()), time);
            }
            received.extend(std::iter::from_fn(|| receiver.try_recv().ok()).map(|it| match it {
                QueuedEvent::Event(_, time) => Some(time.as_secs()),
                QueuedEvent::Gap => None,
            }));
        }
        assert_eq!(received, [Some(1), Some(2), None, Some(4)]);
    }
}
