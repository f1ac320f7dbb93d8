# F258: On a slow downlink, many holders made a join slower

An independent test of the core found it. At 1 Mbit/s, a join of 3 MB took 22 to 27 s beside 3 holders, and 68 to 165 s beside 32. At 0.25 Mbit/s, 6 of 10 joiners had no checkpoint after 215 s. 0.5.1 does the same.

**Cause,** by reading. Until one peer is proven, up to 28 probes run. Each is soon a straggler, so one idle peer after another gets the same item. The copies share the downlink, and time out unfinished. On virtual links of 2 Mbit/s, a joiner receives 4.2 copies beside 32 holders, and 1.2 beside 3.

**Fix.** The [request tracker](../request-tracker.md) sees each response's progress. It repeats one that is arriving only as a short trial, few at a time, and pauses after a trial that did not raise the
total rate. No request times out while its bytes arrive. On those virtual links, a join beside 32 holders takes 15 s with a bound of 9.6 s.
Test: `many_holders_do_not_delay_a_join_on_a_slow_downlink`.

## An earlier attempt that was not released

It removed only a part of the delay, and had no independent test.

The transport reports the bytes of incomplete responses. While three or more peers share a low rate near its peak behind a queue, the scheduler repeats no request, their total timeouts pause,
and new peers get their trial probes together every 8 s. That ends after 120 s without a verified response. The join simulator applies the node's total timeouts, which it lacked.

| Complete join of 3 MB on processes, s | 0.5.2 | With the change |
| --- | --- | --- |
| 1 Mbit/s, 32 holders (3 holders on 0.5.2: 23) | 186, over 200 | 38, 47, 48 |
| 70 silent peers | 19, 23, 24, 30 | 17, 28 |
| 70 trickling peers | 34, 40, 41 | 22, 41 |
| 1 Mbit/s, 30 silent peers | 53, 62, 63 | 46, 53 |
| 2 Mbit/s, 30 trickling peers | 116, 118, 118 | 54, 59 |
| 50 Mbit/s beside a TCP download, 23 slow holders of 24, 10 MB | 14, 19, 20 | 9, 10 |
| 50 Mbit/s beside a TCP download, 70 trickling peers | 19.7, 21.7, 22.6, 23.0, 23.1, 24.0, 24.8, 28.6, 42.6 | 14.0, 17.0, 18.4, 19.7, 30.8, 36.1, 42.2, 44.8 |

On virtual links of 2 Mbit/s, a join beside 32 holders took 13 to 20 s in 12 seeds. At 1 Mbit/s, 10 MB were still incomplete after 170 s, against 79 s beside 3 holders on 0.5.2.
At 0.25 Mbit/s, the checkpoint took 17 s, and the backfill made no progress. Peers that fake a queueing delay were not tested.

**What failed.** A limit of three peers that grows while the link is not saturated took 58 to 149 s in the first case, since each dip of the rate opened it.

**A lead without an effect.** The `delivered_rate` of a connection's window outlasts idle time. Expiring it changed the delay of a payload after a downlink's slowdown by -0.1 to 0.5 s in 18 cases on virtual links.
