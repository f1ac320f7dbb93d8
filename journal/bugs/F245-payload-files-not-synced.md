# F245: A power loss emptied payload files whose lines the light client had printed

An independent test of faults found it. A reader that resumed after its last line lacked every recent payload, and an empty file looked valid.

**Cause.** Neither the file nor its directory was synced.

**Fix.** Both are synced before the line, as is a new `--payload-dir`. A rename would leave temporary files among the payloads, so the write stays in place.

**Test.** `line_is_printed_only_once_its_payload_file_is_synced` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: all 40 files were whole after 23 power losses.

**Cost.** Two syncs for each payload.
