//! Runs a `Forger` as a peer of a test network. It dials only the given addresses and the peers
//! that it discovers through them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::Context;
use cassowary_history::ChunkRequest;
use cassowary_history::download::MAX_PIECE_RESPONSE_BYTES;
use cassowary_history::messages::{HistoryQuery, HistoryRequest};
use cassowary_network::{
    CoreConfig, Network, NetworkChannels, NetworkCore, NetworkOptions, PeerAddress,
};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::p2p::{
    AdvertisedHistory, NetworkCommand, NetworkEvent, OutboundRequest, PeerId, Refusal, RequestId,
    Service, Verdict,
};
use cassowary_types::share::ShareRecord;
use cassowary_types::{Encode, NetworkConfig, read_system_time};
use tokio::net::UdpSocket;

use super::{Behaviour, Forger, Reply};
use crate::checker::record::Observation;
use crate::devnet::observations::ObservationLog;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// 8 KB a second: a response keeps arriving, but no chunk does within its timeout.
pub(crate) const TRICKLE_MBIT_S: f64 = 0.064;
/// 1.25 KB a second, the lowest limit of the network.
pub(crate) const UNREAD_MBIT_S: f64 = 0.01;
pub(crate) const UNREAD_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const UNREAD_REQUESTS_PER_TICK: u64 = 16;
const FLOOD_CONNECTIONS_PER_TICK: usize = 16;
const MAX_FLOOD_IDENTITIES: usize = 64;
/// Attempts to bind the listen address while the previous identity still holds it.
const MAX_START_ATTEMPTS: u32 = 20;

#[derive(Debug)]
pub struct HostilePeerOptions {
    pub listen_address: Option<PeerAddress>,
    pub peers: Vec<PeerAddress>,
    /// Takes a new identity whenever a peer that was lied to disconnects.
    pub renews_identity: bool,
    /// The share that each identity claims.
    pub share: ShareRecord,
    /// Receives the first attack of each identity on each connection.
    pub log: Option<ObservationLog>,
}

impl HostilePeerOptions {
    fn build_network_options(&self, config: &NetworkConfig) -> NetworkOptions {
        NetworkOptions {
            boot_nodes: self.peers.clone(),
            ..NetworkOptions::from_config(rand::random(), config)
        }
    }
}

/// Records the attacks of one identity.
struct AttackRecorder<'a> {
    log: Option<&'a ObservationLog>,
    identity: PeerId,
    recorded_targets: BTreeSet<Option<PeerId>>,
}

impl<'a> AttackRecorder<'a> {
    fn new(options: &'a HostilePeerOptions, identity: PeerId) -> Self {
        Self { log: options.log.as_ref(), identity, recorded_targets: BTreeSet::new() }
    }

    /// Records the first attack on `target`, which is `None` for a flood.
    fn record_attack(&mut self, target: Option<PeerId>) {
        if let Some(log) = self.log.filter(|_| self.recorded_targets.insert(target)) {
            let peer_id = self.identity.to_string();
            log.append(Observation::Attack {
                peer_id,
                target_peer_id: target.map(|peer| peer.to_string()),
            });
        }
    }
}

/// Runs until the future is dropped, or until the network cannot start.
pub async fn run_hostile_peer(
    config: &NetworkConfig,
    mut forger: Forger,
    options: &HostilePeerOptions,
) -> anyhow::Result<()> {
    let behaviour = forger.get_behaviour();
    if behaviour == Behaviour::ConnectionFlood {
        return flood_connections(config, options).await;
    }
    let mut listen_address = options.listen_address.clone();
    loop {
        let (network, channels) = start_network(NetworkOptions {
            listen_address,
            upload_mbit_s: (behaviour == Behaviour::Trickle).then_some(TRICKLE_MBIT_S),
            download_mbit_s: (behaviour == Behaviour::UnreadRequests).then_some(UNREAD_MBIT_S),
            ..options.build_network_options(config)
        })
        .await?;
        let identity = network.get_identity();
        listen_address =
            identity.listen_address.clone().map(|address| PeerAddress { peer: None, ..address });
        tracing::info!(peer = %identity.peer, ?behaviour, "started a hostile identity");
        serve_requests(&mut forger, channels, identity.peer, options).await?;
    }
}

async fn start_network(options: NetworkOptions) -> anyhow::Result<(Network, NetworkChannels)> {
    for _ in 1..MAX_START_ATTEMPTS {
        match Network::start(options.clone()) {
            Ok(started) => return Ok(started),
            Err(_) => tokio::time::sleep(TICK_INTERVAL / 10).await,
        }
    }
    Ok(Network::start(options)?)
}

/// Returns when the identity is to be renewed.
async fn serve_requests(
    forger: &mut Forger,
    NetworkChannels { mut live, mut history }: NetworkChannels,
    identity: PeerId,
    options: &HostilePeerOptions,
) -> anyhow::Result<()> {
    let mut recorder = AttackRecorder::new(options, identity);
    history.commands.send(NetworkCommand::AdvertiseShare(options.share)).await?;
    history.commands.send(NetworkCommand::AdvertiseHistory(AdvertisedHistory::Complete)).await?;
    let chunk_count = forger.build_announcement().anchor_slot / SLOTS_PER_CHUNK;
    let (mut peers, mut deceived_peers) = (BTreeSet::new(), BTreeSet::new());
    // Every node sends a request when it connects, and no hostile history peer does. A flood of
    // those would use up the upload of a trickling one before a node gets its availability.
    let mut flood_targets = BTreeSet::new();
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    let mut request_ids = 0..;
    loop {
        tokio::select! {
            Some(event) = live.events.recv() => match event {
                NetworkEvent::Gossip { id, .. } => {
                    let verdict = Verdict::Ignore;
                    live.commands.send(NetworkCommand::ReportVerdict { id, verdict }).await?;
                }
                NetworkEvent::Request { id, peer, .. } => {
                    flood_targets.insert(peer);
                    let result = Err(Refusal::Unavailable);
                    live.commands.send(NetworkCommand::Respond { id, result }).await?;
                }
                _ => {}
            },
            Some(event) = history.events.recv() => match event {
                NetworkEvent::Request { id, peer, service, body, .. } => {
                    flood_targets.insert(peer);
                    let reply = forger.handle_request(peer, service, &body);
                    let is_denial = forger.get_behaviour() == Behaviour::DenyPayloads;
                    match reply {
                        Reply::Correct(_) => {}
                        Reply::Refused(_) if !is_denial => {}
                        _ => recorder.record_attack(Some(peer)),
                    }
                    let result = match reply {
                        Reply::Forged(response) => {
                            deceived_peers.insert(peer);
                            Ok(response)
                        }
                        Reply::Correct(response) | Reply::Trickled(response) => Ok(response),
                        Reply::Refused(refusal) => Err(refusal),
                        Reply::Withheld => continue,
                    };
                    history.commands.send(NetworkCommand::Respond { id, result }).await?;
                }
                NetworkEvent::PeerConnected(peer) => _ = peers.insert(peer),
                NetworkEvent::PeerDisconnected(peer) => {
                    peers.remove(&peer);
                    flood_targets.remove(&peer);
                    forger.forget_peer(peer);
                    recorder.recorded_targets.remove(&Some(peer));
                    if deceived_peers.remove(&peer) && options.renews_identity {
                        peers.iter().for_each(|peer| forger.forget_peer(*peer));
                        return Ok(());
                    }
                }
                _ => {}
            },
            _ = ticks.tick() => {
                history.commands.send(NetworkCommand::FindHistoryPeers).await?;
                let is_flooding = forger.get_behaviour() == Behaviour::UnreadRequests;
                for peer in flood_targets.intersection(&peers).filter(|_| is_flooding) {
                    recorder.record_attack(None);
                    for id in request_ids.by_ref().take(UNREAD_REQUESTS_PER_TICK as usize) {
                        history.commands.send(build_chunk_request(*peer, id, chunk_count)).await?;
                    }
                }
            }
        }
    }
}

fn build_chunk_request(peer: PeerId, id: u64, chunk_count: u64) -> NetworkCommand {
    let (index, slot_count) = (id % chunk_count.max(1), SLOTS_PER_CHUNK as u16);
    let query = HistoryQuery::Chunk(ChunkRequest { index, slot_count, has_branch: false });
    let request = HistoryRequest { max_response_bytes: MAX_PIECE_RESPONSE_BYTES as u32, query };
    NetworkCommand::Request(OutboundRequest {
        id: RequestId(id),
        peer,
        service: Service::History,
        body: request.as_ssz_bytes().into(),
        max_response_bytes: MAX_PIECE_RESPONSE_BYTES,
        timeout: UNREAD_REQUEST_TIMEOUT,
    })
}

/// Sends the first packet of a handshake, and returns once the node has answered it.
async fn abandon_handshake(config: &NetworkConfig, address: &PeerAddress) -> anyhow::Result<()> {
    let socket =
        UdpSocket::bind(if address.host.contains(':') { "[::]:0" } else { "0.0.0.0:0" }).await?;
    socket.connect((address.host.as_str(), address.port)).await?;
    let core_config = CoreConfig {
        boot_nodes: vec![socket.peer_addr()?.into()],
        ..CoreConfig::new(
            rand::random(),
            config.genesis_block_root,
            config.get_slot_duration(),
            rand::random(),
        )
    };
    let (now, mut packet) = (read_system_time(), Vec::new());
    let mut core = NetworkCore::new(core_config, now);
    core.run_timers(now);
    core.poll_transmit(now, &mut packet).context("the core did not dial")?;
    socket.send(&packet).await?;
    socket.recv(&mut packet).await?;
    Ok(())
}

async fn flood_connections(
    config: &NetworkConfig,
    options: &HostilePeerOptions,
) -> anyhow::Result<()> {
    let mut identities = VecDeque::new();
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    let mut recorder = AttackRecorder::new(options, PeerId(Default::default()));
    loop {
        ticks.tick().await;
        for address in options.peers.iter().cycle().take(FLOOD_CONNECTIONS_PER_TICK) {
            identities.push_front(Network::start(options.build_network_options(config))?);
            let handshake = abandon_handshake(config, address);
            if let Ok(Ok(())) = tokio::time::timeout(TICK_INTERVAL / 10, handshake).await {
                recorder.record_attack(None);
            }
        }
        identities.truncate(MAX_FLOOD_IDENTITIES);
    }
}
