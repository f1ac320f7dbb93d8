//! The options that say what a node keeps. The history directory stores them, so a start without an option deletes
//! nothing more than the start before it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use cassowary_types::share::{Segment, Share, get_segment};
use cassowary_types::{Decode, DecodeError, Encode, Root, Slot};

use super::coverage::get_chunk_slots;
use super::limits::AUTO_PAYLOAD_RETENTION_SLOTS;
use super::metadata::{Metadata, StoredAnchor};
use super::promises::StoredBlocks;
use super::share_policy::{Disposition, SHARE_FILES, SharePolicy};
use super::store::{SLOTS_PER_UNMIGRATED_PAYLOAD_FILE, needs_migration};
use crate::{Disk, StorageError};

pub(super) const RETENTION_FILE: &str = "retention";
/// Before an option's number, it permits the deletion of what no other node has promised to keep.
const FORCE_PREFIX: &str = "force:";

/// The blocks or the payloads that a node keeps besides its share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Retention {
    /// Backfills and keeps the recent ones. It deletes an older one only once other nodes keep it.
    #[default]
    Auto,
    /// Backfills and keeps all.
    All,
    /// Backfills and keeps those of this many slots before the anchor. It deletes an older one once the stake has
    /// promised to keep it.
    Slots(u64),
    /// Like `Slots`, and needs no promise.
    Forced(u64),
}

impl FromStr for Retention {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "auto" => Ok(Self::Auto),
            "all" => Ok(Self::All),
            _ => match text.strip_prefix(FORCE_PREFIX) {
                Some(number) => number.parse().map(Self::Forced),
                None => text.parse().map(Self::Slots),
            }
            .or(Err("expected `all`, `auto`, a number of slots, or `force:` and such a number")),
        }
    }
}

impl fmt::Display for Retention {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Auto => formatter.write_str("auto"),
            Self::All => formatter.write_str("all"),
            Self::Slots(slot_count) => slot_count.fmt(formatter),
            Self::Forced(slot_count) => write!(formatter, "{FORCE_PREFIX}{slot_count}"),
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
            Self::Slots(slot_count) | Self::Forced(slot_count) => slot_count,
        }
    }

    pub(super) fn is_forced(self) -> bool {
        matches!(self, Self::Forced(_))
    }

    /// Returns whether this is a number that lets a node delete what `previous` kept.
    fn is_below(self, previous: Self) -> bool {
        self.get_kept_slot_count() < previous.get_kept_slot_count()
            || self.is_forced() && !previous.is_forced()
    }

    /// Returns the first slot that a number keeps.
    pub fn get_first_kept_slot(self, anchor_slot: Slot) -> Slot {
        anchor_slot.saturating_sub(self.get_kept_slot_count())
    }

    /// Returns the first slot that is not deleted without a promise.
    pub(super) fn get_first_unexpired_slot(self, anchor_slot: Slot) -> Slot {
        if self.is_forced() { self.get_first_kept_slot(anchor_slot) } else { 0 }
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
    /// Like `Fixed`. If it is lower, the payloads that leave the share are deleted without a promise.
    Forced(Share),
}

impl FromStr for ShareOption {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.strip_prefix(FORCE_PREFIX) {
            Some(share) => share.parse().map(Self::Forced),
            None if text == "auto" => Ok(Self::Auto),
            None => text.parse().map(Self::Fixed),
        }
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

/// Removes the files of the payload store whose segment `is_deleted` accepts, and those of release 0.5.3 that end
/// before `first_kept_slot`. Returns their bytes.
fn delete_payload_files(
    disk: &dyn Disk,
    first_kept_slot: Slot,
    is_deleted: impl Fn(Segment) -> Result<bool, StorageError>,
) -> Result<u64, StorageError> {
    let (mut deleted_bytes, mut decisions) = (0, BTreeMap::new());
    for name in disk.list_files()? {
        let suffix = name.strip_prefix("payloads-").or(name.strip_prefix("payload-table-"));
        let Some(suffix) = suffix else { continue };
        let (slot, extension) = suffix.split_once('.').unzip();
        let Some(slot) = slot.unwrap_or(suffix).parse().ok().filter(|it| *it < Slot::MAX / 2)
        else {
            continue;
        };
        let is_file_deleted = match (extension, decisions.entry(get_segment(slot))) {
            (None, _) => slot + SLOTS_PER_UNMIGRATED_PAYLOAD_FILE <= first_kept_slot,
            (Some(_), Entry::Occupied(entry)) => *entry.get(),
            (Some(_), Entry::Vacant(entry)) => *entry.insert(is_deleted(get_segment(slot))?),
        };
        if is_file_deleted {
            deleted_bytes += disk.open_file(&name)?.get_length()?;
            disk.remove_file(&name)?;
        }
    }
    Ok(deleted_bytes)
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
        disk: Arc<dyn Disk>,
        genesis_block_root: Root,
        new_seed: u64,
    ) -> Result<Retention, StorageError> {
        let metadata = Metadata { genesis_block_root };
        let anchor = metadata.read_anchor(&*disk)?;
        let backup: Option<RetentionBackup> = metadata.read_file(&*disk, RETENTION_FILE)?;
        let stored = self.load_policy(&*disk, metadata, anchor.as_ref(), backup, new_seed)?;
        let is_unseeded = SharePolicy::read(&*disk, metadata)?.is_some_and(|it| it.is_unseeded());
        let policy = self.change_policy(stored, is_unseeded);
        let SharePolicy { share, block_retention, payload_retention, .. } = policy;
        if share < stored.share && stored.has_staker() && !self.is_share_forced() {
            return Err(StorageError::ShareBelowPromise { stored: stored.share, given: share });
        }
        let deleted_bytes = self.free_space(&disk, metadata, anchor.as_ref(), [stored, policy])?;
        tracing::info!(%share, %block_retention, %payload_retention, deleted_bytes, "history retention");
        if anchor.is_some_and(|anchor| anchor.data.header.slot > 0) {
            self.log_warnings(stored, policy);
        }
        write_policy_files(&*disk, metadata, policy)?;
        Ok(payload_retention)
    }

    fn is_share_forced(self) -> bool {
        matches!(self.share, Some(ShareOption::Forced(_)))
    }

    /// Deletes what `policy` expires. If it is lower than `stored`, it also deletes what the stake has promised to keep.
    /// It writes nothing, and returns the freed bytes.
    fn free_space(
        self,
        disk: &Arc<dyn Disk>,
        metadata: Metadata,
        anchor: Option<&StoredAnchor>,
        [stored, policy]: [SharePolicy; 2],
    ) -> Result<u64, StorageError> {
        let anchor_slot = anchor.map_or(0, |it| it.data.header.slot);
        let (retention, is_share_lowered) = (policy.payload_retention, policy.share < stored.share);
        let frees_blocks =
            is_share_lowered || policy.block_retention.is_below(stored.block_retention);
        let is_retention_lowered = retention.is_below(stored.payload_retention);
        let classify = |segment| policy.classify_payloads(get_chunk_slots(segment), anchor_slot);
        let leaves_share = |segment| stored.contains(segment) && !policy.contains(segment);
        let is_unneeded = |segment| match classify(segment) {
            Disposition::Kept | Disposition::Expired => false,
            // The chain store still uses the payloads from the anchor on.
            Disposition::Surplus => {
                leaves_share(segment)
                    && segment < get_segment(retention.get_first_backfilled_slot(anchor_slot))
            }
            Disposition::AwaitingPromise => leaves_share(segment) || is_retention_lowered,
        };
        let first_slot = retention.get_first_unexpired_slot(anchor_slot);
        let mut freed_bytes = delete_payload_files(&**disk, first_slot, |segment| {
            Ok(classify(segment) == Disposition::Expired
                || self.is_share_forced() && leaves_share(segment) && is_unneeded(segment))
        })?;
        if !frees_blocks && !is_retention_lowered {
            return Ok(freed_bytes);
        }
        let blocks = StoredBlocks::open(disk, metadata, anchor)?;
        freed_bytes += delete_payload_files(&**disk, 0, |segment| {
            Ok(is_unneeded(segment) && blocks.is_promised(segment)?)
        })?;
        for segment in (0..blocks.get_segment_count()).filter(|_| frees_blocks) {
            let is_freed = match policy.classify_blocks(segment, anchor_slot) {
                Disposition::Kept | Disposition::Surplus => false,
                Disposition::AwaitingPromise => blocks.is_promised(segment)?,
                Disposition::Expired => true,
            };
            freed_bytes += if is_freed { blocks.free_blocks(segment)? } else { 0 };
        }
        Ok(freed_bytes)
    }

    fn log_warnings(self, stored: SharePolicy, policy: SharePolicy) {
        if policy.share < stored.share && self.is_share_forced() {
            tracing::warn!(
                "--history-share is lowered from {} to {}: the old payloads of the segments that leave the share are \
                 deleted now, even if no other node has them",
                stored.share,
                policy.share
            );
        }
        for (kind, previous, retention) in [
            ("block", stored.block_retention, policy.block_retention),
            ("payload", stored.payload_retention, policy.payload_retention),
        ] {
            if retention.is_forced() && retention.is_below(previous) {
                tracing::warn!(
                    "--{kind}-retention is lowered from {previous} to {retention}: older {kind}s outside the share are \
                     deleted from now on, even if no other node has them"
                );
            } else if matches!(retention, Retention::Slots(_))
                && policy.first_archived_slot == Slot::MAX
                && !policy.is_awaiting_update
            {
                tracing::warn!(
                    "--{kind}-retention {retention} deletes nothing before the first archived slot, and this chain has \
                     none; `{FORCE_PREFIX}{retention}` deletes older {kind}s, even if no other node has them"
                );
            }
        }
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

    /// Unless the directory `is_unseeded`, the promises of its inherited history can be those of a lost seed.
    fn change_policy(self, stored: SharePolicy, is_unseeded: bool) -> SharePolicy {
        let releases_history = |retention: Retention, previous| {
            retention.is_below(previous) && (is_unseeded || retention.is_forced())
        };
        let mut policy = stored;
        match self.share {
            Some(ShareOption::Fixed(share) | ShareOption::Forced(share)) => {
                (policy.share, policy.is_share_explicit) = (share, true)
            }
            Some(ShareOption::Auto) => policy.is_share_explicit = false,
            None => {}
        }
        policy.block_retention = self.block_retention.unwrap_or(stored.block_retention);
        if releases_history(policy.block_retention, stored.block_retention) {
            policy.inherited_block_end_slot = 0;
        }
        policy.payload_retention = self.payload_retention.unwrap_or(stored.payload_retention);
        if releases_history(policy.payload_retention, stored.payload_retention) {
            policy.inherited_payload_end_slot = 0;
        }
        policy
    }
}
