# F68: the remaining time of a backfill did not fall steadily

Found by an independent test of a join of 20,480 slots at `--download-limit 2.5`.

The estimate counted only the payloads of verified chunks, at the mean size of those received so far. Payloads follow the chunks, so
for most of the download that mean came from a few payloads or from none. In a repetition without any, the estimate fell to 3 s and then rose to 17 s.

It now expects a payload for each retained slot of a missing chunk, and the first 64 payloads precede the chunks. On the rerun, which
took 76 s, every estimate from the 8th second on was within 8 s of the true time.

Cost: those 64 payloads delay the chunks, by about 8 MB at 130 KB each. With very uneven sizes the mean stays rough until the payloads begin.

Test: `early_estimate_includes_the_payloads_of_missing_chunks` in `cassowary-testnet`.
