//! One process's network core on the virtual links: the counterpart of the `network` crate's driver.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use cassowary_network::relay::Frame;
use cassowary_network::{ChannelId, CoreConfig, NetworkCore, derive_peer_id};
use cassowary_types::Timestamp;
use cassowary_types::p2p::*;

use super::endpoint::{TIMER_RESOLUTION, drain_datagrams, get_address};
use super::forger::swap_proposer_signatures;
use super::keyless_attacker::record_publication;
use super::network::{Event, Input, Network};
use super::scenario::{HostIndex, VoteDelay};

pub struct CoreDriver {
    pub host: HostIndex,
    pub process_id: u64,
    pub core: NetworkCore,
    /// The peers of the live channel, as of the last event that it has taken.
    peers: BTreeMap<HostIndex, PeerId>,
    /// The offenses that the channels have reported since the checker last took them.
    pub reports: Vec<(PeerId, Offense, String)>,
    /// By channel.
    sent_requests: [BTreeSet<RequestId>; 2],
    received_requests: BTreeSet<InboundId>,
    unvalidated_messages: BTreeSet<MessageId>,
    /// The time of the earliest `Input::CoreTimer` in the queue.
    timer_time: Timestamp,
    has_input: bool,
    /// Whether the requests of the node's relay of nonces are dropped.
    pub is_flooding: bool,
    /// See `Attack::SwappedSignatures`.
    pub is_swapping_signatures: bool,
    buffer: Vec<u8>,
}

impl CoreDriver {
    pub fn new(host: HostIndex, config: CoreConfig, network: &mut Network) -> Self {
        network.hosts_by_peer.insert(derive_peer_id(config.identity_seed), host);
        Self {
            host,
            process_id: network.create_id(),
            core: NetworkCore::new(config, network.now),
            peers: BTreeMap::new(),
            reports: Vec::new(),
            sent_requests: Default::default(),
            received_requests: BTreeSet::new(),
            unvalidated_messages: BTreeSet::new(),
            timer_time: Timestamp::MAX,
            has_input: true,
            is_flooding: false,
            is_swapping_signatures: false,
            buffer: Vec::new(),
        }
    }

    pub fn schedule_input(&self, delay: Duration, input: Input, network: &mut Network) {
        let (host, process_id) = (self.host, Some(self.process_id));
        network.schedule_event(delay, Event::Input { host, process_id, input });
    }

    pub fn is_connected(&self, host: HostIndex) -> bool {
        self.peers.contains_key(&host)
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = PeerId> {
        self.peers.values().copied()
    }

    pub fn has_events(&self) -> bool {
        ChannelId::ALL.into_iter().any(|channel| self.core.count_events(channel) > 0)
    }

    /// Returns the requests that wait for a response, and the taken events that wait for an answer.
    pub fn get_open_counts(&self) -> (usize, usize) {
        let unanswered_count = self.received_requests.len() + self.unvalidated_messages.len();
        (self.sent_requests.iter().map(BTreeSet::len).sum(), unanswered_count)
    }

    pub fn poll_event(
        &mut self,
        channel: ChannelId,
        network: &mut Network,
    ) -> Option<NetworkEvent> {
        let event = self.core.poll_event(channel)?;
        match &event {
            NetworkEvent::PeerConnected(peer) => {
                self.peers.insert(network.hosts_by_peer[peer], *peer);
            }
            NetworkEvent::PeerDisconnected(peer) => self.peers.retain(|_, other| other != peer),
            NetworkEvent::Gossip { id, .. } => _ = self.unvalidated_messages.insert(*id),
            NetworkEvent::Request { id, .. } => _ = self.received_requests.insert(*id),
            NetworkEvent::Response { id, result, .. } => {
                self.sent_requests[channel as usize].remove(id);
                if *result == Err(RequestError::Timeout) {
                    network.counters.increment("request_timeouts");
                }
            }
            NetworkEvent::ResponseFinished { .. }
            | NetworkEvent::ResponseProgress { .. }
            | NetworkEvent::PeerShare { .. }
            | NetworkEvent::SignedRules(_)
            | NetworkEvent::ArrivingPayloads(_)
            | NetworkEvent::LinkLoad(_) => {}
        }
        Some(event)
    }

    pub fn handle_datagram(&mut self, sender: HostIndex, bytes: BytesMut, now: Timestamp) {
        self.has_input |= !cassowary_network::is_deferrable(&bytes);
        self.core.handle_datagram(get_address(sender), None, bytes, now);
    }

    pub fn run_command(
        &mut self,
        channel: ChannelId,
        mut command: NetworkCommand,
        network: &mut Network,
    ) {
        if let NetworkCommand::Respond { result: Ok(body), .. } = &mut command
            && self.is_swapping_signatures
        {
            swap_proposer_signatures(body, network);
        }
        match &command {
            NetworkCommand::Publish { topic, body } => {
                record_publication(self.host, *topic, body, network);
                if let Some(delay) = draw_vote_delay(*topic, network) {
                    network.counters.increment("delayed_votes");
                    let input =
                        Input::Publish { receiver: None, topic: *topic, body: body.clone() };
                    return self.schedule_input(delay, input, network);
                }
            }
            NetworkCommand::ReportVerdict { id, .. } => _ = self.unvalidated_messages.remove(id),
            NetworkCommand::Request(it) if self.is_flooding && it.service == Service::Challenge => {
                return;
            }
            NetworkCommand::Request(request) => {
                self.sent_requests[channel as usize].insert(request.id);
            }
            NetworkCommand::CancelRequest(id) => {
                _ = self.sent_requests[channel as usize].remove(id)
            }
            NetworkCommand::Respond { id, .. } => _ = self.received_requests.remove(id),
            NetworkCommand::ReportPeer { peer, offense, reason } => {
                self.reports.push((*peer, *offense, reason.clone()));
            }
            _ => {}
        }
        self.core.handle_command(channel, command, network.now);
        self.has_input = true;
    }

    /// With a `receiver`, the message goes to that host only, if it is connected.
    pub fn publish_message(
        &mut self,
        receiver: Option<HostIndex>,
        topic: Topic,
        body: Bytes,
        now: Timestamp,
    ) {
        match receiver.map(|host| self.peers.get(&host)) {
            None => self.core.handle_command(
                ChannelId::Live,
                NetworkCommand::Publish { topic, body },
                now,
            ),
            Some(Some(peer)) => {
                self.core.push_frame(*peer, &Frame::Messages(vec![(topic, body)]), now)
            }
            Some(None) => {}
        }
        self.has_input = true;
    }

    pub fn close_connections(&mut self, network: &mut Network) {
        self.core.close_connections();
        self.has_input = true;
        self.run_core(network);
    }

    /// Runs the core if it has an input or its deadline has passed, and sends its datagrams.
    pub fn run_core(&mut self, network: &mut Network) {
        let (now, is_due) = (network.now, self.timer_time <= network.now);
        if !(std::mem::take(&mut self.has_input) || is_due) {
            return;
        }
        self.core.run_timers(now);
        drain_datagrams(&mut self.core, now, &mut self.buffer, |receiver, bytes| {
            network.send_datagram(self.host, receiver, bytes);
        });
        let deadline = self.core.get_next_deadline().max(now + TIMER_RESOLUTION);
        if is_due || deadline < self.timer_time {
            self.timer_time = deadline;
            self.schedule_input(deadline - now, Input::CoreTimer, network);
        }
    }
}

fn draw_vote_delay(topic: Topic, network: &mut Network) -> Option<Duration> {
    let is_vote = matches!(topic, Topic::SubnetVote(_) | Topic::Aggregate | Topic::PtcVote);
    match network.quality.vote_delay.filter(|_| is_vote)? {
        VoteDelay::Random { percent, max_delay } => {
            network.draw_percent(percent).then(|| network.draw_delay(max_delay))
        }
        VoteDelay::Until(time) => time.checked_sub(network.now),
    }
}
