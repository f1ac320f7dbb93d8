//! What the inputs of one state directory share, and how a rollback of that directory shows.
//!
//! Each of its bids has its nonce, and is recorded before the payload leaves. A chain that includes a
//! payload with that nonce and no record therefore proves that the directory has lost records.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use cassowary_storage::sync_parent_directory;
use cassowary_types::hash::hash_parts;
use cassowary_types::{Root, Slot, read_system_time};
use serde::{Deserialize, Serialize};

use super::progress::BidNonce;
use super::{PayloadSigner, Progress};
use crate::state_file::{read_state_file, write_state_file};

const NONCE_FORMAT_VERSION: u32 = 1;
pub(super) const PROGRESS_FORMAT_VERSION: u32 = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DirectoryState {
    pub(super) nonce: BidNonce,
    /// The slot after that in which `nonce` was drawn, by the system clock.
    pub(super) first_slot: Slot,
    /// The highest `Progress::checked_slot` of the other inputs.
    #[serde(skip)]
    pub(super) checked_slot: Slot,
    /// The roots of the unsettled bids of the other inputs.
    #[serde(skip)]
    pub(super) other_bids: BTreeSet<Root>,
}

/// Each key and launch has its own nonce.
pub(super) fn get_nonce_path(directory: &Path, signer: &PayloadSigner) -> PathBuf {
    let PayloadSigner { config, key } = signer;
    let public_key = config.signature_scheme.derive_public_key(&key.secret_key);
    let (root, time) = (config.genesis_block_root, config.genesis_time.to_le_bytes());
    let hash = hash_parts(&[root.as_slice(), &time, &public_key.0[..]]);
    directory.join(format!("nonce-{}", &format!("{hash:x}")[..16]))
}

pub(super) fn read_progress_file(path: &Path) -> io::Result<Option<Progress>> {
    read_state_file(path, PROGRESS_FORMAT_VERSION)
        .or_else(|error| read_state_file(path, 1).map_err(|_| error))
}

fn is_progress_path(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".json"));
    name.is_some_and(|hash| hash.parse::<Root>().is_ok())
}

impl DirectoryState {
    pub fn new(random_number: u64, first_slot: Slot) -> Self {
        Self { nonce: BidNonce::new(random_number), first_slot, ..Self::default() }
    }

    /// Reads or durably creates the nonce, and reads every progress file but `own_path`.
    pub(super) fn load(
        directory: &Path,
        signer: &PayloadSigner,
        own_path: &Path,
    ) -> io::Result<Self> {
        let nonce_path = get_nonce_path(directory, signer);
        let mut state = match read_state_file(&nonce_path, NONCE_FORMAT_VERSION)? {
            Some(state) => state,
            None => {
                let slot = signer.config.get_slot_at(read_system_time()) + 1;
                let state = Self::new(rand::random(), slot);
                write_state_file(&nonce_path, NONCE_FORMAT_VERSION, &state)?;
                state
            }
        };
        // The last process may have died before a rename was durable.
        sync_parent_directory(&nonce_path)?;
        for entry in std::fs::read_dir(directory)? {
            let path = entry?.path();
            if path != own_path && is_progress_path(&path) {
                match read_progress_file(&path) {
                    Ok(progress) => progress.iter().for_each(|it| state.add_other_input(it)),
                    // Its bids then count as unknown, which can only cause a refusal.
                    Err(error) => {
                        tracing::warn!(path = %path.display(), %error, "cannot read a progress file")
                    }
                }
            }
        }
        Ok(state)
    }

    fn add_other_input(&mut self, progress: &Progress) {
        if progress.nonce == Some(self.nonce) {
            self.checked_slot = self.checked_slot.max(progress.checked_slot);
            self.other_bids.extend(progress.bids.values().flat_map(|records| records.keys()));
        }
    }
}
