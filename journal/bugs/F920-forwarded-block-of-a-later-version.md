# F920: a proposer could make peers of an earlier release ban honest nodes

A model found it by reading, while it added [`parent_signature`](../parent-signature.md). It was shown in a test, and not between processes of two releases.

**Cause.** A node forwards a slot's first block after the proposer's signature, before the state transition. Under chain version 1, that block could have `operations`.
Release 0.5.3 cannot decode those, and bans the sender. One proposer could thus disconnect the old nodes from the new ones during an upgrade.
`parent_signature` would have done the same to release 0.6.0 under version 2.

**Fix.** A block is forwarded early only if its body has no field of a later version than its slot's. Any other goes through the state transition first, which rejects it.

**Cost.** None that can be measured.

**Test.** `block_that_an_earlier_release_cannot_decode_is_not_forwarded_before_the_upgrade`
