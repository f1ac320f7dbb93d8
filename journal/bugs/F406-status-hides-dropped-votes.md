# F406: the status hides dropped votes after a restart

For two slots after a quick restart every vote was dropped, and the status counted no validator as not signing.

Closed: a restart with a marker drops no vote. After a reboot, the status has the reason `start_slots`, from the same condition that withholds the signatures. Tests: `status_counts_the_validators_whose_votes_the_fence_drops`, `restart_loses_no_vote_and_a_reboot_only_those_of_its_downtime_and_two_slots`.
