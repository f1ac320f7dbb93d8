//! Failover among untrusted servers.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_types::{Backoff, NetworkConfig};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

const RETRY_DELAYS: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(4);
/// After this time the next server is asked too. The slow request goes on, so a slow link gets the
/// time that it needs, and a server that trickles does not hold up the others.
const FAILOVER_DELAY: Duration = Duration::from_secs(10);
/// The time for which a response may make no progress. It doubles whenever a server exceeds it.
const PROGRESS_TIMEOUTS: RangeInclusive<Duration> = FAILOVER_DELAY..=Duration::from_secs(1280);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub enum Failure {
    Request(ClientError),
    /// The server will refuse every repetition.
    Gone(ClientError),
    /// The answer is of no use, but an honest server can send it. Holds the cause.
    Mismatch(String),
    /// No honest server sends it. Holds the kind of answer, and the check that it failed.
    Forgery(&'static str, String),
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        if error.is_gone() { Self::Gone(error) } else { Self::Request(error) }
    }
}

pub struct Server {
    pub client: ApiClient,
    /// The clock and the signing domain that the server claims.
    pub config: Mutex<Option<NetworkConfig>>,
    /// When the server is due for the next request of updates. `None` after a failed one.
    pub poll_time: Mutex<Option<Instant>>,
    warned_at: Mutex<Option<Instant>>,
}

/// What one call of `fetch` knows about a server.
struct Candidate {
    server: Arc<Server>,
    timeout: Duration,
    is_in_flight: bool,
    /// Whether it has sent a forgery or a permanent refusal.
    is_excluded: bool,
}

pub struct Servers {
    /// The first is in use.
    servers: VecDeque<Arc<Server>>,
    pub retry_timeout: Duration,
    /// Until a server has answered, a refusal by all of them points to a wrong option, and is final.
    has_answer: bool,
}

impl Servers {
    pub fn new(clients: Vec<ApiClient>, retry_timeout: Duration) -> Self {
        let create_server = |client| {
            let (config, poll_time, warned_at) = Default::default();
            Arc::new(Server { client, config, poll_time, warned_at })
        };
        let servers = clients.into_iter().map(create_server).collect();
        Self { servers, retry_timeout, has_answer: false }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Server>> {
        self.servers.iter()
    }

    /// Puts the server with the earliest `poll_time` in use, and returns that time. A server without
    /// one gets `default_time`. No server's clock can thus delay or hasten the requests to another.
    pub fn select_due_server(&mut self, default_time: Instant) -> Instant {
        let times = self.servers.iter().map(|it| *it.poll_time.lock().get_or_insert(default_time));
        let (time, index) = times.zip(0..).min().unwrap_or((default_time, 0));
        self.servers.rotate_left(index);
        time
    }

    fn remove_server(&mut self, server: &Arc<Server>) {
        self.servers.retain(|other| !Arc::ptr_eq(other, server));
    }

    fn demote_server(&mut self, server: &Arc<Server>, problem: &str) {
        self.remove_server(server);
        let mut warned_at = server.warned_at.lock();
        if warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            let next_server = self.servers.front().map(|next| next.client.get_url());
            let server = server.client.get_url();
            tracing::warn!(server, next_server, problem, "a server is not usable");
        }
        self.servers.push_back(server.clone());
    }

    /// Demotes or drops the server of `candidate`. Returns the error, and whether it is transient.
    fn record_failure(
        &mut self,
        name: &str,
        candidate: &mut Candidate,
        failure: Failure,
    ) -> (anyhow::Error, bool) {
        let url = candidate.server.client.get_url();
        let (error, is_transient) = match failure {
            Failure::Forgery(kind, check) => {
                candidate.is_excluded = true;
                self.remove_server(&candidate.server);
                tracing::warn!(server = url, check, "dropped a server that sent a forged {kind}");
                return (anyhow!("{url} sent a forged {kind}: {check}"), false);
            }
            Failure::Gone(error) => {
                candidate.is_excluded = true;
                (anyhow!(error), false)
            }
            Failure::Mismatch(cause) => (anyhow!(cause), true),
            Failure::Request(error) => {
                if matches!(error, ClientError::StreamTimeout) {
                    candidate.timeout = (candidate.timeout * 2).min(*PROGRESS_TIMEOUTS.end());
                }
                let is_transient = error.is_transient();
                (anyhow!(error), is_transient)
            }
        };
        let error = error.context(format!("cannot fetch {name} from {url}"));
        self.demote_server(&candidate.server, &format!("{error:#}"));
        (error, is_transient)
    }

    /// Repeats `request` until a server's answer passes it. A server that forges is never asked again,
    /// and one that refuses for good is not asked for this request.
    pub async fn fetch<Answer>(
        &mut self,
        name: &str,
        request: impl AsyncFn(&ApiClient, &Server) -> Result<Answer, Failure>,
    ) -> anyhow::Result<Answer> {
        self.fetch_checked(name, request, |_| None).await
    }

    /// Is `fetch`, except that an answer for which `find_problem` returns a text demotes its server,
    /// and is returned only once no other server's request is in flight.
    pub async fn fetch_checked<Answer>(
        &mut self,
        name: &str,
        request: impl AsyncFn(&ApiClient, &Server) -> Result<Answer, Failure>,
        find_problem: impl Fn(&Answer) -> Option<String>,
    ) -> anyhow::Result<Answer> {
        let mut candidates = Vec::from_iter(self.servers.iter().map(|server| Candidate {
            server: server.clone(),
            timeout: *PROGRESS_TIMEOUTS.start(),
            is_in_flight: false,
            is_excluded: false,
        }));
        let send_request = async |index: usize, server: Arc<Server>, timeout| {
            (index, request(&server.client.clone().with_progress_timeout(timeout), &server).await)
        };
        let (start_time, mut backoff) = (Instant::now(), Backoff::default());
        let (mut attempts, mut last_error) =
            (FuturesUnordered::new(), anyhow!("no server is left"));
        let (mut may_send, mut may_recover, mut fallback) = (true, self.has_answer, None);
        // A round has a turn for each server, and then a pause, which is `None`.
        let mut turns = (0..candidates.len()).map(Some).chain([None]).cycle();
        loop {
            let turn = turns.next().flatten();
            let duration = match turn.map(|index| (index, &mut candidates[index])) {
                Some((_, it)) if it.is_in_flight || it.is_excluded || !may_send => continue,
                Some((index, candidate)) => {
                    candidate.is_in_flight = true;
                    attempts.push(send_request(index, candidate.server.clone(), candidate.timeout));
                    FAILOVER_DELAY
                }
                None => {
                    may_send = fallback.is_some() || start_time.elapsed() < self.retry_timeout;
                    let may_retry =
                        may_send && may_recover && candidates.iter().any(|it| !it.is_excluded);
                    if attempts.is_empty() && !may_retry {
                        return Err(last_error);
                    }
                    backoff.record_failure(RETRY_DELAYS, start_time.elapsed(), &mut rand::rng())
                }
            };
            let end_time = Instant::now() + duration;
            while turn.is_none_or(|index| candidates[index].is_in_flight) {
                let Ok(Some((index, result))) = timeout_at(end_time, attempts.next()).await else {
                    tokio::time::sleep_until(end_time).await;
                    break;
                };
                let candidate = &mut candidates[index];
                candidate.is_in_flight = false;
                match result {
                    Ok(answer) => {
                        self.has_answer = true;
                        let Some(problem) = find_problem(&answer) else {
                            self.remove_server(&candidate.server);
                            self.servers.push_front(candidate.server.clone());
                            return Ok(answer);
                        };
                        self.demote_server(&candidate.server, &problem);
                        fallback = Some(answer);
                    }
                    Err(failure) => {
                        let is_transient;
                        (last_error, is_transient) = self.record_failure(name, candidate, failure);
                        may_recover |= is_transient;
                    }
                }
                if let Some(answer) = fallback.take_if(|_| attempts.is_empty()) {
                    return Ok(answer);
                }
            }
            if let Some(candidate) =
                turn.map(|index| &candidates[index]).filter(|it| it.is_in_flight)
            {
                let problem = format!("{name} takes over {FAILOVER_DELAY:?}");
                self.demote_server(&candidate.server, &problem);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// The behaviour of a server whose answers have a problem.
    const STALE: (u64, bool) = (0, true);

    /// Fetches from servers that each succeed or fail after a number of seconds. Returns the index
    /// of the one that answered, the seconds taken, and the number of requests to each.
    async fn run_fetch(behaviours: &[(u64, bool)]) -> (Option<usize>, u64, Vec<usize>) {
        let clients = (0..behaviours.len()).map(|index| format!("127.0.0.1:{}", index + 1));
        let clients = Vec::from_iter(clients.map(|url| ApiClient::new(&url).unwrap()));
        let (start_time, counts) = (Instant::now(), RefCell::new(vec![0; behaviours.len()]));
        let request = async |node: &ApiClient, _: &Server| {
            let index = clients.iter().position(|it| it.get_url() == node.get_url()).unwrap();
            let (seconds, succeeds) = behaviours[index];
            counts.borrow_mut()[index] += 1;
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            succeeds.then_some(index).ok_or(Failure::Request(ClientError::StreamTimeout))
        };
        let mut servers = Servers::new(clients.clone(), Duration::from_secs(60));
        let find_problem = |index: &usize| (behaviours[*index] == STALE).then(String::new);
        let answer = servers.fetch_checked("data", request, find_problem).await.ok();
        (answer, start_time.elapsed().as_secs(), counts.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn slow_transfer_is_not_restarted_and_does_not_hold_up_another_server() {
        assert_eq!(run_fetch(&[(500, true)]).await, (Some(0), 500, vec![1]));
        assert_eq!(run_fetch(&[(500, true), (500, true)]).await, (Some(0), 500, vec![1, 1]));
        assert_eq!(run_fetch(&[(9999, true), (1, true)]).await, (Some(1), 11, vec![1, 1]));
    }

    #[tokio::test(start_paused = true)]
    async fn stale_answer_does_not_cancel_a_slow_request() {
        assert_eq!(run_fetch(&[STALE, (12, true)]).await, (Some(0), 0, vec![1, 0]));
        for (succeeds, expected_index) in [(true, 0), (false, 1)] {
            let (answer, seconds, counts) = run_fetch(&[(100, succeeds), STALE]).await;
            assert_eq!((answer, seconds, counts[0]), (Some(expected_index), 100, 1));
            assert!(counts[1] > 20, "{counts:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn retries_end_with_the_timeout() {
        let (answer, seconds, counts) = run_fetch(&[(0, false), (15, false)]).await;
        assert!(answer.is_none() && (60..100).contains(&seconds), "{seconds} s");
        assert!(counts.iter().all(|count| (3..30).contains(count)), "{counts:?}");
    }
}
