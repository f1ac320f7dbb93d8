//! The roots from which a publisher can prove finality.

use std::io;
use std::path::{Path, PathBuf};

use cassowary_types::Root;
use serde::{Deserialize, Serialize};

use crate::state_file::{read_state_file, write_state_file};

/// Each `.json` file of the state directory is a progress file.
const FILE_NAME: &str = "trusted-root";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct StoredRoot {
    /// The operator's root or the genesis block's, from which `finalized_root` was proven.
    trusted_root: Root,
    finalized_root: Root,
    genesis_time: u64,
}

#[derive(Clone)]
pub(super) struct TrustedRoots {
    path: PathBuf,
    given_root: Root,
    genesis_time: u64,
    /// The newest first. A node can lack the bootstrap of either.
    pub candidates: Vec<Root>,
}

impl TrustedRoots {
    /// The stored root counts unless `given_root` differs from the one that it descends from.
    pub fn load(
        directory: &Path,
        given_root: Option<Root>,
        config: &cassowary_types::NetworkConfig,
    ) -> Self {
        let (path, genesis_time) = (directory.join(FILE_NAME), config.genesis_time);
        let stored = read_state_file::<StoredRoot>(&path, FORMAT_VERSION).unwrap_or_else(|error| {
            tracing::warn!(path = %path.display(), %error, "cannot read the stored trusted root");
            None
        });
        let stored = stored.filter(|stored| {
            stored.genesis_time == genesis_time
                && given_root.is_none_or(|root| root == stored.trusted_root)
        });
        let given_root = (given_root.or(stored.as_ref().map(|stored| stored.trusted_root)))
            .unwrap_or(config.genesis_block_root);
        let candidates =
            stored.map(|it| it.finalized_root).into_iter().chain([given_root]).collect();
        Self { path, given_root, genesis_time, candidates }
    }

    /// It blocks.
    pub fn save_root(&self, finalized_root: Root) -> io::Result<()> {
        let (trusted_root, genesis_time) = (self.given_root, self.genesis_time);
        let stored = StoredRoot { trusted_root, finalized_root, genesis_time };
        write_state_file(&self.path, FORMAT_VERSION, &stored)
    }
}
