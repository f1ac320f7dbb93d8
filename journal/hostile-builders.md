# Hostile builders and the tail, on processes

## Problem

Builders that misuse seals were tested only in one process, and inconsistent parity nowhere. Faulty relays, kills at the reveal and
10 MiB payloads had figures from virtual time only.

## How the builder reaches nodes

| Option | Result |
| --- | --- |
| Through a node's API, as in the simulator | Not built. The API recomputes the shard root, so wrong parity and missing stripes never leave it. |
| Through a colluding node that filters its frames | Not built. A filter does not know its receiver, and cannot sign. |
| The builder is also a peer, with its own network core and no chain (chosen) | It sends any frame to any node, and sees which of its seals the nodes relay back. |

Proposers exclude a builder that fails twice in a row, so it attacks in every third slot. A key cannot really go to some nodes only, since they relay it.
The partial behaviours therefore send at the PTC's deadline, or as the seal expires, where a few milliseconds divide the nodes.

## Results

`builders/hostile-seals`, 8 nodes, passed at the first attempt: 35 of 36 attacks took effect, and nodes decrypted garbage 96 times. There was no ban, flip or reorg,
and vote inclusion was 100%. Heads differed for at most 0.8 slots, while some nodes had a payload and others had to fetch it.

`nothing_readable_leaves_the_builder_before_the_reveal` records every byte that a builder sends while its reveal is an hour away. No 16 bytes of the transactions,
the key or the envelope's signature are among them, and the key of a restarted builder later opens the recorded ciphertext.

## The tail

The scenarios in `links/` ran twice on the release build of commit 3c2bd69, three at a time on 8 cores: first with simultaneous slots, then 4 s apart. Cells are the p99 in ms of each run, from
slot 3 on. Every payload was voted present, and no head flipped.

| Scenario, 60 nodes | Stored (limit 225) | Full head (limit 420) | Vote inclusion: median; least |
| --- | --- | --- | --- |
| `silent-relays` | **271**; 157 | 366; 413 | 100%; 96.7% |
| `lying-relays` | **254**; 181 | 343; 289 | 99.8%; 97.1% |
| `killed-at-reveal` | 169; **277** | 250; 316 | 98.3%; 92.3%, counting the killed validators as missing |

Each scenario missed the limit for storing in one run of two. The cause was not found; with 17 payloads, one slow payload decides the p99. An earlier dev build gave 163 and 247 ms
among liars, and 150 and 257 with kills.

In `largest-payloads`, all 12 incompressible payloads of 10 MiB were voted present, with a p99 of 480 ms to stored and 515 to the full head. On that earlier build the first payload
of the new network took 5 s and was voted missing.
