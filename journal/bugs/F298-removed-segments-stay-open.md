# F298: removed log segments stay open

An independent test of the storage fixes saw three removed segments keep 25 MB of a disk after a rejoin. Release 0.5.1 has this too.

**Cause.** The log keeps its newest 16 segments open, also after their removal. Only later segments or an exit free their space, about 8 MiB each.

**Fix.** `reclaim_space` closes the segments that it removes.

**Test.** `removed_segment_holds_no_file_descriptor`.

**Rerun** on processes: after 13 finalized epochs, release 0.5.2 held four removed segments with 34 MB, and the fix none.
