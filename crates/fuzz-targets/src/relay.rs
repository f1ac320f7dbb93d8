//! A relay whose frames are edited, repeated or dropped delivers only the payload that was published.

use std::time::Duration;

use cassowary_network::Direction;
use cassowary_network::relay::{Frame, Relay, RelayAction, RelayConfig};
use cassowary_shards::ShardHeader;
use cassowary_types::p2p::{NetworkEvent, PeerId, Topic, Verdict};
use cassowary_types::{Encode, PLAIN_SHARD_BYTES, Root, Timestamp};

use crate::Input;
use crate::fixture::FIXTURE;
use crate::shards::draw_payload;

const RELAY_COUNT: usize = 3;
const ROUND_COUNT: u32 = 40;
const ROUND_DURATION: Duration = Duration::from_millis(60);
const TOPICS: [Topic; 6] = [
    Topic::Bid,
    Topic::Block,
    Topic::Aggregate,
    Topic::PtcVote,
    Topic::SubnetVote(3),
    Topic::Payload,
];

fn get_peer(index: usize) -> PeerId {
    PeerId(Root::repeat_byte(index as u8))
}

fn create_relay(index: usize) -> Relay {
    let config = RelayConfig {
        slot_duration: Duration::from_secs(1),
        signature_scheme: cassowary_types::SignatureScheme::StandIn,
        seed: index as u64,
    };
    let mut relay = Relay::new(config, Timestamp::ZERO);
    TOPICS.into_iter().for_each(|topic| relay.subscribe_topic(topic));
    for other in (0..RELAY_COUNT).filter(|other| *other != index) {
        let direction = if index < other { Direction::Outbound } else { Direction::Inbound };
        relay.add_peer(get_peer(other), direction, Duration::ZERO);
    }
    relay
}

pub fn check_frames(input: &mut Input) {
    let mut relays: Vec<_> = (0..RELAY_COUNT).map(create_relay).collect();
    let built = &FIXTURE.blocks[3];
    // One compressible shard, and a short one that is not.
    let envelope =
        [&built.envelope.encode()[..], &[7; PLAIN_SHARD_BYTES - 64], built.root.as_slice()]
            .concat();
    let payload = draw_payload(input, envelope, built.envelope.message.builder_index);
    let (_, header) = ShardHeader::split_payload(payload.0, &payload.1).unwrap().0.encode();
    for round in 0..ROUND_COUNT {
        let now = ROUND_DURATION * round;
        if round == 2 && !input.draw_rare() {
            let mut bid = cassowary_types::SignedExecutionPayloadBid::default();
            bid.message.builder_index = built.envelope.message.builder_index;
            relays[0].publish_message(Topic::Bid, bid.as_ssz_bytes().into(), now);
        }
        if round == 5 || input.draw_rare() {
            let (topic, mut body) = match *input.choose(&TOPICS) {
                _ if round == 5 => payload.clone(),
                Topic::PtcVote => (
                    Topic::PtcVote,
                    input.edit_rarely(
                        &built.block.message.body.payload_attestations[0].as_ssz_bytes(),
                    ),
                ),
                Topic::Payload => payload.clone(),
                // Long enough for a compressed frame.
                topic => {
                    let bytes =
                        input.draw_bytes(8).iter().flat_map(|byte| (0..=*byte).chain(0..=*byte));
                    (topic, bytes.collect())
                }
            };
            // A node publishes only messages within the limit.
            body.truncate(topic.get_max_message_bytes());
            relays[input.draw_index(RELAY_COUNT)].publish_message(topic, body.into(), now);
        }
        for index in 0..RELAY_COUNT {
            relays[index].run_timers(now);
            while let Some(action) = relays[index].poll_action() {
                let (receiver, frame) = match action {
                    RelayAction::Send { peer, frame, .. } => (peer, frame),
                    RelayAction::Deliver(NetworkEvent::Gossip { id, topic, body, .. }) => {
                        assert!(
                            !matches!(topic, Topic::Payload | Topic::SealedPayload)
                                || body == payload.1,
                            "another payload was delivered"
                        );
                        let is_valid =
                            !matches!(topic, Topic::PayloadHeader | Topic::Seal) || body == header;
                        let verdict = if is_valid && !input.draw_rare() {
                            Verdict::Accept
                        } else {
                            Verdict::Ignore
                        };
                        relays[index].apply_verdict(id, verdict, now);
                        continue;
                    }
                    RelayAction::Deliver(_)
                    | RelayAction::Withdraw { .. }
                    | RelayAction::DropShards { .. } => continue,
                };
                assert_eq!(Frame::decode(frame.clone()).map(|it| it.encode()), Some(frame.clone()));
                let relay = &mut relays[usize::from(receiver.0[0])];
                for _ in 0..if input.draw_rare() { input.draw_index(3) } else { 1 } {
                    if relay
                        .handle_frame(get_peer(index), input.edit_rarely(&frame).into(), now)
                        .is_err()
                    {
                        relay.remove_peer(get_peer(index));
                        relay.add_peer(get_peer(index), Direction::Inbound, Duration::ZERO);
                    }
                }
            }
        }
    }
}
