# F33: double votes in blocks that arrive late are not slashed

An independent test of the core ran the same keys on both sides of a partition, and healed it three epochs later. Only 7 of 40 offenders were slashed.

`Pools::add_aggregate` ignored every vote before the vote window of two epochs, also one that a block includes, although the pools keep evidence for eight.
That limit now applies only to votes outside blocks. A block's votes are pooled as far back as the evidence.

Cost: a heal after a long partition pools the other side's votes of eight epochs, and not of two. Their signatures are not verified again.

Test: `double_votes_in_blocks_that_arrive_after_the_vote_window_get_evidence`.
In the rerun, 40 of 40 were slashed.
