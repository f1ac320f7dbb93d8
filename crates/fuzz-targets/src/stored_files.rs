//! Damaged files yield an error or the stored data, never other data.

use std::sync::Arc;

use cassowary_protocol::Chain;
use cassowary_state::derive_secret_key;
use cassowary_storage::{
    ChainStore, Disk, HistoryStore, KeyStore, MemoryDisk, ValidatorKey, audit_history,
};
use cassowary_types::{AttestationData, Checkpoint, Root};

use crate::Input;
use crate::fixture::{FIXTURE, KEEP_ALL, KEY_SEED};

/// Returns a copy of `intact_disk` in which some files are edited, replaced by others or removed.
fn damage_files(input: &mut Input, intact_disk: &MemoryDisk) -> Arc<MemoryDisk> {
    let disk = intact_disk.copy_synced();
    let names = disk.list_files().unwrap();
    for _ in 0..=input.draw_index(3) {
        let name = input.choose(&names);
        let source_name = if input.draw_rare() { input.choose(&names) } else { name };
        let source = disk.open_file(source_name).unwrap();
        let mut bytes = vec![0; source.get_length().unwrap() as usize];
        source.read_at(0, &mut bytes).unwrap();
        disk.remove_file(name).unwrap();
        if !input.draw_rare() {
            let file = disk.open_file(name).unwrap();
            file.write_at(0, &input.edit(&bytes)).unwrap();
            file.sync().unwrap();
        }
    }
    Arc::new(disk)
}

pub fn check_chain_directory(input: &mut Input) {
    let disk = damage_files(input, &FIXTURE.chain_disk);
    let Ok(store) = ChainStore::open(disk, &FIXTURE.config) else { return };
    for built in &FIXTURE.blocks {
        if let Ok(Some(block)) = store.read_block(built.root) {
            assert_eq!(block, built.block);
        }
        if let Ok(Some(bytes)) = store.read_payload_bytes(built.root) {
            assert_eq!(bytes, built.envelope.encode());
        }
    }
    if let Ok(chain) = Chain::open(FIXTURE.config.clone(), store) {
        let head = chain.get_head();
        let built = FIXTURE.blocks.iter().find(|built| built.root == head.root);
        let state_root = built.map(|built| built.header.state_root);
        assert!(head.slot == 0 || state_root == Some(chain.get_head_state().compute_root()));
    }
}

pub fn check_history_directory(input: &mut Input) {
    let disk = damage_files(input, &FIXTURE.history_disk);
    if input.draw_rare() {
        _ = audit_history(disk.clone());
    }
    let mut store = HistoryStore::open(disk, FIXTURE.config.genesis_block_root, KEEP_ALL).unwrap();
    let (reader, first_index) = (store.get_reader(), input.draw_index(8));
    let slots = FIXTURE.blocks.iter().skip(first_index).step_by(8).map(|built| built.header.slot);
    FIXTURE.check_history(&reader, slots.clone());
    store.archive(FIXTURE.history_anchor.clone(), &FIXTURE.chain_store).unwrap();
    FIXTURE.check_history(&reader, slots);
}

/// A damaged signing record may fall back to its older copy, but never to other values.
pub fn check_keys_directory(input: &mut Input) {
    let (config, disk) = (&FIXTURE.config, MemoryDisk::default());
    let create_keys =
        || vec![ValidatorKey { index: 3, secret_key: derive_secret_key(KEY_SEED, 3) }];
    let mut keys = KeyStore::create(&disk, config, create_keys(), 0).unwrap();
    let floors = [1, 2].map(|epoch| Checkpoint { epoch, root: Root::repeat_byte(epoch as u8) });
    let vote = AttestationData {
        slot: 96,
        target: Checkpoint { epoch: 3, ..floors[0] },
        ..Default::default()
    };
    assert_eq!(keys.validators.claim_votes(&vote, &[3]), [3]);
    // Both copies then have the vote.
    for slot in [97, 98] {
        keys.validators.reserve_slot(slot);
        keys.validators.commit_record().unwrap();
    }
    floors.into_iter().for_each(|floor| keys.node.raise_finality_floor(floor).unwrap());
    let Ok(mut keys) = KeyStore::open(&*damage_files(input, &disk), config, create_keys()) else {
        return;
    };
    assert!(keys.get_finality_floor().is_none_or(|floor| floors.contains(&floor)));
    let double_vote = AttestationData { slot: 97, ..vote };
    assert_eq!(keys.validators.claim_votes(&double_vote, &[3]), [0; 0]);
}
