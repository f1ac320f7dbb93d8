//! What the node's directories show of a restore. See `journal/bugs/K1-restored-majority.md`.

use cassowary_storage::{KeyStore, ValidatorKey, VoteBounds};
use cassowary_types::{Epoch, Slot};

use super::last_current::has_recorded_head;
use super::limits::{LAUNCH_SLOTS, MAX_UNSYNCED_SLOTS};
use crate::chain::Chain;

/// What a signature shows of its signer's directories.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

/// Returns whether neither directory shows that the network has run before `start_slot`. A key without a
/// record can have signed. Even a minority's block shows it, since a majority can have run without its proposer.
pub fn precedes_launch(chain: &Chain, keys: &KeyStore, start_slot: Slot) -> bool {
    (keys.has_complete_records() || keys.is_recovered())
        && keys.get_last_signed_slot().is_none()
        && keys.get_finality_floor().is_none_or(|floor| floor.epoch == 0)
        && keys.get_last_current().is_none_or(|record| record.head_slot == 0)
        && chain.get_finalized().epoch == 0
        && chain.iter_blocks(1).next().is_none_or(|(slot, _)| slot >= start_slot)
}

/// Returns the highest epoch that the head's chain justifies.
pub fn get_head_justified_epoch(chain: &Chain) -> Epoch {
    let justified = chain.get_head_state().get_unrealized_justified_checkpoint();
    justified.epoch.max(chain.get_finalized().epoch)
}

/// Returns whether no vote of a key with `bounds` has a source after `justified_epoch`.
fn covers_sources(keys: &KeyStore, justified_epoch: Epoch, bounds: VoteBounds) -> bool {
    (bounds.is_complete || keys.is_recovered()) && bounds.min_source_epoch <= justified_epoch
}

/// Returns the kind of a node that waits for evidence.
pub fn classify_node(chain: &Chain, keys: &KeyStore) -> SignerKind {
    // A stale peer's chain has recent blocks, but does not justify the source of the keys' votes.
    let justified_epoch = get_head_justified_epoch(chain);
    match keys
        .count_keys_by_bounds()
        .into_keys()
        .all(|it| covers_sources(keys, justified_epoch, it))
    {
        true => classify_directories(chain, keys),
        false => SignerKind::Restored,
    }
}

pub fn classify_directories(chain: &Chain, keys: &KeyStore) -> SignerKind {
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
        .then(|| classify_directories(chain, keys))
}

/// Groups the keys of a node whose directories are of `directory_kind`. A key is intact only if the head's
/// chain justifies the source of each of its votes, which is unknown without a complete record. The other
/// keys stay intact, since a power loss can take the justifying block from every node at once.
pub fn group_keys_by_kind<'a>(
    chain: &Chain,
    keys: &'a KeyStore,
    directory_kind: SignerKind,
) -> [(SignerKind, Vec<&'a ValidatorKey>); 2] {
    let justified_epoch = get_head_justified_epoch(chain);
    let (intact_keys, restored_keys) = keys.get_keys().iter().partition(|key| {
        directory_kind == SignerKind::Intact
            && keys
                .get_vote_bounds(key.index)
                .is_some_and(|it| covers_sources(keys, justified_epoch, it))
    });
    [(SignerKind::Intact, intact_keys), (SignerKind::Restored, restored_keys)]
}
