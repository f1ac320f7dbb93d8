//! The accept loop, which limits the number of connections.

use std::sync::Arc;

use axum::Router;
use futures::FutureExt;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, unconstrained};
use tokio::time::{Instant, timeout};

use crate::connection::{ConnectionContext, serve_connection};
use crate::idle::IdleConnections;
use crate::limits::{ACCEPT_RETRY_INTERVAL, IDLE_EVICTION_DELAY, LISTEN_BACKLOG};
use crate::memory::MemoryBudget;

/// Serves `router` until the future is dropped, which closes every connection.
pub(crate) async fn accept_connections(
    listener: TcpListener,
    router: Router,
    max_connection_count: usize,
    memory: Arc<MemoryBudget>,
) {
    // The default of 128 drops the connections of many simultaneous clients, which retry only after a second.
    if let Err(error) = SockRef::from(&listener).listen(LISTEN_BACKLOG) {
        tracing::warn!(%error, "cannot raise the API's listen backlog");
    }
    let idle_connections = IdleConnections::new(max_connection_count);
    let context = Arc::new(ConnectionContext { router, memory, idle_connections });
    let permits = Arc::new(Semaphore::new(max_connection_count));
    let connection_gauge = metrics::gauge!("cassowary_api_connections");
    let mut connections = JoinSet::new();
    // When a connection first had to wait since the backlog was last empty.
    let mut wait_start_time = None;
    loop {
        // Unconstrained, so that `None` means an empty backlog and not a forced yield.
        let queued_connection = unconstrained(listener.accept()).now_or_never();
        let result = match queued_connection {
            Some(result) => result,
            None => {
                wait_start_time = None;
                listener.accept().await
            }
        };
        let (stream, address) = match result {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        let permit = loop {
            if permits.available_permits() == 0
                && wait_start_time.get_or_insert_with(Instant::now).elapsed() >= IDLE_EVICTION_DELAY
            {
                context.idle_connections.evict_batch();
            }
            let permit = timeout(ACCEPT_RETRY_INTERVAL, Arc::clone(&permits).acquire_owned());
            if let Ok(permit) = permit.await {
                break permit;
            }
        };
        while connections.try_join_next().is_some() {}
        configure_socket(&stream);
        let (context, connection_gauge) = (Arc::clone(&context), connection_gauge.clone());
        connections.spawn(async move {
            connection_gauge.increment(1);
            if let Err(error) = serve_connection(stream, address.ip().into(), &context).await {
                tracing::trace!(%error, "API connection failed");
            }
            connection_gauge.decrement(1);
            drop(permit);
        });
    }
}

/// A failure here costs only latency or kernel memory.
fn configure_socket(stream: &TcpStream) {
    _ = stream.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(stream).set_tcp_notsent_lowat(crate::limits::MAX_UNSENT_SOCKET_BYTES);
}

#[cfg(test)]
mod tests;
