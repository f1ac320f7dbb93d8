# The CPU time of floods

## Problem

The [limits on floods](bounds.md) bounded memory, and the work of one step or slot. They did not bound the sustained work: one flooder multiplied every node's CPU time
([F410](bugs/F410-fork-flood-multiplies-cpu-time.md)). The target is at most twice the usual time.

Unless a row says otherwise, figures are a follower's CPU time in ms a slot, in the second half of one run: five nodes and the flooder on four cores, BLS, 300,000 validators, 1 s slots, and a fifth of the stake for the flooder.

| Flood | Before | In a slot, before | Fork budget and muting (dev profile) |
| --- | --- | --- | --- |
| None | 53 | 66 signatures | 58 |
| `stale-forks` | 395 | 22 imported blocks, 59 refused after their signature check, and 335 known ones in fetched responses | 102 |
| `old-votes` | 361 | 875 signatures | 144 |
| `equivocations` | 464 | 420 signatures and 13 blocks | 85 |
| `unknown-parents` | 428 | 178 proposer signatures | 89 |
| `future-messages` | 464 | 206 proposer signatures, and 8,700 votes | 61 |
| `large-payloads`; `false-status`; `unread-requests` | 47; 50; 47 | The flooder's own network thread or download limit is the bottleneck | Not run |

Two kinds of cost need two mechanisms. Valid messages spread, so every node pays for them. Ignored ones cost only the flooder's peers. The two changes were measured only together, but
the last three floods have no valid message, so their gain is that of muting.

## Valid messages: the fork budget

A follower's slot takes about 50 ms, and a fork block with its payload, its replay and its forwarding took 13. So a node can afford two a slot. One token bucket pays for them, for their replays, and for unusual votes.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which blocks are free | Those that the allowance exempts. Eight for each proposer and two for each slot are still 2.6 a slot. | A slot's first, and two of its proposer |
| The chain of a peer's head | A bucket for each peer. A new identity would get a new one, and an honest branch without votes would wait even without a flood. | The old limits, with a regeneration budget that forks cannot use up |
| Which votes are free | Only those with many signers. Honest nodes send hundreds of small aggregates a slot, for a late block or in a partition. | Also any recent first vote for a recent block, with that block's source |
| Repair | The same budget. Seven tests of the order of votes failed: nodes that had taken different votes never became equal. | No budget. A vote that gossip refuses counts nowhere, or arrives by repair |

Repair spreads the union of what all nodes have taken, so the cost could grow with the network. Among 24 nodes with 2 s slots, a follower needed 67 ms without a flood, 88 with `old-votes` and 119 with `stale-forks`.
That build had already halved the age of a usual vote to 4 slots, and charged 8 units instead of 3 for another.

Honest votes then exceeded that budget, so unusual votes now have [their own](bugs/F630-honest-votes-exceed-the-fork-budget.md).

## Ignored messages: muting

| Option | Why not |
| --- | --- |
| Disconnect the peer | An honest peer's messages are ignored too, in a heal and while the node is behind. That is when the node needs the peer most, so the threshold would have to be several times a slot's usual cost. |
| Refuse new identities from the flooder's address | It would lock out everyone behind the same NAT. |
| Stop reading the peer's streams | Each such peer could leave 16 MiB in the connection's buffers. |
| Unsubscribe, and disconnect only a peer that continues (chosen) | |

The first version muted every topic. A node that sheds votes under overload would then have muted its providers of blocks one after another, so ignored aggregates now mute only aggregates.

An independent test with four flooders then showed honest nodes muting each other. A relayed block that a vote names could use the whole bucket at once, so a node relayed many more than its peers
could take. It now relays at most 8 fork blocks a slot, which the threshold covers. Two runs of that test then had 275 mutings, none of an honest node.

The test network's flooder ran the real relay, which would have obeyed its muting and made every figure look good. It now ignores it, and takes a new identity when all peers have dropped it.

## What remains

| Flood | Why it can take more than twice the time |
| --- | --- |
| Connections | `floods/requests` makes 230 handshakes a second. They took 310 ms of the network thread a second: 25% for sampling hints, and the rest in a flat profile. A limit on their rate would also refuse the joiners of a mass join and the dials of a heal. |
| HTTP clients | Their requests are those of honest light clients, and are served, by threads of reduced priority. |
| Stale forks under the stand-in scheme | 61 ms against 28 over a whole run. The budget counts blocks, and a slot without pairings costs less. |
| The first slots of a flood | The bucket holds 256 blocks, so that a joiner gets a network's forks at once. |
| Forks that the flooder claims as its head; single votes that look honest | They have only the earlier limits. No shipped flood makes such claims, and this was not measured. |
| Many peers that each stay below the threshold of muting | Each can waste about 15 ms a slot, by calculation. |
