# Nonces through a graph of hashes

## Problem

The [fence](recovery.md) needs the true slot of the start. A node took it from its clock, and accepted any majority that had signed that slot or a later one. On a slow clock, old signatures qualify, so a peer
that replayed gossip made a restored node report an old chain and sign lost slots ([K32](bugs/K32-false-duplicate-stop.md)). Four rules narrowed that by believing peers' claims, which let any peer delay a start ([K26](bugs/K26-hostile-claims-delay-a-start.md)).

Only a signature that depends on a secret of the starting process is provably new. It must work for nodes without keys, without blocks, for 10,000 nodes at once, and beside peers that have no key and flood.

## Options

Only the last was built. The others' figures are calculated.

| Option | Result |
| --- | --- |
| Gossip nonces, and let the proposer publish their list | Anyone can fill the list |
| The same with nonces that a validator key has signed | Nodes without keys stay unprotected. A mass reboot costs every node 10,000 signature checks and 1.4 MB a slot |
| Every validator's node signs its own digest | Presence no longer aggregates, and every pair of nodes needs a path |
| Collect nonces along one tree | A hostile parent drops its subtree |
| Every node hashes its peers' digests into its own, and paths return | Chosen. A peer is one leaf, and any honest route suffices |

## Decisions

- **Blocks first.** The proposer's digest is the block's `graffiti`, so a healthy network signs nothing more. Presence for every reboot would add up 2,000,000 public keys on every node.
- **Only the PTC.** Committees sign up to 16 slots late, so their slot does not bound the time. The PTC signs only in its slot.
- **Without blocks, a lottery.** Nodes with different heads disagree on the proposer, and it is often down. The keys instead have a rank that depends only on the slot, and a node forwards a nomination only if it
  beats the best so far. Reusing presence as the nomination was a wrong idea: anyone could replay a node's presence for an old digest, with that key's rank.
- **Which receipt to forward.** The newest nonce alone lets a peer win with a path too long to extend. The shortest path alone lets it win with a nonce from before the start of the nodes behind. The score
  is the nonce's time, less a tick for each five hashes.
- **Receipts need a validator.** A node forwards them only for its head's graffiti and the winning nomination, so roots that a peer invents go no further.
- **S.** A signature of slot s for a nonce drawn d after the start puts the start in slot s − ⌊d⌋ or earlier. Counting from the answer itself would cost a node that has waited long another epoch.
- **A launch.** No signature shows that a start a second before genesis was not a second after it. A node without a record, whose clock is before genesis, therefore ignores a bound of up to two slots.

## Results

The condition for keeping the nonce was that peers without keys delay no validator's start by over a slot. In the simulator, three validators' hosts had eight further peers, which were honest or sent 96 nonces
a slot to every peer and relayed none. The table has the time from a reboot to the answer, for eight start times across a 12 s slot (`print_delays_of_a_flood_of_nonces`).

| Rebooted | Honest peers | Flood | Largest increase |
| --- | --- | --- | --- |
| One host | 1.70 to 12.07 s | 2.00 to 12.06 s | 0.48 s |
| All three | 24.00 s, the search | 24.00 s | 0 |

`cargo run -p cassowary-protocol --example challenge_model` runs 10,000 relays without chains, with 24 peers each and links of 10 to 160 ms. All reboot within one slot. The time is from a node's start to its proof.

| Half of the nodes | Median, slots | Maximum, slots | Most bytes sent by a node in five slots |
| --- | --- | --- | --- |
| Are honest too | 0.67 | 1.20 | 413 KiB |
| Relay nothing | 0.64 | 1.22 | 250 KiB |
| Flood digests and receipts | 0.64 | 1.22 | 633 KiB |
| Relay at once, with paths near the limit | 0.64 | 1.22 | 467 KiB |

The model's graph has so many routes that its test also passes without the penalty for long paths; a test of three relays covers that. Without the check of the nonce, 4 of 12 seeds of `replay` fail.

The model has blocks. Nominations and presence ran only on the simulator's up to 11 hosts, and on a few processes.

## Cost

The answer needs the next block, so a rebooted node signs one slot later than before: it loses the rest of its start slot and three more. A restart within four slots and a new node need no nonce.
While any node waits, blocks have 32 more incompressible bytes. A hostile proposer or nominator withholds the answer for its own slot.

### The relay's requests

At first every node sent every peer 12 requests a slot while any node waited. Among 1,000 processes that raised a follower's CPU time from 160 to 530 ms a slot, and joiners that restarted kept it on for minutes.
Now only a waiting node sends to all its peers. The others send to three in round-robin order, and forward a receipt at once only to the peers whose digest was fresh; the rest get it with their next digest.
A node that is importing old blocks asks for nothing.

The model, with 10,000 relays of which 1% reboot and one waits for good:

| Half of the nodes | Requests a slot, before | After | Median and maximum delay in slots, before | After |
| --- | --- | --- | --- | --- |
| Are honest too | 306 | 55 | 0.87, 1.36 | 0.89, 1.37 |
| Relay nothing | 309 | 47 | 0.93, 1.38 | 1.04, 1.52 |

With all nodes rebooting, the delays of the table above are unchanged. Every link still carries a digest in each slot, but a hop can now take 12 ticks, so a node whose only honest route is long and runs through full
peer tables waits for a nearer proposer. Rejected on paper: three fixed peers for a slot leave 5% of the proposers without any digest, and a flag that asks for all peers can be set by anyone.

## What the nonce replaced

Each clock rule was disabled in turn under chain version 1, with about 160 of the readiness tests.

| Rule | Failing tests | Now |
| --- | --- | --- |
| A peer's much later clock makes single votes count for nothing | 0 | Deleted |
| An early block moves the start | 0 | Deleted |
| A peer's later clock moves S | 2 | Under version 2 by at most one slot. Deleting it there caused [F480](bugs/F480-own-majority-on-a-slow-clock.md) |
| Only gossiped votes count | Not tried; it is the first fix of K32 | Only under version 1 |
| A missing head or claimed finality prolongs the search to 16 slots | 2, which asserted that delay | Deleted. Ignoring claimed finality altogether made a node report epoch 0 beside peers with epoch 2, so it still causes the ordinary search |

Version 1 cannot require a nonce, since release 0.5.3 signs none and an attacker can pose as that release. The replay is a [limit](../docs/promises.md#limits) there.
