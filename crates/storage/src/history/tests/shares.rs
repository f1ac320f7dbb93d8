//! What a share keeps, fetches, announces and deletes.

use std::sync::atomic::Ordering;

use cassowary_types::p2p::PeerId;
use cassowary_types::share::{Segment, Share, get_segment, is_segment_promised};

use super::*;
use crate::DiskSpace;

const SEED: u64 = 3;
const END_SEGMENT: Segment = get_segment(LAST_SLOT);
/// The blocks of these segments are older than the served checkpoints of `create_update`, and their snapshot.
const OLD_SEGMENTS: Range<Segment> = 0..112;

pub(super) fn create_update(share: &str) -> ShareUpdate {
    ShareUpdate {
        default_share: Some(share.parse().unwrap()),
        staker: None,
        first_archived_slot: Some(0),
        served_epoch_count: 256,
    }
}

fn start_node(disk: &Arc<MemoryDisk>, options: RetentionOptions) -> HistoryStore {
    let payload_retention =
        options.apply(disk.clone(), CHAIN.builder.get_config().genesis_block_root, SEED).unwrap();
    CHAIN.open_store(disk.clone(), HistoryOptions { payload_retention })
}

/// Returns a node that has followed the whole chain, and has deleted only what its options expire.
fn create_follower(
    options: RetentionOptions,
    update: ShareUpdate,
) -> (HistoryStore, Arc<MemoryDisk>) {
    let disk = Arc::default();
    let mut store = start_node(&disk, options);
    store.update_share(update).unwrap();
    CHAIN.put_payloads(&store, 0..=LAST_SLOT).unwrap();
    CHAIN.archive(&mut store, 0, LAST_SLOT).unwrap();
    (store, disk)
}

fn create_unseeded_disk() -> Arc<MemoryDisk> {
    let disk = CHAIN.create_holder(LAST_SLOT).1;
    crate::mark_history_unseeded(&*disk, CHAIN.builder.get_config().genesis_block_root).unwrap();
    disk
}

/// Restarts the node, and tells it that other nodes announce every segment.
fn restart_and_prune(
    disk: &Arc<MemoryDisk>,
    options: RetentionOptions,
    update: ShareUpdate,
) -> HistoryStore {
    let mut store = start_node(disk, options);
    store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
    store.update_share(update).unwrap();
    let segments = Vec::from_iter(0..=END_SEGMENT);
    store.prune(&segments, &segments).unwrap();
    store
}

fn build_report(store: &HistoryStore) -> ShareReport {
    store.get_reader().get_coverage().build_share_report()
}

/// Checks every block and payload against the chain. Those of `OLD_SEGMENTS` must be stored if and only if the two
/// functions accept their segment.
#[track_caller]
fn check_stored(
    store: &HistoryStore,
    has_blocks: impl Fn(Segment) -> bool,
    has_payloads: impl Fn(Segment) -> bool,
) {
    let reader = store.get_reader();
    for built in CHAIN.blocks.iter().filter(|built| built.header.slot < LAST_SLOT) {
        let (slot, segment) = (built.header.slot, get_segment(built.header.slot));
        let is_old = OLD_SEGMENTS.contains(&segment);
        match reader.get_block(slot) {
            Err(HistoryError::NotHeld) => {
                assert!(is_old && !has_blocks(segment), "block {slot} is absent")
            }
            result => assert!(
                result.unwrap() == *built.block && (!is_old || has_blocks(segment)),
                "block {slot} is stored"
            ),
        }
        match reader.get_payload(slot) {
            Err(HistoryError::NotFound(_)) => {
                assert_eq!(CHAIN.is_payload_included(slot), Some(false))
            }
            Err(HistoryError::NotHeld | HistoryError::Pruned) => {
                assert!(
                    slot < LAST_SLOT - 8192 && !has_payloads(segment),
                    "payload {slot} is absent"
                )
            }
            result => assert!(
                result.unwrap() == *built.envelope && (!is_old || has_payloads(segment)),
                "payload {slot} is stored"
            ),
        }
    }
    assert_eq!(reader.0.invalidated_count.load(Ordering::Relaxed), 0);
}

fn is_in_share(share: &str) -> impl Fn(Segment) -> bool + Copy {
    let share: Share = share.parse().unwrap();
    move |segment| share.contains(SEED, segment)
}

fn set_share(text: &str) -> RetentionOptions {
    RetentionOptions { share: Some(text.parse().unwrap()), ..Default::default() }
}

#[test]
fn default_deletes_only_announced_segments_outside_the_share() {
    let (mut store, disk) = create_follower(Default::default(), create_update("0.5"));
    let is_held = is_in_share("0.5");
    store.prune(&[], &[]).unwrap();
    check_stored(&store, |_| true, |_| true);
    let report = build_report(&store);
    assert!(report.is_complete && report.record.has_surplus);
    assert!((0..END_SEGMENT).all(|it| report.record.announces(it) == is_held(it)));
    let surplus_segment = *report.surplus_segments.first().unwrap();
    let held_segment = (0..3).chain(31..34).find(|it| is_held(*it)).unwrap();
    store
        .prune(&[surplus_segment.min(held_segment), surplus_segment.max(held_segment)], &[])
        .unwrap();
    check_stored(&store, |it| it != surplus_segment, |it| it != surplus_segment);

    let store = restart_and_prune(&disk, Default::default(), create_update("0.5"));
    check_stored(&store, is_held, is_held);
    let report = build_report(&store);
    assert!(report.is_complete && !report.record.has_surplus && report.surplus_segments.is_empty());
    let old_files = store.get_payload_store().list_segments().unwrap().into_iter().map(get_segment);
    assert!(old_files.filter(|it| OLD_SEGMENTS.contains(it)).all(is_held));
    CHAIN.check_verified_ranges(&store.get_reader(), 997);
}

#[test]
fn default_deletes_nothing_before_the_first_archived_slot() {
    for (first_archived_slot, first_deleted_segment) in [(None, Segment::MAX), (Some(8001), 32)] {
        let update = ShareUpdate { first_archived_slot, ..create_update("0") };
        let store = restart_and_prune(
            &create_follower(set_share("0"), update).1,
            Default::default(),
            update,
        );
        check_stored(&store, |it| it < first_deleted_segment, |it| it < first_deleted_segment);
    }
}

#[test]
fn share_survives_a_start_without_keys_or_options_and_damage_to_one_copy() {
    let retention =
        RetentionOptions { payload_retention: Some(Retention::Forced(8400)), ..Default::default() };
    let disk = create_follower(retention, create_update("0.5")).1;
    for name in ["share-0", "share-1", "share-0"] {
        disk.open_file(name).unwrap().write_at(60, b"damage").unwrap();
        let store = restart_and_prune(&disk, Default::default(), create_update("0.015625"));
        check_stored(&store, is_in_share("0.5"), is_in_share("0.5"));
    }
}

#[test]
fn payload_retention_survives_a_missing_or_damaged_retention_file() {
    let options =
        RetentionOptions { payload_retention: Some(Retention::All), ..Default::default() };
    let update = create_update("0.25");
    let disk = create_follower(options, update).1;
    let faults: [fn(&MemoryDisk); 3] = [
        |disk| disk.remove_file("retention").unwrap(),
        |disk| disk.open_file("retention").unwrap().set_length(20).unwrap(),
        |disk| ["share-0", "share-1"].into_iter().for_each(|it| disk.remove_file(it).unwrap()),
    ];
    for apply_fault in faults {
        apply_fault(&disk);
        let store = restart_and_prune(&disk, Default::default(), update);
        check_stored(&store, is_in_share("0.25"), |_| true);
        assert_eq!(store.get_reader().get_coverage().shares.payload_retention, Retention::All);
    }
}

#[test]
fn unchanged_retentions_delete_nothing_after_the_loss_of_the_seed() {
    let retention = Some(Retention::Forced(8400));
    let options =
        RetentionOptions { block_retention: retention, payload_retention: retention, share: None };
    let disk = create_follower(options, create_update("0.5")).1;
    let is_held = is_in_share("0.5");
    check_stored(&restart_and_prune(&disk, options, create_update("0.5")), is_held, is_held);
    let names = ["share-0", "share-1", "retention", "anchor-0", "anchor-1"];
    for lost_names in [&names[..2], &names[..3], &[&names[..2], &names[3..]].concat(), &names] {
        let disk = Arc::new(disk.copy_synced());
        lost_names.iter().for_each(|name| disk.remove_file(name).unwrap());
        for _ in 0..2 {
            let store = restart_and_prune(&disk, options, create_update("0"));
            check_stored(&store, is_held, is_held);
        }
    }
}

#[test]
fn lost_inherited_payload_is_required_only_within_the_retention_or_a_share() {
    for (retention, first_archived_slot, is_required) in [
        (Retention::Forced(8400), None, false),
        (Retention::Forced(8400), Some(0), true),
        (Retention::Auto, None, true),
    ] {
        let options = RetentionOptions { payload_retention: Some(retention), ..Default::default() };
        let (disk, update) =
            (create_unseeded_disk(), ShareUpdate { first_archived_slot, ..create_update("0") });
        // Without these files, no retention counts as lower.
        for name in ["share-0", "share-1", "retention"] {
            disk.remove_file(name).unwrap();
        }
        let mut store = restart_and_prune(&disk, options, update);
        assert!(store.get_reader().get_payload(8001).is_ok());
        disk.open_file("payloads-0000007936.data").unwrap().set_length(0).unwrap();
        assert!(store.get_reader().get_payload(8001).is_err());
        store.commit().unwrap();
        let missing_payloads = store.get_reader().get_coverage().get_missing_payloads();
        assert_eq!(!missing_payloads.is_empty(), is_required, "{retention:?}, {update:?}");
    }
}

#[test]
fn history_without_a_seed_stays_until_its_retention_is_lowered() {
    let (disk, update) = (create_unseeded_disk(), create_update("0.25"));
    check_stored(&restart_and_prune(&disk, Default::default(), update), |_| true, |_| true);
    let options =
        RetentionOptions { block_retention: Some(Retention::Forced(0)), ..Default::default() };
    check_stored(&restart_and_prune(&disk, options, update), is_in_share("0.25"), |_| true);
    let options =
        RetentionOptions { payload_retention: Some(Retention::Forced(8400)), ..Default::default() };
    check_stored(
        &restart_and_prune(&disk, options, update),
        is_in_share("0.25"),
        is_in_share("0.25"),
    );
}

#[test]
fn explicit_retention_waits_for_the_stake_of_a_new_seed() {
    let options =
        RetentionOptions { payload_retention: Some(Retention::Forced(0)), ..Default::default() };
    let disk = create_unseeded_disk();
    let unknown_stake = ShareUpdate { default_share: None, ..create_update("0") };
    check_stored(&restart_and_prune(&disk, options, unknown_stake), |_| true, |_| true);
    check_stored(&restart_and_prune(&disk, options, create_update("1")), |_| true, |_| true);
    ["share-0", "share-1"].into_iter().for_each(|name| disk.remove_file(name).unwrap());
    check_stored(&restart_and_prune(&disk, options, create_update("0")), |_| true, |_| true);
}

#[test]
fn lower_share_deletes_payloads_before_its_first_write_and_stays_below_the_stake() {
    let (disk, update) =
        (create_follower(Default::default(), create_update("1")).1, create_update("1"));
    disk.fail_after(2);
    set_share("force:0.25")
        .apply(disk.clone(), CHAIN.builder.get_config().genesis_block_root, SEED)
        .unwrap_err();
    disk.fail_after(u64::MAX);
    let file_count = disk.list_files().unwrap().len();
    check_stored(&start_node(&disk, set_share("force:0.25")), |_| true, is_in_share("0.25"));
    assert_eq!(disk.list_files().unwrap().len(), file_count);
    check_stored(
        &restart_and_prune(&disk, Default::default(), update),
        is_in_share("0.25"),
        is_in_share("0.25"),
    );
    let report = build_report(&restart_and_prune(&disk, set_share("auto"), update));
    assert!(report.record.share == Share::ALL && !report.is_complete);
}

fn fetch_share(store: &mut HistoryStore) {
    backfill(store, &HOLDER).unwrap();
    for request in store.get_reader().get_coverage().get_missing_share_payloads() {
        fetch_payloads(store, &HOLDER, &request).unwrap();
    }
    store.commit().unwrap();
}

#[test]
fn joiner_fetches_exactly_its_share_and_announces_only_what_it_stores() {
    let mut store = start_node(&Arc::default(), Default::default());
    store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
    for share in ["0.5", "1"] {
        store.update_share(create_update(share)).unwrap();
        backfill(&mut store, &HOLDER).unwrap();
        let (coverage, report) = (store.get_reader().get_coverage(), build_report(&store));
        assert!(
            coverage.is_complete() && !report.is_complete && !report.missing_segments.is_empty()
        );
        assert!(
            report
                .missing_segments
                .iter()
                .all(|it| report.record.contains(*it) && !report.record.announces(*it))
        );
        fetch_share(&mut store);
        check_stored(&store, is_in_share(share), is_in_share(share));
        let report = build_report(&store);
        assert!(report.is_complete && report.stored_segment_count == report.segment_count);
        assert_eq!(report.record.has_all_blocks, share == "1");
    }
}

#[test]
fn only_a_payload_before_the_first_archived_slot_is_gone_for_good() {
    let mut store = start_node(&Arc::default(), set_share("0"));
    store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
    backfill(&mut store, &HOLDER).unwrap();
    let reader = store.get_reader();
    assert!(matches!(reader.get_payload(8001), Err(HistoryError::NotYetVerified)));
    store
        .update_share(ShareUpdate { first_archived_slot: Some(8002), ..create_update("0") })
        .unwrap();
    assert!(matches!(reader.get_payload(8001), Err(HistoryError::Pruned)));
    assert!(matches!(reader.get_payload(8002), Err(HistoryError::NotHeld)));
}

#[test]
fn copy_of_a_directory_gets_its_own_seed_only_with_other_stake() {
    let create_update = |node: Option<(u8, [u32; 2])>| ShareUpdate {
        staker: node.map(|(byte, indices)| Staker::new(PeerId(Root::repeat_byte(byte)), &indices)),
        ..create_update("0.5")
    };
    let disk = create_follower(Default::default(), create_update(Some((1, [3, 4])))).1;
    for (node, is_seed_kept) in [
        (None, true),
        (Some((1, [4, 5])), true),
        (Some((2, [5, 4])), true),
        (Some((1, [3, 4])), false),
    ] {
        let store = restart_and_prune(&disk, Default::default(), create_update(node));
        assert_eq!(build_report(&store).record.seed == SEED, is_seed_kept, "{node:?}");
        check_stored(&store, is_in_share("0.5"), is_in_share("0.5"));
    }
}

#[test]
fn full_node_never_announces_a_segment_that_it_may_delete_and_refills_after_recovery() {
    let (disk, update) = (Arc::<MemoryDisk>::default(), create_update("1"));
    let set_available_bytes =
        |available_bytes| disk.set_space(DiskSpace { total_bytes: 1000, available_bytes });
    let mut store = start_node(&disk, Default::default());
    CHAIN.archive(&mut store, 0, 8100).unwrap();
    store.update_share(update).unwrap();
    let promised_slots = build_report(&store).promised_slots;
    set_available_bytes(49);
    store.update_share(update).unwrap();
    CHAIN.archive(&mut store, 8100, LAST_SLOT).unwrap();
    store.prune(&[], &[]).unwrap();
    check_stored(&store, |_| true, |_| true);
    let report = build_report(&store);
    assert!(report.record.is_full && !report.is_complete && report.surplus_segments[0] == 33);
    assert_eq!([promised_slots, report.promised_slots], [0..33 * 256, 0..33 * 256]);
    assert!((0..END_SEGMENT).all(|it| report.record.announces(it) == (it < 33)));

    set_available_bytes(99);
    let mut store = restart_and_prune(&disk, Default::default(), update);
    let (reader, coverage) = (store.get_reader(), store.get_reader().get_coverage());
    assert!(reader.get_payload(8300).is_ok() && reader.get_payload(LAST_SLOT - 3).is_ok());
    assert!(
        reader.get_block(8500).is_ok()
            && matches!(reader.get_payload(8500), Err(HistoryError::NotHeld))
    );
    assert!(coverage.is_complete() && coverage.get_missing_share_payloads().is_empty());

    set_available_bytes(100);
    store.update_share(update).unwrap();
    fetch_share(&mut store);
    check_stored(&store, |_| true, |_| true);
    assert!(build_report(&store).is_complete);
}

#[test]
fn power_loss_at_any_write_of_a_deletion_keeps_the_share_and_leaks_no_file() {
    let (disk, update) =
        (create_follower(Default::default(), create_update("0.5")).1, create_update("0.5"));
    for write_count in 0.. {
        let disk = Arc::new(disk.copy_synced());
        let mut store = start_node(&disk, Default::default());
        store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
        let original = disk.copy_synced();
        disk.fail_after(write_count);
        let result = store.prune(&Vec::from_iter(0..END_SEGMENT), &[]);
        let disk = Arc::new(disk.copy_synced());
        // Removals are not synced.
        copy_files(&original, &disk, "payloads-");
        let store = restart_and_prune(&disk, Default::default(), update);
        check_stored(&store, is_in_share("0.5"), is_in_share("0.5"));
        let segments =
            store.get_payload_store().list_segments().unwrap().into_iter().map(get_segment);
        assert!(segments.filter(|it| OLD_SEGMENTS.contains(it)).all(is_in_share("0.5")));
        if result.is_ok() {
            return assert!(write_count > 1);
        }
    }
}

#[test]
fn damaged_old_payload_ends_its_announcement_and_starts_a_search() {
    let (mut store, disk) = create_follower(Default::default(), create_update("1"));
    disk.open_file("payloads-0000007936.data").unwrap().set_length(0).unwrap();
    assert!(store.get_reader().get_payload(8001).is_err());
    store.commit().unwrap();
    let report = build_report(&store);
    assert_eq!((&report.old_missing_segments[..], report.is_complete), (&[31][..], false));
    assert!(!report.record.announces(31) && report.record.announces(32));
}

#[test]
fn audit_reports_every_lost_payload_until_it_is_repaired() {
    let segment = [0, 1, 2].into_iter().find(|it| !is_in_share("0.25")(*it)).unwrap();
    for (retention, is_required) in [(Retention::All, true), (Retention::Auto, false)] {
        let options = RetentionOptions { payload_retention: Some(retention), ..Default::default() };
        let disk = create_follower(options, create_update("0.25")).1;
        disk.remove_file(&format!("payloads-{:010}.data", segment * 256)).unwrap();
        let [first, second] = [(); 2].map(|()| audit_history(disk.clone()).unwrap());
        assert!(first.failed_count > 100 && second.failed_count == 0, "{retention}");
        assert_eq!(second.unrepaired_count, u64::from(is_required) * first.failed_count);
        let history = OfflineHistory::open(disk).unwrap();
        let counts = [0..1, 1..5].map(|periods| history.count_unrepaired_items(periods));
        assert_eq!(counts, [second.unrepaired_count, 0]);
    }
}

#[test]
fn audit_reports_and_replaces_damaged_snapshots_and_policy_files() {
    let disk = create_follower(Default::default(), create_update("1")).1;
    let root = CHAIN.builder.get_config().genesis_block_root;
    let snapshots = crate::SnapshotStore::open(disk.clone(), root).unwrap();
    snapshots.write_snapshot(CHAIN.builder.get_anchor()).unwrap();
    for name in ["share-0", "share-1", "retention", "snapshot-0"] {
        assert_eq!(audit_history(disk.clone()).unwrap().damaged_file_names, [""; 0]);
        disk.open_file(name).unwrap().write_at(60, b"damage").unwrap();
        assert_eq!(audit_history(disk.clone()).unwrap().damaged_file_names, [name]);
    }
}

#[test]
fn lower_block_retention_frees_space_before_its_first_write() {
    let create_options =
        |retention| RetentionOptions { block_retention: Some(retention), ..set_share("0.25") };
    let (store, disk) = create_follower(create_options(Retention::All), create_update("0"));
    let (coverage, root) =
        (store.get_reader().get_coverage(), CHAIN.builder.get_config().genesis_block_root);
    let full_disk = super::migration::LimitedDisk::without_writes(&disk);
    create_options(Retention::Forced(0))
        .apply(Arc::new(full_disk.clone()), root, SEED)
        .unwrap_err();
    let (disk, bytes) = (full_disk.disk.clone(), read_file(&full_disk.disk, "data-0"));
    for segment in [0, 1, 2, 32] {
        let extent = get_part(&coverage, segment).blocks.get_location().unwrap().extent;
        let middle = (extent.offset + extent.get_end_offset()) as usize / 2;
        assert_eq!(bytes[middle..][..256] != [0; 256], is_in_share("0.25")(segment), "{segment}");
    }
    let store = start_node(&disk, create_options(Retention::Forced(0)));
    check_stored(&store, is_in_share("0.25"), |_| true);
}

#[test]
fn copy_of_a_directory_without_stake_gets_its_own_seed_with_its_first_stake() {
    let create_update = |byte, indices: &[u32]| ShareUpdate {
        staker: Some(Staker::new(PeerId(Root::repeat_byte(byte)), indices)),
        ..create_update("0.5")
    };
    let original = create_follower(Default::default(), create_update(1, &[])).1;
    for (byte, is_seed_kept) in [(1, true), (2, false)] {
        let disk = Arc::new(original.copy_synced());
        let get_seed = |indices| {
            let store = restart_and_prune(&disk, Default::default(), create_update(byte, indices));
            build_report(&store).record.seed
        };
        assert_eq!((get_seed(&[]), get_seed(&[7]) == SEED), (SEED, is_seed_kept));
    }
}

#[test]
fn payloads_whose_blocks_have_expired_are_not_offered_for_deletion() {
    let retention = Some(Retention::Forced(0));
    let options = RetentionOptions {
        block_retention: retention,
        payload_retention: Some(Retention::Slots(0)),
        ..set_share("0")
    };
    let mut store = create_follower(options, create_update("0")).0;
    assert_eq!(build_report(&store).unretained_segments[0], 0);
    store.prune(&[], &[]).unwrap();
    check_stored(&store, |_| false, |_| true);
    assert!(build_report(&store).unretained_segments[0] >= OLD_SEGMENTS.end);
}

/// F1021.
#[test]
fn payloads_without_their_blocks_stay_under_a_number() {
    let create_options = |block_retention, payload_retention| RetentionOptions {
        block_retention: Some(block_retention),
        payload_retention: Some(payload_retention),
        ..set_share("0")
    };
    let update = create_update("0");
    let (mut store, disk) =
        create_follower(create_options(Retention::Forced(0), Retention::All), update);
    store.prune(&[], &[]).unwrap();
    start_node(&disk, create_options(Retention::Auto, Retention::All));
    let store = start_node(&disk, create_options(Retention::Auto, Retention::Slots(8192)));
    check_stored(&store, |_| false, |_| true);
    assert!(build_report(&store).unretained_segments.iter().all(|it| !OLD_SEGMENTS.contains(it)));
}

#[test]
fn numeric_payload_retention_keeps_the_blocks_of_its_slots() {
    let options =
        RetentionOptions { payload_retention: Some(Retention::Slots(LAST_SLOT)), ..set_share("0") };
    let disk = create_follower(options, create_update("0")).1;
    check_stored(&restart_and_prune(&disk, options, create_update("0")), |_| true, |_| true);
}

/// F834: release 0.6.0 stored no owner of the seed without stake.
#[test]
fn stakers_that_copy_a_seed_without_an_owner_draw_different_ones() {
    let original = create_follower(Default::default(), create_update("0.5")).1;
    let seeds = [1, 2].map(|byte| {
        let disk = Arc::new(original.copy_synced());
        let get_seed = |indices: &[u32]| {
            let staker = Some(Staker::new(PeerId(Root::repeat_byte(byte)), indices));
            let update = ShareUpdate { staker, ..create_update("0.5") };
            let store = restart_and_prune(&disk, Default::default(), update);
            check_stored(&store, is_in_share("0.5"), is_in_share("0.5"));
            build_report(&store).record.seed
        };
        assert_eq!(get_seed(&[]), SEED);
        let seed = get_seed(&[byte.into()]);
        assert_eq!(get_seed(&[byte.into()]), seed);
        seed
    });
    assert!(seeds[0] != seeds[1] && !seeds.contains(&SEED), "{seeds:?}");
}

/// Returns whether two thirds of the slots of `segment` promise a share.
fn is_promised(segment: Segment) -> bool {
    let blocks = CHAIN.blocks.iter().filter(|it| get_segment(it.header.slot) == segment);
    is_segment_promised(blocks.map(|it| it.block.message.body.graffiti))
}

fn set_retentions(retention: Retention) -> RetentionOptions {
    let retention = Some(retention);
    RetentionOptions { block_retention: retention, payload_retention: retention, ..set_share("0") }
}

/// K110.
#[test]
fn lowered_options_free_only_promised_segments_before_their_first_write() {
    assert_eq!([0, 2, 32, 63].map(is_promised), [true, false, true, false]);
    let (root, update) = (CHAIN.builder.get_config().genesis_block_root, create_update("0"));
    let with_full_share =
        |retention| RetentionOptions { share: set_share("1").share, ..set_retentions(retention) };
    let lowered = set_retentions(Retention::Slots(8192));
    for (previous, options, has_promised_blocks) in [
        (set_retentions(Retention::All), lowered, false),
        (with_full_share(Retention::Slots(8192)), lowered, false),
        (with_full_share(Retention::Auto), set_share("0"), true),
    ] {
        let full_disk =
            super::migration::LimitedDisk::without_writes(&create_follower(previous, update).1);
        options.apply(Arc::new(full_disk.clone()), root, SEED).unwrap_err();
        assert!(full_disk.disk.open_existing_file("payloads-0000000000.data").unwrap().is_none());
        let mut store = start_node(&full_disk.disk, options);
        store.set_anchor(CHAIN.get_anchor(LAST_SLOT)).unwrap();
        store.prune(&[], &[]).unwrap();
        check_stored(&store, |it| has_promised_blocks || !is_promised(it), |it| !is_promised(it));
    }
}

/// K110.
#[test]
fn numbers_delete_nothing_without_a_promise_unless_they_are_forced() {
    for first_archived_slot in [None, Some(0)] {
        let update = ShareUpdate { first_archived_slot, ..create_update("0") };
        let (mut store, disk) = create_follower(set_retentions(Retention::Slots(0)), update);
        disk.set_space(DiskSpace { total_bytes: 1000, available_bytes: 1 });
        store.update_share(update).unwrap();
        store.prune(&[], &[]).unwrap();
        assert!(build_report(&store).record.is_full);
        check_stored(&store, |_| true, |_| true);
        assert_eq!(store.get_reader().get_coverage().get_payload_ranges(), [0..=LAST_SLOT - 1]);
        let promised_segments = Vec::from_iter(OLD_SEGMENTS.filter(|it| is_promised(*it)));
        store.prune(&[], &promised_segments).unwrap();
        let is_kept = |segment| first_archived_slot.is_none() || !is_promised(segment);
        check_stored(&store, is_kept, is_kept);
        check_stored(
            &start_node(&disk, set_retentions(Retention::Forced(8192))),
            |_| false,
            |_| false,
        );
    }
}

/// K110.
#[test]
fn staker_lowers_its_share_only_by_force() {
    let staker = Some(Staker::new(PeerId(Root::repeat_byte(1)), &[7]));
    let disk = create_follower(Default::default(), ShareUpdate { staker, ..create_update("1") }).1;
    let root = CHAIN.builder.get_config().genesis_block_root;
    let error = set_share("0.25").apply(disk.clone(), root, SEED).unwrap_err().to_string();
    assert!(error.contains("`force:0.25` lowers it"), "{error}");
    check_stored(&start_node(&disk, Default::default()), |_| true, |_| true);
    check_stored(&start_node(&disk, set_share("force:0.25")), |_| true, is_in_share("0.25"));
}

/// K110: the promises of its segments include those of the lost seed.
#[test]
fn history_of_a_lost_seed_is_deleted_only_by_force() {
    let disk = create_follower(Default::default(), create_update("1")).1;
    ["share-0", "share-1"].iter().for_each(|name| disk.remove_file(name).unwrap());
    for (options, is_kept) in [
        (RetentionOptions::default(), true),
        (set_retentions(Retention::Slots(8192)), true),
        (set_retentions(Retention::Forced(8192)), false),
    ] {
        let options = RetentionOptions { share: set_share("0").share, ..options };
        let store = restart_and_prune(&disk, options, create_update("0"));
        check_stored(&store, |_| is_kept, |_| is_kept);
    }
}
