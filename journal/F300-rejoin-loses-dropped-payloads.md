# F300: a rejoin from a checkpoint loses the payloads behind a damaged block

In the test that found [F299](F299-finality-overtakes-dropped-payloads.md), the archive restarted with a recent `--checkpoint`. In 13 of 16 flips it lost every payload after the damaged record, 115 to 211. It is open.

**Cause.** `keep_payloads` copies only the payloads in the chain store's table, which lacks the descendants of a damaged block. After the jump, the scan for dropped records ignores their slots.

Expected to fail: `dropped_payloads_are_kept_across_a_jump_of_the_anchor`.
