use cassowary_light_client::Follower;
use cassowary_types::constants::{CURRENT_SYNC_COMMITTEE_FIELD, SLOTS_PER_PERIOD};
use cassowary_types::merkle::compute_branch;
use cassowary_types::{FixedVector, LightClientBootstrap, LightClientHeader, get_period};

use super::*;

fn create_follower(builder: &ChainBuilder) -> Follower {
    let Anchor { checkpoint, block, state } = builder.get_anchor();
    let branch = compute_branch(&state.get_field_roots(), CURRENT_SYNC_COMMITTEE_FIELD, 5);
    let bootstrap = LightClientBootstrap {
        header: LightClientHeader { beacon: block.message.compute_header() },
        current_sync_committee: state.get_current_sync_committee().clone(),
        current_sync_committee_branch: FixedVector::new(branch).unwrap(),
    };
    Follower::new(builder.get_config().clone(), checkpoint.root, bootstrap).unwrap()
}

#[test]
fn light_client_crosses_a_period_boundary_on_unfinalized_updates() {
    let mut builder = create_builder();
    let (mut node, mut follower) = (Harness::new(&builder), create_follower(&builder));
    let mut last_root = Root::ZERO;
    for slot in (8..=SLOTS_PER_PERIOD + 200).step_by(8) {
        let built = build_at(&mut builder, slot);
        last_root = built.header.parent_root;
        let events = node.follow(&[built]);
        let snapshot = node.chain.get_snapshot();
        if let Some(period) = follower.get_next_required_period(get_period(slot))
            && let Some(entry) = snapshot.get_period_update(period)
        {
            follower.process_update((*entry.update).clone(), slot).unwrap();
        }
        for event in events {
            let result = match event {
                ChainEvent::FinalityUpdate(update) => {
                    follower.process_finality_update((*update).clone(), slot)
                }
                ChainEvent::OptimisticUpdate(update) => {
                    follower.process_optimistic_update((*update).clone(), slot)
                }
                _ => continue,
            };
            assert!(result.as_ref().err().is_none_or(|error| !error.is_forgery()), "{result:?}");
        }
    }
    let finalized_header = node.chain.get_finalized_anchor().block.message.compute_header();
    assert_eq!(get_period(finalized_header.slot), 1);
    assert_eq!(follower.get_finalized_header(), finalized_header);
    assert_eq!(follower.get_optimistic_header(), node.chain.get_block(last_root).unwrap().header);
}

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
