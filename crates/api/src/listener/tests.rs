use std::io;

use axum::Extension;
use axum::body::Body;
use axum::routing::get;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::events::EventHub;
use crate::limits::{
    MAX_REQUEST_HEAD_BYTES, MAX_REQUEST_MEMORY_BYTES, REQUEST_BYTES, REQUEST_HEAD_TIMEOUT,
    TRANSFER_GRACE_PERIOD,
};
use crate::schema::EventTopic;

const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n";
const KEEP_ALIVE_REQUEST: &[u8] = b"GET / HTTP/1.1\r\n\r\n";
/// More than a socket's buffers hold.
const LARGE_BODY_BYTES: usize = 16 << 20;

async fn start_server(max_connection_count: usize) -> std::net::SocketAddr {
    start_server_with_memory(max_connection_count, MemoryBudget::new(MAX_REQUEST_MEMORY_BYTES))
        .await
}

async fn start_server_with_memory(
    max_connection_count: usize,
    memory: Arc<MemoryBudget>,
) -> std::net::SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let hub = Arc::new(EventHub::new(2));
    let subscribe = async move |Extension(address)| {
        hub.subscribe(address, &[EventTopic::Block]).map(Body::from_stream)
    };
    let router = Router::new()
        .route("/events", get(subscribe))
        .route(
            "/",
            get(async || "answer").post(async |_: bytes::Bytes| "read").put(async || "ignored"),
        )
        .route("/slow", get(async || tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await))
        .route("/large", get(async || "x".repeat(LARGE_BODY_BYTES)))
        .route(
            "/stream",
            get(async || {
                Body::from_stream(futures::stream::iter(["first", "second"].map(io::Result::Ok)))
            }),
        );
    tokio::spawn(accept_connections(listener, router, max_connection_count, memory));
    address
}

async fn advance_clock(duration: std::time::Duration) {
    tokio::time::pause();
    tokio::time::advance(duration).await;
    tokio::time::resume();
}

async fn send_request(address: std::net::SocketAddr, request: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request).await.unwrap();
    stream
}

async fn read_until(stream: &mut TcpStream, suffix: &str) -> String {
    let mut output = Vec::new();
    while !output.ends_with(suffix.as_bytes()) {
        output.push(stream.read_u8().await.unwrap());
    }
    String::from_utf8(output).unwrap()
}

async fn read_response(stream: &mut TcpStream) -> String {
    let mut response = Vec::new();
    // A connection that closes with unread input is reset after the response.
    let _ = stream.read_to_end(&mut response).await;
    String::from_utf8(response).unwrap()
}

#[tokio::test]
async fn incomplete_request_times_out_and_releases_its_connection() {
    let address = start_server(1).await;
    let mut slow_stream = TcpStream::connect(address).await.unwrap();
    slow_stream.write_all(b"GET / HT").await.unwrap();
    let mut queued_stream = TcpStream::connect(address).await.unwrap();
    queued_stream.write_all(REQUEST).await.unwrap();
    let readiness = queued_stream.readable();
    assert!(tokio::time::timeout(ACCEPT_RETRY_INTERVAL, readiness).await.is_err());
    advance_clock(REQUEST_HEAD_TIMEOUT).await;
    assert_eq!(read_response(&mut slow_stream).await, "");
    assert!(read_response(&mut queued_stream).await.ends_with("answer"));
}

#[tokio::test]
async fn connection_stays_open_while_its_buffers_are_released() {
    let mut client = TcpStream::connect(start_server(1).await).await.unwrap();
    for _ in 0..3 {
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        assert!(!read_until(&mut client, "answer").await.contains("close"));
    }
    client.write_all(REQUEST).await.unwrap();
    assert!(read_response(&mut client).await.ends_with("answer"));
}

#[tokio::test]
async fn oversized_request_head_is_refused() {
    let mut stream = TcpStream::connect(start_server(1).await).await.unwrap();
    let request = format!("GET / HTTP/1.1\r\nName: {}", "a".repeat(MAX_REQUEST_HEAD_BYTES));
    stream.write_all(request.as_bytes()).await.unwrap();
    assert!(read_response(&mut stream).await.starts_with("HTTP/1.1 431"));
}

#[tokio::test]
async fn pipelined_requests_are_answered_wherever_the_input_is_split() {
    let address = start_server(1).await;
    let input = "GET / HTTP/1.1\r\n\r\nPOST / HTTP/1.1\r\nContent-Length: 3\r\n\r\nGET\
        GET / HTTP/1.1\r\n\r\nGET /stream HTTP/1.1\r\n\r\n";
    for index in 1..input.len() {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        stream.write_all(&input.as_bytes()[..index]).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        stream.write_all(&input.as_bytes()[index..]).await.unwrap();
        let output = read_response(&mut stream).await;
        let bodies = output.split("HTTP/1.1 200").skip(1);
        let bodies: Vec<_> = bodies.map(|text| text.split_once("\r\n\r\n").unwrap().1).collect();
        let chunks = "5\r\nfirst\r\n6\r\nsecond\r\n0\r\n\r\n";
        assert_eq!(bodies, ["answer", "read", "answer", chunks], "split at {index}");
    }
}

#[tokio::test]
async fn blocked_response_is_complete_and_the_idle_connection_times_out() {
    let mut stream = TcpStream::connect(start_server(1).await).await.unwrap();
    stream.write_all(b"GET /large HTTP/1.1\r\n\r\n").await.unwrap();
    read_until(&mut stream, "\r\n\r\n").await;
    stream.read_exact(&mut vec![0; LARGE_BODY_BYTES]).await.unwrap();
    tokio::time::pause();
    assert_eq!(read_response(&mut stream).await, "");
}

#[tokio::test]
async fn incomplete_requests_are_evicted_and_stay_within_the_budget() {
    let memory = MemoryBudget::new(4 * REQUEST_BYTES);
    let address = start_server_with_memory(100, Arc::clone(&memory)).await;
    let mut stalled_streams = Vec::new();
    for _ in 0..40 {
        stalled_streams.push(send_request(address, b"GET / HTTP/1.1\r\nName: ").await);
        assert!(read_response(&mut send_request(address, REQUEST).await).await.ends_with("answer"));
    }
    assert_eq!(memory.get_used_bytes(), 3 * REQUEST_BYTES);
    for (index, mut stream) in stalled_streams.into_iter().enumerate() {
        _ = stream.write_all(b"value\r\nConnection: close\r\n\r\n").await;
        assert_eq!(read_response(&mut stream).await.ends_with("answer"), index >= 37, "{index}");
    }
    assert_eq!(memory.get_used_bytes(), 0);
}

#[tokio::test]
async fn connections_without_a_request_are_not_charged() {
    let memory = MemoryBudget::new(2 * REQUEST_BYTES);
    let address = start_server_with_memory(100, Arc::clone(&memory)).await;
    let mut streams = Vec::new();
    for _ in 0..10 {
        streams.push(TcpStream::connect(address).await.unwrap());
    }
    for mut stream in streams.into_iter().rev() {
        stream.write_all(REQUEST).await.unwrap();
        assert!(read_response(&mut stream).await.ends_with("answer"));
        assert_eq!(memory.get_used_bytes(), 0);
    }
}

#[tokio::test]
async fn idle_connection_is_not_charged_after_any_kind_of_request() {
    let memory = MemoryBudget::new(MAX_REQUEST_MEMORY_BYTES);
    let address = start_server_with_memory(100, Arc::clone(&memory)).await;
    for (request, suffix) in [
        ("POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\nGET", "read"),
        ("POST / HTTP/1.1\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\nGET", "read"),
        (
            "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nG\r\n0\r\nA: b\r\n\r\n",
            "read",
        ),
        ("HEAD /stream HTTP/1.1\r\n\r\n", "\r\n\r\n"),
        ("OPTIONS / HTTP/1.1\r\n\r\n", "\r\n\r\n"),
        ("GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", "answer"),
    ] {
        let mut stream = send_request(address, request.as_bytes()).await;
        read_until(&mut stream, suffix).await;
        assert_eq!(memory.get_used_bytes(), 0, "{request}");
        stream.write_all(REQUEST).await.unwrap();
        let response = read_response(&mut stream).await;
        assert!(response.starts_with("HTTP/1.1 200") && response.ends_with("answer"), "{request}");
    }
}

#[tokio::test]
async fn connection_closes_after_an_unread_body_or_an_http_1_0_request() {
    let address = start_server(100).await;
    let request = [b"PUT / HTTP/1.1\r\nContent-Length: 18\r\n\r\n", KEEP_ALIVE_REQUEST].concat();
    let response = read_response(&mut send_request(address, &request).await).await;
    assert!(response.contains("connection: close") && response.ends_with("ignored"), "{response}");
    let request = b"GET / HTTP/1.0\r\n\r\nPOST / HTTP/1.0\r\n\r\n";
    assert!(read_response(&mut send_request(address, request).await).await.ends_with("answer"));
}

#[tokio::test]
async fn unread_large_response_gives_way_to_the_next_one() {
    const LARGE_REQUEST: &[u8] = b"GET /large HTTP/1.1\r\nConnection: close\r\n\r\n";
    let address = start_server_with_memory(100, MemoryBudget::new(2 * LARGE_BODY_BYTES)).await;
    let mut stalled_stream = send_request(address, LARGE_REQUEST).await;
    assert!(read_until(&mut stalled_stream, "\r\n\r\n").await.starts_with("HTTP/1.1 200"));
    advance_clock(2 * TRANSFER_GRACE_PERIOD).await;
    let response = read_response(&mut send_request(address, LARGE_REQUEST).await).await;
    assert!(response.len() > LARGE_BODY_BYTES);
    assert!(read_response(&mut stalled_stream).await.len() < LARGE_BODY_BYTES);
}

#[tokio::test]
async fn new_connection_evicts_the_longest_idle_one() {
    let address = start_server(2).await;
    let mut old_stream = send_request(address, KEEP_ALIVE_REQUEST).await;
    read_until(&mut old_stream, "answer").await;
    let mut recent_stream = send_request(address, KEEP_ALIVE_REQUEST).await;
    read_until(&mut recent_stream, "answer").await;
    advance_clock(TRANSFER_GRACE_PERIOD).await;
    assert!(read_response(&mut send_request(address, REQUEST).await).await.ends_with("answer"));
    assert_eq!(read_response(&mut old_stream).await, "");
    recent_stream.write_all(REQUEST).await.unwrap();
    assert!(read_response(&mut recent_stream).await.ends_with("answer"));
}

#[tokio::test]
async fn server_near_its_connection_limit_refuses_keep_alive_and_evicts_nothing() {
    let address = start_server(8).await;
    let mut idle_streams = Vec::new();
    for _ in 0..7 {
        let mut stream = send_request(address, KEEP_ALIVE_REQUEST).await;
        assert!(!read_until(&mut stream, "answer").await.contains("close"));
        idle_streams.push(stream);
    }
    advance_clock(TRANSFER_GRACE_PERIOD).await;
    for _ in 0..10 {
        let mut stream = send_request(address, KEEP_ALIVE_REQUEST).await;
        assert!(read_until(&mut stream, "answer").await.contains("connection: close"));
        assert_eq!(read_response(&mut stream).await, "");
    }
    for stream in &mut idle_streams {
        stream.write_all(KEEP_ALIVE_REQUEST).await.unwrap();
        assert!(!read_until(stream, "answer").await.contains("close"));
    }
}

#[tokio::test]
async fn address_that_holds_every_event_stream_loses_one_to_another_address() {
    let address = start_server(100).await;
    let subscribe_from = async |source_address: &str| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(source_address.parse().unwrap()).unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        stream.write_all(b"GET /events HTTP/1.1\r\n\r\n").await.unwrap();
        (read_until(&mut stream, "\r\n\r\n").await[9..12].to_owned(), stream)
    };
    let mut subscriptions = Vec::new();
    for (host, expected_code) in [(1, "200"), (1, "200"), (1, "503"), (2, "200"), (2, "503")] {
        let (code, stream) = subscribe_from(&format!("127.0.0.{host}:0")).await;
        assert_eq!(code, expected_code, "127.0.0.{host}");
        subscriptions.push(stream);
    }
    assert!(read_response(&mut subscriptions[1]).await.ends_with("\r\n0\r\n\r\n"));
}

#[tokio::test]
async fn client_that_closes_its_sending_side_gets_its_response() {
    let mut stream = send_request(start_server(1).await, b"GET /slow HTTP/1.1\r\n\r\n").await;
    stream.shutdown().await.unwrap();
    assert!(read_response(&mut stream).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn stream_to_an_http_1_0_client_is_not_chunked() {
    let mut stream = send_request(start_server(1).await, b"GET /stream HTTP/1.0\r\n\r\n").await;
    assert!(read_response(&mut stream).await.ends_with("\r\n\r\nfirstsecond"));
}
