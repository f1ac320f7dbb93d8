# F114: The light client printed headers of a network with the same key set

An independent test of the fix for F92 found it. `genesis` ran twice on the same public keys, and a server without keys replayed one network's updates
to a client of the other, also with `--network`. An honest node of the other network was called a forger.

**Cause.** The signing domain is the root of the keys alone, so each validator's signature is valid on both networks.

**Partial fix.** A period or finality update whose branch contradicts a known committee is refused, and is no forgery.

**Still open.** An optimistic update has no branch, and a finality update of the next period shows only the hash of that period's committee with an
unknown one. For those, the client gets the same bytes as for a real header. The whole fix is a domain that includes the genesis block, which changes
every signature, and so needs a new network. Until then, a launch needs one key that no other has.

**Tests.** `finality_of_a_network_with_the_same_keys_is_refused`, and the expected failure
`known_issue_optimistic_update_of_a_network_with_the_same_keys_passes`, in `crates/light-client/src/follower/tests.rs`.

**Rerun** on processes: no foreign header and no accusation. That server also replays finality updates, which now end its round; one that withholds them still passes.
