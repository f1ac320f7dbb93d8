//! Altair's light-client containers, and the period summaries that commit to them.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use ssz_types::FixedVector;
use typenum::{U5, U6, U512};

use crate::{BeaconBlockHeader, PublicKey, Root, SeatBits, Signature, Slot};

ssz_container! {
    #[derive(Default)]
    pub struct SyncCommittee {
        pub pubkeys: FixedVector<PublicKey, U512>,
        pub aggregate_pubkey: PublicKey,
    }

    #[derive(Default)]
    pub struct SyncAggregate {
        pub sync_committee_bits: SeatBits,
        pub sync_committee_signature: Signature,
    }

    /// The best sync committee signature of a period. All zero if the period has no candidate.
    #[derive(Default)]
    pub struct SyncData {
        pub attested_block_root: Root,
        pub sync_aggregate: SyncAggregate,
        #[serde(with = "serde_utils::quoted_u64")]
        pub signature_slot: Slot,
        /// Whether the attested state's finalized block lies in the same period.
        pub has_sync_committee_finality: bool,
    }

    #[derive(Default)]
    pub struct PeriodSummary {
        pub block_summary_root: Root,
        pub sync_committee_root: Root,
        pub best_sync_data: SyncData,
    }

    #[derive(Copy, Default)]
    pub struct LightClientHeader {
        pub beacon: BeaconBlockHeader,
    }

    pub struct LightClientBootstrap {
        pub header: LightClientHeader,
        pub current_sync_committee: SyncCommittee,
        pub current_sync_committee_branch: FixedVector<Root, U5>,
    }

    #[derive(Default)]
    pub struct LightClientUpdate {
        pub attested_header: LightClientHeader,
        pub next_sync_committee: SyncCommittee,
        pub next_sync_committee_branch: FixedVector<Root, U5>,
        pub finalized_header: LightClientHeader,
        pub finality_branch: FixedVector<Root, U6>,
        pub sync_aggregate: SyncAggregate,
        #[serde(with = "serde_utils::quoted_u64")]
        pub signature_slot: Slot,
    }

    pub struct LightClientFinalityUpdate {
        pub attested_header: LightClientHeader,
        pub finalized_header: LightClientHeader,
        pub finality_branch: FixedVector<Root, U6>,
        pub sync_aggregate: SyncAggregate,
        #[serde(with = "serde_utils::quoted_u64")]
        pub signature_slot: Slot,
    }

    pub struct LightClientOptimisticUpdate {
        pub attested_header: LightClientHeader,
        pub sync_aggregate: SyncAggregate,
        #[serde(with = "serde_utils::quoted_u64")]
        pub signature_slot: Slot,
    }
}

impl LightClientFinalityUpdate {
    /// Returns the epoch of the finalized checkpoint, which is the first node of the branch.
    pub fn get_finalized_epoch(&self) -> crate::Epoch {
        self.finality_branch.first().copied().map_or(0, crate::get_root_prefix)
    }
}
