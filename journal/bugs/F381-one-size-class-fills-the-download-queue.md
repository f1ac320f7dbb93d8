# F381: One size class filled the queue of downloads

An independent test of the clients found it, as a regression of 0.5.2. While 400 clients waited for a 5 MB payload, 54 to 100 of 224 requests for one of 400 kB got 503.

**Cause.** Since a fix for [F249](F249-slow-downloads-block-others.md), all classes share 256 entries, and one could hold them all.

**Fix.** A class with 64 waiting requests leaves the last 32 entries to others.

**Test.** `full_queues_of_other_size_classes_leave_entries_to_an_idle_one` in `crates/api/src/download_queues.rs`.

**Rerun** on processes: none of 216 was refused.

**Cost.** One class can queue 224 requests, not 256. Four overloaded classes still fill the queue, whose limit bounds the memory.
