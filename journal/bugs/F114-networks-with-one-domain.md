# F114: The light client printed headers of a network with the same key set

An independent test of the fix for F92 found it. `genesis` ran twice on the same public keys, and a server without keys replayed one network's updates
to a client of the other, also with `--network`. An honest node of the other network was called a forger.

**Cause.** The signing domain is the root of the keys alone, so each validator's signature is valid on both networks.

**Fix for new networks.** If `genesis` generates no key, it appends a builder key and discards the secret. Each launch then has its own domain, for every client
and every kind of message. No format, index or existing network changes.

**Partial fix for existing networks.** Finality counts only if a branch of its update shows a committee of the client's chain, also in the next period. An update that
contradicts a known committee is refused, and is no forgery.

**Tests.** `launches_with_the_same_public_keys_have_different_signing_domains` in `crates/cassowary/tests/genesis.rs`, which runs the command, and the two
`…finality_of_a_network_with_the_same_keys_is_refused` in `crates/light-client/src/follower/tests.rs`.

**Cost.** A `genesis` of only others' keys takes at most 4,095 builders. Finality that is attested in a new period needs that period's update, or a bootstrap of one of its checkpoints.

**No check of an optimistic update alone can fix it.** It has a header, the seats and their signature, and nothing else. The client's own committee has really signed that header, in the client's domain,
and the header's roots are opaque. A real header after a gap looks the same. Telling them apart takes more data: the chain of parents, which failed as below, or a branch for each header,
which Altair's optimistic update and every released node lack. A client that required one would stop following those nodes, and a server that may omit it proves nothing. A new domain would split the running network.

**Built and undone.** The client required a chain of parents from each optimistic header to a known one. On two BLS networks it printed no foreign line, against 111 of 112.
But while 50 to 67% of the committee sign, a node keeps its last stronger finality update, so the chain grows to thousands of requests. An independent test found a client behind a
rate limit, and a browser program of 0.4.0, 1,202 slots behind in such a stall. That harms every network. `optimistic_header_needs_no_ancestors_while_under_two_thirds_sign` guards against it.

**Fix for optimistic headers.** Only a network whose proven rules show a genesis of chain version 1 can share its domain. There a header counts only if its finality update shows the client's committee, or if it is a child of the optimistic header. A header that under two thirds of the seats have signed is exempt. That takes no request, and other networks keep Altair's rule.
`optimistic_header_of_a_network_with_the_same_keys_is_ignored_after_a_genesis_of_version_1` shows it.

**Open.** A server can pass off a foreign header that 257 to 341 seats have signed, and then its descendants. `foreign_optimistic_header_with_under_two_thirds_of_the_seats_is_ignored` passes while that shows.
The attempt without the exemption halted clients and publishers in a stall ([F1051](F1051-version-1-clients-halt-in-a-stall.md)), on every network with a genesis of version 1. No proof shows which release has created a network.
A branch for each header is left to try, and needs new nodes and new browser programs.

**A limit** remains for two launches with equal committees: from one genesis state of version 1, or with a single validator. `optimistic_update_is_of_the_own_network_in_one_run_and_foreign_in_another` gives a client the same bytes in two runs. All validators have then signed both chains.
