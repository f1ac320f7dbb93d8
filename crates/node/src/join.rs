//! Gives the chain store the anchor that the node starts from.

use std::path::Path;

use cassowary_protocol::start::{Fallback, MissingAnchor};
use cassowary_state::{Anchor, AnchorError, EncodingError};
use cassowary_storage::{ChainStore, HistoryReader};
use cassowary_types::Checkpoint;

use crate::history::HistoryHandle;
use crate::{CheckpointSource, NodeError, NodeOptions};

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
        let (mut checkpoint, mut anchor_file) = (options.checkpoint, None);
        // A source is trusted only by a node that knows no finality, so a restart does not ask it.
        if let Some(source) = &options.checkpoint_source
            && checkpoint.is_none()
            && [store.get_finalized(), finality_floor].iter().flatten().all(|it| it.epoch == 0)
        {
            let (claimed, _) = anchor_file.insert(source.read_anchor().await?);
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
        loop {
            let is_operators = checkpoint == Some(missing.checkpoint);
            match self.obtain_anchor(missing.checkpoint, is_operators, anchor_file.take()).await {
                Err(NodeError::Checkpoint(error)) => match missing.select_fallback(error)? {
                    Fallback::OpenStoredAnchor => return Ok(()),
                    Fallback::DownloadAgain => {}
                },
                result => return Ok(missing.store_anchor(store, &result?)?),
            }
        }
    }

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
        if let Some(source) = options.checkpoint_source.as_ref().filter(|_| is_operators) {
            let (claimed, bytes) = match anchor_file {
                Some(anchor_file) => anchor_file,
                None => source.read_anchor().await?,
            };
            match Anchor::decode(&bytes, registry.as_ref()) {
                _ if claimed.epoch > checkpoint.epoch
                    && matches!(source, CheckpointSource::Api(_)) =>
                {
                    tracing::info!(%claimed, "{source} has finalized a later checkpoint");
                }
                Err(AnchorError::Encoding(EncodingError::MissingKeys)) => {
                    tracing::info!(
                        "the public keys have to come from peers, because genesis.ssz is absent"
                    );
                }
                result => {
                    let result =
                        result.and_then(|it| it.verify(checkpoint, &options.config).map(|()| it));
                    return result.map_err(|cause| source.wrap_error(cause));
                }
            }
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
