# F960: Deposits that waited for a full queue kept transfers out of the pool (fixed)

An independent model-run test found it. The bound of the deposit queue ([F765](F765-deposit-queue-and-local-keys-exceed-memory-limit.md)) had caused it.

**How it showed.** In a stall, with a full deposit queue, 70 accounts pooled 4,096 deposits at just above the least fee. Every transfer at that fee got 503, while 60 of 60 blocks had no operation. The depositors paid nothing.

**Cause.** The pool ranked by fee alone, which assumes that a block can include every entry.

**Fix.** A deposit for which the queue has no space ranks below all others, and so do its sender's later operations. The node that took an evicted one offers it again.
A separate limit for deposits would not do, since one deposit can hold back 63 transfers.

**Test.** `deposits_that_wait_for_a_full_queue_keep_no_transfer_out_of_the_pool`.
