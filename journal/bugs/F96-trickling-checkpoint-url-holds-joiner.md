# F96: A trickling checkpoint URL held a joiner

An independent test of the fixes of F42 and F54 found it, before any release had it. A joiner with `--checkpoint` and a
healthy peer still waited after 170 s, without a warning.

**Cause.** A download that makes progress no longer times out, and only a failure started the download from peers.

**Fix.** After each 30 s the node warns, and the download from peers starts beside the URL's.

**Test.** `joiner_turns_to_its_peers_during_an_endless_download` in `crates/cassowary/tests/operator`.
On processes, the joiner is synced after 31 s.

**Cost.** On a slow link, the two downloads share the bandwidth.
