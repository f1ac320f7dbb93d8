# F88: after a heal, finality is reported up to eight slots late

An independent test of the core interrupted a node's catch-up after it had imported several checkpoints. Its finality rose in two steps, 3.3 and 7.3 slots after the last message.

The [limits](../quick-restart.md) were built from the head's state and the store's one pending checkpoint. A later checkpoint of fork choice began its own four slots only after that one was committed. They now include the finality of fork choice.

Test: `checkpoint_limits_cover_finality_that_waits_behind_an_earlier_checkpoint`. In the rerun the last increase came 2.9 to 3.9 slots after the last message.
