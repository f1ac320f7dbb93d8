# F131: a moved boot node never takes its pinned identity back

An independent test of the fix of [F83](F83-two-nodes-with-one-key.md) copied a boot node's keys directory, and started the new node while the old one still answered.
The old one then stopped, and its address went to the new one. No joiner could connect. Release 0.4.0 did not have this bug.

## Cause

The outcome of a conflict was final. A temporary identity lasted until a restart, and so did the rank of a node that a pinned address had once led to.

## Fix

After a conflict, both nodes keep dialling the addresses of the identity, and both results expire: see [peers.md](../../docs/peers.md#two-nodes-with-one-key).

- A node cannot observe a holder behind a NAT, so it also retries at doubling intervals.
- A returning identity gets a new process id, since peers keep tokens that name the old one. It ranks last, or a copy would displace an original that had only restarted.
- Only a configured boot address counts as a pin. Before, any dial that expected the identity did.

Tests, in `crates/network/tests/virtual_links/connections.rs`: `copy_takes_the_pinned_identity_when_the_address_moves_to_it` and
`copy_takes_its_identity_back_until_the_stopped_original_returns`. Two further tests there bound the repeated conflicts.

On processes with 500 ms slots, a joiner connected 0.4 s after the move, also if the old node kept running. Before, it had no peer after 45 s.
Of five unpinned copies, exactly one took the identity after its holder had stopped, and no conflict repeated in 330 slots.

Cost: after a conflict, one handshake for each such address every two slots. A copy that cannot reach the running original reconnects to its peers twice in 256 slots.
