//! JSON bodies that both the server and the client use. Integers are decimal strings.

use cassowary_types::{
    Checkpoint, Head, PayloadStatus, Root, SignatureScheme, SignedBeaconBlockHeader, Slot,
};
use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64::{self, Quoted};

pub const JSON_MEDIA_TYPE: &str = "application/json";
pub const SSZ_MEDIA_TYPE: &str = "application/octet-stream";
/// The fork name of light-client objects.
pub const LIGHT_CLIENT_VERSION: &str = "altair";
/// The fork name of blocks and envelopes, whose containers are no Ethereum fork's.
pub const BLOCK_VERSION: &str = "cassowary";

/// The fork name of `head_v2` events, which have Gloas's form.
pub const HEAD_EVENT_VERSION: &str = "gloas";

/// The envelope of most responses. Deserialization ignores metadata beside `data`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Data<T> {
    pub data: T,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorMessage {
    pub code: u16,
    pub message: String,
}

/// `GET /cassowary/v1/status`. The optional fields are `None` until the node has caught up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Whether the node reports a head. An isolated or stalled node does too: see `readiness`.
    pub synced: bool,
    #[serde(default)]
    pub readiness: ReadinessStatus,
    #[serde(default, with = "quoted_u64")]
    pub clock_slot: Slot,
    #[serde(with = "quoted_option")]
    pub view_slot: Option<Slot>,
    pub view_digest: Option<Root>,
    pub head: Option<Head>,
    pub justified: Option<Checkpoint>,
    pub finalized: Option<Checkpoint>,
    /// The highest finalized checkpoint on the node's disk, also before it has caught up, unless it can be lower than
    /// one that the node has reported.
    pub stored_finalized: Option<Checkpoint>,
    pub history: HistoryStatus,
    #[serde(default)]
    pub validators: ValidatorStatus,
    pub signature_scheme: SignatureScheme,
    pub signatures_forgeable: bool,
    #[serde(with = "quoted_u64")]
    pub peer_count: u64,
}

impl Status {
    /// Returns how many slots have ended since the head's, or since genesis without a head.
    pub fn get_sync_distance(&self) -> u64 {
        self.clock_slot.saturating_sub(self.head.map_or(0, |head| head.slot + 1))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    #[default]
    WaitingForCheckpoint,
    CatchingUp,
    /// The node reports a head, but hears too little of the network.
    Isolated,
    /// The head does not advance.
    Stalled,
    /// The only healthy state.
    Synced,
}

impl std::fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadinessStatus {
    pub state: NodeState,
    /// The cause of `state`, for people.
    pub description: String,
    /// The identifier of the condition that a node without a head waits for.
    pub wait_reason: Option<String>,
    /// The stake whose recent signatures the node has verified, in Gwei, while that is too little.
    #[serde(with = "quoted_option")]
    pub seen_stake: Option<u64>,
    #[serde(with = "quoted_option")]
    pub total_stake: Option<u64>,
}

/// The validators whose keys the node holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorStatus {
    #[serde(with = "quoted_u64")]
    pub count: u64,
    #[serde(with = "quoted_u64")]
    pub not_signing_count: u64,
    /// The identifier of the most urgent reason for not signing.
    pub reason: Option<String>,
    pub description: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackfillStatus {
    #[serde(with = "quoted_u64")]
    pub missing_chunk_count: u64,
    /// The chunks whose records are stored, and whose required blocks are not.
    #[serde(with = "quoted_u64", default)]
    pub missing_block_chunk_count: u64,
    #[serde(with = "quoted_u64")]
    pub missing_period_count: u64,
    /// Counts only the payloads of verified slots.
    #[serde(with = "quoted_u64")]
    pub missing_payload_count: u64,
    /// Since the process started.
    #[serde(with = "quoted_u64")]
    pub downloaded_bytes: u64,
    /// The rate of the last 20 s. It is 0 while nothing arrives.
    #[serde(with = "quoted_u64", default)]
    pub bytes_per_second: u64,
    /// Whether a connected peer offers any of the missing items.
    pub has_source: bool,
    #[serde(with = "quoted_option")]
    pub remaining_seconds: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// Whether backfill has verified everything that the node is configured to hold.
    pub complete: bool,
    /// The same without payload bodies, which no peer may have kept for as long as this node asks.
    #[serde(default)]
    pub blocks_complete: bool,
    /// The first and the last slot of each verified range, in increasing order.
    #[serde(with = "quoted_ranges")]
    pub verified_ranges: Vec<(Slot, Slot)>,
    #[serde(with = "quoted_u64")]
    pub verified_slot_count: u64,
    /// The slot of the block that history is proven against. Backfill covers the slots before it.
    #[serde(with = "quoted_option")]
    pub anchor_slot: Option<Slot>,
    #[serde(default)]
    pub backfill: BackfillStatus,
    /// The decimal fraction of old blocks and payloads that the node keeps.
    #[serde(default)]
    pub share: String,
    /// Whether `complete` holds, and the recent blocks and every segment of the share are stored.
    #[serde(default)]
    pub share_complete: bool,
    #[serde(default)]
    pub segments: SegmentStatus,
    #[serde(default)]
    pub disk: Option<DiskStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentStatus {
    /// The finalized segments of the share.
    #[serde(with = "quoted_u64")]
    pub share_count: u64,
    /// Those of them that are stored whole.
    #[serde(with = "quoted_u64")]
    pub stored_count: u64,
    /// The segments of which blocks or old payloads are being fetched.
    #[serde(with = "quoted_u64")]
    pub missing_count: u64,
    /// The stored segments that are deleted once other nodes announce them.
    #[serde(with = "quoted_u64")]
    pub surplus_count: u64,
}

/// The volume of the history directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    #[serde(with = "quoted_u64")]
    pub available_bytes: u64,
    #[serde(with = "quoted_u64")]
    pub reserve_bytes: u64,
    #[serde(with = "quoted_u64")]
    pub bytes_per_day: u64,
    /// Whole days until the reserve, at that rate.
    #[serde(with = "quoted_u64")]
    pub remaining_days: u64,
    /// Whether that rate covers enough time for a forecast.
    #[serde(default)]
    pub growth_measured: bool,
    pub at_reserve: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    #[serde(with = "quoted_u64")]
    pub genesis_time: u64,
    pub genesis_validators_root: Root,
    #[serde(with = "serde_utils::bytes_4_hex")]
    pub genesis_fork_version: [u8; 4],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderEntry {
    pub root: Root,
    pub canonical: bool,
    pub header: SignedBeaconBlockHeader,
}

/// A branch that the proposer of a slot may extend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BidParent {
    pub parent_block_root: Root,
    pub parent_payload_hash: Root,
}

/// What a builder's bid for one slot must satisfy, by the node's head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuilderTerms {
    /// `None` unless the key is that of a builder that may bid.
    pub builder: Option<BuilderFunds>,
    #[serde(with = "quoted_u64")]
    pub max_payload_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuilderFunds {
    #[serde(with = "quoted_u64")]
    pub index: u64,
    /// The balance, or `u64::MAX` while bids are free.
    #[serde(with = "quoted_u64")]
    pub max_bid_value: u64,
}

/// In this and the other events, `unix_time_us` is the node's clock in microseconds at the event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadEvent {
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    pub block: Root,
    pub state: Root,
    pub payload_status: PayloadStatus,
    pub epoch_transition: bool,
    pub current_epoch_dependent_root: Root,
    pub next_epoch_dependent_root: Root,
    pub execution_optimistic: bool,
    #[serde(with = "quoted_u64")]
    pub unix_time_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockEvent {
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    pub block: Root,
    #[serde(with = "quoted_u64")]
    pub builder_index: u64,
    /// The payload hash of the block's bid.
    pub block_hash: Root,
    pub execution_optimistic: bool,
    #[serde(with = "quoted_u64")]
    pub unix_time_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadEvent {
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    pub block_root: Root,
    #[serde(with = "quoted_u64")]
    pub builder_index: u64,
    /// The payload hash.
    pub block_hash: Root,
    pub execution_optimistic: bool,
    #[serde(with = "quoted_u64")]
    pub unix_time_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalizedEvent {
    pub block: Root,
    pub state: Root,
    #[serde(with = "quoted_u64")]
    pub epoch: u64,
    pub execution_optimistic: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReorgEvent {
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    #[serde(with = "quoted_u64")]
    pub depth: u64,
    pub old_head_block: Root,
    pub new_head_block: Root,
    pub old_head_state: Root,
    pub new_head_state: Root,
    #[serde(with = "quoted_u64")]
    pub epoch: u64,
    pub execution_optimistic: bool,
}

/// A topic of `GET /eth/v1/events`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventTopic {
    HeadV2,
    Block,
    ExecutionPayload,
    FinalizedCheckpoint,
    ChainReorg,
    LightClientFinalityUpdate,
    LightClientOptimisticUpdate,
    Head,
    BlockGossip,
    ExecutionPayloadGossip,
    ExecutionPayloadAvailable,
    ExecutionPayloadBid,
    ProposerSlashing,
    AttesterSlashing,
    VoluntaryExit,
    // The chain has none of the following objects, so their streams are complete while silent.
    BlsToExecutionChange,
    DataColumnSidecar,
}

impl std::fmt::Display for EventTopic {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for EventTopic {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

mod quoted_option {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(value: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
        value.map(|value| Quoted { value }).serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Option<u64>, D::Error> {
        Ok(Option::<Quoted<u64>>::deserialize(deserializer)?.map(|quoted| quoted.value))
    }
}

mod quoted_ranges {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(
        ranges: &[(Slot, Slot)],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let quote = |&(first, last)| [first, last].map(|value: Slot| Quoted { value });
        serializer.collect_seq(ranges.iter().map(quote))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(
        deserializer: D,
    ) -> Result<Vec<(Slot, Slot)>, D::Error> {
        let ranges = Vec::<[Quoted<Slot>; 2]>::deserialize(deserializer)?;
        Ok(ranges.into_iter().map(|[first, last]| (first.value, last.value)).collect())
    }
}

/// The answer of `GET /cassowary/v1/rules`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainRules {
    /// Of the head's state.
    #[serde(flatten)]
    pub rules: cassowary_types::Rules,
    /// 0 in chain version 1, which has no limit.
    #[serde(with = "serde_utils::quoted_u64")]
    pub trust_period_epochs: u64,
    /// The node's whole schedule.
    pub upgrades: Vec<cassowary_types::UpgradeId>,
}
