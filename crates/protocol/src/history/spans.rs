//! Serves a span's blocks and base from the stores, and from what this node has downloaded for its own join.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use cassowary_history::checkpoint::{SPAN_EPOCHS, Span, encode_ancestors};
use cassowary_history::messages::{AncestorsRequest, Bitmap, CheckpointStatus, SpanOffer};
use cassowary_types::constants::SLOTS_PER_CHUNK;
use cassowary_types::p2p::MAX_FINALIZED_BLOCKS_RESPONSE_BYTES;
use cassowary_types::{Encode, Epoch, SignedBeaconBlock, Slot, get_start_slot};

use super::jobs::JobContext;

impl JobContext {
    /// Returns the longest end of `slots` whose finalized blocks are all stored.
    fn find_stored_slots(&self, slots: Range<Slot>) -> Range<Slot> {
        let finalized_epoch = self.chain.get_finalized().map(|checkpoint| checkpoint.epoch);
        let end_slot = finalized_epoch.map_or(0, |epoch| slots.end.min(get_start_slot(epoch) + 1));
        let archived_end_slot = self.chain.get_first_finalized_slot().unwrap_or(0).min(end_slot);
        let candidates = Vec::from_iter(slots.start..end_slot);
        let missing_count =
            candidates.partition_point(|slot| !self.reader.has_blocks(*slot..archived_end_slot));
        candidates.get(missing_count).map_or(0..0, |start_slot| *start_slot..end_slot)
    }

    /// `span` is this node's own.
    pub(super) fn build_span_offer(
        &self,
        base_epoch: Epoch,
        status: Option<CheckpointStatus>,
        span: Option<&Span>,
    ) -> SpanOffer {
        // The base's block precedes its slot if that was skipped.
        let start_slot = get_start_slot(base_epoch).saturating_sub(SLOTS_PER_CHUNK);
        let end_slot = get_start_slot(base_epoch.saturating_add(SPAN_EPOCHS));
        let [stored_slots, unsigned_slots] = [
            self.find_stored_slots(start_slot..end_slot),
            span.map_or(0..0, Span::get_block_slots),
        ]
        .map(|slots| (slots.start, slots.end));
        let pieces = Bitmap::new(&span.map(|it| it.list_pieces(base_epoch)).unwrap_or_default());
        SpanOffer { status, pieces, stored_slots, unsigned_slots }
    }

    /// Returns the stored finalized blocks in the end of `slots`, oldest first, as far as a response can hold them.
    fn read_stored_blocks(&self, slots: Range<Slot>) -> Option<VecDeque<SignedBeaconBlock>> {
        let (mut slots, mut blocks) = (self.find_stored_slots(slots), VecDeque::new());
        let mut byte_count = 0;
        while !slots.is_empty() {
            let mut part = self.read_finalized_blocks(slots.start, slots.end - slots.start).ok()?;
            part.retain(|block| block.message.slot < slots.end);
            let Some(last_block) = part.last() else { break };
            slots.start = last_block.message.slot + 1;
            byte_count += part.iter().map(Encode::ssz_bytes_len).sum::<usize>();
            blocks.extend(part);
            while byte_count > MAX_FINALIZED_BLOCKS_RESPONSE_BYTES {
                byte_count -= blocks.pop_front()?.ssz_bytes_len();
            }
        }
        Some(blocks)
    }

    /// Like `read_stored_blocks` for the last `SLOTS_PER_CHUNK` slots with a block before `end_slot`.
    fn read_blocks_before(&self, mut end_slot: Slot) -> Option<VecDeque<SignedBeaconBlock>> {
        loop {
            let slots = end_slot.saturating_sub(SLOTS_PER_CHUNK)..end_slot;
            let blocks = self.read_stored_blocks(slots.clone())?;
            if !blocks.is_empty()
                || slots.start == 0
                || self.find_stored_slots(slots.clone()) != slots
            {
                return Some(blocks);
            }
            end_slot = slots.start;
        }
    }

    /// `unsigned_blocks` are the result of `Span::find_ancestors`.
    pub(super) fn read_ancestors(
        &self,
        request: AncestorsRequest,
        unsigned_blocks: Vec<Arc<SignedBeaconBlock>>,
    ) -> Option<Vec<u8>> {
        let end_slot = request.last_slot.saturating_add(1);
        let start_slot = end_slot.saturating_sub(SLOTS_PER_CHUNK);
        let encode_blocks =
            |blocks: Option<VecDeque<_>>| encode_ancestors(request, blocks?.into_iter().rev());
        match unsigned_blocks.is_empty() || request.needs_signature {
            true => {
                encode_blocks(self.read_stored_blocks(start_slot.max(request.base_slot)..end_slot))
                    .or_else(|| encode_blocks(self.read_blocks_before(end_slot)))
            }
            false => {
                encode_ancestors(request, unsigned_blocks.into_iter().map(Arc::unwrap_or_clone))
            }
        }
    }
}
