//! Sends requests at a fixed arrival rate.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use cassowary_api::schema::SSZ_MEDIA_TYPE;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::requests::{RequestSource, UNVERIFIED_ROUTE};
use crate::bench::connection::{LoadConnection, Upload};

/// A request that finds no free connection until this long after the load's end is not sent.
const SEND_TIMEOUT: Duration = Duration::from_millis(500);

/// Requests `routes` in turn, at a rate that does not depend on the answers.
pub struct Load {
    pub source: Arc<RequestSource>,
    pub routes: Vec<&'static str>,
    /// The body of each request to a route for builders.
    pub message: Option<watch::Receiver<Bytes>>,
    pub ranks: Zipf<f64>,
    pub requests_per_s: u32,
    pub start_time: Instant,
    pub duration: Duration,
    pub next_request_index: AtomicU64,
}

impl Load {
    /// Returns the latency in milliseconds of each request that this connection took.
    async fn run_connection(self: Arc<Self>) -> anyhow::Result<Vec<f64>> {
        let mut connection = LoadConnection::connect(&self.source.url).await?;
        let mut latencies_ms = Vec::new();
        loop {
            let index = self.next_request_index.fetch_add(1, Ordering::Relaxed);
            let offset = Duration::from_secs(index) / self.requests_per_s;
            let mut due_time = self.start_time + offset;
            if offset >= self.duration {
                return Ok(latencies_ms);
            } else if self.start_time.elapsed() > self.duration + SEND_TIMEOUT {
                latencies_ms.push(f64::INFINITY);
                continue;
            } else if Instant::now() < due_time {
                tokio::time::sleep_until(due_time).await;
                // The timer's rounding is not the node's latency.
                due_time = Instant::now();
            }
            let route = self.routes[index as usize % self.routes.len()];
            let rank = Xoshiro256PlusPlus::seed_from_u64(index).sample(self.ranks) as u64 - 1;
            let path = self.source.expand_parameters(route.trim_start_matches("POST "), rank);
            let upload = match &self.message {
                Some(message) => {
                    Some(Upload { media_type: SSZ_MEDIA_TYPE, body: message.borrow().clone() })
                }
                None => route.starts_with("POST ").then(|| self.source.build_index_list(rank)),
            };
            let Ok((code, body)) = connection.send_request(&path, upload).await else {
                latencies_ms.push(f64::INFINITY);
                connection = LoadConnection::connect(&self.source.url).await?;
                continue;
            };
            let mut latency_ms = due_time.elapsed().as_secs_f64() * 1e3;
            match code {
                200 | 206 => self.source.check_answer(route, rank, body).context(path)?,
                // A skipped slot, or a payload that was not included.
                404 if route.contains("slot}") && route.starts_with("/eth") => {}
                503 if route == UNVERIFIED_ROUTE
                    && str::from_utf8(body)?.contains("not yet verified") => {}
                503 => latency_ms = f64::INFINITY,
                _ => bail!("{path} answered {code}: {}", String::from_utf8_lossy(body)),
            }
            latencies_ms.push(latency_ms);
        }
    }

    /// Returns the latency of each request in milliseconds.
    pub async fn run_connections(self, connection_count: usize) -> anyhow::Result<Vec<f64>> {
        let load = Arc::new(self);
        let tasks =
            JoinSet::from_iter((0..connection_count).map(|_| Arc::clone(&load).run_connection()));
        Ok(tasks.join_all().await.into_iter().collect::<anyhow::Result<Vec<_>>>()?.concat())
    }
}
