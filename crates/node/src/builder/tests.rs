use cassowary_state::{ChainBuilder, derive_builder_secret_key};

use super::queue::{Progress, QueuedPayload};
use super::*;

#[tokio::test(start_paused = true)]
async fn bid_waits_for_its_record_until_the_deadline() {
    for (save_seconds, expected_seconds) in [(1, 1), (3, 2)] {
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
            let parent =
                BidParent { parent_block_root: Root::ZERO, parent_payload_hash: Root::ZERO };
            let deadline = start_time + Duration::from_secs(2);
            builder.create_bid(client, 1, parent, cache, deadline).await.unwrap().unwrap();
            start_time.elapsed()
        };
        let save_progress = async {
            tokio::time::sleep(Duration::from_secs(save_seconds)).await;
            queue.confirm_save(queue.copy_progress().1);
        };
        assert_eq!(tokio::join!(measure_bid_time, save_progress).0.as_secs(), expected_seconds);
    }
}
