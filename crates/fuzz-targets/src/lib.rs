//! Properties of the decoders and verifiers. Each target reads arbitrary bytes as a script that
//! edits valid data, and panics if its property fails. `tests/` runs them on seeded random scripts,
//! and `fuzz/` under libFuzzer. See `docs/fuzzing.md`.

#![allow(clippy::unwrap_used, reason = "a panic is how a target reports a finding")]

mod api;
mod engine;
mod evidence;
mod fixture;
mod history_items;
mod history_service;
mod input;
mod keystores;
mod ledger;
mod light_client;
mod node;
mod nonces;
mod operations;
mod peers;
mod period_files;
mod relay;
mod shards;
mod signer;
mod state_pieces;
mod stored_files;
mod transport;

pub use input::Input;

pub type Target = fn(&mut Input);

pub const TARGETS: [(&str, Target); 30] = [
    ("anchor-file", state_pieces::check_anchor_file),
    ("api", api::check_requests),
    ("blocks", history_items::check_blocks),
    ("chunk", history_items::check_chunk),
    ("evidence", evidence::check_messages),
    ("execution-block", engine::check_execution_block),
    ("history-record", light_client::check_history_record),
    ("history-service", history_service::check_backfill),
    ("interchange", keystores::check_interchange),
    ("keystore", keystores::check_keystore),
    ("light-client", light_client::check_updates),
    ("node", node::check_messages),
    ("nomination", nonces::check_nomination),
    ("nonces", nonces::check_relays),
    ("packed-payload", light_client::check_packed_payload),
    ("operations", operations::check_pool),
    ("ledger", ledger::check_operations),
    ("payloads", history_items::check_payloads),
    ("peers", peers::check_exchange),
    ("period", history_items::check_period),
    ("period-file", period_files::check_import),
    ("records", history_items::check_records),
    ("relay", relay::check_frames),
    ("shards", shards::check_shards),
    ("signer", signer::check_frames),
    ("state-pieces", state_pieces::check_download),
    ("stored-chain", stored_files::check_chain_directory),
    ("stored-history", stored_files::check_history_directory),
    ("stored-keys", stored_files::check_keys_directory),
    ("transport", transport::check_datagrams),
];

pub fn find_target(name: &str) -> Option<Target> {
    TARGETS.into_iter().find(|(target_name, _)| *target_name == name).map(|(_, target)| target)
}
