//! Inbound requests.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::p2p::{InboundId, MAX_REQUEST_BYTES, PeerId, Refusal, RequestError};
use futures::{AsyncReadExt, AsyncWriteExt, FutureExt};
use metrics::counter;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{timeout, timeout_at};

use super::framing::{encode_header, read_body, read_header, write_message};
use super::{InlineRequests, Protocol, RateLimiter};
use crate::driver::TaskEvent;
use crate::limits::*;
use crate::peers::Observation;
use crate::transport::{ByteStream, SendWindow};

pub(crate) enum ServerEvent {
    /// Expects `Server::send_response`.
    Request(Bytes),
    /// The last event of a request. Expects `Server::finish_request`.
    Finished(Option<Observation>),
}

struct InboundRequest {
    peer: PeerId,
    /// Taken by the answer.
    sender: Option<oneshot::Sender<Result<Bytes, Refusal>>>,
    /// Set once a response body is in transit.
    body_bytes: Option<usize>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub request_count: usize,
    pub byte_count: usize,
}

/// One lane's inbound requests. A request counts until its lane has answered and its stream has
/// ended, also if the peer cancels it or reconnects.
pub(crate) struct Server {
    requests: HashMap<InboundId, InboundRequest>,
    peer_usage: HashMap<PeerId, Usage>,
    total_usage: Usage,
    limiter: RateLimiter,
    events: mpsc::Sender<TaskEvent>,
}

impl Server {
    pub fn new(limiter: RateLimiter, events: mpsc::Sender<TaskEvent>) -> Self {
        let (requests, peer_usage) = Default::default();
        Self { requests, peer_usage, total_usage: Usage::default(), limiter, events }
    }

    pub fn get_usage(&self) -> Usage {
        self.total_usage
    }

    /// Returns the receiver of the lane's answer, or `None` if the request exceeds a limit.
    fn admit_request(&mut self, id: InboundId, peer: PeerId) -> Option<Answer> {
        let peer_count = self.peer_usage.get(&peer).map_or(0, |usage| usage.request_count);
        // The last quarter is kept for peers that have no request in flight.
        let total_limit = MAX_INBOUND_REQUESTS * if peer_count == 0 { 4 } else { 3 } / 4;
        if peer_count >= MAX_INBOUND_REQUESTS_PER_PEER
            || self.total_usage.request_count >= total_limit
        {
            counter!("cassowary_inbound_requests_refused_total", "limit" => "count").increment(1);
            return None;
        }
        self.peer_usage.entry(peer).or_default().request_count += 1;
        self.total_usage.request_count += 1;
        let (sender, answer) = oneshot::channel();
        self.requests.insert(id, InboundRequest { peer, sender: Some(sender), body_bytes: None });
        Some(answer)
    }

    pub fn accept_inline(
        &mut self,
        (id, peer, protocol): (InboundId, PeerId, Protocol),
        (inline, inline_id): (Arc<InlineRequests>, u64),
        body: Bytes,
    ) {
        let Some(answer) = self.admit_request(id, peer) else {
            return inline.send_response(inline_id, &Err(Refusal::Busy));
        };
        let events = self.events.clone();
        tokio::spawn(async move {
            let report = |event| events.send(TaskEvent::Server { id, peer, protocol, event });
            report(ServerEvent::Request(body)).await.ok();
            let response = wait_for_answer(answer).await;
            inline.send_response(inline_id, &response);
            let observation =
                response.ok().map(|body| Observation::Transfer { byte_count: body.len() });
            report(ServerEvent::Finished(observation)).await.ok();
        });
    }

    pub fn accept_stream(
        &mut self,
        id: InboundId,
        peer: PeerId,
        protocol: Protocol,
        mut stream: impl ByteStream + 'static,
        window: Option<Arc<SendWindow>>,
    ) {
        let Some(answer) = self.admit_request(id, peer) else {
            // A new yamux stream has send credit, so this write does not wait.
            stream.write_all(&encode_header(&Err(Refusal::Busy))).now_or_never();
            return;
        };
        let (events, limiter) = (self.events.clone(), self.limiter.with_protocol(protocol));
        tokio::spawn(async move {
            let report = |event| events.send(TaskEvent::Server { id, peer, protocol, event });
            let response = match timeout(REQUEST_READ_TIMEOUT, read_request(&mut stream)).await {
                Ok(Ok(body)) => {
                    report(ServerEvent::Request(body)).await.ok();
                    wait_for_answer(answer).await
                }
                Ok(Err(_)) => Err(Refusal::InvalidRequest),
                Err(_) => Err(Refusal::Busy),
            };
            let observation = match (
                write_response(stream, &response, &limiter, window.as_deref()).await,
                response,
            ) {
                (Ok(()), Ok(body)) => Some(Observation::Transfer { byte_count: body.len() }),
                (Err(cause), _) if cause.kind() == io::ErrorKind::TimedOut => {
                    Some(Observation::Timeout)
                }
                _ => None,
            };
            report(ServerEvent::Finished(observation)).await.ok();
        });
    }

    pub fn get_peer(&self, id: InboundId) -> Option<PeerId> {
        self.requests.get(&id).map(|request| request.peer)
    }

    /// Sends `response`, or `Refusal::Busy` if its body exceeds the peer's `allowance` or the total
    /// limit. Returns true if a body is now in transit.
    pub fn send_response(
        &mut self,
        id: InboundId,
        mut response: Result<Bytes, Refusal>,
        allowance: usize,
    ) -> bool {
        let Some(request) = self.requests.get_mut(&id) else { return false };
        let Some(sender) = request.sender.take() else { return false };
        if let Ok(length) = response.as_ref().map(Bytes::len) {
            let usage = self.peer_usage.entry(request.peer).or_default();
            let is_over = |used: usize, limit| used > SMALL_RESPONSE_BYTES && used + length > limit;
            if length > SMALL_RESPONSE_BYTES
                && (is_over(usage.byte_count, allowance)
                    || is_over(self.total_usage.byte_count, MAX_SERVING_BYTES))
            {
                counter!("cassowary_inbound_requests_refused_total", "limit" => "bytes")
                    .increment(1);
                response = Err(Refusal::Busy);
            } else {
                usage.byte_count += length;
                self.total_usage.byte_count += length;
                request.body_bytes = Some(length);
            }
        }
        sender.send(response).ok();
        request.body_bytes.is_some()
    }

    /// Releases the request's share of the limits. Returns true if a body was in transit.
    pub fn finish_request(&mut self, id: InboundId) -> bool {
        let Some(request) = self.requests.remove(&id) else { return false };
        let peer_usage = self.peer_usage.entry(request.peer).or_default();
        for usage in [&mut *peer_usage, &mut self.total_usage] {
            usage.request_count -= 1;
            usage.byte_count -= request.body_bytes.unwrap_or(0);
        }
        if peer_usage.request_count == 0 {
            self.peer_usage.remove(&request.peer);
        }
        request.body_bytes.is_some()
    }
}

type Answer = oneshot::Receiver<Result<Bytes, Refusal>>;

async fn wait_for_answer(answer: Answer) -> Result<Bytes, Refusal> {
    timeout(ANSWER_TIMEOUT, answer).await.ok().and_then(Result::ok).unwrap_or(Err(Refusal::Busy))
}

async fn read_request(stream: &mut impl ByteStream) -> Result<Bytes, RequestError> {
    let length = read_header(stream, MAX_REQUEST_BYTES).await?;
    read_body(stream, length, &RateLimiter::default(), || ()).await
}

/// Writes `response`, then waits for the requester to close the stream, which means that the
/// bytes have left every buffer on the way.
async fn write_response(
    mut stream: impl ByteStream,
    response: &Result<Bytes, Refusal>,
    limiter: &RateLimiter,
    window: Option<&SendWindow>,
) -> io::Result<()> {
    let length = response.as_ref().map_or(0, Bytes::len);
    let transfer_time = Duration::from_secs((length / MIN_READ_BYTES_PER_SECOND) as u64);
    let deadline = write_message(
        &mut stream,
        response,
        limiter,
        window,
        RESPONSE_READ_TIMEOUT + transfer_time,
    )
    .await?;
    if length > 0 {
        timeout_at(deadline, stream.read(&mut [0])).await??;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use cassowary_types::p2p::Service;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_util::compat::TokioAsyncReadCompatExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn trickled_requests_time_out_and_do_not_block_another_peer() {
        let (sender, mut events) = mpsc::channel(TASK_CHANNEL_CAPACITY);
        let mut server = Server::new(RateLimiter::default(), sender);
        let mut open_stream = |index: usize, peer: u8| {
            let (client, stream) = tokio::io::duplex(1024);
            let (id, peer) = (InboundId(index as u64), PeerId([peer; 32].into()));
            server.accept_stream(
                id,
                peer,
                Protocol::Service(Service::Chain),
                stream.compat(),
                None,
            );
            client
        };
        let request = [&encode_header(&Ok(vec![7; 100].into()))[..], &[7; 100]].concat();
        for index in 1..=MAX_INBOUND_REQUESTS {
            let (mut client, request) =
                (open_stream(index, 1 + (index % 16) as u8), request.clone());
            tokio::spawn(async move {
                for byte in request {
                    client.write_u8(byte).await.ok();
                    tokio::time::sleep(REQUEST_READ_TIMEOUT / 2).await;
                }
            });
        }
        let mut honest_client = open_stream(0, 0);
        honest_client.write_all(&request).await.unwrap();
        while server.get_usage().request_count > 0 {
            let Some(TaskEvent::Server { id, event, .. }) = events.recv().await else { panic!() };
            match event {
                ServerEvent::Request(_) => {
                    assert_eq!(id, InboundId(0), "a trickled request reached the lane");
                    server.send_response(id, Ok(Bytes::new()), 0);
                }
                ServerEvent::Finished(_) => drop(server.finish_request(id)),
            }
        }
        assert_eq!(honest_client.read_u8().await.unwrap(), 0);
    }
}
