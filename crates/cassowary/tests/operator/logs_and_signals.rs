//! What a process writes to standard error, and how it takes signals and a blocked log.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use cassowary_api::client::ApiClient;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket};
use tokio::process::Command;
use tokio::sync::mpsc;
use tokio::time::timeout;

/// Ends a test that would otherwise hang.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const GENESIS: &str =
    "genesis --output-dir net --signatures stand-in --nodes 1 --slot-ms 200 --genesis-delay 0";

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cassowary"));
    command.args(arguments.split_whitespace()).current_dir(directory).kill_on_drop(true);
    command
}

/// Returns an address that refuses connections for as long as the socket lives.
fn reserve_address() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

async fn wait_for_head_after(client: &ApiClient, slot: u64) -> u64 {
    loop {
        match client.get_status().await.ok().and_then(|status| status.head) {
            Some(head) if head.slot > slot => return head.slot,
            _ => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

#[tokio::test]
async fn node_with_a_blocked_log_proposes_survives_sighup_and_stops_on_sigterm() {
    let directory = tempfile::tempdir().unwrap();
    assert!(create_command(directory.path(), GENESIS).output().await.unwrap().status.success());
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 64]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let (_, address) = reserve_address();
    let arguments = format!(
        "node --network net/network.toml --keys-dir net/keys/node-0 --data-dir data \
         --listen 127.0.0.1:0 --api {address}"
    );
    let mut node =
        create_command(directory.path(), &arguments).stderr(OwnedFd::from(writer)).spawn().unwrap();
    let pid = Pid::from_raw(node.id().unwrap() as i32).unwrap();
    let client = ApiClient::new(&address).unwrap();

    let slot = timeout(TEST_TIMEOUT, wait_for_head_after(&client, 0)).await.unwrap();
    kill_process(pid, Signal::HUP).unwrap();
    timeout(TEST_TIMEOUT, wait_for_head_after(&client, slot + 2)).await.unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    assert_eq!(timeout(TEST_TIMEOUT, node.wait()).await.unwrap().unwrap().code(), Some(0));
}

#[tokio::test]
async fn secrets_of_the_api_url_reach_no_log_or_error() {
    let directory = tempfile::tempdir().unwrap();
    let (_socket, address) = reserve_address();
    let url = format!("http://operator:SECRET@{address}/SECRET");
    for (api_arguments, expected_text) in [
        (format!("--api {url}"), address.as_str()),
        (format!("--api ftp://operator:SECRET@{address}"), "scheme"),
        (format!("--api http://operator:1/SECRET@{address}"), "unescaped"),
        (format!("http://operator:SECRET@{address}"), "unexpected argument"),
    ] {
        let arguments =
            format!("light-client --trusted-root 0x{:064} --timeout 0 {api_arguments}", 1);
        let output = create_command(directory.path(), &arguments).env("RUST_LOG", "trace").output();
        let log = String::from_utf8(output.await.unwrap().stderr).unwrap();
        assert!(log.contains(expected_text) && !log.contains("SECRET"), "{log}");
    }

    assert!(create_command(directory.path(), GENESIS).output().await.unwrap().status.success());
    let arguments =
        format!("builder --network net/network.toml --key net/keys/builder-0.json --api {url}");
    let mut command = create_command(directory.path(), &arguments);
    let mut builder = command.env("RUST_LOG", "trace").stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(builder.stderr.take().unwrap()).lines();
    loop {
        let line = timeout(TEST_TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
        assert!(!line.contains("SECRET"), "{line}");
        if line.contains(" node=") {
            break;
        }
    }
}

/// Returns the address of a server that redirects to `location`, and the first line of each request.
async fn start_redirecting_server(location: &'static str) -> (String, mpsc::Receiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, (sender, requests)) = (listener.local_addr().unwrap(), mpsc::channel(64));
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut request = [0; 4096];
            let length = stream.read(&mut request).await.unwrap();
            _ = sender
                .try_send(String::from_utf8_lossy(&request[..length]).lines().take(1).collect());
            let response = format!(
                "HTTP/1.1 308 X\r\nLocation: {location}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
            );
            stream.write_all(response.as_bytes()).await.unwrap();
        }
    });
    (address.to_string(), requests)
}

#[tokio::test]
async fn client_uses_the_proxy_and_names_the_cause_of_a_failed_request() {
    let directory = tempfile::tempdir().unwrap();
    let (proxy, mut requests) = start_redirecting_server("https://moved.invalid/SECRET").await;
    let (_socket, address) = reserve_address();
    for (url, expected_text, is_proxied) in [
        ("http://node.invalid".into(), "redirects to a path on https://moved.invalid", true),
        (format!("http://{address}"), "Connection refused", false),
        (format!("https://{address}"), "CA certificates", false),
    ] {
        let arguments = format!("light-client --trusted-root 0x{:064} --timeout 0 --api {url}", 1);
        let mut command = create_command(directory.path(), &arguments);
        command.env_clear().env("http_proxy", format!("http://{proxy}"));
        command.env("SSL_CERT_FILE", "/dev/null").env("SSL_CERT_DIR", directory.path());
        let log = String::from_utf8(command.output().await.unwrap().stderr).unwrap();
        assert!(log.contains(expected_text) && !log.contains("SECRET"), "{log}");
        let lines = Vec::from_iter(std::iter::from_fn(|| requests.try_recv().ok()));
        assert_eq!(lines.iter().any(|line| line.contains(&url)), is_proxied, "{lines:?}");
    }
}
