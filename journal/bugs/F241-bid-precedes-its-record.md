# F241: A publisher that was killed just after a bid could not reveal it

An independent test of the clients found it, in 11 of 24 kills. The slot stayed empty, and the payload was offered again.

**Cause.** A restart revealed only recorded bids, since an equal bid could be another process's. A bid names a parent that is known only shortly
before its slot, so on a slow disk it was either late or not recorded. Waiting for the record for a sixth of a slot fixed it only for fast disks.

**Fix.** A process stores its [nonce](F107-one-key-two-state-directories.md) before its first bid, and no bid waits for the disk. A later process that finds a block with
its key's signature and an earlier nonce computes the branch's position, rebuilds the payload, compares its hash, and records the bid before it reveals.
It does not adopt a bid once it has recorded one for a later slot, which assumed that this payload is not included.

A packed payload has as many items as the earlier process had read, so each end is tried. `PayloadHasher` makes that one pass over the bytes.

**Exception.** With `--max-spend`, a bid waits for its record without a limit, since a bid that wins is paid even if no process sees it. A slow disk then loses slots, and no crash leaves one empty.

**Tests.** `bid_whose_record_a_crash_has_lost_is_revealed_and_counted` in `crates/node/src/builder/machine/tests`, and the simulator's `publishing` family, which counts `recovered_bids`.
