# F681: A joiner banned every source of its checkpoint's signature (fixed)

Among 10,000 nodes, eleven of 500 joiners each banned 50 to 500 honest peers, holders included, for an invalid signature of the checkpoint's block. One of the joiners of that run never reached its head.

**Cause.** Joiners relay blocks without signatures, so on a span's route the state can be complete before the signature arrives. The assembly then took its keys to be final, but replaced those of genesis
only once it also had the block. For a proposer that genesis lacks, every signature was invalid. The tests and a run of 850 nodes had always got the signature first.

**Fix.** The keys are replaced when the state is set. The large run was not repeated.

**Test.** `checkpoint_whose_proposer_genesis_lacks_is_assembled_and_its_signature_is_checked`.
