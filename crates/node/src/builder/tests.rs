use cassowary_state::{ChainBuilder, derive_builder_secret_key};

use super::queue::{Progress, QueuedPayload};
use super::*;

/// Returns the seconds until a bid with a deadline of 2 s leaves, if its record takes `save_seconds`.
async fn measure_bid_seconds(save_seconds: u64) -> u64 {
    let payload = QueuedPayload { content: Bytes::new(), prefix_digest: Root::ZERO };
    let queue = Arc::new(PayloadQueue::new(Progress::new(0), [payload].into(), HashSet::new()));
    let signer = PayloadSigner {
        config: ChainBuilder::new(1, 64).get_config().clone(),
        key: BuilderKey { builder_index: 0, secret_key: derive_builder_secret_key(1, 0) },
    };
    let (seed, median_bytes, p99_bytes, reveal_offset, reveal_mode) = Default::default();
    let policy = LogNormalPolicy { seed, median_bytes, p99_bytes, reveal_offset, reveal_mode };
    let nodes = vec![ApiClient::new("127.0.0.1:0").unwrap()];
    let builder = Builder::new(signer, nodes, policy, Some(queue.clone()));

    let start_time = Instant::now();
    let measure_bid_time = async {
        let NodeState { client, cache, .. } = &builder.nodes[0];
        let parent = BidParent { parent_block_root: Root::ZERO, parent_payload_hash: Root::ZERO };
        let deadline = start_time + Duration::from_secs(2);
        builder.create_bid(client, 1, parent, cache, deadline).await.unwrap().unwrap();
        start_time.elapsed()
    };
    let save_progress = async {
        tokio::time::sleep(Duration::from_secs(save_seconds)).await;
        queue.confirm_save(queue.copy_progress().1);
    };
    tokio::join!(measure_bid_time, save_progress).0.as_secs()
}

#[tokio::test(start_paused = true)]
async fn bid_waits_for_its_record_until_the_deadline() {
    assert_eq!([measure_bid_seconds(1).await, measure_bid_seconds(3).await], [1, 2]);
}

/// Expected failure: `journal/bugs/F241-bid-precedes-its-record.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the bid leaves before its record is durable")]
async fn bid_waits_for_its_record_on_a_slow_disk() {
    assert!(measure_bid_seconds(3).await >= 3, "the bid leaves before its record is durable");
}
