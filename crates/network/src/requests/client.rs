//! Outbound requests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::p2p::{MAX_REQUEST_BYTES, Refusal, RequestError};
use futures::AsyncWriteExt;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::framing::{read_body, read_header, write_message};
use super::{InlineRequests, OpenRequest, Protocol, RateLimiter};
use crate::limits::*;

/// Longer timeouts are shortened to it, so that adding one to the clock cannot overflow.
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// One lane's share of one connection.
#[derive(Clone)]
pub(crate) struct PeerChannel {
    open_requests: mpsc::Sender<OpenRequest>,
    inline: Arc<InlineRequests>,
    stream_permits: Arc<Semaphore>,
    byte_permits: Arc<Semaphore>,
}

impl PeerChannel {
    pub fn new(open_requests: mpsc::Sender<OpenRequest>, inline: Arc<InlineRequests>) -> Self {
        Self {
            open_requests,
            inline,
            stream_permits: Arc::new(Semaphore::new(MAX_OUTBOUND_REQUESTS_PER_PEER)),
            byte_permits: Arc::new(Semaphore::new(MAX_RECEIVING_BYTES_PER_PEER)),
        }
    }
}

/// One lane's limits across all peers.
#[derive(Clone)]
pub(crate) struct Client {
    request_permits: Arc<Semaphore>,
    byte_permits: Arc<Semaphore>,
    limiter: RateLimiter,
}

impl Client {
    pub fn new(limiter: RateLimiter) -> Self {
        Self {
            request_permits: Arc::new(Semaphore::new(MAX_OUTBOUND_REQUESTS)),
            byte_permits: Arc::new(Semaphore::new(MAX_RECEIVING_BYTES)),
            limiter,
        }
    }

    pub fn count_requests(&self) -> usize {
        MAX_OUTBOUND_REQUESTS - self.request_permits.available_permits()
    }

    pub fn count_receiving_bytes(&self) -> usize {
        MAX_RECEIVING_BYTES - self.byte_permits.available_permits()
    }

    /// Returns the future that performs the request, or the error that prevents it. `timeout`
    /// restarts with each byte of the body, and includes the time that the request waits for the limits.
    pub fn create_request(
        &self,
        channel: PeerChannel,
        protocol: Protocol,
        body: Bytes,
        max_response_bytes: usize,
        timeout: Duration,
    ) -> Result<impl Future<Output = Result<Bytes, RequestError>> + use<>, RequestError> {
        if body.len() > MAX_REQUEST_BYTES {
            return Err(Refusal::InvalidRequest.into());
        }
        let permit = self.request_permits.clone().try_acquire_owned().map_err(|_| Refusal::Busy)?;
        let client = self.clone();
        Ok(async move {
            let _permit: OwnedSemaphorePermit = permit;
            let progress = Notify::new();
            let request =
                client.send_request(&channel, protocol, body, max_response_bytes, &progress);
            let timeout = timeout.min(MAX_REQUEST_TIMEOUT);
            let stall =
                async { while tokio::time::timeout(timeout, progress.notified()).await.is_ok() {} };
            tokio::select! {
                biased;
                result = request => result,
                () = channel.open_requests.closed() => Err(RequestError::Disconnected),
                () = stall => Err(RequestError::Timeout),
            }
        })
    }

    async fn send_request(
        &self,
        channel: &PeerChannel,
        protocol: Protocol,
        body: Bytes,
        max_response_bytes: usize,
        progress: &Notify,
    ) -> Result<Bytes, RequestError> {
        let _stream_permit = channel.stream_permits.acquire().await;
        if let Some(response) =
            channel.inline.send_request(protocol, &body, max_response_bytes).await
        {
            return response;
        }
        let (sender, receiver) = oneshot::channel();
        channel.open_requests.send((protocol, sender)).await.ok();
        let mut stream = receiver.await.map_err(|_| RequestError::Disconnected)?;
        // This sends the protocol name. While that is unsent, multistream-select panics on reading
        // a confirmation, which a peer can send in advance together with a reset.
        stream.flush().await.map_err(|_| RequestError::Disconnected)?;
        // A busy server refuses without reading, so a response may follow a failed write.
        write_message(&mut stream, &Ok(body), &RateLimiter::default(), None, MAX_REQUEST_TIMEOUT)
            .await
            .ok();
        let length = read_header(&mut stream, max_response_bytes).await?;
        let mut byte_permits = Vec::new();
        if length > SMALL_RESPONSE_BYTES {
            let permit_count = length.min(MAX_RECEIVING_BYTES_PER_PEER) as u32;
            byte_permits.push(channel.byte_permits.acquire_many(permit_count).await);
            byte_permits.push(self.byte_permits.acquire_many(permit_count).await);
        }
        let limiter = self.limiter.with_protocol(protocol);
        read_body(&mut stream, length, &limiter, || progress.notify_one()).await
    }
}
