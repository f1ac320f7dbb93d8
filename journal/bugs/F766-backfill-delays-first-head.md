# F766: the backfill delays a joiner's first head by a quarter (open)

An independent model-run test found it on release 0.6.0. It shows on home links.

**Likely cause.** Only senders rank live data above history, so both compete on the joiner's downlink.

No fix has been tried, and no test in this repository shows it yet.
