//! Nodes that follow the chain and look healthy to their peers, but do not pass data on.

use std::sync::{Arc, Once};

use bytes::Bytes;
use cassowary_network::Channel;
use cassowary_network::relay::Frame;
use cassowary_node::Environment;
use cassowary_protocol::sync::messages::ChainRequest;
use cassowary_types::Decode;
use cassowary_types::p2p::{NetworkEvent, Service, Topic};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

const CHANNEL_CAPACITY: usize = 1024;

/// Each one subscribes, takes children and contributions, and exchanges true statuses, but leaves requests for the
/// blocks, payloads and votes of its status unanswered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RelayBehaviour {
    /// Forwards nothing.
    Silent,
    /// Forwards blocks, payload headers and keys, so that it stays a provider and is asked for shards.
    /// It announces votes and offers shards, and sends neither.
    Lying,
    /// Forwards everything, with one changed bit in each shard.
    Corrupting,
}

impl RelayBehaviour {
    /// Returns what the node sends instead of the relay frame `bytes`.
    pub fn filter_frame(self, bytes: Bytes) -> Option<Bytes> {
        match (self, Frame::decode(bytes.clone())?) {
            (Self::Corrupting, Frame::Shard { .. }) => {
                let mut bytes = bytes.to_vec();
                *bytes.last_mut()? ^= 1;
                Some(bytes.into())
            }
            (Self::Corrupting, _)
            | (_, Frame::Interest { .. } | Frame::Routes(_))
            | (Self::Lying, Frame::Announce(_) | Frame::OfferShards { .. }) => Some(bytes),
            (Self::Lying, Frame::Messages(mut messages)) => {
                messages.retain(|(topic, _)| self.forwards_topic(*topic));
                (!messages.is_empty()).then(|| Frame::Messages(messages).encode())
            }
            _ => None,
        }
    }

    fn forwards_topic(self, topic: Topic) -> bool {
        self == Self::Lying
            && matches!(topic, Topic::Block | Topic::PayloadHeader | Topic::Seal | Topic::SealKey)
    }

    /// Makes a node behave so. `report_attack` is called when it first withholds or changes data.
    pub fn apply(
        self,
        environment: &mut Environment,
        report_attack: impl Fn() + Send + Sync + 'static,
    ) {
        let first_attack = Once::new();
        environment.network_hooks.frame_filter = Some(Arc::new(move |bytes: Bytes| {
            let filtered = self.filter_frame(bytes.clone());
            if filtered.as_ref() != Some(&bytes) {
                first_attack.call_once(&report_attack);
            }
            filtered
        }));
        environment.wrap_live_channel = Box::new(move |Channel { commands, events }| {
            let (event_sender, filtered_events) = mpsc::channel(CHANNEL_CAPACITY);
            tokio::spawn(filter_events(events, event_sender));
            Channel { commands, events: filtered_events }
        });
    }
}

async fn filter_events(
    mut events: mpsc::Receiver<NetworkEvent>,
    node: mpsc::Sender<NetworkEvent>,
) -> Option<()> {
    loop {
        match events.recv().await? {
            NetworkEvent::Request { service: Service::Chain, body, .. }
                if !matches!(ChainRequest::from_ssz_bytes(&body), Ok(ChainRequest::Status(_))) => {}
            event => node.send(event).await.ok()?,
        }
    }
}
