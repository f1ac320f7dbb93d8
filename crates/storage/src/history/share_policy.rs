//! A node's share and retentions, as its history directory stores them. See `docs/shares.md`.

use std::collections::BTreeSet;
use std::ops::Range;

use cassowary_history::get_root_prefix;
use cassowary_types::constants::{SLOTS_PER_CHUNK, SLOTS_PER_EPOCH};
use cassowary_types::hash::hash_parts;
use cassowary_types::p2p::PeerId;
use cassowary_types::share::{Segment, Share, get_segment};
use cassowary_types::{Encode, Root, Slot, ValidatorIndex, get_epoch, get_start_slot};

use super::Retention;
use super::limits::AUTO_PAYLOAD_RETENTION_SLOTS;
use super::metadata::{COPY_COUNT, Metadata};
use crate::{
    Disk, MAX_REPLAY_EPOCHS, MIN_SERVED_CHECKPOINT_EPOCHS, StorageError, compute_first_served_epoch,
};

pub(super) const SHARE_FILES: [&str; COPY_COUNT] = ["share-0", "share-1"];
/// The snapshot before the served checkpoints needs the blocks of up to this many earlier segments.
pub(super) const KEPT_REPLAY_SEGMENTS: u64 = MAX_REPLAY_EPOCHS * SLOTS_PER_EPOCH / SLOTS_PER_CHUNK;
/// A node promises its share of the anchor's segment and of the next one, which has the head while the chain finalizes.
pub(super) const PROMISED_SEGMENT_COUNT: u64 = 2;

/// What may happen to stored blocks or payloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Disposition {
    Kept,
    /// They are deleted once the stake has promised to keep them, and other nodes announce them.
    Surplus,
    /// A numeric retention deletes them once the stake has promised to keep them.
    AwaitingPromise,
    /// A forced retention deletes them.
    Expired,
}

impl Disposition {
    /// Returns whether the data is outside an explicit retention.
    pub fn is_unretained(self) -> bool {
        matches!(self, Self::AwaitingPromise | Self::Expired)
    }
}

/// The owner of a seed: a prefix of a node's identity, and one of the hash of its validators. Release 0.6.0 stored the
/// whole identity in these bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct Staker {
    node_prefix: [u8; 16],
    validators_prefix: [u8; 16],
}

impl Staker {
    /// `indices` are empty for a node without stake.
    pub fn new(PeerId(node): PeerId, indices: &[ValidatorIndex]) -> Self {
        let hash = hash_parts(&[&BTreeSet::from_iter(indices.iter().copied()).as_ssz_bytes()]);
        let get_prefix = |root: Root| std::array::from_fn(|index| root[index]);
        let validators_prefix = if indices.is_empty() { [0; 16] } else { get_prefix(hash) };
        Self { node_prefix: get_prefix(node), validators_prefix }
    }

    pub fn has_stake(self) -> bool {
        self.validators_prefix != [0; 16]
    }

    /// A node can change its validators, and validators can move to another `node_key`. Only both make another staker.
    fn is_successor_of(self, previous: Self) -> bool {
        self.node_prefix == previous.node_prefix
            || self.validators_prefix == previous.validators_prefix
    }
}

/// What the finalized state and the node's keys imply for its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShareUpdate {
    /// `None` while the node does not know its validators.
    pub default_share: Option<Share>,
    /// `None` if the node's identity is unknown.
    pub staker: Option<Staker>,
    pub first_archived_slot: Option<Slot>,
    pub served_epoch_count: u64,
}

/// The default is that of a directory on which no node has run: it has no share, and keeps every block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub(super) struct SharePolicy {
    pub seed: u64,
    /// The last one with stake under `seed`, or else the first node that has used it.
    seed_owner: Staker,
    pub share: Share,
    /// An explicit share does not follow the stake.
    pub is_share_explicit: bool,
    pub block_retention: Retention,
    pub payload_retention: Retention,
    /// Blocks and payloads before these slots were stored under another seed or under none, so no share says who else
    /// has them. They stay until the operator forces a lower retention. `Slot::MAX` until the first update, if the
    /// directory has also lost its anchor.
    pub inherited_block_end_slot: Slot,
    pub inherited_payload_end_slot: Slot,
    /// `Slot::MAX` while no payload belongs to a share.
    pub first_archived_slot: Slot,
    served_epoch_count: u64,
    /// The payloads from this segment on are surplus, because the disk is at its reserve. Otherwise `Segment::MAX`.
    pub first_declined_segment: Segment,
    /// Until the first `ShareUpdate` with the node's stake, any segment may belong to the share.
    pub is_awaiting_update: bool,
}

impl Default for SharePolicy {
    fn default() -> Self {
        Self {
            seed: 0,
            seed_owner: Staker::default(),
            share: Share::NONE,
            is_share_explicit: false,
            block_retention: Retention::All,
            payload_retention: Retention::Auto,
            inherited_block_end_slot: 0,
            inherited_payload_end_slot: 0,
            first_archived_slot: Slot::MAX,
            served_epoch_count: 0,
            first_declined_segment: Segment::MAX,
            is_awaiting_update: false,
        }
    }
}

impl SharePolicy {
    /// Returns the policy of a directory without one, whose history ends before `end_slot`.
    pub fn new(seed: u64, end_slot: Slot) -> Self {
        let (share, block_retention) = (Share::MIN_DEFAULT, Retention::Auto);
        let mut policy = Self {
            seed,
            share,
            block_retention,
            served_epoch_count: MIN_SERVED_CHECKPOINT_EPOCHS,
            is_awaiting_update: true,
            ..Self::default()
        };
        policy.inherit_history(end_slot);
        policy
    }

    /// Returns whether no node has run on the directory.
    pub fn is_unseeded(&self) -> bool {
        Self { payload_retention: Retention::Auto, ..*self } == Self::default()
    }

    fn inherit_history(&mut self, end_slot: Slot) {
        (self.inherited_block_end_slot, self.inherited_payload_end_slot) = (end_slot, end_slot);
    }

    /// Returns the first intact copy, which is the newer one.
    pub fn read(disk: &dyn Disk, metadata: Metadata) -> Result<Option<Self>, StorageError> {
        SHARE_FILES
            .into_iter()
            .find_map(|name| metadata.read_file(disk, name).transpose())
            .transpose()
    }

    /// Writes one copy after the other, unless it is up to date.
    pub fn write(&self, disk: &dyn Disk, metadata: Metadata) -> Result<(), StorageError> {
        for name in SHARE_FILES {
            if metadata.read_file(disk, name)? != Some(*self) {
                metadata.write_file(disk, name, 0, self)?;
            }
        }
        Ok(())
    }

    /// It never makes a stored item of the share deletable. Nothing is stored from `end_slot` on.
    pub fn apply_update(&mut self, update: ShareUpdate, anchor_slot: Slot, end_slot: Slot) {
        for slot in [&mut self.inherited_block_end_slot, &mut self.inherited_payload_end_slot] {
            if *slot == Slot::MAX {
                *slot = end_slot;
            }
        }
        // Release 0.6.0 stored no owner without stake. Any copy may have such a seed, so no staker inherits it.
        let is_seed_new = self.seed_owner == Staker::default() && self.is_awaiting_update;
        if let Some(owner) = update.staker
            && (owner.has_stake() || is_seed_new)
        {
            // The loss bound needs independent seeds, and operators copy data directories to start further nodes.
            if !is_seed_new && !owner.is_successor_of(self.seed_owner) {
                tracing::warn!(
                    "another node may have used this data directory; drawing a new seed, and keeping all stored history"
                );
                let hash = hash_parts(&[&self.seed.to_le_bytes(), &owner.node_prefix]);
                self.seed = get_root_prefix(hash);
                self.inherit_history(anchor_slot + 1);
            }
            self.seed_owner = owner;
        }
        if let Some(share) =
            update.default_share.filter(|it| !self.is_share_explicit && *it > self.share)
        {
            tracing::info!(%share, "the node's stake has raised its history share");
            self.share = share;
        }
        let first_archived_slot = update.first_archived_slot.unwrap_or(Slot::MAX);
        if first_archived_slot > self.first_archived_slot {
            self.inherited_payload_end_slot =
                self.inherited_payload_end_slot.max(first_archived_slot.min(anchor_slot + 1));
        }
        (self.first_archived_slot, self.served_epoch_count) =
            (first_archived_slot, update.served_epoch_count);
        self.is_awaiting_update &= update.default_share.is_none() && !self.is_share_explicit;
    }

    /// Returns the slots whose data the node will keep if they are in its share, whatever happens to its disk.
    pub fn get_promised_slots(&self, anchor_slot: Slot) -> Range<Slot> {
        let first_slot = match self.payload_retention {
            Retention::Forced(_) => self.first_archived_slot,
            Retention::Auto | Retention::All | Retention::Slots(_) => 0,
        };
        let end_segment = get_segment(anchor_slot) + PROMISED_SEGMENT_COUNT;
        first_slot..end_segment.min(self.first_declined_segment) * SLOTS_PER_CHUNK
    }

    pub fn contains(&self, segment: Segment) -> bool {
        self.share.contains(self.seed, segment)
    }

    /// Returns whether validators have run under the seed, and so may have promised the share.
    pub fn has_staker(&self) -> bool {
        self.seed_owner.has_stake()
    }

    pub fn is_full(&self) -> bool {
        self.first_declined_segment != Segment::MAX
    }

    /// Returns the slot of the oldest served checkpoint. Every node has the blocks from there on.
    pub fn get_first_served_slot(&self, anchor_slot: Slot) -> Slot {
        get_start_slot(compute_first_served_epoch(get_epoch(anchor_slot), self.served_epoch_count))
    }

    /// Returns the first slot of the blocks that the node needs regardless of its share.
    pub fn get_first_recent_block_slot(&self, anchor_slot: Slot) -> Slot {
        let served_slot = self.get_first_served_slot(anchor_slot);
        let first_slot = match self.block_retention {
            Retention::Auto => served_slot,
            retention => served_slot.min(retention.get_first_kept_slot(anchor_slot)),
        };
        // The payloads that leave a numeric retention need their blocks, which show the promise.
        match self.payload_retention {
            retention @ Retention::Slots(_) if !self.block_retention.is_forced() => {
                first_slot.min(retention.get_first_kept_slot(anchor_slot))
            }
            _ => first_slot,
        }
    }

    /// The validators before the first archived slot may have kept no share, so only force deletes anything there.
    fn classify_unneeded(&self, retention: Retention, first_slot: Slot) -> Disposition {
        match retention {
            Retention::Forced(_) => Disposition::Expired,
            _ if first_slot < self.first_archived_slot => Disposition::Kept,
            Retention::Slots(_) => Disposition::AwaitingPromise,
            Retention::Auto => Disposition::Surplus,
            Retention::All => Disposition::Kept,
        }
    }

    pub fn classify_blocks(&self, segment: Segment, anchor_slot: Slot) -> Disposition {
        let first_slot = segment * SLOTS_PER_CHUNK;
        let is_kept = self.is_awaiting_update
            || first_slot < self.inherited_block_end_slot
            || segment + KEPT_REPLAY_SEGMENTS
                >= get_segment(self.get_first_recent_block_slot(anchor_slot))
            || self.contains(segment);
        if is_kept {
            Disposition::Kept
        } else {
            self.classify_unneeded(self.block_retention, first_slot)
        }
    }

    /// `slots` lie in one segment, and are kept if any of them is.
    pub fn classify_payloads(&self, slots: Range<Slot>, anchor_slot: Slot) -> Disposition {
        let (segment, retention) = (get_segment(slots.start), self.payload_retention);
        let first_retained_slot = match retention {
            Retention::Auto => anchor_slot.saturating_sub(AUTO_PAYLOAD_RETENTION_SLOTS),
            _ => retention.get_first_kept_slot(anchor_slot),
        };
        let is_in_share = slots.end > self.first_archived_slot && self.contains(segment);
        if self.is_awaiting_update || slots.start < self.inherited_payload_end_slot {
            Disposition::Kept
        } else if slots.end <= first_retained_slot && !is_in_share {
            self.classify_unneeded(retention, slots.start)
        } else if segment >= self.first_declined_segment && slots.start >= self.first_archived_slot
        {
            Disposition::Surplus
        } else {
            Disposition::Kept
        }
    }
}
