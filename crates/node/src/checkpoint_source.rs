//! A checkpoint with its block and state, from a file or from another node's API.

use std::path::PathBuf;

use cassowary_api::client::ApiClient;
use cassowary_state::Anchor;
use cassowary_types::Checkpoint;

use crate::NodeError;

#[derive(Clone, Debug)]
pub enum CheckpointSource {
    File(PathBuf),
    Api(ApiClient),
}

impl std::fmt::Display for CheckpointSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::File(path) => path.display().fmt(formatter),
            Self::Api(node) => node.get_url().fmt(formatter),
        }
    }
}

impl CheckpointSource {
    /// Returns the unverified anchor file, and the checkpoint that it claims.
    pub(crate) async fn read_anchor(&self) -> Result<(Checkpoint, Vec<u8>), NodeError> {
        let bytes = match self {
            Self::File(path) => std::fs::read(path).map_err(|cause| self.wrap_error(cause))?,
            Self::Api(node) => {
                node.get_checkpoint().await.map_err(|cause| self.wrap_error(cause))?
            }
        };
        Ok((Anchor::read_checkpoint(&bytes).map_err(|cause| self.wrap_error(cause))?, bytes))
    }

    pub(crate) fn wrap_error(
        &self,
        cause: impl std::error::Error + Send + Sync + 'static,
    ) -> NodeError {
        NodeError::CheckpointSource { origin: self.to_string(), source: cause.into() }
    }
}
