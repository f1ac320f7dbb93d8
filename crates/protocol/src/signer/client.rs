//! A node's side of a separate signer: what it knows of the signer's keys, and what it has to send.

use std::collections::VecDeque;
use std::sync::Arc;

use cassowary_types::{
    Decode, Encode, Epoch, Head, PayloadStatus, Root, Slot, Timestamp, ValidatorIndex, get_epoch,
};

use super::wire::*;
use super::{KeyList, NotSigningReason, SignRequest, SignedMessage, SigningStatus, Tunnel};
use crate::chain::Chain;
use crate::readiness::{get_head_justified_epoch, get_source_epoch};
use crate::votes::LocalSigners;

/// What a node's connection to its signer delivers.
#[derive(Clone, Debug)]
pub enum SignerEvent {
    Connected,
    Frame(Vec<u8>),
    Disconnected,
}

/// What a `NodeReport` depends on: the clock's slot, the head, the answer and the quorum.
type ReportInputs = (Slot, Head, Option<Slot>, Option<QuorumReport>);

#[derive(Debug, Default)]
struct Connection {
    /// `None` until the signer has sent its keys and its status.
    status: Option<SigningStatus>,
    quorum_start_slot: Option<Slot>,
    last_report: Option<(ReportInputs, Timestamp)>,
    unsent_messages: Vec<NodeMessage>,
}

#[derive(Debug, Default)]
pub(crate) struct SignerClient {
    /// The clock's slot at the node's answer, or `None` while it waits.
    pub answer_slot: Option<Slot>,
    /// Whether the node is isolated, or has no peer but the signer's other nodes.
    pub is_cut_off: bool,
    quorum: Option<QuorumReport>,
    connection: Option<Connection>,
    /// As last received. It outlasts the connection, so that the node stays in its subnets.
    keys: Option<KeysMessage>,
    /// Those of `keys` that agree with the registry, which also gives the pending ones their indices. A signer forgets
    /// those indices at each start, and a request without them would be the only one that it signs for its slot.
    key_list: Arc<KeyList>,
    /// Whether `key_list` has been computed from any `keys`.
    has_key_list: bool,
    /// The number of `keys` whose index the registry gives to another key.
    mismatch_count: usize,
    /// The number of registered keys with which `keys` was last compared.
    compared_count: Option<usize>,
    /// The signer's keys that have exited, as of the last report.
    exited_count: usize,
    recent_blocks: Vec<(Root, RecentBlock)>,
    signed_messages: VecDeque<SignedMessage>,
    pub tunnel: Tunnel,
}

impl SignerClient {
    pub fn get_key_list(&self) -> &Arc<KeyList> {
        &self.key_list
    }

    /// Returns the registered keys, or `None` until the signer has named its keys.
    pub fn get_staking_indices(&self) -> Option<Arc<[ValidatorIndex]>> {
        self.has_key_list.then(|| self.key_list.indices.clone())
    }

    pub fn has_key(&self, index: ValidatorIndex) -> bool {
        // Every member of a committee is looked up, and most are outside the signer's range.
        let indices = &self.key_list.indices;
        (indices.first()..=indices.last()).contains(&Some(&index))
            && indices.binary_search(&index).is_ok()
    }

    /// Returns whether the signer takes requests.
    pub fn is_attached(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.status.is_some())
    }

    /// See `StatusMessage::quorum_start_slot`.
    pub fn get_quorum_start_slot(&self) -> Option<Slot> {
        self.connection.as_ref()?.quorum_start_slot
    }

    /// Takes the result of the count from `get_quorum_start_slot`.
    pub fn set_quorum_source(&mut self, source_epoch: Option<Epoch>) {
        let quorum = self.get_quorum_start_slot().zip(source_epoch);
        self.quorum =
            quorum.map(|(start_slot, source_epoch)| QuorumReport { start_slot, source_epoch });
    }

    pub fn get_status(&self) -> SigningStatus {
        let (indexed_count, pending_count) =
            self.keys.as_ref().map_or((0, 0), |it| (it.keys.len(), it.pending_keys.len()));
        let known_keys = SigningStatus::new(indexed_count + pending_count);
        match self.connection.as_ref().and_then(|connection| connection.status) {
            None => known_keys.stop_all(NotSigningReason::SignerUnreachable),
            Some(_) if self.answer_slot.is_none() => {
                known_keys.stop_all(NotSigningReason::NodeNotCurrent)
            }
            Some(mut status) => {
                for (count, reason) in [
                    (self.mismatch_count, NotSigningReason::KeyMismatch),
                    (self.exited_count, NotSigningReason::Exited),
                ] {
                    let signing_count =
                        status.validator_count.saturating_sub(status.not_signing_count);
                    status.add_not_signing(count.min(signing_count), reason);
                }
                status
            }
        }
    }

    pub fn handle_event(&mut self, event: SignerEvent) {
        match event {
            SignerEvent::Connected => self.connection = Some(Connection::default()),
            SignerEvent::Disconnected => {
                self.connection = None;
                self.tunnel.set_sessions(&[]);
            }
            SignerEvent::Frame(frame) => match Vec::<SignerMessage>::from_ssz_bytes(&frame) {
                Ok(messages) => messages.into_iter().for_each(|it| self.handle_message(it)),
                Err(error) => tracing::warn!(?error, "the signer has sent an invalid frame"),
            },
        }
    }

    fn handle_message(&mut self, message: SignerMessage) {
        let Some(connection) = &mut self.connection else { return };
        match message {
            SignerMessage::Keys(keys) => (self.keys, self.compared_count) = (Some(keys), None),
            SignerMessage::Status(StatusMessage {
                status_json,
                quorum_start_slot,
                tunnel_session_ids,
            }) => {
                self.tunnel.set_sessions(&tunnel_session_ids);
                connection.status = serde_json::from_slice(&status_json).ok();
                connection.quorum_start_slot = quorum_start_slot;
            }
            SignerMessage::Signed(message) => self.signed_messages.push_back(message),
            SignerMessage::Tunnel(message) => self.tunnel.handle_message(message),
        }
    }

    fn send_message(&mut self, message: NodeMessage) {
        if let Some(connection) = &mut self.connection {
            connection.unsent_messages.push(message);
        }
    }

    pub fn send_request(&mut self, request: SignRequest) {
        self.send_message(NodeMessage::Request(request));
    }

    /// Tells the signer the node's view at `now`, and the verified `messages` of its keys.
    pub fn observe_network(&mut self, messages: LocalSigners, chain: &Chain, now: Timestamp) {
        self.send_report(chain, now);
        self.compare_keys(chain);
        let to_seen = |((slot, message), signers)| SeenSignature { slot, message, signers };
        if !messages.is_empty() {
            self.send_message(NodeMessage::Signatures(messages.into_iter().map(to_seen).collect()));
        }
    }

    /// Drops the keys whose index the registry gives to another key, and looks up the pending ones.
    fn compare_keys(&mut self, chain: &Chain) {
        let registry = chain.get_registry();
        let registered_keys = registry.get_validator_keys();
        if self.compared_count.replace(registered_keys.len()) == Some(registered_keys.len()) {
            return;
        }
        let Some(KeysMessage { keys, mut pending_keys, duplicate_indices }) = self.keys.clone()
        else {
            return;
        };
        let is_registered = |key: &IndexedKey| {
            registry.get_validator_key(key.index.into()) == Some(&key.public_key)
        };
        let mut indices =
            Vec::from_iter(keys.iter().copied().filter(is_registered).map(|it| it.index));
        (self.has_key_list, self.mismatch_count) = (true, keys.len() - indices.len());
        let mut assignments = Vec::new();
        pending_keys.retain(|public_key| {
            let index = registered_keys.find(public_key).and_then(|it| it.try_into().ok());
            assignments.extend(index.map(|index| IndexedKey { index, public_key: *public_key }));
            index.is_none()
        });
        indices.extend(assignments.iter().map(|key| key.index));
        indices.sort_unstable();
        indices.dedup();
        assignments.truncate(MAX_ASSIGNMENT_COUNT);
        if !assignments.is_empty() {
            self.send_message(NodeMessage::Assignments(assignments));
        }
        let key_list = KeyList { indices: indices.into(), pending_keys, duplicate_indices };
        if *self.key_list != key_list {
            self.key_list = Arc::new(key_list);
        }
    }

    fn send_report(&mut self, chain: &Chain, now: Timestamp) {
        let (config, head) = (chain.get_config(), chain.get_head());
        // A node that reports counts against an index, so its first report comes with its assignments.
        let Some(connection) = self.connection.as_mut().filter(|it| it.status.is_some()) else {
            return;
        };
        let slot = config.get_slot_at(now);
        let inputs = (slot, head, self.answer_slot, self.quorum);
        // No slot ends before genesis.
        let is_recent = |time: Timestamp| now.abs_diff(time) < config.get_slot_duration();
        let last_inputs = connection.last_report.filter(|it| is_recent(it.1)).map(|it| it.0);
        if last_inputs == Some(inputs) {
            return;
        }
        connection.last_report = Some((inputs, now));
        if last_inputs.is_none_or(|(last_slot, ..)| last_slot != slot) {
            let (state, indices) = (chain.get_head_state(), self.key_list.indices.iter());
            self.exited_count = indices.filter(|index| state.is_retired(**index)).count();
        }
        self.update_recent_blocks(chain, slot);
        self.send_message(NodeMessage::Report(NodeReport {
            time_ms: now.as_millis() as u64,
            has_answer: self.answer_slot.is_some(),
            schedule_digest: config.schedule.get_digest(get_epoch(slot)),
            last_schedule_digest: config.schedule.get_digest(Epoch::MAX),
            source_epoch: get_source_epoch(chain, slot),
            justified_epoch: get_head_justified_epoch(chain),
            head_slot: head.slot,
            is_head_full: head.payload_status == PayloadStatus::Full,
            has_recent_votes: !self.is_cut_off && self.answer_slot.is_some_and(|it| slot > it + 1),
            recent_blocks: self.recent_blocks.iter().map(|(_, block)| *block).collect(),
            quorum: self.quorum,
        }));
    }

    fn update_recent_blocks(&mut self, chain: &Chain, clock_slot: Slot) {
        let known_blocks = std::mem::take(&mut self.recent_blocks);
        let mut root = chain.get_head().root;
        while let Some(header) = chain.get_block(root).map(|block| block.header)
            && header.slot + RANKED_SLOT_COUNT > clock_slot
        {
            let known_block = known_blocks.iter().find(|it| it.0 == root).copied();
            self.recent_blocks.push(known_block.unwrap_or_else(|| {
                // The store has registered a failed read, for the chain to repair.
                let block = chain.get_store().read_block(root).ok().flatten();
                let bits =
                    block.as_ref().map(|it| &it.message.body.sync_aggregate.sync_committee_bits);
                let seat_count = bits.map_or(0, |bits| bits.num_set_bits() as u16);
                (root, RecentBlock { slot: header.slot, seat_count })
            }));
            root = header.parent_root;
        }
    }

    /// Returns the frame with all messages since the last call.
    pub fn take_frame(&mut self) -> Option<Vec<u8>> {
        for message in self.tunnel.take_messages() {
            self.send_message(NodeMessage::Tunnel(message));
        }
        let messages = std::mem::take(&mut self.connection.as_mut()?.unsent_messages);
        (!messages.is_empty()).then(|| messages.as_ssz_bytes())
    }

    pub fn iter_messages(&self) -> impl Iterator<Item = &SignedMessage> {
        self.signed_messages.iter()
    }

    pub fn take_message(&mut self) -> Option<SignedMessage> {
        self.signed_messages.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::ChainBuilder;
    use cassowary_storage::{ChainStore, MemoryDisk};

    use super::*;

    #[test]
    fn stake_is_unknown_until_the_signer_names_its_keys_and_includes_those_without_an_index() {
        let builder = ChainBuilder::new(1, 64);
        let store =
            ChainStore::open(Arc::new(MemoryDisk::default()), builder.get_config()).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        let chain = Chain::open(builder.get_config().clone(), store).unwrap();
        let get_key = |index| *chain.get_registry().get_validator_key(index).unwrap();
        let keys = KeysMessage {
            keys: vec![IndexedKey { index: 3, public_key: get_key(3) }],
            pending_keys: vec![get_key(7), Default::default()],
            duplicate_indices: Vec::new(),
        };
        let mut client = SignerClient::default();
        for (event, expected) in [
            (SignerEvent::Connected, None),
            (
                SignerEvent::Frame(vec![SignerMessage::Keys(keys)].as_ssz_bytes()),
                Some([3, 7].into()),
            ),
            (SignerEvent::Disconnected, Some([3, 7].into())),
        ] {
            client.handle_event(event);
            client.observe_network(LocalSigners::new(), &chain, Timestamp::ZERO);
            assert_eq!(client.get_staking_indices(), expected);
            assert_eq!(client.has_key(7), expected.is_some(), "a request names the pending key");
        }
    }
}
