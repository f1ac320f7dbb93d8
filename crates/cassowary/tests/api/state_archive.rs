//! Old states on a node with a state archive, and on one without.

use std::collections::BTreeMap;
use std::sync::Arc;

use cassowary_state::{BeaconState, BlockOptions, ChainBuilder, GenesisOptions, process_slots};
use cassowary_storage::{Disk, HistoryError, MemoryDisk, StateArchive};
use cassowary_types::{Action, Root, Schedule, Slot, Transfer, get_epoch};

use crate::fixture::{SEED, TestNode, create_chain_builder};

const UPGRADE_SLOT: Slot = 8192;

/// A node and the post-state of each of its blocks.
struct Archived {
    node: TestNode,
    states: BTreeMap<Slot, Arc<BeaconState>>,
}

impl Archived {
    /// After the upgrade, some blocks add an account or a validator.
    async fn create(mut builder: ChainBuilder, slots: impl Iterator<Item = Slot>) -> Self {
        let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
        let mut states = BTreeMap::from([(0, builder.get_state().clone())]);
        for slot in slots.filter(|slot| slot % 37 != 5 && *slot != 256) {
            let recipient = builder.derive_account_key(slot);
            let action = match slot % 100 {
                _ if slot <= UPGRADE_SLOT => None,
                0 => Some(builder.build_deposits(0, 1, 32)),
                50 => Some(Action::Transfer(Transfer { recipient, amount: 5_000_000_000 })),
                _ => None,
            };
            let operations = Vec::from_iter(action.map(|it| builder.sign_operation(0, it)));
            let options = BlockOptions {
                slot: Some(slot),
                participation: 0.9,
                operations,
                ..Default::default()
            };
            states.insert(slot, node.add_block(&mut builder, &options).state);
        }
        node.archive();
        Self { node, states }
    }

    fn extend_archive(&self, archive: &StateArchive) {
        let (finalized, mut recent) = (&self.node.chain.get_finalized_anchor().state, None);
        let load_genesis = || Ok(BeaconState::clone(&self.states[&0]));
        loop {
            match archive.store_next_state(finalized, recent.as_ref(), load_genesis) {
                Ok(state) => recent = Some(state),
                Err(HistoryError::NotYetVerified) => return,
                Err(error) => panic!("{error}"),
            }
        }
    }

    async fn check_state(&self, state_id: &str, slot: Slot) {
        let mut expected = BeaconState::clone(self.states.range(..=slot).next_back().unwrap().1);
        process_slots(&mut expected, slot, &self.node.config).unwrap();
        let get_data = async |route: &str| {
            let path = format!("/eth/v1/beacon/states/{state_id}/{route}");
            let answer = self.node.get_json(&path).await;
            assert_eq!(answer["finalized"], true, "{path}: {answer}");
            answer["data"].clone()
        };
        assert_eq!(get_data("root").await["root"], expected.compute_root().to_string());
        let validators = get_data("validators").await;
        assert_eq!(validators.as_array().unwrap().len(), expected.get_validator_count());
        for (index, validator) in expected.iter_validators_at(0..u64::from(u8::MAX)) {
            let entry = &validators[index as usize];
            assert_eq!(entry["balance"], validator.balance.to_string(), "slot {slot}");
            assert_eq!(entry["validator"]["pubkey"], validator.key.0.to_string(), "slot {slot}");
        }
        let committees =
            get_data(&format!("committees?epoch={}&slot={slot}", get_epoch(slot))).await;
        let members =
            Vec::from_iter(expected.get_committee(slot).unwrap().iter().map(u32::to_string));
        assert_eq!(committees[0]["validators"], serde_json::json!(members), "slot {slot}");
    }
}

#[tokio::test]
async fn every_kind_of_old_slot_has_the_state_of_the_transition() {
    let options =
        GenesisOptions { seed: SEED, account_count: 1, ..GenesisOptions::create_version_1() };
    let schedule = Schedule::new(vec![options.derive_upgrade(get_epoch(UPGRADE_SLOT))]).unwrap();
    let builder = ChainBuilder::with_options(&GenesisOptions { schedule, ..options });
    let slots = (1..400).chain(8100..9200);
    let mut archived = Archived::create(builder, slots).await;
    let archive = archived.node.open_state_archive(Arc::default()).await;
    assert_eq!(archived.node.get_error("/eth/v1/beacon/states/300/validators").await.0, 503);
    archived.extend_archive(&archive);
    assert!(
        archived.states[&8701].get_validator_count() > archived.states[&0].get_validator_count()
    );

    // Skipped slots, a gap, the upgrade, each level of differences, and replays in both directions.
    for slot in
        [300, 301, 299, 5, 255, 256, 257, 4096, 5000, 8191, 8192, 8193, 8704, 8999, 8960, 9050]
    {
        archived.check_state(&slot.to_string(), slot).await;
    }
    archived.check_state("genesis", 0).await;
    archived.check_state(&archived.states[&8500].compute_root().to_string(), 8500).await;
}

#[tokio::test]
async fn damaged_or_foreign_file_is_never_served_and_is_recomputed() {
    let builder = create_chain_builder(1000);
    let (mut archived, disk) =
        (Archived::create(builder.clone(), 1..1000).await, Arc::<MemoryDisk>::default());
    let (mut fork, fork_disk) =
        (Archived::create(builder, 2..1000).await, Arc::<MemoryDisk>::default());
    let archive = fork.node.open_state_archive(fork_disk.clone()).await;
    fork.extend_archive(&archive);
    let copy_file = |source: &MemoryDisk, name: &str| {
        let file = source.open_file(name).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        disk.open_file("state-2").unwrap().write_at(0, &bytes).unwrap();
    };
    let faults: [&dyn Fn(); 5] = [
        &|| disk.open_file("state-2").unwrap().write_at(200, b"damaged").unwrap(),
        &|| disk.open_file("state-0").unwrap().set_length(100).unwrap(),
        &|| disk.remove_file("state-2").unwrap(),
        &|| copy_file(&disk, "state-1"),
        &|| copy_file(&fork_disk, "state-2"),
    ];
    for inject_fault in faults {
        let archive = archived.node.open_state_archive(disk.clone()).await;
        archived.extend_archive(&archive);
        inject_fault();
        assert_eq!(archived.node.get_error("/eth/v1/beacon/states/600/validators").await.0, 503);
        archived.extend_archive(&archive);
        archived.check_state("600", 600).await;
    }
}

#[tokio::test]
async fn archive_reads_no_state_while_its_next_blocks_are_missing() {
    let builder = create_chain_builder(1000);
    let holder = Archived::create(builder.clone(), 1..700).await;
    let anchor = holder.node.chain.get_finalized_anchor();
    let mut joiner = TestNode::start(builder.get_config(), anchor, true).await;
    let disk = Arc::<MemoryDisk>::default();
    let archive = joiner.open_state_archive(disk.clone()).await;
    (0..2).for_each(|index| joiner.backfill_records(&holder.node, index));
    holder.extend_archive(&archive);
    let call_count = disk.get_call_count();
    holder.extend_archive(&archive);
    assert_eq!((archive.get_first_missing_slot(), disk.get_call_count()), (256, call_count));
    (0..2).for_each(|index| joiner.backfill_chunk(&holder.node, index));
    holder.extend_archive(&archive);
    assert_eq!(archive.get_first_missing_slot(), 512);
}

#[tokio::test]
async fn node_without_an_archive_gives_410_for_the_root_of_an_old_state() {
    let Archived { node, states } = Archived::create(create_chain_builder(200), 1..200).await;
    let get_path = |root: Root, route| format!("/eth/v1/beacon/states/{root}/{route}");
    let root = states[&20].compute_root();
    let (code, message) = node.get_error(&get_path(root, "validators")).await;
    assert!(code == 410 && message.contains("--state-archive"), "{code} {message}");
    assert_eq!(node.get_json(&get_path(root, "root")).await["data"]["root"], root.to_string());
    assert_eq!(node.get_error(&get_path(Root::repeat_byte(1), "validators")).await.0, 503);
}
