//! History formats, their verifiers and the backfill scheduler, without I/O or a clock.

pub mod backfill;
pub mod checkpoint;
mod compression;
mod format;
pub mod messages;

pub use format::*;
