//! The first bytes of each file of the chain store outside the log. They have no checksum, so damage is told
//! from a foreign directory by comparing the files with each other.

use cassowary_types::{Decode, Root};

use super::STORE_NAME;
use crate::{DiskFile, StorageError};

/// One file with another version reads as damage, so a change to these files must also raise
/// `CHAIN_FORMAT_VERSION`.
const RECORD_FILE_VERSION: u32 = 1;
pub const PREAMBLE_BYTES: u64 = 36;
/// The hashes of two networks agree in this many of their 32 bytes with a probability of 2^-99.
const MIN_MATCHING_ROOT_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Preamble {
    format_version: u32,
    genesis_root: Root,
}

impl Preamble {
    pub fn new(genesis_root: Root) -> Self {
        Self { format_version: RECORD_FILE_VERSION, genesis_root }
    }

    /// Returns `None` if the preamble is unreadable, or the file's creation was interrupted.
    pub fn read(file: &dyn DiskFile) -> Result<Option<Self>, StorageError> {
        let mut bytes = [0; PREAMBLE_BYTES as usize];
        let is_written = file.try_read_at(0, &mut bytes)? && bytes.iter().any(|byte| *byte != 0);
        Ok(Self::from_ssz_bytes(&bytes).ok().filter(|_| is_written))
    }

    /// Returns whether `found` names the network of `self`, allowing for damaged bytes.
    pub fn matches_network(&self, found: &Self) -> bool {
        let byte_pairs = self.genesis_root.iter().zip(&found.genesis_root);
        byte_pairs.filter(|(left, right)| left == right).count() >= MIN_MATCHING_ROOT_BYTES
    }

    /// Fails if the preambles `found` in a directory are those of another network or version. An
    /// unexpected one is damage if no second file repeats it and some file is as `self` expects, or `has_own_log`.
    pub fn check_directory(&self, found: &[Self], has_own_log: bool) -> Result<(), StorageError> {
        let is_own = |preamble: &&Self| {
            preamble.format_version == self.format_version && self.matches_network(preamble)
        };
        let has_own_file = has_own_log || found.iter().any(|preamble| is_own(&preamble));
        let is_repeated = |preamble| found.iter().filter(|other| *other == preamble).count() > 1;
        let mut unexpected = found.iter().filter(|preamble| !is_own(preamble));
        match unexpected.find(|preamble| !has_own_file || is_repeated(*preamble)) {
            None => Ok(()),
            Some(preamble) if preamble.format_version == self.format_version => {
                let (found, expected) = (preamble.genesis_root, self.genesis_root);
                Err(StorageError::WrongNetwork { name: STORE_NAME, found, expected })
            }
            Some(preamble) => {
                let (found, supported) = (preamble.format_version, self.format_version);
                Err(StorageError::UnsupportedVersion { name: STORE_NAME, found, supported })
            }
        }
    }
}
