# A signer that serves several nodes

## Problem

With 10,000 keys, release 0.5.3 missed 28,454 votes when a host was lost and 575 in a plain restart, and its secrets lived in the process that talks to strangers.
A second node with the same keys was slashable. Only the first design below was built; the others were rejected by argument, and have no numbers.

## Who decides

| Option | Result |
| --- | --- |
| Every node asks for every duty, and the signer signs one request | Chosen. Nothing has to notice a failure |
| A leader with a lease | A kill costs the lease's timeout, and a leader that is cut off from the network but not from the signer keeps its lease |
| A validator client that polls nodes, as on Ethereum | It needs routes for duties and blocks, and a second scheduler beside the node's |
| Sign once a majority of the nodes has sent equal requests | It would also keep a hostile node from wasting duties. Every vote would wait for the second-fastest node, and two nodes rarely build equal blocks |

The result goes to every node, not only to the one that asked. Otherwise a kill between the signature and its publication loses the duty, since the record refuses a second one. For that reason a
request has the whole block and not its header, and nodes validate what they publish: another node can have named wrong positions.

The signer also runs the duplicate detector, because only it knows what the keys have signed. Nodes report the signatures that they see.

## A stale node that asks first

A node that is cut off builds an emptier block, so it is usually first. Each report therefore has the sync aggregates' sizes of the last 8 slots. Nodes with one head have equal ranks, so a healthy
first request never waits. Three simpler ranks fail on paper: the head's slot prefers a minority that has just proposed, the head's participation prefers a node that was cut off while everyone still voted, and
a sum that the node computes prefers a paused node, whose window has not moved. The planted bug `signer-serves-first-node` removes the rank.

## What a hostile node could do to the first draft

The node's own code trusted its chain in five ways that a signer must not.

| Trust | Attack | Rule |
| --- | --- | --- |
| A reboot keeps its epoch, because each key has one slot in it | Ask for a key in slot 3, and after a rollback in slot 10: a double vote | A separate signer's fence takes the rest of the epoch |
| A quorum ends the fence on sources | Report a false quorum after a rollback: a surround vote | Over half of the tokens must report it. With one token, only the chain or the operator ends the fence |
| Any source below the target | In a stall, name the previous epoch. The keys cannot vote until the chain justifies it, which can need them | Half of the current nodes must have justified it |
| A seen signature is real | Invent one, which stops the key | Half of the current nodes must report it |
| The registry's index is right | Name another, so that the key signs for nobody | Over half must name it |

The first version let a node count only if it had a block in the last 8 slots, so that one healthy node outvotes two that are cut off. A hostile node can waste the signer's blocks until it alone claims one, so that
rule went. Two nodes that are cut off and still reach the signer therefore stop its votes at the next epoch.

Verifying justification and quorums in the signer would remove the majorities. It needs the registry and the stake from a trusted state, which is a light client inside the process that should be small.

## Transport

TLS with raw public keys derived from the token would have reused the peers' code, but the server must pick its key before it knows the client's token, and rustls has no external pre-shared keys. Noise takes the token as it is, and the
signer tries each token on the first message. A session opens only after the first encrypted frame, since that message can be replayed. New keys for each connection are also the signer's nonce: a report cannot be from before its start.
