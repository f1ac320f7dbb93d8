# F32: a joiner never fetches the forks behind its peers' 63 newest leaves

An independent test of the core started a joiner during a stall with many orphaned branches. Its view digest never equalled the others'.

A status lists the 63 newest leaves, and nothing else names a fork without recent votes. Now each answer to a peer replaces the last 32 with the next page of older
leaves, and starts again after the oldest. A node that has fetched all that a full status listed asks that peer again at once, so it pages as fast as it fetches.
The regular exchange continues the rotation, which finds a single old fork too, at 32 leaves for each exchange with one peer.

The status keeps its encoding, so a node of release 0.4.0 also learns the old leaves. A new request for leaves would have needed a new protocol version, and a
digest of all leaves to tell when to send it.

Test: `joiner_fetches_more_forks_than_one_status_lists`.
In the rerun, the joiner held all 80 leaves, and the digests were equal.
