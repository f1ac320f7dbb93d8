//! Peers that break the protocol on purpose, to test nodes of the same test network.

pub mod builder;
pub mod history;
pub mod live;
pub mod relay;
