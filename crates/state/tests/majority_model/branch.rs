//! One branch of the chain, reduced to what the majority rule reads.
//!
//! Justification and finalization are exact. The delays are shorter than the chain's: an activation or an exit
//! follows one epoch after it is scheduled, finality is late after three epochs, and the leak takes one epoch.

pub const VALIDATOR_COUNT: usize = 4;
const MAX_FINALITY_DELAY: u8 = 3;

pub type Weights = [u8; VALIDATOR_COUNT];
/// A bit for each validator.
pub type ValidatorSet = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rule {
    Version2,
    Version3,
    /// The others are version 3 with one change.
    OnlyOlderWeights,
    OnlyNewerWeights,
    RecordsAfterActivations,
    ExitsWithoutWaiting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Status {
    Registered,
    ActivationScheduled,
    Active,
    ExitRequested,
    ExitScheduled,
    Exited,
}

#[derive(Clone, Copy, Debug)]
pub enum StakeChange {
    Activation(usize),
    ExitRequest(usize),
    /// Ordinary penalties halve a weight.
    Penalty(usize),
    Recovery(usize),
    /// The leak ends, and leaves the absent validators without weight.
    Leak,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Checkpoint {
    /// Epochs before the branch's. It stops rising where no rule tells ages apart.
    pub age: u8,
    pub is_after_fork: bool,
    /// Version 3: its state has the newer recorded weights.
    has_newer_weights: bool,
    /// Version 2: its total weight, its activated validators and all rises of weights since.
    total_weight: u8,
    activated_set: ValidatorSet,
    recovered_weight: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Branch {
    rule: Rule,
    stakes: Weights,
    pub weights: Weights,
    statuses: [Status; VALIDATOR_COUNT],
    recorded_weights: [Weights; 2],
    current: Checkpoint,
    previous: Checkpoint,
    previous_justified: Checkpoint,
    pub justified: Checkpoint,
    pub finalized: Checkpoint,
    justification_bits: u8,
    previous_voters: ValidatorSet,
    has_included_previous_votes: bool,
}

/// Whether the blocks of an epoch include the votes of the previous epoch, and those of their own.
pub type Inclusion = [bool; 2];

pub fn sum_weights(weights: Weights, set: ValidatorSet) -> u8 {
    (0..VALIDATOR_COUNT).filter(|index| set >> index & 1 == 1).map(|index| weights[index]).sum()
}

pub fn is_majority(weights: Weights, set: ValidatorSet) -> bool {
    sum_weights(weights, set) > sum_weights(weights, !set)
}

impl Branch {
    /// Returns a chain that finalizes, with the first `active_count` validators.
    pub fn new(rule: Rule, stakes: Weights, active_count: usize) -> Self {
        let select_status = |index| match index < active_count {
            true => Status::Active,
            false if stakes[index] == 0 => Status::Exited,
            false => Status::Registered,
        };
        let weights = std::array::from_fn(|index| stakes[index] * u8::from(index < active_count));
        let checkpoint = Checkpoint::default();
        let mut branch = Self {
            rule,
            stakes,
            weights,
            statuses: std::array::from_fn(select_status),
            recorded_weights: [weights; 2],
            current: checkpoint,
            previous: checkpoint,
            previous_justified: checkpoint,
            justified: checkpoint,
            finalized: checkpoint,
            justification_bits: 0,
            previous_voters: 0,
            has_included_previous_votes: true,
        };
        let checkpoint = branch.create_checkpoint(false);
        branch.list_checkpoints().into_iter().for_each(|it| *it = checkpoint);
        (0..4).for_each(|_| _ = branch.end_epoch(branch.get_active_set(), [true; 2], None, false));
        branch
    }

    fn select_set(&self, is_member: impl Fn(Status) -> bool) -> ValidatorSet {
        (0..VALIDATOR_COUNT).map(|index| u8::from(is_member(self.statuses[index])) << index).sum()
    }

    pub fn get_active_set(&self) -> ValidatorSet {
        use Status::*;
        self.select_set(|status| matches!(status, Active | ExitRequested | ExitScheduled))
    }

    fn get_total_weight(&self) -> u8 {
        self.weights.iter().sum()
    }

    fn list_checkpoints(&mut self) -> [&mut Checkpoint; 5] {
        let Self { current, previous, previous_justified, justified, finalized, .. } = self;
        [current, previous, previous_justified, justified, finalized]
    }

    fn create_checkpoint(&self, is_after_fork: bool) -> Checkpoint {
        let checkpoint = Checkpoint { is_after_fork, ..Checkpoint::default() };
        match self.rule {
            Rule::Version2 => Checkpoint {
                total_weight: self.get_total_weight(),
                activated_set: !self.select_set(|it| {
                    matches!(it, Status::Registered | Status::ActivationScheduled)
                }),
                ..checkpoint
            },
            _ => Checkpoint { has_newer_weights: true, ..checkpoint },
        }
    }

    pub fn list_changes(&self) -> impl Iterator<Item = StakeChange> {
        let list_for_validator = |index: usize| {
            let (status, weight) = (self.statuses[index], self.weights[index]);
            let is_active = status == Status::Active;
            let is_last = self.select_set(|it| it == Status::Active) == 1 << index;
            [
                (status == Status::Registered, StakeChange::Activation(index)),
                (is_active && !is_last, StakeChange::ExitRequest(index)),
                (is_active && weight > 1, StakeChange::Penalty(index)),
                (
                    is_active && (1..self.stakes[index]).contains(&weight),
                    StakeChange::Recovery(index),
                ),
            ]
        };
        let leak = (self.finalized.age > MAX_FINALITY_DELAY, StakeChange::Leak);
        let changes = (0..VALIDATOR_COUNT).flat_map(list_for_validator).chain([leak]);
        changes.filter(|it| it.0).map(|it| it.1)
    }

    /// Returns false only if the votes of `voters` can have no effect, now or after the end of the epoch.
    pub fn can_count(&self, voters: ValidatorSet) -> bool {
        self.has_majority(voters) || is_majority(self.weights, voters)
    }

    fn has_majority(&self, voters: ValidatorSet) -> bool {
        let [older, newer] = self.recorded_weights.map(|weights| is_majority(weights, voters));
        match self.rule {
            Rule::Version2 => {
                let weight = sum_weights(self.weights, voters & self.finalized.activated_set);
                weight.saturating_sub(self.finalized.recovered_weight) * 2
                    > self.finalized.total_weight
            }
            Rule::OnlyOlderWeights => older,
            Rule::OnlyNewerWeights => newer,
            _ => older && newer,
        }
    }

    /// Runs the epoch transition. If it finalizes, returns the voters of a justification that it made.
    pub fn end_epoch(
        &mut self,
        voters: ValidatorSet,
        inclusion: Inclusion,
        change: Option<StakeChange>,
        is_forked: bool,
    ) -> Option<ValidatorSet> {
        let has_previous_votes = self.has_included_previous_votes || inclusion[0];
        let included_sets =
            [self.previous_voters * u8::from(has_previous_votes), voters * u8::from(inclusion[1])];
        let finalizing_voters = self.process_finality(included_sets);
        if matches!(change, Some(StakeChange::Leak))
            && self.finalized.age > MAX_FINALITY_DELAY
            && self.has_majority(included_sets[0])
        {
            let absent_indices = (0..VALIDATOR_COUNT).filter(|it| included_sets[0] >> it & 1 == 0);
            absent_indices.for_each(|index| self.weights[index] = 0);
        }
        let is_recording = self.finalized.has_newer_weights;
        if is_recording {
            self.recorded_weights = [self.recorded_weights[1], self.weights];
            self.list_checkpoints().into_iter().for_each(|it| it.has_newer_weights = false);
        }
        self.process_churn(included_sets, change);
        if is_recording && self.rule == Rule::RecordsAfterActivations {
            self.recorded_weights[1] = self.weights;
        }

        (self.previous, self.current) = (self.current, self.create_checkpoint(is_forked));
        for checkpoint in &mut self.list_checkpoints()[1..] {
            checkpoint.age = (checkpoint.age + 1).min(MAX_FINALITY_DELAY + 1);
        }
        self.previous_voters = voters & self.get_active_set();
        self.has_included_previous_votes = inclusion[1] || self.previous_voters == 0;
        // Equivalent states become equal.
        if self.previous_justified.age > 3 {
            self.previous_justified = self.finalized;
        }
        if self.justification_bits & 0b11 != 0b11 && self.justification_bits & 0b110 != 0b110 {
            self.justification_bits &= 0b11;
        }
        finalizing_voters
    }

    fn process_finality(&mut self, included_sets: [ValidatorSet; 2]) -> Option<ValidatorSet> {
        let (previous, current) = (self.previous_justified, self.justified);
        let (mut bits, mut last_voters) = (self.justification_bits << 1, None);
        for (voters, target, bit) in
            [(included_sets[0], self.previous, 0b10), (included_sets[1], self.current, 0b1)]
        {
            let weight = sum_weights(self.weights, voters);
            if weight * 3 >= self.get_total_weight().max(1) * 2 && self.has_majority(voters) {
                (self.justified, bits, last_voters) = (target, bits | bit, Some(voters));
            }
        }
        let old_finalized = self.finalized;
        for (mask, source, age) in
            [(0b1110, previous, 3), (0b110, previous, 2), (0b111, current, 2), (0b11, current, 1)]
        {
            if bits & mask == mask && source.age == age {
                self.finalized = source;
            }
        }
        (self.previous_justified, self.justification_bits) = (current, bits & 0b111);
        last_voters.filter(|_| self.finalized.age < old_finalized.age)
    }

    fn process_churn(&mut self, included_sets: [ValidatorSet; 2], change: Option<StakeChange>) {
        let is_finality_recent = self.finalized.age <= MAX_FINALITY_DELAY;
        let old_statuses = self.statuses;
        if let Some(StakeChange::ExitRequest(index)) = change {
            self.statuses[index] = Status::ExitRequested;
        }
        if is_finality_recent {
            self.schedule_exits(included_sets);
        }
        match change {
            Some(StakeChange::Activation(index)) if is_finality_recent => {
                self.statuses[index] = Status::ActivationScheduled
            }
            Some(StakeChange::Penalty(index)) => self.weights[index] -= self.weights[index] / 2,
            Some(StakeChange::Recovery(index)) if is_finality_recent => {
                let rise = self.stakes[index] - self.weights[index];
                self.weights[index] += rise;
                if self.rule == Rule::Version2 {
                    self.list_checkpoints().into_iter().for_each(|it| it.recovered_weight += rise);
                }
            }
            _ => {}
        }
        for (index, status) in old_statuses.into_iter().enumerate() {
            (self.statuses[index], self.weights[index]) = match status {
                Status::ActivationScheduled => (Status::Active, self.stakes[index]),
                Status::ExitScheduled => (Status::Exited, 0),
                _ => continue,
            };
        }
    }

    fn schedule_exits(&mut self, included_sets: [ValidatorSet; 2]) {
        let limit = (self.finalized.total_weight / 4).max(1);
        let mut allowance = if self.rule == Rule::Version2 {
            let staying_set = !self.select_set(|it| it == Status::ExitScheduled);
            let staying_weight =
                sum_weights(self.weights, staying_set & self.finalized.activated_set)
                    .saturating_sub(self.finalized.recovered_weight);
            limit.saturating_sub(self.finalized.total_weight.saturating_sub(staying_weight))
        } else {
            let [previous, current] = included_sets.map(|set| sum_weights(self.weights, set));
            (previous.max(current) * 2).saturating_sub(self.get_total_weight()) / 2
        };
        for index in 0..VALIDATOR_COUNT {
            let (weight, is_requested) =
                (self.weights[index], self.statuses[index] == Status::ExitRequested);
            let is_due = match self.rule {
                Rule::Version2 => weight <= allowance,
                Rule::ExitsWithoutWaiting => weight == 0,
                _ => weight == 0 && self.recorded_weights.iter().all(|it| it[index] == 0),
            };
            if is_requested && is_due {
                self.statuses[index] = Status::ExitScheduled;
                allowance -= weight;
            } else if is_requested && (self.rule != Rule::Version2 || weight > limit) {
                self.weights[index] -= weight.min(allowance);
                allowance -= weight.min(allowance);
            }
        }
    }
}
