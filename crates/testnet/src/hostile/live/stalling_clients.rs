//! HTTP clients that make a node hold as much memory as they can.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::Context;
use cassowary_api::limits::{
    MAX_ENVELOPE_BODY_BYTES, MAX_REQUEST_HEAD_BYTES, MAX_UPDATE_COUNT, MAX_VALIDATOR_PAGE_COUNT,
};
use cassowary_types::{NetworkConfig, Slot, read_system_time};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;

use super::clients::wait_until_reachable;

/// With 10,000 light clients, or from several processes, they exceed the node's connection limit.
const CLIENTS_PER_NODE: usize = 4000;
/// One client in this many uploads, which limits the bandwidth that the flood needs.
const UPLOADER_INTERVAL: usize = 100;
const MAX_STALL_DURATION: Duration = Duration::from_secs(20);
const RECEIVE_BUFFER_BYTES: u32 = 4096;
const PIPELINED_REQUEST_COUNT: usize = 64;
/// Above Linux's ephemeral ports, of which a bound one is unavailable to `connect` on every address.
const SOURCE_PORTS: RangeInclusive<u16> = 61_000..=65_535;
const TOPICS: [&str; 7] = [
    "head_v2",
    "block",
    "execution_payload",
    "finalized_checkpoint",
    "chain_reorg",
    "light_client_finality_update",
    "light_client_optimistic_update",
];

/// Returns a request head that has nearly the most bytes and headers allowed, without its last line.
fn build_large_head(method: &str, path: &str) -> String {
    const HEADER_COUNT: usize = 90;
    let value = "a".repeat(MAX_REQUEST_HEAD_BYTES / HEADER_COUNT - 20);
    let headers = (0..HEADER_COUNT).map(|index| format!("x-{index}: {value}\r\n"));
    format!("{method} {path} HTTP/1.1\r\n{}", headers.collect::<String>())
}

/// Returns requests whose responses the client `index` never reads, or an incomplete one.
fn build_requests(index: usize, current_slot: Slot) -> String {
    let slot = rand::random_range(0..current_slot.max(1));
    let recent_slot = current_slot.saturating_sub(rand::random_range(0..32));
    let path = match index % 12 {
        0 => return String::new(),
        1..=3 => return build_large_head("GET", "/"),
        4 => {
            let request = format!("GET /cassowary/v1/history/{slot} HTTP/1.1\r\n\r\n");
            return request.repeat(PIPELINED_REQUEST_COUNT);
        }
        5 => format!("/cassowary/v1/history?start_slot={slot}&count=256"),
        6 => format!("/cassowary/v1/history?start_slot={slot}&count=40"),
        7 => format!("/eth/v1/beacon/execution_payload_envelopes/{recent_slot}"),
        8 => format!("/eth/v1/beacon/light_client/updates?start_period=0&count={MAX_UPDATE_COUNT}"),
        9 => format!(
            "/eth/v1/beacon/states/head/validators?start_index=0&count={MAX_VALIDATOR_PAGE_COUNT}"
        ),
        10 => "/eth/v2/debug/fork_choice".into(),
        _ => {
            let topics: Vec<_> = TOPICS.into_iter().filter(|_| rand::random()).collect();
            format!("/eth/v1/events?topics={}", topics.join(","))
        }
    };
    build_large_head("GET", &path) + "\r\n"
}

/// Sends a JSON string of the largest length: all of it, or any part.
async fn send_upload(stream: &mut TcpStream) -> std::io::Result<()> {
    static PIECE: [u8; 65_536] = [b'a'; 65_536];
    let piece_count = MAX_ENVELOPE_BODY_BYTES / PIECE.len();
    let head = build_large_head("POST", "/eth/v1/beacon/execution_payload_envelopes");
    let length = (piece_count - 1) * PIECE.len() + 2;
    let head =
        format!("{head}content-type: application/json\r\ncontent-length: {length}\r\n\r\n\"");
    stream.write_all(head.as_bytes()).await?;
    let sent_count = if rand::random() { piece_count } else { rand::random_range(0..piece_count) };
    for _ in 1..sent_count {
        stream.write_all(&PIECE).await?;
    }
    stream.write_all(b"\"").await
}

/// On loopback, the socket gets a source address of its own. Flood and light clients would otherwise
/// exhaust the ephemeral ports of 127.0.0.1 together, which a remote flood cannot do.
fn create_socket(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    if address.is_ipv4() && address.ip().is_loopback() {
        let source_address = Ipv4Addr::new(127, 1, rand::random(), rand::random());
        socket.bind((source_address, rand::random_range(SOURCE_PORTS)).into())?;
    }
    Ok(socket)
}

/// Connects and sends, and then holds the connection until the future is dropped.
async fn stall_connection(address: SocketAddr, index: usize, slot: Slot) {
    let send_requests = async {
        let mut stream = create_socket(address)?.connect(address).await?;
        match index % UPLOADER_INTERVAL {
            0 => send_upload(&mut stream).await?,
            _ => stream.write_all(build_requests(index, slot).as_bytes()).await?,
        }
        std::io::Result::Ok(stream)
    };
    let _stream = send_requests.await;
    std::future::pending().await
}

/// Runs the clients of each of `api_urls` until the future is dropped.
pub async fn run_stalling_clients(
    config: &NetworkConfig,
    api_urls: &[String],
    report_attack: impl Fn(String),
) -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let mut tasks = JoinSet::new();
    for url in api_urls {
        let client = wait_until_reachable(url).await?;
        let host = client.get_url().trim_start_matches("http://");
        let address = tokio::net::lookup_host(host).await?.next();
        let address = address.with_context(|| format!("{url} has no address"))?;
        report_attack(format!("stalling clients of {url}"));
        for index in 0..CLIENTS_PER_NODE {
            let config = config.clone();
            tasks.spawn(async move {
                loop {
                    let slot = config.get_slot_at(read_system_time());
                    let duration = MAX_STALL_DURATION.mul_f64(rand::random());
                    _ = tokio::time::timeout(duration, stall_connection(address, index, slot))
                        .await;
                }
            });
        }
    }
    anyhow::ensure!(tasks.join_next().await.is_some(), "stalling-clients needs at least one --api");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn loopback_flood_uses_no_port_of_the_light_clients() {
        let socket = create_socket((Ipv4Addr::LOCALHOST, 5052).into()).unwrap();
        let source = socket.local_addr().unwrap();
        assert!(source.ip().is_loopback() && source.ip() != Ipv4Addr::LOCALHOST);
        assert!(SOURCE_PORTS.contains(&source.port()));
    }
}
