//! Attaches a network core to virtual links. No address here ever reaches a socket.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use cassowary_network::{CoreConfig, Crypto, NetworkCore};
use cassowary_types::{Root, Timestamp};

use super::SLOT_DURATION;
use super::scenario::HostIndex;

/// A timer fires at least this long after the step that set it.
pub const TIMER_RESOLUTION: Duration = Duration::from_micros(10);

/// Each host has its own /24.
pub fn get_address(host: HostIndex) -> SocketAddr {
    ([10, host as u8, (host >> 8) as u8, 1], 9000).into()
}

pub fn get_host(address: SocketAddr) -> Option<HostIndex> {
    let IpAddr::V4(ip) = address.ip() else { return None };
    Some(u16::from_le_bytes([ip.octets()[1], ip.octets()[2]]).into())
}

/// The first `boot_node_count` hosts are the boot nodes. Each start needs another `seed`.
pub fn create_core_config(
    host: HostIndex,
    boot_node_count: usize,
    identity: u64,
    seed: u64,
) -> CoreConfig {
    let identity_seed = Root::left_padding_from(&identity.to_le_bytes()).0;
    CoreConfig {
        advertised_address: Some(get_address(host).into()),
        boot_nodes: (0..boot_node_count).map(|host| get_address(host).into()).collect(),
        crypto: Crypto::Null,
        ..CoreConfig::new(identity_seed, Root::ZERO, SLOT_DURATION, seed)
    }
}

/// Calls `send_datagram` with the receiver and the bytes of each datagram that `core` sends at `now`.
pub fn drain_datagrams(
    core: &mut NetworkCore,
    now: Timestamp,
    buffer: &mut Vec<u8>,
    mut send_datagram: impl FnMut(HostIndex, &[u8]),
) {
    while let Some(transmit) = core.poll_transmit(now, buffer) {
        if let Some(receiver) = get_host(transmit.destination) {
            buffer.chunks(transmit.segment_size).for_each(|bytes| send_datagram(receiver, bytes));
        }
    }
}
