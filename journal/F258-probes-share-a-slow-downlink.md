# F258: On a slow downlink, many holders make a join slower

An independent test of the core found it. At 1 Mbit/s, a join of 3 MB took 22 to 27 s beside 3 holders, and 68 to 165 s beside 32. At 0.25 Mbit/s, 6 of 10 joiners had no checkpoint after 215 s. 0.5.1 does the same.

**Cause,** by reading. Until one peer is proven, up to 28 probes run. Each is soon a straggler, so one idle peer after another gets the same item. The copies share the downlink, and time out unfinished. On virtual links of 2 Mbit/s, a joiner receives 4.2 copies beside 32 holders, and 1.2 beside 3.

It is open, and no fix has been tried. `many_holders_do_not_delay_a_join_on_a_slow_downlink` is expected to fail.
