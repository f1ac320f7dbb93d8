# F1041: `set-owner` before an upgrade called the keys unregistered

**Found by** an independent model-run test. Under chain version 1, the command failed with "keys are not registered; the node has taken the owner of the others".

**Cause.** A state of version 1 has no registration proofs, which the wallet read as absent keys.

**Fix.** It asks for the head's rules, and names the missing upgrade.

**Test.** `set_owner_under_chain_version_1_names_the_missing_upgrade`.
