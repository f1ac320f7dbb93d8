//! Recovery from damaged chain data without a new process. See `journal/disk-damage.md`.

use cassowary_storage::StorageError;
use cassowary_types::p2p::{NetworkCommand, Refusal, Verdict};
use cassowary_types::{Timestamp, get_epoch};

use super::Node;
use crate::ProtocolError;
use crate::chain::limits::MAX_REPAIRS_PER_EPOCH;
use crate::chain::{Chain, ChainEvent, OpenError};
use crate::import::Importer;
use crate::votes::Pools;

/// Removes from `command` what can rest on a lookup in a damaged table. Returns whether it is still to be sent.
fn withhold_command(command: &mut NetworkCommand) -> bool {
    match command {
        NetworkCommand::Publish { .. } | NetworkCommand::ReportPeer { .. } => return false,
        NetworkCommand::ReportVerdict { verdict, .. } => *verdict = Verdict::Ignore,
        NetworkCommand::Respond { result, .. } => *result = Err(Refusal::Unavailable),
        _ => {}
    }
    true
}

impl Node {
    /// Continues after `error`, which another method has returned, if it reports damaged data. The
    /// chain is restored as at a start, which drops what is damaged, and the node catches up before
    /// it reports or signs again. Fails for any other error, and for damage that repairs do not remove.
    pub fn repair(mut self, error: ProtocolError, now: Timestamp) -> Result<Self, ProtocolError> {
        let ProtocolError::Storage(StorageError::Damaged(cause)) = &error else {
            return Err(error);
        };
        let epoch = get_epoch(self.config.get_slot_at(now));
        self.recent_repairs.retain(|(repair_epoch, _)| *repair_epoch == epoch);
        let repeat_count = self.recent_repairs.iter().filter(|it| it.1 == *cause).count();
        if repeat_count >= MAX_REPAIRS_PER_EPOCH {
            return Err(error);
        }
        self.recent_repairs.push((epoch, cause.clone()));
        tracing::warn!(%error, "restoring the chain without the damaged data");
        metrics::counter!("cassowary_chain_repairs_total").increment(1);
        let (store, anchor) =
            (self.get_chain().get_store().clone(), self.get_chain().get_finalized_anchor().clone());
        store.seal_log()?;
        // Damage that recurs can lie in what the summary covers.
        if repeat_count > 0 {
            store.invalidate_summary();
        }
        // The error may have left both half updated, and new pools let peers redeliver every vote.
        drop(self.importer);
        if store.check_table().is_err() {
            self.commands.retain_mut(withhold_command);
            store.rebuild_table()?;
            if store.get_finalized() < Some(anchor.checkpoint) {
                store.initialize(&anchor)?;
            }
        }
        let chain = match Chain::open(self.config.clone(), store.clone()) {
            // The stored finalized state is lost, and the one in memory replaces it.
            Err(OpenError::Storage(StorageError::Damaged(_))) => {
                store.initialize(&anchor)?;
                Chain::open(self.config.clone(), store)?
            }
            result => result?,
        };
        let mut pools = Pools::new();
        self.duties.register_validators(&mut pools);
        self.duties.discard_signed_messages();
        let keys = self.duties.get_keys();
        self.readiness.set_time(&chain, keys, now);
        self.readiness.restart_wait(&chain, keys);
        self.events.retain(|event| matches!(event, ChainEvent::Finalized(_)));
        if chain.get_finalized() != anchor.checkpoint {
            self.events.push(ChainEvent::Finalized(chain.get_finalized_anchor().clone()));
        }
        Ok(Self {
            importer: Importer::new(chain, pools),
            sync: self.sync.restart(self.config.clone(), now),
            is_poll_unfinished: true,
            ..self
        })
    }
}
