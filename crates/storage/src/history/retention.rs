//! The options that say what a node keeps. The history directory stores them, so a start without an option deletes
//! nothing more than the start before it.

use std::fmt;
use std::str::FromStr;

use cassowary_history::CHUNKS_PER_PERIOD;
use cassowary_types::share::{Share, get_segment};
use cassowary_types::{Decode, DecodeError, Encode, Root, Slot};

use super::coverage::get_chunk_slots;
use super::limits::AUTO_PAYLOAD_RETENTION_SLOTS;
use super::manifest::BLOCKS_FILE_ID;
use super::manifest_log::ManifestLog;
use super::metadata::{Metadata, StoredAnchor};
use super::share_policy::{Disposition, SHARE_FILES, SharePolicy};
use super::store::{SLOTS_PER_UNMIGRATED_PAYLOAD_FILE, get_data_file_name, needs_migration};
use crate::{Disk, StorageError};

pub(super) const RETENTION_FILE: &str = "retention";

/// The blocks or the payloads that a node keeps besides its share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Retention {
    /// Backfills and keeps the recent ones. It deletes an older one only once other nodes keep it.
    #[default]
    Auto,
    /// Backfills and keeps all.
    All,
    /// Backfills and keeps those of this many slots before the anchor.
    Slots(u64),
}

impl FromStr for Retention {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "auto" => Ok(Self::Auto),
            "all" => Ok(Self::All),
            _ => {
                text.parse().map(Self::Slots).or(Err("expected a number of slots, `all` or `auto`"))
            }
        }
    }
}

impl fmt::Display for Retention {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Auto => formatter.write_str("auto"),
            Self::All => formatter.write_str("all"),
            Self::Slots(slot_count) => slot_count.fmt(formatter),
        }
    }
}

/// The encoding is the text of the option.
impl Encode for Retention {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn ssz_bytes_len(&self) -> usize {
        self.to_string().len()
    }

    fn ssz_append(&self, output: &mut Vec<u8>) {
        output.extend(self.to_string().bytes());
    }
}

impl Decode for Retention {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn from_ssz_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        String::from_utf8_lossy(bytes)
            .parse()
            .map_err(|cause: &str| DecodeError::BytesInvalid(cause.into()))
    }
}

impl Retention {
    fn get_kept_slot_count(self) -> u64 {
        match self {
            Self::Auto | Self::All => u64::MAX,
            Self::Slots(slot_count) => slot_count,
        }
    }

    /// Returns whether this retention lets a node delete what `previous` kept.
    fn is_below(self, previous: Self) -> bool {
        self.get_kept_slot_count() < previous.get_kept_slot_count()
            || (self, previous) == (Self::Auto, Self::All)
    }

    /// Returns the first slot that has not expired.
    pub fn get_first_kept_slot(self, anchor_slot: Slot) -> Slot {
        anchor_slot.saturating_sub(self.get_kept_slot_count())
    }

    /// Returns the first slot whose payload is fetched regardless of the share.
    pub fn get_first_backfilled_slot(self, anchor_slot: Slot) -> Slot {
        match self {
            Self::Auto => anchor_slot.saturating_sub(AUTO_PAYLOAD_RETENTION_SLOTS),
            _ => self.get_first_kept_slot(anchor_slot),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShareOption {
    /// The share rises with the node's stake, from its stored value on.
    Auto,
    Fixed(Share),
}

impl FromStr for ShareOption {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "auto" { Ok(Self::Auto) } else { text.parse().map(Self::Fixed) }
    }
}

/// `None` keeps the stored value.
#[derive(Clone, Copy, Debug, Default)]
pub struct RetentionOptions {
    pub share: Option<ShareOption>,
    pub block_retention: Option<Retention>,
    pub payload_retention: Option<Retention>,
}

/// The contents of `RETENTION_FILE`. It applies after the loss of the `SharePolicy`, to a start without the options.
#[derive(Clone, Copy, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
struct RetentionBackup {
    block_retention: Retention,
    payload_retention: Retention,
}

/// Removes the files of the payload store whose first slot `is_deleted` accepts, and those of release 0.5.3 that end
/// before `first_kept_slot`. Returns their bytes.
fn delete_payload_files(
    disk: &dyn Disk,
    first_kept_slot: Slot,
    is_deleted: impl Fn(Slot) -> bool,
) -> Result<u64, StorageError> {
    let is_file_deleted = |name: &str| {
        let suffix = name.strip_prefix("payloads-").or(name.strip_prefix("payload-table-"))?;
        Some(match suffix.split_once('.') {
            Some((slot, _)) => is_deleted(slot.parse().ok().filter(|slot| *slot < Slot::MAX / 2)?),
            None => {
                suffix.parse::<Slot>().ok()?.saturating_add(SLOTS_PER_UNMIGRATED_PAYLOAD_FILE)
                    <= first_kept_slot
            }
        })
    };
    let mut deleted_bytes = 0;
    for name in disk.list_files()?.into_iter().filter(|name| is_file_deleted(name) == Some(true)) {
        deleted_bytes += disk.open_file(&name)?.get_length()?;
        disk.remove_file(&name)?;
    }
    Ok(deleted_bytes)
}

/// Returns the space of the blocks that `policy` expires to the file system, and returns their bytes. It writes nothing,
/// so the manifest lists them until `HistoryStore::open`.
fn free_expired_blocks(
    disk: &dyn Disk,
    metadata: Metadata,
    anchor: &StoredAnchor,
    policy: SharePolicy,
) -> Result<u64, StorageError> {
    let file = disk.open_existing_file(&get_data_file_name(BLOCKS_FILE_ID))?;
    let Some((file, sequence)) = file.zip(anchor.manifest_sequence) else { return Ok(0) };
    let mut freed_bytes = 0;
    for (period, manifest) in ManifestLog::open(disk, metadata, sequence)?.1.manifests {
        let entries = (period * CHUNKS_PER_PERIOD..).zip(&manifest.chunks).filter(|(index, _)| {
            policy.classify_blocks(*index, anchor.data.header.slot) == Disposition::Expired
        });
        let parts = entries.flat_map(|(_, entry)| &entry.parts).filter(|part| part.has_records());
        let locations = parts.filter_map(|part| part.blocks.get_location());
        for location in locations.filter(|it| it.file_id == BLOCKS_FILE_ID) {
            let offsets = location.extent.offset..location.extent.get_end_offset();
            freed_bytes += offsets.end - offsets.start;
            file.punch_hole(offsets)?;
        }
    }
    Ok(freed_bytes)
}

/// Writes those of the files of `policy` that are outdated or damaged.
fn write_policy_files(
    disk: &dyn Disk,
    metadata: Metadata,
    policy: SharePolicy,
) -> Result<(), StorageError> {
    policy.write(disk, metadata)?;
    let SharePolicy { block_retention, payload_retention, .. } = policy;
    let backup = RetentionBackup { block_retention, payload_retention };
    if !policy.is_unseeded() && metadata.read_file(disk, RETENTION_FILE)? != Some(backup) {
        metadata.write_file(disk, RETENTION_FILE, 0, &backup)?;
    }
    Ok(())
}

/// Returns the names of the policy's files that are missing or damaged, and restores them if a copy is intact.
pub(super) fn repair_policy_files(
    disk: &dyn Disk,
    metadata: Metadata,
) -> Result<Vec<String>, StorageError> {
    let (policy, mut names) = (SharePolicy::read(disk, metadata)?, Vec::new());
    for name in SHARE_FILES {
        let copy = metadata.read_file::<SharePolicy>(disk, name)?;
        names.extend(copy.is_none().then(|| name.into()));
    }
    let backup = metadata.read_file::<RetentionBackup>(disk, RETENTION_FILE)?;
    if backup.is_none() && !policy.is_some_and(|policy| policy.is_unseeded()) {
        names.push(RETENTION_FILE.into());
    }
    policy.map(|policy| write_policy_files(disk, metadata, policy)).transpose()?;
    Ok(names)
}

/// Records that no node has run on the new history directory `disk`, which otherwise equals one that has lost its seed.
pub fn mark_history_unseeded(
    disk: &dyn Disk,
    genesis_block_root: Root,
) -> Result<(), StorageError> {
    SharePolicy::default().write(disk, Metadata { genesis_block_root })
}

impl RetentionOptions {
    /// Stores the options in the history directory `disk`, and returns its payload retention. A directory without a
    /// seed gets `new_seed`. Blocks and payloads are deleted before anything is written, so a lower value works on a full disk.
    pub fn apply(
        self,
        disk: &dyn Disk,
        genesis_block_root: Root,
        new_seed: u64,
    ) -> Result<Retention, StorageError> {
        let metadata = Metadata { genesis_block_root };
        let anchor = metadata.read_anchor(disk)?;
        let anchor_slot = anchor.as_ref().map_or(0, |it| it.data.header.slot);
        let backup: Option<RetentionBackup> = metadata.read_file(disk, RETENTION_FILE)?;
        let stored = self.load_policy(disk, metadata, anchor.as_ref(), backup, new_seed)?;
        let policy = self.change_policy(stored);
        let (stored_retention, retention) = (stored.payload_retention, policy.payload_retention);

        let first_kept_slot = retention.get_first_kept_slot(anchor_slot);
        let deleted_bytes = delete_payload_files(disk, first_kept_slot, |slot| {
            let segment = get_segment(slot);
            match policy.classify_payloads(get_chunk_slots(segment), anchor_slot) {
                Disposition::Kept => false,
                // The chain store still uses the payloads from the anchor on.
                Disposition::Surplus => {
                    stored.contains(segment)
                        && !policy.contains(segment)
                        && segment < get_segment(retention.get_first_backfilled_slot(anchor_slot))
                }
                Disposition::AwaitingPromise => {
                    retention.is_below(stored_retention) || stored.contains(segment)
                }
                Disposition::Expired => true,
            }
        })?;
        if retention.is_below(stored_retention) {
            let first_slot = retention.get_first_backfilled_slot(anchor_slot);
            log_lowered_retention(
                "payload",
                stored_retention,
                retention,
                first_slot,
                deleted_bytes,
            );
        }
        let is_block_retention_lowered = policy.block_retention.is_below(stored.block_retention);
        let deleted_block_bytes = match &anchor {
            Some(anchor) if is_block_retention_lowered || policy.share < stored.share => {
                free_expired_blocks(disk, metadata, anchor, policy)?
            }
            _ => 0,
        };
        if is_block_retention_lowered {
            let first_slot = policy.get_first_recent_block_slot(anchor_slot);
            log_lowered_retention(
                "block",
                stored.block_retention,
                policy.block_retention,
                first_slot,
                deleted_block_bytes,
            );
        }
        if policy.share < stored.share && anchor_slot > 0 {
            let segment_count = (0..get_segment(anchor_slot))
                .filter(|it| stored.contains(*it) && !policy.contains(*it))
                .count();
            tracing::warn!(
                segment_count,
                deleted_bytes,
                "--history-share is lowered from {} to {}: the old payloads of the segments that leave the share are \
                 deleted now, even if no other node has them, and their blocks follow",
                stored.share,
                policy.share
            );
        }
        tracing::info!(share = %policy.share, block_retention = %policy.block_retention, payload_retention = %retention, "history retention");
        write_policy_files(disk, metadata, policy)?;
        Ok(retention)
    }

    /// Returns the policy with which the options are compared. It has `new_seed` unless the directory stores one.
    fn load_policy(
        self,
        disk: &dyn Disk,
        metadata: Metadata,
        anchor: Option<&StoredAnchor>,
        backup: Option<RetentionBackup>,
        new_seed: u64,
    ) -> Result<SharePolicy, StorageError> {
        let stored = SharePolicy::read(disk, metadata)?;
        if let Some(policy) = stored.filter(|policy| !policy.is_unseeded()) {
            return Ok(policy);
        }
        let is_data = |name: &String| name.starts_with("data-") || name.starts_with("payloads-");
        let end_slot = match anchor {
            Some(anchor) => anchor.data.header.slot + 1,
            None if disk.list_files()?.iter().any(is_data) => Slot::MAX,
            None => 0,
        };
        let mut policy = SharePolicy::new(new_seed, end_slot);
        if stored.is_some() || end_slot == 0 || needs_migration(disk, anchor)? {
            return Ok(policy);
        }
        // The previous options are unknown, so none counts as lowered.
        tracing::warn!(
            "the stored share is missing or damaged; drawing a new seed, keeping all stored history, and \
             resetting --history-share to `auto` unless this start sets it"
        );
        let backup = backup.unwrap_or_default();
        policy.block_retention = self.block_retention.unwrap_or(backup.block_retention);
        policy.payload_retention = self.payload_retention.unwrap_or(backup.payload_retention);
        Ok(policy)
    }

    fn change_policy(self, stored: SharePolicy) -> SharePolicy {
        let mut policy = stored;
        match self.share {
            Some(ShareOption::Fixed(share)) => {
                (policy.share, policy.is_share_explicit) = (share, true)
            }
            Some(ShareOption::Auto) => policy.is_share_explicit = false,
            None => {}
        }
        policy.block_retention = self.block_retention.unwrap_or(stored.block_retention);
        if policy.block_retention.get_kept_slot_count()
            < stored.block_retention.get_kept_slot_count()
        {
            policy.inherited_block_end_slot = 0;
        }
        policy.payload_retention = self.payload_retention.unwrap_or(stored.payload_retention);
        if policy.payload_retention.get_kept_slot_count()
            < stored.payload_retention.get_kept_slot_count()
        {
            policy.inherited_payload_end_slot = 0;
        }
        policy
    }
}

fn log_lowered_retention(
    kind: &str,
    previous: Retention,
    retention: Retention,
    first_kept_slot: Slot,
    deleted_bytes: u64,
) {
    let condition = match retention {
        Retention::Auto => "once the stake keeps them and other nodes announce them",
        _ => "even if no other node has them",
    };
    tracing::warn!(
        first_kept_slot,
        deleted_bytes,
        "--{kind}-retention is lowered from {previous} to {retention}: older {kind}s outside the share are deleted \
         from now on, {condition}"
    );
}
