# F440: Two deposited keys invalidated every honest block

Anybody can deposit the BLS keys k and −k, each with a valid proof of possession. If they are the only signers of a vote's data, their valid signatures sum to the identity, which never verifies.
A proposer merged them without verifying the sum, so its block was invalid, and each following proposer packed the same sum. With 28 such pairs among 64 validators on three processes, the newest head was up to 30 slots old.

**Cause.** Merging assumed that a sum of valid signatures is valid. Before open stake, only a genesis party could choose such keys.

**Fix.** A sum of verified signatures is invalid only if it is the identity, whatever the number of keys, so a byte comparison suffices and the proposer needs no pairing. Signatures of different nodes are summed in two functions:

- `merge_aggregates` serves blocks, subnets, repair, presence and the compaction of seat votes. It splits such a sum into its last part and the rest, and omits a local part whose own keys cancel.
- The relay's `merge_votes` returns no sum, so the votes are flooded singly.

**Rejected.** Accepting the identity would change the rules, and outside light clients refuse it. Refusing a deposit of −k misses three keys that sum to zero.

**Limits.** A node that hosts keys which cancel loses their joint vote, and an operation that exactly such subjects sign is refused. Both affect only their owner.
`verify_blocks` can end its prefix at a valid block whose absent members cancel, if the committee's key is cached; the block is then imported singly.

**Tests.** `merged_aggregates_verify_if_keys_cancel` and `votes_whose_keys_cancel_are_not_merged`.
