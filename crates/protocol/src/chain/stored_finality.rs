//! Completes the finality of a store that has just been opened, from the other checkpoints that the node trusts.

use cassowary_state::Registry;
use cassowary_storage::{ChainStore, HistoryReader, RecordVerifier, StorageError};
use cassowary_types::constants::{
    CURRENT_SYNC_COMMITTEE_FIELD, FINALIZED_CHECKPOINT_FIELD, NEXT_SYNC_COMMITTEE_FIELD,
    PERIOD_FIRST_BLOCK_SLOT_FIELD, SLOTS_PER_EPOCH, STATE_FIELD_COUNT,
};
use cassowary_types::merkle::merkleize;
use cassowary_types::{
    BlockRecord, Checkpoint, Decode, NetworkConfig, Root, SignedExecutionPayloadEnvelope, TreeHash,
};

/// Makes `finality_floor` the finalized checkpoint of `store` if it is newer and the files hold its state. If no
/// finalized state is left, the anchor of `history` serves as the floor. Call it before any other use of `store`.
pub fn recover_finality(
    config: &NetworkConfig,
    store: ChainStore,
    finality_floor: Option<Checkpoint>,
    history: &HistoryReader,
) -> Result<ChainStore, StorageError> {
    let store = store.recover_floor(finality_floor, &SignatureVerifier(config))?;
    match history.get_coverage().get_anchor_header().filter(|_| !store.has_base_state()) {
        Some(header) => {
            let (epoch, root) = (header.slot.div_ceil(SLOTS_PER_EPOCH), header.tree_hash_root());
            store.recover_floor(Some(Checkpoint { epoch, root }), &SignatureVerifier(config))
        }
        None => Ok(store),
    }
}

/// Verifies the records that the migration of a damaged log could not trust.
#[derive(Debug)]
pub struct SignatureVerifier<'a>(pub &'a NetworkConfig);

impl RecordVerifier for SignatureVerifier<'_> {
    fn is_valid_block(&self, record: &BlockRecord, registry: &Registry) -> bool {
        let BlockRecord { block, root, field_roots, finalized, sync_committees } = record;
        let header = block.message.compute_header();
        // A state can have a zero root in place of the genesis root, and a record cannot.
        let finalized_field = field_roots[FINALIZED_CHECKPOINT_FIELD];
        let has_expected_checkpoint = match finalized_field
            == (Checkpoint { root: Root::ZERO, ..*finalized }).tree_hash_root()
        {
            true => finalized.root == self.0.genesis_block_root,
            false => finalized_field == finalized.tree_hash_root(),
        };
        let is_first_of_period =
            field_roots[PERIOD_FIRST_BLOCK_SLOT_FIELD] == header.slot.tree_hash_root();
        let fields = [CURRENT_SYNC_COMMITTEE_FIELD, NEXT_SYNC_COMMITTEE_FIELD];
        header.tree_hash_root() == *root
            && merkleize(field_roots, STATE_FIELD_COUNT.ilog2() as usize) == header.state_root
            && has_expected_checkpoint
            && sync_committees
                .as_ref()
                .map(|it| [&it.current, &it.next].map(TreeHash::tree_hash_root))
                == is_first_of_period.then(|| fields.map(|index| field_roots[index]))
            && registry.is_block_signature_valid(block, *root, self.0)
    }

    fn is_valid_payload(&self, record: &BlockRecord, envelope: &[u8], registry: &Registry) -> bool {
        let (block, bid) = (&record.block.message, record.block.message.get_bid());
        let signer = registry.get_bid_signer(bid.builder_index, block.proposer_index);
        let envelope = SignedExecutionPayloadEnvelope::from_ssz_bytes(envelope).ok();
        (envelope.zip(signer)).is_some_and(|(envelope, signer)| {
            envelope.verify(record.root, bid, signer, self.0).is_ok()
        })
    }
}
