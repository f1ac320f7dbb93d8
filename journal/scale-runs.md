# From 200 to 6,000 nodes on separate machines

All runs have three sites with 100 ms and 20 ms round trips. The machines are virtual, and their traffic
passes through a tunnel that uses their own cores. Current figures are in
[the figures of 0.3.0](figures-0.3.0.md#6000-nodes).

## Packets, not bytes

We expected signature checks and payload bytes to limit 24 nodes on a core. The first run, with the
baseline at 1,000 nodes, showed otherwise: a host saturated at about 90,000 packets a slot, and the tunnel
and the hypervisor took 60% of its core. That is 80 µs a packet, so one packet from every node costs the
host 2 ms. The roofline for a block is then one link crossing of 50 ms, 10 ms per further hop, and 2 ms per
packet that each node on the path sends or receives.

| 1,000 nodes on 42 one-core hosts | Packets per host and slot | Block to head, p50 / p99 | Reveal to full head, p50 / p99 |
| --- | --- | --- | --- |
| Gossipsub | 90,000, saturated | 19,105 ms / never | 14,076 ms / never |
| The relay, forwarding before import, status rotation, staggered starts | 75,000 | 212 / 1,024 ms | 2,199 ms / never |
| Also statuses as single frames, longer batches and providers on the same host | 43,000 | 144 / 303 ms | 731 / 2,641 ms |

Packet counts are one host in one early slot, when statuses still go to every peer. Each row is one run
and holds several changes; [dissemination.md](dissemination.md) and [small-node.md](small-node.md) have
their separate gains.

With one core, payloads missed their target: the host's 24 nodes verify, forward and store the same payload
in the same instant. The 6,000-node runs therefore used three cores for 30 nodes. They were not tried on
one-core hosts.

## Pieces or whole payloads

On 33 three-core hosts each, at the same time and with the same seed (ms, p50 / p99):

| Variant | Reveal to stored | Reveal to full head |
| --- | --- | --- |
| Verified pieces | 144 / 409 | 374 / 536 |
| Whole payloads | 83 / 417 | 321 / 497 |

The model had predicted that pieces win by a tenth at the median. They lose there by 60 ms and tie at the
p99, which is the figure that counts; their maximum was lower, 576 against 728 ms. One run of 20 payloads does not
settle it, so pieces stay the default. Sending payloads below some size whole has not been tried; [live-path.md](live-path.md) explains why.

## The first 6,000-node run

Block to head had a p99 of 183 ms, reveal to full head 1,081 ms, and heads were equal 0.6 slots after the heal.
The run failed all the same: three joiners reported a head 2,100 slots old, a violation of P6. Their first peers
were other joiners. [fault-testing.md](fault-testing.md) had found and fixed that bug in a smaller run, minutes
after this one started.

Joiners took 22 s to the head at the median and 52 s at the p99. In one joiner's log, the checkpoint arrived
within 5 s, and then finalized blocks came at 85 a second, because they shared the bandwidth limits with
backfill. They now pass backfill in both limiters. The node with 10,000 light clients peaked at 347 MiB; idle
connections now release their buffers.

## The second 6,000-node run

With those fixes there was no violation. Joiners took 10 s to the head at the median and 24 s at the p99, and
1.42 times the bandwidth bound to verify, from 1.54. The light-client node peaked at 166 MiB. Two targets were
missed. Reveal to stored had a p99 of 720 ms, all of it in slots of the steady phase, where it was 1,127 ms. CPU time
per slot was 75 ms at the median without validators and 106 ms with them.

## Clocks

In that run, the median from a slot's start to the head was 28 ms *shorter* than from the block's publication,
which is impossible on one clock. An NTP-style exchange between 33 fresh hosts showed offsets from -32 to +12 ms.
The earliest `block` event on any host then comes from the slowest clock, and inflates every sample. Later runs
step all clocks to one host's first, which leaves under 0.5 ms. The comparison of pieces and whole payloads above
carries that error.

## The third 6,000-node run

On 31b5fae, with aligned clocks and the changes of [live-path.md](live-path.md). There was no violation.

| Whole run | Second run | Third |
| --- | --- | --- |
| Block to head, p99 | 225 ms | 134 ms |
| Reveal to stored, p99; in the steady phase | 720; 1,127 ms | 412; 579 ms |
| Reveal to full head, p99 | 1,244 ms | 798 ms |
| CPU per slot, median without and with validators | 75, 106 ms | 61, 84 ms |
| Joiner's start to head, p99 | 23.9 s | 29.6 s |
| Start to verified, p99, relative to the bound | 1.42 | 1.39 |

The gain in block to head is probably all the clocks': at 1,000 nodes, the two builds side by side gave 96 and 93 ms.
The time to the head rose, perhaps because congested holders now defer common checkpoints, and has no margin left.

Two misses remain. CPU time per slot is above 80 ms for half of the nodes with validators. Verifying a slot's votes
and importing its block and payload take about 5 ms, so the rest is the network: some hundreds of wake-ups at about
110 µs each on these machines. And the mass join raises the p99 of block to head from 109 to 144 ms. On one idle
machine a backfill adds 1 ms, and behind a saturated link 10 ms, so we attribute it to the hosts' CPUs, which were
62% busy at the median and 90% at most. History workers already run at a low priority, but decryption on the
network thread, the kernel and the tunnel do not. Joiners on hosts of their own would test that.

With aligned clocks at 1,000 nodes, whole payloads again did slightly better than pieces: 91 / 250 ms against
97 / 308 ms to stored, and a tenth less CPU time. That run has no 2 MB payload in its measured slots, which is where
pieces are expected to win, and a different group of hosts ran each variant. Pieces stay the default.

Version 0.1.0 also ran with emulated delays on one machine: 200 nodes on 8 cores had a p99 of 114, 226 and 358 ms to the
head, stored and the full head, and 1,000 nodes on 32 cores had 147, 363 and 665 ms.

## A host that failed silently

In a comparison on six hosts, one launcher stopped at once, because its builder had no node beside it. The
checker took the run as interrupted, waived its progress checks, and reported no violation. We noticed only
because it counted 10 joiners of 12. Such a plan is now refused, an early end on several hosts is a violation,
and those results were discarded.

## Power loss

`scenarios/machines.toml` on ten hosts passes with real power loss during backfill and at finalization. The
same run with every fsync removed fails with four violations of P3, so the test can see the difference.

## A false claim at a common start

`scenarios/floods/unknown-blocks.toml` failed its one run after the start-up gate was tightened for the mass
join, on a machine at full load. Its two nodes reported nothing for about 100 slots, and so finalized one epoch
where it requires two. That matches the 60 s that a node now waits when the only peers that claim to be synced
deliver nothing, as happens when a whole network starts beside a hostile peer. We did not confirm the cause in
the logs. It costs time and no answer. [sync.md](sync.md#the-gate-beside-a-flood) has the cause and the fix.

## The mass join beside 1,000 nodes

A sixth of the reference reproduces its miss: with 0.2.0, the join raised the p99 of block to head by 37 ms. On the same 33
hosts, d189a5f added 10 ms, at nearly the same host CPU use (53 against 56%). The likely cause is the pause of history uploads
at the start of a slot ([live-path.md](live-path.md)), which was not run by itself. The slowest joiner reached the head in 14 s
instead of 23. The reference run itself was not repeated.

## 6,000 nodes on one-core hosts

On d189a5f, with 24 nodes on each of 252 cores. Blocks met their target, and payloads did not. The first and the last node of a
host stored a payload 100 to 580 ms apart in the median host, depending on its size, so the core is the bottleneck: about 4 to
24 ms for each node. Hosts were 30% busy on average, of which the nodes account for half; the tunnel and the recorder presumably use the rest.
One crossing and three local hops need 80 ms; the 600 ms target leaves a node about 20 ms on a host that is served last.

**The heal failed P5.** One site was cut off for 4 slots.

| Seconds after the heal | 0 | 12 | 18 | 24 | 36 | 48 |
| --- | --- | --- | --- | --- | --- | --- |
| Nodes on the minority's head | 2,000 | 1,781 | 647 | 137 | 11 | 2 |

The median host was 63 to 65% busy during the partition, and 82 to 94% after it. The last nodes were on five hosts that stayed
near 100%. Sampled nodes went from about 25 peers to 46 or 48 after the heal. Equal digests had equal heads
throughout. The run was not profiled.

`scenarios/one-machine/heal.toml` on 12 cores has the same density, but no tunnel and no slow host. It heals in 0.1 slots, and
shows what a partition costs. One run each, while tests shared the machine:

| Median CPU time of a node in a slot, ms | Before | The cut is noticed | Later in the partition | The heal | The next slot |
| --- | --- | --- | --- | --- | --- |
| d189a5f | 60 to 80 | 145 | 80 to 100 | 210 | 100 |
| 0.2.0 | 60 to 90 | 170 | 70 to 110 | 220 | 70 |

So the cost is not new. At 210 ms, 24 nodes need 5 s of a slot. The tunnel about doubled the nodes' load, and hosts differ by
up to a factor of two, which is enough to saturate the slower ones. In the heal, the network thread has 72% of the CPU time.
Its profile is flat, and the handshakes' curve arithmetic is only 4% of it, so the lever is again the number of messages.

Not yet tried: stop redialling lost peers once a few have returned, limit the full status exchange to those, and keep
reconnected peers from all becoming providers at once.

## The reference on emulated links

Smaller runs on many hosts each found a fault that neither one machine nor virtual time had shown.

| Run | Finding |
| --- | --- |
| 1,000 nodes on 33 hosts, f5a2168 | No violation, but a heal cost the hosts 3.5 times a steady slot |
| 500 nodes on 21 one-core hosts | A [collapse](overload.md) |
| 300 joiners beside 620 nodes on 60 hosts, 220044c | A quarter of the nodes stored payloads after 1.7 s. Joiners took 56 s to the head and 2.36 times the bound, at the p99 ([causes](history-credit.md)) |

With those fixes, the [reference run](figures-0.4.0.md#6000-nodes) passed at its first attempt. Its sealed p99 to the full head is 397 ms against 380, because of
three payloads of 2 MB. Unsealed payloads take 719 ms to stored, against 148 on virtual time for a somewhat smaller size. We did not profile either. The likely cause of the second is that
thirty nodes' shards pass through one tunnel within the same 100 ms: with one node on each machine, 2 MB took 435 ms.
