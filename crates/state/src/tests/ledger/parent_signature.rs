//! A block's commitment to the signature of its parent.

use std::sync::Arc;

use cassowary_types::constants::SLOTS_PER_PERIOD;

use super::*;

/// Returns the child of the head of `builder` with `parent_signature`, and the chain that ends with it.
fn build_child(
    builder: &ChainBuilder,
    parent_signature: Option<Signature>,
) -> Result<(Arc<SignedBeaconBlock>, ChainBuilder), BlockError> {
    let mut message = builder.clone().build_block(&BlockOptions::default())?.block.message.clone();
    message.body.parent_signature = parent_signature;
    let mut state = BeaconState::clone(builder.get_state());
    let root = complete_block(&mut state, &mut message, builder.get_config())?.root;
    let signature =
        builder.sign([message.proposer_index as u32], Domain::for_block(message.slot), root);
    Ok((SignedBeaconBlock { message, signature }.into(), builder.fork_at(state.into())))
}

fn decode_copy(state: &BeaconState) -> BeaconState {
    BeaconState::decode(&state.encode_with_keys(), None).unwrap()
}

#[test]
fn only_the_valid_signature_or_none_is_accepted_whatever_the_state_remembers() {
    for signature_scheme in [SignatureScheme::StandIn, SignatureScheme::Bls] {
        let mut builder =
            ChainBuilder::with_options(&GenesisOptions { signature_scheme, ..create_options(8) });
        let [grandparent, parent] = builder.build_blocks(2).unwrap().try_into().unwrap();
        let (config, signature) = (builder.get_config(), parent.block.signature);
        let create_state = |block: &SignedBeaconBlock, verify_signatures| {
            let mut state = BeaconState::clone(&grandparent.state);
            apply_block(&mut state, block, config, verify_signatures).unwrap();
            state
        };
        // The blocks of a checkpoint's span are replayed with a zero signature.
        let unsigned =
            SignedBeaconBlock { signature: Signature::default(), ..(*parent.block).clone() };
        let states = [
            create_state(&parent.block, true),
            create_state(&unsigned, false),
            decode_copy(&parent.state),
        ];
        assert_eq!(
            states.each_ref().map(|it| it.get_parent_signature()),
            [Some(signature), None, None]
        );
        for (parent_signature, is_valid) in [
            (Some(signature), true),
            (None, true),
            (Some(grandparent.block.signature), false),
            (Some(Signature::default()), false),
            (Some(signature_scheme.get_empty_signature()), false),
        ] {
            let (child, _) = build_child(&builder, parent_signature).unwrap();
            for state in &states {
                let error = apply_block(&mut state.clone(), &child, config, true).err();
                assert_eq!(
                    error,
                    (!is_valid).then_some(BlockError::InvalidSignature("parent_signature"))
                );
                let verified = verify_blocks(state, std::slice::from_ref(&child), config);
                assert_eq!(verified.len(), usize::from(is_valid));
            }
        }
    }
}

#[test]
fn forward_sync_stops_at_an_invalid_signature_that_all_stake_has_voted_for() {
    let mut builder = create_builder(64);
    let (genesis, config) = (builder.get_state().clone(), builder.get_config().clone());
    let earlier = builder.build_blocks(40).unwrap();
    let invalid_signature = earlier[0].block.signature;
    let (child, mut builder) = build_child(&builder, Some(invalid_signature)).unwrap();
    let mut blocks = Vec::from_iter(earlier.into_iter().map(|it| it.block).chain([child]));
    blocks.extend(builder.build_blocks(100).unwrap().into_iter().map(|it| it.block));
    for valid_count in [40, 39] {
        assert_eq!(verify_blocks(&genesis, &blocks, &config).len(), valid_count);
        let prefix = Lookahead::new(&genesis).authenticate_blocks(&blocks, &config);
        assert!(prefix.len() <= valid_count, "{}", prefix.len());
        // The parent then has the signature that its child repeats.
        Arc::make_mut(&mut blocks[39]).signature = invalid_signature;
    }
}

#[test]
fn first_block_of_version_3_can_have_one_but_no_earlier_block_or_child_of_genesis() {
    let schedule = Schedule::new(vec![Upgrade::new(256)]).unwrap();
    let upgrading = GenesisOptions { ledger_version: 2, schedule, ..create_options(8) };
    let mut builder = ChainBuilder::with_options(&upgrading);
    let options = BlockOptions { slot: Some(SLOTS_PER_PERIOD - 2), ..Default::default() };
    let signature = build_block(&mut builder, options).block.signature;
    for builder in [&builder, &create_builder(8)] {
        let error = build_child(builder, Some(signature)).unwrap_err();
        assert_eq!(error, BlockError::UnexpectedParentSignature);
    }
    let [last, first] = builder.build_blocks(2).unwrap().try_into().unwrap();
    assert_eq!(last.block.message.body.parent_signature, None);
    assert_eq!(first.block.message.body.parent_signature, Some(last.block.signature));
    apply_block(&mut decode_copy(&last.state), &first.block, builder.get_config(), true).unwrap();
}
