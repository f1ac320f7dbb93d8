//! Selects the history items to request, and the peer to serve next.
//!
//! Nothing here reads the items: they are numbers, and the caller reports what became of each
//! request. `ItemDownload` therefore serves for history and for the pieces of a checkpoint state.

mod action;
mod announcer;
mod catch_up;
mod download;
mod inventory;
mod joiners;
pub mod limits;
mod selection;
#[cfg(test)]
mod tests;
mod uploads;

pub use action::Action;
pub use announcer::Announcer;
pub use download::{DownloadOptions, ItemDownload};
pub use inventory::{
    Inventory, Item, ItemKind, ItemSet, PAYLOAD_ITEM_SLOTS, Part, PeerInventory, Piece,
};
pub use joiners::JoinerProtection;
pub use selection::DownloadOrder;
pub use uploads::{UploadClass, UploadQueue, UploadRequest};
