//! What a node does about upgrades, and when it stops trusting its own chain. See `docs/upgrading.md`.

use cassowary_storage::ChainStore;
use cassowary_types::constants::{SLOTS_PER_PERIOD, SYNC_COMMITTEE_SIZE};
use cassowary_types::p2p::NetworkCommand;
use cassowary_types::{
    Decode, Domain, EPOCHS_PER_PERIOD, Encode, Epoch, NetworkConfig, Period, RulesProof,
    SignedRules, Slot, SyncAggregate, Timestamp, TreeHash, TrustExpired, get_epoch, get_period,
    get_start_slot, iter_set_bits,
};

use crate::readiness::{ReadinessMachine, RecentMajority};
use crate::votes::Pools;
use crate::{Chain, ProtocolError, Readiness, WaitReason};

/// Each costs about 2 ms under BLS, and any node can send one.
const MAX_SIGNATURE_CHECKS_PER_SLOT: usize = 4;
/// With younger finality, the finalized checkpoint itself is the majority's recent signature.
const MAX_TIMELY_FINALITY_EPOCHS: Epoch = 3;

#[derive(Debug, Default)]
pub(super) struct RulesMonitor {
    /// The last result of `advance_epoch`.
    epoch: Option<Epoch>,
    /// The epoch that the node trusts since its start.
    trusted_epoch: Epoch,
    /// Set while finality is late.
    voters: Option<RecentMajority>,
    /// The epoch of the last `RecentMajority::get_signed_slot` of `voters`.
    voted_epoch: Option<Epoch>,
    /// Set if no majority has voted for the trust period before `epoch`.
    expiry: Option<TrustExpired>,
    /// The period of the `SignedRules` that this node offers.
    signed_period: Period,
    /// The slot of `WaitReason::OtherRules`.
    other_rules_slot: Option<Slot>,
    signature_checks: (Slot, usize),
}

fn has_majority(aggregate: &SyncAggregate) -> bool {
    2 * aggregate.sync_committee_bits.num_set_bits() > SYNC_COMMITTEE_SIZE
}

impl RulesMonitor {
    /// Fails if a start at `now` is beyond the trust period.
    pub fn new(chain: &Chain, trusted_epoch: Epoch, now: Timestamp) -> Result<Self, TrustExpired> {
        let (config, state) = (chain.get_config(), &chain.get_finalized_anchor().state);
        let rules = config.schedule.advance_rules(*state.get_rules(), Epoch::MAX);
        // It acts as a wrong system clock, which readiness handles.
        if let Err(error) = config.check_clock(&rules.parameters) {
            tracing::warn!(
                "{error}; this node uses the former, and light clients without the file the latter"
            );
        }
        let monitor = Self { trusted_epoch, ..Self::default() };
        monitor.check_trust(chain, get_epoch(config.get_slot_at(now))).map(|()| monitor)
    }

    fn check_trust(&self, chain: &Chain, epoch: Epoch) -> Result<(), TrustExpired> {
        let anchor = chain.get_finalized_anchor();
        let trusted_epoch = self.trusted_epoch.max(anchor.checkpoint.epoch);
        let trusted_epoch = trusted_epoch.max(self.voted_epoch.unwrap_or(0));
        anchor.state.get_trusted_state().check_trust(
            trusted_epoch,
            epoch,
            &chain.get_config().schedule,
        )
    }

    /// Nothing that a peer sends may be imported while this holds. It ends if a wrong clock is corrected.
    pub fn is_expired(&self) -> bool {
        self.expiry.is_some()
    }

    /// Call it before anything is imported or published at `now`.
    pub fn advance_epoch(
        &mut self,
        chain: &Chain,
        now: Timestamp,
        commands: &mut Vec<NetworkCommand>,
    ) {
        let config = chain.get_config();
        let epoch = get_epoch(config.get_slot_at(now + config.get_clock_tolerance()));
        if self.epoch == Some(epoch) {
            return;
        }
        let was_expired = self.is_expired();
        self.expiry = self.check_trust(chain, epoch).err();
        if let Some(expiry) = self.expiry.filter(|_| !was_expired) {
            tracing::error!("{}", ProtocolError::from(expiry));
        }
        // No schedule can differ before period 1.
        if self.epoch.replace(epoch).max(Some(epoch)) >= Some(EPOCHS_PER_PERIOD - 1) {
            commands.push(NetworkCommand::SetEpoch(epoch));
        }
    }

    /// Counts the recent committee votes, whether or not the node reports. Call it once in each slot.
    ///
    /// Presence does not count. It is not slashable, so validators that are withdrawing could sign it at no risk.
    pub fn renew_trust(&mut self, chain: &mut Chain, pools: &Pools, clock_slot: Slot) {
        let is_timely =
            get_epoch(clock_slot) <= chain.get_finalized().epoch + MAX_TIMELY_FINALITY_EPOCHS;
        if is_timely || self.is_expired() {
            self.voters = None;
            return;
        }
        let voters = self.voters.get_or_insert_with(|| RecentMajority::new(clock_slot));
        voters.count_votes(chain, pools, &[], clock_slot);
        self.voted_epoch = self.voted_epoch.max(voters.get_signed_slot().map(get_epoch));
    }

    pub fn get_voted_epoch(&self) -> Option<Epoch> {
        self.voted_epoch
    }

    /// Returns whether the node may report, as far as its rules and its trust period go.
    pub fn is_trusted(&self, chain: &Chain) -> bool {
        !self.is_expired() && self.find_other_rules(chain).is_none()
    }

    /// Returns the readiness of `machine` if `is_trusted`, and otherwise why the node does not report.
    pub fn limit_readiness(&self, chain: &Chain, machine: &ReadinessMachine) -> Readiness {
        let readiness = machine.get_readiness();
        let reason = match (self.expiry, self.find_other_rules(chain)) {
            (Some(TrustExpired { expiry_epoch, .. }), _) => {
                WaitReason::TrustExpired { expiry_epoch }
            }
            (None, Some(slot)) => {
                let is_silent = matches!(readiness, Readiness::Waiting { reason, .. } if !reason.allows_signing());
                WaitReason::OtherRules {
                    slot,
                    may_sign: !is_silent && !machine.awaits_majority(chain),
                }
            }
            (None, None) => return readiness,
        };
        Readiness::Waiting { reason, stake: Default::default() }
    }

    /// Returns the slot of a header with other rules that a majority has signed. The node's own later finality
    /// refutes it.
    pub fn find_other_rules(&self, chain: &Chain) -> Option<Slot> {
        self.other_rules_slot.filter(|slot| *slot > get_start_slot(chain.get_finalized().epoch))
    }

    /// Offers the first header of each period that a majority has signed, for nodes with another schedule.
    pub fn offer_signed_rules(&mut self, chain: &Chain, commands: &mut Vec<NetworkCommand>) {
        if get_period(chain.get_head().slot) <= self.signed_period {
            return;
        }
        let Some(update) = chain.get_snapshot().optimistic_update.clone() else { return };
        let header = update.attested_header.beacon;
        if get_period(header.slot) == get_period(update.signature_slot)
            && get_period(header.slot) > self.signed_period
            && has_majority(&update.sync_aggregate)
            && let Ok(record) = chain.get_store().read_required_record(header.tree_hash_root())
        {
            self.signed_period = get_period(header.slot);
            let (sync_aggregate, proof) =
                (update.sync_aggregate.clone(), RulesProof::new(&record.field_roots));
            let bytes = SignedRules { header, sync_aggregate, proof }.as_ssz_bytes();
            commands.push(NetworkCommand::SetSignedRules(bytes.into()));
        }
    }

    /// Takes the unverified `SignedRules` of a node with another schedule.
    pub fn handle_signed_rules(&mut self, chain: &Chain, bytes: &[u8], now: Timestamp) {
        let Ok(SignedRules { header, sync_aggregate, proof }) = Decode::from_ssz_bytes(bytes)
        else {
            return;
        };
        let (config, anchor) = (chain.get_config(), chain.get_finalized_anchor());
        let rules =
            config.schedule.advance_rules(*anchor.state.get_rules(), get_epoch(header.slot));
        let Ok(members) = chain.get_head_state().get_sync_committee_indices(header.slot) else {
            return;
        };
        if self.find_other_rules(chain).is_some()
            || header.slot <= get_start_slot(anchor.checkpoint.epoch)
            || !has_majority(&sync_aggregate)
            || proof.verify(header.state_root).is_none_or(|summary| summary.matches(&rules))
            || !self.charge_signature_check(config.get_slot_at(now))
        {
            return;
        }
        let seats = iter_set_bits(sync_aggregate.sync_committee_bits.as_slice());
        if config.signature_scheme.fast_aggregate_verify(
            chain.get_registry().iter_validator_keys(seats.map(|seat| members[seat])),
            config.get_signing_root(Domain::SyncCommittee, header.tree_hash_root()),
            &sync_aggregate.sync_committee_signature,
        ) {
            self.other_rules_slot = Some(header.slot);
            tracing::error!("{}", WaitReason::OtherRules { slot: header.slot, may_sign: false });
        }
    }

    fn charge_signature_check(&mut self, slot: Slot) -> bool {
        let (last_slot, count) = self.signature_checks;
        self.signature_checks = (slot, if last_slot == slot { count + 1 } else { 1 });
        self.signature_checks.1 <= MAX_SIGNATURE_CHECKS_PER_SLOT
    }
}

/// Returns the epoch of the stored finalized block if that shows the schedule of `config` to be the chain's until then.
/// Call it before the finalized state is loaded, which another schedule would make look damaged.
pub fn check_finalized_rules(
    config: &NetworkConfig,
    store: &ChainStore,
) -> Result<Option<Epoch>, ProtocolError> {
    let Some(checkpoint) = store.get_finalized().filter(|it| it.epoch >= EPOCHS_PER_PERIOD) else {
        return Ok(None);
    };
    let (Ok(Some(block)), Ok(registry)) =
        (store.read_block(checkpoint.root), store.load_registry())
    else {
        return Ok(None);
    };
    // The block's domain hashes the whole schedule up to its epoch.
    match registry.is_block_signature_valid(&block, checkpoint.root, config) {
        true => Ok(Some(get_epoch(block.message.slot))),
        false if registry.get_validator_key(block.message.proposer_index).is_none() => Ok(None),
        false => Err(ProtocolError::OtherSchedule(checkpoint)),
    }
}

/// Removes the unfinalized blocks that the node imported under another schedule.
///
/// A block's domain hashes the whole schedule up to its epoch, so the first block of each period shows its branch's.
/// The log keeps such blocks for a start with that schedule. A summary applies only to the schedule of its writer.
pub(super) fn discard_blocks_of_other_rules(config: &NetworkConfig, store: &ChainStore) {
    let finalized_slot = store.get_finalized().map_or(0, |it| get_start_slot(it.epoch));
    let Ok(registry) = store.load_registry() else { return };
    // The replay judges a block whose proposer the stored keys lack.
    let has_other_rules = |root| {
        store.read_block(root).ok().flatten().is_some_and(|block| {
            registry.get_validator_key(block.message.proposer_index).is_some()
                && !registry.is_block_signature_valid(&block, root, config)
        })
    };
    for (slot, root) in store.list_unsummarized_blocks((finalized_slot + 1).max(SLOTS_PER_PERIOD)) {
        let parent = store.get_slot_and_parent(root).and_then(|it| store.get_slot_and_parent(it.1));
        let is_first_of_period = parent.is_none_or(|it| get_period(it.0) < get_period(slot));
        if is_first_of_period && store.has_block(root) && has_other_rules(root) {
            tracing::warn!(slot, %root, "dropping a branch that does not follow upgrades.toml");
            store.invalidate_summary();
            store.invalidate_block(root);
        }
    }
}
