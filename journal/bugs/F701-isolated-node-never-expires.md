# F701: a node that is cut off never expires

The check `isolated_node_never_expires` found it. A running node without peers outlasted the trust period, and then finalized a fork of validators that had withdrawn.

**Cause.** Each epoch renewed the trust of any node that had ever had an answer.

**Fix.** Only committee votes of over half of the stake renew it, to the slot in which their count began. See [the age of evidence](../evidence-age.md).

**Cost.** A network without such a majority for a whole trust period needs `--accept-old-checkpoint`.

**Test.** `running_node_expires_without_the_votes_of_a_majority`.
