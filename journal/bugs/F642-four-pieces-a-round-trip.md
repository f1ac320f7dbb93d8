# F642: A joiner fetched four payload pieces in each round trip (fixed)

With a payload of 2 to 10 MiB in every slot, a joiner on a 1 Gbit/s link imported about one slot a second, and missed its deadline of 26 s.

**Cause.** Sync had four requests for the head's payloads in flight, whatever the link. Pieces of 256 to 512 KiB over 200 ms make about 50 Mbit/s, and slow peers hold some of the four.

**Fix.** While over four payloads are missing, each MiB/s of the recent rate allows one more request, up to 24. The first version did that without the backlog, and failed two tests: further requests duplicated the last pieces of a single payload, and kept a fast peer idle.

| Setting, one run each | Before | After |
| --- | --- | --- |
| Virtual time: 100 ms, 3 fast and 7 slow peers | 7.9 MB/s | 23.3 MB/s |
| 15 processes on tmpfs, time to the head with 72 payloads | 25.7 s | 11.1 s |
| The same on a disk and cores that builds were using | 55.9 s | 37.8 s |

The runs on processes compare a release build with a dev build. Two joiners on home links took 48 and 63 s on tmpfs, and now take 43 and 57 s. The next limit is probably that four payloads are assembled at a time, and each waits for its slowest piece; that was not measured.

**Test.** `round_trips_do_not_limit_the_rate_of_payload_pieces`.
