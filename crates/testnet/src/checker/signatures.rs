//! P6: no honest validator signs a slashable message or is slashed.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::record::{Observation, VoteSample};
use super::{Analysis, Promise, Report, Run};

/// All validators of a node or signer share the bounds of its signing record, so its votes are compared as
/// those of one validator that is in every committee.
fn check_votes(run: &Run, report: &mut Report) {
    let mut votes_by_process: BTreeMap<usize, Vec<VoteSample>> = BTreeMap::new();
    for record in run.records {
        if let Observation::Vote(vote) = record.observation {
            report.count("votes_checked");
            let index = run.plan.processes[record.process].get_key_holder_index();
            votes_by_process.entry(index).or_default().push(vote);
        }
    }
    for (index, mut votes) in votes_by_process {
        let name = &run.plan.processes[index].name;
        votes.sort_by_key(|vote| (vote.slot, vote.data_tag));
        for pair in votes.windows(2) {
            let is_double = pair[0].slot == pair[1].slot && pair[0].data_tag != pair[1].data_tag;
            report.require(!is_double, Promise::P6, || {
                format!("{name} signed two votes for slot {}", pair[0].slot)
            });
        }
        let mut highest_earlier_source = 0;
        for epoch_votes in votes.chunk_by(|left, right| left.target_epoch == right.target_epoch) {
            let sources = epoch_votes.iter().map(|vote| vote.source_epoch);
            report.require(
                sources.clone().all(|source| source >= highest_earlier_source),
                Promise::P6,
                || {
                    format!(
                        "{name} signed a surround vote with target epoch {}",
                        epoch_votes[0].target_epoch
                    )
                },
            );
            highest_earlier_source = sources.fold(highest_earlier_source, u64::max);
        }
    }
}

pub(super) fn check_signatures(Analysis { run, tree, .. }: &Analysis, report: &mut Report) {
    check_votes(run, report);
    let byzantine_processes =
        Vec::from_iter(run.plan.processes.iter().filter(|process| process.is_byzantine));
    let is_byzantine = |validator: u64| {
        byzantine_processes.iter().any(|process| run.plan.is_hosted_by(process, validator))
    };
    let mut block_counts: HashMap<(u64, u64), usize> = HashMap::new();
    let mut slashed_validators = BTreeSet::new();
    for block in tree.blocks.values().filter(|block| block.slot >= run.plan.scenario.history_slots)
    {
        *block_counts.entry((block.slot, block.proposer_index)).or_default() += 1;
        slashed_validators.extend(block.slashed_validators.iter().copied());
    }
    for ((slot, proposer), _) in block_counts.into_iter().filter(|(_, count)| *count > 1) {
        report.count("proposer_equivocations");
        report.require(is_byzantine(proposer), Promise::P6, || {
            format!("the honest validator {proposer} signed two blocks for slot {slot}")
        });
    }
    report.add_count("validators_slashed", slashed_validators.len() as u64);
    for validator in slashed_validators {
        report.require(is_byzantine(validator), Promise::P6, || {
            format!("the honest validator {validator} was slashed")
        });
    }
}
