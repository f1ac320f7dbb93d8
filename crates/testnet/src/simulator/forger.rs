//! Puts a hostile history peer on the simulated network.

use bytes::Bytes;
use cassowary_network::ChannelId;
use cassowary_state::MIN_LOOKAHEAD_BLOCK_COUNT;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId};
use cassowary_types::{Decode, Encode, SignedBeaconBlock};
use rand::RngExt;

use super::core_driver::CoreDriver;
use super::network::Network;
use crate::hostile::history::{Forger, Reply};

/// Forges `response` if it has enough blocks for a `Lookahead`.
pub fn swap_proposer_signatures(response: &mut Bytes, network: &mut Network) {
    let mut blocks = Vec::<SignedBeaconBlock>::from_ssz_bytes(response).unwrap_or_default();
    if blocks.len() >= MIN_LOOKAHEAD_BLOCK_COUNT {
        let index = network.random.random_range(1..blocks.len());
        (blocks[index - 1].signature, blocks[index].signature) =
            (blocks[index].signature, blocks[index - 1].signature);
        network.counters.increment("swapped_signatures");
        *response = blocks.as_ssz_bytes().into();
    }
}

/// Returns whether a peer that was lied to has disconnected, which calls for a new identity.
pub fn serve_forgeries(
    forger: &mut Forger,
    deceived_peers: &mut Vec<PeerId>,
    driver: &mut CoreDriver,
    network: &mut Network,
) -> bool {
    while let Some((channel, event)) = ChannelId::ALL
        .into_iter()
        .find_map(|channel| Some((channel, driver.poll_event(channel, network)?)))
    {
        match event {
            NetworkEvent::PeerDisconnected(peer) if deceived_peers.contains(&peer) => return true,
            NetworkEvent::Request { id, peer, service, body, .. } => {
                let result = match forger.handle_request(peer, service, &body) {
                    Reply::Correct(response) => Ok(response),
                    Reply::Forged(response) => {
                        network.counters.increment("forged_responses");
                        deceived_peers.push(peer);
                        Ok(response)
                    }
                    Reply::Refused(refusal) => Err(refusal),
                    Reply::Trickled(_) | Reply::Withheld => continue,
                };
                driver.run_command(channel, NetworkCommand::Respond { id, result }, network);
            }
            _ => {}
        }
    }
    false
}
