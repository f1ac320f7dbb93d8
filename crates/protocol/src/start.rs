//! Selects the checkpoint that a node starts from, among those that it trusts: the stored one, the
//! finality floor and the operator's.

use cassowary_history::AnchorData;
use cassowary_history::checkpoint::CheckpointError;
use cassowary_state::Anchor;
use cassowary_storage::{ChainStore, HistoryReader, StorageError};
use cassowary_types::{Checkpoint, NetworkConfig, PeriodSummary, Root, TreeHash, get_start_slot};

use crate::ProtocolError;
use crate::history::JobContext;

/// An anchor that the driver has to obtain before it can open the node.
#[derive(Debug)]
pub struct MissingAnchor {
    pub checkpoint: Checkpoint,
    trusted: [Option<Checkpoint>; 3],
    /// The trusted checkpoints that the store accepts as its anchor, newest first.
    candidates: Vec<Checkpoint>,
    /// Whether the newest candidate is only the operator's, and so can be a mistake.
    is_unconfirmed: bool,
    has_stored_anchor: bool,
    /// Of the stored anchor's state. Those of every descendant begin with them.
    stored_summaries: Vec<PeriodSummary>,
}

/// What follows a failed download of the anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fallback {
    /// Blocks lead from the stored anchor to the floor, and nothing is reported before it.
    OpenStoredAnchor,
    /// Obtain `MissingAnchor::checkpoint`, which may have changed.
    DownloadAgain,
}

impl MissingAnchor {
    /// Selects the newest of the stored checkpoint, `finality_floor` and `operator_checkpoint`, and
    /// returns `None` if `store` has its anchor. Nothing is written if they conflict.
    pub fn find(
        config: &NetworkConfig,
        store: &ChainStore,
        history: &HistoryReader,
        finality_floor: Option<Checkpoint>,
        operator_checkpoint: Option<Checkpoint>,
    ) -> Result<Option<Self>, ProtocolError> {
        let trusted = [store.get_finalized(), finality_floor, operator_checkpoint];
        let mut candidates = sort_checkpoints(config.get_genesis_checkpoint(), &trusted)?;
        candidates.retain(|candidate| Some(*candidate) >= store.get_finalized());
        let checkpoint = candidates[0];
        let stored_anchor = match store.load_anchor() {
            Err(StorageError::Damaged(cause)) => {
                tracing::warn!(cause, "the finalized state is damaged and is fetched again");
                None
            }
            result => result?,
        };
        if let Some(anchor) = &stored_anchor {
            let get_verified_root = |checkpoint: Checkpoint| {
                let record = history.get_record(get_start_slot(checkpoint.epoch), None);
                record.ok().map(|record| record.header.tree_hash_root())
            };
            check_descent(anchor, &trusted, get_verified_root)?;
            if anchor.checkpoint == checkpoint {
                store.keep_anchor(anchor.clone());
                return Ok(None);
            }
        }
        Ok(Some(Self {
            checkpoint,
            trusted,
            candidates,
            is_unconfirmed: ![store.get_finalized(), finality_floor].contains(&Some(checkpoint)),
            has_stored_anchor: stored_anchor.is_some(),
            stored_summaries: stored_anchor
                .map_or(Vec::new(), |anchor| anchor.state.get_historical_summaries().to_vec()),
        }))
    }

    /// Returns `error` if it stops the node. The operator's checkpoint can be a mistake, but only if
    /// peers contradict it, not if they merely lack it. The node's own finality is certain: if peers
    /// do not serve its state, blocks lead to it from any older trusted checkpoint.
    pub fn select_fallback(&mut self, error: CheckpointError) -> Result<Fallback, CheckpointError> {
        let cause = match error {
            CheckpointError::Unknown { .. } if self.is_unconfirmed => {
                tracing::warn!(%error, "cannot download the checkpoint; asking again");
                return Ok(Fallback::DownloadAgain);
            }
            _ if self.is_unconfirmed => return Err(error),
            CheckpointError::Invalid { .. } | CheckpointError::Cancelled => return Err(error),
            CheckpointError::Unknown { .. } => "no connected peer has finalized or kept it",
            CheckpointError::Conflicting { .. } => "most connected peers claim another chain",
            CheckpointError::Expired { .. } => "it is older than the states that peers keep",
        };
        let (checkpoint, floor) = (self.checkpoint, self.candidates[0]);
        let older = self.candidates.iter().copied().find(|candidate| *candidate < checkpoint);
        self.checkpoint = older.unwrap_or(floor);
        let next_step = match older {
            _ if self.has_stored_anchor => "importing blocks from the stored state up to the floor",
            Some(_) => "importing blocks from an older trusted checkpoint up to the floor",
            None => {
                "asking again; start with a recent --checkpoint, or with genesis.ssz and another, \
                 empty data directory; keep this one, which can hold the only copy of its blocks"
            }
        };
        tracing::warn!(
            %checkpoint,
            finality_floor = %floor,
            "cannot download the state of a finalized checkpoint: {cause}; {next_step}"
        );
        Ok(if self.has_stored_anchor {
            Fallback::OpenStoredAnchor
        } else {
            Fallback::DownloadAgain
        })
    }

    /// Stores `anchor`, which has been verified against `checkpoint`. Nothing is written if it
    /// conflicts with a trusted checkpoint, the stored state or `history`.
    pub fn store_anchor(
        &self,
        store: &ChainStore,
        history: &JobContext,
        anchor: &Anchor,
    ) -> Result<(), ProtocolError> {
        check_descent(anchor, &self.trusted, |_| None)?;
        history.reader.check_anchor(&AnchorData::new(anchor))?;
        if let Some(stored) = store.get_finalized()
            && !anchor.state.get_historical_summaries().starts_with(&self.stored_summaries)
        {
            return Err(ProtocolError::ConflictingCheckpoints(stored, anchor.checkpoint));
        }
        history.prepare_jump(anchor)?;
        store.initialize(anchor)?;
        store.keep_anchor(anchor.clone());
        Ok(())
    }
}

/// Returns `genesis` and `trusted`, newest first. Fails if two of them differ in one epoch.
fn sort_checkpoints(
    genesis: Checkpoint,
    trusted: &[Option<Checkpoint>],
) -> Result<Vec<Checkpoint>, ProtocolError> {
    let mut checkpoints: Vec<_> = trusted.iter().flatten().copied().chain([genesis]).collect();
    checkpoints.sort_by(|left, right| right.cmp(left));
    checkpoints.dedup();
    match checkpoints.windows(2).find(|pair| pair[0].epoch == pair[1].epoch) {
        Some(pair) => Err(ProtocolError::ConflictingCheckpoints(pair[0], pair[1])),
        None => Ok(checkpoints),
    }
}

/// Fails if `anchor` provably does not descend from an older checkpoint in `trusted`. For one that
/// is older than the anchor's `block_roots`, `get_verified_root` may know the chain's root.
pub(crate) fn check_descent(
    anchor: &Anchor,
    trusted: &[Option<Checkpoint>],
    get_verified_root: impl Fn(Checkpoint) -> Option<Root>,
) -> Result<(), ProtocolError> {
    for checkpoint in
        trusted.iter().flatten().filter(|older| older.epoch <= anchor.checkpoint.epoch)
    {
        let slot = get_start_slot(checkpoint.epoch);
        let root = if slot >= anchor.block.message.slot {
            Some(anchor.checkpoint.root)
        } else {
            anchor.state.get_block_root(slot).or_else(|| get_verified_root(*checkpoint))
        };
        if root.is_some_and(|root| root != checkpoint.root) {
            return Err(ProtocolError::ConflictingCheckpoints(*checkpoint, anchor.checkpoint));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_contradicted_operator_checkpoint_stops_the_node() {
        let [checkpoint, genesis] = [5, 0].map(|epoch| Checkpoint { epoch, root: Root::ZERO });
        let create_missing_anchor = |is_unconfirmed, has_stored_anchor| MissingAnchor {
            checkpoint,
            trusted: [None; 3],
            candidates: vec![checkpoint, genesis],
            is_unconfirmed,
            has_stored_anchor,
            stored_summaries: Vec::new(),
        };
        for (error, is_contradicted) in [
            (CheckpointError::Unknown { checkpoint, peer_count: 3 }, false),
            (CheckpointError::Conflicting { checkpoint, peer_count: 3 }, true),
            (CheckpointError::Expired { checkpoint, peer_count: 3 }, true),
        ] {
            let fallback = create_missing_anchor(false, true).select_fallback(error.clone());
            assert_eq!(fallback, Ok(Fallback::OpenStoredAnchor));
            let mut missing = create_missing_anchor(false, false);
            for expected in [genesis, checkpoint] {
                assert_eq!(missing.select_fallback(error.clone()), Ok(Fallback::DownloadAgain));
                assert_eq!(missing.checkpoint, expected);
            }
            for has_stored_anchor in [false, true] {
                let mut missing = create_missing_anchor(true, has_stored_anchor);
                let expected = (!is_contradicted).then_some(Fallback::DownloadAgain);
                assert_eq!(missing.select_fallback(error.clone()).ok(), expected);
                assert_eq!(missing.checkpoint, checkpoint);
            }
        }
    }
}
