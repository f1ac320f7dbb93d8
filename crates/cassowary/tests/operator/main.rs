//! The operator's options, errors and checkpoint files, on real processes.

#![allow(clippy::unwrap_used)]

mod checkpoints;
mod fixture;
mod fork_choice_replay;
mod genesis;
mod history;
mod keymanager;
mod keys_directory;
mod keystores;
mod logs_and_signals;
mod options;
mod refusals;
mod upgrades;
