# F231: slow peers' duplicate fetches keep a fast peer idle in a heal

An independent test of F230's fix found it. With 12 s slots, a node behind a 16 Mbit/s downlink missed two payloads of 10 MiB. One peer was unlimited, and three honest ones had 1 Mbit/s uplinks. The fast peer delivered the first payload, and was then idle for about 20 s.
The heal took 2.57 to 3.11 slots in four runs, and 1.87 to 2.01 in release 0.5.0.

**Cause.** A fetch reserved all its roots against another peer for twice that peer's response time (about 13 s here), whatever its progress. Since F230's fix, slow peers' duplicates are cancelled and sent again, and each renewed the reservation.

**Fix.** The scheduler remembers the rate of each peer's last payload fetch, also of a cancelled one. For a peer that has just delivered a new payload four times as fast, an original fetch is overdue after the minimum delay, and a duplicate at once.
An original that saturates the downlink keeps its reservation. Only a verified response makes a peer fast, so a stream of false bytes gains nothing.

**What failed.** Making originals overdue at once too cost up to 7% on a saturated downlink in the model, where a peer's last rate is only its share of the link.

**Test.** `slow_duplicates_do_not_keep_a_fast_peer_idle`. In three reruns on processes, the heal took 1.17 to 1.51 slots.

**Cost.** Of 33 mixes of peers and payloads in the model, one was slower, by 3%, and transferred 13% more.
