//! Checkpoints, replay and backfill on a chain with two upgrades.

use std::sync::LazyLock;

use cassowary_protocol::history::CheckpointError;
use cassowary_state::{Anchor, BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions};
use cassowary_storage::{HistoryOptions, MemoryDisk, SnapshotStore};
use cassowary_types::p2p::PeerId;
use cassowary_types::{
    Action, Checkpoint, Epoch, NetworkConfig, Root, Schedule, Transfer, Upgrade, get_start_slot,
};

use crate::fixture::Node;
use crate::network::Network;

const LAST_EPOCH: Epoch = 600;

struct UpgradedChain {
    config: NetworkConfig,
    genesis: Anchor,
    blocks: Vec<BuiltBlock>,
}

/// Every eighth slot has a block, except the first of the first upgrade. Each block of version 2 has a transfer.
static CHAIN: LazyLock<UpgradedChain> = LazyLock::new(|| {
    let options = GenesisOptions::create_version_1();
    let first = Upgrade {
        version: 2,
        allocations: options.derive_ledger().allocations,
        ..Upgrade::new(256)
    };
    let schedule = Schedule::new(vec![first, Upgrade::new(512)]).unwrap();
    let mut builder = ChainBuilder::with_options(&GenesisOptions { schedule, ..options });
    let slots = (8..=get_start_slot(LAST_EPOCH)).step_by(8).filter(|slot| *slot != 8192);
    let blocks = Vec::from_iter(slots.map(|slot| {
        let transfer = Transfer { recipient: builder.derive_account_key(1), amount: slot };
        // An operation is signed for the epoch of the parent's state.
        let has_operation = builder.get_state().get_rules().has_ledger() && slot % 32 != 0;
        let operation =
            has_operation.then(|| builder.sign_operation(0, Action::Transfer(transfer)));
        let operations = operation.into_iter().collect();
        builder
            .build_block(&BlockOptions { slot: Some(slot), operations, ..Default::default() })
            .unwrap()
    }));
    UpgradedChain {
        config: builder.get_config().clone(),
        genesis: builder.get_anchor().clone(),
        blocks,
    }
});

fn get_anchor(epoch: Epoch) -> Anchor {
    let built = CHAIN.blocks.iter().rfind(|it| it.header.slot <= get_start_slot(epoch)).unwrap();
    Anchor { checkpoint: Checkpoint { epoch, root: built.root }, ..built.to_anchor() }
}

fn create_node() -> Node {
    let disk = std::sync::Arc::<MemoryDisk>::default();
    let snapshots = SnapshotStore::open(disk.clone(), CHAIN.config.genesis_block_root).unwrap();
    let options = HistoryOptions::default();
    Node::open_with_config(&CHAIN.config, disk, Default::default(), snapshots, options, 0)
}

fn create_holder() -> Node {
    let (mut node, mut blocks) = (create_node(), CHAIN.blocks.iter().peekable());
    node.initialize(&CHAIN.genesis);
    node.run_jobs();
    for anchor in (20..=LAST_EPOCH).step_by(20).map(get_anchor) {
        while let Some(built) = blocks.next_if(|it| it.header.slot <= anchor.block.message.slot) {
            node.chain.add_block(&built.block, &built.state).unwrap();
            node.chain.add_payload(&built.envelope).unwrap();
        }
        node.chain.add_state(anchor.checkpoint.root, &anchor.state).unwrap();
        node.chain.finalize(anchor.checkpoint).unwrap();
        node.service.set_finalized(anchor);
        node.run_jobs();
    }
    node
}

fn download_checkpoint(
    network: &mut Network,
    checkpoint: Checkpoint,
) -> (PeerId, Result<Anchor, CheckpointError>) {
    let (joiner, now) = (network.add_node(create_node()), network.now);
    network.get_node(joiner).service.download_checkpoint(checkpoint, None, now);
    network.run_until(|network| network.checkpoints.contains_key(&joiner));
    (joiner, network.checkpoints[&joiner].clone())
}

#[test]
fn checkpoints_of_the_trust_period_join_and_backfill_across_two_upgrades() {
    let mut network = Network::new(1);
    network.add_node(create_holder());
    // The first three are older than the finalized state's `block_roots`.
    for expected in [255, 256, 257, 511, 513].map(get_anchor) {
        let wrong = Checkpoint { root: Root::repeat_byte(1), ..expected.checkpoint };
        let (joiner, result) = download_checkpoint(&mut network, wrong);
        assert!(matches!(result, Err(CheckpointError::Conflicting { .. })), "{wrong}: {result:?}");
        network.remove_node(joiner);
        let (joiner, result) = download_checkpoint(&mut network, expected.checkpoint);
        assert!(result.unwrap().encode_with_keys() == expected.encode_with_keys());
        network.remove_node(joiner);
    }

    let (joiner, result) = download_checkpoint(&mut network, get_anchor(LAST_EPOCH).checkpoint);
    network.get_node(joiner).initialize(&result.unwrap());
    network.run_until_complete(joiner);
    let reader = &network.nodes[&joiner].reader;
    let (last, earlier_blocks) = CHAIN.blocks.split_last().unwrap();
    assert!(
        earlier_blocks.iter().filter(|it| !it.block.message.body.operations.is_empty()).count()
            > 1000
    );
    for built in earlier_blocks {
        let slot = built.header.slot;
        assert_eq!(reader.get_block(slot).unwrap(), *built.block, "slot {slot}");
        reader.get_record(slot, None).unwrap().verify(slot, last.root).unwrap();
    }
    for (epoch, expected_version) in [(256, 0), (257, 2)] {
        let Anchor { checkpoint, block, .. } = get_anchor(epoch);
        let summary =
            reader.get_rules_proof(checkpoint.root).unwrap().verify(block.message.state_root);
        assert_eq!(summary.unwrap().version, expected_version);
    }
    assert!(network.bans.is_empty());
}
