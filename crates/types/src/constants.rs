//! Protocol constants that are the same on every network.

pub const SLOTS_PER_EPOCH: u64 = 32;
pub const SLOTS_PER_PERIOD: u64 = 8192;
pub const SLOTS_PER_CHUNK: u64 = 256;
pub const SYNC_COMMITTEE_SIZE: usize = 512;
/// Seats of the payload timeliness committee (PTC) of one slot.
pub const PTC_SIZE: usize = 512;

/// The limit of each list of validators, builders and accounts in chain version 2.
pub const MAX_LIST_LENGTH: usize = 1 << 31;
/// The limit of the validators at genesis, and of the active ones.
pub const MAX_VALIDATOR_COUNT: usize = 1 << 20;
/// Type-level `MAX_VALIDATOR_COUNT / SLOTS_PER_EPOCH`.
pub type MaxCommitteeSize = typenum::U32768;
pub const MAX_SUBNET_COUNT: usize = 64;

pub type MaxAttestations = typenum::U16;
pub type MaxPayloadAttestations = typenum::U4;
pub type MaxProposerSlashings = typenum::U16;
pub type MaxAttesterSlashings = typenum::U1;
pub type MaxOperations = typenum::U32;
/// The limit of the deposits in one operation, and in one block.
pub type MaxDeposits = typenum::U64;
/// The limit of the validators and builders that one operation lists, and that one block does.
pub type MaxSubjects = typenum::U1024;
/// Upper bound of the SSZ length of a signed block.
pub const MAX_BLOCK_BYTES: usize = 640 * 1024;

pub const MAX_PAYLOAD_BYTES: usize = 10 * 1024 * 1024;
/// Type-level `MAX_PAYLOAD_BYTES`.
pub type MaxPayloadBytes = typenum::Prod<typenum::U10, typenum::U1048576>;
/// The `builder_index` of a bid that the proposer made and signed itself.
pub const SELF_BUILD_INDEX: u64 = u64::MAX;

/// Leaves of the state's Merkle tree: its fields, padded with zero roots.
pub const STATE_FIELD_COUNT: usize = 32;
pub const BLOCK_ROOTS_FIELD: usize = 4;
pub const HISTORICAL_SUMMARIES_FIELD: usize = 5;
pub const PERIOD_FIRST_BLOCK_SLOT_FIELD: usize = 7;
pub const RULES_SUMMARY_FIELD: usize = 8;
pub const FINALIZED_CHECKPOINT_FIELD: usize = 20;
pub const CURRENT_SYNC_COMMITTEE_FIELD: usize = 22;
pub const NEXT_SYNC_COMMITTEE_FIELD: usize = 23;
/// Limit of the `historical_summaries` list.
pub const MAX_PERIOD_COUNT: usize = 65_536;
