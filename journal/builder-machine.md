# The builder as a state machine

## Problem

The builder of 0.5.3 was five kinds of async loop around shared mutexes and the system clock. The simulator could not run it, so each of its two dozen bugs was found on processes and fixed
by a special case: two locks, a wait at the start, congestion inferred from timeouts and probes. Bids were about to cost money. It also kept unfinalized payloads in memory, which limited it to a quarter of the slots at the payload limit.

## Design

`BuilderMachine` takes events and two clocks, and emits requests, jobs and saves. It holds no content. A `PayloadSource` builds one for each slot and branch, on a worker thread, and builds it again for the reveal.
The sources are random bytes and the `Spool`. An execution client fits the same request, which has the slot, the parent block and the parent payload; it must store what it builds.

**Counting** is as before: the position of a branch follows from the newest recorded bid on it, in blocks that are checked against their roots. A position now also has the sum of the winning bids. A bid is valid on one branch only, so `--max-spend` is exact
without trusting a node, and lost bids reserve nothing.

| Option | Why it lost |
| --- | --- |
| No records: recognize all own bids by their nonce | After an outage it needs the record of every slot, and not only of those with bids. The files of 0.5.3 would need the old logic too |
| Count every unfinalized bid against `--max-spend` | A builder that loses ten bids would pause for three epochs |
| Refuse a `--bid-value` above the balance | The builder would stop with money left. It bids the balance and warns |
| The light client inside the machine | `advance_follower` is async and shared with two commands. The machine gets proven headers, and verifies history records itself |

**The simulator's** `publishing` family has two publishers with one key and equal items, each with a lying node, crashes, slow writes and wrong clocks, among partitions. 400 seeds gave no violation. Of 36 seeds, 33, 11 and 5 caught the planted
`empty-branch-counts-payload`, `reveal-before-record` and `shared-nonce`. It does not run the proof of finality, which the tests on processes cover.

## Uploads

Uploading to one node only is wrong on a fast uplink: each node through which a builder bids is a root of its stripe trees, and a root without the ciphertext leaves its subtree to repair. So the builder measures each large upload. Nodes whose copies together
fit a quarter of a slot get them at once. The others get one in turn: if no node has it, if there is time before the reveal, or if they have not confirmed it. A 200 for the 32-byte key is the confirmation.

| Case, on virtual time with a shared uplink | Missed reveals |
| --- | --- |
| Four nodes, 10 MiB, 20 Mbit/s | None. 0.5.3 missed one, and paused its bids |
| One local and three remote nodes, 3 MiB, 8 Mbit/s | One, and again after 128 slots, when the measurements expire |
| One of three nodes hangs, or two accept and drop everything | None |

**What failed.** At first a node without a measurement counted as fast if the measured ones were. Behind a local node that started three copies at once, which spilled into the next slot and cost two reveals.

## Packing

A packed payload is a range of a byte stream, after a header with its offset. The range is chosen for each bid, from what has been read, so no timer closes a batch, and a lost bid's successor carries more.

| Option | Why it lost |
| --- | --- |
| Cut the input into payloads beforehand | The cuts of a pipe depend on timing, so a restart could not repeat them. They also ignore a limit that an upgrade lowers |
| Records with a continuation bit | The reader needs a cursor and a buffer for each stream. With offsets, writing a payload twice changes nothing |
| Pieces of 4 KiB | They do not fit the lowest payload limit |
| An index of the spooled items in memory | 8 bytes for each of ten million lines. Segments of 1 MiB are scanned and checked against their hash instead |

**Figures,** each from one run of a development build, with two nodes under BLS on loopback and files in memory:

| Input | Result |
| --- | --- |
| 420 MiB, 3 s slots, 2 cores for all processes | 40 of 40 slots include a payload of 99.998% of the limit. The builder takes 0.37 s of CPU time a slot, and 148 MiB at its peak |
| 600 MiB, 1 s slots, 4 cores | 61 of 66 slots. The light client restores it in 5.2 s |
| 100,000 lines of 100 bytes | One payload |

The builder reads and hashes each payload three times a slot: for both branches, and for the reveal. That is 3% of a 12 s slot, so it keeps no cache.
