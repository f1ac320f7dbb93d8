//! Reads old blocks for the messages of peers in a disk job. Such a message is unverified, so it must
//! not make the head thread wait for a disk. See `docs/storage.md`.

use std::collections::VecDeque;

use cassowary_storage::{DiskJob, JobQueue, StorageError};
use cassowary_types::Root;
use cassowary_types::p2p::PeerId;

use super::imported_block::BlockDetails;
use super::limits::{MAX_PREFETCHES_PER_PEER, MAX_QUEUED_PREFETCHES};
use super::{Chain, SyncMode};

#[derive(Default)]
pub(super) struct Prefetch {
    /// See `Chain::set_read_deferral`.
    is_enabled: bool,
    queued_roots: VecDeque<(PeerId, Root)>,
    /// The details are `None` for a block that is not imported or is unreadable.
    job_queue: JobQueue<Vec<(PeerId, Root, Option<BlockDetails>)>>,
}

impl Chain {
    /// Returns whether a lookup of `root` can read a file while the node has a head to report. The block
    /// is then usually imported, but a repair can have dropped it, and the table's Bloom filter can err.
    pub fn needs_read(&self, root: Root) -> bool {
        self.sync_mode != SyncMode::Inline
            && root != self.get_head().root
            && self.tree.needs_read(root)
    }

    /// While `is_enabled`, lookups treat a block that `needs_read` as unknown. Enable it only for a
    /// message that can wait for its block.
    pub(crate) fn set_read_deferral(&mut self, is_enabled: bool) {
        self.prefetch.is_enabled = is_enabled;
    }

    pub(super) fn is_read_deferred(&self, root: Root) -> bool {
        self.prefetch.is_enabled && self.needs_read(root)
    }

    /// Queues a read of the block `root`, unless the queue or the share of `peer` is full.
    pub(crate) fn begin_prefetch(&mut self, peer: PeerId, root: Root) {
        let roots = &mut self.prefetch.queued_roots;
        if roots.len() < MAX_QUEUED_PREFETCHES
            && roots.iter().all(|(_, other_root)| *other_root != root)
            && roots.iter().filter(|(other, _)| *other == peer).count() < MAX_PREFETCHES_PER_PEER
        {
            roots.push_back((peer, root));
        }
    }

    /// Returns the job that reads the next queued blocks, once.
    pub(crate) fn take_prefetch_job(&mut self) -> Option<DiskJob> {
        let Prefetch { queued_roots, job_queue, .. } = &mut self.prefetch;
        if job_queue.is_idle() && !queued_roots.is_empty() {
            let count = queued_roots.len().min(MAX_PREFETCHES_PER_PEER);
            let roots = Vec::from_iter(queued_roots.drain(..count));
            let reader = self.tree.create_reader();
            let read_block =
                move |&(peer, root): &(PeerId, Root)| (peer, root, reader.warm_caches(root));
            job_queue.add_job(move || Ok(roots.iter().map(&read_block).collect()));
        }
        job_queue.take_job()
    }

    /// Returns the arguments of `begin_prefetch` whose job has ended since the last call.
    pub(crate) fn take_prefetched_roots(&mut self) -> Result<Vec<(PeerId, Root)>, StorageError> {
        let blocks = self.prefetch.job_queue.take_result()?.unwrap_or_default();
        blocks.iter().for_each(|(_, root, details)| self.tree.prefetched.insert(*root, *details));
        Ok(blocks.into_iter().map(|(peer, root, _)| (peer, root)).collect())
    }
}
