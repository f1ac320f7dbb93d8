//! The events that wait for a channel's consumer. Each kind is limited where it originates.

use std::collections::{BTreeMap, VecDeque};

use cassowary_types::p2p::{MessageId, NetworkEvent, PeerId, Topic};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChannelId {
    Live,
    History,
}

impl ChannelId {
    pub const ALL: [Self; 2] = [Self::Live, Self::History];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Live => "live",
            Self::History => "history",
        }
    }
}

/// The events of one flow stay in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Flow {
    /// Peer events and requests.
    Control,
    /// The node's own fetches must not wait behind the requests of others.
    Responses,
    Blocks(PeerId),
    Votes(PeerId),
}

impl Flow {
    fn from_message(peer: PeerId, topic: Topic) -> Self {
        use Topic::*;
        match topic {
            Block | PayloadHeader | Payload | Seal | SealKey | SealedPayload => Self::Blocks(peer),
            _ => Self::Votes(peer),
        }
    }
}

pub(crate) fn get_message_id(event: &NetworkEvent) -> Option<MessageId> {
    match event {
        NetworkEvent::Gossip { id, .. } => Some(*id),
        _ => None,
    }
}

/// Serves its flows in rotation, so that a flood of gossip delays only its sender's own flow.
#[derive(Default)]
pub(crate) struct Backlog {
    flows: BTreeMap<Flow, VecDeque<NetworkEvent>>,
    rotation: VecDeque<Flow>,
    event_count: usize,
}

impl Backlog {
    pub fn count_events(&self) -> usize {
        self.event_count
    }

    pub fn count_response_events(&self) -> usize {
        self.flows.get(&Flow::Responses).map_or(0, VecDeque::len)
    }

    /// Counts the events other than gossip and responses.
    pub fn count_control_events(&self) -> usize {
        self.flows.get(&Flow::Control).map_or(0, VecDeque::len)
    }

    pub fn push_back(&mut self, event: NetworkEvent) {
        let flow = match event {
            NetworkEvent::Gossip { peer, topic, .. } => Flow::from_message(peer, topic),
            NetworkEvent::Response { .. } | NetworkEvent::ResponseProgress { .. } => {
                Flow::Responses
            }
            _ => Flow::Control,
        };
        let events = self.flows.entry(flow).or_default();
        self.rotation.extend(events.is_empty().then_some(flow));
        events.push_back(event);
        self.event_count += 1;
    }

    pub fn remove_message(&mut self, id: MessageId, peer: PeerId, topic: Topic) {
        let flow = Flow::from_message(peer, topic);
        let Some(events) = self.flows.get_mut(&flow) else { return };
        let Some(index) = events.iter().rposition(|it| get_message_id(it) == Some(id)) else {
            return;
        };
        events.remove(index);
        self.event_count -= 1;
        if events.is_empty() {
            self.flows.remove(&flow);
            self.rotation.retain(|other| *other != flow);
        } else if events.len() < events.capacity() / 4 {
            events.shrink_to_fit();
        }
    }

    pub fn pop_front(&mut self) -> Option<NetworkEvent> {
        let flow = self.rotation.pop_front()?;
        let events = self.flows.get_mut(&flow)?;
        let event = events.pop_front()?;
        match events.is_empty() {
            true => drop(self.flows.remove(&flow)),
            false => self.rotation.push_back(flow),
        }
        self.event_count -= 1;
        Some(event)
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::Root;
    use cassowary_types::p2p::{InboundId, RequestId, Service};

    use super::*;

    #[test]
    fn response_passes_a_flood_of_requests() {
        let (mut backlog, peer) = (Backlog::default(), PeerId(Root::ZERO));
        for id in (0..100).map(InboundId) {
            let (service, body, account) = (Service::Chain, Default::default(), Default::default());
            backlog.push_back(NetworkEvent::Request { id, peer, service, body, account });
        }
        let result = Ok(Default::default());
        backlog.push_back(NetworkEvent::Response { id: RequestId(0), peer, result });
        let mut events = std::iter::from_fn(|| backlog.pop_front());
        assert_eq!(events.position(|it| matches!(it, NetworkEvent::Response { .. })), Some(1));
    }

    #[test]
    fn vote_flood_delays_neither_blocks_nor_other_peers() {
        let mut backlog = Backlog::default();
        let flood = std::iter::repeat_n((1, Topic::Aggregate), 1000);
        for (id, (sender, topic)) in
            (0..).zip(flood.chain([(1, Topic::Block), (2, Topic::Aggregate)]))
        {
            let (id, peer) = (MessageId(id), PeerId(Root::repeat_byte(sender)));
            backlog.push_back(NetworkEvent::Gossip { id, peer, topic, body: Default::default() });
        }
        let ids = std::iter::from_fn(|| Some(get_message_id(&backlog.pop_front()?)?.0));
        assert!(ids.eq([0, 1000, 1001].into_iter().chain(1..1000)));
        assert!(backlog.flows.is_empty() && backlog.event_count == 0);
    }
}
