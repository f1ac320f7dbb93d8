# K64: the view digest is a sum of hashes

The project's own documents listed it. Validators that grind thousands of votes or blocks, and show each node other ones, could make two views with one digest. Nobody has built such a collision.

It breaks no promise about heads. Nodes with the same messages have the same head whatever the digest, and no node acts on it: it is never sent to a peer, and the status exchange compares plain SHA-256 digests of each slot's votes. It is
a diagnosis for operators and test networks, and the section that says that equal digests imply equal heads also says that this does not hold against deliberate collisions.

A lattice hash of 2 KiB would resist them. It would change every digest, so that a network of mixed releases could not be compared, and void every summary, which costs a stalled node a [whole restore](K28-repair-restores-whole-chain.md). It was not built.
