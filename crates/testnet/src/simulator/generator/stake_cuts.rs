//! The `stake-cuts` family: one long partition, which begins in each slot around large changes of stake.

use cassowary_types::constants::SLOTS_PER_EPOCH;

use super::convert_slots;
use crate::simulator::fixture::{FIRST_DEPOSITS, Fixture, FixtureKind};
use crate::simulator::scenario::{Fault, HostSet, Role, Scenario};

const FIXTURES: [FixtureKind; 3] =
    [FixtureKind::Activating, FixtureKind::ActivatingV2, FixtureKind::Exiting];
const CUT_SLOT_COUNT: u64 = 6 * SLOTS_PER_EPOCH;
/// By then either side has had the time to finalize.
const HEAL_SLOT_COUNT: u64 = 11 * SLOTS_PER_EPOCH;

/// One side has most of the genesis stake and the second deposits, and the other the rest and the first deposits.
pub fn generate_scenario(seed: u64) -> Scenario {
    let fixture = FIXTURES[seed as usize % FIXTURES.len()];
    let cut_slot_count = 1 + seed / FIXTURES.len() as u64 % CUT_SLOT_COUNT;
    let validator_count = Fixture::get_shared(fixture).validator_count as u32;
    let (first, end) = (FIRST_DEPOSITS.start as u32, FIRST_DEPOSITS.end as u32);
    // Without the deposits, the first side needs two thirds of the genesis stake.
    let middle = if fixture == FixtureKind::Exiting { 90 } else { 70 };
    let ranges = [0..45, middle..first, 45..middle, first..end, end..validator_count];
    let [even, odd] = [0, 1].map(|first_host| HostSet::from_iter((first_host..5).step_by(2)));
    Scenario {
        fixture,
        roles: ranges.map(|indices| Role::Validator(indices.collect())).into(),
        boot_node_count: 2,
        target_peer_count: 12,
        payload_retention: None,
        has_builder: false,
        may_leave_assumptions: false,
        has_file_backups: false,
        has_timely_blocks: false,
        lost_hosts: HostSet::default(),
        faults: vec![
            (convert_slots(cut_slot_count), Fault::Partition(vec![(even, odd), (odd, even)])),
            (convert_slots(HEAL_SLOT_COUNT), Fault::Partition(Vec::new())),
        ],
        fault_slot_count: HEAL_SLOT_COUNT + 1,
    }
}

#[cfg(test)]
mod tests {
    use crate::simulator::{Family, run_seed};

    /// Both sides finalize in the first run without `find_target_refusal`, and in the second with only the older weights.
    /// In the last, the heal prunes a block while its PTC vote waits for the signing record.
    #[test]
    fn one_side_finalizes_at_most_while_large_stakes_join_or_leave() {
        for seed in [223, 330, 332, 324] {
            let report = run_seed(Family::StakeCuts, seed);
            assert_eq!(
                report.violation, None,
                "cassowary simulate --family stake-cuts --seed {seed}"
            );
        }
    }
}
