//! What the node's directories show of a restore. See `journal/K1-restored-majority.md`.

use cassowary_storage::KeyStore;
use cassowary_types::Slot;

use super::last_current::has_recorded_head;
use super::limits::{LAUNCH_SLOTS, MAX_UNSYNCED_SLOTS};
use crate::chain::Chain;

/// What a signature shows of its signer's directories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SignerKind {
    /// The signer may lack blocks that it has voted for.
    Restored,
    Intact,
}

/// Returns whether `keys` are as `genesis` or `keys install` wrote them, and `start_slot` is so near to
/// their first signing slot that no use of another copy can have finalized anything.
pub fn is_unused_at_launch(keys: &KeyStore, start_slot: Slot) -> bool {
    keys.has_record()
        && keys.has_complete_records()
        && keys.get_finality_floor().is_none()
        && start_slot <= keys.get_last_signed_slot().unwrap_or(0) + LAUNCH_SLOTS
}

/// Returns the kind of a node that waits for evidence.
pub fn classify_node(chain: &Chain, keys: &KeyStore) -> SignerKind {
    // A power loss takes the newest blocks, also from every node at once.
    let is_data_old = !has_recorded_head(chain, keys)
        && keys
            .get_last_current()
            .is_some_and(|record| record.head_slot > chain.get_head().slot + MAX_UNSYNCED_SLOTS);
    match keys.is_copied() || is_data_old {
        true => SignerKind::Restored,
        false => SignerKind::Intact,
    }
}

/// Returns what the keys of a node that waits since `start_slot` are evidence of. Without a signing record
/// and without a block after its anchor, it holds nothing of what they have signed. At the launch of a
/// network, there need be nothing.
pub fn classify_own_keys(chain: &Chain, keys: &KeyStore, start_slot: Slot) -> Option<SignerKind> {
    let has_block = chain.get_head().root != chain.get_finalized().root;
    (has_block || keys.has_record() || start_slot <= LAUNCH_SLOTS)
        .then(|| classify_node(chain, keys))
}
