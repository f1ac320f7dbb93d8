//! Finds the accepted bids, slashings and exits in what passes between the network and the protocol.

use cassowary_api::NodeEvent;
use cassowary_types::p2p::{MessageId, NetworkCommand, NetworkEvent, Topic, Verdict};
use cassowary_types::{Decode, SignedOperation};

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
            // The pool publishes each operation that it takes.
            NetworkCommand::Publish { topic: Topic::Operation, body } => {
                let exit = SignedOperation::from_ssz_bytes(body).ok()?.to_voluntary_exit();
                exit.map(|exit| NodeEvent::VoluntaryExit(exit.into()))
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

#[cfg(test)]
mod tests {
    use cassowary_types::{Encode, Operation, Signature, VoluntaryExit};

    use super::*;

    #[test]
    fn only_an_operation_with_the_form_of_a_voluntary_exit_has_an_event() {
        let observe_operation = |message| {
            let body = SignedOperation { message, signature: Signature::default() }.as_ssz_bytes();
            let command = NetworkCommand::Publish { topic: Topic::Operation, body: body.into() };
            GossipEvents::default().observe_command(&command)
        };
        let exit = VoluntaryExit { epoch: 0, validator_index: 3 };
        let event = observe_operation(exit.into());
        assert!(matches!(event, Some(NodeEvent::VoluntaryExit(signed)) if signed.message == exit));
        assert!(observe_operation(Operation { last_valid_epoch: 9, ..exit.into() }).is_none());
    }
}
