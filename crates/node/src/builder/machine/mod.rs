//! A builder as a state machine without I/O: events and the time go in, and actions come out.
//!
//! A slot passes through these states. Each node has requests of its own, so none delays another.
//!
//! | State | Module | Ends when |
//! | --- | --- | --- |
//! | Bid | `bidding` | A block contains one of the slot's bids |
//! | Won | `reveals` | The envelope is signed, and the bid's record is durable |
//! | Uploading | `uploads` | A node stores the payload |
//! | Revealed | `uploads` | Every node has confirmed that, or the slot's window is over |
//! | Finalized | `settlement` | A proof shows whether the chain includes the payload |

mod bidding;
mod branches;
mod clock;
mod messages;
mod report;
mod reveals;
mod settlement;
#[cfg(test)]
mod tests;
mod uploads;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cassowary_api::schema::{BidParent, BuilderTerms};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{NetworkConfig, Root, Rules, Slot, Timestamp};
pub use messages::{Action, BlockSummary, Event, InputStatus, Request, Response, StopReason, Time};

use self::bidding::{Offer, Round};
use self::branches::BranchCache;
use self::clock::NodeClock;
use self::report::Report;
use self::reveals::{BlockWatch, Reveal};
pub(super) use self::settlement::TOLERATED_FAILURE_COUNT;
use self::settlement::{Ledger, RecordFetch};
use self::uploads::{FirstUpload, Uplink, UploadStep};
use super::{BuilderPolicy, DirectoryState, Job, JobOutput, PayloadSigner, Progress};

/// Slots after a reveal's planned time during which the builder keeps trying.
const REVEAL_WINDOW_SLOTS: u32 = 4;

/// An input that the chain is to include once and in order.
pub struct PublishedInput {
    /// It is durable, and the source has every item that it has offered and not finalized.
    pub progress: Progress,
    /// It is durable too.
    pub directory: DirectoryState,
}

#[derive(Default)]
struct NodeState {
    /// For logs.
    name: String,
    terms: Option<BuilderTerms>,
    /// The slot for which the node has supplied `terms`.
    terms_slot: Slot,
    clock: NodeClock,
    cache: BranchCache,
    round: Option<Round>,
    last_round_time: Option<Timestamp>,
    /// When that round began. It bounds the rate of rounds while the nodes move `now`.
    last_round_monotonic: Duration,
    watch: BlockWatch,
    uplink: Uplink,
    record_fetch: RecordFetch,
}

#[derive(Default)]
struct SlotState {
    offers: Vec<Offer>,
    /// The branches on which each node has a bid, or is getting one.
    covered_parents: Vec<(usize, BidParent)>,
    /// The first branch of each node's list. A bid on another is a precaution, and does not count as lost.
    likely_parents: Vec<BidParent>,
    has_accepted_bid: bool,
    /// By the root of a block that has one of the builder's bids.
    reveals: BTreeMap<Root, Reveal>,
}

/// The part of the machine that awaits an answer.
#[derive(Clone, Copy)]
enum Purpose {
    Round,
    Bid {
        slot: Slot,
        parent: BidParent,
    },
    /// `announced_slot` is `None` for the head.
    Lookup {
        announced_slot: Option<Slot>,
    },
    Ancestor {
        slot: Slot,
        root: Root,
    },
    Upload {
        slot: Slot,
        root: Root,
        step: UploadStep,
    },
    Records {
        first_slot: Slot,
        trusted_root: Root,
    },
}

/// Collects actions, and remembers what each one is for.
#[derive(Default)]
struct Outbox {
    actions: Vec<Action>,
    requests: BTreeMap<u64, (usize, Purpose)>,
    jobs: BTreeMap<u64, Job>,
    last_id: u64,
    wake_time: Timestamp,
}

impl Outbox {
    fn send_request(&mut self, node: usize, request: Request, purpose: Purpose) -> u64 {
        self.last_id += 1;
        self.requests.insert(self.last_id, (node, purpose));
        self.actions.push(Action::Send { id: self.last_id, node, request });
        self.last_id
    }

    fn start_job(&mut self, job: Job) -> u64 {
        self.last_id += 1;
        self.jobs.insert(self.last_id, job);
        self.actions.push(Action::Run { id: self.last_id, job });
        self.last_id
    }

    /// Returns whether `time` has come, and otherwise requests a poll for then.
    fn is_due(&mut self, time: Timestamp, now: Timestamp) -> bool {
        if time > now {
            self.wake_time = self.wake_time.min(time);
        }
        time <= now
    }
}

pub struct BuilderMachine {
    signer: Arc<PayloadSigner>,
    policy: Arc<dyn BuilderPolicy>,
    nodes: Vec<NodeState>,
    slots: BTreeMap<Slot, SlotState>,
    ledger: Ledger,
    /// `None` if the source has a content for every slot.
    input: Option<InputStatus>,
    rules: Option<Rules>,
    /// The index of an input item that exceeds the payload limit.
    oversized_item: Option<(u64, StopReason)>,
    first_upload: FirstUpload,
    outbox: Outbox,
    report: Report,
    time: Time,
    /// The system time, or the nodes' time if that is later.
    now: Timestamp,
}

impl BuilderMachine {
    /// Without an `input`, it bids in every slot and saves nothing.
    pub fn new(
        signer: Arc<PayloadSigner>,
        policy: Arc<dyn BuilderPolicy>,
        node_names: Vec<String>,
        input: Option<PublishedInput>,
    ) -> Self {
        let create_node = |name| NodeState { name, ..NodeState::default() };
        Self {
            nodes: node_names.into_iter().map(create_node).collect(),
            slots: BTreeMap::new(),
            input: input.is_some().then(InputStatus::default),
            ledger: Ledger::new(input, policy.get_max_spend().is_some()),
            rules: None,
            oversized_item: None,
            first_upload: FirstUpload::default(),
            outbox: Outbox::default(),
            report: Report::default(),
            time: Time::default(),
            now: Timestamp::ZERO,
            signer,
            policy,
        }
    }

    pub fn get_progress(&self) -> &Progress {
        &self.ledger.progress
    }

    /// Returns a result once nothing is left to do, and the progress is durable.
    pub fn get_outcome(&self) -> Option<Result<(), StopReason>> {
        let input = self.input.filter(|_| self.ledger.is_saved())?;
        if self.ledger.progress.finalized_count >= input.item_count {
            return input.has_ended.then_some(Ok(()));
        }
        self.find_stop_reason().map(Err)
    }

    /// Call `poll_actions` afterwards.
    pub fn handle_event(&mut self, event: Event, time: Time) {
        self.set_time(time);
        match event {
            Event::Response { id, result } => self.handle_response(id, result),
            Event::JobFinished { id, output } => self.handle_job_output(id, output),
            Event::Saved => self.ledger.confirm_save(),
            Event::StreamOpened { node } => {
                self.nodes[node].clock.forget_last_block();
                self.request_head(node);
            }
            Event::BlockAnnounced { node, slot, root, builder_index } => {
                self.handle_announcement(node, slot, root, builder_index)
            }
            Event::InputChanged(status) => self.input = self.input.map(|_| status),
            Event::Finalized(header) => self.ledger.set_finalized_header(header),
            Event::Attested(header) => self.review_uploads(&header),
            Event::RulesProven(rules) => {
                let is_newer = |known: &Rules| known.upgrade_epoch > rules.upgrade_epoch;
                self.rules = self.rules.filter(is_newer).or(Some(rules));
            }
        }
    }

    /// Returns the actions that are due, and the delay after which to call it again.
    pub fn poll_actions(&mut self, time: Time) -> (Vec<Action>, Duration) {
        self.set_time(time);
        let (config, slot) = (self.get_config(), self.get_current_slot());
        // Every fixed time is a twelfth of a slot. The bound covers a clock that steps.
        let mut times = (0..=12).map(|twelfths| config.get_slot_time(slot, twelfths));
        let latest_time = self.now + config.get_slot_duration() / 12;
        let next_time = times.find(|time| *time > self.now);
        self.outbox.wake_time = next_time.map_or(latest_time, |time| time.min(latest_time));

        self.close_slots();
        self.ledger.expire_bids(slot);
        for node in 0..self.nodes.len() {
            self.settle_bids(node);
            self.poll_head(node);
            self.advance_round(node);
        }
        self.submit_bids();
        self.advance_reveals();
        // The bids of one round share a write.
        if !self.outbox.jobs.values().any(|job| matches!(job, Job::SignBid { .. })) {
            self.outbox.actions.extend(self.ledger.start_save(time.monotonic).map(Action::Save));
        }
        self.log_status();
        (std::mem::take(&mut self.outbox.actions), self.outbox.wake_time - self.now)
    }

    fn get_config(&self) -> &NetworkConfig {
        &self.signer.config
    }

    fn get_current_slot(&self) -> Slot {
        self.get_config().get_slot_at(self.now)
    }

    /// Returns the latest of the ascending `twelfths` of the current slot that has passed.
    fn find_passed_time(&self, twelfths: [u32; 2]) -> Option<Timestamp> {
        let times = twelfths.map(|it| self.get_config().get_slot_time(self.get_current_slot(), it));
        times.into_iter().rfind(|time| *time <= self.now)
    }

    fn set_time(&mut self, time: Time) {
        let slot_duration = self.get_config().get_slot_duration();
        let max_age = slot_duration * SLOTS_PER_EPOCH as u32;
        let nodes = self.nodes.iter();
        let node_time = nodes.map(|node| node.clock.estimate_time(time.monotonic, max_age)).min();
        let lag = node_time.unwrap_or_default().saturating_sub(time.system);
        (self.time, self.now) = (time, time.system);
        if lag > slot_duration / 12 {
            self.now += lag;
            self.warn_of_slow_clock(lag);
        }
    }

    /// Returns the planned time of the reveal of `slot`, and the time of its last attempt.
    fn get_reveal_window(&self, slot: Slot) -> (Timestamp, Timestamp) {
        let config = self.get_config();
        let offset = self.policy.plan_payload(slot).reveal_offset.unwrap_or_default();
        let reveal_time = config.get_slot_start(slot).saturating_add(offset);
        (reveal_time, reveal_time.saturating_add(config.get_slot_duration() * REVEAL_WINDOW_SLOTS))
    }

    fn is_slot_open(&self, slot: Slot) -> bool {
        slot <= self.get_current_slot().saturating_add(1)
            && self.now <= self.get_reveal_window(slot).1
    }

    fn close_slots(&mut self) {
        let slots = Vec::from_iter(self.slots.keys().copied().filter(|it| !self.is_slot_open(*it)));
        for slot in slots {
            if let Some(state) = self.slots.remove(&slot) {
                self.report_closed_slot(slot, &state);
            }
        }
    }

    fn handle_response(&mut self, id: u64, result: Result<Response, String>) {
        let Some((node, purpose)) = self.outbox.requests.remove(&id) else { return };
        match purpose {
            Purpose::Round => self.handle_round_response(node, id, result),
            Purpose::Bid { slot, parent } => self.handle_bid_response(node, slot, parent, result),
            Purpose::Lookup { announced_slot } => self.handle_lookup(node, announced_slot, result),
            Purpose::Ancestor { slot, root } => self.handle_ancestor(id, slot, root, result),
            Purpose::Upload { slot, root, step } => {
                self.handle_upload_response(node, slot, root, step, result.map(drop))
            }
            Purpose::Records { first_slot, trusted_root } => {
                self.handle_records(node, first_slot, trusted_root, result)
            }
        }
    }

    fn handle_job_output(&mut self, id: u64, output: JobOutput) {
        match self.outbox.jobs.remove(&id) {
            Some(Job::SignBid { request, .. }) => self.handle_signed_bid(id, request, output),
            Some(Job::SignEnvelope { request, block_root, .. }) => {
                self.handle_signed_envelope(id, request.slot, block_root, output)
            }
            None => {}
        }
    }
}

const UNEXPECTED_RESPONSE: &str = "the response is of another kind than its request";

fn expect_block(result: Result<Response, String>) -> Result<BlockSummary, String> {
    match result? {
        Response::Block(block) => Ok(block),
        _ => Err(UNEXPECTED_RESPONSE.into()),
    }
}
