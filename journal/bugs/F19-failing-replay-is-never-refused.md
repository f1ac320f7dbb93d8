# F19: a restored node waited without end for a replay that could not succeed

Found by an independent test of the operator's tools. A restored node asked its only peer for the state of its finality floor.
That peer had a snapshot, but had dropped the blocks after it. The node never fell back to importing blocks.

The peer refused for 10 s after each failed replay, and then offered it again, so the 30 s of steady refusals never came. It also
remembered only one failure, so two requesters erased each other's.

The peer now keeps a failure for each served epoch, refuses until a retry has succeeded, and retries without announcing it. It
also keeps the blocks of its join chunk (F55), so the replay of this case succeeds. A snapshot of another chain, whose replay can
never succeed, is removed.

Cost: none measured.

Test: `checkpoint_whose_replay_fails_is_refused_until_its_blocks_arrive` in `cassowary-testnet`.

On the rerun of the first case, the restored node was current after 1 s.
