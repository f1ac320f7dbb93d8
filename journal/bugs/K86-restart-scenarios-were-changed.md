# K86: two restart scenarios had been changed after a failure

Known from their commits. Both first forms were run again on release 0.5.0, and both failed.

## `restart-wiped`

Four of five nodes lose their data and their signing records, and start with their old `--checkpoint`. The fifth has rejoined three epochs
after that checkpoint, and has backfilled every block. It had no earlier state, so it refused, and the four waited without end.
It would have downloaded an older snapshot only with new finality, and only from a peer that had one.

A joiner that all peers refuse now asks them for a replay. A peer with the blocks starts from any older snapshot or from `genesis.ssz`. It advances in steps of 128 epochs, which share the
queue and the CPU limit of other replays.

| Option | Result |
| --- | --- |
| The joiner imports blocks from genesis, as it does for its finality floor | Rejected: peers with old keys could refuse the checkpoint and supply another chain |
| Any request starts the replay | Rejected: in a mass join, all joiners ask each other for their first older snapshot |
| The request follows 3 s of refusals, and loading genesis is a step of its own | The state arrived after 5.6 s, in the next epoch, and the run missed its finality. With 1 s and one step less, it takes 3.5 s |

Tests: `checkpoint_before_the_join_of_its_only_holder_is_replayed_from_any_older_state` and `download_of_an_older_snapshot_starts_no_replay_from_genesis`.
The first form is shipped again, unchanged, as `restart-lost-records`, and passed three times. Its margin is about a second: in a fourth run, with 38% steal time, the state
took 4.4 s, three nodes resumed signing one epoch later, and finality returned only as the run ended.

Cost: a peer can make a node that has just joined replay its history once, on at most half of a core.

## `long-outage`

The first form gives the absent node a longer `--payload-retention` than all of its peers. Its only violation is that this node does not complete its backfill.
That form is wrong: it requires payloads that every node has deleted. The shipped form has the same fault and checks, and
[K63](K63-retention-beyond-all-peers.md) has the test for the longer retention.
An independent check confirmed that.
