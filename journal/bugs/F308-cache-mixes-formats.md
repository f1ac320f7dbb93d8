# F308: A caching nginx served SSZ to JSON clients

An independent test of the clients found it, with `--api-allow-origin` and nginx 1.22. The light client exited with `the response is malformed`.

**Cause.** The CORS layer added a second `Vary` line, and that cache heeds only the last.

**Fix.** The node joins them into one line.

**Test.** `one_vary_line_names_the_format_and_the_origin` in `crates/cassowary/tests/api/downloads.rs`.

**Rerun** on processes: both clients succeeded.
