# F311: A hanging DNS lookup kept a finished publisher alive

An independent test of the clients found it. The publisher had removed its progress, and stayed for 20 s. After a kill in that time, the same command published the input again.

**Cause.** The end of the runtime waited for the lookup of a spare node's name.

**Fix.** The runtime ends first, and waits for at most 1 s. The progress is removed after that.

**Test.** `hanging_dns_lookup_does_not_delay_the_exit` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: the process ended 0.02 s after the removal.
