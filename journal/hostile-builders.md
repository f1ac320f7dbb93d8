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
