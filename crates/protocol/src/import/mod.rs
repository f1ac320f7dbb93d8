//! The one path by which messages enter the node, whether from gossip, a response, the API or the
//! node's own validators. A message whose dependency is missing waits and triggers a fetch.

mod detached;
mod forwarding;
mod pending;
mod seals;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cassowary_storage::StorageError;
use cassowary_types::p2p::{NetworkCommand, Offense, PeerId, Topic};
use cassowary_types::{
    Decode, DecodeError, PayloadHeader, Root, SignedBeaconBlock, SignedExecutionPayloadEnvelope,
    SignedOperation, Slot, Timestamp,
};

use self::forwarding::Forwarding;
pub use self::pending::MAX_PENDING_BYTES;
use self::pending::{PendingMessage, PendingQueue};
use self::seals::Seals;
use crate::chain::{Chain, IgnoreReason, ImportOutcome, Origin};
use crate::readiness::FutureChain;
use crate::votes::{GossipOutcome, Pools, is_batched};

/// Waiting messages that one `Importer::import_ready` imports. Each can cost a signature check, of
/// 1.2 ms under BLS.
const MAX_READY_MESSAGES_PER_CALL: usize = 64;
/// A block counts as this many of them.
const MESSAGES_PER_BLOCK: usize = 16;
/// Of the blocks that a peer calls finalized and that are not, only the newest have their votes pooled,
/// all in one call. Older votes are outside the vote window.
const MAX_UNPOOLED_BLOCKS: usize = 128;

/// The time of an event, and the commands that handling it yields.
pub struct Context<'a> {
    pub now: Timestamp,
    pub commands: &'a mut Vec<NetworkCommand>,
}

impl Context<'_> {
    pub fn report_peer(&mut self, peer: PeerId, offense: Offense, reason: String) {
        tracing::debug!(%peer, ?offense, reason, "reporting a peer");
        self.commands.push(NetworkCommand::ReportPeer { peer, offense, reason });
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Gossip(PeerId),
    Response(PeerId),
    /// Blocks other than those of the peer's head, which draw on the fork budget.
    ForkResponse(PeerId),
    Local,
}

impl Source {
    fn get_peer(self) -> Option<PeerId> {
        match self {
            Self::Gossip(peer) | Self::Response(peer) | Self::ForkResponse(peer) => Some(peer),
            Self::Local => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependency {
    Block(Root),
    Slot(Slot),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Valid and new.
    Accepted,
    /// Known, or not held although its sender may be honest.
    Ignored,
    Deferred(Dependency),
    /// No honest peer sends it. Holds the cause.
    Invalid(String),
}

impl From<DecodeError> for Admission {
    fn from(error: DecodeError) -> Self {
        Self::Invalid(format!("invalid SSZ: {error:?}"))
    }
}

impl From<GossipOutcome> for Admission {
    fn from(outcome: GossipOutcome) -> Self {
        match outcome {
            GossipOutcome::Accept => Self::Accepted,
            GossipOutcome::Ignore => Self::Ignored,
            GossipOutcome::Reject(cause) => Self::Invalid(cause.into()),
            GossipOutcome::UnknownBlock(root) => Self::Deferred(Dependency::Block(root)),
            GossipOutcome::Future(slot) => Self::Deferred(Dependency::Slot(slot)),
        }
    }
}

impl Admission {
    /// Converts the outcome of importing a block or payload of `slot`.
    fn from_import(outcome: ImportOutcome, slot: Slot) -> Self {
        match outcome {
            ImportOutcome::Imported => Self::Accepted,
            ImportOutcome::Known | ImportOutcome::Ignored(_) => Self::Ignored,
            ImportOutcome::MissingParent(root) => Self::Deferred(Dependency::Block(root)),
            ImportOutcome::Future => Self::Deferred(Dependency::Slot(slot)),
            ImportOutcome::Invalid(reason) => Self::Invalid(reason.to_string()),
        }
    }
}

/// Data that an imported or waiting message depends on.
#[derive(Clone, Copy, Debug)]
pub enum Missing {
    Block {
        root: Root,
        holder: PeerId,
    },
    /// `Chain::iter_missing_payloads` lists it. `sender` has sent the block that builds on it.
    Payload {
        sender: Option<PeerId>,
    },
}

pub struct BlockAdmission {
    pub root: Root,
    pub admission: Admission,
    /// Whether `Importer::endorse_blocks` can lift the limit that refused the block.
    pub needs_endorsement: bool,
}

fn is_over_shared_limit(outcome: &ImportOutcome) -> bool {
    matches!(
        outcome,
        ImportOutcome::Ignored(IgnoreReason::RegenerationBudget | IgnoreReason::SurplusLimit)
    )
}

pub struct Importer {
    pub chain: Chain,
    pub pools: Pools,
    pub future_chain: FutureChain,
    pending: PendingQueue,
    /// The peers that have sent an invalid message in this slot. The network bans them, but may
    /// already have queued thousands of their messages.
    rejected_peers: BTreeSet<PeerId>,
    missing: Vec<Missing>,
    forwarding: Forwarding,
    seals: Seals,
    /// The last imported block. Its votes enter the pools after its head is reported.
    unpooled_block: Option<Arc<SignedBeaconBlock>>,
    /// Imported blocks that a peer calls finalized. Only the votes of those that are still held at
    /// the next other import enter the pools, which would verify each of them again.
    unpooled_roots: Vec<Root>,
    current_slot: Slot,
    /// Whether a driver runs jobs, so that this thread need not verify fetched and released votes.
    pub has_vote_jobs: bool,
    released_votes: Vec<ReleasedVote>,
}

/// A peer's message for which `is_batched` holds, and whose dependency has arrived.
pub type ReleasedVote = (PeerId, (Topic, Bytes), Source);

impl Importer {
    pub fn new(chain: Chain, pools: Pools) -> Self {
        let (future_chain, pending, rejected_peers, missing, forwarding, unpooled_block) =
            Default::default();
        Self {
            chain,
            pools,
            future_chain,
            pending,
            rejected_peers,
            missing,
            forwarding,
            unpooled_block,
            unpooled_roots: Vec::new(),
            seals: Seals::default(),
            current_slot: 0,
            has_vote_jobs: false,
            released_votes: Vec::new(),
        }
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.pending.get_byte_count()
    }

    pub fn get_rejected_peers(&self) -> &BTreeSet<PeerId> {
        &self.rejected_peers
    }

    /// Drops the waiting messages of `peer`, which has sent an invalid one.
    pub fn reject_peer(&mut self, peer: PeerId) {
        self.rejected_peers.insert(peer);
        self.pending.remove_peer(peer);
    }

    pub fn take_missing(&mut self) -> Vec<Missing> {
        std::mem::take(&mut self.missing)
    }

    /// Validates and applies one message. The caller forwards it if it is accepted now;
    /// `import_ready` forwards it if it is accepted later.
    pub fn import(
        &mut self,
        topic: Topic,
        body: Bytes,
        source: Source,
        context: &Context,
    ) -> Result<Admission, StorageError> {
        let admission = match topic {
            Topic::Block => match cassowary_history::decode_block_message(&body) {
                Ok(block) => self.import_block(block.into(), source, false, context)?.admission,
                Err(error) => error.into(),
            },
            Topic::Operation => match SignedOperation::from_ssz_bytes(&body) {
                Ok(operation) => {
                    self.pools.operations.queue_operation(source.get_peer(), operation);
                    Admission::Ignored
                }
                Err(error) => error.into(),
            },
            _ => {
                self.chain.set_read_deferral(source != Source::Local);
                self.pools.is_relayed = matches!(source, Source::Gossip(_));
                let result = self.import_dependent(topic, &body, context.now);
                self.pools.is_relayed = false;
                self.chain.set_read_deferral(false);
                result?
            }
        };
        if let Admission::Deferred(dependency) = admission {
            if let (Dependency::Block(root), Some(holder)) = (dependency, source.get_peer()) {
                match self.chain.needs_read(root) {
                    true => self.chain.begin_prefetch(holder, root),
                    false => self.missing.push(Missing::Block { root, holder }),
                }
            }
            let current_slot = self.chain.get_config().get_slot_at(context.now);
            let message = PendingMessage { topic, body, source, arrival_slot: current_slot };
            self.pending.push(dependency, message, current_slot);
        }
        Ok(admission)
    }

    /// Validates and applies a message that is not a block.
    fn import_dependent(
        &mut self,
        topic: Topic,
        body: &Bytes,
        now: Timestamp,
    ) -> Result<Admission, StorageError> {
        Ok(match topic {
            Topic::Payload => match SignedExecutionPayloadEnvelope::decode_prefix(body) {
                Ok(envelope) => {
                    let outcome = self.chain.import_payloads([body.clone()])?.swap_remove(0);
                    Admission::from_import(outcome, envelope.message.payload.slot)
                }
                Err(error) => error.into(),
            },
            Topic::PayloadHeader => match PayloadHeader::from_ssz_bytes(body) {
                Ok(header) => Admission::from_import(
                    self.chain.verify_payload_header(&header),
                    header.envelope.message.payload.slot,
                ),
                Err(error) => error.into(),
            },
            Topic::Seal | Topic::SealedPayload | Topic::SealKey => {
                self.import_seal_message(topic, body, now).err().unwrap_or(Admission::Accepted)
            }
            _ => self.pools.handle_gossip(&mut self.chain, topic, body, now)?.into(),
        })
    }

    /// Imports a block without queueing it. `has_child` exempts it from the limit of blocks per
    /// proposer and slot, as does a waiting message that names it.
    pub fn import_block(
        &mut self,
        block: Arc<SignedBeaconBlock>,
        source: Source,
        has_child: bool,
        context: &Context,
    ) -> Result<BlockAdmission, StorageError> {
        self.pool_block_votes()?;
        let latest_slot = self.get_latest_block_slot(context.now);
        let origin = match source {
            Source::Gossip(_) => Origin::Gossip,
            Source::ForkResponse(_) => Origin::Fork,
            Source::Response(_) | Source::Local => Origin::Requested,
        };
        let mut import =
            self.chain.import_block_from(block.clone(), latest_slot, (origin, has_child))?;
        if import.outcome == ImportOutcome::Ignored(IgnoreReason::ProposalLimit)
            && self.pending.iter_for_block(import.root).next().is_some()
        {
            import = self.chain.import_block_from(block.clone(), latest_slot, (origin, true))?;
        }
        if let Some(slashing) = import.equivocation {
            self.pools.add_proposer_slashing(&self.chain, *slashing);
        }
        let root = import.root;
        if import.outcome == ImportOutcome::Imported {
            self.unpooled_block = Some(block.clone());
            self.future_chain.record_import(&self.chain, &block);
            self.pending.release_for_block(root);
            if !has_child && self.chain.get_block(root).is_some_and(|block| !block.is_connected) {
                self.missing.push(Missing::Payload { sender: source.get_peer() });
            }
        }
        let (slot, needs_endorsement) = (block.message.slot, is_over_shared_limit(&import.outcome));
        let admission = match (import.outcome, source) {
            (ImportOutcome::Invalid(reason), Source::Gossip(peer))
                if reason.is_found_after_forwarding()
                    && self.forwarding.tolerate_block(peer, slot, root) =>
            {
                tracing::debug!(%peer, %reason, "a relayed block fails the state transition");
                Admission::Ignored
            }
            (outcome, _) => Admission::from_import(outcome, slot),
        };
        Ok(BlockAdmission { root, admission, needs_endorsement })
    }

    /// Returns whether the votes in `blocks`, and those that `peer` has sent for them, endorse the first.
    pub fn endorse_blocks(
        &mut self,
        blocks: &[Arc<SignedBeaconBlock>],
        peer: PeerId,
    ) -> Result<bool, StorageError> {
        let list_waiting_votes = |root| {
            (self.pending.iter_for_block(root))
                .filter(|it| it.topic == Topic::Aggregate && it.source.get_peer() == Some(peer))
                .filter_map(|it| Decode::from_ssz_bytes(&it.body).ok())
                .collect()
        };
        Ok(self.chain.endorse_blocks(blocks, list_waiting_votes)? > 0)
    }

    /// Records when the block that has just been imported arrived.
    fn record_block_arrival(&mut self, source: Source, arrival_slot: Slot) {
        if let (Source::Gossip(_), Some(block)) = (source, &self.unpooled_block) {
            self.future_chain.record_arrival(&self.chain, block, arrival_slot);
        }
    }

    /// Returns the highest slot whose block is due at `now`.
    pub fn get_latest_block_slot(&self, now: Timestamp) -> Slot {
        let config = self.chain.get_config();
        config.get_slot_at(now + config.get_clock_tolerance())
    }

    fn pool_block_votes(&mut self) -> Result<(), StorageError> {
        let Some(last_block) = self.unpooled_block.take() else { return Ok(()) };
        for root in std::mem::take(&mut self.unpooled_roots) {
            if self.chain.has_block(root) {
                let block = self.chain.get_store().read_required_record(root)?.block;
                self.pools.handle_block(&mut self.chain, &block)?;
            }
        }
        self.pools.handle_block(&mut self.chain, &last_block)
    }

    /// Postpones pooling the votes of the block `root`, if it has just been imported.
    pub fn expect_finality(&mut self, root: Root) {
        let pruned_count =
            self.unpooled_roots.iter().take_while(|it| !self.chain.has_block(**it)).count();
        let excess_count = (self.unpooled_roots.len() + 1).saturating_sub(MAX_UNPOOLED_BLOCKS);
        self.unpooled_roots.drain(..pruned_count.max(excess_count));
        self.unpooled_roots.extend(self.unpooled_block.take().map(|_| root));
    }

    /// Returns whether `import_ready` has work without a further event or slot.
    pub fn has_ready_messages(&self) -> bool {
        self.pending.iter_ready().next().is_some()
            || self.pools.operations.has_ready_operations()
            || self.chain.get_store().has_ready_detached_records(self.current_slot)
    }

    /// Imports a bounded number of the waiting messages whose block has arrived or whose slot has
    /// started. Call it once in each turn of the head thread.
    pub fn import_ready(&mut self, context: &mut Context) -> Result<(), StorageError> {
        let current_slot = self.chain.get_config().get_slot_at(context.now);
        if std::mem::replace(&mut self.current_slot, current_slot) != current_slot {
            self.seals.advance_to(current_slot);
            self.pending.advance_to(current_slot);
            self.rejected_peers.clear();
        }
        for (holder, root) in self.chain.take_prefetched_roots()? {
            if !self.chain.has_block(root) {
                self.missing.push(Missing::Block { root, holder });
            }
            self.pending.release_for_block(root);
        }
        self.import_detached(context)?;
        let (mut allowance, mut needs_batch) = (MAX_READY_MESSAGES_PER_CALL, true);
        while allowance > 0 {
            if needs_batch && !self.has_vote_jobs {
                let messages = self.pending.iter_ready().take(allowance);
                let messages = messages.map(|message| (message.topic, &message.body[..]));
                self.pools.verify_ahead(&mut self.chain, messages, context.now);
            }
            let Some(PendingMessage { topic, body, source, arrival_slot }) =
                self.pending.pop_ready()
            else {
                break;
            };
            if let Some(peer) = source.get_peer().filter(|_| self.has_vote_jobs)
                && is_batched(self.chain.get_config().signature_scheme, topic)
            {
                self.released_votes.push((peer, (topic, body), source));
                continue;
            }
            // A block makes further votes ready.
            needs_batch = topic == Topic::Block;
            allowance = allowance.saturating_sub(if needs_batch { MESSAGES_PER_BLOCK } else { 1 });
            if self.import_released(topic, body, source, context)? && topic == Topic::Block {
                self.record_block_arrival(source, arrival_slot);
            }
        }
        self.pools.operations.poll(&self.chain, context)?;
        self.pool_block_votes()
    }

    /// Returns the votes that `import_ready` has left for a job.
    pub fn take_released_votes(&mut self) -> Vec<ReleasedVote> {
        std::mem::take(&mut self.released_votes)
    }

    /// Imports a message that has waited, and returns whether it was published.
    pub fn import_released(
        &mut self,
        topic: Topic,
        body: Bytes,
        source: Source,
        context: &mut Context,
    ) -> Result<bool, StorageError> {
        match (self.import(topic, body.clone(), source, context)?, source.get_peer()) {
            (Admission::Accepted, _) if !matches!(source, Source::Response(_)) => {
                context.commands.push(NetworkCommand::Publish { topic, body });
                return Ok(true);
            }
            (Admission::Invalid(reason), Some(peer)) => {
                self.reject_peer(peer);
                context.report_peer(peer, Offense::InvalidData, reason);
            }
            _ => {}
        }
        Ok(false)
    }
}
