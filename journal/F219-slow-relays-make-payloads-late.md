# F219: followers with slow uplinks make validators miss payloads (open)

An independent test of the payload fixes ran four validator nodes on 100 Mbit/s links beside four followers with uplinks of 1 Mbit/s. The builder's node had an uplink of 20 Mbit/s, and payloads had 2 MiB.
On release 0.5.0, the chain included 22 of 30, and without the slow uplinks 7 of 7. The publisher offered the others again. This release included 25 of 28.

The suspected cause is that the stripes' trees use the slow followers as parents. It was not traced, and no fix was tried.

It has no test. On virtual links with those rates, the relay alone delivered a first, unsealed payload within 3 s in six of six seeds.
