# F940: a repair waited for a queue that had drained (fixed)

Among 10,000 processes, after a tenth were killed, payloads of 2 MB took 5.1 s to be stored at the p99. No answer was wrong. `simulate-network` showed a matching delay, and its cause.

**Cause.** The fix of [F611](F611-repairs-congest-a-shared-queue.md) gives a source further time while shards meet a shared queue. Only a new shard updated that time. Once all live stripes were complete, each step of the repair of a dead one still waited 1 to 2.5 s.

**Fix.** A transfer that has half of its shards and gets none for 400 ms drops those allowances. In the model, the p99 fell from 3,949 to 200 ms. See [shared-queues.md](../shared-queues.md#after-a-kill-and-beside-history).

**Cost.** A queue that stops all shards for that long causes needless repairs.

**Test.** `stripe_of_a_dead_parent_is_repaired_soon_after_a_shared_queue_has_drained`.
