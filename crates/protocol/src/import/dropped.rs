//! Imports the blocks and payloads that a start or a repair has dropped, from the node's own log.

use cassowary_storage::{DroppedRecord, StorageError};

use super::{Admission, Context, Dependency, Importer, Source};

/// Records of the log that one turn of the head thread visits.
const MAX_SCAN_STEPS_PER_CALL: usize = 256;
/// An import counts as this many of them.
const STEPS_PER_IMPORT: usize = 32;

impl Importer {
    /// Verifies each record like a peer's, and stores it again at the end of the log.
    pub(super) fn import_dropped(&mut self, context: &Context) -> Result<(), StorageError> {
        let (store, mut step_count) = (self.chain.get_store().clone(), 0);
        while step_count < MAX_SCAN_STEPS_PER_CALL && store.is_dropped_scan_due(self.current_slot) {
            let record = store.scan_dropped_records(self.current_slot)?;
            step_count += if record.is_some() { STEPS_PER_IMPORT } else { 1 };
            match record {
                Some(DroppedRecord::Block(block)) => {
                    let import = self.import_block(block, Source::Local, true, context)?;
                    if let Admission::Deferred(Dependency::Slot(slot)) = import.admission {
                        store.retry_dropped_records(slot);
                    } else if import.needs_endorsement {
                        store.retry_dropped_records(self.current_slot + 1);
                    }
                }
                Some(DroppedRecord::Payload(encoding)) => {
                    self.chain.import_payloads([encoding])?;
                }
                None => {}
            }
        }
        Ok(())
    }
}
