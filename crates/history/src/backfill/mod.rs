//! Decides which history item to request from which peer, and which peer to serve next.
//!
//! Nothing here reads the items: they are numbers, and the caller reports what became of each
//! request. The same scheduler therefore downloads history and the pieces of a checkpoint state.

mod action;
mod announcer;
mod download_limit;
mod inventory;
mod joiners;
pub mod limits;
mod load;
mod peer;
mod probes;
mod scheduler;
mod selection;
#[cfg(test)]
mod tests;
mod uploads;
mod window;

pub use action::{Action, Failure, Ticket};
pub use announcer::Announcer;
pub use inventory::{Inventory, Item, ItemKind, ItemSet, PAYLOAD_ITEM_SLOTS};
pub use joiners::JoinerProtection;
pub use peer::Claims;
pub use scheduler::{Scheduler, SchedulerOptions};
pub use selection::DownloadOrder;
pub use uploads::{UploadClass, UploadQueue, UploadRequest};
