//! The node's identity and peers.

use std::net::IpAddr;

use axum::extract::State;
use cassowary_network::{Direction, PeerAddress, PeerEntry};
use cassowary_types::p2p::AdvertisedHistory;
use serde_json::{Value, json};

use super::SharedServer;
use crate::encoding::{Encoded, encode_data, encode_json};
use crate::error::ApiResult;
use crate::parameters::QueryString;
use crate::server::Server;

const STATE_NAMES: [&str; 4] = ["connected", "connecting", "disconnected", "disconnecting"];

fn format_direction(entry: &PeerEntry) -> &'static str {
    match entry.direction {
        Direction::Inbound => "inbound",
        Direction::Outbound => "outbound",
    }
}

/// Replaces an unspecified host, which nobody can dial, by those of `interface_ips` that it covers.
/// Loopback addresses come last.
fn list_dialable_addresses(
    address: PeerAddress,
    mut interface_ips: Vec<IpAddr>,
) -> Vec<PeerAddress> {
    let Some(listen_ip) = address.host.parse().ok().filter(IpAddr::is_unspecified) else {
        return vec![address];
    };
    interface_ips.retain(|ip| ip.is_ipv4() || listen_ip.is_ipv6());
    interface_ips.sort_by_key(IpAddr::is_loopback);
    interface_ips.iter().map(|ip| PeerAddress { host: ip.to_string(), ..address }).collect()
}

pub async fn get_identity(State(server): SharedServer) -> Encoded {
    let identity = server.network.get_identity();
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let interface_ips = interfaces.iter().filter(|it| !it.is_link_local()).map(|it| it.ip());
    let addresses = identity.advertised_address.clone().map_or_else(Vec::new, |address| {
        let address = PeerAddress { peer: Some(identity.peer), ..address };
        list_dialable_addresses(address, interface_ips.collect())
    });
    let addresses = Vec::from_iter(addresses.iter().map(PeerAddress::to_string));
    encode_data(json!({
        "peer_id": identity.peer.to_string(),
        "enr": "",
        "p2p_addresses": addresses,
        "discovery_addresses": addresses,
        "metadata": {
            "seq_number": "0",
            "attnets": "0x0000000000000000",
            "syncnets": "0x00",
            "custody_group_count": "0",
        },
    }))
}

pub async fn get_peers(State(server): SharedServer, query: QueryString) -> ApiResult<Encoded> {
    let states = query.parse_choices("state", &STATE_NAMES)?;
    let directions = query.parse_choices("direction", &["inbound", "outbound"])?;
    let encode = move |server: &Server| {
        let allows = |filter: &[&str], value| filter.is_empty() || filter.contains(&value);
        let mut peers = server.network.get_peer_table().peers;
        peers.retain(|entry| {
            allows(&states, "connected") && allows(&directions, format_direction(entry))
        });
        let describe_peer = |entry: &PeerEntry| {
            json!({
                "peer_id": entry.peer.to_string(),
                "enr": null,
                "last_seen_p2p_address": PeerAddress::from(entry.address).to_string(),
                "state": "connected",
                "direction": format_direction(entry),
            })
        };
        let data: Vec<Value> = peers.iter().map(describe_peer).collect();
        Ok(encode_json(&json!({ "data": data, "meta": { "count": peers.len() } })))
    };
    server.run_read_task(encode).await
}

pub async fn get_peer_count(State(server): SharedServer) -> Encoded {
    encode_data(json!({
        "connected": server.network.get_peer_table().peers.len().to_string(),
        "connecting": "0",
        "disconnected": "0",
        "disconnecting": "0",
    }))
}

pub async fn get_peer_table(State(server): SharedServer) -> ApiResult<Encoded> {
    let encode = |server: &Server| {
        let table = server.network.get_peer_table();
        let peers = table.peers.iter().map(|entry| {
            json!({
                "peer_id": entry.peer.to_string(),
                "address": PeerAddress::from(entry.address).to_string(),
                "direction": format_direction(entry),
                "score": entry.score.to_string(),
                "protected": entry.is_protected,
                "history": match entry.history {
                    AdvertisedHistory::Recent => "recent",
                    AdvertisedHistory::Partial => "partial",
                    AdvertisedHistory::Complete => "complete",
                },
            })
        });
        let bans = table.bans.iter().map(|entry| {
            json!({
                "peer_id": entry.peer.to_string(),
                "address": entry.address.map(|address| PeerAddress::from(address).to_string()),
                "reason": entry.reason,
                "banned_at": entry.banned_at.as_secs().to_string(),
                "expires_at": entry.expires_at.as_secs().to_string(),
            })
        });
        Ok(encode_data(json!({ "peers": Value::from_iter(peers), "bans": Value::from_iter(bans) })))
    };
    server.run_read_task(encode).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unspecified_host_becomes_the_interface_addresses() {
        let ips = ["127.0.0.1", "192.0.2.7", "2001:db8::7"].map(|ip| ip.parse().unwrap());
        for (address, expected) in [
            ("0.0.0.0:9000", &["192.0.2.7", "127.0.0.1"][..]),
            ("[::]:9000", &["192.0.2.7", "2001:db8::7", "127.0.0.1"]),
            ("node.example:9000", &["node.example"]),
        ] {
            let addresses = list_dialable_addresses(address.parse().unwrap(), ips.into());
            assert_eq!(Vec::from_iter(addresses.iter().map(|address| &address.host)), expected);
        }
    }
}
