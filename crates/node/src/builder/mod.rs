//! A builder: an HTTP client that bids before each slot and reveals the payloads that win.
//!
//! [`machine::BuilderMachine`] makes every decision and does no I/O. `driver` gives it HTTP, threads
//! and clocks, and the simulator gives it virtual ones. A [`PayloadSource`] supplies the contents.

mod directory;
mod driver;
mod earlier_runs;
mod finality;
mod jobs;
mod key;
pub mod machine;
mod policy;
mod progress;
mod publisher;
mod signer;
mod source;
mod spool;
mod trusted_root;

pub use directory::DirectoryState;
pub use driver::{run_builder, run_builder_with_source};
pub use jobs::{Job, JobOutput};
pub use key::BuilderKey;
pub use policy::{
    BuilderPolicy, FixedPolicy, LogNormalPolicy, PayloadPlan, RevealDecision, RevealMode,
    compute_mean_payload_bytes,
};
pub use progress::{MIN_PUBLISHER_BID_VALUE, Progress};
pub use publisher::{Publication, PublishError, PublishOptions, publish_packed, publish_payloads};
pub use signer::{BidMatcher, PayloadSigner};
pub use source::{Content, ContentRequest, GeneratedSource, PayloadSource};
pub use spool::{Layout, Spool};
