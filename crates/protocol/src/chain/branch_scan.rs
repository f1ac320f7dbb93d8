//! Sync committee seats endorse a branch of any length whose first blocks carry no votes.
//!
//! Votes far along a branch cannot be verified before its import, since their committees depend on it. The sync
//! committee is known for two periods. A *scan* therefore follows the branch by hashes alone until seats have signed
//! one of its blocks. Each seat endorses a bounded number of blocks for each slot. See `journal/fork-allowance.md`.

use std::sync::Arc;

use cassowary_types::constants::{SLOTS_PER_EPOCH, SYNC_COMMITTEE_SIZE};
use cassowary_types::{
    Domain, Epoch, Root, SignedBeaconBlock, Slot, TreeHash, get_epoch, get_root_prefix,
    iter_set_bits,
};

use super::Chain;
use super::limits::{ENDORSED_BLOCKS_PER_SLOT, MAX_SCANNED_BLOCKS};
use super::recent_map::RecentMap;

/// The slots of one seat that endorse a block.
const SEAT_SLOTS_PER_BLOCK: Slot = SYNC_COMMITTEE_SIZE as Slot / ENDORSED_BLOCKS_PER_SLOT;
/// The seats that refill the regeneration budget, each once an epoch. They stand for as much stake as votes need for that.
const REFILLING_SEAT_COUNT: usize = (SEAT_SLOTS_PER_BLOCK / SLOTS_PER_EPOCH) as usize;

/// A chain of one peer that extends an imported block, and that nothing has endorsed yet.
#[derive(Debug)]
pub struct BranchScan {
    /// The last block, or the imported one.
    pub last_block: (Slot, Root),
    /// The root prefix of each block. A collision would only exempt one more block from the limits.
    block_ids: Vec<u64>,
}

#[derive(Debug)]
pub enum ScanOutcome {
    /// The first blocks of the scan can be imported.
    Endorsed,
    /// The descendants of the last block may endorse it.
    Unfinished(BranchScan),
    /// The blocks do not continue the scan, or it is too long.
    Failed,
}

#[derive(Clone, Copy, Debug, Default)]
struct Seat {
    first_unused_slot: Slot,
    first_refill_epoch: Epoch,
}

#[derive(Debug)]
pub struct SeatEndorsements {
    seats: Vec<Seat>,
    /// The endorsed blocks, and whether a refusal of each may still refill the regeneration budget.
    block_ids: RecentMap<u64, bool>,
}

impl Default for SeatEndorsements {
    fn default() -> Self {
        let block_ids = RecentMap::new("scanned_roots", 2 * MAX_SCANNED_BLOCKS);
        Self { seats: vec![Seat::default(); SYNC_COMMITTEE_SIZE], block_ids }
    }
}

impl SeatEndorsements {
    pub fn contains(&self, root: Root) -> bool {
        self.block_ids.get(&get_root_prefix(root)).is_some()
    }
}

fn iter_seats(block: &SignedBeaconBlock) -> impl Iterator<Item = usize> {
    iter_set_bits(block.message.body.sync_aggregate.sync_committee_bits.as_slice())
}

impl Chain {
    /// Scans `blocks`, the first of which a limit has refused.
    pub fn begin_scan(&mut self, blocks: &[Arc<SignedBeaconBlock>]) -> ScanOutcome {
        let Some(first) = blocks.first().map(|block| &block.message) else {
            return ScanOutcome::Failed;
        };
        let root = first.compute_header().tree_hash_root();
        let outcome = match self.seat_endorsements.contains(root) {
            true => ScanOutcome::Failed,
            false => {
                let scan = BranchScan { last_block: (0, first.parent_root), block_ids: Vec::new() };
                self.continue_scan(scan, blocks)
            }
        };
        // An earlier refill could be used up before the blocks have been fetched again.
        let (block_ids, id) = (&mut self.seat_endorsements.block_ids, get_root_prefix(root));
        if block_ids.get(&id) == Some(true) {
            block_ids.insert(id, false);
            self.states.grant_regeneration();
            return ScanOutcome::Endorsed;
        }
        outcome
    }

    /// Adds the next `blocks` to `scan`. It costs their hashes, and one signature verification at most.
    pub fn continue_scan(
        &mut self,
        mut scan: BranchScan,
        blocks: &[Arc<SignedBeaconBlock>],
    ) -> ScanOutcome {
        let slots = self.get_finalized_anchor().block.message.slot..self.states.get_current_slot();
        let endorsements = &self.seat_endorsements;
        let count_unused_slots = |seat: usize| {
            slots.end.saturating_sub(endorsements.seats[seat].first_unused_slot.max(slots.start))
        };
        let is_new = |id: &u64| endorsements.block_ids.get(id).is_none();
        let mut new_count = scan.block_ids.iter().filter(|id| is_new(id)).count() as Slot;
        // The last block whose seats can endorse the scan up to it, with the number of those blocks, and of the new ones.
        let mut proof = None;
        for block in blocks {
            let (header, (last_slot, last_root)) =
                (block.message.compute_header(), scan.last_block);
            if header.parent_root != last_root
                || header.slot <= last_slot
                || header.slot > slots.end + 1
                || scan.block_ids.len() == MAX_SCANNED_BLOCKS
            {
                return ScanOutcome::Failed;
            }
            // Anyone can copy the seats' signature into another child, so it counts only for new ancestors.
            let has_new_ancestor = new_count > 0;
            scan.last_block = (header.slot, header.tree_hash_root());
            scan.block_ids.push(get_root_prefix(scan.last_block.1));
            new_count += Slot::from(scan.block_ids.last().is_some_and(is_new));
            let unused_slots: Slot = iter_seats(block).map(count_unused_slots).sum();
            if has_new_ancestor && unused_slots >= new_count * SEAT_SLOTS_PER_BLOCK {
                proof = Some((block, scan.block_ids.len(), new_count));
            }
        }
        let Some((block, block_count, new_count)) = proof else {
            return ScanOutcome::Unfinished(scan);
        };
        if !self.has_known_seat_signature(block) {
            return ScanOutcome::Failed;
        }
        let SeatEndorsements { seats, block_ids } = &mut self.seat_endorsements;
        let (mut due_slots, clock_epoch) = (new_count * SEAT_SLOTS_PER_BLOCK, get_epoch(slots.end));
        let mut refill_count = 0;
        for index in iter_seats(block) {
            let Seat { first_unused_slot, first_refill_epoch } = &mut seats[index];
            let first_slot = slots.start.max(*first_unused_slot);
            let slot_count = slots.end.saturating_sub(first_slot).min(due_slots);
            (*first_unused_slot, due_slots) = (first_slot + slot_count, due_slots - slot_count);
            if refill_count < REFILLING_SEAT_COUNT && *first_refill_epoch <= clock_epoch {
                (*first_refill_epoch, refill_count) = (clock_epoch + 1, refill_count + 1);
            }
        }
        for (index, id) in scan.block_ids[..block_count].iter().enumerate() {
            block_ids.insert(*id, index == 0 && refill_count == REFILLING_SEAT_COUNT);
        }
        metrics::counter!("cassowary_chain_endorsed_blocks_total").increment(new_count);
        ScanOutcome::Endorsed
    }

    /// Returns whether the seats of `block` have signed its parent, in the committee that the finalized state
    /// or else the head's has for its slot.
    fn has_known_seat_signature(&self, block: &SignedBeaconBlock) -> bool {
        let mut states = [&self.get_finalized_anchor().state, self.get_head_state()].into_iter();
        let members =
            states.find_map(|state| state.get_sync_committee_indices(block.message.slot).ok());
        members.is_some_and(|members| {
            self.config.signature_scheme.fast_aggregate_verify(
                self.get_registry()
                    .iter_validator_keys(iter_seats(block).map(|seat| members[seat])),
                self.config.get_signing_root(Domain::SyncCommittee, block.message.parent_root),
                &block.message.body.sync_aggregate.sync_committee_signature,
            )
        })
    }
}
