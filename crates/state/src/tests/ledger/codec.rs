//! The encodings of states whose registry has grown.

use std::sync::Arc;

use super::*;
use crate::tests::codec::{assemble_state, iter_corruptions};

/// Returns a chain with every list of the ledger in use, and 70 validators and a builder that genesis lacks.
fn build_grown_chain(validator_count: usize) -> ChainBuilder {
    let mut builder = ChainBuilder::with_options(&GenesisOptions {
        account_count: 3,
        ..create_options(validator_count)
    });
    let operations = vec![
        builder.sign_operation(0, builder.build_deposits(0, 40, 32)),
        builder.sign_operation(1, builder.build_builder_registration(1, 9)),
        builder.sign_as_subjects(create_exit(Role::Builder, [2])),
    ];
    let attester_slashings = vec![builder.build_attester_slashing(&[1, 2])];
    build_block(
        &mut builder,
        BlockOptions { operations, attester_slashings, ..Default::default() },
    );
    let deposits = builder.build_deposits(1, 30, 32);
    send_action(&mut builder, 1, deposits);
    build_until(&mut builder, 12, |state| state.get_activated_count() > validator_count);
    let operations = vec![builder.sign_operation(2, builder.build_deposits(2, 3, 32))];
    build_block(&mut builder, BlockOptions { operations, builder_index: 0, ..Default::default() });
    builder
}

#[test]
fn state_decodes_with_any_registry_that_has_its_omitted_keys() {
    let mut builder = build_grown_chain(300);
    let (state, genesis) = (builder.get_state().clone(), builder.get_anchor().state.clone());
    let child = build_block(
        &mut builder,
        BlockOptions { slot: Some(state.get_slot() + 40), ..Default::default() },
    );
    let (older, own) = (genesis.get_registry(), state.get_registry());
    let newer =
        &Arc::new(own.extend([builder.derive_account_key(0)], [builder.derive_account_key(1)]));
    let other = create_uneven_builder(10)
        .get_state()
        .get_registry()
        .extend([PublicKey::default(); 400], [PublicKey::default(); 9]);
    let encodings = [
        state.encode_with_keys(),
        state.encode_without_keys(),
        state.encode_omitting_keys(own.get_counts()),
    ];
    for (omitted_rank, bytes) in encodings.iter().enumerate() {
        assert_eq!(
            BeaconState::compute_encoded_root(crate::codec::sections::open_slice(bytes)),
            Ok(state.compute_root())
        );
        for (rank, registry) in [None, Some(older), Some(own), Some(newer)].into_iter().enumerate()
        {
            match BeaconState::decode(bytes, registry) {
                Ok(mut decoded) => {
                    assert!(rank >= omitted_rank);
                    apply_block(&mut decoded, &child.block, builder.get_config(), true).unwrap();
                }
                Err(error) => {
                    assert_eq!((rank < omitted_rank, error), (true, EncodingError::MissingKeys))
                }
            }
        }
    }
    let result = BeaconState::decode(&encodings[1], Some(&other.into()));
    assert!(matches!(result, Err(EncodingError::WrongNetwork { .. })));
    let anchor = Anchor::decode(&child.to_anchor().encode_without_keys(), Some(older)).unwrap();
    anchor.verify(anchor.checkpoint, builder.get_config()).unwrap();

    let version_1 = ChainBuilder::create_version_1(1, 300).get_state().clone();
    let decoded = BeaconState::decode(&version_1.encode_without_keys(), Some(newer)).unwrap();
    assert_eq!(decoded.compute_root(), version_1.compute_root());
}

#[test]
fn joiner_downloads_only_the_pieces_of_keys_that_it_lacks() {
    let builder = build_grown_chain(8200);
    let (state, genesis) = (builder.get_state(), &builder.get_anchor().state);
    let count_missing = |source: &BeaconState, registry| {
        let manifest =
            StateManifest::verify(&source.encode_manifest(), source.compute_root()).unwrap();
        let assembler = StateAssembler::new(manifest, registry);
        let missing_count = assembler.get_missing_pieces().len();
        assert!(assemble_state(source, assembler).encode_with_keys() == source.encode_with_keys());
        missing_count
    };
    let registries = [None, Some(genesis.get_registry()), Some(state.get_registry())];
    let counts = registries.map(|registry| count_missing(state, registry));
    assert_eq!(counts.map(|count| count - counts[2]), [3, 2, 0]);
    assert_eq!(count_missing(genesis, registries[2]), count_missing(genesis, registries[1]));
}

#[test]
fn corrupted_state_or_manifest_never_has_the_same_root_and_never_panics() {
    let builder = build_grown_chain(300);
    let (state, root) = (builder.get_state(), builder.get_state().compute_root());
    for bytes in iter_corruptions(&state.encode_without_keys(), 97) {
        if let Ok(decoded) =
            BeaconState::decode(&bytes, Some(builder.get_anchor().state.get_registry()))
        {
            assert_ne!(decoded.compute_root(), root);
        }
    }
    for bytes in iter_corruptions(&state.encode_manifest(), 61) {
        assert!(StateManifest::verify(&bytes, root).is_err());
    }
}

#[test]
fn saved_shuffling_keeps_its_active_set_under_a_longer_registry() {
    let builder = build_grown_chain(300);
    let state = builder.get_state();
    let shuffling = state.get_shuffling(state.get_epoch()).unwrap();
    let mut table = ShufflingTable::default();
    let record = table.encode_shuffling(&shuffling);
    let registry =
        BeaconState::decode(&state.encode_with_keys(), None).unwrap().get_registry().clone();
    let restored = table.decode_shuffling(&record, &registry).unwrap();
    assert!((0..32).all(|slot| *restored.get_committee(slot) == *shuffling.get_committee(slot)));
    assert!(table.decode_shuffling(&record, builder.get_anchor().state.get_registry()).is_none());
}
