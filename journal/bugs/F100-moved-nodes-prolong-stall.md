# F100: moved nodes stay idle for two more epochs

An independent test of the [detection of restores](K1-restored-majority.md) moved half of the stake during a stall that their absence caused. They voted two epochs later than in release 0.4.0, and reported no head for 150 slots.

Each waited for the others to justify an epoch, which they could not. The wait now [ends](F97-restored-node-surrounds-lost-votes.md) once all stake is in reach. The nodes still report nothing until finality returns, since a move and a restore look the same.
The steps of a move now include `keys accept-copy`, which avoids that too.

Test: `moved_nodes_that_stall_finality_vote_from_the_next_epoch`. In the rerun without `accept-copy`, a node that started in slot 170 voted from slot 192, and reported from slot 256.
