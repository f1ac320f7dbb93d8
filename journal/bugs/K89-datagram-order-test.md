# K89: the test of the datagrams' order fails under load

`datagrams_of_both_queues_keep_their_order` failed once in CI on a loaded machine.

## Cause

Linux starts to stamp datagrams on arrival from a work queue, some time after the first socket on the machine has asked for it.
Until then it stamps them when they are read. The test waited for that with single datagrams, but the wait always ended in its second round:
the inbox holds back a datagram that is stamped at its read, so the test compared the first datagram with the second one's send time.

A node can likewise reorder packets of its two sockets in its first milliseconds. QUIC allows that, and no promise depends on it.

## Fix

The test repeats its burst until every datagram has a time before the end of the sending, and then requires the exact order, as before.
It fails after 60 s if the inbox never yields arrival times.

The old test did not fail in 200 runs here. Other processes kept the kernel's stamping on, so the cause rests on the code.
