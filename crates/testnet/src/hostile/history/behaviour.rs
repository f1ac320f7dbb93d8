//! The ways in which a hostile history peer misbehaves. One that forges chunks also sends their records
//! and blocks.

use cassowary_history::backfill::ItemKind;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Behaviour {
    /// Signed and linked fake blocks, in runs of 4,096 slots, up to the real newest chunk.
    FakeHistory,
    /// Period records signed by an invented committee that names the real next one.
    InventedCommittee,
    /// Chunks whose last block is a signed sibling of the real one.
    OrphanedBlock,
    /// Updates whose attested block is a sibling of the real one, signed by the real committee.
    OrphanedUpdate,
    /// Valid updates with one signer fewer than the best.
    NonBestUpdate,
    /// One changed byte in every chunk, period record, payload response and checkpoint piece.
    FlippedByte,
    /// Chunks without their first block.
    OmitFirstBlock,
    /// Chunks without a middle block, relinked and signed again.
    OmitMiddleBlock,
    /// Chunks without their last block.
    OmitLastBlock,
    /// Chunks without any block.
    EmptyRange,
    /// Payload responses with a signed payload for a block that stayed empty.
    PayloadForEmptyBlock,
    /// Announces payloads and refuses them.
    DenyPayloads,
    /// Checkpoints with a forged block signature, manifest or state piece.
    ForgedCheckpoint,
    /// Responses that are longer than the request allows.
    Oversized,
    /// Poses as a peer of release 0.5.3, and claims that every item is larger than the request allows.
    FalseSize,
    /// Chunks whose few bytes decode to blocks full of maximal bitfields.
    HighlyCompressed,
    /// Correct responses at 8 KB a second.
    Trickle,
    /// Announces everything and answers no request for it.
    Silent,
    /// Sends chunk requests to nodes without pause and reads the responses at about 1 KB a second.
    UnreadRequests,
    /// Opens connections under ever new identities, and some that never finish their handshake.
    ConnectionFlood,
}

impl Behaviour {
    /// Returns whether the peer announces items of `kind`. It announces only the kinds that it
    /// attacks, so that a node's first request meets the attack.
    pub(super) fn is_announced(self, kind: ItemKind) -> bool {
        match self {
            Self::FakeHistory
            | Self::OrphanedBlock
            | Self::OmitFirstBlock
            | Self::OmitMiddleBlock
            | Self::OmitLastBlock
            | Self::EmptyRange
            | Self::HighlyCompressed => matches!(kind, ItemKind::Records | ItemKind::Blocks),
            Self::InventedCommittee | Self::OrphanedUpdate | Self::NonBestUpdate => {
                kind == ItemKind::Period
            }
            Self::PayloadForEmptyBlock | Self::DenyPayloads => kind == ItemKind::Payloads,
            Self::ForgedCheckpoint => kind == ItemKind::StatePiece,
            Self::FlippedByte
            | Self::Oversized
            | Self::FalseSize
            | Self::Trickle
            | Self::Silent => true,
            Self::UnreadRequests | Self::ConnectionFlood => false,
        }
    }
}
