# F92: A lying server made the light client print another network's headers

An independent test of the fix for F38 found it. The same BLS keys signed on two networks, and a server without keys replayed the second one's
updates with their bits moved to the first one's seats. Release 0.4.0 was open to that from its first server only.

**Cause.** Without `--network`, each server's claim chose the signing domain, on the false premise that a wrong domain can only make a signature fail.

**Fix.** A domain counts once a majority has signed, in that domain, a state with a committee that the trusted root proves. The branches of a period
update and of a finality update both contain the state's committees, and another network draws other ones. The domain then never changes. The
browser's bindings do the same.

**Rejected.** A new route with a Merkle proof of the domain would need a fallback for older servers, which a liar could choose.

**Limit.** Two networks whose only active validator is the same key have equal committees.

**Test.** `unproven_domain_admits_no_header_that_the_same_keys_signed_for_another_network` in `crates/light-client`.

**Rerun** on processes: 0 of 66 lines were of the other network.
