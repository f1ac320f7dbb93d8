//! Gets a payload to the nodes without overloading the builder's uplink.
//!
//! Nodes get their copies at once if the measured rates allow that. Otherwise one node gets the
//! payload, and the others confirm that it has spread by accepting its key. A node gets a copy of its
//! own if the running upload is overdue, or if it has not confirmed in time.
//!
//! A node's acceptance proves nothing. If the chain provably lacks a payload, another node gets the next first.

use std::collections::VecDeque;
use std::time::Duration;

use cassowary_types::{BeaconBlockHeader, Root, Slot, Timestamp, TreeHash};

use super::reveals::{Reveal, RevealStage};
use super::{BuilderMachine, Purpose, Request};
use crate::builder::jobs::RevealBodies;
use crate::builder::progress::BidRecord;
use crate::builder::{RevealDecision, RevealMode};

/// A smaller upload does not load an uplink, and its duration says little about one.
const MIN_MEASURED_BYTES: usize = 256 * 1024;
/// Slots after which a node that was slow is tried again.
const MEASUREMENT_LIFETIME_SLOTS: u32 = 128;
/// The rate that is expected before any measurement: 10 Mbit/s.
const DEFAULT_SECONDS_PER_BYTE: f64 = 800e-9;
/// Concurrent uploads of payloads to one node, which bound its share of the builder's uplink.
const MAX_UPLOADS_PER_NODE: usize = 2;
/// The twelfth of a slot by which most nodes must have its payload.
const DEADLINE_TWELFTHS: u32 = 6;
const MAX_FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A header is attested about three slots after its parent's payload.
const MAX_UNREVIEWED_UPLOADS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum UploadStep {
    FindBlock,
    /// The ciphertext or the envelope, with the monotonic time of its start.
    Body {
        is_ciphertext: bool,
        byte_count: usize,
        start_time: Duration,
    },
    Key,
}

/// The builder's path to one node.
#[derive(Default)]
pub(super) struct Uplink {
    upload_count: usize,
    /// The seconds per byte of the last large upload, and the monotonic time of its end.
    measurement: Option<(f64, Duration)>,
}

/// Selects the node that gets a large payload first.
#[derive(Default)]
pub(super) struct FirstUpload {
    /// `None` selects the fastest one.
    pub node: Option<usize>,
    /// The proven misses, each of which has changed `node`.
    miss_count: usize,
    /// The slot and the record of each payload whose inclusion is not yet known, and the node it relied on.
    unreviewed_uploads: VecDeque<(Slot, BidRecord, usize)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Holding {
    /// Another node can have invented the block, and each refused upload costs the uplink.
    #[default]
    Nothing,
    Block,
    Ciphertext,
    Payload,
}

/// One node's part of an upload.
#[derive(Clone, Default)]
struct Transfer {
    holding: Holding,
    pending_step: Option<UploadStep>,
    failure_count: u32,
    /// Whether the node has refused a body, or the key of its ciphertext.
    needs_envelope: bool,
    retry_time: Timestamp,
    /// When the node is next asked whether the payload has reached it through the network.
    confirmation_time: Timestamp,
}

pub(super) struct Upload {
    bodies: RevealBodies,
    pub content_bytes: usize,
    /// By node.
    transfers: Vec<Transfer>,
    /// When a body was first due.
    start_time: Option<Timestamp>,
    /// When the first node accepted a body.
    first_accept_time: Option<Timestamp>,
    is_decided: bool,
    pub last_error: Option<String>,
}

impl Upload {
    pub fn new(bodies: RevealBodies, content_bytes: usize, node_count: usize) -> Self {
        Self {
            bodies,
            content_bytes,
            transfers: vec![Transfer::default(); node_count],
            start_time: None,
            first_accept_time: None,
            is_decided: false,
            last_error: None,
        }
    }

    fn has_holder(&self, holding: Holding) -> bool {
        self.transfers.iter().any(|transfer| transfer.holding >= holding)
    }

    pub fn is_revealed(&self) -> bool {
        self.has_holder(Holding::Payload)
    }

    fn get_body_bytes(&self) -> usize {
        self.bodies.sealed.as_ref().map_or(self.bodies.envelope.len(), |it| it.body.len())
    }
}

impl BuilderMachine {
    fn find_measurement(&self, node: usize) -> Option<f64> {
        let lifetime = self.get_config().get_slot_duration() * MEASUREMENT_LIFETIME_SLOTS;
        let (seconds_per_byte, time) = self.nodes[node].uplink.measurement?;
        (self.time.monotonic <= time + lifetime).then_some(seconds_per_byte)
    }

    fn estimate_longest_duration(&self, byte_count: usize) -> Option<Duration> {
        let measurements = (0..self.nodes.len()).filter_map(|node| self.find_measurement(node));
        Some(Duration::from_secs_f64(measurements.reduce(f64::max)? * byte_count as f64))
    }

    /// A node without a measurement is taken to be as slow as the slowest, since they share an uplink.
    fn estimate_duration(&self, node: usize, byte_count: usize) -> Option<Duration> {
        let duration =
            self.find_measurement(node).map(|it| Duration::from_secs_f64(it * byte_count as f64));
        duration.or_else(|| self.estimate_longest_duration(byte_count))
    }

    /// Selects another first node if the chain of the attested `header` has paid for a large payload and
    /// lacks it.
    pub(super) fn review_uploads(&mut self, header: &BeaconBlockHeader) {
        let (root, mut caches) = (header.tree_hash_root(), self.nodes.iter().map(|it| &it.cache));
        let Some(position) = caches.find_map(|it| it.find_position_before(root)) else { return };
        let uploads = &mut self.first_upload.unreviewed_uploads;
        while let Some((slot, record, node)) = uploads.pop_front_if(|it| it.0 < header.slot) {
            if position.spent >= record.spent && position.item_count < record.end {
                let next_node = (node + 1) % self.nodes.len();
                tracing::warn!(
                    slot,
                    node = self.nodes[node].name,
                    next_node = self.nodes[next_node].name,
                    "the chain lacks a payload that was uploaded; the next node gets payloads first"
                );
                self.first_upload.node = Some(next_node);
                self.first_upload.miss_count += 1;
                uploads.clear();
            }
        }
    }

    /// Returns whether a running upload still has the uplink to itself.
    fn is_uplink_busy(&mut self, upload: &Upload) -> bool {
        let slot_duration = self.get_config().get_slot_duration();
        (0..self.nodes.len()).any(|node| {
            let Some(UploadStep::Body { byte_count, start_time, .. }) =
                upload.transfers[node].pending_step
            else {
                return false;
            };
            let seconds_per_byte =
                self.find_measurement(node).map_or(DEFAULT_SECONDS_PER_BYTE, |it| 2.0 * it);
            let timeout = Duration::from_secs_f64(seconds_per_byte * byte_count as f64);
            let end_time = start_time + timeout.clamp(slot_duration / 12, slot_duration / 3);
            let end_time = self.now + end_time.saturating_sub(self.time.monotonic);
            !self.outbox.is_due(end_time, self.now)
        })
    }

    /// Returns whether `node`, which has the block, gets a copy of the payload now.
    fn may_upload(&mut self, node: usize, slot: Slot, upload: &Upload) -> bool {
        let (config, now, byte_count) = (self.get_config(), self.now, upload.get_body_bytes());
        let slot_duration = config.get_slot_duration();
        let deadline = config.get_slot_time(slot, DEADLINE_TWELFTHS);
        let duration = self.estimate_duration(node, byte_count);
        if self.nodes[node].uplink.upload_count >= MAX_UPLOADS_PER_NODE {
            return false;
        }
        let is_fast = |node| {
            let duration =
                self.find_measurement(node).and(self.estimate_duration(node, byte_count));
            duration.is_some_and(|it| it * self.nodes.len() as u32 <= slot_duration / 4)
        };
        let first_node = self.first_upload.node;
        if byte_count < MIN_MEASURED_BYTES
            || first_node == Some(node)
            || (is_fast(node) && first_node.is_none_or(is_fast))
        {
            return true;
        }
        // The first node can get the block later than the others.
        let awaits_first_node = first_node
            .is_some_and(|it| upload.transfers[it].holding < Holding::Ciphertext)
            && !self.outbox.is_due(upload.start_time.unwrap_or(now) + slot_duration / 12, now);
        if awaits_first_node || self.is_uplink_busy(upload) {
            return false;
        }
        let accept_time =
            upload.first_accept_time.filter(|_| upload.has_holder(Holding::Ciphertext));
        let Some(accept_time) = accept_time else { return true };
        let reveal_time = self.get_reveal_window(slot).0;
        // Each node is a root of the payload's trees, so a copy that has time is worth sending.
        // Without a measurement, the copy may be later, or unsealed payloads would never yield one.
        let copy_deadline = match self.find_measurement(node) {
            Some(_) => reveal_time,
            None => reveal_time + slot_duration / 12,
        };
        // A copy that can still be in time does not wait for a confirmation until it no longer is. It
        // can compete with the relay of a local node, so the longest duration counts. Once each node has
        // missed with such copies, each is tried without them.
        let cycle_index = self.first_upload.miss_count.saturating_sub(1) / self.nodes.len();
        let last_start_time = self
            .estimate_longest_duration(byte_count)
            .filter(|it| cycle_index.is_multiple_of(2) && now + *it <= deadline)
            .map_or(Timestamp::MAX, |it| deadline.saturating_sub(it + slot_duration / 12));
        let start_time = last_start_time.min(accept_time.max(reveal_time) + slot_duration / 12);
        let is_uploading = |it: &Transfer| matches!(it.pending_step, Some(UploadStep::Body { .. }));
        (!upload.transfers.iter().any(is_uploading)
            && duration.is_some_and(|it| now + 2 * it <= copy_deadline))
            || ((now < deadline || !upload.is_revealed()) && self.outbox.is_due(start_time, now))
    }

    pub(super) fn advance_upload(
        &mut self,
        slot: Slot,
        root: Root,
        upload: &mut Upload,
        reporters: &[usize],
    ) {
        let (config, now, plan) = (self.get_config(), self.now, self.policy.plan_payload(slot));
        let seal_offset = plan.get_seal_offset(upload.get_body_bytes(), config.get_slot_duration());
        let seal_time = config.get_slot_start(slot) + seal_offset;
        let is_decided = self.outbox.is_due(self.get_reveal_window(slot).0, now);
        if is_decided && !std::mem::replace(&mut upload.is_decided, true) {
            let (envelope, time) = (upload.bodies.envelope.clone(), self.time.system);
            let decision = RevealDecision { slot, block_root: root, plan, envelope, time };
            self.policy.observe_decision(decision);
            if plan.reveal_offset.is_none() {
                tracing::info!(slot, block_root = %root, "withheld the payload");
            }
        }
        let is_released = is_decided && plan.reveal_offset.is_some();
        let is_seal_due = self.outbox.is_due(seal_time, now)
            && (is_decided || plan.reveal_mode == RevealMode::Sealed);
        if is_seal_due || is_released {
            upload.start_time.get_or_insert(now);
        }
        for node in reporters {
            let holding = &mut upload.transfers[*node].holding;
            *holding = Holding::Block.max(*holding);
        }

        let mut nodes = Vec::from_iter(0..self.nodes.len());
        nodes.sort_by_key(|node| {
            let duration = self.estimate_duration(*node, upload.get_body_bytes());
            (
                self.first_upload.node != Some(*node),
                upload.transfers[*node].failure_count,
                duration,
                self.find_measurement(*node).is_some(),
            )
        });
        for node in nodes {
            let Transfer { holding, pending_step, needs_envelope, retry_time, .. } =
                upload.transfers[node];
            if pending_step.is_some() || !self.outbox.is_due(retry_time, now) {
                continue;
            }
            let sealed = upload.bodies.sealed.as_ref();
            let body = match sealed.filter(|_| !(needs_envelope && is_released)) {
                Some(sealed) => is_seal_due.then_some((true, &sealed.body)),
                None => is_released.then_some((false, &upload.bodies.envelope)),
            };
            let key = sealed.filter(|_| is_released).map(|sealed| sealed.key);
            let (request, step) = match (holding, body, key) {
                (Holding::Nothing, ..) => (Request::FindBlock(root), UploadStep::FindBlock),
                (Holding::Block, Some((is_ciphertext, body)), _)
                    if self.may_upload(node, slot, upload) =>
                {
                    self.nodes[node].uplink.upload_count += 1;
                    let (byte_count, start_time) = (body.len(), self.time.monotonic);
                    let request = match is_ciphertext {
                        true => Request::SubmitCiphertext(body.clone()),
                        false => Request::SubmitEnvelope(body.clone()),
                    };
                    (request, UploadStep::Body { is_ciphertext, byte_count, start_time })
                }
                (Holding::Block, _, Some(key))
                    if upload.has_holder(Holding::Ciphertext)
                        && self.outbox.is_due(upload.transfers[node].confirmation_time, now) =>
                {
                    (Request::SubmitKey(key), UploadStep::Key)
                }
                (Holding::Ciphertext, _, Some(key)) => (Request::SubmitKey(key), UploadStep::Key),
                _ => continue,
            };
            upload.transfers[node].pending_step = Some(step);
            self.outbox.send_request(node, request, Purpose::Upload { slot, root, step });
        }
    }

    pub(super) fn handle_upload_response(
        &mut self,
        node: usize,
        slot: Slot,
        root: Root,
        step: UploadStep,
        result: Result<(), String>,
    ) {
        let slot_duration = self.get_config().get_slot_duration();
        if let UploadStep::Body { byte_count, start_time, .. } = step {
            let (uplink, end_time) = (&mut self.nodes[node].uplink, self.time.monotonic);
            let duration = end_time.saturating_sub(start_time);
            uplink.upload_count -= 1;
            // A quick refusal measures nothing.
            if byte_count >= MIN_MEASURED_BYTES && (result.is_ok() || duration > slot_duration / 3)
            {
                uplink.measurement = Some((duration.as_secs_f64() / byte_count as f64, end_time));
            }
        }
        let reveal = self.slots.get_mut(&slot).and_then(|state| state.reveals.get_mut(&root));
        let Some(Reveal { bid, stage: RevealStage::Uploading { upload, .. }, .. }) = reveal else {
            return;
        };
        let (was_revealed, transfer) = (upload.is_revealed(), &mut upload.transfers[node]);
        let retry_interval = (slot_duration / 12).min(MAX_FIRST_RETRY_INTERVAL);
        transfer.pending_step = None;
        match (step, result) {
            (UploadStep::FindBlock, Ok(())) => transfer.holding = Holding::Block,
            (UploadStep::Body { is_ciphertext, byte_count, .. }, Ok(())) => {
                transfer.holding =
                    if is_ciphertext { Holding::Ciphertext } else { Holding::Payload };
                let FirstUpload { node: first_node, unreviewed_uploads, .. } =
                    &mut self.first_upload;
                if upload.first_accept_time.is_none()
                    && byte_count >= MIN_MEASURED_BYTES
                    && let Some(record) = self.ledger.progress.find_record(bid)
                {
                    unreviewed_uploads.push_back((slot, record, first_node.unwrap_or(node)));
                    unreviewed_uploads
                        .drain(..unreviewed_uploads.len().saturating_sub(MAX_UNREVIEWED_UPLOADS));
                }
                upload.first_accept_time.get_or_insert(self.now);
            }
            (UploadStep::Key, Ok(())) => transfer.holding = Holding::Payload,
            (UploadStep::Key, Err(_)) => {
                transfer.needs_envelope |= transfer.holding == Holding::Ciphertext;
                transfer.holding = Holding::Block;
                transfer.confirmation_time = self.now + slot_duration / 24;
            }
            // A node also refuses a request for a block that it does not yet have.
            (_, Err(error)) => {
                let backoff = retry_interval * (1 << transfer.failure_count.min(8));
                transfer.retry_time = self.now + backoff.min(slot_duration / 3);
                transfer.failure_count += 1;
                transfer.needs_envelope |= step != UploadStep::FindBlock;
                upload.last_error = Some(error);
            }
        }
        if !was_revealed && upload.is_revealed() {
            let bytes = upload.content_bytes;
            tracing::info!(slot, block_root = %root, bytes, "revealed the payload");
        }
    }
}
