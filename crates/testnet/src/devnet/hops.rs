//! Notes from whom a node has each block and key, and how long it took to allow its forwarding.

use std::collections::HashMap;

use cassowary_types::p2p::{MessageId, NetworkCommand, NetworkEvent, Topic, Verdict};
use cassowary_types::{Decode, SealKey, Slot, Timestamp, read_system_time};

use crate::checker::record::{HopSample, TracedMessage, get_peer_tag};

/// The messages that await their verdict, with the times of their arrival.
#[derive(Default)]
pub(super) struct HopTracer(HashMap<MessageId, (Timestamp, HopSample)>);

fn identify_message(topic: Topic, body: &[u8]) -> Option<(TracedMessage, Slot)> {
    match topic {
        Topic::Block => Some((
            TracedMessage::Block,
            cassowary_history::decode_block_message(body).ok()?.message.slot,
        )),
        Topic::SealKey => {
            Some((TracedMessage::SealKey, SealKey::from_ssz_bytes(body).ok()?.seal.message.slot))
        }
        _ => None,
    }
}

impl HopTracer {
    pub fn observe_event(&mut self, event: &NetworkEvent) {
        if let NetworkEvent::Gossip { id, peer, topic, body } = event
            && let Some((message, slot)) = identify_message(*topic, body)
        {
            let sender_tag = Some(get_peer_tag(*peer));
            let hop = HopSample { message, slot, sender_tag, check_us: 0 };
            self.0.insert(*id, (read_system_time(), hop));
        }
    }

    /// Returns the hop that `command` completes, with the time of its arrival.
    pub fn observe_command(&mut self, command: &NetworkCommand) -> Option<(Timestamp, HopSample)> {
        match command {
            NetworkCommand::Publish { topic, body } => {
                let (message, slot) = identify_message(*topic, body)?;
                Some((
                    read_system_time(),
                    HopSample { message, slot, sender_tag: None, check_us: 0 },
                ))
            }
            NetworkCommand::ReportVerdict { id, verdict } => {
                let (time, hop) = self.0.remove(id).filter(|_| *verdict == Verdict::Accept)?;
                let check_us = read_system_time().saturating_sub(time).as_micros() as u32;
                Some((time, HopSample { check_us, ..hop }))
            }
            _ => None,
        }
    }
}
