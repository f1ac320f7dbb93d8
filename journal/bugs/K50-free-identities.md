# K50: identities are free, and bans are short

A review of the documents listed it. It breaks no promise, and stays a documented limit.

- The promise is that invalid data bans an identity for an hour, and that no address is banned. [peers.md](../../docs/peers.md#scores-and-bans) states that a restart ends bans, and limits them to 4,096.
- Lifting a ban early gains an attacker nothing: it takes 4,096 new identities, and one new identity has the same effect.
- Memory, queues and the head thread's work are bounded for each peer and in total, whatever the identity. [F72](F72-forged-blocks-stall-head.md) was the case in which new identities did harm.
- A newcomer's upload priority and share of the dials can slow a join, which may stall by the promise, but make no node accept anything unverified.

A remedy needs a price for identities, such as stake, or bans of addresses, which would hit every node behind one NAT.
