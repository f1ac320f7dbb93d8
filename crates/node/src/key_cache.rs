//! Fills the signature scheme's key cache in the background, so that the head thread does not pay
//! for the first use of each key. See `journal/signatures.md`.

use std::io;
use std::sync::Arc;
use std::thread::{Builder, JoinHandle, available_parallelism};

use cassowary_state::BeaconState;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{SignatureScheme, Slot, ValidatorIndex, get_start_slot};

use crate::priority::{BACKGROUND_NICENESS, create_priority_hook};

/// The first sync or vote repair can need every key, so the cache fills on several cores.
const MAX_THREAD_COUNT: usize = 4;

/// Returns the validators that sign in the epoch's worth of slots from `slot`, in the order in which
/// their signatures arrive, and then all that are active in `state`, which can be too old to know that.
fn list_next_signers(state: &BeaconState, slot: Slot) -> Arc<[ValidatorIndex]> {
    let mut indices = state.get_sync_committee_indices(slot).unwrap_or_default().to_vec();
    // The block of `slot` includes the votes of the slot before.
    let state_start_slot = get_start_slot(state.get_epoch());
    let state_slots = state_start_slot..state_start_slot + SLOTS_PER_EPOCH;
    let next_slots = slot.saturating_sub(1)..slot.saturating_add(SLOTS_PER_EPOCH);
    for slot in next_slots.clone().chain(state_slots.filter(|slot| !next_slots.contains(slot))) {
        if let Ok(committee) = state.get_committee(slot) {
            indices.extend_from_slice(&committee);
        }
    }
    indices.into()
}

/// Starts threads that cache the keys of the builders and the active validators and then end, unless
/// `scheme` has no cache. Another thread that needs a key earlier, or a newer key, decompresses it itself.
pub fn start_caching_keys(
    state: &BeaconState,
    slot: Slot,
    scheme: SignatureScheme,
) -> io::Result<Vec<JoinHandle<()>>> {
    if !scheme.has_key_cache() {
        return Ok(Vec::new());
    }
    let (registry, next_signers) = (state.get_registry(), list_next_signers(state, slot));
    let key_count = state.get_validator_count().min(next_signers.len());
    scheme.reserve_key_cache(key_count + registry.get_builder_keys().len());
    let thread_count = available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
    let start_thread = |thread_index| {
        let (registry, next_signers) = (registry.clone(), next_signers.clone());
        let lower_priority = create_priority_hook(BACKGROUND_NICENESS);
        Builder::new().name("key-cache".into()).spawn(move || {
            lower_priority();
            let keys = (registry.get_builder_keys().iter())
                .chain(registry.iter_validator_keys(next_signers.iter().copied()));
            keys.skip(thread_index).step_by(thread_count).for_each(|key| scheme.cache_key(key));
        })
    };
    (0..thread_count).map(start_thread).collect()
}

#[cfg(test)]
mod tests {
    use cassowary_state::{ChainBuilder, GenesisOptions};

    use super::*;

    #[test]
    fn every_key_is_cached_and_the_next_committees_come_first() {
        let scheme = SignatureScheme::Bls;
        let options = GenesisOptions {
            validator_count: 1024,
            signature_scheme: scheme,
            ..Default::default()
        };
        let builder = ChainBuilder::with_options(&options);
        let (state, registry) = (builder.get_state(), builder.get_state().get_registry());
        let committees = [19, 20, 21].map(|slot| state.get_committee(slot).unwrap().to_vec());
        assert!(list_next_signers(state, 20)[512..].starts_with(&committees.concat()));

        let keys = [registry.get_validator_keys(), registry.get_builder_keys()]
            .map(|it| it.to_vec())
            .concat();
        assert!(!keys.iter().all(|key| scheme.is_key_cached(key)));
        // The state knows no committee of this slot.
        let threads = start_caching_keys(state, 1_000_000, scheme).unwrap();
        threads.into_iter().for_each(|thread| thread.join().unwrap());
        assert!(keys.iter().all(|key| scheme.is_key_cached(key)));
        assert!(start_caching_keys(state, 0, SignatureScheme::StandIn).unwrap().is_empty());
    }
}
