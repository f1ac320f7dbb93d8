//! Gossipsub's parameters, topic names and message ids.

use std::time::Duration;

use cassowary_types::Root;
use cassowary_types::constants::MAX_SUBNET_COUNT;
use cassowary_types::p2p::Topic;
use libp2p::gossipsub::{
    self, ConfigBuilder, IdentTopic, IdentityTransform, Message, MessageAuthenticity,
    PeerScoreParams, PeerScoreThresholds, ValidationMode, Version, WhitelistSubscriptionFilter,
};
use sha2::{Digest, Sha256};

use crate::limits::*;
use crate::requests::format_protocol_name;

/// Gossipsub compares `max_transmit_size` with its whole read buffer, which may hold the start of
/// the next message after a message of the largest size.
const TRANSMIT_SIZE_MARGIN: usize = 64 * 1024;
/// With 32 bytes, `MAX_IDS_PER_CONTROL_MESSAGE` ids would exceed the control message limit.
/// No topic name is longer.
pub(super) const MESSAGE_ID_BYTES: usize = 20;

pub(super) type Gossipsub = gossipsub::Behaviour<IdentityTransform, WhitelistSubscriptionFilter>;

/// Payloads have a gossipsub instance, and so a stream and a send queue, of their own. Votes and
/// blocks then never wait behind a payload, and a short queue bounds the payload bytes of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Instance {
    Consensus,
    Payload,
}

impl Instance {
    pub fn from_topic(topic: Topic) -> Self {
        if topic == Topic::Payload { Self::Payload } else { Self::Consensus }
    }

    pub fn list_topics(self) -> impl Iterator<Item = Topic> {
        use Topic::*;
        [Block, Payload, Bid, Aggregate, PtcVote, SyncVote, ProposerSlashing, AttesterSlashing]
            .into_iter()
            .chain((0..MAX_SUBNET_COUNT as u8).map(SubnetVote))
            .filter(move |topic| Self::from_topic(*topic) == self)
    }
}

pub(super) fn get_gossipsub_topic(topic: Topic) -> IdentTopic {
    IdentTopic::new(match topic {
        Topic::Block => "block",
        Topic::Payload => "payload",
        Topic::PayloadHeader => "payload_header",
        Topic::Bid => "bid",
        Topic::SubnetVote(subnet) => return IdentTopic::new(format!("vote_{subnet}")),
        Topic::Aggregate => "aggregate",
        Topic::PtcVote => "ptc_vote",
        Topic::SyncVote => "sync_vote",
        Topic::ProposerSlashing => "proposer_slashing",
        Topic::AttesterSlashing => "attester_slashing",
    })
}

pub(super) fn get_prune_backoff(slot_duration: Duration) -> Duration {
    Duration::from_secs(slot_duration.as_secs().clamp(1, 60))
}

fn compute_message_id(message: &Message) -> gossipsub::MessageId {
    let hasher = Sha256::new().chain_update(message.topic.as_str()).chain_update([0]);
    gossipsub::MessageId::new(&hasher.chain_update(&message.data).finalize()[..MESSAGE_ID_BYTES])
}

pub(super) fn build_gossipsub(
    instance: Instance,
    genesis_root: Root,
    slot_duration: Duration,
) -> Gossipsub {
    let heartbeat = (slot_duration / 12).clamp(Duration::from_millis(100), Duration::from_secs(1));
    // A message is forwarded only if its verdict arrives while it is in the cache.
    let cache_duration = (slot_duration / 2).clamp(Duration::from_secs(3), Duration::from_secs(6));
    let backoff = get_prune_backoff(slot_duration);
    let queue_duration = slot_duration.clamp(Duration::from_secs(5), GOSSIP_SEND_TIMEOUT);
    let max_message_bytes = instance.list_topics().map(Topic::get_max_message_bytes).max();
    let mut builder = ConfigBuilder::default();
    match instance {
        Instance::Consensus => builder
            .protocol_id(format_protocol_name(genesis_root, "gossip"), Version::V1_1)
            .connection_handler_queue_len(MAX_QUEUED_MESSAGES_PER_PEER),
        // A custom protocol name limits gossipsub to version 1.1, which lacks IDONTWANT. Payloads
        // need it, so they keep `/meshsub`; the noise prologue has checked the genesis root.
        Instance::Payload => {
            builder.connection_handler_queue_len(MAX_QUEUED_PAYLOADS_PER_PEER).flood_publish(false)
        }
    };
    let config = builder
        .validation_mode(ValidationMode::Anonymous)
        .validate_messages()
        .message_id_fn(compute_message_id)
        .max_transmit_size(max_message_bytes.unwrap_or(0) + TRANSMIT_SIZE_MARGIN)
        // Gossipsub sends one message in each RPC, and `Gossip::filter_rpc` admits one at a time.
        .max_publish_messages(1)
        .max_control_messages_sent(MAX_IDS_PER_CONTROL_MESSAGE)
        .max_ihave_messages_heartbeat(2 * instance.list_topics().count().max(5))
        .publish_queue_duration(queue_duration)
        .forward_queue_duration(queue_duration)
        .mesh_n(6)
        .mesh_n_low(4)
        .mesh_n_high(10)
        .heartbeat_initial_delay(heartbeat)
        .heartbeat_interval(heartbeat)
        .history_length(cache_duration.div_duration_f64(heartbeat).ceil() as usize)
        .history_gossip(2)
        .gossip_retransimission(1)
        .iwant_followup_time(heartbeat)
        .duplicate_cache_time(cache_duration * 4)
        .prune_backoff(backoff)
        .graft_flood_threshold(backoff / 4)
        .opportunistic_graft_ticks(1)
        .opportunistic_graft_peers(1)
        .build()
        .expect("the parameters are consistent for every slot duration");
    let topics = instance.list_topics().map(|topic| get_gossipsub_topic(topic).hash());
    let filter = WhitelistSubscriptionFilter(topics.collect());
    let mut gossipsub =
        Gossipsub::new_with_subscription_filter(MessageAuthenticity::Anonymous, config, filter)
            .expect("anonymous messages match the validation mode");
    // Without scoring, gossipsub never expires an unanswered IWANT: the entry leaks and the message
    // is never requested again. The peer manager scores peers, so all penalties here are zero.
    let parameters = PeerScoreParams {
        app_specific_weight: 1.0,
        ip_colocation_factor_weight: 0.0,
        behaviour_penalty_weight: 0.0,
        slow_peer_weight: 0.0,
        decay_interval: cache_duration,
        retain_score: Duration::ZERO,
        ..Default::default()
    };
    let thresholds =
        PeerScoreThresholds { opportunistic_graft_threshold: 0.25, ..Default::default() };
    gossipsub.with_peer_score(parameters, thresholds).expect("the score parameters are constant");
    gossipsub
}
