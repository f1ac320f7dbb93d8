//! A hostile peer of the live chain, which floods the nodes of a test network to test P7. It follows
//! the chain with a real `Node`, and signs only for validators that no honest node hosts.

mod clients;
mod messages;
mod process;
mod stalling_clients;

pub use clients::run_retrying_clients;
pub use process::{FloodOptions, run_flood_peer};
pub use stalling_clients::run_stalling_clients;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Flood {
    /// Valid single votes of the last three epochs for old blocks.
    OldVotes,
    /// Valid blocks and payloads on forks from old blocks.
    StaleForks,
    /// Conflicting valid blocks and votes near the head. A vote names each block in advance.
    Equivocations,
    /// Signed blocks of up to 512 KiB with unknown parents.
    UnknownParents,
    /// Payloads of 10 MiB for unknown blocks.
    LargePayloads,
    /// Blocks and votes of the next slots and of far later ones.
    FutureMessages,
    /// Votes, bids and blocks of the current slot with signatures of the right form for another message.
    InvalidSignatures,
    /// Statuses with invented finality, leaves and votes, none of which it delivers.
    FalseStatus,
    /// Requests for blocks, payloads and votes, whose responses it reads at 1 KB a second.
    UnreadRequests,
    /// Thousands of HTTP clients that request history and retry without regard to `Retry-After`.
    RetryingClients,
    /// Thousands of HTTP clients that leave the largest requests incomplete and responses unread.
    StallingClients,
}
