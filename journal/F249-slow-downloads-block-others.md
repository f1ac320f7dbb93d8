# F249: Two slow downloads keep a large payload from other clients (open)

An independent test of F244's fix found it. While two light clients at 1 Mbit/s downloaded a 10 MiB payload, which takes 84 s, a third on an unlimited link got only 503 and exited after 60 s, in 2 of 2 runs. Without the slow readers it took 0.3 s. Payloads of 300 KB and 2 MiB were still served. Release 0.5.0 serves the third client at the slow readers' cost.

**Cause.** Large responses share 37 MiB. The two downloads hold 20 MiB, and reading the payload again needs another 20 MiB. Since F244, a large response evicts no download that keeps up 64 KiB/s.

**Fix.** No fix was tried.

**Test.** `two_slow_downloads_leave_room_for_a_fast_one` in `crates/api/src/memory.rs`, an expected failure.
