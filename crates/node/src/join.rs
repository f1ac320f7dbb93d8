//! Gives the chain store the anchor that the node starts from.

use std::path::Path;

use cassowary_protocol::start::{Fallback, MissingAnchor};
use cassowary_state::Anchor;
use cassowary_storage::{ChainStore, HistoryReader};
use cassowary_types::Checkpoint;

use crate::history::HistoryHandle;
use crate::{NodeError, NodeOptions};

pub struct Join<'a> {
    pub options: &'a NodeOptions,
    pub store: &'a ChainStore,
    pub history: &'a HistoryHandle,
    pub history_reader: &'a HistoryReader,
    pub finality_floor: Option<Checkpoint>,
}

impl Join<'_> {
    /// Starts from the newest of the stored checkpoint, the finality floor and the operator's
    /// checkpoint. Nothing is written if they conflict.
    pub async fn initialize_store(&self) -> Result<(), NodeError> {
        let Self { options, store, history_reader, finality_floor, .. } = *self;
        let missing = MissingAnchor::find(
            &options.config,
            store,
            history_reader,
            finality_floor,
            options.checkpoint,
        )?;
        let Some(mut missing) = missing else { return Ok(()) };
        loop {
            match self.obtain_anchor(missing.checkpoint).await {
                Err(NodeError::Checkpoint(error)) => match missing.select_fallback(error)? {
                    Fallback::OpenStoredAnchor => return Ok(()),
                    Fallback::DownloadAgain => {}
                },
                result => return Ok(missing.store_anchor(store, &result?)?),
            }
        }
    }

    async fn obtain_anchor(&self, checkpoint: Checkpoint) -> Result<Anchor, NodeError> {
        let options = self.options;
        let is_operators = options.checkpoint == Some(checkpoint);
        if let Some(path) = options.checkpoint_file.as_ref().filter(|_| is_operators) {
            return self.load_anchor_file(path, checkpoint);
        }
        let genesis = options.config.get_genesis_checkpoint();
        let mut registry = self.store.load_registry().ok();
        if options.genesis_file.exists() && (checkpoint == genesis || registry.is_none()) {
            let anchor = self.load_anchor_file(&options.genesis_file, genesis)?;
            if checkpoint == genesis {
                return Ok(anchor);
            }
            registry = Some(anchor.state.get_registry().clone());
        }
        let origin = match checkpoint {
            _ if is_operators => "--checkpoint",
            _ if checkpoint == genesis => "genesis",
            _ => "finality floor",
        };
        tracing::info!(%checkpoint, origin, "downloading the checkpoint from peers");
        Ok(self.history.download_checkpoint(checkpoint, registry).await?)
    }

    fn load_anchor_file(&self, path: &Path, checkpoint: Checkpoint) -> Result<Anchor, NodeError> {
        Anchor::load(path)
            .and_then(|anchor| anchor.verify(checkpoint, &self.options.config).map(|()| anchor))
            .map_err(|cause| NodeError::AnchorFile { path: path.into(), cause })
    }
}
