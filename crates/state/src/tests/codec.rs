//! Stored states, anchors and state pieces.

use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::*;

use super::*;
use crate::*;

/// Returns a checkpoint whose state has a summary, exits and inactivity scores.
fn build_anchor(validator_count: usize) -> (Anchor, ChainBuilder) {
    let mut builder = create_uneven_builder(validator_count);
    let attester_slashings = vec![builder.build_attester_slashing(&[1, 2])];
    builder.build_block(&BlockOptions { attester_slashings, ..Default::default() }).unwrap();
    (build_block_at(&mut builder, SLOTS_PER_PERIOD + 5).to_anchor(), builder)
}

pub(super) fn assemble_state(source: &BeaconState, mut assembler: StateAssembler) -> BeaconState {
    for index in assembler.get_missing_pieces().into_iter().rev() {
        assert!(!assembler.is_complete());
        let bytes = source.encode_piece(index).unwrap();
        assert!(bytes.len() <= MAX_PIECE_BYTES);
        assembler.add_piece(assembler.get_manifest().verify_piece(index, &bytes).unwrap());
    }
    assembler.finish().unwrap()
}

#[test]
fn pieces_assemble_in_any_order_into_a_state_that_follows_the_chain() {
    let (anchor, mut builder) = build_anchor(70_000);
    let (source, state_root) = (&anchor.state, anchor.block.message.state_root);
    let manifest = StateManifest::verify(&source.encode_manifest(), state_root).unwrap();
    assert_eq!(manifest.get_piece_count(), source.get_piece_count());
    assert_eq!(source.encode_piece(source.get_piece_count()), None);
    let without_keys = StateAssembler::new(manifest.clone(), None);
    let with_keys = StateAssembler::new(manifest.clone(), Some(source.get_registry()));
    assert_eq!(without_keys.get_missing_pieces().len(), with_keys.get_missing_pieces().len() + 10);
    let error = StateAssembler::new(manifest, None).finish().unwrap_err();
    assert_eq!(error, PieceError::MissingPiece(0));

    let child = build_block_at(&mut builder, SLOTS_PER_PERIOD + 40);
    for assembler in [without_keys, with_keys] {
        let mut state = assemble_state(source, assembler);
        assert_eq!(state.compute_root(), state_root);
        apply_block(&mut state, &child.block, builder.get_config(), true).unwrap();
    }
}

/// Yields copies of `bytes` with one byte changed, removed or added. It changes every byte near
/// the ends, where the framing is, and every `stride`th byte between them.
pub(super) fn iter_corruptions(bytes: &[u8], stride: usize) -> impl Iterator<Item = Vec<u8>> {
    let is_selected = move |index: &usize| {
        index.is_multiple_of(stride) || (*index).min(bytes.len() - index) < 600
    };
    let change_byte = |index: usize| {
        let mut changed = bytes.to_vec();
        changed[index] ^= 1 << (index % 8);
        changed
    };
    let resized = [bytes[..bytes.len() - 1].to_vec(), [bytes, &[0]].concat()];
    (0..bytes.len()).filter(is_selected).map(change_byte).chain(resized)
}

#[test]
fn changed_manifest_or_piece_is_rejected() {
    let (anchor, _) = build_anchor(40);
    let (state, state_root) = (&anchor.state, anchor.block.message.state_root);
    let manifest_bytes = state.encode_manifest();
    for bytes in iter_corruptions(&manifest_bytes, 31) {
        assert!(StateManifest::verify(&bytes, state_root).is_err());
    }
    let manifest = StateManifest::verify(&manifest_bytes, state_root).unwrap();
    for index in 0..manifest.get_piece_count() {
        for bytes in iter_corruptions(&state.encode_piece(index).unwrap(), 997) {
            let error = manifest.verify_piece(index, &bytes).unwrap_err();
            assert_eq!(error, PieceError::InvalidPiece(index));
        }
    }
    assert_eq!(manifest.verify_piece(99, &[]).unwrap_err(), PieceError::UnknownPiece(99));
}

#[test]
fn anchor_round_trips_with_and_without_keys() {
    let (anchor, builder) = build_anchor(3000);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("anchor.ssz");
    for anchor in [&anchor, builder.get_anchor()] {
        anchor.save(&path).unwrap();
        Anchor::load(&path).unwrap().verify(anchor.checkpoint, builder.get_config()).unwrap();
    }
    let bytes = anchor.encode_without_keys();
    let decoded = Anchor::decode(&bytes, Some(anchor.state.get_registry())).unwrap();
    assert!(std::sync::Arc::ptr_eq(decoded.state.get_registry(), anchor.state.get_registry()));

    let error = Anchor::decode(&bytes, None).unwrap_err();
    assert!(matches!(error, AnchorError::Encoding(EncodingError::MissingKeys)));
    let other_network = ChainBuilder::new(2, 3000);
    let error = Anchor::decode(&bytes, Some(other_network.get_state().get_registry())).unwrap_err();
    assert!(matches!(error, AnchorError::Encoding(EncodingError::WrongNetwork { .. })));
    let error = anchor.verify(anchor.checkpoint, other_network.get_config()).unwrap_err();
    assert!(matches!(error, AnchorError::WrongNetwork { .. }));
}

/// `checkpoint export` compares the result with other answers of the node.
#[test]
fn damaged_byte_of_an_anchor_without_keys_fails_or_changes_its_checkpoint_or_signature() {
    let (anchor, _) = build_anchor(40);
    let bytes = anchor.encode_without_keys();
    let expected = Anchor::read_consistent_checkpoint(&bytes).unwrap();
    assert_eq!(expected, (anchor.checkpoint, anchor.block.signature));
    assert!(
        !Anchor::has_keys(&bytes).unwrap() && Anchor::has_keys(&anchor.encode_with_keys()).unwrap()
    );
    // Most of the state is its block roots.
    for offset in
        (0..bytes.len()).filter(|it| *it < 1200 || it % 1009 == 0 || *it + 200 > bytes.len())
    {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1 << (offset % 8);
        assert_ne!(
            Anchor::read_consistent_checkpoint(&damaged).ok(),
            Some(expected),
            "offset {offset}"
        );
    }
}

#[test]
fn changed_anchor_file_is_rejected() {
    let (anchor, builder) = build_anchor(40);
    for bytes in iter_corruptions(&anchor.encode_with_keys(), 211) {
        let result = Anchor::decode(&bytes, None)
            .and_then(|decoded| decoded.verify(anchor.checkpoint, builder.get_config()));
        assert!(result.is_err());
    }
    let checkpoint = Checkpoint { epoch: anchor.checkpoint.epoch - 1, ..anchor.checkpoint };
    let error = Anchor { checkpoint, ..anchor }.verify(checkpoint, builder.get_config());
    assert!(matches!(error, Err(AnchorError::BlockSlot { .. })));
}
