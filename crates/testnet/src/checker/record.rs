//! What an outside client observed during a run.

use std::collections::BTreeMap;
use std::ops::Range;

use cassowary_types::p2p::PeerId;
use cassowary_types::{BeaconBlock, Checkpoint, Epoch, Head, Root, Slot, TreeHash, iter_set_bits};
use serde::{Deserialize, Serialize};

use crate::hostile::builder::BuilderBehaviour;

/// The first eight bytes of a hash. Records are compared by it where the root is not needed.
pub type Tag = u64;

pub fn shorten_root(root: Root) -> Tag {
    root.0.first_chunk().copied().map_or(0, u64::from_be_bytes)
}

#[derive(Clone, Debug)]
pub struct Record {
    /// Index into the plan's processes.
    pub process: usize,
    /// Microseconds since the Unix epoch.
    pub time_us: u64,
    pub observation: Observation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Observation {
    /// A host stopped recording. In this and the next two, the record's process has no meaning.
    RunEnded {
        host_index: usize,
    },
    /// The host's launcher was suspended or absent during these times.
    RecordingGap {
        host_index: usize,
        times_us: Range<u64>,
    },
    HostUsage {
        busy_percent: u8,
        available_mib: u64,
        #[serde(default)]
        shares: HostShares,
    },

    // The launcher's view of a process.
    Started,
    Exited(ExitCause),
    PausedFromOutside,
    /// The launcher or the node's environment has applied a fault to the process.
    FaultApplied {
        fault_index: usize,
    },
    Usage(UsageSample),
    /// Recorded with each `Usage` and each `Stage`.
    Activity(Box<ActivitySample>),

    // A node's event stream.
    /// Only the earliest announcement on each host is recorded.
    Block {
        root: Root,
        slot: Slot,
    },
    Head(Head),
    /// The payload of this block is stored.
    Payload(Root),

    // A node's answers.
    Status(Box<StatusSample>),
    /// A node that has started during the run has entered this stage.
    Stage {
        name: String,
        /// From peers, since the process started.
        received_bytes: u64,
    },
    /// A status request failed after one that had succeeded.
    Unreachable,
    /// The status no longer lists all of a range that it listed before.
    RangeLost {
        first_slot: Slot,
        last_slot: Slot,
    },
    BlockSummary(Box<BlockSummary>),
    /// The answer to a payload request, made right after the process reported the block full.
    PayloadProbe {
        root: Root,
        http_status: u16,
        /// A 503 says that the node holds the block without its payload.
        #[serde(default)]
        lacks_payload: bool,
    },
    HistoryProbe(Box<HistoryProbe>),
    /// History that a joiner had downloaded when its backfill was complete.
    Downloaded {
        byte_count: u64,
    },
    /// The same when it also had its blocks and its share.
    ShareStored {
        byte_count: u64,
    },
    /// What the node has received from peers since it started.
    Traffic {
        byte_count: u64,
    },
    /// The ciphertexts that the node has decrypted to something other than the payload.
    InvalidSeals {
        count: u64,
    },
    /// The segments whose payloads a node that is at its disk reserve has deleted since it started.
    PrunedAtReserve {
        segment_count: u64,
    },
    Ban {
        peer_id: String,
        reason: String,
    },
    /// The connected peers that are honest nodes, as indices into the plan's processes.
    Peers(Vec<usize>),
    LightClients(Box<ClientSample>),
    OldRead(Box<OldRead>),
    ReadBack(Box<ReadBackSample>),
    /// The node has taken the operation with this tag into its pool.
    OperationSubmitted(Tag),
    Ledger(Box<super::ledger::LedgerSample>),

    // What a builder, a hostile peer or a `devnet-node` did.
    /// A builder's decision on the payload of a block with its bid.
    Reveal {
        root: Root,
        slot: Slot,
        timing: RevealTiming,
        #[serde(default)]
        payload: PayloadSample,
    },
    /// The first attack of a hostile identity on one peer.
    Attack {
        peer_id: String,
        /// The peer whose request was answered. `None` for a flood or a relay.
        target_peer_id: Option<String>,
    },
    Vote(VoteSample),
    /// The node's network thread has received a message, or the node has published it.
    Hop(HopSample),
    /// A hostile builder misuses the seal of this block.
    BuilderAttack {
        root: Root,
        behaviour: BuilderBehaviour,
    },
    /// A node has relayed a further seal of this block to a hostile builder.
    SealRelayed(Root),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExitCause {
    /// A scheduled fault killed the process, or made it stop with an error.
    Fault {
        fault_index: usize,
    },
    /// A signal that the launcher did not send.
    Outside,
    /// The host's records end here, as after a power loss.
    LauncherLost,
    Failure {
        message: String,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusSample {
    pub digest_tag: Option<Tag>,
    pub head: Option<Head>,
    pub finalized: Option<Checkpoint>,
    pub is_history_complete: bool,
    pub verified_slot_count: u64,
    /// The node took the sample at most this long after the time of its record.
    #[serde(default)]
    pub latency_ms: u32,
}

impl StatusSample {
    pub fn get_latest_time_us(&self, record: &Record) -> u64 {
        record.time_us + u64::from(self.latency_ms) * 1000
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BlockSummary {
    /// Computed from the block's contents.
    pub root: Root,
    pub slot: Slot,
    pub proposer_index: u64,
    pub parent_root: Root,
    pub payload_tag: Tag,
    pub parent_payload_tag: Tag,
    /// Distinct votes of the preceding slot's committee.
    pub previous_slot_vote_count: usize,
    /// The validators that the block has evidence against.
    pub slashed_validators: Vec<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub operation_tags: Vec<Tag>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HistoryProbe {
    pub slot: Slot,
    /// Whether the process's preceding status listed `slot` as verified.
    pub was_reported_verified: bool,
    pub http_status: u16,
    pub answer: Option<HistoryAnswer>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HistoryAnswer {
    pub header_tag: Tag,
    pub payload_included: Option<bool>,
    /// The root of the header that the answer is proven against.
    pub trusted_root: Root,
    pub is_branch_valid: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RevealTiming {
    OnTime,
    Late,
    Withheld,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PayloadSample {
    /// Before compression.
    pub byte_count: u64,
    pub is_sealed: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UsageSample {
    pub pss_kib: u64,
    pub peak_rss_kib: u64,
    /// User and system time since the process started.
    pub cpu_ms: u64,
}

/// The use of a host's cores since the previous sample, in percent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HostShares {
    pub user: u8,
    /// Includes interrupts.
    pub kernel: u8,
    /// Taken by the hypervisor.
    pub steal: u8,
    /// Idle while a thread waited for a disk.
    pub disk: u8,
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActivitySample {
    pub user_ms: u64,
    pub kernel_ms: u64,
    pub written_kib: u64,
    /// By name, the ms for which the living threads have run, and have waited for a core.
    pub threads: BTreeMap<String, [u64; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TracedMessage {
    Block,
    SealKey,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HopSample {
    pub message: TracedMessage,
    pub slot: Slot,
    /// `get_peer_tag` of the sender, or `None` for the publisher.
    pub sender_tag: Option<Tag>,
    /// The time until the verdict that let the network thread forward the message.
    pub check_us: u32,
}

pub fn get_peer_tag(peer: PeerId) -> Tag {
    shorten_root(peer.0)
}

/// What some of a node's validators signed as members of the committee of `slot`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VoteSample {
    pub slot: Slot,
    pub source_epoch: Epoch,
    pub target_epoch: Epoch,
    pub data_tag: Tag,
}

/// A read of an old block or payload, with its repetitions.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OldRead {
    pub kind: crate::devnet::scenario::OldReadKind,
    pub is_cold: bool,
    pub slot: Slot,
    /// `None` if no answer came.
    pub latency_ms: Option<f64>,
    pub payload_bytes: usize,
    pub is_not_found: bool,
    /// Whether the answer differs from the slot's record.
    pub is_wrong: bool,
}

/// The answers for every block and payload of one segment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadBackSample {
    pub first_slot: Slot,
    /// The blocks and payloads that equal their records.
    pub item_count: u64,
    pub wrong_slots: Vec<Slot>,
    /// The last payload that got 410.
    pub last_gone_slot: Option<Slot>,
    /// With the repetitions of the request.
    pub max_latency_ms: f64,
}

/// One slot of light-client traffic.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClientSample {
    pub answer_count: u64,
    /// Answers with the code 404 or 503.
    pub refusal_count: u64,
    pub failure_count: u64,
    pub event_count: u64,
    pub p99_ms: Option<f64>,
}

impl BlockSummary {
    pub fn new(block: &BeaconBlock) -> Self {
        let body = &block.body;
        let votes = body.attestations.iter().filter(|vote| vote.data.slot + 1 == block.slot);
        let positions = votes.flat_map(|vote| {
            let indices = iter_set_bits(vote.aggregation_bits.as_slice());
            indices.map(|index| vote.first_position.saturating_add(index as u64))
        });
        let proposers = body
            .proposer_slashings
            .iter()
            .map(|slashing| slashing.signed_header_1.message.proposer_index);
        let voters = body.attester_slashings.iter().flat_map(|slashing| {
            let others = &slashing.attestation_2.attesting_indices;
            let indices = slashing.attestation_1.attesting_indices.iter();
            indices.filter(|index| others.binary_search(index).is_ok()).copied()
        });
        Self {
            root: block.compute_header().tree_hash_root(),
            slot: block.slot,
            proposer_index: block.proposer_index,
            parent_root: block.parent_root,
            payload_tag: shorten_root(block.get_bid().payload_hash),
            parent_payload_tag: shorten_root(block.get_bid().parent_payload_hash),
            previous_slot_vote_count: positions.collect::<std::collections::HashSet<_>>().len(),
            slashed_validators: proposers.chain(voters).collect(),
            operation_tags: (body.operations.iter())
                .map(|operation| shorten_root(operation.message.tree_hash_root()))
                .collect(),
        }
    }
}
