# F765: a long deposit queue, and many local keys, exceeded the memory limit (fixed in version 3)

An independent model-run test found it on release 0.6.0. Nodes took 385 of 258 MiB and 521 of 357 MiB.

## Local keys

**Cause.** The limit counted only registered validators. A local key has its secret key, an entry of 64 bytes in the signing record and two copies of its duty counts, and a start reads all keys as JSON.

**Fix.** The operator chooses that number, so the limit has 512 bytes more for each key of the node or its signer. It follows imports, and never decreases, since it bounds a peak.

**Cost.** A higher limit: by 7 MiB for 15,000 keys.

**Test.** `memory_limit_counts_the_keys_of_the_start_and_imported_ones`.

## The deposit queue

**Cause.** Blocks can add 2,048 deposits an epoch, and the chain registers 256. Each takes 256 bytes of the state, and the admission of a deposit scans the queue.

**Fix.** The queue has at most 16,384 entries, which is 4 MiB and 64 epochs. Version 3 makes that a rule, and under version 2 honest proposers keep to it. A further deposit stays in the pools
and costs its sender nothing until a block includes it, so no funds are refunded or lost. A longer queue at the upgrade drains first. The scan no longer looks up each row's owner.

With the queue full, the nodes of that test peaked at 212 and 92 of 260 MiB.

**Cost.** At a full queue, fees decide the order of deposits instead of their arrival, and a waiting deposit holds back its sender's later nonces until it is replaced or expires.

**Open under version 2.** Its rules cannot change, so over an eighth of the proposers can still add more than the chain registers. A node that refused their valid blocks would leave the chain. Only paging the queue to disk would bound it, which was not tried.

**Test.** `deposit_waits_unpaid_while_the_queue_is_full_which_version_3_enforces`.
