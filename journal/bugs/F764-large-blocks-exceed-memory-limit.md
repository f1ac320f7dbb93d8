# F764: large blocks exceed the memory limit (open)

An independent model-run test found it on release 0.6.0. A node took 371 of 256 MiB.

**Likely cause.** Each finalization decodes the whole newest chunk of history.

No fix has been tried, and no test in this repository shows it yet.
