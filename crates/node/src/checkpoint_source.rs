//! A checkpoint with its block and state, from a file or from another node's API.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use cassowary_api::client::ApiClient;
use cassowary_state::Anchor;
use cassowary_types::{Backoff, Checkpoint, Timestamp};
use tokio::time::timeout;

use crate::NodeError;

const RETRY_DELAYS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(10);
/// A download that takes this long may never end, although it makes progress.
const SLOW_DOWNLOAD_TIME: Duration = Duration::from_secs(30);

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
    /// Returns the unverified anchor file, and the checkpoint that it claims. It asks an unreachable
    /// or busy node again without end. It calls `notify_delay` before each wait, and during a slow download.
    pub(crate) async fn read_anchor(
        &self,
        notify_delay: impl Fn(),
    ) -> Result<(Checkpoint, Vec<u8>), NodeError> {
        let mut backoff = Backoff::default();
        let bytes = match self {
            Self::File(path) => std::fs::read(path).map_err(|cause| self.wrap_error(cause))?,
            Self::Api(node) => loop {
                let mut download = pin!(node.get_checkpoint());
                let result = loop {
                    if let Ok(result) = timeout(SLOW_DOWNLOAD_TIME, &mut download).await {
                        break result;
                    }
                    tracing::warn!("the checkpoint from {self} is still incomplete");
                    notify_delay();
                };
                match result {
                    Err(cause) if cause.is_transient() => {
                        let error: &dyn std::error::Error = &cause;
                        tracing::warn!(
                            error,
                            "cannot get the checkpoint from {self}; asking again"
                        );
                    }
                    result => break result.map_err(|cause| self.wrap_error(cause))?,
                }
                notify_delay();
                let delay = backoff.record_failure(RETRY_DELAYS, Timestamp::ZERO, &mut rand::rng());
                tokio::time::sleep(delay).await;
            },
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
