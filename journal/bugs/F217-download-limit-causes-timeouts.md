# F217: a low `--download-limit` makes a join among many peers 30 times too slow

Found by an independent test of history. With `--download-limit 0.2` and 16 honest holders, a checkpoint of 322 KB took 407 s instead of 13 s, and the node received 26 MB for it. A backfill from 24 holders delivered 19% of the limit.

## Cause

The scheduler did not know of the limit. It asked every peer, and repeated each overdue request to another. The responses shared the limit, so all timed out together, and each new request let its sender fill another stream window.

## Fix

The transport reports whether received bytes wait for the limit. While they do, the scheduler keeps few requests in flight, repeats only those for a client's slot, and does not count the time against its peers.
Otherwise it adds one request with each report, so silent peers cannot hold the few requests. Proven peers always get one, in case forged bytes use up the limit.

Tests: `responses_that_wait_for_the_download_limit_cause_no_further_requests` in `crates/history`, and `time_at_the_download_limit_does_not_count` in `crates/protocol`.
On the reruns, the checkpoint took 12 s and 0.8 MB without a timeout, and the backfill delivered over 80% of the limit without a failed request.

Cost: under a limit, requests increase by ten a second at most, and a forger's large response can use its share of the limit until it is complete.
