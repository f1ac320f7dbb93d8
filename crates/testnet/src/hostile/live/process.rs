//! Runs a flood as a peer of a test network. It dials only the given addresses and the peers that it
//! discovers through them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_network::relay::Frame;
use cassowary_network::{Network, NetworkChannels, NetworkOptions, PeerAddress, TestHooks};
use cassowary_protocol::Node;
use cassowary_protocol::sync::limits::MAX_RESPONSE_BYTES;
use cassowary_protocol::sync::messages::ChainRequest;
use cassowary_state::ChainBuilder;
use cassowary_storage::{ChainStore, KeyStore, MemoryDisk};
use cassowary_types::p2p::*;
use cassowary_types::{Decode, Encode, NetworkConfig, Slot, ValidatorIndex, read_system_time};
use tokio::time::{Instant, MissedTickBehavior};

use super::Flood;
use super::messages::{MessageSource, build_false_status, build_large_request};

const BATCH_INTERVAL: Duration = Duration::from_millis(5);
/// A peer that has had no connection for this long was banned, and takes a new identity.
const RENEWAL_DELAY: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The lowest rate that the network accepts.
const TRICKLE_MBIT_S: f64 = 0.01;

#[derive(Clone, Debug)]
pub struct FloodOptions {
    pub flood: Flood,
    pub key_seed: u64,
    /// The peer signs only for these.
    pub validators: Range<ValidatorIndex>,
    pub listen_address: Option<PeerAddress>,
    pub peers: Vec<PeerAddress>,
    /// The peer publishes nothing in these slots.
    pub paused_slots: Vec<Range<Slot>>,
}

impl FloodOptions {
    /// Each call creates a new identity.
    fn build_network_options(&self, config: &NetworkConfig) -> NetworkOptions {
        NetworkOptions {
            listen_address: self.listen_address.clone(),
            boot_nodes: self.peers.clone(),
            download_mbit_s: Some(TRICKLE_MBIT_S),
            hooks: TestHooks {
                inbound_filter: Some(Arc::new(ignore_muting)),
                ..Default::default()
            },
            ..NetworkOptions::from_config(rand::random(), config)
        }
    }
}

struct FloodPeer {
    config: NetworkConfig,
    flood: Flood,
    node: Node,
    paused_slots: Vec<Range<Slot>>,
    source: MessageSource,
    peers: BTreeSet<PeerId>,
    sent_count: u64,
    sent_bytes: u64,
}

/// Subscribes a peer to every topic, so that the flood continues after that peer has muted it.
fn ignore_muting(bytes: Bytes) -> Option<Bytes> {
    Some(match Frame::decode(bytes.clone()) {
        Some(Frame::Interest { sequence, pushed, collector, .. }) => {
            Frame::Interest { sequence, subscribed: u128::MAX, pushed, collector }.encode()
        }
        _ => bytes,
    })
}

/// Runs on the chain in `store` until the future is dropped, or until the network cannot start.
/// `report_attack` gets each identity once it has sent something.
pub async fn run_flood_peer(
    config: &NetworkConfig,
    store: ChainStore,
    options: &FloodOptions,
    report_attack: impl Fn(String),
) -> anyhow::Result<()> {
    let keys = KeyStore::create(&MemoryDisk::default(), config, Vec::new(), 0)?;
    let node = Node::open(config.clone(), store, keys, Default::default(), read_system_time())?;
    let anchor = node.get_chain().get_finalized_anchor();
    anyhow::ensure!(
        !options.validators.is_empty()
            && options.validators.end as usize <= anchor.state.get_validator_count(),
        "validators is {:?}, expected a non-empty range of the registry",
        options.validators
    );
    let builder = ChainBuilder::from_anchor(options.key_seed, config.clone(), anchor);
    let mut peer = FloodPeer {
        config: config.clone(),
        flood: options.flood,
        source: MessageSource::new(builder, options.validators.clone()),
        node,
        paused_slots: options.paused_slots.clone(),
        peers: BTreeSet::new(),
        sent_count: 0,
        sent_bytes: 0,
    };
    let subscriptions = peer.node.take_commands();
    loop {
        let (network, channels) = Network::start(options.build_network_options(config))?;
        tracing::info!(peer = %network.get_identity().peer, "started a hostile identity");
        for command in &subscriptions {
            channels.live.commands.send(command.clone()).await?;
        }
        peer.run_identity(channels, || report_attack(network.get_identity().peer.to_string()))
            .await?;
    }
}

impl FloodPeer {
    /// Returns when the identity is to be renewed.
    async fn run_identity(
        &mut self,
        NetworkChannels { mut live, mut history }: NetworkChannels,
        report_attack: impl FnOnce(),
    ) -> anyhow::Result<()> {
        let [mut batch_ticks, mut report_ticks] =
            [BATCH_INTERVAL, REPORT_INTERVAL].map(tokio::time::interval);
        batch_ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut report_attack, first_sent_count) = (Some(report_attack), self.sent_count);
        let mut connected_time = Instant::now();
        while connected_time.elapsed() < RENEWAL_DELAY {
            let commands = tokio::select! {
                // Following the chain comes first, because the messages are built from it.
                biased;
                Some(event) = live.events.recv() => self.handle_event(event)?,
                Some(_) = history.events.recv() => Vec::new(),
                _ = report_ticks.tick() => {
                    tracing::info!(self.sent_count, self.sent_bytes, ?self.flood, "flooding");
                    Vec::new()
                }
                _ = batch_ticks.tick() => {
                    // Only the history channel has a download limit.
                    for request in self.build_requests() {
                        history.commands.send(request).await?;
                    }
                    self.build_gossip()?
                }
            };
            for command in commands.into_iter().chain(self.node.take_commands()) {
                live.commands.send(command).await?;
            }
            if !self.peers.is_empty() {
                connected_time = Instant::now();
                if let Some(report_attack) =
                    report_attack.take_if(|_| self.sent_count > first_sent_count)
                {
                    report_attack();
                }
            }
        }
        Ok(())
    }

    fn handle_event(&mut self, event: NetworkEvent) -> anyhow::Result<Vec<NetworkCommand>> {
        let now = read_system_time();
        match &event {
            NetworkEvent::PeerConnected(peer) => _ = self.peers.insert(*peer),
            NetworkEvent::PeerDisconnected(peer) => _ = self.peers.remove(peer),
            NetworkEvent::Request { id, body, .. } if self.flood == Flood::FalseStatus => {
                let status =
                    build_false_status(self.node.get_chain(), self.config.get_slot_at(now));
                let response =
                    NetworkCommand::Respond { id: *id, result: Ok(status.as_ssz_bytes().into()) };
                let is_status =
                    matches!(ChainRequest::from_ssz_bytes(body), Ok(ChainRequest::Status(_)));
                return Ok(Vec::from_iter(is_status.then_some(response)));
            }
            _ => {}
        }
        self.node.handle_event(event, now)?;
        Ok(Vec::new())
    }

    fn build_requests(&mut self) -> Vec<NetworkCommand> {
        let (chain, slot) = (self.node.get_chain(), self.config.get_slot_at(read_system_time()));
        let request = match self.flood {
            Flood::FalseStatus => ChainRequest::Status(build_false_status(chain, slot)),
            Flood::UnreadRequests => build_large_request(chain),
            _ => return Vec::new(),
        };
        let build_request = |peer: &PeerId| {
            self.sent_count += 1;
            NetworkCommand::Request(OutboundRequest {
                id: RequestId(self.sent_count),
                peer: *peer,
                service: Service::Chain,
                body: request.as_ssz_bytes().into(),
                max_response_bytes: MAX_RESPONSE_BYTES,
                timeout: Duration::from_secs(if self.flood == Flood::FalseStatus { 1 } else { 60 }),
            })
        };
        self.peers.iter().map(build_request).collect()
    }

    fn build_gossip(&mut self) -> anyhow::Result<Vec<NetworkCommand>> {
        let now = read_system_time();
        self.node.poll(now)?;
        self.node.update_head()?;
        let slot = self.config.get_slot_at(now);
        if self.paused_slots.iter().any(|slots| slots.contains(&slot)) {
            return Ok(Vec::new());
        }
        let batch = self.source.build_batch(self.flood, self.node.get_chain_mut(), slot);
        let publish = |(topic, body): (Topic, Bytes)| {
            self.sent_count += 1;
            self.sent_bytes += body.len() as u64;
            NetworkCommand::Publish { topic, body }
        };
        Ok(batch.into_iter().flatten().map(publish).collect())
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::GenesisOptions;
    use cassowary_types::SignatureScheme;

    use super::*;

    #[test]
    fn flood_peer_sums_votes_with_the_scheme_of_its_network() {
        let genesis =
            GenesisOptions { signature_scheme: SignatureScheme::Bls, ..Default::default() };
        let options = FloodOptions {
            flood: Flood::StaleForks,
            key_seed: genesis.seed,
            validators: 0..1,
            listen_address: None,
            peers: Vec::new(),
            paused_slots: Vec::new(),
        };
        let network_options = options.build_network_options(&genesis.create_genesis().unwrap().0);
        assert_eq!(network_options.signature_scheme, SignatureScheme::Bls);
    }
}
