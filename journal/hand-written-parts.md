# Hand-written parts that crates have replaced

A review listed code that a well-kept crate could replace. [table-or-redb.md](table-or-redb.md) has the largest part.

## SHA-256 with AVX-512

201 lines of intrinsics were "20% at best" faster than `hashtree`. Nanoseconds a node on one Zen 5 core, the median of 2,000 alternating trials:

| Nodes in a call | Own | `hashtree`'s choice, SHA-NI | Its 16-lane function, and SHA-NI for the rest |
| --- | --- | --- | --- |
| 16 | 28.4 | 44.3 | 22.9 |
| 31 | 24.5 | 44.3 | 36.1 |
| 64 | 23.6 | 43.5 | 22.7 |
| 1,024 | 21.9 | 43.6 | 22.5 |

The crate's own choice would double the time, so `hash_blocks` calls the 16-lane function, which its C header declares. A rest of over 8 nodes is hashed as a last group that overlaps the previous one.
That should remove the loss at 31 nodes, and was not measured.

## Caches and bit sets

| Part | Now | Note |
| --- | --- | --- |
| Verified signatures and message points, the chain's `RecentMap`, shufflings, balances, the builder's branches, the table's pages | `hashlink::LruCache` | Unlike `lru`, it allocates nothing in advance. Its evictions depend on no hash, which the simulator needs. |
| The history's indices and trusted states | `quick_cache`, with a fixed hasher | The direct-mapped cache allocated 16,416 entries at the start, and two ids could evict each other. |
| The slasher's voters | `fixedbitset` | |
| Backfill's `ItemSet` | Stays | Its `u64` words are the wire format, and the selector relies on a set without trailing zeros for `is_empty` and `get_end` in constant time. |

## Checksummed framings

Stored bytes may not change, so the layouts stay different. All are now in `storage/src/frame`, on one checksum and one check of a body or a trailer.
A frame of the keys directory keeps its own read, which reports an unreadable block as an error and not as a torn write.
