//! Decides which history item to request from which peer, and which peer to serve next.
//!
//! Nothing here reads the items: they are numbers, and the caller reports what became of each
//! request. The same scheduler therefore downloads history and the pieces of a checkpoint state.

mod inventory;
mod joiners;
pub mod limits;
mod peer;
mod scheduler;
mod seeding;
mod selection;
#[cfg(test)]
mod tests;
mod trials;
mod uploads;

pub use inventory::{Inventory, Item, ItemKind, ItemSet, PAYLOAD_ITEM_SLOTS};
pub use joiners::JoinerProtection;
pub use scheduler::{Action, Failure, Scheduler, SchedulerOptions, Ticket};
pub use seeding::RecentUploads;
pub use selection::DownloadOrder;
pub use uploads::{UploadClass, UploadQueue};
