//! History formats, their verifiers and their download, without I/O or a clock.

pub mod announcement;
pub mod backfill;
pub mod checkpoint;
mod compression;
pub mod download;
mod format;
pub mod messages;
mod recent_bytes;

pub use compression::{compress_blocks, decompress_blocks};
pub use format::*;
