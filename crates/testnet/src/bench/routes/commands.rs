//! Times the commands that exit by themselves, from their start to their exit.

use std::path::Path;
use std::time::Instant;

use anyhow::ensure;
use tokio::process::Command;

use super::requests::RequestSource;

const RUN_COUNT: u64 = 3;
const GENERATE_KEYS: &str =
    "$ keys generate --signatures stand-in --validators {validator_count} --output-dir party";
const INSTALL_KEYS: &str = "$ keys install --network network/network.toml --secret-keys party/secret_keys.json --output-dir keys";
const CREATE_GENESIS_OF_PARTY: &str = "$ genesis --signatures stand-in --validators 0 --public-keys party/public_keys.json --output-dir network";
pub const VERIFY_HISTORY: &str = "$ history verify --data-dir ../stopped";
/// The data directory that `VERIFY_HISTORY` reads, in the work directory.
pub const STOPPED_DIRECTORY: &str = "stopped";

pub const COMMANDS: [&str; 7] = [
    "$ checkpoint export --api {url} --output checkpoint.ssz",
    "$ light-client --api {url} --trusted-root {root} --slot {slot}",
    "$ light-client --api {url} --trusted-root {root} --from-slot 0 --to-slot {last_slot_of_period}",
    VERIFY_HISTORY,
    "$ genesis --signatures stand-in --validators {validator_count} --output-dir network",
    GENERATE_KEYS,
    INSTALL_KEYS,
];

/// Returns the milliseconds of each run. Each has an empty subdirectory of `work_directory`.
pub async fn time_command(
    program: &Path,
    command: &str,
    source: &RequestSource,
    work_directory: &Path,
) -> anyhow::Result<Vec<f64>> {
    let mut durations_ms = Vec::new();
    for rank in 0..RUN_COUNT {
        let directory = tempfile::tempdir_in(work_directory)?;
        let run_command = async |command| {
            let (line, start_time) = (source.expand_parameters(command, rank), Instant::now());
            let output = Command::new(program)
                .args(line.split(' ').skip(1))
                .current_dir(&directory)
                .kill_on_drop(true)
                .output()
                .await?;
            ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
            Ok(start_time.elapsed().as_secs_f64() * 1e3)
        };
        if command == INSTALL_KEYS {
            run_command(GENERATE_KEYS).await?;
            run_command(CREATE_GENESIS_OF_PARTY).await?;
        }
        durations_ms.push(run_command(command).await?);
    }
    Ok(durations_ms)
}
