//! Subnet votes, and the schedule on which they become aggregates.
//!
//! A subnet's primary aggregator publishes the votes that no known aggregate covers. If a vote stays uncovered,
//! its voter sends it to the subnet again, then the backup publishes it, and at last the voter does. Each waits until
//! an aggregate can have crossed 10,000 nodes, so aggregates are disjoint and a block can merge them into one
//! attestation. Voters that find many such votes publish the same sum of them in place of their own, so the
//! number of aggregates does not follow the number of nodes. See `journal/vote-aggregation.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cassowary_types::p2p::Topic;
use cassowary_types::{
    Attestation, AttestationData, NetworkConfig, PositionSet, Slot, Timestamp, ValidatorIndex,
};

use super::aggregate::{Aggregate, merge_aggregates};
use super::attestations::AttestationPool;
use super::limits::{MAX_FORWARDED_VOTES, MAX_SEPARATE_VOTE_COUNT, MAX_SUBNET_GROUPS};
use super::outcome::{Validation, count_limit_drop, ignore_unless, reject_unless};
use crate::chain::{Chain, Subnets};

/// The primary's turns in each slot. All subnets and slots share them, so a node verifies few batches.
const TURN_TWELFTHS: [u32; 2] = [4, 8];
/// The verifications of an aggregate on its way to another member of its subnet.
const EXPECTED_HOP_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Role {
    /// From the primary's turn for a vote to this role's, in 24ths of a slot.
    delay_24ths: u32,
    /// The earlier roles, each of whose aggregates can be late by the pool's extension.
    rank: u32,
}

const PRIMARY_AGGREGATOR: Role = Role { delay_24ths: 0, rank: 0 };
/// A voter that repeats its vote on the subnet, in time for the primary's next turn.
const REPEATER: Role = Role { delay_24ths: 4, rank: 0 };
const BACKUP_AGGREGATOR: Role = Role { delay_24ths: 5, rank: 1 };
const VOTER: Role = Role { delay_24ths: 12, rank: 2 };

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
        let slot = slot.max(config.get_slot_at(arrival));
        let turns = TURN_TWELFTHS.map(|twelfths| config.get_slot_time(slot, twelfths));
        let next_slot_turn = turns[0] + config.get_slot_duration();
        turns.into_iter().find(|turn| *turn >= arrival).unwrap_or(next_slot_turn)
            + config.get_slot_duration() * self.delay_24ths / 24
            + extension * self.rank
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
    /// It is local, and has been sent to its subnet only once.
    is_repeatable: bool,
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
        let repeatable = self.pending.iter().find(|vote| vote.is_repeatable);
        let repeat_time =
            repeatable.map(|it| REPEATER.get_turn(timing, self.data.slot, it.arrival));
        self.get_turn(timing).into_iter().chain(repeat_time).min()
    }

    fn get_turn(&self, timing: Timing) -> Option<Timestamp> {
        let (arrival, role) = (self.pending.first()?.arrival, self.role?);
        if role == PRIMARY_AGGREGATOR && self.signers.count_members() == self.member_count {
            return Some(arrival);
        }
        Some(role.get_turn(timing, self.data.slot, arrival))
    }

    /// Returns the votes to publish in a turn at `now`.
    fn take_due_votes(&mut self, timing: Timing, now: Timestamp) -> Vec<PendingVote> {
        let Some(role) = self.role else { return Vec::new() };
        if role == PRIMARY_AGGREGATOR || self.pending.len() > MAX_SEPARATE_VOTE_COUNT {
            return std::mem::take(&mut self.pending);
        }
        let is_due =
            |vote: &mut PendingVote| role.get_turn(timing, self.data.slot, vote.arrival) <= now;
        self.pending.extract_if(.., is_due).filter(|vote| vote.is_local || role != VOTER).collect()
    }

    /// Returns the local votes to send to the subnet again at `now`.
    fn take_repeated_votes(&mut self, timing: Timing, now: Timestamp) -> Vec<Attestation> {
        let due_votes = self.pending.iter_mut().filter(|vote| {
            vote.is_repeatable && REPEATER.get_turn(timing, self.data.slot, vote.arrival) <= now
        });
        Vec::from_iter(due_votes.filter_map(|vote| {
            vote.is_repeatable = false;
            vote.aggregate.to_attestation(self.data)
        }))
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
            group.pending.push(PendingVote {
                aggregate,
                arrival: now,
                is_local,
                is_repeatable: is_local,
            });
            let deadlines = [self.next_deadline, group.get_deadline(timing)];
            self.next_deadline = deadlines.into_iter().flatten().min();
        }
        if self.group_count > MAX_SUBNET_GROUPS {
            self.group_count -= self.groups.pop_first().map_or(0, |(_, groups)| groups.len());
            count_limit_drop("subnet_groups");
        }
        Ok(())
    }

    /// Returns the aggregates and the repeated subnet votes that this node must publish at `now`.
    pub fn take_due_messages(
        &mut self,
        config: &NetworkConfig,
        pool: &AttestationPool,
        now: Timestamp,
    ) -> Vec<(Topic, Attestation)> {
        let mut attestations = Vec::new();
        if self.next_deadline.is_none_or(|deadline| now < deadline) {
            return attestations;
        }
        let timing = self.get_timing(config, now);
        let groups = self
            .groups
            .iter_mut()
            .flat_map(|((_, subnet), groups)| groups.iter_mut().map(|it| (*subnet, it)));
        for (subnet, group) in groups {
            group.pending.retain(|vote| !pool.has_signers(&group.data, &vote.aggregate.signers));
            if group.get_turn(timing).is_some_and(|turn| turn <= now) {
                let votes = group.take_due_votes(timing, now);
                let parts = votes.iter().map(|vote| &vote.aggregate);
                let merged = merge_aggregates(parts, config.signature_scheme);
                let aggregates = merged.iter().filter_map(|part| part.to_attestation(group.data));
                attestations.extend(aggregates.map(|it| (Topic::Aggregate, it)));
            }
            let repeated_votes = group.take_repeated_votes(timing, now).into_iter();
            attestations.extend(repeated_votes.map(|it| (Topic::SubnetVote(subnet), it)));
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
