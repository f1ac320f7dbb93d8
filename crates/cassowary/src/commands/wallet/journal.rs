//! What the wallet keeps beside a key: its newest proven root, and what it has signed.
//!
//! An operation is recorded durably before it is signed. It is signed with another nonce only after
//! finalized blocks prove that the recorded one can no longer be included. A payment takes its nonce
//! from here and never from a node, so one that a restored file has forgotten cannot be made again.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use cassowary_node::state_file::{read_state_file, write_state_file};
use cassowary_types::{Epoch, NetworkConfig, PublicKey, Root, Slot, TreeHash};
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
        #[serde(default)]
        nonce: u64,
    },
}

/// The nonces of one account's operations that this file has seen finalized.
#[derive(Default, Serialize, Deserialize)]
pub struct KnownNonces {
    /// Each lower one is known, or precedes one that the user has named.
    next_nonce: u64,
    later_nonces: BTreeSet<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Entries {
    genesis_block_root: Option<Root>,
    pub proven_root: Option<ProvenRoot>,
    /// By the hash of a request's sender and actions.
    pub requests: BTreeMap<Root, Vec<Step>>,
    /// By account.
    #[serde(default)]
    nonces: HashMap<PublicKey, KnownNonces>,
    /// By the ID of the first key that a command has generated, the requests that deposit it.
    #[serde(default)]
    pub deposits: BTreeMap<String, BTreeSet<Root>>,
}

pub fn get_key_id(key: &PublicKey) -> String {
    format!("{:x}", key.tree_hash_root())[..16].into()
}

impl Entries {
    /// Records that the request `id` deposits `first_key` and its successors with `steps`. Fails if a block
    /// could also include another deposit of them: the later one is refunded, which no proof shows.
    pub fn record_deposit(
        &mut self,
        first_key: &PublicKey,
        id: Root,
        steps: &[Step],
    ) -> anyhow::Result<()> {
        // Only one operation with a nonce takes effect.
        let is_exclusive = |(step, other): (&Step, &Step)| match (*step, *other) {
            (Step::Signed { nonce, .. }, Step::Signed { nonce: other_nonce, .. }) => {
                nonce == other_nonce
            }
            (Step::Signed { .. }, Step::Finalized { .. }) => false,
            _ => true,
        };
        let ids = self.deposits.get_mut(&get_key_id(first_key));
        let is_safe = match &ids {
            Some(ids) => {
                (ids.iter().filter(|it| **it != id).filter_map(|it| self.requests.get(it)))
                    .all(|other_steps| steps.iter().zip(other_steps).all(is_exclusive))
            }
            // Any earlier operation of the account can have deposited keys that the file does not know.
            None => matches!(
                steps,
                [Step::Signed { nonce: 0, .. } | Step::Finalized { nonce: 0, .. }, ..]
            ),
        };
        ensure!(
            is_safe,
            "an earlier command may have deposited these keys, so this run has signed nothing more; \
             run that command with its arguments and state file, or create new keys at another path"
        );
        if let Some(ids) = ids {
            ids.insert(id);
        }
        Ok(())
    }

    /// Returns the lowest nonce of `sender` whose operation the file does not know.
    pub fn get_next_nonce(&self, sender: &PublicKey) -> u64 {
        self.nonces.get(sender).map_or(0, |nonces| nonces.next_nonce)
    }

    /// Records a finalized operation. `is_named` says that the user has passed `nonce`, and so knows the
    /// earlier operations.
    pub fn record_nonce(&mut self, sender: PublicKey, nonce: u64, is_named: bool) {
        let KnownNonces { next_nonce, later_nonces } = self.nonces.entry(sender).or_default();
        if is_named {
            *next_nonce = nonce.max(*next_nonce);
        }
        later_nonces.insert(nonce);
        while later_nonces.contains(next_nonce) {
            *next_nonce += 1;
        }
        later_nonces.retain(|nonce| nonce > next_nonce);
    }
}

pub struct Journal {
    path: PathBuf,
    /// The locks of the key file and of the state file, or why this command lacks them.
    locks: anyhow::Result<[File; 2]>,
    pub entries: Entries,
}

fn lock_file(file: File, name: &str) -> anyhow::Result<File> {
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Err(anyhow!("another wallet command is using {name}")),
        result => Ok(result.map(|()| file)?),
    }
}

/// Each write replaces the state file `path`, so its lock is on another file.
fn lock_files(key_file: &Path, path: &Path) -> anyhow::Result<[File; 2]> {
    let key_lock = lock_file(File::open(key_file)?, "the key")?;
    let open_file = |path: &Path| File::options().append(true).create(true).open(path);
    let lock_path =
        path.canonicalize().unwrap_or_else(|_| path.into()).with_added_extension("lock");
    let file = open_file(&lock_path).with_context(|| describe_write_error(&lock_path))?;
    Ok([key_lock, lock_file(file, "the state file")?])
}

fn describe_write_error(path: &Path) -> String {
    format!("cannot write {}; --state-file selects another path", path.display())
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
        let locks = lock_files(key_file, &path);
        let entries = read_state_file(&path, FORMAT_VERSION)
            .with_context(|| format!("cannot read the wallet's state file {}", path.display()))?;
        let mut entries: Entries = entries.unwrap_or_default();
        let root = *entries.genesis_block_root.get_or_insert(config.genesis_block_root);
        ensure!(
            root == config.genesis_block_root,
            "the state file {} belongs to the network with genesis_block_root {root}",
            path.display()
        );
        Ok(Self { path, locks, entries })
    }

    pub fn save_entries(&self) -> anyhow::Result<()> {
        self.locks.as_ref().map_err(|error| anyhow!("{error:#}"))?;
        write_state_file(&self.path, FORMAT_VERSION, &self.entries)
            .with_context(|| describe_write_error(&self.path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_nonce_passes_only_known_and_named_nonces() {
        let sender = PublicKey::default();
        let mut entries: Entries =
            serde_json::from_str(r#"{"proven_root": null, "requests": {}}"#).unwrap();
        for (nonce, is_named, expected) in
            [(1, false, 0), (0, false, 2), (5, false, 2), (4, true, 6)]
        {
            entries.record_nonce(sender, nonce, is_named);
            assert_eq!(entries.get_next_nonce(&sender), expected);
        }
    }
}
