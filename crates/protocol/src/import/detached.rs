//! Imports the store's detached records, once the block that they need is stored again.

use cassowary_storage::{DetachedRecord, RecordVerifier, StorageError};

use super::{Admission, Context, Dependency, Importer, Source};
use crate::chain::SignatureVerifier;

/// In one turn of the head thread.
const MAX_IMPORTS_PER_CALL: usize = 8;

impl Importer {
    /// Verifies each record like a peer's, and stores it again.
    pub(super) fn import_detached(&mut self, context: &Context) -> Result<(), StorageError> {
        let store = self.chain.get_store().clone();
        for _ in 0..MAX_IMPORTS_PER_CALL {
            match store.take_detached_record(self.current_slot)? {
                Some(DetachedRecord::Block(block)) => {
                    let import = self.import_block(block, Source::Local, true, context)?;
                    if let Admission::Deferred(Dependency::Slot(slot)) = import.admission {
                        store.retry_detached_records(slot);
                    } else if import.needs_endorsement {
                        store.retry_detached_records(self.current_slot + 1);
                    }
                }
                Some(DetachedRecord::Payload(root, encoding)) if self.chain.has_block(root) => {
                    self.chain.import_payloads([encoding])?;
                }
                // Finality has passed the block in the batch that delivered it.
                Some(DetachedRecord::Payload(root, encoding)) => {
                    let verifier = SignatureVerifier(self.chain.get_config());
                    if let Some(record) = store.read_record(root)?
                        && verifier.is_valid_payload(&record, &encoding, self.chain.get_registry())
                    {
                        store.begin_payload(record.block.message.slot, root, encoding)?;
                    }
                }
                None => break,
            }
        }
        Ok(())
    }
}
