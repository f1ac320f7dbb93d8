//! Finds the accepted bids and slashings in what passes between the network and the protocol.

use cassowary_api::NodeEvent;
use cassowary_types::p2p::{MessageId, NetworkCommand, NetworkEvent, Verdict};

#[derive(Default)]
pub struct GossipEvents {
    /// The messages of the current batch, each of which gets its verdict before the next batch.
    undecided: Vec<(MessageId, NodeEvent)>,
}

impl GossipEvents {
    pub fn observe_event(&mut self, event: &NetworkEvent) {
        if let NetworkEvent::Gossip { id, topic, body, .. } = event
            && NodeEvent::GOSSIP_TOPICS.contains(topic)
        {
            self.undecided.push((*id, NodeEvent::Gossip(*topic, body.clone())));
        }
    }

    /// Returns the event of the message that `command` forwards or publishes.
    pub fn observe_command(&mut self, command: &NetworkCommand) -> Option<NodeEvent> {
        match command {
            NetworkCommand::Publish { topic, body } if NodeEvent::GOSSIP_TOPICS.contains(topic) => {
                Some(NodeEvent::Gossip(*topic, body.clone()))
            }
            NetworkCommand::ReportVerdict { id, verdict } => {
                let index = self.undecided.iter().position(|(message_id, _)| message_id == id)?;
                let (_, event) = self.undecided.swap_remove(index);
                (*verdict == Verdict::Accept).then_some(event)
            }
            _ => None,
        }
    }
}
