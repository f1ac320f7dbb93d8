//! `NetworkCore`s on virtual links and virtual time.

#![allow(clippy::unwrap_used)]

mod connections;
mod cubic;
mod gossip;
mod harness;
mod holders;
mod payloads;
mod requests;
mod schedules;
mod uplink;
