//! Asks the nodes in turn, so that one honest node is enough, and ends when none can help.

use std::time::Duration;

use anyhow::{anyhow, bail};
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use tokio::time::{Instant, sleep, timeout};

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(4);
/// A node that trickles its answers keeps the others waiting for at most this long.
const TURN_TIMEOUT: Duration = Duration::from_secs(120);
/// A command ends if all nodes fail for an epoch, and at least this long, which lets a node restart.
const MIN_OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// It also ends once each node has refused or lied in this many consecutive turns. An honest node can
/// refuse briefly, while it is a block behind.
const MAX_REFUSAL_COUNT: u32 = 3;

/// An honest node's finalized state is ahead of its light-client update for about a slot.
#[derive(Debug)]
pub struct OtherStateProof(pub &'static str);

impl std::fmt::Display for OtherStateProof {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "the node has not proven {} for the newest provably finalized block",
            self.0
        )
    }
}

impl std::error::Error for OtherStateProof {}

/// The result of a turn in which the node has answered as it should.
pub enum Turn<T> {
    Done(T),
    /// Says what the command waits for.
    Waiting(String),
}

#[derive(Clone)]
pub struct Node {
    pub index: usize,
    pub client: ApiClient,
    /// Whether the user has named no other node.
    pub is_alone: bool,
}

#[derive(Clone, Default)]
struct Record {
    refusal_count: u32,
    last_message: String,
}

pub struct Nodes {
    nodes: Vec<Node>,
    interval: Duration,
    outage_timeout: Duration,
}

fn is_transient(error: &anyhow::Error) -> bool {
    error.is::<OtherStateProof>() || error.downcast_ref().is_some_and(ClientError::is_transient)
}

impl Nodes {
    pub fn new(urls: &[String], slot_duration: Duration) -> anyhow::Result<Self> {
        let create_node = |(index, url): (usize, &String)| {
            let client = ApiClient::new(url)?.with_progress_timeout(PROGRESS_TIMEOUT);
            anyhow::Ok(Node { index, client, is_alone: urls.len() == 1 })
        };
        Ok(Self {
            nodes: urls.iter().enumerate().map(create_node).collect::<Result<_, _>>()?,
            interval: slot_duration.min(MAX_POLL_INTERVAL),
            outage_timeout: MIN_OUTAGE_TIMEOUT.max(slot_duration * SLOTS_PER_EPOCH as u32),
        })
    }

    /// Calls `take_turn` for each node in turn until it is done. A turn can be cancelled at any `await`.
    pub async fn poll_until_done<T>(
        &self,
        mut take_turn: impl AsyncFnMut(&Node) -> anyhow::Result<Turn<T>>,
    ) -> anyhow::Result<T> {
        let (mut records, mut outage_start) = (vec![Record::default(); self.nodes.len()], None);
        loop {
            let mut has_answer = false;
            for node in &self.nodes {
                let turn_timeout = if node.is_alone { Duration::MAX } else { TURN_TIMEOUT };
                let result = timeout(turn_timeout, take_turn(node)).await;
                let record = &mut records[node.index];
                let (message, prefix) =
                    match result.unwrap_or(Err(ClientError::StreamTimeout.into())) {
                        Ok(Turn::Done(value)) => return Ok(value),
                        Ok(Turn::Waiting(message)) => {
                            (record.refusal_count, has_answer) = (0, true);
                            (message, "")
                        }
                        Err(error) => {
                            record.refusal_count =
                                if is_transient(&error) { 0 } else { record.refusal_count + 1 };
                            (format!("{error:#}"), "retrying: ")
                        }
                    };
                let name = format!("--api number {}: ", node.index + 1);
                let message = if node.is_alone { message } else { name + &message };
                if message != record.last_message {
                    eprintln!("{prefix}{message}");
                    record.last_message = message;
                }
            }
            let messages =
                Vec::from_iter(records.iter().map(|it| it.last_message.as_str())).join("; ");
            if records.iter().all(|record| record.refusal_count >= MAX_REFUSAL_COUNT) {
                return Err(anyhow!(messages));
            }
            // Slow nodes can make one round last longer than the timeout, so only whole rounds count.
            outage_start = (!has_answer).then(|| outage_start.unwrap_or_else(Instant::now));
            if outage_start.is_some_and(|start| start.elapsed() >= self.outage_timeout) {
                bail!(
                    "no node has given a usable answer for {:?}, and the same command continues later: \
                     {messages}",
                    self.outage_timeout
                );
            }
            sleep(self.interval).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No test sends a request.
    fn create_nodes(count: usize) -> Nodes {
        Nodes::new(&vec!["http://127.0.0.1:1".into(); count], Duration::from_secs(1)).unwrap()
    }

    fn create_status_error(code: u16) -> anyhow::Error {
        ClientError::Status { code, message: "cause".into() }.into()
    }

    #[tokio::test(start_paused = true)]
    async fn unavailable_node_is_retried_until_the_outage_timeout() {
        let start = Instant::now();
        let take_turn = async |_: &Node| Err::<Turn<()>, _>(create_status_error(503));
        let error = create_nodes(1).poll_until_done(take_turn).await.unwrap_err();
        assert!(error.to_string().contains("503: cause"), "{error}");
        assert_eq!(start.elapsed(), MIN_OUTAGE_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_never_answer_are_no_outage_beside_one_that_does() {
        let mut turn_count = 0;
        let take_turn = async |node: &Node| {
            if node.index > 0 {
                std::future::pending::<()>().await;
            }
            turn_count += 1;
            Ok(if turn_count < 3 { Turn::Waiting(String::new()) } else { Turn::Done(()) })
        };
        create_nodes(3).poll_until_done(take_turn).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn restarting_node_outlasts_one_that_refuses_and_one_that_never_answers() {
        let mut turn_count = 0;
        let take_turn = async |node: &Node| match node.index {
            0 => Err(create_status_error(400)),
            _ if turn_count < 10 * MAX_REFUSAL_COUNT => {
                turn_count += 1;
                Err(create_status_error(503))
            }
            _ => Ok(Turn::Done(())),
        };
        create_nodes(2).poll_until_done(take_turn).await.unwrap();
        let take_turn = async |node: &Node| match node.index {
            0 => std::future::pending().await,
            _ => Ok(Turn::Done(())),
        };
        create_nodes(2).poll_until_done(take_turn).await.unwrap();
    }
}
