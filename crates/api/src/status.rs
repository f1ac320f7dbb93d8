//! The node's status. The status route, health, the metrics and the log line all derive from it.

use std::sync::Arc;

use arc_swap::ArcSwap;
use cassowary_network::Network;
use cassowary_protocol::history::{HistoryProgress, LINK_WAIT_DESCRIPTION};
use cassowary_protocol::signer::{NotSigningReason, SigningStatus};
use cassowary_protocol::{ChainSnapshot, Readiness};
use cassowary_storage::HistoryReader;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{NetworkConfig, SignatureScheme, Slot, read_system_time};

use crate::schema::{
    BackfillStatus, DiskStatus, HistoryStatus, NodeState, ReadinessStatus, SegmentStatus, Status,
    ValidatorStatus,
};
use crate::{ApiContext, ChainStatus};

/// The node is stalled once its head is older than this.
const MAX_HEAD_AGE_SLOTS: Slot = SLOTS_PER_EPOCH;
/// A node without peers is isolated once more slots than this are unsettled. One that holds two
/// thirds of the stake settles them alone.
const MAX_UNSETTLED_SLOTS_WITHOUT_PEERS: Slot = 4;

pub struct StatusReader {
    config: NetworkConfig,
    chain_status: Arc<ArcSwap<ChainStatus>>,
    history: HistoryReader,
    history_progress: tokio::sync::watch::Receiver<HistoryProgress>,
    network: Network,
}

impl From<SigningStatus> for ValidatorStatus {
    fn from(signing: SigningStatus) -> Self {
        Self {
            count: signing.validator_count as u64,
            not_signing_count: signing.not_signing_count as u64,
            reason: signing.reason.map(|reason| reason.get_name().into()),
            description: signing.reason.map(|reason| reason.to_string()),
        }
    }
}

impl StatusReader {
    pub fn new(context: &ApiContext) -> Self {
        Self {
            config: context.config.clone(),
            chain_status: Arc::clone(&context.chain_status),
            history: context.history.clone(),
            history_progress: context.history_progress.clone(),
            network: context.network.clone(),
        }
    }

    pub fn read_status(&self) -> Status {
        let chain = self.chain_status.load();
        let snapshot = chain.get_current_snapshot().map(Arc::as_ref);
        let clock_slot = self.config.get_slot_at(read_system_time());
        let peer_count = self.network.get_peer_table().peers.len() as u64;
        let signing = match chain.snapshot {
            // No vote leaves a head thread that does not respond, or whose signing record waits for its disk.
            Some(_) if read_system_time() >= chain.signing_expiry_time => {
                ChainStatus::create_waiting(None, chain.signing.validator_count).signing
            }
            _ => chain.signing,
        };
        let mut readiness =
            assess_readiness(&self.config, &chain, snapshot, clock_slot, peer_count);
        if self.history_progress.borrow().is_awaiting_link {
            (readiness.state, readiness.description) =
                (NodeState::WaitingForCheckpoint, LINK_WAIT_DESCRIPTION.into());
        }
        Status {
            synced: snapshot.is_some(),
            readiness,
            clock_slot,
            view_slot: snapshot.map(|snapshot| snapshot.view_slot),
            view_digest: snapshot.map(|snapshot| snapshot.view_digest),
            head: snapshot.map(|snapshot| snapshot.head),
            justified: snapshot.map(|snapshot| snapshot.justified),
            finalized: snapshot.map(|snapshot| snapshot.finalized.checkpoint),
            stored_finalized: chain.stored_finalized.filter(|_| chain.may_name_finality),
            history: self.read_history_status(find_share_end_slot(&chain, snapshot, signing)),
            validators: signing.into(),
            signature_scheme: self.config.signature_scheme,
            signatures_forgeable: self.config.signature_scheme == SignatureScheme::StandIn,
            peer_count,
        }
    }

    fn read_history_status(&self, share_end_slot: Option<Slot>) -> HistoryStatus {
        // In this order, the coverage has at least the share that the progress describes.
        let progress = *self.history_progress.borrow();
        let coverage = self.history.get_coverage();
        let anchor_slot = coverage.get_anchor_header().map(|header| header.slot);
        let ranges = coverage.get_verified_ranges().iter();
        let verified_ranges: Vec<_> = ranges.map(|range| (*range.start(), *range.end())).collect();
        // The estimate is from the last arrival, and means nothing once its sources are gone.
        let remaining_time = progress.estimated_remaining_time.filter(|_| progress.has_source);
        HistoryStatus {
            complete: coverage.is_complete(),
            blocks_complete: coverage.are_blocks_complete(),
            verified_slot_count: verified_ranges.iter().map(|(first, last)| last - first + 1).sum(),
            anchor_slot,
            verified_ranges,
            share: coverage.get_share().to_string(),
            share_complete: share_end_slot.is_some_and(|slot| anchor_slot >= Some(slot))
                && progress.share.is_stake_covered
                && coverage.is_share_complete(),
            segments: SegmentStatus {
                share_count: progress.share.segment_count,
                stored_count: progress.share.stored_segment_count,
                missing_count: progress.share.missing_segment_count,
                surplus_count: progress.share.surplus_segment_count,
            },
            disk: progress.share.disk.map(|disk| DiskStatus {
                available_bytes: disk.space.available_bytes,
                reserve_bytes: disk.space.get_reserve_bytes(),
                bytes_per_day: disk.bytes_per_day,
                remaining_days: disk.get_remaining_days() as u64,
                growth_measured: disk.is_measured,
                at_reserve: progress.share.is_at_reserve,
            }),
            backfill: BackfillStatus {
                missing_chunk_count: progress.missing_chunk_count,
                missing_block_chunk_count: progress.missing_block_chunk_count,
                missing_period_count: progress.missing_period_count,
                missing_payload_count: progress.missing_payload_count,
                downloaded_bytes: progress.downloaded_bytes,
                bytes_per_second: progress.bytes_per_second,
                has_source: progress.has_source,
                remaining_seconds: remaining_time.map(|time| time.as_secs() + 1),
            },
        }
    }
}

/// Returns the slot that a complete share reaches, or `None` while the network's finality or the node's keys are unknown.
fn find_share_end_slot(
    chain: &ChainStatus,
    snapshot: Option<&ChainSnapshot>,
    signing: SigningStatus,
) -> Option<Slot> {
    use NotSigningReason::{SignerStalled, SignerUnreachable};
    let are_keys_known = !matches!(signing.reason, Some(SignerUnreachable | SignerStalled));
    let snapshot = snapshot.filter(|_| are_keys_known && chain.readiness == Readiness::Current)?;
    Some(snapshot.finalized.block.message.slot)
}

fn assess_readiness(
    config: &NetworkConfig,
    chain: &ChainStatus,
    snapshot: Option<&ChainSnapshot>,
    clock_slot: Slot,
    peer_count: u64,
) -> ReadinessStatus {
    let get_age = |slot| clock_slot.saturating_sub(slot);
    let (state, description) = match snapshot {
        None if chain.stored_finalized.is_none() => (
            NodeState::WaitingForCheckpoint,
            "the node has no block and state to start from".into(),
        ),
        None if chain.snapshot.is_some() => {
            (NodeState::Stalled, "the head thread or a disk is not responding".into())
        }
        None => {
            let (slot_duration, now) = (config.get_slot_duration(), read_system_time());
            let progress = chain.sync_progress.describe(clock_slot, slot_duration, now);
            let parts = Vec::from_iter(progress.into_iter().chain([chain.readiness.to_string()]));
            (NodeState::CatchingUp, parts.join("; "))
        }
        Some(snapshot)
            if peer_count == 0
                && get_age(snapshot.get_first_unsettled_slot())
                    > MAX_UNSETTLED_SLOTS_WITHOUT_PEERS =>
        {
            (NodeState::Isolated, "no peer is connected".into())
        }
        Some(_) if chain.readiness != Readiness::Current => {
            (NodeState::Isolated, chain.readiness.to_string())
        }
        Some(snapshot) if get_age(snapshot.head.slot) > MAX_HEAD_AGE_SLOTS => {
            (NodeState::Stalled, format!("the head is {} slots old", get_age(snapshot.head.slot)))
        }
        Some(_) => (NodeState::Synced, "the node follows the chain".into()),
    };
    let (wait_reason, stake) = match chain.readiness {
        Readiness::Waiting { reason, stake } => (Some(reason.get_name().into()), Some(stake)),
        Readiness::Isolated { stake } => (None, Some(stake)),
        Readiness::Current => (None, None),
    };
    ReadinessStatus {
        state,
        description,
        wait_reason,
        seen_stake: stake.map(|stake| stake.seen),
        total_stake: stake.map(|stake| stake.total),
    }
}
