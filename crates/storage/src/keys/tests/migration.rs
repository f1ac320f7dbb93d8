//! Version 2 of the signing record. `protocol/tests/released_data.rs` opens files that the releases wrote.

use cassowary_types::Encode;

use super::rollback::{create_machine, get_trust, open_on};
use super::*;

/// Returns a directory of release 0.5.3 for the validators 0 to 4, of which 1 and 4 have voted from 4 to 6.
fn create_old_directory(has_identity: bool) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let groups =
        vec![((true, 6u64, 3u64), 3u32, vec![0b01101u8]), ((true, 7, 4), 2, vec![0b10010])];
    let record = (create_checkpoint(3), 200u64, 0u64, (vec![(0u32, 4u32, 0u32)], groups));
    let copy = (create_config().genesis_block_root, 9u64, record.as_ssz_bytes());
    let file = disk.open_file("signing_record.1").unwrap();
    let end_offset = crate::frame::versioned::write_frame(&*file, 0, 2, &copy).unwrap();
    if has_identity {
        file_identity::FileIdentity::write_to(&*file, end_offset, 9).unwrap();
    }
    let file = disk.open_file("last_current").unwrap();
    let last_current = (199u64, 198u64, Root::repeat_byte(4), vec![(0u64, 0u64); 4]);
    let end_offset = crate::frame::versioned::write_frame(&*file, 0, 2, &last_current).unwrap();
    crate::frame::versioned::write_frame(&*file, end_offset, 1, &(199u64, Root::ZERO, 0u64))
        .unwrap();
    disk.copy_written()
}

/// Release 0.5.3 writes no marker, so its directory equals a snapshot that was restored in the same boot.
#[test]
fn upgraded_directory_needs_a_fence_although_last_current_is_of_this_boot() {
    for (disk, is_suspect) in [
        (create_old_directory(true), false),
        (create_old_directory(true).copy_files(), true),
        (create_old_directory(false), true),
    ] {
        let machine = create_machine();
        for _ in 0..2 {
            let store = open_on(&disk, &machine);
            assert_eq!((get_trust(&store), store.node.is_current()), ((false, is_suspect), false));
            assert_eq!(store.node.get_last_current(), None);
        }
    }
}

#[test]
fn a_snapshot_from_before_the_upgrade_is_suspect() {
    let (disk, machine) = (create_old_directory(true), create_machine());
    let snapshot = disk.copy_written();
    open_on(&disk, &machine).validators.commit_fence(Some(202)).unwrap();
    assert_eq!(get_trust(&open_on(&snapshot, &machine)), (false, true));
}

#[test]
fn migration_keeps_the_floor_and_the_bounds_of_every_key_whichever_write_fails() {
    for (failing_write, loses_power) in (0..24).flat_map(|it| [(it, false), (it, true)]) {
        let (disk, machine) = (create_old_directory(true), create_machine());
        disk.fail_after(failing_write);
        let result = KeyStore::open_on_machine(&disk, &create_config(), create_keys(4), &machine);
        assert!(result.is_ok() || failing_write < 23);
        let disk = if loses_power { disk.copy_synced() } else { disk.copy_written() };
        drop(open_on(&disk, &Machine::default()));

        // Key 4 was absent during the migration.
        let KeyStore { node, validators: mut store, .. } = open_with_keys(&disk, create_keys(5));
        assert!(!store.claim_block(199) && store.claim_block(200));
        activate_keys(&mut store, None);
        assert_eq!(node.get_finality_floor(), Some(create_checkpoint(3)));
        for (source_epoch, target_epoch, expected) in [(3, 6, 3), (3, 7, 3), (4, 8, 5)] {
            let granted =
                store.claim_votes(&create_vote(source_epoch, target_epoch), &[0, 1, 2, 3, 4]);
            assert_eq!(granted.len(), expected, "{failing_write}");
        }
    }
}
