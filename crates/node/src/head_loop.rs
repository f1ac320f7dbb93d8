//! Drives the protocol state machine with network events, API queries, disk jobs and timers.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use cassowary_api::keymanager::SignerTask;
use cassowary_api::schema::BidParent;
use cassowary_api::{ChainStatus, EventSender, ForkChoiceDump, NodeEvent, Query};
use cassowary_network::{Channel, DeadlineTimer, DeferrableWaker, defer_wakeups};
use cassowary_protocol::duties::get_bid_parents;
use cassowary_protocol::signer::SignerEvent;
use cassowary_protocol::{Admission, ChainEvent, Driver, Node, ProtocolError};
use cassowary_storage::DiskJob;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, Topic};
use cassowary_types::{Timestamp, read_system_time};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, oneshot};

use crate::gossip_events::GossipEvents;
use crate::history::HistoryHandle;
use crate::memory::{request_heap_trim, resize_memory_budget};
use crate::priority::{VERIFICATION_NICENESS, create_priority_hook};
use crate::signer::SignerLink;
use crate::{Clock, NodeError};

/// Timers run on the monotonic clock, so the loop also wakes to notice a changed system clock.
const MAX_SLEEP: Duration = Duration::from_secs(1);
const EXPIRY_RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
const TIMER_TOLERANCE: Duration = Duration::from_micros(500);

pub struct HeadLoop {
    pub node: Node,
    pub clock: Clock,
    pub channels: HeadChannels,
    pub query_receiver: mpsc::Receiver<Query>,
    /// Of the Keymanager API.
    pub signer_tasks: mpsc::Receiver<SignerTask>,
}

/// Connects the node to the network, history and API threads.
pub struct HeadChannels {
    network: Channel,
    pub signer: Option<SignerLink>,
    /// Like `received_event`.
    received_signer_event: Option<SignerEvent>,
    history: HistoryHandle,
    chain_status: Arc<ArcSwap<ChainStatus>>,
    event_sender: EventSender,
    gossip_events: GossipEvents,
    /// The system time before the last step, from which the published snapshot expires.
    step_time: Timestamp,
    /// The event that ended the last wait.
    received_event: Option<NetworkEvent>,
    /// The commands of one step that did not fit into the channel.
    unsent_commands: VecDeque<NetworkCommand>,
    disk_job_ended: Arc<Notify>,
    verification_pool: Handle,
    /// The replies that confirm a stored payload, each with the record number that must be durable.
    /// The API's limit on concurrent submissions bounds them.
    payload_replies: Vec<(u64, oneshot::Sender<Result<(), String>>)>,
}

impl HeadChannels {
    pub fn new(
        network: Channel,
        history: HistoryHandle,
        chain_status: Arc<ArcSwap<ChainStatus>>,
        event_sender: EventSender,
    ) -> std::io::Result<Self> {
        let (step_time, received_event, unsent_commands) = Default::default();
        Ok(Self {
            network,
            signer: None,
            received_signer_event: None,
            history,
            chain_status,
            event_sender,
            gossip_events: GossipEvents::default(),
            step_time,
            received_event,
            unsent_commands,
            disk_job_ended: Arc::default(),
            verification_pool: start_verification_pool()?,
            payload_replies: Vec::new(),
        })
    }

    fn spawn_job(&self, pool: &Handle, job: DiskJob) {
        let disk_job_ended = self.disk_job_ended.clone();
        pool.spawn_blocking(move || {
            job.run();
            disk_job_ended.notify_one();
        });
    }

    async fn send_remaining_commands(&mut self) -> Result<(), NodeError> {
        for command in self.unsent_commands.drain(..) {
            self.network.commands.send(command).await.map_err(|_| NodeError::NetworkStopped)?;
        }
        Ok(())
    }
}

/// Returns a runtime whose blocking threads start on demand, at a lower priority, until the process ends.
fn start_verification_pool() -> std::io::Result<Handle> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .thread_name("verification")
        .on_thread_start(create_priority_hook(VERIFICATION_NICENESS))
        .build()?;
    // A runtime cannot be dropped inside another one.
    Ok(std::mem::ManuallyDrop::new(runtime).handle().clone())
}

fn describe_refusal(admission: Admission) -> Result<(), String> {
    match admission {
        Admission::Invalid(cause) => Err(cause),
        _ => Ok(()),
    }
}

impl HeadLoop {
    pub async fn run(mut self) -> Result<(), NodeError> {
        loop {
            let Err(error) = self.run_until_error().await;
            let NodeError::Protocol(error) = error else { return Err(error) };
            // The repair can take seconds, during which the API must report no head.
            let stored_finalized = self.channels.chain_status.load().stored_finalized;
            let validator_count = self.node.get_signing_status().validator_count;
            let status = ChainStatus::create_waiting(stored_finalized, validator_count);
            let key_list = self.node.get_key_list().clone();
            self.channels.chain_status.store(Arc::new(ChainStatus { key_list, ..status }));
            self.channels.event_sender.set_current(false);
            self.node = self.node.repair(error, (self.clock)())?;
        }
    }

    async fn run_until_error(&mut self) -> Result<Infallible, NodeError> {
        let (mut timer, mut deadline) = (DeadlineTimer::new()?, Instant::now());
        let event_waker = DeferrableWaker::default();
        loop {
            // The time is read first: the step detects an earlier pause, and a later one passes it.
            self.channels.step_time = read_system_time();
            self.node.set_promised_slots(self.channels.history.get_promised_slots());
            self.node.run_step(&mut self.channels, &*self.clock)?;
            self.channels.history.set_validators_changing(false);
            self.channels.send_remaining_commands().await?;

            let delay = self.node.get_next_deadline().saturating_sub((self.clock)()).min(MAX_SLEEP);
            // Most events leave the deadline as it is, but for the jitter between the two clocks.
            let remaining = deadline.saturating_duration_since(Instant::now());
            if remaining.is_zero() || remaining.abs_diff(delay) > TIMER_TOLERANCE {
                deadline = Instant::now() + delay;
            }
            tokio::select! {
                event = poll_fn(|context| {
                    self.channels.network.events.poll_recv(&mut event_waker.wrap_context(context))
                }) => {
                    self.channels.received_event = Some(event.ok_or(NodeError::NetworkStopped)?);
                }
                Some(event) = async { self.channels.signer.as_mut()?.events.recv().await } => {
                    self.channels.received_signer_event = Some(event);
                }
                () = self.channels.disk_job_ended.notified() => {}
                Some(query) = self.query_receiver.recv() => self.handle_query(query).await?,
                Some(task) = self.signer_tasks.recv() => {
                    // The task answers its client before the next step reports the keys.
                    self.channels.history.set_validators_changing(true);
                    task(self.node.get_signer_mut()?, (self.clock)()).map_err(ProtocolError::from)?;
                }
                result = poll_fn(|context| timer.poll_deadline(context, deadline)),
                    if !delay.is_zero() => result?,
                // An expired timer would not let the runtime poll the other sources.
                () = tokio::task::yield_now(), if delay.is_zero() => {}
            }
        }
    }

    /// A reply fails only if the client has left.
    async fn handle_query(&mut self, query: Query) -> Result<(), NodeError> {
        let now = (self.clock)();
        match query {
            // The node stopped being current while the query was queued.
            Query::ForkChoice { .. } | Query::BidParents { .. }
                if self.node.get_snapshot().is_none() => {}
            Query::ForkChoice { reply } => {
                let dump = ForkChoiceDump::from_chain(self.node.get_chain_mut());
                _ = reply.send(dump.map_err(ProtocolError::from)?);
            }
            Query::BidParents { slot, reply } => {
                let parents = get_bid_parents(self.node.get_chain_mut(), slot)
                    .map_err(ProtocolError::from)?
                    .into_iter();
                let parents = parents.map(|parent| BidParent {
                    parent_block_root: parent.parent_block_root,
                    parent_payload_hash: parent.parent_payload_hash,
                });
                _ = reply.send(parents.collect());
            }
            Query::SubmitBid { body, reply } => {
                _ = reply.send(describe_refusal(self.node.submit(Topic::Bid, body, now)?));
            }
            Query::SubmitOperation { operation, schedule_digest, reply } => {
                _ = reply.send(self.node.submit_operation(operation, schedule_digest, now));
            }
            Query::ListPools { reply } => _ = reply.send(self.node.list_pools()),
            Query::SubmitSlashing { topic, body, reply } => {
                _ = reply.send(self.node.submit_slashing(topic, body, now)?);
            }
            Query::SubmitPayload { topic, body, reply } => {
                let admission = self.node.submit(topic, body, now)?;
                self.node.flush_outputs(&mut self.channels)?;
                match describe_refusal(admission) {
                    Ok(()) => {
                        let number = self.node.get_chain().get_last_payload_number();
                        self.channels.payload_replies.push((number, reply));
                    }
                    refusal => _ = reply.send(refusal),
                }
            }
        }
        Ok(())
    }
}

impl Driver for HeadChannels {
    type Error = NodeError;

    fn take_event(&mut self) -> Option<NetworkEvent> {
        let event = self.received_event.take().or_else(|| self.network.events.try_recv().ok());
        event.inspect(|event| self.gossip_events.observe_event(event))
    }

    fn send_commands(&mut self, _: &Node, commands: Vec<NetworkCommand>) -> Result<(), NodeError> {
        for command in commands {
            if let Some(event) = self.gossip_events.observe_command(&command) {
                self.event_sender.send_event(event, read_system_time());
            }
            self.unsent_commands.push_back(command);
        }
        defer_wakeups(|| {
            while let Ok(permit) = self.network.commands.try_reserve()
                && let Some(command) = self.unsent_commands.pop_front()
            {
                permit.send(command);
            }
        });
        Ok(())
    }

    fn take_signer_event(&mut self) -> Option<SignerEvent> {
        self.received_signer_event.take().or_else(|| self.signer.as_mut()?.events.try_recv().ok())
    }

    fn send_to_signer(&mut self, frame: Vec<u8>) {
        if let Some(signer) = &self.signer {
            signer.send_frame(frame);
        }
    }

    fn start_disk_job(&mut self, job: DiskJob) {
        self.spawn_job(&Handle::current(), job);
    }

    fn start_verification_job(&mut self, job: DiskJob) {
        self.spawn_job(&self.verification_pool, job);
    }

    fn report_head(&mut self, node: &Node, events: Vec<ChainEvent>) -> Result<(), NodeError> {
        // Before the status lists new keys.
        self.history.set_validators(node.get_staking_indices());
        let snapshot = node.get_snapshot();
        let is_synced = snapshot.is_some();
        let stored_finalized = Some(node.get_chain().get_finalized());
        let (may_name_finality, voted_epoch) = (node.may_name_finality(), node.get_voted_epoch());
        let published = self.chain_status.load_full();
        let expiry_time = self.step_time + node.get_snapshot_lifetime();
        let readiness = node.get_readiness();
        let signing = node.get_signing_status();
        let signing_expiry_time = self.step_time + node.get_signing_lifetime();
        let head_slot = node.get_chain().get_head().slot;
        let sync_progress = published.sync_progress.with_head_slot(head_slot, self.step_time);
        let is_published = published.stored_finalized == stored_finalized
            && (published.may_name_finality, published.voted_epoch)
                == (may_name_finality, voted_epoch)
            && published.sync_progress == sync_progress
            && published.readiness == readiness
            && published.signing == signing
            && Arc::ptr_eq(&published.key_list, node.get_key_list())
            && published.signing_expiry_time.abs_diff(signing_expiry_time)
                < EXPIRY_RENEWAL_INTERVAL
            && published.expiry_time.abs_diff(expiry_time) < EXPIRY_RENEWAL_INTERVAL
            && published.snapshot.as_ref().map(Arc::as_ptr) == snapshot.as_ref().map(Arc::as_ptr);
        if !Arc::ptr_eq(&published.key_list, node.get_key_list()) {
            let state = &node.get_chain().get_finalized_anchor().state;
            resize_memory_budget(state.get_validator_count(), node.get_key_list());
        }
        if !is_published {
            self.chain_status.store(Arc::new(ChainStatus {
                snapshot,
                expiry_time,
                stored_finalized,
                may_name_finality,
                voted_epoch,
                readiness,
                sync_progress,
                signing,
                key_list: node.get_key_list().clone(),
                signing_expiry_time,
            }));
        }
        self.event_sender.set_current(is_synced);
        let time = read_system_time();
        for event in events {
            if let ChainEvent::Finalized(anchor) = &event {
                self.history.set_finalized(anchor.clone());
                resize_memory_budget(anchor.state.get_validator_count(), node.get_key_list());
                // Finality frees the states of an epoch.
                request_heap_trim();
            }
            self.event_sender.send_event(NodeEvent::Chain(event.into()), time);
        }
        let durable_number = node.get_chain().get_store().get_durable_payload_number();
        let replies = &mut self.payload_replies;
        for (_, reply) in replies.extract_if(.., |it| it.0 <= durable_number || it.1.is_closed()) {
            _ = reply.send(Ok(()));
        }
        Ok(())
    }
}
