//! Whether the node may report a head and sign.

mod report;

pub use self::report::{Readiness, StakeShare, WaitReason};
