# F182: with `--history-slots`, a lost manifest and a suffix's damaged payload were never replaced

An independent test of the operator's tools damaged each. `history verify` promised a fetch at the next start, and the node then reported a complete history without them.

Only payloads of whole chunks could be missing, and a lost manifest added nothing to `lost-items`. A lost payload now makes its chunk missing, and a lost manifest its whole period.

Test: `lost_manifest_or_suffix_payload_is_fetched_again_without_backfill`. In the reruns, both were fetched again.

Cost: only the manifest named the stored chunks, so a node that loses the whole file fetches all history, whatever `--history-slots` is.
An independent test measured 61 MB instead of 1.1. Starting at the oldest suffix was rejected, since a node that has rejoined also had chunks before that.
