//! Checks the incremental fork choice against a naive oracle and against named scenarios.

#![allow(clippy::unwrap_used, reason = "test helpers")]

mod folding;
mod generator;
mod harness;
mod old_forks;
mod oracle;
mod properties;
mod scenarios;
mod sparse_votes;
mod spilling;
