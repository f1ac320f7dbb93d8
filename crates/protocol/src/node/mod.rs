//! The state machine of a node's live protocol. A driver repeats `Node::run_step`.

mod backlog;
mod batch;
mod repair;
mod rules;
mod step;
mod submissions;
mod subscriptions;
mod vote_queue;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_storage::{ChainStore, KeyStore};
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, Refusal, Service, Topic, Verdict};
use cassowary_types::{Encode, Epoch, NetworkConfig, Slot, Timestamp};

use self::backlog::WriteBacklog;
use self::batch::VoteJob;
pub use self::rules::check_finalized_rules;
use self::rules::{RulesMonitor, discard_blocks_of_other_rules};
pub use self::step::Driver;
use self::subscriptions::Subscriptions;
#[cfg(test)]
pub(crate) use self::subscriptions::compute_subnet_mask;
use self::vote_queue::VoteQueue;
use crate::ProtocolError;
use crate::chain::{Chain, ChainEvent, ChainSnapshot, SyncMode};
use crate::duties::{Duties, SigningStatus};
use crate::import::{Admission, Context, Importer, Source};
use crate::readiness::limits::get_max_call_gap;
use crate::readiness::{Readiness, ReadinessMachine, StartOptions, WaitReason};
use crate::signer::{KeyList, Signer};
use crate::start::check_descent;
use crate::sync::Sync;
use crate::votes::Pools;

/// The next slot's state is prepared after the slot's votes, and before builders bid on it.
const PRECOMPUTE_TWELFTHS: u32 = 8;
/// New finality waits for two disks in turn, and the old one stays right meanwhile.
const FINALITY_WRITE_SLOTS: u32 = 4;

/// The sizes of what peers can make a node hold.
#[derive(Clone, Copy, Debug)]
pub struct ResourceUsage {
    pub pending_message_bytes: usize,
    pub vote_pool_bytes: usize,
    pub cached_state_count: usize,
}

pub struct Node {
    config: NetworkConfig,
    importer: Importer,
    sync: Sync,
    duties: Duties,
    subscriptions: Subscriptions,
    commands: Vec<NetworkCommand>,
    vote_queue: VoteQueue,
    vote_job: VoteJob,
    /// Events of head updates inside `poll`, which the next `update_head` returns.
    events: Vec<ChainEvent>,
    unsynced_payloads: WriteBacklog,
    /// Of the signing record.
    unsynced_records: WriteBacklog,
    /// By epoch.
    pending_finality: WriteBacklog,
    readiness: ReadinessMachine,
    rules: RulesMonitor,
    /// Whether a `Driver` runs the disk jobs. Otherwise each call waits for its own fsyncs.
    has_driver: bool,
    precomputed_slot: Slot,
    last_poll_time: Timestamp,
    last_call_time: Timestamp,
    /// Whether the last `poll` returned early, so that its block is published before its import.
    is_poll_unfinished: bool,
    /// The clock's epoch at the last repair, with the cause of each repair in that epoch.
    recent_repairs: Vec<(Epoch, String)>,
}

impl Node {
    /// Restores a node from an initialized `store`. It reports and signs nothing until it is current.
    pub fn open(
        config: NetworkConfig,
        store: ChainStore,
        keys: KeyStore,
        options: StartOptions,
        now: Timestamp,
    ) -> Result<Self, ProtocolError> {
        check_finalized_rules(&config, &store)?;
        discard_blocks_of_other_rules(&config, &store);
        let mut chain = Chain::open(config.clone(), store)?;
        let floor_epoch = keys.get_finality_floor().map_or(0, |floor| floor.epoch);
        let rules = RulesMonitor::new(&chain, options.trusted_epoch.max(floor_epoch), now)?;
        let mut pools = Pools::new();
        let (readiness, keys) = ReadinessMachine::new(&chain, keys, options, now);
        let mut duties = Duties::new(&chain, &mut pools, keys, now)?;
        if options.has_signer {
            duties.use_separate_signer();
        }
        let (mut subscriptions, mut commands) = (Subscriptions::default(), Vec::new());
        subscriptions.update_topics(&mut chain, pools.get_local_validators(), &mut commands);
        let mut sync = Sync::new(config.clone(), now);
        sync.set_lookahead(!options.skips_lookahead);
        Ok(Self {
            readiness,
            rules,
            sync,
            config,
            importer: Importer::new(chain, pools),
            duties,
            subscriptions,
            commands,
            vote_queue: VoteQueue::default(),
            vote_job: VoteJob::default(),
            events: Vec::new(),
            unsynced_payloads: WriteBacklog::default(),
            unsynced_records: WriteBacklog::default(),
            pending_finality: WriteBacklog::default(),
            has_driver: false,
            precomputed_slot: 0,
            last_poll_time: now,
            last_call_time: now,
            is_poll_unfinished: false,
            recent_repairs: Vec::new(),
        })
    }

    /// Gives access to the chain also before the node has caught up. Clients get `get_snapshot`.
    pub fn get_chain(&self) -> &Chain {
        &self.importer.chain
    }

    /// For the lookups that fill the chain's caches. Messages enter only through `submit`.
    pub fn get_chain_mut(&mut self) -> &mut Chain {
        &mut self.importer.chain
    }

    /// Returns what the node may report, as of the last `update_head`: nothing while it waits.
    pub fn get_snapshot(&self) -> Option<Arc<ChainSnapshot>> {
        let is_trusted = self.rules.is_trusted(self.get_chain());
        (is_trusted && self.readiness.may_report()).then(|| self.importer.chain.get_snapshot())
    }

    /// Returns whether the node is current, or why it waits, as of the last `update_head`.
    pub fn get_readiness(&self) -> Readiness {
        self.rules.limit_readiness(self.get_chain(), &self.readiness)
    }

    /// Returns the last epoch from which, while finality stalled, over half of the stake has voted on the node's
    /// chain. It is `StartOptions::trusted_epoch` of a later start.
    pub fn get_voted_epoch(&self) -> Option<Epoch> {
        self.rules.get_voted_epoch()
    }

    /// Returns whether the chain's finalized checkpoint is known to be no lower than any that the node has reported.
    pub fn may_name_finality(&self) -> bool {
        self.readiness.may_name_finality(self.get_chain())
    }

    /// Returns how many of the node's validators are not signing, and why.
    pub fn get_signing_status(&self) -> SigningStatus {
        self.duties.get_signing_status()
    }

    /// Returns the validators for which the node signs. It is the same `Arc` until they change.
    pub fn get_key_list(&self) -> &Arc<KeyList> {
        self.duties.get_key_list()
    }

    /// See `Duties::get_staking_indices`.
    pub fn get_staking_indices(&self) -> Option<Arc<[cassowary_types::ValidatorIndex]>> {
        self.duties.get_staking_indices()
    }

    /// Sets the slots whose blocks promise the node's share. Until the first call all do, as in release 0.5.3.
    pub fn set_promised_slots(&mut self, slots: std::ops::Range<cassowary_types::Slot>) {
        self.duties.promised_slots = slots;
    }

    /// Returns the signer of the node's own keys, for changes of them.
    pub fn get_signer_mut(&mut self) -> Result<&mut Signer, ProtocolError> {
        Ok(self.duties.get_signer_mut(&self.importer.chain)?)
    }

    /// For test networks: the validators neither propose nor vote in `slots`.
    #[cfg(feature = "testing")]
    pub fn set_paused_slots(&mut self, slots: Vec<std::ops::Range<cassowary_types::Slot>>) {
        self.duties.paused_slots = slots;
    }

    /// See `Duties::allow_duplicate_keys`.
    #[cfg(feature = "testing")]
    pub fn allow_duplicate_keys(&mut self) {
        self.duties.allow_duplicate_keys();
    }

    pub fn take_commands(&mut self) -> Vec<NetworkCommand> {
        std::mem::take(&mut self.commands)
    }

    pub fn get_resource_usage(&self) -> ResourceUsage {
        ResourceUsage {
            pending_message_bytes: self.importer.get_pending_bytes(),
            vote_pool_bytes: self.importer.pools.get_vote_bytes(),
            cached_state_count: self.importer.chain.get_cached_state_count(),
        }
    }

    /// Returns the longest gap between two calls that is not a pause.
    pub fn get_max_call_gap(&self) -> Duration {
        get_max_call_gap(&self.config)
    }

    /// Like `get_snapshot_lifetime`, for `get_signing_status` and a write of the signing record. While only the
    /// data disk stalls, validators sign until they need a source that is not durable.
    pub fn get_signing_lifetime(&self) -> Duration {
        let lifetime = self.get_remaining_lifetime(self.unsynced_records.get_oldest_time());
        match self.duties.may_write_record(self.get_chain(), self.last_call_time) {
            true => lifetime,
            false => lifetime.min(self.get_snapshot_lifetime()),
        }
    }

    /// Returns for how long after the last call clients may get `get_snapshot`. That is
    /// `get_max_call_gap`, less the time for which a payload has waited for the disk, or finality
    /// beyond `FINALITY_WRITE_SLOTS`.
    pub fn get_snapshot_lifetime(&self) -> Duration {
        let limit_duration = self.config.get_slot_duration() * FINALITY_WRITE_SLOTS;
        let finality = self.pending_finality.get_oldest_time().map(|time| time + limit_duration);
        self.get_remaining_lifetime(self.unsynced_payloads.get_oldest_time())
            .min(self.get_remaining_lifetime(finality))
    }

    fn get_remaining_lifetime(&self, outdated_time: Option<Timestamp>) -> Duration {
        let outdated_time = outdated_time.unwrap_or(self.last_call_time);
        self.get_max_call_gap().saturating_sub(self.last_call_time.saturating_sub(outdated_time))
    }

    fn detect_time_jump(&mut self, now: Timestamp) {
        self.last_call_time = now;
        if self.readiness.set_time(&self.importer.chain, self.duties.get_keys(), now) {
            self.sync.reset_timers(now);
        }
    }

    pub fn handle_event(
        &mut self,
        event: NetworkEvent,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        self.detect_time_jump(now);
        self.rules.advance_epoch(&self.importer.chain, now, &mut self.commands);
        self.importer.import_staged(&mut self.commands)?;
        let event = self.readiness.route_event(event, &self.importer.chain, &mut self.commands);
        let Some(event) = event else { return Ok(()) };
        let context = &mut Context { now, commands: &mut self.commands };
        match event {
            NetworkEvent::PeerConnected(peer) => {
                self.vote_queue.accepted_counts.insert(peer, 0);
                self.sync.add_peer(peer, now);
            }
            NetworkEvent::PeerDisconnected(peer) => {
                self.vote_queue.accepted_counts.remove(&peer);
                self.sync.remove_peer(peer, context);
            }
            NetworkEvent::Gossip { id, .. } if self.rules.is_expired() => {
                context
                    .commands
                    .push(NetworkCommand::ReportVerdict { id, verdict: Verdict::Ignore });
            }
            NetworkEvent::Gossip { id, peer, topic, body } => {
                let verdict =
                    match self.importer.admit(topic, body, Source::Gossip(peer), context)? {
                        Admission::Accepted => Verdict::Accept,
                        Admission::Ignored | Admission::Deferred(_) => Verdict::Ignore,
                        Admission::Invalid(reason) => {
                            tracing::warn!(%peer, ?topic, reason, "rejected a gossip message");
                            self.importer.reject_peer(peer);
                            Verdict::Reject
                        }
                    };
                if let Some(count) = self.vote_queue.accepted_counts.get_mut(&peer) {
                    *count += usize::from(verdict == Verdict::Accept);
                }
                if (topic, verdict) == (Topic::Block, Verdict::Accept) {
                    self.sync.establish_peer(peer);
                }
                context.commands.push(NetworkCommand::ReportVerdict { id, verdict });
            }
            NetworkEvent::Request { id, peer, service: Service::Chain, body, .. } => {
                self.sync.handle_request(id, peer, &body, context);
            }
            NetworkEvent::Request { id, .. } => {
                let result = Err(Refusal::InvalidRequest);
                context.commands.push(NetworkCommand::Respond { id, result });
            }
            NetworkEvent::Response { id, peer, result } => {
                let result =
                    if self.rules.is_expired() { Err(Refusal::Busy.into()) } else { result };
                self.sync.handle_response((id, peer), result, &mut self.importer, context)?;
            }
            NetworkEvent::ResponseProgress { id, received_bytes } => {
                self.sync.handle_response_progress(id, received_bytes, now);
            }
            NetworkEvent::LinkLoad(_) | NetworkEvent::PeerShare { .. } => {}
            NetworkEvent::ArrivingPayloads(roots) => self.sync.set_arriving_payloads(roots),
            NetworkEvent::SignedRules(bytes) => {
                self.rules.handle_signed_rules(&self.importer.chain, &bytes, now);
            }
            NetworkEvent::ResponseFinished { id, .. } => self.sync.handle_response_finished(id),
        }
        Ok(())
    }

    /// Imports a message of a local client or validator, and publishes it if it is accepted. An
    /// accepted payload is written by the next `update_head`; see `Chain::get_last_payload_number`.
    pub fn submit(
        &mut self,
        topic: Topic,
        body: Bytes,
        now: Timestamp,
    ) -> Result<Admission, ProtocolError> {
        self.importer.import_staged(&mut self.commands)?;
        let context = &mut Context { now, commands: &mut self.commands };
        let admission = self.importer.admit(topic, body.clone(), Source::Local, context)?;
        if admission == Admission::Accepted {
            context.commands.push(NetworkCommand::Publish { topic, body });
        }
        Ok(admission)
    }

    /// Selects the head, and returns what happened since the last call. The events may reach
    /// clients only if `get_snapshot` returns a snapshot.
    pub fn update_head(&mut self) -> Result<Vec<ChainEvent>, ProtocolError> {
        self.importer.import_staged(&mut self.commands)?;
        self.refresh_head()?;
        Ok(std::mem::take(&mut self.events))
    }

    fn update_chain_head(&mut self) -> Result<(), ProtocolError> {
        let Importer { chain, pools, .. } = &mut self.importer;
        self.events.extend(chain.update_head_with(|chain| pools.restore_votes(chain))?);
        Ok(())
    }

    /// A node that is not current has no head or vote that an fsync could delay, so it waits for each.
    fn update_sync_mode(&mut self) {
        let floor = self.readiness.record.get_finality_floor();
        let floor = floor.filter(|_| self.has_driver && self.readiness.has_answer());
        self.importer.chain.set_sync_mode(
            floor.map_or(SyncMode::Inline, |it| SyncMode::Background { floor_epoch: it.epoch }),
        );
    }

    fn refresh_head(&mut self) -> Result<(), ProtocolError> {
        self.duties.apply_job_results()?;
        self.readiness.record.apply_job_results()?;
        self.update_sync_mode();
        self.update_chain_head()?;
        let was_reporting = self.readiness.may_report();
        self.update_readiness()?;
        if !was_reporting {
            self.importer.chain.discard_lower_finality(&mut self.events);
        }
        // The floor follows the chain store, so that no power loss leaves a floor without its block.
        if let Some((checkpoint, true)) = self.get_chain().get_store().get_pending_finality() {
            self.readiness.record.begin_finality_floor(checkpoint);
        }
        let (chain, keys, now) =
            (&self.importer.chain, self.duties.get_keys(), self.last_call_time);
        let store = chain.get_store();
        let last_number = chain.get_last_payload_number();
        self.unsynced_payloads.update_numbers(store.get_durable_payload_number(), last_number, now);
        // Fork choice can have finalized further epochs behind the one that the store writes.
        let last_epoch =
            store.get_pending_finality().map_or(0, |_| chain.get_pending_finalized().epoch);
        self.pending_finality.update_numbers(chain.get_finalized().epoch, last_epoch, now);
        let last_number = keys.get_covering_write_number();
        self.unsynced_records.update_numbers(keys.get_durable_write_number(), last_number, now);
        Ok(())
    }

    /// Advances readiness. Once the node has its answer, it raises the floor to the chain's finality, and allows
    /// signing.
    fn update_readiness(&mut self) -> Result<(), ProtocolError> {
        let floor = self.readiness.record.get_finality_floor();
        check_descent(self.get_chain().get_finalized_anchor(), &[floor], |_| None)?;
        self.readiness.signer_quorum_slot = self.duties.get_quorum_start_slot();
        self.readiness.has_other_rules = self.rules.find_other_rules(self.get_chain()).is_some();
        let answer = self.readiness.update_phase(
            &mut self.importer,
            self.duties.get_keys(),
            &mut self.sync,
        )?;
        let answer = answer.filter(|_| {
            !self.rules.is_expired() && !self.readiness.awaits_majority(self.get_chain())
        });
        let reason = match self.readiness.get_readiness() {
            Readiness::Waiting { reason, .. } => Some(reason),
            _ => None,
        };
        // Behind its fence, a node can be on a stale chain.
        self.sync
            .set_current(answer.is_some() && !matches!(reason, Some(WaitReason::Fence { .. })));
        self.sync.is_vote_repair_paused = self.readiness.needs_live_votes();
        let chain = &mut self.importer.chain;
        chain.set_has_evidence(answer.is_some() || reason == Some(WaitReason::PeerSearch));
        let Some((permit, evidence)) = answer else {
            self.duties.disable(chain);
            return Ok(());
        };
        let has_passed_genesis = self.last_call_time >= self.config.get_slot_start(0);
        if has_passed_genesis {
            self.readiness.record.begin_passed_genesis();
        }
        self.readiness.record.raise_finality_floor(chain.get_finalized())?;
        self.duties.enable(permit, chain)?;
        self.duties.is_suspended = self.readiness.is_signing_suspended(chain);
        let peers = self.vote_queue.accepted_counts.keys().copied();
        self.duties.set_connectivity(peers, self.readiness.lacks_votes());
        // A time before genesis can be a slow clock's, so it clears no suspicion.
        if has_passed_genesis || evidence.is_accepted {
            self.duties.end_fences(evidence);
        }
        Ok(())
    }

    /// Runs the timers, fetches and duties that are due at `now`.
    pub fn poll(&mut self, now: Timestamp) -> Result<(), ProtocolError> {
        self.detect_time_jump(now);
        self.rules.advance_epoch(&self.importer.chain, now, &mut self.commands);
        self.last_poll_time = now;
        self.is_poll_unfinished = false;
        self.importer.import_staged(&mut self.commands)?;
        self.importer.import_ready(&mut Context { now, commands: &mut self.commands })?;
        self.importer.pools.presence.own_digest =
            self.readiness.renew_digest(self.config.get_slot_at(now));
        loop {
            self.refresh_head()?;
            let Importer { chain, pools, .. } = &mut self.importer;
            let Some(proposal) = self.duties.poll(chain, pools, now, &mut self.commands)? else {
                break;
            };
            let envelope =
                proposal.envelope.map(|envelope| (Topic::Payload, envelope.as_ssz_bytes()));
            for (topic, bytes) in
                [(Topic::Block, cassowary_history::encode_block_message(&proposal.block))]
                    .into_iter()
                    .chain(envelope)
            {
                let admission = self.submit(topic, bytes.into(), now)?;
                // A separate signer also sends the blocks of its other nodes, and repeats them.
                if admission != Admission::Accepted && !self.duties.has_separate_signer() {
                    tracing::error!(
                        ?topic,
                        ?admission,
                        "this node's own proposal was not imported"
                    );
                }
            }
            if self.importer.has_staged_message() {
                self.is_poll_unfinished = true;
                return Ok(());
            }
        }
        let context = &mut Context { now, commands: &mut self.commands };
        self.sync.poll(&mut self.importer, context)?;
        if !self.has_driver {
            self.sync.run_authentication_job();
        }
        let (keys, validators) = (self.duties.get_keys(), &self.duties.get_key_list().indices);
        let requests =
            self.readiness.exchange_presence(&mut self.importer, keys, validators, context);
        let Importer { chain, pools, .. } = &mut self.importer;
        self.duties.sign_presence(requests, chain, pools, now, &mut self.commands)?;
        self.rules.offer_signed_rules(&self.importer.chain, &mut self.commands);

        let next_slot = self.config.get_slot_at(now) + 1;
        if self.precomputed_slot != next_slot && now >= self.get_precompute_time(now) {
            self.precomputed_slot = next_slot;
            self.importer.chain.precompute(next_slot)?;
            let keys = self.duties.get_keys();
            self.readiness.measure_participation(&mut self.importer, keys, &self.sync);
            let Importer { chain, pools, .. } = &mut self.importer;
            self.rules.renew_trust(chain, pools, next_slot - 1);
            pools.compact_old_slots(self.config.signature_scheme);
            pools.operations.refresh(chain, &mut Context { now, commands: &mut self.commands })?;
            self.subscriptions.update_topics(
                chain,
                pools.get_local_validators(),
                &mut self.commands,
            );
        }
        Ok(())
    }

    fn get_precompute_time(&self, now: Timestamp) -> Timestamp {
        self.config.get_slot_time(self.config.get_slot_at(now), PRECOMPUTE_TWELFTHS)
    }

    /// Returns when to call `poll` if no event comes first.
    pub fn get_next_deadline(&self) -> Timestamp {
        let now = self.last_poll_time;
        if self.is_poll_unfinished || self.importer.has_ready_messages() || self.has_ready_votes() {
            return now;
        }
        let precompute_time = Some(self.get_precompute_time(now)).filter(|time| *time > now);
        let deadlines = precompute_time
            .into_iter()
            .chain([self.sync.get_next_deadline(now)])
            .chain(self.readiness.get_next_deadline(&self.importer.chain));
        deadlines.fold(self.duties.get_next_deadline(&self.importer.pools, now), Timestamp::min)
    }
}
