//! Makes other nodes of the signer peers for `Service::Chain`, through the signer's connection. A node that reaches
//! only the signer can hold the chain on which the keys vote, and the others get no answer without that chain.

use std::collections::{BTreeMap, VecDeque};

use cassowary_types::Timestamp;
use cassowary_types::hash::hash_parts;
use cassowary_types::p2p::*;

use super::SessionId;
use super::wire::TunnelMessage;

fn get_peer(session_id: SessionId) -> PeerId {
    PeerId(hash_parts(&[b"signer session", &session_id.to_le_bytes()]))
}

#[derive(Debug, Default)]
pub struct Tunnel {
    peers: BTreeMap<PeerId, SessionId>,
    /// The node's requests in flight, with their deadlines.
    requests: BTreeMap<RequestId, (OutboundRequest, Timestamp)>,
    /// The peers' requests that the node has not answered. Their IDs count down, and the network's count up.
    inbound_requests: BTreeMap<InboundId, (SessionId, u64)>,
    inbound_count: u64,
    unsent_messages: Vec<TunnelMessage>,
    unsent_response_ids: Vec<InboundId>,
    events: VecDeque<NetworkEvent>,
}

impl Tunnel {
    pub fn set_sessions(&mut self, session_ids: &[SessionId]) {
        let peers = BTreeMap::from_iter(session_ids.iter().map(|id| (get_peer(*id), *id)));
        let old_peers = std::mem::replace(&mut self.peers, peers.clone());
        self.fail_requests(RequestError::Disconnected, |peer, _| !peers.contains_key(&peer));
        let removed_peers = old_peers.keys().filter(|peer| !peers.contains_key(peer));
        self.events.extend(removed_peers.copied().map(NetworkEvent::PeerDisconnected));
        let added_peers = peers.keys().filter(|peer| !old_peers.contains_key(peer));
        self.events.extend(added_peers.copied().map(NetworkEvent::PeerConnected));
    }

    pub fn has_peer(&self, peer: PeerId) -> bool {
        self.peers.contains_key(&peer)
    }

    fn fail_requests(
        &mut self,
        error: RequestError,
        has_failed: impl Fn(PeerId, Timestamp) -> bool,
    ) {
        let failed = self.requests.extract_if(.., |_, it| has_failed(it.0.peer, it.1));
        self.events.extend(failed.map(|(id, (request, _))| NetworkEvent::Response {
            id,
            peer: request.peer,
            result: Err(error),
        }));
    }

    pub fn handle_message(&mut self, message: TunnelMessage) {
        let TunnelMessage { session_id, request_id, is_response, body } = message;
        let (peer, id) = (get_peer(session_id), RequestId(request_id));
        if !is_response {
            let Some(body) = body.filter(|body| body.len() <= MAX_REQUEST_BYTES) else { return };
            self.inbound_count += 1;
            let (id, service) = (InboundId(u64::MAX - self.inbound_count), Service::Chain);
            self.inbound_requests.insert(id, (session_id, request_id));
            let (body, account) = (body.into(), Default::default());
            self.events.push_back(NetworkEvent::Request { id, peer, service, body, account });
        } else if let Some((_, (request, _))) =
            self.requests.extract_if(id..=id, |_, it| it.0.peer == peer).next()
        {
            let result = match body {
                Some(body) if body.len() <= request.max_response_bytes => Ok(body.into()),
                Some(_) => Err(RequestError::Malformed),
                None => Err(Refusal::Busy.into()),
            };
            self.events.push_back(NetworkEvent::Response { id, peer, result });
        }
    }

    /// Runs `command` and returns true if it is for the tunnel, and not for the network.
    pub fn handle_command(&mut self, command: &NetworkCommand, now: Timestamp) -> bool {
        match command {
            NetworkCommand::Request(request) => {
                let &OutboundRequest { id, peer, service, ref body, timeout, .. } = request;
                let Some(&session_id) = self.peers.get(&peer) else { return false };
                if service == Service::Chain {
                    self.requests.insert(id, (request.clone(), now + timeout));
                    let (request_id, body) = (id.0, Some(body.to_vec()));
                    self.unsent_messages.push(TunnelMessage {
                        session_id,
                        request_id,
                        is_response: false,
                        body,
                    });
                } else {
                    let result = Err(Refusal::Busy.into());
                    self.events.push_back(NetworkEvent::Response { id, peer, result });
                }
                true
            }
            NetworkCommand::Respond { id, result } => {
                let Some((session_id, request_id)) = self.inbound_requests.remove(id) else {
                    return false;
                };
                let body = result.as_ref().ok().map(|body| body.to_vec());
                self.unsent_response_ids.extend(body.is_some().then_some(*id));
                self.unsent_messages.push(TunnelMessage {
                    session_id,
                    request_id,
                    is_response: true,
                    body,
                });
                true
            }
            NetworkCommand::CancelRequest(id) => self.requests.remove(id).is_some(),
            NetworkCommand::ReportPeer { peer, .. } => self.peers.contains_key(peer),
            _ => false,
        }
    }

    /// Until this call, the responses count against the server's limit for their peer.
    pub fn take_messages(&mut self) -> Vec<TunnelMessage> {
        let create_event = |id| NetworkEvent::ResponseFinished { id, is_delivered: true };
        self.events.extend(self.unsent_response_ids.drain(..).map(create_event));
        std::mem::take(&mut self.unsent_messages)
    }

    pub fn take_event(&mut self, now: Timestamp) -> Option<NetworkEvent> {
        self.fail_requests(RequestError::Timeout, |_, deadline| deadline <= now);
        self.events.pop_front()
    }

    /// Returns when `take_event` has an event, if no message comes first.
    pub fn get_next_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let deadlines = self.requests.values().map(|(_, deadline)| *deadline);
        deadlines.chain(self.events.front().map(|_| now)).min()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_request_gets_one_result_and_only_from_its_peer() {
        let (mut tunnel, timeout) = (Tunnel::default(), Duration::from_secs(4));
        tunnel.set_sessions(&[1, 2]);
        for (id, session_id) in [(0, 1), (1, 1), (2, 1), (3, 2), (4, 3)] {
            let (peer, service, body) = (get_peer(session_id), Service::Chain, Default::default());
            let request = OutboundRequest {
                id: RequestId(id),
                peer,
                service,
                body,
                max_response_bytes: 1,
                timeout,
            };
            let is_handled =
                tunnel.handle_command(&NetworkCommand::Request(request), Timestamp::ZERO);
            assert_eq!(is_handled, session_id != 3);
        }
        for (request_id, session_id, byte_count) in [(0, 1, 1), (0, 1, 0), (1, 1, 2), (2, 2, 1)] {
            let body = Some(vec![0; byte_count]);
            tunnel.handle_message(TunnelMessage {
                session_id,
                request_id,
                is_response: true,
                body,
            });
        }
        tunnel.set_sessions(&[1]);
        let results =
            std::iter::from_fn(|| tunnel.take_event(timeout)).filter_map(|event| match event {
                NetworkEvent::Response { id, result, .. } => {
                    Some((id.0, result.map(|body| body.len())))
                }
                _ => None,
            });
        let expected = [
            (0, Ok(1)),
            (1, Err(RequestError::Malformed)),
            (3, Err(RequestError::Disconnected)),
            (2, Err(RequestError::Timeout)),
        ];
        assert_eq!(Vec::from_iter(results), expected);
    }
}
