//! The addresses that operators give in `--listen`, `--peer` and `boot_nodes`.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use cassowary_types::p2p::{ParsePeerIdError, PeerId};

/// A UDP endpoint, and optionally the identity that it must prove.
///
/// Parses `HOST:PORT`, `/{ip4,ip6,dns,dns4,dns6}/HOST/udp/PORT/quic-v1` and the same with
/// `/tcp/PORT`, each with an optional `/p2p/PEER_ID` suffix. Displays as a multiaddr.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct PeerAddress {
    /// An IP address, or a name for the system resolver.
    pub host: String,
    pub port: u16,
    pub peer: Option<PeerId>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error(
        "invalid address {0:?}, expected HOST:PORT or /ip4/HOST/udp/PORT/quic-v1[/p2p/PEER_ID]"
    )]
    Syntax(String),
    #[error(transparent)]
    PeerId(#[from] ParsePeerIdError),
}

impl From<SocketAddr> for PeerAddress {
    fn from(address: SocketAddr) -> Self {
        Self { host: address.ip().to_string(), port: address.port(), peer: None }
    }
}

impl FromStr for PeerAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let (endpoint, peer) = match text.split_once("/p2p/") {
            Some((endpoint, id)) => (endpoint, Some(id.parse()?)),
            None => (text, None),
        };
        let parsed = match endpoint.starts_with('/') {
            true => parse_multiaddr(endpoint),
            false => parse_host_and_port(endpoint),
        };
        let (host, port) = parsed.ok_or_else(|| AddressError::Syntax(text.into()))?;
        Ok(Self { host, port, peer })
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let protocol = match self.host.parse() {
            Ok(IpAddr::V4(_)) => "ip4",
            Ok(IpAddr::V6(_)) => "ip6",
            Err(_) => "dns",
        };
        write!(formatter, "/{protocol}/{}/udp/{}/quic-v1", self.host, self.port)?;
        self.peer.map_or(Ok(()), |peer| write!(formatter, "/p2p/{peer}"))
    }
}

fn parse_multiaddr(text: &str) -> Option<(String, u16)> {
    let (["", protocol, host, "tcp", port] | ["", protocol, host, "udp", port, "quic-v1"]) =
        Vec::from_iter(text.split('/'))[..]
    else {
        return None;
    };
    let host = match protocol {
        "ip4" => host.parse::<Ipv4Addr>().ok()?.to_string(),
        "ip6" => host.parse::<Ipv6Addr>().ok()?.to_string(),
        "dns" | "dns4" | "dns6" if is_host_name(host) => host.into(),
        _ => return None,
    };
    Some((host, port.parse().ok()?))
}

fn parse_host_and_port(text: &str) -> Option<(String, u16)> {
    if let Ok(address) = text.parse::<SocketAddr>() {
        return Some((address.ip().to_string(), address.port()));
    }
    let (host, port) = text.split_once(':')?;
    is_host_name(host).then_some((host.into(), port.parse().ok()?))
}

fn is_host_name(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || ".-_".contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::derive_peer_id;

    #[test]
    fn parses_plain_and_multiaddr_forms() {
        let peer = derive_peer_id([7; 32]);
        for (text, expected) in [
            ("127.0.0.1:9000", "/ip4/127.0.0.1/udp/9000/quic-v1"),
            ("[::1]:9000", "/ip6/::1/udp/9000/quic-v1"),
            ("host.example:1", "/dns/host.example/udp/1/quic-v1"),
            ("/dns4/host.example/tcp/1", "/dns/host.example/udp/1/quic-v1"),
            ("/ip6/0::1/udp/2/quic-v1", "/ip6/::1/udp/2/quic-v1"),
            ("/ip4/10.0.0.1/tcp/0", "/ip4/10.0.0.1/udp/0/quic-v1"),
        ] {
            assert_eq!(text.parse::<PeerAddress>().unwrap().to_string(), expected);
            let suffix = format!("/p2p/{peer}");
            let address: PeerAddress = format!("{text}{suffix}").parse().unwrap();
            assert_eq!(address.peer, Some(peer));
            assert_eq!(address.to_string(), format!("{expected}{suffix}"));
        }
    }

    #[test]
    fn rejects_malformed_addresses() {
        for text in ["", "host", ":1", "host:65536", "a b:1", "/ip4/1.2.3.4/udp/1", "/ip4/1.2.3.4"]
        {
            assert_eq!(text.parse::<PeerAddress>(), Err(AddressError::Syntax(text.into())));
        }
        assert_eq!("host:1/p2p/x".parse::<PeerAddress>(), Err(ParsePeerIdError("x".into()).into()));
    }
}
