//! A state relative to an ancestor: the stored form without the ancestor's keys, and with each column
//! replaced by its difference from the ancestor's. Most balances change alike, so it compresses well.

use std::sync::Arc;

use super::sections::open_slice;
use super::split_columns;
use crate::column::ChunkTree;
use crate::fields::Columns;
use crate::hashed::Hashed;
use crate::ledger::LedgerColumns;
use crate::{BeaconState, EncodingError, Registry};

/// Applies `combine` to each of `columns` that `base` has too.
fn combine_columns(columns: &mut [ChunkTree], base: &BeaconState, combine: fn(u64, u64) -> u64) {
    for (tree, base_tree) in columns.iter_mut().zip(base.iter_trees()) {
        *tree = tree.combine_words(base_tree, combine);
    }
}

impl BeaconState {
    /// Omits all keys of the registry, and the accounts' keys that the ancestor `base` has.
    pub fn encode_difference(&self, base: Option<&Self>) -> Vec<u8> {
        let mut difference = self.clone();
        if let Some(base) = base {
            let mut columns = Vec::from_iter(self.iter_trees().cloned());
            combine_columns(&mut columns, base, u64::wrapping_sub);
            let (trees, ledger_trees, differences) = split_columns(columns);
            difference.columns = Columns::from_trees(trees);
            if let Some((ledger, trees)) = difference.ledger.as_mut().zip(ledger_trees) {
                let base_count = base.ledger.as_ref().map_or(0, |it| it.account_keys.len());
                let new_keys = ledger.account_keys.iter_from(base_count).copied().collect();
                ledger.account_keys = Hashed::new(new_keys);
                ledger.columns = LedgerColumns::from_trees(trees);
                differences.into_iter().for_each(|tree| ledger.recorded_weights = tree.into());
            }
        }
        difference.encode_omitting_keys(self.registry.get_counts())
    }

    /// The inverse of `encode_difference`. `registry` must have at least the state's keys.
    pub fn decode_difference(
        bytes: &[u8],
        base: Option<&Self>,
        registry: &Arc<Registry>,
    ) -> Result<Self, EncodingError> {
        Self::decode_with(open_slice(bytes), Some(registry), |lists| {
            let Some(base) = base else { return };
            combine_columns(&mut lists.columns, base, u64::wrapping_add);
            if let Some(ledger) = &base.ledger {
                let mut keys = (*ledger.account_keys).clone();
                keys.extend(lists.account_keys.iter().copied());
                lists.account_keys = keys;
            }
        })
    }
}
