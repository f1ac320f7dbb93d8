//! The connector as a state machine without sockets or clocks: events and the time go in, and actions
//! come out. Each poll compares what the node's chain derives with what the client is known to have,
//! and takes the next step, so a reorganization, a restart and a retry need no steps of their own.

mod building;
mod executing;
mod following;
mod forkchoice;
mod messages;
mod path;
mod recovery;
mod rejections;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use alloy_primitives::Address;
use cassowary_storage::Disk;
use cassowary_types::{Root, Slot};
pub use messages::{
    Action, BlockOrigin, BlockSummary, ClientBlock, ClientRequest, ClientStatus, Event,
    MachineOptions, NodeRequest, NodeView, Response,
};

use self::building::Build;
use self::executing::{Call, ClientLink};
use self::following::Following;
use self::forkchoice::Repair;
use self::path::Path;
use self::rejections::RecheckSchedule;
use crate::rules::{DecodedPayload, DerivationRules, ExecutionHead};
use crate::store::{Position, Store, StoreError};

/// Of blocks, and of payloads.
const MAX_READ_AHEAD_COUNT: usize = 8;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A node that fetches an old payload from its holders answers 503 at first.
const TOLERATED_FAILURE_COUNT: usize = 2;
const UNEXPECTED_RESPONSE: &str = "the response is of another kind than its request";

/// What a request to the node is for. Each has at most one request at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fetch {
    Block(Root),
    Payload(Slot),
    Ancestors {
        first_slot: Slot,
        checkpoint: (Slot, Root),
    },
    /// The ancestors among which this `BlockOrigin::parent_block_root` must be.
    Origin(Root),
    BidParents(Slot),
}

#[derive(Default)]
struct FetchState {
    request_id: Option<u64>,
    failure_count: usize,
    retry_time: Duration,
}

pub struct EngineMachine {
    path: Path,
    following: Following,
    fetches: BTreeMap<Fetch, FetchState>,
    /// Unverified answers of the node.
    payloads: BTreeMap<Slot, DecodedPayload>,
    /// The last block whose payload the node has announced.
    stored_root: Option<Root>,
    /// `None` after a failure, since the client can have restarted with less of the chain.
    client: Option<ClientLink>,
    call: Option<(u64, Call)>,
    client_retry_time: Duration,
    repair: Option<Repair>,
    /// The most blocks by which one update moves the head back. The error -38006 halves it.
    max_rewind_depth: u64,
    rechecks: RecheckSchedule,
    /// The payloads since the last valid one that have named another execution parent.
    other_parent_count: u64,
    /// The last reported head, and the number of its finalized block.
    reported: Option<(ExecutionHead, u64)>,
    builds: Vec<Build>,
    /// The last execution blocks that the client has built.
    built_hashes: VecDeque<Root>,
    /// When `Path::extended_root` expires.
    extension_end_time: Duration,
    fee_recipient: Address,
    /// The client gets no finality that a power loss could take from the store.
    durable_head: ExecutionHead,
    /// The anchor that the running sync makes durable.
    syncing_anchor: Option<Position>,
    actions: Vec<Action>,
    last_id: u64,
    /// A monotonic time.
    now: Duration,
    wake_time: Duration,
    warning_time: Duration,
    progress_time: Duration,
}

impl EngineMachine {
    /// It blocks while it reads `disk`.
    pub fn open(
        rules: DerivationRules,
        disk: &dyn Disk,
        MachineOptions { fee_recipient, invalid_hashes, built_hashes }: MachineOptions,
    ) -> Result<Self, StoreError> {
        let (root, parent_mix) = (rules.network.genesis_block_root, rules.compute_initial_mix());
        let genesis = Position { slot: 0, root, parent_mix, head: rules.get_genesis_head() };
        let store = Store::open(disk, genesis)?;
        Ok(Self {
            durable_head: store.get_anchor().head,
            path: Path::new(rules, store, invalid_hashes),
            following: Following::default(),
            fetches: BTreeMap::new(),
            payloads: BTreeMap::new(),
            stored_root: None,
            client: None,
            call: None,
            client_retry_time: Duration::ZERO,
            repair: None,
            max_rewind_depth: u64::MAX,
            rechecks: RecheckSchedule::default(),
            other_parent_count: 0,
            reported: None,
            builds: Vec::new(),
            built_hashes: built_hashes.into(),
            extension_end_time: Duration::ZERO,
            fee_recipient,
            syncing_anchor: None,
            actions: Vec::new(),
            last_id: 0,
            now: Duration::ZERO,
            wake_time: Duration::ZERO,
            warning_time: Duration::ZERO,
            progress_time: Duration::ZERO,
        })
    }

    /// Call `poll_actions` afterwards. After an error, open the machine again.
    pub fn handle_event(&mut self, event: Event, now: Duration) -> Result<(), StoreError> {
        self.now = now;
        match event {
            Event::View(view) => self.following.view = Some(view),
            Event::PayloadStored(root) => self.stored_root = Some(root),
            Event::Response { id, result } => match self.call.take_if(|call| call.0 == id) {
                Some((_, call)) => self.handle_client_response(call, result)?,
                None => self.handle_node_response(id, result)?,
            },
            Event::Synced => {
                if let Some(anchor) = self.syncing_anchor.take() {
                    self.durable_head = anchor.head;
                    self.path.store.release_outcomes(anchor.slot);
                }
            }
            Event::BuildRequested { build_id, slot, parent, timeout } => {
                self.builds.push(Build::new(build_id, slot, parent, now + timeout))
            }
        }
        Ok(())
    }

    /// Returns the actions that are due, and the delay after which to call it again.
    pub fn poll_actions(&mut self, now: Duration) -> Result<(Vec<Action>, Duration), StoreError> {
        (self.now, self.wake_time) = (now, now + self.path.rules.network.get_slot_duration());
        self.fetches
            .retain(|_, it| it.request_id.is_some() || now < it.retry_time + WARNING_INTERVAL);
        self.expire_builds();
        loop {
            self.follow_node();
            self.path.derive_positions()?;
            // Skipped payloads can have made room for further ancestors.
            self.follow_node();
            self.path.derive_positions()?;
            if !self.advance_client()? {
                break;
            }
        }
        self.fetch_payloads()?;
        self.poll_rejections();
        self.log_progress();
        if self.syncing_anchor.is_none() && self.path.store.has_unsynced_write() {
            self.syncing_anchor = Some(self.path.store.get_anchor());
            self.actions.push(Action::Sync(self.path.store.create_sync_job()));
        }
        Ok((std::mem::take(&mut self.actions), self.wake_time - now))
    }

    /// Returns whether `time` has come, and otherwise requests a poll for then.
    fn is_due(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.wake_time = self.wake_time.min(time);
        }
        time <= self.now
    }

    fn get_retry_time(&self) -> Duration {
        self.now + (self.path.rules.network.get_slot_duration() / 12).min(MAX_RETRY_DELAY)
    }

    fn warn_of_stall(&mut self, cause: &str) {
        if self.now >= self.warning_time {
            self.warning_time = self.now + WARNING_INTERVAL;
            tracing::warn!(number = self.path.get_derived_head().number, cause, "stalled");
        }
    }

    /// Does nothing while a request for `fetch` is running, or has just failed.
    fn start_fetch(&mut self, fetch: Fetch, request: NodeRequest) {
        let FetchState { request_id, retry_time, .. } = *self.fetches.entry(fetch).or_default();
        if request_id.is_none() && self.is_due(retry_time) {
            self.last_id += 1;
            self.fetches.entry(fetch).or_default().request_id = Some(self.last_id);
            self.actions.push(Action::SendToNode { id: self.last_id, request });
        }
    }

    fn get_failure_count(&self, fetch: Fetch) -> usize {
        self.fetches.get(&fetch).map_or(0, |state| state.failure_count)
    }

    fn fail_fetch(&mut self, fetch: Fetch, error: &str) {
        let retry_time = self.get_retry_time();
        let state = self.fetches.entry(fetch).or_default();
        (state.retry_time, state.failure_count) = (retry_time, state.failure_count + 1);
        self.stored_root.take_if(|_| matches!(fetch, Fetch::Payload(_)));
        if state.failure_count > TOLERATED_FAILURE_COUNT {
            let item = match fetch {
                Fetch::Block(root) => format!("the block {root}"),
                Fetch::Payload(slot) => format!("the payload of slot {slot}"),
                Fetch::Ancestors { first_slot, .. } => format!("the record of slot {first_slot}"),
                Fetch::BidParents(slot) => format!("the branches of slot {slot}"),
                Fetch::Origin(root) => format!("the record of the block {root}"),
            };
            self.warn_of_stall(&format!("cannot get {item}: {error}"));
        }
    }

    fn handle_node_response(
        &mut self,
        id: u64,
        result: Result<Response, String>,
    ) -> Result<(), StoreError> {
        let mut fetches = self.fetches.iter_mut();
        let Some((&fetch, state)) = fetches.find(|(_, state)| state.request_id == Some(id)) else {
            return Ok(());
        };
        state.request_id = None;
        let result = match (fetch, result) {
            (Fetch::Block(root), Ok(Response::Block(block))) => (block.root == root)
                .then(|| _ = self.following.fetched_blocks.insert(root, block))
                .ok_or_else(|| format!("the node sent the block {}", block.root)),
            (Fetch::Payload(slot), Ok(Response::Payload(payload))) => {
                self.payloads.insert(slot, payload);
                // Its failures count on until it has been verified.
                return Ok(());
            }
            (Fetch::Ancestors { first_slot, checkpoint }, Ok(Response::Ancestors(ancestors))) => {
                self.handle_ancestors(first_slot, checkpoint, ancestors)?
            }
            (Fetch::BidParents(_), Ok(Response::BidParents(parents))) => {
                self.handle_preferred_branch(fetch, parents.first().copied());
                return Ok(());
            }
            (Fetch::Origin(root), Ok(Response::Ancestors(ancestors))) => {
                self.handle_origin_ancestors(root, &ancestors);
                Ok(())
            }
            (_, result) => result.and(Err(UNEXPECTED_RESPONSE.into())),
        };
        match result {
            Ok(()) => _ = self.fetches.remove(&fetch),
            Err(error) => self.fail_fetch(fetch, &error),
        }
        Ok(())
    }

    fn fetch_payloads(&mut self) -> Result<(), StoreError> {
        let mut slots = Vec::from_iter(self.list_tasks()?.iter().map(|task| task.get_slot()));
        slots.extend(self.stored_root.and_then(|root| self.path.find_undecided_head_slot(root)));
        self.payloads.retain(|slot, _| slots.contains(slot));
        for slot in slots {
            if !self.payloads.contains_key(&slot) {
                self.start_fetch(Fetch::Payload(slot), NodeRequest::Payload(slot));
            }
        }
        Ok(())
    }
}
