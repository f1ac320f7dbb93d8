# The signing record

## Problem

A record must be durable before each signature, for up to 15,000 validators on the thread that also selects
the head. It must survive power loss, reorgs that move a validator to another slot of the same epoch, and
clock jumps.

## Format

| Option | Write per slot | Verdict |
| --- | --- | --- |
| Highest source and target per key (EIP-3076's minimal form) | 240 KB, or 470 scattered updates in a database | Not built: too large for the head thread. |
| Only the last signed slot | 8 bytes | Unsafe: after a reorg changes the shuffling, a validator votes again in a later slot of the epoch. |
| Shared epoch bounds and one "voted in this epoch" bit per key (chosen) | 2 KB | A property test with random votes and power losses finds no slashable pair. |

One shared source bound would refuse a safe vote whose source is lower than another key's in the same
epoch. The record therefore keeps the bound of earlier epochs separately.

Two files are written alternately, each with a checksum. A rename would need a second sync, of the
directory. Opening syncs the newest copy: a killed process may have left it in the page cache, and
overwriting the other could then lose both.

Blocks and PTC votes share one reserved slot, which the vote's write advances. The PTC vote, which is on the
path to a full head, then needs no sync, and a proposer reserves its slot one slot early. The cost is one
missed block if the node restarts in between.

## A clock that is hours ahead

The first idea was to unlock validators after the clock is corrected. It cannot be done: a signed vote
(s, T) surrounds every later vote with a source above s and a target below T. The vote must not be signed.

Refusing whenever the clock leads the chain would stop a halted network from resuming. Watching whether the
view slot advances can be gamed by a few validators that release one old vote at a time. The guard counts
votes instead: a network that delivers over a third of the expected votes is running, and a minority below
a third cannot sustain that rate. A halted network loses 4 slots.

The start slot has the same problem if the clock was ahead at start-up, so it is lowered to the later of
the clock's slot and the view slot.

## Version 2: bounds per key

Shared bounds stopped finality in two ways, both seen on running processes. The record named its keys only by a hash, so removing one
key discarded the history of all. And a key without history needed a source after its start epoch, which takes a new justification:
with over a third of the stake in that state, none came. A third case is a node that alone justified an epoch and then lost its data.
Its shared source bound then blocked all its keys, not just those that had voted with that source.

| Option | Size for 15,000 keys | Verdict |
| --- | --- | --- |
| Source and target for each key | 240 KB a write | Not built, as before. |
| An append-only log of votes, with compaction | About 2 KB a write | Not built: a second format and a recovery scan. |
| Groups of keys with equal bounds, one bit per key and group (chosen) | 2 KB a group, and two groups in normal operation | Exact for each key up to 16 groups. |

Each exited validator would stay in a group of its last epoch, hence the limit of 16 and the merging of the oldest. Votes of the node's
keys that arrive from the network raise the same bounds, which replaced a separate lookup in the slasher that forgot them after 8 epochs
or a restart.

A key without a record now waits for two whole epochs. It signs nothing in them, not even blocks as it did before, because a copied
key file is the usual way to get two nodes with one key, and a block could be slashed before the other node is noticed. The cost is that a
network in which every node has lost its record has no blocks for two to three epochs.

Two holes in voting right after a quick restart were found by reasoning, and have tests. A restored node that waits out its start
epoch could skip the wait by restarting again, so the wait is now in the record. And a backup of a few slots ago can hide votes cast under
another fork's shuffling, so the wait stays unless the previous epoch is justified.

## One sync per vote

A vote waited for up to three syncs in the keys directory: the finality floor, the vote, and the reservation of the next block, and one
more for each overdue slot. Claims now change only memory. `Duties::poll` commits once and releases the messages afterwards, and the floor
is written after they have been sent. A test lets the disk fail after one write and one sync while five slots are signed.

`last_current` changes in every slot, also on nodes without validators. In the signing record it would cost those a sync per slot, so it is a
separate file that is never synced. Losing it only makes a restart slower.

## Duplicate keys

The first design only compared received messages with the node's own. It misses the likeliest mistake, two nodes started together:
signatures are deterministic, so both sign the same bytes until their views differ, and the first difference is slashable. Marking
blocks with a graffiti would make every proposal slashable. Delaying committee votes would slow the head. The node delays sync votes
instead, in a random half of its first 32 slots.

A stopped node does not resume by itself. If both nodes had stopped, both would resume in the same epoch.

The stop first lasted for the life of the process. In 4 of 100 simulated restores with a slow clock, the node took its previous process's
votes for another node's, and never voted again. The stop now also ends when the node becomes current anew, as after the clock's correction.
That is safe because the keys then wait for two epochs. Signatures up to the newest stored block no longer count either,
which leaves a temporary false stop in 1 of 200 runs, where data, record and clock were all set back.

On five processes with 16 shared keys, one run each, nobody was slashed and the other node kept signing:

| Second node | Stopped at | Signed by the stopped node |
| --- | --- | --- |
| Started together with the first | Slot 0 | No block or committee vote |
| Started in slot 40 with the key file | Slot 42 | No block or committee vote |
| Started in slot 40 with a copy of the directory | Slot 42 | 1 block and 1 vote |
