//! A node process that must not start names the cause and leaves the data directory as it was.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use cassowary_storage::{
    CHAIN_DIRECTORY, ChainStore, HISTORY_DIRECTORY, HistoryOptions, HistoryStore, OsDisk,
    SnapshotStore,
};
use cassowary_types::{NetworkConfig, Root};

const NODE: &str = "node --listen 127.0.0.1:0 --api 127.0.0.1:0 --data-dir data";
const FIRST_NETWORK: &str = "--network first/network.toml --keys-dir first/keys/node-0";

/// A child process, which is killed when the value is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Returns the process and its log, once a line contains `text` or the process has exited.
fn run_until_line(directory: &Path, arguments: &str, text: &str) -> (Process, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cassowary"));
    command.args(arguments.split_whitespace()).current_dir(directory).env("RUST_LOG", "info");
    let mut process =
        Process(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    let (mut reader, mut log) = (BufReader::new(process.0.stderr.as_mut().unwrap()), String::new());
    while !log.contains(text) && reader.read_line(&mut log).unwrap() > 0 {}
    (process, log)
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        match path.is_dir() {
            true => files.extend(read_files(&path)),
            false => _ = files.insert(path.clone(), std::fs::read(path).unwrap()),
        }
    }
    files
}

fn recover_stores(directory: &Path) {
    let config = NetworkConfig::load(&directory.join("first/network.toml")).unwrap();
    let open_disk = |name| Arc::new(OsDisk::open(&directory.join("data").join(name)).unwrap());
    let (disk, genesis_root) = (open_disk(HISTORY_DIRECTORY), config.genesis_block_root);
    ChainStore::open(open_disk(CHAIN_DIRECTORY), &config).unwrap();
    HistoryStore::open(disk.clone(), genesis_root, HistoryOptions::default()).unwrap();
    SnapshotStore::open(disk, genesis_root).unwrap();
}

#[track_caller]
fn assert_refused(directory: &Path, arguments: &str, cause: &str) {
    let (mut process, log) = run_until_line(directory, &format!("{NODE} {arguments}"), "head_slot");
    assert!(log.contains(cause), "{log}");
    assert_eq!(process.0.wait().unwrap().code(), Some(1), "{log}");
}

#[test]
fn second_process_other_network_and_conflicting_checkpoint_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    for name in ["first", "second"] {
        let arguments = format!(
            "genesis --output-dir {name} --signatures stand-in --nodes 2 --slot-ms 200 --genesis-delay 0"
        );
        assert!(run_until_line(path, &arguments, "error").0.0.wait().unwrap().success());
    }
    let stored_anchor_text = r#"backfill="complete""#;
    let (node, log) = run_until_line(path, &format!("{NODE} {FIRST_NETWORK}"), stored_anchor_text);
    assert!(log.contains(stored_anchor_text), "{log}");
    assert_refused(
        path,
        "--network first/network.toml --keys-dir first/keys/node-1",
        "in use by another process",
    );
    drop(node);

    let files = read_files(&path.join("data"));
    assert_refused(
        path,
        "--network second/network.toml --keys-dir second/keys/node-0",
        "belongs to the network",
    );
    assert!(read_files(&path.join("data")) == files, "another network's node changed a file");

    // Only open stores show a conflict, and opening them discards the killed node's unfinished writes.
    recover_stores(path);
    let files = read_files(&path.join("data"));
    let checkpoint = format!("{FIRST_NETWORK} --checkpoint {}:0", Root::repeat_byte(1));
    assert_refused(path, &checkpoint, "conflicts with checkpoint");
    assert!(read_files(&path.join("data")) == files, "a refused node changed the data directory");
}

#[test]
fn refused_start_applies_no_retention() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let arguments =
        "genesis --output-dir first --signatures stand-in --nodes 1 --slot-ms 50 --genesis-delay 0";
    assert!(run_until_line(path, arguments, "error").0.0.wait().unwrap().success());
    let node = run_until_line(path, &format!("{NODE} {FIRST_NETWORK}"), "started the node").0;
    // The first snapshot follows the history's first anchor.
    let start_time = std::time::Instant::now();
    while !path.join("data/history/snapshot-0").exists() {
        assert!(start_time.elapsed() < crate::fixture::TEST_TIMEOUT, "no snapshot is written");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    drop(node);
    let files = read_files(&path.join("data"));
    let udp_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let tcp_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (udp_address, tcp_address) =
        (udp_socket.local_addr().unwrap(), tcp_listener.local_addr().unwrap());
    let (network, free_address) = ("--network first/network.toml", "127.0.0.1:0".parse().unwrap());
    let conflicting = format!("first/keys/node-0 --checkpoint {}:0", Root::repeat_byte(1));
    for (keys_directory, listen_address, api_address, cause) in [
        (&*conflicting, free_address, free_address, "conflicts with checkpoint"),
        ("absent", free_address, free_address, "last ran with validators"),
        ("first/keys/node-0", udp_address, free_address, "in use"),
        ("first/keys/node-0", free_address, tcp_address, "cannot bind the API"),
    ] {
        let arguments = format!(
            "node --data-dir data {network} --keys-dir {keys_directory} --listen {listen_address} \
             --api {api_address} --payload-retention 0"
        );
        let (mut process, log) = run_until_line(path, &arguments, "head_slot");
        assert!(log.contains(cause) && process.0.wait().unwrap().code() == Some(1), "{log}");
        assert!(read_files(&path.join("data")) == files, "{cause}");
    }
}
