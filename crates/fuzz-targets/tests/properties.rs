//! Runs every target on random scripts from a fixed seed.

use std::collections::BTreeSet;

use cassowary_fuzz_targets::{Input, TARGETS, find_target};
use proptest::collection::vec;
use proptest::prelude::any;
use proptest::test_runner::{Config, RngSeed, TestRunner};

fn check_target(name: &str, case_count: u32, max_script_bytes: usize) {
    let target = find_target(name).expect("the target exists");
    let (rng_seed, failure_persistence) = (RngSeed::Fixed(1), None);
    let config = Config {
        cases: case_count,
        rng_seed,
        failure_persistence,
        max_shrink_iters: 100,
        ..Config::default()
    };
    let result = TestRunner::new(config).run(&vec(any::<u8>(), 0..max_script_bytes), |script| {
        target(&mut Input::new(&script));
        Ok(())
    });
    assert_eq!(result, Ok(()));
}

#[test]
fn each_target_has_its_own_name() {
    assert_eq!(BTreeSet::from(TARGETS.map(|(name, _)| name)).len(), TARGETS.len());
}

#[test]
fn block_and_compact_evidence_have_one_message() {
    check_target("evidence", 2000, 128);
}

#[test]
fn edited_history_response_is_rejected() {
    for name in ["blocks", "chunk", "records", "period", "payloads"] {
        check_target(name, 1000, 128);
    }
}

#[test]
fn edited_state_is_rejected_or_identical() {
    check_target("anchor-file", 300, 128);
    check_target("state-pieces", 300, 128);
}

#[test]
fn edited_operations_conserve_the_supply() {
    check_target("ledger", 300, 1024);
}

#[test]
fn edited_messages_prove_no_later_nonce() {
    check_target("nonces", 300, 512);
    check_target("nomination", 300, 64);
}

#[test]
fn light_client_accepts_only_the_real_chain() {
    check_target("history-record", 1000, 128);
    check_target("light-client", 300, 256);
    check_target("packed-payload", 1000, 128);
}

#[test]
fn execution_client_gets_only_checked_blocks() {
    check_target("execution-block", 2000, 64);
}

#[test]
fn damaged_files_never_yield_other_data() {
    check_target("stored-chain", 50, 128);
    check_target("stored-history", 50, 128);
    check_target("period-file", 100, 64);
    check_target("stored-keys", 500, 64);
}

#[test]
fn edited_keystore_or_history_yields_no_other_key_and_no_lower_bound() {
    check_target("keystore", 3000, 64);
    check_target("interchange", 3000, 64);
}

#[test]
fn relay_delivers_only_the_published_payload() {
    check_target("relay", 300, 1024);
}

#[test]
fn verified_shards_yield_the_committed_payload() {
    check_target("shards", 300, 512);
}

#[test]
fn no_frame_makes_a_signer_sign_anything_slashable() {
    check_target("signer", 300, 4096);
}

#[test]
fn peer_exchange_keeps_the_limits() {
    check_target("peers", 300, 2048);
}

#[test]
fn each_request_gets_one_response_whatever_happens_to_the_datagrams() {
    check_target("transport", 500, 4096);
}

#[test]
fn backfill_over_an_editing_link_stores_the_real_history() {
    check_target("history-service", 30, 256);
}

#[test]
fn no_signed_message_stops_a_node() {
    check_target("node", 100, 1024);
}

#[test]
fn pooled_operations_always_yield_a_valid_block() {
    check_target("operations", 300, 512);
}

#[test]
fn no_request_causes_an_internal_error() {
    check_target("api", 2000, 128);
}
