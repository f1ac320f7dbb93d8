# What a node may tell clients and operators

## Problem

Release 0.3.0 turned "I do not have it" into "it does not exist", and "I once caught up" into "I am healthy".
All of these were seen on running processes:

- A node that was cut off answered 404 for a checkpoint that the rest had finalized, and the light client exited.
- `headers?parent_root=` of an old block gave an empty list although the child existed.
- After short 50/50 partitions across an epoch boundary, `finality_update` went back an epoch in 11 of 34 runs.
- A node without a peer for 128 slots had health 200 and `sync_distance` 0.
- A stopped reader of standard error stopped the node.

## Absence

Reading every route for the same cause found seven more wrong denials: a slot after the head, a slot that only
the minority side skipped, the children of the head, a payload that has not arrived, a state that is not held,
data beyond the retention, and the periods after a stale head.

| Option | Result |
| --- | --- |
| Deny while the node is healthy | Rejected on paper: a partition is noticed slots after it begins, and the denial is wrong from its first slot. |
| Deny only in finalized slots | Sound, but an explorer that meets a missed slot (1% of them) gets 503 for 13 minutes. Chosen later. |
| Deny in slots that are finalized or signed by two thirds of the sync committee | Chosen at first. The node already holds that signature for light clients, so it needs no new state or timer. A missed slot gets 404 with the next block, and a side with well under two thirds of the stake cannot deny anything new. |

The third rule is weaker than finality: a reorganization of a chain that two thirds of the committee signed would
turn a 404 into a 200. It would equally revoke a light client's optimistic header. The second rule has therefore replaced it:
a client that stores a 404 never asks again, while a 503 only costs it time.

A root can never be denied, so a mistyped `--trusted-root` now costs the client's timeout instead of failing at
once. An index of all block roots would answer for old blocks, at 12 bytes or more a slot, and still prove
nothing about unknown ones. It was not built.

## Finality updates

A reorganization can move the head to a chain whose state records less finality than the node has. Comparing each
update with the previous one fixes a running process. It does not fix a restart, and storing the last update does
not fix a restored backup. What does hold across both is that nothing reported exceeds the finalized checkpoint
that the node reaches before it reports again. So the node then drops every update and queued event below it.

Serving only updates that equal the node's finality is simpler, but an update proves the finality of the head's
parent, so every node would answer 503 for one slot in each epoch. The chosen rule pays that slot only if the
node becomes current in it.

The first version filtered in the HTTP server. It moved into `Chain`, where the simulator checks it: 100
seeds of `boundary-partition` pass.

## Health

The status route, health, gauges and log line each had their own condition, and the last two ran on the head
thread, so a hung node kept `cassowary_synced 1` and logged nothing. One `StatusReader` now serves all four on the
API's threads. The gauges are rendered at the scrape, because the metrics recorder cannot drop a series, and kept
the finalized epoch of a node that no longer reported one.

"No peers" alone is no fault: a node with all of the stake is a valid network. The share of stake alone is too
slow and too weak: half of a two-node network never falls under a quarter. The rule is no peers and more than
four unsettled slots.

The status page polls each route in its own loop, so a failing route blanks only its panel. A stopped process
shows as not responding after 2.4 s, against 11 s before. The first version drew the tree with the head of the
other loop's last poll; a screenshot showed the newest block as an orphan, which no test had noticed.

## Logs

`tracing-appender` was the obvious library. In its source, the guard prints to a
standard stream when its queue is full at the exit, which is exactly when that stream is blocked. The queue is
therefore 70 lines of our own, which the panic hook and the final error use too. Commands without deadlines, such
as `simulate`, still write directly, because they must not lose lines.

Hiding the password in the HTTP client was not enough: the argument parser quotes a value that it refuses.

## Cross-origin requests

CORS is off by default. The API has no authentication and usually listens on loopback, so with CORS any page that
the operator opens could read the node's peers and validators' status. `--api-allow-origin` turns it on for a
node that serves browser clients.
