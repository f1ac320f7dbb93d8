//! Performs the blocking actions of the peer manager off the network's thread.

use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::task::{Context, Poll};

use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::peer_file::{read_peer_file, write_peer_file};
use crate::peers::StoredPeer;

/// Returns the peers in the file `path`. They only speed up a start, so an error is not fatal.
pub(crate) fn load_peers(path: Option<&PathBuf>) -> Vec<StoredPeer> {
    let Some(path) = path else { return Vec::new() };
    read_peer_file(path).unwrap_or_else(|cause| {
        tracing::warn!(?path, %cause, "cannot read the stored peers; starting from the boot nodes");
        Vec::new()
    })
}

async fn write_latest_peers(path: PathBuf, mut peers: watch::Receiver<Vec<StoredPeer>>) {
    while peers.changed().await.is_ok() {
        let (path, peers) = (path.clone(), peers.borrow_and_update().clone());
        let write = move || {
            if let Err(cause) = write_peer_file(&path, &peers) {
                tracing::warn!(?path, %cause, "cannot store the peers");
            }
        };
        _ = tokio::task::spawn_blocking(write).await;
    }
}

/// A host name and its addresses.
type ResolvedName = (String, io::Result<Vec<IpAddr>>);

pub(crate) struct PeerIo {
    /// At most one for each configured name.
    lookups: JoinSet<ResolvedName>,
    stored_peers: watch::Sender<Vec<StoredPeer>>,
}

impl PeerIo {
    /// Must be called inside a runtime. Without `peer_file`, no peers are stored.
    pub fn new(peer_file: Option<PathBuf>) -> Self {
        let (stored_peers, receiver) = watch::channel(Vec::new());
        if let Some(path) = peer_file {
            tokio::spawn(write_latest_peers(path, receiver));
        }
        Self { lookups: JoinSet::new(), stored_peers }
    }

    /// Performs `PeerAction::StorePeers`.
    pub fn store_peers(&self, peers: Vec<StoredPeer>) {
        self.stored_peers.send_replace(peers);
    }

    /// Starts `PeerAction::Resolve`.
    pub fn resolve_name(&mut self, host: String) {
        self.lookups.spawn(async move {
            let addresses = tokio::net::lookup_host((host.clone(), 0)).await;
            (host, addresses.map(|addresses| addresses.map(|address| address.ip()).collect()))
        });
    }

    /// Returns the next result for `PeerManager::handle_resolved_name`. Poll it again after each
    /// call of `resolve_name`.
    pub fn poll_resolved_name(&mut self, context: &mut Context<'_>) -> Poll<ResolvedName> {
        match self.lookups.poll_join_next(context) {
            Poll::Ready(Some(Ok(resolved_name))) => Poll::Ready(resolved_name),
            _ => Poll::Pending,
        }
    }
}
