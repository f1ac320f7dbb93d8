//! Votes of the 512-seat committees: the PTC and the sync committee.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cassowary_types::constants::SLOTS_PER_PERIOD;
use cassowary_types::{
    Domain, PayloadAttestation, PayloadAttestationData, PositionSet, Root, SeatBits, Signature,
    SignatureScheme, Slot, SyncVote, TreeHash, get_period,
};

use super::aggregate::{Aggregate, AggregateSet};
use super::attestations::evict_excess_slot;
use super::batch::VoteVerifier;
use super::limits::{MAX_FORWARDED_VOTES, MAX_PTC_SLOTS, MAX_SEAT_PARTS, MAX_SYNC_GROUPS};
use super::local_signatures::{DutyMessage, LocalSignatures};
use super::outcome::{GossipOutcome, Validation, check_limit, ignore_unless, reject_unless};
use crate::chain::Chain;

#[derive(Debug)]
struct SeatGroup {
    signing_root: Root,
    aggregates: AggregateSet,
    /// Whether two parts cannot be merged. A block then needs smaller ones to include all seats.
    has_overlap: bool,
    /// The parts that larger ones have replaced. An overlap needs them, and gossip repeats no vote that this node has seen.
    replaced_parts: Vec<Aggregate>,
}

impl SeatGroup {
    fn is_useful(&self, signers: &PositionSet) -> bool {
        let (parts, seat_count) = (self.aggregates.get_parts(), signers.count_members());
        let mut intersecting = parts.iter().filter(|part| !part.signers.is_disjoint(signers));
        !signers.is_subset(self.aggregates.get_signers())
            || (self.has_overlap
                && parts.len() < MAX_SEAT_PARTS
                && intersecting.all(|part| part.signers.count_members() > seat_count))
    }
}

/// The groups of one slot, by message.
type SlotGroups<Message> = BTreeMap<Message, SeatGroup>;

/// Returns the unverified aggregate, if it is useful to `group`.
fn read_new_seats(
    seats: &SeatBits,
    signature: Signature,
    group: Option<&SeatGroup>,
) -> Validation<Aggregate> {
    let signers = PositionSet::from_seats(seats);
    reject_unless(!signers.is_empty(), "the vote has no signer")?;
    ignore_unless(group.is_none_or(|group| group.is_useful(&signers)))?;
    Ok(Aggregate { signers, signature })
}

fn insert_aggregate<Message: Ord>(
    groups: &mut SlotGroups<Message>,
    message: Message,
    signing_root: Root,
    aggregate: Aggregate,
) {
    let create_group = || SeatGroup {
        signing_root,
        aggregates: AggregateSet::default(),
        has_overlap: false,
        replaced_parts: Vec::new(),
    };
    let SeatGroup { aggregates, has_overlap, replaced_parts, .. } =
        groups.entry(message).or_insert_with(create_group);
    *has_overlap |=
        aggregates.get_parts().iter().any(|part| part.signers.overlaps_partly(&aggregate.signers));
    match has_overlap {
        true => replaced_parts.drain(..).chain([aggregate]).for_each(|it| aggregates.push_part(it)),
        // Each part has added a seat, which bounds their number.
        false => replaced_parts.extend(aggregates.insert(aggregate)),
    }
}

/// Holds at most two groups per imported block, because the data names a block and one flag.
#[derive(Debug, Default)]
pub struct PtcPool {
    slots: BTreeMap<Slot, SlotGroups<PayloadAttestationData>>,
}

impl PtcPool {
    pub fn iter_groups(
        &self,
        slots: RangeInclusive<Slot>,
    ) -> impl Iterator<Item = (&PayloadAttestationData, &AggregateSet)> {
        let groups = self.slots.range(slots).flat_map(|(_, groups)| groups);
        groups.map(|(data, group)| (data, &group.aggregates))
    }

    /// Verifies `vote` and adds it to the pool and to fork choice.
    pub fn insert(
        &mut self,
        chain: &mut Chain,
        verifier: &mut VoteVerifier,
        vote: &PayloadAttestation,
        local_signatures: &mut LocalSignatures,
    ) -> Validation {
        let (data, root) = (vote.data, vote.data.beacon_block_root);
        let group = self.slots.get(&data.slot).and_then(|groups| groups.get(&data));
        let aggregate = read_new_seats(&vote.aggregation_bits, vote.signature, group)?;
        let block = chain.get_block(root).ok_or(GossipOutcome::UnknownBlock(root))?;
        reject_unless(block.header.slot == data.slot, "the PTC vote's slot is not its block's")?;
        let signing_root = group.map_or_else(
            || {
                chain
                    .get_config()
                    .get_signing_root(Domain::for_ptc_vote(&data), data.tree_hash_root())
            },
            |group| group.signing_root,
        );
        let members = chain.get_ptc(root)?;
        let is_signed = verifier.check_signature(chain, &members, signing_root, &aggregate);
        reject_unless(is_signed, "the PTC vote's signature is invalid")?;
        chain.add_ptc_vote(vote);
        let signers = aggregate.signers.iter().map(|seat| members[seat]);
        local_signatures.add_signers(data.slot, DutyMessage::PtcVote(data), signers);
        insert_aggregate(self.slots.entry(data.slot).or_default(), data, signing_root, aggregate);
        Ok(())
    }

    pub fn prune(&mut self, first_slot: Slot) {
        self.slots = self.slots.split_off(&first_slot);
    }

    /// See `evict_excess_slot`.
    pub fn evict_excess_slot(&mut self, vote_window: RangeInclusive<Slot>) {
        evict_excess_slot(&mut self.slots, MAX_PTC_SLOTS, vote_window);
    }

    /// Merges the aggregates of the slots before `first_recent_slot`.
    pub fn compact_before(&mut self, first_recent_slot: Slot, scheme: SignatureScheme) {
        for (_, groups) in self.slots.range_mut(..first_recent_slot) {
            for group in groups.values_mut() {
                group.aggregates.compact_parts(scheme);
                // The parts that were merged must not become useful again.
                (group.has_overlap, group.replaced_parts) = (false, Vec::new());
            }
        }
    }
}

/// Returns whether the chains of the head and of the imported block `root` have one sync committee in
/// `slot`. The blocks before the previous period select it.
fn has_head_sync_committee(chain: &Chain, root: Root, slot: Slot) -> bool {
    let selection_slot = (get_period(slot).saturating_sub(1) * SLOTS_PER_PERIOD).saturating_sub(1);
    chain.get_ancestor(root, selection_slot)
        == chain.get_ancestor(chain.get_head().root, selection_slot)
}

/// Holds only votes for blocks whose chain has the sync committee of the head.
#[derive(Debug, Default)]
pub struct SyncPool {
    slots: BTreeMap<Slot, SlotGroups<Root>>,
}

impl SyncPool {
    pub fn get_aggregates(&self, slot: Slot, root: Root) -> Option<&AggregateSet> {
        Some(&self.slots.get(&slot)?.get(&root)?.aggregates)
    }

    pub fn count_groups(&self) -> usize {
        self.slots.values().map(BTreeMap::len).sum()
    }

    pub fn insert(
        &mut self,
        chain: &Chain,
        verifier: &mut VoteVerifier,
        vote: &SyncVote,
        local_signatures: &mut LocalSignatures,
    ) -> Validation {
        let root = vote.beacon_block_root;
        let groups = self.slots.get(&vote.slot);
        let group = groups.and_then(|groups| groups.get(&root));
        let aggregate = read_new_seats(&vote.aggregation_bits, vote.signature, group)?;
        // Forks can have different committees, so only the vote's block tells who may sign.
        let block = chain.get_block(root).ok_or(GossipOutcome::UnknownBlock(root))?;
        let inclusion_slot = vote.slot.saturating_add(1);
        ignore_unless(has_head_sync_committee(chain, root, inclusion_slot))?;
        let count_votes = |seat| {
            let groups = groups.into_iter().flat_map(BTreeMap::values);
            groups.filter(|group| group.aggregates.get_signers().contains(seat)).count()
        };
        let is_below_cap =
            aggregate.signers.iter().any(|seat| count_votes(seat) < MAX_FORWARDED_VOTES);
        if !is_below_cap || (group.is_none() && self.count_groups() >= MAX_SYNC_GROUPS) {
            // The signature does not cover the slot, so anyone can reach these limits by replaying
            // old votes. Votes that the next block can include are exempt.
            let is_current = block.header.slot == vote.slot || root == chain.get_head().root;
            check_limit(is_current, "sync_votes")?;
        }

        let signing_root = group.map_or_else(
            || chain.get_config().get_signing_root(Domain::SyncCommittee, root),
            |group| group.signing_root,
        );
        let members = chain.get_head_state().get_sync_committee_indices(inclusion_slot)?;
        let is_signed = verifier.check_signature(chain, members, signing_root, &aggregate);
        reject_unless(is_signed, "the sync vote's signature is invalid")?;
        let signers = aggregate.signers.iter().map(|seat| members[seat]);
        local_signatures.add_signers(block.header.slot, DutyMessage::SyncVote(root), signers);
        insert_aggregate(self.slots.entry(vote.slot).or_default(), root, signing_root, aggregate);
        Ok(())
    }

    pub fn prune(&mut self, first_slot: Slot) {
        self.slots = self.slots.split_off(&first_slot);
    }
}
