# K76: `floods/unknown-blocks` fails under load

It failed three times on release 0.4.0 without a diagnosis. It repeated twice, at a load average of about 100 to 135 on 32 cores: the nodes voted on time in 181 or 182 of 192 slots, and 183 are required.

## Cause

The head thread lacked a core. The kernel's `schedstat` of one node showed it running for 4.4 s and waiting to run for 12.2 s of the same period. The scenario has 600 ms slots with 148,500 validators on a node, and its
check is a deadline within the slot. Memory stayed at 157 MiB and finality advanced, so no promise was broken; the run rightly failed its own check.

The profile had one waste. About a third of the thread's time was hashing, and each flooded block was hashed twice, before forwarding and in the import. A block that cannot be forwarded is now hashed once.

The unchanged scenario then passed at a load of 75, with 294 ms of CPU time a slot against 330. The change and the lower load were not measured apart.
