# F160: a restart of fork choice loses votes, and the head differs

A review of the code named the limit of 1,024 votes as a lead. Tests then showed different heads for nodes that had received the same messages.

## Cause

Fork choice restarts when a node adopts finality without the payloads before it, or its finality floor. The votes that no block includes came back in two ways, and each had a hole:

- Votes for unconnected blocks were in a queue of 1,024, and older ones were lost.
- Other votes came from the pools, but only up to the new view slot, which is that of the newest block. A head was also selected, and its events sent, before they came back.

The pools still had the lost votes, so the node's vote digests equalled its peers', and nobody delivered them again.

## Fix

The queue is gone. After every restart, all pooled votes return before a head is selected. A repair is not affected: it empties the pools, so peers deliver the votes again.

Tests: `crates/protocol/src/tests/fork_choice_restart.rs`. No script on processes exists for this bug.
