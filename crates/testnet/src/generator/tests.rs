use std::sync::Arc;
use std::time::Duration;

use cassowary_state::{Validator, ValidatorStatus, apply_block};
use cassowary_storage::{
    ChainStore, HistoryError, HistoryOptions, HistoryStore, OsDisk, RECENT_CHECKPOINT_EPOCHS,
    Retention, SnapshotStore,
};
use cassowary_types::{Domain, TreeHash, get_epoch, get_start_slot, iter_set_bits};

use super::*;

fn create_options(slot_count: u64) -> GeneratorOptions {
    GeneratorOptions { validator_count: 512, slot_count, ..GeneratorOptions::default() }
}

fn open_chain_store(history: &GeneratedHistory, data_directory: &Path) -> ChainStore {
    let disk = OsDisk::open(&data_directory.join("chain")).unwrap();
    ChainStore::open(Arc::new(disk), history.get_config()).unwrap()
}

#[test]
fn stores_match_the_ground_truth() {
    let cache = tempfile::tempdir().unwrap();
    let options = GeneratorOptions { payload_retention: Some(1000), ..create_options(10_000) };
    let history = generate_history(cache.path(), &options, |_| {}).unwrap();
    let data_directory = cache.path().join("node");
    history.copy_data_directory(&data_directory).unwrap();
    let (config, truth) = (history.get_config(), history.open_ground_truth().unwrap());
    let read_truth = |slot| truth.read_slot(slot).unwrap().unwrap();
    let anchor = history.load_anchor().unwrap();
    anchor.verify(history.get_finalized_checkpoint(), config).unwrap();
    assert_eq!(anchor.checkpoint.epoch, get_epoch(10_000) - 2);
    for checkpoint in history.get_checkpoints() {
        let header = read_truth(get_start_slot(checkpoint.epoch)).header;
        assert_eq!(header.tree_hash_root(), checkpoint.root);
    }

    let disk = Arc::new(OsDisk::open(&data_directory.join("history")).unwrap());
    let store_options = HistoryOptions { payload_retention: Retention::Forced(1000) };
    let store = HistoryStore::open(disk.clone(), config.genesis_block_root, store_options).unwrap();
    let reader = store.get_reader();
    assert!(reader.get_coverage().is_complete());
    let (mut missed_count, mut empty_count) = (0, 0);
    for slot in 0..anchor.state.get_slot() {
        let SlotTruth { header, payload_included } = read_truth(slot);
        if header.slot < slot {
            assert!(matches!(reader.get_header(slot), Err(HistoryError::NotFound(_))));
            missed_count += 1;
            continue;
        }
        assert_eq!(reader.get_header(slot).unwrap(), header);
        empty_count += u32::from(payload_included == Some(false));
        if slot + 1000 >= anchor.state.get_slot() {
            assert_eq!(Some(reader.get_payload(slot).is_ok()), payload_included, "slot {slot}");
        }
    }
    assert!((50..150).contains(&missed_count) && (300..500).contains(&empty_count));
    let snapshots = SnapshotStore::open(disk, config.genesis_block_root).unwrap();
    assert!(
        snapshots.find_base_epoch(anchor.checkpoint.epoch - RECENT_CHECKPOINT_EPOCHS).is_some()
    );

    let chain = open_chain_store(&history, &data_directory);
    let mut state = (*chain.load_anchor().unwrap().unwrap().state).clone();
    for root in chain.get_unfinalized_roots() {
        let block = chain.read_block(root).unwrap().unwrap();
        apply_block(&mut state, &block, config, true).unwrap();
        let is_excluded = read_truth(block.message.slot).payload_included == Some(false);
        assert_eq!(chain.has_payload(root), !is_excluded);
    }
    let header = state.get_latest_block_header();
    assert_eq!(read_truth(10_000), SlotTruth { header, payload_included: None });
    assert_eq!(truth.read_slot(10_001).unwrap(), None);
}

#[test]
fn gap_ends_early_if_it_would_contain_the_tip() {
    for slot_count in [300, 1000, 1023, 1024] {
        let options = GeneratorOptions {
            gap_slot_count: MAX_GAP_SLOT_COUNT,
            payload_retention: Some(64),
            ..create_options(slot_count)
        };
        let directory = tempfile::tempdir().unwrap();
        let history = generate_history(directory.path(), &options, |_| {}).unwrap();
        assert!(history.get_finalized_checkpoint().epoch + 4 >= get_epoch(slot_count));
    }
}

#[test]
fn history_with_records_alone_has_valid_stored_blocks_and_a_signed_best_update() {
    let options = GeneratorOptions {
        validator_count: 64,
        signature_scheme: SignatureScheme::Bls,
        payload_retention: Some(32),
        block_slot_count: Some(100),
        ..create_options(760)
    };
    let cache = tempfile::tempdir().unwrap();
    let history = generate_history(cache.path(), &options, |_| {}).unwrap();
    let disk = Arc::new(OsDisk::open(&history.get_data_directory().join("history")).unwrap());
    assert_eq!(cassowary_storage::audit_history(disk.clone()).unwrap().failed_count, 0);
    let (config, anchor) = (history.get_config(), history.load_anchor().unwrap());
    let store = HistoryStore::open(disk, config.genesis_block_root, Default::default()).unwrap();
    let (reader, truth) = (store.get_reader(), history.open_ground_truth().unwrap());
    for slot in 0..anchor.state.get_slot() {
        let header = truth.read_slot(slot).unwrap().unwrap().header;
        assert_eq!(reader.get_record(slot, None).unwrap().header, header);
        assert_eq!(reader.get_block(slot).is_ok(), header.slot == slot && slot >= 512);
    }
    let update = reader.get_update(0).unwrap().unwrap();
    let (aggregate, keys) =
        (&update.sync_aggregate, &anchor.state.get_current_sync_committee().pubkeys);
    assert!(update.signature_slot < 448, "the best update is among the unsigned blocks");
    assert!(config.signature_scheme.fast_aggregate_verify(
        iter_set_bits(aggregate.sync_committee_bits.as_slice()).map(|seat| &keys[seat]),
        config.get_signing_root(
            Domain::SyncCommittee,
            update.attested_header.beacon.tree_hash_root()
        ),
        &aggregate.sync_committee_signature,
    ));
}

#[test]
fn only_retained_payloads_have_the_given_median() {
    let options = GeneratorOptions {
        payload_retention: Some(200),
        payload_median_bytes: Some(20_000),
        ..create_options(1000)
    };
    let (mut workload, builder) = (
        workload::Workload::new(&options),
        ChainBuilder::with_options(&options.get_genesis_options()),
    );
    for (slots, expected) in [(1..600, 800..1200), (700..1000, 17_000..23_000)] {
        let blocks = slots.filter_map(|slot| workload.draw_block(slot, &builder));
        let mut sizes = Vec::from_iter(blocks.map(|block| block.payload_bytes));
        sizes.sort_unstable();
        assert!(expected.contains(&sizes[sizes.len() / 2]));
    }
}

#[test]
fn history_has_a_stretch_without_finality_and_recovers() {
    let options = GeneratorOptions { validator_count: 4096, ..create_options(32 * 32) };
    let mut workload = workload::Workload::new(&options);
    let mut builder = ChainBuilder::with_options(&options.get_genesis_options());
    let mut finality_delays = Vec::new();
    for slot in 1..=options.slot_count {
        if let Some(block_options) = workload.draw_block(slot, &builder) {
            let state = builder.build_block(&block_options).unwrap().state;
            finality_delays.push(state.get_epoch() - state.get_finalized_checkpoint().epoch);
        }
    }
    assert!(finality_delays.iter().any(|delay| *delay > 6));
    assert_eq!(finality_delays.last(), Some(&2));
}

#[test]
fn history_without_finality_is_anchored_at_genesis() {
    let cache = tempfile::tempdir().unwrap();
    for slot_count in [0, 40] {
        let history = generate_history(cache.path(), &create_options(slot_count), |_| {}).unwrap();
        assert_eq!(history.get_checkpoints(), [history.get_config().get_genesis_checkpoint()]);
        let chain = open_chain_store(&history, &history.get_data_directory());
        assert_eq!(chain.get_finalized(), Some(history.get_finalized_checkpoint()));
        assert_eq!(chain.get_unfinalized_roots().is_empty(), slot_count == 0);

        let start_time = Duration::from_millis(1_800_000_000_250);
        let config = history.create_config(300, start_time).unwrap();
        let delay = config.get_slot_start(history.get_last_slot() + 1) - start_time;
        assert!(delay < Duration::from_secs(1));
    }
}

#[test]
fn cache_reuses_a_complete_history_and_discards_a_partial_one() {
    let cache = tempfile::tempdir().unwrap();
    let options = create_options(200);
    let generate_with_progress = || {
        let mut last_slot = None;
        let history = generate_history(cache.path(), &options, |slot| last_slot = Some(slot));
        (history.unwrap(), last_slot)
    };
    let (history, last_slot) = generate_with_progress();
    assert_eq!((last_slot, generate_with_progress().1), (Some(200), None));

    let partial_directory = cache.path().join(options.get_cache_key() + ".partial");
    fs::rename(history.get_directory(), partial_directory).unwrap();
    let (regenerated, last_slot) = generate_with_progress();
    assert_eq!((regenerated.get_checkpoints(), last_slot), (history.get_checkpoints(), Some(200)));
}

#[test]
fn history_crosses_upgrades_with_churn_transfers_and_paid_bids() {
    let cache = tempfile::tempdir().unwrap();
    let parameters = vec!["withdrawal_delay_epochs=16".parse().unwrap()];
    let ledger = LedgerOptions { upgrade_epochs: vec![256, 512, 768], parameters, has_churn: true };
    let options = GeneratorOptions { ledger, gap_slot_count: 4096, ..create_options(17_000) };
    let history = generate_history(cache.path(), &options, |_| {}).unwrap();
    let (config, anchor) = (history.get_config(), history.load_anchor().unwrap());
    anchor.verify(history.get_finalized_checkpoint(), config).unwrap();
    let state = &anchor.state;
    assert_eq!((state.get_rules().upgrade_epoch, config.schedule.get_upgrades().len()), (512, 3));
    let supply = state.compute_supply().unwrap();
    assert!(supply.is_conserved() && supply.escrow > 0 && state.iter_accounts().count() > 50);
    let is_withdrawn = |it: &Validator| it.status == ValidatorStatus::WithdrawalDone;
    let withdrawn_count = state.iter_validators().filter(is_withdrawn).count();
    assert!(
        withdrawn_count > 30 && (512..540).contains(&state.get_active_count()),
        "{withdrawn_count}"
    );
    let chain = open_chain_store(&history, &history.get_data_directory());
    assert_eq!(chain.load_anchor().unwrap().unwrap().state.compute_root(), state.compute_root());
}
