//! The QUIC implementation of `cassowary_types::p2p`. See `docs/network.md`.

mod address;
mod channel;
mod core;
mod driver;
mod handle;
#[cfg(feature = "testing")]
mod hooks;
mod identity;
pub mod limits;
mod options;
mod peer_file;
mod peer_io;
mod peer_table;
pub mod peers;
mod quic;
pub mod relay;
mod timer;
mod waiting;
mod wakeups;

pub use self::core::{CoreConfig, NetworkCore};
pub use address::{AddressError, PeerAddress};
pub use channel::ChannelId;
pub use handle::{Channel, LocalIdentity, Network, NetworkChannels, StartError};
#[cfg(feature = "testing")]
pub use hooks::{Datagram, DatagramHook, FrameFilter, SharedDatagramHook, TestHooks};
pub use identity::derive_peer_id;
pub use options::NetworkOptions;
pub use peer_table::{BanEntry, Direction, PeerEntry, PeerTable};
pub use quic::{CloseCause, Crypto, Transmit, is_deferrable};
pub use timer::DeadlineTimer;
pub use wakeups::{DeferrableWaker, defer_wakeups, forward_in_batches};
