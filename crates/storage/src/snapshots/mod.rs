//! Snapshots of finalized checkpoint states, from which a node rebuilds the states that it serves.
//!
//! The file `snapshot-EPOCH` holds the format version, the genesis block root, a CRC-32 of the rest
//! and the anchor without its keys. A snapshot can be recomputed or done without, so a torn or
//! damaged one is removed when it is read.

use std::collections::BTreeSet;
use std::io::{Read, Take};
use std::path::PathBuf;
use std::sync::Arc;

use cassowary_state::{Anchor, AnchorEncoder, AnchorError, EncodingError, Registry};
use cassowary_types::{Checkpoint, Decode, Encode, Epoch, Root};
use parking_lot::Mutex;

use crate::frame::read_bytes;
use crate::frame::stream::{read_stream, write_stream};
use crate::{Disk, StorageError};

pub const SNAPSHOT_FORMAT_VERSION: u32 = 1;
/// A node serves the state of its finalized checkpoint and those of at least this many epochs before it.
pub const MIN_SERVED_CHECKPOINT_EPOCHS: u64 = 2048;
/// The snapshots of this many epochs before the finalized one are `SNAPSHOT_INTERVAL_EPOCHS` apart.
pub const RECENT_CHECKPOINT_EPOCHS: u64 = 256;
pub const SNAPSHOT_INTERVAL_EPOCHS: u64 = 32;
/// Bounds the work of one replay. Snapshots older than `RECENT_CHECKPOINT_EPOCHS` are this far apart.
pub const MAX_REPLAY_EPOCHS: u64 = 4 * SNAPSHOT_INTERVAL_EPOCHS;
const FILE_PREFIX: &str = "snapshot-";
const HEADER_BYTES: usize = 40;

/// The format version, the genesis block root and the checksum of the body.
type Header = (u32, Root, u32);

/// A handle that is cheap to clone. It shares the history directory with `HistoryStore`.
#[derive(Clone, Debug)]
pub struct SnapshotStore {
    disk: Arc<dyn Disk>,
    genesis_block_root: Root,
    epochs: Arc<Mutex<BTreeSet<Epoch>>>,
    genesis_file: Option<PathBuf>,
}

/// Returns for how many epochs before `finalized` a node serves checkpoints. They cover the trust period.
pub fn get_served_epoch_count(finalized: &Anchor) -> u64 {
    MIN_SERVED_CHECKPOINT_EPOCHS.max(finalized.state.get_rules_summary().trust_period_epochs.into())
}

/// It is aligned, so that peers serve the snapshot with which a joiner starts to serve the same checkpoints.
pub(crate) fn compute_first_served_epoch(finalized_epoch: Epoch, served_epoch_count: u64) -> Epoch {
    finalized_epoch.saturating_sub(served_epoch_count) / MAX_REPLAY_EPOCHS * MAX_REPLAY_EPOCHS
}

/// Returns the oldest checkpoint that a node with `finalized` serves.
pub fn get_first_served_epoch(finalized: &Anchor) -> Epoch {
    compute_first_served_epoch(finalized.checkpoint.epoch, get_served_epoch_count(finalized))
}

fn get_file_name(epoch: Epoch) -> String {
    format!("{FILE_PREFIX}{epoch}")
}

impl SnapshotStore {
    pub fn open(disk: Arc<dyn Disk>, genesis_block_root: Root) -> Result<Self, StorageError> {
        let names = disk.list_files()?;
        let epochs = names.iter().filter_map(|name| name.strip_prefix(FILE_PREFIX)?.parse().ok());
        let epochs = Arc::new(Mutex::new(epochs.collect()));
        Ok(Self { disk, genesis_block_root, epochs, genesis_file: None })
    }

    pub fn with_genesis_file(self, genesis_file: PathBuf) -> Self {
        Self { genesis_file: Some(genesis_file), ..self }
    }

    /// Returns `None` if the genesis file is absent, damaged or of another network.
    pub fn load_genesis(&self, registry: &Arc<Registry>) -> Option<Anchor> {
        let anchor = Anchor::load_with_registry(self.genesis_file.as_ref()?, Some(registry));
        let expected = Checkpoint { epoch: 0, root: self.genesis_block_root };
        anchor.ok().filter(|anchor| anchor.checkpoint == expected)
    }

    /// Stores the finalized `anchor` if it is the first since a multiple of `SNAPSHOT_INTERVAL_EPOCHS`, whose
    /// state joiners ask for, and removes the snapshots that no served checkpoint needs.
    pub fn record_finalized(&self, anchor: &Anchor) -> Result<(), StorageError> {
        let epoch = anchor.checkpoint.epoch;
        if self.find_base_epoch(epoch) < Some(epoch - epoch % SNAPSHOT_INTERVAL_EPOCHS) {
            self.write_snapshot(anchor)?;
        }
        self.remove_unused(anchor)
    }

    /// Removes the snapshots that no checkpoint needs which is served at `finalized`.
    pub fn remove_unused(&self, finalized: &Anchor) -> Result<(), StorageError> {
        let oldest_base = self.find_base_epoch(get_first_served_epoch(finalized)).unwrap_or(0);
        let recent_epoch = finalized.checkpoint.epoch.saturating_sub(RECENT_CHECKPOINT_EPOCHS);
        let old_epochs = Vec::from_iter(self.epochs.lock().range(..=recent_epoch).copied());
        let (unused, served) =
            old_epochs.split_at(old_epochs.partition_point(|it| *it < oldest_base));
        let mut unused = unused.to_vec();
        let mut kept_epoch = served.first().copied().unwrap_or(0);
        for [epoch, next_epoch] in served.array_windows().skip(1) {
            match next_epoch - kept_epoch <= MAX_REPLAY_EPOCHS {
                true => unused.push(*epoch),
                false => kept_epoch = *epoch,
            }
        }
        unused.into_iter().try_for_each(|epoch| self.remove(epoch))
    }

    /// Stores the finalized `anchor`, however near another snapshot is.
    pub fn write_snapshot(&self, anchor: &Anchor) -> Result<(), StorageError> {
        let file = self.disk.open_file(&get_file_name(anchor.checkpoint.epoch))?;
        let encoder = AnchorEncoder::new(anchor.clone(), anchor.state.get_registry().get_counts());
        let parts = (0..encoder.get_part_count()).map(|index| encoder.encode_part(index));
        let (_, checksum) = write_stream(&*file, HEADER_BYTES as u64, parts)?;
        let header: Header = (SNAPSHOT_FORMAT_VERSION, self.genesis_block_root, checksum);
        file.write_at(0, &header.as_ssz_bytes())?;
        file.sync()?;
        self.epochs.lock().insert(anchor.checkpoint.epoch);
        Ok(())
    }

    /// Returns the epoch of the newest snapshot at or before `epoch`.
    pub fn find_base_epoch(&self, epoch: Epoch) -> Option<Epoch> {
        self.epochs.lock().range(..=epoch).next_back().copied()
    }

    /// Reads the snapshot of `epoch`, with the `registry` of a later state. Returns `None` if there is none, or if it was damaged. One that a
    /// later release wrote is an error, and stays.
    pub fn load(
        &self,
        epoch: Epoch,
        registry: &Arc<Registry>,
    ) -> Result<Option<Anchor>, StorageError> {
        if !self.epochs.lock().contains(&epoch) {
            return Ok(None);
        }
        let decoded = self.read_checked(epoch, |body| Anchor::read_from(body, Some(registry)))?;
        // The checksum does not cover the file's own version, so only that of the state can be trusted.
        let anchor = match decoded {
            Some((
                _,
                Err(AnchorError::Encoding(EncodingError::UnsupportedVersion { actual, expected })),
            )) => {
                let name = "a state snapshot";
                return Err(StorageError::UnsupportedVersion {
                    name,
                    found: actual,
                    supported: expected,
                });
            }
            Some((SNAPSHOT_FORMAT_VERSION, result)) => result.ok(),
            _ => None,
        };
        if anchor.is_none() {
            tracing::warn!(epoch, "removing a state snapshot that fails its checks");
            metrics::counter!("cassowary_snapshots_damaged_total").increment(1);
            self.remove(epoch)?;
        }
        Ok(anchor)
    }

    /// Returns the format version and the result of `decode`, or `None` if the file fails its checks.
    fn read_checked<T>(
        &self,
        epoch: Epoch,
        decode: impl FnOnce(Take<&mut dyn Read>) -> T,
    ) -> std::io::Result<Option<(u32, T)>> {
        let file = self.disk.open_file(&get_file_name(epoch))?;
        let header =
            read_bytes(&*file, 0, HEADER_BYTES)?.and_then(|it| Header::from_ssz_bytes(&it).ok());
        let Some((version, _, checksum)) = header.filter(|it| it.1 == self.genesis_block_root)
        else {
            return Ok(None);
        };
        let offsets = HEADER_BYTES as u64..file.get_length()?;
        read_stream(&*file, offsets, checksum, |body| (version, decode(body)))
    }

    /// Reads every snapshot. Removes the torn and the damaged ones, and returns their file names.
    pub fn remove_damaged(&self) -> Result<Vec<String>, StorageError> {
        let (epochs, mut names) = (self.epochs.lock().clone(), Vec::new());
        for epoch in epochs {
            if self.read_checked(epoch, |_| ())? != Some((SNAPSHOT_FORMAT_VERSION, ())) {
                self.remove(epoch)?;
                names.push(get_file_name(epoch));
            }
        }
        Ok(names)
    }

    pub fn get_count(&self) -> usize {
        self.epochs.lock().len()
    }

    /// Reads the snapshot at `index` in the order of their epochs, and removes it if it fails its checksum.
    pub fn scrub(&self, index: usize) -> Result<(), StorageError> {
        let Some(epoch) = self.epochs.lock().iter().nth(index).copied() else { return Ok(()) };
        if self.read_checked(epoch, |_| ())?.is_some() {
            return Ok(());
        }
        // Another job may have removed it during the read.
        if self.epochs.lock().contains(&epoch) {
            tracing::warn!(epoch, "removing a state snapshot that fails its checks");
            metrics::counter!("cassowary_snapshots_damaged_total").increment(1);
        }
        self.remove(epoch)
    }

    pub fn remove(&self, epoch: Epoch) -> Result<(), StorageError> {
        self.epochs.lock().remove(&epoch);
        Ok(self.disk.remove_file(&get_file_name(epoch))?)
    }
}

#[cfg(test)]
mod tests {
    use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions};

    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn sparse_snapshots_cover_the_trust_period() {
        let options = GenesisOptions { parameters: Some(Default::default()), ..Default::default() };
        let (config, mut anchor) = options.create_genesis().unwrap();
        let store =
            SnapshotStore::open(Arc::<MemoryDisk>::default(), config.genesis_block_root).unwrap();
        for epoch in 0..=3000 {
            anchor.checkpoint.epoch = epoch;
            store.record_finalized(&anchor).unwrap();
        }
        for epoch in 3000 - 2051..=3000 {
            let limit =
                if epoch < 3000 - 256 { MAX_REPLAY_EPOCHS } else { SNAPSHOT_INTERVAL_EPOCHS };
            assert!(epoch - store.find_base_epoch(epoch).unwrap() < limit, "epoch {epoch}");
        }
        // After an unaligned snapshot, the next one is still at a multiple of the interval.
        for epoch in [3010, 3039, 3040] {
            anchor.checkpoint.epoch = epoch;
            store.record_finalized(&anchor).unwrap();
        }
        assert_eq!([3039, 3040].map(|it| store.find_base_epoch(it)), [Some(3010), Some(3040)]);
        assert!(store.epochs.lock().len() <= 25, "{:?}", store.epochs);
    }

    #[test]
    fn snapshot_has_no_key_and_loads_with_a_later_registry() {
        let mut builder = ChainBuilder::with_options(&GenesisOptions {
            parameters: Some(Default::default()),
            account_count: 1,
            ..Default::default()
        });
        let [anchor, later_anchor] = [0, 1].map(|_| {
            let deposits = builder.build_deposits(0, 1, 32);
            let operations = vec![builder.sign_operation(0, deposits)];
            builder.build_block(&BlockOptions { operations, ..Default::default() }).unwrap();
            builder.build_blocks(255).unwrap().pop().unwrap().to_anchor()
        });
        let (disk, root) = (Arc::<MemoryDisk>::default(), builder.get_config().genesis_block_root);
        let store = SnapshotStore::open(disk.clone(), root).unwrap();
        store.write_snapshot(&anchor).unwrap();
        let length = disk.open_file("snapshot-8").unwrap().get_length().unwrap() as usize;
        assert!(length < HEADER_BYTES + anchor.encode_without_keys().len());
        let loaded = store.load(8, later_anchor.state.get_registry()).unwrap().unwrap();
        assert_eq!(loaded.encode_with_keys(), anchor.encode_with_keys());
    }

    #[test]
    fn state_of_an_unknown_version_is_refused_and_kept() {
        let (builder, disk) = (ChainBuilder::new(1, 64), Arc::<MemoryDisk>::default());
        let (anchor, root) = (builder.get_anchor(), builder.get_config().genesis_block_root);
        let store = SnapshotStore::open(disk.clone(), root).unwrap();
        store.write_snapshot(anchor).unwrap();
        // The state's version follows its 8 magic bytes.
        let (mut body, state) = (anchor.encode_without_keys(), anchor.state.encode_without_keys());
        let state_offset = body.windows(12).position(|bytes| bytes == &state[..12]).unwrap();
        body[state_offset + 8] = 99;
        let header: Header =
            (SNAPSHOT_FORMAT_VERSION, root, crate::frame::compute_checksum(&[&body]));
        let file = disk.open_file("snapshot-0").unwrap();
        file.write_at(0, &[header.as_ssz_bytes(), body].concat()).unwrap();
        let result = store.load(0, anchor.state.get_registry());
        assert!(matches!(result, Err(StorageError::UnsupportedVersion { found: 99, .. })));
        assert_eq!(disk.list_files().unwrap(), ["snapshot-0"]);

        file.write_at(100, b"damaged").unwrap();
        assert!(store.load(0, anchor.state.get_registry()).unwrap().is_none());
        assert!(disk.list_files().unwrap().is_empty());
    }
}
