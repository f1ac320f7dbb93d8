//! The client's side of `GET /eth/v1/events`.

use bytes::BytesMut;
use cassowary_types::{LightClientFinalityUpdate, LightClientOptimisticUpdate};

use super::{ClientError, parse_json};
use crate::limits::{EVENT_KEEP_ALIVE_INTERVAL, MAX_CLIENT_EVENT_LINE_BYTES};
use crate::schema::{
    BlockEvent, Data, EventTopic, FinalizedEvent, HeadEvent, PayloadEvent, ReorgEvent,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Head(HeadEvent),
    Block(BlockEvent),
    Payload(PayloadEvent),
    Finalized(FinalizedEvent),
    Reorg(ReorgEvent),
    FinalityUpdate(Box<LightClientFinalityUpdate>),
    OptimisticUpdate(Box<LightClientOptimisticUpdate>),
    /// The data of any other topic.
    Other(EventTopic, serde_json::Value),
}

impl Event {
    fn parse(topic: EventTopic, json: &[u8]) -> Result<Self, ClientError> {
        Ok(match topic {
            EventTopic::HeadV2 => Self::Head(parse_json::<Data<_>>(json)?.data),
            EventTopic::Block => Self::Block(parse_json(json)?),
            EventTopic::ExecutionPayload => Self::Payload(parse_json(json)?),
            EventTopic::FinalizedCheckpoint => Self::Finalized(parse_json(json)?),
            EventTopic::ChainReorg => Self::Reorg(parse_json(json)?),
            EventTopic::LightClientFinalityUpdate => {
                Self::FinalityUpdate(parse_json::<Data<_>>(json)?.data)
            }
            EventTopic::LightClientOptimisticUpdate => {
                Self::OptimisticUpdate(parse_json::<Data<_>>(json)?.data)
            }
            _ => Self::Other(topic, parse_json(json)?),
        })
    }
}

/// Reads events as the node writes them: an `event:` line, then one `data:` line.
pub struct EventStream {
    response: reqwest::Response,
    buffer: BytesMut,
    topic: Option<EventTopic>,
}

impl EventStream {
    pub(super) fn new(response: reqwest::Response) -> Self {
        Self { response, buffer: BytesMut::new(), topic: None }
    }

    /// Returns the next event, or `None` once the node has ended the stream. Fails if the node
    /// misses three keep-alive comments. Cancelling the call loses no event.
    pub async fn read_event(&mut self) -> Result<Option<Event>, ClientError> {
        while let Some(line) = self.read_line().await? {
            if let Some(name) = line.strip_prefix(b"event:") {
                self.topic = String::from_utf8_lossy(name).trim().parse().ok();
            } else if let Some(json) = line.strip_prefix(b"data:")
                && let Some(topic) = self.topic.take()
            {
                return Event::parse(topic, json).map(Some);
            }
        }
        Ok(None)
    }

    async fn read_line(&mut self) -> Result<Option<BytesMut>, ClientError> {
        let mut scanned_count = 0;
        loop {
            if let Some(offset) = self.buffer[scanned_count..].iter().position(|it| *it == b'\n') {
                return Ok(Some(self.buffer.split_to(scanned_count + offset + 1)));
            }
            scanned_count = self.buffer.len();
            if self.buffer.len() > MAX_CLIENT_EVENT_LINE_BYTES {
                return Err(ClientError::TooLarge(MAX_CLIENT_EVENT_LINE_BYTES));
            }
            let chunk = tokio::time::timeout(3 * EVENT_KEEP_ALIVE_INTERVAL, self.response.chunk());
            match chunk.await.map_err(|_| ClientError::StreamTimeout)?? {
                Some(chunk) => self.buffer.extend_from_slice(&chunk),
                None => return Ok(None),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn flood_of_empty_lines_takes_linear_time() {
        let body = "\n".repeat(8 << 20) + "event: head\ndata: 1\n";
        let mut stream = EventStream::new(axum::http::Response::new(body).into());
        let start_time = std::time::Instant::now();
        let event = stream.read_event().await.unwrap();
        assert_eq!(event, Some(Event::Other(EventTopic::Head, 1.into())));
        assert!(start_time.elapsed().as_secs() < 60);
    }
}
