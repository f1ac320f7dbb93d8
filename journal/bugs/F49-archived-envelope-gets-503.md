# F49: The envelope of an archived block got 503

An independent test of the API found it. The node served a block, but answered the submission of its envelope with 503
without end.

**Cause.** The route looked for the block in the chain store alone.

**Fix.** It also looks in history, verifies the envelope, and drops it with 200.

**Test.** `envelope_of_an_archived_block_is_verified_and_dropped` in `crates/cassowary/tests/api`. On processes, the
submission gets 200.

**Cost.** None.
