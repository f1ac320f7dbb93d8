# F242: The light client dropped an honest node of a long fork as a forger

An independent test of the clients found it. A node was cut off for over a period. The client asked it once, dropped it, and stalled when its other server stopped after the heal.

**Cause.** Such a fork has its own sync committee. An optimistic update does not show the committee, so its signature looked invalid.

**Fix.** After an invalid signature in one of the latest updates, the client requests that server's update of the period. If that shows another committee, or the request fails,
the client only warns and moves on. The builder shares this code.

An independent test of the fix found that the warning after a failed request omitted the signature, and that the example page still stopped. The warning now names it,
and the page makes the same check. Its test is "stops at an invalid signature unless the node shows another committee". The bindings themselves ignore an invalid signature if the last finality update does not claim the
client's committee, so other programs continue too. That test is "ignores an invalid signature beside a finality update that a long fork can have"; the long fork was not rerun with the bindings.

**Test.** `signature_of_a_fork_with_its_own_committee_is_no_forgery` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: the client accused no server, and continued with the healed node.

**Cost.** One request. A forger can claim a fork and stay in the list, as it can by answering 503. [F196](F196-forger-hides-behind-503.md) narrows that, and keeps a server that changes forks between two requests.
