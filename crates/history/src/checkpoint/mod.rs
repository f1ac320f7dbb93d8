//! Downloads a checkpoint's block and state from untrusted peers, and caches states for serving.

mod assembly;
mod cache;
mod download;
mod route;
mod span;

pub use assembly::{Rebuild, encode_base_piece, encode_checkpoint_piece, encode_validator_keys};
pub use cache::CheckpointCache;
pub use download::{CheckpointDownload, CheckpointError, REFUSAL_TIMEOUT, Route};
pub use route::RouteDownload;
pub use span::{SPAN_EPOCHS, Span, encode_ancestors};
