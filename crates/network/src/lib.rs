//! The libp2p implementation of `cassowary_types::p2p`. See `docs/network.md`.

mod address;
mod conditions;
mod core;
mod driver;
mod gossip;
mod handle;
mod identity;
mod lane;
pub mod limits;
mod options;
mod peer_file;
mod peer_io;
mod peer_table;
pub mod peers;
mod quic;
pub mod relay;
mod requests;
mod timer;
mod transport;
mod waiting;
mod wakeups;

pub use self::core::{CoreConfig, NetworkCore};
pub use address::{AddressError, PeerAddress};
pub use conditions::{FrameFilter, LinkCondition, LinkConditions};
pub use handle::{Lane, Lanes, LocalIdentity, Network, StartError};
pub use identity::{derive_peer_id, format_peer_id};
pub use lane::LaneId;
pub use options::{Dissemination, NetworkOptions};
pub use peer_table::{BanEntry, Direction, PeerEntry, PeerTable};
pub use quic::{CloseCause, Crypto, Transmit};
pub use timer::DeadlineTimer;
pub use wakeups::{DeferrableWaker, defer_wakeups, forward_in_batches};
