//! What one peer claims to hold, and which of it this node still has to fetch.

use std::collections::BTreeSet;

use cassowary_types::{Root, Slot, Timestamp, get_start_slot};

use super::limits::*;
use super::messages::{BlocksRequest, Leaf, Status, VoteSummary, summarize_votes};
use super::payloads::{PayloadSearch, Scope};
use crate::chain::Chain;
use crate::votes::Pools;

/// One in this many votes of the current slot may be late or in transit when a status is sent.
const IN_TRANSIT_VOTE_DIVISOR: u32 = 16;

/// The subject of a request in flight.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fetch {
    FinalizedBlocks { start_slot: Slot },
    Blocks { target: Root },
    Payloads(Vec<Root>),
    Votes(Vec<Slot>),
}

impl Fetch {
    pub fn is_for_blocks(&self) -> bool {
        matches!(self, Self::FinalizedBlocks { .. } | Self::Blocks { .. })
    }

    pub fn is_same_kind(&self, other: &Self) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
    }

    /// Returns the multiple of the straggler delay that an answer may take. Earlier stragglers of a
    /// bulk fetch suggest that this node is the bottleneck, which further copies would worsen. A
    /// block is requested elsewhere at once, since everything else waits for it, unless the node
    /// `is_far_behind` and the response is therefore a full one.
    pub fn get_straggler_factor(&self, straggler_count: usize, is_far_behind: bool) -> u32 {
        let size_factor = match self {
            _ if is_far_behind && self.is_for_blocks() => FULL_RESPONSE_STRAGGLER_FACTOR,
            Self::Blocks { .. } => return 1,
            Self::Payloads(roots) => roots.len(),
            Self::FinalizedBlocks { .. } | Self::Votes(_) => 2,
        };
        (size_factor * (1 + straggler_count).min(MAX_STRAGGLER_BACKOFF)) as u32
    }
}

/// A round starts with each status of the peer and fetches what that status reveals.
#[derive(Debug, Default)]
pub struct Peer {
    pub status: Option<Status>,
    pub next_status_time: Timestamp,
    pub is_status_in_flight: bool,
    /// When either side last sent a status.
    pub last_status_time: Timestamp,
    /// Whether the next status is sent even if the rotation does not select the peer: one is
    /// unanswered, or fetched data is to be announced.
    pub is_status_required: bool,
    /// Whether the peer has answered a status request since the clock last jumped. A status that
    /// it sends by itself may have waited in a buffer while this process was paused.
    pub has_answered: bool,
    pub is_fetch_in_flight: bool,
    /// Whether a status has started a new round since the last fetch was sent.
    pub has_status_since_fetch: bool,
    /// Whether the last fetch timed out, or was answered with fewer blocks than fit.
    pub is_slow: bool,
    /// Whether the last fetch was refused, other than as busy.
    pub has_refused: bool,
    /// No fetch is sent before this time.
    pub retry_time: Timestamp,
    /// Whether the peer failed to deliver something in this round.
    pub has_failed: bool,
    /// The peer's finalized blocks before this slot have been imported.
    pub finalized_cursor: Slot,
    /// The last block that the peer delivered.
    pub last_block_root: Option<Root>,
    /// The slot is `Slot::MAX` unless a status has named it.
    pub block_targets: Vec<Leaf>,
    /// Whether the missing payloads have to be compared with the peer's status.
    pub may_have_payloads: bool,
    /// The same for those on the chain of its head.
    pub may_have_head_payloads: bool,
    pub payloads: PayloadSearch,
    /// The slots, newest first, whose votes have not been compared or fetched in this round.
    pub vote_targets: Vec<VoteSummary>,
    /// Whether other leaves (0), other payloads (1) or votes (2) are fetched next.
    pub next_turn: usize,
}

/// The requests in flight to other peers that are expected to be answered soon.
pub struct ActiveFetches<'a> {
    pub fetches: Vec<&'a Fetch>,
    /// Whether the newest held block is more than a response behind the clock. Every target then
    /// yields the same next blocks, however the targets differ.
    pub is_far_behind: bool,
}

impl ActiveFetches<'_> {
    fn has_capacity(&self, fetch: &Fetch) -> bool {
        if self.is_far_behind && fetch.is_for_blocks() {
            return !self.fetches.iter().any(|other| other.is_for_blocks());
        }
        let max_count = match fetch {
            Fetch::FinalizedBlocks { .. } => 1,
            Fetch::Payloads(_) => MAX_ACTIVE_PAYLOAD_FETCHES,
            _ => MAX_ACTIVE_FETCHES_PER_KIND,
        };
        self.fetches.iter().filter(|other| other.is_same_kind(fetch)).count() < max_count
    }

    fn has_block(&self, root: Root) -> bool {
        self.fetches.contains(&&Fetch::Blocks { target: root })
    }

    fn has_payload(&self, root: Root) -> bool {
        self.fetches
            .iter()
            .any(|fetch| matches!(fetch, Fetch::Payloads(roots) if roots.contains(&root)))
    }

    fn has_votes(&self, slot: Slot) -> bool {
        self.fetches
            .iter()
            .any(|fetch| matches!(fetch, Fetch::Votes(slots) if slots.contains(&slot)))
    }
}

impl Peer {
    pub fn start_round(&mut self, status: Status, chain: &Chain) {
        let finalized_slot = get_start_slot(chain.get_finalized().epoch);
        let leaves = status.leaves.iter().rev().filter(|leaf| leaf.slot > finalized_slot);
        let leaves = Vec::from_iter(leaves.copied());
        self.vote_targets.clone_from(&status.votes);
        self.status = Some(status);
        leaves.into_iter().for_each(|leaf| self.add_block_target(leaf, chain));
        (self.may_have_payloads, self.may_have_head_payloads) = (true, true);
        self.payloads.start_round();
        (self.has_failed, self.has_status_since_fetch) = (false, true);
    }

    /// Makes `target` the next block to fetch after the peer's head. Beyond the limit, it forgets the
    /// oldest other target.
    pub fn add_block_target(&mut self, target: Leaf, chain: &Chain) {
        if !chain.has_block(target.root) && !self.has_block_target(target.root) {
            self.block_targets.insert(0, target);
        }
        if self.block_targets.len() > MAX_BLOCK_TARGETS_PER_PEER {
            let head = self.get_head_root();
            let index = self.block_targets.iter().rposition(|it| Some(it.root) != head);
            index.inspect(|index| _ = self.block_targets.remove(*index));
        }
    }

    /// Ends the round after a request that the peer did not fulfil.
    pub fn fail_round(&mut self) {
        self.has_failed = true;
        self.block_targets.clear();
        self.vote_targets.clear();
        (self.may_have_payloads, self.may_have_head_payloads) = (false, false);
    }

    /// Returns whether the peer's finalized block is beyond the held blocks.
    fn is_far_ahead(&self, chain: &Chain) -> bool {
        self.status.as_ref().is_some_and(|status| {
            status.finalized.epoch > chain.get_finalized().epoch
                && !chain.has_block(status.finalized.root)
        })
    }

    fn get_head_root(&self) -> Option<Root> {
        Some(self.status.as_ref()?.leaves.first()?.root)
    }

    fn is_head_a_target(&self) -> bool {
        self.get_head_root().is_some_and(|root| self.has_block_target(root))
    }

    fn has_block_target(&self, root: Root) -> bool {
        self.block_targets.iter().any(|target| target.root == root)
    }

    /// Returns whether blocks or payloads of the chain of the peer's head may be missing.
    pub fn has_head_targets(&self) -> bool {
        self.may_have_head_payloads || self.is_head_a_target()
    }

    /// Drops the targets that are no longer missing, and returns the next request for the rest.
    /// The chain of the peer's head comes first, and its blocks before its payloads. Equivocators
    /// can add other leaves without end, so those take turns with the remaining payloads and votes.
    pub fn select_fetch(
        &mut self,
        chain: &Chain,
        pools: &mut Pools,
        active: &ActiveFetches,
    ) -> Option<Fetch> {
        // A block that was imported, finalized and pruned since its status is not missing.
        let finalized_slot = get_start_slot(chain.get_finalized().epoch);
        self.block_targets.retain(|it| it.slot > finalized_slot && !chain.has_block(it.root));
        if self.is_far_ahead(chain) {
            let first_slot = chain.get_finalized_anchor().block.message.slot + 1;
            let start_slot = self.finalized_cursor.max(first_slot);
            let fetch = Fetch::FinalizedBlocks { start_slot };
            return (!self.has_failed && active.has_capacity(&fetch)).then_some(fetch);
        }
        if self.is_head_a_target() || (active.is_far_behind && !self.block_targets.is_empty()) {
            return self.select_blocks(active);
        }
        if let Some(fetch) = self.select_payloads(Scope::HeadChain, chain, active) {
            return Some(fetch);
        }
        let first_turn = if self.block_targets.is_empty() { 0 } else { self.next_turn };
        (first_turn..first_turn + 3).find_map(|turn| {
            let fetch = match turn % 3 {
                0 => self.select_blocks(active),
                1 => self.select_payloads(Scope::All, chain, active),
                _ => self.select_votes(chain, pools, active),
            };
            fetch.inspect(|_| self.next_turn = (turn + 1) % 3)
        })
    }

    fn select_blocks(&self, active: &ActiveFetches) -> Option<Fetch> {
        let head = self.get_head_root().filter(|_| self.is_head_a_target());
        let mut roots = head.into_iter().chain(self.block_targets.iter().map(|it| it.root));
        let target = roots.find(|root| !active.has_block(*root))?;
        Some(Fetch::Blocks { target }).filter(|fetch| active.has_capacity(fetch))
    }

    fn select_payloads(
        &mut self,
        scope: Scope,
        chain: &Chain,
        active: &ActiveFetches,
    ) -> Option<Fetch> {
        let may_have_any = match scope {
            Scope::HeadChain => &mut self.may_have_head_payloads,
            Scope::All => &mut self.may_have_payloads,
        };
        let status = self.status.as_ref().filter(|_| *may_have_any)?;
        if !active.has_capacity(&Fetch::Payloads(Vec::new())) {
            return None;
        }
        let is_requested = |root| active.has_payload(root);
        let roots = self.payloads.select_roots(scope, status, chain, is_requested);
        *may_have_any = roots.is_some();
        roots.filter(|roots| !roots.is_empty()).map(Fetch::Payloads)
    }

    /// A peer with fewer signers fetches from this node first, and then has at least as many.
    fn select_votes(
        &mut self,
        chain: &Chain,
        pools: &mut Pools,
        active: &ActiveFetches,
    ) -> Option<Fetch> {
        if self.vote_targets.is_empty() {
            return None;
        }
        let own_votes = summarize_votes(pools, chain);
        // A peer that is catching up lists old slots, whose votes `pools` would ignore.
        self.vote_targets.retain(|target| target.slot >= pools.get_first_counted_slot());
        let clock_slot = self.status.as_ref().map(|status| status.clock_slot);
        self.vote_targets.retain(|target| {
            let own = own_votes.iter().find(|own| own.slot == target.slot);
            // The relay is still delivering the current slot, so nearly equal counts need no repair.
            let is_current = Some(target.slot) == clock_slot;
            let tolerance =
                if is_current { target.signer_count / IN_TRANSIT_VOTE_DIVISOR } else { 0 };
            own.is_none_or(|own| {
                own.digest != target.digest && own.signer_count <= target.signer_count - tolerance
            })
        });
        let slots = self.vote_targets.iter().map(|target| target.slot);
        let slots = slots.filter(|slot| !active.has_votes(*slot));
        let slots: Vec<Slot> = slots.take(MAX_VOTE_SLOTS_PER_REQUEST).collect();
        (!slots.is_empty()).then_some(Fetch::Votes(slots)).filter(|it| active.has_capacity(it))
    }

    /// Names held blocks densely from the target's slot and sparsely towards the finalized block.
    /// The server starts after the newest that is on the target's chain, so a gap is sent again.
    pub fn build_blocks_request(&self, target: Root, chain: &Chain) -> BlocksRequest {
        let mut peer_leaves = self.status.iter().flat_map(|status| &status.leaves);
        let target_slot =
            peer_leaves.find(|leaf| leaf.root == target).map_or(Slot::MAX, |leaf| leaf.slot);
        let (head, leaves) = (chain.get_head(), chain.get_leaves(MAX_KNOWN_LEAF_COUNT));
        let mut known_roots = BTreeSet::from([chain.get_finalized().root]);
        known_roots.extend(self.last_block_root.filter(|root| chain.has_block(*root)));
        known_roots.extend(leaves.iter().map(|leaf| leaf.1));
        let finalized_slot = get_start_slot(chain.get_finalized().epoch);
        // The head stays behind the newest leaf until the payloads have been fetched.
        for (tip_slot, tip_root) in leaves.into_iter().take(1).chain([(head.slot, head.root)]) {
            let slots = (0..MAX_KNOWN_ANCESTOR_COUNT)
                .map_while(|exponent| tip_slot.min(target_slot).checked_sub((1 << exponent) - 1))
                .take_while(|slot| *slot > finalized_slot);
            known_roots.extend(slots.filter_map(|slot| chain.get_ancestor(tip_root, slot)));
        }
        BlocksRequest { target, known_roots: known_roots.into_iter().collect() }
    }
}
