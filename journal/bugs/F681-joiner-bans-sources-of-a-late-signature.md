# F681: A joiner banned every source of its checkpoint's signature (fixed)

Among 10,000 nodes, eleven of 500 joiners each banned 50 to 500 honest peers, holders included, for an invalid signature of the checkpoint's block. One of the joiners of that run never reached its head.

**Cause.** Joiners relay blocks without signatures, so on a span's route the state can be complete before the signature arrives. The assembly then took its keys to be final, but replaced those of genesis
only once it also had the block. For a proposer that genesis lacks, every signature was invalid. The tests and a run of 850 nodes had always got the signature first.

**Fix.** The keys are replaced when the state is set. In a later run of 455 nodes with the same registry, the 20 joiners banned only hostile peers, but its logs do not show in which order the signatures came.

**Tests.** `checkpoint_whose_proposer_genesis_lacks_is_assembled_and_its_signature_is_checked`, and for the whole service `signature_that_follows_the_state_is_checked_with_the_keys_of_that_state`.
Without the fix, its joiner bans the holder.
