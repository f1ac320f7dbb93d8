//! No peer exchange makes a peer manager exceed its limit of peers for longer than a lease, connect to
//! itself or dial an address that no single host can have.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use cassowary_network::limits::CHECKPOINT_LEASE_DURATION;
use cassowary_network::peers::*;
use cassowary_types::p2p::{AdvertisedHistory, PeerId};
use cassowary_types::share::{Share, ShareRecord};
use cassowary_types::{Decode, Encode, Root, Timestamp};

use crate::Input;

const LOCAL_PEER: PeerId = PeerId(Root::ZERO);
const MAX_PEER_COUNT: usize = 6;
const MAX_STEP_COUNT: usize = 200;
/// The manager performs no I/O, so nothing is sent to these.
const IPS: [&str; 10] = [
    "192.0.2.1",
    "198.51.100.1",
    "2001:db8::1",
    "::ffff:192.0.2.1",
    "127.0.0.1",
    "::1",
    "0.0.0.0",
    "::",
    "224.0.0.1",
    "ff02::1",
];

fn draw_peer(input: &mut Input) -> PeerId {
    PeerId(Root::repeat_byte(input.draw_index(16) as u8))
}

const SHARES: [Share; 3] = [Share::NONE, Share::MIN_DEFAULT, Share::ALL];

fn draw_address(input: &mut Input, ips: &[&str]) -> SocketAddr {
    SocketAddr::new(input.choose(ips).parse::<IpAddr>().unwrap(), 1 + input.draw_index(8) as u16)
}

fn draw_record(input: &mut Input, peer: PeerId) -> PeerRecord {
    let mut record =
        PeerRecord::new(peer, (0..input.draw_index(3)).map(|_| draw_address(input, &IPS)));
    record.subnets = input.draw::<u8>().into();
    record.set_history(*input.choose(&[AdvertisedHistory::Recent, AdvertisedHistory::Complete]));
    let share = ShareRecord { share: *input.choose(&SHARES), ..Default::default() };
    let share_bytes = input.edit_rarely(&share.as_ssz_bytes());
    record.share = Decode::from_ssz_bytes(&share_bytes).unwrap_or_default();
    record
}

/// Returns `message`, or rarely what an edit of its encoding decodes to.
fn edit_message<Message: PeerMessage>(input: &mut Input, message: Message) -> Message {
    let bytes = input.edit_rarely(&(&message, message.create_extension()).as_ssz_bytes());
    let Ok((mut edited, extension)) = <(Message, ShareExtension)>::from_ssz_bytes(&bytes) else {
        return message;
    };
    edited.apply_extension(extension);
    edited
}

fn draw_hello(input: &mut Input, peer: PeerId) -> Hello {
    let hello = Hello {
        record: draw_record(input, peer),
        is_query: input.draw_rare(),
        is_reconnecting: input.draw(),
        needs_hints: input.draw(),
        needed_subnets: input.draw::<u8>().into(),
        needs_history: input.draw(),
        needs_near_peers: input.draw(),
        needed_segment: input.draw::<bool>().then(|| input.draw()),
        is_transfer: input.draw_rare(),
    };
    edit_message(input, hello)
}

fn draw_reply(input: &mut Input, peer: PeerId) -> HelloReply {
    let mut reply = HelloReply {
        record: draw_record(input, peer),
        is_accepted: !input.draw_rare(),
        is_transfer: input.draw(),
        ..HelloReply::default()
    };
    for _ in 0..input.draw_index(4) {
        let (peer, is_history_source, is_near) = (draw_peer(input), input.draw(), input.draw());
        reply.hints.push(Hint { record: draw_record(input, peer), is_history_source, is_near });
    }
    edit_message(input, reply)
}

fn complete_dial(input: &mut Input, manager: &mut PeerManager, target: DialTarget, now: Timestamp) {
    if input.draw_rare() {
        return manager.handle_dial_failure(target, DialFailure::Timeout, now);
    }
    let peer = target.peer.unwrap_or_else(|| draw_peer(input));
    let round_trip = Duration::from_millis(input.draw::<u8>().into());
    let handshake = Handshake { peer, remote_address: target.address, round_trip };
    if manager.create_dial_hello(target, handshake, now).is_some() {
        manager.handle_dial_reply(target, handshake, &draw_reply(input, peer), now);
    }
}

pub fn check_exchange(input: &mut Input) {
    let mut manager = PeerManager::new(PeerManagerConfig {
        local_peer: LOCAL_PEER,
        advertised_address: Some(draw_address(input, &IPS[..8]).into()),
        boot_nodes: vec![draw_address(input, &IPS[..6]).into()],
        stored_peers: Vec::new(),
        slot_duration: Duration::from_secs(1),
        target_peer_count: MAX_PEER_COUNT / 2,
        max_peer_count: MAX_PEER_COUNT,
        seed: 0,
    });
    let (mut now, mut dials) = (Timestamp::ZERO, Vec::new());
    let mut connection_times = BTreeMap::new();
    for _ in 0..MAX_STEP_COUNT {
        let peer = draw_peer(input);
        match input.draw_index(9) {
            8 => manager.find_holders(input.draw(), input.draw(), now),
            1 | 2 => {
                let (remote_address, round_trip) = (draw_address(input, &IPS[..6]), Duration::ZERO);
                let handshake = Handshake { peer, remote_address, round_trip };
                manager.handle_inbound_hello(handshake, &draw_hello(input, peer), now);
            }
            3 => drop(manager.handle_exchange(peer, &draw_hello(input, peer), now)),
            4 => manager.handle_exchange_reply(peer, &draw_reply(input, peer), now),
            5 => manager.handle_connection_timeout(peer, now),
            6 if !dials.is_empty() => {
                let target = dials.swap_remove(input.draw_index(dials.len()));
                complete_dial(input, &mut manager, target, now);
            }
            _ => {
                now += manager.get_tick_interval() * *input.choose(&[1, 10, 1000]);
                manager.handle_tick(now);
            }
        }
        while let Some(action) = manager.poll_action() {
            if let PeerAction::Dial(target) = action {
                let ip = target.address.ip().to_canonical();
                assert!(!ip.is_multicast() && !ip.is_unspecified(), "it dials {target:?}");
                dials.push(target);
            }
        }
        assert!(!manager.is_connected(LOCAL_PEER));
        connection_times.retain(|peer, _| manager.is_connected(*peer));
        for entry in manager.get_peer_table().peers {
            connection_times.entry(entry.peer).or_insert(now);
        }
        // With these slots, that is the longest lease.
        let old_times =
            connection_times.values().filter(|it| **it + CHECKPOINT_LEASE_DURATION <= now);
        assert!(old_times.count() <= MAX_PEER_COUNT, "a peer has outlasted its lease");
    }
    manager.handle_tick(now + Duration::from_secs(60));
    assert!(manager.get_peer_table().peers.len() <= MAX_PEER_COUNT, "a lease has not ended");
}
