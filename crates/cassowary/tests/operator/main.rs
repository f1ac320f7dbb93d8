//! The operator's options, errors and checkpoint files, on real processes.

#![allow(clippy::unwrap_used)]

mod checkpoints;
mod fixture;
mod history;
mod keymanager;
mod keys_directory;
mod keystores;
mod options;
mod upgrades;
