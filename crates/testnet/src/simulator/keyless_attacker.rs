//! What a hostile host without a validator key does to starting nodes: it floods nonces, and replays old gossip.

use std::time::Duration;

use bytes::Bytes;
use cassowary_network::ChannelId;
use cassowary_protocol::readiness::challenge::{ChallengeMessage, Receipt};
use cassowary_protocol::readiness::limits::{MAX_RECEIPT_PATH_LENGTH, MAX_RECEIPTS_PER_MESSAGE};
use cassowary_types::p2p::{NetworkCommand, OutboundRequest, RequestId, Service, Topic};
use cassowary_types::{Encode, Root, Timestamp};
use rand::RngExt;

use super::SLOT_DURATION;
use super::core_driver::CoreDriver;
use super::host::{Host, World};
use super::network::{Event, Input, Network};
use super::scenario::{HostIndex, HostSet, Role};

/// To each peer, in each of the 24 ticks of a slot.
const FLOOD_MESSAGES_PER_TICK: usize = 4;
/// Above the IDs of the host's own requests.
const FIRST_FLOOD_REQUEST_ID: u64 = 3 << 62;

/// Lets the Byzantine hosts without validators flood while an honest host does not report.
pub fn flood_starting_hosts(hosts: &mut [Host], World { scenario, network, .. }: &mut World) {
    let is_attacker = |role: &Role| matches!(role, Role::Byzantine(keys) if keys.is_empty());
    let is_starting = |host: &mut Host| {
        scenario.roles[host.index].is_honest() && host.get_synced_node().is_none()
    };
    if scenario.roles.iter().any(is_attacker) && hosts.iter_mut().any(is_starting) {
        let attackers = hosts.iter_mut().filter(|host| is_attacker(&scenario.roles[host.index]));
        for process in attackers.filter_map(|host| host.process.as_mut()) {
            flood_nonces(&mut process.driver, network);
        }
    }
}

/// Sends each peer new digests, the first with the longest receipts. The host relays no honest digest from now on.
fn flood_nonces(driver: &mut CoreDriver, network: &mut Network) {
    driver.is_flooding = false;
    for peer in Vec::from_iter(driver.iter_peers()) {
        for index in 0..FLOOD_MESSAGES_PER_TICK {
            let digest = Root::new(network.random.random());
            let receipt = Receipt { digest, path: vec![digest; MAX_RECEIPT_PATH_LENGTH] };
            let receipts = vec![receipt; if index == 0 { MAX_RECEIPTS_PER_MESSAGE } else { 0 }];
            let request = OutboundRequest {
                id: RequestId(FIRST_FLOOD_REQUEST_ID + network.create_id()),
                peer,
                service: Service::Challenge,
                body: ChallengeMessage { digest, tick_count: u8::MAX, receipts }
                    .as_ssz_bytes()
                    .into(),
                max_response_bytes: 0,
                timeout: SLOT_DURATION,
            };
            driver.run_command(ChannelId::Live, NetworkCommand::Request(request), network);
            network.counters.increment("flooded_nonces");
        }
    }
    driver.is_flooding = true;
    driver.run_core(network);
}

/// `host` publishes again, `delay` later, what the others publish until `end_time`.
#[derive(Clone, Copy, Debug)]
pub struct Replay {
    pub host: HostIndex,
    pub delay: Duration,
    pub end_time: Timestamp,
    /// Their votes are left out, since they would reveal the replay.
    pub victims: HostSet,
}

pub fn record_publication(sender: HostIndex, topic: Topic, body: &Bytes, network: &mut Network) {
    let Some(Replay { host, delay, end_time, victims }) = network.replay else { return };
    let is_replayed = match topic {
        Topic::Block | Topic::Payload => true,
        Topic::Aggregate | Topic::PtcVote | Topic::SyncVote => !victims.contains(sender),
        _ => false,
    };
    if is_replayed && sender != host && network.now < end_time {
        let input = Input::Submit { topic, body: body.clone(), is_forwarded: true };
        network.schedule_event(delay, Event::Input { host, process_id: None, input });
        network.counters.increment("replayed_messages");
    }
}
