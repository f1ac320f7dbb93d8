//! What one peer claims to hold, and which of it this node lacks.

use std::collections::BTreeSet;

use cassowary_history::download::Selection;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::p2p::FinalizedBlocksRequest;
use cassowary_types::{Epoch, Root, Slot, get_start_slot};

use super::fetch_class::{FetchClass, FetchRequest};
use super::history_gap::GapProof;
use super::limits::*;
use super::messages::{BlocksRequest, Leaf, Status, VoteSummary, get_short_id, summarize_votes};
use super::start_search::{Probe, StartSearch};
use crate::chain::{BranchScan, Chain, MissingPayload};
use crate::import::Importer;
use crate::votes::RepairCursors;

/// One in this many votes of the current slot may be late or in transit when a status is sent.
const IN_TRANSIT_VOTE_DIVISOR: u32 = 16;

/// What the next request of a class has to take into account.
pub struct Query<'a> {
    pub class: FetchClass,
    pub max_count: usize,
    /// What other requests are fetching.
    pub reserved: &'a [&'a FetchRequest],
    /// The last block that any peer has delivered in the class. It may still wait for its import.
    pub last_block: Option<Leaf>,
    /// The `BlockResponse::queue_weight` of the class's responses that wait for their import.
    pub queued_count: usize,
    /// Whether other peers are preferred for finalized blocks.
    pub is_deferred: bool,
}

impl Query<'_> {
    /// Returns whether blocks up to `target_slot` are worth a request. Responses are downloaded
    /// while others are imported.
    fn needs_blocks(&self, target_slot: Slot) -> bool {
        let has_gap =
            self.last_block.is_some_and(|it| it.slot < target_slot.saturating_sub(SLOTS_PER_EPOCH));
        self.queued_count == 0 || (self.queued_count < MAX_QUEUED_WEIGHT && has_gap)
    }
}

#[derive(Debug, Default)]
pub struct PeerClaims {
    status: Status,
    /// The votes of the last status, and the peer's clock slot when each first had its digest.
    vote_history: Vec<(VoteSummary, Slot)>,
    /// The classes in which the peer has failed to deliver what `status` claims.
    failed_classes: BTreeSet<FetchClass>,
    /// Blocks other than the head, newest claim first. The slot is `Slot::MAX` if it is unknown.
    block_targets: Vec<Leaf>,
    /// The last imported block that the peer has delivered, by `FetchClass`.
    last_blocks: [Option<Leaf>; FetchClass::ALL.len()],
    /// Whether its last finalized blocks did not continue those of another peer.
    is_on_other_chain: bool,
    pub start_search: StartSearch,
    /// The chain of its head, while a limit refuses its first block. The next response continues it.
    pub scan: Option<BranchScan>,
    /// From the last `start_search` that found no slot.
    pub gap_proof: Option<GapProof>,
    /// Payloads that the peer did not have. They are skipped until all others have been requested.
    unavailable_payloads: BTreeSet<Root>,
    is_payload_search_unfinished: bool,
    /// Whether the peer has not been asked for one of `Chain::list_damaged_blocks` since its status.
    may_hold_damaged_block: bool,
    /// The one that it was asked for last. They take turns, since no peer may hold the oldest.
    last_damaged_block: Option<(Slot, Root)>,
    /// For `Status::add_leaf_page` in the answers to the peer.
    pub leaf_cursor: Option<(Slot, Root)>,
    pub vote_cursors: RepairCursors,
}

impl PeerClaims {
    pub fn set_status(&mut self, status: Status, chain: &Chain) {
        // The leaves go before older claims, each of which can cost a failed request and its backoff.
        for leaf in status.leaves.iter().skip(1).rev() {
            self.block_targets.retain(|target| target.root != leaf.root);
            self.add_block_target(*leaf, chain);
        }
        let find_first_slot = |summary: &VoteSummary| {
            let entry = self.vote_history.iter().find(|(other, _)| other == summary);
            (*summary, entry.map_or(status.clock_slot, |(_, first_slot)| *first_slot))
        };
        self.vote_history = status.votes.iter().map(find_first_slot).collect();
        self.may_hold_damaged_block = true;
        self.status = status;
        self.failed_classes.clear();
        if !self.is_payload_search_unfinished
            || self.unavailable_payloads.len() >= MAX_UNAVAILABLE_PAYLOADS_PER_PEER
        {
            self.unavailable_payloads.clear();
        }
    }

    pub fn add_block_target(&mut self, target: Leaf, chain: &Chain) {
        if !chain.needs_read(target.root)
            && is_missing(target, chain)
            && self.block_targets.iter().all(|it| it.root != target.root)
        {
            self.block_targets.truncate(MAX_BLOCK_TARGETS_PER_PEER - 1);
            self.block_targets.insert(0, target);
        }
    }

    /// Returns whether every block of the peer's status is imported, and it may have further leaves.
    pub fn needs_leaf_page(&self, chain: &Chain) -> bool {
        self.status.has_full_leaf_list()
            && !self.block_targets.iter().any(|target| is_missing(*target, chain))
    }

    /// Lets the peer be asked again for payloads that it may have received since its status.
    pub fn resume_payload_search(&mut self) {
        self.failed_classes.remove(&FetchClass::OtherPayloads);
    }

    /// Records the last imported block of a response. Returns whether it is later than the one before.
    pub fn record_last_block(&mut self, class: FetchClass, block: Leaf) -> bool {
        if class == FetchClass::HeadBlocks {
            self.is_on_other_chain = false;
            self.start_search.end_search();
        }
        self.last_blocks[class as usize].replace(block).is_none_or(|it| it.slot < block.slot)
    }

    pub fn is_current_in(&self, first_slot: Slot) -> bool {
        self.status.is_current && self.status.clock_slot >= first_slot
    }

    pub fn get_clock_slot(&self) -> Slot {
        self.status.clock_slot
    }

    pub fn get_finalized_epoch(&self) -> Epoch {
        self.status.finalized.epoch
    }

    /// Returns whether `block` is the peer's finalized one.
    pub fn has_finalized_block(&self, block: Leaf) -> bool {
        self.status.finalized.root == block.root
    }

    pub fn get_head_slot(&self) -> Slot {
        self.status.leaves.first().map_or(0, |head| head.slot)
    }

    pub fn record_fetched_votes(&mut self, slot: Slot) {
        self.status.votes.retain(|summary| summary.slot != slot);
    }

    pub fn record_unavailable_payloads(&mut self, roots: &[Root]) {
        self.unavailable_payloads.extend(roots);
    }

    /// Drops the claim that led to a failed request for `subject`.
    pub fn record_failure(&mut self, class: FetchClass, subject: &FetchRequest) {
        self.scan.take_if(|_| class == FetchClass::HeadBlocks);
        match subject {
            FetchRequest::Blocks(request) if class == FetchClass::OtherBlocks => {
                self.block_targets.retain(|target| target.root != request.target);
            }
            _ => _ = self.failed_classes.insert(class),
        }
    }

    /// Makes the next request for finalized blocks start earlier than `start_slot`, whose block did
    /// not extend a held one.
    pub fn rewind_finalized_blocks(&mut self, start_slot: Slot) {
        self.is_on_other_chain = true;
        self.last_blocks[FetchClass::HeadBlocks as usize].take_if(|it| it.slot + 1 >= start_slot);
    }

    /// Returns the next damaged block to request, at most once for each status.
    fn take_damaged_block(&mut self, chain: &Chain) -> Option<Root> {
        let keys = self.may_hold_damaged_block.then(|| chain.list_damaged_blocks())?;
        let key = *keys.iter().find(|key| Some(**key) > self.last_damaged_block).or(keys.first())?;
        (self.may_hold_damaged_block, self.last_damaged_block) = (false, Some(key));
        Some(key.1)
    }

    pub fn find_offer(
        &mut self,
        query: &Query,
        importer: &mut Importer,
    ) -> Selection<FetchRequest> {
        let (chain, finalized) = (&importer.chain, self.status.finalized);
        // The peer's own chain can need that block, so this request waits for no other.
        if query.class == FetchClass::OtherBlocks
            && let Some(target) = self.take_damaged_block(chain)
        {
            let parent = chain.get_store().get_slot_and_parent(target);
            let known_roots = Vec::from_iter(parent.map(|(_, parent_root)| parent_root));
            return Selection::Request(FetchRequest::Blocks(BlocksRequest {
                target,
                known_roots,
                max_count: 1,
            }));
        }
        let is_far_ahead =
            finalized.epoch > chain.get_finalized().epoch && !chain.has_block(finalized.root);
        if !is_far_ahead && query.class == FetchClass::HeadBlocks {
            self.start_search.end_search();
        }
        let missing_head = (self.status.leaves.first().copied())
            .filter(|head| is_missing(*head, chain))
            .filter(|_| !self.failed_classes.contains(&FetchClass::HeadBlocks));
        if query.class == FetchClass::HeadBlocks
            && let Some(request) = self.build_scan_request(missing_head, chain)
        {
            return Selection::Request(request);
        }
        // The head's blocks then join the queue, and their votes cover the last finalized ones.
        let is_finality_queued = query.queued_count > 0
            && !self.is_on_other_chain
            && query.last_block.is_some_and(|it| {
                it.root == finalized.root || it.slot >= get_start_slot(finalized.epoch)
            });
        match (query.class, missing_head) {
            _ if self.failed_classes.contains(&query.class) => Selection::Exhausted,
            (FetchClass::HeadBlocks, None) if is_far_ahead && is_finality_queued => {
                Selection::Blocked
            }
            (FetchClass::HeadBlocks, _) if is_far_ahead && !is_finality_queued => {
                self.offer_finalized_blocks(query, chain)
            }
            (FetchClass::HeadBlocks, Some(head)) if query.needs_blocks(head.slot) => {
                Selection::Request(self.build_blocks_request(head, query, chain))
            }
            (FetchClass::HeadBlocks, None) => Selection::Exhausted,
            // All else that a status names depends on the chain of its head.
            (_, Some(_)) => Selection::Blocked,
            _ if is_far_ahead => Selection::Blocked,
            (FetchClass::OtherBlocks, None) => {
                self.block_targets.retain(|target| is_missing(*target, chain));
                let is_reserved = |target: &&Leaf| {
                    let mut reserved = query.reserved.iter();
                    query.queued_count > 0
                        || reserved.any(
                            |it| matches!(it, FetchRequest::Blocks(it) if it.target == target.root),
                        )
                };
                let build_request =
                    |targets: Vec<&Leaf>| self.build_blocks_request(*targets[0], query, chain);
                // The votes that name a block can endorse it, whereas a leaf needs the fork budget.
                let is_affordable = chain.can_afford_fork();
                let targets =
                    self.block_targets.iter().filter(|it| is_affordable || it.slot == Slot::MAX);
                offer_items(targets, is_reserved, 1, build_request)
            }
            (FetchClass::HeadPayloads, None) => {
                let head =
                    self.status.leaves.first().and_then(|it| chain.get_missing_payload(it.root));
                let payloads = (chain.iter_needed_payloads())
                    .take_while(|it| it.slot <= self.get_head_slot())
                    .chain(head.filter(|it| !it.is_needed));
                offer_payloads(payloads.filter(|it| self.is_payload_implied(it, chain)), query)
            }
            (FetchClass::OtherPayloads, None) => self.offer_other_payloads(query, chain),
            (FetchClass::Votes, None) => self.offer_votes(query, importer),
        }
    }

    /// Returns the request for the blocks that follow `scan`. It ends a scan that has become obsolete.
    fn build_scan_request(
        &mut self,
        missing_head: Option<Leaf>,
        chain: &Chain,
    ) -> Option<FetchRequest> {
        let (slot, root) = self.scan.as_ref()?.last_block;
        let max_count = MAX_BLOCKS_PER_REQUEST as u64;
        let Some(head) = missing_head.filter(|head| head.slot > slot && !chain.has_block(root))
        else {
            self.scan = None;
            return None;
        };
        let finalized = self.status.finalized;
        Some(match slot < get_start_slot(finalized.epoch) && root != finalized.root {
            true => FetchRequest::FinalizedBlocks(FinalizedBlocksRequest {
                start_slot: slot + 1,
                max_count,
            }),
            false => FetchRequest::Blocks(BlocksRequest {
                target: head.root,
                known_roots: vec![root],
                max_count,
            }),
        })
    }

    fn offer_finalized_blocks(&mut self, query: &Query, chain: &Chain) -> Selection<FetchRequest> {
        let end_slot = get_start_slot(self.status.finalized.epoch);
        let is_continuation_unknown = self.is_on_other_chain && query.queued_count > 0;
        if is_continuation_unknown
            || query.is_deferred
            || !query.needs_blocks(end_slot.saturating_add(SLOTS_PER_EPOCH))
        {
            return Selection::Blocked;
        }
        let shared_block = query.last_block.filter(|_| !self.is_on_other_chain);
        let last_slot = [self.last_blocks[query.class as usize], shared_block]
            .into_iter()
            .filter_map(|block| Some(block?.slot).filter(|slot| *slot < end_slot))
            .fold(chain.get_finalized_anchor().block.message.slot, Slot::max);
        let probe = self.start_search.select_probe(last_slot + 1, chain.get_head().slot);
        let (start_slot, max_count) = match (probe, self.status.leaves.first()) {
            (Some(Probe::FinalizedBlocks { start_slot }), _) => (start_slot, PROBE_BLOCK_COUNT),
            (Some(Probe::HeadBlocks), Some(head)) => {
                return Selection::Request(FetchRequest::Blocks(BlocksRequest {
                    target: head.root,
                    known_roots: Vec::new(),
                    max_count: GAP_PROOF_BLOCK_COUNT,
                }));
            }
            _ => (last_slot + 1, query.max_count as u64),
        };
        Selection::Request(FetchRequest::FinalizedBlocks(FinalizedBlocksRequest {
            start_slot,
            max_count,
        }))
    }

    /// Names imported blocks densely from the target's slot and sparsely towards the finalized block.
    /// The server starts after the newest that is on the target's chain, so a gap is sent again.
    fn build_blocks_request(&self, target: Leaf, query: &Query, chain: &Chain) -> FetchRequest {
        let (head, leaves) = (chain.get_head(), chain.get_leaves(MAX_KNOWN_LEAF_COUNT));
        let mut known_roots = BTreeSet::from([chain.get_finalized().root]);
        let own_block =
            self.last_blocks[query.class as usize].filter(|it| chain.has_block(it.root));
        let shared_block =
            query.last_block.filter(|it| query.queued_count > 0 || chain.has_block(it.root));
        known_roots.extend([own_block, shared_block].into_iter().flatten().map(|it| it.root));
        known_roots.extend(leaves.iter().map(|leaf| leaf.1));
        let finalized_slot = get_start_slot(chain.get_finalized().epoch);
        // The head stays behind the newest leaf until the payloads have been fetched.
        for (tip_slot, tip_root) in leaves.into_iter().take(1).chain([(head.slot, head.root)]) {
            let slots = (0..MAX_KNOWN_ANCESTOR_COUNT)
                .map_while(|exponent| tip_slot.min(target.slot).checked_sub((1 << exponent) - 1))
                .take_while(|slot| *slot > finalized_slot);
            known_roots.extend(slots.filter_map(|slot| chain.get_ancestor(tip_root, slot)));
        }
        FetchRequest::Blocks(BlocksRequest {
            target: target.root,
            known_roots: known_roots.into_iter().collect(),
            max_count: query.max_count as u64,
        })
    }

    fn is_payload_listed(&self, payload: &MissingPayload) -> bool {
        self.status.missing_payloads.contains(&get_short_id(payload.root))
    }

    /// Finality makes the payloads before its block unnecessary.
    fn is_payload_unfinalized(&self, payload: &MissingPayload) -> bool {
        let finalized = self.status.finalized;
        payload.slot > get_start_slot(finalized.epoch) || payload.root == finalized.root
    }

    /// Returns whether the status is true only if the peer stores `payload`.
    fn is_payload_implied(&self, payload: &MissingPayload, chain: &Chain) -> bool {
        let head = self.status.leaves.first().filter(|_| self.is_payload_unfinalized(payload));
        head.is_some_and(|head| {
            head.root == payload.root
                || (payload.is_needed && chain.is_payload_included(head.root, payload))
        }) && !self.is_payload_listed(payload)
    }

    /// A payload that a child builds on may have reached the peer since its status.
    fn offer_other_payloads(&mut self, query: &Query, chain: &Chain) -> Selection<FetchRequest> {
        // The search would pass over every payload that `FetchClass::HeadPayloads` has yet to fetch.
        if !self.failed_classes.contains(&FetchClass::HeadPayloads)
            && let Some(payload) = chain.iter_needed_payloads().nth(MAX_HEAD_PAYLOAD_BACKLOG)
            && self.is_payload_implied(&payload, chain)
        {
            // The next status renews the offer. A blocked one would repeat this lookup in each poll.
            return Selection::Exhausted;
        }
        // Without a block that finalizes the peer's checkpoint, its chain connects only through payloads.
        let has_proof = chain.has_finality_proof(self.status.finalized.epoch);
        let newest_slot = self.status.leaves.iter().map(|leaf| leaf.slot).max().unwrap_or(0);
        let payloads = chain.iter_missing_payloads().rev().take(MAX_SEARCHED_PAYLOAD_COUNT).filter(
            |payload| {
                (payload.is_needed
                    || (payload.slot <= newest_slot && !self.is_payload_listed(payload)))
                    && !chain.is_payload_unsynced(payload.root)
                    && (self.is_payload_unfinalized(payload) || (payload.is_needed && !has_proof))
                    && !self.unavailable_payloads.contains(&payload.root)
                    && (self.failed_classes.contains(&FetchClass::HeadPayloads)
                        || !self.is_payload_implied(payload, chain))
            },
        );
        let offer = offer_payloads(payloads, query);
        self.is_payload_search_unfinished =
            matches!(&offer, Selection::Request(it) if it.count_items() == query.max_count);
        offer
    }

    /// A peer with fewer signers fetches from this node first, and then has at least as many. If its
    /// digest is the same two slots later, a limit has dropped those votes, and it may still have others.
    fn offer_votes(&mut self, query: &Query, importer: &mut Importer) -> Selection<FetchRequest> {
        let Importer { chain, pools, .. } = importer;
        let (own_summaries, clock_slot) = (summarize_votes(pools, chain), self.status.clock_slot);
        self.status.votes.retain(|summary| {
            let own = own_summaries.iter().find(|own| own.slot == summary.slot);
            // The relay is still delivering the current slot, so nearly equal counts need no repair.
            let is_current = summary.slot == clock_slot;
            let tolerance =
                if is_current { summary.signer_count / IN_TRANSIT_VOTE_DIVISOR } else { 0 };
            let is_settled = (self.vote_history.iter())
                .any(|(other, slot)| other == summary && clock_slot.saturating_sub(*slot) >= 2);
            summary.slot >= pools.get_first_counted_slot()
                && own.is_none_or(|own| {
                    own.digest != summary.digest
                        && (is_settled || own.signer_count <= summary.signer_count - tolerance)
                })
        });
        let is_reserved = |slot: &Slot| {
            (query.reserved.iter())
                .any(|it| matches!(it, FetchRequest::Votes(it) if it.contains(slot)))
        };
        let slots = self.status.votes.iter().map(|summary| summary.slot);
        offer_items(slots, is_reserved, query.max_count, FetchRequest::Votes)
    }
}

/// A block that was imported, finalized and pruned since it was claimed is not missing.
pub fn is_missing(block: Leaf, chain: &Chain) -> bool {
    block.slot > get_start_slot(chain.get_finalized().epoch) && !chain.has_block(block.root)
}

fn offer_payloads(
    payloads: impl Iterator<Item = MissingPayload>,
    query: &Query,
) -> Selection<FetchRequest> {
    let is_reserved = |root: &Root| {
        (query.reserved.iter())
            .any(|it| matches!(it, FetchRequest::Payloads(it) if it.contains(root)))
    };
    offer_items(payloads.map(|it| it.root), is_reserved, query.max_count, FetchRequest::Payloads)
}

fn offer_items<Item>(
    items: impl Iterator<Item = Item>,
    is_reserved: impl Fn(&Item) -> bool,
    max_count: usize,
    create_subject: impl Fn(Vec<Item>) -> FetchRequest,
) -> Selection<FetchRequest> {
    let mut items = items.peekable();
    if items.peek().is_none() {
        return Selection::Exhausted;
    }
    let items: Vec<Item> = items.filter(|item| !is_reserved(item)).take(max_count).collect();
    if items.is_empty() { Selection::Blocked } else { Selection::Request(create_subject(items)) }
}
