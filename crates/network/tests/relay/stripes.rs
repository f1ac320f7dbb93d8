//! What trees cost to keep, and what a failed relay costs.

use super::*;

/// Runs `slot_count` slots, and returns the mean number of route frames that a node receives in each.
fn count_route_frames(model: &mut Model, slot_count: usize) -> Vec<usize> {
    Vec::from_iter((0..slot_count).map(|_| {
        model.nodes.iter_mut().for_each(|node| node.record = Record::default());
        model.run_for(SLOT_DURATION);
        let records = model.iter_honest_records();
        records.map(|record| record.route_frame_count).sum::<usize>().div_ceil(NETWORK_SIZE)
    }))
}

fn create_settled_model() -> Model {
    let mut model = Model::new(NETWORK_SIZE, 1, 0, create_config());
    model.build_trees();
    let frame_counts = count_route_frames(&mut model, 12);
    assert_eq!(frame_counts[10..], [0, 0], "{frame_counts:?}");
    model
}

#[test]
fn partition_and_heal_cost_a_bounded_number_of_route_frames() {
    let mut model = create_settled_model();
    let cut_links = Vec::from_iter(model.links.iter().copied().filter(|it| it.0 % 2 != it.1 % 2));
    cut_links.iter().for_each(|(first, second)| model.disconnect_nodes(*first, *second));
    let mut frame_counts = count_route_frames(&mut model, 6);
    cut_links.iter().for_each(|(first, second)| model.connect_nodes(*first, *second, true));
    frame_counts.extend(count_route_frames(&mut model, 24));
    assert!(frame_counts.iter().all(|count| *count <= 150), "{frame_counts:?}");
    assert_eq!(frame_counts.last(), Some(&0), "{frame_counts:?}");
    check_slot(&mut model);
    let request_count: usize = model.iter_honest_records().map(|it| it.shard_request_count).sum();
    assert!(request_count < NETWORK_SIZE, "{request_count} stripes were repaired");
}

#[test]
fn late_stripe_reports_spare_descendants_their_own_repair() {
    let [with_count, without_count] = [false, true].map(|drops_late_stripes| {
        let mut model = create_settled_model();
        check_slot(&mut model);
        let revealed_at = model.nodes.iter().filter_map(|node| node.record.payload_at).min();
        let relays = model.nodes.iter_mut().filter(|node| node.record.payload_at != revealed_at);
        relays.step_by(10).for_each(|node| node.behaviour = Some(RelayBehaviour::Silent));
        model.drops_late_stripes = drops_late_stripes;
        check_slot(&mut model);
        model.iter_honest_records().map(|record| record.shard_request_count).sum::<usize>()
    });
    assert!(with_count * 5 < without_count * 4, "{with_count} and {without_count} requests");
}

#[test]
fn publisher_spreads_a_large_payload_over_time() {
    let mut fixture = Fixture::new();
    fixture.relay.set_uplink_rate(125e6);
    let envelope = create_envelope(4_000_000, &mut fixture.random);
    let shard_count = Fixture::split_envelope(&envelope).len() - 1;
    fixture.relay.publish_message(Topic::Payload, envelope, fixture.now);
    let sent_counts = Vec::from_iter((0..100).map(|_| {
        fixture.now += Duration::from_millis(10);
        count_shards(&fixture.run_timers().0)
    }));
    assert_eq!(sent_counts.iter().sum::<usize>(), shard_count);
    // 75 shards of 4 KiB fill 50 ms of a 50 Mbit/s downlink.
    assert!(sent_counts.iter().all(|count| *count <= 75), "{sent_counts:?}");
}
