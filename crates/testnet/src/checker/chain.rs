//! Figures of the chain: branches that won, vote inclusion, flips and reorgs.

use std::collections::HashMap;

use cassowary_types::PayloadStatus;
use cassowary_types::constants::SLOTS_PER_EPOCH;

use super::record::BlockSummary;
use super::{Analysis, Report};

impl Analysis<'_> {
    /// Returns the run's blocks on the chain of the head that most nodes report at the end, newest first.
    pub(super) fn list_canonical_blocks(&self) -> Vec<&BlockSummary> {
        let mut node_counts = HashMap::new();
        let processes = self.timeline.processes.iter();
        for head in processes.filter_map(|process| process.get_head(self.get_end_time_us())) {
            *node_counts.entry(head.root).or_insert(0) += 1;
        }
        let head = node_counts.into_iter().max_by_key(|(root, count)| (*count, *root));
        let blocks = head.into_iter().flat_map(|(root, _)| self.tree.iter_chain(root));
        blocks.take_while(|block| block.slot >= self.run.plan.scenario.history_slots).collect()
    }
}

fn measure_blocks(analysis: &Analysis, report: &mut Report) {
    let (scenario, chain) = (&analysis.run.plan.scenario, analysis.list_canonical_blocks());
    report.add_count("blocks_canonical", chain.len() as u64);
    let online_committee_size =
        scenario.validators as f64 * (1.0 - scenario.votes.offline_share) / SLOTS_PER_EPOCH as f64;
    let mut inclusions = Vec::new();
    for (child, parent) in chain.iter().zip(chain.iter().skip(1)) {
        let is_full = child.parent_payload_tag == parent.payload_tag;
        report.count(if is_full { "branches_won_full" } else { "branches_won_empty" });
        inclusions.push(100.0 * child.previous_slot_vote_count as f64 / online_committee_size);
    }
    report.add_figure("vote_inclusion_percent", inclusions);
}

pub(super) fn measure_chain(analysis: &Analysis, report: &mut Report) {
    measure_blocks(analysis, report);
    let Analysis { tree, timeline, .. } = analysis;
    let (mut flip_rates, mut reorg_rates, mut reorgs) = (Vec::new(), Vec::new(), HashMap::new());
    for process in timeline.processes.iter().filter(|process| !process.heads.is_empty()) {
        let (mut flip_count, mut reorg_count) = (0, 0);
        for (old, new) in process.heads.windows(2).filter_map(|pair| pair[0].1.zip(pair[1].1)) {
            if old.root == new.root {
                flip_count += u64::from(new.payload_status == PayloadStatus::Empty);
            } else {
                let find_reorg = || tree.has_ancestor(new.root, old.root) == Some(false);
                reorg_count +=
                    u64::from(*reorgs.entry((old.root, new.root)).or_insert_with(find_reorg));
            }
        }
        report.add_count("head_flips", flip_count);
        report.add_count("head_reorgs", reorg_count);
        let first_slot = analysis.run.get_run_slot(process.heads[0].0).max(0.0);
        let slot_count = (analysis.slot_count as f64 - first_slot).max(1.0);
        flip_rates.push(1000.0 * flip_count as f64 / slot_count);
        reorg_rates.push(1000.0 * reorg_count as f64 / slot_count);
    }
    report.add_figure("flips_per_1000_slots", flip_rates);
    report.add_figure("reorgs_per_1000_slots", reorg_rates);
}
