//! The one download mechanism: which peer is asked for a piece, and when another is asked too.
//!
//! A *piece* is a response of about a MiB at most that verifies alone. Forward sync, the checkpoint
//! download, reads and backfill each own a `RequestTracker`, and only select what a peer is asked for.
//! See `docs/backfill.md` and `journal/request-tracker.md`.

pub(crate) mod limits;
mod link;
mod payload_pieces;
mod peer;
mod quota;
mod request;
mod tracker;

pub use limits::{
    MAX_PIECE_RESPONSE_BYTES, MIN_PIECE_BYTES, OPEN_REQUEST_FACTOR, SILENT_READ_COPIES_PER_DELAY,
};
pub use payload_pieces::*;
pub use request::{Failure, NewRequest, Offer, RequestedData, Selection, TrackerEvent};
pub use tracker::{RequestTracker, TrackerOptions, Urgency};
