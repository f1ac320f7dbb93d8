# F114: The light client printed headers of a network with the same key set

An independent test of the fix for F92 found it. `genesis` ran twice on the same public keys, and a server without keys replayed one network's updates
to a client of the other, also with `--network`. An honest node of the other network was called a forger.

**Cause.** The signing domain is the root of the keys alone, so each validator's signature is valid on both networks.

**Fix for new networks.** If `genesis` generates no key, it appends a builder key and discards the secret. Each launch then has its own domain, for every client
and every kind of message. No format, index or existing network changes.

**Fix for existing networks.** A signed header counts only if a branch of its update shows a committee of the client's chain, or if its ancestors lead to a
header that the client has. An update that contradicts a known committee is refused, and is no forgery. Usually the finality update has the optimistic
update's header or its parent, so no request is added.

**Tests.** `launches_with_the_same_public_keys_have_different_signing_domains` in `crates/cassowary/tests/genesis.rs`; the three tests with `same_keys` in
their names and `optimistic_header_counts_only_if_…` at the end of `crates/light-client/src/follower/tests.rs`; and `optimistic_header_is_linked_by_its_ancestors_…` on the command.

**Rerun** on processes, with two BLS networks of the earlier `genesis` and a server that withholds finality updates: no foreign line, against 111 of 112 before.
Through an honest node, both versions printed 117 lines.

**Cost.** While only 50 to 67% of the committee sign, a node keeps its last stronger finality update. The client then requests each header that it has missed
since that one: up to a period's, once. A library caller that skips optimistic updates needs a finality update or `process_ancestor` to move its optimistic header.
A `genesis` of only others' keys takes at most 4,095 builders.

**Limit.** As in [F92](F92-headers-of-another-network.md), networks whose only validator is the same key have equal committees. A second launch of one `genesis.ssz` is the same network.
