# F306: Backfill reported one remaining second for minutes

An independent test of history found it beside [F217](F217-download-limit-causes-timeouts.md). The status said `remaining_seconds: 1` for three minutes, with 1,012 payloads missing.

**Cause.** The estimate uses the mean size of the verified payloads, which was 0 before the first.

**Fix.** While payloads are missing and none has arrived, there is no estimate. The log then gives only the rate.

**Test.** `missing_payloads_have_no_estimate_until_one_has_arrived` in `crates/protocol/src/history/progress.rs`. It was not rerun on processes, since the fix of F217 has ended the delay that showed it.
