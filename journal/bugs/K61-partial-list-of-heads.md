# K61: The list of heads could be partial

The project's own review listed it. After 4,200 blocks without finality, `debug/beacon/heads` answered 200 with 1,130 of
the 4,201 leaves.

**Cause.** The head thread dumps only the newest blocks, so that its work is bounded.

**Fix.** `heads` answers 503 if the dump omits a block. `fork_choice` keeps its answer, because the status page needs it
most in a stall, and `extra_data.omitted_block_count` says that it is a window. `updates` still leaves out a period that
provably has no update: to end the list there would leave out later periods that have one.

**Test.** `list_of_heads_is_whole_or_refused` in `crates/cassowary/tests/api`.

**Cost.** No list of heads in a long stall of finality.
