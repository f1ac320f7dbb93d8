//! Repeats under chain version 1, which has no nonce, the tests whose result depends on what counts as an answer.

/// Defines a test for each `MODULE::NAME`.
macro_rules! repeat_tests {
    ($($module:ident::$name:ident,)*) => {$(
        #[test]
        fn $name() {
            crate::network::select_version_1();
            $module::$name();
        }
    )*};
}

use crate::{self as root, clocks, copies, fence, lost_data};

repeat_tests! {
    clocks::restored_node_with_a_slow_clock_is_silent_until_the_clock_is_corrected,
    clocks::votes_that_look_new_on_a_slow_clock_do_not_end_the_wait_before_their_peers_blocks_arrive,
    clocks::restored_node_with_a_slow_clock_is_silent_beside_a_stale_peer,
    clocks::clock_that_is_behind_by_less_than_a_chain_can_prove_reports_no_older_head,
    clocks::clock_lag_of_two_slots_that_every_peer_shares_repeats_no_vote,
    clocks::peer_with_the_same_clock_lag_causes_no_repeated_vote_and_no_older_finality,
    clocks::one_stale_peer_with_the_right_clock_reveals_a_lag_of_three_slots,
    clocks::peer_that_claims_a_later_time_delays_a_restart_by_a_bounded_time,
    clocks::stored_votes_of_a_peer_with_the_right_clock_are_no_evidence_beside_a_peer_with_the_same_lag,
    clocks::peer_that_claims_a_much_later_time_does_not_delay_a_start_without_majority_votes,
    clocks::clock_that_is_hours_ahead_signs_nothing_and_locks_no_validator_out,
    copies::votes_of_lost_slots_are_no_evidence_on_a_clock_that_is_set_back,
    copies::votes_beside_the_nodes_own_lost_signatures_are_no_evidence,
    copies::node_without_keys_takes_no_old_votes_for_evidence_after_a_reboot_on_a_shared_slow_clock,
    copies::starting_node_awaits_finality_that_is_proven_off_the_head_chain,
    copies::new_network_starts_from_keys_without_records,
    fence::restart_loses_no_vote_and_a_reboot_or_a_long_stop_only_those_of_its_downtime_and_two_slots,
    fence::network_resumes_after_a_power_loss_once_two_thirds_of_the_stake_are_back,
    lost_data::node_that_lost_its_data_neither_votes_nor_reports_on_a_stale_chain,
    root::stale_peers_that_report_a_head_are_no_evidence,
    root::restored_site_without_a_majority_is_silent_until_the_partition_heals,
    root::votes_after_the_start_are_no_evidence_once_they_are_old,
    root::network_resumes_on_presence_once_over_half_of_the_stake_is_back,
}
