# F531: An invalid block became a client's `latest`

One bid with an invalid block of 201 transactions stalled an EthereumJS follower, which then showed that block as `latest`.

**Cause.** EthereumJS answers `SYNCING` above 200 transactions. The connector named such a block as the head to have it executed, and the client served it unexecuted.

**Fix.** Only a valid block is ever named. `interop/ethereumjs.js` lifts the client's limit. Without that launcher the follower still stalls, with a warning.

**Tests.** `every_answer_but_a_verdict_on_the_block_stalls_and_skips_nothing`. The long run has blocks of 250 transactions.
