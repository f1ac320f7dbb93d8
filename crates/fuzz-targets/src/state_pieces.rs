//! An edited anchor file, state manifest or state piece is rejected or yields the same state.

use std::sync::Arc;

use cassowary_state::{Anchor, Registry, StateAssembler, StateManifest};
use cassowary_types::NetworkConfig;

use crate::Input;
use crate::fixture::FIXTURE;
use crate::ledger::LEDGER_CHAIN;

/// Returns an anchor of either chain version, and no registry, that of genesis or the anchor's.
fn draw_anchor(
    input: &mut Input,
) -> (&'static Anchor, &'static NetworkConfig, Option<&'static Arc<Registry>>) {
    let (anchor, config, genesis) = match input.draw() {
        false => (FIXTURE.get_anchor(), &FIXTURE.config, FIXTURE.get_anchor()),
        true => (&LEDGER_CHAIN.1, LEDGER_CHAIN.0.get_config(), LEDGER_CHAIN.0.get_anchor()),
    };
    let source = *input.choose(&[None, Some(genesis), Some(anchor)]);
    (anchor, config, source.map(|it| it.state.get_registry()))
}

pub fn check_anchor_file(input: &mut Input) {
    let (expected, config, registry) = draw_anchor(input);
    let bytes =
        if input.draw() { expected.encode_with_keys() } else { expected.encode_without_keys() };
    if let Ok(anchor) = Anchor::decode(&input.edit(&bytes), registry)
        && anchor.verify(expected.checkpoint, config).is_ok()
    {
        assert!(
            anchor.encode_with_keys() == expected.encode_with_keys(),
            "a different anchor was accepted"
        );
    }
}

pub fn check_download(input: &mut Input) {
    let (Anchor { block, state, .. }, _, registry) = draw_anchor(input);
    let (valid_bytes, state_root) = (state.encode_manifest(), block.message.state_root);
    let manifest = StateManifest::verify(&input.edit(&valid_bytes), state_root)
        .unwrap_or_else(|_| StateManifest::verify(&valid_bytes, state_root).unwrap());
    let mut assembler = StateAssembler::new(manifest, registry);
    let index = input.draw_index(state.get_piece_count());
    let piece = input.edit(&state.encode_piece(index).unwrap());
    let claimed_index = input.vary(index as u64) as usize;
    _ = state.encode_piece(claimed_index);
    if let Ok(piece) = assembler.get_manifest().verify_piece(claimed_index, &piece) {
        assembler.add_piece(piece);
    }
    for index in assembler.get_missing_pieces() {
        let bytes = state.encode_piece(index).unwrap();
        assembler.add_piece(assembler.get_manifest().verify_piece(index, &bytes).unwrap());
    }
    // Comparing contents does not rely on the hashing that accepted them.
    let bytes = assembler.finish().unwrap().encode_with_keys();
    assert!(bytes == state.encode_with_keys(), "a different state was accepted");
}
