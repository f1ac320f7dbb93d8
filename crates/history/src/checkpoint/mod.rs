//! Downloads a checkpoint's block and state from untrusted peers, and caches states for serving.

mod assembly;
mod cache;
mod download;

pub use assembly::{encode_checkpoint_piece, encode_validator_keys};
pub use cache::CheckpointCache;
pub use download::{CheckpointDownload, CheckpointError, REFUSAL_TIMEOUT};
