//! Limits of `docs/promises.md`. Each test has two runs with identical inputs, in which no one answer
//! is right in both.

use cassowary_light_client::Follower;
use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions};
use cassowary_types::{Encode, Root, SignatureScheme, Slot, TreeHash, read_system_time};

use crate::fixture::TestNode;

/// Returns a node of the network that has these keys and the genesis time `genesis_time`. Its blocks
/// after slot 100 have `graffiti`.
async fn start_network(genesis_time: u64, graffiti: u8) -> TestNode {
    let mut builder = ChainBuilder::with_options(&GenesisOptions {
        genesis_time,
        slot_duration_ms: 1000,
        signature_scheme: SignatureScheme::Bls,
        ..GenesisOptions::default()
    });
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, [1, 2, 100]);
    let options = BlockOptions { graffiti: Root::repeat_byte(graffiti), ..Default::default() };
    (0..3).for_each(|_| _ = node.add_block(&mut builder, &options));
    node
}

/// A client that follows its own network also accepts the headers of another with the same keys.
#[tokio::test]
async fn optimistic_update_is_of_the_own_network_in_one_run_and_foreign_in_another() {
    let own_time = read_system_time().as_secs() - 200;
    let mut runs = Vec::new();
    for is_foreign in [false, true] {
        let own_node = start_network(own_time, u8::from(is_foreign)).await;
        let foreign_node = start_network(own_time + 50, u8::from(!is_foreign)).await;
        let server = if is_foreign { &foreign_node } else { &own_node };
        let (config, root) = (own_node.config.clone(), own_node.config.genesis_block_root);
        let bootstrap = own_node.client.get_bootstrap(root).await.unwrap();
        let update = server.client.get_optimistic_update().await.unwrap();
        let inputs = (config.clone(), bootstrap.as_ssz_bytes(), update.as_ssz_bytes());

        let mut follower = Follower::new(config, root, bootstrap).unwrap();
        follower.process_optimistic_update(update, Slot::MAX).unwrap();
        let header = follower.get_optimistic_header();
        assert_eq!(header.slot, 102);
        runs.push((inputs, own_node.chain.has_block(header.tree_hash_root())));
    }
    assert!(runs[0].0 == runs[1].0, "the inputs differ");
    assert_eq!([runs[0].1, runs[1].1], [true, false]);
}
