//! Subnet votes, and the schedule on which they become aggregates.
//!
//! Three roles take turns, a twelfth of a slot apart. Each publishes only votes that no known
//! aggregate covers, so aggregates are disjoint and a block can merge them into one attestation.
//! Voters that find many such votes publish the same sum of them in place of their own, so the
//! number of aggregates does not follow the number of nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cassowary_types::{
    Attestation, AttestationData, NetworkConfig, PositionSet, Slot, Timestamp, ValidatorIndex,
};

use super::aggregate::{Aggregate, merge_aggregates};
use super::attestations::AttestationPool;
use super::limits::{MAX_FORWARDED_VOTES, MAX_SEPARATE_VOTE_COUNT, MAX_SUBNET_GROUPS};
use super::outcome::{Validation, count_limit_drop, ignore_unless, reject_unless};
use crate::chain::{Chain, Subnets};

/// Twelfths of a slot between two turns of one role.
const TURN_INTERVAL_TWELFTHS: u32 = 6;
/// The verifications of an aggregate on its way to another member of its subnet.
const EXPECTED_HOP_COUNT: u32 = 4;

/// A role's first turn, in twelfths of the vote's slot, and how long before a turn a vote must have
/// arrived, in 24ths of a slot: long enough for the preceding roles to have had their turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Role {
    first_turn_twelfths: u32,
    minimum_age_24ths: u32,
    /// The earlier roles, each of whose aggregates can be late by the pool's extension.
    rank: u32,
}

const PRIMARY_AGGREGATOR: Role = Role { first_turn_twelfths: 4, minimum_age_24ths: 0, rank: 0 };
const BACKUP_AGGREGATOR: Role = Role { first_turn_twelfths: 5, minimum_age_24ths: 2, rank: 1 };
const VOTER: Role = Role { first_turn_twelfths: 6, minimum_age_24ths: 5, rank: 2 };

#[derive(Clone, Copy)]
struct Timing<'a> {
    config: &'a NetworkConfig,
    extension: Duration,
}

impl Role {
    /// Returns the role's turn for a vote of `slot` that arrived at `arrival`.
    fn get_turn(
        self,
        Timing { config, extension }: Timing,
        slot: Slot,
        arrival: Timestamp,
    ) -> Timestamp {
        let first_turn = config.get_slot_time(slot, self.first_turn_twelfths);
        let interval = config.get_slot_duration() * TURN_INTERVAL_TWELFTHS / 12;
        let earliest = arrival + config.get_slot_duration() * self.minimum_age_24ths / 24;
        let turn_count =
            earliest.saturating_sub(first_turn).as_nanos().div_ceil(interval.as_nanos());
        first_turn
            + extension * self.rank
            + interval.saturating_mul(u32::try_from(turn_count).unwrap_or(u32::MAX))
    }
}

/// Returns the primary and the backup aggregator among a subnet's `members`, which must not be
/// empty. They are half the subnet apart, so they rarely share a node, and they rotate by slot.
pub fn select_aggregators(members: &[ValidatorIndex], slot: Slot) -> [ValidatorIndex; 2] {
    let offset = (slot.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
    [0, members.len() / 2].map(|distance| members[(offset + distance) % members.len()])
}

#[derive(Debug)]
struct PendingVote {
    aggregate: Aggregate,
    arrival: Timestamp,
    is_local: bool,
}

/// The votes of one subnet for one `AttestationData`.
#[derive(Debug)]
struct SubnetGroup {
    data: AttestationData,
    member_count: usize,
    /// The first role of this node's validators, if any is a member.
    role: Option<Role>,
    signers: PositionSet,
    /// Votes that this node may have to publish, in order of arrival.
    pending: Vec<PendingVote>,
}

impl SubnetGroup {
    fn get_deadline(&self, timing: Timing) -> Option<Timestamp> {
        let (arrival, role) = (self.pending.first()?.arrival, self.role?);
        if role == PRIMARY_AGGREGATOR && self.signers.count_members() == self.member_count {
            return Some(arrival);
        }
        Some(role.get_turn(timing, self.data.slot, arrival))
    }

    /// Returns the votes to publish in a turn at `now`.
    fn take_due_votes(&mut self, timing: Timing, now: Timestamp) -> Vec<PendingVote> {
        if self.role != Some(VOTER) || self.pending.len() > MAX_SEPARATE_VOTE_COUNT {
            return std::mem::take(&mut self.pending);
        }
        let is_due =
            |vote: &mut PendingVote| VOTER.get_turn(timing, self.data.slot, vote.arrival) <= now;
        self.pending.extract_if(.., is_due).filter(|vote| vote.is_local).collect()
    }
}

/// A verified vote and its subnet.
pub struct SubnetVote<'a> {
    pub data: &'a AttestationData,
    pub aggregate: Aggregate,
    pub subnet: u8,
    pub committee: &'a [ValidatorIndex],
    pub subnets: Subnets,
    /// Whether this node's validators signed it.
    pub is_local: bool,
}

#[derive(Debug, Default)]
pub struct SubnetPool {
    /// This node's validators, in increasing order.
    local_validators: Arc<[ValidatorIndex]>,
    groups: BTreeMap<(Slot, u8), Vec<SubnetGroup>>,
    group_count: usize,
    /// No group has an earlier deadline.
    next_deadline: Option<Timestamp>,
    /// The longest recent wait of an aggregate for its verification, and when it ended.
    longest_wait: (Duration, Timestamp),
}

impl SubnetPool {
    pub fn set_local_validators(&mut self, local_validators: Arc<[ValidatorIndex]>) {
        self.local_validators = local_validators;
    }

    /// Records that an aggregate has waited for `wait` until its verification ended at `now`.
    pub fn record_wait(&mut self, config: &NetworkConfig, wait: Duration, now: Timestamp) {
        if wait >= self.get_longest_wait(config, now) {
            self.longest_wait = (wait, now);
        }
    }

    fn get_longest_wait(&self, config: &NetworkConfig, now: Timestamp) -> Duration {
        let (wait, time) = self.longest_wait;
        if now.abs_diff(time) < config.get_slot_duration() * 2 { wait } else { Duration::ZERO }
    }

    /// A backlog here suggests one at each relay. A later role that took an aggregate for lost would add to it.
    fn get_timing<'a>(&self, config: &'a NetworkConfig, now: Timestamp) -> Timing<'a> {
        let extension = self.get_longest_wait(config, now) * EXPECTED_HOP_COUNT;
        Timing { config, extension: extension.min(config.get_slot_duration() / 6) }
    }

    pub fn count_groups(&self) -> usize {
        self.group_count
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.next_deadline
    }

    /// Ignores a vote that adds no signer, or only signers with two other votes.
    pub fn check_new(
        &self,
        data: &AttestationData,
        subnet: u8,
        signers: &PositionSet,
    ) -> Validation {
        let groups = self.groups.get(&(data.slot, subnet)).map_or(&[][..], Vec::as_slice);
        let is_new = |position| {
            let mut votes = groups.iter().filter(|group| group.signers.contains(position));
            votes.clone().count() < MAX_FORWARDED_VOTES && votes.all(|group| group.data != *data)
        };
        ignore_unless(signers.iter().any(is_new))
    }

    pub fn insert(&mut self, chain: &Chain, vote: SubnetVote, now: Timestamp) -> Validation {
        let SubnetVote { data, aggregate, subnet, committee, subnets, is_local } = vote;
        let timing = self.get_timing(chain.get_config(), now);
        let is_in_subnet = |position| subnets.get_subnet(committee[position]) == subnet;
        let bounds = aggregate.signers.get_bounds();
        let is_valid = bounds.is_some_and(|(low, high)| is_in_subnet(low) && is_in_subnet(high));
        reject_unless(is_valid, "a signer belongs to another subnet")?;

        let groups = self.groups.entry((data.slot, subnet)).or_default();
        let index = groups.iter().position(|group| group.data == *data).unwrap_or(groups.len());
        if index == groups.len() {
            let members = &committee[subnets.get_positions(committee, subnet)];
            let is_hosted =
                |index: &ValidatorIndex| self.local_validators.binary_search(index).is_ok();
            let role = match select_aggregators(members, data.slot).each_ref().map(is_hosted) {
                [true, _] => Some(PRIMARY_AGGREGATOR),
                [false, true] => Some(BACKUP_AGGREGATOR),
                [false, false] => members.iter().any(is_hosted).then_some(VOTER),
            };
            self.group_count += 1;
            groups.push(SubnetGroup {
                data: *data,
                member_count: members.len(),
                role,
                signers: PositionSet::default(),
                pending: Vec::new(),
            });
        }
        let group = &mut groups[index];
        group.signers.insert_all(&aggregate.signers);
        // A signer can attach after the group's first vote.
        group.role = group.role.or(is_local.then_some(VOTER));
        if group.role.is_some() {
            group.pending.push(PendingVote { aggregate, arrival: now, is_local });
            let deadlines = [self.next_deadline, group.get_deadline(timing)];
            self.next_deadline = deadlines.into_iter().flatten().min();
        }
        if self.group_count > MAX_SUBNET_GROUPS {
            self.group_count -= self.groups.pop_first().map_or(0, |(_, groups)| groups.len());
            count_limit_drop("subnet_groups");
        }
        Ok(())
    }

    /// Returns the aggregates that this node must publish at `now`.
    pub fn take_due_aggregates(
        &mut self,
        config: &NetworkConfig,
        pool: &AttestationPool,
        now: Timestamp,
    ) -> Vec<Attestation> {
        let mut attestations = Vec::new();
        if self.next_deadline.is_none_or(|deadline| now < deadline) {
            return attestations;
        }
        let timing = self.get_timing(config, now);
        for group in self.groups.values_mut().flatten() {
            group.pending.retain(|vote| !pool.has_signers(&group.data, &vote.aggregate.signers));
            if group.get_deadline(timing).is_some_and(|deadline| deadline <= now) {
                let votes = group.take_due_votes(timing, now);
                let parts = votes.iter().map(|vote| &vote.aggregate);
                let merged = merge_aggregates(parts, config.signature_scheme);
                attestations
                    .extend(merged.iter().filter_map(|part| part.to_attestation(group.data)));
            }
        }
        let groups = self.groups.values().flatten();
        self.next_deadline = groups.filter_map(|group| group.get_deadline(timing)).min();
        attestations
    }

    pub fn prune(&mut self, first_slot: Slot) {
        self.groups = self.groups.split_off(&(first_slot, 0));
        self.group_count = self.groups.values().map(Vec::len).sum();
    }
}
