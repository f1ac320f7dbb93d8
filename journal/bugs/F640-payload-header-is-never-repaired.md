# F640: The index did not restore a payload's damaged header (fixed)

Seed 40017 of `damage` found it. A bit flipped in a header of the data file. That cost nothing, since reads use the index. 55 slots and a restart later the index was truncated, and the payload was lost from that node.

**Cause.** A load restored the index from the headers, but nothing read a header that the index lists. Its damage stayed for good, even under the scrub, and the index was then no longer a cache.

**Fix.** Each read of a payload compares the header too, and rewrites it. That is one more read of 76 bytes. Damage to both between two reads still loses the payload, which is then fetched again.

**Test.** `read_repairs_a_header_so_that_the_index_can_be_lost_later`.
