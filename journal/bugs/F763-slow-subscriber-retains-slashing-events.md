# F763: A slow subscriber made a node keep hundreds of megabytes of events

**Found by** an independent model-run test, `slow_subscriber_retains_slashing_events`: 394 MiB, at a limit of 256.

**Cause.** A channel of events is bounded by their number, 1,024, and an attester slashing can have 550 KB.

**Fix.** The hub owns the newest 3 MiB of attester slashings, and a channel has only weak references. A subscriber that finds one dropped is disconnected, like any that lags. The event leaves in pieces of 4 KiB, so a stalled connection does not keep it alive.

**Cost.** One more copy of each such event. A stream can end inside one, which a client of server-sent events discards.

**Test.** `subscriber_that_lags_by_too_many_bytes_of_slashings_is_disconnected`.
