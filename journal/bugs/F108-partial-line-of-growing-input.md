# F108: `--keep-progress` published half a line

An independent test of the fix for F69 found it. The log ended inside a line, that fragment was published, and every later run failed on the changed input.

**Cause.** The end of the input also ends a line.

**Fix.** With `--keep-progress`, an incomplete last payload of either framing is left to the next run, with a warning.

**Test.** `growing_input_keeps_its_incomplete_content_back` in `crates/cassowary/src/payload_input.rs`.

**Rerun** on processes: 6 whole lines, and exit code 0 twice.
