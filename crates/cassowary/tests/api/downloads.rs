//! Downloads of large payloads, which the node sends from their files.

use cassowary_api::BlockId;
use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder};
use cassowary_storage::{Disk, MemoryDisk, PAYLOAD_PIECE_BYTES};
use cassowary_types::ENVELOPE_PREFIX_BYTES;
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::fixture::{ALLOWED_ORIGIN, TEST_TIMEOUT, TestNode, create_chain_builder};
use crate::routes::assert_not_yet_verified;

const ROUTE: &str = "/eth/v1/beacon/execution_payload_envelopes";
const SSZ: &str = "application/octet-stream";
const JSON: &str = "application/json";

/// Returns a node whose payloads from slot 1 on have `sizes`.
async fn start_node(sizes: &[usize]) -> (TestNode, ChainBuilder, Vec<BuiltBlock>) {
    let mut builder = create_chain_builder(200);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let blocks = Vec::from_iter(sizes.iter().map(|&payload_bytes| {
        node.add_block(&mut builder, &BlockOptions { payload_bytes, ..BlockOptions::default() })
    }));
    (node, builder, blocks)
}

fn move_to_history(node: &mut TestNode, builder: &mut ChainBuilder) {
    node.extend_chain(builder, 10..=170);
    node.archive();
}

async fn start_download(node: &TestNode, slot: u64, media_type: &str) -> reqwest::Response {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let request = client.get(format!("{}{ROUTE}/{slot}", node.client.get_url()));
    request
        .header("accept", media_type)
        .header("origin", ALLOWED_ORIGIN)
        .send()
        .await
        .unwrap()
        .error_for_status()
        .unwrap()
}

/// Inverts one byte near the end of a largest payload that starts a file of `disk`.
fn damage_payload(disk: &MemoryDisk) {
    let offset = MAX_PAYLOAD_BYTES as u64;
    for name in disk.list_files().unwrap() {
        let (file, mut byte) = (disk.open_file(&name).unwrap(), [0]);
        if file.try_read_at(offset, &mut byte).unwrap() {
            file.write_at(offset, &[!byte[0]]).unwrap();
        }
    }
}

#[tokio::test]
async fn slow_downloads_do_not_block_a_fast_one_and_outlast_archiving() {
    let (mut node, mut builder, blocks) = start_node(&[MAX_PAYLOAD_BYTES; 3]).await;
    let mut downloads = Vec::new();
    for (slot, media_type) in [(1, SSZ), (2, SSZ), (1, JSON), (2, JSON), (1, SSZ), (2, SSZ)] {
        downloads.push((slot, media_type, start_download(&node, slot, media_type).await));
    }
    assert!(node.client.get_envelope(BlockId::Slot(3)).await.unwrap() == *blocks[2].envelope);
    move_to_history(&mut node, &mut builder);
    for (slot, media_type, download) in downloads {
        let body = download.bytes().await.unwrap();
        assert!(media_type == JSON || body == blocks[slot as usize - 1].envelope.encode());
    }
}

#[tokio::test]
async fn many_slow_downloads_do_not_block_a_fast_one() {
    let (node, _, blocks) = start_node(&[MAX_PAYLOAD_BYTES]).await;
    let (expected, mut downloads) = (blocks[0].envelope.encode(), Vec::new());
    for _ in 0..40 {
        downloads.push(start_download(&node, 1, SSZ).await);
    }
    assert!(start_download(&node, 1, SSZ).await.bytes().await.unwrap() == expected);
    // None was evicted for it, or for another.
    for download in downloads {
        assert!(download.bytes().await.unwrap() == expected);
    }
}

#[tokio::test]
async fn connection_serves_further_requests_after_a_download() {
    let (node, _, blocks) = start_node(&[1 << 20]).await;
    let expected = blocks[0].envelope.encode();
    let address = node.client.get_url().trim_start_matches("http://");
    let mut stream = BufReader::new(TcpStream::connect(address).await.unwrap());
    for (method, header) in [("GET", ""), ("HEAD", ""), ("GET", "connection: close\r\n")] {
        let request = format!("{method} {ROUTE}/1 HTTP/1.1\r\naccept: {SSZ}\r\n{header}\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut head = String::new();
        while stream.read_line(&mut head).await.unwrap() > 2 {}
        assert!(head.contains(&format!("content-length: {}\r\n", expected.len())), "{head}");
        if method == "GET" {
            let mut body = vec![0; expected.len()];
            stream.read_exact(&mut body).await.unwrap();
            assert!(body == expected);
        }
    }
    assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn burst_of_downloads_is_served() {
    let (node, _, _) = start_node(&[300_000]).await;
    let (client, path) = (node.client.clone().with_timeout(TEST_TIMEOUT), format!("{ROUTE}/1"));
    for result in
        join_all((0..200).map(|_| async { client.get_bytes(&path).await.map(drop) })).await
    {
        // Only the timeout of a queue depends on the speed of the machine.
        assert!(result.err().is_none_or(|error| error.to_string().contains("download starts")));
    }
}

#[tokio::test]
async fn pieces_form_the_envelope_in_both_formats_from_both_stores() {
    let aligned_size = 5 * PAYLOAD_PIECE_BYTES - ENVELOPE_PREFIX_BYTES;
    let sizes = [100, aligned_size - 1, aligned_size, aligned_size + 1];
    let (mut node, mut builder, blocks) = start_node(&sizes).await;
    for is_finalized in [false, true] {
        if is_finalized {
            move_to_history(&mut node, &mut builder);
        }
        let mut expected: Value = node.get_json(&format!("{ROUTE}/1")).await;
        assert_eq!(expected["finalized"], is_finalized);
        for (slot, block) in (1..).zip(&blocks) {
            expected["data"] = json!(*block.envelope);
            assert!(node.get_json(&format!("{ROUTE}/{slot}")).await == expected, "slot {slot}");
            let envelope = node.client.get_envelope(BlockId::Slot(slot)).await.unwrap();
            assert!(envelope == *block.envelope, "slot {slot}");
        }
    }
}

#[tokio::test]
async fn damage_ends_a_download_and_gives_503_to_the_next() {
    for is_finalized in [false, true] {
        let (mut node, mut builder, _) = start_node(&[MAX_PAYLOAD_BYTES]).await;
        if is_finalized {
            move_to_history(&mut node, &mut builder);
        }
        let download = start_download(&node, 1, JSON).await;
        damage_payload(&node.history_disk);
        assert!(download.bytes().await.is_err(), "is_finalized is {is_finalized}");
        assert_not_yet_verified(&node, &format!("{ROUTE}/1")).await;
    }
}

#[tokio::test]
async fn one_vary_line_names_the_format_and_the_origin() {
    let (node, _, _) = start_node(&[100, 1 << 20]).await;
    for slot in [1, 2] {
        let download = start_download(&node, slot, SSZ).await;
        let lines = Vec::from_iter(download.headers().get_all("vary"));
        assert_eq!(lines, ["accept, origin, access-control-request-headers"]);
    }
}
