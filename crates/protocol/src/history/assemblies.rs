//! The large payloads and the runs of blocks of which some pieces have arrived.

use std::time::Duration;

use cassowary_history::backfill::{Item, ItemKind, Part};
use cassowary_history::download::VerifiedPayloadPiece;
use cassowary_history::{
    BlockCommitments, BlocksRequest, PartialPayload, VerifiedBlocks, VerifiedPayloads,
};
use cassowary_types::memory::PoolLimit;
use cassowary_types::{PayloadHeader, Slot, Timestamp};

use super::transfer::VerifiedItem;

/// The oldest assemblies continue as far as their final sizes fit, and one at any size. The others wait.
const ASSEMBLY_POOL: PoolLimit =
    PoolLimit { guaranteed_bytes: 12 * 1024 * 1024, max_bytes: 32 * 1024 * 1024 };
/// After this time without a request, an assembly is dropped in favour of those that wait.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

/// What a read asks for, and what an assembly yields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FetchTarget {
    Blocks(BlocksRequest),
    Payload(Slot),
}

impl FetchTarget {
    pub(super) fn get_item(self) -> Item {
        match self {
            Self::Blocks(request) => ItemKind::Blocks.get_item_at(request.start_slot),
            Self::Payload(slot) => ItemKind::Payloads.get_item_at(slot),
        }
    }
}

/// A verified response.
pub(super) enum VerifiedPiece {
    Item(VerifiedItem),
    PayloadHeader(Box<PartialPayload>),
    Payload(Slot, VerifiedPayloadPiece),
    /// A prefix of the blocks of a request that ends at `end_slot`.
    Blocks {
        commitments: BlockCommitments,
        blocks: VerifiedBlocks,
        end_slot: Slot,
    },
}

enum Contents {
    Payload(Box<PartialPayload>),
    /// Consecutive pieces from the start of the target, and their bytes.
    Blocks(Vec<VerifiedBlocks>, usize),
}

struct Assembly {
    target: FetchTarget,
    contents: Contents,
    /// When it last had a request, or waited for others.
    active_time: Timestamp,
}

impl Assembly {
    fn estimate_final_bytes(&self) -> usize {
        match (&self.contents, self.target) {
            (Contents::Payload(payload), _) => payload.get_assembly().get_envelope_bytes(),
            (Contents::Blocks(pieces, byte_count), FetchTarget::Blocks(request)) => {
                let slot_count: usize = pieces.iter().map(|it| it.get_slots().count()).sum();
                byte_count * usize::from(request.slot_count) / slot_count.max(1)
            }
            (Contents::Blocks(_, byte_count), FetchTarget::Payload(_)) => *byte_count,
        }
    }

    fn list_next_parts(&self) -> Vec<Part> {
        match &self.contents {
            Contents::Payload(payload) => {
                let indices = payload.get_assembly().iter_missing_indices();
                indices.map(|index| Part::Payload { slot: payload.get_slot(), index }).collect()
            }
            Contents::Blocks(pieces, _) => Vec::from_iter(
                pieces.last().map(|piece| Part::Blocks { start_slot: piece.get_slots().end }),
            ),
        }
    }
}

/// The oldest first.
#[derive(Default)]
pub(super) struct Assemblies(Vec<Assembly>);

impl Assemblies {
    pub fn get_header(&self, slot: Slot) -> Option<&PayloadHeader> {
        self.0.iter().find_map(|assembly| match &assembly.contents {
            Contents::Payload(payload) if payload.get_slot() == slot => {
                Some(payload.get_assembly().get_header())
            }
            _ => None,
        })
    }

    pub fn retain(&mut self, is_needed: impl Fn(FetchTarget) -> bool) {
        self.0.retain(|assembly| is_needed(assembly.target));
    }

    /// Adds the verified response to a request for `target`, which has `byte_count` bytes. Returns the item
    /// that it is or completes.
    pub fn add_piece(
        &mut self,
        target: Option<FetchTarget>,
        (piece, byte_count): (VerifiedPiece, usize),
        now: Timestamp,
    ) -> Option<VerifiedItem> {
        match piece {
            VerifiedPiece::Item(item) => Some(item),
            VerifiedPiece::PayloadHeader(payload) => {
                self.find_or_add(
                    FetchTarget::Payload(payload.get_slot()),
                    Contents::Payload(payload),
                    now,
                );
                None
            }
            VerifiedPiece::Payload(slot, piece) => {
                let index = self.0.iter().position(|it| it.target == FetchTarget::Payload(slot))?;
                let Contents::Payload(payload) = &mut self.0[index].contents else { return None };
                let payloads: VerifiedPayloads = payload.add_piece(piece)?;
                self.0.remove(index);
                Some(VerifiedItem::Payloads(payloads))
            }
            VerifiedPiece::Blocks { commitments, blocks, end_slot } => {
                let Some(target @ FetchTarget::Blocks(request)) = target else { return None };
                let slots = blocks.get_slots();
                if slots.start == request.start_slot {
                    self.find_or_add(target, Contents::Blocks(Vec::new(), 0), now);
                }
                let index = self.0.iter().position(|it| it.target == target)?;
                let Contents::Blocks(pieces, total_bytes) = &mut self.0[index].contents else {
                    return None;
                };
                let next_slot = pieces.last().map_or(request.start_slot, |it| it.get_slots().end);
                if slots.start != next_slot {
                    return None;
                }
                pieces.push(blocks);
                *total_bytes += byte_count;
                let pieces = (slots.end == end_slot).then(|| std::mem::take(pieces))?;
                self.0.remove(index);
                Some(VerifiedItem::Blocks(commitments, pieces))
            }
        }
    }

    fn find_or_add(&mut self, target: FetchTarget, contents: Contents, now: Timestamp) {
        if self.0.iter().all(|assembly| assembly.target != target) {
            self.0.push(Assembly { target, contents, active_time: now });
        }
    }

    /// Returns the next parts of each assembly, which are none for one that waits.
    pub fn poll_next_parts(
        &mut self,
        has_request: impl Fn(FetchTarget) -> bool,
        now: Timestamp,
    ) -> Vec<(FetchTarget, Vec<Part>)> {
        let total_bytes = self.0.iter().map(Assembly::estimate_final_bytes).sum();
        let max_bytes = ASSEMBLY_POOL.get_limit(0, total_bytes);
        for assembly in self.0.iter_mut().filter(|it| has_request(it.target)) {
            assembly.active_time = now;
        }
        if total_bytes > max_bytes && self.0.len() > 1 {
            self.0.retain(|assembly| now < assembly.active_time + IDLE_TIMEOUT);
        }
        let mut used_bytes = 0;
        let list_parts = |(index, assembly): (usize, &mut Assembly)| {
            used_bytes += assembly.estimate_final_bytes();
            if index > 0 && used_bytes > max_bytes {
                assembly.active_time = now;
                return (assembly.target, Vec::new());
            }
            (assembly.target, assembly.list_next_parts())
        };
        self.0.iter_mut().enumerate().map(list_parts).collect()
    }
}
