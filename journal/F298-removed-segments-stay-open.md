# F298: removed log segments stay open

An independent test of the storage fixes saw three removed segments keep 25 MB of a disk after a rejoin. Release 0.5.1 has this too. It is open.

**Cause.** The log keeps its newest 16 segments open, also after their removal. Only later segments or an exit free their space, about 8 MiB each.

Expected to fail: `removed_segment_holds_no_file_descriptor`.
