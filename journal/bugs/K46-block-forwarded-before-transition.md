# K46: a slot's first block is forwarded before its state transition

The project's own documents listed it. A proposer can have every node relay one invalid block, and no sender is penalized.

It breaks no promise. Every node rejects the block: it is never stored, voted for, reported or served. Only the slot's own proposer can sign it, and it costs the network what its valid block would.
The peers that relay it are honest, and banning them would break the promise that no honest peer is banned. A peer that sends a second such block for one slot is banned, as is one that sends
a forged signature or another proposer's block. [protocol.md](../../docs/protocol.md#forwarding) states the exception.
