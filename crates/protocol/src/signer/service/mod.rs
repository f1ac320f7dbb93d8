//! A signer that serves several nodes, without sockets or a clock. A driver passes it the sessions' events,
//! calls `poll` after them, after each disk job and at `get_next_deadline`, and then takes the job and the frames.

mod permit;
mod requests;
mod sessions;
#[cfg(test)]
mod tests;
mod tunnels;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use cassowary_storage::{DiskJob, KeyStore, StorageError};
use cassowary_types::{
    Decode, DecodeError, Encode, Epoch, NetworkConfig, PublicKey, Slot, Timestamp,
};

use self::permit::PermitState;
use self::requests::Requests;
pub use self::sessions::SessionId;
use self::sessions::{Session, Voters, count_nodes};
use super::signing::has_possible_epochs;
use super::wire::*;
use super::{KeyList, NotSigningReason, Signer, SigningStatus};
use crate::readiness::limits::MAX_CLOCK_LEAD_SLOTS;
use crate::votes::{DutyMessage, LocalSigners};

/// The newest messages of the keys that are remembered for each node, until other nodes confirm them.
const MAX_SEEN_MESSAGE_COUNT: usize = 256;

/// What the signer knows of one connected node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionStatus {
    pub session_id: SessionId,
    /// Whether the node has its answer, and agrees with the signer's clock and rules.
    pub is_current: bool,
    pub head_slot: Slot,
    /// Whether the node's `upgrades.toml` equals the signer's, also in its future upgrades.
    pub has_same_schedule: bool,
}

#[derive(Debug)]
pub struct SignerService {
    config: NetworkConfig,
    signer: Signer,
    token_count: usize,
    sessions: BTreeMap<SessionId, Session>,
    permit_state: PermitState,
    requests: Requests,
    /// The keys that `Session::has_key_list` refers to.
    sent_key_list: Arc<KeyList>,
    clock_slot: Slot,
    /// The source for which the status holds.
    status_source_epoch: Epoch,
    /// Whether the sessions' `assignments` have to be counted.
    has_new_assignments: bool,
}

impl SignerService {
    /// With a `token_count` above 1, each token stands for one node. Otherwise each session does.
    pub fn new(config: NetworkConfig, keys: KeyStore, token_count: usize, now: Timestamp) -> Self {
        let KeyStore { node, validators, .. } = keys;
        let permit_state = PermitState::new(&config, node, &validators, now);
        let mut signer = Signer::new(config.clone(), validators, now);
        // The record lacks the previous process's last sync vote.
        signer.ignore_signatures_until(config.get_slot_at(now));
        Self {
            sent_key_list: signer.get_key_list().clone(),
            clock_slot: config.get_slot_at(now),
            config,
            signer,
            token_count,
            sessions: BTreeMap::new(),
            permit_state,
            requests: Requests::default(),
            status_source_epoch: 0,
            has_new_assignments: false,
        }
    }

    pub fn get_signer(&self) -> &Signer {
        &self.signer
    }

    pub fn get_status(&self) -> SigningStatus {
        match self.permit_state.is_clock_disputed {
            true => self.signer.get_status().stop_all(NotSigningReason::SignerClock),
            false => self.signer.get_status(),
        }
    }

    /// For changes of the keys. The next `poll` tells the nodes.
    pub fn get_signer_mut(&mut self) -> &mut Signer {
        &mut self.signer
    }

    /// Returns the status of the nodes that have sent a report recently.
    pub fn list_sessions(&self, now: Timestamp) -> Vec<SessionStatus> {
        let config = &self.config;
        let sessions = self.sessions.iter().filter(|(_, session)| session.is_live(config, now));
        let get_status = |(session_id, session): (&SessionId, &Session)| SessionStatus {
            session_id: *session_id,
            is_current: session.report.has_answer && session.find_mismatch(config).is_none(),
            head_slot: session.report.head_slot,
            has_same_schedule: session.report.last_schedule_digest
                == config.schedule.get_digest(Epoch::MAX),
        };
        sessions.map(get_status).collect()
    }

    /// Adds a node that has proven the token `token_index`.
    pub fn add_session(&mut self, session_id: SessionId, token_index: usize) {
        let identity = if self.token_count > 1 { token_index as u64 } else { session_id };
        self.sessions.insert(session_id, Session { identity, ..Session::default() });
    }

    pub fn remove_session(&mut self, session_id: SessionId) {
        self.sessions.remove(&session_id);
        self.requests.remove_session(session_id);
    }

    /// After an error, the caller closes the session.
    pub fn handle_frame(
        &mut self,
        session_id: SessionId,
        frame: &[u8],
        now: Timestamp,
    ) -> Result<(), DecodeError> {
        self.set_time(now);
        for message in Vec::<NodeMessage>::from_ssz_bytes(frame)? {
            let Some(session) = self.sessions.get_mut(&session_id) else { break };
            match message {
                NodeMessage::Report(mut report) => {
                    report.recent_blocks.truncate(2 * RANKED_SLOT_COUNT as usize);
                    report.recent_blocks.shrink_to_fit();
                    let is_reconnected =
                        report.has_recent_votes && !session.report.has_recent_votes;
                    (session.report, session.report_time) = (report, Some(now));
                    // The nodes that are still cut off cannot confirm what this one has just received.
                    if is_reconnected {
                        let seen =
                            session.seen_signers.iter().map(|(&(slot, message), signers)| {
                                SeenSignature {
                                    slot,
                                    message,
                                    signers: signers.iter().copied().collect(),
                                }
                            });
                        let seen = seen.collect();
                        self.observe_signatures(session_id, seen, now);
                    }
                }
                NodeMessage::Request(request) => self.add_request(session_id, request, now),
                NodeMessage::Tunnel(message) => self.forward_message(session_id, message, now),
                NodeMessage::Signatures(seen) => self.observe_signatures(session_id, seen, now),
                NodeMessage::Assignments(keys) => {
                    let pending_keys =
                        HashSet::<&PublicKey>::from_iter(&self.sent_key_list.pending_keys);
                    let keys =
                        keys.into_iter().filter(|key| pending_keys.contains(&key.public_key));
                    session.assignments = keys.map(|key| (key.public_key, key.index)).collect();
                    self.has_new_assignments = true;
                }
            }
        }
        Ok(())
    }

    /// Passes on the signatures that half of the connected nodes have seen. A false one would stop its key.
    fn observe_signatures(
        &mut self,
        session_id: SessionId,
        seen: Vec<SeenSignature>,
        now: Timestamp,
    ) {
        let last_slot = self.config.get_slot_at(now) + MAX_CLOCK_LEAD_SLOTS;
        let mut confirmed = LocalSigners::new();
        for SeenSignature { slot, message, mut signers } in
            seen.into_iter().rev().take(MAX_SEEN_MESSAGE_COUNT)
        {
            let is_possible = match &message {
                DutyMessage::Vote(data) => data.slot == slot && has_possible_epochs(data),
                _ => true,
            };
            let session = self.sessions.get_mut(&session_id);
            let Some(session) = session.filter(|_| is_possible && slot <= last_slot) else {
                continue;
            };
            signers.retain(|index| self.signer.keys.get_secret_key(*index).is_some());
            let key = (slot, message);
            session.seen_signers.entry(key).or_default().extend(&signers);
            if session.seen_signers.len() > MAX_SEEN_MESSAGE_COUNT {
                session.seen_signers.pop_first();
            }
            let voters = Voters::select(&self.sessions, &self.config, now).select_connected();
            signers.retain(|index| {
                voters.is_confirmed(|it| {
                    it.seen_signers.get(&key).is_some_and(|it| it.contains(index))
                })
            });
            confirmed.insert(key, signers);
        }
        if now >= self.permit_state.get_settle_time(&self.config) {
            self.signer.observe_signatures(confirmed);
        }
    }

    /// Gives each pending key the index that over half of the nodes that know one name. A false one would stay
    /// until a restart.
    fn assign_indices(&mut self, now: Timestamp) {
        let voters = Voters::select(&self.sessions, &self.config, now);
        let node_count = count_nodes(voters.iter_sessions());
        self.signer.assign_indices(|key| {
            let indices =
                || voters.iter_sessions().map(|it| (it, it.assignments.get(key).copied()));
            indices().filter_map(|(_, index)| index).find(|index| {
                let sessions = indices().filter(|it| it.1 == Some(*index)).map(|it| it.0);
                2 * count_nodes(sessions) > node_count
            })
        });
    }

    /// Fails only if the record or its marker cannot be written.
    pub fn poll(&mut self, now: Timestamp) -> Result<(), StorageError> {
        self.set_time(now);
        let slot = self.config.get_slot_at(now);
        if std::mem::replace(&mut self.clock_slot, slot) != slot {
            self.sessions.values_mut().for_each(Session::begin_slot);
            self.update_lagging_nodes(now);
            self.has_new_assignments = true;
        }
        self.signer.apply_job_results()?;
        if now >= self.permit_state.get_settle_time(&self.config)
            && std::mem::take(&mut self.has_new_assignments)
        {
            self.assign_indices(now);
        }
        self.update_permit(now)?;
        self.signer.advance_to_slot(slot);
        self.handle_requests(now);
        self.broadcast_messages(now);
        self.send_key_list();
        self.send_status(now);
        Ok(())
    }

    fn send_key_list(&mut self) {
        if !Arc::ptr_eq(&self.sent_key_list, self.signer.get_key_list()) {
            self.sent_key_list = self.signer.get_key_list().clone();
            self.sessions.values_mut().for_each(|session| session.has_key_list = false);
        }
        for session in self.sessions.values_mut().filter(|session| !session.has_key_list) {
            let keys = self.signer.keys.iter_indexed_keys();
            session.unsent_messages.push(SignerMessage::Keys(KeysMessage {
                keys: keys.map(|(index, public_key)| IndexedKey { index, public_key }).collect(),
                pending_keys: self.sent_key_list.pending_keys.clone(),
                duplicate_indices: self.sent_key_list.duplicate_indices.clone(),
            }));
            session.has_key_list = true;
        }
    }

    fn send_status(&mut self, now: Timestamp) {
        let (config, slot) = (&self.config, self.clock_slot);
        let voters = Voters::select(&self.sessions, config, now);
        let source_epoch = voters.find_source_epoch(config, slot);
        let last_source_epoch = std::mem::replace(&mut self.status_source_epoch, source_epoch);
        if self.signer.is_status_outdated(slot) || last_source_epoch != source_epoch {
            self.signer.update_status(slot, source_epoch, std::iter::empty());
        }
        let (status, quorum_start_slot) = (self.get_status(), self.get_quorum_start_slot());
        let tunnels = Vec::from_iter(self.sessions.values().map(|it| self.list_tunnels(it, now)));
        for (session, tunnel_session_ids) in self.sessions.values_mut().zip(tunnels) {
            let status = session.find_mismatch(config).map_or(status, |it| status.stop_all(it));
            let status_json = serde_json::to_vec(&status).expect("a status has no map");
            let message = StatusMessage { status_json, quorum_start_slot, tunnel_session_ids };
            let is_sent = session.last_status.as_ref().is_some_and(|(last_message, time)| {
                *last_message == message && now.abs_diff(*time) < config.get_slot_duration()
            });
            if !is_sent {
                session.last_status = Some((message.clone(), now));
                session.unsent_messages.push(SignerMessage::Status(message));
            }
        }
    }

    /// Returns the job that writes the changed record.
    pub fn take_job(&mut self) -> Option<DiskJob> {
        self.signer.take_job()
    }

    /// Returns the frame of each session with messages since the last call.
    pub fn take_frames(&mut self) -> Vec<(SessionId, Vec<u8>)> {
        let sessions = self.sessions.iter_mut().filter(|(_, it)| !it.unsent_messages.is_empty());
        sessions
            .map(|(id, it)| (*id, std::mem::take(&mut it.unsent_messages).as_ssz_bytes()))
            .collect()
    }

    /// Returns when to call `poll` if no event comes first, given a `poll` at `now`. It is at most a slot away.
    pub fn get_next_deadline(&self, now: Timestamp) -> Timestamp {
        let config = &self.config;
        let next_slot_start = config.get_slot_start(config.get_slot_at(now) + 1);
        (self.iter_request_deadlines())
            .chain([next_slot_start, self.permit_state.get_settle_time(config)])
            .filter(|time| *time > now)
            .fold(now + config.get_slot_duration(), Timestamp::min)
    }
}
