# F901: A reader expired during its backlog

**Found by** an independent model-run test, `reader_expires_during_backlog`.

**Cause.** It asked for updates only once it had read up to its finalized header.

**Fix.** A reader that will pass that header asks once an epoch, between batches, and ignores a failure there. It still proves the backlog from the header at which that began, so earlier slots rest on no signature. Under BLS it takes the newest header if every server answers 410 for that one.

**Cost.** A round of updates in each epoch, for up to 60 s if all servers are slow.

**Test.** `reader_follows_the_chain_before_its_backlog_and_proves_that_from_its_trusted_root`.
