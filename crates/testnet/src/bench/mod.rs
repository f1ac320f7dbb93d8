//! Single-machine benchmarks of fork choice and of node processes, with their answers checked.

pub mod backfill;
mod connection;
pub mod fork_choice;
pub mod forward_sync;
pub mod head;
mod light_clients;
pub mod routes;
pub mod serve;
mod vote_path;
