//! The state machine of a node's live protocol. A driver repeats: `handle_batch`, `update_head`,
//! `poll`, `update_head`. Before each `update_head` it sends what `take_commands` returns, so that a
//! block or payload is forwarded before `update_head` imports it. After an error it calls
//! `repair`.

mod repair;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cassowary_storage::{ChainStore, KeyStore};
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, Refusal, Service, Topic, Verdict};
use cassowary_types::{Encode, Epoch, NetworkConfig, Slot, Timestamp};

use crate::ProtocolError;
use crate::chain::{Chain, ChainEvent, ChainSnapshot};
use crate::duties::{Duties, SigningPermit, SigningStatus};
use crate::import::{Admission, Context, Importer, Source};
use crate::readiness::Readiness;
use crate::start::check_descent;
use crate::sync::Sync;
use crate::sync::limits::RESPONSE_TARGET_BYTES;
use crate::votes::{Pools, is_batched};

/// The next slot's state is prepared after the slot's votes, and before builders bid on it.
const PRECOMPUTE_TWELFTHS: u32 = 8;

/// A driver polls at least once a slot. After a longer gap than this, and than `MIN_PAUSE`, the
/// process was paused or its clock was set forward, and the node catches up as after a start.
const PAUSE_SLOTS: u32 = 2;
const MIN_PAUSE: Duration = Duration::from_secs(5);

/// Events that share one head update.
const MAX_BATCH_EVENT_COUNT: usize = 256;

const GLOBAL_TOPICS: [Topic; 8] = [
    Topic::Block,
    Topic::Payload,
    Topic::Bid,
    Topic::Aggregate,
    Topic::PtcVote,
    Topic::SyncVote,
    Topic::ProposerSlashing,
    Topic::AttesterSlashing,
];

/// Returns whether `event` can move the head to a new block, which no further event should delay.
fn ends_batch(event: &NetworkEvent) -> bool {
    matches!(
        event,
        NetworkEvent::Gossip { topic: Topic::Block | Topic::PayloadHeader, .. }
            | NetworkEvent::Response { .. }
    )
}

fn get_gossip(event: &NetworkEvent) -> Option<(Topic, &[u8])> {
    match event {
        NetworkEvent::Gossip { topic, body, .. } => Some((*topic, body)),
        _ => None,
    }
}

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
    commands: Vec<NetworkCommand>,
    /// Events of head updates inside `poll`, which the next `update_head` returns.
    events: Vec<ChainEvent>,
    /// Whether the node has caught up and reached its finality floor.
    is_synced: bool,
    precomputed_slot: Slot,
    last_poll_time: Timestamp,
    /// The time of the last call of any kind.
    last_time: Timestamp,
    /// Whether the last `poll` returned early, so that its block is published before its import.
    is_poll_unfinished: bool,
    /// The clock's epoch at the last repair, and the repairs in that epoch.
    recent_repairs: (Epoch, usize),
}

impl Node {
    /// Restores a node from an initialized `store`. With `is_peer_required`, a node that starts
    /// after genesis reports and signs nothing until some peer has answered.
    pub fn open(
        config: NetworkConfig,
        store: ChainStore,
        keys: KeyStore,
        is_peer_required: bool,
        now: Timestamp,
    ) -> Result<Self, ProtocolError> {
        let chain = Chain::open(config.clone(), store)?;
        let mut pools = Pools::new();
        let duties = Duties::new(&chain, &mut pools, keys, now)?;
        let topics = GLOBAL_TOPICS.into_iter().chain(duties.get_subnet_topics(&chain));
        Ok(Self {
            sync: Sync::new(config.clone(), is_peer_required, now),
            config,
            importer: Importer::new(chain, pools),
            duties,
            commands: topics.map(NetworkCommand::Subscribe).collect(),
            events: Vec::new(),
            is_synced: false,
            precomputed_slot: 0,
            last_poll_time: now,
            last_time: now,
            is_poll_unfinished: false,
            recent_repairs: (0, 0),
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

    /// Returns what the node may report, as of the last `update_head`: nothing before it is synced.
    pub fn get_snapshot(&self) -> Option<Arc<ChainSnapshot>> {
        self.is_synced.then(|| self.importer.chain.get_snapshot())
    }

    /// Returns whether the node is current, or why it waits, as of the last `update_head`.
    pub fn get_readiness(&self) -> Readiness {
        if self.is_synced { Readiness::Current } else { Readiness::default() }
    }

    /// Returns how many of the node's validators are not signing, and why.
    pub fn get_signing_status(&self) -> SigningStatus {
        self.duties.get_signing_status()
    }

    /// For test networks: the validators neither propose nor vote in `slots`.
    pub fn set_paused_slots(&mut self, slots: Vec<std::ops::Range<cassowary_types::Slot>>) {
        self.duties.paused_slots = slots;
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

    /// Returns the longest gap between two calls that is not a pause. A snapshot is outdated this
    /// long after the call that preceded it.
    pub fn get_max_call_gap(&self) -> Duration {
        (PAUSE_SLOTS * self.config.get_slot_duration()).max(MIN_PAUSE)
    }

    fn detect_time_jump(&mut self, now: Timestamp) {
        let previous_time = std::mem::replace(&mut self.last_time, now);
        let gap = now.saturating_sub(previous_time.max(self.config.get_slot_start(0)));
        if now < previous_time {
            self.sync.reset_timers();
        } else if gap > self.get_max_call_gap() {
            tracing::warn!(?gap, "the process was paused or the clock jumped; catching up again");
            metrics::counter!("cassowary_node_pauses_total").increment(1);
            self.is_synced = false;
            self.duties.disable();
            self.sync.restart_catch_up(now);
        }
    }

    /// Takes from `events` those that share one head update, and handles them.
    pub fn handle_batch(
        &mut self,
        events: impl Iterator<Item = NetworkEvent>,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        self.detect_time_jump(read_clock());
        let mut votes = Vec::new();
        for event in events.take(MAX_BATCH_EVENT_COUNT) {
            let scheme = self.config.signature_scheme;
            if get_gossip(&event).is_some_and(|(topic, _)| is_batched(scheme, topic)) {
                votes.push(event);
                continue;
            }
            self.handle_votes(std::mem::take(&mut votes), &read_clock)?;
            let is_last = ends_batch(&event);
            self.handle_event(event, read_clock())?;
            // The network's byte limits apply to a response only once it has the command.
            let has_large_response = matches!(
                self.commands.last(),
                Some(NetworkCommand::Respond { result: Ok(body), .. }) if body.len() >= RESPONSE_TARGET_BYTES
            );
            if is_last || has_large_response || self.importer.has_staged_message() {
                break;
            }
        }
        self.handle_votes(votes, &read_clock)
    }

    /// Handles consecutive gossip events of votes, whose signatures are verified as one batch.
    fn handle_votes(
        &mut self,
        votes: Vec<NetworkEvent>,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), ProtocolError> {
        if votes.is_empty() {
            return Ok(());
        }
        let Importer { chain, pools, .. } = &mut self.importer;
        pools.verify_ahead(chain, votes.iter().filter_map(get_gossip), read_clock());
        votes.into_iter().try_for_each(|event| self.handle_event(event, read_clock()))
    }

    pub fn handle_event(
        &mut self,
        event: NetworkEvent,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        self.detect_time_jump(now);
        self.importer.import_staged(&mut self.commands)?;
        let context = &mut Context { now, commands: &mut self.commands };
        match event {
            NetworkEvent::PeerConnected(peer) => self.sync.add_peer(peer),
            NetworkEvent::PeerDisconnected(peer) => self.sync.remove_peer(peer),
            NetworkEvent::Gossip { id, peer, topic, body } => {
                let verdict =
                    match self.importer.admit(topic, body, Source::Gossip(peer), context)? {
                        Admission::Accepted => Verdict::Accept,
                        Admission::Ignored | Admission::Deferred(_) => Verdict::Ignore,
                        Admission::Invalid(reason) => {
                            tracing::warn!(%peer, ?topic, reason, "rejected a gossip message");
                            Verdict::Reject
                        }
                    };
                context.commands.push(NetworkCommand::ReportVerdict { id, verdict });
            }
            NetworkEvent::Request { id, peer, service, body } => {
                let result = match service {
                    Service::Chain => {
                        self.sync.handle_request(peer, &body, &mut self.importer, context)
                    }
                    Service::FinalizedBlocks | Service::History => Err(Refusal::InvalidRequest),
                };
                context.commands.push(NetworkCommand::Respond { id, result });
            }
            NetworkEvent::Response { id, result, .. } => {
                self.sync.handle_response(id, result, &mut self.importer, context)?;
            }
            NetworkEvent::ResponseFinished(_) => {}
        }
        self.import_ready_unless_staged(now)
    }

    /// A staged message goes first. The next `poll` imports the waiting ones.
    fn import_ready_unless_staged(&mut self, now: Timestamp) -> Result<(), ProtocolError> {
        if !self.importer.has_staged_message() {
            self.importer.import_ready(&mut Context { now, commands: &mut self.commands })?;
        }
        Ok(())
    }

    /// Imports a message of a local client or validator, and publishes it if it is accepted. An
    /// accepted payload is durable after the next `update_head`.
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
        self.import_ready_unless_staged(now)?;
        Ok(admission)
    }

    /// Selects the head, and returns what happened since the last call. The events may reach
    /// clients only if `get_snapshot` returns a snapshot.
    pub fn update_head(&mut self) -> Result<Vec<ChainEvent>, ProtocolError> {
        if self.importer.import_staged(&mut self.commands)? && self.is_synced {
            // The next `poll` makes the head block's own finality durable, after the head has been
            // reported. That of an earlier block cannot wait.
            self.events.extend(self.importer.chain.update_head_before_finality()?);
            self.record_finality_floor()?;
        } else {
            self.refresh_head()?;
        }
        Ok(std::mem::take(&mut self.events))
    }

    fn refresh_head(&mut self) -> Result<(), ProtocolError> {
        self.events.extend(self.importer.chain.update_head()?);
        self.record_finality_floor()
    }

    /// Raises the floor to the chain's finality once the node has caught up, which lets it report.
    fn record_finality_floor(&mut self) -> Result<(), ProtocolError> {
        let anchor = self.importer.chain.get_finalized_anchor();
        let keys = self.duties.get_key_store_mut();
        let floor = keys.get_finality_floor();
        if floor.is_some_and(|floor| floor.epoch > anchor.checkpoint.epoch) {
            return Ok(());
        }
        check_descent(anchor, &[floor], |_| None)?;
        if self.sync.is_caught_up() {
            keys.raise_finality_floor(anchor.checkpoint)?;
            self.is_synced = true;
            let current_since_slot = self.config.get_slot_at(self.last_time);
            let start_slot = self.sync.take_slow_clock_flag().then_some(current_since_slot);
            let permit = SigningPermit { start_slot, is_quick_restart: false, current_since_slot };
            self.duties.enable(permit)?;
        }
        Ok(())
    }

    /// Runs the timers, fetches and duties that are due at `now`.
    pub fn poll(&mut self, now: Timestamp) -> Result<(), ProtocolError> {
        self.detect_time_jump(now);
        self.last_poll_time = now;
        self.duties.set_lagging_clock_count(self.sync.get_lagging_clock_count());
        self.is_poll_unfinished = false;
        self.importer.import_staged(&mut self.commands)?;
        self.importer.import_ready(&mut Context { now, commands: &mut self.commands })?;
        loop {
            self.refresh_head()?;
            let Importer { chain, pools, .. } = &mut self.importer;
            let Some(proposal) = self.duties.poll(chain, pools, now, &mut self.commands)? else {
                break;
            };
            let envelope =
                proposal.envelope.map(|envelope| (Topic::Payload, envelope.as_ssz_bytes()));
            for (topic, bytes) in
                [(Topic::Block, proposal.block.as_ssz_bytes())].into_iter().chain(envelope)
            {
                let admission = self.submit(topic, bytes.into(), now)?;
                if admission != Admission::Accepted {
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
        self.sync.poll(&mut self.importer, &mut Context { now, commands: &mut self.commands });

        let next_slot = self.config.get_slot_at(now) + 1;
        if self.precomputed_slot != next_slot && now >= self.get_precompute_time(now) {
            self.precomputed_slot = next_slot;
            self.importer.chain.precompute(next_slot)?;
            self.importer.pools.compact_old_slots(self.config.signature_scheme);
        }
        Ok(())
    }

    fn get_precompute_time(&self, now: Timestamp) -> Timestamp {
        self.config.get_slot_time(self.config.get_slot_at(now), PRECOMPUTE_TWELFTHS)
    }

    /// Returns when to call `poll` if no event comes first.
    pub fn get_next_deadline(&self) -> Timestamp {
        let now = self.last_poll_time;
        if self.is_poll_unfinished {
            return now;
        }
        let precompute_time = Some(self.get_precompute_time(now)).filter(|time| *time > now);
        let deadlines = precompute_time.into_iter().chain(self.sync.get_next_deadline(now));
        deadlines.fold(self.duties.get_next_deadline(&self.importer.pools, now), Timestamp::min)
    }
}
