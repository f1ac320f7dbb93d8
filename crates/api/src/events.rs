//! Server-sent events. Each is serialized once and shared by all subscribers.

use std::collections::BTreeMap;
use std::convert::Infallible;

use bytes::Bytes;
use futures::stream::Abortable;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, mpsc};

use crate::QueuedEvent;
use crate::encoding::serialize_json;
use crate::error::ApiResult;
use crate::limits::{EVENT_KEEP_ALIVE_INTERVAL, MAX_EVENT_CHANNEL_COUNT, MAX_SUBSCRIBER_LAG};
use crate::schema::EventTopic;
use crate::server::Server;
use crate::streams::{ClientAddress, StreamLimit};

const COMMENT: Bytes = Bytes::from_static(b":\n\n");

/// A set of topics, with one bit for each.
type TopicMask = u32;
const ALL_TOPICS: TopicMask = TopicMask::MAX;

fn get_topic_mask(topic: EventTopic) -> TopicMask {
    1 << topic as u32
}

fn combine_topics(topics: &[EventTopic]) -> TopicMask {
    topics.iter().fold(0, |mask, topic| mask | get_topic_mask(*topic))
}

#[derive(Clone)]
struct Frame {
    /// `ALL_TOPICS` for a comment, which every subscriber gets.
    topic_mask: TopicMask,
    bytes: Bytes,
}

impl Frame {
    fn new(topic: EventTopic, data: &impl Serialize) -> Self {
        let prefix = format!("event: {topic}\ndata: ");
        let bytes = [prefix.as_bytes(), &serialize_json(data), b"\n\n"].concat();
        Self { topic_mask: get_topic_mask(topic), bytes: bytes.into() }
    }
}

pub(crate) struct EventHub {
    /// One channel for each set of topics, so that an event wakes only its subscribers.
    senders: Mutex<BTreeMap<TopicMask, broadcast::Sender<Frame>>>,
    subscribers: StreamLimit,
}

impl EventHub {
    pub fn new(max_subscriber_count: usize) -> Self {
        Self {
            senders: Mutex::default(),
            subscribers: StreamLimit::new("subscribers", "event subscribers", max_subscriber_count),
        }
    }

    /// Returns a response body. It never skips an event: it ends if the subscriber lags or is evicted,
    /// and at `end_streams`.
    pub fn subscribe(
        &self,
        address: ClientAddress,
        topics: &[EventTopic],
    ) -> ApiResult<impl Stream<Item = Result<Bytes, Infallible>> + use<>> {
        let (permit, eviction) = self.subscribers.admit_stream(address)?;
        let topic_mask = combine_topics(topics);
        let mut senders = self.senders.lock();
        let has_channel =
            senders.len() < MAX_EVENT_CHANNEL_COUNT || senders.contains_key(&topic_mask);
        let sender = senders.entry(if has_channel { topic_mask } else { ALL_TOPICS });
        let receiver =
            sender.or_insert_with(|| broadcast::Sender::new(MAX_SUBSCRIBER_LAG)).subscribe();
        let frames =
            futures::stream::unfold((receiver, permit), move |mut subscription| async move {
                loop {
                    match subscription.0.recv().await {
                        Ok(frame) if frame.topic_mask & topic_mask == 0 => {}
                        Ok(frame) => return Some((frame.bytes, subscription)),
                        Err(RecvError::Lagged(_)) => {
                            metrics::counter!("cassowary_api_lagging_subscribers_total")
                                .increment(1);
                            return None;
                        }
                        Err(RecvError::Closed) => return None,
                    }
                }
            });
        Ok(futures::stream::iter([COMMENT]).chain(Abortable::new(frames, eviction)).map(Ok))
    }

    /// Returns the number of subscribers, and drops the channels that have none.
    fn count_subscribers(&self) -> usize {
        let mut senders = self.senders.lock();
        senders.retain(|_, sender| sender.receiver_count() > 0);
        let subscriber_count = senders.values().map(broadcast::Sender::receiver_count).sum();
        metrics::gauge!("cassowary_api_subscribers").set(subscriber_count as f64);
        subscriber_count
    }

    /// Ends the streams of any of `topics` after the events that they already have.
    pub fn end_streams(&self, topics: &[EventTopic]) {
        let ended_mask = combine_topics(topics);
        self.senders.lock().retain(|topic_mask, _| topic_mask & ended_mask == 0);
    }

    /// Calls `build_data` only if `topic` has a subscriber.
    pub fn publish_data<T: Serialize>(&self, topic: EventTopic, build_data: impl FnOnce() -> T) {
        if self.senders.lock().keys().any(|topic_mask| topic_mask & get_topic_mask(topic) != 0) {
            self.publish(Frame::new(topic, &build_data()));
        }
    }

    fn publish(&self, frame: Frame) {
        for (topic_mask, sender) in self.senders.lock().iter() {
            if frame.topic_mask & topic_mask != 0 {
                _ = sender.send(frame.clone());
            }
        }
    }
}

impl Server {
    pub async fn publish_events(&self, mut events: mpsc::Receiver<QueuedEvent>) {
        let mut keep_alive_timer = tokio::time::interval(EVENT_KEEP_ALIVE_INTERVAL);
        keep_alive_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(event) = events.recv() => match event {
                    QueuedEvent::Event(event, time) if self.find_snapshot().is_some() => {
                        if self.events.count_subscribers() > 0 {
                            self.publish_event(event, time);
                        }
                    }
                    _ => self.events.senders.lock().clear(),
                },
                _ = keep_alive_timer.tick() => {
                    self.events.publish(Frame { topic_mask: ALL_TOPICS, bytes: COMMENT });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    fn get_address() -> ClientAddress {
        std::net::IpAddr::from([127, 0, 0, 1]).into()
    }

    #[tokio::test]
    async fn lagging_subscriber_is_disconnected_and_frees_its_reservation() {
        let hub = EventHub::new(1);
        let mut stream = pin!(hub.subscribe(get_address(), &[EventTopic::Block]).unwrap());
        assert!(hub.subscribe(get_address(), &[EventTopic::Block]).is_err());
        (0..=MAX_SUBSCRIBER_LAG)
            .for_each(|index| hub.publish(Frame::new(EventTopic::HeadV2, &index)));
        hub.publish(Frame::new(EventTopic::Block, &1));
        assert_eq!(stream.next().await, Some(Ok(COMMENT)));
        assert_eq!(stream.next().await, Some(Ok("event: block\ndata: 1\n\n".into())));
        (0..=MAX_SUBSCRIBER_LAG)
            .for_each(|index| hub.publish(Frame::new(EventTopic::Block, &index)));
        assert_eq!(stream.next().await, None);
        assert!(hub.subscribe(get_address(), &[EventTopic::Block]).is_ok());
    }

    #[tokio::test]
    async fn topic_sets_beyond_the_channel_limit_get_only_their_topics() {
        use EventTopic::*;
        let topics = [HeadV2, Block, ExecutionPayload, FinalizedCheckpoint, ChainReorg];
        let hub = EventHub::new(32);
        let subscribe = |mask| {
            let subset = topics.into_iter().filter(|topic| mask & get_topic_mask(*topic) != 0);
            let subset = Vec::from_iter(subset);
            (hub.subscribe(get_address(), &subset).unwrap(), subset)
        };
        let subscriptions: Vec<_> = (1..32).map(subscribe).collect();
        assert_eq!(hub.senders.lock().len(), MAX_EVENT_CHANNEL_COUNT + 1);
        topics.iter().for_each(|topic| hub.publish(Frame::new(*topic, &0)));
        drop(hub);
        for (stream, subset) in subscriptions {
            let expected: Vec<_> =
                subset.iter().map(|topic| Ok(Frame::new(*topic, &0).bytes)).collect();
            assert_eq!(stream.skip(1).collect::<Vec<_>>().await, expected);
        }
    }
}
