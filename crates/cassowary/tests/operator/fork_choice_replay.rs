//! `cassowary fork-choice replay`, run as a process.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::{Value, json};

fn replay_file(path: &Path) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cassowary"));
    command.args(["fork-choice", "replay"]).arg(path).output().unwrap()
}

fn replay_lines(lines: &[Value]) -> Output {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
    std::fs::write(&file, text).unwrap();
    replay_file(file.path())
}

fn parse_json_lines(bytes: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(bytes).into_iter().map(Result::unwrap).collect()
}

fn make_root(number: u8) -> String {
    format!("0x{number:064x}")
}

fn make_genesis_checkpoint() -> Value {
    json!({"epoch": 0, "root": make_root(1)})
}

fn make_init(slots_per_epoch: u64) -> Value {
    let genesis = make_genesis_checkpoint();
    json!({"op": "init", "slots_per_epoch": slots_per_epoch, "ptc_size": 4, "anchor": {
        "root": make_root(1), "slot": 0, "epoch": 0,
        "justified": genesis, "unrealized_justified": genesis}})
}

fn make_balances(balances: &[u64]) -> Value {
    json!({"op": "balances", "checkpoint": make_genesis_checkpoint(), "balances": balances})
}

fn make_block(number: u8, slot: u64) -> Value {
    let genesis = make_genesis_checkpoint();
    json!({"op": "block", "root": make_root(number), "parent_root": make_root(1), "slot": slot,
        "parent_payload": "empty", "justified": genesis, "finalized": genesis,
        "unrealized_justified": genesis, "votes": []})
}

fn make_vote(slot: u64, number: u8, validator_index: u64) -> Value {
    json!({"op": "vote", "slot": slot, "root": make_root(number), "payload_present": false,
        "validators": [validator_index]})
}

#[test]
fn replay_prints_the_computed_result_and_ignores_expected() {
    let output = replay_lines(&[
        make_init(8),
        make_balances(&[10, 10]),
        make_vote(1, 2, 1),
        make_block(2, 1),
        make_block(3, 1),
        json!({"op": "payload", "root": make_root(2)}),
        json!({"op": "check", "slot": 2, "expected": {"view_slot": 99}}),
    ]);
    let expected = json!({
        "view_slot": 1,
        "head": {"root": make_root(3), "payload": "empty"},
        "justified": make_genesis_checkpoint(),
        "finalized": make_genesis_checkpoint(),
        "duty_head": {"root": make_root(2), "payload": "full"},
    });
    assert_eq!(parse_json_lines(&output.stdout), [expected]);
}

#[test]
fn malformed_traces_fail_with_the_line_and_the_cause() {
    let check = json!({"op": "check", "slot": 1});
    let seat_vote =
        json!({"op": "ptc_vote", "root": make_root(1), "seats": [4], "payload_present": true});
    let cases = [
        (vec![], "the first line must have op `init`"),
        (vec![make_init(0)], "line 1: slots_per_epoch is zero"),
        (vec![make_init(8), make_init(8)], "line 2: op `init` is only allowed"),
        (vec![make_init(8), json!({"op": "tick"})], "line 2: unknown variant `tick`"),
        (vec![make_init(8), json!({"op": "payload"})], "line 2: missing field `root`"),
        (vec![make_init(8), check.clone()], "line 2: no balances for justified checkpoint"),
        (vec![make_init(8), make_block(2, 0)], "line 2: block slot 0 is not after"),
        (vec![make_init(8), make_block(2, u64::MAX)], "exceeds the maximum"),
        (vec![make_init(8), make_vote(0, 1, 1 << 31)], "line 2: validator index 2147483648"),
        (vec![make_init(8), seat_vote], "line 2: PTC seat 4 is not below ptc_size 4"),
        (vec![make_init(8), make_balances(&[u64::MAX; 2]), check], "sum to more than"),
        (vec![make_init(8), make_balances(&[1]), make_balances(&[2])], "has other balances"),
    ];
    for (lines, expected_message) in cases {
        let output = replay_lines(&lines);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains(expected_message), "{expected_message:?} not in {message:?}");
        assert_eq!((output.status.code(), output.stdout.len()), (Some(1), 0));
    }
}
