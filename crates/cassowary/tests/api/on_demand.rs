//! Reads of what a node has only the records of. A script stands in for the history service.

use cassowary_api::ReadRequest;
use cassowary_protocol::history::{ReadData, ReadItem, ReadKind, ReadOutcome};
use cassowary_state::{BlockOptions, BuiltBlock};
use cassowary_types::PayloadStatus;
use tokio::sync::mpsc;

use crate::fixture::{TestNode, create_chain_builder};

const ENVELOPE_ROUTE: &str = "/eth/v1/beacon/execution_payload_envelopes";

/// Returns a holder, a joiner without history, and the blocks of slots 1, 2, 4 and 5. That of slot 4 stays empty.
async fn start_nodes() -> (TestNode, TestNode, Vec<BuiltBlock>) {
    let mut builder = create_chain_builder(500);
    let mut holder = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let blocks = [(1, 100), (2, 600_000), (4, 0), (5, 0)].map(|(slot, payload_bytes)| {
        let parent_status = if slot == 5 { PayloadStatus::Empty } else { PayloadStatus::Full };
        let options =
            BlockOptions { slot: Some(slot), payload_bytes, parent_status, ..Default::default() };
        holder.add_block(&mut builder, &options)
    });
    holder.extend_chain(&mut builder, 6..=400);
    holder.archive();
    let joiner = TestNode::start(&holder.config, holder.chain.get_finalized_anchor(), true).await;
    (holder, joiner, blocks.into())
}

async fn send_request(url: &str, path: &str, media_type: &str) -> (u16, Vec<u8>) {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let response =
        client.get(format!("{url}{path}")).header("accept", media_type).send().await.unwrap();
    (response.status().as_u16(), response.bytes().await.unwrap().into())
}

/// Returns the response to `path`, and the reads that it has caused.
async fn serve_request(
    (url, path, media_type): (&str, &str, &str),
    reads: &mut mpsc::Receiver<ReadRequest>,
    mut get_outcome: impl FnMut(ReadItem) -> ReadOutcome,
) -> ((u16, Vec<u8>), Vec<ReadItem>) {
    let (mut response, mut items) =
        (std::pin::pin!(send_request(url, path, media_type)), Vec::new());
    loop {
        tokio::select! {
            response = &mut response => return (response, items),
            Some(ReadRequest { item, reply, .. }) = reads.recv() => {
                items.push(item);
                reply.send(get_outcome(item)).unwrap();
            }
        }
    }
}

fn fetch_item(blocks: &[BuiltBlock], item: ReadItem) -> ReadOutcome {
    let built = blocks.iter().find(|built| built.header.slot == item.slot).unwrap();
    ReadOutcome::Fetched(match item.kind {
        ReadKind::Block => ReadData::Block(built.block.clone()),
        ReadKind::Payload => ReadData::Payload(built.envelope.encode().into()),
    })
}

#[tokio::test]
async fn answers_equal_those_of_a_holder_and_fetch_only_what_records_lack() {
    let (holder, mut joiner, blocks) = start_nodes().await;
    joiner.backfill_records(&holder, 0);
    let mut reads = joiner.connect_reads().await;
    let root = blocks[1].root;
    for (path, fetch_count) in [
        ("/eth/v2/beacon/blocks/2".into(), 1),
        (format!("/eth/v2/beacon/blocks/{root}"), 1),
        ("/eth/v1/beacon/headers/2".into(), 1),
        ("/eth/v1/beacon/headers?slot=2".into(), 1),
        (format!("/eth/v1/beacon/headers?parent_root={root}"), 1),
        (format!("{ENVELOPE_ROUTE}/1"), 1),
        (format!("{ENVELOPE_ROUTE}/{root}"), 1),
        ("/eth/v1/beacon/blocks/2/root".into(), 0),
        ("/eth/v1/beacon/states/2/root".into(), 0),
        ("/eth/v2/beacon/blocks/3".into(), 0),
        ("/eth/v1/beacon/headers?slot=3".into(), 0),
        (format!("{ENVELOPE_ROUTE}/3"), 0),
        (format!("{ENVELOPE_ROUTE}/4"), 0),
    ] {
        for media_type in ["application/json", "application/octet-stream, application/json;q=0.5"] {
            let request = (joiner.client.get_url(), &*path, media_type);
            let (response, items) =
                serve_request(request, &mut reads, |it| fetch_item(&blocks, it)).await;
            let expected = send_request(holder.client.get_url(), &path, media_type).await;
            let is_equal = if expected.0 == 200 {
                response == expected
            } else {
                [response.0, expected.0] == [404; 2]
            };
            assert!(is_equal, "{path} as {media_type}: HTTP {}", response.0);
            assert_eq!(items.len(), fetch_count, "{path}");
        }
    }
}

#[tokio::test]
async fn request_during_a_backfill_waits_for_its_record() {
    let (holder, mut joiner, _) = start_nodes().await;
    let (mut reads, url) = (joiner.connect_reads().await, joiner.client.get_url().to_owned());
    let backfill = |_| {
        joiner.backfill_records(&holder, 0);
        ReadOutcome::Local
    };
    let request = (&*url, "/eth/v2/beacon/blocks/3", "*/*");
    assert_eq!(serve_request(request, &mut reads, backfill).await.0.0, 404);
}

#[tokio::test]
async fn failed_fetch_gets_503_with_its_cause() {
    let (holder, mut joiner, _) = start_nodes().await;
    joiner.backfill_records(&holder, 0);
    let (mut reads, path) = (joiner.connect_reads().await, format!("{ENVELOPE_ROUTE}/1"));
    for (outcome, expected) in [
        (ReadOutcome::Unavailable, "payload of slot 1 is not yet verified by this node: no holder"),
        (ReadOutcome::Busy, "the node is busy"),
        (ReadOutcome::Local, "payload of slot 1 is not yet verified by this node: it has only"),
    ] {
        let request = (joiner.client.get_url(), &*path, "*/*");
        let ((code, body), _) = serve_request(request, &mut reads, |_| outcome.clone()).await;
        let message = String::from_utf8(body).unwrap();
        assert!(code == 503 && message.contains(expected), "{code}: {message}");
    }
}

#[tokio::test]
async fn rewards_of_a_block_outside_the_share_get_410_without_a_state_archive() {
    let (holder, mut joiner, _) = start_nodes().await;
    joiner.backfill_records(&holder, 0);
    let path = "/eth/v1/beacon/rewards/blocks/2";
    let (code, body) = send_request(joiner.client.get_url(), path, "*/*").await;
    assert_eq!(code, 410, "{}", String::from_utf8_lossy(&body));
}
