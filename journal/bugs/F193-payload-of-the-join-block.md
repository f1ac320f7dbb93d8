# F193: a joiner without backfill lacks the payload of its checkpoint block (breaks no promise)

An independent test of the history joined with `--history-slots 0 --payload-retention all`. The checkpoint block's envelope got 503, although `docs/history.md` said that every stored block gets its payload.

That sentence was too wide, and is corrected. The block precedes the join, and `--history-slots 0` promises that a new joiner has nothing to backfill. Fetching the
payload would break that promise at every join, and leave the node incomplete among peers that have pruned it. Release 0.4.0 served neither the block nor the payload.
