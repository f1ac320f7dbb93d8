# F276: lost peers keep a recovered uplink's estimate low

Found by an independent test of the core. A heal began while its source's uplink had 0.5 to 3 Mbit/s. The link then recovered, and up to four of six peers were cut off at that time.
The others needed 5.6 to 9.2 s for the source's head, and 0.4 to 3.3 s without lost peers. That exceeds two slots of 2 s. Slots of 12 s kept the promise.

## Cause

A round with packets to a dead peer is evaluated after 1 s instead of 0.1 s, and each increase of the estimate needs one round. The dead peers also get two thirds of the slow
uplink until their windows are full, and those bytes count in no bound.

## Attempt

Rounds did not wait for peers that had been silent for a second. On virtual links, the estimate then recovered in 5.6 s instead of 11 s, against 2.8 s without lost peers.
On processes, three runs took 7.8 to 9.2 s with the change and 8.0 to 9.2 s without, so it was not kept.

## Fix

| Change | Recovery on virtual links, s |
| --- | --- |
| None | 11 |
| A round whose last sample shows no queue does not wait for peers that have acknowledged nothing | 5.0 |
| Also no bulk data for a peer whose acknowledgements are overdue by two round trips and 200 ms | 4.0 |
| Without lost peers | 2.8 |

The test on processes was not repeated. Test: `lost_peers_do_not_delay_the_recovery_of_the_estimate`.
