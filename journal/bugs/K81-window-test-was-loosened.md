# K81: the test of the source window had been loosened

Known from the history of `window_follows_the_queueing_delay_and_excludes_stragglers`. It first allowed 20 rounds for the window to
grow and 20 to shrink. Two later changes made that 100 and 60.

Shrinking needs only 20 once the download's peak rate is known, which the first form's order of rounds gives. Growth had fallen from 20%
to 5% a round, and so takes about 47 rounds from 4 sources to 40. The window now grows by 20% from the seventh idle report in a row.
The test has its first limits again, and also applies them to a second growth and a second shrinking.

Under delay from the very start of a download, shrinking takes 35 rounds, which `window_shrinks_under_delay_from_the_start_of_a_download`
requires in place of 60. An intermediate form required 20 there. It was wrong: a window that shrinks before the peak rate is known closes
on the first few peers, which `delay_does_not_keep_a_node_from_using_the_slow_peers_that_it_finds` forbids.

Cost: none measured. `simulate-join --joiners 1 --holders 24 --holder-up-mbit 1000 --chunks 1000` gave the same download time and block
latencies before and after, with two seeds.
