# F382: A burst of requests evicted running downloads

An independent test of the clients found it. With 1,200 clients on an uplink of 100 Mbit/s, 119 to 470 downloads were cut short in 40 s.

**Cause.** Downloads and waiting requests together can exceed the request memory. A new request then evicts the connection that is furthest behind 1 MiB/s. That was a download, since a request that has just been queued has a grace period.

**Fix.** A request that waits for its turn is evicted first.

**Test.** `waiting_download_is_evicted_before_a_running_one` in `crates/api/src/envelope_stream.rs`.

**Rerun** on processes: no download was cut short and 698 finished, against 119 and 684 on 0.5.2.

**Cost.** More waiting requests are closed without a response: 6,118 against 4,227.
