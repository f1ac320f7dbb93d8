//! Server-sent events. Each is serialized once and shared by all subscribers.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, Weak};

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
use crate::limits::{
    EVENT_KEEP_ALIVE_INTERVAL, EVENT_PIECE_BYTES, MAX_EVENT_CHANNEL_COUNT,
    MAX_SLASHING_EVENT_BYTES, MAX_SUBSCRIBER_LAG,
};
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
enum Content {
    Whole(Bytes),
    /// A channel counts only its frames, so the hub owns a large event and drops it at its own limit.
    Pieces(Weak<Vec<Bytes>>),
}

#[derive(Clone)]
struct Frame {
    /// `ALL_TOPICS` for a comment, which every subscriber gets.
    topic_mask: TopicMask,
    content: Content,
}

fn encode_event(topic: EventTopic, data: &impl Serialize) -> Bytes {
    let prefix = format!("event: {topic}\ndata: ");
    [prefix.as_bytes(), &serialize_json(data), b"\n\n"].concat().into()
}

struct Subscription {
    receiver: broadcast::Receiver<Frame>,
    topic_mask: TopicMask,
    /// The event that is partly sent, and the index of its next piece.
    partial_event: Option<(Weak<Vec<Bytes>>, usize)>,
}

impl Subscription {
    async fn receive_bytes(&mut self) -> Result<Bytes, RecvError> {
        loop {
            if let Some((event, index)) = self.partial_event.take() {
                let pieces = event.upgrade().ok_or(RecvError::Lagged(1))?;
                self.partial_event = (index + 1 < pieces.len()).then_some((event, index + 1));
                return Ok(pieces[index].clone());
            }
            let frame = self.receiver.recv().await?;
            match frame.content {
                _ if frame.topic_mask & self.topic_mask == 0 => {}
                Content::Whole(bytes) => return Ok(bytes),
                Content::Pieces(event) => self.partial_event = Some((event, 0)),
            }
        }
    }
}

pub(crate) struct EventHub {
    /// One channel for each set of topics, so that an event wakes only its subscribers.
    senders: Mutex<BTreeMap<TopicMask, broadcast::Sender<Frame>>>,
    subscribers: StreamLimit,
    /// The newest attester slashings, whose size is up to their sender. Oldest first.
    slashing_events: Mutex<VecDeque<Arc<Vec<Bytes>>>>,
}

impl EventHub {
    pub fn new(max_subscriber_count: usize) -> Self {
        Self {
            senders: Mutex::default(),
            slashing_events: Mutex::default(),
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
        let state = (Subscription { receiver, topic_mask, partial_event: None }, permit);
        let frames = futures::stream::unfold(state, async |(mut subscription, permit)| {
            let result = subscription.receive_bytes().await;
            if matches!(result, Err(RecvError::Lagged(_))) {
                metrics::counter!("cassowary_api_lagging_subscribers_total").increment(1);
            }
            Some((result.ok()?, (subscription, permit)))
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
            let bytes = encode_event(topic, &build_data());
            let content = match topic {
                EventTopic::AttesterSlashing => Content::Pieces(self.store_slashing_event(&bytes)),
                _ => Content::Whole(bytes),
            };
            self.publish(Frame { topic_mask: get_topic_mask(topic), content });
        }
    }

    fn store_slashing_event(&self, bytes: &[u8]) -> Weak<Vec<Bytes>> {
        let pieces =
            Arc::new(Vec::from_iter(bytes.chunks(EVENT_PIECE_BYTES).map(Bytes::copy_from_slice)));
        let mut events = self.slashing_events.lock();
        let mut piece_count = pieces.len() + events.iter().map(|it| it.len()).sum::<usize>();
        while piece_count * EVENT_PIECE_BYTES > MAX_SLASHING_EVENT_BYTES
            && let Some(oldest) = events.pop_front()
        {
            piece_count -= oldest.len();
        }
        events.push_back(pieces.clone());
        Arc::downgrade(&pieces)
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
                    self.events.publish(Frame { topic_mask: ALL_TOPICS, content: Content::Whole(COMMENT) });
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
        (0..=MAX_SUBSCRIBER_LAG).for_each(|index| hub.publish_data(EventTopic::HeadV2, || index));
        hub.publish_data(EventTopic::Block, || 1);
        assert_eq!(stream.next().await, Some(Ok(COMMENT)));
        assert_eq!(stream.next().await, Some(Ok("event: block\ndata: 1\n\n".into())));
        (0..=MAX_SUBSCRIBER_LAG).for_each(|index| hub.publish_data(EventTopic::Block, || index));
        assert_eq!(stream.next().await, None);
        assert!(hub.subscribe(get_address(), &[EventTopic::Block]).is_ok());
    }

    #[tokio::test]
    async fn subscriber_that_lags_by_too_many_bytes_of_slashings_is_disconnected() {
        let (hub, topic) = (EventHub::new(2), EventTopic::AttesterSlashing);
        let [mut fast, slow] =
            [(); 2].map(|()| Box::pin(hub.subscribe(get_address(), &[topic]).unwrap().skip(1)));
        let data = "x".repeat(MAX_SLASHING_EVENT_BYTES / 4);
        let expected = encode_event(topic, &data);
        for _ in 0..5 {
            hub.publish_data(topic, || &data);
            let mut received = Vec::new();
            while received.len() < expected.len() {
                received.extend(fast.next().await.unwrap().unwrap());
            }
            assert!(received == expected);
        }
        hub.end_streams(&[topic]);
        assert_eq!(slow.count().await, 0);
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
        topics.iter().for_each(|topic| hub.publish_data(*topic, || 0));
        drop(hub);
        for (stream, subset) in subscriptions {
            let expected: Vec<_> =
                subset.iter().map(|topic| Ok(encode_event(*topic, &0))).collect();
            assert_eq!(stream.skip(1).collect::<Vec<_>>().await, expected);
        }
    }
}
