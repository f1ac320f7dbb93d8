# F251: A config key in both spellings was ignored, and an archive was deleted

An independent test of the operator's tools found it. `payload-retention = "all"` was appended to the shipped file, which has `payload_retention = 8192`. The start deleted 98 of 249 sampled payloads. 0.4.0 does the same.

**Cause.** Both spellings name one option, but they are two keys to TOML. The one that sorts last won.

**Fix.** Two keys for one option are an error that names both.

**Test.** `errors_name_the_key` in `crates/cassowary/src/config_file.rs`.

**Rerun** on processes: the start exits with 1, and all 249 payloads stay.

**Cost.** A file with both spellings needs one removed.
