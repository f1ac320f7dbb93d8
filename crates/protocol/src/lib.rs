//! Import, sync, relay and duties as one state machine, without sockets or a clock.

pub mod chain;
pub mod duties;
mod error;
pub mod history;
mod import;
mod node;
pub mod operations;
pub mod readiness;
pub mod signer;
pub mod start;
pub mod sync;
#[cfg(test)]
mod tests;
pub mod votes;

pub use chain::{Chain, ChainEvent, ChainSnapshot};
pub use duties::{Duties, Proposal, get_bid_parents};
pub use error::ProtocolError;
pub use import::{Admission, Dependency, MAX_PENDING_BYTES};
pub use node::{Driver, Node, ResourceUsage, check_finalized_rules};
pub use readiness::{Readiness, StakeShare, StartOptions, WaitReason};
pub use votes::{BidParent, GossipOutcome, PoolContents, Pools, Slashing, SlotDigest};
