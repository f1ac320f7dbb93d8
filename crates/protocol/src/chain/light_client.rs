//! Light-client updates from the sync aggregates of the unfinalized head chain.

use std::sync::Arc;

use cassowary_state::BeaconState;
use cassowary_storage::StorageError;
use cassowary_types::constants::{
    FINALIZED_CHECKPOINT_FIELD, NEXT_SYNC_COMMITTEE_FIELD, STATE_FIELD_COUNT, SYNC_COMMITTEE_SIZE,
};
use cassowary_types::merkle::{compute_branch, pack_u64};
use cassowary_types::{
    BeaconBlockHeader, FieldRoots, FixedVector, LightClientFinalityUpdate, LightClientHeader,
    LightClientOptimisticUpdate, LightClientUpdate, Period, Root, Slot, SyncAggregate, SyncData,
    TreeHash, get_period, get_start_slot,
};

use super::states::Origin;
use super::{Chain, ChainEvent, ChainSnapshot};

struct FinalityProof {
    update: LightClientFinalityUpdate,
    /// Whether the finalized block precedes the node's checkpoint. The update's `finalized_header` is then empty.
    lacks_finalized_header: bool,
    /// Of the attested state.
    field_roots: FieldRoots,
}

fn compute_field_branch(field_roots: &FieldRoots, field_index: usize) -> Vec<Root> {
    compute_branch(field_roots, field_index, STATE_FIELD_COUNT.ilog2() as usize)
}

fn has_supermajority(aggregate: &SyncAggregate) -> bool {
    aggregate.sync_committee_bits.num_set_bits() * 3 >= SYNC_COMMITTEE_SIZE * 2
}

/// Returns the best sync data of `period` that `state` knows, unless it has no candidate.
fn get_sync_data(state: &BeaconState, period: Period) -> Option<&SyncData> {
    let data = match period == get_period(state.get_slot()) {
        true => state.get_best_sync_data(),
        false => &state.get_historical_summaries().get(period as usize)?.best_sync_data,
    };
    (data.signature_slot > 0).then_some(data)
}

impl ChainSnapshot {
    /// Returns the first slot that can still gain or lose a block.
    pub fn get_first_unfinalized_slot(&self) -> Slot {
        get_start_slot(self.finalized.checkpoint.epoch) + 1
    }

    /// Returns the finalized state's best sync data of `period`, unless it has no candidate.
    pub fn get_finalized_sync_data(&self, period: Period) -> Option<&SyncData> {
        get_sync_data(&self.finalized.state, period)
    }

    /// Returns whether the finalized state's best update of `period` is served with its finality: no later block can
    /// replace it, or two thirds of the committee have signed it. Only one with at least that finality then replaces it,
    /// whereas a reorganization can replace the head's by one with less.
    pub fn has_settled_update(&self, period: Period) -> bool {
        period < get_period(self.get_first_unfinalized_slot())
            || (self.get_finalized_sync_data(period))
                .is_some_and(|data| has_supermajority(&data.sync_aggregate))
    }

    /// Returns the first slot up to which the head's chain is neither finalized nor signed by two
    /// thirds of the sync committee.
    pub fn get_first_unsettled_slot(&self) -> Slot {
        let optimistic = (self.optimistic_update.iter())
            .map(|update| (update.attested_header, &update.sync_aggregate, update.signature_slot));
        let finality = (self.finality_update.iter())
            .map(|update| (update.attested_header, &update.sync_aggregate, update.signature_slot));
        // The committee signs in the slot before `signature_slot`.
        let signature_slots = optimistic.chain(finality).filter_map(|(header, aggregate, slot)| {
            let is_canonical =
                self.get_canonical_root(slot - 1) == Some(header.beacon.tree_hash_root());
            (is_canonical && has_supermajority(aggregate)).then_some(slot)
        });
        signature_slots.fold(self.get_first_unfinalized_slot(), Slot::max)
    }
}

impl Chain {
    /// Drops from the snapshot and from `events`, and from then on, whatever names a lower finalized
    /// epoch than the chain's. Call it before the node reports again: it, or an earlier process,
    /// may have reported any epoch up to that one.
    pub fn discard_lower_finality(&mut self, events: &mut Vec<ChainEvent>) {
        let epoch = self.get_finalized().epoch;
        self.min_update_epoch = epoch;
        events.retain(|event| match event {
            ChainEvent::Finalized(anchor) => anchor.checkpoint.epoch >= epoch,
            ChainEvent::FinalityUpdate(update) => update.get_finalized_epoch() >= epoch,
            _ => true,
        });
        if self.snapshot.finality_update.as_ref().is_some_and(|it| it.get_finalized_epoch() < epoch)
        {
            Arc::make_mut(&mut self.snapshot).finality_update = None;
        }
    }

    pub(super) fn refresh_light_client_data(
        &mut self,
        snapshot: &mut ChainSnapshot,
        events: &mut Vec<ChainEvent>,
    ) -> Result<(), StorageError> {
        self.refresh_latest_updates(snapshot, events)?;
        let (head_state, finalized_state) = (&snapshot.head_state, &snapshot.finalized.state);
        let mut period_updates = Vec::new();
        for period in get_period(finalized_state.get_slot())..=get_period(head_state.get_slot()) {
            let data = get_sync_data(head_state, period).filter(|data| {
                !snapshot.has_settled_update(period)
                    && Some(*data) != snapshot.get_finalized_sync_data(period)
            });
            let Some(data) = data else {
                continue;
            };
            // The signature covers the attested root, so equal aggregates imply equal updates.
            let update = match snapshot.get_period_update(period) {
                Some(update)
                    if (update.signature_slot, &update.sync_aggregate)
                        == (data.signature_slot, &data.sync_aggregate) =>
                {
                    Some(update.clone())
                }
                _ => self.build_period_update(data, [head_state, finalized_state])?,
            };
            period_updates.extend(update);
        }
        snapshot.period_updates = period_updates;
        Ok(())
    }

    fn refresh_latest_updates(
        &mut self,
        snapshot: &mut ChainSnapshot,
        events: &mut Vec<ChainEvent>,
    ) -> Result<(), StorageError> {
        let Some(attested) = self.tree.get(snapshot.head_header.parent_root) else { return Ok(()) };
        let block = self.store.read_required_record(snapshot.head.root)?.block;
        let (aggregate, signature_slot) = (&block.message.body.sync_aggregate, block.message.slot);
        let optimistic_update = Arc::new(LightClientOptimisticUpdate {
            attested_header: LightClientHeader { beacon: attested.read_details()?.header },
            sync_aggregate: aggregate.clone(),
            signature_slot,
        });
        if aggregate.sync_committee_bits.is_zero()
            || snapshot.optimistic_update.as_ref() == Some(&optimistic_update)
        {
            return Ok(());
        }
        snapshot.optimistic_update = Some(optimistic_update.clone());
        events.push(ChainEvent::OptimisticUpdate(optimistic_update));

        let Some(FinalityProof { update, lacks_finalized_header: false, .. }) =
            self.build_finality_update(attested.root, aggregate, signature_slot)?
        else {
            return Ok(());
        };
        // After a reorganization, the head's chain can record less than the node has finalized.
        if update.get_finalized_epoch() < self.min_update_epoch {
            return Ok(());
        }
        self.min_update_epoch = update.get_finalized_epoch();
        let is_strong = has_supermajority(aggregate);
        let was_strong = (snapshot.finality_update.as_ref())
            .filter(|previous| previous.finalized_header == update.finalized_header)
            .map(|previous| has_supermajority(&previous.sync_aggregate));
        if is_strong || was_strong != Some(true) {
            let update = snapshot.finality_update.insert(Arc::new(update));
            if was_strong != Some(is_strong) {
                events.push(ChainEvent::FinalityUpdate(update.clone()));
            }
        }
        Ok(())
    }

    /// Returns `None` if the attested block is not imported.
    fn build_finality_update(
        &self,
        attested_root: Root,
        sync_aggregate: &SyncAggregate,
        signature_slot: Slot,
    ) -> Result<Option<FinalityProof>, StorageError> {
        let Some(attested) = self.tree.get(attested_root) else { return Ok(None) };
        let context = attested.get_context();
        let finalized_root = context.finalized.root;
        let (finalized_header, lacks_finalized_header) = match &context.finalized_header {
            // Altair represents the genesis block by an empty header.
            _ if finalized_root == self.config.genesis_block_root => Default::default(),
            Some(header) => (**header, false),
            None => (BeaconBlockHeader::default(), true),
        };
        let field_roots = self.store.read_required_record(attested_root)?.field_roots;
        let mut finality_branch = compute_field_branch(&field_roots, FINALIZED_CHECKPOINT_FIELD);
        finality_branch.insert(0, pack_u64(context.finalized.epoch));
        let update = LightClientFinalityUpdate {
            attested_header: LightClientHeader { beacon: attested.read_details()?.header },
            finalized_header: LightClientHeader { beacon: finalized_header },
            finality_branch: FixedVector::new(finality_branch).unwrap_or_default(),
            sync_aggregate: sync_aggregate.clone(),
            signature_slot,
        };
        Ok(Some(FinalityProof { update, lacks_finalized_header, field_roots }))
    }

    /// Builds an update without finality. It takes the next committee from one of `known_states` if it is of the same period.
    fn build_period_update(
        &mut self,
        data: &SyncData,
        known_states: [&Arc<BeaconState>; 2],
    ) -> Result<Option<Arc<LightClientUpdate>>, StorageError> {
        let attested_root = data.attested_block_root;
        let Some(FinalityProof { update, field_roots, .. }) =
            self.build_finality_update(attested_root, &data.sync_aggregate, data.signature_slot)?
        else {
            return Ok(None);
        };
        let period = get_period(data.signature_slot);
        let state = match known_states.iter().find(|state| get_period(state.get_slot()) == period) {
            Some(state) => Arc::clone(state),
            None => self.states.load(&self.tree, attested_root, 0, Origin::Local)?,
        };
        let committee_branch = compute_field_branch(&field_roots, NEXT_SYNC_COMMITTEE_FIELD);
        let update = Arc::new(LightClientUpdate {
            attested_header: update.attested_header,
            next_sync_committee: state.get_next_sync_committee().clone(),
            next_sync_committee_branch: FixedVector::new(committee_branch).unwrap_or_default(),
            finalized_header: Default::default(),
            finality_branch: Default::default(),
            sync_aggregate: update.sync_aggregate,
            signature_slot: update.signature_slot,
        });
        Ok(Some(update))
    }
}
