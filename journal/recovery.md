# Restarts by a marker, a fence and a quorum

## Problem

Release 0.5.3 decided case by case what a restored node may do: intact thirds, 95% and all stake, late launches, confirmations of moved keys, checkpoint limits four
slots ahead, and heuristics on file times. Each rule closed one reproduction and had no proof. Nine wrong answers and seven waits stayed open, and a restored btrfs snapshot took
finality from epoch 6 to 2. [readiness](readiness.md), [quick-restart](quick-restart.md) and [clock-lag](clock-lag.md) describe those rules.

## Options

| Option | Result |
| --- | --- |
| Detect more kinds of rollback from the disk | A snapshot keeps everything that a file system shows. Two attempts with rename and access times [halted a network](bugs/F262-chmod-passes-for-a-rename.md) or missed the rollback |
| Ask peers what the node has lost | Restored and stale nodes can be a majority, and their answers equal those after an outage |
| Treat every start as a rollback, and bound the loss by the time alone (the fence) | Safe for any amount of restored stake. Alone, it never resumes a stalled network, and stops every restarted node while finality is late |
| The fence, a marker in tmpfs that exempts restarts, and a quorum of two thirds that resumes after a power loss | Chosen |
| A quorum of half | An exhaustive search of a model with four nodes has a counterexample |

`docs/protocol.md` has the rules, and `docs/promises.md` the argument. The design came with a model of epochs, without slots. The following was decided while building it.

## A reboot keeps the rest of its epoch

The fence forbids every target up to E, because a lost vote can have been cast in any slot of E: committees differ between forks. They do not differ between chains that have justified E−1. A
record that has once used the source E−1 in E therefore stores that (`fixed_epoch`), refuses lower sources for E, and keeps the slots of E after S.

A second model checks it: one key, two epochs of three slots, two backups that can be taken and restored at any time, and late votes. It has no double vote in 2,081,415 states. Each of four weakenings has one
within 2,000 states: always keeping the epoch, keeping it after an earlier fixed epoch, allowing the slot S, and not refusing the lower source. A downtime that crosses an epoch boundary still costs the new epoch.

A first idea raised every key's lowest source to E−1, which needs no new field. It deadlocks a network in which one node with over a third of the stake has justified alone and then loses its data: the keys that
had not voted yet are the ones that justify the epoch again.

## Late votes after a restart

With a matching marker the record is current, so the keys can cast the votes of their downtime. The first version did that at once. After a power loss of three nodes on real processes, a node reported a new block and
within milliseconds its parent again, in 2 of 9 rounds. The likely cause is that the block extended one branch of its parent, and late votes for the other outweighed it. Late votes now wait for a block after the downtime, and follow its chain.

## Fenced keys sign only presence

Blocks and PTC votes behind the fence would not be slashable. They would, however, give a stale chain the signatures of a majority, which new nodes and light clients believe, and PTC majorities make peers of
release 0.5.3 ignore the requests for presence that a quorum needs.

## No previous ID

The design kept a record's previous ID for a crash between the fence's write and the marker's. Removing the marker before that write does the same: the crash then looks like a reboot. A record without a matching marker
draws its new ID at the start, not at the fence. Otherwise its own writes could raise the sequence number until the old marker matches.

## The answer

The first version had no nonce, and left [K32](bugs/K32-false-duplicate-stop.md) open. [nonce](nonce.md) has the design that closed it.

## A marker vouches for both directories

At first a matching marker exempted a node from the fence whatever its data directory held, since the record alone prevents slashable votes and lower finality. A node with an empty data directory then voted and
reported on the chain of a stale majority, although it had reported a better one minutes before. Its test of that head also accepted any block of a later slot, which a stale fork has.

| Option | Result |
| --- | --- |
| Wait until the last head is held again | Waits for ever if only this node had that block |
| Remove the marker at such a start | A node that gets its whole chain back would still wait for finality, which may be stalled |
| Decide from the head's slot at the start | A second start finds the stale fork's later slots, and takes the data for intact |
| Store in the marker the head's ancestor 8 slots earlier, and set the fence if that block is missing at the start and still at the answer | Chosen. It needs no state beyond the marker, and such a node equals a rebooted one |

The 8 slots let a network resume whose nodes have all lost their last blocks. The test at the start keeps a node whose fork finality has pruned from being fenced.

## The simulator's operator

The first operator ran `keys accept-copy` five epochs after the last fault on every suspect host, doubled the time for the recovery, and excused any conflict with a vote whose source the host lacked.
It now acts after one epoch, only on hosts that wait for their fence, and only if the checker knows that their chain covers all that they have signed and reported. Otherwise the run ends at the fence. No conflict is excused,
and the recovery has its seven epochs again. The check that a majority can have signed now also holds on slow clocks, under both chain versions, and after a snapshot in the same boot.

## Keys by public key

Deriving 15,000 BLS public keys would cost each start an estimated second, and writing them with each vote 720 KB. The record therefore has a table that is written only when it changes, and each entry has a fingerprint of the secret key beside
the public key. The table is a frame of each copy, not a fourth file, so no partial restore can separate it from its record.

## Cost

Restored or moved stake that finality needs now always waits for `keys accept-copy` once the stall has crossed an epoch boundary. Release 0.5.3 resumed some of those cases with 95% or all of the stake, and three of its wrong answers came from exactly those exceptions.
