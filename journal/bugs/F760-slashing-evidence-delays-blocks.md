# F760: one double vote delayed an honest block by over 3 s (fixed)

An independent model-run test found it on release 0.6.0. It takes a million validators and a proposer on a home uplink.

**Cause.** The evidence lists a whole committee in 250 KB, and the block goes to all peers at once.

**Fix.** Under chain version 3, evidence and a block that has it travel in a [compact form](../compact-evidence.md) of about a tenth. With that alone, the slowest block of that test's 24 nodes
with uplinks of 15 Mbit/s took 655 ms, and none missed the votes.

Under any version, a large block goes to [one peer after another](../block-relay.md#large-blocks). With both changes, that test's slowest block took 285 ms.

**Cost.** A second encoding of two gossip messages, and one small frame to each peer for a large block.

**Tests.** `evidence_of_a_whole_committee_takes_an_eighth_from_version_3_on`, `proposers_of_version_3_repeat_the_parents_signature_and_send_evidence_compactly`,
`evidence_travels_only_in_the_form_of_the_heads_version`, the fuzz target `evidence`, `large_block_goes_to_one_peer_after_another` and `large_block_takes_a_few_transfer_times`.
