# F770: The migration blocked the API and signals, and needed more space than documented (fixed)

Independent model-run tests found both (`migration_blocks_api_and_signals`, `migration_exceeds_documented_space`).

**Cause.** It ran on the thread that waits for signals, before the API was bound. The documented space was a fraction of the blocks, but records take about 350 bytes a slot however small the blocks are.

**Fix.** It has its own thread, which a stop does not wait for, since it survives a kill at any write. Meanwhile the status gets 200 and every other route 503. The documented space is by slot.

**Cost.** None.

**Test.** `migration_serves_the_status_and_delays_no_stop`.
