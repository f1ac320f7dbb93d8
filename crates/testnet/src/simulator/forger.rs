//! Puts a hostile history peer on the simulated network.

use cassowary_network::ChannelId;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, PeerId};

use super::core_driver::CoreDriver;
use super::network::Network;
use crate::hostile::history::{Forger, Reply};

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
