//! Gives the chain store the anchor that the node starts from.

use std::future::pending;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cassowary_protocol::start::{Fallback, MissingAnchor};
use cassowary_state::{Anchor, AnchorError, EncodingError, Registry};
use cassowary_storage::{ChainStore, HistoryReader};
use cassowary_types::Checkpoint;
use tokio::sync::Notify;

use crate::history::HistoryHandle;
use crate::{CheckpointSource, NodeError, NodeOptions};

const PEER_RETRY_DELAY: Duration = Duration::from_secs(10);
const SOURCE_RETRY_DELAY: Duration = Duration::from_secs(10);

pub struct Join<'a> {
    pub options: &'a NodeOptions,
    pub store: &'a ChainStore,
    pub history: &'a HistoryHandle,
    pub history_reader: &'a HistoryReader,
    pub finality_floor: Option<Checkpoint>,
}

/// Peers may refuse a checkpoint that a slow or busy source still delivers, so their refusal counts
/// only once `is_refusal_final`.
async fn retry_until_source_ends<T>(
    download: impl AsyncFn() -> Result<T, NodeError>,
    is_refusal_final: &AtomicBool,
) -> Result<T, NodeError> {
    loop {
        match download().await {
            Err(NodeError::Checkpoint(error)) if !is_refusal_final.load(Ordering::Relaxed) => {
                tracing::warn!(%error, "peers do not serve the checkpoint; waiting for its URL");
                tokio::time::sleep(PEER_RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

/// Reads an anchor whose block implies its epoch. A URL is asked until it has one, since the download
/// can be damaged, and a checkpoint after an epoch without blocks is replaced by the next.
async fn read_trusted_source(
    source: &CheckpointSource,
) -> Result<(Checkpoint, Vec<u8>), NodeError> {
    loop {
        let (claimed, bytes) = source.read_anchor(|| {}).await?;
        match Anchor::check_implied_epoch(&bytes) {
            Err(error) if matches!(source, CheckpointSource::Api(_)) => {
                tracing::warn!(%error, "cannot trust the checkpoint from {source}; asking again");
                tokio::time::sleep(SOURCE_RETRY_DELAY).await;
            }
            result => return result.map(|()| (claimed, bytes)).map_err(|it| source.wrap_error(it)),
        }
    }
}

impl Join<'_> {
    /// Starts from the newest of the stored checkpoint, the finality floor and the operator's
    /// checkpoint. Nothing is written if they conflict.
    pub async fn initialize_store(&self) -> Result<(), NodeError> {
        let Self { options, store, history_reader, finality_floor, .. } = *self;
        let (mut checkpoint, mut anchor_file) = (options.checkpoint, None);
        // A source is trusted only by a node that knows no finality, so a restart does not ask it.
        if let Some(source) = &options.checkpoint_source
            && checkpoint.is_none()
            && !self.has_finality()
        {
            let (claimed, _) = anchor_file.insert(read_trusted_source(source).await?);
            tracing::warn!(checkpoint = %claimed, "trusting {source} for the checkpoint, because --checkpoint is not given");
            checkpoint = Some(*claimed);
        }
        let missing = MissingAnchor::find(
            &options.config,
            store,
            history_reader,
            finality_floor,
            checkpoint,
        )?;
        let Some(mut missing) = missing else { return Ok(()) };
        let is_operators_newest = checkpoint == Some(missing.checkpoint);
        loop {
            let is_operators = is_operators_newest && checkpoint == Some(missing.checkpoint);
            match self.obtain_anchor(missing.checkpoint, is_operators, anchor_file.take()).await {
                Err(NodeError::Checkpoint(error)) => match missing.select_fallback(error)? {
                    Fallback::OpenStoredAnchor => return Ok(()),
                    Fallback::DownloadAgain => {}
                },
                result => {
                    return Ok(missing.store_anchor(store, &self.history.context, &result?)?);
                }
            }
        }
    }

    fn has_finality(&self) -> bool {
        [self.store.get_finalized(), self.finality_floor].iter().flatten().any(|it| it.epoch > 0)
    }

    /// `is_operators` says that the operator gave `checkpoint`, and that the node knows no newer one.
    async fn obtain_anchor(
        &self,
        checkpoint: Checkpoint,
        is_operators: bool,
        anchor_file: Option<(Checkpoint, Vec<u8>)>,
    ) -> Result<Anchor, NodeError> {
        let options = self.options;
        let genesis = options.config.get_genesis_checkpoint();
        let mut registry = self.store.load_registry().ok();
        if options.genesis_file.exists() && (checkpoint == genesis || registry.is_none()) {
            let anchor = self.load_anchor_file(&options.genesis_file, genesis)?;
            if checkpoint == genesis {
                return Ok(anchor);
            }
            registry = Some(anchor.state.get_registry().clone());
        }
        let download = async || {
            let origin = match checkpoint {
                _ if is_operators || options.checkpoint == Some(checkpoint) => "--checkpoint",
                _ if checkpoint == genesis => "genesis",
                _ => "finality floor",
            };
            tracing::info!(%checkpoint, origin, "downloading the checkpoint from peers");
            Ok(self.history.download_checkpoint(checkpoint, registry.clone()).await?)
        };
        // A file may hold the node's own checkpoint too, which it then proves like any other.
        let source = (options.checkpoint_source.as_ref())
            .filter(|source| is_operators || matches!(source, CheckpointSource::File(_)));
        let Some(source) = source else { return download().await };
        // At the first join, a wrong file is the operator's mistake, and so is a wrong source that
        // nothing else checks. Later, the option may be left over from that join.
        let is_required = is_operators
            && !self.has_finality()
            && (options.checkpoint.is_none() || matches!(source, CheckpointSource::File(_)));
        // The node's own floor has fallbacks, which must not wait for a source that may be retired.
        let is_floor = self.finality_floor == Some(checkpoint);
        let (source_failed, is_refusal_final) = (Notify::new(), AtomicBool::new(is_floor));
        let read_source = async {
            let anchor_file = match anchor_file {
                Some(anchor_file) => Ok(anchor_file),
                None => source.read_anchor(|| source_failed.notify_one()).await,
            };
            let verify =
                |file| self.verify_anchor_file(source, file, checkpoint, registry.as_ref());
            match anchor_file.and_then(verify) {
                Ok(Some(anchor)) => return Ok(anchor),
                Ok(None) => {}
                Err(error) if is_required => return Err(error),
                Err(error) if is_operators => {
                    let error: &dyn std::error::Error = &error;
                    tracing::warn!(error, "the checkpoint has to come from peers");
                }
                Err(_) => {}
            }
            is_refusal_final.store(true, Ordering::Relaxed);
            source_failed.notify_one();
            pending().await
        };
        let download_after_failure = async {
            source_failed.notified().await;
            retry_until_source_ends(download, &is_refusal_final).await
        };
        tokio::select! {
            result = read_source => Ok(self.history.download_link(result?).await?),
            result = download_after_failure => result,
        }
    }

    /// Returns `None` if `source` is right and yet cannot give the anchor of `checkpoint`.
    fn verify_anchor_file(
        &self,
        source: &CheckpointSource,
        (claimed, bytes): (Checkpoint, Vec<u8>),
        checkpoint: Checkpoint,
        registry: Option<&Arc<Registry>>,
    ) -> Result<Option<Anchor>, NodeError> {
        if claimed.epoch > checkpoint.epoch && matches!(source, CheckpointSource::Api(_)) {
            tracing::info!(%claimed, "{source} has finalized a later checkpoint");
            return Ok(None);
        }
        match Anchor::decode(&bytes, registry) {
            Err(AnchorError::Encoding(EncodingError::MissingKeys)) => {
                tracing::info!(
                    "the public keys have to come from peers, because genesis.ssz is absent"
                );
                Ok(None)
            }
            result => result
                .and_then(|it| it.verify(checkpoint, &self.options.config).map(|()| Some(it)))
                .map_err(|cause| source.wrap_error(cause)),
        }
    }

    fn load_anchor_file(&self, path: &Path, checkpoint: Checkpoint) -> Result<Anchor, NodeError> {
        Anchor::load(path)
            .and_then(|anchor| anchor.verify(checkpoint, &self.options.config).map(|()| anchor))
            .map_err(|cause| NodeError::AnchorFile { path: path.into(), cause })
    }
}

#[cfg(test)]
mod tests {
    use cassowary_protocol::history::CheckpointError;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refusal_of_peers_counts_only_after_the_source_has_ended() {
        let request_count = std::cell::Cell::new(0);
        let refuse = async || {
            request_count.set(request_count.get() + 1);
            Err::<(), _>(CheckpointError::Cancelled.into())
        };
        let is_refusal_final = AtomicBool::new(false);
        let mut download = std::pin::pin!(retry_until_source_ends(refuse, &is_refusal_final));
        tokio::time::timeout(PEER_RETRY_DELAY * 21 / 2, &mut download).await.unwrap_err();
        assert_eq!(request_count.get(), 11);
        is_refusal_final.store(true, Ordering::Relaxed);
        assert!(matches!(download.await, Err(NodeError::Checkpoint(CheckpointError::Cancelled))));
        assert_eq!(request_count.get(), 12);

        let fail =
            async || Err::<(), _>(cassowary_storage::StorageError::Damaged("state".into()).into());
        let result = retry_until_source_ends(fail, &AtomicBool::new(false)).await;
        assert!(matches!(result, Err(NodeError::Storage(_))), "another error must end the retries");
    }
}
