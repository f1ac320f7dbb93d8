//! Runs a `Lookahead` over the queued responses of `FetchClass::HeadBlocks`, as a job beside their import.
//! Those responses are one sequence of blocks, which is imported from its front.

use std::collections::VecDeque;
use std::sync::Arc;

use cassowary_state::{AuthenticatedBlock, Lookahead, MIN_LOOKAHEAD_BLOCK_COUNT};
use cassowary_storage::{DiskJob, JobQueue, StorageError};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Decode, Epoch, NetworkConfig, SignedBeaconBlock, Slot, get_epoch};

use super::limits::MAX_AUTHENTICATED_BLOCKS_PER_JOB;
use super::messages::Body;
use crate::chain::Chain;

/// The distance from a block's epoch to the source of its votes, while two thirds of the stake vote, also late.
const MAX_SOURCE_AGE_EPOCHS: Epoch = 3;

struct Outcome {
    blocks: Vec<AuthenticatedBlock>,
    /// See `Authentication::refused_count`.
    refused_count: usize,
    lookahead: Lookahead,
}

#[derive(Default)]
pub struct Authentication {
    pub is_enabled: bool,
    job_queue: JobQueue<Outcome>,
    /// Whether the job's blocks have left the sequence.
    is_job_obsolete: bool,
    /// The front of the sequence.
    blocks: VecDeque<AuthenticatedBlock>,
    /// The blocks after them that a job could not authenticate. They are verified in full.
    refused_count: usize,
    /// It is at the last of `blocks`, unless a job has it.
    lookahead: Option<Lookahead>,
}

fn decode_block(body: &Body) -> Option<Arc<SignedBeaconBlock>> {
    Decode::from_ssz_bytes(body).ok()
}

/// Returns whether the last votes in `blocks` claim a recent justification. Otherwise they have few votes, as on
/// a side of a partition, and a `Lookahead` saves less than its transition costs.
fn claims_justification(blocks: &[Arc<SignedBeaconBlock>]) -> bool {
    let Some(last_block) = blocks.last() else { return false };
    let min_epoch = get_epoch(last_block.message.slot).saturating_sub(MAX_SOURCE_AGE_EPOCHS);
    let last_blocks = blocks.iter().rev().take(MIN_LOOKAHEAD_BLOCK_COUNT);
    let mut votes = last_blocks.flat_map(|block| &block.message.body.attestations);
    votes.any(|vote| vote.data.source.epoch >= min_epoch)
}

/// Only a chain with a block in about every second slot is examined. The skipped epochs of a sparser one
/// are charged to a budget that only the import has.
fn examine_bodies(
    mut lookahead: Lookahead,
    bodies: &[Body],
    latest_slot: Slot,
    config: &NetworkConfig,
) -> Outcome {
    let max_slots = (lookahead.get_slot() + SLOTS_PER_EPOCH..).step_by(2);
    let candidates = Vec::from_iter(bodies.iter().zip(max_slots).map_while(|(body, max_slot)| {
        decode_block(body).filter(|block| block.message.slot <= max_slot.min(latest_slot))
    }));
    let blocks = match claims_justification(&candidates) {
        true => lookahead.authenticate_blocks(&candidates, config),
        false => Vec::new(),
    };
    let refused_count = bodies.len().min(candidates.len() + 1) - blocks.len();
    Outcome { blocks, refused_count, lookahead }
}

impl Authentication {
    pub fn new() -> Self {
        Self { is_enabled: true, ..Self::default() }
    }

    /// Applies the result of an ended job, and starts the next. `bodies` is the sequence.
    pub fn poll<'a>(
        &mut self,
        bodies: impl Iterator<Item = &'a Body> + Clone,
        chain: &mut Chain,
        latest_slot: Slot,
    ) -> Result<(), StorageError> {
        if let Some(outcome) = self.job_queue.take_result()?
            && !std::mem::take(&mut self.is_job_obsolete)
        {
            let (block_count, refused_count) = (outcome.blocks.len(), outcome.refused_count);
            tracing::debug!(block_count, refused_count, "authenticated fetched blocks");
            metrics::counter!("cassowary_sync_authenticated_blocks_total")
                .increment(block_count as u64);
            self.blocks.extend(outcome.blocks);
            (self.refused_count, self.lookahead) = (refused_count, Some(outcome.lookahead));
        }
        if self.blocks.is_empty() || self.refused_count > 0 {
            self.lookahead = None;
        }
        let bodies = bodies.skip(self.blocks.len()).take(MAX_AUTHENTICATED_BLOCKS_PER_JOB);
        if !self.is_enabled
            || !self.job_queue.is_idle()
            || self.refused_count > 0
            || bodies.clone().nth(MIN_LOOKAHEAD_BLOCK_COUNT - 1).is_none()
        {
            return Ok(());
        }
        let Some(lookahead) = self.lookahead.take().or_else(|| {
            let first_blocks = Vec::from_iter(bodies.clone().take(2).map_while(decode_block));
            chain.find_parent_state(&first_blocks).map(|state| Lookahead::new(&state))
        }) else {
            return Ok(());
        };
        let (bodies, config) = (Vec::from_iter(bodies.cloned()), chain.get_config().clone());
        self.job_queue.add_job(move || {
            // In the global pool, the import's short tasks would wait behind all of this job's.
            let pool = rayon::ThreadPoolBuilder::new().build().map_err(std::io::Error::other)?;
            Ok(pool.install(|| examine_bodies(lookahead.clone(), &bodies, latest_slot, &config)))
        });
        Ok(())
    }

    /// Returns the job, once.
    pub fn take_job(&mut self) -> Option<DiskJob> {
        self.job_queue.take_job()
    }

    /// Returns whether the front of the sequence waits for the job.
    pub fn is_pending(&self) -> bool {
        self.blocks.is_empty() && !self.job_queue.is_idle() && !self.is_job_obsolete
    }

    /// Returns the authenticated blocks at the front of the sequence.
    pub fn get_blocks(&mut self) -> &[AuthenticatedBlock] {
        self.blocks.make_contiguous()
    }

    /// Records that the first `block_count` blocks have left the sequence. They are either all authenticated,
    /// or none is.
    pub fn remove_blocks(&mut self, block_count: usize) {
        match self.blocks.is_empty() {
            true => self.refused_count = self.refused_count.saturating_sub(block_count),
            false => drop(self.blocks.drain(..block_count)),
        }
    }

    /// Records that blocks have left the sequence without an import.
    pub fn discard_results(&mut self) {
        let job_queue = std::mem::take(&mut self.job_queue);
        let (is_enabled, is_job_obsolete) = (self.is_enabled, !job_queue.is_idle());
        *self = Self { is_enabled, is_job_obsolete, job_queue, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::{BlockOptions, ChainBuilder};

    use super::*;

    #[test]
    fn only_a_chain_with_two_thirds_of_the_votes_claims_justification() {
        let (mut builder, mut blocks) = (ChainBuilder::new(1, 1024), Vec::new());
        for (participation, is_claimed) in [(1.0, true), (0.5, false), (0.75, true)] {
            for _ in 0..4 * SLOTS_PER_EPOCH {
                let options = BlockOptions { participation, ..Default::default() };
                blocks.push(builder.build_block(&options).unwrap().block);
                assert!(participation < 1.0 || blocks.len() < 3 || claims_justification(&blocks));
            }
            assert_eq!(claims_justification(&blocks), is_claimed, "participation {participation}");
        }
    }
}
