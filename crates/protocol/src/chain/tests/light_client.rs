use super::*;

fn list_finalized_epochs(events: &[ChainEvent]) -> Vec<Epoch> {
    let epochs = events.iter().filter_map(|event| match event {
        ChainEvent::Finalized(anchor) => Some(anchor.checkpoint.epoch),
        ChainEvent::FinalityUpdate(update) => Some(update.get_finalized_epoch()),
        _ => None,
    });
    epochs.collect()
}

fn get_update_epoch(node: &Harness) -> Option<Epoch> {
    Some(node.chain.get_snapshot().finality_update.as_ref()?.get_finalized_epoch())
}

#[test]
fn finality_update_never_goes_back_after_a_reorganization_or_a_restart() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let mut events = node.follow(&builder.build_blocks(140).unwrap());
    events.extend(node.follow(&builder.clone().build_blocks(21).unwrap()));
    assert_eq!(get_update_epoch(&node), Some(3));
    // This branch includes the votes of epoch 4 too late to finalize epoch 3.
    let branch = Vec::from_iter((162..=190).map(|slot| build_at(&mut builder, slot)));
    events.extend(node.follow(&branch));
    assert_eq!(node.chain.get_head_state().get_finalized_checkpoint().epoch, 2);
    assert_eq!(get_update_epoch(&node), Some(3));

    let mut node = node.restart_after_power_loss();
    node.chain.discard_lower_finality(&mut Vec::new());
    assert_eq!(get_update_epoch(&node), None);
    events.extend(node.follow(&builder.build_blocks(70).unwrap()));
    let epochs = list_finalized_epochs(&events);
    assert!(epochs.is_sorted() && get_update_epoch(&node) > Some(3), "{epochs:?}");
}

#[test]
fn catch_up_leaves_no_update_or_event_below_the_finality_that_it_reached() {
    let mut builder = create_builder();
    let mut node = Harness::new(&builder);
    let mut events = node.follow(&builder.build_blocks(160).unwrap());
    assert_eq!((node.chain.get_finalized().epoch, get_update_epoch(&node)), (3, Some(2)));
    node.chain.discard_lower_finality(&mut events);
    assert_eq!((list_finalized_epochs(&events), get_update_epoch(&node)), (vec![3], None));
    node.follow(&builder.build_blocks(1).unwrap());
    assert_eq!(get_update_epoch(&node), Some(3));
}
