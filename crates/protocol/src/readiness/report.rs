//! The readiness of a node, as the API, the log and the status page show it.

use std::fmt;

use cassowary_types::{Checkpoint, Epoch, Slot};

/// The stake whose signatures a node has verified, and the total of its finalized state, in Gwei.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StakeShare {
    pub seen: u64,
    /// 0 until the node has a finalized state.
    pub total: u64,
}

impl StakeShare {
    /// Returns `seen` as a fraction of `total`, from 0 to 1.
    pub fn get_fraction(self) -> f64 {
        self.seen as f64 / self.total.max(1) as f64
    }

    /// Returns whether `seen` is at least two thirds of `total`.
    pub(super) fn is_quorum(self) -> bool {
        self.total > 0 && 3 * u128::from(self.seen) >= 2 * u128::from(self.total)
    }
}

impl fmt::Display for StakeShare {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:.1}% of the stake", 100.0 * self.get_fraction())
    }
}

/// The first condition of readiness that does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// The node has no chain yet, or is restoring it.
    Chain,
    /// A majority of the node's sync committee has signed a block of `slot` with other rules. With
    /// `may_sign`, over half of the stake has since signed the node's own chain, which needs its votes.
    OtherRules { slot: Slot, may_sign: bool },
    /// No majority has voted on the node's chain for the trust period, so the node imports nothing.
    TrustExpired { expiry_epoch: Epoch },
    /// The node's own records, or a chain with majority votes, reach `slot`.
    ClockBehind { slot: Slot },
    /// The clock differs from every peer's. `offset_slots` is its lead on the nearest one.
    ClockMismatch { offset_slots: i64 },
    /// A peer's clock shows `slot`, and too little stake besides the node's own has confirmed the node's time.
    LaterPeerClock { slot: Slot },
    /// More than half of the stake has not yet signed blocks that the node holds.
    Evidence,
    /// The evidence has no votes of others, so peers get time to deliver a better chain.
    PeerSearch,
    /// The head's chain does not contain the finality floor, or has not justified it.
    FinalityFloor(Checkpoint),
    /// No imported block finalizes the floor, since the one that did is lost. The validators sign.
    UnprovenFloor(Checkpoint),
    /// The node can have reported a newer head, or the finality that the next block will record. Its
    /// validators already sign, since that block may be theirs.
    NewBlock,
    /// A rollback can have removed a report of `epoch` as finalized. Validators sign if their own fence allows.
    Fence { epoch: Epoch, head_slot: Slot },
    /// Like `NewBlock`, while validators of the node wait for a chain that justifies `epoch`.
    KeyFence { epoch: Epoch, head_slot: Slot },
    /// Blocks arrive over a slot before the clock allows their import.
    EarlyBlocks,
    /// A majority has signed a block of `slot` whose ancestors no peer delivers. The validators sign.
    MissingBlocks { slot: Slot },
}

impl WaitReason {
    /// Returns whether the node has its answer, so that its validators sign as far as their fence allows.
    pub fn allows_signing(self) -> bool {
        matches!(
            self,
            Self::NewBlock
                | Self::Fence { .. }
                | Self::KeyFence { .. }
                | Self::UnprovenFloor(_)
                | Self::MissingBlocks { .. }
                | Self::OtherRules { may_sign: true, .. }
        )
    }

    /// Returns a stable identifier for APIs and metric labels.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Chain => "chain",
            Self::OtherRules { .. } => "other_rules",
            Self::TrustExpired { .. } => "trust_expired",
            Self::ClockBehind { .. } | Self::EarlyBlocks => "clock_behind",
            Self::Evidence => "evidence",
            Self::ClockMismatch { .. } | Self::LaterPeerClock { .. } => "clock_mismatch",
            Self::PeerSearch => "peer_search",
            Self::FinalityFloor(_) | Self::UnprovenFloor(_) => "finality_floor",
            Self::NewBlock => "new_block",
            Self::Fence { .. } | Self::KeyFence { .. } => "fence",
            Self::MissingBlocks { .. } => "missing_blocks",
        }
    }
}

const FENCE_HINT: &str = "if finality does not return, see \"When a node waits\" in \
                          docs/operating.md for `cassowary keys accept-copy`";
const SLOT_TIMES_HINT: &str = "if it is right, check genesis_time and slot_duration_ms";

impl fmt::Display for WaitReason {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Chain => write!(formatter, "waiting for the chain to load"),
            Self::TrustExpired { expiry_epoch } => write!(
                formatter,
                "the trust period ended with epoch {expiry_epoch}; if the clock is right, restart with a recent \
                 --checkpoint"
            ),
            Self::OtherRules { slot, .. } => write!(
                formatter,
                "a majority has signed a block of slot {slot} under another schedule; restart with the \
                 network's upgrades.toml beside the network file"
            ),
            Self::ClockBehind { slot } => {
                write!(
                    formatter,
                    "the system clock is behind: slot {slot} has already been signed; {SLOT_TIMES_HINT}"
                )
            }
            Self::Evidence => {
                write!(formatter, "waiting for new signatures of more than half of the stake")
            }
            Self::ClockMismatch { offset_slots } => {
                write!(
                    formatter,
                    "the system clock differs from every peer's, by {offset_slots:+} slots; {SLOT_TIMES_HINT}"
                )
            }
            Self::LaterPeerClock { slot } => write!(
                formatter,
                "a peer's clock is already in slot {slot}, and this node can have lost signatures and reports \
                 up to then; if the system clock is right, correct that peer, bring back two thirds of the \
                 stake, or restart with --waive-evidence"
            ),
            Self::NewBlock => write!(formatter, "waiting for a block of the start slot or later"),
            Self::Fence { epoch, head_slot } => write!(
                formatter,
                "waiting for epoch {epoch} to be finalized, which this node can have reported before a \
                 reboot, a restore, a wipe or a move; the chain ends at slot {head_slot}; {FENCE_HINT}"
            ),
            Self::KeyFence { epoch, head_slot } => write!(
                formatter,
                "waiting for a new block, while validators of this node wait for epoch {epoch} to be \
                 justified; the chain ends at slot {head_slot}; {FENCE_HINT}"
            ),
            Self::EarlyBlocks => {
                write!(
                    formatter,
                    "the clock is over a slot behind the blocks that a majority signs"
                )
            }
            Self::MissingBlocks { slot } => write!(
                formatter,
                "a peer's block of slot {slot} may be the majority's, but no holder has delivered the blocks \
                 that lead to it; add a peer that has them, or restart with a recent --checkpoint"
            ),
            Self::PeerSearch => write!(formatter, "asking peers for a newer chain"),
            Self::FinalityFloor(floor) => {
                write!(formatter, "waiting for the previously finalized checkpoint {floor}")
            }
            Self::UnprovenFloor(floor) => write!(
                formatter,
                "waiting for a block that finalizes {floor} again, or a later checkpoint"
            ),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// The node reports no head or finality. `stake` is the evidence so far.
    Waiting {
        reason: WaitReason,
        stake: StakeShare,
    },
    Current,
    /// The node reports heads, but less than a quarter of the stake has voted for an epoch. Its validators sign only
    /// beside the presence of a majority. Health reports syncing.
    Isolated {
        stake: StakeShare,
    },
}

impl Readiness {
    /// Returns a stable identifier for APIs and metric labels.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Waiting { reason, .. } => reason.get_name(),
            Self::Current => "current",
            Self::Isolated { .. } => "isolated",
        }
    }
}

impl Default for Readiness {
    fn default() -> Self {
        Self::Waiting { reason: WaitReason::Chain, stake: StakeShare::default() }
    }
}

impl fmt::Display for Readiness {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Waiting { reason: reason @ WaitReason::Evidence, stake } => {
                write!(formatter, "{reason} (seen: {stake})")
            }
            Self::Waiting { reason, .. } => reason.fmt(formatter),
            Self::Current => write!(formatter, "current"),
            Self::Isolated { stake } => write!(formatter, "only {stake} has signed for an epoch"),
        }
    }
}
