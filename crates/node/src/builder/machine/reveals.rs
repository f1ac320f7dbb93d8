//! Finds the blocks that contain the builder's bids, and prepares their payloads.

use cassowary_api::BlockId;
use cassowary_types::constants::MAX_PAYLOAD_BYTES;
use cassowary_types::{ExecutionPayloadBid, Root, Slot, Timestamp};

use super::branches::{BranchWalk, get_bid_parent};
use super::uploads::Upload;
use super::{BlockSummary, BuilderMachine, Purpose, Request, Response, expect_block};
use crate::builder::progress::Position;
use crate::builder::{ContentRequest, Job, JobOutput};

/// Twelfths of a slot at which the builder asks for the head of a node that has announced no block.
const HEAD_POLL_TWELFTHS: [u32; 2] = [1, 4];
/// Blocks of one slot that are revealed on one node's word, since a node can invent any number.
const MAX_REVEALS_PER_NODE_AND_SLOT: usize = 4;
const MAX_LOOKUPS_PER_NODE: usize = 4;

#[derive(Default)]
pub(super) struct BlockWatch {
    lookup_count: usize,
    /// The slot of the last `block` event that has been handled.
    last_event_slot: Option<Slot>,
    last_poll_time: Option<Timestamp>,
}

pub(super) enum RevealStage {
    /// An earlier process has signed the bid, and has not recorded it.
    Locating { walk: BranchWalk, request_id: Option<u64> },
    /// The content of such a bid is sought whenever the source has more than `item_count` items.
    AwaitingInput { position: Position, item_count: u64 },
    /// `adoption` is the state to return to if the bid has no record and no content is found.
    Signing { job_id: u64, adoption: Option<(Position, u64)> },
    /// The upload begins once the save `save_number` has ended.
    Uploading { upload: Box<Upload>, save_number: u64 },
    /// This process cannot reveal the payload.
    Foreign,
}

pub(super) struct Reveal {
    pub bid: ExecutionPayloadBid,
    /// The nodes that have reported the block, in that order.
    reporters: Vec<usize>,
    pub stage: RevealStage,
}

impl BuilderMachine {
    fn request_block(&mut self, node: usize, id: BlockId, announced_slot: Option<Slot>) {
        let watch = &mut self.nodes[node].watch;
        if watch.lookup_count < MAX_LOOKUPS_PER_NODE {
            watch.lookup_count += 1;
            let purpose = Purpose::Lookup { announced_slot };
            self.outbox.send_request(node, Request::GetBlock(id), purpose);
        }
    }

    pub(super) fn request_head(&mut self, node: usize) {
        self.request_block(node, BlockId::Head, None);
    }

    /// An event stream can be silent while requests succeed, if it is half-open or a proxy has sent it
    /// to another node. Bids then still win.
    pub(super) fn poll_head(&mut self, node: usize) {
        let (poll_time, slot) =
            (self.find_passed_time(HEAD_POLL_TWELFTHS), self.get_current_slot());
        let watch = &mut self.nodes[node].watch;
        if poll_time.is_some()
            && std::mem::replace(&mut watch.last_poll_time, poll_time) != poll_time
            && watch.last_event_slot != Some(slot)
            && (self.input.is_none() || self.ledger.progress.bids.contains_key(&slot))
        {
            self.request_head(node);
        }
    }

    /// Returns whether a bid with `builder_index` can be this builder's.
    fn may_have_index(&self, node: usize, builder_index: u64) -> bool {
        self.find_builder_index(node).is_none_or(|index| index == builder_index)
    }

    fn record_block_arrival(&mut self, node: usize, slot: Slot) {
        let slot_start = self.get_config().get_slot_start(slot);
        self.nodes[node].clock.record_block(slot_start, self.time.monotonic);
        self.set_time(self.time);
    }

    pub(super) fn handle_announcement(&mut self, node: usize, slot: Slot, root: Root, index: u64) {
        self.record_block_arrival(node, slot);
        if self.may_have_index(node, index) || self.report.needs_winning_bid() {
            self.request_block(node, BlockId::Root(root), Some(slot));
        } else {
            self.nodes[node].watch.last_event_slot = Some(slot);
        }
    }

    pub(super) fn handle_lookup(
        &mut self,
        node: usize,
        announced_slot: Option<Slot>,
        result: Result<Response, String>,
    ) {
        let state = &mut self.nodes[node];
        state.watch.lookup_count -= 1;
        match expect_block(result) {
            Ok(block) => {
                state.watch.last_event_slot = announced_slot.or(state.watch.last_event_slot);
                self.record_block_arrival(node, block.slot);
                self.handle_block(node, &block);
            }
            Err(error) => tracing::debug!(node = state.name, error, "cannot get a block"),
        }
    }

    fn handle_block(&mut self, node: usize, block: &BlockSummary) {
        let (root, bid) = (block.root, block.signed_bid.message);
        if !self.is_slot_open(bid.slot) {
            return;
        }
        let reveals = self.slots.get_mut(&bid.slot).map(|state| &mut state.reveals);
        let mut report_count = 0;
        for (known_root, reveal) in reveals.into_iter().flatten() {
            if *known_root == root {
                if !reveal.reporters.contains(&node) {
                    reveal.reporters.push(node);
                }
                return;
            }
            report_count += usize::from(reveal.reporters[0] == node);
        }
        if !self.may_have_index(node, bid.builder_index) {
            self.report.winning_bid = Some(bid);
        } else if report_count < MAX_REVEALS_PER_NODE_AND_SLOT
            && self.signer.has_signed(&block.signed_bid)
        {
            let stage = self.select_first_stage(node, root, &bid);
            let reveal = Reveal { bid, reporters: vec![node], stage };
            self.slots.entry(bid.slot).or_default().reveals.insert(root, reveal);
        }
    }

    fn select_first_stage(
        &mut self,
        node: usize,
        root: Root,
        bid: &ExecutionPayloadBid,
    ) -> RevealStage {
        let (start, max_end) = match self.ledger.progress.find_record(bid) {
            _ if self.input.is_none() => (0, u64::MAX),
            Some(record) => (record.start, record.end),
            None if self.ledger.may_be_own(bid) => {
                let walk = BranchWalk::new(get_bid_parent(bid), bid.slot);
                return RevealStage::Locating { walk, request_id: None };
            }
            None => return reject_block(bid.slot, root),
        };
        let job_id = self.start_signing(node, root, bid, start..max_end);
        RevealStage::Signing { job_id, adoption: None }
    }

    fn start_signing(
        &mut self,
        node: usize,
        block_root: Root,
        bid: &ExecutionPayloadBid,
        items: std::ops::Range<u64>,
    ) -> u64 {
        let offers = self.slots.get(&bid.slot).into_iter().flat_map(|state| &state.offers);
        let offered_request = offers.into_iter().find_map(|offer| offer.find_request(bid));
        let is_recorded = self.ledger.progress.find_record(bid).is_some();
        // A recorded range selects the content of an input. Only a generated one is cut to a limit.
        let max_bytes = match offered_request {
            Some(request) => request.max_bytes,
            None if self.input.is_some() => MAX_PAYLOAD_BYTES,
            None => self.get_max_payload_bytes(node, bid.slot),
        };
        let request = ContentRequest {
            slot: bid.slot,
            parent: get_bid_parent(bid),
            start: items.start,
            max_end: items.end,
            max_bytes,
        };
        let reveal_mode = self.policy.plan_payload(bid.slot).reveal_mode;
        let parity_stripe_count = reveal_mode.get_parity_stripe_count();
        self.outbox.start_job(Job::SignEnvelope {
            request,
            block_root,
            bid: *bid,
            is_recorded,
            parity_stripe_count,
        })
    }

    fn find_reveal(&mut self, slot: Slot, root: Root) -> Option<&mut Reveal> {
        self.slots.get_mut(&slot)?.reveals.get_mut(&root)
    }

    pub(super) fn advance_reveals(&mut self) {
        let list_keys = |(slot, state): (&Slot, &super::SlotState)| {
            Vec::from_iter(state.reveals.keys().map(|root| (*slot, *root)))
        };
        for (slot, root) in Vec::from_iter(self.slots.iter().flat_map(list_keys)) {
            let Some(mut reveal) =
                self.slots.get_mut(&slot).and_then(|it| it.reveals.remove(&root))
            else {
                continue;
            };
            self.advance_reveal(root, &mut reveal);
            self.slots.entry(slot).or_default().reveals.insert(root, reveal);
        }
    }

    fn advance_reveal(&mut self, root: Root, reveal: &mut Reveal) {
        let Reveal { bid, reporters, stage } = reveal;
        let (slot, node) = (bid.slot, reporters[0]);
        if let RevealStage::Locating { walk, request_id: request_id @ None } = stage {
            match walk.resolve_position(&self.ledger, &mut self.nodes[node].cache) {
                Ok(position) => {
                    *stage =
                        RevealStage::AwaitingInput { position, item_count: position.item_count }
                }
                Err(ancestor_root) => {
                    let request = Request::GetBlock(BlockId::Root(ancestor_root));
                    let purpose = Purpose::Ancestor { slot, root };
                    *request_id = Some(self.outbox.send_request(node, request, purpose));
                }
            }
        }
        let max_end = self.input.map_or(0, |input| input.item_count);
        match *stage {
            RevealStage::AwaitingInput { position, item_count } if item_count < max_end => {
                let job_id = self.start_signing(node, root, bid, position.item_count..max_end);
                *stage = RevealStage::Signing { job_id, adoption: Some((position, max_end)) };
            }
            RevealStage::Uploading { ref mut upload, save_number }
                if self.ledger.is_durable(save_number) =>
            {
                self.advance_upload(slot, root, upload, reporters)
            }
            _ => {}
        }
    }

    pub(super) fn handle_ancestor(
        &mut self,
        id: u64,
        slot: Slot,
        root: Root,
        result: Result<Response, String>,
    ) {
        let Some(state) = self.slots.get_mut(&slot) else { return };
        if let Some(Reveal { reporters, stage, .. }) = state.reveals.get_mut(&root)
            && let RevealStage::Locating { walk, request_id } = stage
            && request_id.take_if(|expected| *expected == id).is_some()
        {
            let cache = &mut self.nodes[reporters[0]].cache;
            let result = expect_block(result)
                .and_then(|it| walk.apply_block(&it, &self.ledger, &self.signer, cache));
            if result.is_err() {
                // Another node that has the block continues the walk, or the next report does.
                reporters.remove(0);
                if reporters.is_empty() {
                    state.reveals.remove(&root);
                }
            }
        }
    }

    pub(super) fn handle_signed_envelope(
        &mut self,
        id: u64,
        slot: Slot,
        root: Root,
        output: JobOutput,
    ) {
        let Some(&mut Reveal { bid, stage: RevealStage::Signing { job_id, adoption }, .. }) =
            self.find_reveal(slot, root)
        else {
            return;
        };
        let stage = match (output, adoption) {
            _ if job_id != id => return,
            (JobOutput::Envelope(bodies, content), _) => {
                if let Some((position, _)) = adoption
                    && self.may_adopt_bid(slot)
                    && self.ledger.record_bid(&bid, position, content)
                {
                    self.forget_positions(slot);
                }
                let save_number = self.ledger.progress.find_record(&bid).map(|it| it.save_number);
                match save_number.or(self.input.is_none().then_some(0)) {
                    Some(save_number) => {
                        let upload =
                            Upload::new(bodies, content.byte_count, self.nodes.len()).into();
                        RevealStage::Uploading { upload, save_number }
                    }
                    None => reject_block(slot, root),
                }
            }
            (_, Some((position, item_count))) => {
                RevealStage::AwaitingInput { position, item_count }
            }
            (_, None) => reject_block(slot, root),
        };
        if let Some(reveal) = self.find_reveal(slot, root) {
            reveal.stage = stage;
        }
    }

    /// A recorded bid for a later slot has assumed that no unrecorded payload is included.
    fn may_adopt_bid(&self, slot: Slot) -> bool {
        self.ledger.progress.bids.range(slot + 1..).next().is_none()
    }

    /// Discards every position that was computed without a bid of `slot` that is now recorded.
    fn forget_positions(&mut self, slot: Slot) {
        self.slots.split_off(&(slot + 1));
        for state in &mut self.nodes {
            (state.cache, state.round, state.last_round_time) = Default::default();
        }
    }
}

fn reject_block(slot: Slot, block_root: Root) -> RevealStage {
    tracing::warn!(slot, %block_root, "the bid commits to a payload that this process does not have");
    RevealStage::Foreign
}
