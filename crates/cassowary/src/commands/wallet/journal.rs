//! What the wallet keeps beside a key: its newest proven root, and what it has signed.
//!
//! An operation is recorded durably before it is signed. It is signed with another nonce only after
//! finalized blocks prove that the recorded one can no longer be included.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cassowary_node::state_file::{read_state_file, write_state_file};
use cassowary_types::{Epoch, NetworkConfig, Root, Slot};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ProvenRoot {
    /// The user's root or the genesis block's, from which `root` was proven.
    pub trusted_root: Root,
    pub root: Root,
    pub slot: Slot,
}

/// The progress of one operation of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Unsigned,
    /// No block up to `checked_slot` includes it.
    Signed {
        nonce: u64,
        last_valid_epoch: Epoch,
        checked_slot: Slot,
    },
    Finalized {
        slot: Slot,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Entries {
    pub proven_root: Option<ProvenRoot>,
    /// By the hash of a request's sender and actions.
    pub requests: BTreeMap<Root, Vec<Step>>,
}

pub struct Journal {
    path: PathBuf,
    /// The locked key file, or `None` while another command has it.
    lock: Option<File>,
    pub entries: Entries,
}

impl Journal {
    /// `path` is by default beside `key_file`, with a name for each network.
    pub fn open(
        key_file: &Path,
        path: Option<PathBuf>,
        config: &NetworkConfig,
    ) -> anyhow::Result<Self> {
        let network_id = &config.genesis_block_root.to_string()[2..10];
        let path =
            path.unwrap_or_else(|| key_file.with_added_extension(format!("{network_id}.wallet")));
        let file = File::open(key_file)?;
        let lock = match file.try_lock() {
            Err(TryLockError::WouldBlock) => None,
            result => result.map(|()| Some(file))?,
        };
        let entries = read_state_file(&path, FORMAT_VERSION)
            .with_context(|| format!("cannot read the wallet's state file {}", path.display()))?;
        Ok(Self { path, lock, entries: entries.unwrap_or_default() })
    }

    pub fn save_entries(&self) -> anyhow::Result<()> {
        ensure!(self.lock.is_some(), "another wallet command is using the key");
        write_state_file(&self.path, FORMAT_VERSION, &self.entries).with_context(|| {
            format!("cannot write {}; --state-file selects another path", self.path.display())
        })
    }
}
