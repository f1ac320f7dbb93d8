//! Slots, epochs, roots and checkpoints.

use serde::{Deserialize, Serialize};

use crate::constants::{MAX_SUBNET_COUNT, SLOTS_PER_EPOCH, SLOTS_PER_PERIOD, STATE_FIELD_COUNT};

pub type Root = alloy_primitives::B256;
pub type Slot = u64;
pub type Epoch = u64;
pub type Period = u64;
pub type Gwei = u64;
/// A validator index in memory. SSZ containers hold it as `u64`.
pub type ValidatorIndex = u32;
/// The roots of a state's fields, which hash to its state root.
pub type FieldRoots = [Root; STATE_FIELD_COUNT];

pub const fn get_epoch(slot: Slot) -> Epoch {
    slot / SLOTS_PER_EPOCH
}

pub const fn get_period(slot: Slot) -> Period {
    slot / SLOTS_PER_PERIOD
}

/// Returns the first slot of `epoch`, saturating at `u64::MAX`.
pub const fn get_start_slot(epoch: Epoch) -> Slot {
    epoch.saturating_mul(SLOTS_PER_EPOCH)
}

/// Returns the number of vote subnets: one per 4,096 validators, at most `MAX_SUBNET_COUNT`.
pub fn get_subnet_count(validator_count: usize) -> usize {
    validator_count.div_ceil(4096).clamp(1, MAX_SUBNET_COUNT)
}

/// Returns the vote subnet of `validator_index`. A subnet is a contiguous index range, so its
/// members hold contiguous positions in every committee.
pub fn get_subnet(validator_index: ValidatorIndex, validator_count: usize) -> u8 {
    let subnet_count = get_subnet_count(validator_count) as u64;
    (u64::from(validator_index) * subnet_count / validator_count.max(1) as u64) as u8
}

/// Returns the first eight bytes of `root` as a little-endian integer. As a key for finding `root`, a
/// match must be confirmed with the whole root.
pub fn get_root_prefix(root: Root) -> u64 {
    root.first_chunk().copied().map_or(0, u64::from_le_bytes)
}

ssz_container! {
    /// Ordered by epoch, then by root.
    #[derive(Copy, Default, Hash, PartialOrd, Ord)]
    pub struct Checkpoint {
        #[serde(with = "serde_utils::quoted_u64")]
        pub epoch: Epoch,
        pub root: Root,
    }
}

#[derive(Debug, thiserror::Error)]
#[error("expected ROOT:EPOCH, a 32-byte hexadecimal root and a decimal epoch")]
pub struct ParseCheckpointError;

impl std::str::FromStr for Checkpoint {
    type Err = ParseCheckpointError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (root, epoch) = text.split_once(':').ok_or(ParseCheckpointError)?;
        Ok(Self {
            epoch: epoch.parse().map_err(|_| ParseCheckpointError)?,
            root: root.parse().map_err(|_| ParseCheckpointError)?,
        })
    }
}

impl std::fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}", self.root, self.epoch)
    }
}

/// Whether a branch of the chain contains a block's payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PayloadStatus {
    Empty,
    Full,
}

/// A result of fork choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    pub root: Root,
    #[serde(with = "serde_utils::quoted_u64")]
    pub slot: Slot,
    pub payload_status: PayloadStatus,
}
