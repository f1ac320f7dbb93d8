# K32: a restored node on a slow clock stops for duplicate keys

Closed from chain version 2 on: the answer must depend on a [nonce](../nonce.md). Tests: `replayed_gossip_is_no_answer_on_a_shared_slow_clock`, `replayed_presence_and_nominations_are_no_answer_on_a_slow_clock`, and the
simulator's family `replay`. Under version 1, a node without a matching marker counts only votes that arrive by gossip. A peer that replays them gives it the inputs of a start at the earlier time
(`replay_under_version_1_equals_a_start_at_the_earlier_time`), which is a limit.

**The attempt for 0.7.0** required the nonce under version 1 too. On processes, one of four nodes of release 0.5.3 was upgraded. It had no answer and no peer after 150 slots, against a head after 2 slots without the change.
That wait breaks the promise that a live network of 0.5.3 upgrades node by node. Release 0.6.0 signs no nonce under version 1 either.

An exception beside such peers is no fix, since a replaying peer can pose as one. An option would have to be set on every node of a mixed network, and removed once the last one is upgraded. At that time the network can schedule version 3, which ends the case.

A new node needs no nonce under any version, so that a join causes no digests. A wiped one without keys on a slow clock can therefore report a replayed chain. Requiring a nonce there was not tried.

## Until release 0.5.3

The simulator found it, in the seeds of [K71](K71-false-stop-seed.md) and [K72](K72-false-stop-seed.md).

### Cause

The stop was a symptom. The node had started with a clock ten slots slow, and waited alone. A peer with the same lag came when that clock had reached the lost slots. Its stored majority votes were after the
node's start slot and recent on its clock, so they passed for evidence. The node became current with a minority, and then saw its lost signatures.

### Fix

In the same boot, the [boot clock](K2-restore-with-clock-set-back.md) gives the right start slot. After a reboot, a node with a copied or lost record needs evidence that is newer than any signature of its keys that it sees while it waits.
The threshold for duplicates is unchanged, so a true duplicate is detected as early as before.

Tests: `votes_beside_the_nodes_own_lost_signatures_are_no_evidence`, `votes_of_lost_slots_are_no_evidence_on_a_clock_that_is_set_back`.

### What stayed open

A snapshot, or a node without keys, has no such sign after a reboot if every peer in reach shares its lag.
Its directories, clocks and votes are those of a restore at the earlier time. An attempt let a rebooted copy without keys count only presence, which no peer stores, and made every node answer requests for it.
That passed the test, and was not kept. Every joiner then made a healthy network sign, and a restored validator reached all stake and surrounded a lost vote in `copied_node_awaits_finality_whose_block_only_it_has_held`.
A majority's signatures of a nonce, in a new message, were not tried.

A stop still ends only with a restart, a pause or a correction of the clock. Ending it after a quiet time was rejected: two stopped duplicates are both quiet, and would both resume and be slashed.
