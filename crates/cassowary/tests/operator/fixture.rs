//! A directory with a network of one validator node, and the processes that run in it.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use cassowary_api::client::ApiClient;
use cassowary_api::schema::Status;
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStderr, Command};
use tokio::time::{sleep, timeout};

/// Ends a test that would otherwise hang.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(180);
/// Accepts no connection.
pub const DEAD_URL: &str = "http://127.0.0.1:0";

pub struct Workspace(TempDir);

impl Workspace {
    pub async fn create() -> Self {
        Self::create_with("--nodes 1 --slot-ms 200 --genesis-delay 0").await
    }

    pub async fn create_with(genesis_options: &str) -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        let arguments = format!("genesis --output-dir net --signatures stand-in {genesis_options}");
        workspace.run_to_success(&arguments).await;
        workspace
    }

    /// Returns the output of a command that must succeed.
    pub async fn run_to_success(&self, arguments: &str) -> String {
        let output = self.create_command(arguments).output().await.unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_cassowary"));
        command.args(arguments.split_whitespace()).current_dir(&self.0).kill_on_drop(true);
        command.env_remove("RUST_LOG");
        command
    }

    /// Returns the log of a command that must fail.
    pub async fn run_to_failure(&self, arguments: &str) -> String {
        let output = timeout(TEST_TIMEOUT, self.create_command(arguments).output()).await;
        let output = output.unwrap().unwrap();
        assert!(!output.status.success(), "{arguments}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Starts a node with the keys directory `net/keys/NAME` and the data directory `NAME`.
    pub async fn start_node(&self, name: &str, options: &str) -> RunningNode {
        let arguments = format!(
            "--log-format json node --network net/network.toml --keys-dir net/keys/{name} \
             --data-dir {name} --listen 127.0.0.1:0 --api 127.0.0.1:0 {options}"
        );
        let mut process = self.create_command(&arguments).stderr(Stdio::piped()).spawn().unwrap();
        let mut log = BufReader::new(process.stderr.take().unwrap()).lines();
        let line = read_log_until(&mut log, "started the node").await;
        let [api, address] = ["api", "listen"].map(|key| line[key].as_str().unwrap().to_owned());
        RunningNode { process, log, client: ApiClient::new(&api).unwrap(), address }
    }
}

pub struct RunningNode {
    pub process: Child,
    pub log: Lines<BufReader<ChildStderr>>,
    pub client: ApiClient,
    /// Valid for `--peer`.
    pub address: String,
}

/// Returns the first line whose message contains `text`. Every line must be a JSON object.
pub async fn read_log_until(log: &mut Lines<BufReader<ChildStderr>>, text: &str) -> Value {
    let read_line = async {
        let mut previous = Value::Null;
        while let Some(line) = log.next_line().await.unwrap() {
            previous = serde_json::from_str(&line).unwrap_or_else(|_| panic!("not JSON: {line}"));
            if previous["message"].as_str().unwrap().contains(text) {
                return previous;
            }
        }
        panic!("expected {text:?}, but the log ends with {previous}");
    };
    timeout(TEST_TIMEOUT, read_line).await.unwrap()
}

impl RunningNode {
    pub async fn wait_for_status(&mut self, is_expected: impl Fn(&Status) -> bool) -> Status {
        let poll_status = async {
            loop {
                match self.client.get_status().await {
                    Ok(status) if is_expected(&status) => return status,
                    _ => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        tokio::select! {
            status = poll_status => status,
            line = read_log_until(&mut self.log, "stopped the node") => panic!("{line}"),
        }
    }
}
