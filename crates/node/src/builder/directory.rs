//! What the inputs of one state directory share, and how a rollback of that directory shows.
//!
//! Each of its bids has its nonce, and is recorded before the payload leaves. A chain that includes a
//! payload with that nonce and no record therefore proves that the directory has lost records.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use cassowary_storage::sync_parent_directory;
use cassowary_types::hash::hash_parts;
use cassowary_types::{Root, Slot, read_system_time};
use serde::{Deserialize, Serialize};

use super::progress::{BidNonce, UpgradeCheck};
use super::trusted_root::TrustedRoots;
use super::{PayloadSigner, Progress};
use crate::state_file::{read_state_file, write_state_file};

const NONCE_FORMAT_VERSION: u32 = 1;
pub(super) const PROGRESS_FORMAT_VERSION: u32 = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DirectoryState {
    pub(super) nonce: BidNonce,
    /// The slot after that in which `nonce` was drawn, by the system clock.
    pub(super) first_slot: Slot,
    /// The directory was of a release up to 0.6.0 when it got `nonce`.
    #[serde(default)]
    is_upgraded: bool,
    /// Covers the key's payloads that this directory does not account for. `None` is the whole chain.
    /// It ends at `Slot::MAX` until a search has narrowed it.
    #[serde(default)]
    pub(super) earlier_slots: Option<Range<Slot>>,
    /// `nonce` is the input's own, and no longer that of the nonce's file, so this state must not be saved.
    #[serde(skip)]
    pub(super) is_nonce_removed: bool,
    /// The highest `Progress::checked_slot` of the other inputs.
    #[serde(skip)]
    pub(super) checked_slot: Slot,
    /// The roots of the unsettled bids of the other inputs.
    #[serde(skip)]
    pub(super) other_bids: BTreeSet<Root>,
    /// The sum of the other inputs' `Progress::save_count`.
    #[serde(skip)]
    pub(super) other_save_count: u64,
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

fn read_files(directory: &Path) -> io::Result<BTreeMap<PathBuf, Progress>> {
    let mut files = BTreeMap::new();
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        match is_progress_path(&path).then(|| read_progress_file(&path)) {
            Some(Ok(progress)) => files.extend(progress.map(|it| (path, it))),
            // It then counts as removed, which can only cause a refusal.
            Some(Err(error)) => {
                tracing::warn!(path = %path.display(), %error, "cannot read a progress file")
            }
            None => {}
        }
    }
    Ok(files)
}

impl DirectoryState {
    pub fn new(random_number: u64, first_slot: Slot) -> Self {
        Self { nonce: BidNonce::new(random_number), first_slot, ..Self::default() }
    }

    /// Reads or durably creates the nonce, and reads every progress file. The
    /// directory's stored root precedes any bid that the directory has lost. The operator vouches
    /// that no slot before `vouched_slot` has an unrecorded payload of the input of `own_path`.
    pub(super) fn load(
        directory: &Path,
        signer: &PayloadSigner,
        own_path: &Path,
        roots: &TrustedRoots,
        vouched_slot: Slot,
    ) -> io::Result<Self> {
        let (nonce_path, mut files) = (get_nonce_path(directory, signer), read_files(directory)?);
        let next_slot = signer.config.get_slot_at(read_system_time()) + 1;
        let proven_slot = roots.upgrade_slot.unwrap_or(roots.stored_slot);
        let lacks_nonce =
            |it: &Progress| it.nonce.is_none() && it.genesis_time == signer.config.genesis_time;
        // Each restore of a directory of release 0.6.0 has to get the same nonce.
        let stream_id =
            files.values().find(|it| lacks_nonce(it) && it.stream_id != 0).map(|it| it.stream_id);
        let mut state = match read_state_file(&nonce_path, NONCE_FORMAT_VERSION)? {
            Some(state) => state,
            None => {
                let is_of_earlier_release = files.values().all(|it| it.nonce.is_none());
                let mut state = match stream_id.filter(|_| is_of_earlier_release) {
                    Some(stream_id) => {
                        Self { is_upgraded: true, ..Self::new(stream_id, proven_slot) }
                    }
                    None => Self::new(rand::random(), next_slot),
                };
                // Such a directory accounts for the slots up to its last run.
                state.earlier_slots = (roots.upgrade_slot.filter(|_| is_of_earlier_release))
                    .map(|slot| slot..Slot::MAX);
                state.save(&nonce_path)?;
                state
            }
        };
        // The last process may have died before a rename was durable.
        sync_parent_directory(&nonce_path)?;
        // The clock was ahead when the nonce was drawn.
        if state.first_slot > next_slot {
            state.first_slot = proven_slot;
        }
        // A file of release 0.6.0 gets both values now, since the nonce's file can be removed before its
        // input runs again. A backup can also have been extracted over a later nonce.
        let (nonce, first_slot) = match stream_id.filter(|_| !state.is_upgraded) {
            Some(stream_id) => (BidNonce::new(stream_id), proven_slot.min(state.first_slot)),
            None => (state.nonce, state.first_slot),
        };
        let records = files.values().flat_map(|it| it.bids.values());
        let recorded_bids = BTreeSet::from_iter(records.flat_map(BTreeMap::keys).copied());
        for (path, progress) in files.iter_mut().filter(|(_, it)| lacks_nonce(it)) {
            // Release 0.5.3 stores no root, but has settled no slot from its oldest open bid on.
            progress.upgrade_check = (Some(proven_slot).filter(|it| *it > 0))
                .or(progress.bids.keys().next().copied())
                .filter(|_| progress.offered_count > 0)
                .map(|first_slot| UpgradeCheck {
                    first_slot,
                    recorded_bids: recorded_bids.clone(),
                });
            // A `checked_slot` of 0 means that none is known, and slot 0 has no payload.
            (progress.nonce, progress.checked_slot) = (Some(nonce), first_slot.max(1));
            write_state_file(path, PROGRESS_FORMAT_VERSION, progress)?;
        }
        // Only its own nonce shows what a begun input has lost, also after that nonce's file was removed.
        let begun_input = files
            .get(own_path)
            .filter(|it| !it.is_new() && vouched_slot <= it.get_last_known_slot());
        if let Some(nonce) = begun_input.and_then(|it| it.nonce).filter(|it| *it != state.nonce) {
            (state.nonce, state.is_nonce_removed) = (nonce, true);
        }
        let nonce = Some(state.nonce);
        let files = Vec::from_iter(files.iter().filter(|(_, it)| it.nonce == nonce));
        let save_count = files.iter().map(|(_, it)| it.save_count).fold(0, u64::saturating_add);
        for (path, progress) in files {
            // Its `checked_slot` would hide the payloads that an older file has lost.
            if progress.save_count.saturating_add(progress.other_save_count) > save_count {
                return Err(io::Error::other(format!(
                    "{} is newer than another progress file, which was restored from a backup or \
                     removed; restore the newest files, or remove this nonce to publish new inputs",
                    path.display()
                )));
            }
            if path != own_path {
                state.add_other_input(progress);
            }
        }
        Ok(state)
    }

    pub(super) fn save(&self, nonce_path: &Path) -> io::Result<()> {
        write_state_file(nonce_path, NONCE_FORMAT_VERSION, self)
    }

    fn add_other_input(&mut self, progress: &Progress) {
        self.checked_slot = self.checked_slot.max(progress.checked_slot);
        self.other_save_count = self.other_save_count.saturating_add(progress.save_count);
        self.other_bids.extend(progress.bids.values().flat_map(|records| records.keys()));
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::{ChainBuilder, derive_builder_secret_key};

    use super::*;
    use crate::builder::BuilderKey;

    fn load_state(directory: &Path) -> io::Result<DirectoryState> {
        let config = ChainBuilder::new(1, 64).get_config().clone();
        let key = BuilderKey { builder_index: 0, secret_key: derive_builder_secret_key(1, 0) };
        let mut roots = TrustedRoots::load(directory, None, false, &config);
        roots.stored_slot = 5;
        DirectoryState::load(directory, &PayloadSigner { config, key }, Path::new(""), &roots, 0)
    }

    fn write_progress(directory: &Path, name_byte: u8, progress: &Progress) {
        let path = directory.join(format!("{:x}.json", Root::repeat_byte(name_byte)));
        write_state_file(&path, PROGRESS_FORMAT_VERSION, progress).unwrap();
    }

    #[test]
    fn file_that_is_older_than_another_one_knows_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let (path, nonce) = (directory.path(), Some(load_state(directory.path()).unwrap().nonce));
        write_progress(path, 1, &Progress { nonce, other_save_count: 3, ..Progress::default() });
        for (save_count, is_refused) in [(3, false), (2, true), (4, false)] {
            write_progress(path, 2, &Progress { nonce, save_count, ..Progress::default() });
            assert_eq!(load_state(path).is_err(), is_refused);
        }
    }

    #[test]
    fn copies_of_a_directory_of_release_0_6_0_get_one_nonce() {
        let [first, second] = [(); 2].map(|()| {
            let directory = tempfile::tempdir().unwrap();
            let genesis_time = ChainBuilder::new(1, 64).get_config().genesis_time;
            write_progress(directory.path(), 1, &Progress::new(genesis_time, 7));
            load_state(directory.path()).unwrap()
        });
        assert_eq!((first.nonce, first.first_slot), (second.nonce, 5));
    }

    #[test]
    fn first_slot_of_a_fast_clock_is_replaced_by_the_proven_one() {
        let directory = tempfile::tempdir().unwrap();
        load_state(directory.path()).unwrap();
        let path = directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
        write_state_file(&path, NONCE_FORMAT_VERSION, &DirectoryState::new(7, Slot::MAX)).unwrap();
        assert_eq!(load_state(directory.path()).unwrap().first_slot, 5);
    }
}
