//! Routes beside many other clients.

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::fixture::{TEST_TIMEOUT, TestNode, create_chain_builder};

async fn start_node() -> TestNode {
    let mut builder = create_chain_builder(4);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, 1..=3);
    node
}

#[tokio::test]
async fn builders_of_two_slots_share_queries() {
    const CLIENT_COUNT: u64 = 128;
    let mut node = start_node().await;
    let slot = node.config.get_slot_at(cassowary_types::read_system_time());
    let requests = JoinSet::from_iter((0..CLIENT_COUNT).map(|index| {
        let client = node.client.clone();
        async move { client.get_bid_parents(slot + 1 + index % 2).await.unwrap() }
    }));
    let (mut answers, mut query_count) = (Box::pin(requests.join_all()), 0);
    loop {
        tokio::select! {
            _ = &mut answers => break,
            () = node.answer_query() => query_count += 1,
        }
    }
    assert!(query_count < CLIENT_COUNT / 4, "query_count is {query_count}");
}

#[tokio::test]
async fn small_envelope_is_served_without_evicting_other_requests() {
    let node = start_node().await;
    let mut streams = Vec::new();
    for _ in 0..250 {
        let address = node.client.get_url().trim_start_matches("http://");
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(b"GET / HTTP/1.1\r\n").await.unwrap();
        streams.push(stream);
    }
    node.client.get_status().await.unwrap();
    node.get_json("/eth/v1/beacon/execution_payload_envelopes/2").await;
    for stream in streams {
        assert_eq!(stream.try_read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    }
}

#[test]
fn flood_of_validators_leaves_the_queue_of_balances_free() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let node = start_node().await;
        // No read task runs until `gate` is dropped.
        let (gate, gate_receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || gate_receiver.recv());
        let request = |route| {
            let client = node.client.clone().with_timeout(TEST_TIMEOUT);
            async move { client.get_bytes(&format!("/eth/v1/beacon/states/head/{route}")).await }
        };
        let mut flood = JoinSet::from_iter((0..300).map(|_| request("validators")));
        let error = flood.join_next().await.unwrap().unwrap().unwrap_err();
        assert!(error.to_string().contains("busy"), "{error}");
        let open_gate = async move {
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
            drop(gate);
        };
        tokio::join!(request("validator_balances"), open_gate).0.unwrap();
    });
}
