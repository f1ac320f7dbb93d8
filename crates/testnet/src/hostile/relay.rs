//! Nodes that follow the chain and look healthy to their peers, but do not pass data on.

use std::sync::{Arc, Once};

use bytes::Bytes;
use cassowary_network::Lane;
use cassowary_network::relay::Frame;
use cassowary_node::Environment;
use cassowary_protocol::sync::messages::ChainRequest;
use cassowary_types::Decode;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, Service, Topic, Verdict};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

const CHANNEL_CAPACITY: usize = 1024;

/// Each one subscribes, answers pings and exchanges true statuses, but leaves requests for the
/// blocks, payloads and votes of its status unanswered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RelayBehaviour {
    /// Forwards nothing.
    Silent,
    /// Forwards blocks and payload headers, so that it stays a provider and is asked for pieces.
    /// It announces votes and claims complete payloads, and sends neither.
    Lying,
    /// Forwards everything, with one changed bit in each piece.
    Corrupting,
}

impl RelayBehaviour {
    /// Returns what the node sends instead of the relay frame `bytes`.
    pub fn filter_frame(self, bytes: Bytes) -> Option<Bytes> {
        match (self, Frame::decode(bytes.clone())?) {
            (Self::Corrupting, Frame::Piece { .. }) => {
                let mut bytes = bytes.to_vec();
                *bytes.last_mut()? ^= 1;
                Some(bytes.into())
            }
            (Self::Corrupting, _)
            | (_, Frame::Interest { .. } | Frame::Ping(_) | Frame::Pong(_))
            | (Self::Lying, Frame::Announce(_) | Frame::HavePayload(_)) => Some(bytes),
            (Self::Lying, Frame::Messages(mut messages)) => {
                messages.retain(|(topic, _)| self.forwards_topic(*topic));
                (!messages.is_empty()).then(|| Frame::Messages(messages).encode())
            }
            _ => None,
        }
    }

    fn forwards_topic(self, topic: Topic) -> bool {
        self == Self::Lying && matches!(topic, Topic::Block | Topic::PayloadHeader)
    }

    /// Makes a node behave so. `report_attack` is called when it first withholds or changes data.
    ///
    /// Gossipsub has no frames to filter. There the node ignores what it does not forward, so it
    /// keeps its mesh links, but makes no false announcement and corrupts nothing.
    pub fn apply(
        self,
        environment: &mut Environment,
        uses_gossipsub: bool,
        report_attack: impl Fn() + Send + Sync + 'static,
    ) {
        let first_attack = Once::new();
        let report_attack = Arc::new(move || first_attack.call_once(&report_attack));
        let report_filtered_frame = report_attack.clone();
        environment.frame_filter = Some(Arc::new(move |bytes: Bytes| {
            let filtered = self.filter_frame(bytes.clone());
            if filtered.as_ref() != Some(&bytes) {
                report_filtered_frame();
            }
            filtered
        }));
        environment.wrap_live_lane = Box::new(move |Lane { commands, events }| {
            let (event_sender, filtered_events) = mpsc::channel(CHANNEL_CAPACITY);
            let (filtered_commands, command_receiver) = mpsc::channel(CHANNEL_CAPACITY);
            let network = commands.clone();
            let is_ignored = move |topic| uses_gossipsub && !self.forwards_topic(topic);
            tokio::spawn(filter_events(events, event_sender, network, is_ignored, report_attack));
            tokio::spawn(filter_commands(command_receiver, commands, is_ignored));
            Lane { commands: filtered_commands, events: filtered_events }
        });
    }
}

async fn filter_events(
    mut events: mpsc::Receiver<NetworkEvent>,
    node: mpsc::Sender<NetworkEvent>,
    network: mpsc::Sender<NetworkCommand>,
    is_ignored: impl Fn(Topic) -> bool,
    report_attack: Arc<impl Fn()>,
) -> Option<()> {
    loop {
        let event = events.recv().await?;
        match &event {
            NetworkEvent::Request { service: Service::Chain, body, .. }
                if !matches!(ChainRequest::from_ssz_bytes(body), Ok(ChainRequest::Status(_))) =>
            {
                continue;
            }
            // The network discards the node's own verdict, which comes second.
            &NetworkEvent::Gossip { id, topic, .. } if is_ignored(topic) => {
                report_attack();
                let verdict = Verdict::Ignore;
                network.send(NetworkCommand::ReportVerdict { id, verdict }).await.ok()?;
            }
            _ => {}
        }
        node.send(event).await.ok()?;
    }
}

/// A node publishes a message again if it arrived before its dependency.
async fn filter_commands(
    mut commands: mpsc::Receiver<NetworkCommand>,
    network: mpsc::Sender<NetworkCommand>,
    is_ignored: impl Fn(Topic) -> bool,
) -> Option<()> {
    loop {
        match commands.recv().await? {
            NetworkCommand::Publish { topic, .. } if is_ignored(topic) => {}
            command => network.send(command).await.ok()?,
        }
    }
}
