//! Failover among untrusted servers.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, anyhow};
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_types::Backoff;
use tokio::time::Instant;

const RETRY_DELAYS: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(4);
/// A response's time doubles after each round in which every server has failed. A slow link thus
/// gets what it needs, and a server that trickles does not hold up the others.
const RESPONSE_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(10)..=Duration::from_secs(1280);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub enum Failure {
    Request(ClientError),
    /// No honest server sends it. Holds the kind of answer, and the check that it failed.
    Forgery(&'static str, String),
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        Self::Request(error)
    }
}

struct Server {
    client: ApiClient,
    warned_at: Option<Instant>,
}

pub struct Servers {
    /// The first is in use.
    servers: VecDeque<Server>,
    pub retry_timeout: Duration,
}

impl Servers {
    pub fn new(clients: Vec<ApiClient>, retry_timeout: Duration) -> Self {
        let servers = clients.into_iter().map(|client| Server { client, warned_at: None });
        Self { servers: servers.collect(), retry_timeout }
    }

    /// Moves on to the next server because of `problem`.
    pub fn switch_server(&mut self, problem: &str) {
        let Some(mut server) = self.servers.pop_front() else { return };
        if server.warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            server.warned_at = Some(Instant::now());
            let next_server = self.servers.front().map(|next| next.client.get_url());
            tracing::warn!(
                server = server.client.get_url(),
                next_server,
                problem,
                "a server is not usable"
            );
        }
        self.servers.push_back(server);
    }

    /// Repeats `request` until a server's answer passes it. A server that forges is not asked again.
    pub async fn fetch<Answer>(
        &mut self,
        name: &str,
        mut request: impl AsyncFnMut(&ApiClient) -> Result<Answer, Failure>,
    ) -> anyhow::Result<Answer> {
        let (start_time, mut backoff, mut timeout) =
            (Instant::now(), Backoff::default(), *RESPONSE_TIMEOUTS.start());
        loop {
            let (mut last_error, mut is_transient, mut has_timed_out) = (None, false, false);
            for _ in 0..self.servers.len() {
                let client = self
                    .servers
                    .front()
                    .context("no server is left")?
                    .client
                    .clone()
                    .with_timeout(timeout);
                let (url, send_time) = (client.get_url(), Instant::now());
                last_error = Some(match request(&client).await {
                    Ok(answer) => return Ok(answer),
                    Err(Failure::Forgery(kind, check)) => {
                        self.servers.pop_front();
                        tracing::warn!(
                            server = url,
                            check,
                            "dropped a server that sent a forged {kind}"
                        );
                        anyhow!("{url} sent a forged {kind}: {check}")
                    }
                    Err(Failure::Request(error)) => {
                        is_transient |= error.is_transient();
                        has_timed_out |= send_time.elapsed() >= timeout;
                        let error =
                            anyhow!(error).context(format!("cannot fetch {name} from {url}"));
                        self.switch_server(&format!("{error:#}"));
                        error
                    }
                });
            }
            if !is_transient || start_time.elapsed() >= self.retry_timeout {
                return Err(last_error.context("no server is left")?);
            }
            if has_timed_out {
                timeout = (timeout * 2).min(*RESPONSE_TIMEOUTS.end());
            }
            let delay =
                backoff.record_failure(RETRY_DELAYS, start_time.elapsed(), &mut rand::rng());
            tokio::time::sleep(delay).await;
        }
    }
}
