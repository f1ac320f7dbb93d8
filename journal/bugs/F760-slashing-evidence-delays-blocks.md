# F760: one double vote delays an honest block by over 3 s (open)

An independent model-run test found it on release 0.6.0. It takes a million validators and a proposer on a home uplink.

**Likely cause.** The evidence lists a whole committee in 250 KB, and the block goes to all peers at once.

No fix has been tried, and no test in this repository shows it yet.
