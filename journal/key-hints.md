# Key hints

## Problem

A BLS public key is a point's x coordinate and one bit. A sum needs y, which costs a square root of 14 µs. Release 0.5.3 computed one for every key at each start, and kept
the key and its point in a hash table: 4.2 CPU seconds and 72 MiB for 300,000 validators, and 17 s and 290 MiB for a million.

## Options

| Option | Memory a key, beside the registry's 48 bytes | Result |
| --- | --- | --- |
| A memory-mapped file of affine points, with a checksum | 96 | Not built. Damage after the check changes verdicts, a read error is a SIGBUS, and a file from elsewhere still needs each point checked |
| Points of the active validators on the heap, and the registry in a mapped file | 48 in all for an exited key, which is then cold | Not built. It is the only one whose memory does not grow with exits, so it is the next step for 2,000,000 registered keys |
| **y alone, for validators that have not exited** | 48 | Chosen. x costs one field multiplication at each use, against six for the addition |
| Fetch y from peers during a join | | Not built: 48 MB for a million keys take longer on a home link than the square roots on four cores |

A hint is checked against its key when it is loaded: the curve's equation and the sign. So the file needs no checksum, no fsync and no trust, and the same reader takes
the copy that `genesis` writes beside the genesis file. The hints belong to a chunk of the key list and are replaced with it, so no fork can pair a key with another's hint.

The first use of a chunk computes it if the background threads have not. I first kept the old order, with the next committees first. That gains nothing: a node that catches up by one epoch needs every key.

Keys outside a registry, such as a light client's committee, keep a cache of 2,048 hints.

## Measured

Development build, a lone node, on a machine with a load of 70, where a square root took about 24 µs. With 300,000 validators, a first start without any hints took 8.0 CPU seconds,
and two restarts 0.68 and 0.74, each including 24 s of running. The PSS was 70 to 71 MiB. With a million, one restart took 1.65 s. Both miss the target of 0.5 s on that machine.

In the profile of that restart, checking the hints took about 30%, page faults 25%, and hashing, mostly of the keys, 13%. The check converts each point back to compare its sign;
comparing bytes would save about two fifths of it. Storing the keys' subtree roots would save most of the hashing.

## A joiner's square roots

With a million keys that genesis lacks, a joiner spent 15.5 CPU seconds on square roots. A third were for exited validators, since the first use of a chunk, which cannot see
the flags, raced with the background threads. A start now computes the missing chunks before it imports anything.

| Option | Result |
| --- | --- |
| Fetch the hints from peers | Not built: 30 MB more, or 2.5 s of a home link, which is the joiner's bottleneck at that point |
| **Eight square roots at once with AVX-512 IFMA** | 2.6 CPU seconds for about 630,000 keys, or 4.1 µs each against 15.6. Other CPUs keep `blst` |

That is hand-written field arithmetic, but each result passes `blst`'s check of the curve's equation, and the keys are public. A bug in it could lose a hint, which is then computed at its use.

## Checking eight hints at once

With a million validators, loading the hints took 390 ms of a restart, of which the five scalar multiplications of each check took 265.

| Option | Result |
| --- | --- |
| A checksum, and y in Montgomery form | Not built. The file beside the genesis is not trusted, so each node would need its own copy of 48 MB |
| The equation in eight IFMA lanes, with `U384` shifts between the limb sizes | No gain that three runs could show. The shifts cost several times as much as the multiplications |
| **The same, with the limbs converted in vectors** | 190 ms, in a dev build: 127 for the check, 39 for storing the hints, mostly in page faults, and 16 for reading them |

A loaded hint now does depend on hand-written arithmetic. It accepts only integers that are equal, after at most one addition of the modulus, and leaves every other case to `blst`.
The tests compare its results with `blst`'s for 400 keys, and flip each bit of a key and of a hint.

In six alternating pairs of release builds on a busy host, the first 3 s of a restart took 0.50 to 0.70 CPU seconds, against 0.72 to 0.91 before this and [the faster epochs](epoch-transition.md). That misses 0.5. About 0.2 s of it
are in the kernel, which maps and fills 150 MB. The profile of a dev build has 190 ms for the hints, 100 for reading and hashing the keys and the state, 140 for replaying blocks with their shufflings, and 110 for
counting their votes. The bound is about 0.3 s: those page faults, 40 ms of multiplications, and 45 ms of hashes for the keys. Storing fork choice's votes and the keys' roots would come closest to it.
