//! Two network cores without encryption, whose datagrams are edited, reordered, repeated or dropped,
//! answer each request exactly once. Unless a datagram is edited, a response is what was sent.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cassowary_network::{ChannelId, CoreConfig, Crypto, NetworkCore, derive_peer_id};
use cassowary_types::p2p::*;
use cassowary_types::{Root, Timestamp};

use crate::Input;

const ROUND_COUNT: u64 = 150;
const ROUND_DURATION: Duration = Duration::from_millis(20);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([10, index as u8, 0, 1], 9000))
}

fn create_core(index: usize, input: &mut Input) -> NetworkCore {
    let config = CoreConfig {
        advertised_address: Some(get_address(index).into()),
        boot_nodes: vec![get_address(0).into(); index],
        crypto: Crypto::Null,
        download_mbit_s: input.draw_rare().then_some(8.0),
        ..CoreConfig::new([index as u8; 32], Root::ZERO, Duration::from_secs(1), 0)
    };
    NetworkCore::new(config, Timestamp::ZERO)
}

/// Returns the response to a request of `request_bytes`.
fn create_response(request_bytes: usize) -> Vec<u8> {
    (0..request_bytes.min(200).pow(2)).map(|index| (index % 251) as u8).collect()
}

/// Leaves the connection id and the null cipher's tag alone, so that the packet reaches the decoders.
fn edit_packet(packet: &[u8], input: &mut Input) -> Vec<u8> {
    let (header, rest) = packet.split_at(if input.draw_rare() { 0 } else { 9 });
    let (frames, tag) = rest.split_at(rest.len().saturating_sub(16));
    [header, &input.edit(frames), tag].concat()
}

pub fn check_datagrams(input: &mut Input) {
    let mut cores = [0, 1].map(|index| create_core(index, input));
    let peers = [0, 1].map(|index| derive_peer_id([index; 32]));
    let is_editing: bool = input.draw();
    let (mut requests, mut packets, mut buffer) = (BTreeMap::new(), Vec::new(), Vec::new());
    for round in 0..10 * ROUND_COUNT {
        let now = ROUND_DURATION * round as u32;
        if round >= ROUND_COUNT && requests.is_empty() {
            return;
        }
        if round < ROUND_COUNT && round % 4 == 0 {
            let (client, request_bytes) = (input.draw_index(2), input.draw_index(200));
            let request = OutboundRequest {
                id: RequestId(round),
                peer: peers[1 - client],
                service: *input.choose(&[
                    Service::Chain,
                    Service::FinalizedBlocks,
                    Service::History,
                ]),
                body: vec![0; request_bytes].into(),
                max_response_bytes: input.vary(request_bytes.pow(2) as u64).min(1 << 24) as usize,
                timeout: REQUEST_TIMEOUT,
            };
            requests.insert(request.id, request_bytes);
            cores[client].handle_command(
                *input.choose(&ChannelId::ALL),
                NetworkCommand::Request(request),
                now,
            );
        }
        for (index, core) in cores.iter_mut().enumerate() {
            core.run_timers(now);
            while let Some((channel, event)) =
                ChannelId::ALL.into_iter().find_map(|it| Some((it, core.poll_event(it)?)))
            {
                match event {
                    NetworkEvent::Request { id, body, .. } => {
                        let result = Ok(create_response(body.len()).into());
                        core.handle_command(channel, NetworkCommand::Respond { id, result }, now);
                    }
                    NetworkEvent::Response { id, result, .. } => {
                        let request_bytes = requests.remove(&id).expect("a second response");
                        assert!(
                            is_editing
                                || !result.is_ok_and(|body| body != create_response(request_bytes))
                        );
                    }
                    _ => {}
                }
            }
            core.run_timers(now);
            while let Some(transmit) = core.poll_transmit(now, &mut buffer) {
                packets.extend(buffer.chunks(transmit.segment_size).map(|it| (index, it.to_vec())));
            }
        }
        packets.retain(|(sender, packet)| {
            let (is_delivered, is_kept) =
                if input.draw_rare() { input.draw() } else { (true, false) };
            if is_delivered {
                let is_edited = is_editing && input.draw_rare() && input.draw();
                let packet = if is_edited { edit_packet(packet, input) } else { packet.clone() };
                cores[1 - sender].handle_datagram(
                    get_address(*sender),
                    None,
                    packet[..].into(),
                    now,
                );
            }
            is_kept
        });
    }
    panic!("{} requests got no response", requests.len());
}
