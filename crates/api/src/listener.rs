//! The accept loop, which limits the number of connections.

use std::sync::Arc;

use axum::Router;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;

use crate::connection::{ConnectionContext, serve_connection};
use crate::limits::{ACCEPT_RETRY_INTERVAL, LISTEN_BACKLOG};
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
    let context = Arc::new(ConnectionContext { router, memory, idle_eviction: Notify::new() });
    let permits = Arc::new(Semaphore::new(max_connection_count));
    let connection_gauge = metrics::gauge!("cassowary_api_connections");
    let mut connections = JoinSet::new();
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        if permits.available_permits() == 0 {
            context.idle_eviction.notify_one();
        }
        let Ok(permit) = Arc::clone(&permits).acquire_owned().await else { return };
        while connections.try_join_next().is_some() {}
        configure_socket(&stream);
        let (context, connection_gauge) = (Arc::clone(&context), connection_gauge.clone());
        connections.spawn(async move {
            connection_gauge.increment(1);
            if let Err(error) = serve_connection(stream, &context).await {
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
