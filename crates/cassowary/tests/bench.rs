//! `cassowary bench` as a process.

#![allow(clippy::unwrap_used)]
#![cfg(feature = "testing")]

use std::process::Command;

use serde_json::Value;

#[test]
fn route_benchmark_gets_verified_answers_from_a_cold_cache() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "bench routes --json --cold --validators 256 --history-slots 512 --seconds 1 \
                     --rate 20 --connections 4 --route history --route pubkey --route duties/sync \
                     --route _bids --route seal --route events --route $ --route node/version";
    let mut command = Command::new(env!("CARGO_BIN_EXE_cassowary"));
    command.args(arguments.split_whitespace()).arg("--cache-dir").arg(directory.path());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let rows = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let rows: Vec<Value> = rows.map(Result::unwrap).collect();
    assert_eq!(rows.len(), 18);
    for row in &rows[1..] {
        assert!(row["answers_per_s"].as_f64().unwrap() > 0.0, "{row}");
    }
}
