//! Tests of what gossipsub does with encoded RPCs, without sockets.

use std::task::{Context, Poll, Waker};

use futures::{FutureExt, StreamExt};
use libp2p::Multiaddr;
use libp2p::core::{InboundUpgrade, UpgradeInfo};
use libp2p::swarm::handler::{ConnectionEvent, DialUpgradeError};
use libp2p::swarm::{
    ConnectionHandler, ConnectionHandlerEvent, ConnectionId, StreamUpgradeError, ToSwarm,
};

use super::behaviour::SingleStreamHandler;
use super::*;
use crate::limits::*;

const SLOT_DURATION: Duration = Duration::from_secs(12);
const START_TIME: Timestamp = Timestamp::ZERO;
const FLOODER: PeerId = PeerId(Root::repeat_byte(1));
const HONEST_PEER: PeerId = PeerId(Root::repeat_byte(2));

/// Returns `bytes` behind its length as a varint.
fn prefix_length(bytes: &[u8]) -> Vec<u8> {
    let (mut prefix, mut length) = (Vec::new(), bytes.len());
    while length >= 0x80 {
        prefix.push(length as u8 | 0x80);
        length >>= 7;
    }
    [&prefix, &[length as u8][..], bytes].concat()
}

/// Returns a length-delimited protobuf field.
fn encode_field(tag: u8, bytes: &[u8]) -> Vec<u8> {
    [vec![tag << 3 | 2], prefix_length(bytes)].concat()
}

fn encode_message(topic: Topic, body: &[u8]) -> Vec<u8> {
    let name = get_gossipsub_topic(topic).to_string();
    let fields = [encode_field(2, &[body, &[0]].concat()), encode_field(4, name.as_bytes())];
    encode_field(2, &fields.concat())
}

fn encode_idontwant(id_count: usize, id_bytes: usize) -> Vec<u8> {
    encode_field(3, &encode_field(5, &encode_field(1, &vec![7; id_bytes]).repeat(id_count)))
}

fn encode_prune(topic: Topic, backoff_seconds: u8) -> Vec<u8> {
    let name = encode_field(1, get_gossipsub_topic(topic).to_string().as_bytes());
    encode_field(3, &encode_field(4, &[name, vec![3 << 3, backoff_seconds]].concat()))
}

struct Fixture {
    gossip: Gossip,
    behaviour: GossipBehaviour,
    handler: SingleStreamHandler,
    /// The items that count against the rate limit.
    item_count: usize,
}

impl Fixture {
    fn new(slot_duration: Duration) -> Self {
        let (mut gossip, mut behaviour) = Gossip::new(Root::ZERO, slot_duration);
        for topic in [Topic::Block, Topic::Bid, Topic::Payload] {
            gossip.subscribe_topic(&mut behaviour, topic);
        }
        let (peer, address) = (convert_to_libp2p(FLOODER), &Multiaddr::empty());
        let handler = (behaviour.consensus)
            .handle_established_inbound_connection(get_connection_id(), peer, address, address)
            .unwrap();
        Self { gossip, behaviour, handler, item_count: 0 }
    }

    /// Runs gossipsub's decoder for the consensus instance.
    fn decode_rpc(&self, rpc: &[u8]) -> Option<HandlerEvent> {
        let upgrade = self.handler.listen_protocol().into_upgrade().0.left().unwrap();
        let protocol = upgrade.protocol_info().remove(0);
        let socket = futures::io::Cursor::new(prefix_length(rpc));
        let Ok((mut stream, _)) = upgrade.upgrade_inbound(socket, protocol).now_or_never().unwrap();
        stream.next().now_or_never().unwrap().unwrap().ok()
    }

    /// Returns the id of the message that the RPC delivers to the lane.
    fn receive_rpc(&mut self, peer: PeerId, rpc: &[u8]) -> Option<MessageId> {
        let (peer, event) = (convert_to_libp2p(peer), Ok(self.decode_rpc(rpc)?));
        self.behaviour.consensus.on_connection_handler_event(peer, get_connection_id(), event);
        let mut delivered_id = None;
        while let Poll::Ready(event) = self.behaviour.poll(&mut Context::from_waker(Waker::noop()))
        {
            let ToSwarm::GenerateEvent(event) = event else { continue };
            match self.gossip.handle_event(&mut self.behaviour, event, START_TIME) {
                Some(GossipOutput::Message(NetworkEvent::Gossip { id, .. })) => {
                    delivered_id = Some(id)
                }
                Some(GossipOutput::Received(_, count)) => self.item_count += count,
                _ => {}
            }
        }
        delivered_id
    }

    /// Sends distinct bids until one is dropped, and returns how many were not.
    fn flood_bids(&mut self, peer: PeerId, verdict: Option<Verdict>) -> usize {
        let deliver_bid = |index: &usize| {
            let body = [&peer.0[..], &index.to_le_bytes()].concat();
            let id = self.receive_rpc(peer, &encode_message(Topic::Bid, &body));
            if let Some((id, verdict)) = id.zip(verdict) {
                self.gossip.apply_verdict(&mut self.behaviour, id, verdict, START_TIME);
            }
            id.is_some()
        };
        (0..MAX_IGNORED_IDS).take_while(deliver_bid).count()
    }

    fn is_control_retained(&mut self, rpc: &[u8]) -> bool {
        let mut event = self.decode_rpc(rpc).unwrap();
        self.gossip.filter_rpc(Instance::Consensus, FLOODER, &mut event);
        matches!(event, HandlerEvent::Message { rpc, .. } if rpc.control_msgs.len() == 2)
    }

    /// Returns whether the handler's next event makes the behaviour close the connection.
    fn is_connection_closed(&mut self) -> bool {
        let context = &mut Context::from_waker(Waker::noop());
        if let Poll::Ready(ConnectionHandlerEvent::NotifyBehaviour(event)) =
            self.handler.poll(context)
        {
            let peer = convert_to_libp2p(FLOODER);
            self.behaviour.consensus.on_connection_handler_event(peer, get_connection_id(), event);
        }
        matches!(self.behaviour.poll(context), Poll::Ready(ToSwarm::CloseConnection { .. }))
    }
}

fn get_connection_id() -> ConnectionId {
    ConnectionId::new_unchecked(0)
}

#[test]
fn message_that_a_limit_drops_is_taken_from_another_peer() {
    let mut fixture = Fixture::new(SLOT_DURATION);
    assert_eq!(fixture.flood_bids(FLOODER, None), MAX_UNVALIDATED_MESSAGES / 8 * 7 / 2);
    let bid = encode_message(Topic::Bid, b"valid");
    assert_eq!(fixture.receive_rpc(FLOODER, &bid), None);
    assert!(fixture.receive_rpc(HONEST_PEER, &bid).is_some());
    // Two messages in one RPC would both pass the check of the limits.
    assert!(fixture.decode_rpc(&bid.repeat(2)).is_none());
}

#[test]
fn ignored_messages_are_bounded_and_leave_space_for_blocks_and_other_peers() {
    let mut fixture = Fixture::new(SLOT_DURATION);
    assert_eq!(fixture.flood_bids(FLOODER, Some(Verdict::Ignore)), MAX_IGNORED_IDS / 2);
    assert!(fixture.receive_rpc(FLOODER, &encode_message(Topic::Block, b"block")).is_some());
    assert_eq!(fixture.flood_bids(HONEST_PEER, Some(Verdict::Ignore)), IGNORED_ID_PEER_SHARE);

    let ignored_ids = &mut fixture.gossip.ignored_votes;
    while ignored_ids.count_ids() < MAX_IGNORED_IDS {
        ignored_ids.insert_id(FLOODER, START_TIME);
    }
    assert_eq!(fixture.flood_bids(PeerId(Root::ZERO), Some(Verdict::Ignore)), 0);

    fixture.gossip.handle_tick(&mut fixture.behaviour, false, START_TIME + IGNORED_ID_DURATION);
    assert!(fixture.receive_rpc(FLOODER, &encode_message(Topic::Bid, b"later")).is_some());
}

#[test]
fn oversized_messages_and_those_of_other_topics_are_dropped() {
    let mut fixture = Fixture::new(SLOT_DURATION);
    let max_bytes = Topic::Bid.get_max_message_bytes();
    for (topic, byte_count, is_delivered) in [
        (Topic::Bid, max_bytes, true),
        (Topic::Bid, max_bytes + 1, false),
        (Topic::Aggregate, 1, false),
        (Topic::Payload, 1, false),
    ] {
        let mut event = fixture.decode_rpc(&encode_message(topic, &vec![0; byte_count])).unwrap();
        fixture.gossip.filter_rpc(Instance::Consensus, FLOODER, &mut event);
        let HandlerEvent::Message { rpc, .. } = event else { panic!("expected an RPC") };
        assert_eq!(rpc.messages.len(), usize::from(is_delivered), "{topic:?}, {byte_count} bytes");
    }
}

#[test]
fn long_ids_and_backoffs_are_dropped() {
    let mut fixture = Fixture::new(SLOT_DURATION);
    assert!(fixture.is_control_retained(&encode_idontwant(500, MESSAGE_ID_BYTES)));
    assert!(!fixture.is_control_retained(&encode_idontwant(1, MESSAGE_ID_BYTES + 1)));
    for topic in Instance::Consensus.list_topics() {
        assert!(fixture.is_control_retained(&encode_prune(topic, 12)), "{topic:?}");
    }
    assert!(!fixture.is_control_retained(&encode_prune(Topic::Block, 13)));
}

#[test]
fn duplicates_ids_and_empty_rpcs_count_against_the_rate_limit() {
    let mut fixture = Fixture::new(SLOT_DURATION);
    let bid = encode_message(Topic::Bid, b"bid");
    for (rpc, expected_count) in [
        (bid.clone(), 1),
        (bid, 1),
        (encode_idontwant(500, MESSAGE_ID_BYTES), 500),
        (encode_idontwant(0, 0).repeat(30), 30),
        (encode_field(1, &[]).repeat(20), 20),
        (Vec::new(), 1),
    ] {
        fixture.receive_rpc(FLOODER, &rpc);
        assert_eq!(std::mem::take(&mut fixture.item_count), expected_count);
    }
}

#[test]
fn failed_outbound_stream_closes_the_connection() {
    for error in [StreamUpgradeError::Timeout, StreamUpgradeError::NegotiationFailed] {
        let mut fixture = Fixture::new(SLOT_DURATION);
        assert!(!fixture.is_connection_closed());
        let event = ConnectionEvent::DialUpgradeError(DialUpgradeError { info: (), error });
        fixture.handler.on_connection_event(event);
        assert!(fixture.is_connection_closed());
    }
}

#[test]
fn heartbeats_continue_without_other_wakeups() {
    struct ChannelWaker(std::sync::mpsc::Sender<()>);
    impl std::task::Wake for ChannelWaker {
        fn wake(self: std::sync::Arc<Self>) {
            self.0.send(()).ok();
        }
    }
    let mut fixture = Fixture::new(Duration::from_secs(1));
    let (sender, wakeups) = std::sync::mpsc::channel();
    let waker = Waker::from(std::sync::Arc::new(ChannelWaker(sender)));
    // Without the heartbeat, only the decay timer would wake the task, and only once.
    for _ in 0..4 {
        assert!(fixture.behaviour.consensus.poll(&mut Context::from_waker(&waker)).is_pending());
        wakeups.recv_timeout(Duration::from_secs(60)).expect("no timer is registered");
    }
}
