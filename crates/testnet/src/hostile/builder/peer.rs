//! A hostile builder's own peer. It dials only its test network's boot nodes and the peers that it
//! discovers through them. It follows no chain, forwards nothing and serves nothing.

use std::convert::Infallible;

use cassowary_network::{ChannelId, CoreConfig, NetworkCore, PeerAddress};
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, Refusal, Topic, Verdict};
use cassowary_types::*;
use rand::seq::IteratorRandom;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;

use super::{BuilderBehaviour, TARGET_COUNT};

const MAX_DATAGRAM_BYTES: usize = 1 << 16;

pub struct Attack {
    pub behaviour: BuilderBehaviour,
    pub envelope: SignedExecutionPayloadEnvelope,
}

/// Sends each of `attacks` to random peers. `report_seal` gets each seal that a node relays to this
/// peer, which shows that nodes have accepted it.
pub async fn run_builder_peer(
    config: &NetworkConfig,
    secret_key: &SecretKey,
    (local_host, boot_nodes): (&str, Vec<PeerAddress>),
    mut attacks: mpsc::Receiver<Attack>,
    report_seal: impl Fn(PayloadSeal),
) -> anyhow::Result<Infallible> {
    let socket = UdpSocket::bind((local_host, 0)).await?;
    let (genesis_root, slot_duration) = (config.genesis_block_root, config.get_slot_duration());
    let core_config = CoreConfig::new(rand::random(), genesis_root, slot_duration, rand::random());
    let core_config = CoreConfig { boot_nodes, schedule: config.schedule.clone(), ..core_config };
    let mut core = NetworkCore::new(core_config, read_system_time());
    let subscription = NetworkCommand::Subscribe(Topic::Payload);
    core.handle_command(ChannelId::Live, subscription, read_system_time());
    let (mut pending, mut output) = (Vec::<(Timestamp, _, _)>::new(), Vec::new());
    let mut input = vec![0; MAX_DATAGRAM_BYTES];
    loop {
        let now = read_system_time();
        core.run_timers(now);
        for channel in [ChannelId::Live, ChannelId::History] {
            while let Some(event) = core.poll_event(channel) {
                let command = match event {
                    NetworkEvent::Gossip { id, topic, body, .. } => {
                        let seal = SignedPayloadSeal::from_ssz_bytes(&body).ok();
                        seal.filter(|_| topic == Topic::Seal).inspect(|it| report_seal(it.message));
                        NetworkCommand::ReportVerdict { id, verdict: Verdict::Ignore }
                    }
                    NetworkEvent::Request { id, .. } => {
                        NetworkCommand::Respond { id, result: Err(Refusal::Unavailable) }
                    }
                    _ => continue,
                };
                core.handle_command(channel, command, now);
            }
        }
        for (_, peer, frame) in pending.extract_if(.., |(time, ..)| *time <= now) {
            core.push_frame(peer, &frame, now);
        }
        core.run_timers(now);
        while let Some(transmit) = core.poll_transmit(now, &mut output) {
            for datagram in output.chunks(transmit.segment_size) {
                socket.send_to(datagram, transmit.destination).await?;
            }
        }
        let deadline = pending.iter().map(|it| it.0).fold(core.get_next_deadline(), Ord::min);
        tokio::select! {
            result = socket.recv_from(&mut input) => {
                let (length, source) = result?;
                core.handle_datagram(source, None, input[..length].into(), read_system_time());
            }
            Some(Attack { behaviour, envelope }) = attacks.recv() => {
                let peers = core.get_peer_table().peers.into_iter().map(|entry| entry.peer);
                let targets = peers.sample(&mut rand::rng(), TARGET_COUNT);
                for it in behaviour.plan_transmissions(&envelope, config, secret_key)? {
                    pending.extend(targets.get(it.target_index).map(|peer| (it.time, *peer, it.frame)));
                }
            }
            () = tokio::time::sleep(deadline.saturating_sub(read_system_time())) => {}
        }
    }
}
