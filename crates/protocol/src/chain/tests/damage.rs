//! A node starts on a damaged chain store as the driver starts it, and carries on.

use cassowary_storage::{Disk, HistoryStore, SnapshotStore};

use super::*;
use crate::history::{HistoryStores, JobContext};
use crate::start::MissingAnchor;

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlippedBit,
    ZeroedSector,
    UnreadableBlock,
    Truncation,
}

impl Damage {
    const ALL: [Self; 4] =
        [Self::FlippedBit, Self::ZeroedSector, Self::UnreadableBlock, Self::Truncation];

    fn apply(self, disk: &MemoryDisk, name: &str, offset: u64) {
        let (file, mut byte) = (disk.open_file(name).unwrap(), [0]);
        file.read_at(offset, &mut byte).unwrap();
        match self {
            Self::FlippedBit => file.write_at(offset, &[byte[0] ^ 8]).unwrap(),
            Self::ZeroedSector => file.write_at(offset - offset % 512, &[0; 512]).unwrap(),
            Self::UnreadableBlock => disk.make_unreadable(name, offset),
            Self::Truncation => file.set_length(offset).unwrap(),
        }
    }
}

/// Starts a node whose finality floor is `floor`, the anchor that peers serve, and syncs `blocks`.
fn rejoin(
    disk: &Arc<MemoryDisk>,
    config: &NetworkConfig,
    floor: &Anchor,
    blocks: &[BuiltBlock],
) -> Harness {
    let store = ChainStore::open(disk.clone(), config).unwrap();
    let history_disk = Arc::new(MemoryDisk::default());
    let root = config.genesis_block_root;
    let history = HistoryStore::open(history_disk.clone(), root, Default::default()).unwrap();
    let snapshots = SnapshotStore::open(history_disk, root).unwrap();
    let history =
        JobContext::new(config.clone(), HistoryStores { history, snapshots, chain: store.clone() });
    let missing =
        MissingAnchor::find(config, &store, &history.reader, Some(floor.checkpoint), None);
    if let Some(missing) = missing.unwrap() {
        assert_eq!(missing.checkpoint, floor.checkpoint);
        missing.store_anchor(&store, &history, floor).unwrap();
    }
    let mut chain = Chain::open(config.clone(), store).unwrap();
    assert_eq!(chain.get_finalized(), floor.checkpoint);
    for built in blocks {
        chain.import_block(built.block.clone(), built.header.slot, true).unwrap();
        chain.import_payload(&built.envelope).unwrap();
    }
    chain.update_head().unwrap();
    Harness { disk: disk.clone(), chain }
}

#[test]
fn damage_anywhere_in_the_store_is_repaired_from_the_floor() {
    check_repair_of_each_file(MemoryDisk::copy_written);
}

#[test]
fn damage_anywhere_in_the_store_after_a_power_loss_is_repaired_from_the_floor() {
    check_repair_of_each_file(MemoryDisk::copy_synced);
}

fn check_repair_of_each_file(copy_disk: fn(&MemoryDisk) -> MemoryDisk) {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks: Vec<_> = (1..=40).map(|index| build_at(&mut builder, index * 10)).collect();
    node.follow(&blocks);
    let (config, floor) = (builder.get_config(), node.chain.get_finalized_anchor());
    assert!(floor.checkpoint.epoch > 0);
    // The name of a first copy stands for both.
    let intact_disk = copy_disk(&node.disk);
    let get_length = |name: &str| intact_disk.open_file(name).unwrap().get_length().unwrap();
    for name in intact_disk.list_files().unwrap() {
        let length = get_length(&name);
        let step_count = if name.ends_with("-a") || name.ends_with(".data") { 24 } else { 2 };
        let offsets = (1..=step_count).map(|index| (length * index / step_count).saturating_sub(1));
        for offset in [0, 20, 40].into_iter().chain(offsets).filter(|offset| *offset < length) {
            for damage in Damage::ALL {
                let disk = Arc::new(intact_disk.copy_written());
                damage.apply(&disk, &name, offset);
                let second_name = name.strip_suffix("-a").map(|stem| format!("{stem}-b"));
                if let Some(second_name) = second_name.filter(|name| offset < get_length(name)) {
                    damage.apply(&disk, &second_name, offset);
                }
                let context = format!("{damage:?} in {name} at {offset}");
                let repaired = rejoin(&disk, config, floor, &blocks);
                assert_eq!(repaired.get_view(), node.get_view(), "{context}");
                // The repair is durable: the next start needs no peer.
                let store = ChainStore::open(disk.clone(), config).unwrap();
                let chain = Chain::open(config.clone(), store).expect(&context);
                assert_eq!(Harness { disk, chain }.get_view(), node.get_view(), "{context}");
            }
        }
    }
}

#[test]
fn branch_survives_damage_to_a_block_that_no_peer_holds() {
    let mut builder = create_builder();
    let (mut node, first) = (Harness::new(&builder), build_at(&mut builder, 1));
    node.import_block(&first);
    let name = "log-000000000001-a";
    let offset = node.disk.open_file(name).unwrap().get_length().unwrap() - 1;
    Damage::FlippedBit.apply(&node.disk, name, offset);
    let options = BlockOptions { parent_status: PayloadStatus::Empty, ..Default::default() };
    node.import_block(&build(&mut builder, options));
    node.chain.get_store().sync().unwrap();
    assert!(node.restart_after_power_loss().chain.get_head().slot == 2, "the branch is lost");
}

#[test]
fn block_that_does_not_replay_is_dropped_with_its_descendants() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let blocks = builder.build_blocks(6).unwrap();
    node.follow(&blocks);
    // The record's checksums hold, as after a bit flip in memory before the write.
    let mut damaged_block = (*blocks[3].block).clone();
    damaged_block.message.body.graffiti = Root::repeat_byte(1);
    node.chain.get_store().add_block(&Arc::new(damaged_block), &blocks[3].state).unwrap();
    node.chain.get_store().sync().unwrap();

    let mut restarted = node.restart_after_power_loss();
    assert_eq!(restarted.chain.get_head().root, blocks[2].root);
    restarted.import_without_payloads(&blocks[3..]);
    assert_eq!(restarted.restart_after_power_loss().get_view(), node.get_view());
}
