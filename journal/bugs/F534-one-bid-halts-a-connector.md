# F534: One bid halts a connector (partly fixed)

An independent model-run test found three ways: a block whose execution outlasts the call's 60 s, one that makes the client answer with an error, and one of over 200 transactions on stock EthereumJS.

**Cause.** Only a verdict may decide a payload, and each retry was the same call.

**Fix.** The timeout of `engine_newPayload` doubles whenever it expires. A stall names the block, and `--confirm-invalid` skips it. A valid block of over 200 transactions needs the launcher.

**Not fixed.** No rule can skip such a block by itself: a client with a full disk answers a valid block with the same error. Naming it as the head [was tried](F531-unjudged-head.md).

Other builders' blocks, which [settle an `INVALID`](F870-undisputed-false-invalid.md), cannot replace the verdict. A false `INVALID` takes a damaged client, but a bidder can cause this failure at will: it bids a valid block that one client cannot judge, and then outbids everyone with siblings. That client's connector would leave the chain that all others derive.
A skip that never becomes final would still show that branch as `latest`. Both options were rejected by reading, and not built.

**Cost.** A client that hangs in a call is retried less often.

**Tests.** `block_that_outlasts_the_timeout_is_judged_by_a_later_call`, `confirmed_block_is_skipped_without_the_client`. `every_answer_but_a_verdict_on_the_block_stalls_and_skips_nothing` shows the rest.
