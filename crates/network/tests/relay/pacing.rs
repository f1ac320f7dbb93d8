//! Tests of the forwarding of large blocks.

use super::*;

const BLOCK_BYTES: usize = 100_000;
const COPY_DURATION: Duration = Duration::from_millis(100);

/// Publishes a block at a rate of one copy in `COPY_DURATION`. `prepare` gets its id before that.
fn publish_block(prepare: impl FnOnce(&mut Fixture, u128)) -> (Fixture, u128) {
    let mut fixture = Fixture::new();
    fixture.relay.set_uplink_rate(BLOCK_BYTES as f64 / COPY_DURATION.as_secs_f64());
    let block = create_random_body(BLOCK_BYTES, &mut fixture.random);
    let id = compute_content_id(Topic::Block, &block);
    prepare(&mut fixture, id);
    fixture.relay.publish_message(Topic::Block, block, fixture.now);
    (fixture, id)
}

fn list_receivers(frames: &[(PeerId, Frame)]) -> Vec<PeerId> {
    frames.iter().filter(|it| matches!(it.1, Frame::Messages(_))).map(|it| it.0).collect()
}

#[test]
fn large_block_goes_to_one_peer_after_another() {
    let (mut fixture, id) = publish_block(|_, _| ());
    let (frames, start_time) = (fixture.run_timers().0, fixture.now);
    assert!(PEERS.iter().all(|peer| frames.contains(&(*peer, Frame::Received(id)))));
    let mut receivers = list_receivers(&frames);
    assert_eq!(receivers.len(), 1);
    fixture.now = fixture.relay.get_next_deadline();
    assert!((COPY_DURATION * 9 / 10..=COPY_DURATION).contains(&(fixture.now - start_time)));
    receivers.extend(list_receivers(&fixture.run_timers().0));
    receivers.sort();
    assert_eq!(receivers, PEERS);
}

#[test]
fn peer_that_has_the_block_gets_no_copy() {
    let (mut fixture, id) = publish_block(|_, _| ());
    let first_receiver = list_receivers(&fixture.run_timers().0)[0];
    fixture.send_frame(PEERS[usize::from(first_receiver == PEERS[0])], Frame::Received(id));
    assert_eq!(list_receivers(&fixture.advance_time().0), []);

    let (mut fixture, _) =
        publish_block(|fixture, id| fixture.send_frame(PEERS[0], Frame::Received(id)));
    let frames = [fixture.run_timers().0, fixture.advance_time().0].concat();
    assert_eq!(list_receivers(&frames), [PEERS[1]]);
}
