//! Threads and channels that connect the protocol to the network, the disk and the API.

mod atomic_file;
pub mod builder;
mod checkpoint_source;
mod data_directory;
mod error;
mod gossip_events;
mod head_loop;
pub mod history;
mod join;
mod key_hints;
mod keymanager;
mod keys_directory;
mod memory;
mod options;
mod priority;
mod rules;
mod runtime;
pub mod signer;
mod state_archive;
pub mod state_file;
mod status_line;

pub use atomic_file::write_file_atomically;
pub use checkpoint_source::CheckpointSource;
pub use error::NodeError;
pub use keymanager::KeymanagerOptions;
pub use memory::{configure_allocator, retain_large_buffers, start_memory_budget};
pub use options::{Clock, Environment, NodeOptions};
pub use runtime::run_node;
