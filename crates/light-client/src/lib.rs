//! Verifiers for the answers of an untrusted Cassowary node.
//!
//! The caller trusts one finalized checkpoint's block root. The crate does no I/O and reads no
//! clock, so it works with any HTTP client.
//!
//! - [`HistoryRecord::verify`] proves any earlier slot against that root: its block or that it was
//!   skipped, the bid, and whether the payload was included. It uses Merkle proofs only, so it is
//!   sound under either signature scheme.
//! - [`Follower`] moves the trusted root forward with Altair's light-client updates. Call
//!   [`Follower::prove_rules`] first, and [`Follower::renew_trust`] before and after each round of updates.
//!
//! A record is the `data` field of `GET /cassowary/v1/history/{slot}?trusted_root={root}`. Its
//! fields mean nothing until `verify` succeeds.
//!
//! ```
//! use cassowary_light_client::{HistoryRecord, HistoryRecordError, Root, Slot};
//!
//! /// Returns the hash of the payload that the chain included at `slot`, if there is one.
//! fn read_payload_hash(
//!     record: HistoryRecord,
//!     slot: Slot,
//!     trusted_root: Root,
//! ) -> Result<Option<Root>, HistoryRecordError> {
//!     record.verify(slot, trusted_root)?;
//!     let is_included = record.payload_included == Some(true);
//!     Ok(record.block.filter(|_| is_included).map(|block| block.bid.payload_hash))
//! }
//! ```
//!
//! `examples/verify_record.rs` is a complete program.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

mod follower;
mod history_record;
mod packing;
mod trust;

pub use cassowary_types::{self as types, Root, Slot};
pub use follower::{BootstrapError, Follower, UpdateError, verify_bootstrap};
pub use history_record::{BlockProof, ChildProof, HistoryRecord, HistoryRecordError, SlotPosition};
pub use packing::{PACKED_HEADER_BYTES, PackedHeader};
pub use trust::TrustError;
