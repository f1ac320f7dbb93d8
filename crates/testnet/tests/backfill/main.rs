//! The real history service and stores on virtual time, against honest and hostile peers.

#![allow(clippy::unwrap_used)]

mod checkpoint;
mod fixture;
mod forgery;
mod network;
mod pieces;
mod records;
mod recovery;
mod rejoin;
mod serving;
mod shares;
mod sockets;
mod spans;
mod upgrades;
