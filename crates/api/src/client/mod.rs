//! A typed HTTP client. It bounds each response in bytes and time, and verifies nothing.

mod events;
mod following;
mod ledger;

use std::collections::BTreeMap;
use std::error::Error;
use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use cassowary_light_client::HistoryRecord;
use cassowary_types::{
    Decode, Encode, LightClientBootstrap, LightClientFinalityUpdate, LightClientOptimisticUpdate,
    LightClientUpdate, Period, Root, SignedBeaconBlock, SignedExecutionPayloadBid,
    SignedExecutionPayloadEnvelope, Slot,
};
pub use events::{Event, EventStream};
pub use following::{FollowClock, FollowError};
use reqwest::header::{ACCEPT, CONTENT_TYPE, LOCATION, TRANSFER_ENCODING};
use reqwest::{RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::BlockId;
use crate::limits::{CLIENT_IDLE_TIMEOUT, DEFAULT_CLIENT_TIMEOUT, MAX_CLIENT_RESPONSE_BYTES};
use crate::schema::{
    BidParent, Data, ErrorMessage, EventTopic, Genesis, HeaderEntry, SSZ_MEDIA_TYPE, Status,
};

/// The progress timeout of a checkpoint, which the node has to encode before its first byte.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(60);
/// A state with about six million keys after genesis. A larger one has to come from peers.
const MAX_CHECKPOINT_BYTES: usize = 512 * 1024 * 1024;
/// A response makes progress with each this many bytes.
const PROGRESS_BYTES: usize = 1024;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// Holds the cause. The URL itself can contain a secret.
    #[error("invalid API URL: {0}; expected http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH]")]
    InvalidUrl(String),
    #[error("HTTP request failed: {}", find_root_cause(.0))]
    Transport(reqwest::Error),
    #[error(
        "cannot load the CA certificates for HTTPS: {0}; install ca-certificates or set SSL_CERT_FILE"
    )]
    Certificates(String),
    #[error("the response made no progress within its timeout")]
    StreamTimeout,
    #[error("the node answered {code}: {message}")]
    Status { code: u16, message: String },
    #[error("the response exceeds {0} bytes")]
    TooLarge(usize),
    #[error("the response is malformed: {0}")]
    Malformed(String),
}

fn find_root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a dyn Error {
    std::iter::successors(Some(error), |error| (*error).source()).last().unwrap_or(error)
}

fn is_loopback(url: &reqwest::Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost"
        || host.parse().is_ok_and(|it: IpAddr| it.is_loopback() || it.is_unspecified())
}

/// Names only the origin of the target, since its path can repeat an access token. Following it would let an
/// untrusted server aim the client at any host.
fn describe_redirect(response: &Response) -> Option<String> {
    let location = response.headers().get(LOCATION).filter(|_| response.status().is_redirection());
    let origin = response.url().join(location?.to_str().ok()?).ok()?.origin().ascii_serialization();
    Some(format!(
        "it redirects to a path on {origin} and redirects are not followed; give the final URL"
    ))
}

impl From<reqwest::Error> for ClientError {
    fn from(error: reqwest::Error) -> Self {
        Self::Transport(error.without_url())
    }
}

impl ClientError {
    /// Returns whether the same request can succeed later: the node is unreachable, busy or has
    /// not yet verified the data, or a gateway in front of it has failed.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Transport(_) | Self::StreamTimeout | Self::Status { code: 408 | 429 | 500.., .. }
        )
    }

    /// Returns whether the node will refuse every repetition, although another node can have the data.
    pub fn is_gone(&self) -> bool {
        matches!(self, Self::Status { code: 410, .. })
    }

    pub fn is_timeout(&self) -> bool {
        matches!(self, Self::StreamTimeout | Self::Status { code: 408, .. })
            || matches!(self, Self::Transport(error) if error.is_timeout())
    }

    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Status { code: 404, .. })
    }
}

/// A client of one node. Clones share a connection pool.
#[derive(Clone)]
pub struct ApiClient {
    /// Can contain a password, or an access token in its path. Only requests may use it.
    secret_url: String,
    origin: String,
    http_client: reqwest::Client,
    /// Fails every request.
    certificate_error: Option<String>,
    max_response_bytes: usize,
    timeout: Duration,
    /// Whether `timeout` starts anew whenever the response makes progress.
    is_progress_timeout: bool,
}

impl std::fmt::Debug for ApiClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("ApiClient").field(&self.origin).finish()
    }
}

impl ApiClient {
    /// `url` is `[http[s]://][USER:PASSWORD@]HOST[:PORT][/PATH]`.
    pub fn new(url: &str) -> Result<Self, ClientError> {
        let client = Self::new_for_optional_use(url)?;
        client.check_certificates().map(|()| client)
    }

    fn check_certificates(&self) -> Result<(), ClientError> {
        self.certificate_error.clone().map(ClientError::Certificates).map_or(Ok(()), Err)
    }

    /// Is `new`, but missing CA certificates fail only a request.
    pub fn new_for_optional_use(url: &str) -> Result<Self, ClientError> {
        let scheme = if url.contains("://") { "" } else { "http://" };
        let secret_url = format!("{scheme}{}", url.trim_end_matches('/'));
        let url = reqwest::Url::parse(&secret_url);
        let url = url.map_err(|cause| ClientError::InvalidUrl(cause.to_string()))?;
        if !matches!(url.scheme(), "http" | "https") {
            return Err(ClientError::InvalidUrl("the scheme is neither http nor https".into()));
        }
        if url.path().contains('@') || url.query().is_some() || url.fragment().is_some() {
            let cause = "it has a query or a fragment, or a password with an unescaped /, ? or #";
            return Err(ClientError::InvalidUrl(cause.into()));
        }
        let origin = url.origin().ascii_serialization();
        let mut builder = reqwest::Client::builder();
        if url.scheme() == "http" {
            // Loading the system's certificates takes time, and fails on a system without any.
            builder = builder.tls_certs_only([]);
        }
        if is_loopback(&url) {
            // The proxy of the environment would reach its own machine instead.
            builder = builder.no_proxy();
        }
        let result = builder
            .redirect(reqwest::redirect::Policy::none())
            .user_agent("cassowary")
            .pool_idle_timeout(CLIENT_IDLE_TIMEOUT)
            .build();
        let certificate_error = result.as_ref().err().map(|it| find_root_cause(it).to_string());
        let http_client =
            result.or_else(|_| reqwest::Client::builder().tls_certs_only([]).build())?;
        Ok(Self {
            secret_url,
            origin,
            http_client,
            certificate_error,
            max_response_bytes: MAX_CLIENT_RESPONSE_BYTES,
            timeout: DEFAULT_CLIENT_TIMEOUT,
            is_progress_timeout: false,
        })
    }

    /// Sets the timeout of each request, from connecting to the last byte of its response.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, is_progress_timeout: false, ..self }
    }

    /// Sets the timeout for the headers of each response, and for each further KiB of its body.
    pub fn with_progress_timeout(self, timeout: Duration) -> Self {
        Self { timeout, is_progress_timeout: true, ..self }
    }

    /// Returns the URL without its credentials and path, so that it is safe to log.
    pub fn get_url(&self) -> &str {
        &self.origin
    }

    pub async fn get_status(&self) -> Result<Status, ClientError> {
        self.get_data("/cassowary/v1/status").await
    }

    pub async fn get_genesis(&self) -> Result<Genesis, ClientError> {
        self.get_data("/eth/v1/beacon/genesis").await
    }

    pub async fn get_spec(&self) -> Result<BTreeMap<String, String>, ClientError> {
        self.get_data("/eth/v1/config/spec").await
    }

    pub async fn get_header(&self, id: BlockId) -> Result<HeaderEntry, ClientError> {
        self.get_data(&format!("/eth/v1/beacon/headers/{id}")).await
    }

    pub async fn get_block(&self, id: BlockId) -> Result<SignedBeaconBlock, ClientError> {
        Ok(self.get_ssz(&format!("/eth/v2/beacon/blocks/{id}")).await?.0)
    }

    pub async fn get_envelope(
        &self,
        id: BlockId,
    ) -> Result<SignedExecutionPayloadEnvelope, ClientError> {
        Ok(self.get_envelope_with_framing(id).await?.0)
    }

    /// Also returns whether HTTP marks the end of the body. If not, a broken connection can have cut
    /// the transactions short, which SSZ does not show.
    pub async fn get_envelope_with_framing(
        &self,
        id: BlockId,
    ) -> Result<(SignedExecutionPayloadEnvelope, bool), ClientError> {
        self.get_ssz(&format!("/eth/v1/beacon/execution_payload_envelopes/{id}")).await
    }

    /// Returns the record of `slot`, proven against `trusted_root` or the node's latest checkpoint.
    pub async fn get_history_record(
        &self,
        slot: Slot,
        trusted_root: Option<Root>,
    ) -> Result<HistoryRecord, ClientError> {
        let query = trusted_root.map(|root| format!("?trusted_root={root}")).unwrap_or_default();
        self.get_data(&format!("/cassowary/v1/history/{slot}{query}")).await
    }

    /// Returns exactly `count` records.
    pub async fn get_history_records(
        &self,
        start_slot: Slot,
        count: u64,
        trusted_root: Option<Root>,
    ) -> Result<Vec<HistoryRecord>, ClientError> {
        let root = trusted_root.map(|root| format!("&trusted_root={root}")).unwrap_or_default();
        let path = format!("/cassowary/v1/history?start_slot={start_slot}&count={count}{root}");
        let records: Vec<HistoryRecord> = self.get_data(&path).await?;
        if records.len() as u64 != count {
            return Err(ClientError::Malformed(format!(
                "{} records, expected {count}",
                records.len()
            )));
        }
        Ok(records)
    }

    pub async fn get_bootstrap(&self, root: Root) -> Result<LightClientBootstrap, ClientError> {
        self.get_data(&format!("/eth/v1/beacon/light_client/bootstrap/{root}")).await
    }

    pub async fn get_updates(
        &self,
        start_period: Period,
        count: u64,
    ) -> Result<Vec<LightClientUpdate>, ClientError> {
        let path = format!(
            "/eth/v1/beacon/light_client/updates?start_period={start_period}&count={count}"
        );
        let updates: Vec<Data<LightClientUpdate>> = self.get_json(&path).await?;
        Ok(updates.into_iter().map(|update| update.data).collect())
    }

    pub async fn get_finality_update(&self) -> Result<LightClientFinalityUpdate, ClientError> {
        self.get_data("/eth/v1/beacon/light_client/finality_update").await
    }

    pub async fn get_optimistic_update(&self) -> Result<LightClientOptimisticUpdate, ClientError> {
        self.get_data("/eth/v1/beacon/light_client/optimistic_update").await
    }

    /// Returns the anchor file of the finalized checkpoint.
    pub async fn get_checkpoint(&self) -> Result<Vec<u8>, ClientError> {
        Ok(self.get_checkpoint_with_checksum().await?.0)
    }

    /// Also returns the SHA-256 hash that the node has computed, if the response has one.
    pub async fn get_checkpoint_with_checksum(
        &self,
    ) -> Result<(Vec<u8>, Option<Root>), ClientError> {
        let client = Self { max_response_bytes: MAX_CHECKPOINT_BYTES, ..self.clone() };
        let client = client.with_progress_timeout(CHECKPOINT_TIMEOUT);
        let response = client.send_request(client.start_get("/cassowary/v1/checkpoint")).await?;
        let header = response.headers().get(crate::CHECKSUM_HEADER);
        let checksum = header.and_then(|value| value.to_str().ok()?.parse().ok());
        Ok((client.read_body(response).await?, checksum))
    }

    pub async fn get_bid_parents(&self, slot: Slot) -> Result<Vec<BidParent>, ClientError> {
        self.get_data(&format!("/cassowary/v1/builder/parents/{slot}")).await
    }

    pub async fn get_builder_terms(
        &self,
        public_key: &cassowary_types::PublicKey,
        slot: Slot,
    ) -> Result<crate::schema::BuilderTerms, ClientError> {
        let path = format!("/cassowary/v1/builder/terms/{slot}?public_key={}", public_key.0);
        self.get_data(&path).await
    }

    pub async fn submit_bid(&self, bid: &SignedExecutionPayloadBid) -> Result<(), ClientError> {
        self.post_ssz("/eth/v1/beacon/execution_payload_bids", bid.as_ssz_bytes().into()).await
    }

    /// `envelope_ssz` is an encoded `SignedExecutionPayloadEnvelope`.
    pub async fn submit_envelope(&self, envelope_ssz: Bytes) -> Result<(), ClientError> {
        self.post_ssz("/eth/v1/beacon/execution_payload_envelopes", envelope_ssz).await
    }

    /// `body` is an encoded `SignedPayloadSeal` followed by its ciphertext.
    pub async fn submit_sealed_payload(&self, body: Bytes) -> Result<(), ClientError> {
        self.post_ssz("/cassowary/v1/builder/sealed_payloads", body).await
    }

    pub async fn submit_seal_key(&self, key: &cassowary_types::SealKey) -> Result<(), ClientError> {
        self.post_ssz("/cassowary/v1/builder/seal_keys", key.as_ssz_bytes().into()).await
    }

    /// Opens an event stream. It carries the events that happen after this call returns.
    pub async fn subscribe(&self, topics: &[EventTopic]) -> Result<EventStream, ClientError> {
        let topics: Vec<String> = topics.iter().map(EventTopic::to_string).collect();
        let request = self.start_get(&format!("/eth/v1/events?topics={}", topics.join(",")));
        Ok(EventStream::new(self.send_request(request).await?))
    }

    /// Returns the `data` field of any JSON route. `path` starts with a slash.
    pub async fn get_data<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        Ok(self.get_json::<Data<T>>(path).await?.data)
    }

    /// Returns the whole body of any JSON route.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        parse_json(&self.get_bytes(path).await?)
    }

    /// Returns the undecoded body of any route.
    pub async fn get_bytes(&self, path: &str) -> Result<Vec<u8>, ClientError> {
        self.fetch_body(self.start_get(path)).await
    }

    /// Posts `body` to the URL itself, as JSON-RPC does, with a bearer `token`.
    pub async fn post_json<T: DeserializeOwned>(
        &self,
        token: &str,
        body: &impl serde::Serialize,
    ) -> Result<T, ClientError> {
        let request = self.http_client.post(&self.secret_url).bearer_auth(token).json(body);
        parse_json(&self.fetch_body(request).await?)
    }

    /// Also returns whether the response has a length or is chunked.
    async fn get_ssz<T: Decode>(&self, path: &str) -> Result<(T, bool), ClientError> {
        let request = self.apply_timeout(self.start_get(path).header(ACCEPT, SSZ_MEDIA_TYPE));
        let response = self.send_request(request).await?;
        let is_framed = response.content_length().is_some()
            || response.headers().contains_key(TRANSFER_ENCODING);
        let value = T::from_ssz_bytes(&self.read_body(response).await?);
        Ok((value.map_err(|error| ClientError::Malformed(format!("{error:?}")))?, is_framed))
    }

    async fn post_ssz(&self, path: &str, body: Bytes) -> Result<(), ClientError> {
        let request = self.http_client.post(format!("{}{path}", self.secret_url));
        self.fetch_body(request.header(CONTENT_TYPE, SSZ_MEDIA_TYPE).body(body)).await.map(drop)
    }

    fn start_get(&self, path: &str) -> RequestBuilder {
        self.http_client.get(format!("{}{path}", self.secret_url))
    }

    fn apply_timeout(&self, request: RequestBuilder) -> RequestBuilder {
        if self.is_progress_timeout { request } else { request.timeout(self.timeout) }
    }

    async fn fetch_body(&self, request: RequestBuilder) -> Result<Vec<u8>, ClientError> {
        self.read_body(self.send_request(self.apply_timeout(request)).await?).await
    }

    async fn send_request(&self, request: RequestBuilder) -> Result<Response, ClientError> {
        self.check_certificates()?;
        let response = tokio::time::timeout(self.timeout, request.send()).await;
        let response = response.map_err(|_| ClientError::StreamTimeout)??;
        let status = response.status();
        if status == StatusCode::OK {
            return Ok(response);
        }
        if let Some(message) = describe_redirect(&response) {
            return Err(ClientError::Status { code: status.as_u16(), message });
        }
        let body = tokio::time::timeout(self.timeout, self.read_body(response)).await;
        let body = parse_json::<ErrorMessage>(&body.map_err(|_| ClientError::StreamTimeout)??);
        let message = body.map_or_else(|_| status.to_string(), |body| body.message);
        Err(ClientError::Status { code: status.as_u16(), message })
    }

    async fn read_body(&self, mut response: Response) -> Result<Vec<u8>, ClientError> {
        let (mut body, mut progress_time) = (Vec::new(), Instant::now());
        loop {
            let remaining_time = self.timeout.saturating_sub(progress_time.elapsed());
            let chunk = tokio::time::timeout(remaining_time, response.chunk()).await;
            let Some(chunk) = chunk.map_err(|_| ClientError::StreamTimeout)?? else {
                return Ok(body);
            };
            let length = body.len() + chunk.len();
            if length > self.max_response_bytes {
                return Err(ClientError::TooLarge(self.max_response_bytes));
            }
            if length / PROGRESS_BYTES > body.len() / PROGRESS_BYTES {
                progress_time = Instant::now();
            }
            body.extend_from_slice(&chunk);
        }
    }
}

fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(|error| ClientError::Malformed(error.to_string()))
}
