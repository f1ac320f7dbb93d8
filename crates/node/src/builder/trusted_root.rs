//! The roots from which a publisher can prove finality.

use std::io;
use std::path::{Path, PathBuf};

use cassowary_types::{BeaconBlockHeader, NetworkConfig, Root, Slot, TreeHash};
use serde::{Deserialize, Serialize};

use crate::state_file::{read_state_file, write_state_file};

/// Each `.json` file of the state directory is a progress file.
const FILE_NAME: &str = "trusted-root";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct StoredRoot {
    /// The operator's root or the genesis block's, from which `finalized_root` was proven.
    trusted_root: Root,
    finalized_root: Root,
    finalized_slot: Slot,
    genesis_time: u64,
    /// It is absent up to release 0.6.0, whose directories have no nonce.
    #[serde(default)]
    has_nonce: bool,
}

#[derive(Clone)]
pub(super) struct TrustedRoots {
    path: PathBuf,
    genesis_time: u64,
    /// Whether `path` is absent or was readable. Any other file can be the user's.
    may_write: bool,
    /// The slot of `stored_root`, or 0.
    pub stored_slot: Slot,
    pub stored_root: Option<Root>,
    /// The slot of a root that a release up to 0.6.0 has stored, from any given root.
    pub upgrade_slot: Option<Slot>,
    /// The operator's root, or the genesis block's.
    pub given_root: Root,
    pub accepts_old_checkpoint: bool,
}

impl TrustedRoots {
    /// The stored root counts unless `given_root` differs from the one that it descends from.
    pub fn load(
        directory: &Path,
        given_root: Option<Root>,
        accepts_old_checkpoint: bool,
        config: &NetworkConfig,
    ) -> Self {
        let (path, genesis_time) = (directory.join(FILE_NAME), config.genesis_time);
        let stored = read_state_file::<StoredRoot>(&path, FORMAT_VERSION).inspect_err(|error| {
            tracing::warn!(
                path = %path.display(),
                %error,
                "cannot read the stored trusted root; no root is stored until the file is removed"
            );
        });
        let (may_write, stored) = (stored.is_ok(), stored.ok().flatten());
        let stored = stored.filter(|it| it.genesis_time == genesis_time);
        let upgrade_slot = stored.filter(|it| !it.has_nonce).map(|it| it.finalized_slot);
        let stored = stored.filter(|it| given_root.is_none_or(|root| root == it.trusted_root));
        Self {
            path,
            genesis_time,
            may_write,
            upgrade_slot,
            stored_slot: stored.map_or(0, |it| it.finalized_slot),
            stored_root: stored.map(|it| it.finalized_root),
            given_root: (given_root.or(stored.map(|it| it.trusted_root)))
                .unwrap_or(config.genesis_block_root),
            accepts_old_checkpoint,
        }
    }

    /// Stores the root of the finalized `header`, if that is newer than the one of the start. It blocks.
    pub fn save_root(&self, header: &BeaconBlockHeader) -> io::Result<()> {
        if !self.may_write || header.slot <= self.stored_slot {
            return Ok(());
        }
        let stored = StoredRoot {
            trusted_root: self.given_root,
            finalized_root: header.tree_hash_root(),
            finalized_slot: header.slot,
            genesis_time: self.genesis_time,
            has_nonce: true,
        };
        write_state_file(&self.path, FORMAT_VERSION, &stored)
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::ChainBuilder;

    use super::*;

    #[test]
    fn file_of_the_user_is_not_replaced() {
        let (directory, chain) = (tempfile::tempdir().unwrap(), ChainBuilder::new(1, 64));
        let path = directory.path().join(FILE_NAME);
        std::fs::write(&path, "0x12").unwrap();
        let roots = TrustedRoots::load(directory.path(), None, false, chain.get_config());
        roots.save_root(&BeaconBlockHeader { slot: 1, ..Default::default() }).unwrap();
        assert_eq!(std::fs::read_to_string(path).unwrap(), "0x12");
    }
}
