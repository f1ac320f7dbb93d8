# F244: Light clients on slow links evicted each other's large downloads

An independent test of faults found it. Six clients at 6 Mbit/s asked an idle node for one 10 MiB payload. None finished until four had timed out.

**Cause.** Two such responses fit. A third evicted any reader below 1 MiB/s, which restarted and evicted the next.

**Fix.** A large response evicts only a reader that is a second behind 64 KiB/s, and otherwise gets 503. Requests, uploads and small responses evict as before.

**Test.** `large_response_does_not_evict_a_download_on_a_slow_link` in `crates/api/src/memory.rs`.

**Rerun** on processes: all six finished within 46 s, without an eviction.

**Cost.** Two clients that each read 64 KiB/s, and no longer 1 MiB/s, can keep the largest responses from others. Three or more readers below that rate can still evict each other.
